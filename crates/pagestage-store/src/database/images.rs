//! Append-only files of logged page images.
//!
//! A file is one page that holds the header, followed by one page per slot. It has no index and no
//! checksums: the catalog records each image's slot and hash, so a lost or misdirected write is
//! detected like any other corruption. That also covers the old images in a reused file.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU32, Ordering};

use pagestage_fault::{DurableFile, check_io};
use pagestage_proto::{PAGE_SIZE, PageHash, PageImage};
use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate};
use serde::{Deserialize, Serialize};

use super::error::{IoContext, StorageResult};
use super::header::{Magic, encode_header, read_header};
use crate::disk::write_in_small_folios;

const IMAGE_MAGIC: &Magic = b"PGSTIMGS";
const FILE_SUFFIX: &str = ".images";

/// Names an image file of one replica. A later file has a higher identifier.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct FileId(pub u32);

impl FileId {
    pub fn from_file_name(name: &std::ffi::OsStr) -> Option<Self> {
        name.to_str()?
            .strip_suffix(FILE_SUFFIX)?
            .parse()
            .ok()
            .map(Self)
    }

    pub fn to_path(self, directory: &Path) -> PathBuf {
        directory.join(format!("{:010}{FILE_SUFFIX}", self.0))
    }
}

/// The hash and location of a logged image. An all-zero page has no location.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct StoredImage {
    pub hash: PageHash,
    pub file: FileId,
    pub slot: u32,
}

impl StoredImage {
    pub fn is_zero(&self) -> bool {
        self.hash == PageHash::ZERO_PAGE
    }

    /// Returns whether one read can fetch this image and `next`.
    pub fn is_followed_by(&self, next: &Self) -> bool {
        self.file == next.file && self.slot + 1 == next.slot
    }
}

/// Images that one write will append to a file.
#[derive(Debug, Default)]
pub(super) struct ImageBatch {
    file: FileId,
    next_slot: u32,
    data: Vec<u8>,
}

impl ImageBatch {
    /// Empties the batch, keeping its buffer, and sets where its images will go.
    pub fn reset_position(&mut self, file: FileId, first_slot: u32) {
        (self.file, self.next_slot) = (file, first_slot);
        self.data.clear();
    }

    /// Assigns a slot to `image`, which must be one page long.
    pub fn add_image(&mut self, image: &PageImage) -> StoredImage {
        if image.hash == PageHash::ZERO_PAGE {
            return StoredImage::default();
        }
        let stored = StoredImage {
            hash: image.hash,
            file: self.file,
            slot: self.next_slot,
        };
        self.data.extend_from_slice(&image.data);
        self.next_slot += 1;
        stored
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.data
    }
}

/// A set of slots of one file.
pub(super) type SlotSet = fixedbitset::FixedBitSet;

/// An open image file. One thread appends at a time; any number read.
#[derive(Debug)]
pub(super) struct ImageFile {
    pub id: FileId,
    pub path: PathBuf,
    /// Slots that compaction has copied. Until a checkpoint, a crash returns to the originals.
    pub copied_slots: Mutex<SlotSet>,
    file: DurableFile,
    slot_count: AtomicU32,
    synced_slot_count: AtomicU32,
}

impl ImageFile {
    /// Creates an empty file, replacing what a failed earlier attempt left.
    pub fn create(directory: &Path, id: FileId) -> StorageResult<Self> {
        let path = id.to_path(directory);
        let file = DurableFile::open(
            &path,
            File::options()
                .read(true)
                .write(true)
                .create(true)
                .truncate(true),
        )
        .with_path("create", &path)?;
        Self::initialize(id, path, file)
    }

    fn initialize(id: FileId, path: PathBuf, file: DurableFile) -> StorageResult<Self> {
        file.write_all_at(&encode_header(IMAGE_MAGIC), 0)
            .with_path("write", &path)?;
        Ok(Self::new(id, path, file, 0))
    }

    /// Opens the first `slot_count` slots of a checkpoint's file. It takes no further appends.
    pub fn open(directory: &Path, id: FileId, slot_count: u32) -> StorageResult<Self> {
        let path = id.to_path(directory);
        let file = DurableFile::open(&path, File::options().read(true).write(true))
            .with_path("open", &path)?;
        read_header(&mut file.as_file(), IMAGE_MAGIC, &path)?;
        Ok(Self::new(id, path, file, slot_count))
    }

