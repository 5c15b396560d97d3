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
//! ```no_run
//! use pagestage::{BuildOptions, Fork, RelationNumber, Result};
//! use pagestage_buffer::{BufferPool, PageId};
//!
//! fn build_index(pool: &BufferPool) -> Result<()> {
//!     let build = pool.storage().begin_build(RelationNumber(7), BuildOptions::default())?;
//!     let block = pool.append_page(build.relation(), Fork::MAIN, &[0; 8192])?;
//!     pool.modify_page(PageId::new(build.relation(), Fork::MAIN, block), |page| page[0] = 1)?;
//!     let report = pool.finish_build(build)?;
//!     println!("committed at LSN {}", report.commit_lsn);
//!     Ok(())
//! }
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
