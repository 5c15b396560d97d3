//! Scores of the new index's pages, and the choice of the best.

use std::collections::HashMap;
use std::hash::{BuildHasherDefault, Hasher};

use pagestage_proto::Page;

use crate::page::{PageRole, RowId, inspect_page};

/// More sampled rows for each cached page would cost time, and hardly change the scores.
const MAX_SAMPLES_PER_PAGE: usize = 128;
/// A sample's entry, with the table's unused ones and the copy during its growth.
const SAMPLE_BYTES: usize = 32;
const MIN_SAMPLE_COUNT: usize = 1 << 12;

/// A row whose table page is hot counts this many times. A query reads a whole leaf, but fetches only
/// its matching rows, so these rows locate a small hot region more precisely.
const FETCHED_ROW_FACTOR: u8 = 4;
const MAX_WEIGHT: u8 = Heat::Protected as u8 * FETCHED_ROW_FACTOR;

/// How much a page of the predecessor was in use.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Heat {
    Cached = 1,
    Protected = 3,
}

/// The priority of a page of the new index.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Score(u8);

impl Score {
    const COLD: Self = Self(0);
    const UPPER: Self = Self(u8::MAX);

    fn from_weights(weight_sum: u32, row_count: u32) -> Self {
        let max_sum = row_count * u32::from(MAX_WEIGHT);
        Self((weight_sum * u32::from(Self::UPPER.0 - 1)).div_ceil(max_sum) as u8)
    }

    fn is_protected(self) -> bool {
        self > Self::from_weights(Heat::Cached as u32, 1)
    }
}

/// The keys are hashes already.
#[derive(Default)]
struct KeyHasher(u64);

impl Hasher for KeyHasher {
    fn finish(&self) -> u64 {
        self.0
    }

    fn write(&mut self, _bytes: &[u8]) {
        unreachable!("the keys are u32")
    }

    fn write_u32(&mut self, key: u32) {
        self.0 = u64::from(key)
            .wrapping_mul(0x9e37_79b9_7f4a_7c15)
            .swap_bytes();
    }
}

fn hash_row(row: RowId) -> u32 {
    let value =
        (u64::from(row.block) << 16 | u64::from(row.offset)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    ((value ^ value >> 32).wrapping_mul(0x94d0_49bb_1331_11eb) >> 32) as u32
}

/// A sample of the rows in the predecessor's cached leaves.
pub struct HotRows {
    /// By the row's hash.
    weights: HashMap<u32, u8, BuildHasherDefault<KeyHasher>>,
    /// The sample has the rows whose hash is at most this, in both indexes.
    max_hash: u32,
    max_sample_count: usize,
    /// Ascending.
    hot_table_blocks: Vec<u32>,
    /// The predecessor's cached leaves, in ascending order.
    leaves: Vec<(u32, Heat)>,
    old_block_count: u32,
}

impl HotRows {
    /// The predecessor has `old_block_count` blocks, of which `cached_count` are to be added.
    pub fn new(
        old_block_count: u32,
        cached_count: usize,
        hot_table_blocks: Vec<u32>,
        memory_bytes: usize,
    ) -> Self {
        let max_sample_count =
            (cached_count * MAX_SAMPLES_PER_PAGE).min(memory_bytes / SAMPLE_BYTES);
        Self {
            weights: HashMap::default(),
            max_hash: u32::MAX,
            max_sample_count: max_sample_count.max(MIN_SAMPLE_COUNT),
            hot_table_blocks,
            leaves: Vec::new(),
            old_block_count,
        }
    }

    /// Adds a page of the predecessor. Blocks must ascend.
    pub fn add_page(&mut self, block: u32, page: &Page, heat: Heat) {
        let role = inspect_page(block, page, |row| {
            let hash = hash_row(row);
            if hash <= self.max_hash {
                let is_fetched = self.hot_table_blocks.binary_search(&row.block).is_ok();
                let factor = if is_fetched { FETCHED_ROW_FACTOR } else { 1 };
                self.weights.insert(hash, heat as u8 * factor);
            }
        });
        if role == PageRole::Leaf {
            self.leaves.push((block, heat));
        }
        while self.weights.len() > self.max_sample_count {
            self.max_hash /= 2;
            self.weights.retain(|hash, _| *hash <= self.max_hash);
        }
    }

    /// Scores a page of the new index, which has `block_count` blocks.
    pub fn score_page(&self, block: u32, page: &Page, block_count: u32) -> Score {
        let (mut weight_sum, mut row_count) = (0, 0);
        let role = inspect_page(block, page, |row| {
            let hash = hash_row(row);
            if hash <= self.max_hash {
                weight_sum += self
                    .weights
                    .get(&hash)
                    .map_or(0, |weight| u32::from(*weight));
                row_count += 1;
            }
        });
        match (role, row_count) {
            (PageRole::Upper, _) => Score::UPPER,
            (PageRole::Leaf, 0) => self.score_position(block, block_count),
            (PageRole::Leaf, _) => Score::from_weights(weight_sum, row_count),
        }
    }

    /// Without rows, the best guess is the predecessor's page at the same relative position.
    fn score_position(&self, block: u32, block_count: u32) -> Score {
        let old_block = u64::from(block) * u64::from(self.old_block_count) / u64::from(block_count);
        match (self.leaves).binary_search_by_key(&old_block, |(block, _)| u64::from(*block)) {
            Ok(index) => Score::from_weights(self.leaves[index].1 as u32, 1),
            Err(_) => Score::COLD,
        }
    }
}

/// Ascending blocks of the new index.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Selection {
    pub protected_blocks: Vec<u32>,
    /// Their rows were hardly in use, so the cache may evict them first.
    pub other_blocks: Vec<u32>,
}

/// Returns at most `max_count` blocks with the highest `scores`, and none without a hot row.
pub fn select_blocks(scores: &[Score], max_count: u64) -> Selection {
    let mut quotas = [0; Score::UPPER.0 as usize + 1];
    (scores.iter()).for_each(|score| quotas[usize::from(score.0)] += 1);
    quotas[usize::from(Score::COLD.0)] = 0;
    let mut remaining_count = max_count;
    for quota in quotas.iter_mut().rev() {
        *quota = remaining_count.min(*quota);
        remaining_count -= *quota;
    }
    let mut selection = Selection::default();
    for (block, score) in (0..).zip(scores) {
        if let quota @ 1.. = &mut quotas[usize::from(score.0)] {
            *quota -= 1;
            match score.is_protected() {
                true => selection.protected_blocks.push(block),
                false => selection.other_blocks.push(block),
            }
        }
    }
    selection
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn selection_has_the_best_scores_within_its_limit(
            scores in vec(any::<u8>().prop_map(|score| Score(score & 0xc3)), 0..200),
            max_count in 0..250_usize,
        ) {
            let selection = select_blocks(&scores, max_count as u64);
            let blocks = selection.protected_blocks.iter().chain(&selection.other_blocks);
            let mut actual = Vec::from_iter(blocks.map(|block| scores[*block as usize]));
            let mut expected = Vec::from_iter(scores.into_iter().filter(|score| *score != Score::COLD));
            for scores in [&mut actual, &mut expected] {
                scores.sort_by(|first, second| second.cmp(first));
            }
            expected.truncate(max_count);
            prop_assert_eq!(actual, expected);
        }
    }
}
