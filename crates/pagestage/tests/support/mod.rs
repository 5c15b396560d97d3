//! A compute node and a three-node store inside the test process. Threads stand in for processes.

#![allow(dead_code, reason = "each test binary uses a part of this module")]

use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
pub use pagestage::*;
pub use pagestage_proto::BuildOutcome;
pub use pagestage_store::testing::{TestCluster, wait_until};
use tempfile::TempDir;

pub const MAIN: Fork = Fork::MAIN;
pub const NUMBER: RelationNumber = RelationNumber(7);
pub const BOTH_MODES: [PublishMode; 2] = [PublishMode::Fenced, PublishMode::Streamed];
pub const TIMEOUT: Duration = Duration::from_secs(60);

/// Asserts that `$result` is an error that matches `$pattern`.
#[macro_export]
macro_rules! assert_error {
    ($result:expr, $pattern:pat) => {
        match $result {
            Err($pattern) => {}
            other => panic!("expected {}, got {:?}", stringify!($pattern), other.err()),
        }
    };
}

pub struct TestNode {
    pub manager: StorageManager,
    pub service: Option<Service>,
    pub region: Region,
    pub config: NodeConfig,
    pub cluster: TestCluster,
    directory: TempDir,
}

impl TestNode {
    /// Segments have four pages, a streamed build of any size uses extents, and there is no page
    /// cache, so every read of a permanent page reaches the store.
    pub fn start(configure: impl FnOnce(&mut NodeConfig)) -> Self {
        Self::start_with_cluster(TestCluster::start(3), configure)
    }

    /// Like [`Self::start`], with a page cache of `page_count` pages.
    pub fn start_cached(page_count: u64, configure: impl FnOnce(&mut NodeConfig)) -> Self {
        Self::start(|config| {
            config.page_cache.max_size = convert_to_size(page_count);
            configure(config);
        })
    }

    pub fn start_with_cluster(
        cluster: TestCluster,
        configure: impl FnOnce(&mut NodeConfig),
    ) -> Self {
        let directory = TempDir::new().unwrap();
        let store = ClientConfig::new(cluster.cluster_id(), cluster.list_addresses());
        let mut config = NodeConfig::new(DatabaseId(0), directory.path(), store);
        config.staging.segment_size = convert_to_size(4);
        config.staging.min_free_space = ByteSize(0);
        config.page_cache.max_size = ByteSize(0);
        config.publish.min_upload_size = ByteSize(0);
        config.upload.extent_page_count = 16;
        configure(&mut config);
        let (region, service) = start_service(&config).unwrap();
        let manager = StorageManager::attach(&region, &config).unwrap();
        Self {
            manager,
            service: Some(service),
            region,
            config,
            cluster,
            directory,
        }
    }

    /// Resets the node into `region`, which child processes can map.
    pub fn restart_in_region(&mut self, region: &Region) {
        self.service = None;
        initialize_memory(region, &self.config).unwrap();
        self.service = Some(Service::start(region, &self.config).unwrap());
        self.region = region.clone();
        self.manager = self.attach();
    }

    /// Resets the node without flushing its log.
    pub fn restart(&mut self) {
        self.restart_in_region(&create_region(&self.config));
    }

    pub fn attach(&self) -> StorageManager {
        StorageManager::attach(&self.region, &self.config).unwrap()
    }

    /// Begins a build of `number`, replacing any relation, with `page_count` pages of version 1.
    pub fn stage_build(&self, number: RelationNumber, page_count: u32) -> Build {
        let build = self
            .manager
            .begin_build(
                number,
                BuildOptions {
                    replace: true,
                    ..Default::default()
                },
            )
            .unwrap();
        self.manager
            .zero_extend(build.relation(), MAIN, page_count)
            .unwrap();
        write_pages(&self.manager, build.relation(), 0..page_count, 1).unwrap();
        build
    }

    /// Returns the page versions of the relation that other nodes see under `number`.
    pub fn read_published(&self, number: RelationNumber, fork: Fork) -> Option<Vec<u32>> {
        let database = self.config.database;
        let (lsn, info) = self
            .manager
            .lookup_remote_relation(database, number, ReadPoint::Latest)
            .unwrap();
        let (relation, block_count) = (info?.relation, info?.fork_sizes[usize::from(fork.0)]?);
        let read = |pages: &mut [&mut Page]| {
            self.manager.read_remote(
                database,
                relation,
                fork,
                BlockNumber(0),
                ReadPoint::At(lsn),
                pages,
            )
        };
        Some(decode_pages(0..block_count, read).unwrap())
    }

