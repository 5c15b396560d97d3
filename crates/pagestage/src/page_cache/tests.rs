//! The cache by itself, with the reclaimer run by hand.

use std::fs::{self, OpenOptions};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU32};

use bytesize::ByteSize;
use pagestage_proto::{ClusterId, DatabaseId, Generation, Page, RelationNumber};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;

use super::*;
use crate::node::Node;
use crate::staging::file::get_occupied_bytes;
use crate::{ClientConfig, Statistics, compute_memory_size, initialize_memory};

const TABLE: ForkId = create_fork(1);
const OTHER_TABLE: ForkId = create_fork(2);

const fn create_fork(generation: u64) -> ForkId {
    let relation = RelationId {
        number: RelationNumber(7),
        generation: Generation(generation),
    };
    ForkId {
        relation,
        fork: Fork::MAIN,
    }
}

fn create_page(fork: ForkId, block: u32, version: u32) -> Page {
    let mut page = [fork.relation.generation.0 as u8; PAGE_SIZE];
    page[..4].copy_from_slice(&version.to_le_bytes());
    page[PAGE_SIZE - 4..].copy_from_slice(&block.to_le_bytes());
    page
}

fn write_page(handle: &CacheHandle, fork: ForkId, block: u32, version: u32) {
    let write = handle.begin_write(fork, block..block + 1);
    write.complete(&[&create_page(fork, block, version)]);
}

/// Returns the version of a hit.
fn read_version(handle: &CacheHandle, fork: ForkId, block: u32) -> Option<u32> {
    let mut page = [0; PAGE_SIZE];
    let missing = handle.read_pages(fork, block, &mut [&mut page]);
    let version = u32::from_le_bytes(*page.first_chunk().unwrap());
    assert!(missing.is_some() || page == create_page(fork, block, version));
    missing.is_none().then_some(version)
}

struct TestCache {
    cache: PageCache,
    handle: CacheHandle,
    directory: PathBuf,
    _parent: TempDir,
}

impl TestCache {
    /// Segments have 100 pages, so their boundaries fall inside chunks.
    fn new(page_count: u64) -> Self {
        let parent = TempDir::new().unwrap();
        let store = ClientConfig::new(ClusterId(1), Vec::new());
        let mut config = NodeConfig::new(DatabaseId(0), parent.path(), store);
        config.page_cache.max_size = ByteSize(convert_to_bytes(page_count));
        config.staging.segment_size = ByteSize(convert_to_bytes(100_u32));
        let size = compute_memory_size(&config).unwrap();
        let (region, _) = Region::create_memfd("page-cache", size).unwrap();
        initialize_memory(&region, &config).unwrap();
        let cache = Node::attach(&region, &config).unwrap().page_cache;
        cache.start_instance();
        cache.set_limit(u64::MAX);
        let test = Self {
            handle: CacheHandle::new(&cache, 0, 4),
            cache,
            directory: config.get_page_cache_directories().remove(0),
            _parent: parent,
        };
        test.reclaim(&mut Reclaimer::new(&test.cache));
        test
    }

    fn reclaim_dropped(&self, reclaimer: &mut Reclaimer<'_>, dropped: Option<ForkId>) {
        let is_live = |relation| dropped.is_none_or(|fork| fork.relation != relation);
        let shrink_file = |path: &Path, _| Some(fs::File::create(path).is_ok());
        while reclaimer.run_step(is_live, shrink_file) == ReclaimStep::Progress {}
    }

    fn reclaim(&self, reclaimer: &mut Reclaimer<'_>) {
        self.reclaim_dropped(reclaimer, None);
    }

    /// Reads `blocks` one by one and fills the misses. Returns the number of hits.
    fn scan(&self, reclaimer: &mut Reclaimer<'_>, fork: ForkId, blocks: Range<u32>) -> usize {
        let is_hit = |block: &u32| {
            if read_version(&self.handle, fork, *block).is_some() {
                return true;
            }
            let fill = self.cache.begin_fill(fork, *block..block + 1).unwrap();
            (self.handle).complete_fill(&fill, &[&create_page(fork, *block, 1)]);
            self.reclaim(reclaimer);
            false
        };
        blocks.filter(is_hit).count()
    }

    fn list_files(&self) -> Vec<PathBuf> {
        let entries = fs::read_dir(&self.directory).unwrap();
        Vec::from_iter(entries.map(|entry| entry.unwrap().path()))
    }

    fn count_disk_pages(&self) -> u64 {
        let count_pages =
            |path| get_occupied_bytes(&fs::metadata(path).unwrap()) / PAGE_SIZE as u64;
        self.list_files().into_iter().map(count_pages).sum()
    }

