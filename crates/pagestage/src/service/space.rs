//! Accounting of staging space (S3, S8) and of page table nodes.

use std::collections::{HashMap, HashSet, VecDeque};
use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use pagestage_proto::{FORK_COUNT, Fork, Generation, RelationId};

use crate::catalog::CatalogEntry;
use crate::node::Node;
use crate::staging::page_table::count_tree_nodes;
use crate::staging::segment::{Run, convert_to_bytes};
use crate::staging::usage::{FileSystem, Usage};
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
    /// Sum of [`Account::get_usage`].
    usage: Usage,
    /// The current value of `staging.quota`.
    quota_bytes: u64,
    /// The builds, and the relations that are being deleted.
    transient_relations: HashSet<RelationId>,
    /// Includes every relation with granted blocks that are not allocated yet.
    allocating_relations: HashSet<RelationId>,
    /// Counts the builds that have declared a size.
    pub declaration_count: u64,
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
    generation: Generation,
    is_build: bool,
    is_cleanup_awaited: bool,
    declared_bytes: u64,
    granted_counts: [u32; FORK_COUNT],
    /// The largest `granted_counts` so far. A truncation leaves their files, empty.
    peak_counts: [u32; FORK_COUNT],
    /// The part of `granted_counts` whose files have been deleted, by directory.
    deleted_bytes: Vec<u64>,
    tree_nodes: Vec<u32>,
}

impl Account {
    fn get_usage(&self, node: &Node) -> Usage {
        self.compute_usage(node, self.granted_counts)
    }

    fn compute_usage(&self, node: &Node, granted_counts: [u32; FORK_COUNT]) -> Usage {
        Usage::compute(
            &node.segments,
            self.generation,
            self.declared_bytes,
            granted_counts,
            &self.deleted_bytes,
        )
    }
}

