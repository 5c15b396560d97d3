//! Shared memory and synchronization for processes that may be killed at any instruction.
//!
//! This crate holds the `unsafe` code of a compute node behind safe types:
//!
//! - [`Region`] is mapped memory. A [`Layout`] assigns offsets in it, and [`Region::view`] returns
//!   typed views. Only [`SharedState`] types (atomics and structs of atomics) and [`SharedBytes`]
//!   can be viewed, so no content of the region causes undefined behavior.
//! - [`ProcessTable`] identifies the participants and proves their death.
//! - [`RobustLock`], [`FenceTable`] and [`Event`] synchronize them. None makes a system call
//!   without contention.
//!
//! Zero-filled memory is the initial state of every type. Shared memory holds no pointers, so
//! each process may map it at a different address.
//!
//! ```
//! use pagestage_shmem::{Layout, ProcessTable, Region, RobustLock, shared_struct};
//! use std::sync::atomic::{AtomicU64, Ordering};
//!
//! shared_struct! {
//!     struct Counter {
//!         lock: RobustLock,
//!         value: AtomicU64,
//!     }
//! }
//!
//! let mut layout = Layout::new();
//! let processes = layout.add_region(ProcessTable::get_memory_size(8));
//! let counters = layout.add_slice::<Counter>(100);
//! let (region, _memfd) = Region::create_memfd("example", layout.size())?;
//!
//! let process = ProcessTable::attach(&region.view(processes), 8).register()?;
//! let counters = region.view(counters);
//! let guard = counters[7].lock.lock(&process);
//! assert_eq!(guard.get_dead_owner(), None);
//! counters[7].value.store(1, Ordering::Relaxed);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

#![allow(unsafe_code)]
#![warn(missing_docs)]

mod allocator;
mod bytes;
mod event;
mod exit_flag;
mod fence;
mod format;
mod futex;
mod identity;
mod layout;
mod lock;
mod process;
mod region;
mod state;
#[cfg(any(test, feature = "testing"))]
pub mod testing;
#[cfg(test)]
mod tests;
mod writeback;

pub use allocator::{limit_heap_arenas, limit_retained_heap, release_free_memory};
pub use bytes::SharedBytes;
pub use event::Event;
pub use exit_flag::{ExitFlag, ExitWatch};
pub use fence::{ExclusiveFenceGuard, FenceTable, SharedFenceGuard};
pub use format::{Format, FormatError, FormatHeader};
pub use identity::ProcessIdentity;
pub use layout::{Layout, Placement, View};
pub use lock::{LockGuard, LockTimeout, RobustLock};
pub use process::{DeadProcess, ProcessHandle, ProcessId, ProcessTable, RegisterError};
pub use region::{REGION_ALIGNMENT, Region};
pub use state::{CacheAligned, Shared, SharedState};
pub use writeback::{CacheState, get_cache_state, start_writeback, wait_for_writeback};
