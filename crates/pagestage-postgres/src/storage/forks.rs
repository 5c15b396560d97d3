//! The operations on a relation's forks that differ between a primary and a standby, and those of a primary.

use std::ffi::c_void;
use std::ops::Range;

use pagestage::{Persistence, RelationDescriptor, StorageManager};
use pagestage_proto::{BlockNumber, Fork, Page, RelationNumber};
use pgrx::pg_sys::{self, WaitEventIO};

use crate::error::Result;
use crate::shared::interrupt::WaitEvent;
use crate::shared::{maintenance, node, participant, relation};
use crate::storage::{readahead, space, transaction, unfinished, unlogged};
use crate::wal::admission;

/// A fork in the store's tablespace, other than the init fork.
#[derive(Clone, Copy)]
pub struct ForkId {
    pub number: RelationNumber,
    pub fork: Fork,
    pub is_temporary: bool,
}

impl ForkId {
    /// Returns `None` if the relation of `descriptor` lacks this fork.
    pub fn get_size(self, descriptor: &RelationDescriptor) -> Option<u32> {
        descriptor.fork_sizes[usize::from(self.fork.0)]
    }
}

/// A page that the server writes. Readers can set its hint bits meanwhile.
#[repr(transparent)]
pub struct SharedPage(*const c_void);

impl SharedPage {
    /// # Safety
    ///
    /// `pages` must have `page_count` pointers to whole pages, and all must outlive the result.
    pub unsafe fn create_slice<'a>(pages: *const *const c_void, page_count: u32) -> &'a [Self] {
        // SAFETY: the caller's guarantee. `Self` has the layout of a pointer.
        unsafe { std::slice::from_raw_parts(pages.cast(), page_count as usize) }
    }

    /// Returns a copy that, unlike a shared buffer, keeps matching its hash.
    #[inline(always)]
    pub fn copy_page(&self) -> Page {
        // SAFETY: the pointer is to a whole page. Without `black_box`, the compiler could elide the copy.
        std::hint::black_box(unsafe { self.0.cast::<Page>().read() })
    }
}

pub trait ForkStorage {
    fn create_fork(&self, id: ForkId) -> Result<()>;
    fn has_fork(&self, id: ForkId) -> Result<bool>;
    /// Answers from the node's catalog (C3), so an unavailable store never looks like zero blocks.
    fn get_block_count(&self, id: ForkId) -> Result<u32>;
    fn extend_fork(&self, id: ForkId, block: u32, page: &Page) -> Result<()>;
    fn zero_extend_fork(&self, id: ForkId, block_count: u32) -> Result<()>;
    fn truncate_fork(&self, id: ForkId, old_block_count: u32, block_count: u32) -> Result<()>;
    fn prefetch_blocks(&self, id: ForkId, blocks: Range<u32>) -> Result<()>;
    fn read_blocks(&self, id: ForkId, first_block: u32, pages: &mut [&mut Page]) -> Result<()>;
    fn write_blocks(&self, id: ForkId, first_block: u32, pages: &[SharedPage]) -> Result<()>;
    fn sync_forks(&self) -> Result<()>;
}

/// Resolves `id` for an operation that any process may perform on a building relation.
fn resolve_fork(id: ForkId) -> Result<(StorageManager, RelationDescriptor)> {
    let manager = node::get_manager()?;
    let descriptor = relation::resolve_number(&manager, id.number)?;
    Ok((manager, descriptor))
}

/// Resolves `id` for an operation that is reserved for the participants of a build (P4, S1).
fn resolve_and_join(id: ForkId) -> Result<(StorageManager, RelationDescriptor)> {
    let (manager, descriptor) = resolve_fork(id)?;
    participant::join_as_worker(&manager)?;
    manager.set_maintenance(maintenance::is_running());
    Ok((manager, descriptor))
}

/// Precedes the creation of a fork, or its growth to `block_count`.
fn reserve_if_unlogged(
    id: ForkId,
    descriptor: &RelationDescriptor,
    block_count: u32,
) -> Result<()> {
    if descriptor.persistence == Persistence::LocalOnly && !id.is_temporary {
        unlogged::reserve_space(id.number, id.fork, id.get_size(descriptor), block_count)?;
    }
    Ok(())
}

/// Precedes the growth of a permanent fork to `block_count`. Reads and deletions extend the maps.
fn admit_extension(id: ForkId, descriptor: &RelationDescriptor, block_count: u32) -> Result<()> {
    match id.fork {
        Fork::MAIN => {
            space::admit_extension(block_count.saturating_sub(id.get_size(descriptor).unwrap_or(0)))
        }
        _ => Ok(()),
    }
}

pub struct PrimaryForks;

impl ForkStorage for PrimaryForks {
    fn create_fork(&self, id: ForkId) -> Result<()> {
        let (manager, descriptor) = resolve_and_join(id)?;
        if !manager.has_fork(descriptor.relation, id.fork)? {
            reserve_if_unlogged(id, &descriptor, 0)?;
            manager.zero_extend(descriptor.relation, id.fork, 0)?;
        }
        Ok(())
    }

