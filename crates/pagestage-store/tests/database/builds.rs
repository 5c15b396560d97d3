//! Completeness, terminal records and the lifetime of extents (R1, R3, R5).

use std::time::{Duration, Instant};

use pagestage_proto::*;
use pagestage_store::database::{BuildExtents, Command, ExtentRelocation};

use crate::replica::*;

#[test]
fn commit_is_rejected_unless_every_block_is_covered() {
    // Block 1 is all zeros: the store must not fill a gap even where that would be right.
    let fills = [1, 0, 3];
    let mut replica = Replica::new();
    for missing_block in 0..3 {
        let build = replica.begin_build(1);
        for block in (0..3).filter(|block| *block != missing_block) {
            replica.append_records([make_build_page(build, block, fills[block as usize], None)]);
            replica.append_records([make_build_page(build, block, fills[block as usize], None)]);
        }
        replica.assert_rejected(make_commit(build, &fills, None));
        assert!(matches!(
            replica.read_latest(build, 0..1),
            Err(StoreError::RelationNotFound { .. })
        ));
        replica.attach_writer();
    }
}

#[test]
fn commit_is_rejected_if_a_late_page_contradicts_the_writer() {
    let mut replica = Replica::new();
    // The writer changed block 1 from 10 to 5.
    for (block, fill, extent_fill) in [
        (1, 4, Some(10)),
        (1, 5, Some(11)),
        (1, 5, None),
        (0, 5, Some(10)),
        (2, 5, Some(10)),
    ] {
        let build = replica.begin_build(1);
        replica
            .prepare_build(build, make_manifest(build, &[10, 10]))
            .unwrap();
        replica.append_records([make_build_page(build, block, fill, extent_fill)]);
        replica.assert_rejected(make_commit(build, &[10, 5], None));
        replica.attach_writer();
    }
}

#[test]
fn extents_of_a_committed_build_are_listed_in_fixed_parts() {
    let mut replica = Replica::new();
    let relation = replica.begin_build(1);
    let fills = [10, 10, 11, 11].repeat(MAX_LISTED_EXTENTS / 2 + 1);
    let mut manifest = make_manifest(relation, &fills);
    for (sequence, extent) in (0..).zip(&mut manifest.extents) {
        extent.id.sequence = sequence;
    }
    let list_extents = |replica: &Replica, block: usize| {
        (replica.database).list_extents(relation, Fork::MAIN, BlockNumber(block as u32))
    };
    replica.prepare_build(relation, manifest.clone()).unwrap();
    assert_eq!(list_extents(&replica, 0), []);
    replica.append_records([make_commit(relation, &fills, None)]);
    let (first_part, last_part) = manifest.extents.split_at(MAX_LISTED_EXTENTS);
    assert_eq!(
        list_extents(&replica, 2 * MAX_LISTED_EXTENTS - 1),
        first_part
    );
    assert_eq!(list_extents(&replica, fills.len() - 1), last_part);
    assert_eq!(list_extents(&replica, 4 * MAX_LISTED_EXTENTS), []);
}

#[test]
fn incomplete_manifest_is_refused_without_ending_the_epoch() {
    let mut replica = Replica::new();
    let build = replica.begin_build(1);
    let fills = [10, 10, 11, 12, 12];
    let defects: [fn(&mut Manifest); 10] = [
        |manifest| manifest.digest -= manifest.extents.remove(0).digest,
        |manifest| manifest.digest -= manifest.extents.remove(1).digest,
        |manifest| manifest.digest -= manifest.extents.remove(2).digest,
        |manifest| manifest.extents.swap(0, 1),
        |manifest| manifest.extents[1].digest.0 ^= 1,
        |manifest| manifest.extents[1].holders.clear(),
        |manifest| manifest.extents[1].id.sequence = 10,
        |manifest| manifest.extents[1].id.build.generation.0 += 1,
        |manifest| manifest.extents[2].fork = Fork(9),
        |manifest| manifest.fork_sizes[1] = Some(1),
    ];
    for (index, apply_defect) in defects.into_iter().enumerate() {
        let mut manifest = make_manifest(build, &fills);
        apply_defect(&mut manifest);
        let result = replica.prepare_build(build, manifest);
        assert!(
            matches!(result, Err(StoreError::BuildIncomplete { .. })),
            "defect {index}: {result:?}"
        );
    }
    replica
        .prepare_build(build, make_manifest(build, &fills))
        .unwrap();
    replica.append_records([make_commit(build, &fills, None)]);
    assert_eq!(replica.read_latest(build, 1..4), Ok(vec![10, 11, 12]));
}

#[test]
fn delayed_manifest_does_not_replace_a_later_one() {
    let mut replica = Replica::new();
    let build = replica.begin_build(1);
    replica
        .prepare_build(build, make_manifest(build, &[10, 11]))
        .unwrap();
    replica
        .prepare_build(build, make_manifest(build, &[12, 11]))
        .unwrap();
    replica
        .prepare_build(build, make_manifest(build, &[10, 11]))
        .unwrap_err();
    replica.append_records([make_commit(build, &[12, 11], None)]);
    let result = replica.prepare_build(build, make_manifest(build, &[13, 11]));
    assert_eq!(result, Err(StoreError::BuildEnded(get_build_id(build))));
    assert_eq!(replica.read_latest(build, 0..2), Ok(vec![12, 11]));
}

