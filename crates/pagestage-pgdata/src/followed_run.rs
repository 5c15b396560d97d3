//! Identifies the WAL of a standby by its run. Unlike [`crate::FollowedHistory`], this also shows a
//! store whose disks have all returned to a backup, which takes no override.

use std::path::Path;

use crate::wal_reader::includes_position;
use crate::{Control, EndedRun, Result, RunId, state_file};

const FILE_NAME: &str = "followed-run";

/// A standby's WAL is a prefix of this run's. It is saved before any WAL of a later run is written.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct FollowedRun {
    pub run_id: RunId,
    /// The standby's files may depend on the WAL up to this position, even if `pg_wal` lacks it.
    pub min_position: u64,
}

impl FollowedRun {
    /// Returns `None` for a standby of an earlier release.
    pub fn read(data_directory: &Path) -> Result<Option<Self>> {
        let path = state_file::get_path(data_directory, FILE_NAME);
        let [run_id, min_position] = state_file::read_numbers(&path)?;
        Ok((run_id != 0).then_some(Self {
            run_id: RunId(run_id),
            min_position,
        }))
    }

    pub fn write(&self, data_directory: &Path) -> Result<()> {
        let path = state_file::get_path(data_directory, FILE_NAME);
        state_file::overwrite_numbers(&path, &[self.run_id.0, self.min_position])
    }

    /// Returns whether the run of `control`, whose WAL ends at `wal_end`, has inherited this run's
    /// WAL up to `position`. Returns false if `control` no longer lists this run.
    pub fn is_continued_by(&self, control: &Control, wal_end: u64, position: u64) -> bool {
        let run_id = control.run_id;
        (std::iter::once(EndedRun { run_id, wal_end }).chain(control.ended_runs))
            .take_while(|run| includes_position(run.wal_end, position.max(self.min_position)))
            .any(|run| run.run_id == self.run_id)
    }
}
