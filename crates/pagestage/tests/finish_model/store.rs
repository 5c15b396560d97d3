//! The store's view of the build.

use crate::{PAGE_COUNT, Version};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Record {
    BuildPage { index: usize, version: Version },
    CommitBuild { versions: [Version; PAGE_COUNT] },
    AbortBuild,
    WritePage { index: usize, version: Version },
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Outcome {
    #[default]
    Open,
    Committed,
    Aborted,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Store {
    pub outcome: Outcome,
    /// The newest image of each page, from an extent or a record. Visible only after the commit.
    pub images: [Option<Version>; PAGE_COUNT],
    pub has_rejected_record: bool,
}

impl Store {
    pub fn apply_record(&mut self, record: Record) {
        match (record, self.outcome) {
            (Record::BuildPage { index, version }, Outcome::Open)
            | (Record::WritePage { index, version }, Outcome::Committed) => {
                self.images[index] = Some(version);
            }
            (Record::CommitBuild { versions }, Outcome::Open)
                if self.images == versions.map(Some) =>
            {
                self.outcome = Outcome::Committed
            }
            (Record::AbortBuild, Outcome::Open) => self.outcome = Outcome::Aborted,
            (Record::BuildPage { .. } | Record::AbortBuild, _) => {}
            (Record::CommitBuild { .. } | Record::WritePage { .. }, _) => {
                self.has_rejected_record = true
            }
        }
    }

    pub fn is_committed(self) -> bool {
        self.outcome == Outcome::Committed
    }

    pub fn has_at_least(self, versions: [Version; PAGE_COUNT]) -> bool {
        self.images
            .iter()
            .zip(versions)
            .all(|(image, version)| *image >= Some(version))
    }
}
