//! Finds the rows that a concurrent PostgreSQL index build has missed, without a scan (V1-V6).
//!
//! While an index is built, the writers of its table append a [`Record`] to an [`InsertionLog`] for
//! each new HOT chain, and for each entry that they insert into the index themselves. A [`Round`]
//! selects the records between two snapshots. Sorted as [`SortKey`]s and passed through a [`Merge`],
//! they give the missing rows in the table's order.
//!
//! The crate calls no server function. [`Record`], [`Snapshot`] and [`Coverage`] are serializable,
//! so the build and the rounds need not run on the server that writes the log.

mod log;
mod record;
mod round;
mod snapshot;

pub use log::{InsertionLog, LogError, LogView};
pub use record::{Record, RowId};
pub use round::{Coverage, Merge, Round, RowState, SortKey, Source, should_run_round};
pub use snapshot::Snapshot;
