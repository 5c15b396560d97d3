//! Typed requests to the store.

use std::time::Duration;

use pagestage_proto::admin::{AdminRequest, AdminResponse};
use pagestage_proto::{
    BuildControl, BuildHistory, BuildId, BuildOutcome, BuildProgress, BuildStatus, ClusterMap,
    DatabaseId, Generation, GenerationInfo, LogPosition, Lsn, Manifest, ReadPoint, RelationId,
    RelationInfo, RelationNumber, Request, Response, StoreNodeId, WriterEpoch,
};
use pagestage_transport::{Connector, NameResolver};

use crate::LeaseRenewal;
use crate::call::{Call, InterruptCheck};
use crate::extent_cache::ExtentCache;
use crate::pool::ConnectionPool;
use crate::routing::RoutingTable;
use crate::{ClientConfig, ClientError, Route};

/// Sends a request and destructures the response variant that belongs to it.
macro_rules! call_expecting {
    ($client:expr, $route:expr, $request:expr, $pattern:pat => $value:expr) => {
        match $client.send_request($route, &$request)? {
            $pattern => Ok($value),
            _ => Err(ClientError::UnexpectedResponse),
        }
    };
}
pub(crate) use call_expecting;

/// A generator in process memory would repeat its tokens in forked children.
pub(crate) fn generate_token() -> Result<u64, ClientError> {
    rand::TryRng::try_next_u64(&mut rand::rngs::SysRng)
        .map_err(|error| ClientError::Setup(std::io::Error::other(error).into()))
}

/// A connection to the store for one thread. A forked child must create its own.
///
/// Each request is retried across nodes until it succeeds, is refused, or times out.
pub struct StoreClient {
    pub(crate) pool: ConnectionPool,
    pub(crate) extent_cache: ExtentCache,
    pub(crate) timeout: Option<Duration>,
    pub(crate) interrupt_check: Option<Box<InterruptCheck>>,
}

impl StoreClient {
    /// Loads the TLS files. Connections open on first use.
    pub fn new(config: &ClientConfig) -> Result<Self, ClientError> {
        if config.store_nodes.is_empty() {
            return Err(ClientError::NoStoreNodes);
        }
        let connector = Connector::new(config.cluster_id, config.tls.as_ref())
            .map_err(ClientError::Setup)?
            .with_trusted_user(config.trusted_user);
        Ok(Self::from_parts(
            connector,
            RoutingTable::new(&config.store_nodes),
            Some(config.timeout),
        ))
    }

    /// Returns a client of the members of `map`, without a timeout.
    pub fn from_cluster_map(connector: Connector, map: &ClusterMap) -> Self {
        let mut client = Self::from_parts(connector, RoutingTable::new(&[]), None);
        client.update_cluster_map(map);
        client
    }

    fn from_parts(connector: Connector, routing: RoutingTable, timeout: Option<Duration>) -> Self {
        Self {
            pool: ConnectionPool::new(connector, routing),
            extent_cache: ExtentCache::default(),
            timeout,
            interrupt_check: None,
        }
    }

    /// Sets how long one request is retried; `None` retries until it is interrupted.
    pub fn set_timeout(&mut self, timeout: Option<Duration>) {
        self.timeout = timeout;
    }

    /// Calls `check` at least every 40 ms of a wait, and ends the wait when it returns true.
    pub fn set_interrupt_check(&mut self, check: impl Fn() -> bool + Send + 'static) {
        self.interrupt_check = Some(Box::new(check));
    }

    /// Makes the page reads of this client and its later clones background work: they share each
    /// store node's rate with publishes, and so slow down when they delay queries (R6).
    pub fn enable_read_pacing(&mut self) {
        self.set_read_pacing(true);
    }

    /// Like [`Self::enable_read_pacing`], and false makes later reads foreground requests again.
    pub fn set_read_pacing(&mut self, is_paced: bool) {
        self.pool.is_paced = is_paced;
    }

    /// Calls `reclaim` when a connection fails for lack of a file descriptor, and tries again at
    /// once if it returns true. It also applies to later clones, and to uploads.
    pub fn set_descriptor_reclaimer(&mut self, reclaim: impl Fn() -> bool + Send + 'static) {
        self.pool.connector.set_descriptor_reclaimer(reclaim);
    }

    /// Sets the resolver of host names for this client and its later clones. The default one can
    /// block past the timeout and the interrupt check.
    pub fn set_name_resolver(&mut self, resolver: impl NameResolver + 'static) {
        self.pool.connector.set_resolver(resolver);
    }

