//! Chooses the direction of a split.
//!
//! A query of size `q` hits a page whose centers span `w` and whose boxes have the size `s` with a
//! probability proportional to the product of `w + s + q` over the axes. The assumed query is a
//! square with the area of one page.

use crate::Entry;
use crate::entry::Axis;

const SAMPLE_LENGTH: usize = 32;

/// The values of a sample of entries, for each axis.
pub(crate) struct Extent {
    center_span: [f64; 2],
    mean_size: [f64; 2],
    max_size: [f64; 2],
    query_size: f64,
}

impl Extent {
    /// `entries` will fill `page_count` pages. Null and empty entries do not count.
    pub fn from_entries(entries: &[Entry], page_count: usize) -> Self {
        let (mut low, mut high) = ([f64::INFINITY; 2], [f64::NEG_INFINITY; 2]);
        let (mut total_size, mut max_size, mut sample_length) = ([0.0; 2], [0.0_f64; 2], 0.0);
        for entry in entries.iter().step_by(entries.len() / SAMPLE_LENGTH + 1) {
            let (center, size) = (entry.get_center(), entry.get_size());
            if center[0].is_finite() && center[1].is_finite() {
                sample_length += 1.0;
                for index in 0..2 {
                    low[index] = low[index].min(center[index].into());
                    high[index] = high[index].max(center[index].into());
                    total_size[index] += f64::from(size[index]);
                    max_size[index] = max_size[index].max(size[index].into());
                }
            }
        }
        let (width, height) = (high[0] - low[0], high[1] - low[1]);
        Self {
            center_span: [width, height],
            mean_size: [total_size[0] / sample_length, total_size[1] / sample_length],
            max_size,
            query_size: (width * height / page_count as f64).sqrt() + f64::from(f32::MIN_POSITIVE),
        }
    }

    /// The probability is least if `w` is proportional to `s + q`.
    pub fn choose_axis(&self) -> Axis {
        let get_length =
            |index: usize| self.center_span[index] / (self.mean_size[index] + self.query_size);
        match get_length(1) > get_length(0) {
            true => Axis::Y,
            false => Axis::X,
        }
    }

    /// Returns whether a split into small and large boxes is better than one along either axis.
    pub fn prefers_size_split(&self) -> bool {
        let compute_cost = |width: f64, height: f64, size: [f64; 2]| {
            (width + size[0] + self.query_size) * (height + size[1] + self.query_size)
        };
        let [width, height] = self.center_span;
        let size_cost = compute_cost(width, height, self.mean_size).midpoint(compute_cost(
            width,
            height,
            self.max_size,
        ));
        size_cost < compute_cost(width / 2.0, height, self.max_size)
            && size_cost < compute_cost(width, height / 2.0, self.max_size)
    }
}
