//! The replicas that this node hosts, and their creation and removal as placements change.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use arc_swap::ArcSwap;
use crossbeam_channel::Sender;
use pagestage_consensus::{
    ClusterState, Entrance, Health, History, MetadataCommand, Origin, Placement, Planner,
    ReplicaChange, StoredReplica, Target,
};
use pagestage_proto::admin::{GroupId, ReplicaRole};
use pagestage_proto::{DatabaseId, StoreError, StoreNodeId};
use parking_lot::Mutex;

use crate::consensus::{Context, Group, open_machine};
use crate::data_directory::{remove_directory, set_aside};
use crate::database::Database;
use crate::database_replica::DatabaseReplica;
use crate::error::{build_drop_error, build_unavailable_error};
use crate::liveness::Liveness;
use crate::metadata::Metadata;
use crate::peer_activity::PeerActivities;
use crate::{NodeError, StoreConfig};

/// Replicas that replay their logs at the same time during startup.
const RECOVERY_THREAD_COUNT: usize = 8;

/// The reconciliation's wait for current metadata. It doubles after a failure under a leader, up to
/// the maximum, because a follower needs several round trips.
const MIN_METADATA_READ_TIMEOUT: Duration = Duration::from_millis(200);
const MAX_METADATA_READ_TIMEOUT: Duration = Duration::from_millis(3200);

type DatabaseMap = BTreeMap<DatabaseId, Arc<DatabaseReplica>>;

/// A replica whose files a reader may still use.
struct ClosedReplica {
    database: Arc<Database>,
    disposal: Disposal,
}

/// What happens to the files of a closed replica.
enum Disposal {
    Delete,
    SetAside,
    /// The replica starts again in another history.
    Reopen(Entrance),
}

/// All Raft groups of a node. Every member has a replica of the metadata group.
pub(crate) struct Groups {
    pub(crate) config: StoreConfig,
    pub(crate) context: Arc<Context>,
    pub(crate) metadata: Arc<Metadata>,
    /// A change of its history replaces it (R13).
    metadata_group: ArcSwap<Group>,
    pub(crate) liveness: Liveness,
    pub(crate) peer_activities: PeerActivities,
    pub(crate) process_incarnation: u64,
    /// The size of each local replica, for the reports, whose thread must not wait for a database.
    pub(crate) replica_bytes: Mutex<Vec<(DatabaseId, u64)>>,
    /// Only [`Self::reconcile_replicas`] writes it, from one thread.
    databases: ArcSwap<DatabaseMap>,
    /// The metadata includes every change that was committed before this process started.
    has_current_metadata: AtomicBool,
    metadata_read_timeout: Mutex<Duration>,
    /// Databases without a record in the log, for which a peer without a leader has recently probed.
    pub(crate) probed_databases: Mutex<BTreeSet<DatabaseId>>,
    closed_replicas: Mutex<BTreeMap<DatabaseId, ClosedReplica>>,
}

/// Returns the first voters of the metadata group: the configured members with the lowest ids.
pub(crate) fn list_founders(config: &StoreConfig) -> Vec<StoreNodeId> {
    pagestage_consensus::list_founders(config.members.iter().map(|member| member.id))
}

/// A client would take the metadata group's leader for the leader of its database.
fn remove_redirect(error: StoreError) -> StoreError {
    match error {
        StoreError::NotLeader { .. } => {
            build_unavailable_error("the metadata group is changing its leader")
        }
        error => error,
    }
}

/// Opens a replica whose log has a record.
fn reopen_database(
    context: &Arc<Context>,
    config: &StoreConfig,
    id: DatabaseId,
    entrance: Entrance,
) -> Result<Arc<DatabaseReplica>, NodeError> {
    DatabaseReplica::open(
        context,
        config,
        id,
        History::default(),
        Origin::Joiner,
        entrance,
    )
}

fn open_metadata(
    context: &Context,
    changes: &Sender<()>,
) -> Result<(Metadata, History), NodeError> {
    let open = || Metadata::open(context.directory.get_metadata_path(), changes.clone());
    open_machine(context, GroupId::Metadata, History::default(), open)
}