    fn get_statistics(&self) -> Statistics {
        self.cache.statistics.take_snapshot()
    }
}

#[test]
fn vectored_read_crosses_chunks_and_segments_and_reports_the_span_of_its_misses() {
    let test = TestCache::new(1024);
    let mut expected = Vec::from_iter((90..140).map(|block| create_page(TABLE, block, 1)));
    expected[5] = [0; PAGE_SIZE];
    (test.handle.begin_write(TABLE, 90..140)).complete(&Vec::from_iter(&expected));
    let mut pages = vec![[0xff; PAGE_SIZE]; 50];
    let mut read_pages = || (test.handle).read_pages(TABLE, 90, &mut Vec::from_iter(&mut pages));
    assert_eq!(read_pages(), None);

    test.cache.invalidate_blocks(TABLE, 93..94);
    test.cache.invalidate_blocks(TABLE, 128..130);
    assert_eq!(read_pages(), Some(93..130));
    assert_eq!(test.handle.prefetch_pages(TABLE, 100..150), Some(128..150));
    assert_eq!(test.handle.prefetch_pages(TABLE, 100..102), None);
    assert!(pages == expected);
    let statistics = test.get_statistics();
    assert_eq!(
        (statistics.page_cache_hits, statistics.page_cache_misses),
        (63, 37)
    );
    assert_eq!(read_version(&test.handle, OTHER_TABLE, 90), None);
}

#[test]
fn fill_is_void_after_an_overlapping_write_or_invalidation() {
    let test = TestCache::new(1024);
    let (cache, writer) = (&test.cache, CacheHandle::new(&test.cache, 1, 4));
    let complete_fill = |fill: Fill| {
        let page = create_page(TABLE, fill.blocks.start, 1);
        test.handle.complete_fill(&fill, &[&page]);
        read_version(&test.handle, TABLE, fill.blocks.start)
    };
    let fills = [0, 1, 2, 3].map(|block| cache.begin_fill(TABLE, block..block + 1).unwrap());
    write_page(&writer, TABLE, 0, 2);
    drop(writer.begin_write(TABLE, 1..2));
    cache.invalidate_blocks(TABLE, 2..3);
    assert_eq!(fills.map(complete_fill), [Some(2), None, None, Some(1)]);
}

#[test]
fn queued_fill_is_stored_unless_a_write_has_overtaken_it() {
    let test = TestCache::new(1024);
    let (cache, writer) = (&test.cache, CacheHandle::new(&test.cache, 1, 4));
    let push_pages = |blocks: Range<u32>| {
        let fill = cache.begin_fill(TABLE, blocks.clone()).unwrap();
        let pages = Vec::from_iter(blocks.clone().map(|block| create_page(TABLE, block, 1)));
        (cache.queue).try_push(0, &fill, blocks.start, &Vec::from_iter(&pages))
    };
    let check_count = AtomicU32::new(0);
    // The writer calls this before each entry.
    writer.write_queued_fills(|| {
        if check_count.fetch_add(1, SeqCst) == 0 {
            assert!(push_pages(2..8) && push_pages(8..10));
            write_page(&test.handle, TABLE, 9, 2);
        }
        check_count.load(SeqCst) > 3
    });
    let versions = [1, 2, 7, 8, 9].map(|block| read_version(&test.handle, TABLE, block));
    assert_eq!(versions, [None, Some(1), Some(1), None, Some(2)]);
}

#[test]
fn queued_image_does_not_overwrite_a_newer_one() {
    let test = TestCache::new(1024);
    let writer = CacheHandle::new(&test.cache, 1, 4);
    // Each run of the writer starts at entry 0, and calls its callback before each entry.
    let queue_and_write = |pages: &[(u32, u32)]| {
        let check_count = AtomicU32::new(0);
        writer.write_queued_fills(|| {
            let check_index = check_count.fetch_add(1, SeqCst) as usize;
            if check_index == 0 {
                for &(block, version) in pages {
                    write_page(&test.handle, TABLE, block, version);
                }
            }
            check_index == pages.len()
        });
    };
    queue_and_write(&Vec::from_iter((0..127).map(|block| (block, 1))));
    // Version 2 takes the last of 128 entries, so the writer finds version 3 first.
    queue_and_write(&[(0, 2), (0, 3)]);
    assert_eq!(read_version(&test.handle, TABLE, 0), Some(3));
    assert_eq!(test.get_statistics().page_cache_errors, 0);
}

