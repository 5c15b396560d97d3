//! The behavior of each call in one process.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use bytesize::ByteSize;
use pagestage::{DatabaseId, Error, Lsn, PAGE_SIZE};
use pagestage_buffer::{BufferConfig, Checkpointer, PageId, Snapshot};
use pagestage_shmem::Region;
use prometheus_client::registry::Registry;
use rand::prelude::*;

use crate::support::*;

fn create_pool(frame_count: usize) -> TestPool {
    let layout = TestLayout::new(frame_count);
    layout.initialize_pool(&Region::create_memfd("test", layout.size).unwrap().0)
}

fn get_building_page_id(block: u32) -> PageId {
    PageId {
        relation: BUILDING_RELATION,
        ..get_page_id(block)
    }
}

#[test]
fn random_operations_match_an_array() {
    for frame_count in [1, 2, 16, 17, 100] {
        let pool = create_pool(frame_count);
        let mut rng = StdRng::seed_from_u64(frame_count as u64);
        let mut expected = [0; BLOCK_COUNT as usize];
        for value in 0..5_000 {
            let block = rng.random_range(0..BLOCK_COUNT);
            let index = block as usize;
            match rng.random_range(0..100) {
                0 => pool
                    .evict_pages(|page_id| page_id.block.0 >= block)
                    .unwrap(),
                1..10 => {
                    pool.flush_page(get_page_id(block)).unwrap();
                    assert_eq!(
                        pool.storage().read_value(get_page_id(block)),
                        expected[index]
                    );
                }
                10..50 => {
                    increment_page(&pool, block);
                    expected[index] += 1;
                }
                50..80 => {
                    pool.write_page(get_page_id(block), &encode_page(value))
                        .unwrap();
                    expected[index] = value;
                }
                _ => {
                    let mut pages =
                        vec![[0; PAGE_SIZE]; rng.random_range(0..40).min(expected.len() - index)];
                    pool.read_pages(get_page_id(block), &mut pages).unwrap();
                    assert_eq!(
                        Vec::from_iter(pages.iter().map(decode_page)),
                        expected[index..][..pages.len()]
                    );
                }
            }
        }
        pool.flush_relation(PERMANENT_RELATION).unwrap();
        assert_eq!(
            Vec::from_iter(
                (0..BLOCK_COUNT).map(|block| pool.storage().read_value(get_page_id(block)))
            ),
            expected
        );
    }
}

#[test]
fn relation_of_the_pool_size_stays_cached_and_uses_vectored_io() {
    let pool = create_pool(BLOCK_COUNT as usize);
    pool.read_pages(
        get_page_id(0),
        &mut vec![[0; PAGE_SIZE]; BLOCK_COUNT as usize],
    )
    .unwrap();
    (0..BLOCK_COUNT).for_each(|block| increment_page(&pool, block));
    pool.flush_relation(PERMANENT_RELATION).unwrap();
    pool.flush_relation(PERMANENT_RELATION).unwrap();

    let (statistics, state) = (pool.get_statistics(), &pool.storage().state);
    assert_eq!(
        (
            statistics.hits,
            statistics.misses,
            statistics.evictions,
            statistics.written_pages
        ),
        (256, 256, 0, 256)
    );
    assert_eq!(
        (
            state.read_call_count.load(SeqCst),
            state.write_call_count.load(SeqCst)
        ),
        (8, 8)
    );

    let (mut registry, mut text) = (Registry::default(), String::new());
    pool.register_metrics(&mut registry);
    prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
    assert!(text.contains("buffer_misses_total 256"), "{text}");
}

#[test]
fn frequently_used_page_survives_a_scan() {
    let pool = create_pool(16);
    for block in 1..BLOCK_COUNT {
        read_value(&pool, get_page_id(0));
        read_value(&pool, get_page_id(block));
    }
    assert_eq!(pool.get_statistics().misses, u64::from(BLOCK_COUNT));
}

