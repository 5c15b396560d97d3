//! Compressed images in files, snapshots, compaction and repair (R4, R5).

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::time::Duration;

use pagestage_fault::{Action, Rule};
use pagestage_proto::*;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rustix::io::Errno;

use crate::replica::*;

/// Returns a compressed page that has `random_bytes` incompressible bytes, and then zeros.
fn create_image(random_bytes: usize) -> PageImage {
    let mut page = vec![0; PAGE_SIZE];
    SmallRng::seed_from_u64(random_bytes as u64).fill(&mut page[..random_bytes]);
    compress_image(PageImage::new(page.into()))
}

fn create_write(relation: RelationId, first_block: u32, images: &[PageImage]) -> Record {
    Record::WritePages {
        relation,
        fork: Fork::MAIN,
        first_block: BlockNumber(first_block),
        images: images.to_vec(),
    }
}

/// Returns the images as the replica sends them.
fn read_images(
    replica: &Replica,
    relation: RelationId,
    at: ReadPoint,
    block_count: usize,
) -> Result<Vec<PageImage>, StoreError> {
    let range = PageRange {
        database: DATABASE,
        relation,
        fork: Fork::MAIN,
        first_block: BlockNumber(0),
        block_count: block_count as u32,
    };
    let view = replica.database.get_view(at, Duration::ZERO)?;
    let get_image = |run| match run {
        PageRun::Image(image) => image,
        run => panic!("expected an image, got {run:?}"),
    };
    let runs = view.read_pages(&range, |_, _, _| None)?;
    Ok(runs.into_iter().map(get_image).collect())
}

#[track_caller]
fn assert_images(replica: &Replica, relation: RelationId, expected: &[PageImage]) {
    let images = read_images(replica, relation, ReadPoint::Latest, expected.len());
    assert_eq!(images.as_deref(), Ok(expected));
}

fn count_bytes(images: &[PageImage]) -> usize {
    images.iter().map(|image| image.data.len()).sum()
}

fn count_stored_bytes(replica: &Replica) -> usize {
    replica.database.get_statistics().image_file_bytes as usize
}

#[test]
fn images_stay_compressed_in_files_snapshots_and_responses() {
    let mut replica = Replica::new();
    let relation = replica.create_relation(1, &[]);
    let images = [PAGE_SIZE, 1, PAGE_SIZE - 1, 3000, 4096, 7800, 20].map(create_image);
    for (block, image) in (0..).zip(&images) {
        replica.append_records([create_write(relation, block, std::slice::from_ref(image))]);
    }
    assert!(replica.encode_snapshot().len() < count_bytes(&images) + 512);
    replica.database.checkpoint().unwrap();
    for replica in [
        replica.copy_by_snapshot(),
        replica.restart_after_power_loss(),
    ] {
        assert_images(&replica, relation, &images);
        assert_eq!(
            count_stored_bytes(&replica),
            PAGE_SIZE + count_bytes(&images)
        );
    }
}

#[test]
fn each_version_of_a_mostly_zero_block_is_small_readable_and_reclaimed() {
    let mut replica = Replica::new();
    let relation = replica.create_relation(1, &[]);
    let images = Vec::from_iter((1..=300).map(create_image));
    let append_version = |image| replica.append_records([create_write(relation, 0, image)]);
    let lsns = Vec::from_iter(images.chunks(1).map(append_version));
    assert!(count_stored_bytes(&replica) < images.len() * 256);
    for (lsn, expected) in lsns.iter().zip(images.chunks(1)) {
        let image = read_images(&replica, relation, ReadPoint::At(*lsn), 1);
        assert_eq!(image.as_deref(), Ok(expected));
    }
    replica.advance_horizon(lsns[299]);
    replica.database.reclaim_space().unwrap();
    assert_eq!(
        count_stored_bytes(&replica),
        PAGE_SIZE + images[299].data.len()
    );
    assert_images(
        &replica.restart_after_power_loss(),
        relation,
        &images[299..],
    );
}

