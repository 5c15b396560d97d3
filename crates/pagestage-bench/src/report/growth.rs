//! Detects resource use that grows from cycle to cycle.

use super::ResourceUsage;

/// Cycles that are ignored, because caches and logs fill up to their limits during them.
const WARM_UP_CYCLES: usize = 2;

/// The fewest cycles that [`find_growth`] can compare.
pub const MIN_GROWTH_CYCLES: u32 = WARM_UP_CYCLES as u32 + 2;

type ResourceReader = fn(&ResourceUsage) -> Option<u64>;

const RESOURCES: [(&str, ResourceReader); 8] = [
    ("store disk bytes", |usage| usage.store_disk_bytes),
    ("staging disk bytes", |usage| Some(usage.staging_disk_bytes)),
    ("store memory bytes", |usage| {
        Some(usage.store?.private_memory_bytes)
    }),
    ("service memory bytes", |usage| {
        Some(usage.compute.private_memory_bytes)
    }),
    ("query memory bytes", |usage| {
        Some(usage.queries.private_memory_bytes)
    }),
    ("store descriptors", |usage| {
        Some(usage.store?.descriptor_count)
    }),
    ("service descriptors", |usage| {
        Some(usage.compute.descriptor_count)
    }),
    ("query descriptors", |usage| {
        Some(usage.queries.descriptor_count)
    }),
];

/// Splits the `cycles` after the warm-up into halves, and describes each resource whose mean in
/// the second half exceeds that in the first by more than the fraction `max_growth`.
pub fn find_growth(cycles: &[ResourceUsage], max_growth: f64) -> Vec<String> {
    let cycles = cycles.get(WARM_UP_CYCLES..).unwrap_or_default();
    let (first_half, second_half) = cycles.split_at(cycles.len() / 2);
    let describe_growth = |(name, read_resource): (&str, ResourceReader)| {
        let compute_mean = |half: &[ResourceUsage]| {
            let sum: u64 = half.iter().map(read_resource).sum::<Option<u64>>()?;
            Some(sum as f64 / half.len() as f64)
        };
        let (earlier, later) = (compute_mean(first_half)?, compute_mean(second_half)?);
        (later > earlier * (1.0 + max_growth)).then(|| {
            format!("{name} grew from {earlier:.0} to {later:.0}; run.max_growth is {max_growth}")
        })
    };
    RESOURCES.into_iter().filter_map(describe_growth).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::resources::ProcessUsage;

    fn find_descriptor_growth(descriptor_counts: [u64; 6]) -> Vec<String> {
        let cycles = descriptor_counts.map(|descriptor_count| ResourceUsage {
            store: None,
            compute: ProcessUsage::default(),
            queries: ProcessUsage {
                descriptor_count,
                ..ProcessUsage::default()
            },
            store_disk_bytes: None,
            staging_disk_bytes: 0,
        });
        find_growth(&cycles, 0.1)
    }

    #[test]
    fn steady_growth_is_reported_but_warm_up_and_oscillation_are_not() {
        assert!(find_descriptor_growth([1, 50, 90, 110, 85, 120]).is_empty());
        assert_eq!(
            find_descriptor_growth([75, 85, 95, 105, 115, 125]),
            ["query descriptors grew from 100 to 120; run.max_growth is 0.1"]
        );
    }
}
