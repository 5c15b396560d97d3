//! The kinds of background work.

use pagestage_proto::{BuildId, DatabaseId};

/// A party to the fair share. Each distinct value gets the same share of the rate, times its priority.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Work {
    /// The extents of one build.
    Upload(BuildId),
    /// The pages of one build that go through the log.
    LoggedPages(BuildId),
    /// Bulk reads of one generation.
    Scan(BuildId),
    /// Copies of extents and snapshots of databases.
    Repair,
    /// Write-back of staged pages.
    Writeback,
    /// Frees space that is needed soon.
    Deletion,
    /// Frees cached files whose space nothing waits for. A virtual machine can stall seconds after it
    /// has freed much page cache.
    DeferredDeletion,
    /// Frees disk space of a store node that nothing waits for.
    Reclamation,
    /// Rewrites the pages of one database.
    Compaction(DatabaseId),
    /// Verifies the logged pages of one database or, with `None`, the extents.
    Scrub(Option<DatabaseId>),
}

impl Work {
    /// Returns the bytes of the rate that `byte_count` bytes of this work take.
    pub(crate) fn compute_cost(self, byte_count: u64) -> u64 {
        match self {
            // It is written to the log and to an image file.
            Self::LoggedPages(_) => 2 * byte_count,
            Self::Scan(_) => byte_count / 2,
            // A discard delays commits as much as a write of the same size.
            _ => byte_count,
        }
    }

    /// If nothing is gained by finishing sooner, returns the multiple of `min_rate` that suffices
    /// under load.
    pub(crate) fn get_deferred_rate_factor(self) -> Option<f64> {
        match self {
            Self::Reclamation => Some(4.0),
            Self::Compaction(_) => Some(2.0),
            Self::DeferredDeletion => Some(1.0),
            Self::Scrub(_) => Some(0.5),
            _ => None,
        }
    }

    pub(crate) fn is_deferrable(self) -> bool {
        self.get_deferred_rate_factor().is_some()
    }
}
