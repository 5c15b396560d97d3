//! Bounds the time for which a commit waits behind bulk writes (W22). See journal/log-pipeline.md.
//!
//! The bound is on the age of the unacknowledged records, not on their size, so it suits any rate of
//! the store. Nothing here is needed for safety.

use std::collections::VecDeque;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use pagestage_client::get_boot_time;
use pagestage_proto::Lsn;
use pagestage_shmem::shared_struct;

use super::NodeLog;

/// A bulk writer waits for the records that are older than this multiple of the least latency of an
/// append, plus [`QUEUE_DELAY`].
const LATENCY_FACTOR: u32 = 2;
const QUEUE_DELAY: Duration = Duration::from_millis(4);

/// Bulk writes are paced for this long after a process has waited for the log.
const PACING_DURATION: Duration = Duration::from_secs(2);

/// After this long without an acknowledgement, only the log's capacity limits a bulk writer.
const STALL_TIMEOUT: Duration = Duration::from_millis(50);

/// The least latency is that of the last one to two of these intervals.
const LATENCY_INTERVAL: Duration = Duration::from_secs(10);

/// Bounds the marks of a process that calls [`WritePacer::wait_for_old_records`] in a tight loop.
const MARK_INTERVAL: Duration = Duration::from_micros(250);

shared_struct! {
    pub(super) struct PacingState {
        min_latency_micros: AtomicU64,
        /// The time since boot until which bulk writes are paced.
        end_time_millis: AtomicU64,
    }
}

impl PacingState {
    /// Records that a process waits for an acknowledgement.
    pub(super) fn record_wait(&self) {
        let end_time_millis = (get_boot_time() + PACING_DURATION).as_millis() as u64;
        (self.end_time_millis).fetch_max(end_time_millis, Relaxed);
    }

    /// Returns `None` unless a process has recently waited.
    fn get_max_record_age(&self) -> Option<Duration> {
        let min_latency = Duration::from_micros(self.min_latency_micros.load(Relaxed));
        (get_boot_time() < Duration::from_millis(self.end_time_millis.load(Relaxed)))
            .then(|| LATENCY_FACTOR * min_latency + QUEUE_DELAY)
    }
}

/// The log writer's measurement of the least time from a submission to its acknowledgement.
#[derive(Default)]
pub(super) struct LatencyTracker {
    /// The last LSN of each unacknowledged batch, and when it was submitted.
    batches: VecDeque<(Lsn, Instant)>,
    /// The start and the least latency of the previous interval and of the current one.
    intervals: VecDeque<(Instant, Duration)>,
}

impl LatencyTracker {
    pub(super) fn record_submission(&mut self, last_lsn: Lsn, now: Instant) {
        self.batches.push_back((last_lsn, now));
    }

    /// Updates the least latency in `state`.
    pub(super) fn record_acknowledgement(
        &mut self,
        state: &PacingState,
        durable_lsn: Lsn,
        now: Instant,
    ) {
        let pop_batch = || self.batches.pop_front_if(|(lsn, _)| *lsn <= durable_lsn);
        let Some((_, submission_time)) = std::iter::from_fn(pop_batch).last() else {
            return;
        };
        let latency = now - submission_time;
        match self.intervals.back_mut() {
            Some((start_time, min)) if now - *start_time < LATENCY_INTERVAL => {
                *min = latency.min(*min)
            }
            _ => self.intervals.push_back((now, latency)),
        }
        self.intervals
            .drain(..self.intervals.len().saturating_sub(2));
        let min_latency = (self.intervals.iter()).fold(latency, |min, (_, other)| min.min(*other));
        (state.min_latency_micros).store(min_latency.as_micros() as u64, Relaxed);
    }
}

/// One process's state for [`crate::StorageManager::pace_bulk_write`].
#[derive(Debug, Default)]
pub struct WritePacer {
    /// Earlier times, each with the last LSN of the log at that time.
    marks: VecDeque<(Instant, Lsn)>,
    /// The durable LSN during the last wait that ended without an acknowledgement.
    stalled_lsn: Option<Lsn>,
}

impl WritePacer {
    /// Records that the log ends at `last_lsn`, and returns its end at least `max_age` ago, once.
    fn take_due_lsn(&mut self, now: Instant, last_lsn: Lsn, max_age: Duration) -> Option<Lsn> {
        if (self.marks.back()).is_none_or(|(time, _)| now - *time >= MARK_INTERVAL) {
            self.marks.push_back((now, last_lsn));
        }
        let pop_mark = || self.marks.pop_front_if(|(time, _)| now - *time >= max_age);
        std::iter::from_fn(pop_mark).last().map(|(_, lsn)| lsn)
    }

