//! Compares a data directory with a store that has a control page of format version 1.
//!
//! Such a store has no WAL. Both sides have a sequence number, and the sizes of the hidden relations
//! from 1 encode the WAL position on which the store depends. The first base copy drops those.

use crate::state_file::RunState;
use crate::{RunId, Snapshot, layout};

/// The state file with the directory's sequence number.
pub const SEQUENCE_FILE_NAME: &str = "sequence";

const BYTES_PER_BLOCK: u64 = 8;
const BYTES_PER_RELATION: u64 = BYTES_PER_BLOCK << 31;

/// The file was written first, so a crash can have left it one ahead of the store.
pub(super) fn matches_sequence(run: &RunState, local_sequence: u64, store_sequence: u64) -> bool {
    run.run_id == RunId::default()
        && (store_sequence..=store_sequence + 1).contains(&local_sequence)
}

pub(super) fn get_wal_position(snapshot: &Snapshot) -> u64 {
    let last_number =
        (snapshot.relations.keys()).rfind(|&&number| number.0 > 0 && layout::is_hidden(number));
    last_number.map_or(0, |&number| {
        (number.0 - 1) * BYTES_PER_RELATION
            + u64::from(snapshot.count_blocks(number)) * BYTES_PER_BLOCK
    })
}