    /// Returns the connector, for connections on other channels.
    pub fn connector(&self) -> &Connector {
        &self.pool.connector
    }

    /// Sends any request. Page images in the response have been checked against their hashes.
    pub fn send_request(
        &mut self,
        route: Route<'_>,
        request: &Request,
    ) -> Result<Response, ClientError> {
        self.send_with_timeout(route, request, self.timeout)
    }

    pub(crate) fn send_with_timeout(
        &mut self,
        route: Route<'_>,
        request: &Request,
        timeout: Option<Duration>,
    ) -> Result<Response, ClientError> {
        // This route asks no other node, so nothing else would fetch the missing addresses.
        if let Route::Nodes(nodes) = route
            && (nodes.iter()).all(|node| self.pool.routing.get_address(*node).is_none())
        {
            self.pool.routing.is_stale = false;
            self.send_with_timeout(Route::AnyNode, &Request::GetClusterMap, timeout)?;
        }
        Call::new(&mut self.pool, route, request).run(timeout, self.interrupt_check.as_deref())
    }

    /// Sends a status probe or a membership change.
    pub fn send_admin_request(
        &mut self,
        route: Route<'_>,
        request: AdminRequest,
    ) -> Result<AdminResponse, ClientError> {
        call_expecting!(self, route, Request::Admin(request), Response::Admin(response) => response)
    }

    /// Asks a node for membership and placement, and returns the newest map seen so far.
    pub fn get_cluster_map(&mut self) -> Result<ClusterMap, ClientError> {
        self.pool.routing.is_stale = false;
        self.send_request(Route::AnyNode, &Request::GetClusterMap)?;
        Ok(self.pool.routing.map.clone())
    }

    /// Returns a map that includes every database and membership change from before this call. It
    /// needs a quorum of the metadata group.
    pub fn fetch_current_cluster_map(&mut self) -> Result<ClusterMap, ClientError> {
        match self.send_admin_request(Route::AnyNode, AdminRequest::GetCurrentClusterMap)? {
            AdminResponse::ClusterMap(map) => {
                self.update_cluster_map(&map);
                Ok(map)
            }
            _ => Err(ClientError::UnexpectedResponse),
        }
    }

    /// Returns the newest map that this client or a clone has seen, without waiting, and makes the
    /// next request fetch a newer one.
    pub fn poll_cluster_map(&mut self) -> &ClusterMap {
        self.pool.routing.is_stale = true;
        self.pool.routing.synchronize_map();
        &self.pool.routing.map
    }

    /// Sends what any replica can answer to a random follower first, which leaves the leader to the
    /// writer. A follower applies a record up to 10 ms after the leader.
    pub fn set_follower_preference(&mut self, prefers_followers: bool) {
        let seed = &mut self.pool.routing.follower_seed;
        *seed = prefers_followers
            .then(|| seed.unwrap_or_else(|| generate_token().unwrap_or(0) as usize));
    }

    /// Uses `map`, which another client received, unless this one knows a newer one.
    pub fn update_cluster_map(&mut self, map: &ClusterMap) {
        self.pool.routing.update_map(map);
    }

    /// Sends requests for `database` first to `leader`, which another client found.
    pub fn set_leader_hint(&mut self, database: DatabaseId, leader: StoreNodeId) {
        self.pool.routing.leaders.insert(database, leader);
    }

    /// Renews the writer's lease, reports `builds`, and returns the end of the log and the
    /// store's instructions. A node that answers reads uses [`crate::SubmittedLog::renew_read_lease`].
    pub fn send_heartbeat(
        &mut self,
        writer: WriterEpoch,
        builds: Vec<BuildProgress>,
    ) -> Result<(LogPosition, LeaseRenewal), ClientError> {
        let request = Request::Heartbeat { writer, builds };
        call_expecting!(self, Route::Leader(writer.database), request, Response::LeaseRenewed { log_end, controls, space } => (log_end, LeaseRenewal { controls, space }))
    }

    /// Has the store keep `histories` with the outcomes of those builds of `database`.
    pub fn record_build_histories(
        &mut self,
        database: DatabaseId,
        histories: Vec<(Generation, BuildHistory)>,
    ) -> Result<(), ClientError> {
        let request = Request::RecordBuildHistories {
            database,
            histories,
        };
        call_expecting!(self, Route::Leader(database), request, Response::Done => ())
    }

    /// Has the store verify and record the manifest of `build` (R3).
    pub fn prepare_build(&mut self, build: BuildId, manifest: Manifest) -> Result<(), ClientError> {
        let request = Request::PrepareBuild { build, manifest };
        call_expecting!(self, Route::Leader(build.database), request, Response::Done => ())
    }

