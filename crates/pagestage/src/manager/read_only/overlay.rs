//! The pages that a read-only node's host has changed and the store did not have at the base LSN.
//!
//! They are in one file, which a chained hash table in shared memory indexes. The file is never
//! synced: a restart replays the changes again.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::SeqCst};

use bytesize::ByteSize;
use pagestage_proto::{
    BlockNumber, Fork, Generation, PAGE_SIZE, Page, RelationId, RelationNumber, hash_page,
};
use pagestage_shmem::{CacheAligned, LockGuard, RobustLock, Shared, shared_struct};

use crate::catalog::hash_to_bucket;
use crate::{Error, Result};

pub(super) const PARTITION_COUNT: usize = 256;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct PageKey {
    pub relation: RelationId,
    pub fork: Fork,
    pub block: BlockNumber,
}

// A link is the index + 1 of a slot, or zero.
shared_struct! {
    /// Describes the page at the same index in the file.
    pub(super) struct Slot {
        /// Zero while the slot is free.
        generation: AtomicU64,
        number: AtomicU64,
        fork: AtomicU32,
        block: AtomicU32,
        /// The replay position at the write. The page has every change that ends before it.
        position: AtomicU64,
        hash: AtomicU64,
        next: AtomicU32,
    }

    pub(super) struct Counters {
        /// The length of the file, in slots.
        allocated_count: AtomicU32,
        used_count: AtomicU32,
        /// The link of the first free slot in the low half. The high half counts the updates, so that
        /// a compare-and-swap fails if that slot has been taken and freed meanwhile.
        free_list: AtomicU64,
    }
}

impl Slot {
    fn get_key(&self) -> PageKey {
        PageKey {
            relation: RelationId {
                generation: Generation(self.generation.load(SeqCst)),
                number: RelationNumber(self.number.load(SeqCst)),
            },
            fork: Fork(self.fork.load(SeqCst) as u8),
            block: BlockNumber(self.block.load(SeqCst)),
        }
    }
}

pub(super) struct Overlay {
    pub counters: Shared<Counters>,
    /// Each covers the chains whose index is congruent to its own, and their slots' pages.
    pub locks: Shared<[CacheAligned<RobustLock>]>,
    pub chains: Shared<[AtomicU32]>,
    pub slots: Shared<[Slot]>,
    pub path: PathBuf,
    pub file: OnceLock<File>,
}

impl Overlay {
    /// Frees the file's space.
    pub fn reset_file(&self) -> Result<()> {
        let file = File::create(&self.path);
        (file.map(drop)).map_err(|error| Error::from_io("create", &self.path, &error))
    }

    /// Gives the name to a new file, because a process of an earlier node may write to the old one.
    pub fn replace_file(&self) -> Result<()> {
        self.reset_file()?;
        std::fs::remove_file(&self.path)
            .map_err(|error| Error::from_io("remove", &self.path, &error))?;
        self.reset_file()
    }

    /// Opens the file on this attachment's first call.
    pub fn open_file(&self) -> Result<&File> {
        match self.file.get() {
            Some(file) => Ok(file),
            None => (File::options().read(true).write(true).open(&self.path))
                .map(|file| self.file.get_or_init(|| file))
                .map_err(|error| Error::from_io("open", &self.path, &error)),
        }
    }

    pub fn count_pages(&self) -> u32 {
        self.counters.used_count.load(SeqCst)
    }

    pub fn iter_locks(&self) -> impl Iterator<Item = &RobustLock> {
        self.locks.iter().map(|lock| &**lock)
    }

    /// Yields each page's key and position. It takes no lock, so a page that is inserted or removed
    /// meanwhile can be missing, or have a wrong key.
    pub fn iter_pages(&self) -> impl Iterator<Item = (PageKey, u64)> {
        self.slots[..self.counters.allocated_count.load(SeqCst) as usize]
            .iter()
            .map(|slot| (slot.get_key(), slot.position.load(SeqCst)))
            .filter(|(key, _)| key.relation.generation.0 != 0)
    }