#[test]
fn second_scan_caches_what_the_first_has_skipped_behind_a_full_queue() {
    let test = TestCache::new(4096);
    let (cache, is_done) = (&test.cache, AtomicBool::new(false));
    let has_indexed_pages = || cache.usage.last_ticket.load(SeqCst) > 0;
    let mut reclaimer = Reclaimer::new(cache);
    let mut scan_blocks = |blocks: Range<u32>| {
        let count_hits = |block| {
            // Every miss counts as frequent, even if this thread is preempted.
            let fill_time = std::time::Instant::now() + std::time::Duration::from_secs(3600);
            *test.handle.last_fill_time.lock() = Some(fill_time);
            test.scan(&mut reclaimer, TABLE, block..block + 1)
        };
        blocks.map(count_hits).sum::<usize>()
    };
    let (is_indexed, hit_counts) = std::thread::scope(|scope| {
        // The writer is stuck until a scan indexes a page itself, and then slower than a scan.
        scope.spawn(|| {
            CacheHandle::new(cache, 1, 4).write_queued_fills(|| {
                loop {
                    std::thread::sleep(std::time::Duration::from_millis(1));
                    if has_indexed_pages() || is_done.load(SeqCst) {
                        return is_done.load(SeqCst);
                    }
                }
            })
        });
        while !cache.queue.has_writer() {
            std::thread::yield_now();
        }
        // The first 128 blocks fill the queue.
        scan_blocks(0..1000);
        let is_indexed = has_indexed_pages();
        let hit_counts = [128..1000, 0..1000].map(&mut scan_blocks);
        is_done.store(true, SeqCst);
        (is_indexed, hit_counts)
    });
    assert!(!is_indexed, "the first scan has waited for the full queue");
    assert_eq!(hit_counts[0], 0);
    assert!(hit_counts[1] >= 1000 - 128, "{hit_counts:?}");
}

#[test]
fn blocks_of_an_unfinished_write_are_not_cached_until_its_process_is_released() {
    let test = TestCache::new(1024);
    write_page(&test.handle, TABLE, 5, 1);
    let killed_writer = CacheHandle::new(&test.cache, 9, 4);
    std::mem::forget(killed_writer.begin_write(TABLE, 4..6));
    assert_eq!(read_version(&test.handle, TABLE, 5), None);
    assert!(test.cache.begin_fill(TABLE, 0..5).is_none());
    assert!(test.cache.begin_fill(TABLE, 6..9).is_some());
    write_page(&test.handle, TABLE, 5, 3);
    assert_eq!(read_version(&test.handle, TABLE, 5), None);

    test.cache.release_dead(9);
    write_page(&test.handle, TABLE, 5, 4);
    assert_eq!(read_version(&test.handle, TABLE, 5), Some(4));
}

#[test]
fn outdated_deleted_or_truncated_file_is_a_miss_and_is_filled_again() {
    let test = TestCache::new(1024);
    let open_file = |path: &Path| OpenOptions::new().write(true).open(path).unwrap();
    let damages: [&dyn Fn(&Path); 3] = [
        &|path| (open_file(path).write_all_at(&create_page(TABLE, 0, 1), 0)).unwrap(),
        &|path| open_file(path).set_len(100).unwrap(),
        &|path| fs::remove_file(path).unwrap(),
    ];
    for (index, damage) in damages.into_iter().enumerate() {
        write_page(&test.handle, TABLE, 0, 2);
        damage(&test.list_files()[0]);
        let reader = CacheHandle::new(&test.cache, 1, 4);
        assert_eq!(read_version(&reader, TABLE, 0), None);
        assert_eq!(test.get_statistics().page_cache_errors, index as u64 + 1);
        write_page(&test.handle, TABLE, 0, 3);
        assert_eq!(read_version(&reader, TABLE, 0), Some(3));
    }
}

#[test]
fn repeated_scan_of_a_full_cache_writes_nothing_and_a_bulk_load_stays_within_the_limit() {
    let test = TestCache::new(512);
    let reclaimer = &mut Reclaimer::new(&test.cache);
    assert_eq!(test.scan(reclaimer, TABLE, 0..256), 0);
    assert_eq!(test.scan(reclaimer, TABLE, 0..256), 256);
    for _ in 0..3 {
        test.scan(reclaimer, OTHER_TABLE, 0..2048);
    }
    let statistics = test.get_statistics();
    assert_eq!(
        (
            statistics.page_cache_writes,
            statistics.page_cache_evictions
        ),
        (448, 0)
    );

    for block in 0..2048 {
        write_page(&test.handle, create_fork(3), block, 1);
        test.reclaim(reclaimer);
    }
    assert_eq!(read_version(&test.handle, create_fork(3), 2047), Some(1));
    assert!(test.count_disk_pages() <= 512);
}

