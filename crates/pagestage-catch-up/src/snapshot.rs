//! The part of an MVCC snapshot that decides about top-level transactions.

use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    xmax: u32,
    /// Sorted by value.
    running_xids: Vec<u32>,
}

impl Snapshot {
    /// `running_xids` must include each top-level transaction before `xmax` that was in progress.
    /// A standby's snapshot has them in `subxip`, so pass that array as well as `xip`.
    pub fn new(xmax: u32, running_xids: impl IntoIterator<Item = u32>) -> Self {
        let mut running_xids = Vec::from_iter(running_xids);
        running_xids.sort_unstable();
        Self { xmax, running_xids }
    }

    /// Returns whether the top-level transaction `xid` had committed or aborted.
    pub fn has_ended(&self, xid: u32) -> bool {
        let precedes_xmax = xid.wrapping_sub(self.xmax).cast_signed() < 0;
        precedes_xmax && self.running_xids.binary_search(&xid).is_err()
    }

    /// Returns the snapshot in which a transaction has ended if it has in `self` or in `other`.
    pub fn merge(&self, other: &Self) -> Self {
        let is_other_newer = self.xmax.wrapping_sub(other.xmax).cast_signed() < 0;
        let (older, newer) = if is_other_newer {
            (self, other)
        } else {
            (other, self)
        };
        let running_xids = newer.running_xids.iter().copied();
        Self::new(
            newer.xmax,
            running_xids.filter(|&xid| !older.has_ended(xid)),
        )
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const XID_COUNT: u32 = 12;

    proptest! {
        #[test]
        fn merged_snapshot_shows_the_ends_of_both(
            first_xid in prop_oneof![Just(u32::MAX - XID_COUNT / 2), any::<u32>()],
            parts in prop::array::uniform2((0..XID_COUNT, prop::collection::vec(0..XID_COUNT, 0..6))),
        ) {
            let [first, second] = parts.map(|(xmax, xids)| {
                let get_xid = |offset| first_xid.wrapping_add(offset);
                Snapshot::new(get_xid(xmax), xids.into_iter().map(get_xid))
            });
            for xid in (0..XID_COUNT).map(|offset| first_xid.wrapping_add(offset)) {
                let expected = first.has_ended(xid) || second.has_ended(xid);
                prop_assert_eq!(first.merge(&second).has_ended(xid), expected);
            }
        }
    }
}