fn recover_databases(
    context: &Arc<Context>,
    config: &StoreConfig,
) -> Result<DatabaseMap, NodeError> {
    let recover_database = |id| match context.log.read_state(GroupId::Database(id))? {
        Some(StoredReplica::Live(_)) => {
            reopen_database(context, config, id, Entrance::Isolated).map(Some)
        }
        // A crash interrupted the removal.
        _ => remove_directory(&context.directory.get_database_path(id)).map(|()| None),
    };
    let mut databases = DatabaseMap::new();
    for ids in context.log.list_databases().chunks(RECOVERY_THREAD_COUNT) {
        thread::scope(|scope| {
            let threads: Vec<_> = ids
                .iter()
                .map(|id| scope.spawn(|| recover_database(*id)))
                .collect();
            for thread in threads {
                let replica = thread
                    .join()
                    .unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
                databases.extend(replica.map(|replica| (replica.id, replica)));
            }
            Ok::<_, NodeError>(())
        })?;
    }
    Ok(databases)
}

impl Groups {
    /// Recovers every replica on the disk. `metadata_changes` is signalled when placements change.
    pub(crate) fn open(
        config: StoreConfig,
        context: Arc<Context>,
        metadata_changes: Sender<()>,
    ) -> Result<Self, NodeError> {
        let (metadata, history) = open_metadata(&context, &metadata_changes)?;
        (context.network).set_founding_id(metadata.get_state().get_founding_id());
        let metadata = Arc::new(metadata);
        let origin = Origin::for_metadata(config.node_id, list_founders(&config));
        Ok(Self {
            metadata_group: ArcSwap::new(Group::open(
                &context,
                GroupId::Metadata,
                metadata.clone(),
                history,
                origin,
                Entrance::Isolated,
            )?),
            databases: ArcSwap::from_pointee(recover_databases(&context, &config)?),
            closed_replicas: Mutex::default(),
            probed_databases: Mutex::default(),
            has_current_metadata: AtomicBool::new(false),
            metadata_read_timeout: Mutex::new(MIN_METADATA_READ_TIMEOUT),
            replica_bytes: Mutex::default(),
            liveness: Liveness::new(&config.replication),
            peer_activities: PeerActivities::default(),
            process_incarnation: rand::random(),
            config,
            context,
            metadata,
        })
    }

    pub(crate) fn get_metadata_group(&self) -> Arc<Group> {
        self.metadata_group.load_full()
    }

    pub(crate) fn get_database(&self, database: DatabaseId) -> Option<Arc<DatabaseReplica>> {
        self.databases.load().get(&database).cloned()
    }

    pub(crate) fn list_databases(&self) -> Vec<Arc<DatabaseReplica>> {
        self.databases.load().values().cloned().collect()
    }

    pub(crate) fn get_group(&self, group: GroupId) -> Option<Arc<Group>> {
        match group {
            GroupId::Metadata => Some(self.get_metadata_group()),
            GroupId::Database(database) => self
                .databases
                .load()
                .get(&database)
                .map(|replica| replica.group.clone()),
        }
    }

    pub(crate) fn list_groups(&self) -> Vec<Arc<Group>> {
        let databases = self.databases.load();
        let database_groups = databases.values().map(|replica| replica.group.clone());
        std::iter::once(self.get_metadata_group())
            .chain(database_groups)
            .collect()
    }

    /// Starts a pre-vote in each group that `node` leads.
    pub(crate) fn suspect_node(&self, node: StoreNodeId) {
        for group in self.list_groups() {
            group.suspect_node(node);
        }
    }

    /// Returns the local replica of `database`, or the error that tells a client where to go.
    pub(crate) fn route_request(
        &self,
        database: DatabaseId,
        deadline: Instant,
    ) -> Result<Arc<DatabaseReplica>, StoreError> {
        let replica = self.find_replica(database, deadline)?;
        match replica.database.is_sealed() {
            true => Err(build_drop_error(database)),
            false => Ok(replica),
        }
    }

