//! A store cluster inside the calling process, for tests. Every method panics on failure.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use pagestage_fault::choose_loopback_address;
use pagestage_proto::{ClusterId, DatabaseId, Lsn, StoreAddress, StoreNodeId};
use pagestage_transport::Server;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::TempDir;

use crate::metadata::Metadata;
use crate::node::bind_server;
use crate::{MemberSource, StoreConfig, StoreNode};

const WAIT_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Polls `check` until it succeeds, and panics with its last error after a minute.
#[track_caller]
pub fn wait_until<T, E: std::fmt::Debug>(mut check: impl FnMut() -> Result<T, E>) -> T {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    loop {
        match check() {
            Ok(value) => return value,
            Err(error) if Instant::now() >= deadline => {
                panic!("timed out after {WAIT_TIMEOUT:?}: {error:?}")
            }
            Err(_) => std::thread::sleep(POLL_INTERVAL),
        }
    }
}

/// Receives the types of [`visit_internal_formats`].
pub trait FormatVisitor {
    /// Called once for each type.
    fn visit_format<T: Serialize + DeserializeOwned>(&mut self);
}

/// Passes a fuzzer the types that a node decodes from its peers, its log and its metadata file.
pub fn visit_internal_formats(visitor: &mut impl FormatVisitor) {
    visitor.visit_format::<crate::consensus::PeerRequest>();
    visitor.visit_format::<crate::consensus::PeerMessage>();
    visitor.visit_format::<pagestage_consensus::StoredReplica>();
    visitor.visit_format::<crate::database::Command>();
    visitor.visit_format::<pagestage_consensus::MetadataCommand>();
    visitor.visit_format::<pagestage_consensus::ClusterState>();
}

/// Store nodes with ids from 0, real loopback sockets and a temporary directory.
///
/// ```
/// let cluster = pagestage_store::testing::TestCluster::start(3);
/// assert_eq!(cluster.list_addresses().len(), 3);
/// ```
pub struct TestCluster {
    nodes: Vec<Option<StoreNode>>,
    configs: Vec<StoreConfig>,
    /// What each running node finds when it reads its `members` again.
    member_lists: Vec<Arc<Mutex<Vec<StoreAddress>>>>,
    cluster_id: ClusterId,
    directory: TempDir,
}

impl TestCluster {
    /// Starts `node_count` nodes and waits until all are ready.
    pub fn start(node_count: usize) -> Self {
        Self::start_with_config(node_count, |_| {})
    }

    /// Like [`Self::start`], after `configure` has adjusted each node's configuration.
    pub fn start_with_config(node_count: usize, configure: impl Fn(&mut StoreConfig)) -> Self {
        let mut cluster = Self {
            nodes: Vec::new(),
            configs: Vec::new(),
            member_lists: Vec::new(),
            cluster_id: ClusterId(rand::random::<u32>().into()),
            directory: TempDir::with_prefix("pagestage-store-")
                .expect("create a temporary directory"),
        };
        let servers: Vec<_> = (0..node_count)
            .map(|_| cluster.bind_node(&configure))
            .collect();
        for (index, server) in servers.into_iter().enumerate() {
            cluster.configs[index].members = cluster.list_addresses();
            cluster.start_with_server(index, Some(server));
            cluster.get_node(index).request_bootstrap();
        }
        cluster.wait_until_ready();
        cluster
    }

    fn bind_node(&mut self, configure: impl Fn(&mut StoreConfig)) -> Server {
        let node_id = StoreNodeId(self.configs.len() as u32);
        let data_directory = self.directory.path().join(format!("store-{node_id}"));
        let mut config = StoreConfig::new(self.cluster_id, node_id, data_directory, Vec::new());
        config.listen_address = (choose_loopback_address(), 0).into();
        config.replication.disk_reserve = ByteSize::mib(1);
        configure(&mut config);
        let server = bind_server(&config).expect("bind a loopback port");
        config.listen_address = server.local_address();
        self.configs.push(config);
        self.member_lists.push(Arc::default());
        self.nodes.push(None);
        server
    }

