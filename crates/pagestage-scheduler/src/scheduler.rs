//! The scheduler of one node.
//!
//! Work takes a credit for each step, which applies the caps. Under load it also passes through a
//! window on each resource that it uses. A window bounds what a request can find ahead of it, and
//! not the rate.

use std::net::TcpStream;
use std::num::NonZero;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::disk_limit::DiskLimit;
use crate::link::Link;
use crate::link_window::BASE_WINDOW_BYTES;
use crate::load::LoadDetector;
use crate::queue::{Claim, FairQueue, Rates};
use crate::{Credit, LinkPermit, PacingConfig, PeerReading, SlotLimits, Work};

/// Time between two calls of [`Scheduler::advance`].
pub const TICK_INTERVAL: Duration = Duration::from_millis(25);

/// Most bytes in one write to a link or a disk under load.
pub const CHUNK_BYTES: usize = 256 << 10;

/// Chunks that the disk has at once. A foreground fsync waits behind all of them.
const MAX_CONCURRENT_WRITES: usize = 1;

/// A chunk for the link is this fraction of its window, within bounds.
const CHUNKS_PER_LINK_WINDOW: u64 = 4;

/// Cost per second of one build's logged pages under load. They share the log's queue with commits,
/// where no window can separate them.
const LOGGED_PAGES_RATE: f64 = (128 << 20) as f64;

/// Admits the background work of a node.
#[derive(Debug)]
pub struct Scheduler {
    config: Mutex<PacingConfig>,
    load_detector: Mutex<LoadDetector>,
    has_foreground_load: AtomicBool,
    disk_limit: Mutex<DiskLimit>,
    credits: FairQueue,
    cpu_slots: FairQueue,
    /// Half of the cores, so that a request that wakes up finds an idle one.
    cpu_slot_count: usize,
    write_slots: FairQueue,
    /// Has one slot, whose holder is the next to send.
    link_queue: FairQueue,
    link: Link,
}

impl Default for Scheduler {
    fn default() -> Self {
        Self::new(PacingConfig::default())
    }
}

