//! The scheduler of one node.

use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use parking_lot::Mutex;

use crate::controller::Controller;
use crate::disk_limit::DiskLimit;
use crate::latency::LatencySamples;
use crate::queue::{Claim, FairQueue, Rates};
use crate::{Credit, LatencyHistograms, PacingConfig, SlotLimits, Work, yield_cpu_if_due};

/// Time between two calls of [`Scheduler::advance`].
pub const TICK_INTERVAL: Duration = Duration::from_millis(25);

/// Most bytes that a request finds ahead of it per transfer, on a link or a disk.
pub const CHUNK_BYTES: usize = 256 << 10;

/// Multiple of the rate at which one extent is sent. A few slow transfers overlap to a steady stream,
/// where one fast transfer would fill the link's queue.
const SEND_RATE_FACTOR: f64 = 0.4;

/// The same for a write to the disk, whose queue [`MAX_CONCURRENT_WRITES`] bounds.
const WRITE_RATE_FACTOR: f64 = 2.0;

/// Bounds the duration of a transfer if the rate falls after its grant.
const MAX_CHUNK_INTERVAL: Duration = Duration::from_millis(10);

/// Chunks that the disk has at once. A foreground fsync waits behind all of them.
const MAX_CONCURRENT_WRITES: usize = 2;

/// Admits the background work of a node.
#[derive(Debug)]
pub struct Scheduler {
    control: Mutex<(PacingConfig, Controller)>,
    disk_limit: Mutex<DiskLimit>,
    queue: FairQueue,
    /// A semaphore: each write in progress has one message in the channel.
    write_slots: (Sender<()>, Receiver<()>),
}

impl Default for Scheduler {
    fn default() -> Self {
        Self::new(PacingConfig::default())
    }
}

impl Scheduler {
    /// Returns a scheduler that has seen no foreground requests yet.
    pub fn new(config: PacingConfig) -> Self {
        let scheduler = Self {
            control: Mutex::new((config, Controller::default())),
            disk_limit: Mutex::default(),
            queue: FairQueue::default(),
            write_slots: crossbeam_channel::bounded(MAX_CONCURRENT_WRITES),
        };
        scheduler.queue.set_rates(compute_rates(&config, None));
        scheduler
    }

    /// Replaces the settings with validated ones. They apply from the next tick.
    pub fn set_config(&self, config: PacingConfig) {
        self.control.lock().0 = config;
    }

    /// Tells whether work that is not scheduled, such as a builder, raises the node's latency. The
    /// baseline and the rate from before such a period apply again after it.
    pub fn set_disturbed(&self, is_disturbed: bool) {
        self.control.lock().1.set_disturbed(is_disturbed);
    }

    /// Empties `histograms` and adapts the rate. The node calls it every [`TICK_INTERVAL`]. Returns
    /// the cost in bytes of the work that was admitted since the last call.
    pub fn advance(&self, histograms: &LatencyHistograms) -> u64 {
        let usage = self.queue.take_usage();
        let (config, controller) = &mut *self.control.lock();
        let take_samples = |kind| LatencySamples::take(histograms, kind);
        let adaptive_rate =
            (controller.advance(config, take_samples, usage)).filter(|_| config.adaptive_rate);
        let ceiling = self.disk_limit.lock().advance(usage.is_active);
        let ceiling = ceiling.map_or(f64::MAX, |rate| rate.max(config.min_rate.0 as f64));
        let adaptive_rate = adaptive_rate.map(|rate| rate.min(ceiling));
        self.queue.set_rates(compute_rates(config, adaptive_rate));
        usage.cost_bytes
    }

    /// Returns the rate in bytes per second, or `None` while it is unlimited.
    pub fn get_rate(&self) -> Option<f64> {
        self.queue.get_rates().total
    }

    /// Returns whether the rate currently follows the latency of foreground requests.
    pub fn has_foreground_load(&self) -> bool {
        self.queue.get_rates().deferrable.is_some()
    }

