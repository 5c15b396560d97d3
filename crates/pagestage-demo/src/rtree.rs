//! A paged R-tree over points, built by insertion.
//!
//! Each insertion changes a random leaf, so a build writes every page many times. Block 0 is the
//! root, and a page's tag is its height above the leaves.

use anyhow::Result;
use bytemuck::{Pod, Zeroable};

use crate::page::{EntryPage, ReadPages, WritePages};

const ROOT_BLOCK: u32 = 0;

pub type Point = [f32; 2];

/// An axis-aligned rectangle that includes its boundary.
#[derive(Clone, Copy, Debug, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub struct Rectangle {
    pub min: Point,
    pub max: Point,
}

impl Rectangle {
    pub fn from_point(point: Point) -> Self {
        Self {
            min: point,
            max: point,
        }
    }

    pub fn intersects(self, other: Self) -> bool {
        (0..2).all(|axis| self.min[axis] <= other.max[axis] && other.min[axis] <= self.max[axis])
    }

    fn union(self, other: Self) -> Self {
        Self {
            min: [self.min[0].min(other.min[0]), self.min[1].min(other.min[1])],
            max: [self.max[0].max(other.max[0]), self.max[1].max(other.max[1])],
        }
    }

    fn get_length(self, axis: usize) -> f32 {
        self.max[axis] - self.min[axis]
    }

    fn get_area(self) -> f32 {
        self.get_length(0) * self.get_length(1)
    }
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Entry {
    bounds: Rectangle,
    /// A row id in a leaf, and a child's block number in other nodes.
    target: u32,
}

type NodePage = EntryPage<Entry>;

/// Builds a tree in the empty relation `pages`. The row id of a point is its index.
pub fn build_index(pages: &mut impl WritePages, points: impl Iterator<Item = Point>) -> Result<()> {
    pages.append_page()?;
    for (row_id, point) in (0..).zip(points) {
        let entry = Entry {
            bounds: Rectangle::from_point(point),
            target: row_id,
        };
        if let Some(halves) = insert_entry(pages, ROOT_BLOCK, entry)? {
            pages.modify_page(ROOT_BLOCK, |page| {
                NodePage::initialize_page(page, NodePage::get_tag(page) + 1, &halves)
            })?;
        }
    }
    Ok(())
}

/// Inserts a leaf entry below `block`. Returns the two halves if that node was split.
fn insert_entry(
    pages: &mut impl WritePages,
    block: u32,
    entry: Entry,
) -> Result<Option<[Entry; 2]>> {
    let best_child = pages.read_page(block, |page| match NodePage::get_tag(page) {
        0 => None,
        _ => choose_child(NodePage::iter(page), entry.bounds),
    })?;
    let Some((index, child)) = best_child else {
        return add_entry(pages, block, entry);
    };
    if let Some([first_half, second_half]) = insert_entry(pages, child.target, entry)? {
        pages.modify_page(block, |page| NodePage::set_entry(page, index, &first_half))?;
        return add_entry(pages, block, second_half);
    }
    let bounds = child.bounds.union(entry.bounds);
    if bounds != child.bounds {
        pages.modify_page(block, |page| {
            NodePage::set_entry(page, index, &Entry { bounds, ..child })
        })?;
    }
    Ok(None)
}

/// Returns the child that grows least to cover `bounds`; the smaller child wins a tie.
fn choose_child(
    children: impl Iterator<Item = Entry>,
    bounds: Rectangle,
) -> Option<(usize, Entry)> {
    children.enumerate().min_by_key(|(_, child)| {
        let area = child.bounds.get_area();
        // Non-negative floats have the same order as their bits.
        (
            (child.bounds.union(bounds).get_area() - area).to_bits(),
            area.to_bits(),
        )
    })
}

/// Adds `entry` to the node at `block`. A full node is split at the median of its longer axis.
fn add_entry(pages: &mut impl WritePages, block: u32, entry: Entry) -> Result<Option<[Entry; 2]>> {
    if pages.modify_page(block, |page| NodePage::push_entry(page, &entry))? {
        return Ok(None);
    }
    let (height, mut entries): (u32, Vec<Entry>) = pages.read_page(block, |page| {
        (
            NodePage::get_tag(page),
            NodePage::iter(page).chain([entry]).collect(),
        )
    })?;
    let bounds = compute_bounds(&entries);
    let axis = usize::from(bounds.get_length(1) > bounds.get_length(0));
    entries.sort_by(|left, right| left.bounds.min[axis].total_cmp(&right.bounds.min[axis]));

    let (first_entries, second_entries) = entries.split_at(entries.len() / 2);
    let first_block = if block == ROOT_BLOCK {
        pages.append_page()?
    } else {
        block
    };
    let halves = [
        (first_block, first_entries),
        (pages.append_page()?, second_entries),
    ];
    for (block, entries) in halves {
        pages.modify_page(block, |page| {
            NodePage::initialize_page(page, height, entries)
        })?;
    }
    Ok(Some(halves.map(|(target, entries)| Entry {
        bounds: compute_bounds(entries),
        target,
    })))
}

fn compute_bounds(entries: &[Entry]) -> Rectangle {
    entries.iter().fold(entries[0].bounds, |bounds, entry| {
        bounds.union(entry.bounds)
    })
}

/// Returns the row ids of the points in `window`, in ascending order.
pub fn search_window(pages: &impl ReadPages, window: Rectangle) -> Result<Vec<u32>> {
    let mut row_ids = Vec::new();
    let mut pending_blocks = vec![ROOT_BLOCK];
    while let Some(block) = pending_blocks.pop() {
        pages.read_page(block, |page| {
            let targets = NodePage::iter(page)
                .filter(|entry| entry.bounds.intersects(window))
                .map(|entry| entry.target);
            match NodePage::get_tag(page) {
                0 => row_ids.extend(targets),
                _ => pending_blocks.extend(targets),
            }
        })?;
    }
    row_ids.sort_unstable();
    Ok(row_ids)
}

/// Returns what [`search_window`] must return, by brute force.
pub fn scan_window(points: &[Point], window: Rectangle) -> Vec<u32> {
    (0..)
        .zip(points)
        .filter(|(_, point)| window.intersects(Rectangle::from_point(**point)))
        .map(|(row_id, _)| row_id)
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::dataset::Dataset;

    #[test]
    fn three_level_tree_matches_brute_force() {
        let dataset = Dataset::generate(150_000, 1);
        let mut pages = Vec::new();
        build_index(&mut pages, dataset.points.iter().copied()).unwrap();
        assert_eq!(NodePage::get_tag(&pages[0]), 2);

        let whole_plane = Rectangle {
            min: [f32::MIN; 2],
            max: [f32::MAX; 2],
        };
        assert_eq!(search_window(&pages, whole_plane).unwrap().len(), 150_000);
        for seed in 0..50 {
            let window = dataset.generate_window(seed);
            let expected = scan_window(&dataset.points, window);
            assert!(!expected.is_empty());
            assert_eq!(search_window(&pages, window).unwrap(), expected);
        }
    }
}
