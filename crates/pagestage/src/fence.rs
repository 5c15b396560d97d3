//! The per-relation fence, which orders page I/O against the end of a build.
//!
//! A process looks a relation up in the persistence cache, takes its fence shared, and rechecks
//! generation and state. It never waits for the store or the service while it holds the fence.
//! The service takes the fence exclusive to commit or truncate, and drains it (takes and releases
//! it) between ending a relation and freeing its files or its catalog entry.

use std::ops::Range;
use std::time::Duration;

use pagestage_fault::{Mutation, hit, is_mutated};
use pagestage_proto::{BlockNumber, Fork, RelationId};
use pagestage_shmem::{ExclusiveFenceGuard, ProcessHandle, SharedFenceGuard};

use crate::cache::CachedRelation;
use crate::catalog::{CatalogEntry, CatalogIndex};
use crate::node::{Node, WAIT_SLICE};
use crate::state::State;
use crate::statistics::Statistic;
use crate::{Error, Persistence, Result};

/// Permission to use a relation's segment files, which cannot be deleted while it exists (S2).
pub(crate) struct SegmentAccess<'a> {
    pub node: &'a Node,
    pub relation: RelationId,
    pub index: CatalogIndex,
    _guard: Option<SharedFenceGuard<'a>>,
}

impl<'a> SegmentAccess<'a> {
    /// The publisher needs no shared hold: the service deletes the files only after it has returned.
    pub fn for_publisher(node: &'a Node, relation: RelationId, index: CatalogIndex) -> Self {
        Self {
            node,
            relation,
            index,
            _guard: None,
        }
    }
}

/// A shared hold of a relation's fence.
pub(crate) struct SharedFence<'a> {
    pub access: SegmentAccess<'a>,
    pub entry: &'a CatalogEntry,
    /// The state at the recheck. The relation cannot commit during the hold, but it can abort.
    pub state: State,
}

impl<'a> SharedFence<'a> {
    /// Waits for the fence for as long as `check_wait` allows.
    #[inline]
    pub fn acquire(
        node: &'a Node,
        process: &'a ProcessHandle,
        relation: RelationId,
        cached: CachedRelation,
        check_wait: impl Fn() -> Result<()>,
    ) -> Result<Self> {
        let guard = loop {
            match node
                .fences
                .acquire_shared(cached.index.0 as usize, process, WAIT_SLICE)
            {
                Ok(guard) => break Some(guard).filter(|_| !is_mutated(Mutation::SkipFence)),
                Err(_) => {
                    hit("manager.fence.blocked");
                    check_wait()?;
                }
            }
        };
        let entry = node.catalog.get_entry(cached.index);
        let skips_recheck =
            is_mutated(Mutation::SkipStateRecheck) && cached.persistence == Persistence::Building;
        // The build may have ended since the cache lookup. Without the recheck, the page would go
        // to a file that was already published or deleted.
        let state = if skips_recheck {
            State::Building
        } else {
            entry.get_state_of(relation)
        };
        Ok(Self {
            access: SegmentAccess {
                node,
                relation,
                index: cached.index,
                _guard: guard,
            },
            entry,
            state,
        })
    }

    /// Returns `page_count` blocks from `first_block`, if all exist.
    #[inline]
    pub fn check_range(
        &self,
        fork: Fork,
        first_block: BlockNumber,
        page_count: usize,
    ) -> Result<Range<u32>> {
        let mut block_count = self.entry.get_size(fork).unwrap_or(0);
        let end = u64::from(first_block.0) + page_count as u64;
        if end > block_count.into() {
            self.access.node.resolve_killed_extension(self.entry);
            block_count = self.entry.get_size(fork).unwrap_or(0);
        }
        if end > block_count.into() {
            let (relation, block) = (
                self.access.relation,
                first_block.max(BlockNumber(block_count)),
            );
            return Err(Error::BlockOutOfRange {
                relation,
                fork,
                block,
                block_count,
            });
        }
        Ok(first_block.0..end as u32)
    }
}

/// Successive attempts to take one fence exclusive (F2).
///
/// An attempt blocks new writers, so they cannot starve it. It times out, so a paused writer does
/// not block the others. The timeout grows, for holders that are waiting for a CPU or disk, and the
/// pause after it is longer still, so that writers have the fence most of the time.
pub(crate) struct ExclusiveAttempts<'a> {
    node: &'a Node,
    process: &'a ProcessHandle,
    index: CatalogIndex,
    doubling_count: u32,
    last_holder_pid: Option<u32>,
}

/// An exclusive attempt timed out.
pub(crate) struct FenceBlocked {
    /// The process that held the fence, unless it has detached since.
    pub holder_pid: Option<u32>,
}

impl<'a> ExclusiveAttempts<'a> {
    /// The limit while one holder blocks every attempt, as a paused one does.
    const MAX_DOUBLINGS_FOR_ONE_HOLDER: u32 = 3;
    /// The limit while the holders change, so that they are slow and not paused.
    const MAX_DOUBLINGS: u32 = 8;
    const PAUSE_TO_TIMEOUT_RATIO: u32 = 4;

    pub fn new(node: &'a Node, process: &'a ProcessHandle, index: CatalogIndex) -> Self {
        Self {
            node,
            process,
            index,
            doubling_count: 0,
            last_holder_pid: None,
        }
    }

    pub fn try_acquire(&mut self) -> Result<ExclusiveFenceGuard<'a>, FenceBlocked> {
        let result = self.node.fences.acquire_exclusive(
            self.index.0 as usize,
            self.process,
            self.get_timeout(),
        );
        result.map_err(|timeout| {
            self.node
                .statistics
                .add_for_service(Statistic::FenceTimeouts, 1);
            FenceBlocked {
                holder_pid: self.node.processes.get_pid(timeout.holder),
            }
        })
    }

    /// Leaves the fence to writers after a failed attempt.
    pub fn back_off(&mut self, FenceBlocked { holder_pid }: FenceBlocked) {
        hit("manager.fence.timed_out");
        self.node
            .wait_for_stop(self.get_timeout() * Self::PAUSE_TO_TIMEOUT_RATIO);
        let is_same_holder = std::mem::replace(&mut self.last_holder_pid, holder_pid) == holder_pid;
        let limit = if is_same_holder {
            Self::MAX_DOUBLINGS_FOR_ONE_HOLDER
        } else {
            Self::MAX_DOUBLINGS
        };
        self.doubling_count = limit.min(self.doubling_count + 1);
    }

    fn get_timeout(&self) -> Duration {
        self.node.config.publish.fence_timeout * (1 << self.doubling_count)
    }
}