    /// Waits up to `timeout` for the credit for one step of `work`. A step has at most a few MiB.
    pub fn acquire(&self, work: Work, byte_count: u64, timeout: Duration) -> Option<Credit<'_>> {
        self.acquire_with_options(work, byte_count, timeout, 1, None)
    }

    /// Like [`Self::acquire`]. `priority` multiplies the share of `work`, and 0 counts as 1. With
    /// `slot_limits`, the credit also takes a slot until it is dropped.
    pub fn acquire_with_options(
        &self,
        work: Work,
        byte_count: u64,
        timeout: Duration,
        priority: u8,
        slot_limits: Option<SlotLimits>,
    ) -> Option<Credit<'_>> {
        let claim = Claim {
            work,
            byte_count,
            priority,
            slot_limits,
        };
        self.queue.acquire(claim, timeout)
    }

    /// Calls `send_chunk` with consecutive chunks of `data`, for which the caller has credit. While
    /// this node or the receiver has a rate they are spaced, so that no burst queues ahead of a request.
    pub fn send_in_chunks<E>(
        &self,
        data: &[u8],
        receiver_rate: Option<u64>,
        send_chunk: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let rates = [
            self.get_rate(),
            receiver_rate.map(|rate| rate.max(1) as f64),
        ];
        let rate = rates.into_iter().flatten().reduce(f64::min);
        space_chunks(data, rate.map(|rate| SEND_RATE_FACTOR * rate), send_chunk)
    }

    /// Like [`Self::send_in_chunks`] for a disk. `write_chunk` gets each chunk's offset in `data`, and
    /// returns when the disk has the chunk. Without a rate, `data` is one chunk.
    pub fn write_in_chunks<E>(
        &self,
        data: &[u8],
        mut write_chunk: impl FnMut(&[u8], u64) -> Result<(), E>,
    ) -> Result<(), E> {
        let Some(rate) = self.get_rate() else {
            return write_chunk(data, 0);
        };
        let mut offset = 0;
        space_chunks(data, Some(WRITE_RATE_FACTOR * rate), |chunk| {
            self.write_slots.0.send(()).expect("self owns the receiver");
            let start_time = Instant::now();
            let result = write_chunk(chunk, offset);
            (self.disk_limit.lock()).record_write(start_time..Instant::now(), chunk.len(), rate);
            self.write_slots.1.recv().expect("self owns the sender");
            offset += chunk.len() as u64;
            result
        })
    }
}

fn space_chunks<E>(
    data: &[u8],
    rate: Option<f64>,
    mut transfer_chunk: impl FnMut(&[u8]) -> Result<(), E>,
) -> Result<(), E> {
    let seconds = rate.map_or(0.0, |rate| CHUNK_BYTES as f64 / rate);
    let interval = Duration::from_secs_f64(seconds).min(MAX_CHUNK_INTERVAL);
    let mut due_time = Instant::now();
    data.chunks(CHUNK_BYTES).try_for_each(|chunk| {
        std::thread::sleep(due_time - Instant::now());
        yield_cpu_if_due();
        due_time = Instant::now() + interval;
        transfer_chunk(chunk)
    })
}

fn compute_rates(config: &PacingConfig, adaptive_rate: Option<f64>) -> Rates {
    let (min_rate, max_rate) = (config.min_rate.0 as f64, config.max_rate);
    let limits = [adaptive_rate, max_rate.map(|rate| rate.0 as f64)];
    Rates {
        total: limits.into_iter().flatten().reduce(f64::min),
        deferrable: adaptive_rate.and(Some(min_rate)),
        scrub: Some(min_rate),
    }
}

#[cfg(test)]
mod tests {
    use bytesize::ByteSize;

    use super::*;
    use crate::{RequestKind, create_histograms, record_latency};

    #[test]
    fn new_settings_apply_at_the_next_tick() {
        let (scheduler, histograms) = (Scheduler::default(), create_histograms());
        let advance_with = |adaptive_rate, max_rate| {
            scheduler.set_config(PacingConfig {
                adaptive_rate,
                max_rate,
                ..PacingConfig::default()
            });
            let latency = Duration::from_millis(1);
            (0..100).for_each(|_| record_latency(&histograms, RequestKind::PageRead, latency));
            scheduler.advance(&histograms);
            (scheduler.get_rate(), scheduler.has_foreground_load())
        };
        assert_eq!(advance_with(false, None), (None, false));
        assert_eq!(advance_with(false, Some(ByteSize(5))), (Some(5.0), false));
        assert_eq!(advance_with(true, Some(ByteSize(5))), (Some(5.0), true));
    }

    #[test]
    fn write_is_split_only_while_there_is_a_rate() {
        let list_chunks = |max_rate| {
            let scheduler = Scheduler::new(PacingConfig {
                max_rate,
                ..PacingConfig::default()
            });
            let mut chunks = Vec::new();
            let result = scheduler.write_in_chunks(&[0; CHUNK_BYTES + 1], |chunk, offset| {
                chunks.push((offset as usize, chunk.len()));
                Ok::<_, ()>(())
            });
            result.map(|()| chunks)
        };
        assert_eq!(list_chunks(None), Ok(vec![(0, CHUNK_BYTES + 1)]));
        let expected = vec![(0, CHUNK_BYTES), (CHUNK_BYTES, 1)];
        assert_eq!(list_chunks(Some(ByteSize(1))), Ok(expected));
    }
}
