//! A writer whose pages can be recomputed, and helpers that inspect a cluster.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytesize::ByteSize;
use pagestage_client::{ClientConfig, ClientError, LogAppender, Route, StoreClient};
use pagestage_proto::admin::{AdminRequest, AdminResponse, GroupId, ReplicaRole, ReplicaStatus};
use pagestage_proto::{
    BlockNumber, ClusterMap, DatabaseId, Epoch, Fork, Generation, LogPosition, Lsn, PAGE_SIZE,
    PageImage, PageRange, ReadPoint, Record, RelationId, RelationNumber, StoreError, StoreNodeId,
    Visibility, WriterEpoch, WriterId,
};
use pagestage_store::StoreConfig;
use pagestage_store::testing::{TestCluster, wait_until};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

pub const TIMEOUT: Duration = Duration::from_secs(60);
pub const DATABASE: DatabaseId = DatabaseId(0);
pub const GROUP: GroupId = GroupId::Database(DATABASE);

/// Makes checkpoints, log compaction and file reuse happen after a few pages.
pub fn use_small_log(config: &mut StoreConfig) {
    config.database.checkpoint_size = ByteSize::kib(64);
    config.replication.log_file_size = ByteSize::kib(128);
    config.replication.log_purge_threshold = ByteSize::kib(256);
    config.replication.max_retained_log = ByteSize::kib(64);
    config.replication.max_unapplied_log = ByteSize::kib(64);
}

pub fn create_client(cluster: &TestCluster) -> StoreClient {
    let mut client = StoreClient::new(&ClientConfig::new(
        cluster.cluster_id(),
        cluster.list_addresses(),
    ))
    .unwrap();
    client.set_timeout(Some(TIMEOUT));
    client
}

#[track_caller]
pub fn get_refusal<T: std::fmt::Debug>(result: Result<T, ClientError>) -> StoreError {
    match result {
        Err(ClientError::Store(error)) => error,
        other => panic!("expected a refusal, got {other:?}"),
    }
}

pub fn send_admin_request(
    cluster: &TestCluster,
    node: u32,
    request: AdminRequest,
) -> Result<AdminResponse, ClientError> {
    create_client(cluster).send_admin_request(Route::Nodes(&[StoreNodeId(node)]), request)
}

/// Drains `node`, and waits until it holds nothing.
pub fn drain_node(cluster: &TestCluster, node: usize) {
    let request = AdminRequest::DrainNode(StoreNodeId(node as u32));
    send_admin_request(cluster, node as u32, request).unwrap();
    wait_until(|| {
        let status = cluster.get_node(node).get_status();
        status.is_drained.then_some(()).ok_or(status.replicas)
    });
}

/// Several election timeouts, in which a stalled group must not answer.
pub const STALL_DURATION: Duration = Duration::from_secs(3);

#[track_caller]
pub fn assert_stalled(cluster: &TestCluster) {
    let mut client = create_client(cluster);
    client.set_timeout(Some(STALL_DURATION));
    let result = client.get_latest_lsn(DATABASE);
    assert!(
        matches!(result, Err(ClientError::Timeout { .. })),
        "{result:?}"
    );
}

/// Waits until the node has a replica of `group` that satisfies `predicate`.
#[track_caller]
pub fn wait_for_replica(
    cluster: &TestCluster,
    node: usize,
    group: GroupId,
    predicate: impl Fn(&ReplicaStatus) -> bool,
) -> ReplicaStatus {
    wait_until(|| {
        let replicas = cluster.get_node(node).get_status().replicas;
        replicas
            .iter()
            .find(|replica| replica.group == group && predicate(replica))
            .cloned()
            .ok_or(replicas)
    })
}

/// Replaces `destination` with a copy of the directory `source`.
pub fn copy_directory(source: &Path, destination: &Path) {
    if destination.exists() {
        fs::remove_dir_all(destination).unwrap();
    }
    fs::create_dir(destination).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        let path = destination.join(entry.file_name());
        if entry.path().is_dir() {
            copy_directory(&entry.path(), &path);
        } else {
            fs::copy(entry.path(), path).unwrap();
        }
    }
}

