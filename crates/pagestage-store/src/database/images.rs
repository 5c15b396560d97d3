//! Append-only files of logged page images.
//!
//! A file is one page that holds the header, followed by the data of each [`PageImage`], raw or
//! compressed, without gaps. It has no index: the catalog records each image's position and hash,
//! so a lost or misdirected write is detected like any other corruption. That also covers the old
//! images in a reused file.

use std::fs::File;
use std::io::ErrorKind;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use pagestage_disk::DurableFile;
use pagestage_fault::check_io;
use pagestage_proto::{PAGE_SIZE, PageHash, PageImage};
use pagestage_scheduler::{Truncation, truncate_step};
use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate};
use serde::{Deserialize, Serialize};

use super::error::{IoContext, StorageResult};
use super::header::{Magic, encode_header, read_header};
use crate::disk::write_in_small_folios;

const IMAGE_MAGIC: &Magic = b"PGSTIMGS";
const FILE_SUFFIX: &str = ".images";

/// Offset of the first image of a file.
const HEADER_BYTES: u64 = PAGE_SIZE as u64;

/// The unit in which a file system allocates space and the kernel caches it.
const DISK_BLOCK_BYTES: u64 = 4096;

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
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub(super) struct StoredImage {
    pub hash: PageHash,
    pub file: FileId,
    pub offset: u64,
    /// From 1 to [`PAGE_SIZE`], or 0 for an all-zero page.
    pub length: u16,
}

impl StoredImage {
    pub fn is_zero(&self) -> bool {
        self.hash == PageHash::ZERO_PAGE
    }

    pub fn get_end_offset(&self) -> u64 {
        self.offset + u64::from(self.length)
    }

    /// Returns whether one read can fetch this image and `next`.
    pub fn is_followed_by(&self, next: &Self) -> bool {
        self.file == next.file && self.get_end_offset() == next.offset
    }
}

/// Images that one write will append to a file.
#[derive(Debug, Default)]
pub(super) struct ImageBatch {
    file: FileId,
    end_offset: u64,
    image_count: u64,
    data: Vec<u8>,
}

impl ImageBatch {
    /// Empties the batch, keeping its buffer. Its images will go to the end of `file`, which has
    /// the identifier `id` or is not created yet.
    pub fn reset_position(&mut self, id: FileId, file: Option<&ImageFile>) {
        self.end_offset = file.map_or(HEADER_BYTES, ImageFile::get_size_bytes);
        (self.file, self.image_count) = (id, 0);
        self.data.clear();
    }

    /// Assigns a location to `image`, whose data must have from 1 to [`PAGE_SIZE`] bytes.
    pub fn add_image(&mut self, image: &PageImage) -> StoredImage {
        if image.hash == PageHash::ZERO_PAGE {
            return StoredImage::default();
        }
        let stored = StoredImage {
            hash: image.hash,
            file: self.file,
            offset: self.end_offset,
            length: image.data.len() as u16,
        };
        self.data.extend_from_slice(&image.data);
        self.end_offset = stored.get_end_offset();
        self.image_count += 1;
        stored
    }

    pub fn count_images(&self) -> u64 {
        self.image_count
    }

    pub fn count_bytes(&self) -> u64 {
        self.data.len() as u64
    }
}

/// The disk blocks of one file that hold a part of certain images.
#[derive(Debug, Default, Clone)]
pub(super) struct DiskBlockSet(fixedbitset::FixedBitSet);

impl DiskBlockSet {
    pub fn insert_image(&mut self, image: &StoredImage) {
        let end_block = image.get_end_offset().div_ceil(DISK_BLOCK_BYTES) as usize;
        self.0.grow(end_block);
        (self.0).insert_range((image.offset / DISK_BLOCK_BYTES) as usize..end_block);
    }

    /// Returns the byte ranges of the other blocks between the header and `file_bytes`. It omits a
    /// partial last block, to which images may be appended.
    pub fn list_gaps(&self, file_bytes: u64) -> Vec<Range<u64>> {
        let blocks = HEADER_BYTES / DISK_BLOCK_BYTES..file_bytes / DISK_BLOCK_BYTES;
        let blocks = Vec::from_iter(blocks.filter(|block| !self.0.contains(*block as usize)));
        (blocks.chunk_by(|block, next_block| block + 1 == *next_block))
            .map(|run| run[0] * DISK_BLOCK_BYTES..(run[0] + run.len() as u64) * DISK_BLOCK_BYTES)
            .collect()
    }
}

