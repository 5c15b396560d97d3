//! The free disk space that all replicas of a node share (R5).

use parking_lot::Mutex;

/// Unless the disk is nearly full, the copies of all running compactions take at most the free space
/// divided by this.
const NODE_DIVISOR: u64 = 4;

/// One compaction takes at most the unreserved part of that space divided by this.
const ROUND_DIVISOR: u64 = 4;

/// On a nearly full disk, rounds of one file may together take this much, up to three quarters of the
/// free space. One large file would otherwise block the replicas whose garbage is filling the disk.
const SINGLE_FILE_ROUND_BYTES: u64 = 256 << 20;

/// Keeps the compactions of a node from filling its disk: each frees nothing until it has copied
/// all its images.
#[derive(Debug, Default)]
pub struct SharedSpace {
    /// With at most this much free space, a replica keeps no space for later reuse or compaction.
    pub(super) low_space_bytes: u64,
    reserved_bytes: Mutex<u64>,
}

/// Space for the copies of one compaction. Dropping it ends the reservation.
pub(super) struct CopyReservation<'a> {
    pub file_count: usize,
    byte_count: u64,
    space: &'a SharedSpace,
}

impl SharedSpace {
    pub fn new(low_space_bytes: u64) -> Self {
        Self {
            low_space_bytes,
            ..Self::default()
        }
    }

    /// Reserves space for the first of the files whose live images have the sizes `copy_bytes`.
    /// Returns `None` if the first file must wait for another compaction to end.
    pub(super) fn try_reserve_copies(
        &self,
        copy_bytes: impl IntoIterator<Item = u64>,
        free_bytes: u64,
    ) -> Option<CopyReservation<'_>> {
        let mut reserved_bytes = self.reserved_bytes.lock();
        let unreserved_bytes = (free_bytes / NODE_DIVISOR).saturating_sub(*reserved_bytes);
        let single_file_bytes = SINGLE_FILE_ROUND_BYTES
            .min(free_bytes / 4 * 3)
            .saturating_sub(*reserved_bytes)
            .max(unreserved_bytes);
        let total_bytes = copy_bytes.into_iter().scan(0, |total_bytes, file_bytes| {
            *total_bytes += file_bytes;
            Some(*total_bytes)
        });
        let (file_count, byte_count) = ((1..).zip(total_bytes))
            .take_while(|&(file_count, byte_count)| match file_count {
                // On a full disk, the failure of this attempt is what frees space.
                1 => byte_count <= single_file_bytes || *reserved_bytes == 0,
                _ => byte_count <= unreserved_bytes / ROUND_DIVISOR,
            })
            .last()?;
        *reserved_bytes += byte_count;
        Some(CopyReservation {
            file_count,
            byte_count,
            space: self,
        })
    }
}

impl Drop for CopyReservation<'_> {
    fn drop(&mut self) {
        *self.space.reserved_bytes.lock() -= self.byte_count;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_compactions_share_a_quarter_of_a_large_free_space() {
        let space = SharedSpace::default();
        let reserve_copies = || space.try_reserve_copies([40 << 20; 100], 2560 << 20);
        let reservations = Vec::from_iter((0..40).filter_map(|_| reserve_copies()));
        let file_counts = reservations.iter().map(|copies| copies.file_count);
        assert_eq!(Vec::from_iter(file_counts), [4, 3, 2, 1, 1, 1, 1, 1, 1, 1]);
        drop(reservations);
        assert_eq!(reserve_copies().unwrap().file_count, 4);
    }

    #[test]
    fn large_file_on_a_nearly_full_disk_leaves_room_for_small_ones() {
        let space = SharedSpace::default();
        let reservations =
            [64, 8, 8, 64].map(|size_mib| space.try_reserve_copies([size_mib << 20], 170 << 20));
        assert_eq!(
            reservations.each_ref().map(Option::is_some),
            [true, true, true, false]
        );
    }

    #[test]
    fn full_disk_admits_one_file_at_a_time_and_all_empty_files() {
        let space = SharedSpace::default();
        let first_reservation = space.try_reserve_copies([10, 10], 0).unwrap();
        assert_eq!(first_reservation.file_count, 1);
        assert!(space.try_reserve_copies([10], 0).is_none());
        let empty_reservation = space.try_reserve_copies([0, 0, 10], 0).unwrap();
        assert_eq!(empty_reservation.file_count, 2);
    }
}
