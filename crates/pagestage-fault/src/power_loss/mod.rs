//! Simulated power loss: a process records how to undo each change until it is synced.

mod entries;
mod writes;

use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use entries::revert_entry_changes;
pub use entries::{EntryChange, track_directory_sync, track_entry_change};
use serde::Deserialize;
pub use writes::WriteTracker;
use writes::revert_writes;

const UNDO_DIRECTORY: &str = "unsynced";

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

fn decode_records<'a, T: Deserialize<'a>>(mut undo_log: &'a [u8]) -> Vec<T> {
    let mut records = Vec::new();
    // SIGKILL can cut the last record short.
    while let Ok((record, remainder)) = postcard::take_from_bytes(undo_log) {
        records.push(record);
        undo_log = remainder;
    }
    records
}

/// Which unsynced changes a simulated power loss discards.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PowerLoss {
    /// All of them.
    DiscardAll,
    /// A random half of the written 4 KiB sectors, and of the changes of directory entries.
    Tear { seed: u64 },
}

/// Reverts the unsynced writes, creations, renames and removals under `data_directory`, and returns
/// the number of reverted bytes of writes. Every process that writes there must be dead.
pub fn discard_unsynced_writes(
    fault_directory: &Path,
    data_directory: &Path,
    loss: PowerLoss,
) -> io::Result<u64> {
    revert_entry_changes(fault_directory, data_directory, loss)?;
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
