//! The contents of objects. A change of any type here, also of one from another crate, needs a new version.
//!
//! ```text
//! magic "PSBACKUP" | version u32 | body | XXH3-64 of all that, seeded with the XXH3-64 of the path, u64
//! ```
//!
//! Integers are little-endian. The body is postcard, in a zstd frame except for a range. A pack has no
//! header, because its manifest has the position and the hash of each image.

use std::ops::Range;

use bytes::Bytes;
use pagestage_pgdata::MarkScan;
use pagestage_proto::{
    BlockNumber, Change, DatabaseHistory, FORK_COUNT, Fork, ForkSizes, LogId, Lsn, PageHash,
    PageImage, ReaderLeaseId, RelationId, Visibility,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::Timestamp;
use crate::names::{PackName, Point, RangeName};

const MAGIC: &[u8; 8] = b"PSBACKUP";
const FORMAT_VERSION: u32 = 1;
const ZSTD_LEVEL: i32 = 3;

/// Why bytes are not the object that their path names.
#[derive(Debug, PartialEq, Eq)]
pub enum Defect {
    Damaged(&'static str),
    UnknownVersion(u32),
}

pub trait Contents: Serialize + DeserializeOwned {
    const IS_COMPRESSED: bool = true;

    fn encode(&self, path: &str) -> Bytes {
        let mut bytes = [&MAGIC[..], &FORMAT_VERSION.to_le_bytes()].concat();
        if Self::IS_COMPRESSED {
            let body = pagestage_proto::encode(self);
            zstd::stream::copy_encode(&body[..], &mut bytes, ZSTD_LEVEL)
                .expect("both are in memory");
        } else {
            pagestage_proto::encode_into(self, &mut bytes);
        }
        bytes.extend(compute_checksum(path, &bytes));
        bytes.into()
    }

    fn decode(path: &str, bytes: &[u8]) -> Result<Self, Defect> {
        let (version, body) = (bytes.split_last_chunk())
            .filter(|(bytes, checksum)| **checksum == compute_checksum(path, bytes))
            .and_then(|(bytes, _)| bytes.strip_prefix(MAGIC)?.split_first_chunk())
            .ok_or(Defect::Damaged("it does not match its checksum"))?;
        let contents = match u32::from_le_bytes(*version) {
            FORMAT_VERSION if Self::IS_COMPRESSED => {
                (zstd::decode_all(body).ok()).and_then(|body| postcard::from_bytes(&body).ok())
            }
            FORMAT_VERSION => postcard::from_bytes(body).ok(),
            version => return Err(Defect::UnknownVersion(version)),
        };
        contents.ok_or(Defect::Damaged("its contents are malformed"))
    }
}

fn compute_checksum(path: &str, bytes: &[u8]) -> [u8; 8] {
    XxHash3_64::oneshot_with_seed(XxHash3_64::oneshot(path.as_bytes()), bytes).to_le_bytes()
}

/// Ties a database's directory to one log (K7).
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    pub log_id: LogId,
    /// Every agent of this repository uses this lease, so a restart leaves no gap.
    pub lease_id: ReaderLeaseId,
}

impl Contents for Source {}

impl Contents for Point {}

/// The overrides that lead to a history, without its skipped LSNs.
impl Contents for DatabaseHistory {}

/// The pages of a range. `None` is a page of zeros.
#[derive(Debug, Serialize, Deserialize)]
pub struct RangePages(pub Vec<Option<PageImage>>);

impl Contents for RangePages {
    const IS_COMPRESSED: bool = false;
}

#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotManifest {
    pub relations: Vec<SnapshotRelation>,
    /// Lets the next segment continue.
    pub scan: MarkScan,
}

impl Contents for SnapshotManifest {}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotRelation {
    pub relation: RelationId,
    pub visibility: Visibility,
    pub fork_sizes: ForkSizes,
    /// The LSN in the name of each range.
    pub range_lsns: [Vec<Lsn>; FORK_COUNT],
}

impl SnapshotRelation {
    pub fn iter_ranges(&self) -> impl Iterator<Item = RangeName> {
        let forks = Fork::ALL
            .into_iter()
            .zip(self.fork_sizes)
            .zip(&self.range_lsns);
        forks.flat_map(|((fork, size), lsns)| {
            let ranges =
                RangeName::split_fork(self.relation.generation, fork, size.unwrap_or(0), Lsn(0));
            ranges
                .zip(lsns)
                .map(|(range, &lsn)| RangeName { lsn, ..range })
        })
    }
}

/// Yields the ranges of a relation that has `fork_sizes` at `lsn`.
pub fn split_relation(
    relation: RelationId,
    fork_sizes: ForkSizes,
    lsn: Lsn,
) -> impl Iterator<Item = RangeName> {
    (Fork::ALL.into_iter().zip(fork_sizes)).flat_map(move |(fork, size)| {
        RangeName::split_fork(relation.generation, fork, size.unwrap_or(0), lsn)
    })
}

#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentManifest {
    /// All but the writes, in order. The blocks of a creation are in ranges with its LSN.
    pub changes: Vec<Change>,
    pub packs: Vec<Pack>,
    /// In the order of the WAL.
    pub marks: Vec<Mark>,
    /// The gaps of the log inside the segment (R14).
    pub skipped_lsns: Vec<Range<Lsn>>,
    /// Lets the next segment continue.
    pub scan: MarkScan,
}