#[test]
fn generations_and_snapshots_of_one_block_are_cached_separately() {
    let pool = create_pool(16);
    pool.write_page(get_page_id(0), &encode_page(1)).unwrap();
    pool.write_page(get_building_page_id(0), &encode_page(2))
        .unwrap();
    for lsn in [0, 9, 0, 9] {
        let mut page = [0; PAGE_SIZE];
        pool.read_remote_page(
            Snapshot {
                database: DatabaseId(0),
                lsn: Lsn(lsn),
            },
            get_page_id(0),
            &mut page,
        )
        .unwrap();
        assert_eq!(decode_page(&page), lsn);
    }
    assert_eq!(
        [get_page_id(0), get_building_page_id(0)].map(|page_id| read_value(&pool, page_id)),
        [1, 2]
    );
    assert_eq!(pool.get_statistics().misses, 2);
}

#[test]
fn discard_drops_only_the_named_generation() {
    let pool = create_pool(16);
    let page_ids = [get_page_id(0), get_building_page_id(0)];
    for page_id in page_ids {
        pool.write_page(page_id, &encode_page(5)).unwrap();
    }
    pool.discard_relation(BUILDING_RELATION);
    pool.evict_pages(|_| true).unwrap();
    assert_eq!(
        page_ids.map(|page_id| pool.storage().read_value(page_id)),
        [5, 0]
    );
}

#[test]
fn failed_eviction_keeps_the_page_dirty() {
    let pool = create_pool(1);
    increment_page(&pool, 0);
    pool.storage().is_failing.store(true, SeqCst);
    assert_eq!(
        pool.write_page(get_page_id(1), &encode_page(9)),
        Err(Error::Interrupted)
    );
    pool.storage().is_failing.store(false, SeqCst);
    assert_eq!(
        [1, 0].map(|block| read_value(&pool, get_page_id(block))),
        [0, 1]
    );
    assert_eq!(pool.get_statistics().eviction_errors, 1);
}

#[test]
fn dirty_page_of_a_removed_block_fails_no_checkpoint_or_eviction() {
    for is_checkpoint in [true, false] {
        let pool = create_pool(4);
        for block in 98..102 {
            pool.write_page(get_page_id(block), &encode_page(1))
                .unwrap();
        }
        pool.storage().block_count.store(100, SeqCst);
        if is_checkpoint {
            pool.run_checkpoint().unwrap();
        } else {
            for block in 0..32 {
                (pool.write_page(get_building_page_id(block), &encode_page(2))).unwrap();
            }
        }
        pool.storage().block_count.store(BLOCK_COUNT, SeqCst);
        let values = [98, 99, 100, 101].map(|block| read_value(&pool, get_page_id(block)));
        assert_eq!(values, [1, 1, 0, 0]);
        assert_eq!(pool.storage().read_value(get_page_id(99)), 1);
    }
}

#[test]
fn block_past_the_end_is_refused_and_not_cached() {
    let pool = create_pool(2);
    for block in [BLOCK_COUNT, BLOCK_COUNT, u32::MAX] {
        let mut pages = [[0; PAGE_SIZE]; 2];
        assert!(matches!(
            pool.write_page(get_page_id(block), &pages[0]),
            Err(Error::BlockOutOfRange { .. })
        ));
        assert!(matches!(
            pool.read_pages(get_page_id(block), &mut pages),
            Err(Error::BlockOutOfRange { .. })
        ));
        assert!(matches!(
            pool.modify_page(get_page_id(block), |_| ()),
            Err(Error::BlockOutOfRange { .. })
        ));
    }
    pool.run_checkpoint().unwrap();
}

#[test]
fn cached_page_is_subject_to_access_checks() {
    let pool = create_pool(1);
    increment_page(&pool, 0);
    pool.storage().is_refusing.store(true, SeqCst);
    let expected = Err(Error::RelationBuilding(PERMANENT_RELATION));
    assert_eq!(
        pool.read_page(get_page_id(0), &mut [0; PAGE_SIZE]),
        expected
    );
    assert_eq!(pool.write_page(get_page_id(0), &[0; PAGE_SIZE]), expected);
    assert_eq!(pool.modify_page(get_page_id(0), |_| ()), expected);
}

