//! The one way in which a node frees disk space: a file shrinks in scheduled steps.
//!
//! A file system that discards freed blocks does so for a whole file at its last close, and fsyncs
//! wait meanwhile: 20 to 50 ms for 32 MiB (journal/foreground-bound.md).

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;

/// Most bytes of disk space that one step frees.
pub const TRUNCATION_STEP_BYTES: u64 = 1 << 20;

/// The result of [`truncate_step`].
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct Truncation {
    /// What the step costs. It is an upper bound for a sparse file.
    pub freed_bytes: u64,
    /// What the file still has beyond the target size.
    pub remaining_bytes: u64,
}

/// Shortens `file` by one step towards `target_size`. The caller acquires credit between steps.
pub fn truncate_step(file: &File, target_size: u64) -> io::Result<Truncation> {
    let metadata = file.metadata()?;
    let excess_bytes = metadata.len().saturating_sub(target_size);
    let occupied_bytes = metadata.blocks() * 512;
    // A sparse file with one page can have the size of a whole segment.
    let removed_bytes = match occupied_bytes {
        ..=TRUNCATION_STEP_BYTES => excess_bytes,
        _ => excess_bytes.min(TRUNCATION_STEP_BYTES),
    };
    if removed_bytes > 0 {
        file.set_len(metadata.len() - removed_bytes)?;
    }
    Ok(Truncation {
        freed_bytes: removed_bytes.min(occupied_bytes),
        remaining_bytes: excess_bytes - removed_bytes,
    })
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use rand::Rng;

    use super::*;

    #[test]
    fn only_occupied_space_takes_several_steps() {
        let mut file = tempfile::tempfile().unwrap();
        let mut data = vec![0; 3 * TRUNCATION_STEP_BYTES as usize];
        rand::rng().fill_bytes(&mut data);
        file.write_all(&data).unwrap();
        file.sync_all().unwrap();
        let shrink_file = || truncate_step(&file, 10).unwrap().remaining_bytes;
        assert_eq!(shrink_file(), 2 * TRUNCATION_STEP_BYTES - 10);
        assert_eq!([shrink_file(), shrink_file()][1], 0);
        assert_eq!(file.metadata().unwrap().len(), 10);

        file.set_len(1 << 30).unwrap();
        assert_eq!(shrink_file(), 0);
        assert_eq!(file.metadata().unwrap().len(), 10);
    }
}
