//! Extrapolates from a uniform sample of a table's blocks, without statistics.

use crate::{Demand, Estimate, RowCost};

/// A lower bound is this many standard errors below the mean, so it is wrong about once in 30,000.
const DEVIATION_COUNT: f64 = 4.0;
/// What a sample hits this often on average, it misses about once in 20,000.
const MAX_MISSED_COUNT: f64 = 10.0;
/// Covers inner pages and the unused end of each page.
const EXPECTED_MARGIN: f64 = 1.05;
/// Beyond this, the sample keeps only the keys with a low hash.
const MAX_KEY_COUNT: usize = 1 << 18;

/// The sum of a size in each sampled block.
#[derive(Default, Clone, Copy)]
struct Moments {
    sum: f64,
    square_sum: f64,
}

#[derive(Default)]
struct Series {
    current_block: Estimate,
    min: Moments,
    expected: Moments,
}

#[derive(Clone, Copy)]
struct Key {
    hash: u64,
    cost: Estimate,
}

/// The costs of the rows in some blocks of a table.
#[derive(Default)]
pub struct Sample {
    block_count: u32,
    rows: Series,
    sort: Series,
    /// Each key once for each block that has it, if its hash begins with `thinning_bits` zeros.
    keys: Vec<Key>,
    thinning_bits: u32,
    block_keys: Vec<Key>,
    max_keys_per_block: usize,
}

impl Series {
    fn end_block(&mut self) {
        let block = std::mem::take(&mut self.current_block);
        for (moments, bytes) in [
            (&mut self.min, block.min_bytes as f64),
            (&mut self.expected, block.expected_bytes as f64),
        ] {
            moments.sum += bytes;
            moments.square_sum += bytes * bytes;
        }
    }

    /// Returns the lower bound and the expected total of all `table_count` blocks.
    fn extrapolate(&self, sampled_count: f64, table_count: f64) -> [f64; 2] {
        let unsampled_count = table_count - sampled_count;
        let compute_total = |moments: Moments, deviation_count: f64, missed_count: f64| {
            let mean = moments.sum / sampled_count;
            let variance = (moments.square_sum / sampled_count - mean * mean).max(0.0);
            let error = (variance / sampled_count * table_count / unsampled_count.max(1.0)).sqrt();
            let unsampled_mean = (mean + deviation_count * error).max(0.0)
                * (1.0 - missed_count / sampled_count).max(0.0);
            moments.sum + unsampled_mean * unsampled_count
        };
        [
            // Equal blocks have no variance, although the sample may have missed some empty ones.
            compute_total(self.min, -DEVIATION_COUNT, MAX_MISSED_COUNT),
            compute_total(self.expected, 1.0, 0.0),
        ]
    }
}

impl Sample {
    /// The size of a first sample. Its bound on the number of distinct keys is low for a large table.
    pub const COARSE_BLOCK_COUNT: u32 = 256;

    /// Returns the size of a sample that can show most keys of a table to be distinct. Equal keys
    /// meet in a sample from about the square root of the table's size.
    pub fn choose_fine_block_count(table_block_count: u32) -> u32 {
        (16 * table_block_count.isqrt()).max(Self::COARSE_BLOCK_COUNT)
    }

    /// Adds a row to the current block. Rows with equal values have the same `key_hash`. Without
    /// one, the row is a duplicate for the lower bound, and distinct for the expected size.
    pub fn add_row(&mut self, cost: RowCost, key_hash: Option<u64>) {
        let mut row = cost.row;
        match key_hash {
            Some(hash) => self.block_keys.push(Key {
                hash,
                cost: cost.key,
            }),
            None => row.expected_bytes += cost.key.expected_bytes,
        }
        self.rows.current_block = self.rows.current_block + row;
        self.sort.current_block = self.sort.current_block + cost.sort;
    }

