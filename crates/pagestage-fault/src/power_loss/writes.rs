//! Unsynced writes to files.
//!
//! Each write first appends the bytes that it overwrites to the file's undo log, and a sync empties
//! that log. Truncation counts as durable at once.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

use super::{PowerLoss, UNDO_DIRECTORY, get_undo_path};

const SECTOR_BYTES: u64 = 4096;

#[derive(Serialize, Deserialize)]
struct UndoRecord<'a> {
    offset: u64,
    written_bytes: u64,
    old_file_bytes: u64,
    /// Previous contents from `offset`, without trailing zeros.
    old_data: &'a [u8],
}

/// Records the writes to one file until they are synced. Without fault injection it does nothing.
#[derive(Debug)]
pub struct WriteTracker {
    undo_path: Option<PathBuf>,
}

impl WriteTracker {
    /// Creates the tracker of `file`.
    pub fn new(file: &File) -> io::Result<Self> {
        let Some(fault_directory) = crate::get_directory() else {
            return Ok(Self { undo_path: None });
        };
        fs::create_dir_all(fault_directory.join(UNDO_DIRECTORY))?;
        let metadata = file.metadata()?;
        let undo_path = get_undo_path(fault_directory, &metadata);
        if metadata.len() == 0 {
            // A deleted file with the same inode number may have left records.
            File::create(&undo_path)?;
        }
        Ok(Self {
            undo_path: Some(undo_path),
        })
    }

    /// Calls `write`, which writes `byte_count` bytes at `offset` of `file`.
    pub fn track_write(
        &self,
        file: &File,
        offset: u64,
        byte_count: u64,
        write: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let undo_log = self.lock_undo_log()?;
        if let Some(undo_log) = &undo_log {
            append_undo_record(undo_log, file, offset, byte_count)?;
        }
        write()
    }

    /// Calls `sync`, which makes all completed writes durable.
    pub fn track_sync(&self, sync: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let undo_log = self.lock_undo_log()?;
        sync()?;
        undo_log.map_or(Ok(()), |undo_log| undo_log.set_len(0))
    }

    /// The lock keeps a sync from clearing the record of a write that it did not cover.
    fn lock_undo_log(&self) -> io::Result<Option<File>> {
        let (true, Some(undo_path)) = (crate::HAS_INJECTION, &self.undo_path) else {
            return Ok(None);
        };
        let undo_log = File::options().create(true).append(true).open(undo_path)?;
        undo_log.lock()?;
        Ok(Some(undo_log))
    }
}

fn append_undo_record(
    mut undo_log: &File,
    file: &File,
    offset: u64,
    written_bytes: u64,
) -> io::Result<()> {
    let old_file_bytes = file.metadata()?.len();
    let mut old_data = vec![0; old_file_bytes.saturating_sub(offset).min(written_bytes) as usize];
    // The file may be write-only or direct, so it is reopened for the read.
    File::open(format!("/proc/self/fd/{}", file.as_raw_fd()))?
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

pub(super) fn revert_writes(file: &File, undo_log: &[u8], loss: PowerLoss) -> io::Result<u64> {
    let records = super::decode_records::<UndoRecord>(undo_log);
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
