//! A paged inverted-file (IVF) index for nearest-neighbour search.
//!
//! A list is a chain of pages whose tag is the next block number, or 0 at the end. The list at
//! block 0 holds the centroids, and each centroid points to the list of the vectors nearest to it.

use anyhow::Result;
use bytemuck::{Pod, Zeroable};

use crate::page::{EntryPage, ReadPages, WritePages};

pub const DIMENSION_COUNT: usize = 64;
pub const LIST_COUNT: usize = 64;
const CENTROID_LIST_BLOCK: u32 = 0;
const TRAINING_SAMPLE_COUNT: usize = 40 * LIST_COUNT;
const TRAINING_ITERATION_COUNT: usize = 5;

pub type Vector = [f32; DIMENSION_COUNT];

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Entry {
    vector: Vector,
    /// A row id, or for a centroid the first block of its list.
    target: u32,
}

type ListPage = EntryPage<Entry>;

/// Computes centroids with k-means over the first of `vectors`.
pub fn train_centroids(vectors: &[Vector]) -> Vec<Vector> {
    let mut centroids: Vec<Vector> = vectors.iter().take(LIST_COUNT).copied().collect();
    for _ in 0..TRAINING_ITERATION_COUNT {
        // The previous centroid counts as one member, so that no cluster is empty.
        let mut sums: Vec<(Vector, f32)> =
            centroids.iter().map(|&centroid| (centroid, 1.0)).collect();
        for vector in vectors.iter().take(TRAINING_SAMPLE_COUNT) {
            let (sum, member_count) = &mut sums[scan_nearest(&centroids, vector, 1)[0] as usize];
            sum.iter_mut()
                .zip(vector)
                .for_each(|(sum, value)| *sum += value);
            *member_count += 1.0;
        }
        centroids = sums
            .iter()
            .map(|(sum, member_count)| sum.map(|value| value / member_count))
            .collect();
    }
    centroids
}

/// Builds an index in the empty relation `pages`. The row id of a vector is its index.
pub fn build_index(
    pages: &mut impl WritePages,
    centroids: &[Vector],
    vectors: impl Iterator<Item = Vector>,
) -> Result<()> {
    let mut centroid_tail_block = pages.append_page()?;
    let mut tail_blocks = Vec::new();
    for &vector in centroids {
        let target = pages.append_page()?;
        append_entry(pages, &mut centroid_tail_block, Entry { vector, target })?;
        tail_blocks.push(target);
    }
    for (target, vector) in (0..).zip(vectors) {
        let list_index = scan_nearest(centroids, &vector, 1)[0] as usize;
        append_entry(
            pages,
            &mut tail_blocks[list_index],
            Entry { vector, target },
        )?;
    }
    Ok(())
}

fn append_entry(pages: &mut impl WritePages, tail_block: &mut u32, entry: Entry) -> Result<()> {
    while !pages.modify_page(*tail_block, |page| ListPage::push_entry(page, &entry))? {
        let next_block = pages.append_page()?;
        pages.modify_page(*tail_block, |page| ListPage::set_tag(page, next_block))?;
        *tail_block = next_block;
    }
    Ok(())
}

/// Returns the row ids of the `neighbour_count` vectors nearest to `query` in the `probe_count`
/// nearest lists. The result is exact if `probe_count` is [`LIST_COUNT`].
pub fn search_nearest(
    pages: &impl ReadPages,
    query: &Vector,
    neighbour_count: usize,
    probe_count: usize,
) -> Result<Vec<u32>> {
    let list_blocks = search_lists(pages, vec![CENTROID_LIST_BLOCK], query, probe_count)?;
    search_lists(pages, list_blocks, query, neighbour_count)
}

fn search_lists(
    pages: &impl ReadPages,
    mut pending_blocks: Vec<u32>,
    query: &Vector,
    result_count: usize,
) -> Result<Vec<u32>> {
    let mut candidates = Vec::new();
    while let Some(block) = pending_blocks.pop() {
        pages.read_page(block, |page| {
            candidates.extend(
                ListPage::iter(page)
                    .map(|entry| (compute_distance(&entry.vector, query), entry.target)),
            );
            pending_blocks
                .extend(Some(ListPage::get_tag(page)).filter(|&next_block| next_block != 0));
        })?;
    }
    Ok(select_nearest(candidates, result_count))
}

/// Returns the indexes of the `neighbour_count` of `vectors` nearest to `query`, by brute force.
pub fn scan_nearest(vectors: &[Vector], query: &Vector, neighbour_count: usize) -> Vec<u32> {
    select_nearest(
        vectors
            .iter()
            .map(|vector| compute_distance(vector, query))
            .zip(0..)
            .collect(),
        neighbour_count,
    )
}

fn select_nearest(mut candidates: Vec<(f32, u32)>, result_count: usize) -> Vec<u32> {
    // Non-negative floats have the same order as their bits.
    let get_key = |&(distance, target): &(f32, u32)| (distance.to_bits(), target);
    if result_count < candidates.len() {
        candidates.select_nth_unstable_by_key(result_count, get_key);
        candidates.truncate(result_count);
    }
    candidates.sort_unstable_by_key(get_key);
    candidates.into_iter().map(|(_, target)| target).collect()
}

/// Returns the squared Euclidean distance.
fn compute_distance(left: &Vector, right: &Vector) -> f32 {
    left.iter()
        .zip(right)
        .map(|(left, right)| (left - right) * (left - right))
        .sum()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::dataset::Dataset;

    #[test]
    fn search_matches_brute_force() {
        let dataset = Dataset::generate(1, 5_000);
        let mut pages = Vec::new();
        build_index(
            &mut pages,
            &train_centroids(&dataset.vectors),
            dataset.vectors.iter().copied(),
        )
        .unwrap();
        for row_id in (0..5_000).step_by(250) {
            let indexed_vector = &dataset.vectors[row_id as usize];
            assert_eq!(
                search_nearest(&pages, indexed_vector, 1, 1).unwrap(),
                [row_id]
            );
            let query = dataset.generate_query_vector(row_id.into());
            assert_eq!(
                search_nearest(&pages, &query, 10, LIST_COUNT).unwrap(),
                scan_nearest(&dataset.vectors, &query, 10)
            );
        }
    }
}
