//! Startup and shutdown of a store node.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pagestage_client::bulk::get_descriptor_limit;
use pagestage_proto::admin::NodeStatus;
use pagestage_scheduler::PacingConfig;
use pagestage_transport::{Server, ServerConfig};
use prometheus_client::registry::Registry;

use crate::bulk::BulkStore;
use crate::consensus::{Context, abandon_pending_writes};
use crate::database_metrics::DatabaseCollector;
use crate::groups::Groups;
use crate::lifecycle::Lifecycle;
use crate::service::Service;
use crate::{NodeError, StoreConfig, maintenance};

/// Time between the steps of a clean shutdown. Each step repeats its message.
const SHUTDOWN_STEP_INTERVAL: Duration = Duration::from_millis(5);

/// How long a clean shutdown waits for the node's own log writes, which precede its final state.
const SHUTDOWN_SYNC_TIMEOUT: Duration = Duration::from_secs(10);

/// Connections above `max_connections`, for peers, logs and operators.
const RESERVED_CONNECTIONS: usize = 512;

/// A running store node. Dropping it shuts it down.
pub struct StoreNode {
    service: Arc<Service>,
    server: Option<Server>,
    local_address: SocketAddr,
}

/// Returns the number of connections that leaves a quarter of `descriptor_limit` for files and for
/// the node's own connections.
fn compute_connection_limit(max_connections: usize, descriptor_limit: usize) -> usize {
    let available_count = descriptor_limit / 4 * 3;
    max_connections.min(available_count - RESERVED_CONNECTIONS.min(available_count / 2))
}

pub(crate) fn bind_server(config: &StoreConfig) -> Result<Server, NodeError> {
    let descriptor_limit = get_descriptor_limit();
    let max_connections = compute_connection_limit(config.max_connections, descriptor_limit);
    if max_connections < config.max_connections {
        tracing::info!(
            descriptor_limit,
            max_connections,
            "the descriptor limit lowers max_connections"
        );
    }
    Ok(Server::bind(ServerConfig {
        cluster: config.cluster_id,
        node: config.node_id,
        listen_address: config.listen_address,
        tls: config.tls.clone(),
        max_connections,
        reserved_connections: RESERVED_CONNECTIONS,
        max_request_threads: config.max_request_threads,
    })?)
}

impl StoreNode {
    /// Recovers the data directory and starts to serve. It returns before the replicas have left
    /// quarantine; see [`Self::check_readiness`].
    pub fn start(config: StoreConfig) -> Result<Self, NodeError> {
        config.validate().map_err(NodeError::Config)?;
        Self::start_with_server(config, None)
    }

    pub(crate) fn start_with_server(
        config: StoreConfig,
        server: Option<Server>,
    ) -> Result<Self, NodeError> {
        let lifecycle = Lifecycle::new();
        Self::open_node(config, server, &lifecycle).inspect_err(|_| lifecycle.join_threads())
    }

    fn open_node(
        config: StoreConfig,
        server: Option<Server>,
        lifecycle: &Arc<Lifecycle>,
    ) -> Result<Self, NodeError> {
        let context = Context::open(&config, lifecycle.clone())?;
        let extents_path = context.directory.get_extents_path();
        let (wakeup_sender, wakeups) = crossbeam_channel::bounded(1);
        let groups = Arc::new(Groups::open(
            config.clone(),
            context,
            wakeup_sender.clone(),
        )?);
        // Binding after recovery makes clients fail over at once instead of waiting in the backlog.
        let server = server.map_or_else(|| bind_server(&config), Ok)?;
        let connector = groups.context.network.connector().clone();
        let bulk = BulkStore::open(
            &extents_path,
            config.node_id,
            config.bulk,
            connector,
            groups.clone(),
            groups.context.directory.get_scheduler().clone(),
        )
        .map_err(NodeError::for_file("open", &extents_path))?;

        let service = Arc::new(Service {
            groups,
            bulk,
            connections: server.get_monitor(),
        });
        let mut node = Self {
            service: service.clone(),
            server: None,
            local_address: server.local_address(),
        };
        node.server
            .insert(server)
            .start_with_handlers(move |connection, peer| {
                service.create_handler(connection, peer)
            })?;
        maintenance::start_threads(&node.service, wakeup_sender, wakeups)?;
        tracing::info!(node = %config.node_id, address = %node.local_address, "the store node started");
        Ok(node)
    }

