//! Accounting of staging space (S3, S8) and of page table nodes.

use std::collections::{HashMap, HashSet, VecDeque};
use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use pagestage_proto::{FORK_COUNT, Fork, RelationId};

use crate::catalog::CatalogEntry;
use crate::node::Node;
use crate::staging::page_table::count_tree_nodes;
use crate::staging::segment::{Run, convert_to_bytes};
use crate::state::State;
use crate::statistics::Statistic;
use crate::{Error, MAX_BLOCK_COUNT, Result};

/// A grant exceeds the request by half of the fork, so that extends rarely call the service, but
/// by at most this many blocks.
const MAX_GRANT_SURPLUS: u32 = 2048;

/// A build is likely to grow, so its surplus is at least [`BUILD_GRANT_SURPLUS_FACTOR`] times the
/// fork, up to this many blocks.
const BUILD_GRANT_SURPLUS: u32 = 256;
const BUILD_GRANT_SURPLUS_FACTOR: u32 = 7;

/// A smaller relation cannot cause a flush burst, and is left to the kernel's write-back.
pub(super) const MIN_WRITEBACK_BYTES: u64 = 16 << 20;

pub(super) struct StagingSpace {
    accounts: HashMap<RelationId, Account>,
    /// Sum of [`Account::get_charged_bytes`].
    charged_bytes: u64,
    /// Sum of [`Account::get_granted_bytes`].
    granted_bytes: u64,
    recycled_tree_nodes: Vec<u32>,
    untouched_tree_nodes: Range<u32>,
    last_writeback_times: HashMap<RelationId, Instant>,
    /// Relations that the deletion thread has yet to take.
    deletion_queue: VecDeque<RelationId>,
    pending_deletion_count: u64,
    /// Relations whose files a truncation is shortening.
    shrinking_relations: HashSet<RelationId>,
}

/// The space of one staged relation, until its files are deleted.
struct Account {
    is_build: bool,
    is_cleanup_awaited: bool,
    declared_bytes: u64,
    granted_counts: [u32; FORK_COUNT],
    /// The largest `granted_counts` so far. A truncation leaves their files, empty.
    peak_counts: [u32; FORK_COUNT],
    /// The part of `granted_counts` whose files have been deleted.
    deleted_bytes: u64,
    tree_nodes: Vec<u32>,
}

impl Account {
    fn get_granted_bytes(&self) -> u64 {
        let total_bytes: u64 = self.granted_counts.into_iter().map(convert_to_bytes).sum();
        total_bytes - self.deleted_bytes
    }

    fn get_charged_bytes(&self) -> u64 {
        self.declared_bytes.max(self.get_granted_bytes())
    }
}

/// The segment files that a relation may have.
#[derive(Clone, Copy)]
pub(super) struct StagedFiles {
    pub relation: RelationId,
    pub is_build: bool,
    block_counts: [u32; FORK_COUNT],
}

impl StagedFiles {
    pub fn list_runs(self, node: &Node, max_blocks: usize) -> impl Iterator<Item = Run> {
        let forks = Fork::ALL.into_iter().zip(self.block_counts);
        forks.flat_map(move |(fork, block_count)| {
            node.segments.split_blocks(fork, 0..block_count, max_blocks)
        })
    }
}

impl StagingSpace {
    pub fn new(node: &Node) -> Self {
        Self {
            accounts: HashMap::new(),
            charged_bytes: 0,
            granted_bytes: 0,
            recycled_tree_nodes: Vec::new(),
            untouched_tree_nodes: 0..node.tree_nodes.len() as u32,
            last_writeback_times: HashMap::new(),
            deletion_queue: VecDeque::new(),
            pending_deletion_count: 0,
            shrinking_relations: HashSet::new(),
        }
    }

    /// Returns the part of `free_bytes` that is not owed to a grant, if the segment files occupy
    /// `occupied_bytes`. `fallocate` reserves nothing on ZFS, so a granted block may be free (S3).
    pub fn subtract_grants(&self, free_bytes: u64, occupied_bytes: u64) -> u64 {
        free_bytes.saturating_sub(self.granted_bytes.saturating_sub(occupied_bytes))
    }

