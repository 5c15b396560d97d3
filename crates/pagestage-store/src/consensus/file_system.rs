//! File access for `raft-engine`, with the store's policies for full disks and failed syncs.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use pagestage_disk::{Directory, DurableFile};
use pagestage_fault::check_io;
use parking_lot::Mutex;
use raft_engine::env::{FileSystem, Handle, Permission, WriteExt};
use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate};

use super::queue_bounds::QueueBounds;
use super::recovery_guard::{
    FILE_HEADER_BYTES, FILE_MAGIC, REWRITE_EXTENSION, RecoveryGuard, parse_sequence,
};
use crate::NodeError;
use crate::data_directory::DataDirectory;
use crate::disk::{free_deleted_file, is_disk_full, sync_directory, write_in_small_folios};
use crate::lifecycle::Lifecycle;

/// Makes the page cache of the files in `directory` agree with the disk.
///
/// Recovery treats every entry that it reads as durable. After SIGKILL the cache can hold entries
/// that were never synced, and after a failed fsync it can hold clean pages that never reached the
/// disk (R7).
pub(super) fn sync_and_evict_files(directory: &Path) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let file = DurableFile::open(entry?.path(), File::options().read(true))?;
        file.sync_data()?;
        fadvise(file.as_file(), 0, None, Advice::DontNeed)?;
    }
    sync_directory(directory)
}

/// Fails if a log file's header declares a batch alignment, which the engine never writes. The field
/// has no checksum, and recovery would allocate that many bytes and abort at every start.
pub(super) fn check_file_headers(directory: &Path) -> Result<(), NodeError> {
    let prefix = [FILE_MAGIC, &2_u64.to_be_bytes()].concat();
    for entry in fs::read_dir(directory).map_err(NodeError::for_file("list", directory))? {
        let (path, mut header) = (entry?.path(), [0; FILE_HEADER_BYTES]);
        File::open(&path)
            .and_then(|file| file.read_at(&mut header, 0))
            .map_err(NodeError::for_file("read", &path))?;
        if header
            .strip_prefix(&prefix[..])
            .is_some_and(|alignment| alignment != 0_u64.to_be_bytes())
        {
            return Err(NodeError::CorruptFile(path));
        }
    }
    Ok(())
}

#[derive(Clone)]
pub(super) struct LogFileSystem {
    pub(super) directory: Arc<DataDirectory>,
    lifecycle: Arc<Lifecycle>,
    sync_failure: Arc<OnceLock<String>>,
    written_bytes: Arc<AtomicU64>,
    pub(super) queues: Arc<[QueueBounds]>,
    /// Set while the engine opens.
    pub(super) recovery_guard: Arc<Mutex<Option<RecoveryGuard>>>,
}

pub(super) struct LogFile {
    file: DurableFile,
    path: PathBuf,
    is_writable: bool,
    /// The end of this process's last write, or zero.
    written_length: AtomicU64,
    system: LogFileSystem,
}

pub(super) struct LogCursor {
    handle: Arc<LogFile>,
    offset: u64,
}

impl LogFileSystem {
    pub(super) fn new(directory: Arc<DataDirectory>, lifecycle: Arc<Lifecycle>) -> Self {
        Self {
            directory,
            lifecycle,
            sync_failure: Arc::default(),
            written_bytes: Arc::default(),
            queues: Arc::default(),
            recovery_guard: Arc::default(),
        }
    }

    /// Fails if any fsync of the log has failed.
    pub(super) fn check_syncs(&self) -> io::Result<()> {
        self.sync_failure
            .get()
            .map_or(Ok(()), |message| Err(io::Error::other(message.clone())))
    }

    /// Deletes the files of the append queue before `first_sequence`, in order, so that a crash leaves no gap.
    pub(super) fn delete_files_before(&self, first_sequence: u64) -> io::Result<()> {
        for (_, path) in self.queues[0].list_files()?.range(..first_sequence) {
            match self.delete(path) {
                // The engine has renamed it for reuse. Only a successful unlink frees any block.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => result?,
            }
        }
        Ok(())
    }

