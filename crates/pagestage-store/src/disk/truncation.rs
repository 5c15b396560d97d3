//! Frees the blocks of a deleted file without stalling the disk.
//!
//! A file system that discards freed blocks does so for the whole file at its last close, and fsyncs
//! wait meanwhile: 20 to 50 ms for one file of the Raft log (journal/foreground-bound.md).

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};

/// The step size adapts so that one truncation takes about this long.
const TARGET_STEP_TIME: Duration = Duration::from_micros(700);
const MIN_STEP_BYTES: u64 = 256 << 10;
const MAX_STEP_BYTES: u64 = 16 << 20;

/// The pause after a step is this multiple of its duration, up to the limit.
const PAUSE_FACTOR: u32 = 4;
const MAX_PAUSE: Duration = Duration::from_millis(4);

/// After this long the rest is freed at once, so that a slow disk does not accumulate deleted files.
const MAX_DURATION: Duration = Duration::from_secs(2);

/// Truncates `file` in small steps, and closes it. Its removal from the directory must be durable,
/// or a power loss could bring it back truncated. The rest is freed at once when `is_urgent`.
pub(crate) fn free_deleted_file(file: File, is_urgent: impl Fn() -> bool) {
    let deadline = Instant::now() + MAX_DURATION;
    // A remaining hard link, such as that of a backup, keeps its contents.
    let metadata = file
        .metadata()
        .ok()
        .filter(|metadata| metadata.nlink() == 0);
    let mut size = metadata.map_or(0, |metadata| metadata.len());
    let mut step_bytes = MIN_STEP_BYTES;
    while size > step_bytes {
        let start_time = Instant::now();
        size -= step_bytes;
        if start_time > deadline || is_urgent() || file.set_len(size).is_err() {
            return;
        }
        let step_time = start_time.elapsed();
        step_bytes = if step_time < TARGET_STEP_TIME {
            step_bytes * 3 / 2
        } else {
            step_bytes / 2
        };
        step_bytes = step_bytes.clamp(MIN_STEP_BYTES, MAX_STEP_BYTES);
        std::thread::sleep((step_time * PAUSE_FACTOR).min(MAX_PAUSE));
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn only_a_file_without_links_is_truncated() {
        let file = tempfile::NamedTempFile::new().unwrap();
        file.as_file().set_len(4 << 20).unwrap();
        let free_and_get_size = || {
            free_deleted_file(file.as_file().try_clone().unwrap(), || false);
            file.as_file().metadata().unwrap().len()
        };
        assert_eq!(free_and_get_size(), 4 << 20);
        fs::remove_file(file.path()).unwrap();
        assert!(free_and_get_size() < 4 << 20);
    }
}