    /// Fails unless the quota and `free_bytes`, a result of [`Self::subtract_grants`], cover
    /// `requested_bytes` more.
    pub fn check_available(
        &self,
        node: &Node,
        requested_bytes: u64,
        free_bytes: u64,
    ) -> Result<()> {
        let available_bytes = node
            .config
            .staging
            .quota
            .0
            .saturating_sub(self.charged_bytes);
        if requested_bytes > available_bytes {
            return Err(Error::QuotaExceeded {
                requested_bytes,
                available_bytes,
            });
        }
        let available_bytes = free_bytes.saturating_sub(self.charged_bytes - self.granted_bytes);
        if requested_bytes > available_bytes {
            return Err(Error::StagingFull {
                requested_bytes,
                available_bytes,
            });
        }
        Ok(())
    }

    /// Charges `declared_bytes`, which the caller has checked. It is `None` for a local-only relation.
    pub fn open_account(&mut self, node: &Node, relation: RelationId, declared_bytes: Option<u64>) {
        let account = Account {
            is_build: declared_bytes.is_some(),
            is_cleanup_awaited: false,
            declared_bytes: declared_bytes.unwrap_or(0),
            granted_counts: [0; FORK_COUNT],
            peak_counts: [0; FORK_COUNT],
            deleted_bytes: 0,
            tree_nodes: Vec::new(),
        };
        self.accounts.insert(relation, account);
        self.charged_bytes += declared_bytes.unwrap_or(0);
        self.publish_gauges(node);
    }

    pub fn has_account(&self, relation: RelationId) -> bool {
        self.accounts.contains_key(&relation)
    }

    /// Returns the space that builds have declared and not yet been granted.
    pub fn get_ungranted_bytes(&self) -> u64 {
        self.charged_bytes - self.granted_bytes
    }

    /// Returns the number of blocks of `fork` that may have a segment file.
    pub fn get_peak_count(&self, relation: RelationId, fork: Fork) -> u32 {
        self.accounts[&relation].peak_counts[usize::from(fork.0)]
    }

    /// Records that the page cache has taken every file of `relation`, so its deletion has no step.
    pub fn forget_files(&mut self, relation: RelationId) {
        (self.accounts.entry(relation)).and_modify(|account| account.peak_counts = [0; FORK_COUNT]);
    }

    pub fn mark_cleanup_awaited(&mut self, relation: RelationId) {
        (self.accounts.entry(relation)).and_modify(|account| account.is_cleanup_awaited = true);
    }

    pub fn is_cleanup_awaited(&self, relation: RelationId) -> bool {
        self.accounts[&relation].is_cleanup_awaited
    }

    /// Lets `fork` of the staged relation in `entry` grow to at least `block_count`.
    pub fn grant_blocks(
        &mut self,
        node: &Node,
        entry: &CatalogEntry,
        fork: Fork,
        block_count: u32,
        free_bytes: u64,
    ) -> Result<()> {
        let relation = entry.get_relation();
        let old_count = self.accounts[&relation].granted_counts[usize::from(fork.0)];
        if block_count <= old_count {
            return Ok(());
        }
        let new_count = self.choose_grant(node, entry, fork, old_count..block_count, free_bytes)?;
        let account = self
            .accounts
            .get_mut(&relation)
            .expect("a staged relation has an account");
        node.get_page_table(entry, fork)
            .grow(old_count..new_count, || {
                let index = self
                    .recycled_tree_nodes
                    .pop()
                    .or_else(|| self.untouched_tree_nodes.next());
                *account
                    .tree_nodes
                    .push_mut(index.expect("choose_grant counted the free nodes"))
            });
        self.charged_bytes -= account.get_charged_bytes();
        account.granted_counts[usize::from(fork.0)] = new_count;
        self.charged_bytes += account.get_charged_bytes();
        let peak_count = &mut account.peak_counts[usize::from(fork.0)];
        *peak_count = new_count.max(*peak_count);
        entry.granted_block_counts[usize::from(fork.0)].store(new_count, SeqCst);
        self.granted_bytes += convert_to_bytes(new_count - old_count);
        if account.get_granted_bytes() >= MIN_WRITEBACK_BYTES {
            self.last_writeback_times
                .entry(relation)
                .or_insert_with(Instant::now);
        }
        self.publish_gauges(node);
        Ok(())
    }

