//! The numbers of the hidden relations. They are below 2^32, which no PostgreSQL relation is.

use std::ops::Range;

use pagestage_proto::{BlockNumber, PAGE_SIZE, PRIVATE_RELATION_NUMBERS, RelationNumber};

/// The hidden relations have the numbers below this.
pub const HIDDEN_RELATION_COUNT: u64 = 1 << 32;

/// Its first page is the [`crate::Control`].
pub const CONTROL_RELATION: RelationNumber = RelationNumber(0);

/// The block of [`CONTROL_RELATION`] with the [`crate::UnarchivedWal`], if any server has archived.
pub const UNARCHIVED_WAL_BLOCK: BlockNumber = BlockNumber(1);

/// The block of [`CONTROL_RELATION`] with the [`crate::TimelineOwner`].
pub const TIMELINE_OWNER_BLOCK: BlockNumber = BlockNumber(2);

/// The block of [`CONTROL_RELATION`] with the [`crate::WalStreamState`].
pub const WAL_STREAM_BLOCK: BlockNumber = BlockNumber(3);

/// Two of each, so that a new archive is complete before the old one is dropped.
pub const BASE_COPY_RELATIONS: [RelationNumber; 2] =
    [RelationNumber(1 << 30), RelationNumber((1 << 30) + 1)];
pub const CONFIGURATION_RELATIONS: [RelationNumber; 2] =
    [RelationNumber((1 << 30) + 2), RelationNumber((1 << 30) + 3)];

/// Returns the relation with the key files that belong to the archive in `configuration`, one of
/// [`CONFIGURATION_RELATIONS`]. Only the writer can read it (R9). It exists only if there are such files.
pub fn get_key_relation(configuration: RelationNumber) -> RelationNumber {
    RelationNumber(PRIVATE_RELATION_NUMBERS.start.0 + configuration.0 % 2)
}

/// Exists during a restore from a backup. It has no block until all other relations are complete.
pub const IMPORT_MARKER_RELATION: RelationNumber =
    RelationNumber(PRIVATE_RELATION_NUMBERS.end.0 - 1);

/// Each WAL page is one block. WAL is reclaimed by dropping relations of this size.
pub const WAL_RELATION_BYTES: u64 = 64 << 20;
const FIRST_WAL_RELATION: u64 = 1 << 31;

/// A WAL relation grows by at most this many blocks before they are written.
pub const MAX_WAL_BATCH_PAGES: usize = 32;

/// Returns whether `number` is a hidden relation.
pub fn is_hidden(number: RelationNumber) -> bool {
    number.0 < HIDDEN_RELATION_COUNT
}

/// Returns the relation and the block that hold the WAL byte at `position`.
pub fn locate_wal(position: u64) -> (RelationNumber, BlockNumber) {
    (
        RelationNumber(FIRST_WAL_RELATION + position / WAL_RELATION_BYTES),
        BlockNumber((position % WAL_RELATION_BYTES / PAGE_SIZE as u64) as u32),
    )
}

/// Returns the WAL positions of the relation `number`, or `None` if it is not a WAL relation.
pub fn get_wal_range(number: RelationNumber) -> Option<Range<u64>> {
    let index = number
        .0
        .checked_sub(FIRST_WAL_RELATION)
        .filter(|_| is_hidden(number))?;
    Some(index * WAL_RELATION_BYTES..(index + 1) * WAL_RELATION_BYTES)
}

/// Returns the greatest multiple of `alignment` that is at most `position`.
pub fn align_down(position: u64, alignment: u64) -> u64 {
    position - position % alignment
}
