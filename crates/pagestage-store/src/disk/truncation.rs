//! Frees the blocks of a deleted file without stalling the disk.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use pagestage_scheduler::{Scheduler, Work, truncate_step};

/// Longest wait of one step. The log and the checkpoints must not accumulate deleted files.
const MAX_STEP_DELAY: Duration = Duration::from_millis(10);

/// Truncates `file` in scheduled steps, and closes it. Its removal from the directory must be durable,
/// or a power loss could bring it back truncated. The rest is freed at once when `is_urgent`.
pub(crate) fn free_deleted_file(file: File, scheduler: &Scheduler, is_urgent: impl Fn() -> bool) {
    // A remaining hard link, such as that of a backup, keeps its contents.
    while file.metadata().is_ok_and(|metadata| metadata.nlink() == 0)
        && !is_urgent()
        && let Ok(step) = truncate_step(&file, 0)
        && step.remaining_bytes > 0
    {
        scheduler.acquire(Work::Reclamation, step.freed_bytes, MAX_STEP_DELAY);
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
            free_deleted_file(
                file.as_file().try_clone().unwrap(),
                &Scheduler::default(),
                || false,
            );
            file.as_file().metadata().unwrap().len()
        };
        assert_eq!(free_and_get_size(), 4 << 20);
        fs::remove_file(file.path()).unwrap();
        assert!(free_and_get_size() < 4 << 20);
    }
}