    /// Returns the end of `requested`, with a surplus if there is space for it.
    fn choose_grant(
        &self,
        node: &Node,
        entry: &CatalogEntry,
        fork: Fork,
        requested: Range<u32>,
        free_bytes: u64,
    ) -> Result<u32> {
        let account = &self.accounts[&entry.get_relation()];
        let reserved_bytes = account.get_charged_bytes() - account.get_granted_bytes();
        let count_extra_bytes =
            |end: u32| convert_to_bytes(end - requested.start).saturating_sub(reserved_bytes);
        let free_node_count = self.recycled_tree_nodes.len() + self.untouched_tree_nodes.len();
        let has_tree_nodes =
            |end| count_tree_nodes(end) - count_tree_nodes(requested.start) <= free_node_count;

        let requested_bytes = count_extra_bytes(requested.end);
        // Local-only relations that a host recreates at their former sizes must fit again.
        let mut padded_end = if requested.start == 0 && !account.is_build {
            requested.end
        } else {
            add_surplus(node, entry, requested.end)
        };
        if requested_bytes == 0 {
            padded_end -= count_extra_bytes(padded_end).div_ceil(convert_to_bytes(1_u32)) as u32;
        }
        if has_tree_nodes(padded_end)
            && self
                .check_available(node, count_extra_bytes(padded_end), free_bytes)
                .is_ok()
        {
            return Ok(padded_end);
        }
        // S3: the surplus of another fork must not fail a build that is within its reservation.
        let get_needed_count = |other| {
            if other == fork {
                requested.end
            } else {
                entry.get_size(other).unwrap_or(0)
            }
        };
        let needed_bytes: u64 = Fork::ALL
            .into_iter()
            .map(get_needed_count)
            .map(convert_to_bytes)
            .sum();
        if needed_bytes > account.declared_bytes {
            self.check_available(node, requested_bytes, free_bytes)?;
        }
        if !has_tree_nodes(requested.end) {
            return Err(Error::QuotaExceeded {
                requested_bytes,
                available_bytes: 0,
            });
        }
        Ok(requested.end)
    }

    /// Returns `false` if `relation` is already shrinking.
    pub fn try_begin_shrink(&mut self, relation: RelationId) -> bool {
        self.shrinking_relations.insert(relation)
    }

    pub fn is_shrinking(&self, relation: RelationId) -> bool {
        self.shrinking_relations.contains(&relation)
    }

    /// Removes `tree_nodes` from the account of `relation`.
    pub fn detach_tree_nodes(&mut self, relation: RelationId, tree_nodes: &[u32]) {
        let detached_nodes: HashSet<&u32> = tree_nodes.iter().collect();
        let account = self
            .accounts
            .get_mut(&relation)
            .expect("a staged relation has an account");
        account
            .tree_nodes
            .retain(|index| !detached_nodes.contains(index));
    }

    /// Refunds `freed_block_count` blocks of `fork`, and recycles the cleared `tree_nodes`.
    pub fn end_shrink(
        &mut self,
        node: &Node,
        relation: RelationId,
        fork: Fork,
        freed_block_count: u32,
        tree_nodes: &[u32],
    ) {
        self.shrinking_relations.remove(&relation);
        self.recycle_tree_nodes(tree_nodes);
        // A relation that was deleted meanwhile has been refunded in full.
        if let Some(account) = self.accounts.get_mut(&relation) {
            self.charged_bytes -= account.get_charged_bytes();
            account.granted_counts[usize::from(fork.0)] -= freed_block_count;
            self.charged_bytes += account.get_charged_bytes();
            self.granted_bytes -= convert_to_bytes(freed_block_count);
            self.publish_gauges(node);
        }
    }

