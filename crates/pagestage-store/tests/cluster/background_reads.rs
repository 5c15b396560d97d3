//! Reads that are background work (R6).

use std::thread;
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use pagestage_proto::{BlockNumber, Fork, PAGE_SIZE, PageRange, ReadPoint};
use pagestage_store::testing::TestCluster;

use crate::harness::*;

#[test]
fn a_scan_obeys_the_cap_however_many_connections_it_has() {
    const CONNECTION_COUNT: u64 = 32;
    const READ_COUNT: u64 = 3;
    // A read has 2 MiB, which cost 1 MiB. Each connection thus waits 4 s for its turn.
    const BLOCK_COUNT: u32 = 256;
    const CAP_MIB: u64 = 8;
    let cluster = TestCluster::start_with_config(1, |config| {
        config.pacing.max_rate = Some(ByteSize::mib(CAP_MIB));
    });
    let mut writer = Writer::attach(&cluster, DATABASE);
    writer.append_pages(BLOCK_COUNT);
    let expected_pages =
        Vec::from_iter((0..BLOCK_COUNT).flat_map(|block| build_page(DATABASE, block)));
    let range = PageRange {
        database: DATABASE,
        relation: writer.relation,
        fork: Fork::MAIN,
        first_block: BlockNumber(0),
        block_count: BLOCK_COUNT,
    };
    let scan_relation = || {
        let mut client = create_client(&cluster);
        client.enable_read_pacing();
        for _ in 0..READ_COUNT {
            let mut pages = vec![0; BLOCK_COUNT as usize * PAGE_SIZE];
            (client.read_pages(range, ReadPoint::Latest, &mut pages)).unwrap();
            assert!(pages == expected_pages);
        }
    };
    let start_time = Instant::now();
    thread::scope(|scope| (0..CONNECTION_COUNT).for_each(|_| drop(scope.spawn(scan_relation))));

    // A read pays for its predecessor, and the first grant is immediate.
    let paid_mib = CONNECTION_COUNT * (READ_COUNT - 1) - 2;
    let duration = start_time.elapsed();
    assert!(
        duration >= Duration::from_secs(paid_mib / CAP_MIB),
        "{duration:?}"
    );
}
