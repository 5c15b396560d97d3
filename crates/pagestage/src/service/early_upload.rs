//! Chooses the extents of the main fork that overlapped mode uploads before `finish` (F7).
//!
//! These are only choices of timing: the dirty marks decide what the store still lacks.

use std::ops::Range;
use std::time::{Duration, Instant};

use crate::staging::page_table::{PageTable, RangeSummary};

/// An extent tolerates one unwritten or rewritten page in this many. The log overrides those later.
const PAGES_PER_OUTLIER: u32 = 64;
/// The share of the fork's size that early uploads are expected to waste at most.
const MAX_WASTED_FRACTION: f64 = 0.2;

/// What the publisher has observed of one whole extent.
struct ExtentState {
    /// `None` forces the next observation to read the pages' hashes.
    write_count: Option<u32>,
    summary: RangeSummary,
    /// From the first to the last change since the extent was last uploaded.
    changes: Option<Range<Instant>>,
    is_uploaded: bool,
}

/// Tracks which extents have stopped changing, and what uploads have been wasted.
pub(super) struct UploadPlanner {
    extent_page_count: u32,
    min_quiet_time: Duration,
    extents: Vec<ExtentState>,
    uploaded_pages: u64,
    /// The uploaded pages whose extent has been replaced or truncated.
    discarded_pages: u64,
}

impl UploadPlanner {
    pub fn new(extent_page_count: u32, min_quiet_time: Duration) -> Self {
        Self {
            extent_page_count,
            min_quiet_time,
            extents: Vec::new(),
            uploaded_pages: 0,
            discarded_pages: 0,
        }
    }

    /// Returns the end of the last whole extent that has been observed.
    pub fn get_block_count(&self) -> u32 {
        self.extents.len() as u32 * self.extent_page_count
    }

    /// Forgets the extents that a truncation to `block_count` has changed.
    pub fn truncate(&mut self, block_count: u32) {
        let kept_count = (self.extents.len()).min((block_count / self.extent_page_count) as usize);
        let removed = self.extents.drain(kept_count..);
        let uploaded_count = removed.filter(|extent| extent.is_uploaded).count();
        self.discarded_pages += uploaded_count as u64 * u64::from(self.extent_page_count);
    }

    /// Records the changes in the first `block_count` blocks of `table`.
    pub fn observe_changes(&mut self, table: PageTable<'_>, block_count: u32, now: Instant) {
        let extent_count = (block_count / self.extent_page_count) as usize;
        self.extents.resize_with(extent_count, || ExtentState {
            write_count: None,
            summary: RangeSummary::default(),
            changes: None,
            is_uploaded: false,
        });
        for index in 0..extent_count {
            let blocks = self.get_blocks(index);
            let extent = &mut self.extents[index];
            let write_count = Some(table.count_writes(blocks.clone()));
            if std::mem::replace(&mut extent.write_count, write_count) == write_count {
                continue;
            }
            let summary = table.summarize_range(blocks);
            if std::mem::replace(&mut extent.summary, summary).hash_sum != summary.hash_sum {
                extent.changes.get_or_insert(now..now).end = now;
            }
        }
    }

    /// Returns at most `max_count` extents to upload now, and counts them as uploaded.
    pub fn take_quiet_extents(&mut self, now: Instant, max_count: usize) -> Vec<Range<u32>> {
        let is_ready = |index: &usize| {
            let extent = &self.extents[*index];
            // An extent that has changed for long will probably change again after a short pause.
            let is_quiet = extent.changes.as_ref().is_some_and(|changes| {
                now - changes.end >= self.min_quiet_time.max(changes.end - changes.start)
            });
            is_quiet
                && !self.is_current(extent)
                && extent.summary.zero_count <= self.get_outlier_limit()
        };
        let indexes = (0..self.extents.len()).filter(is_ready);
        let indexes = Vec::from_iter(indexes.take(max_count.min(self.count_affordable_extents())));
        for &index in &indexes {
            let extent = &mut self.extents[index];
            self.uploaded_pages += u64::from(self.extent_page_count);
            if std::mem::replace(&mut extent.is_uploaded, true) {
                self.discarded_pages += u64::from(self.extent_page_count);
            }
            (extent.write_count, extent.changes) = (None, None);
            extent.summary.dirty_count = 0;
        }
        Vec::from_iter(indexes.into_iter().map(|index| self.get_blocks(index)))
    }

    /// Records that the upload of the extent of `blocks` may not have completed.
    pub fn mark_failed(&mut self, blocks: &Range<u32>) {
        self.extents[(blocks.start / self.extent_page_count) as usize].is_uploaded = false;
        self.discarded_pages += u64::from(self.extent_page_count);
    }

    /// Returns the ranges of the first `block_count` blocks that `finish` must upload.
    pub fn list_remaining_ranges(&self, block_count: u32) -> Vec<Range<u32>> {
        (0..self.extents.len())
            .filter(|&index| !self.is_current(&self.extents[index]))
            .map(|index| self.get_blocks(index))
            .chain(std::iter::once(self.get_block_count()..block_count))
            .filter(|blocks| !blocks.is_empty())
            .collect()
    }

