//! What identifies a writer and the records that it has written (R1).
//!
//! An epoch number does neither: an override of the quarantine can assign it twice, and a machine
//! that is cloned with its memory continues it twice.

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::{DatabaseId, Epoch, Lsn, Record};

/// One attach of a writer. Its appends and heartbeats carry it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriterEpoch {
    pub database: DatabaseId,
    pub epoch: Epoch,
    /// That of [`crate::Response::Attached`].
    pub token: u64,
}

/// Chained hash of an attach token and the records of its epoch, in order.
///
/// It covers page hashes and not page bytes, so it does not depend on compression. It detects
/// accidents; it is not collision-resistant against a hostile writer.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogDigest(pub u64);

/// Upper bound on the encoded size of a record without its pages.
const MAX_FIELD_BYTES: usize = 96;

impl LogDigest {
    /// Returns the digest of an epoch without records.
    pub fn from_token(token: u64) -> Self {
        Self(token)
    }

    /// Returns the digest of the log after `record`. A store recomputes it when it replays its Raft
    /// log, so this function is part of the disk format.
    pub fn add_record(self, record: &Record) -> Self {
        match record {
            Record::WritePages {
                relation,
                fork,
                first_block,
                images,
            } => images.iter().fold(
                self.add_fields(&(u8::MAX, relation, fork, first_block, images.len())),
                |digest, image| digest.add_fields(&image.hash.0.to_le_bytes()),
            ),
            Record::BuildPages { relation, pages } => pages.iter().fold(
                self.add_fields(&(u8::MAX - 1, relation, pages.len())),
                |digest, page| {
                    digest.add_fields(&(page.fork, page.block, page.image.hash, page.extent_hash))
                },
            ),
            Record::CreateRelation { .. }
            | Record::ExtendFork { .. }
            | Record::TruncateFork { .. }
            | Record::DropRelation { .. }
            | Record::ExposeRelation { .. }
            | Record::BeginBuild { .. }
            | Record::CommitBuild { .. }
            | Record::AbortBuild { .. }
            | Record::Skip { .. } => self.add_fields(record),
        }
    }

    fn add_fields(self, fields: &impl Serialize) -> Self {
        let mut buffer = [0; size_of::<u64>() + MAX_FIELD_BYTES];
        let input = postcard::to_slice(&(self.0.to_le_bytes(), fields), &mut buffer)
            .expect("the fields of a record fit in MAX_FIELD_BYTES");
        Self(XxHash3_64::oneshot(input))
    }
}

/// An LSN, with the digest of the log up to it. Two equal positions end equal logs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPosition {
    pub lsn: Lsn,
    pub digest: LogDigest,
}

impl LogPosition {
    /// Returns the position at which the epoch of `writer` starts, after `last_lsn`.
    pub fn from_attach(writer: WriterEpoch, last_lsn: Lsn) -> Self {
        Self {
            lsn: last_lsn,
            digest: LogDigest::from_token(writer.token),
        }
    }

    /// Returns the position after `record`.
    pub fn add_record(self, record: &Record) -> Self {
        Self {
            lsn: self.lsn.next(),
            digest: self.digest.add_record(record),
        }
    }

    /// Returns the position after `records`.
    pub fn add_records(self, records: &[Record]) -> Self {
        records.iter().fold(self, Self::add_record)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{
        BlockNumber, BuildPage, Codec, Digest, Fork, Generation, PAGE_SIZE, PageCompressor,
        PageHash, PageImage, RelationId, RelationNumber, Visibility,
    };

    fn create_image(fill: u8) -> PageImage {
        PageImage::new(vec![fill; PAGE_SIZE].into())
    }

    /// Each element of `values` sets one field.
    fn create_record(kind: u8, values: [u8; 6], page_count: usize) -> Record {
        let [number, generation, fork, block, fill, extent_hash] = values;
        let relation = RelationId {
            number: RelationNumber(number.into()),
            generation: Generation(generation.into()),
        };
        let (fork, block, image) = (Fork(fork), BlockNumber(block.into()), create_image(fill));
        match kind {
            0 => Record::WritePages {
                relation,
                fork,
                first_block: block,
                images: vec![image; page_count],
            },
            1 => {
                let page = BuildPage {
                    fork,
                    block,
                    image,
                    extent_hash: extent_hash.checked_sub(1).map(|hash| PageHash(hash.into())),
                };
                let pages = vec![page; page_count];
                Record::BuildPages { relation, pages }
            }
            2 => Record::TruncateFork {
                relation,
                fork,
                block_count: block.0,
            },
            _ => Record::DropRelation { relation },
        }
    }

    fn compute_digest(token: u64, records: &[Record]) -> LogDigest {
        (records.iter()).fold(LogDigest::from_token(token), LogDigest::add_record)
    }

    proptest! {
        #[test]
        fn digests_are_equal_only_for_equal_tokens_and_records(
            token: u64,
            inputs in prop::collection::vec((0..4u8, prop::array::uniform6(0..3u8), 0..3usize), 1..5),
        ) {
            let records = Vec::from_iter(
                (inputs.iter()).map(|&(kind, values, page_count)| create_record(kind, values, page_count)),
            );
            let digest = compute_digest(token, &records);
            prop_assert_ne!(compute_digest(token ^ 1, &records), digest);
            let mut variants = vec![Vec::from_iter(records.iter().rev().cloned()), records[1..].to_vec()];
            for (index, &(kind, values, page_count)) in inputs.iter().enumerate() {
                let changed_fields = (0..values.len()).map(|field| {
                    let mut values = values;
                    values[field] += 1;
                    create_record(kind, values, page_count)
                });
                let changed_shapes = [
                    create_record((kind + 1) % 4, values, page_count),
                    create_record(kind, values, page_count + 1),
                ];
                for record in changed_fields.chain(changed_shapes) {
                    let mut variant = records.clone();
                    variant[index] = record;
                    variants.push(variant);
                }
            }
            for variant in variants {
                prop_assert_eq!(compute_digest(token, &variant) == digest, variant == records);
            }
        }
    }

    #[test]
    fn digest_is_part_of_the_disk_format_and_ignores_compression() {
        let mut records = [0, 1, 2, 3].map(|kind| create_record(kind, [1, 2, 3, 4, 5, 6], 2));
        let expected = LogDigest(11_963_069_385_284_027_384);
        assert_eq!(compute_digest(7, &records), expected);
        for image in records.iter_mut().flat_map(Record::iter_images_mut) {
            image.compress(&mut PageCompressor::new(Codec::Zstd));
            assert!(image.data.len() < PAGE_SIZE);
        }
        assert_eq!(compute_digest(7, &records), expected);
    }

    #[test]
    fn largest_record_without_pages_has_a_digest() {
        let record = Record::CommitBuild {
            relation: RelationId {
                number: RelationNumber(u64::MAX),
                generation: Generation(u64::MAX),
            },
            fork_sizes: [Some(u32::MAX); 4],
            digest: Digest(u64::MAX),
            replaces: Some(Generation(u64::MAX)),
            visibility: Visibility::Provisional,
        };
        assert_ne!(compute_digest(0, &[record]), LogDigest::from_token(0));
    }
}
