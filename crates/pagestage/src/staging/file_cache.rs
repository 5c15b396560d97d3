//! Caches of open files that share one descriptor budget per process (S2).
//!
//! Each cache has its own map, so a hit takes no lock that another thread needs. An open can close
//! any file of the process that is not in use, whichever attachment or publisher has cached it.

use std::collections::VecDeque;
use std::fs::File;
use std::hash::Hash;
use std::io;
use std::num::NonZeroUsize;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};

use lru::LruCache;
use pagestage_client::bulk::get_descriptor_limit;
use parking_lot::Mutex;
use rustix::io::Errno;

/// Cached files take at most this fraction of `RLIMIT_NOFILE`.
const LIMIT_DIVISOR: usize = 4;

/// Returns whether `errno` reports that the process or the system has no free descriptor.
pub(crate) fn is_descriptor_limit(errno: Option<i32>) -> bool {
    matches!(
        errno.map(Errno::from_raw_os_error),
        Some(Errno::MFILE | Errno::NFILE)
    )
}

struct Slot<T> {
    /// `None` after the budget has closed the file.
    file: Mutex<Option<Arc<T>>>,
    is_referenced: AtomicBool,
}

/// A [`Slot`] of any file type.
trait ClosableSlot: Send + Sync {
    fn take_reference_bit(&self) -> bool;

    /// Removes the file unless it is in use. Dropping the result closes it.
    fn take_unused_file(&self) -> Option<Arc<dyn Send + Sync>>;
}

impl<T: Send + Sync + 'static> ClosableSlot for Slot<T> {
    fn take_reference_bit(&self) -> bool {
        self.is_referenced.swap(false, Relaxed)
    }

    fn take_unused_file(&self) -> Option<Arc<dyn Send + Sync>> {
        Some((self.file.lock()).take_if(|file| Arc::strong_count(file) == 1)?)
    }
}

/// The cached files of one process. No file is opened or closed under the lock of `slots`, so a
/// stalled disk blocks no other thread.
#[derive(Default)]
pub(crate) struct DescriptorBudget {
    pid: u32,
    /// The largest capacity of a cache.
    max_file_count: AtomicUsize,
    /// In clock order.
    slots: Mutex<VecDeque<Weak<dyn ClosableSlot>>>,
    /// Holds a descriptor for an eviction at the descriptor limit, until there is a file to close.
    spare_descriptor: Mutex<Option<File>>,
    /// Replaces this budget in the child of a `fork`, which may have inherited locked mutexes.
    child_budget: OnceLock<Box<Self>>,
}

impl DescriptorBudget {
    pub fn get_current() -> &'static Self {
        static FIRST_BUDGET: OnceLock<Box<DescriptorBudget>> = OnceLock::new();
        let pid = std::process::id();
        let mut cell = &FIRST_BUDGET;
        loop {
            let budget = cell.get_or_init(|| {
                Box::new(Self {
                    pid,
                    ..Self::default()
                })
            });
            if budget.pid == pid && budget.child_budget.get().is_none() {
                return budget;
            }
            cell = &budget.child_budget;
        }
    }

    /// Frees a descriptor for a connection and returns `true`, unless the next eviction needs it.
    pub fn release_descriptor(&self) -> bool {
        let kept_count = usize::from(self.spare_descriptor.lock().is_none());
        self.close_unused_file(kept_count)
    }

    /// Closes one file if more than `kept_count` are open, and returns whether it did.
    fn close_unused_file(&self, kept_count: usize) -> bool {
        // Declared first, because a drop of either can close a file, and must follow the unlock.
        let (mut visited_slots, mut file) = (Vec::new(), None);
        let mut slots = self.slots.lock();
        if slots.len() > kept_count {
            slots.retain(|slot| slot.strong_count() > 0);
        }
        let slot_count = slots.len();
        // The second round ignores the reference bits.
        for index in 0..2 * slot_count {
            if slots.len() <= kept_count || file.is_some() {
                break;
            }
            let Some(slot) = slots.pop_front().and_then(|slot| slot.upgrade()) else {
                continue;
            };
            if !slot.take_reference_bit() || index >= slot_count {
                file = slot.take_unused_file();
            }
            if file.is_none() {
                slots.push_back(Arc::downgrade(&slot));
            }
            visited_slots.push(slot);
        }
        file.is_some()
    }

    fn open_file<T>(&self, open: impl Fn() -> io::Result<T>) -> io::Result<T> {
        let max_file_count =
            (self.max_file_count.load(Relaxed)).min(get_descriptor_limit() / LIMIT_DIVISOR);
        while self.close_unused_file(max_file_count.saturating_sub(1)) {}
        loop {
            let error = match open() {
                Ok(file) => return Ok(file),
                Err(error) => error,
            };
            if !is_descriptor_limit(error.raw_os_error())
                || !(self.close_unused_file(0) || self.spare_descriptor.lock().take().is_some())
            {
                self.restore_spare_descriptor();
                return Err(error);
            }
        }
    }

    fn restore_spare_descriptor(&self) {
        let mut spare_descriptor = self.spare_descriptor.lock();
        if spare_descriptor.is_none() {
            *spare_descriptor = File::open("/dev/null").ok();
        }
    }
}

pub(crate) struct FileCache<K, T> {
    budget: &'static DescriptorBudget,
    slots: LruCache<K, Arc<Slot<T>>>,
}

impl<K: Copy + Eq + Hash, T: Send + Sync + 'static> FileCache<K, T> {
    pub fn new(capacity: usize) -> Self {
        let budget = DescriptorBudget::get_current();
        budget.max_file_count.fetch_max(capacity, Relaxed);
        budget.restore_spare_descriptor();
        Self {
            budget,
            slots: LruCache::new(NonZeroUsize::new(capacity).unwrap_or(NonZeroUsize::MIN)),
        }
    }

    /// Returns the file of `key`, and calls `open` unless it is cached. It fails at the descriptor
    /// limit only if the process has no unused file and no spare descriptor.
    #[inline]
    pub fn get_file(&mut self, key: K, open: impl Fn() -> io::Result<T>) -> io::Result<Arc<T>> {
        if let Some(slot) = self.slots.get(&key)
            && let Some(file) = slot.file.lock().clone()
        {
            slot.is_referenced.store(true, Relaxed);
            return Ok(file);
        }
        self.insert_file(key, open)
    }

    #[cold]
    fn insert_file(&mut self, key: K, open: impl Fn() -> io::Result<T>) -> io::Result<Arc<T>> {
        let file = Arc::new(self.budget.open_file(open)?);
        let slot = Arc::new(Slot {
            file: Mutex::new(Some(Arc::clone(&file))),
            is_referenced: AtomicBool::new(false),
        });
        (self.budget.slots.lock()).push_back(Arc::<Slot<T>>::downgrade(&slot));
        self.slots.push(key, slot);
        Ok(file)
    }

    /// Closes the files that `is_needed` rejects.
    #[cold]
    pub fn retain_files(&mut self, is_needed: impl Fn(&K, &T) -> bool) {
        let unneeded = self.slots.iter().filter(|(key, slot)| {
            let file = slot.file.lock().clone();
            !file.is_some_and(|file| is_needed(key, &file))
        });
        for key in Vec::from_iter(unneeded.map(|(key, _)| *key)) {
            self.slots.pop(&key);
            // At the descriptor limit, the next eviction would have closed this file.
            self.budget.restore_spare_descriptor();
        }
    }
}
