//! Simulated power loss: a process records how to undo each change until it is synced.

mod writes;

use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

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
