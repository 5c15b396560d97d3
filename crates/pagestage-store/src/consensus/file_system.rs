//! File access for `raft-engine`, with the store's policies for full disks and failed syncs.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use pagestage_fault::{DurableFile, check_io};
use raft_engine::env::{FileSystem, Handle, Permission, WriteExt};
use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate};

use crate::data_directory::DataDirectory;
use crate::error::is_disk_full;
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
    File::open(directory)?.sync_all()
}

#[derive(Clone)]
pub(super) struct LogFileSystem {
    pub(super) directory: Arc<DataDirectory>,
    pub(super) lifecycle: Arc<Lifecycle>,
}

pub(super) struct LogFile {
    file: DurableFile,
    system: LogFileSystem,
}

pub(super) struct LogCursor {
    handle: Arc<LogFile>,
    offset: u64,
}

impl LogFileSystem {
    fn open_file(&self, path: &Path, options: &OpenOptions) -> io::Result<LogFile> {
        let file = self
            .directory
            .retry_while_full(is_disk_full, || DurableFile::open(path, options))?;
        Ok(LogFile {
            file,
            system: self.clone(),
        })
    }
}

impl FileSystem for LogFileSystem {
    type Handle = LogFile;
    type Reader = LogCursor;
    type Writer = LogCursor;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<LogFile> {
        self.open_file(
            path.as_ref(),
            File::options().read(true).write(true).create(true),
        )
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<LogFile> {
        self.open_file(
            path.as_ref(),
            File::options()
                .read(true)
                .write(permission == Permission::ReadWrite),
        )
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn rename<P: AsRef<Path>>(&self, source: P, destination: P) -> io::Result<()> {
        fs::rename(source, destination)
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
        self.file.set_len(offset as u64)
    }

    fn file_size(&self) -> io::Result<usize> {
        Ok(self.file.as_file().metadata()?.len() as usize)
    }

    fn sync(&self) -> io::Result<()> {
        let lifecycle = &self.system.lifecycle;
        // The kernel may have dropped the pages, so a second fsync would prove nothing (R7).
        if let Some(failure) = lifecycle.get_failure() {
            return Err(io::Error::other(failure));
        }
        check_io("store.log.fsync")
            .and_then(|()| self.file.sync_data())
            .inspect_err(|error| {
                lifecycle.report_failure(format!("cannot fsync the Raft log: {error}"))
            })
    }
}

impl Read for LogCursor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let byte_count = self.handle.file.as_file().read_at(buffer, self.offset)?;
        self.offset += byte_count as u64;
        Ok(byte_count)
    }
}

impl Write for LogCursor {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        self.handle
            .system
            .directory
            .retry_while_full(is_disk_full, || {
                check_io("store.log.write")?;
                self.handle.file.write_all_at(data, self.offset)
            })?;
        self.offset += data.len() as u64;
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
        Ok(fallocate(
            self.handle.file.as_file(),
            FallocateFlags::empty(),
            offset as u64,
            size as u64,
        )?)
    }
}