impl Contents for SegmentManifest {}

/// The object has the data of each image, without gaps.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pack {
    pub name: PackName,
    pub images: Vec<PackedImage>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackedImage {
    pub relation: RelationId,
    pub fork: Fork,
    pub block: BlockNumber,
    pub hash: PageHash,
    /// 0 for a page of zeros.
    pub stored_bytes: u16,
    /// The records that wrote this image or a prefix of it, each with the length after which its page has
    /// only zeros. Every commit writes the last page of the WAL again, with more bytes.
    pub writes: Vec<(Lsn, u16)>,
}

/// A record of PostgreSQL's WAL that has a time, after which a restore can end.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// That of the write that completed it.
    pub lsn: Lsn,
    pub wal_end: u64,
    pub time: Timestamp,
    /// That of a restore point.
    pub name: Option<Vec<u8>>,
}

#[cfg(test)]
mod tests {
    use pagestage_proto::{ChangeKind, Generation, HistoryId, HistoryStart, RelationNumber};

    use super::*;

    const SOURCE: Source = Source {
        log_id: LogId(1),
        lease_id: ReaderLeaseId(2),
    };

    #[test]
    fn bit_flip_truncation_and_another_path_are_damage() {
        let bytes = SOURCE.encode("a");
        assert_eq!(Source::decode("a", &bytes), Ok(SOURCE));
        let is_damaged =
            |path, bytes: &[u8]| matches!(Source::decode(path, bytes), Err(Defect::Damaged(_)));
        assert!(is_damaged("b", &bytes));
        for bit in 0..bytes.len() * 8 {
            let mut flipped = bytes.to_vec();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(is_damaged("a", &flipped) && is_damaged("a", &bytes[..bit / 8]));
        }
    }

    /// A failure means that the format has changed, which needs a new version and a reader of the old one.
    #[test]
    fn encoding_of_version_1_is_stable() {
        let (lsn, fork, block) = (Lsn(3), Fork(1), BlockNumber(4));
        let relation = RelationId {
            number: RelationNumber(5),
            generation: Generation(6),
        };
        let (visibility, fork_sizes) = (Visibility::Provisional, [Some(7), None, Some(0), None]);
        let kinds = [
            ChangeKind::Create {
                visibility,
                fork_sizes,
            },
            ChangeKind::Resize {
                fork,
                block_count: 8,
            },
            ChangeKind::Expose,
            ChangeKind::Drop,
        ];
        let image = PackedImage {
            relation,
            fork,
            block,
            hash: PageHash(9),
            stored_bytes: 10,
            writes: vec![(lsn, 11)],
        };
        let segment = SegmentManifest {
            changes: kinds
                .map(|kind| Change {
                    lsn,
                    relation,
                    kind,
                })
                .into(),
            packs: vec![Pack {
                name: PackName { lsn, random_id: 12 },
                images: vec![image],
            }],
            marks: vec![Mark {
                lsn,
                wal_end: 13,
                time: Timestamp(14),
                name: Some(vec![15]),
            }],
            skipped_lsns: vec![Lsn(1)..Lsn(2)],
            scan: MarkScan::default(),
        };
        let range_lsns = [vec![lsn], vec![], vec![], vec![]];
        let snapshot = SnapshotManifest {
            relations: vec![SnapshotRelation {
                relation,
                visibility,
                fork_sizes,
                range_lsns,
            }],
            scan: MarkScan::default(),
        };
        let point = Point {
            lsn,
            origin_lsn: Lsn(1),
            observed_time: Timestamp(16),
            wal_end: 17,
            mark_time: Timestamp(18),
        };
        let expected: [&[u8]; _] = [
            &[
                4, 3, 5, 6, 0, 1, 1, 7, 0, 1, 0, 0, 3, 5, 6, 1, 1, 8, 3, 5, 6, 3, 3, 5, 6, 4,
            ],
            &[
                1, 3, 12, 1, 5, 6, 1, 4, 9, 10, 1, 3, 11, 1, 3, 13, 14, 1, 1, 15, 1, 1, 2, 0, 0, 0,
            ],
            &[1, 5, 6, 1, 1, 7, 0, 1, 0, 0, 1, 3, 0, 0, 0, 0, 0, 0],
            &[3, 1, 16, 17, 18, 1, 2],
        ];
        assert_eq!(
            pagestage_proto::encode(&(segment, snapshot, point, SOURCE)),
            expected.concat()
        );
        let history = DatabaseHistory {
            starts: vec![HistoryStart {
                id: HistoryId(4),
                fork_lsn: lsn,
                has_attach: true,
            }],
            skipped_lsns: Vec::new(),
        };
        assert_eq!(pagestage_proto::encode(&history), [1, 4, 3, 1, 0]);
        let image = PageImage {
            hash: PageHash(1),
            data: vec![2].into(),
        };
        let range = RangePages(vec![None, Some(image)]).encode("a");
        assert_eq!(
            range[..range.len() - 8],
            *b"PSBACKUP\x01\0\0\0\x02\0\x01\x01\x01\x02"
        );
    }

    #[test]
    fn later_version_is_not_damage() {
        let mut bytes = [&MAGIC[..], &2u32.to_le_bytes()].concat();
        bytes.extend(compute_checksum("a", &bytes));
        assert_eq!(Source::decode("a", &bytes), Err(Defect::UnknownVersion(2)));
    }
}
