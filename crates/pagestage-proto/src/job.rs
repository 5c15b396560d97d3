//! The pool of builders, and the messages that the store relays between a writer and a builder.
//!
//! A *job* is a running build that its writer has assigned to a builder. The database's leader keeps
//! the pool and the jobs only in memory. Each request repeats its sender's state, so a new leader
//! learns both again (B6).

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Generation;

/// Longest name of a builder, in bytes.
pub const MAX_BUILDER_NAME_BYTES: usize = 64;
/// Most jobs that one builder runs at once.
pub const MAX_BUILDER_SLOTS: u32 = 1024;
/// Longest [`JobMessage::payload`]. It fits the manifest of a relation of 2 TiB.
pub const MAX_JOB_MESSAGE_BYTES: usize = 32 << 20;
/// Longest [`JobUpdate::status`].
pub const MAX_JOB_STATUS_BYTES: usize = 1024;

/// The random identity of one builder process. It authorizes the uploads of that builder's jobs, so
/// the store reveals it to no other builder (B5).
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BuilderKey(pub u128);

impl fmt::Debug for BuilderKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("BuilderKey")
    }
}

/// One assignment of a build to a builder.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct JobId {
    pub build: Generation,
    /// A higher number replaces the build's job.
    pub assignment: u32,
}

/// A builder that has polled recently.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BuilderStatus {
    pub key: BuilderKey,
    pub name: String,
    pub slot_count: u32,
    /// A hint: the writer of another database can take a slot first.
    pub free_slot_count: u32,
}

/// What a builder reports to the leader of each of its databases.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BuilderPoll {
    pub key: BuilderKey,
    pub name: String,
    pub slot_count: u32,
    /// The slots that the jobs of other databases use.
    pub foreign_job_count: u32,
    /// The last answer of a leader of this database.
    pub known_jobs: Vec<JobId>,
}

/// A command of a writer, or a builder's reply. The store does not decode it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobMessage {
    /// From 1. A message replaces those with lower numbers.
    pub sequence: u32,
    pub payload: Bytes,
}

/// The state of one side of a job.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobUpdate {
    /// The sender's newest message, unless the leader has confirmed it.
    pub message: Option<JobMessage>,
    /// It replaces the previous status.
    pub status: Bytes,
    /// The sequence number of the last message that the sender has received.
    pub received_sequence: u32,
    /// How long the leader may wait for a newer one.
    pub timeout_ms: u32,
}

/// What the leader has of a job.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobDelivery {
    /// The sequence number of the requester's own message. It is 0 again after an election.
    pub stored_sequence: u32,
    /// The other side's message, if it follows [`JobUpdate::received_sequence`].
    pub message: Option<JobMessage>,
    /// The other side's status, which is empty before its first update.
    pub status: Bytes,
}

/// A request about the builders of one database, which that database's leader answers.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum JobRequest {
    /// Answers [`JobResponse::Builders`].
    ListBuilders,
    /// Keeps a builder in the pool. Answers [`JobResponse::Jobs`] once those differ from
    /// `known_jobs`, or after `timeout_ms`.
    Poll { poll: BuilderPoll, timeout_ms: u32 },
    /// Assigns a running build to `key`, and answers [`JobResponse::Delivery`]. The update of a
    /// replaced job is ignored.
    UpdateAsWriter {
        job: JobId,
        key: BuilderKey,
        update: JobUpdate,
    },
    /// Answers [`JobResponse::Delivery`], which is empty unless the job is assigned to `key`.
    UpdateAsBuilder {
        job: JobId,
        key: BuilderKey,
        update: JobUpdate,
    },
    /// Answers [`JobResponse::Assigned`] if the build is running and is assigned to `key`.
    CheckAssignment { build: Generation, key: BuilderKey },
}

impl JobRequest {
    /// Returns how long the leader may wait before it answers.
    pub fn get_timeout_ms(&self) -> u32 {
        match self {
            Self::Poll { timeout_ms, .. } => *timeout_ms,
            Self::UpdateAsWriter { update, .. } | Self::UpdateAsBuilder { update, .. } => {
                update.timeout_ms
            }
            Self::ListBuilders | Self::CheckAssignment { .. } => 0,
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum JobResponse {
    Builders(Vec<BuilderStatus>),
    /// In order. A builder cancels each job that is missing here.
    Jobs(Vec<JobId>),
    Delivery(JobDelivery),
    Assigned,
}
