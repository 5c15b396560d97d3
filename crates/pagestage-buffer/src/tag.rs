//! The identity of a cached page.

use pagestage::{BlockNumber, DatabaseId, Fork, Generation, Lsn, RelationId, RelationNumber};

/// The address of a page in a database.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PageId {
    /// Includes the generation, so a reused relation number never matches an old buffer.
    pub relation: RelationId,
    /// The fork of the relation.
    pub fork: Fork,
    /// The index of the page in the fork.
    pub block: BlockNumber,
}

impl PageId {
    /// Creates an address from its parts.
    pub fn new(relation: RelationId, fork: Fork, block: BlockNumber) -> Self {
        Self {
            relation,
            fork,
            block,
        }
    }
}

/// The state of any database at one LSN. Its pages are immutable, so cached copies never go stale.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Snapshot {
    /// The database to read.
    pub database: DatabaseId,
    /// For example a build's commit LSN, or the LSN that a remote lookup observed.
    pub lsn: Lsn,
}

/// The key of a frame.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Tag {
    /// `None` for the current state of the node's own database.
    pub(crate) snapshot: Option<Snapshot>,
    pub(crate) page: PageId,
}

pub(crate) const TAG_WORD_COUNT: usize = 5;

impl From<PageId> for Tag {
    fn from(page: PageId) -> Self {
        Self {
            snapshot: None,
            page,
        }
    }
}

impl Tag {
    pub(crate) fn to_words(self) -> [u64; TAG_WORD_COUNT] {
        let PageId {
            relation,
            fork,
            block,
        } = self.page;
        let (database_key, lsn) = self.snapshot.map_or((0, 0), |snapshot| {
            (u64::from(snapshot.database.0) + 1, snapshot.lsn.0)
        });
        [
            u64::from(fork.0) << 32 | u64::from(block.0),
            relation.generation.0,
            relation.number.0,
            database_key,
            lsn,
        ]
    }

    pub(crate) fn from_words(words: [u64; TAG_WORD_COUNT]) -> Self {
        let [address, generation, number, database_key, lsn] = words;
        let relation = RelationId {
            number: RelationNumber(number),
            generation: Generation(generation),
        };
        Self {
            snapshot: database_key.checked_sub(1).map(|database| Snapshot {
                database: DatabaseId(database as u32),
                lsn: Lsn(lsn),
            }),
            page: PageId::new(
                relation,
                Fork((address >> 32) as u8),
                BlockNumber(address as u32),
            ),
        }
    }

    /// Returns the tag `block_count` blocks further. It saturates at a block that no fork has.
    pub(crate) fn add_blocks(mut self, block_count: usize) -> Self {
        self.page.block.0 = self
            .page
            .block
            .0
            .saturating_add(block_count.try_into().unwrap_or(u32::MAX));
        self
    }

    /// Returns a hash that increases by one with the block number, so that consecutive blocks fill
    /// the sets evenly and a relation that fits in the pool has no conflict misses.
    pub(crate) fn compute_hash(mut self) -> u64 {
        const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
        let block = std::mem::take(&mut self.page.block);
        let mix_word =
            |hash: u64, word: u64| (hash.rotate_left(26) ^ word).wrapping_mul(GOLDEN_RATIO);
        (self.to_words().into_iter().fold(0, mix_word) >> 24) + u64::from(block.0)
    }
}
