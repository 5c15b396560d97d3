//! Decides whether a server may pass on the WAL of its timeline (W11).

use pagestage_proto::{HistoryId, Page, WriterId};
use serde::{Deserialize, Serialize};

use crate::{Result, versioned_page};

const FORMAT_VERSION: u64 = 1;

/// With this file, an operator states that only this data directory has written the latest WAL of
/// its timeline, and that it has all of it.
pub const CONTINUE_TIMELINE_PATH: &str = "pagestage/continue-timeline";

/// The data directory that has written the latest WAL of a timeline.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimelineOwner {
    pub timeline: u32,
    /// The latest history of the store in which it has run.
    pub history: HistoryId,
    pub writer_id: WriterId,
}

impl TimelineOwner {
    /// Returns whether `server` may write other WAL at positions that some server has passed on.
    ///
    /// No WAL leaves a server before the store has it (W2), so that needs an override. Nothing records
    /// what an override has lost. That can be the whole run of a successor, or WAL that a snapshot of
    /// the owner's directory lacks, so the owner is no exception.
    pub fn is_forked_by(&self, server: &Self) -> bool {
        self.timeline == server.timeline && self.history != server.history
    }

    /// Returns whether an operator may let `server` continue a timeline that it may fork. Any other
    /// directory has its WAL from the store, and so lacks whatever the override has lost.
    pub fn can_be_continued_by(&self, server: &Self) -> bool {
        self.writer_id == server.writer_id
    }

    /// Returns whether a standby may pass on the WAL of `timeline` that it receives in `history`.
    pub fn permits_standby(&self, timeline: u32, history: HistoryId) -> bool {
        self.timeline == timeline && self.history == history
    }

    /// Returns an owner that every server of this timeline forks. The source of a restored backup may
    /// have passed on later WAL (K3).
    pub fn fork_timeline(self) -> Self {
        Self {
            history: HistoryId(u64::MAX),
            writer_id: WriterId(0),
            ..self
        }
    }

    pub fn encode(&self) -> Page {
        versioned_page::encode_page(FORMAT_VERSION, self)
    }

    /// Returns `None` for a page of zeros, which no server has written.
    pub fn decode(page: &Page) -> Result<Option<Self>> {
        versioned_page::decode_page(FORMAT_VERSION, page, "the owner of the timeline")
    }
}