    /// Follows the rows of each sampled block, also of an empty one.
    pub fn end_block(&mut self) {
        self.block_count += 1;
        self.rows.end_block();
        self.sort.end_block();
        self.block_keys.sort_unstable_by_key(|key| key.hash);
        self.block_keys.dedup_by_key(|key| key.hash);
        self.max_keys_per_block = self.max_keys_per_block.max(self.block_keys.len());
        let is_kept = |key: &Key, bits| key.hash.leading_zeros() >= bits;
        let bits = self.thinning_bits;
        (self.keys).extend(self.block_keys.drain(..).filter(|key| is_kept(key, bits)));
        if self.keys.len() > MAX_KEY_COUNT && bits < u32::BITS {
            self.thinning_bits += 1;
            self.keys.retain(|key| is_kept(key, bits + 1));
        }
    }

    /// Returns the demand of the whole table. A sort writes no file for `sort_memory_bytes`.
    pub fn estimate_demand(&mut self, table_block_count: u32, sort_memory_bytes: u64) -> Demand {
        if self.block_count == 0 {
            return Demand::default();
        }
        let (sampled_count, table_count) = (self.block_count.into(), table_block_count.into());
        let [min_rows, expected_rows] = self.rows.extrapolate(sampled_count, table_count);
        let [min_keys, expected_keys] = self.extrapolate_keys(sampled_count, table_count);
        let [min_sort, expected_sort] = self.sort.extrapolate(sampled_count, table_count);
        let create_estimate = |min: f64, expected: f64| {
            Estimate::new(min as u64, (expected * EXPECTED_MARGIN).max(min) as u64)
        };
        Demand {
            index: create_estimate(min_rows + min_keys, expected_rows + expected_keys),
            sort: create_estimate(min_sort - sort_memory_bytes as f64, expected_sort),
        }
    }