#[test]
fn first_terminal_record_wins() {
    let mut replica = Replica::new();
    let make_abort = |relation| Record::AbortBuild {
        relation,
        reason: AbortReason::Operator,
    };
    let committed = replica.begin_build(1);
    let commit_lsn = replica.append_records([
        make_build_page(committed, 0, 1, None),
        make_commit(committed, &[1], None),
    ]);
    replica.append_records([
        make_abort(committed),
        make_build_page(committed, 0, 2, None),
        make_commit(committed, &[2], None),
    ]);
    assert_eq!(
        replica.get_outcome(committed),
        Ok(BuildOutcome::Committed {
            commit_lsn,
            page_count: 1
        })
    );

    let aborted = replica.begin_build(1);
    replica.append_records([make_abort(aborted), make_build_page(aborted, 0, 3, None)]);
    replica.assert_rejected(make_commit(aborted, &[3], Some(committed)));
    assert_eq!(
        replica.get_outcome(aborted),
        Ok(BuildOutcome::Aborted(AbortReason::Operator))
    );
    assert_eq!(replica.read_latest(committed, 0..1), Ok(vec![1]));
}

#[test]
fn commit_must_name_the_live_relation_that_it_replaces() {
    let mut replica = Replica::new();
    let (live, build) = (replica.create_relation(1, &[1]), replica.begin_build(1));
    replica.assert_rejected(make_commit(build, &[], None));
    assert_eq!(replica.read_latest(live, 0..1), Ok(vec![1]));
}

#[test]
fn extents_are_retained_until_the_retention_period_after_the_drop() {
    let mut replica = Replica::new();
    let build = replica.begin_build(1);
    let get_extents = |replica: &Replica| replica.database.get_build_extents(get_build_id(build));
    let mut manifest = make_manifest(build, &[10, 11]);
    replica.prepare_build(build, manifest.clone()).unwrap();
    assert_eq!(get_extents(&replica), BuildExtents::Undecided);
    replica.append_records([
        make_commit(build, &[10, 11], None),
        Record::DropRelation { relation: build },
    ]);

    // The second relocation was planned from the same descriptor, so it is stale.
    let relocations = [5, 6].map(|node| ExtentRelocation {
        expected: manifest.extents[1].clone(),
        holders: vec![StoreNodeId(node)],
    });
    replica
        .apply_command(Command::RelocateExtents(relocations.into()))
        .unwrap();
    manifest.extents[1].holders = vec![StoreNodeId(5)];
    assert_eq!(
        replica.database.list_retained_builds(),
        [(get_build_id(build), manifest.into())]
    );

    let (drop_time, retention) = (Instant::now(), replica.config.retention);
    assert_eq!(replica.database.poll_horizon(drop_time), None);
    assert_eq!(
        replica.database.poll_horizon(drop_time + retention / 2),
        None
    );
    replica
        .apply_command(
            replica
                .database
                .poll_horizon(drop_time + retention)
                .unwrap(),
        )
        .unwrap();
    assert_eq!(get_extents(&replica), BuildExtents::Reclaimable);
}

#[test]
fn expired_outcome_of_a_committed_build_is_not_reported_as_aborted() {
    let mut replica = Replica::new();
    let live = replica.begin_build(1);
    replica.append_records([make_commit(live, &[], None)]);
    let dropped = [2, 3, 4].map(|number| {
        let relation = replica.begin_build(number);
        replica.append_records([
            make_commit(relation, &[], None),
            Record::DropRelation { relation },
        ]);
        relation
    });
    replica.attach_writer();
    replica
        .apply_command(Command::AdvanceHorizon {
            lsn: Lsn(u64::MAX),
            outcome_limit: 1,
        })
        .unwrap();
    assert_eq!(
        replica.get_outcome(dropped[0]),
        Err(StoreError::BuildNotFound(get_build_id(dropped[0])))
    );
    for relation in [live, dropped[2]] {
        assert!(matches!(
            replica.get_outcome(relation),
            Ok(BuildOutcome::Committed { .. })
        ));
    }
}

#[test]
fn outcomes_are_scanned_again_only_after_enough_new_builds() {
    let mut replica = Replica::new();
    (replica.config.build_outcome_limit, replica.config.retention) = (2, Duration::ZERO);
    let mut replica = replica.restart_after_power_loss();
    let mut commit_builds = |numbers: std::ops::Range<u64>| {
        for number in numbers {
            let relation = replica.begin_build(number);
            replica.append_records([make_commit(relation, &[], None)]);
        }
        let command = replica.database.poll_horizon(Instant::now()).unwrap();
        let Command::AdvanceHorizon { outcome_limit, .. } = command else {
            panic!("expected an advance of the horizon");
        };
        replica.apply_command(command).unwrap();
        outcome_limit
    };
    assert_eq!([1..6, 6..7, 7..8].map(&mut commit_builds), [2, u32::MAX, 2]);
}

#[test]
fn extents_of_a_prepared_build_are_repaired_before_its_commit() {
    let mut replica = Replica::new();
    let build = replica.begin_build(1);
    assert_eq!(replica.database.list_retained_builds(), []);
    let mut manifest = make_manifest(build, &[10]);
    replica.prepare_build(build, manifest.clone()).unwrap();
    let relocation = ExtentRelocation {
        expected: manifest.extents[0].clone(),
        holders: vec![StoreNodeId(5)],
    };
    manifest.extents[0].holders.clone_from(&relocation.holders);
    replica
        .apply_command(Command::RelocateExtents(vec![relocation]))
        .unwrap();
    let expected = [(get_build_id(build), manifest.into())];
    assert_eq!(replica.database.list_retained_builds(), expected);
    replica.append_records([make_commit(build, &[10], None)]);
    assert_eq!(replica.database.list_retained_builds(), expected);
}
