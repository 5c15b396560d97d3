//! Seeded random numbers and skewed selection.

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rand_distr::Zipf;
use twox_hash::XxHash3_64;

/// A generator whose output is the same on every platform.
pub type SeededRng = Xoshiro256PlusPlus;

/// Combines `components` into one seed.
pub fn derive_seed<const N: usize>(components: [u64; N]) -> u64 {
    XxHash3_64::oneshot(components.map(u64::to_le_bytes).as_flattened())
}

/// Returns the generator that `components` determine.
pub fn create_rng<const N: usize>(components: [u64; N]) -> SeededRng {
    SeededRng::seed_from_u64(derive_seed(components))
}

/// Draws a rank below `count` with Zipf exponent `skew`. Rank 0 is the most frequent.
pub fn sample_rank(rng: &mut SeededRng, count: u32, skew: f64) -> u32 {
    if skew == 0.0 || count == 1 {
        return rng.random_range(0..count);
    }
    let zipf = Zipf::new(f64::from(count), skew).expect("count and skew are positive");
    (rng.sample(zipf) as u32).clamp(1, count) - 1
}

/// Maps ranks one-to-one to indexes below `count`, so that frequent ranks are not adjacent.
pub fn permute_rank(rank: u32, count: u32, offset: u32) -> u32 {
    /// A prime above every page count, hence coprime to `count`.
    const MULTIPLIER: u64 = 2_654_435_761;
    ((u64::from(rank) * MULTIPLIER + u64::from(offset)) % u64::from(count)) as u32
}

/// Returns the Zipf probabilities of `count` ranks.
pub fn compute_zipf_shares(count: u32, skew: f64) -> Vec<f64> {
    let weights = (1..=count).map(|rank| f64::from(rank).powf(-skew));
    let weight_sum: f64 = weights.clone().sum();
    weights.map(|weight| weight / weight_sum).collect()
}

/// Rounds `mean` up or down at random, so that the expected result is `mean`.
pub fn round_randomly(rng: &mut SeededRng, mean: f64) -> u32 {
    mean as u32 + u32::from(rng.random_bool(mean.fract()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rank_frequencies_match_the_zipf_shares() {
        const SAMPLE_COUNT: u32 = 100_000;
        let mut rng = create_rng([1]);
        for skew in [0.0, 0.6, 1.0, 2.0] {
            let mut counts = [0; 10];
            for _ in 0..SAMPLE_COUNT {
                counts[sample_rank(&mut rng, 10, skew) as usize] += 1;
            }
            for (count, share) in counts.into_iter().zip(compute_zipf_shares(10, skew)) {
                let frequency = f64::from(count) / f64::from(SAMPLE_COUNT);
                assert!((frequency - share).abs() < 0.01, "skew {skew}: {counts:?}");
            }
        }
    }

    #[test]
    fn permute_rank_is_a_bijection() {
        for count in [1, 2, 1000, 4096] {
            let mut indexes: Vec<_> = (0..count)
                .map(|rank| permute_rank(rank, count, u32::MAX))
                .collect();
            indexes.sort_unstable();
            assert!(indexes.into_iter().eq(0..count));
        }
    }
}
