//! The test fixture.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use pagestage_client::bulk::{
    PageSource, PublishControl, Replication, SourceError, UploadConfig, Uploader,
};
use pagestage_client::{ClientConfig, StoreClient};
use pagestage_proto::extent_format::{EXTENT_ALIGNMENT, ExtentIndex};
use pagestage_proto::*;
use pagestage_scheduler::{PacingConfig, Scheduler};
use pagestage_transport::{Channel, Connection, Connector, Role, Server, ServerConfig};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::bulk::{BulkConfig, BulkStore, ClusterView};
use crate::database::{BuildExtents, ExtentRelocation};
use crate::testing;

const CLUSTER: ClusterId = ClusterId(1);
pub const BUILD: BuildId = BuildId {
    database: DatabaseId(0),
    generation: Generation(1 << 32 | 1),
};
pub const EXTENT_PAGES: u32 = 8;
pub const TEST_TIMEOUT: Duration = Duration::from_secs(60);

#[track_caller]
pub fn wait_until(mut condition: impl FnMut() -> bool) {
    testing::wait_until(|| condition().then_some(()).ok_or("the condition is false"));
}

/// Zero, half-filled and incompressible pages, derived from the seed and the block number.
pub struct GeneratedPages(pub u64);

impl GeneratedPages {
    pub fn generate_page(&self, block: u32) -> Page {
        let mut page = [0; PAGE_SIZE];
        let random_bytes = block as usize % 3 * PAGE_SIZE / 2;
        SmallRng::seed_from_u64(self.0 << 32 | u64::from(block))
            .fill_bytes(&mut page[..random_bytes]);
        page
    }
}

impl PageSource for GeneratedPages {
    fn read_pages(
        &self,
        _fork: Fork,
        first_block: BlockNumber,
        pages: &mut [u8],
        hashes: &mut [PageHash],
    ) -> Result<(), SourceError> {
        for ((block, page), hash) in (first_block.0..)
            .zip(pages.chunks_mut(PAGE_SIZE))
            .zip(hashes)
        {
            page.copy_from_slice(&self.generate_page(block));
            *hash = hash_page(page);
        }
        Ok(())
    }
}

/// The replicated state. Node 0 has the only replica of the database, so the others must ask it.
#[derive(Default)]
pub struct ScriptedLog {
    pub map: ClusterMap,
    pub builds: HashMap<BuildId, BuildExtents>,
    /// Manifests that a round of repair lists, and that are outdated before it audits them.
    pub expiring_builds: Vec<(BuildId, Arc<Manifest>)>,
    /// Further replicas, each with its own history and its one answer for all builds.
    pub replica_answers: HashMap<StoreNodeId, (HistoryId, BuildExtents)>,
    /// No quorum confirms the history of the replicas.
    pub is_history_lost: bool,
    /// These have no space for logged pages.
    pub full_nodes: Vec<StoreNodeId>,
    pub repair_round_count: u64,
}

struct NodeView {
    id: StoreNodeId,
    has_replica: bool,
    request_counter: Arc<AtomicU32>,
    log: Arc<Mutex<ScriptedLog>>,
}

impl ClusterView for NodeView {
    fn is_dropped(&self, _: BuildId) -> bool {
        false
    }

    fn get_cluster_map(&self) -> ClusterMap {
        self.log.lock().map.clone()
    }

    fn get_build_extents(&self, build: BuildId) -> Option<(HistoryId, BuildExtents)> {
        let log = self.log.lock();
        let extents = log.builds.get(&build).cloned();
        (log.replica_answers.get(&self.id).cloned()).or_else(|| {
            (self.has_replica).then(|| {
                (
                    HistoryId::ORIGINAL,
                    extents.unwrap_or(BuildExtents::Undecided),
                )
            })
        })
    }

    fn is_log_full(&self) -> bool {
        self.log.lock().full_nodes.contains(&self.id)
    }

    fn confirm_history(&self, _: DatabaseId) -> Result<(), StoreError> {
        match self.log.lock().is_history_lost {
            true => Err(crate::error::build_unavailable_error("no quorum")),
            false => Ok(()),
        }
    }

