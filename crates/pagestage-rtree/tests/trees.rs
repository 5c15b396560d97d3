//! Builds trees in memory with several participants, and checks G1, G3, G5 and G6.

use std::collections::{HashMap, HashSet};

use pagestage_rtree::{
    Bounds, Builder, Chain, Entry, FileId, Host, Limits, PageKind, Partitioner, plan_tasks,
};
use proptest::prelude::*;

#[derive(Default)]
struct MemoryHost {
    files: HashMap<FileId, Vec<Entry>>,
    written_entry_count: usize,
    pages: Vec<(PageKind, Vec<Entry>)>,
    root: Option<(PageKind, Vec<Entry>)>,
}

impl Host for MemoryHost {
    fn write_entries(&mut self, file: FileId, position: u64, entries: &[Entry]) {
        let (file, start) = (self.files.entry(file).or_default(), position as usize);
        assert!(start <= file.len(), "the write leaves a hole");
        let end = file.len().min(start + entries.len());
        file.splice(start..end, entries.iter().copied());
        self.written_entry_count += entries.len();
    }

    fn read_entries(&mut self, file: FileId, position: u64, entries: &mut [Entry]) {
        entries.copy_from_slice(&self.files[&file][position as usize..][..entries.len()]);
    }

    fn write_pages(&mut self, kind: PageKind, pages: &[&[Entry]], downlinks: &mut Vec<Entry>) {
        for page in pages {
            downlinks.push(Entry::new(compute_union(page), self.pages.len() as u32, 0));
            self.pages.push((kind, page.to_vec()));
        }
    }

    fn write_root(&mut self, kind: PageKind, entries: &[Entry]) {
        assert!(self.root.replace((kind, entries.to_vec())).is_none());
    }

    fn check_interrupts(&mut self) {}
}

fn compute_union(entries: &[Entry]) -> Option<Bounds> {
    (entries.iter().filter_map(Entry::get_bounds).copied()).reduce(|a, b| Bounds {
        x_min: a.x_min.min(b.x_min),
        x_max: a.x_max.max(b.x_max),
        y_min: a.y_min.min(b.y_min),
        y_max: a.y_max.max(b.y_max),
    })
}

fn create_entries(keys: impl IntoIterator<Item = Option<[f32; 4]>>) -> Vec<Entry> {
    let create_entry = |(index, key): (u32, Option<[f32; 4]>)| {
        Entry::new(key.map(bytemuck::cast), index / 100, (index % 100) as u16)
    };
    (0..).zip(keys).map(create_entry).collect()
}

/// Returns points of a square grid, in an order that is unrelated to their positions.
fn create_grid(side_length: u32) -> Vec<Entry> {
    let count = u64::from(side_length * side_length);
    create_entries((0..count).map(|index| {
        let cell = (index * 1_000_003 % count) as u32;
        let (x, y) = ((cell % side_length) as f32, (cell / side_length) as f32);
        Some([x, x, y, y])
    }))
}

fn build_tree(
    entries: &[Entry],
    limits: Limits,
    participant_count: usize,
    partitioner: &Partitioner,
) -> MemoryHost {
    let mut host = MemoryHost::default();
    let mut builders: Vec<_> = (0..participant_count as u32)
        .map(|participant| Builder::new(limits, participant, partitioner.clone()).unwrap())
        .collect();
    for (index, batch) in entries.chunks(50).enumerate() {
        builders[index % participant_count].add_entries(&mut host, batch);
    }
    if participant_count == 1 {
        builders[0].build_alone(&mut host);
        return host;
    }
    let chains: Vec<_> = (builders.iter_mut())
        .flat_map(|builder| builder.spill_buckets(&mut host))
        .collect();
    if Chain::count_entries(&chains) <= limits.get_page_capacity() as u64 {
        builders[0].write_root(&mut host, PageKind::Leaf, &chains);
        return host;
    }
    let tasks = plan_tasks(&limits, &chains, partitioner.get_bucket_count());
    for (index, task) in tasks.iter().enumerate() {
        builders[index % participant_count].pack_chains(&mut host, PageKind::Leaf, &task.chains);
    }
    let downlinks = (builders[1..].iter_mut())
        .map(|builder| builder.spill_downlinks(&mut host))
        .collect();
    builders[0].build_upper_levels(&mut host, downlinks);
    host
}