impl Scheduler {
    /// Returns a scheduler that has seen no foreground requests yet.
    pub fn new(config: PacingConfig) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        let scheduler = Self {
            config: Mutex::new(config),
            load_detector: Mutex::default(),
            has_foreground_load: AtomicBool::new(false),
            disk_limit: Mutex::default(),
            credits: FairQueue::default(),
            cpu_slots: FairQueue::default(),
            cpu_slot_count: core_count.div_ceil(2),
            write_slots: FairQueue::default(),
            link_queue: FairQueue::default(),
            link: Link::default(),
        };
        (scheduler.credits).set_rates(compute_rates(&config, false, None));
        scheduler
    }

    /// Replaces the settings with validated ones. They apply from the next tick.
    pub fn set_config(&self, config: PacingConfig) {
        *self.config.lock() = config;
    }

    /// Resets `request_counter`, which counts the node's foreground requests, and applies the limits
    /// for the next tick. The node calls it every [`TICK_INTERVAL`]. Returns the cost in bytes of the
    /// work that was admitted since the last call.
    pub fn advance(&self, request_counter: &AtomicU32) -> u64 {
        let (usage, config) = (self.credits.take_usage(), *self.config.lock());
        for queue in [&self.cpu_slots, &self.write_slots, &self.link_queue] {
            queue.take_usage();
        }
        let has_load = (self.load_detector.lock()).record_tick(request_counter.swap(0, Relaxed));
        self.has_foreground_load.store(has_load, Relaxed);
        let disk_rate = self.disk_limit.lock().advance(usage.is_active);
        let rates = compute_rates(&config, has_load, disk_rate);
        self.credits.set_rates(rates);
        // A throttled disk would stall after the burst of a whole extent.
        self.write_slots.set_rates(Rates {
            total: rates.total.map(|rate| rate.max(config.min_rate.0 as f64)),
            ..Rates::default()
        });
        usage.cost_bytes
    }

    /// Returns the rate in bytes per second, or `None` while it is unlimited.
    pub fn get_rate(&self) -> Option<f64> {
        self.credits.get_rates().total
    }

    /// Returns whether the node serves foreground requests, so that the windows apply.
    pub fn has_foreground_load(&self) -> bool {
        self.has_foreground_load.load(Relaxed)
    }

    /// Waits up to `timeout` for the credit for one step of `work`. A step has at most a few MiB.
    pub fn acquire(&self, work: Work, byte_count: u64, timeout: Duration) -> Option<Credit<'_>> {
        self.acquire_with_options(work, byte_count, timeout, 1, None)
    }

    /// Like [`Self::acquire`]. `priority` multiplies the share of `work`, also of the windows, and 0
    /// counts as 1. With `slot_limits`, the credit also takes a slot until it is dropped.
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
        self.credits.acquire(claim, timeout)
    }

    /// Waits up to `timeout` for the right to read, compress or verify `byte_count` bytes (I3). Its
    /// holder must not wait for another node.
    pub fn acquire_cpu_slot(
        &self,
        work: Work,
        byte_count: u64,
        timeout: Duration,
    ) -> Option<Credit<'_>> {
        let slot_count = match self.has_foreground_load() {
            true => self.cpu_slot_count,
            false => usize::MAX,
        };
        (self.cpu_slots).acquire(self.create_claim(work, byte_count, slot_count), timeout)
    }

    /// Returns the size of the next write to a socket, for a sender that can split its data.
    pub fn get_link_chunk_bytes(&self) -> usize {
        let chunk_bytes = self.link.get_window_bytes() / CHUNKS_PER_LINK_WINDOW;
        chunk_bytes.clamp(BASE_WINDOW_BYTES, CHUNK_BYTES as u64) as usize
    }

    /// Waits for the right to write `byte_count` bytes to `socket` (I3). It is for senders of which
    /// either end has foreground load. Returns `None` if other work is still ahead after `timeout`.
    pub fn acquire_link_permit(
        &self,
        work: Work,
        socket: &Arc<TcpStream>,
        reading: PeerReading,
        byte_count: u64,
        timeout: Duration,
    ) -> Option<LinkPermit<'_>> {
        let _slot = (self.link_queue).acquire(self.create_claim(work, byte_count, 1), timeout)?;
        // I5: a window that stays full still passes `min_rate`.
        let floor_seconds = byte_count as f64 / self.config.lock().min_rate.0 as f64;
        let floor_delay = Duration::from_secs_f64(floor_seconds).min(timeout);
        Some(
            self.link
                .reserve_bytes(socket, reading, byte_count, floor_delay),
        )
    }

    /// Calls `write_chunk` with consecutive chunks of `data` and their offsets in it (I3). It returns
    /// when the disk has the chunk. Without load, the rest of `data` is one chunk.
    pub fn write_in_chunks<E>(
        &self,
        work: Work,
        data: &[u8],
        mut write_chunk: impl FnMut(&[u8], u64) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut offset = 0;
        while offset < data.len() && self.has_foreground_load() {
            let chunk = &data[offset..data.len().min(offset + CHUNK_BYTES)];
            let claim = self.create_claim(work, chunk.len() as u64, MAX_CONCURRENT_WRITES);
            let Some(_slot) = self.write_slots.acquire(claim, Duration::from_secs(1)) else {
                continue;
            };
            let (min_rate, start_time) = (self.config.lock().min_rate.0 as f64, Instant::now());
            write_chunk(chunk, offset as u64)?;
            let span = start_time..Instant::now();
            (self.disk_limit.lock()).record_write(span, chunk.len(), min_rate);
            offset += chunk.len();
        }
        match &data[offset..] {
            [] => Ok(()),
            remainder => write_chunk(remainder, offset as u64),
        }
    }

    fn create_claim(&self, work: Work, byte_count: u64, slot_count: usize) -> Claim {
        Claim {
            work,
            byte_count,
            priority: self.credits.get_priority(work),
            slot_limits: Some(SlotLimits {
                per_node: slot_count,
                per_work: slot_count,
            }),
        }
    }
}

