//! Admission control of bulk traffic (R6).
//!
//! One [`RateController`] per kind of foreground request finds the bulk rate that keeps its latency
//! in bounds. The [`CreditScheduler`] shares the lowest rate between builds, and disk writes are
//! spread evenly at that rate. The [`DiskLimitEstimator`] keeps it below the limit of a throttled disk.

mod credits;
mod disk_limit;

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use pagestage_client::rate_control::{
    CongestionEstimator, CongestionThresholds, LatencyAccumulator, LatencySamples, RateController,
    Tick, wait_while_congested,
};
use pagestage_proto::extent_format::EXTENT_ALIGNMENT;
use parking_lot::{FairMutex, Mutex};

use super::BulkConfig;
use super::metrics::BulkMetrics;
pub(super) use credits::{Claim, Claimant, Credit, CreditScheduler};
use disk_limit::DiskLimitEstimator;

/// A write of the log is one part of a commit, and may slow down by this multiple of what a whole
/// request may. It is the only latency that a follower without readers can observe.
const LOG_WRITE_ALLOWANCE_FACTOR: f64 = 3.0;

/// A paced disk write carries this much time's worth of the rate, within the bounds below.
const WRITE_CHUNK_SECONDS: f64 = 0.002;
const MIN_WRITE_CHUNK_BYTES: usize = 128 << 10;
const MAX_WRITE_CHUNK_BYTES: usize = 1 << 20;

/// Paced writes run this much faster than credits are granted, so that they do not queue.
const WRITE_RATE_HEADROOM: f64 = 1.25;

/// A waiting write reads the rate again after this long.
const RATE_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Later writes make up for a wake-up that is late by at most this much.
const MAX_WRITE_LAG: Duration = Duration::from_micros(500);

/// Paced writes that the disk has at once. A foreground fsync waits behind all of them.
const MAX_CONCURRENT_WRITES: usize = 2;

/// An extent that has waited this long is written as fast as the disk's limit allows. That bounds
/// the time to its acknowledgement when the rate falls after its credit was granted.
const MAX_WRITE_DELAY: Duration = Duration::from_secs(1);

/// A class of foreground requests whose latencies are comparable.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ForegroundKind {
    Read,
    Append,
}

pub(super) struct Admission {
    pub credits: CreditScheduler,
    min_rate: f64,
    max_rate: Option<f64>,
    disk_limit: Mutex<DiskLimitEstimator>,
    latencies: [LatencyAccumulator; 2],
    /// One for each [`ForegroundKind`], and one for writes of the log.
    controllers: Mutex<[RateController; 3]>,
    /// When the last chunk of any extent was due. The next writer holds the lock while it waits.
    last_write_time: FairMutex<Instant>,
    /// When the disk's limit permits the next chunk. It also applies after [`MAX_WRITE_DELAY`].
    next_disk_time: Mutex<Instant>,
    /// A semaphore: each paced write in progress has one message in the channel.
    write_slots: (Sender<()>, Receiver<()>),
    count_pending_log_writes: Box<dyn Fn() -> u32 + Send + Sync>,
    has_foreground_load: AtomicBool,
    congestion: Mutex<CongestionEstimator>,
    congestion_thresholds: CongestionThresholds,
    metrics: BulkMetrics,
}

impl Admission {
    pub fn new(
        config: &BulkConfig,
        metrics: BulkMetrics,
        count_pending_log_writes: impl Fn() -> u32 + Send + Sync + 'static,
    ) -> Self {
        let max_rate = config.max_rate.map(|rate| rate.0 as f64);
        let pacing = config.to_pacing_config();
        let log_pacing = pacing.scale_allowance(LOG_WRITE_ALLOWANCE_FACTOR);
        Self {
            credits: CreditScheduler::new(config, max_rate),
            min_rate: pacing.min_rate.0 as f64,
            max_rate,
            disk_limit: Mutex::default(),
            latencies: std::array::from_fn(|_| LatencySamples::create_accumulator()),
            controllers: Mutex::new([
                RateController::new("reads", pacing),
                RateController::new("appends", pacing),
                RateController::new("log writes", log_pacing),
            ]),
            last_write_time: FairMutex::new(Instant::now()),
            next_disk_time: Mutex::new(Instant::now()),
            write_slots: crossbeam_channel::bounded(MAX_CONCURRENT_WRITES),
            count_pending_log_writes: Box::new(count_pending_log_writes),
            has_foreground_load: AtomicBool::new(false),
            congestion: Mutex::default(),
            congestion_thresholds: CongestionThresholds::default(),
            metrics,
        }
    }

