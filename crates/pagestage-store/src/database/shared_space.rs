//! The free disk space that all replicas of a node share (R5).

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use pagestage_scheduler::{PacingConfig, Scheduler};
use parking_lot::Mutex;

/// The copies of all running compactions take at most the free space divided by this.
const NODE_DIVISOR: u64 = 4;

/// One compaction takes at most the unreserved part of that space divided by this.
const ROUND_DIVISOR: u64 = 4;

/// Keeps the compactions of a node from filling its disk: each frees nothing until it has copied
/// all its images.
#[derive(Debug, Default)]
pub struct SharedSpace {
    /// The larger of the settings below which the node refuses extents and growth.
    min_free_bytes: u64,
    /// The free space that the databases' reservations keep from growth (Q1).
    pub(crate) protected_bytes: AtomicU64,
    reserved_bytes: Mutex<u64>,
    /// Admits all background work of the node (R6).
    pub(crate) scheduler: Arc<Scheduler>,
}

/// Space for the copies of one compaction. Dropping it ends the reservation.
pub(super) struct CopyReservation<'a> {
    pub file_count: usize,
    pub byte_count: u64,
    space: &'a SharedSpace,
}

impl SharedSpace {
    pub fn new(min_free_bytes: u64, pacing: PacingConfig) -> Self {
        Self {
            min_free_bytes,
            scheduler: Arc::new(Scheduler::new(pacing)),
            ..Self::default()
        }
    }

    /// Returns the free space below which the node refuses extents or growth.
    pub(super) fn get_min_free_bytes(&self) -> u64 {
        (self.min_free_bytes).max(self.protected_bytes.load(Ordering::Relaxed))
    }

    /// Returns whether `copy_bytes` can be reserved once no other compaction is running.
    pub(super) fn can_copy(copy_bytes: u64, free_bytes: u64) -> bool {
        copy_bytes <= free_bytes / NODE_DIVISOR
    }

    /// Reserves space for the first of the files whose live images have the sizes `copy_bytes`.
    /// Returns `None` if the first file does not fit.
    pub(super) fn try_reserve_copies(
        &self,
        copy_bytes: impl IntoIterator<Item = u64>,
        free_bytes: u64,
    ) -> Option<CopyReservation<'_>> {
        let mut reserved_bytes = self.reserved_bytes.lock();
        let unreserved_bytes = (free_bytes / NODE_DIVISOR).saturating_sub(*reserved_bytes);
        let total_bytes = copy_bytes.into_iter().scan(0, |total_bytes, file_bytes| {
            *total_bytes += file_bytes;
            Some(*total_bytes)
        });
        let (file_count, byte_count) = ((1..).zip(total_bytes))
            .take_while(|&(file_count, byte_count)| match file_count {
                1 => byte_count <= unreserved_bytes,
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

    /// Holes cannot free compressed images that share their disk blocks with live ones.
    #[test]
    fn store_that_refuses_pages_can_compact_a_half_live_file_by_default() {
        let file_bytes = crate::database::DatabaseConfig::default().image_file_size.0;
        let min_free_bytes = crate::ReplicationConfig::default().min_free_space.0;
        // Deletions can take the other half.
        assert!(SharedSpace::can_copy(file_bytes / 2, min_free_bytes / 2));
    }

    #[test]
    fn full_disk_admits_only_empty_files() {
        let space = SharedSpace::default();
        assert!(space.try_reserve_copies([10, 10], 0).is_none());
        let empty_reservation = space.try_reserve_copies([0, 0, 10], 0).unwrap();
        assert_eq!(empty_reservation.file_count, 2);
    }
}