/// `disk_rate` is the ceiling for a throttled disk.
fn compute_rates(config: &PacingConfig, has_load: bool, disk_rate: Option<f64>) -> Rates {
    let min_rate = config.min_rate.0 as f64;
    let disk_rate = (disk_rate.filter(|_| has_load)).map(|rate| rate.max(min_rate));
    let limits = [disk_rate, config.max_rate.map(|rate| rate.0 as f64)];
    Rates {
        total: limits.into_iter().flatten().reduce(f64::min),
        deferrable: has_load.then_some(min_rate),
        logged_pages: has_load.then_some(LOGGED_PAGES_RATE),
        scrub: Some(min_rate),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;
    use std::thread;

    use bytesize::ByteSize;
    use proptest::prelude::*;

    use super::*;

    fn create_scheduler(request_count: u32) -> Scheduler {
        let scheduler = Scheduler::default();
        scheduler.advance(&request_count.into());
        scheduler
    }

    proptest! {
        #[test]
        fn rate_is_within_the_cap_and_only_the_cap_lowers_it_below_the_floor(
            min_rate in 1..1u64 << 32,
            max_rate in prop::option::of(1..1u64 << 32),
            disk_rate in prop::option::of(0.0..1e10),
            has_load: bool,
        ) {
            let config = PacingConfig { min_rate: ByteSize(min_rate), max_rate: max_rate.map(ByteSize) };
            let cap = max_rate.map_or(f64::INFINITY, |rate| rate as f64);
            let rate = compute_rates(&config, has_load, disk_rate).total.unwrap_or(f64::INFINITY);
            prop_assert!((cap.min(min_rate as f64)..=cap).contains(&rate));
            prop_assert!(rate == cap || has_load && disk_rate.is_some());
        }
    }

    #[test]
    fn new_settings_apply_at_the_next_tick() {
        let scheduler = Scheduler::default();
        scheduler.set_config(PacingConfig {
            max_rate: Some(ByteSize(5)),
            ..PacingConfig::default()
        });
        assert_eq!(scheduler.get_rate(), None);
        scheduler.advance(&0.into());
        assert_eq!(scheduler.get_rate(), Some(5.0));
    }

    #[test]
    fn write_is_split_only_under_load() {
        let list_chunks = |request_count| {
            let (scheduler, mut chunks) = (create_scheduler(request_count), Vec::new());
            let data = [0; CHUNK_BYTES + 1];
            let result = scheduler.write_in_chunks(Work::Repair, &data, |chunk, offset| {
                chunks.push((offset as usize, chunk.len()));
                Ok::<_, ()>(())
            });
            result.map(|()| chunks)
        };
        assert_eq!(list_chunks(0), Ok(vec![(0, CHUNK_BYTES + 1)]));
        let expected = vec![(0, CHUNK_BYTES), (CHUNK_BYTES, 1)];
        assert_eq!(list_chunks(100), Ok(expected));
    }

    #[test]
    fn disk_has_a_bounded_number_of_chunks_under_load() {
        let (scheduler, write_count) = (create_scheduler(100), AtomicUsize::new(0));
        let write_chunk = |_: &[u8], _| {
            let other_count = write_count.fetch_add(1, Relaxed);
            thread::sleep(Duration::from_millis(5));
            write_count.fetch_sub(1, Relaxed);
            (other_count < MAX_CONCURRENT_WRITES)
                .then_some(())
                .ok_or(())
        };
        let data = vec![0; 4 * CHUNK_BYTES];
        thread::scope(|scope| {
            for _ in 0..8 {
                scope.spawn(|| {
                    (scheduler.write_in_chunks(Work::Repair, &data, write_chunk)).unwrap()
                });
            }
        });
    }

    #[test]
    fn window_is_shared_by_the_priority_of_the_credit() {
        let (scheduler, timeout) = (create_scheduler(100), Duration::from_secs(60));
        let _credit = scheduler.acquire_with_options(Work::Repair, 1, timeout, 3, None);
        scheduler.advance(&100.into());
        let get_priority = |work| scheduler.create_claim(work, 1, 1).priority.max(1);
        assert_eq!([Work::Repair, Work::Writeback].map(get_priority), [3, 1]);
    }

    #[test]
    fn cpu_slots_are_bounded_only_under_load() {
        let count_slots = |request_count| {
            let scheduler = create_scheduler(request_count);
            let acquire_slot = |_| scheduler.acquire_cpu_slot(Work::Repair, 1, Duration::ZERO);
            Vec::from_iter((0..10_000).map_while(acquire_slot)).len()
        };
        let core_count = thread::available_parallelism().unwrap().get();
        assert_eq!([0, 100].map(count_slots), [10_000, core_count.div_ceil(2)]);
    }
}