    /// The lower bound is Chao's for incidence data without replacement, from the keys that one
    /// sampled block has and those that two have. The expected size takes each of the former for unique.
    fn extrapolate_keys(&mut self, sampled_count: f64, table_count: f64) -> [f64; 2] {
        self.keys.sort_unstable_by_key(|key| key.hash);
        let (mut seen, mut singles) = (Estimate::default(), Estimate::default());
        let (mut single_count, mut double_count, mut seen_count) = (0.0, 0.0, 0.0);
        for group in self.keys.chunk_by(|left, right| left.hash == right.hash) {
            seen = seen + group[0].cost;
            seen_count += 1.0;
            match group.len() {
                1 => (singles, single_count) = (singles + group[0].cost, single_count + 1.0),
                2 => double_count += 1.0,
                _ => {}
            }
        }
        let scale = 2_f64.powi(self.thinning_bits as i32);
        // Two blocks can share all their keys, so the counts vary in steps of a block.
        let step = (self.max_keys_per_block as f64 / scale).max(1.0);
        let max_double_count =
            double_count + DEVIATION_COUNT * (double_count * step).sqrt() + MAX_MISSED_COUNT * step;
        let get_lower_fraction = |count: f64| {
            let error = DEVIATION_COUNT * (step / count).sqrt();
            (1.0 - error).max(0.0)
        };
        let unsampled_ratio = (table_count - sampled_count) / sampled_count;
        let min_single_count = single_count * get_lower_fraction(single_count);
        let unseen_per_single = unsampled_ratio * min_single_count
            / (2.0 * max_double_count * unsampled_ratio + min_single_count).max(1.0);
        let min_unseen_bytes =
            singles.min_bytes as f64 * get_lower_fraction(single_count) * unseen_per_single;
        let min_seen_bytes = match self.thinning_bits {
            0 => seen.min_bytes as f64,
            _ => seen.min_bytes as f64 * get_lower_fraction(seen_count),
        };
        [
            (min_seen_bytes + min_unseen_bytes) * scale,
            (seen.expected_bytes as f64 + singles.expected_bytes as f64 * unsampled_ratio) * scale,
        ]
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

    use proptest::prelude::*;
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    const COST: RowCost = RowCost {
        row: Estimate::exact(6),
        key: Estimate::exact(40),
        sort: Estimate::exact(44),
    };

    /// Returns the keys of a block.
    type Table<'a> = &'a dyn Fn(u64) -> Vec<u64>;

    fn hash_value(value: u64) -> u64 {
        BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
    }

    fn estimate_table(table: Table<'_>, block_count: u32, sampled_count: u32, seed: u64) -> Demand {
        let mut sample = Sample::default();
        let (length, amount) = (
            block_count as usize,
            sampled_count.min(block_count) as usize,
        );
        for block in rand::seq::index::sample(&mut StdRng::seed_from_u64(seed), length, amount) {
            for key in table(block as u64) {
                sample.add_row(COST, Some(hash_value(key)));
            }
            sample.end_block();
        }
        sample.estimate_demand(block_count, 0)
    }

    /// Returns the exact sizes of the index and of the sort files.
    fn measure_table(table: Table<'_>, block_count: u32) -> [u64; 2] {
        let keys = Vec::from_iter((0..block_count.into()).flat_map(table));
        let (row_count, key_count) = (keys.len() as u64, HashSet::<u64>::from_iter(keys).len());
        [
            row_count * COST.row.min_bytes + key_count as u64 * COST.key.min_bytes,
            row_count * COST.sort.min_bytes,
        ]
    }

    proptest! {
        // A bound is wrong with a small probability, so the cases are the same in each run.
        #![proptest_config(ProptestConfig {
            rng_seed: proptest::test_runner::RngSeed::Fixed(1),
            ..ProptestConfig::with_cases(200)
        })]

        #[test]
        fn lower_bound_is_below_the_size_for_any_order_of_keys_and_any_predicate(
            block_count in 1_u32..6000,
            rows_per_block in 1_u64..40,
            copy_count in prop_oneof![1_u64..5, 1_u64..10_000],
            order in 0..3,
            used_per_mille in prop_oneof![Just(1000_u64), 900_u64..1000, 0_u64..50, 0_u64..1000],
            is_fine: bool,
            seed: u64,
        ) {
            let key_count = (u64::from(block_count) * rows_per_block / copy_count).max(1);
            let table = |block: u64| {
                let row_count = rows_per_block * u64::from(hash_value(!block) % 1000 < used_per_mille);
                let rows = (0..row_count).map(|offset| block * rows_per_block + offset);
                Vec::from_iter(rows.map(|row| match order {
                    0 => row / copy_count,
                    1 => row % key_count,
                    _ => hash_value(row) % key_count,
                }))
            };
            let sampled_count = match is_fine {
                true => Sample::choose_fine_block_count(block_count),
                false => Sample::COARSE_BLOCK_COUNT,
            };
            let demand = estimate_table(&table, block_count, sampled_count, seed);
            let [index_bytes, sort_bytes] = measure_table(&table, block_count);
            prop_assert!(demand.index.min_bytes <= index_bytes, "{demand:?}, {index_bytes}");
            prop_assert!(demand.sort.min_bytes <= sort_bytes, "{demand:?}, {sort_bytes}");
            if used_per_mille == 1000 {
                prop_assert!(demand.index.expected_bytes >= index_bytes, "{demand:?}, {index_bytes}");
            }
        }
    }

    #[test]
    fn fine_sample_of_two_terabytes_bounds_distinct_keys_in_constant_memory() {
        const BLOCK_COUNT: u32 = 1 << 28;
        const ROWS_PER_BLOCK: u64 = 8;
        let row_count = u64::from(BLOCK_COUNT) * ROWS_PER_BLOCK;
        let sampled_count = Sample::choose_fine_block_count(BLOCK_COUNT);
        for (copy_count, min_fraction) in [(1, 0.6), (2, 0.5)] {
            let key_count = row_count / copy_count;
            let table = |block: u64| {
                let rows = block * ROWS_PER_BLOCK..(block + 1) * ROWS_PER_BLOCK;
                Vec::from_iter(rows.map(|row| row % key_count))
            };
            let actual_bytes = row_count * COST.row.min_bytes + key_count * COST.key.min_bytes;
            let index = estimate_table(&table, BLOCK_COUNT, sampled_count, 0).index;
            let fraction = index.min_bytes as f64 / actual_bytes as f64;
            assert!((min_fraction..=1.0).contains(&fraction), "{fraction}");
            assert!(index.expected_bytes >= actual_bytes);
        }
    }

    #[test]
    fn sample_of_the_whole_table_is_exact() {
        let table = |block: u64| Vec::from_iter(block..2 * block);
        let demand = estimate_table(&table, 100, 100, 0);
        let actual = [demand.index.min_bytes, demand.sort.min_bytes];
        assert_eq!(actual, measure_table(&table, 100));
    }
}
