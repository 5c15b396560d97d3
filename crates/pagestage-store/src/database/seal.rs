//! The end of a dropped database's log, and the start of the next one with its number (R16).

use pagestage_proto::{DatabaseStatus, Epoch, Generation, UsedNumbers, WriterId};

use super::Database;
use super::state::State;

/// The attach of this writer is the last command that a log accepts. No client may use it.
pub(crate) const SEALING_WRITER: WriterId = WriterId(u64::MAX);

impl State {
    pub fn is_sealed(&self) -> bool {
        (self.writer).is_some_and(|current| current.writer == SEALING_WRITER)
    }

    /// Leaves the numbers of a dropped predecessor unused, if no writer has attached yet. Its builds
    /// then count as expired, and its LSNs as reclaimed.
    pub fn continue_numbers(&mut self, used: UsedNumbers) {
        if self.writer.is_none() {
            self.expired_generation = Generation::new(used.epoch, u32::MAX);
            self.last_lsn = self.last_lsn.max(used.lsn.next());
            self.advance_horizon(self.last_lsn);
            let unused_count = (used.rewrite_number).saturating_sub(self.rewrites.count_ended());
            self.rewrites.skip_numbers(unused_count);
        }
    }
}

impl Database {
    pub(crate) fn is_sealed(&self) -> bool {
        self.storage.get_version().state.is_sealed()
    }

    /// They are final once the log is sealed.
    pub(crate) fn get_used_numbers(&self) -> UsedNumbers {
        let state = &self.storage.get_version().state;
        UsedNumbers {
            lsn: state.last_lsn,
            epoch: state.writer.map_or(Epoch(0), |writer| writer.epoch),
            rewrite_number: state.rewrites.get_last_generation().0 as u32,
        }
    }

    /// Returns the status without a writer, whose lease the log does not have.
    pub(crate) fn summarize_contents(&self) -> DatabaseStatus {
        let state = &self.storage.get_version().state;
        let live_relations =
            (state.relations.values()).filter(|relation| relation.dropped_lsn.is_none());
        let builds = self.list_retained_builds();
        let extents = builds.iter().flat_map(|(_, manifest)| &manifest.extents);
        DatabaseStatus {
            database: state.database,
            last_lsn: state.last_lsn,
            epoch: state.writer.map_or(Epoch(0), |writer| writer.epoch),
            relation_count: live_relations.count() as u64,
            page_count: state.count_live_pages(),
            stored_bytes: self.get_statistics().image_file_bytes
                + extents
                    .map(|extent| u64::from(extent.stored_bytes))
                    .sum::<u64>(),
            space_limits: state.space_limits,
            space_state: Default::default(),
            reader_lease_count: self.list_reader_leases().len() as u64,
            writer: None,
            is_sealed: state.is_sealed(),
        }
    }
}
