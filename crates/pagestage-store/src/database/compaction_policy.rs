//! Selects the image files to compact. See journal/foreground-bound.md, "The store does age".

use super::images::FileId;

/// The slots of one image file, and how many of them are referenced.
pub(super) struct FileUsage {
    pub id: FileId,
    pub slot_count: u64,
    pub live_count: u64,
}

/// Returns files that are more than half garbage, emptiest first.
///
/// While a database is written, a later compaction copies less. With `can_defer`, a file therefore
/// waits until it is three quarters garbage, unless more than half of all slots are garbage.
pub(super) fn select_files(mut files: Vec<FileUsage>, can_defer: bool) -> Vec<FileUsage> {
    let count_garbage = |file: &FileUsage| file.slot_count - file.live_count;
    let get_live_fraction =
        |file: &FileUsage| file.live_count as f64 / file.slot_count.max(1) as f64;
    let live_count: u64 = files.iter().map(|file| file.live_count).sum();
    let mut garbage_count: u64 = files.iter().map(count_garbage).sum();
    files.sort_by(|first, second| get_live_fraction(first).total_cmp(&get_live_fraction(second)));
    let selected_files = files.into_iter().take_while(|file| {
        let can_wait = can_defer && garbage_count <= live_count;
        garbage_count -= count_garbage(file);
        get_live_fraction(file) < if can_wait { 0.25 } else { 0.5 }
    });
    selected_files.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns files of 100 slots.
    fn create_files(live_counts: &[u64]) -> Vec<FileUsage> {
        Vec::from_iter((0..).zip(live_counts).map(|(id, &live_count)| FileUsage {
            id: FileId(id),
            slot_count: 100,
            live_count,
        }))
    }

    fn select_indexes(live_counts: &[u64], can_defer: bool) -> Vec<u32> {
        let files = select_files(create_files(live_counts), can_defer);
        files.iter().map(|file| file.id.0).collect()
    }

    #[test]
    fn idle_database_compacts_every_file_that_is_mostly_garbage() {
        assert_eq!(select_indexes(&[49, 100, 0, 50, 24, 100], false), [2, 4, 0]);
    }

    #[test]
    fn written_database_waits_for_more_garbage() {
        assert_eq!(select_indexes(&[49, 100, 0, 50, 24, 100], true), [2, 4]);
    }

    #[test]
    fn written_database_compacts_its_emptiest_files_until_half_of_all_slots_are_live() {
        assert_eq!(select_indexes(&[45, 30, 48, 40], true), [1, 3]);
    }
}
