//! The nightly job: it runs `REINDEX INDEX CONCURRENTLY` for many indexes on many servers.
//!
//! `schedule` decides what starts, `job` carries that out, and `attempt` rebuilds one index. The code
//! cites the invariants N1 to N5 of `docs/internals/design.md`.

mod attempt;
mod catalog;
mod connection;
mod deadline;
mod error;
mod job;
mod leftovers;
mod monitor;
mod progress;
mod recorder;
mod records;
mod report;
mod schedule;

pub use catalog::Selection;
pub use connection::ServerAddress;
pub use deadline::parse_deadline;
pub use error::Error;
pub use job::{JobOptions, run_job};
pub use report::{IndexOutcome, IndexReport, JobOutcome, JobReport, ServerReport};
pub use schedule::Location;
