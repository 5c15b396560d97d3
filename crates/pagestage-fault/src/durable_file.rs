//! A file whose unsynced writes a test can discard, as a power loss does.
//!
//! With fault injection enabled, each write first appends the bytes that it overwrites to an undo
//! log in the fault directory, and a sync empties that log. Creation, rename, unlink and
//! truncation count as durable at once.

use std::fs::{self, File, Metadata, OpenOptions};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

const SECTOR_BYTES: u64 = 4096;
const UNDO_DIRECTORY: &str = "unsynced";

#[derive(Serialize, Deserialize)]
struct UndoRecord<'a> {
    offset: u64,
    written_bytes: u64,
    old_file_bytes: u64,
    /// Previous contents from `offset`, without trailing zeros.
    old_data: &'a [u8],
}

/// A file that holds durable data. Write and sync it only through these methods.
#[derive(Debug)]
pub struct DurableFile {
    file: File,
    undo_path: Option<PathBuf>,
}

impl DurableFile {
    /// Opens `path` with `options`, which may include `O_DIRECT`. A new file has mode 0600.
    pub fn open(path: impl AsRef<Path>, options: &OpenOptions) -> io::Result<Self> {
        Self::from_file(options.clone().mode(0o600).open(path)?)
    }

    /// Wraps an open file.
    pub fn from_file(file: File) -> io::Result<Self> {
        let Some(fault_directory) = crate::get_directory() else {
            return Ok(Self {
                file,
                undo_path: None,
            });
        };
        fs::create_dir_all(fault_directory.join(UNDO_DIRECTORY))?;
        let metadata = file.metadata()?;
        let undo_path = get_undo_path(fault_directory, &metadata);
        if metadata.len() == 0 {
            // A deleted file with the same inode number may have left records.
            File::create(&undo_path)?;
        }
        Ok(Self {
            file,
            undo_path: Some(undo_path),
        })
    }

    /// Returns the file, for reads, metadata, allocation and write-back hints.
    pub fn as_file(&self) -> &File {
        &self.file
    }

    /// Writes all of `data` at `offset`.
    pub fn write_all_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        let undo_log = self.lock_undo_log()?;
        if let Some(undo_log) = &undo_log {
            self.append_undo_record(undo_log, offset, data.len() as u64)?;
        }
        self.file.write_all_at(data, offset)
    }

    /// Truncates or extends the file.
    pub fn set_len(&self, file_bytes: u64) -> io::Result<()> {
        self.file.set_len(file_bytes)
    }

    /// Makes all completed writes durable.
    pub fn sync_data(&self) -> io::Result<()> {
        let undo_log = self.lock_undo_log()?;
        self.file.sync_data()?;
        undo_log.map_or(Ok(()), |undo_log| undo_log.set_len(0))
    }

    /// The lock keeps a sync from clearing the record of a write that it did not cover.
    fn lock_undo_log(&self) -> io::Result<Option<File>> {
        let Some(undo_path) = &self.undo_path else {
            return Ok(None);
        };
        let undo_log = File::options().create(true).append(true).open(undo_path)?;
        undo_log.lock()?;
        Ok(Some(undo_log))
    }

    fn append_undo_record(
        &self,
        mut undo_log: &File,
        offset: u64,
        written_bytes: u64,
    ) -> io::Result<()> {
        let old_file_bytes = self.file.metadata()?.len();
        let mut old_data =
            vec![0; old_file_bytes.saturating_sub(offset).min(written_bytes) as usize];
        // The file may be write-only or direct, so it is reopened for the read.
        File::open(format!("/proc/self/fd/{}", self.file.as_raw_fd()))?
            .read_exact_at(&mut old_data, offset)?;
        old_data.truncate(
            old_data
                .iter()
                .rposition(|byte| *byte != 0)
                .map_or(0, |index| index + 1),
        );
        let record = UndoRecord {
            offset,
            written_bytes,
            old_file_bytes,
            old_data: &old_data,
        };
        let encoded = postcard::to_stdvec(&record).map_err(io::Error::other)?;
        undo_log.write_all(&encoded)
    }
}

fn get_undo_path(fault_directory: &Path, metadata: &Metadata) -> PathBuf {
    let created = metadata
        .created()
        .ok()
        .and_then(|time| time.duration_since(std::time::UNIX_EPOCH).ok());
    let name = format!(
        "{}-{}",
        metadata.ino(),
        created.unwrap_or_default().as_nanos()
    );
    fault_directory.join(UNDO_DIRECTORY).join(name)
}

/// Which unsynced writes a simulated power loss discards.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PowerLoss {
    /// All of them.
    DiscardAll,
    /// A random half of their 4 KiB sectors.
    Tear { seed: u64 },
}

/// Reverts unsynced writes to the files under `data_directory`, and returns the number of reverted
/// bytes. Every process that writes there must be dead.
pub fn discard_unsynced_writes(
    fault_directory: &Path,
    data_directory: &Path,
    loss: PowerLoss,
) -> io::Result<u64> {
    let mut reverted_bytes = 0;
    for entry in fs::read_dir(data_directory)? {
        let entry = entry?;
        let metadata = entry.metadata()?;
        let undo_path = get_undo_path(fault_directory, &metadata);
        if metadata.is_dir() && entry.path() != fault_directory {
            reverted_bytes += discard_unsynced_writes(fault_directory, &entry.path(), loss)?;
        } else if undo_path.exists() {
            let file = File::options().write(true).open(entry.path())?;
            reverted_bytes += revert_writes(&file, &fs::read(&undo_path)?, loss)?;
            fs::remove_file(undo_path)?;
        }
    }
    Ok(reverted_bytes)
}

fn revert_writes(file: &File, mut undo_log: &[u8], loss: PowerLoss) -> io::Result<u64> {
    let mut records = Vec::new();
    // A record that SIGKILL cut short belongs to a write that never started.
    while let Ok((record, remainder)) = postcard::take_from_bytes::<UndoRecord>(undo_log) {
        records.push(record);
        undo_log = remainder;
    }
    let is_sector_lost = |sector: u64| match loss {
        PowerLoss::DiscardAll => true,
        PowerLoss::Tear { seed } => StdRng::seed_from_u64(seed.rotate_left(32) ^ sector).random(),
    };
    let mut file_bytes = file.metadata()?.len();
    let mut reverted_bytes = 0;
    for record in records.iter().rev() {
        let mut old_data = record.old_data.to_vec();
        old_data.resize(record.written_bytes as usize, 0);
        let end = file_bytes.min(record.offset + record.written_bytes);
        let mut offset = record.offset;
        while offset < end {
            let sector_end = end.min((offset + 1).next_multiple_of(SECTOR_BYTES));
            if is_sector_lost(offset / SECTOR_BYTES) {
                let range =
                    (offset - record.offset) as usize..(sector_end - record.offset) as usize;
                file.write_all_at(&old_data[range], offset)?;
                reverted_bytes += sector_end - offset;
            }
            offset = sector_end;
        }
        if loss == PowerLoss::DiscardAll {
            file_bytes = file_bytes.min(record.old_file_bytes);
        }
    }
    file.set_len(file_bytes)?;
    Ok(reverted_bytes)
}
