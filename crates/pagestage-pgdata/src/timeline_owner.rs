//! Decides whether a server may pass on the WAL of its timeline (W11).

use pagestage_proto::{HistoryId, Page, WriterId};
use serde::{Deserialize, Serialize};

use crate::{Result, versioned_page};

const FORMAT_VERSION: u64 = 1;

/// The data directory that has written the latest WAL of a timeline.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimelineOwner {
    pub timeline: u32,
    /// The latest history of the store in which it has run.
    pub history: HistoryId,
    pub writer_id: WriterId,
}

impl TimelineOwner {
    /// Returns whether `successor` may write other WAL at positions that this owner has passed on.
    ///
    /// No WAL leaves a server before the store has it (W2), so that needs an override, and a
    /// directory that has its WAL from the store. Nothing records what an override has lost.
    pub fn is_forked_by(&self, successor: &Self) -> bool {
        self.timeline == successor.timeline
            && self.history != successor.history
            && self.writer_id != successor.writer_id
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
