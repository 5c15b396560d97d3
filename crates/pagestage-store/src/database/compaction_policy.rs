//! Selects the image files to compact. See journal/foreground-bound.md, "The store does age".

use super::images::FileId;

/// The image bytes of one file, and how many of them are referenced.
pub(super) struct FileUsage {
    pub id: FileId,
    pub image_bytes: u64,
    pub live_bytes: u64,
}

/// How soon the space of garbage is needed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Urgency {
    /// An image was written in the last tick, and the disk has room.
    Deferrable,
    Normal,
    /// The node has refused logged pages or extents, and is still low on space (R5).
    DiskFull,
}

/// Returns files that are more than half garbage, or an eighth on a full disk, emptiest first.
///
/// While a database is written, a later compaction copies less. If it is deferrable, a file therefore
/// waits until it is three quarters garbage, unless more than half of all bytes are garbage.
pub(super) fn select_files(mut files: Vec<FileUsage>, urgency: Urgency) -> Vec<FileUsage> {
    let count_garbage = |file: &FileUsage| file.image_bytes - file.live_bytes;
    let get_live_fraction =
        |file: &FileUsage| file.live_bytes as f64 / file.image_bytes.max(1) as f64;
    let live_bytes: u64 = files.iter().map(|file| file.live_bytes).sum();
    let mut garbage_bytes: u64 = files.iter().map(count_garbage).sum();
    files.sort_by(|first, second| get_live_fraction(first).total_cmp(&get_live_fraction(second)));
    let selected_files = files.into_iter().take_while(|file| {
        let max_live_fraction = match urgency {
            Urgency::Deferrable if garbage_bytes <= live_bytes => 0.25,
            Urgency::Deferrable | Urgency::Normal => 0.5,
            Urgency::DiskFull => 0.875,
        };
        garbage_bytes -= count_garbage(file);
        get_live_fraction(file) < max_live_fraction
    });
    selected_files.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns files of 100 bytes.
    fn create_files(live_sizes: &[u64]) -> Vec<FileUsage> {
        Vec::from_iter((0..).zip(live_sizes).map(|(id, &live_bytes)| FileUsage {
            id: FileId(id),
            image_bytes: 100,
            live_bytes,
        }))
    }

    fn select_indexes(live_sizes: &[u64], urgency: Urgency) -> Vec<u32> {
        let files = select_files(create_files(live_sizes), urgency);
        files.iter().map(|file| file.id.0).collect()
    }

    #[test]
    fn idle_database_compacts_every_file_that_is_mostly_garbage() {
        assert_eq!(
            select_indexes(&[49, 100, 0, 50, 24, 100], Urgency::Normal),
            [2, 4, 0]
        );
    }

    #[test]
    fn written_database_waits_for_more_garbage() {
        assert_eq!(
            select_indexes(&[49, 100, 0, 50, 24, 100], Urgency::Deferrable),
            [2, 4]
        );
    }

    #[test]
    fn written_database_compacts_its_emptiest_files_until_half_of_all_bytes_are_live() {
        assert_eq!(
            select_indexes(&[45, 30, 48, 40], Urgency::Deferrable),
            [1, 3]
        );
    }

    #[test]
    fn full_disk_compacts_every_file_that_is_an_eighth_garbage() {
        assert_eq!(
            select_indexes(&[87, 100, 60, 88], Urgency::DiskFull),
            [2, 0]
        );
    }
}