    /// Must precede each change of a file.
    fn check_writable(&self) -> io::Result<()> {
        self.check_syncs()?;
        (self.recovery_guard.lock().as_ref()).map_or(Ok(()), RecoveryGuard::check_reads)
    }

    fn record_sync_failure(&self, error: &io::Error) {
        let message =
            (self.sync_failure).get_or_init(|| format!("cannot fsync the Raft log: {error}"));
        self.lifecycle.report_failure(message);
    }

    /// Returns the queue and the sequence number of the file at `path`.
    fn find_queue(&self, path: &Path) -> Option<(&QueueBounds, u64)> {
        (self.queues.iter()).find_map(|queue| Some((queue, queue.parse_sequence(path)?)))
    }

    /// Must precede the deletion or renaming of the file at `path`.
    fn release_file(&self, path: &Path) -> io::Result<()> {
        self.check_writable()?;
        let Some((queue, sequence)) = self.find_queue(path) else {
            return Ok(());
        };
        (self.directory.log_volume)
            .retry_while_full(is_disk_full, || queue.release_file(sequence))
            .inspect_err(|error| self.report_record_error(error))
    }

    fn report_record_error(&self, error: &io::Error) {
        match is_disk_full(error) {
            true => tracing::warn!(%error, "cannot record the bounds of the Raft log"),
            false => self.record_sync_failure(error),
        }
    }

    fn open_file(&self, path: &Path, is_writable: bool, is_new: bool) -> io::Result<LogFile> {
        self.check_syncs()?;
        let file = self
            .directory
            .log_volume
            .retry_while_full(is_disk_full, || {
                DurableFile::open(
                    path,
                    File::options().read(true).write(is_writable).create(is_new),
                )
            })?;
        Ok(LogFile {
            file,
            path: path.to_owned(),
            is_writable,
            written_length: AtomicU64::new(0),
            system: self.clone(),
        })
    }
}

impl FileSystem for LogFileSystem {
    type Handle = LogFile;
    type Reader = LogCursor;
    type Writer = LogCursor;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<LogFile> {
        self.check_writable()?;
        self.open_file(path.as_ref(), true, true)
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<LogFile> {
        let file = self.open_file(path.as_ref(), permission == Permission::ReadWrite, false)?;
        if let Some(guard) = &mut *self.recovery_guard.lock() {
            guard.record_open(path.as_ref());
        }
        Ok(file)
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        let path = path.as_ref();
        self.release_file(path)?;
        let file = File::options().write(true).open(path);
        pagestage_disk::remove_file(path)?;
        // Without descriptors for this, the blocks are freed at once.
        if let (Ok(file), Ok(directory)) = (file, Directory::open(self.directory.get_log_path())) {
            directory
                .sync_all()
                .inspect_err(|error| self.record_sync_failure(error))?;
            // Deletion must be faster than the log's writes, or files would accumulate.
            let max_written_bytes = self.written_bytes.load(Relaxed) + file.metadata()?.len() / 2;
            free_deleted_file(file, self.directory.get_scheduler(), || {
                self.written_bytes.load(Relaxed) > max_written_bytes
            });
        }
        Ok(())
    }

    fn rename<P: AsRef<Path>>(&self, source: P, destination: P) -> io::Result<()> {
        self.release_file(source.as_ref())?;
        pagestage_disk::rename_entry(source, destination)
    }

    fn new_reader(&self, handle: Arc<LogFile>) -> io::Result<LogCursor> {
        Ok(LogCursor { handle, offset: 0 })
    }

    fn new_writer(&self, handle: Arc<LogFile>) -> io::Result<LogCursor> {
        self.new_reader(handle)
    }
}

impl Handle for LogFile {
    fn truncate(&self, offset: usize) -> io::Result<()> {
        if let Some(guard) = &*self.system.recovery_guard.lock() {
            guard.check_reads()?;
            let synced_length = (self.system.find_queue(&self.path))
                .map_or(0, |(queue, _)| queue.get_synced_length(&self.path));
            guard.check_truncation(&self.path, offset, synced_length)?;
        }
        if !self.is_writable {
            // Recovery tries to drop a corrupt last batch of any file, which would leave a hole.
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                "a closed log file ends with a corrupt batch",
            ));
        }
        self.written_length.fetch_min(offset as u64, Relaxed);
        self.file.set_len(offset as u64)
    }

    fn file_size(&self) -> io::Result<usize> {
        Ok(self.file.as_file().metadata()?.len() as usize)
    }

    /// The engine panics on an error from here, even in its destructor. A failure is therefore
    /// recorded instead: [`LogFileSystem::check_syncs`] then refuses every acknowledgement, write
    /// and unlink. The kernel may have dropped the pages, so a later fsync proves nothing (R7).
    fn sync(&self) -> io::Result<()> {
        let length = self.written_length.load(Relaxed);
        if self.sync_data()
            && length > 0
            && let Some((queue, sequence)) = self.system.find_queue(&self.path)
            && let Err(error) = queue.record_synced_length(sequence, length)
        {
            self.system.report_record_error(&error);
        }
        Ok(())
    }
}

