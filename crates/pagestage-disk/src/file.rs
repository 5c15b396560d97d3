//! A file that holds durable data.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use pagestage_fault::{EntryChange, WriteTracker, track_entry_change};

/// A file that holds durable data. Write and sync it only through these methods.
#[derive(Debug)]
pub struct DurableFile {
    file: File,
    tracker: WriteTracker,
}

impl DurableFile {
    /// Opens `path` with `options`, which may include `O_DIRECT`. A new file has mode 0600, and its
    /// name is durable only after a sync of its directory.
    pub fn open(path: impl AsRef<Path>, options: &OpenOptions) -> io::Result<Self> {
        let open = || options.clone().mode(0o600).open(&path);
        Self::from_file(track_entry_change(
            path.as_ref(),
            EntryChange::Create,
            open,
        )?)
    }

    /// Wraps an open file.
    pub fn from_file(file: File) -> io::Result<Self> {
        let tracker = WriteTracker::new(&file)?;
        Ok(Self { file, tracker })
    }

    /// Returns the file, for reads, metadata, allocation and write-back hints.
    pub fn as_file(&self) -> &File {
        &self.file
    }

    /// Writes all of `data` at `offset`.
    pub fn write_all_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        let write = || self.file.write_all_at(data, offset);
        (self.tracker).track_write(&self.file, offset, data.len() as u64, write)
    }

    /// Truncates or extends the file.
    pub fn set_len(&self, file_bytes: u64) -> io::Result<()> {
        self.file.set_len(file_bytes)
    }

    /// Makes all completed writes durable.
    pub fn sync_data(&self) -> io::Result<()> {
        self.tracker.track_sync(|| self.file.sync_data())
    }
}