    /// Assumes that the uploads that are still current, and the next ones, will be wasted in the
    /// same proportion as all uploads so far.
    fn count_affordable_extents(&self) -> usize {
        let count_wasted_pages = |extent: &ExtentState| match self.is_current(extent) {
            true => extent.summary.dirty_count,
            false => self.extent_page_count,
        };
        let uploaded_extents = self.extents.iter().filter(|extent| extent.is_uploaded);
        let wasted_pages =
            self.discarded_pages + u64::from(uploaded_extents.map(count_wasted_pages).sum::<u32>());
        if wasted_pages == 0 {
            return usize::MAX;
        }
        let wasted_fraction = wasted_pages as f64 / self.uploaded_pages as f64;
        let budget_pages =
            MAX_WASTED_FRACTION * f64::from(self.get_block_count()) - wasted_pages as f64;
        let page_count =
            budget_pages / wasted_fraction - (self.uploaded_pages - wasted_pages) as f64;
        (page_count / f64::from(self.extent_page_count)) as usize
    }

    fn is_current(&self, extent: &ExtentState) -> bool {
        extent.is_uploaded && extent.summary.dirty_count <= self.get_outlier_limit()
    }

    fn get_outlier_limit(&self) -> u32 {
        self.extent_page_count.div_ceil(PAGES_PER_OUTLIER)
    }

    fn get_blocks(&self, index: usize) -> Range<u32> {
        let first_block = index as u32 * self.extent_page_count;
        first_block..first_block + self.extent_page_count
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

    use pagestage_shmem::{Layout, Region};
    use rand::rngs::Xoshiro256PlusPlus;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::staging::page_table::{TreeNode, count_tree_nodes};

    const EXTENT_PAGES: u32 = 512;
    const BLOCK_COUNT: u32 = 200 * EXTENT_PAGES;
    const STEP_PAGES: u32 = 64;

    /// Appends [`STEP_PAGES`] per 10 ms, after which it rewrites the blocks that `list_rewrites`
    /// returns for the size. Returns the pages sent before `finish`, and those sent by it.
    fn simulate_build(mut list_rewrites: impl FnMut(u32) -> Vec<u32>) -> (u32, u32) {
        let mut layout = Layout::new();
        let placement = layout.add_slice::<TreeNode>(count_tree_nodes(BLOCK_COUNT));
        let (region, _) = Region::create_memfd("page-table", layout.size()).unwrap();
        let table = PageTable {
            nodes: &region.view(placement),
            root: &AtomicU32::new(0),
        };
        let mut node_indexes = 0..;
        table.grow(0..BLOCK_COUNT, || node_indexes.next().unwrap());
        let mut planner = UploadPlanner::new(EXTENT_PAGES, Duration::from_millis(100));
        let mut now = Instant::now();
        let send_ranges = |ranges: Vec<Range<u32>>| {
            let blocks = ranges.into_iter().flatten();
            blocks.map(|block| table.clear_dirty(block)).count() as u32
        };
        let mut early_count = 0;
        for size in (STEP_PAGES..=BLOCK_COUNT).step_by(STEP_PAGES as usize) {
            for block in (size - STEP_PAGES..size).chain(list_rewrites(size)) {
                table.get_write_count(block).fetch_add(1, SeqCst);
                table.get_word(block).fetch_add(1, SeqCst);
                table.mark_dirty(block);
            }
            now += Duration::from_millis(10);
            planner.observe_changes(table, size, now);
            early_count += send_ranges(planner.take_quiet_extents(now, 64));
        }
        let final_count = send_ranges(planner.list_remaining_ranges(BLOCK_COUNT));
        (
            early_count,
            final_count + table.list_dirty_blocks().len() as u32,
        )
    }

    #[test]
    fn appending_build_leaves_only_its_last_extents() {
        let (early_count, final_count) = simulate_build(|_| Vec::new());
        assert_eq!(early_count + final_count, BLOCK_COUNT);
        assert!(final_count <= 2 * EXTENT_PAGES, "{final_count}");
    }

    #[test]
    fn late_inner_pages_do_not_repeat_their_extents() {
        let (early_count, final_count) = simulate_build(|size| match size % 256 {
            0 => Vec::from_iter(size.checked_sub(4096)),
            _ => Vec::new(),
        });
        assert!(early_count <= BLOCK_COUNT, "{early_count}");
        assert!(final_count <= 3 * EXTENT_PAGES, "{final_count}");
    }

    #[test]
    fn rewrites_during_the_build_stay_within_the_budget() {
        let assert_within_budget = |name: String, (early_count, final_count)| {
            let ratio = f64::from(early_count + final_count) / f64::from(BLOCK_COUNT);
            assert!(ratio <= 1.25, "{name}: {ratio}");
        };
        for rewrite_count in [1, 2, 4, 16, 64, 1024] {
            let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
            let counts = simulate_build(|size| {
                Vec::from_iter((0..rewrite_count).map(|_| rng.random_range(0..size)))
            });
            assert_within_budget(format!("{rewrite_count} random rewrites"), counts);
        }
        for lag in [2048, 8192] {
            let counts = simulate_build(|size| {
                Vec::from_iter((size - STEP_PAGES..size).filter_map(|block| block.checked_sub(lag)))
            });
            assert_within_budget(format!("a second pass {lag} blocks behind"), counts);
        }
    }
}