    /// Waits for the records that an earlier call has seen and that are too old.
    pub(crate) fn wait_for_old_records(&mut self, log: &NodeLog) {
        let Some(max_age) = log.state.pacing.get_max_record_age() else {
            return self.marks.clear();
        };
        if let Some(lsn) = self.take_due_lsn(Instant::now(), log.get_last_lsn(), max_age) {
            self.wait_unless_stalled(log, lsn, STALL_TIMEOUT.max(max_age));
        }
    }

    /// The caller may hold locks, so it does not wait for a store that acknowledges nothing.
    fn wait_unless_stalled(&mut self, log: &NodeLog, lsn: Lsn, stall_timeout: Duration) {
        loop {
            let durable_lsn = log.get_durable_lsn();
            if durable_lsn >= lsn || self.stalled_lsn == Some(durable_lsn) {
                return;
            }
            (log.state.get_durability_event(lsn))
                .wait_until(stall_timeout, || log.get_durable_lsn() >= lsn);
            self.stalled_lsn = Some(durable_lsn);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::tests::{append_record, create_log, create_record};
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    #[test]
    fn a_writer_waits_only_for_records_that_are_older_than_the_limit() {
        let (mut pacer, start_time) = (WritePacer::default(), Instant::now());
        let due_lsns = [0, 1, 2, 3, 4, 100, 101].map(|millis| {
            let now = start_time + millis * MILLISECOND;
            pacer
                .take_due_lsn(now, Lsn(millis.into()), 3 * MILLISECOND)
                .map(|lsn| lsn.0)
        });
        assert_eq!(
            due_lsns,
            [None, None, None, Some(0), Some(1), Some(4), None]
        );
    }

    #[test]
    fn limit_follows_the_least_latency_of_two_intervals() {
        let (log, _process, _reader) = create_log();
        let (state, start_time) = (&log.state.pacing, Instant::now());
        assert_eq!(state.get_max_record_age(), None);
        state.end_time_millis.store(u64::MAX, Relaxed);
        let mut tracker = LatencyTracker::default();
        for (seconds, latency_millis, expected_millis) in [
            (0, 9, 9),
            (1, 2, 2),
            (2, 30, 2),
            (11, 7, 2),
            (22, 8, 7),
            (23, 1, 1),
        ] {
            let time = start_time + Duration::from_secs(seconds);
            tracker.record_submission(Lsn(seconds), time);
            tracker.record_acknowledgement(
                state,
                Lsn(seconds),
                time + latency_millis * MILLISECOND,
            );
            let expected = LATENCY_FACTOR * expected_millis * MILLISECOND + QUEUE_DELAY;
            assert_eq!(state.get_max_record_age(), Some(expected));
        }
    }

    #[test]
    fn only_a_wait_for_an_unacknowledged_record_starts_pacing() {
        let (log, process, _reader) = create_log();
        let get_end_time = || log.state.pacing.end_time_millis.load(Relaxed);
        let lsn = append_record(&log, &process, &create_record(1, 0));
        (log.wait_until_durable(log.get_durable_lsn(), Duration::ZERO)).unwrap();
        WritePacer::default().wait_unless_stalled(&log, lsn, MILLISECOND);
        assert_eq!(get_end_time(), 0);
        log.wait_until_durable(lsn, Duration::ZERO).unwrap_err();
        assert!(get_end_time() >= PACING_DURATION.as_millis() as u64);
    }

    #[test]
    fn an_outage_delays_a_writer_once_and_an_acknowledgement_resumes_pacing() {
        let (log, process, mut reader) = create_log();
        let lsns = [0, 1].map(|index| append_record(&log, &process, &create_record(1, index)));
        reader.read_batch().unwrap();
        let mut pacer = WritePacer::default();
        pacer.wait_unless_stalled(&log, lsns[1], MILLISECOND);
        pacer.wait_unless_stalled(&log, lsns[1], Duration::MAX);

        reader.acknowledge(lsns[0]);
        std::thread::scope(|scope| {
            scope.spawn(|| {
                // The delay only lets a wait that returns early fail the assertion.
                std::thread::sleep(50 * MILLISECOND);
                reader.acknowledge(lsns[1]);
            });
            pacer.wait_unless_stalled(&log, lsns[1], Duration::MAX);
            assert_eq!(log.get_durable_lsn(), lsns[1]);
        });
    }
}
