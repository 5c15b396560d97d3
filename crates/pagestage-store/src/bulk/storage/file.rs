//! Extent files: append-only sequences of extents of one build.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use pagestage_disk::DurableFile;
use pagestage_fault::{Mutation, check_io, is_mutated};
use pagestage_proto::BuildId;
use pagestage_scheduler::{Scheduler, Truncation, Work, truncate_step};
use rustix::fs::{Advice, FallocateFlags, OFlags};
use rustix::io::Errno;

use crate::disk::sync_directory;

const FILE_SUFFIX: &str = ".extents";

/// A file of this size receives no further extent.
const MAX_FILE_BYTES: u64 = 1 << 30;

/// Names the file `BUILD.NUMBER.extents`. No two files of a node have the same number.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct FileId {
    pub build: BuildId,
    pub number: u64,
}

impl FileId {
    pub fn from_name(name: &str) -> Option<Self> {
        let (build, number) = name.strip_suffix(FILE_SUFFIX)?.split_once('.')?;
        Some(Self {
            build: build.parse().ok()?,
            number: number.parse().ok()?,
        })
    }

    pub fn to_path(self, directory: &Path) -> PathBuf {
        directory.join(format!("{}.{}{FILE_SUFFIX}", self.build, self.number))
    }
}

/// Returns a function that adds the operation and the path to an error, and keeps its kind.
pub(super) fn describe_error(operation: &str, path: &Path) -> impl FnOnce(io::Error) -> io::Error {
    move |error| {
        let message = format!("cannot {operation} {}: {error}", path.display());
        io::Error::new(error.kind(), message)
    }
}

/// A file system without direct I/O stays cached.
fn enable_direct_io(file: &File) -> io::Result<()> {
    match rustix::fs::fcntl_setfl(file, OFlags::DIRECT) {
        Ok(()) | Err(Errno::INVAL) => Ok(()),
        Err(errno) => Err(errno.into()),
    }
}

/// Opens `path` for reads that bypass the page cache.
pub(super) fn open_direct(path: &Path) -> io::Result<File> {
    let file = File::open(path)?;
    enable_direct_io(&file)?;
    Ok(file)
}

/// Opens `path` for cached reads. Readahead is off: it would multiply the cost of a single-page
/// read, and could cache a range that a direct write has not completed.
pub(super) fn open_for_random_reads(path: &Path) -> io::Result<File> {
    let file = File::open(path)?;
    rustix::fs::fadvise(&file, 0, None, Advice::Random)?;
    Ok(file)
}

/// Frees the space of one extent. Recovery skips the hole, or finds the extent again after a crash.
pub(super) fn punch_hole(path: &Path, offset: u64, byte_count: u64) -> io::Result<()> {
    let file = File::options().write(true).open(path)?;
    let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    Ok(rustix::fs::fallocate(file, flags, offset, byte_count)?)
}

/// Frees one step at the end of `path`, or unlinks it if it is empty. Returns `None` once it is gone.
pub(super) fn shrink_file(path: &Path) -> io::Result<Option<Truncation>> {
    let file = match File::options().write(true).open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
    // Neither step is synced: a file that reappears after a crash is reclaimed again.
    if file.metadata()?.len() > 0 {
        check_io("bulk.reclaim.truncate")?;
        truncate_step(&file, 0).map(Some)
    } else {
        check_io("bulk.reclaim.unlink")?;
        pagestage_disk::remove_file(path).map(|()| None)
    }
}

/// The only writer of one file. It syncs each extent before it writes the next, and is not reused
/// after an error or a restart, so only the last extent of a file can be torn.
pub(super) struct FileAppender {
    pub id: FileId,
    pub length: u64,
    file: DurableFile,
}

impl FileAppender {
    pub fn create(directory: &Path, id: FileId) -> io::Result<Self> {
        check_io("bulk.extent.create_file")?;
        let file = DurableFile::open(
            id.to_path(directory),
            File::options().write(true).create_new(true),
        )?;
        enable_direct_io(file.as_file())?;
        // Without this, a power loss could remove the name of a file with acknowledged extents.
        if !is_mutated(Mutation::SkipExtentDirectorySync) {
            sync_directory(directory)?;
        }
        Ok(Self {
            id,
            length: 0,
            file,
        })
    }

    pub fn is_full(&self) -> bool {
        self.length >= MAX_FILE_BYTES
    }

    /// Appends `extent` durably.
    pub fn append(mut self, extent: &[u8], scheduler: &Scheduler) -> io::Result<Self> {
        if let Err(error) = self.write_and_sync(extent, scheduler) {
            // A failed fsync is never retried (R7). If the truncation fails too, recovery reads the
            // last extent from the disk before it trusts it.
            let _ = self.file.set_len(self.length);
            return Err(error);
        }
        self.length += extent.len() as u64;
        Ok(self)
    }

    fn write_and_sync(&self, extent: &[u8], scheduler: &Scheduler) -> io::Result<()> {
        check_io("bulk.extent.write")?;
        scheduler.write_in_chunks(Work::Upload(self.id.build), extent, |chunk, offset| {
            self.file.write_all_at(chunk, self.length + offset)
        })?;
        check_io("bulk.extent.fsync")?;
        if is_mutated(Mutation::CommitBeforeExtentsDurable) {
            return Ok(());
        }
        // A direct write leaves the file's size in memory and its data in the drive's cache. A power
        // loss would take both from a committed build (P1).
        self.file.sync_data()
    }
}
