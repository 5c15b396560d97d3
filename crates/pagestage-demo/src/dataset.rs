//! Seeded rows and queries, which every process of the demo can regenerate.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::ivf::Vector;
use crate::rtree::{Point, Rectangle};

const CLUSTER_COUNT: usize = 200;
const POINT_CLUSTER_RADIUS: f32 = 0.05;
const VECTOR_CLUSTER_RADIUS: f32 = 0.8;
const WINDOW_RADIUS: f32 = 0.005;

/// The indexed rows.
pub struct Dataset {
    pub points: Vec<Point>,
    pub vectors: Vec<Vector>,
}

impl Dataset {
    pub fn generate(point_count: usize, vector_count: usize) -> Self {
        Self {
            points: generate_clustered_rows(point_count, POINT_CLUSTER_RADIUS),
            vectors: generate_clustered_rows(vector_count, VECTOR_CLUSTER_RADIUS),
        }
    }

    /// Returns a window around a random point.
    pub fn generate_window(&self, seed: u64) -> Rectangle {
        let center = self.points[SmallRng::seed_from_u64(seed).random_range(..self.points.len())];
        Rectangle {
            min: center.map(|value| value - WINDOW_RADIUS),
            max: center.map(|value| value + WINDOW_RADIUS),
        }
    }

    /// Returns a vector near a random row.
    pub fn generate_query_vector(&self, seed: u64) -> Vector {
        let mut rng = SmallRng::seed_from_u64(seed);
        let row = self.vectors[rng.random_range(..self.vectors.len())];
        add_noise(&mut rng, row, VECTOR_CLUSTER_RADIUS / 2.0)
    }
}

/// Returns rows around random centers in the unit cube. Cluster sizes are skewed.
fn generate_clustered_rows<const N: usize>(row_count: usize, radius: f32) -> Vec<[f32; N]> {
    let mut rng = SmallRng::seed_from_u64(N as u64);
    let centers: Vec<[f32; N]> = (0..CLUSTER_COUNT).map(|_| rng.random()).collect();
    (0..row_count)
        .map(|_| {
            let max_index = rng.random_range(..CLUSTER_COUNT);
            let center = centers[rng.random_range(..=max_index)];
            add_noise(&mut rng, center, radius)
        })
        .collect()
}

fn add_noise<const N: usize>(rng: &mut SmallRng, center: [f32; N], radius: f32) -> [f32; N] {
    center.map(|value| value + radius * (rng.random::<f32>() - rng.random::<f32>()))
}