    /// Turns a file that no checkpoint or version references into the empty file `id`, which keeps
    /// its disk blocks. The next checkpoint makes the new name durable.
    pub fn reuse(self, directory: &Path, id: FileId) -> StorageResult<Self> {
        let path = id.to_path(directory);
        match fs::rename(&self.path, &path) {
            Ok(()) => Self::initialize(id, path, self.file),
            // A snapshot installation has deleted it, or the directory cannot grow.
            Err(_) => self.delete().and_then(|()| Self::create(directory, id)),
        }
    }

    /// Unlinks a released file. Views that still reference it read through its open descriptor.
    pub fn delete(&self) -> StorageResult<()> {
        match fs::remove_file(&self.path) {
            // A snapshot installation has deleted it.
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result.with_path("delete", &self.path),
        }
    }

    fn new(id: FileId, path: PathBuf, file: DurableFile, slot_count: u32) -> Self {
        Self {
            id,
            path,
            copied_slots: Mutex::default(),
            file,
            slot_count: slot_count.into(),
            synced_slot_count: slot_count.into(),
        }
    }

    pub fn get_slot_count(&self) -> u32 {
        self.slot_count.load(Ordering::Acquire)
    }

    pub fn get_size_bytes(&self) -> u64 {
        get_slot_offset(self.get_slot_count())
    }

    /// Writes `batch` at the end of the file. After an error the same slots are still free.
    pub fn append_batch(&self, batch: &ImageBatch) -> StorageResult<()> {
        check_io("database.images.write")
            .and_then(|()| write_in_small_folios(&self.file, &batch.data, self.get_size_bytes()))
            .with_path("write", &self.path)?;
        self.slot_count.store(batch.next_slot, Ordering::Release);
        Ok(())
    }

    /// Frees what an earlier run, or an earlier use of the file, wrote after the last slot.
    pub fn truncate_unused_slots(&self) -> StorageResult<()> {
        self.file
            .set_len(self.get_size_bytes())
            .with_path("truncate", &self.path)
    }

    /// Frees up to `byte_count` bytes at the end of the file, but none of its first `kept_bytes`.
    /// Returns whether more can be freed.
    pub fn shrink_by(&self, byte_count: u64, kept_bytes: u64) -> StorageResult<bool> {
        let metadata = (self.file.as_file().metadata()).with_path("stat", &self.path)?;
        let size = metadata.len().saturating_sub(byte_count).max(kept_bytes);
        if size < metadata.len() {
            self.file.set_len(size).with_path("truncate", &self.path)?;
        }
        Ok(size > kept_bytes)
    }

    /// Frees the disk space of `slots`, which then read as zeros. It needs no free space.
    pub fn punch_hole(&self, slots: Range<u32>) -> StorageResult<()> {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        let (start, end) = (get_slot_offset(slots.start), get_slot_offset(slots.end));
        fallocate(self.file.as_file(), flags, start, end - start)
            .map_err(std::io::Error::from)
            .with_path("punch a hole in", &self.path)
    }

    /// Reads consecutive slots without verifying them.
    pub fn read_slots(&self, first_slot: u32, slot_count: usize) -> StorageResult<Vec<u8>> {
        let mut data = vec![0; slot_count * PAGE_SIZE];
        check_io("database.images.read")
            .and_then(|()| {
                self.file
                    .as_file()
                    .read_exact_at(&mut data, get_slot_offset(first_slot))
            })
            .with_path("read", &self.path)?;
        Ok(data)
    }

    /// Makes the slots appended so far durable. Calls must not overlap.
    pub fn sync_slots(&self) -> StorageResult<()> {
        let slot_count = self.get_slot_count();
        if self.synced_slot_count.load(Ordering::Relaxed) < slot_count {
            check_io("database.images.fsync")
                .and_then(|()| self.file.sync_data())
                .with_path("sync", &self.path)?;
            self.synced_slot_count.store(slot_count, Ordering::Relaxed);
        }
        Ok(())
    }
}

fn get_slot_offset(slot: u32) -> u64 {
    (u64::from(slot) + 1) * PAGE_SIZE as u64
}