    /// Like [`Self::route_request`], and also returns a replica whose log is sealed.
    pub(crate) fn find_replica(
        &self,
        database: DatabaseId,
        deadline: Instant,
    ) -> Result<Arc<DatabaseReplica>, StoreError> {
        if let Some(replica) = self.get_database(database) {
            // Such a replica is removed shortly.
            if (self.metadata.get_state()).has_lost_creation(database, &replica.group.history)
                && self.get_metadata_group().is_serving()
            {
                return Err(build_unavailable_error(format!(
                    "this node's replica of database {database} was dropped, or an override has lost its creation"
                )));
            }
            return Ok(replica);
        }
        let find_preferred_leader = || {
            self.metadata
                .get_state()
                .get_replicas(GroupId::Database(database))
                .first()
                .copied()
        };
        if find_preferred_leader().is_none() {
            self.wait_for_current_metadata(deadline)?;
        }
        let leader = find_preferred_leader().ok_or(StoreError::DatabaseNotFound(database))?;
        Err(StoreError::NotLeader {
            leader: Some(leader).filter(|leader| *leader != self.config.node_id),
        })
    }

    /// Waits until the local metadata includes every change that was committed before this call.
    pub(crate) fn wait_for_current_metadata(&self, deadline: Instant) -> Result<(), StoreError> {
        self.get_metadata_group()
            .wait_for_read_barrier(deadline)
            .map_err(remove_redirect)
    }

    /// Has the metadata group apply `command`, through its leader.
    pub(crate) fn change_metadata(
        &self,
        command: &MetadataCommand,
        deadline: Instant,
    ) -> Result<(), StoreError> {
        self.get_metadata_group()
            .execute_command(command, deadline)
            .map(drop)
            .map_err(remove_redirect)
    }

    /// Returns the zones that reachable members report and that differ from those in `state`.
    pub(crate) fn collect_unrecorded_zones(
        &self,
        state: &ClusterState,
    ) -> BTreeMap<StoreNodeId, Option<String>> {
        let mut zones = self.liveness.collect_values(|report| report.zone.clone());
        zones.retain(|node, zone| {
            (state.members.get(node)).is_some_and(|member| member.zone != *zone)
        });
        zones
    }

