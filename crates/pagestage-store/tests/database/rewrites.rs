//! Rewrites of cold pages as extents (R10). `model` checks the reads across random rewrites.

use pagestage_proto::*;
use pagestage_store::database::{BuildExtents, Command, ExtentRelocation, RewriteTarget};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::replica::*;

const RANGE_SIZE: u32 = 16;
const FILLS: [u8; 4 * RANGE_SIZE as usize] = [1; _];

fn create_replica() -> Replica {
    let mut replica = Replica::new();
    replica.config.extent_page_count = RANGE_SIZE;
    replica.restart_after_power_loss()
}

/// Makes every page cold, rewrites and reclaims. Returns the number of rewritten pages.
fn settle_replica(replica: &mut Replica) -> u32 {
    replica.advance_horizon(replica.database.get_last_lsn());
    let page_count = replica.rewrite_cold_pages();
    replica.database.reclaim_space().unwrap();
    page_count
}

fn make_truncation(relation: RelationId, block_count: u32) -> Record {
    Record::TruncateFork {
        relation,
        fork: Fork::MAIN,
        block_count,
    }
}

fn make_extension(relation: RelationId, block_count: u32) -> Record {
    Record::ExtendFork {
        relation,
        fork: Fork::MAIN,
        block_count,
    }
}

#[test]
fn pages_behind_the_horizon_leave_the_image_files_and_snapshots() {
    let mut replica = create_replica();
    let relation = replica.create_relation(1, &FILLS);
    assert_eq!(replica.rewrite_cold_pages(), 0);
    assert_eq!(settle_replica(&mut replica), 64);
    assert_eq!(replica.database.get_statistics().image_file_bytes, 0);
    assert!(replica.encode_snapshot().len() < 500);
    for replica in [
        replica.copy_by_snapshot(),
        replica.restart_after_power_loss(),
    ] {
        assert_eq!(replica.read_latest(relation, 0..64).unwrap(), FILLS);
        let extents = (replica.database).list_extents(relation, Fork::MAIN, BlockNumber(20));
        assert_eq!(extents.len(), 4);
    }
}

#[test]
fn large_relation_takes_several_rewrites() {
    let mut replica = Replica::new();
    let fills = Vec::from_iter((0..4200u32).map(|block| (block % 512 / 511) as u8));
    let relation = replica.create_relation(1, &fills);
    assert_eq!(settle_replica(&mut replica), 4200);
    let manifests = replica.database.list_retained_builds();
    let extent_counts = manifests.iter().map(|(_, manifest)| manifest.extents.len());
    assert_eq!(Vec::from_iter(extent_counts), [1024, 1024, 52]);
    assert_eq!(
        replica.read_latest(relation, 2000..2256).unwrap(),
        fills[2000..2256]
    );
}

#[test]
fn small_relation_and_range_in_the_middle_of_a_pass_stay_logged() {
    let mut replica = create_replica();
    replica.create_relation(1, &FILLS[..15]);
    let relation = replica.create_relation(2, &FILLS[..20]);
    replica.advance_horizon(replica.database.get_last_lsn());
    replica.append_records([make_write(relation, 20, &FILLS[20..])]);
    assert_eq!(replica.rewrite_cold_pages(), 16);
    assert_eq!(settle_replica(&mut replica), 48);
}

#[test]
fn each_logged_page_causes_at_most_eight_rewritten_pages() {
    const BLOCK_COUNT: u32 = 16 * RANGE_SIZE;
    for skew in [1, 4] {
        let mut replica = create_replica();
        let mut fills = vec![1; BLOCK_COUNT as usize];
        let relation = replica.create_relation(1, &fills);
        settle_replica(&mut replica);
        let (mut random, mut rewritten_count) = (SmallRng::seed_from_u64(1), 0);
        for fill in (2..102).flat_map(|fill| [fill; 4]) {
            let block = (random.random::<f64>().powi(skew) * f64::from(BLOCK_COUNT)) as u32;
            fills[block as usize] = fill;
            let lsn = replica.append_records([make_write(relation, block, &[fill])]);
            replica.advance_horizon(lsn);
            rewritten_count += replica.rewrite_cold_pages();
        }
        assert!(
            (400..=8 * 400).contains(&rewritten_count),
            "{rewritten_count}"
        );
        assert_eq!(replica.rewritten_extents.len(), 16);
        assert_eq!(
            replica.read_latest(relation, 0..BLOCK_COUNT).unwrap(),
            fills
        );
    }
}

#[test]
fn changes_of_a_built_relation_are_folded_in_and_its_commit_stays_readable() {
    for is_streamed in [true, false] {
        let mut replica = create_replica();
        let relation = replica.begin_build(1);
        if is_streamed {
            (replica.prepare_build(relation, make_manifest(relation, &FILLS))).unwrap();
        } else {
            let pages = (0..64).map(|block| make_build_page(relation, block, 1, None));
            replica.append_records(Vec::from_iter(pages));
        }
        let at = ReadPoint::At(replica.append_records([make_commit(relation, &FILLS, None)]));
        let mut fills = FILLS;
        for fill in 2..5 {
            fills[8..40].fill(fill);
            replica.append_records([make_write(relation, 8, &fills[8..40])]);
            settle_replica(&mut replica);
            assert_eq!(replica.database.get_statistics().image_file_bytes, 0);
            assert_eq!(
                replica.rewritten_extents.len(),
                if is_streamed { 3 } else { 7 }
            );
            assert_eq!(replica.read_latest(relation, 0..64).unwrap(), fills);
            assert_eq!(
                replica.read_fork(at, relation, Fork::MAIN, 0..64).unwrap(),
                FILLS
            );
        }
    }
}