    pub fn list_staged_files(&self) -> Vec<PathBuf> {
        let mut paths = list_entries(&self.config.get_staging_directories());
        paths.retain(|path| !self.config.get_page_cache_directories().contains(path));
        paths
    }

    pub fn list_cache_files(&self) -> Vec<PathBuf> {
        list_entries(&self.config.get_page_cache_directories())
    }

    /// Drops the staged files from the page cache. Returns whether the kernel confirms that for any.
    pub fn evict_staged_files(&self) -> bool {
        let evict_file = |path| {
            let file = std::fs::File::open(path).unwrap();
            file.sync_data().unwrap();
            rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
            pagestage_shmem::get_cache_state(&file, 0, 0).is_ok_and(|state| state.cached_bytes == 0)
        };
        Vec::from_iter(self.list_staged_files().into_iter().map(evict_file)).contains(&true)
    }

    #[track_caller]
    pub fn assert_cleaned_up(&self, relation: RelationId) {
        assert!(self.manager.wait_for_cleanup(relation, TIMEOUT).unwrap());
        assert_eq!(self.list_staged_files(), Vec::<PathBuf>::new());
        let statistics = self.manager.get_statistics();
        assert_eq!(
            (
                statistics.staging_reserved_bytes,
                statistics.pinned_cache_entries
            ),
            (0, 0)
        );
    }

    pub fn get_outcome(&self, build: BuildId) -> BuildOutcome {
        wait_until(|| {
            match self
                .manager
                .get_build_status(build)
                .map(|status| status.outcome)
            {
                Ok(outcome) if outcome != BuildOutcome::Running => Ok(outcome),
                other => Err(other),
            }
        })
    }
}

fn list_entries(directories: &[PathBuf]) -> Vec<PathBuf> {
    let entries = directories
        .iter()
        .flat_map(|directory| std::fs::read_dir(directory).unwrap());
    let mut paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    paths
}

fn create_region(config: &NodeConfig) -> Region {
    Region::create_memfd("test-node", compute_memory_size(config).unwrap())
        .unwrap()
        .0
}

pub fn start_service(config: &NodeConfig) -> Result<(Region, Service)> {
    let region = create_region(config);
    initialize_memory(&region, config)?;
    Service::start(&region, config).map(|service| (region, service))
}

pub fn convert_to_size(page_count: u64) -> ByteSize {
    ByteSize(page_count * PAGE_SIZE as u64)
}

/// Version 0 is the zero page.
pub fn create_page(block: u32, version: u32) -> Page {
    let word = if version == 0 {
        0
    } else {
        u64::from(block) << 32 | u64::from(version)
    };
    let mut page = [0; PAGE_SIZE];
    page.as_chunks_mut().0.fill(word.to_le_bytes());
    page
}

pub fn write_pages(
    manager: &StorageManager,
    relation: RelationId,
    blocks: Range<u32>,
    version: u32,
) -> Result<()> {
    let pages: Vec<Page> = blocks
        .clone()
        .map(|block| create_page(block, version))
        .collect();
    manager.write(
        relation,
        MAIN,
        BlockNumber(blocks.start),
        &Vec::from_iter(&pages),
    )
}

pub fn read_versions(
    manager: &StorageManager,
    relation: RelationId,
    blocks: Range<u32>,
) -> Result<Vec<u32>> {
    decode_pages(blocks.clone(), |pages| {
        manager.read(relation, MAIN, BlockNumber(blocks.start), pages)
    })
}

/// Asserts that each page that `read` returns is a whole version of its block.
pub fn decode_pages(
    blocks: Range<u32>,
    read: impl FnOnce(&mut [&mut Page]) -> Result<()>,
) -> Result<Vec<u32>> {
    let mut pages = vec![[0xff; PAGE_SIZE]; blocks.len()];
    read(&mut Vec::from_iter(&mut pages))?;
    let decode_page = |(block, page): (u32, &Page)| {
        let version = u32::from_le_bytes(*page.first_chunk().unwrap());
        assert!(
            *page == create_page(block, version),
            "block {block} is torn or misplaced"
        );
        version
    };
    Ok(blocks.zip(&pages).map(decode_page).collect())
}
