//! Estimates the disk space of a PostgreSQL index build, and decides when the build may start (A1 to A3).
//!
//! [`IndexKind`] gives the cost of one row, [`Sample`] extrapolates the costs of some table blocks
//! to a [`Demand`], and [`plan_admission`] compares that with the space. Nothing here does I/O.

mod admission;
mod cost;
mod sample;

use std::ops::Add;

pub use admission::{Budget, Budgets, Decision, Limit, Shortage, plan_admission};
pub use cost::{IndexKind, RowCost, RowValues};
pub use sample::Sample;

/// An estimate of a size.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct Estimate {
    /// A lower bound. Only this can refuse a build (A1).
    pub min_bytes: u64,
    /// Rather too high than too low, and at least `min_bytes`.
    pub expected_bytes: u64,
}

impl Estimate {
    pub const fn exact(bytes: u64) -> Self {
        Self::new(bytes, bytes)
    }

    pub const fn new(min_bytes: u64, expected_bytes: u64) -> Self {
        Self {
            min_bytes,
            expected_bytes,
        }
    }
}

impl Add for Estimate {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self::new(
            self.min_bytes + other.min_bytes,
            self.expected_bytes + other.expected_bytes,
        )
    }
}

/// The space that a build needs at its peak.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct Demand {
    pub index: Estimate,
    /// The server's temporary files, which exist until the last page is written.
    pub sort: Estimate,
}