    fn get_state_version(&self, _: DatabaseId) -> Option<(HistoryId, u64)> {
        // Tests change the builds directly, so each call reports a change.
        Some((self.get_build_extents(BUILD)?.0, rand::random()))
    }

    fn list_retained_builds(&self, _: DatabaseId) -> Vec<(BuildId, Arc<Manifest>)> {
        let outdated_builds = self.log.lock().expiring_builds.clone();
        if self.has_replica && !outdated_builds.is_empty() {
            return outdated_builds;
        }
        let mut builds = HashSet::from([BUILD]);
        builds.extend(self.log.lock().builds.keys());
        (builds.into_iter())
            .filter_map(|build| Some((build, self.get_led_manifest(build)?)))
            .collect()
    }

    fn list_led_databases(&self) -> Vec<DatabaseId> {
        self.log.lock().repair_round_count += u64::from(self.has_replica);
        vec![BUILD.database]
    }

    fn get_led_manifest(&self, build: BuildId) -> Option<Arc<Manifest>> {
        match self.get_build_extents(build) {
            Some((_, BuildExtents::Retained(manifest))) => Some(manifest),
            _ => None,
        }
    }

    fn get_topology_version(&self) -> u64 {
        self.log.lock().map.version
    }

    fn advance_scheduler(&self, scheduler: &Scheduler) -> u64 {
        scheduler.advance(&self.request_counter)
    }

    fn relocate_extents(
        &self,
        _database: DatabaseId,
        relocations: Vec<ExtentRelocation>,
    ) -> Result<(), StoreError> {
        if let Some(BuildExtents::Retained(manifest)) = self.log.lock().builds.get_mut(&BUILD) {
            for extent in &mut Arc::make_mut(manifest).extents {
                if let Some(relocation) = relocations.iter().find(|r| r.expected == *extent) {
                    extent.holders.clone_from(&relocation.holders);
                }
            }
        }
        Ok(())
    }
}

struct TestNode {
    store: Arc<Mutex<Option<Arc<BulkStore>>>>,
    request_counter: Arc<AtomicU32>,
    _server: Server,
}

pub struct TestCluster {
    pub log: Arc<Mutex<ScriptedLog>>,
    pub config: BulkConfig,
    pub replication: Replication,
    /// The role of the connections that are accepted from now on.
    pub role: Arc<Mutex<Role>>,
    nodes: Vec<TestNode>,
    directory: tempfile::TempDir,
}

impl TestCluster {
    pub fn start(node_count: usize) -> Self {
        Self::start_with_config(node_count, |_| {})
    }

    pub fn start_with_config(node_count: usize, configure: impl FnOnce(&mut BulkConfig)) -> Self {
        let mut config = BulkConfig {
            maintenance_interval: Duration::from_millis(20),
            min_free_space: ByteSize(0),
            ..BulkConfig::default()
        };
        configure(&mut config);
        let mut cluster = Self {
            log: Arc::default(),
            config,
            replication: Replication::default(),
            role: Arc::new(Mutex::new(Role::Local)),
            nodes: Vec::new(),
            directory: tempfile::tempdir().unwrap(),
        };
        (cluster.log.lock().map.placements).insert(BUILD.database, vec![StoreNodeId(0)]);
        (0..node_count).for_each(|_| cluster.add_node());
        cluster
    }

    /// Starts nodes that grant one byte per second.
    pub fn start_throttled(node_count: usize) -> Self {
        let cluster = Self::start(node_count);
        (0..node_count).for_each(|index| cluster.set_max_rate(index, Some(ByteSize(1))));
        cluster
    }

    pub fn set_max_rate(&self, index: usize, max_rate: Option<ByteSize>) {
        let scheduler = self.get_store(index).node.scheduler.clone();
        scheduler.set_config(PacingConfig {
            max_rate,
            ..PacingConfig::default()
        });
        wait_until(|| scheduler.get_rate().is_some() == max_rate.is_some());
    }

    /// Reports one foreground read to each node.
    pub fn record_reads(&self) {
        for node in &self.nodes {
            node.request_counter.fetch_add(1, Ordering::Relaxed);
        }
    }

    pub fn add_node(&mut self) {
        let index = self.nodes.len();
        let node = self.listen(index);
        self.nodes.push(node);
        self.start_node(index).unwrap();
    }

