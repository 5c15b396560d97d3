//! A process's part in pacing: a query reports its latency, and a builder waits (R6).

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use pagestage_proto::{PAGE_SIZE, RelationId};
use parking_lot::Mutex;

use super::{Attachment, StorageManager};
use crate::pacing::RequestTimer;
use crate::statistics::Statistic;

/// Pages that a builder processes between two waits.
const BATCH_PAGES: usize = 32;

/// Each added page lets this many processed pages wait for the node's rate in full.
const FULLY_PACED_PAGES_PER_ADDED_PAGE: usize = 3;

/// For further pages, a builder waits at most this multiple of the time that its last batch took. A
/// rate in bytes would otherwise stop a builder that reads each page hundreds of times.
const MAX_WAIT_TO_RUN_RATIO: u32 = 7;

/// Limit of one wait, which no interrupt ends. It outlasts the pause in which baselines are measured.
/// Each process does one batch in this time, whatever the node's rate.
const MAX_WAIT: Duration = Duration::from_millis(400);

/// What an attachment has done since its last wait.
pub(super) struct BuilderBatch {
    page_count: AtomicUsize,
    fully_paced_page_count: AtomicUsize,
    start_time: Mutex<Instant>,
}

impl Default for BuilderBatch {
    fn default() -> Self {
        Self {
            page_count: AtomicUsize::new(0),
            fully_paced_page_count: AtomicUsize::new(0),
            start_time: Mutex::new(Instant::now()),
        }
    }
}

impl BuilderBatch {
    /// Returns the longest wait after processing `page_count` pages took `run_time`.
    fn take_max_wait(&self, page_count: usize, run_time: Duration) -> Duration {
        let remaining_count = self.fully_paced_page_count.load(Relaxed);
        (self.fully_paced_page_count).store(remaining_count.saturating_sub(page_count), Relaxed);
        if remaining_count >= page_count {
            MAX_WAIT
        } else {
            (run_time * MAX_WAIT_TO_RUN_RATIO).min(MAX_WAIT)
        }
    }

    pub(super) fn clear_added_pages(&self) {
        self.fully_paced_page_count.store(0, Relaxed);
    }

    #[inline]
    pub(super) fn record_added_pages(&self, page_count: usize) {
        let total_count = self.fully_paced_page_count.load(Relaxed)
            + page_count * FULLY_PACED_PAGES_PER_ADDED_PAGE;
        self.fully_paced_page_count.store(total_count, Relaxed);
    }
}

impl StorageManager {
    /// Returns whether this process builds `relation` while the node serves queries. A host should
    /// then write back the relation's dirty pages itself, before queries have to evict them.
    pub fn is_building_beside_queries(&self, relation: RelationId) -> bool {
        self.inner.node.pacing.builders.get_rate().is_some()
            && self.inner.joined_builds.lock().contains(&relation)
    }
}

impl Attachment {
    /// Starts to time a foreground request, unless this process takes part in a build.
    pub(super) fn begin_request(&self) -> Option<RequestTimer<'_>> {
        (self.joined_builds.lock().is_empty()).then(|| self.node.pacing.begin_request())
    }

    /// Counts pages that were added to or read from `relation`. If this process builds it, the call
    /// may wait, so the caller must hold no fence. A write never waits: it may be an eviction, during
    /// which the host locks buffers of other relations.
    #[inline]
    pub(super) fn pace_builder(&self, relation: RelationId, page_count: usize) {
        // Threads that share an attachment may lose counts, which is cheaper than an atomic addition.
        let batch_pages = self.builder_batch.page_count.load(Relaxed) + page_count;
        self.builder_batch
            .page_count
            .store(batch_pages % BATCH_PAGES, Relaxed);
        if batch_pages >= BATCH_PAGES && self.joined_builds.lock().contains(&relation) {
            self.wait_for_builder_rate(batch_pages - batch_pages % BATCH_PAGES);
        }
    }

    fn wait_for_builder_rate(&self, page_count: usize) {
        let mut start_time = self.builder_batch.start_time.lock();
        let mut now = Instant::now();
        let deadline = now
            + self
                .builder_batch
                .take_max_wait(page_count, now - *start_time);
        while let Err(delay) = self
            .node
            .pacing
            .try_admit_builder((page_count * PAGE_SIZE) as u64)
            && now < deadline
        {
            thread::sleep(delay.min(deadline - now));
            let wait_time = now.elapsed();
            self.add_statistic(Statistic::BuilderWaitMicros, wait_time.as_micros() as usize);
            now += wait_time;
        }
        *start_time = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_builder_that_rereads_its_pages_has_a_bounded_share_of_waiting() {
        let (batch, run_time) = (BuilderBatch::default(), Duration::from_micros(100));
        batch.record_added_pages(BATCH_PAGES);
        let waits = [(); 4].map(|()| batch.take_max_wait(BATCH_PAGES, run_time));
        assert_eq!(waits, [MAX_WAIT, MAX_WAIT, MAX_WAIT, 7 * run_time]);
    }
}
