//! The control page: which server owns a store database, and what a restore starts from.

use pagestage_proto::{PAGE_SIZE, Page, RelationNumber};
use serde::{Deserialize, Serialize};

use crate::layout::CONTROL_RELATION;
use crate::{Error, Result};

const FORMAT_VERSION: u64 = 3;
/// It lacks the last three fields of [`Control`], for which its padding decodes as their defaults.
const PREVIOUS_FORMAT_VERSION: u64 = 2;

/// Random identity of one run of a server, from a start or restore to the next. WAL is only
/// appended during a run, so of two copies of a run's WAL, one is a prefix of the other.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunId(pub u64);

impl RunId {
    pub fn generate() -> Self {
        // A generator in process memory would repeat itself in the children of one postmaster.
        let value = rand::TryRng::try_next_u64(&mut rand::rngs::SysRng);
        Self(value.expect("the kernel provides random numbers"))
    }
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct EndedRun {
    pub run_id: RunId,
    /// The next run has inherited the WAL up to this position.
    pub wal_end: u64,
}

/// A zstd-compressed tar archive in the main fork of a hidden relation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Archive {
    pub number: RelationNumber,
    pub compressed_bytes: u64,
    /// The sum of the file sizes.
    pub file_bytes: u64,
}

/// The files outside the store's tablespace. Redo from `redo_position` makes them consistent.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct BaseCopy {
    pub archive: Archive,
    pub redo_position: u64,
    /// `pg_checksums` changes this without WAL, and thereby invalidates the copy.
    pub has_checksums: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Control {
    pub system_id: u64,
    /// Only a data directory of this run may start (W5).
    pub run_id: RunId,
    /// The store has the WAL from this position on. It is the start of a segment.
    pub wal_start: u64,
    pub base_copy: Option<BaseCopy>,
    pub configuration: Option<Archive>,
    /// Exists only while `base_copy` is `None`.
    pub fallback: Option<Fallback>,
    /// False if `base_copy` is of an earlier release. It can then lack files, or its WAL can lack changes.
    pub is_base_copy_checked: bool,
    /// The predecessors of `run_id`, newest first. Unused entries are zeros.
    pub ended_runs: [EndedRun; 32],
}

/// What a restore uses after changes that the WAL lacks, until a base copy has them. The server
/// accepts no connection meanwhile, so this state has every commit that the store acknowledged.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fallback {
    pub base_copy: BaseCopy,
    pub wal_start: u64,
    /// Later WAL does not continue `base_copy`. A restore deletes it, so no standby may read it.
    pub wal_end: u64,
}

/// The control page of format version 1, whose store has no WAL.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct LegacyControl {
    pub system_id: u64,
    pub sequence: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[expect(
    clippy::large_enum_variant,
    reason = "a snapshot has one, and it must be `Copy`"
)]
pub enum StoredControl {
    /// No server has written the page.
    Missing,
    Legacy(LegacyControl),
    Current(Control),
}

impl Control {
    /// Returns the `ended_runs` of a successor that inherits the WAL up to `wal_end`.
    pub fn list_ended_runs(&self, wal_end: u64) -> [EndedRun; 32] {
        let (run_id, mut runs) = (self.run_id, self.ended_runs);
        runs.rotate_right(1);
        runs[0] = EndedRun { run_id, wal_end };
        runs
    }

    /// Returns the page with its fallback, if it has one, as the base copy.
    pub fn apply_fallback(self) -> Self {
        self.fallback.map_or(self, |fallback| Self {
            wal_start: fallback.wal_start,
            base_copy: Some(fallback.base_copy),
            fallback: None,
            ..self
        })
    }

    /// Returns the format version as a little-endian `u64`, the postcard encoding, and zeros.
    pub fn encode(&self) -> Page {
        let mut page = [0; PAGE_SIZE];
        let (version, body) = page.split_at_mut(size_of::<u64>());
        version.copy_from_slice(&FORMAT_VERSION.to_le_bytes());
        postcard::to_slice(self, body).expect("the fields fit in a page");
        page
    }
}

impl StoredControl {
    pub fn decode(page: &Page) -> Result<Self> {
        let fields = std::array::from_fn(|index| u64::from_le_bytes(page.as_chunks().0[index]));
        let control = match fields {
            [0, 0, 0] => Some(Self::Missing),
            [1, system_id, sequence] => Some(Self::Legacy(LegacyControl {
                system_id,
                sequence,
            })),
            [FORMAT_VERSION | PREVIOUS_FORMAT_VERSION, ..] => {
                postcard::from_bytes(&page[size_of::<u64>()..])
                    .ok()
                    .map(Self::Current)
            }
            _ => None,
        };
        control.ok_or_else(|| {
            Error::UnknownFormat(format!("relation {CONTROL_RELATION} in the store"))
        })
    }
}