    fn start_with_server(&mut self, index: usize, server: Option<Server>) {
        let (mut config, members) = (
            self.configs[index].clone(),
            self.member_lists[index].clone(),
        );
        members.lock().clone_from(&config.members);
        config.member_source = Some(MemberSource::new(move || Ok(members.lock().clone())));
        config.validate().expect("the configuration is valid");
        // Each thread caches the last block that `raft-engine` read, by its position and not by its
        // engine. A thread that recovered two logs could read the entries of one in place of the other's.
        let result = std::thread::spawn(move || StoreNode::start_with_server(config, server))
            .join()
            .unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        self.nodes[index] = Some(result.expect("start a store node"));
    }

    /// Returns the identity that a client must present.
    pub fn cluster_id(&self) -> ClusterId {
        self.cluster_id
    }

    /// Lists the addresses of all nodes, running or not. One on 127.0.0.1 is named `localhost`.
    pub fn list_addresses(&self) -> Vec<StoreAddress> {
        let to_address = |config: &StoreConfig| StoreAddress {
            id: config.node_id,
            address: (config.listen_address.to_string()).replace("127.0.0.1:", "localhost:"),
        };
        self.configs.iter().map(to_address).collect()
    }

    /// Returns a running node.
    pub fn get_node(&self, index: usize) -> &StoreNode {
        self.nodes[index].as_ref().expect("the node is running")
    }

    /// Returns whether the node's metadata file records that every replica of `database` has a log.
    pub fn is_database_replicated(&self, index: usize, database: DatabaseId) -> bool {
        let path = self.configs[index].data_directory.join("metadata");
        let metadata = Metadata::open(path, crossbeam_channel::bounded(1).0);
        let state = metadata.expect("read the metadata").get_state();
        (state.iterate_databases())
            .any(|(id, placement)| id == database && placement.founders.is_none())
    }

    /// Returns the last LSN in the checkpoint of the node's replica of `database`.
    pub fn get_checkpoint_lsn(&self, index: usize, database: DatabaseId) -> Lsn {
        let directory = self.configs[index]
            .data_directory
            .join(format!("databases/{database}"));
        crate::database::read_checkpoint_lsn(&directory, database).expect("read the checkpoint")
    }

    /// Returns the configuration that the node's next start uses.
    pub fn get_config_mut(&mut self, index: usize) -> &mut StoreConfig {
        &mut self.configs[index]
    }

    /// Removes a running node from the cluster's control, for example to shut it down gracefully.
    pub fn take_node(&mut self, index: usize) -> StoreNode {
        self.nodes[index].take().expect("the node is running")
    }

    /// Stops a node without a transfer of leadership, and keeps its data.
    pub fn stop_node(&mut self, index: usize) {
        self.take_node(index);
    }

    /// Starts a stopped node, without waiting until it is ready.
    pub fn start_node(&mut self, index: usize) {
        self.start_with_server(index, None);
    }

    /// Starts one more node, appends it to the `members` of the others, and returns its address. It is
    /// not a member until it is added.
    pub fn start_new_node(&mut self, configure: impl Fn(&mut StoreConfig)) -> StoreAddress {
        let address = self.start_unlisted_node(configure);
        (0..self.configs.len() - 1).for_each(|index| self.append_member(index, &address));
        address
    }

    /// Appends `member` to the `members` of a node, which may be running.
    pub fn append_member(&mut self, index: usize, member: &StoreAddress) {
        self.configs[index].members.push(member.clone());
        self.member_lists[index].lock().push(member.clone());
    }

    /// Like [`Self::start_new_node`], but changes no other node's `members`.
    pub fn start_unlisted_node(&mut self, configure: impl Fn(&mut StoreConfig)) -> StoreAddress {
        let (index, members) = (self.configs.len(), self.list_addresses());
        let server = self.bind_node(configure);
        self.configs[index].members = members;
        self.start_with_server(index, Some(server));
        self.list_addresses().swap_remove(index)
    }

    /// Waits until every running node is ready.
    #[track_caller]
    pub fn wait_until_ready(&self) {
        wait_until(|| {
            self.nodes
                .iter()
                .flatten()
                .try_for_each(StoreNode::check_readiness)
        });
    }
}