    /// Each character of `zones` is the zone of one node.
    pub fn set_zones(&self, zones: &str) {
        let map = &mut self.log.lock().map;
        map.version += 1;
        for (member, zone) in map.members.iter_mut().zip(zones.chars()) {
            member.zone = Some(zone.to_string());
        }
    }

    /// Listens on a new port for a node without a store, which closes every connection.
    fn listen(&self, index: usize) -> TestNode {
        let id = StoreNodeId(index as u32);
        let mut server = Server::bind(ServerConfig {
            cluster: CLUSTER,
            node: id,
            listen_address: (pagestage_fault::choose_loopback_address(), 0).into(),
            tls: None,
            max_connections: 256,
            reserved_connections: 0,
            max_request_threads: 16,
        })
        .unwrap();
        let store = Arc::new(Mutex::new(None::<Arc<BulkStore>>));
        let (served_store, log, role) = (store.clone(), self.log.clone(), self.role.clone());
        let serve_connection = move |connection, peer: pagestage_transport::Peer| {
            let (store, role) = (served_store.lock().clone(), *role.lock());
            match (store, peer.channel) {
                (Some(store), Channel::Bulk) => store.serve_connection(connection, &role.into()),
                (Some(_), _) => serve_cluster_map(connection, &log),
                (None, _) => {}
            }
        };
        server.start(serve_connection).unwrap();

        let map = &mut self.log.lock().map;
        map.version += 1;
        let zone = (map.members.get(index)).and_then(|member| member.zone.clone());
        map.members.retain(|member| member.id != id);
        let member = StoreMember {
            id,
            address: server.local_address().to_string(),
            is_draining: false,
            zone,
        };
        map.members.insert(index, member);
        TestNode {
            store,
            request_counter: Arc::default(),
            _server: server,
        }
    }

    pub fn start_node(&mut self, index: usize) -> std::io::Result<()> {
        let view = NodeView {
            id: StoreNodeId(index as u32),
            has_replica: index == 0,
            request_counter: self.nodes[index].request_counter.clone(),
            log: self.log.clone(),
        };
        *self.nodes[index].store.lock() = Some(BulkStore::open(
            &self.get_node_directory(index),
            StoreNodeId(index as u32),
            self.config.clone(),
            Connector::new(CLUSTER, None).unwrap(),
            Arc::new(view),
            Arc::default(),
        )?);
        Ok(())
    }

    pub fn stop_node(&mut self, index: usize) {
        self.nodes[index] = self.listen(index);
    }

    pub fn restart_node(&mut self, index: usize) {
        self.stop_node(index);
        self.start_node(index).unwrap();
    }

    pub fn get_store(&self, index: usize) -> Arc<BulkStore> {
        self.nodes[index].store.lock().clone().unwrap()
    }

    pub fn get_node_directory(&self, index: usize) -> PathBuf {
        self.directory.path().join(index.to_string())
    }