    /// Lets this node found a new cluster, like `AdminRequest::BootstrapCluster`. Call it only at a
    /// cluster's first start: founders with empty disks would otherwise found a second cluster.
    pub fn request_bootstrap(&self) {
        self.service.groups.get_metadata_group().request_bootstrap();
    }

    #[cfg(test)]
    pub(crate) fn get_groups(&self) -> Arc<Groups> {
        self.service.groups.clone()
    }

    /// Returns the address that the node listens on.
    pub fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Succeeds if the node is a member, all its replicas have caught up and have a leader, and
    /// no write is stalled. The error says what the node is waiting for.
    pub fn check_readiness(&self) -> Result<(), String> {
        self.service.check_readiness()
    }

    /// Returns the fatal error, such as a failed fsync, that stopped the node. It then serves
    /// nothing, and its process should exit.
    pub fn get_failure(&self) -> Option<String> {
        self.service.groups.context.lifecycle.get_failure()
    }

    /// Returns what a status probe would.
    pub fn get_status(&self) -> NodeStatus {
        self.service.get_status()
    }

    /// Replaces the `pacing` settings of the running node. The error message starts with the key.
    pub fn set_pacing(&self, pacing: PacingConfig) -> Result<(), String> {
        pacing
            .validate()
            .map_err(|message| format!("pacing.{message}"))?;
        let directory = &self.service.groups.context.directory;
        directory.get_scheduler().set_config(pacing);
        Ok(())
    }

    /// Adds the node's metrics to `registry`.
    pub fn register_metrics(&self, registry: &mut Registry) {
        self.service
            .groups
            .context
            .metrics
            .register_metrics(registry);
        self.service.bulk.register_metrics(registry);
        let groups = Arc::downgrade(&self.service.groups);
        registry.register_collector(Box::new(DatabaseCollector(groups)));
    }

    /// Transfers the node's leaderships to its peers, so that writes do not wait for an election,
    /// leaves each replica's final state with a peer, so that the next start needs no other (R7),
    /// and then stops. Dropping the node stops it without either.
    pub fn shutdown(self) {
        let mut groups = self.service.groups.list_groups();
        groups.iter().for_each(|group| group.resign_leadership());
        let timeout = self.service.groups.config.replication.election_timeout;
        let deadline = Instant::now() + timeout;
        groups
            .iter()
            .for_each(|group| group.wait_for_successor(deadline));

        // A peer needs up to 1.5 times `timeout` to give up a leader that has just died.
        let peer_timeout = 2 * timeout;
        let sync_deadline = Instant::now() + SHUTDOWN_SYNC_TIMEOUT;
        let mut deadline = Instant::now() + peer_timeout;
        let mut has_abandoned_writes = false;
        while !groups.is_empty() && Instant::now() < deadline {
            if !has_abandoned_writes && groups.iter().any(|group| group.is_syncing_final_state()) {
                has_abandoned_writes = Instant::now() >= sync_deadline;
                let all_groups = &self.service.groups;
                if has_abandoned_writes
                    && let Err(error) =
                        abandon_pending_writes(&all_groups.context, &all_groups.list_groups())
                {
                    tracing::warn!(%error, "cannot save the witnesses of the shutdown");
                }
                deadline = Instant::now() + peer_timeout;
            }
            groups.retain(|group| group.advance_shutdown());
            std::thread::sleep(SHUTDOWN_STEP_INTERVAL);
        }
        for group in groups {
            tracing::warn!(group = %group.id, "no peer witnessed the shutdown; the next start needs a leader or all voters");
        }
        pagestage_fault::hit("store.witness.shutdown");
    }
}

impl Drop for StoreNode {
    fn drop(&mut self) {
        let lifecycle = &self.service.groups.context.lifecycle;
        lifecycle.request_stop();
        self.service.bulk.shutdown();
        self.server = None;
        lifecycle.join_threads();
    }
}
