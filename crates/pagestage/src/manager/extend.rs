//! Growing a fork.

use std::sync::atomic::Ordering::SeqCst;

use pagestage_fault::hit;
use pagestage_proto::{BlockNumber, Fork, Page, RelationId};

use super::{Attachment, Attempt, StorageManager};
use crate::backoff::Backoff;
use crate::catalog::CatalogIndex;
use crate::extension::{ExtensionLock, PendingExtension};
use crate::fence::SharedFence;
use crate::mailbox::Request;
use crate::node::WAIT_SLICE;
use crate::staging::file::OpenMode;
use crate::staging::handles::HandleCache;
use crate::state::State;
use crate::{Error, MAX_BLOCK_COUNT, Result};

impl StorageManager {
    /// Creates the fork if needed, and grows it with zero pages to at least `block_count`.
    ///
    /// A staged relation is refused growth beyond the quota or the free space, and is unchanged.
    /// So is a permanent one on a full store, or at the database's quota (Q3).
    pub fn zero_extend(&self, relation: RelationId, fork: Fork, block_count: u32) -> Result<()> {
        self.inner
            .grow_fork(relation, fork, |_| block_count.into())
            .map(drop)
    }

    /// Atomically adds `block_count` zero pages at the end of the fork, and returns the first.
    pub fn allocate_blocks(
        &self,
        relation: RelationId,
        fork: Fork,
        block_count: u32,
    ) -> Result<BlockNumber> {
        if block_count == 0 {
            // The call returns the size without taking the extension lock.
            let index = self.inner.resolve_relation(relation)?.index;
            self.inner.resolve_pending_extension(index)?;
        }
        let compute_target = |old_count| u64::from(old_count) + u64::from(block_count);
        self.inner
            .grow_fork(relation, fork, compute_target)
            .map(BlockNumber)
    }

    /// [`Self::zero_extend`] to the end of `pages`, followed by [`Self::write`].
    pub fn extend(
        &self,
        relation: RelationId,
        fork: Fork,
        first_block: BlockNumber,
        pages: &[&Page],
    ) -> Result<()> {
        self.inner.grow_fork(relation, fork, |_| {
            u64::from(first_block.0) + pages.len() as u64
        })?;
        self.write(relation, fork, first_block, pages)
    }
}

enum Growth {
    Done { old_block_count: u32 },
    NeedsGrant { block_count: u32 },
}

impl Attachment {
    /// Resolves the extension of a killed process in the entry at `index`, so that the size does not
    /// change after the caller has read it. It waits for neither log capacity nor a live extender.
    pub(super) fn resolve_pending_extension(&self, index: CatalogIndex) -> Result<()> {
        let (node, mut backoff) = (&self.node, Backoff::default());
        let entry = node.catalog.get_entry(index);
        // A later extension is concurrent with the caller, which may read the size before it.
        let Some(extension) = PendingExtension::load(entry) else {
            return Ok(());
        };
        while PendingExtension::load(entry) == Some(extension) {
            if backoff.is_long() {
                if !node.processes.is_dead(extension.process) {
                    break;
                }
                // Another thread's truncation can hold `handles` while it waits for log capacity.
                // Recovery then resolves the extension.
                if let Some(_handles) = self.handles.try_lock()
                    && let Ok(_fence) =
                        (node.fences).acquire_shared(index.0 as usize, &self.process, WAIT_SLICE)
                {
                    node.resolve_extension(entry, extension);
                    break;
                }
                self.check_wait()?;
            }
            backoff.wait();
        }
        Ok(())
    }

    /// Grows `fork` to `compute_target` of its block count, and returns that old block count.
    fn grow_fork(
        &self,
        relation: RelationId,
        fork: Fork,
        compute_target: impl Fn(u32) -> u64,
    ) -> Result<u32> {
        let mut has_grant = false;
        loop {
            let after_lookup = || hit("manager.extend.state_read");
            let growth = self.run_fenced(relation, fork, after_lookup, |fence, handles| {
                self.check_modify_access(relation, fence.state)?;
                if has_grant && fence.state.is_staged() {
                    self.allocate_segments(fence, handles, fork)?;
                }
                self.update_size(fence, fork, &compute_target)
            })?;
            let request = match growth {
                Growth::Done { old_block_count } => return Ok(old_block_count),
                Growth::NeedsGrant { block_count } => Request::GrantBlocks {
                    relation,
                    fork,
                    block_count,
                },
            };
            self.call_service(request)?;
            has_grant = true;
            hit("manager.extend.granted");
        }
    }

    fn update_size(
        &self,
        fence: &SharedFence<'_>,
        fork: Fork,
        compute_target: impl Fn(u32) -> u64,
    ) -> Result<Attempt<Growth>> {
        let entry = fence.entry;
        let mut extension_lock: Option<ExtensionLock<'_>> = None;
        loop {
            let size = entry.get_size(fork);
            let old_block_count = size.unwrap_or(0);
            let block_count = match compute_target(old_block_count) {
                block_count if block_count > MAX_BLOCK_COUNT.into() => {
                    return Err(Error::ForkTooLarge { block_count });
                }
                block_count => block_count as u32,
            };
            if size >= Some(block_count) {
                return Ok(Attempt::Done(Growth::Done { old_block_count }));
            }
            let is_size_set = if let Some(lock) = &extension_lock {
                if !self.try_acquire_growth((block_count - old_block_count).into())? {
                    return Ok(Attempt::GrantSpent);
                }
                if !lock.extend_fork(fork, block_count)? {
                    return Ok(Attempt::LogFull { page_count: 1 });
                }
                true
            } else if fence.state == State::Permanent {
                extension_lock =
                    ExtensionLock::acquire(&self.node, &self.process, entry, WAIT_SLICE);
                if extension_lock.is_none() {
                    self.check_wait()?;
                }
                false
            } else if block_count > entry.allocated_block_counts[usize::from(fork.0)].load(SeqCst) {
                return Ok(Attempt::Done(Growth::NeedsGrant { block_count }));
            } else {
                entry.compare_and_set_size(fork, size, block_count)
            };
            if is_size_set {
                hit("manager.extend.size_set");
                return Ok(Attempt::Done(Growth::Done { old_block_count }));
            }
        }
    }

    /// Creates the files and allocates the disk blocks of the granted blocks (S1, S3).
    fn allocate_segments(
        &self,
        fence: &SharedFence<'_>,
        handles: &mut HandleCache,
        fork: Fork,
    ) -> Result<()> {
        let (access, segments) = (&fence.access, &self.node.segments);
        let allocated_count = &fence.entry.allocated_block_counts[usize::from(fork.0)];
        // Loaded under the fence: a truncation may have revoked the grant since the response.
        let granted_count = fence.entry.granted_block_counts[usize::from(fork.0)].load(SeqCst);
        for run in segments.split_blocks(
            fork,
            allocated_count.load(SeqCst)..granted_count,
            usize::MAX,
        ) {
            let created = handles.get_file(access, &run, OpenMode::Create);
            let file = created.map_err(|error| access.report_io_error("create", &run, &error))?;
            // A process that outlived its service may have created the file after restart cleanup.
            if let Err(error) = self.node.check_service() {
                let _ = std::fs::remove_file(segments.get_path(access.relation, &run));
                return Err(error);
            }
            hit("manager.extend.file_created");
            file.allocate_run(&run)
                .map_err(|error| access.report_io_error("allocate", &run, &error))?;
            allocated_count.fetch_max(run.blocks.end, SeqCst);
        }
        Ok(())
    }
}