/// Moves the directory of a stopped node away, and returns its new path.
pub fn unmount_disk(cluster: &mut TestCluster, node: usize) -> PathBuf {
    let directory = &cluster.get_config_mut(node).data_directory;
    let path = directory.with_extension("unmounted");
    fs::rename(directory, &path).unwrap();
    path
}

pub fn back_up_disk(cluster: &mut TestCluster, node: usize) -> PathBuf {
    cluster.stop_node(node);
    let directory = &cluster.get_config_mut(node).data_directory;
    let path = directory.with_extension("backup");
    copy_directory(directory, &path);
    cluster.start_node(node);
    cluster.wait_until_ready();
    path
}

pub fn restart_with_empty_disks(cluster: &mut TestCluster, nodes: &[usize]) -> Vec<PathBuf> {
    nodes.iter().for_each(|node| cluster.stop_node(*node));
    let paths = Vec::from_iter(nodes.iter().map(|node| unmount_disk(cluster, *node)));
    nodes.iter().for_each(|node| cluster.start_node(*node));
    paths
}

pub fn restart_with_disks(cluster: &mut TestCluster, nodes: &[usize], paths: &[PathBuf]) {
    nodes.iter().for_each(|node| cluster.stop_node(*node));
    for (node, path) in nodes.iter().zip(paths) {
        copy_directory(path, &cluster.get_config_mut(*node).data_directory);
        cluster.start_node(*node);
    }
}

/// Overrides the quarantine on `nodes` until all of them are ready.
pub fn recover_with_overrides(cluster: &TestCluster, nodes: &[usize]) {
    wait_until(|| {
        let statuses = Vec::from_iter(
            nodes
                .iter()
                .map(|node| cluster.get_node(*node).get_status()),
        );
        if statuses
            .iter()
            .all(|status| status.unready_reason.is_none())
        {
            return Ok(());
        }
        for node in nodes {
            // It is refused on a node that has not yet heard from all voters.
            let _ = send_admin_request(cluster, *node as u32, AdminRequest::OverrideQuarantine);
        }
        Err(statuses)
    });
}

/// Returns a page that is stored compressed, but still fills logs and files almost like a raw one.
pub fn build_page(database: DatabaseId, block: u32) -> Vec<u8> {
    let mut page = vec![0; PAGE_SIZE];
    SmallRng::seed_from_u64(u64::from(database.0) << 32 | u64::from(block))
        .fill(&mut page[..PAGE_SIZE - 512]);
    page
}

/// Appends pages to one relation.
pub struct Writer {
    pub client: StoreClient,
    pub appender: LogAppender,
    pub database: DatabaseId,
    pub epoch: Epoch,
    pub writer_epoch: WriterEpoch,
    pub relation: RelationId,
    /// The LSN before the first record.
    pub attach_lsn: Lsn,
    block_count: u32,
    last_lsn: Lsn,
}

impl Writer {
    pub fn attach(cluster: &TestCluster, database: DatabaseId) -> Self {
        let mut client = create_client(cluster);
        let (writer_epoch, attach_lsn) =
            client.attach_writer(database, WriterId(1), false).unwrap();
        let mut appender = LogAppender::new(&client, writer_epoch, attach_lsn);
        let relation = RelationId {
            number: RelationNumber(1),
            generation: Generation::new(writer_epoch.epoch, 1),
        };
        let record = Record::CreateRelation {
            relation,
            visibility: Visibility::Public,
        };
        let last_lsn = appender.append_records(vec![record], TIMEOUT).unwrap();
        Self {
            client,
            appender,
            database,
            epoch: writer_epoch.epoch,
            writer_epoch,
            relation,
            attach_lsn,
            block_count: 0,
            last_lsn,
        }
    }

    /// Returns the number of submitted records. Most have a Raft entry of their own.
    pub fn count_records(&self) -> u64 {
        self.last_lsn.0 - self.attach_lsn.0
    }