fn partition_by_sample(entries: &[Entry], stride: usize, bucket_count: usize) -> Partitioner {
    let mut sample: Vec<_> = entries.iter().step_by(stride).copied().collect();
    Partitioner::from_sample(&mut sample, bucket_count)
}

/// Checks that all pages form one balanced tree whose leaves have exactly `entries`.
fn check_tree(host: &MemoryHost, entries: &[Entry], page_capacity: usize) {
    let mut level = vec![host.root.as_ref().expect("the root is written")];
    let mut linked_blocks = Vec::new();
    let mut actual = loop {
        let kind = level[0].0;
        assert!(level.iter().all(|page| page.0 == kind));
        assert!(level.iter().all(|page| page.1.len() <= page_capacity));
        let level_entries: Vec<_> = level.iter().flat_map(|page| &page.1).copied().collect();
        if kind == PageKind::Leaf {
            break level_entries;
        }
        level.clear();
        for downlink in level_entries {
            let child = &host.pages[downlink.block as usize];
            assert!(!child.1.is_empty());
            let expected = Entry::new(compute_union(&child.1), downlink.block, 0);
            assert_eq!(bytemuck::bytes_of(&downlink), bytemuck::bytes_of(&expected));
            linked_blocks.push(downlink.block);
            level.push(child);
        }
    };
    linked_blocks.sort_unstable();
    assert!(linked_blocks.into_iter().eq(0..host.pages.len() as u32));
    let mut expected = entries.to_vec();
    for entries in [&mut actual, &mut expected] {
        entries.sort_by_key(|entry| (entry.block, entry.offset));
    }
    assert!(bytemuck::cast_slice::<_, u8>(&actual) == bytemuck::cast_slice::<_, u8>(&expected));
}

fn generate_key() -> impl Strategy<Value = Option<[f32; 4]>> {
    prop_oneof![
        Just(None),
        Just(Some([f32::NAN; 4])),
        Just(Some([-f32::MAX, f32::MAX, -f32::MAX, f32::MAX])),
        any::<[u32; 4]>().prop_map(|bits| Some(bits.map(f32::from_bits))),
        any::<[i8; 2]>().prop_map(|[x, y]| Some([x, x, y, y].map(f32::from))),
    ]
}

/// Returns runs of equal keys, a few of which are long.
fn generate_entries() -> impl Strategy<Value = Vec<Entry>> {
    let run_length = prop_oneof![50 => Just(1), 1 => 0..400_usize];
    let runs = |count| prop::collection::vec((generate_key(), run_length.clone()), count);
    prop_oneof![runs(0..12), runs(0..600)].prop_map(|runs| {
        create_entries((runs.into_iter()).flat_map(|(key, count)| std::iter::repeat_n(key, count)))
    })
}

proptest! {
    #[test]
    fn tree_has_each_entry_once(
        entries in generate_entries(),
        (page_capacity, page_fill) in (2..20_usize).prop_flat_map(|count| (Just(count), 2..=count)),
        memory_bytes in prop_oneof![0..4000_usize, 0..200_000_usize],
        participant_count in 1..5_usize,
        estimated_count in prop_oneof![0..50_u64, 0..100_000_u64],
        sample_length in 0..200_usize,
    ) {
        let limits = Limits::new(page_capacity, page_fill, memory_bytes);
        let bucket_count = limits.choose_bucket_count(estimated_count, participant_count);
        let biased_sample = &entries[..sample_length.min(entries.len())];
        let partitioner = partition_by_sample(biased_sample, 1, bucket_count);
        let host = build_tree(&entries, limits, participant_count, &partitioner);
        check_tree(&host, &entries, page_capacity);
    }

    #[test]
    fn sample_is_divided_evenly(entries in generate_entries(), depth in 0..6_u32) {
        let bucket_count = 1 << depth;
        let partitioner = partition_by_sample(&entries, 1, bucket_count);
        let mut counts = vec![0; bucket_count];
        partitioner.classify_entries(&entries, |_, bucket| counts[bucket] += 1);
        // Each level passes at most three fifths to one side.
        let max_count = (0..depth).fold(entries.len(), |count, _| (count * 3).div_ceil(5));
        prop_assert!(counts.into_iter().all(|count| count <= max_count));
    }
}