#[test]
fn truncated_and_dropped_extents_are_released_once_the_horizon_has_passed() {
    let mut replica = create_replica();
    let relation = replica.create_relation(1, &FILLS);
    settle_replica(&mut replica);
    for (record, count_before, count_after) in [
        (make_truncation(relation, 17), 4, 2),
        (Record::DropRelation { relation }, 2, 0),
    ] {
        replica.append_records([record]);
        replica.rewrite_cold_pages();
        assert_eq!(replica.rewritten_extents.len(), count_before);
        settle_replica(&mut replica);
        assert_eq!(replica.rewritten_extents.len(), count_after);
    }
    assert_eq!(replica.database.list_retained_builds(), []);
}

#[test]
fn shallow_truncation_during_a_rewrite_outlives_a_deeper_earlier_one() {
    let mut replica = create_replica();
    let relation = replica.create_relation(1, &[9]);
    let records = [
        make_truncation(relation, 0),
        make_write(relation, 0, &FILLS),
    ];
    let lsn = replica.append_records(records);
    replica.advance_horizon(lsn);
    let end_command = replica.begin_rewrite().unwrap();
    let lsn = replica.append_records([make_truncation(relation, 2), make_extension(relation, 4)]);
    replica.advance_horizon(lsn);
    replica.database.reclaim_space().unwrap();
    replica.apply_command(end_command).unwrap();
    replica.database.reclaim_space().unwrap();
    assert_eq!(replica.read_latest(relation, 0..4).unwrap(), [1, 1, 0, 0]);
}

#[test]
fn rewrite_of_a_deposed_leader_cannot_commit_and_its_extents_are_released() {
    let mut replica = create_replica();
    let relation = replica.create_relation(1, &FILLS);
    replica.advance_horizon(replica.database.get_last_lsn());
    let stale_command = replica.begin_rewrite().unwrap();
    let build = replica.database.get_open_rewrite().unwrap();
    replica.attach_writer();
    replica.database.checkpoint().unwrap();
    let mut replica = replica.restart_after_power_loss();
    assert_eq!(
        replica.database.get_build_extents(build),
        BuildExtents::Undecided
    );
    let end_command = replica.begin_rewrite().unwrap();
    assert_eq!(
        replica.database.get_build_extents(build),
        BuildExtents::Reclaimable
    );
    assert_eq!(
        replica.apply_command(stale_command),
        Err(StoreError::BuildEnded(build))
    );
    replica.apply_command(end_command).unwrap();
    assert_eq!(settle_replica(&mut replica), 0);
    assert_eq!(replica.rewritten_extents.len(), 4);
    assert_eq!(replica.read_latest(relation, 0..64).unwrap(), FILLS);
}

#[test]
fn rewrite_at_another_lsn_than_the_horizon_and_malformed_extents_are_refused() {
    let mut replica = create_replica();
    let relation = replica.create_relation(1, &FILLS);
    replica.append_records([make_write(relation, 0, &[1])]);
    replica.advance_horizon(Lsn(2));
    for lsn in [Lsn(1), Lsn(3)] {
        let target = RewriteTarget {
            relation,
            lsn,
            range_size: RANGE_SIZE,
        };
        assert!(
            replica
                .apply_command(Command::BeginRewrite(target))
                .is_err()
        );
    }
    let changes: [fn(&mut Vec<ExtentDescriptor>); 4] = [
        |extents| extents.reverse(),
        |extents| extents[0].holders.clear(),
        |extents| extents[0].first_block.0 += 1,
        |extents| extents[0].block_count += 1,
    ];
    for change_extents in changes {
        let mut command = replica.begin_rewrite().unwrap();
        if let Command::EndRewrite { extents, .. } = &mut command {
            change_extents(extents);
        }
        let result = replica.apply_command(command);
        assert!(matches!(result, Err(StoreError::BuildIncomplete { .. })));
        assert_eq!(replica.database.list_retained_builds(), []);
    }
}

#[test]
fn rewritten_extent_is_relocated_like_a_built_one() {
    let mut replica = create_replica();
    let relation = replica.create_relation(1, &FILLS);
    settle_replica(&mut replica);
    let relocation = ExtentRelocation {
        expected: replica.database.list_retained_builds()[0].1.extents[1].clone(),
        holders: vec![StoreNodeId(5)],
    };
    (replica.apply_command(Command::RelocateExtents(vec![relocation]))).unwrap();
    let extents = (replica.database).list_extents(relation, Fork::MAIN, BlockNumber(0));
    assert_eq!(extents[1].holders, [StoreNodeId(5)]);
}