    fn has_fork(&self, id: ForkId) -> Result<bool> {
        let lookup =
            || -> Result<_> { Ok(node::get_manager()?.lookup_newest_relation(id.number)?) };
        // SAFETY: reads the process's own state.
        let is_ending =
            || unsafe { pg_sys::InterruptHoldoffCount > 0 || !pg_sys::IsTransactionState() };
        match lookup() {
            // A commit or abort, also of a prepared transaction, asks before it discards buffers, and
            // cannot handle an error. `true` only makes it scan all buffers.
            Err(_) if is_ending() => Ok(true),
            result => Ok(result?.is_some_and(|descriptor| id.get_size(&descriptor).is_some())),
        }
    }

    fn get_block_count(&self, id: ForkId) -> Result<u32> {
        relation::get_block_count(&node::get_manager()?, id.number, id.fork)
    }

    fn extend_fork(&self, id: ForkId, block: u32, page: &Page) -> Result<()> {
        let _event = WaitEvent::report(WaitEventIO::WAIT_EVENT_DATA_FILE_EXTEND);
        let (manager, descriptor) = resolve_and_join(id)?;
        if descriptor.persistence == Persistence::Permanent {
            admit_extension(id, &descriptor, block + 1)?;
            admission::prepare_change(&manager)?;
        }
        reserve_if_unlogged(id, &descriptor, block + 1)?;
        Ok(manager.extend(descriptor.relation, id.fork, BlockNumber(block), &[page])?)
    }

    fn zero_extend_fork(&self, id: ForkId, block_count: u32) -> Result<()> {
        let _event = WaitEvent::report(WaitEventIO::WAIT_EVENT_DATA_FILE_EXTEND);
        let (manager, descriptor) = resolve_and_join(id)?;
        if descriptor.persistence == Persistence::Permanent {
            admit_extension(id, &descriptor, block_count)?;
            admission::wait_for_headroom(&manager)?;
        }
        reserve_if_unlogged(id, &descriptor, block_count)?;
        Ok(manager.zero_extend(descriptor.relation, id.fork, block_count)?)
    }

    /// Runs in a critical section, after [`admission::admit_write`] has waited for log space.
    fn truncate_fork(&self, id: ForkId, old_block_count: u32, block_count: u32) -> Result<()> {
        let _event = WaitEvent::report(WaitEventIO::WAIT_EVENT_DATA_FILE_TRUNCATE);
        let (manager, descriptor) = resolve_fork(id)?;
        pagestage_fault::hit("postgres.truncate.started");
        if block_count == 0 {
            transaction::record_truncation(id.number);
        }
        // Redo can request a larger size, if the store already has a later truncation.
        if block_count < old_block_count {
            if descriptor.persistence == Persistence::Permanent {
                let progress = &node::get_node().header.wal;
                // SAFETY: reads process-local state. Outside redo, the truncation's record is this
                // process's last one. Later WAL of other sessions may not fit into the node's log.
                let record_end =
                    unsafe { (!pg_sys::RecoveryInProgress()).then_some(pg_sys::XactLastRecEnd) };
                let end = (progress.get_written_end()).min(record_end.unwrap_or(u64::MAX));
                progress.wait_for_position(&manager, end)?;
            }
            manager.truncate(descriptor.relation, id.fork, block_count)?;
        }
        Ok(())
    }

    fn prefetch_blocks(&self, id: ForkId, blocks: Range<u32>) -> Result<()> {
        let (manager, descriptor) = resolve_and_join(id)?;
        if unfinished::is_unfinished(&descriptor) {
            return Ok(());
        }
        Ok(readahead::prefetch_blocks(
            &manager,
            &descriptor,
            id.fork,
            blocks,
        )?)
    }

    fn read_blocks(&self, id: ForkId, first_block: u32, pages: &mut [&mut Page]) -> Result<()> {
        let (manager, descriptor) = resolve_and_join(id)?;
        if id.fork == Fork::MAIN && unfinished::is_unfinished(&descriptor) {
            return unfinished::read_blocks(&manager, id.number, first_block, pages);
        }
        Ok(match descriptor.persistence {
            Persistence::Permanent => {
                space::admit_read(pages.len() as u32)?;
                readahead::read_blocks(&manager, &descriptor, id.fork, first_block, pages)
            }
            _ => manager.read(
                descriptor.relation,
                id.fork,
                BlockNumber(first_block),
                pages,
            ),
        }?)
    }

    fn write_blocks(&self, id: ForkId, first_block: u32, pages: &[SharedPage]) -> Result<()> {
        let (manager, descriptor) = resolve_fork(id)?;
        let relation = descriptor.relation;
        // No reader sets hint bits in an index that is being built.
        if descriptor.persistence == Persistence::Building && id.fork == Fork::MAIN {
            // SAFETY: the pointers are to whole pages that do not change. A reference has the layout
            // of a pointer.
            let pages =
                unsafe { std::slice::from_raw_parts(pages.as_ptr().cast::<&Page>(), pages.len()) };
            return Ok(manager.write(relation, id.fork, BlockNumber(first_block), pages)?);
        }
        for (block, source) in (first_block..).zip(pages) {
            let page = source.copy_page();
            if descriptor.persistence == Persistence::Permanent {
                admission::prepare_write(&manager)?;
            }
            manager.write(relation, id.fork, BlockNumber(block), &[&page])?;
        }
        Ok(())
    }

    fn sync_forks(&self) -> Result<()> {
        Ok(node::get_manager()?.flush_log().map(drop)?)
    }
}
