//! Admission control of bulk traffic (R6).
//!
//! One [`RateController`] per kind of foreground request finds the bulk rate that keeps its p99
//! in bounds. The [`CreditScheduler`] shares the lower rate between builds, and disk writes are
//! spread evenly at that rate.

mod controller;
mod credits;
mod histogram;

use std::io;
use std::thread;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use pagestage_proto::extent_format::EXTENT_ALIGNMENT;
use parking_lot::Mutex;

use super::BulkConfig;
use super::metrics::BulkMetrics;
use controller::{BulkLoad, RateController};
pub(super) use credits::{Claim, Claimant, Credit, CreditScheduler};
use histogram::AtomicHistogram;

/// Time between two calls of [`Admission::update_rate`].
pub(super) const TICK_INTERVAL: Duration = Duration::from_millis(25);

/// Weight of one tick in the moving average of the granted rate.
const THROUGHPUT_SMOOTHING: f64 = 0.1;

/// A paced disk write carries this much time's worth of the rate, within the bounds below.
const WRITE_CHUNK_SECONDS: f64 = 0.002;
const MIN_WRITE_CHUNK_BYTES: usize = 128 << 10;
const MAX_WRITE_CHUNK_BYTES: usize = 1 << 20;

/// Paced writes run this much faster than credits are granted, so that they do not queue.
const WRITE_RATE_HEADROOM: f64 = 1.25;

/// Paced writes that the disk has at once. A foreground fsync waits behind all of them.
const MAX_CONCURRENT_WRITES: usize = 2;

/// An extent that has waited this long is written without pauses. That bounds the time to its
/// acknowledgement when the rate falls after its credit was granted.
const MAX_WRITE_DELAY: Duration = Duration::from_secs(1);

/// A class of foreground requests whose latencies are comparable.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ForegroundKind {
    Read,
    Append,
}

const KIND_COUNT: usize = 2;

struct ControlState {
    controllers: [RateController; KIND_COUNT],
    granted_bytes_per_second: f64,
}

pub(super) struct Admission {
    pub credits: CreditScheduler,
    is_adaptive: bool,
    max_rate: Option<f64>,
    latencies: [AtomicHistogram; KIND_COUNT],
    control: Mutex<ControlState>,
    /// When the next chunk of any extent may be written.
    next_write_time: Mutex<Instant>,
    /// A semaphore: each paced write in progress has one message in the channel.
    write_slots: (Sender<()>, Receiver<()>),
    metrics: BulkMetrics,
}

impl Admission {
    pub fn new(config: &BulkConfig, metrics: BulkMetrics) -> Self {
        let max_rate = config.max_rate.map(|rate| rate.0 as f64);
        Self {
            credits: CreditScheduler::new(config, max_rate),
            is_adaptive: config.adaptive_rate,
            max_rate,
            latencies: Default::default(),
            control: Mutex::new(ControlState {
                controllers: std::array::from_fn(|_| RateController::new(config)),
                granted_bytes_per_second: 0.0,
            }),
            next_write_time: Mutex::new(Instant::now()),
            write_slots: crossbeam_channel::bounded(MAX_CONCURRENT_WRITES),
            metrics,
        }
    }

    pub fn record_latency(&self, kind: ForegroundKind, latency: Duration) {
        self.latencies[kind as usize].record(latency);
    }

    /// Feeds the latencies of the last tick to the controllers, and applies their rate.
    pub fn update_rate(&self) {
        let usage = self.credits.take_usage();
        let mut control = self.control.lock();
        let tick_rate = usage.granted_bytes as f64 / TICK_INTERVAL.as_secs_f64();
        control.granted_bytes_per_second +=
            THROUGHPUT_SMOOTHING * (tick_rate - control.granted_bytes_per_second);
        let load = BulkLoad {
            is_active: usage.is_active,
            bytes_per_second: control.granted_bytes_per_second,
        };
        let rate = (control.controllers.iter_mut().zip(&self.latencies))
            .filter_map(|(controller, latencies)| controller.advance(&latencies.take(), load))
            .filter(|_| self.is_adaptive)
            .chain(self.max_rate)
            .reduce(f64::min);
        self.credits.set_rate(rate);
        (self.metrics.credit_rate_bytes).set(rate.unwrap_or(0.0) as i64);
        self.metrics.granted_bytes.inc_by(usage.granted_bytes);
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
                let seconds = chunk_bytes as f64 / (rate * WRITE_RATE_HEADROOM);
                let write_time =
                    self.reserve_write_time(Duration::from_secs_f64(seconds), deadline);
                thread::sleep(write_time - Instant::now());
                self.write_slots.0.send(()).expect("self owns the receiver");
            }
            let result = write_chunk(&data[offset..][..chunk_bytes], offset as u64);
            if rate.is_some() {
                self.write_slots.1.recv().expect("self owns the sender");
            }
            result?;
            offset += chunk_bytes;
        }
        Ok(())
    }

    /// Returns the start of the next free interval of `duration`, or `deadline` if that is sooner.
    fn reserve_write_time(&self, duration: Duration, deadline: Instant) -> Instant {
        let mut next_write_time = self.next_write_time.lock();
        let start = Instant::now().max(*next_write_time);
        *next_write_time = start.max(deadline.min(start + duration));
        start.min(deadline)
    }
}
