//! The store's history from which a standby has its files (W12).

use std::path::Path;

use pagestage_proto::{DatabaseHistory, HistoryId, Lsn};

use crate::{Result, state_file};

const FILE_NAME: &str = "followed-history";

/// It is saved before any file depends on an LSN that it does not cover.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct FollowedHistory {
    pub id: HistoryId,
    /// The standby has received nothing after this LSN. It is `None` while the standby runs, and so
    /// after a crash: a power loss can remove WAL on which other files depend.
    pub last_lsn: Option<Lsn>,
}

impl FollowedHistory {
    /// A standby of an earlier release has no file, and may have received any LSN.
    pub fn read(data_directory: &Path) -> Result<Self> {
        let [id, lsn] = state_file::read_numbers(&state_file::get_path(data_directory, FILE_NAME))?;
        Ok(Self {
            id: HistoryId(id),
            last_lsn: (lsn != 0).then_some(Lsn(lsn)),
        })
    }

    pub fn write(&self, data_directory: &Path) -> Result<()> {
        let numbers = [self.id.0, self.last_lsn.unwrap_or_default().0];
        state_file::overwrite_numbers(&state_file::get_path(data_directory, FILE_NAME), &numbers)
    }

    /// Returns whether `history` provably has all that the standby has received.
    pub fn is_continued_by(&self, history: &DatabaseHistory) -> bool {
        (history.find_fork_lsn(self.id))
            .is_none_or(|fork_lsn| self.last_lsn.is_some_and(|lsn| lsn <= fork_lsn))
    }
}

#[cfg(test)]
mod tests {
    use pagestage_proto::HistoryStart;

    use super::*;

    #[test]
    fn only_a_known_lsn_before_the_fork_is_continued() {
        let start = HistoryStart {
            id: HistoryId(7),
            fork_lsn: Lsn(100),
            has_attach: false,
        };
        let history = DatabaseHistory {
            starts: vec![start],
            skipped_lsns: Vec::new(),
        };
        let directory = tempfile::tempdir().unwrap();
        std::fs::create_dir(directory.path().join(state_file::DIRECTORY)).unwrap();
        let read_file = || FollowedHistory::read(directory.path()).unwrap();
        assert!(read_file().is_continued_by(&DatabaseHistory::default()));
        assert!(!read_file().is_continued_by(&history));
        for (id, last_lsn, expected) in [
            (7, None, true),
            (0, Some(100), true),
            (0, Some(101), false),
            (0, None, false),
            (5, Some(1), false),
        ] {
            let followed = FollowedHistory {
                id: HistoryId(id),
                last_lsn: last_lsn.map(Lsn),
            };
            followed.write(directory.path()).unwrap();
            assert_eq!(
                read_file().is_continued_by(&history),
                expected,
                "{followed:?}"
            );
        }
    }
}
