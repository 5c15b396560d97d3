//! The result of a run. Its serialized form is the stable output of `--json`.

use std::fmt;

use serde::Serialize;

use crate::schedule::Location;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum JobOutcome {
    /// Every index is rebuilt or skipped.
    Complete,
    /// A server or an index has an error.
    Failed,
    /// The deadline has left work undone, and nothing has failed.
    Deadline,
    /// A signal has left work undone.
    Interrupted,
}

#[derive(Debug, Serialize)]
pub struct JobReport {
    pub outcome: JobOutcome,
    pub elapsed_seconds: f64,
    pub servers: Vec<ServerReport>,
}

#[derive(Debug, Default, Serialize)]
pub struct ServerReport {
    /// `host:port,.../database`.
    pub server: String,
    /// The errors that concern no single index.
    pub errors: Vec<String>,
    /// Largest first.
    pub indexes: Vec<IndexReport>,
    /// The invalid indexes of this or an earlier run that this run has dropped.
    pub removed_indexes: Vec<String>,
    /// Whether an invalid index of this run may remain, for the next run to drop.
    pub cleanup_pending: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum IndexOutcome {
    Rebuilt,
    /// By the run that this one continues, or by a concurrent one.
    AlreadyRebuilt,
    Skipped,
    Failed,
    /// The run has stopped first, or has lost the server.
    Unfinished,
}

impl fmt::Display for IndexOutcome {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Rebuilt => "rebuilt",
            Self::AlreadyRebuilt => "already rebuilt",
            Self::Skipped => "skipped",
            Self::Failed => "failed",
            Self::Unfinished => "unfinished",
        })
    }
}

#[derive(Debug, Serialize)]
pub struct IndexReport {
    /// Qualified and quoted, as is `table`.
    pub index: String,
    pub table: String,
    /// The size at the start of the run.
    pub bytes: u64,
    pub outcome: IndexOutcome,
    /// Why it was skipped, or the error of its last attempt.
    pub reason: Option<String>,
    pub attempt_count: u32,
    /// Where the last attempt was sent. Null if the server's settings chose.
    pub location: Option<Location>,
    /// The duration of the last attempt.
    pub elapsed_seconds: f64,
}