#[test]
fn scan_and_bulk_load_evict_no_hot_page() {
    let test = TestCache::new(512);
    let reclaimer = &mut Reclaimer::new(&test.cache);
    for _ in 0..2 {
        test.scan(reclaimer, TABLE, 0..256);
    }
    test.scan(reclaimer, OTHER_TABLE, 0..2048);
    for block in 0..2048 {
        write_page(&test.handle, OTHER_TABLE, block, 2);
        test.reclaim(reclaimer);
    }
    assert_eq!(test.scan(reclaimer, TABLE, 0..256), 256);
}

#[test]
fn new_working_set_replaces_the_old_one() {
    let test = TestCache::new(512);
    let reclaimer = &mut Reclaimer::new(&test.cache);
    for fork in [TABLE, OTHER_TABLE] {
        let hit_counts = [(); 12].map(|()| test.scan(reclaimer, fork, 0..300));
        assert_eq!(hit_counts[11], 300, "{hit_counts:?}");
    }
}

#[test]
fn scattered_pages_recycle_chunks_and_a_zero_limit_frees_everything() {
    let test = TestCache::new(512);
    let reclaimer = &mut Reclaimer::new(&test.cache);
    for block in (0..500).map(|index| index * 33) {
        write_page(&test.handle, TABLE, block, 1);
        test.reclaim(reclaimer);
    }
    // The table has 384 slots. A write that finds its set full is not cached.
    assert!(test.get_statistics().page_cache_writes > 400);
    test.cache.set_limit(0);
    test.reclaim(reclaimer);
    write_page(&test.handle, TABLE, 0, 2);
    assert_eq!(
        (test.cache.get_used_bytes(), test.count_disk_pages()),
        (0, 0)
    );
    assert_eq!(test.cache.usage.protected_pages.load(SeqCst), 0);
}

#[test]
fn files_of_a_dropped_relation_and_of_an_earlier_instance_are_deleted() {
    let test = TestCache::new(512);
    for fork in [TABLE, OTHER_TABLE] {
        write_page(&test.handle, fork, 0, 1);
    }
    let foreign_path = test.directory.join("notes.txt");
    for path in [&test.directory.join("0-7-2-0-0.cache"), &foreign_path] {
        fs::write(path, "contents").unwrap();
    }
    test.reclaim_dropped(&mut Reclaimer::new(&test.cache), Some(TABLE));
    assert_eq!((test.list_files().len(), foreign_path.exists()), (2, true));
    assert_eq!(test.cache.get_used_bytes(), PAGE_SIZE as u64);
    assert_eq!(read_version(&test.handle, OTHER_TABLE, 0), Some(1));
}

#[test]
fn racing_fills_writes_and_evictions_never_yield_an_outdated_page() {
    const BLOCK_COUNT: u32 = 24;
    const WRITER_COUNT: u32 = 2;
    let test = TestCache::new(12);
    // Each block is in its own chunk, and the chunks outnumber the slots.
    let sources: [AtomicU32; BLOCK_COUNT as usize] = Default::default();
    let is_done = AtomicBool::new(false);
    let run_client = |index: u32| {
        let handle = CacheHandle::new(&test.cache, index as usize, 4);
        let mut rng = StdRng::seed_from_u64(index.into());
        for _ in 0..30_000 {
            let source_index = rng.random_range(0..BLOCK_COUNT);
            let (source, block) = (&sources[source_index as usize], source_index * 32);
            if index < WRITER_COUNT {
                let write = handle.begin_write(TABLE, block..block + 1);
                let version = source.fetch_add(1, SeqCst) + 1;
                write.complete(&[&create_page(TABLE, block, version)]);
                continue;
            }
            let min_version = source.load(SeqCst);
            if let Some(version) = read_version(&handle, TABLE, block) {
                assert!(version >= min_version, "block {block}");
            } else if let Some(fill) = test.cache.begin_fill(TABLE, block..block + 1) {
                handle.complete_fill(&fill, &[&create_page(TABLE, block, source.load(SeqCst))]);
            }
        }
    };
    std::thread::scope(|scope| {
        scope.spawn(|| {
            CacheHandle::new(&test.cache, 4, 4).write_queued_fills(|| is_done.load(SeqCst))
        });
        scope.spawn(|| {
            let mut reclaimer = Reclaimer::new(&test.cache);
            while !is_done.load(SeqCst) {
                test.reclaim(&mut reclaimer);
                reclaimer.wait_for_work(std::time::Duration::from_millis(1), || false);
            }
        });
        let clients = [0, 1, 2, 3].map(|index| scope.spawn(move || run_client(index)));
        let results = clients.map(|client| client.join());
        is_done.store(true, SeqCst);
        assert!(results.iter().all(Result::is_ok));
    });
    let statistics = test.get_statistics();
    assert!(statistics.page_cache_hits > 0 && statistics.page_cache_evictions > 0);
}