/// The result of a request for blocks.
pub(super) enum GrantOutcome {
    Granted,
    /// The build is within its declared size, but the surplus of this fork has the space (S3).
    HeldBy(Fork),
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
        let quota_bytes = node.config.staging.quota.0;
        (node.statistics).set_gauge(Statistic::StagingQuotaBytes, quota_bytes);
        Self {
            quota_bytes,
            transient_relations: HashSet::new(),
            accounts: HashMap::new(),
            usage: Usage::new(node.segments.directories.len()),
            allocating_relations: HashSet::new(),
            declaration_count: 0,
            recycled_tree_nodes: Vec::new(),
            untouched_tree_nodes: 0..node.tree_nodes.len() as u32,
            last_writeback_times: HashMap::new(),
            deletion_queue: VecDeque::new(),
            pending_deletion_count: 0,
            shrinking_relations: HashSet::new(),
        }
    }

    pub fn set_quota(&mut self, node: &Node, quota_bytes: u64) {
        self.quota_bytes = quota_bytes;
        (node.statistics).set_gauge(Statistic::StagingQuotaBytes, quota_bytes);
    }

    pub fn get_charged_bytes(&self, node: &Node, relation: RelationId) -> u64 {
        (self.accounts.get(&relation))
            .map_or(0, |account| account.get_usage(node).get_charged_bytes())
    }

    /// Returns the space of builds and of deleted relations, and what the quota leaves without them.
    pub fn measure_transient_space(&self, node: &Node) -> (u64, u64) {
        let relations = self.transient_relations.iter();
        let transient_bytes: u64 = relations
            .map(|&relation| self.get_charged_bytes(node, relation))
            .sum();
        let lasting_bytes = self.usage.get_charged_bytes() - transient_bytes;
        (
            transient_bytes,
            self.quota_bytes.saturating_sub(lasting_bytes),
        )
    }

    pub fn release_declaration(&mut self, node: &Node, relation: RelationId) {
        self.update_account(node, relation, |account| account.declared_bytes = 0);
    }

    /// Fails unless the quota, the page table nodes and each file system cover the change of one
    /// account from `old` to `new`.
    fn check_available(
        &self,
        node: &Node,
        [old, new]: [&Usage; 2],
        file_systems: &[FileSystem],
    ) -> Result<()> {
        let requested_bytes = (new.get_charged_bytes()).saturating_sub(old.get_charged_bytes());
        let available_bytes = self
            .quota_bytes
            .saturating_sub(self.usage.get_charged_bytes());
        if requested_bytes > available_bytes {
            return Err(Error::QuotaExceeded {
                requested_bytes,
                available_bytes,
            });
        }
        let new_total = self.usage.replace_part(old, new);
        if new_total.tree_node_count > node.tree_nodes.len() {
            return Err(Error::QuotaExceeded {
                requested_bytes,
                available_bytes: 0,
            });
        }
        for file_system in file_systems {
            let max_bytes = self.usage.get_max_bytes(file_system);
            let requested_bytes = (new_total.get_max_bytes(file_system)).saturating_sub(max_bytes);
            // `fallocate` reserves nothing on ZFS, so a granted block may be free (S3).
            let granted_bytes = file_system.sum_bytes(&self.usage.granted_bytes);
            let owed_bytes = max_bytes - file_system.occupied_bytes.min(granted_bytes);
            let available_bytes = file_system.free_bytes.saturating_sub(owed_bytes);
            if requested_bytes > available_bytes {
                return Err(Error::StagingFull {
                    requested_bytes,
                    available_bytes,
                });
            }
        }
        Ok(())
    }

    /// Skips generations until the next one, which selects the directory of each segment, has room
    /// for a build of `declared_bytes`. Fails if none has.
    pub fn select_generation(
        &self,
        node: &Node,
        declared_bytes: u64,
        file_systems: &[FileSystem],
    ) -> Result<()> {
        let directory_count = node.segments.directories.len();
        let try_generation = |skipped_count| {
            let last_generation = node.header.last_generation.load(SeqCst) + skipped_count;
            let generation = Generation(last_generation + 1);
            let usage = Usage::compute(
                &node.segments,
                generation,
                declared_bytes,
                [0; FORK_COUNT],
                &[],
            );
            self.check_available(node, [&Usage::new(directory_count), &usage], file_systems)
                .map(|()| node.header.last_generation.store(last_generation, SeqCst))
        };
        try_generation(0).or_else(|error| {
            let result = (1..directory_count as u64).find_map(|count| try_generation(count).ok());
            result.ok_or(error)
        })
    }

    /// Charges `declared_bytes`, which the caller has checked. It is `None` for a local-only relation.
    pub fn open_account(&mut self, node: &Node, relation: RelationId, declared_bytes: Option<u64>) {
        let account = Account {
            generation: relation.generation,
            is_build: declared_bytes.is_some(),
            is_cleanup_awaited: false,
            declared_bytes: 0,
            granted_counts: [0; FORK_COUNT],
            peak_counts: [0; FORK_COUNT],
            deleted_bytes: vec![0; node.segments.directories.len()],
            tree_nodes: Vec::new(),
        };
        if account.is_build {
            self.transient_relations.insert(relation);
        }
        self.accounts.insert(relation, account);
        let declared_bytes = declared_bytes.unwrap_or(0);
        self.declaration_count += u64::from(declared_bytes > 0);
        self.update_account(node, relation, |account| {
            account.declared_bytes = declared_bytes
        });
    }

    /// Applies `update`, and adjusts the totals. A deleted relation has been refunded in full.
    fn update_account(
        &mut self,
        node: &Node,
        relation: RelationId,
        update: impl FnOnce(&mut Account),
    ) {
        if let Some(account) = self.accounts.get_mut(&relation) {
            let old_usage = account.get_usage(node);
            update(account);
            self.usage = (self.usage).replace_part(&old_usage, &account.get_usage(node));
            self.publish_gauges(node);
        }
    }

    pub fn has_account(&self, relation: RelationId) -> bool {
        self.accounts.contains_key(&relation)
    }

    /// Returns the usage without the granted blocks that have been allocated.
    pub fn get_unallocated_usage(&mut self, node: &Node) -> Usage {
        let mut usage = self.usage.clone();
        usage.granted_bytes.fill(0);
        self.allocating_relations.retain(|&relation| {
            let (Some(account), Ok((index, _))) =
                (self.accounts.get(&relation), node.find_live(relation))
            else {
                return false;
            };
            let entry = node.catalog.get_entry(index);
            let allocated_counts =
                (entry.allocated_block_counts.each_ref()).map(|count| count.load(SeqCst));
            let [granted, allocated] = [account.granted_counts, allocated_counts].map(|counts| {
                Usage::compute(&node.segments, relation.generation, 0, counts, &[]).granted_bytes
            });
            for (index, bytes) in usage.granted_bytes.iter_mut().enumerate() {
                *bytes += granted[index].saturating_sub(allocated[index]);
            }
            granted != allocated && entry.state.load() != State::Permanent
        });
        usage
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
        file_systems: &[FileSystem],
    ) -> Result<GrantOutcome> {
        let (relation, fork_index) = (entry.get_relation(), usize::from(fork.0));
        let old_count = self.accounts[&relation].granted_counts[fork_index];
        if block_count <= old_count {
            return Ok(GrantOutcome::Granted);
        }
        let new_count =
            match self.choose_grant(node, entry, fork, old_count..block_count, file_systems) {
                Ok(new_count) => new_count,
                Err(error) => {
                    let holder = self.find_surplus(entry, fork, block_count);
                    return holder.map(GrantOutcome::HeldBy).ok_or(error);
                }
            };
        self.update_account(node, relation, |account| {
            account.granted_counts[fork_index] = new_count;
            account.peak_counts[fork_index] = new_count.max(account.peak_counts[fork_index]);
        });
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
        entry.granted_block_counts[fork_index].store(new_count, SeqCst);
        self.allocating_relations.insert(relation);
        let granted_bytes: u64 = account
            .granted_counts
            .into_iter()
            .map(convert_to_bytes)
            .sum();
        if granted_bytes >= MIN_WRITEBACK_BYTES {
            self.last_writeback_times
                .entry(relation)
                .or_insert_with(Instant::now);
        }
        Ok(GrantOutcome::Granted)
    }

    /// Returns the end of `requested`, with a surplus if there is space for it.
    fn choose_grant(
        &self,
        node: &Node,
        entry: &CatalogEntry,
        fork: Fork,
        requested: Range<u32>,
        file_systems: &[FileSystem],
    ) -> Result<u32> {
        let account = &self.accounts[&entry.get_relation()];
        let usage = account.get_usage(node);
        let count_extra_bytes = |end: u32| {
            convert_to_bytes(end - requested.start).saturating_sub(usage.ungranted_bytes)
        };
        let free_node_count = self.recycled_tree_nodes.len() + self.untouched_tree_nodes.len();
        let check_grant = |end| {
            let mut granted_counts = account.granted_counts;
            granted_counts[usize::from(fork.0)] = end;
            let new_usage = account.compute_usage(node, granted_counts);
            self.check_available(node, [&usage, &new_usage], file_systems)?;
            if count_tree_nodes(end) - count_tree_nodes(requested.start) > free_node_count {
                return Err(Error::QuotaExceeded {
                    requested_bytes: convert_to_bytes(end - requested.start),
                    available_bytes: 0,
                });
            }
            Ok(end)
        };

        // Local-only relations that a host recreates at their former sizes must fit again.
        let mut padded_end = if requested.start == 0 && !account.is_build {
            requested.end
        } else {
            add_surplus(node, entry, requested.end)
        };
        if count_extra_bytes(requested.end) == 0 {
            padded_end -= count_extra_bytes(padded_end).div_ceil(convert_to_bytes(1_u32)) as u32;
        }
        check_grant(padded_end).or_else(|_| check_grant(requested.end))
    }

    /// Returns another fork with a surplus, if the relation stays within its declared size when
    /// `fork` has `block_count` blocks.
    fn find_surplus(&self, entry: &CatalogEntry, fork: Fork, block_count: u32) -> Option<Fork> {
        let account = &self.accounts[&entry.get_relation()];
        let mut needed_counts = entry.get_fork_sizes().map(Option::unwrap_or_default);
        needed_counts[usize::from(fork.0)] = block_count;
        let needed_bytes: u64 = needed_counts.into_iter().map(convert_to_bytes).sum();
        let index =
            (0..FORK_COUNT).find(|&index| account.granted_counts[index] > needed_counts[index])?;
        (needed_bytes <= account.declared_bytes).then_some(Fork::ALL[index])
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
        self.update_account(node, relation, |account| {
            account.granted_counts[usize::from(fork.0)] -= freed_block_count
        });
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
        self.transient_relations.insert(relation);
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
        let index = (node.segments).get_directory_index(relation.generation, segment.segment.0);
        self.update_account(node, relation, |account| {
            let granted_end =
                (segment.blocks.end).min(account.granted_counts[usize::from(segment.fork.0)]);
            account.declared_bytes = 0;
            account.deleted_bytes[index] +=
                convert_to_bytes(granted_end.saturating_sub(segment.blocks.start));
        });
    }

    /// Refunds the remaining space of a deleted relation.
    pub fn close_account(&mut self, node: &Node, relation: RelationId) {
        let account = self
            .accounts
            .remove(&relation)
            .expect("a relation is deleted once");
        // A paced deletion can outlast the age at which the kernel flushes the remaining files.
        self.last_writeback_times.remove(&relation);
        self.allocating_relations.remove(&relation);
        self.transient_relations.remove(&relation);
        let no_usage = Usage::new(node.segments.directories.len());
        self.usage = (self.usage).replace_part(&account.get_usage(node), &no_usage);
        self.pending_deletion_count -= 1;
        self.publish_gauges(node);
    }

    fn publish_gauges(&self, node: &Node) {
        node.statistics.set_gauge(
            Statistic::StagingReservedBytes,
            self.usage.get_charged_bytes(),
        );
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