    pub fn record_latency(&self, kind: ForegroundKind, latency: Duration) {
        LatencySamples::record(&self.latencies[kind as usize], latency);
    }

    pub fn has_foreground_load(&self) -> bool {
        self.has_foreground_load.load(Relaxed)
    }

    /// Feeds the latencies of `tick`, which has just ended, to the controllers, and applies their rate.
    pub fn update_rate(&self, tick: Tick, log_writes: LatencySamples) {
        let usage = self.credits.take_usage();
        let [reads, appends] = self.latencies.each_ref().map(LatencySamples::take);
        let rate = (self
            .controllers
            .lock()
            .iter_mut()
            .zip([reads, appends, log_writes]))
        .filter_map(|(controller, samples)| controller.advance(tick, &samples, usage))
        .reduce(f64::min);
        self.has_foreground_load.store(rate.is_some(), Relaxed);
        if usage.is_active && rate.is_some() {
            self.disk_limit.lock().raise_ceiling(Tick::INTERVAL);
        }
        let write_count = rate.map(|_| (self.count_pending_log_writes)());
        self.congestion
            .lock()
            .advance(write_count, &self.congestion_thresholds);
        // Without foreground requests, a stall of the disk delays nothing but bulk work.
        let ceiling = rate.and(self.get_disk_ceiling());
        let rate = [rate, ceiling, self.max_rate]
            .into_iter()
            .flatten()
            .reduce(f64::min);
        self.credits.set_rate(rate);
        (self.metrics.credit_rate_bytes).set(rate.unwrap_or(0.0) as i64);
        self.metrics.granted_bytes.inc_by(usage.byte_count);
    }

    /// Calls `write_chunk` with consecutive aligned chunks of `data` and their offsets, evenly
    /// spaced at the current rate. Without a rate, `data` is one chunk.
    pub fn write_paced(
        &self,
        data: &[u8],
        mut write_chunk: impl FnMut(&[u8], u64) -> io::Result<()>,
    ) -> io::Result<()> {
        let deadline = Instant::now() + MAX_WRITE_DELAY;
        let mut offset = 0;
        while offset < data.len() {
            let mut chunk_bytes = data.len() - offset;
            let rate = self.credits.get_rate();
            if let Some(rate) = rate {
                chunk_bytes = ((rate * WRITE_CHUNK_SECONDS) as usize)
                    .clamp(MIN_WRITE_CHUNK_BYTES, MAX_WRITE_CHUNK_BYTES)
                    .next_multiple_of(EXTENT_ALIGNMENT)
                    .min(chunk_bytes);
                self.wait_for_write_turn(chunk_bytes, deadline);
                self.write_slots.0.send(()).expect("self owns the receiver");
                wait_while_congested(
                    &self.congestion_thresholds,
                    Some(deadline),
                    &self.count_pending_log_writes,
                );
                self.wait_for_disk_limit(chunk_bytes);
            }
            let start = Instant::now();
            let result = write_chunk(&data[offset..][..chunk_bytes], offset as u64);
            if let Some(rate) = rate {
                (self.disk_limit.lock()).record_write(start..Instant::now(), chunk_bytes, rate);
                self.write_slots.1.recv().expect("self owns the sender");
            }
            result?;
            offset += chunk_bytes;
        }
        Ok(())
    }

