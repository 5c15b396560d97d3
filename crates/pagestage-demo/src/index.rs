//! The demo's two indexes behind one interface.

use anyhow::{Result, ensure};
use indicatif::ProgressBar;
use pagestage::RelationNumber;

use crate::dataset::Dataset;
use crate::page::{ReadPages, WritePages};
use crate::{ivf, rtree};

const NEIGHBOUR_COUNT: usize = 10;
/// Lists that an approximate nearest-neighbour search reads.
pub const PROBE_COUNT: usize = 4;

#[derive(Clone, Copy)]
pub enum Index {
    Spatial,
    Vector,
}

impl Index {
    pub const ALL: [Self; 2] = [Self::Spatial, Self::Vector];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Spatial => "R-tree",
            Self::Vector => "IVF",
        }
    }

    pub fn get_relation_number(self) -> RelationNumber {
        RelationNumber(self as u64 + 1)
    }

    /// Returns the number of rows in the rebuilt index.
    pub fn get_row_count(self, dataset: &Dataset) -> usize {
        match self {
            Self::Spatial => dataset.points.len(),
            Self::Vector => dataset.vectors.len(),
        }
    }

    /// Returns the number of rows in the generation that the rebuild replaces.
    pub fn get_initial_row_count(self, dataset: &Dataset) -> usize {
        self.get_row_count(dataset) / 10
    }

    /// Returns an estimate of the index's size, with half-full pages.
    pub fn estimate_bytes(self, row_count: usize) -> u64 {
        let row_size = match self {
            Self::Spatial => size_of::<rtree::Rectangle>(),
            Self::Vector => size_of::<ivf::Vector>(),
        };
        (2 * row_count * row_size) as u64
    }

    /// Indexes the first `row_count` rows of `dataset`.
    pub fn insert_rows(
        self,
        pages: &mut impl WritePages,
        dataset: &Dataset,
        row_count: usize,
        progress_bar: &ProgressBar,
    ) -> Result<()> {
        match self {
            Self::Spatial => rtree::build_index(
                pages,
                progress_bar.wrap_iter(dataset.points[..row_count].iter().copied()),
            ),
            Self::Vector => {
                let vectors = &dataset.vectors[..row_count];
                ivf::build_index(
                    pages,
                    &ivf::train_centroids(vectors),
                    progress_bar.wrap_iter(vectors.iter().copied()),
                )
            }
        }
    }

    /// Runs the exact query that `seed` selects, and fails unless its result equals that of brute
    /// force over the first `row_count` rows.
    pub fn check_query(
        self,
        pages: &impl ReadPages,
        dataset: &Dataset,
        row_count: usize,
        seed: u64,
    ) -> Result<()> {
        let (actual, expected) = match self {
            Self::Spatial => {
                let window = dataset.generate_window(seed);
                (
                    rtree::search_window(pages, window)?,
                    rtree::scan_window(&dataset.points[..row_count], window),
                )
            }
            Self::Vector => {
                let query = dataset.generate_query_vector(seed);
                let actual = ivf::search_nearest(pages, &query, NEIGHBOUR_COUNT, ivf::LIST_COUNT)?;
                (
                    actual,
                    ivf::scan_nearest(&dataset.vectors[..row_count], &query, NEIGHBOUR_COUNT),
                )
            }
        };
        ensure!(
            actual == expected,
            "{} query {seed} returned rows {actual:?}, expected {expected:?}",
            self.get_name()
        );
        Ok(())
    }
}

/// Returns the fraction of the true nearest neighbours that approximate searches find.
pub fn measure_recall(pages: &impl ReadPages, dataset: &Dataset, query_count: u64) -> Result<f64> {
    let mut found_count = 0;
    for seed in 0..query_count {
        let query = dataset.generate_query_vector(seed);
        let expected = ivf::scan_nearest(&dataset.vectors, &query, NEIGHBOUR_COUNT);
        let actual = ivf::search_nearest(pages, &query, NEIGHBOUR_COUNT, PROBE_COUNT)?;
        found_count += actual
            .iter()
            .filter(|row_id| expected.contains(row_id))
            .count();
    }
    Ok(found_count as f64 / (query_count as f64 * NEIGHBOUR_COUNT as f64))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn check_fails_for_an_index_that_lacks_rows() {
        let dataset = Dataset::generate(5_000, 1_000);
        for index in Index::ALL {
            let (mut pages, row_count) = (Vec::new(), index.get_initial_row_count(&dataset));
            index
                .insert_rows(&mut pages, &dataset, row_count, &ProgressBar::hidden())
                .unwrap();
            let check_queries = |row_count| {
                (0..10).try_for_each(|seed| index.check_query(&pages, &dataset, row_count, seed))
            };
            check_queries(row_count).unwrap();
            check_queries(index.get_row_count(&dataset)).unwrap_err();
        }
    }
}