#[test]
fn compaction_counts_garbage_in_bytes() {
    let small_images = Vec::from_iter((10..30).map(create_image));
    let large_images = [create_image(5000)];
    for (live_images, dropped_images, expected_images) in [
        (
            &small_images[..],
            &large_images[..],
            &[&small_images[..]][..],
        ),
        (
            &large_images,
            &small_images,
            &[&small_images, &large_images],
        ),
    ] {
        let mut replica = Replica::new();
        let [live, relation] = [1, 2].map(|number| replica.create_relation(number, &[]));
        let lsn = replica.append_records([
            create_write(relation, 0, dropped_images),
            create_write(live, 0, live_images),
            Record::DropRelation { relation },
        ]);
        replica.advance_horizon(lsn);
        replica.database.reclaim_space().unwrap();
        let expected_bytes = PAGE_SIZE + count_bytes(&expected_images.concat());
        assert_eq!(count_stored_bytes(&replica), expected_bytes);
        assert_images(&replica, live, live_images);
    }
}

#[test]
fn full_disk_frees_no_block_that_holds_part_of_a_live_image() {
    let mut replica = Replica::new();
    let [live, relation] = [1, 2].map(|number| replica.create_relation(number, &[]));
    let live_images = [100, 5000, 30].map(create_image);
    let dropped_images = [7001, 7002, 7003, 7004, 7005].map(create_image);
    let interleave_images = |(block, image)| {
        [
            create_write(relation, 0, &dropped_images),
            create_write(live, block, image),
        ]
    };
    let records = (0..).zip(live_images.chunks(1)).flat_map(interleave_images);
    replica.append_records(Vec::from_iter(records));
    replica.database.checkpoint().unwrap();
    let _faults = ["database.images.write", "database.checkpoint.write"].map(|point| {
        let rule = Rule::always(Action::Error(Errno::NOSPC.raw_os_error()));
        replica.environment.faults.arm_point(point, rule).unwrap()
    });
    let lsn = replica.append_records([Record::DropRelation { relation }]);
    replica.advance_horizon(lsn);
    assert!(replica.database.reclaim_space().unwrap_err().is_disk_full());
    let allocated_bytes = fs::metadata(&replica.list_image_files()[0])
        .unwrap()
        .blocks()
        * 512;
    // The header and the live images touch at most nine blocks. One more can hold the file's extents.
    assert!(allocated_bytes <= 10 * 4096, "{allocated_bytes}");
    assert_images(&replica, live, &live_images);
    assert_images(&replica.restart_after_power_loss(), live, &live_images);
}

#[test]
fn damaged_image_is_detected_in_each_copy_and_repaired() {
    let mut replica = Replica::new();
    let relation = replica.create_relation(1, &[]);
    let images = [100, 200, 300].map(create_image);
    replica.append_records([create_write(relation, 0, &images)]);
    let peer = replica.copy_by_snapshot();
    let file = File::options()
        .write(true)
        .open(&replica.list_image_files()[0]);
    let offset = (PAGE_SIZE + count_bytes(&images[..1]) + 50) as u64;
    (file.unwrap().write_all_at(&[!images[1].data[50]], offset)).unwrap();

    for damaged in [replica.copy_by_snapshot(), replica] {
        let result = read_images(&damaged, relation, ReadPoint::Latest, 3);
        assert!(matches!(result, Err(StoreError::Corrupt { .. })));
        let [key] = damaged.database.list_corrupt_images()[..] else {
            panic!("expected one bad image")
        };
        let image = peer.database.read_image(&key).unwrap();
        damaged.database.repair_image(&key, image).unwrap();
        assert_images(&damaged, relation, &images);
    }
}

#[test]
fn page_that_changed_before_its_compression_is_rejected() {
    let mut replica = Replica::new();
    let relation = replica.create_relation(1, &[]);
    let image = compress_image(PageImage {
        hash: make_image(1).hash,
        ..make_image(2)
    });
    assert!(image.is_intact());
    replica.assert_rejected(create_write(relation, 0, &[image]));
}
