//! Decides whether a server may pass on the WAL of its timeline (W11).

use pagestage_proto::{HistoryId, Page, WriterId};
use serde::{Deserialize, Serialize};

use crate::{Result, versioned_page};

const FORMAT_VERSION: u64 = 1;

/// With this file, an operator states that this data directory has all WAL of its timeline that any
/// server has passed on.
pub const CONTINUE_TIMELINE_PATH: &str = "pagestage/continue-timeline";

/// The data directory that has written the latest WAL of a timeline.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimelineOwner {
    pub timeline: u32,
    /// The latest history of the store in which it has run.
    pub history: HistoryId,
    pub writer_id: WriterId,
    /// Those of the store's voters at its last check.
    pub incarnations: Vec<Option<u64>>,
}

/// Why a server may write other WAL at positions that some server has passed on. No WAL leaves a
/// server before the store has it (W2), so each cause is a way in which the store can lose WAL.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ForkCause {
    /// Nothing records what an override has lost. That can be the whole run of a successor, or WAL
    /// that a snapshot of the owner's directory lacks, so the owner is no exception.
    Override,
    /// The store cannot tell a restart from a return of its disks to backups. The owner is exempt,
    /// because it has the WAL that it has passed on.
    StoreRestart,
}

impl TimelineOwner {
    /// Returns why the primary `server` may fork this timeline. `previous_id` is the identity that its
    /// data directory had before this start, and `is_confirmed` is the operator's statement.
    pub fn find_fork_cause(
        &self,
        server: &Self,
        previous_id: WriterId,
        is_confirmed: bool,
    ) -> Option<ForkCause> {
        if self.timeline != server.timeline {
            None
        } else if self.history != server.history {
            // Any other directory has its WAL from the store, and so lacks whatever the override has lost.
            let is_continued = is_confirmed && self.writer_id == server.writer_id;
            (!is_continued).then_some(ForkCause::Override)
        } else {
            // The same power loss can have rebooted the owner's machine.
            let is_owner = |id| pagestage::have_same_origin(self.writer_id, id);
            let is_continued = is_confirmed || is_owner(server.writer_id) || is_owner(previous_id);
            (!is_continued && self.has_store_restarted(&server.incarnations))
                .then_some(ForkCause::StoreRestart)
        }
    }

    /// Returns whether the voters that may have restarted since the last check can include a majority.
    /// Half of them count too, because a joint configuration lists the voters of two majorities.
    fn has_store_restarted(&self, incarnations: &[Option<u64>]) -> bool {
        let is_running = |number: &&Option<u64>| number.is_some() && incarnations.contains(number);
        2 * self.incarnations.iter().filter(is_running).count() <= self.incarnations.len()
    }

    /// Returns whether a standby may pass on the WAL of `timeline` that it receives in `history`, from
    /// voters with `incarnations`.
    pub fn permits_standby(
        &self,
        timeline: u32,
        history: HistoryId,
        incarnations: &[Option<u64>],
    ) -> bool {
        (self.timeline, self.history) == (timeline, history)
            && !self.has_store_restarted(incarnations)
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

#[cfg(test)]
mod tests {
    use super::*;

    /// An incarnation of 0 stands for an unknown one.
    fn create_owner(writer_id: u64, incarnations: &[u64]) -> TimelineOwner {
        TimelineOwner {
            timeline: 1,
            history: HistoryId::ORIGINAL,
            writer_id: WriterId(writer_id << 32),
            incarnations: Vec::from_iter(incarnations.iter().map(|&n| (n != 0).then_some(n))),
        }
    }

    #[test]
    fn successor_needs_a_majority_of_voters_that_have_not_restarted() {
        let cases: [(&[u64], &[u64], bool); _] = [
            (&[1, 2, 3], &[1, 2, 3], true),
            (&[1, 2, 3], &[9, 3, 2], true),
            (&[1, 2, 0], &[1, 2, 0], true),
            (&[1, 2, 3], &[1, 8, 9], false),
            (&[1, 2, 0], &[1, 9, 0], false),
            (&[1, 2, 3, 4], &[1, 2, 8, 9], false),
            (&[1, 2, 3, 4, 5], &[1, 2, 3, 8, 9], true),
            (&[1], &[1], true),
            (&[1], &[9], false),
        ];
        for (recorded, current, is_permitted) in cases {
            let (owner, server) = (create_owner(1, recorded), create_owner(2, current));
            assert_eq!(
                owner.find_fork_cause(&server, server.writer_id, false),
                (!is_permitted).then_some(ForkCause::StoreRestart),
                "recorded={recorded:?} current={current:?}"
            );
            assert_eq!(
                owner.permits_standby(1, HistoryId::ORIGINAL, &server.incarnations),
                is_permitted
            );
        }
    }

    #[test]
    fn owner_or_a_confirmation_suffices_after_a_restart_and_an_override_needs_both() {
        let owner = create_owner(1, &[1, 2, 3]);
        for (writer_id, previous_id, is_confirmed, expected) in [
            (1, 1, true, [true, true]),
            (1, 1, false, [true, false]),
            (2, 1, false, [true, false]),
            (2, 1, true, [true, false]),
            (2, 2, true, [true, false]),
            (2, 2, false, [false, false]),
        ] {
            let is_permitted = [HistoryId::ORIGINAL, HistoryId(5)].map(|history| {
                let server = TimelineOwner {
                    history,
                    ..create_owner(writer_id, &[7, 8, 9])
                };
                // Its lower half differs, as after a reboot.
                let previous_id = WriterId((previous_id << 32) + 1);
                (owner.find_fork_cause(&server, previous_id, is_confirmed)).is_none()
            });
            assert_eq!(is_permitted, expected, "{writer_id} {previous_id}");
        }
    }
}