impl LogFile {
    /// Returns whether the file is durable, and records a failure.
    fn sync_data(&self) -> bool {
        self.system.check_syncs().is_ok()
            && (check_io("store.log.fsync").and_then(|()| self.file.sync_data()))
                .inspect_err(|error| self.system.record_sync_failure(error))
                .is_ok()
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        check_io("store.log.read")?;
        let file = self.file.as_file();
        let byte_count = file.read_at(buffer, offset)?;
        // `delete` truncates a file that a reader may still hold. The engine panics on a short read.
        if byte_count < buffer.len() && file.metadata()?.nlink() == 0 {
            return Err(io::Error::other("the log file was deleted during a read"));
        }
        Ok(byte_count)
    }
}

impl Read for LogCursor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let byte_count = (self.handle.read_at(buffer, self.offset)).inspect_err(|error| {
            if let Some(guard) = &mut *self.handle.system.recovery_guard.lock() {
                guard.record_read_failure(&self.handle.path, error);
            }
        })?;
        self.offset += byte_count as u64;
        Ok(byte_count)
    }
}

impl Write for LogCursor {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        self.handle.system.check_writable()?;
        self.handle
            .system
            .directory
            .log_volume
            .retry_while_full(is_disk_full, || {
                check_io("store.log.write")?;
                write_in_small_folios(&self.handle.file, data, self.offset)
            })?;
        self.offset += data.len() as u64;
        self.handle.written_length.store(self.offset, Relaxed);
        (self.handle.system.written_bytes).fetch_add(data.len() as u64, Relaxed);
        // Recovery checks the entries of only the last batch, and a rewritten batch supersedes its
        // source. The engine would leave several of them unsynced.
        if parse_sequence(&self.handle.path, REWRITE_EXTENSION).is_some() {
            self.handle.sync_data();
        }
        Ok(data.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Seek for LogCursor {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        let (base, distance) = match position {
            SeekFrom::Start(offset) => (offset, 0),
            SeekFrom::Current(distance) => (self.offset, distance),
            SeekFrom::End(distance) => (self.handle.file_size()? as u64, distance),
        };
        self.offset = base
            .checked_add_signed(distance)
            .ok_or(io::ErrorKind::InvalidInput)?;
        Ok(self.offset)
    }
}

impl WriteExt for LogCursor {
    fn truncate(&mut self, offset: usize) -> io::Result<()> {
        self.handle.truncate(offset)?;
        self.offset = offset as u64;
        Ok(())
    }

    fn allocate(&mut self, offset: usize, size: usize) -> io::Result<()> {
        self.handle.system.check_writable()?;
        Ok(fallocate(
            self.handle.file.as_file(),
            FallocateFlags::empty(),
            offset as u64,
            size as u64,
        )?)
    }
}
