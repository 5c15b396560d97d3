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
}
