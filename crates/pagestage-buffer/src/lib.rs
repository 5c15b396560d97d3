//! A buffer pool that the processes of a compute node share.
//!
//! The pool is set-associative: a page can live in one set of up to 16 frames, and whichever
//! process needs a frame evicts one of that set with the clock algorithm.
//!
//! Any process may be killed at any instruction (F6), which these rules make harmless:
//!
//! 1. A reader takes no lock or pin. It copies the page and validates the frame's version.
//! 2. Loading, modifying, writing back or evicting a page requires the frame lock. A waiter takes
//!    over the lock of a dead process.
//! 3. A valid image is never overwritten. A writer copies the new image into its own spare page,
//!    switches the frame to it with one store, and takes the old page as its next spare.
//! 4. A frame stays dirty until its write-back has returned, so an unfinished one is redone (S6).
//! 5. Tagging a frame takes no other lock, so two frames can have one tag. Before a frame gets an
//!    image, its lock holder looks for another frame with that tag, and yields if there is one.
//! 6. A process waits for a frame lock only while it holds no other lock of the pool.
//!
//! ```
//! use pagestage::{BuildOptions, Fork, PAGE_SIZE, Region, RelationNumber};
//! use pagestage_buffer::{BufferConfig, BufferPool, PageId};
//!
//! # let cluster = pagestage_store::testing::TestCluster::start(3);
//! # let store = pagestage::ClientConfig::new(cluster.cluster_id(), cluster.list_addresses());
//! # let directory = tempfile::tempdir()?;
//! # let node_config = pagestage::NodeConfig::new(pagestage::DatabaseId(0), directory.path(), store);
//! # let node_size = pagestage::compute_memory_size(&node_config)?;
//! # let (node_region, _memfd) = Region::create_memfd("node", node_size)?;
//! # pagestage::initialize_memory(&node_region, &node_config)?;
//! # let _service = pagestage::Service::start(&node_region, &node_config)?;
//! # let manager = pagestage::StorageManager::attach(&node_region, &node_config)?;
//! // Once per node:
//! let (config, max_processes) = (BufferConfig::default(), node_config.limits.max_processes);
//! let size = pagestage_buffer::compute_memory_size(&config, max_processes)?;
//! let (region, _memfd) = Region::create_memfd("pool", size)?;
//! pagestage_buffer::initialize_memory(&region, &config, max_processes)?;
//!
//! // In each process, with its own storage manager:
//! let pool = BufferPool::attach(&region, &config, max_processes, manager)?;
//! let build = pool.storage().begin_build(RelationNumber(7), BuildOptions::default())?;
//! let block = pool.append_page(build.relation(), Fork::MAIN, &[1; PAGE_SIZE])?;
//! let page_id = PageId::new(build.relation(), Fork::MAIN, block);
//! pool.modify_page(page_id, |page| page[0] = 2)?;
//! pool.finish_build(build)?;
//!
//! let mut page = [0; PAGE_SIZE];
//! pool.read_page(page_id, &mut page)?;
//! assert_eq!(page[..2], [2, 1]);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

#![warn(missing_docs)]

mod checkpointer;
mod config;
mod eviction;
mod flush;
mod frame;
mod lifecycle;
mod pool;
mod statistics;
mod storage;
mod tag;

pub use checkpointer::Checkpointer;
pub use config::BufferConfig;
pub use pool::{BufferPool, compute_memory_size, initialize_memory};
pub use statistics::BufferStatistics;
pub use storage::PageStorage;
pub use tag::{PageId, Snapshot};

/// The fault points of this crate.
pub const FAULT_POINTS: &[&str] = &[
    "buffer.assign.before_tag",
    "buffer.assign.after_tag",
    "buffer.load.after_read",
    "buffer.store.before_switch",
    "buffer.store.after_switch",
    "buffer.write_back.before_write",
    "buffer.write_back.after_write",
];