/// An open image file. One thread appends at a time; any number read.
#[derive(Debug)]
pub(super) struct ImageFile {
    pub id: FileId,
    pub path: PathBuf,
    /// Blocks of the images that compaction has copied. Until a checkpoint, a crash returns to the
    /// originals.
    pub copied_blocks: Mutex<DiskBlockSet>,
    file: DurableFile,
    /// The end of the last image.
    size_bytes: AtomicU64,
    synced_bytes: AtomicU64,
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
        Ok(Self::new(id, path, file, HEADER_BYTES))
    }

    /// Opens the first `size_bytes` of a checkpoint's file. It takes no further appends.
    pub fn open(directory: &Path, id: FileId, size_bytes: u64) -> StorageResult<Self> {
        let path = id.to_path(directory);
        let file = DurableFile::open(&path, File::options().read(true).write(true))
            .with_path("open", &path)?;
        read_header(&mut file.as_file(), IMAGE_MAGIC, &path)?;
        Ok(Self::new(id, path, file, size_bytes))
    }

    /// Turns a file that no checkpoint or version references into the empty file `id`, which keeps
    /// its disk blocks. The next checkpoint makes the new name durable.
    pub fn reuse(self, directory: &Path, id: FileId) -> StorageResult<Self> {
        let path = id.to_path(directory);
        match pagestage_disk::rename_entry(&self.path, &path) {
            Ok(()) => Self::initialize(id, path, self.file),
            // A snapshot installation has deleted it, or the directory cannot grow.
            Err(_) => self.delete().and_then(|()| Self::create(directory, id)),
        }
    }

    /// Unlinks a released file. Views that still reference it read through its open descriptor.
    pub fn delete(&self) -> StorageResult<()> {
        match pagestage_disk::remove_file(&self.path) {
            // A snapshot installation has deleted it.
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result.with_path("delete", &self.path),
        }
    }

    fn new(id: FileId, path: PathBuf, file: DurableFile, size_bytes: u64) -> Self {
        Self {
            id,
            path,
            copied_blocks: Mutex::default(),
            file,
            size_bytes: size_bytes.into(),
            synced_bytes: size_bytes.into(),
        }
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.size_bytes.load(Ordering::Acquire)
    }

    /// Returns the size without the header.
    pub fn count_image_bytes(&self) -> u64 {
        self.get_size_bytes().saturating_sub(HEADER_BYTES)
    }

    /// Writes `batch` at the end of the file. After an error the file has the same end.
    pub fn append_batch(&self, batch: &mut ImageBatch) -> StorageResult<()> {
        let offset = self.get_size_bytes();
        // Zeros fill a new last block. The kernel would otherwise read that block of a reused file
        // from the disk first, while a commit waits.
        let padded_end = batch.end_offset.next_multiple_of(DISK_BLOCK_BYTES);
        if padded_end - offset >= DISK_BLOCK_BYTES {
            batch.data.resize((padded_end - offset) as usize, 0);
        }
        check_io("database.images.write")
            .and_then(|()| write_in_small_folios(&self.file, &batch.data, offset))
            .with_path("write", &self.path)?;
        self.size_bytes.store(batch.end_offset, Ordering::Release);
        Ok(())
    }

    /// Frees what an earlier run, or an earlier use of the file, wrote after the last image.
    pub fn truncate_unused_space(&self) -> StorageResult<()> {
        self.file
            .set_len(self.get_size_bytes())
            .with_path("truncate", &self.path)
    }

    /// Frees one step at the end of the file, but none of its first `kept_bytes`.
    pub fn shrink_towards(&self, kept_bytes: u64) -> StorageResult<Truncation> {
        truncate_step(self.file.as_file(), kept_bytes).with_path("truncate", &self.path)
    }

    /// Frees the disk space of `bytes`, which then read as zeros. It needs no free space.
    pub fn punch_hole(&self, bytes: Range<u64>) -> StorageResult<()> {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        fallocate(
            self.file.as_file(),
            flags,
            bytes.start,
            bytes.end - bytes.start,
        )
        .map_err(std::io::Error::from)
        .with_path("punch a hole in", &self.path)
    }

    /// Reads `bytes` without verifying them.
    pub fn read_range(&self, bytes: Range<u64>) -> StorageResult<Vec<u8>> {
        let mut data = vec![0; (bytes.end - bytes.start) as usize];
        check_io("database.images.read")
            .and_then(|()| self.file.as_file().read_exact_at(&mut data, bytes.start))
            .with_path("read", &self.path)?;
        Ok(data)
    }

    /// Makes the images appended so far durable. Calls must not overlap.
    pub fn sync_images(&self) -> StorageResult<()> {
        let size_bytes = self.get_size_bytes();
        if self.synced_bytes.load(Ordering::Relaxed) < size_bytes {
            check_io("database.images.fsync")
                .and_then(|()| self.file.sync_data())
                .with_path("sync", &self.path)?;
            self.synced_bytes.store(size_bytes, Ordering::Relaxed);
        }
        Ok(())
    }
}
