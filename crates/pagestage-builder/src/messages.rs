//! What a primary and a builder tell each other. Text from a server is in its database's encoding.

use std::borrow::Cow;

use pagestage_catch_up::{RowId, Snapshot};
use pagestage_proto::{BuildId, Manifest, WaitReason};
use serde::{Deserialize, Serialize};

/// The most rows in one [`Command::Insert`], which then has about 2 MB.
pub const MAX_ROWS_PER_COMMAND: usize = 1 << 18;

/// A job begins with `Build`. Any number of rounds follow, each an `Advance` and its `Insert`s.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Command {
    /// Answered with [`Reply::Built`] or [`Reply::Busy`].
    Build(Box<JobSpecification>),
    /// Replays the WAL to at least this position; answered with [`Reply::Advanced`].
    Advance { wal_position: u64 },
    /// Inserts the versions of these rows that the last snapshot sees; answered with
    /// [`Reply::Inserted`].
    Insert(Vec<RowId>),
    /// Answered with [`Reply::Uploaded`], or with [`Reply::TooLarge`] if the index has more than
    /// `max_bytes` (Q5). Only another `Upload` can follow.
    Upload { max_bytes: u64 },
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct JobSpecification {
    pub build: BuildId,
    /// For the builder's log.
    pub index_name: String,
    pub database_oid: u32,
    pub table_oid: u32,
    /// 0 if the table has no TOAST table.
    pub toast_table_oid: u32,
    pub index_oid: u32,
    /// The end of a record that follows the build's first wait for writers (B1).
    pub wal_position: u64,
    /// Includes the TOAST table.
    pub table_bytes: u64,
    pub shared_buffer_bytes: u64,
    /// The primary's `max_worker_processes`, and the session's `max_parallel_maintenance_workers`.
    pub primary_worker_count: u32,
    /// The other settings that a standby of the primary needs.
    pub server_settings: Vec<(String, String)>,
    pub session_settings: Vec<SessionSetting>,
    pub versions: Vec<Version>,
}

/// A parameter of the primary's session, with the privileges by which it was set.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionSetting {
    pub name: Vec<u8>,
    pub value: Vec<u8>,
    /// The server's `GucContext`.
    pub context: u32,
    pub role_oid: u32,
}

/// The version of something that can change an index's contents (B8).
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    pub component: String,
    pub version: String,
}

impl Version {
    /// Starts the `component` of a mapped library.
    pub const LIBRARY_PREFIX: &str = "library ";
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct BuildResult {
    pub table_row_count: f64,
    pub index_entry_count: f64,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    /// The builder has no free slot, and has done nothing.
    Busy,
    /// The index has the rows that `snapshot` sees (B2).
    Built {
        result: BuildResult,
        snapshot: Snapshot,
    },
    Advanced(Snapshot),
    Inserted {
        row_count: u64,
        /// The rows whose unique check the validation must repeat (V6).
        conflicting_rows: Vec<RowId>,
    },
    Uploaded(Manifest),
    /// It can also come without a command. The job has ended.
    Failed(Failure),
    /// The builder has uploaded nothing.
    TooLarge,
}

/// A reply, and the notices and warnings since the previous one.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct ReplyMessage {
    pub notices: Vec<ServerMessage>,
    pub reply: Reply,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Failure {
    /// Describes a version that differs from the primary's.
    VersionMismatch(String),
    /// The build has raised this error.
    Server(Box<ServerMessage>),
    /// Describes a failure of the builder or of its server.
    Builder(String),
}

/// The fields of the server's `ErrorData` that a client receives.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerMessage {
    pub is_warning: bool,
    pub sql_state: [u8; 5],
    /// The message, detail, hint and context, and the names of the schema, table, column, type and
    /// constraint.
    pub fields: [Option<Vec<u8>>; 9],
}

impl ServerMessage {
    pub fn get_text(&self) -> Cow<'_, str> {
        String::from_utf8_lossy(self.fields[0].as_deref().unwrap_or_default())
    }
}

/// What a builder repeats while it runs a job.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobStatus {
    /// It grows for as long as the builder and its server run.
    pub heartbeat_count: u64,
    /// Whether the job's server admits queries.
    pub has_started: bool,
    /// The columns of `pg_stat_progress_create_index` that an access method sets.
    pub progress_values: [i64; 5],
    pub total_bytes: u64,
    pub published_bytes: u64,
    pub is_paused: bool,
    pub wait_reason: Option<WaitReason>,
}