    /// Returns whether a [`StoreError::BuildEnded`] for `build` is final. It is not if the log has the
    /// build as running: the refusal then comes from a history that the store has lost since (R13).
    /// Without an answer from the leader the caller must also retry.
    pub fn confirm_build_end(&mut self, build: BuildId) -> bool {
        match self.get_build_status(build) {
            Ok(status) => status.outcome != BuildOutcome::Running,
            Err(error) => !matches!(error, ClientError::Timeout { .. }),
        }
    }

    /// Returns the observed LSN, and the relation that has `number` at it.
    pub fn lookup_relation(
        &mut self,
        database: DatabaseId,
        number: RelationNumber,
        at: ReadPoint,
    ) -> Result<(Lsn, Option<RelationInfo>), ClientError> {
        let request = Request::LookupRelation {
            database,
            number,
            at,
        };
        call_expecting!(self, Route::for_read(database, at), request, Response::Relation { lsn, info } => (lsn, info))
    }

    /// Returns the oldest generation of `relation.number` from `relation.generation` on that is live
    /// or was dropped after the horizon. Linearizable.
    pub fn find_generation(
        &mut self,
        database: DatabaseId,
        relation: RelationId,
    ) -> Result<Option<GenerationInfo>, ClientError> {
        let request = Request::FindGeneration { database, relation };
        call_expecting!(self, Route::Leader(database), request, Response::Generation(info) => info)
    }

    /// Returns an LSN at or after every acknowledged record of `database`.
    pub fn get_latest_lsn(&mut self, database: DatabaseId) -> Result<Lsn, ClientError> {
        Ok(self
            .lookup_relation(database, RelationNumber(0), ReadPoint::Latest)?
            .0)
    }

    /// Returns a node that a quorum confirmed as the leader of `database` during this call.
    pub fn find_leader(&mut self, database: DatabaseId) -> Result<StoreNodeId, ClientError> {
        self.get_latest_lsn(database)?;
        Ok(self.pool.routing.leaders[&database])
    }

    /// Returns the observed LSN and all relations at it, by number. At [`ReadPoint::Writer`], a
    /// list that spans several responses is a snapshot only while the writer appends nothing.
    pub fn list_relations(
        &mut self,
        database: DatabaseId,
        mut at: ReadPoint,
    ) -> Result<(Lsn, Vec<RelationInfo>), ClientError> {
        let mut all_relations: Vec<RelationInfo> = Vec::new();
        loop {
            let after = all_relations.last().map(|info| info.relation.number);
            let request = Request::ListRelations {
                database,
                after,
                at,
            };
            let Response::Relations {
                lsn,
                relations,
                has_more,
            } = self.send_request(Route::for_read(database, at), &request)?
            else {
                return Err(ClientError::UnexpectedResponse);
            };
            all_relations.extend(relations);
            if !has_more {
                return Ok((lsn, all_relations));
            }
            if at == ReadPoint::Latest {
                at = ReadPoint::At(lsn);
            }
        }
    }

    /// Returns the outcome of any build, from any node. Linearizable.
    pub fn get_build_status(&mut self, build: BuildId) -> Result<BuildStatus, ClientError> {
        let request = Request::GetBuildStatus { build };
        call_expecting!(self, Route::Leader(build.database), request, Response::Build(status) => status)
    }

    /// Returns the running and the most recently ended builds of `database`.
    pub fn list_builds(&mut self, database: DatabaseId) -> Result<Vec<BuildStatus>, ClientError> {
        let request = Request::ListBuilds { database };
        call_expecting!(self, Route::Leader(database), request, Response::Builds(builds) => builds)
    }

    /// Queues `control` for the build's compute node. A leader change can lose it, so a caller
    /// repeats it until [`Self::get_build_status`] shows the effect.
    pub fn control_build(
        &mut self,
        build: BuildId,
        control: BuildControl,
    ) -> Result<(), ClientError> {
        let request = Request::ControlBuild { build, control };
        call_expecting!(self, Route::Leader(build.database), request, Response::Done => ())
    }
}

/// A clone shares no connection and has no interrupt check.
impl Clone for StoreClient {
    fn clone(&self) -> Self {
        let mut routing = self.pool.routing.clone();
        routing.synchronize_map();
        let mut client = Self::from_parts(self.pool.connector.clone(), routing, self.timeout);
        client.pool.is_paced = self.pool.is_paced;
        client
    }
}