    pub fn list_files(&self, index: usize) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.get_node_directory(index)).unwrap();
        entries.map(|entry| entry.unwrap().path()).collect()
    }

    pub fn connect(&self, index: usize) -> Connection {
        let member = self.log.lock().map.members[index].clone();
        let connector = Connector::new(CLUSTER, None).unwrap();
        let deadline = Instant::now() + TEST_TIMEOUT;
        connector
            .connect(member.id, &member.address, Channel::Bulk, deadline)
            .unwrap()
    }

    pub fn create_client(&self) -> StoreClient {
        let members = self.log.lock().map.members.clone();
        let to_address = |StoreMember { id, address, .. }| StoreAddress { id, address };
        let config = ClientConfig::new(CLUSTER, members.into_iter().map(to_address).collect());
        StoreClient::new(&config).unwrap()
    }

    pub fn create_uploader(&self) -> (Uploader, Arc<PublishControl>) {
        let config = UploadConfig {
            replication: self.replication,
            extent_page_count: EXTENT_PAGES,
            worker_count: 4,
            store_full_timeout: Duration::from_millis(200),
            ..UploadConfig::default()
        };
        let control = Arc::<PublishControl>::default();
        let uploader = Uploader::new(self.create_client(), &config, BUILD, control.clone());
        (uploader, control)
    }

    /// Uploads `page_count` pages of seed 0.
    pub fn upload_pages(&self, page_count: u32) -> Uploader {
        let (mut uploader, _) = self.create_uploader();
        uploader
            .upload_pass(&[(Fork::MAIN, 0..page_count)], &GeneratedPages(0))
            .unwrap();
        uploader
    }

    pub fn prepare_build(&self, extents: Vec<ExtentDescriptor>) -> Result<Manifest, StoreError> {
        let page_count = extents.iter().map(|extent| extent.block_count).sum();
        let mut manifest = Manifest {
            fork_sizes: [Some(page_count), None, None, None],
            digest: extents.iter().map(|extent| extent.digest).sum(),
            extents,
        };
        self.get_store(0).verify_manifest(BUILD, &mut manifest)?;
        Ok(manifest)
    }

    pub fn commit_build(&self, uploader: &Uploader) {
        let manifest = self.prepare_build(uploader.get_extents()).unwrap();
        (self.log.lock().builds).insert(BUILD, BuildExtents::Retained(Arc::new(manifest)));
    }

    pub fn get_committed_extents(&self) -> Vec<ExtentDescriptor> {
        match &self.log.lock().builds[&BUILD] {
            BuildExtents::Retained(manifest) => manifest.extents.clone(),
            _ => panic!("the build is not committed"),
        }
    }

    /// Reads the extent from one node. Panics if the read succeeds with pages of another seed.
    pub fn verify_copy(
        &self,
        index: usize,
        extent: &ExtentDescriptor,
        seed: u64,
    ) -> Result<(), StoreError> {
        let store = self.get_store(index);
        let images = store.read_extent_pages(extent.id, extent.first_block, extent.block_count)?;
        assert_eq!(images.len(), extent.block_count as usize);
        for (block, image) in (extent.first_block.0..).zip(images) {
            assert!(image.is_intact());
            assert!(
                image.decompress().unwrap().data[..] == GeneratedPages(seed).generate_page(block),
                "block {block}"
            );
        }
        Ok(())
    }

    /// Returns whether each extent has `copy_count` holders that all serve the pages of seed 0.
    pub fn has_copies(&self, extents: &[ExtentDescriptor], copy_count: usize) -> bool {
        extents.iter().all(|extent| {
            let has_copy =
                |holder: &StoreNodeId| self.verify_copy(holder.0 as usize, extent, 0).is_ok();
            extent.holders.len() == copy_count && extent.holders.iter().all(has_copy)
        })
    }

    /// Returns the file, offset and index of a node's copy of `id`.
    pub fn locate_copy(&self, node_index: usize, id: ExtentId) -> (File, u64, ExtentIndex) {
        for path in self.list_files(node_index) {
            let content = fs::read(&path).unwrap();
            for offset in (0..content.len()).step_by(EXTENT_ALIGNMENT) {
                if let Ok(index) = ExtentIndex::parse(&content[offset..])
                    && index.header.id == id
                {
                    let file = File::options().read(true).write(true).open(path).unwrap();
                    return (file, offset as u64, index);
                }
            }
        }
        panic!("node {node_index} has no copy of {id:?}");
    }

    /// Flips a bit in the frame of `block`, or in the header.
    pub fn damage_copy(&self, node_index: usize, id: ExtentId, block: Option<u32>) {
        let (file, offset, index) = self.locate_copy(node_index, id);
        let locate_frame = |block| index.locate_blocks(BlockNumber(block), 1).unwrap().bytes;
        let offset = offset + block.map_or(20, |block| locate_frame(block).end as u64 - 1);
        let mut byte = [0];
        file.read_exact_at(&mut byte, offset).unwrap();
        file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
        file.sync_data().unwrap();
    }
}

fn serve_cluster_map(mut connection: Connection, log: &Mutex<ScriptedLog>) {
    let deadline = Instant::now() + TEST_TIMEOUT;
    while let Ok(Request::GetClusterMap) = connection.receive(deadline) {
        let response: ResponseResult = Ok(Response::ClusterMap(log.lock().map.clone()));
        if connection.send(&response, deadline).is_err() {
            return;
        }
    }
}
