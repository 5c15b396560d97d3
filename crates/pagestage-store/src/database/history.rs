//! Keeps a history from using the LSNs, epochs and generations of a lost one again (R14).
//!
//! Clients, hosts' logs and the holders of extents keep those numbers without a history. How many the
//! lost records have used is unknown, so a history skips far more than a log can use between a backup
//! and an override. The amount depends on its identifier, which separates two forks of one state.

use pagestage_proto::{Epoch, HistoryId, HistoryStart, Lsn, StoreError};

use super::state::State;

/// A history skips at least 2 to the power of `min_bits` numbers, and up to 64 times as many.
fn compute_skip(history: HistoryId, min_bits: u32) -> u64 {
    const SPREAD_BITS: u32 = 6;
    // Fibonacci hashing. The result is part of the log's format.
    let hash = history.0.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (1 << min_bits) + (hash >> (u64::BITS - min_bits - SPREAD_BITS))
}

/// The skips leave room for about 2,000 overrides of a database.
const MIN_SKIPPED_LSN_BITS: u32 = 40;
const MIN_SKIPPED_EPOCH_BITS: u32 = 14;
const MIN_SKIPPED_REWRITE_BITS: u32 = 16;

impl State {
    /// The open epoch continues. Its writer finds by the log's digest whether a record is lost (R1).
    pub fn start_history(&mut self, id: HistoryId) {
        self.history.starts.push(HistoryStart {
            id,
            fork_lsn: self.last_lsn,
            skipped_lsns: None,
        });
        (self.rewrites).skip_numbers(compute_skip(id, MIN_SKIPPED_REWRITE_BITS) as u32);
    }

    /// Returns the epoch of a new attach after `epoch`. The first one of a history also skips LSNs.
    pub fn allocate_epoch(&mut self, epoch: Epoch) -> Option<Epoch> {
        let start = self.history.starts.last_mut();
        let Some(start) = start.filter(|start| start.skipped_lsns.is_none()) else {
            return epoch.0.checked_add(1).map(Epoch);
        };
        let epoch = (epoch.0).checked_add(compute_skip(start.id, MIN_SKIPPED_EPOCH_BITS) as u32)?;
        let last_lsn = Lsn(self.last_lsn.0 + compute_skip(start.id, MIN_SKIPPED_LSN_BITS));
        start.skipped_lsns = Some(self.last_lsn.next()..last_lsn);
        self.last_lsn = last_lsn;
        Some(Epoch(epoch))
    }

    /// Fails unless the log has `lsn`.
    pub fn check_lsn(&self, lsn: Lsn) -> Result<(), StoreError> {
        self.history.check_lsn(self.database, lsn, self.last_lsn)
    }
}