    /// Returns the end of the store's log.
    pub fn fetch_log_end(&mut self) -> LogPosition {
        (self.client.send_heartbeat(self.writer_epoch, Vec::new()))
            .unwrap()
            .0
    }

    /// Sends one append per page, without waiting.
    pub fn submit_pages(&mut self, page_count: u32) {
        for block in self.block_count..self.block_count + page_count {
            self.last_lsn = self.appender.submit_records(vec![Record::WritePages {
                relation: self.relation,
                fork: Fork::MAIN,
                first_block: BlockNumber(block),
                images: vec![PageImage::new(build_page(self.database, block).into())],
            }]);
        }
        self.block_count += page_count;
    }

    /// Appends pages and waits until everything submitted is durable.
    pub fn append_pages(&mut self, page_count: u32) -> Lsn {
        self.submit_pages(page_count);
        self.append_records(Vec::new())
    }

    /// Appends records and waits until everything submitted is durable.
    pub fn append_records(&mut self, records: Vec<Record>) -> Lsn {
        self.last_lsn = self.appender.append_records(records, TIMEOUT).unwrap();
        self.last_lsn
    }

    pub fn read_page(&mut self, node: u32, block: u32) -> Result<Vec<u8>, ClientError> {
        let range = PageRange {
            database: self.database,
            relation: self.relation,
            fork: Fork::MAIN,
            first_block: BlockNumber(block),
            block_count: 1,
        };
        let mut page = vec![0; PAGE_SIZE];
        self.client.read_from_replica(
            StoreNodeId(node),
            range,
            ReadPoint::At(self.last_lsn),
            &mut page,
        )?;
        Ok(page)
    }

    /// Checks the end of the log, and every page on each of `nodes`.
    pub fn verify_replicas(&mut self, nodes: impl IntoIterator<Item = u32>) {
        assert_eq!(
            self.client.get_latest_lsn(self.database).unwrap(),
            self.last_lsn
        );
        for node in nodes {
            for block in 0..self.block_count {
                assert!(
                    self.read_page(node, block).unwrap() == build_page(self.database, block),
                    "block {block} differs on node {node}"
                );
            }
        }
    }
}

/// Waits until each group has a leader among `nodes`, and exactly its placement's replicas, all
/// caught up and on `nodes`. Returns the cluster map.
#[track_caller]
pub fn wait_for_full_replication(cluster: &TestCluster, nodes: &[usize]) -> ClusterMap {
    let mut client = create_client(cluster);
    wait_until(|| {
        let map = client.get_cluster_map().unwrap();
        let statuses: Vec<_> = nodes
            .iter()
            .map(|node| cluster.get_node(*node).get_status())
            .collect();
        let replicas = statuses.iter().flat_map(|status| &status.replicas);
        let get_voter_count = |group| match group {
            GroupId::Metadata if map.members.len() >= 5 => 5,
            _ => 3,
        };
        let complete_groups = replicas.clone().filter(|replica| {
            replica.role == ReplicaRole::Leader
                && replica.lagging_peers.is_empty()
                && replica.voters.len() == get_voter_count(replica.group)
                && replica
                    .voters
                    .iter()
                    .all(|voter| nodes.contains(&(voter.0 as usize)))
        });
        let is_complete = complete_groups.count() == map.placements.len() + 1
            && replicas.count() == 3 * map.placements.len() + nodes.len()
            && statuses
                .iter()
                .all(|status| status.unready_reason.is_none());
        if is_complete {
            Ok(map)
        } else {
            Err((map, statuses))
        }
    })
}

/// Returns the newest file of the rewrite queue of the Raft log in `directory`.
pub fn find_last_rewrite_file(directory: &std::path::Path) -> std::path::PathBuf {
    let paths = (std::fs::read_dir(directory).unwrap()).map(|entry| entry.unwrap().path());
    (paths
        .filter(|path| path.extension() == Some("rewrite".as_ref()))
        .max())
    .unwrap()
}
