//! The histories of a database, which an override of the quarantine separates (R13, R14).

use std::ops::Range;
use std::time::{SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

use crate::{DatabaseId, HistoryId, Lsn, StoreError};

/// The low bits of a [`HistoryId`]. The others are milliseconds since 1970.
const RANDOM_BIT_COUNT: u32 = 21;

impl HistoryId {
    /// The history of a group until its first override.
    pub const ORIGINAL: Self = Self(0);

    /// Returns a greater identifier. Of two overrides that do not know of each other, the later one
    /// has the greater identifier if the clocks allow it. Safety needs only that they differ.
    pub fn derive_successor(self, now: SystemTime, random_bits: u64) -> Self {
        let elapsed = now.duration_since(UNIX_EPOCH).unwrap_or_default();
        let time = (elapsed.as_millis() as u64).max((self.0 >> RANDOM_BIT_COUNT) + 1);
        Self(time << RANDOM_BIT_COUNT | random_bits >> (u64::BITS - RANDOM_BIT_COUNT))
    }
}

/// Where a history continues its parent.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryStart {
    pub id: HistoryId,
    /// The parent's records up to this LSN are in the history. Later ones may be lost.
    pub fork_lsn: Lsn,
    /// Whether a writer has attached in this history.
    pub has_attach: bool,
}

/// The overrides that the log of a database has passed through, and its gaps, each oldest first.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseHistory {
    pub starts: Vec<HistoryStart>,
    /// The LSNs that attaches have skipped. Only a lost record can have one of them (R14).
    pub skipped_lsns: Vec<Range<Lsn>>,
}

impl DatabaseHistory {
    pub fn get_id(&self) -> HistoryId {
        (self.starts.last()).map_or(HistoryId::ORIGINAL, |start| start.id)
    }

    /// Returns whether no writer has attached since the last override.
    pub fn awaits_first_attach(&self) -> bool {
        (self.starts.last()).is_some_and(|start| !start.has_attach)
    }

    /// Returns the LSN up to which this log has the records of `other`, or `None` if that is this
    /// history. It is 0 for a history that is no ancestor.
    pub fn find_fork_lsn(&self, other: HistoryId) -> Option<Lsn> {
        let parents =
            std::iter::once(HistoryId::ORIGINAL).chain(self.starts.iter().map(|start| start.id));
        let child = parents.zip(&self.starts).find(|(id, _)| *id == other);
        (other != self.get_id()).then(|| child.map_or(Lsn(0), |(_, start)| start.fork_lsn))
    }

    /// Returns the greatest LSN up to `lsn` that is not skipped.
    pub fn round_down(&self, lsn: Lsn) -> Lsn {
        let index = self.skipped_lsns.partition_point(|lsns| lsns.end <= lsn);
        match self.skipped_lsns.get(index) {
            Some(lsns) if lsns.contains(&lsn) => Lsn(lsns.start.0.saturating_sub(1)),
            _ => lsn,
        }
    }

    /// Fails unless `lsn` is in the log of `database`, which ends at `last_lsn`. A skipped LSN can only
    /// be of a lost record.
    pub fn check_lsn(
        &self,
        database: DatabaseId,
        lsn: Lsn,
        last_lsn: Lsn,
    ) -> Result<(), StoreError> {
        match self.round_down(lsn) {
            fork_lsn if fork_lsn < lsn => Err(self.build_change_error(database, fork_lsn)),
            _ if lsn > last_lsn => Err(StoreError::LsnInFuture { lsn, last_lsn }),
            _ => Ok(()),
        }
    }

    /// Fails unless this is the history `expected`.
    pub fn check_id(&self, database: DatabaseId, expected: HistoryId) -> Result<(), StoreError> {
        (self.find_fork_lsn(expected))
            .map_or(Ok(()), |lsn| Err(self.build_change_error(database, lsn)))
    }

    fn build_change_error(&self, database: DatabaseId, fork_lsn: Lsn) -> StoreError {
        StoreError::HistoryChanged {
            database,
            history: self.get_id(),
            fork_lsn,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_successor_is_greater_whatever_the_clock_shows() {
        let now = UNIX_EPOCH + Duration::from_secs(1_800_000_000);
        let first = HistoryId::ORIGINAL.derive_successor(now, u64::MAX);
        for time in [now, UNIX_EPOCH, UNIX_EPOCH - Duration::from_secs(1)] {
            assert!(first.derive_successor(time, 0) > first);
            assert!(HistoryId::ORIGINAL.derive_successor(time, 0) > HistoryId::ORIGINAL);
        }
        let later_sibling = HistoryId::ORIGINAL.derive_successor(now + Duration::from_millis(1), 0);
        assert!(later_sibling > first);
    }

    #[test]
    fn only_skipped_and_future_lsns_are_refused() {
        let history = DatabaseHistory {
            starts: Vec::new(),
            skipped_lsns: vec![Lsn(1)..Lsn(2), Lsn(4)..Lsn(6), Lsn(7)..Lsn(8)],
        };
        let lsns = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9].map(Lsn);
        let is_accepted = |lsn: &Lsn| history.check_lsn(DatabaseId(0), *lsn, Lsn(8)).is_ok();
        assert_eq!(
            Vec::from_iter(lsns.into_iter().filter(is_accepted)),
            [0, 2, 3, 6, 8].map(Lsn)
        );
        assert_eq!(
            lsns.map(|lsn| history.round_down(lsn).0),
            [0, 0, 2, 3, 3, 3, 6, 6, 8, 9]
        );
    }

    #[test]
    fn each_ancestor_is_shared_up_to_its_own_fork() {
        let starts = [(5, 100), (9, 200)].map(|(id, lsn)| HistoryStart {
            id: HistoryId(id),
            fork_lsn: Lsn(lsn),
            has_attach: false,
        });
        let history = DatabaseHistory {
            starts: starts.into(),
            skipped_lsns: Vec::new(),
        };
        assert_eq!(
            [0, 5, 7, 9].map(|id| history.find_fork_lsn(HistoryId(id))),
            [Some(Lsn(100)), Some(Lsn(200)), Some(Lsn(0)), None]
        );
    }
}
