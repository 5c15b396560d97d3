//! Divides entries that are in memory into pages.

use crate::entry::Axis;
use crate::{Entry, Host, Limits};

const AXIS_SAMPLE_LENGTH: usize = 32;
const PIVOT_SAMPLE_LENGTH: usize = 128;
/// With more pages, a sampled median leaves each side enough entries to fill its pages evenly.
const MAX_EXACT_PAGE_COUNT: usize = 10;
/// A split of fewer entries takes under a millisecond.
const INTERRUPT_CHECK_LENGTH: usize = 8192;

/// Returns the axis along which to divide `entries`, which will fill `page_count` pages.
///
/// A query of size `q` hits a page whose centers span `w` and whose boxes have the size `s` with a
/// probability proportional to the product of `w + s + q` over the axes. That is least if `w` is
/// proportional to `s + q`. The assumed query is a square with the area of one page.
pub(crate) fn choose_axis(entries: &[Entry], page_count: usize) -> Axis {
    let (mut low, mut high) = ([f32::INFINITY; 2], [f32::NEG_INFINITY; 2]);
    let (mut total_size, mut sample_length) = ([0.0; 2], 0.0);
    for entry in (entries.iter()).step_by(entries.len() / AXIS_SAMPLE_LENGTH + 1) {
        let (center, size) = (entry.get_center(), entry.get_size());
        if center[0].is_finite() && center[1].is_finite() {
            sample_length += 1.0;
            for index in 0..2 {
                low[index] = low[index].min(center[index]);
                high[index] = high[index].max(center[index]);
                total_size[index] += f64::from(size[index]);
            }
        }
    }
    let [width, height] = [0, 1].map(|index| f64::from(high[index]) - f64::from(low[index]));
    let query_size = (width * height / page_count as f64).sqrt() + f64::from(f32::MIN_POSITIVE);
    let [x_unit, y_unit] = total_size.map(|size| size / sample_length + query_size);
    match height / y_unit > width / x_unit {
        true => Axis::Y,
        false => Axis::X,
    }
}

/// Returns slices that cover `entries` (G1), which it permutes.
///
/// Each page is in address order, so that an index scan visits each table block once for it.
pub(crate) fn split_into_pages<'a>(
    host: &mut impl Host,
    limits: &Limits,
    entries: &'a mut [Entry],
) -> Vec<&'a [Entry]> {
    let (mut pages, mut keys, mut stack) = (Vec::new(), Vec::new(), vec![entries]);
    while let Some(entries) = stack.pop() {
        if entries.len() >= INTERRUPT_CHECK_LENGTH {
            host.check_interrupts();
        }
        let page_count = limits.count_pages(entries.len());
        if page_count <= 1 || has_one_center(entries) {
            entries.sort_unstable_by_key(Entry::get_address);
            pages.extend(entries.chunks(limits.get_page_capacity()));
            continue;
        }
        // Each arm has a constant axis, so that its loops have no branch.
        let left_length = match choose_axis(entries, page_count) {
            Axis::X => split_entries(entries, Axis::X, page_count, &mut keys),
            Axis::Y => split_entries(entries, Axis::Y, page_count, &mut keys),
        };
        let (left, right) = entries.split_at_mut(left_length);
        stack.extend([right, left]);
    }
    pages
}

/// Moves about half of the pages' entries to the start, and returns their number.
///
/// Entries with one coordinate stay together, because a query for it would read both sides. If that
/// leaves a side too small, the split is exact, which bounds the depth.
#[inline(always)]
fn split_entries(
    entries: &mut [Entry],
    axis: Axis,
    page_count: usize,
    keys: &mut Vec<u32>,
) -> usize {
    let get_left_share = |length: usize| length * (page_count / 2) / page_count;
    let stride = match page_count {
        ..=MAX_EXACT_PAGE_COUNT => 1,
        _ => entries.len() / PIVOT_SAMPLE_LENGTH + 1,
    };
    keys.clear();
    keys.extend((entries.iter().step_by(stride)).map(|entry| entry.get_axis_key(axis)));
    let threshold = choose_threshold(get_left_share(keys.len()), keys);
    let mut left_length = 0;
    for index in 0..entries.len() {
        let is_left = entries[index].get_axis_key(axis) < threshold;
        entries.swap(left_length, index);
        left_length += usize::from(is_left);
    }
    let min_length = (entries.len() / page_count / 2)
        .max(entries.len() / 16)
        .max(1);
    if left_length.min(entries.len() - left_length) < min_length {
        left_length = get_left_share(entries.len());
        entries.select_nth_unstable_by_key(left_length, |entry| entry.get_center_key(axis));
    }
    left_length
}

/// Returns a value such that the number of smaller `keys` is as close to `rank` as possible.
pub(crate) fn choose_threshold(rank: usize, keys: &mut [u32]) -> u32 {
    let (left, &mut pivot, right) = keys.select_nth_unstable(rank);
    let count_ties = |keys: &[u32]| keys.iter().filter(|&&key| key == pivot).count();
    pivot.saturating_add(u32::from(count_ties(left) > count_ties(right)))
}

/// A query reads all pages of such entries or none, so free space in them only adds reads.
fn has_one_center(entries: &[Entry]) -> bool {
    let first_key = entries[0].get_center_key(Axis::X);
    (entries.iter().rev()).all(|entry| entry.get_center_key(Axis::X) == first_key)
}
