//! What the store tells a writer about its disk space (Q1 to Q6).

use std::fmt;

use serde::{Deserialize, Serialize};

/// Which new work a database may begin. Each state refuses all that the previous one does.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SpaceState {
    #[default]
    Available,
    /// The live relations have reached the database's quota.
    OverQuota,
    /// Only the margin for deletions and the reservations are free.
    Full,
    /// Only the reservations are free.
    Exhausted,
}

/// Work that has no reservation. Drops and the completion of accepted work have one.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SpaceDemand {
    /// It adds data.
    Growth,
    /// It takes space now to free space later, as a deletion of rows does.
    Cleanup,
}

impl SpaceState {
    /// In ascending order, so that a state's discriminant is its index.
    pub const ALL: [Self; 4] = [
        Self::Available,
        Self::OverQuota,
        Self::Full,
        Self::Exhausted,
    ];

    /// Returns whether work with `demand` may begin or continue (Q3).
    pub fn admits_demand(self, demand: SpaceDemand) -> bool {
        match demand {
            SpaceDemand::Growth => self == Self::Available,
            SpaceDemand::Cleanup => self < Self::Exhausted,
        }
    }
}

impl fmt::Display for SpaceState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Available => "available",
            Self::OverQuota => "over quota",
            Self::Full => "full",
            Self::Exhausted => "exhausted",
        })
    }
}

/// What a writer may do until its next heartbeat is answered.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpaceGrant {
    pub state: SpaceState,
    /// The size of the pages that admitted work may add or change (Q4).
    pub granted_bytes: u64,
    /// What the quota leaves, or `u64::MAX` without one.
    pub remaining_quota_bytes: u64,
}

/// The logged limits of one database.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpaceLimits {
    /// The uncompressed size of the live relations at which growth fails (Q5).
    pub quota_bytes: Option<u64>,
    /// The space that each replica's node keeps for the writer's accepted work (Q1).
    pub reserved_bytes: u64,
}