#[test]
fn scattered_hot_pages_of_a_large_table_fill_the_cache() {
    let test = TestCache::new(512);
    let reclaimer = &mut Reclaimer::new(&test.cache);
    let mut count_hits = || {
        let blocks = (0..400).map(|index| index * 5);
        (blocks.map(|block| test.scan(reclaimer, TABLE, block..block + 1))).sum::<usize>()
    };
    assert_eq!([count_hits(), count_hits()], [0, 400]);
}

#[test]
fn alternating_pages_that_share_a_history_entry_enter_a_full_cache() {
    let test = TestCache::new(512);
    let reclaimer = &mut Reclaimer::new(&test.cache);
    test.scan(reclaimer, OTHER_TABLE, 0..448);
    let mut count_hits = || {
        let blocks = [7, 7 + 512, 7 + 1024].into_iter();
        (blocks.map(|block| test.scan(reclaimer, TABLE, block..block + 1))).sum::<usize>()
    };
    let hit_counts = [(); 5].map(|()| count_hits());
    assert!(matches!(hit_counts, [0, 0, .., 3]), "{hit_counts:?}");
}

#[test]
fn maintenance_protects_no_page_and_enters_only_free_space() {
    let test = TestCache::new(512);
    let reclaimer = &mut Reclaimer::new(&test.cache);
    test.scan(reclaimer, TABLE, 0..256);
    test.handle.is_maintenance.store(true, SeqCst);
    let hit_counts = [(); 3].map(|()| test.scan(reclaimer, OTHER_TABLE, 0..400));
    assert_eq!(hit_counts, [0, 192, 192]);
    assert_eq!(test.cache.usage.protected_pages.load(SeqCst), 0);
    assert_eq!(test.get_statistics().page_cache_evictions, 0);
}

#[test]
fn handover_holds_both_generations_until_the_drop_or_the_cancellation() {
    for is_dropped in [true, false] {
        let (test, successor) = (TestCache::new(512), create_fork(3));
        let (cache, reclaimer) = (&test.cache, &mut Reclaimer::new(&test.cache));
        test.scan(reclaimer, TABLE, 0..224);
        test.scan(reclaimer, OTHER_TABLE, 0..224);
        cache.begin_handover(0, TABLE.relation, 224, |_| true);
        for block in 0..224 {
            write_page(&test.handle, successor, block, 1);
            test.reclaim(reclaimer);
        }
        let count_pages =
            || [TABLE, OTHER_TABLE, successor].map(|fork| cache.list_blocks(fork, 224).len());
        assert_eq!(count_pages(), [224; 3]);
        if is_dropped {
            test.reclaim_dropped(reclaimer, Some(TABLE));
            assert_eq!(count_pages(), [0, 224, 224]);
        } else {
            cache.cancel_handover(0);
            test.reclaim(reclaimer);
        }
        assert!(test.count_disk_pages() <= 448);
        assert_eq!(cache.usage.handover_pages.load(SeqCst), 0);
    }
}

#[test]
fn table_of_64_times_the_cache_has_few_files() {
    // The proportions of a table of 2 TiB, a cache of 32 GiB and segments of 1 GiB.
    let test = TestCache::new(3200);
    let blocks = (0..64 * 3200).step_by(101);
    (blocks.clone()).for_each(|block| write_page(&test.handle, TABLE, block, 1));
    assert_eq!(test.list_files().len(), 64);
    let hit_blocks = blocks.filter(|block| read_version(&test.handle, TABLE, *block).is_some());
    assert_eq!(
        hit_blocks.count() as u64,
        test.get_statistics().page_cache_writes
    );
}

#[test]
fn working_set_with_more_pages_than_the_history_has_entries_enters_a_full_cache() {
    let test = TestCache::new(1000);
    let reclaimer = &mut Reclaimer::new(&test.cache);
    test.scan(reclaimer, OTHER_TABLE, 0..875);
    let hit_counts = [(); 6].map(|()| test.scan(reclaimer, TABLE, 0..600));
    assert_eq!(hit_counts[5], 600, "{hit_counts:?}");
}