#[test]
fn entries_that_fit_into_memory_need_no_file() {
    let (entries, limits) = (create_grid(200), Limits::new(291, 261, 1100 << 10));
    let bucket_count = limits.choose_bucket_count(entries.len() as u64, 1);
    let host = build_tree(
        &entries,
        limits,
        1,
        &partition_by_sample(&entries, 7, bucket_count),
    );
    check_tree(&host, &entries, 291);
    assert!(host.files.is_empty());
}

#[test]
fn useless_sample_costs_a_logarithmic_number_of_passes() {
    let equal_entries = create_entries(std::iter::repeat_n(Some([1.0; 4]), 250_000));
    for entries in [create_grid(500), equal_entries] {
        let limits = Limits::new(291, 261, 64 << 10);
        let host = build_tree(&entries, limits, 3, &Partitioner::from_sample(&mut [], 8));
        check_tree(&host, &entries, 291);
        // The scan, and 3 divisions by 8 from 250,000 entries to 2,457.
        assert!(host.written_entry_count < entries.len() * 41 / 10);
        let file_length: usize = host.files.values().map(Vec::len).sum();
        assert!(file_length < entries.len() * 22 / 10);
    }
}

#[test]
fn leaves_of_points_are_full_and_nearly_square() {
    let (entries, limits) = (create_grid(700), Limits::new(291, 261, 4 << 20));
    let host = build_tree(&entries, limits, 4, &partition_by_sample(&entries, 101, 32));
    let leaves = (host.pages.iter()).filter(|page| page.0 == PageKind::Leaf);
    let half_perimeters: Vec<_> = (leaves.filter_map(|page| compute_union(&page.1)))
        .map(|bounds| bounds.x_max - bounds.x_min + bounds.y_max - bounds.y_min)
        .collect();
    assert!(half_perimeters.len() <= entries.len() / 261 + 32);
    let mean = half_perimeters.iter().sum::<f32>() / half_perimeters.len() as f32;
    assert!(mean < 1.1 * 2.0 * 261_f32.sqrt(), "mean is {mean}");
}

#[test]
fn equal_points_that_fit_into_a_page_share_one() {
    let points = create_grid(40).into_iter().cycle().take(40 * 40 * 100);
    let entries =
        create_entries(points.map(|point| point.get_bounds().copied().map(bytemuck::cast)));
    let limits = Limits::new(291, 261, 4 << 20);
    let host = build_tree(&entries, limits, 4, &partition_by_sample(&entries, 101, 32));
    let mut page_counts: HashMap<[u32; 4], usize> = HashMap::new();
    for (_, page) in (host.pages.iter()).filter(|page| page.0 == PageKind::Leaf) {
        let keys = page.iter().filter_map(Entry::get_bounds).copied();
        for key in keys.map(bytemuck::cast).collect::<HashSet<_>>() {
            *page_counts.entry(key).or_default() += 1;
        }
    }
    let divided_count = page_counts.values().filter(|&&count| count > 1).count();
    assert!(
        divided_count < 40 * 40 / 10,
        "divided_count is {divided_count}"
    );
}

#[test]
fn concentric_boxes_are_divided_by_size() {
    let radii = (0..100_000_u32).map(|index| (index * 7919 % 100_000) as f32);
    let entries = create_entries(radii.map(|radius| Some([-radius, radius, -radius, radius])));
    let limits = Limits::new(291, 261, 4 << 20);
    let host = build_tree(&entries, limits, 1, &Partitioner::from_sample(&mut [], 1));
    let leaves = (host.pages.iter()).filter(|page| page.0 == PageKind::Leaf);
    let keys = leaves.filter_map(|page| compute_union(&page.1));
    // 1,000 boxes reach this far.
    assert!(keys.filter(|key| key.x_max >= 99_000.0).count() <= 5);
}
