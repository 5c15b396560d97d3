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
    /// The LSNs that the history's first attach has left to the lost records. `None` until then.
    pub skipped_lsns: Option<Range<Lsn>>,
}

/// The overrides that the log of a database has passed through, oldest first.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseHistory {
    pub starts: Vec<HistoryStart>,
}

impl DatabaseHistory {
    pub fn get_id(&self) -> HistoryId {
        (self.starts.last()).map_or(HistoryId::ORIGINAL, |start| start.id)
    }

    /// Returns whether no writer has attached since the last override.
    pub fn awaits_first_attach(&self) -> bool {
        (self.starts.last()).is_some_and(|start| start.skipped_lsns.is_none())
    }

    /// Returns the LSN up to which this log has the records of `other`, or `None` if that is this
    /// history. It is 0 for a history that is no ancestor.
    pub fn find_fork_lsn(&self, other: HistoryId) -> Option<Lsn> {
        let parents =
            std::iter::once(HistoryId::ORIGINAL).chain(self.starts.iter().map(|start| start.id));
        let child = parents.zip(&self.starts).find(|(id, _)| *id == other);
        (other != self.get_id()).then(|| child.map_or(Lsn(0), |(_, start)| start.fork_lsn))
    }

    /// Returns the start of the history that has skipped `lsn`.
    fn find_skip(&self, lsn: Lsn) -> Option<(&HistoryStart, &Range<Lsn>)> {
        (self.starts.iter())
            .filter_map(|start| Some((start, start.skipped_lsns.as_ref()?)))
            .find(|(_, lsns)| lsns.contains(&lsn))
    }

    /// Returns the greatest LSN up to `lsn` that is not skipped.
    pub fn round_down(&self, lsn: Lsn) -> Lsn {
        (self.find_skip(lsn)).map_or(lsn, |(_, lsns)| Lsn(lsns.start.0.saturating_sub(1)))
    }

    /// Fails unless `lsn` is in the log of `database`, which ends at `last_lsn`. A skipped LSN can only
    /// be of a lost record.
    pub fn check_lsn(
        &self,
        database: DatabaseId,
        lsn: Lsn,
        last_lsn: Lsn,
    ) -> Result<(), StoreError> {
        match self.find_skip(lsn) {
            Some((start, _)) => Err(self.build_change_error(database, start.fork_lsn)),
            None if lsn > last_lsn => Err(StoreError::LsnInFuture { lsn, last_lsn }),
            None => Ok(()),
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
        let start = HistoryStart {
            id: HistoryId(5),
            fork_lsn: Lsn(2),
            skipped_lsns: Some(Lsn(4)..Lsn(6)),
        };
        let history = DatabaseHistory {
            starts: vec![start],
        };
        let lsns = [3, 4, 5, 6, 7].map(Lsn);
        assert_eq!(
            lsns.map(|lsn| history.check_lsn(DatabaseId(0), lsn, Lsn(6)).is_ok()),
            [true, false, false, true, false]
        );
        assert_eq!(lsns.map(|lsn| history.round_down(lsn).0), [3, 3, 3, 6, 7]);
    }

    #[test]
    fn each_ancestor_is_shared_up_to_its_own_fork() {
        let starts = [(5, 100), (9, 200)].map(|(id, lsn)| HistoryStart {
            id: HistoryId(id),
            fork_lsn: Lsn(lsn),
            skipped_lsns: None,
        });
        let history = DatabaseHistory {
            starts: starts.into(),
        };
        assert_eq!(
            [0, 5, 7, 9].map(|id| history.find_fork_lsn(HistoryId(id))),
            [Some(Lsn(100)), Some(Lsn(200)), Some(Lsn(0)), None]
        );
    }
}