    pub(crate) fn create_planner<'a>(&self, state: &'a ClusterState) -> Planner<'a> {
        Planner::new(
            state,
            |node| self.liveness.get_health(node),
            self.liveness.collect_disk_usage(),
        )
    }

    /// Places `database` unless this node knows its placement.
    pub(crate) fn place_database(
        &self,
        database: DatabaseId,
        deadline: Instant,
    ) -> Result<(), StoreError> {
        let state = self.metadata.get_state();
        let is_placed = state.placements.contains_key(&GroupId::Database(database));
        if is_placed || self.get_database(database).is_some() {
            return Ok(());
        }
        // The database's first writes could otherwise be acknowledged within one zone (R11).
        if !self.collect_unrecorded_zones(&state).is_empty() {
            return Err(build_unavailable_error(
                "the store is recording the zones of its members",
            ));
        }
        // If the quorum needs a node that is restarting, this waits for its new incarnation. With the
        // previous one, its replica would be quarantined.
        self.wait_for_current_metadata(deadline)?;
        let incarnations = self.liveness.collect_incarnations();
        // After this node's own restart, a voter's first report can follow its heartbeats.
        let responsive_voters = self.get_metadata_group().list_responsive_voters();
        if let Some(node) = (responsive_voters.iter()).find(|node| !incarnations.contains_key(node))
        {
            return Err(build_unavailable_error(format!(
                "store node {node} has not sent its first report yet"
            )));
        }
        let is_reachable = |node| self.liveness.get_health(node) <= Health::Suspect;
        let command =
            (self.metadata.get_state()).build_creation(database, incarnations, is_reachable);
        self.change_metadata(&command, deadline)
    }

    /// Must precede a database's first acknowledgement. Afterwards a majority of its replicas starts
    /// without a log on an empty disk, so they cannot found the group again (R7).
    pub(crate) fn remove_database_founders(
        &self,
        replica: &DatabaseReplica,
        deadline: Instant,
    ) -> Result<(), StoreError> {
        replica.group.wait_for_read_barrier(deadline)?;
        let nodes = replica.group.list_majority_with_entries().ok_or_else(|| {
            build_unavailable_error(format!(
                "a majority of the replicas of database {} has no log yet",
                replica.id
            ))
        })?;
        let database = replica.id;
        self.change_metadata(
            &MetadataCommand::RemoveFounders { database, nodes },
            deadline,
        )
    }

    /// Creates and removes local replicas to match the placements, and tells each its target.
    pub(crate) fn reconcile_replicas(&self) {
        if let Err(error) = self.finish_closed_replicas() {
            let failure = format!("cannot open a replica in its new history: {error}");
            return self.context.lifecycle.report_failure(failure);
        }
        if !self.has_current_metadata.load(Ordering::Relaxed)
            && self.get_metadata_group().is_serving()
            && self.get_metadata_group().get_status().leader.is_some()
            && self.confirm_current_metadata()
        {
            self.has_current_metadata.store(true, Ordering::Relaxed);
        }
        let state = self.metadata.get_state();
        let zones = state.build_zone_map();
        let metadata_target = state.build_metadata_target(&list_founders(&self.config));
        self.set_target(&self.get_metadata_group(), metadata_target);

        // A quarantined copy may come from an old disk, and name placements that ended long ago.
        let is_current = self.get_metadata_group().is_serving();
        if self.has_current_metadata.load(Ordering::Relaxed) {
            for replica in self.list_databases() {
                if state.has_lost_creation(replica.id, &replica.group.history) {
                    let disposal =
                        match state.is_dropped(replica.id, replica.group.history.get_id()) {
                            true => Disposal::Delete,
                            false => Disposal::SetAside,
                        };
                    self.remove_replica(&replica, disposal);
                }
            }
            self.delete_dropped_files(&state);
        }
        let probed_databases = std::mem::take(&mut *self.probed_databases.lock());
        for (database, placement) in state.iterate_databases() {
            let replica = self.get_database(database);
            let change = placement.plan_replica_change(
                self.config.node_id,
                replica.as_ref().map(|replica| replica.group.is_excluded()),
                probed_databases.contains(&database),
            );
            match (change.filter(|_| is_current), replica) {
                (Some(ReplicaChange::Create), _) => self.create_replica(database, placement),
                (Some(ReplicaChange::Remove), Some(replica)) => {
                    self.remove_replica(&replica, Disposal::Delete)
                }
                _ => {}
            }
            if let Some(replica) = self.get_database(database) {
                let has_current_metadata = self.has_current_metadata.load(Ordering::Relaxed);
                self.set_target(
                    &replica.group,
                    placement.build_target(&state, &zones, has_current_metadata),
                );
            }
        }
        if is_current {
            self.delete_orphaned_replicas();
        }
    }

    /// Returns whether [`Self::wait_for_current_metadata`] succeeds within `metadata_read_timeout`.
    fn confirm_current_metadata(&self) -> bool {
        let mut timeout = self.metadata_read_timeout.lock();
        let is_current = (self.wait_for_current_metadata(Instant::now() + *timeout)).is_ok();
        if self.get_metadata_group().get_status().leader.is_none() {
            *timeout = MIN_METADATA_READ_TIMEOUT;
        } else if !is_current {
            *timeout = (2 * *timeout).min(MAX_METADATA_READ_TIMEOUT);
        }
        is_current
    }

    fn set_target(&self, group: &Group, mut target: Target) {
        target.slow_node = self.liveness.find_slow_node(&target.voters);
        group.set_target(target);
    }

    /// Returns how a new replica starts, or `None` if that cannot be decided now.
    fn choose_origin(&self, database: DatabaseId, placement: &Placement) -> Option<Origin> {
        placement.choose_origin(self.config.node_id, self.process_incarnation, || {
            self.confirm_current_metadata().then_some(())?;
            let state = self.metadata.get_state();
            state.placements.get(&GroupId::Database(database)).cloned()
        })
    }

    fn create_replica(&self, database: DatabaseId, placement: &Placement) {
        if !self.closed_replicas.lock().contains_key(&database)
            && let Some(origin) = self.choose_origin(database, placement)
        {
            tracing::info!(%database, ?origin, "creating a replica");
            let history = self.metadata.get_state().get_first_history(database);
            match DatabaseReplica::open(
                &self.context,
                &self.config,
                database,
                history,
                origin,
                Entrance::Isolated,
            ) {
                Ok(replica) => {
                    self.update_databases(|databases| databases.insert(database, replica))
                }
                Err(error) => tracing::warn!(%database, %error, "cannot create the replica"),
            }
        }
    }

    fn remove_replica(&self, replica: &DatabaseReplica, disposal: Disposal) {
        tracing::info!(database = %replica.id, "removing the replica");
        // The tombstone precedes the unlink, so that a crash leaves no log without its checkpoint.
        if replica.group.remove_replica() {
            self.record_closed_replica(replica, disposal);
        }
    }

    fn record_closed_replica(&self, replica: &DatabaseReplica, disposal: Disposal) {
        self.update_databases(|databases| databases.remove(&replica.id));
        let database = replica.database.clone();
        (self.closed_replicas.lock()).insert(replica.id, ClosedReplica { database, disposal });
    }

    /// Closes the replicas that have stopped for a change of history (R13). Then deletes or opens each
    /// closed replica whose last reader has finished.
    fn finish_closed_replicas(&self) -> Result<(), NodeError> {
        if let Some(entrance) = self.get_metadata_group().close_for_history_change() {
            self.has_current_metadata.store(false, Ordering::Relaxed);
            let (metadata, history) =
                open_metadata(&self.context, &self.metadata.clone_change_sender())?;
            self.metadata.reload_state(metadata);
            let machine = self.metadata.clone();
            (self.metadata_group).store(Group::open(
                &self.context,
                GroupId::Metadata,
                machine,
                history,
                Origin::Joiner,
                entrance,
            )?);
        }
        for replica in self.list_databases() {
            if let Some(entrance) = replica.group.close_for_history_change() {
                self.record_closed_replica(&replica, Disposal::Reopen(entrance));
            }
        }
        let mut closed_replicas = self.closed_replicas.lock();
        for (id, ClosedReplica { database, disposal }) in
            closed_replicas.extract_if(.., |_, closed| Arc::strong_count(&closed.database) == 1)
        {
            // This stops its maintenance thread, which could otherwise write a new checkpoint.
            drop(database);
            match disposal {
                Disposal::Delete => {
                    pagestage_fault::hit("store.replica.unlink");
                    self.delete_replica_files(id);
                }
                Disposal::SetAside => {
                    let saved_path = set_aside(&self.context.directory.get_database_path(id))?;
                    tracing::warn!(database = %id, saved_path = %saved_path.display(), "an override has lost the creation of the database");
                }
                Disposal::Reopen(entrance) => {
                    let replica = reopen_database(&self.context, &self.config, id, entrance)?;
                    self.update_databases(|databases| databases.insert(id, replica));
                }
            }
        }
        Ok(())
    }

    /// Deletes the files of replicas that are placed on other nodes, and that recovery did not find
    /// because the log was lost. The metadata must be current.
    fn delete_orphaned_replicas(&self) {
        let leaders = self.liveness.collect_leader_reports();
        for (id, placement) in self.metadata.get_state().iterate_databases() {
            // The placement is only the target of a move. Until its nodes vote, they may have no copy.
            let has_moved = leaders.get(&GroupId::Database(id)).is_some_and(|leader| {
                leader.voters.len() == placement.replicas.len()
                    && placement
                        .replicas
                        .iter()
                        .all(|node| leader.voters.contains(node))
            });
            if has_moved
                && !placement.replicas.contains(&self.config.node_id)
                && self.get_database(id).is_none()
                && !self.closed_replicas.lock().contains_key(&id)
            {
                self.delete_replica_files(id);
            }
        }
    }

    /// Deletes the files of dropped replicas that recovery did not find because the log was lost.
    fn delete_dropped_files(&self, state: &ClusterState) {
        for &id in state.drop_records.keys() {
            if state.get_replicas(GroupId::Database(id)).is_empty()
                && self.get_database(id).is_none()
                && !self.closed_replicas.lock().contains_key(&id)
            {
                self.delete_replica_files(id);
            }
        }
    }

    fn delete_replica_files(&self, id: DatabaseId) {
        if let Err(error) = remove_directory(&self.context.directory.get_database_path(id)) {
            tracing::warn!(%error, "the replica's files remain until the next start");
        }
    }

    fn update_databases<T>(&self, change: impl FnOnce(&mut DatabaseMap) -> T) {
        let mut databases = DatabaseMap::clone(&self.databases.load());
        change(&mut databases);
        self.databases.store(Arc::new(databases));
    }

    /// Succeeds if the node is a member, and all its replicas have caught up and have a leader.
    pub(crate) fn check_readiness(&self) -> Result<(), String> {
        if let Some(failure) = self.context.lifecycle.get_failure() {
            return Err(failure);
        }
        let state = self.metadata.get_state();
        let node_id = self.config.node_id;
        let local_databases = state
            .iterate_databases()
            .filter(|(_, placement)| placement.replicas.contains(&node_id));
        for id in std::iter::once(GroupId::Metadata)
            .chain(local_databases.map(|(database, _)| GroupId::Database(database)))
        {
            let group = self
                .get_group(id)
                .ok_or_else(|| format!("the replica of {id} is not created yet"))?;
            let status = group.get_status();
            if !status.missing_peers.is_empty() {
                let peers: Vec<_> = status
                    .missing_peers
                    .iter()
                    .map(ToString::to_string)
                    .collect();
                return Err(format!(
                    "the replica of {id} is quarantined until it hears from store node {}",
                    peers.join(" and ")
                ));
            }
            if id == GroupId::Metadata && self.get_metadata_group().needs_bootstrap() {
                return Err(format!(
                    "store node {node_id} has an empty disk and has heard of no cluster; mount its disk or \
                     reconnect the other members, or run `pagestage cluster bootstrap` if the cluster is new"
                ));
            }
            if !group.has_replayed_log() {
                return Err(format!(
                    "the replica of {id} needs space on the data disk to replay its log"
                ));
            }
            if status.voters.is_empty() && id == GroupId::Metadata {
                break;
            }
            // Placements that are committed but not in `state` could name further replicas.
            if status.role == ReplicaRole::Quarantined
                || (id == GroupId::Metadata && state.applied_index < status.last_index)
            {
                return Err(format!("the replica of {id} is catching up"));
            }
            if status.leader.is_none() {
                return Err(format!("{id} has no leader"));
            }
        }
        match state.members.get(&node_id) {
            None => Err(format!(
                "store node {node_id} has not been added to the cluster"
            )),
            Some(member) if member.zone != self.config.zone => Err(format!(
                "the zone of store node {node_id} is not recorded yet"
            )),
            Some(_) if self.is_choosing_first_voters(&state) => {
                Err("the metadata group is choosing its voters".to_owned())
            }
            Some(_) => Ok(()),
        }
    }

    /// Returns whether a cluster without databases is still moving the metadata group from its
    /// founders, which are three nodes of any zones.
    fn is_choosing_first_voters(&self, state: &ClusterState) -> bool {
        if state.iterate_databases().next().is_some() {
            return false;
        }
        let mut replicas = state.get_replicas(GroupId::Metadata).to_vec();
        replicas.sort();
        let planner = self.create_planner(state);
        let status = self.get_metadata_group().get_status();
        planner.plan_repair(GroupId::Metadata).is_some()
            || status.is_joint
            || status.voters != replicas
    }
}