    /// Returns the relations that are large enough for write-back, each with whether `interval` has
    /// elapsed for it. If so, its next interval starts.
    pub fn schedule_writebacks(&mut self, interval: Duration) -> Vec<(StagedFiles, bool)> {
        Vec::from_iter(
            self.last_writeback_times
                .iter_mut()
                .map(|(&relation, time)| {
                    let is_due = time.elapsed() >= interval;
                    if is_due {
                        *time = Instant::now();
                    }
                    let account = &self.accounts[&relation];
                    let files = StagedFiles {
                        relation,
                        is_build: account.is_build,
                        block_counts: account.granted_counts,
                    };
                    (files, is_due)
                }),
        )
    }

    /// Hands `relation`, whose fence has been drained, to the deletion thread.
    pub fn queue_deletion(&mut self, node: &Node, relation: RelationId) {
        self.deletion_queue.push_back(relation);
        self.pending_deletion_count += 1;
        self.publish_gauges(node);
    }

    pub fn has_pending_deletion(&self) -> bool {
        self.pending_deletion_count > 0
    }

    /// Returns the files and the page table nodes of the next relation to delete.
    pub fn take_deletion(&mut self) -> Option<(StagedFiles, Vec<u32>)> {
        let relation = self.deletion_queue.pop_front()?;
        let account = self
            .accounts
            .get_mut(&relation)
            .expect("a relation is deleted once");
        Some((
            StagedFiles {
                relation,
                is_build: account.is_build,
                block_counts: account.peak_counts,
            },
            std::mem::take(&mut account.tree_nodes),
        ))
    }

    /// `tree_nodes` must have been cleared.
    pub fn recycle_tree_nodes(&mut self, tree_nodes: &[u32]) {
        self.recycled_tree_nodes.extend(tree_nodes);
    }

    /// Refunds a deleted `segment`, and what `relation` declared but never used.
    pub fn refund_segment(&mut self, node: &Node, relation: RelationId, segment: &Run) {
        // The truncation will refund some of the same blocks.
        if self.is_shrinking(relation) {
            return;
        }
        let account = (self.accounts.get_mut(&relation)).expect("a relation is deleted once");
        let granted_end =
            (segment.blocks.end).min(account.granted_counts[usize::from(segment.fork.0)]);
        let freed_bytes = convert_to_bytes(granted_end.saturating_sub(segment.blocks.start));
        self.charged_bytes -= account.get_charged_bytes();
        account.declared_bytes = 0;
        account.deleted_bytes += freed_bytes;
        self.charged_bytes += account.get_charged_bytes();
        self.granted_bytes -= freed_bytes;
        self.publish_gauges(node);
    }

    /// Refunds the remaining space of a deleted relation.
    pub fn close_account(&mut self, node: &Node, relation: RelationId) {
        let account = self
            .accounts
            .remove(&relation)
            .expect("a relation is deleted once");
        // A paced deletion can outlast the age at which the kernel flushes the remaining files.
        self.last_writeback_times.remove(&relation);
        self.charged_bytes -= account.get_charged_bytes();
        self.granted_bytes -= account.get_granted_bytes();
        self.pending_deletion_count -= 1;
        self.publish_gauges(node);
    }

    fn publish_gauges(&self, node: &Node) {
        node.statistics
            .set_gauge(Statistic::StagingReservedBytes, self.charged_bytes);
        node.statistics
            .set_gauge(Statistic::PendingDeletions, self.pending_deletion_count);
    }
}

/// The surplus ends with the segment, so that no file is created ahead of its first block.
fn add_surplus(node: &Node, entry: &CatalogEntry, block_count: u32) -> u32 {
    let min_surplus = if entry.state.load() == State::Building {
        BUILD_GRANT_SURPLUS.min(block_count.saturating_mul(BUILD_GRANT_SURPLUS_FACTOR))
    } else {
        0
    };
    let surplus = (block_count / 2).clamp(min_surplus, MAX_GRANT_SURPLUS);
    let segment_end = block_count.checked_next_multiple_of(node.segments.blocks_per_segment);
    block_count
        .saturating_add(surplus)
        .min(segment_end.unwrap_or(u32::MAX))
        .min(MAX_BLOCK_COUNT)
}
