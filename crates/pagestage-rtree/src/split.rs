//! Divides entries that are in memory into pages.

use crate::entry::Axis;
use crate::extent::Extent;
use crate::{Entry, Host, Limits};

/// Only a run of equal boxes is longer, and it gets no second buffer.
const MAX_INDIRECT_SORT_LENGTH: usize = 1024;
const PIVOT_SAMPLE_LENGTH: usize = 128;
/// With more pages, a sampled median leaves each side enough entries to fill its pages evenly.
const MAX_EXACT_PAGE_COUNT: usize = 10;
/// A split of fewer entries takes under a millisecond.
const INTERRUPT_CHECK_LENGTH: usize = 8192;

/// Returns slices that cover `entries` (G1), which it permutes.
///
/// Each page is in address order, so that an index scan visits each table block once for it.
pub(crate) fn split_into_pages<'a>(
    host: &mut impl Host,
    limits: &Limits,
    entries: &'a mut [Entry],
) -> Vec<&'a [Entry]> {
    let (mut pages, mut keys, mut stack) = (Vec::new(), Vec::new(), vec![entries]);
    let (mut addresses, mut sorted) = (Vec::new(), Vec::new());
    while let Some(entries) = stack.pop() {
        if entries.len() >= INTERRUPT_CHECK_LENGTH {
            host.check_interrupts();
        }
        let page_count = limits.count_pages(entries.len());
        if page_count <= 1 || has_one_box(entries) {
            sort_by_address(entries, &mut addresses, &mut sorted);
            pages.extend(entries.chunks(limits.get_page_capacity()));
            continue;
        }
        let extent = Extent::from_entries(entries, page_count);
        let left_length = match extent.choose_axis() {
            _ if extent.prefers_size_split() => {
                split_entries(entries, page_count, &mut keys, Entry::get_size_key)
            }
            Axis::X => split_entries(entries, page_count, &mut keys, |e| e.get_axis_key(Axis::X)),
            Axis::Y => split_entries(entries, page_count, &mut keys, |e| e.get_axis_key(Axis::Y)),
        };
        let (left, right) = entries.split_at_mut(left_length);
        stack.extend([right, left]);
    }
    pages
}

/// Moves about half of the pages' entries to the start, and returns their number.
///
/// Entries with one key stay together, because a query for it would read both sides. If that
/// leaves a side too small, the split is exact, which bounds the depth.
fn split_entries(
    entries: &mut [Entry],
    page_count: usize,
    keys: &mut Vec<u32>,
    get_key: impl Fn(&Entry) -> u32,
) -> usize {
    let get_left_share = |length: usize| length * (page_count / 2) / page_count;
    let stride = match page_count {
        ..=MAX_EXACT_PAGE_COUNT => 1,
        _ => entries.len() / PIVOT_SAMPLE_LENGTH + 1,
    };
    keys.clear();
    keys.extend((entries.iter().step_by(stride)).map(&get_key));
    let threshold = choose_threshold(get_left_share(keys.len()), keys);
    let mut left_length = 0;
    for index in 0..entries.len() {
        let is_left = get_key(&entries[index]) < threshold;
        entries.swap(left_length, index);
        left_length += usize::from(is_left);
    }
    let min_length = (entries.len() / page_count / 2)
        .max(entries.len() / 16)
        .max(1);
    if left_length.min(entries.len() - left_length) < min_length {
        left_length = get_left_share(entries.len());
        entries.select_nth_unstable_by_key(left_length, |entry| {
            (get_key(entry), entry.get_center_key(Axis::X))
        });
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
fn has_one_box(entries: &[Entry]) -> bool {
    let get_key = |entry: &Entry| (entry.get_center_key(Axis::X), entry.get_size_key());
    (entries.iter().rev()).all(|entry| get_key(entry) == get_key(&entries[0]))
}

/// Sorting integers and then moving each entry once is faster than sorting the entries.
fn sort_by_address(entries: &mut [Entry], keys: &mut Vec<u64>, sorted: &mut Vec<Entry>) {
    if entries.len() > MAX_INDIRECT_SORT_LENGTH {
        return entries.sort_unstable_by_key(Entry::get_address);
    }
    keys.clear();
    keys.extend((entries.iter().zip(0..)).map(|(entry, index)| entry.get_address() << 16 | index));
    keys.sort_unstable();
    sorted.clear();
    sorted.extend(keys.iter().map(|&key| entries[usize::from(key as u16)]));
    entries.copy_from_slice(sorted);
}
