//! Groups buckets into the units of work that participants claim.

use std::cmp::Reverse;
use std::ops::Range;

use crate::{Chain, Limits};

/// Adjacent buckets that one participant packs together.
#[derive(Debug, Clone)]
pub struct Task {
    pub chains: Vec<Chain>,
}

/// Returns tasks that have each entry once (G1), the largest first. `chains` has one chain for each
/// of `bucket_count` buckets from each participant in turn. The result depends only on the arguments.
pub fn plan_tasks(limits: &Limits, chains: &[Chain], bucket_count: usize) -> Vec<Task> {
    let mut tasks = Vec::new();
    add_tasks(limits, chains, bucket_count, 0..bucket_count, &mut tasks);
    tasks.sort_by_cached_key(|task| Reverse(Chain::count_entries(&task.chains)));
    tasks
}

/// `buckets` are a subtree of the partitioner, so they cover one rectangle.
fn add_tasks(
    limits: &Limits,
    chains: &[Chain],
    bucket_count: usize,
    buckets: Range<usize>,
    tasks: &mut Vec<Task>,
) {
    let rows = (chains.chunks_exact(bucket_count)).map(|row| &row[buckets.clone()]);
    let entry_count: u64 = rows.clone().map(Chain::count_entries).sum();
    if buckets.len() > 1 && entry_count > limits.get_merge_length() {
        let middle = buckets.start.midpoint(buckets.end);
        add_tasks(limits, chains, bucket_count, buckets.start..middle, tasks);
        add_tasks(limits, chains, bucket_count, middle..buckets.end, tasks);
    } else if entry_count > 0 {
        let chains = rows.flatten().filter(|chain| !chain.is_empty());
        let chains = chains.copied().collect();
        tasks.push(Task { chains });
    }
}