    fn get_disk_ceiling(&self) -> Option<f64> {
        Some(self.disk_limit.lock().get_ceiling()?.max(self.min_rate))
    }

    fn wait_for_disk_limit(&self, byte_count: usize) {
        let Some(ceiling) = self.get_disk_ceiling() else {
            return;
        };
        let seconds = byte_count as f64 / (ceiling * WRITE_RATE_HEADROOM);
        let mut next_disk_time = self.next_disk_time.lock();
        let start = Instant::now().max(*next_disk_time);
        *next_disk_time = start + Duration::from_secs_f64(seconds);
        drop(next_disk_time);
        thread::sleep(start - Instant::now());
    }

    /// Waits until the current rate permits `byte_count` more bytes, or until `deadline`.
    fn wait_for_write_turn(&self, byte_count: usize, deadline: Instant) {
        let Some(mut last_write_time) = self.last_write_time.try_lock_until(deadline) else {
            return;
        };
        while let Some(rate) = self.credits.get_rate() {
            let seconds = byte_count as f64 / (rate * WRITE_RATE_HEADROOM);
            let due_time = deadline.min(*last_write_time + Duration::from_secs_f64(seconds));
            let now = Instant::now();
            if due_time <= now {
                *last_write_time = due_time.max(now - MAX_WRITE_LAG);
                return;
            }
            thread::sleep(RATE_POLL_INTERVAL.min(due_time - now));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn disk_limit_caps_credits_only_under_foreground_load() {
        let admission = Admission::new(&BulkConfig::default(), BulkMetrics::default(), || 0);
        let (start, stall) = (Instant::now(), Duration::from_millis(100));
        for span in [start..start + stall, start + stall..start + 2 * stall] {
            (admission.disk_limit.lock()).record_write(span, 4_000_000, 100e6);
        }
        let (tick, _) = Tick::get_current();
        admission.update_rate(tick, LatencySamples::default());
        assert_eq!(admission.credits.get_rate(), None);

        // Ten ticks outlast a pause.
        let ticks = std::iter::successors(Some(tick), |tick| Some(tick.get_next()));
        let rates = ticks.take(10).filter_map(|tick| {
            (0..100).for_each(|_| admission.record_latency(ForegroundKind::Append, stall));
            admission.update_rate(tick, LatencySamples::default());
            admission.credits.get_rate()
        });
        assert_eq!(rates.reduce(f64::max).map(f64::round), Some(28e6));
    }

    #[test]
    fn paced_write_waits_while_more_log_writes_than_usual_are_pending() {
        let (sender, pending_counts) = crossbeam_channel::unbounded();
        let count_pending = move || pending_counts.try_recv().unwrap_or(1);
        let admission = Admission::new(
            &BulkConfig::default(),
            BulkMetrics::default(),
            count_pending,
        );
        (0..100).for_each(|_| {
            admission.record_latency(ForegroundKind::Append, Duration::from_millis(1))
        });
        admission.update_rate(Tick::get_current().0, LatencySamples::default());
        sender.send(9).unwrap();
        let start_time = Instant::now();
        let check_wait = |_: &[u8], _| {
            assert!(sender.is_empty() && start_time.elapsed() >= Duration::from_millis(1));
            Ok(())
        };
        admission.write_paced(&[0], check_wait).unwrap();
        assert!(sender.is_empty());
    }

    #[test]
    fn waiting_write_follows_a_rate_that_rises() {
        let admission = Admission::new(&BulkConfig::default(), BulkMetrics::default(), || 0);
        let deadline = Instant::now() + Duration::from_secs(60);
        admission.credits.set_rate(Some(1.0));
        thread::scope(|scope| {
            scope.spawn(|| admission.wait_for_write_turn(MIN_WRITE_CHUNK_BYTES, deadline));
            while !admission.last_write_time.is_locked() && Instant::now() < deadline {
                thread::yield_now();
            }
            admission.credits.set_rate(Some(1e9));
        });
        assert!(Instant::now() < deadline);
    }
}
