//! Reads of logged pages whose images are corrupt on some replicas (R4).

use std::fs;
use std::os::unix::fs::FileExt;

use pagestage_proto::admin::ReplicaRole;
use pagestage_proto::*;
use pagestage_store::testing::{TestCluster, wait_until};

use crate::harness::*;

const PAGE_COUNT: usize = 3;

/// Returns a cluster that node 0 leads, and the range and the contents of incompressible pages.
fn write_pages() -> (TestCluster, Writer, PageRange, Vec<u8>) {
    let cluster = TestCluster::start(3);
    let mut writer = Writer::attach(&cluster, DATABASE);
    let pages = Vec::from_iter(rand::random_iter::<u8>().take(PAGE_COUNT * PAGE_SIZE));
    let range = PageRange {
        database: DATABASE,
        relation: writer.relation,
        fork: Fork::MAIN,
        first_block: BlockNumber(0),
        block_count: PAGE_COUNT as u32,
    };
    let images = pages.chunks(PAGE_SIZE);
    let record = Record::WritePages {
        relation: range.relation,
        fork: range.fork,
        first_block: range.first_block,
        images: Vec::from_iter(images.map(|page| PageImage::new(page.to_vec().into()))),
    };
    let appender = &mut writer.appender;
    let at = ReadPoint::At(appender.append_records(vec![record], TIMEOUT).unwrap());
    for node in (0..3).map(StoreNodeId) {
        let client = &mut writer.client;
        let result = client.read_from_replica(node, range, at, &mut pages.clone());
        result.unwrap();
    }
    wait_for_replica(&cluster, 0, GROUP, |replica| {
        replica.role == ReplicaRole::Leader
    });
    (cluster, writer, range, pages)
}

fn corrupt_image(cluster: &mut TestCluster, node: usize, pages: &[u8], block: usize) {
    let path = (cluster.get_config_mut(node).data_directory).join("databases/0/0000000000.images");
    let pattern = &pages[block * PAGE_SIZE + 100..][..16];
    let contents = fs::read(&path).unwrap();
    let offset = (contents.windows(pattern.len())).position(|window| window == pattern);
    let file = fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(&[!pattern[0]], offset.unwrap() as u64)
        .unwrap();
}

#[test]
fn a_latest_read_succeeds_with_a_corrupt_image_on_the_leader() {
    let (mut cluster, mut writer, range, expected) = write_pages();
    corrupt_image(&mut cluster, 0, &expected, 1);
    let mut output = vec![0; expected.len()];
    let lsn = (writer.client).read_pages(range, ReadPoint::Latest, &mut output);
    assert_eq!(lsn.unwrap(), writer.appender.get_durable_lsn());
    assert!(output == expected);
}

#[test]
fn a_read_succeeds_if_each_replica_has_another_corrupt_image() {
    for is_latest in [false, true] {
        let (mut cluster, mut writer, range, expected) = write_pages();
        let at = match is_latest {
            true => ReadPoint::Latest,
            false => ReadPoint::At(writer.appender.get_durable_lsn()),
        };
        (0..3).for_each(|node| corrupt_image(&mut cluster, node, &expected, node));
        let mut output = vec![0; expected.len()];
        let lsn = writer.client.read_pages(range, at, &mut output);
        assert_eq!(lsn.unwrap(), writer.appender.get_durable_lsn());
        assert!(output == expected);
    }
}

#[test]
fn a_snapshot_takes_the_leaders_corrupt_images_from_another_voter() {
    let (mut cluster, mut writer, range, expected) = write_pages();
    corrupt_image(&mut cluster, 0, &expected, 1);
    cluster.stop_node(1);
    fs::remove_dir_all(&cluster.get_config_mut(1).data_directory).unwrap();
    cluster.start_node(1);
    // This is the first answer after the installation, and precedes a repair in the background.
    let at = ReadPoint::At(writer.appender.get_durable_lsn());
    let mut output = vec![0; expected.len()];
    let result = (writer.client).read_from_replica(StoreNodeId(1), range, at, &mut output);
    result.unwrap();
    assert!(output == expected);
}

#[test]
fn a_latest_read_reports_an_image_that_is_corrupt_on_every_replica() {
    let (mut cluster, mut writer, range, mut pages) = write_pages();
    (0..3).for_each(|node| corrupt_image(&mut cluster, node, &pages, 1));
    let result = (writer.client).read_pages(range, ReadPoint::Latest, &mut pages);
    assert!(matches!(get_refusal(result), StoreError::Corrupt { .. }));
}

#[test]
fn a_full_node_deletes_a_corrupt_copy_only_once_its_groups_have_leaders() {
    let mut cluster = TestCluster::start_with_config(3, use_small_log);
    let mut writer = Writer::attach(&cluster, DATABASE);
    writer.append_pages(100);
    writer.verify_replicas(0..3);
    let path = (cluster.get_config_mut(2).data_directory).join("databases");
    wait_until(|| fs::metadata(path.join("0/checkpoint")));
    (0..3).for_each(|node| cluster.stop_node(node));
    let mut checkpoint = fs::read(path.join("0/checkpoint")).unwrap();
    *checkpoint.last_mut().unwrap() ^= 1;
    fs::write(path.join("0/checkpoint"), checkpoint).unwrap();
    let has_corrupt_copy = || {
        let mut entries = fs::read_dir(&path).unwrap().map(Result::unwrap);
        entries.any(|entry| entry.file_name().to_string_lossy().contains("corrupt"))
    };

    cluster.get_config_mut(2).replication.min_free_space = bytesize::ByteSize::pib(1);
    cluster.start_node(2);
    assert_stalled(&cluster);
    assert!(has_corrupt_copy());
    (0..2).for_each(|node| cluster.start_node(node));
    wait_until(|| (!has_corrupt_copy()).then_some(()).ok_or("the copy exists"));
    writer.verify_replicas(0..3);
}

/// W20. The small append is decoded by its connection's thread, and the large one by the pool.
#[test]
fn leader_rejects_a_page_that_changed_before_its_compression() {
    let cluster = TestCluster::start(3);
    for (database, page_count) in [(DatabaseId(0), 1), (DatabaseId(1), 100)] {
        let mut writer = Writer::attach(&cluster, database);
        let last_lsn = writer.append_pages(1);
        let create_record = |block: u32| {
            let mut image = PageImage::new(build_page(database, block).into());
            if block == page_count {
                image.data = build_page(database, 0).into();
            }
            image.compress(&mut PageCompressor::new(Codec::Zstd));
            assert!(image.is_intact());
            Record::WritePages {
                relation: writer.relation,
                fork: Fork::MAIN,
                first_block: BlockNumber(block),
                images: vec![image],
            }
        };
        let records = Vec::from_iter((1..=page_count).map(create_record));
        let result = writer.appender.append_records(records, TIMEOUT);
        let expected_lsn = Lsn(last_lsn.0 + u64::from(page_count));
        assert!(
            matches!(
                result,
                Err(pagestage_client::ClientError::Store(StoreError::RecordRejected { lsn, .. }))
                    if lsn == expected_lsn
            ),
            "{result:?}"
        );
    }
}
