//! Leases with which readers keep history beyond the retention period (R12).

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{DatabaseId, Lsn, ReaderLeaseId};

/// Most leases on one database.
pub const MAX_READER_LEASES: usize = 1024;

/// Most bytes in the name of a lease.
pub const MAX_READER_NAME_BYTES: usize = 128;

/// Most bytes in the report of a lease.
pub const MAX_READER_REPORT_BYTES: usize = 128;

/// Longest silence that a reader can ask a lease to outlast.
pub const MAX_READER_LEASE_TIMEOUT: Duration = Duration::from_hours(1);

/// A claim on all that reads of `database` at `lsn` or later need. It is not tied to a connection,
/// so any process that knows `id` can renew or release it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReaderLease {
    pub database: DatabaseId,
    pub id: ReaderLeaseId,
    pub lsn: Lsn,
}

/// What a reader asks for.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReaderLeaseTerms {
    pub id: ReaderLeaseId,
    /// `None` is the end of the log.
    pub lsn: Option<Lsn>,
    /// Tells an operator who holds the lease.
    pub name: String,
    /// The lease expires after this long without a renewal.
    pub timeout_ms: u32,
}

/// A lease as an operator sees it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReaderLeaseStatus {
    /// Its `id` is 0 unless the requester may administer the store (R9).
    pub lease: ReaderLease,
    pub name: String,
    /// The pages that were written, truncated or dropped after the lease's LSN, before compression.
    pub history_bytes: u64,
}

/// What the holder of a lease has last told the writer (S10).
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReaderReport {
    /// That of the lease.
    pub name: String,
    /// The store does not interpret it.
    pub payload: Bytes,
    /// The time since the last renewal, or since the election of the leader if that is later.
    pub silence_ms: u64,
}