    pub fn lock_page<'a>(
        &'a self,
        key: PageKey,
        acquire_lock: impl FnOnce(&'a RobustLock) -> Result<LockGuard<'a>>,
    ) -> Result<LockedPage<'a>> {
        let fork_id = key.relation.generation.0 << 2 | u64::from(key.fork.0);
        let index = hash_to_bucket(fork_id << 32 | u64::from(key.block.0), self.chains.len());
        let guard = acquire_lock(&self.locks[index % PARTITION_COUNT])?;
        let mut link = &self.chains[index];
        while let Some(slot) = self.follow_link(link).filter(|slot| slot.get_key() != key) {
            link = &slot.next;
        }
        Ok(LockedPage {
            overlay: self,
            key,
            link,
            _guard: guard,
        })
    }

    fn follow_link(&self, link: &AtomicU32) -> Option<&Slot> {
        Some(&self.slots[link.load(SeqCst).checked_sub(1)? as usize])
    }

    /// Replaces the link of the first free slot by the result of `update`, and returns the old one.
    fn update_free_list(&self, update: impl Fn(u32) -> Option<u32>) -> Option<u32> {
        let result = self
            .counters
            .free_list
            .fetch_update(SeqCst, SeqCst, |head| {
                Some(((head >> 32) + 1) << 32 | u64::from(update(head as u32)?))
            });
        result.ok().map(|head| head as u32)
    }

    fn access_file(
        &self,
        operation: &str,
        access: impl FnOnce(&File) -> std::io::Result<()>,
    ) -> Result<()> {
        access(self.open_file()?).map_err(|error| Error::from_io(operation, &self.path, &error))
    }
}

/// Exclusive access to one page, which may not be in the overlay.
pub(super) struct LockedPage<'a> {
    overlay: &'a Overlay,
    key: PageKey,
    /// Refers to the page's slot, or ends its chain.
    link: &'a AtomicU32,
    _guard: LockGuard<'a>,
}

impl LockedPage<'_> {
    fn get_slot(&self) -> Option<&Slot> {
        self.overlay.follow_link(self.link)
    }

    fn get_file_offset(&self) -> u64 {
        u64::from(self.link.load(SeqCst) - 1) * PAGE_SIZE as u64
    }

    pub fn get_position(&self) -> Option<u64> {
        Some(self.get_slot()?.position.load(SeqCst))
    }

    /// Returns whether the overlay has the page.
    pub fn read(&self, page: &mut Page) -> Result<bool> {
        let Some(slot) = self.get_slot() else {
            return Ok(false);
        };
        let offset = self.get_file_offset();
        (self.overlay).access_file("read", |file| file.read_exact_at(page, offset))?;
        if hash_page(page).0 != slot.hash.load(SeqCst) {
            let PageKey {
                relation,
                fork,
                block,
            } = self.key;
            return Err(Error::PageCorrupt {
                relation,
                fork,
                block,
            });
        }
        Ok(true)
    }

    /// After an I/O error, reads of the page fail until it has been written again.
    pub fn write(&self, page: &Page, position: u64) -> Result<()> {
        let slot = self.get_slot().map_or_else(|| self.insert_slot(), Ok)?;
        slot.position.store(position, SeqCst);
        slot.hash.store(hash_page(page).0, SeqCst);
        let offset = self.get_file_offset();
        (self.overlay).access_file("write", |file| file.write_all_at(page, offset))
    }

    fn insert_slot(&self) -> Result<&Slot> {
        let overlay = self.overlay;
        let slot_count = overlay.slots.len() as u32;
        let get_next = |link: u32| {
            Some(
                overlay.slots[link.checked_sub(1)? as usize]
                    .next
                    .load(SeqCst),
            )
        };
        let link = match overlay.update_free_list(get_next) {
            Some(link) => link,
            None => {
                let increment = |count| (count < slot_count).then(|| count + 1);
                let allocated_count = &overlay.counters.allocated_count;
                let overlay_size = ByteSize(u64::from(slot_count) * PAGE_SIZE as u64);
                1 + (allocated_count.fetch_update(SeqCst, SeqCst, increment))
                    .map_err(|_| Error::OverlayFull { overlay_size })?
            }
        };
        let (slot, key) = (&overlay.slots[link as usize - 1], self.key);
        slot.number.store(key.relation.number.0, SeqCst);
        slot.fork.store(key.fork.0.into(), SeqCst);
        slot.block.store(key.block.0, SeqCst);
        slot.generation.store(key.relation.generation.0, SeqCst);
        slot.next.store(0, SeqCst);
        self.link.store(link, SeqCst);
        overlay.counters.used_count.fetch_add(1, SeqCst);
        Ok(slot)
    }

    pub fn remove(self) {
        if let Some(slot) = self.get_slot() {
            let link = self.link.swap(slot.next.load(SeqCst), SeqCst);
            slot.generation.store(0, SeqCst);
            self.overlay.update_free_list(|first_link| {
                slot.next.store(first_link, SeqCst);
                Some(link)
            });
            self.overlay.counters.used_count.fetch_sub(1, SeqCst);
        }
    }
}
