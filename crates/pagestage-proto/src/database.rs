//! The state of a whole database, for its listing and its drop (R16).

use serde::{Deserialize, Serialize};

use crate::{DatabaseId, Epoch, Generation, Lsn, SpaceLimits, SpaceState, WriterId};

/// What the leader of a database knows about it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseStatus {
    pub database: DatabaseId,
    pub last_lsn: Lsn,
    /// `Epoch(0)` before the first attach.
    pub epoch: Epoch,
    /// The live relations, provisional ones included.
    pub relation_count: u64,
    /// The pages in all forks of those relations.
    pub page_count: u64,
    /// The size of one copy of the logged pages and the extents, with their retained history.
    pub stored_bytes: u64,
    pub space_limits: SpaceLimits,
    pub space_state: SpaceState,
    pub reader_lease_count: u64,
    /// The writer whose lease is live.
    pub writer: Option<LiveWriter>,
    /// A drop has sealed the log, and the database is about to disappear.
    pub is_sealed: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LiveWriter {
    pub id: WriterId,
    /// The time since its last heartbeat. `None` if this leader has had none, and only assumes a lease.
    pub silence_ms: Option<u64>,
}

/// The greatest numbers that a dropped database has used. A later one with its number continues them.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsedNumbers {
    pub lsn: Lsn,
    pub epoch: Epoch,
    pub rewrite_number: u32,
}

impl UsedNumbers {
    /// Returns whether the dropped database has allocated `generation`, or could have.
    pub fn includes_generation(&self, generation: Generation) -> bool {
        match generation.is_rewrite() {
            true => generation.0 <= self.rewrite_number.into(),
            false => generation.epoch() <= self.epoch,
        }
    }
}