#[test]
fn panic_during_modification_leaves_the_page_unchanged() {
    let pool = create_pool(1);
    increment_page(&pool, 0);
    let modify = || {
        pool.modify_page(get_page_id(0), |page| {
            page[0] = 9;
            panic!("injected panic");
        })
    };
    assert!(catch_unwind(AssertUnwindSafe(modify)).is_err());
    increment_page(&pool, 0);
    assert_eq!(read_value(&pool, get_page_id(0)), 2);
}

#[test]
fn checkpointer_writes_permanent_pages_only() {
    let pool = Arc::new(create_pool(16));
    let page_ids = [get_page_id(0), get_page_id(5), get_building_page_id(0)];
    for page_id in page_ids {
        pool.write_page(page_id, &encode_page(3)).unwrap();
    }
    let _checkpointer = Checkpointer::start(Arc::clone(&pool), Duration::from_millis(5)).unwrap();
    let state = &pool.storage().state;
    assert!(
        state
            .changed
            .wait_until(TIMEOUT, || state.flush_call_count.load(SeqCst) > 0)
    );
    assert_eq!(
        page_ids.map(|page_id| pool.storage().read_value(page_id)),
        [3, 3, 0]
    );
}

#[test]
fn invalid_configuration_and_memory_are_refused() {
    let empty_pool = BufferConfig {
        size: ByteSize(8191),
        ..BufferConfig::default()
    };
    assert!(
        matches!(empty_pool.validate(), Err(Error::InvalidConfig { key, .. }) if key == "buffer.size")
    );

    let mut layout = TestLayout::new(16);
    let (region, _) = Region::create_memfd("test", layout.size).unwrap();
    assert!(matches!(
        layout.attach_pool(&region),
        Err(Error::SharedMemory { .. })
    ));
    layout.initialize_pool(&region);
    for size in [ByteSize::kib(8), ByteSize::mib(1)] {
        layout.config.size = size;
        assert!(matches!(
            layout.attach_pool(&region),
            Err(Error::SharedMemory { .. })
        ));
    }
}

#[test]
fn builder_beside_queries_writes_back_its_pages_before_they_are_evicted() {
    let count_dirty_evictions = |has_queries| {
        let pool = create_pool(128);
        pool.storage().has_queries.store(has_queries, SeqCst);
        let mut query_blocks = (0..BLOCK_COUNT).cycle();
        for block in 0..BLOCK_COUNT {
            let page = encode_page(block.into());
            pool.write_page(get_building_page_id(block), &page).unwrap();
            for query_block in query_blocks.by_ref().take(3) {
                read_value(&pool, get_page_id(query_block));
            }
        }
        let eviction_count = pool.get_statistics().dirty_evictions;
        pool.flush_relation(BUILDING_RELATION).unwrap();
        for block in 0..BLOCK_COUNT {
            let value = pool.storage().read_value(get_building_page_id(block));
            assert_eq!(value, u64::from(block));
        }
        eviction_count
    };
    let counts = [false, true].map(count_dirty_evictions);
    assert!(counts[0] > 50 && counts[1] == 0, "{counts:?}");
}

#[test]
fn overlapped_build_writes_the_pages_behind_its_end() {
    for (is_overlapped, written_count) in [(false, 0), (true, BLOCK_COUNT - 128)] {
        let pool = create_pool(4096);
        pool.storage().is_overlapped.store(is_overlapped, SeqCst);
        let page_ids = (0..BLOCK_COUNT).map(get_building_page_id);
        for page_id in page_ids.clone() {
            pool.write_page(page_id, &encode_page(1)).unwrap();
        }
        let values = Vec::from_iter(page_ids.map(|page_id| pool.storage().read_value(page_id)));
        let expected =
            Vec::from_iter((0..BLOCK_COUNT).map(|block| u64::from(block < written_count)));
        assert_eq!(values, expected);
    }
}
