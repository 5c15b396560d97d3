//! A storage manager that stages index builds on local disk and publishes them atomically to a
//! replicated page store.
//!
//! The host provides shared memory, runs one [`Service`] per node, and attaches a
//! [`StorageManager`] in each of its processes.
//!
//! ```
//! use pagestage::{BlockNumber, BuildOptions, DatabaseId, Fork, PAGE_SIZE, RelationNumber};
//! use pagestage::{NodeConfig, ReadPoint, Region, Service, StorageManager};
//!
//! # let cluster = pagestage_store::testing::TestCluster::start(3);
//! # let store = pagestage::ClientConfig::new(cluster.cluster_id(), cluster.list_addresses());
//! # let directory = tempfile::tempdir()?;
//! let config = NodeConfig::new(DatabaseId(0), directory.path(), store);
//! let (region, _memfd) = Region::create_memfd("node", pagestage::compute_memory_size(&config)?)?;
//! pagestage::initialize_memory(&region, &config)?;
//! let service = Service::start(&region, &config)?;
//!
//! let manager = StorageManager::attach(&region, &config)?;
//! let build = manager.begin_build(RelationNumber(7), BuildOptions::default())?;
//! let (relation, block) = (build.relation(), BlockNumber(0));
//! manager.extend(relation, Fork::MAIN, block, &[&[1; PAGE_SIZE]])?;
//! // A host with a buffer pool flushes the relation's buffers in the callback.
//! let report = build.finish(|_relation| Ok(()))?;
//!
//! // Any node can now read the relation from the store.
//! let (read_point, mut page) = (ReadPoint::At(report.commit_lsn), [0; PAGE_SIZE]);
//! manager.read_remote(DatabaseId(0), relation, Fork::MAIN, block, read_point, &mut [&mut page])?;
//! assert_eq!(page, [1; PAGE_SIZE]);
//! service.shutdown()?;
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```
//!
//! The protocol is in three files: `state.rs` (the state machine), `fence.rs` and `finish.rs`.
//! Comments cite the invariants of `docs/internals/design.md` by number.

mod backoff;
mod cache;
mod catalog;
mod config;
mod error;
mod extension;
mod fault_points;
mod fence;
mod finish;
mod log;
mod mailbox;
mod manager;
mod node;
mod page_cache;
mod page_lsn;
mod read_ahead;
mod read_lease;
mod read_window;
mod service;
mod staging;
mod state;
mod statistics;
mod store_map;
mod types;
mod writer_id;

pub use catalog::MAX_BLOCK_COUNT;
pub use config::{
    LimitsConfig, NodeConfig, PageCacheConfig, PublishConfig, PublishMode, StagingConfig,
};
pub use error::{Error, ErrorKind, HostError, Result};
pub use fault_points::{PROCESS_FAULT_POINTS, SERVICE_FAULT_POINTS};
pub use log::{FAULT_POINTS as LOG_FAULT_POINTS, LogConfig, WritePacer};
pub use manager::{
    Build, BuildWorker, OVERLAY_FILE_NAME, ReadOnlyConfig, ReadOnlyNode, ReadOnlyService,
    ReadOnlyStatistics, Replayer, RetainedFiles, StorageManager, StoredRelation,
};
pub use node::{compute_memory_size, initialize_memory};
pub use page_cache::{CachedBlock, SNAPSHOT_FILE_NAME as CACHE_INDEX_FILE_NAME};
pub use pagestage_client::ClientConfig;
pub use pagestage_client::bulk::UploadConfig;
pub use pagestage_proto::{
    AbortReason, BlockNumber, BuildHistory, BuildId, DatabaseId, Fork, Generation, Lsn, PAGE_SIZE,
    Page, ReadPoint, RelationId, RelationNumber, SpaceDemand, SpaceState, Visibility,
};
pub use pagestage_scheduler::PacingConfig;
pub use pagestage_shmem::Region;
pub use read_ahead::ReadAhead;
pub use read_lease::ReadLease;
pub use read_window::ReadWindow;
pub use service::Service;
pub use staging::segment::SEGMENT_EXTENSION;
pub use statistics::Statistics;
pub use types::{
    BuildOptions, BuildReport, Persistence, RelationDescriptor, RelationKind, RemoteControls,
    RemoteProgress, StagingReport,
};
pub use writer_id::{generate_writer_id, have_same_origin, load_writer_id, save_writer_id};
