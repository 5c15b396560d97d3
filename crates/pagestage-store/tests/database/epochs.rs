//! Writer epochs, idempotent appends and rejected records (R1, C5).

use std::time::Duration;

use pagestage_proto::*;
use pagestage_store::database::{BuildExtents, Command, Reply, StorageError};

use crate::replica::*;

#[test]
fn duplicate_and_overlapping_appends_apply_each_record_once() {
    let mut replica = Replica::new();
    let relation = replica.create_relation(1, &[1]);
    let first = replica.make_append([make_write(relation, 0, &[2])]);
    let overlapping =
        replica.make_append([make_write(relation, 0, &[2]), make_write(relation, 0, &[3])]);
    let [third, fourth] =
        [&first, &overlapping].map(|request| request.start.add_records(&request.records));
    assert_eq!((third.lsn, fourth.lsn), (Lsn(3), Lsn(4)));
    for (request, expected_end) in [
        (&first, third),
        (&first, third),
        (&overlapping, fourth),
        (&first, fourth),
    ] {
        assert_eq!(
            replica.apply_command(Command::Append(request.clone())),
            Ok(Reply::Appended(expected_end))
        );
    }
    let late = AppendRequest {
        start: fourth.add_records(&first.records),
        ..first
    };
    assert_eq!(
        replica.apply_command(Command::Append(late)),
        Err(StoreError::LogGap {
            expected_lsn: Lsn(5)
        })
    );
    assert_eq!(replica.read_latest(relation, 0..1), Ok(vec![3]));
    assert!(matches!(
        replica.database.apply(1, 1, Command::Noop),
        Err(StorageError::IndexOutOfOrder { .. })
    ));
}

#[test]
fn append_that_does_not_continue_the_log_changes_nothing() {
    let mut replica = Replica::new();
    let relation = replica.create_relation(1, &[1]);
    let [stored, other, next] = [2, 3, 4].map(|fill| make_write(relation, 0, &[fill]));
    let duplicate = replica.make_append([other.clone()]);
    let overlapping = replica.make_append([other.clone(), next.clone()]);
    let mut following = replica.make_append([next.clone()]);
    following.start = following.start.add_record(&other);
    replica.append_records([stored]);
    let mut other_attach = replica.make_append([next.clone()]);
    other_attach.writer.token += 1;
    for request in [duplicate, overlapping, following, other_attach] {
        replica = replica.copy_by_snapshot();
        assert_eq!(
            replica.apply_command(Command::Append(request)),
            Err(StoreError::LogDiverged {
                database: DATABASE,
                last_lsn: Lsn(3)
            })
        );
        assert_eq!(replica.read_latest(relation, 0..1), Ok(vec![2]));
    }
    replica.append_records([next]);
}

#[test]
fn append_of_an_earlier_release_is_applied_once_and_only_in_its_epoch() {
    let mut replica = Replica::new();
    let relation = replica.create_relation(1, &[1]);
    for (epoch, first_lsn, fills, expected_fill) in [
        (1, 3, vec![2], 2),
        (1, 3, vec![9], 2),
        (1, 3, vec![2, 3], 3),
        (1, 6, vec![9], 3),
        (2, 5, vec![9], 3),
    ] {
        let _ = replica.apply_command(Command::AppendWithoutDigest {
            database: DATABASE,
            epoch: Epoch(epoch),
            first_lsn: Lsn(first_lsn),
            records: Vec::from_iter(fills.iter().map(|fill| make_write(relation, 0, &[*fill]))),
        });
        assert_eq!(replica.read_latest(relation, 0..1), Ok(vec![expected_fill]));
    }
    assert_eq!(replica.database.get_last_lsn(), Lsn(4));
}

#[test]
fn new_epoch_fences_the_old_writer_and_aborts_its_builds() {
    let mut replica = Replica::new();
    let relation = replica.create_relation(1, &[1]);
    let (logged_build, unlogged_build) = (replica.begin_build(2), replica.allocate_relation(3));
    assert_eq!(
        replica
            .database
            .get_build_extents(get_build_id(unlogged_build)),
        BuildExtents::Undecided
    );
    let stale_append = replica.make_append([make_write(relation, 0, &[2])]);
    replica.attach_writer();

    let epoch_ended = StoreError::EpochEnded {
        database: DATABASE,
        epoch: Epoch(1),
    };
    assert_eq!(
        replica.apply_command(Command::Append(stale_append)),
        Err(epoch_ended.clone())
    );
    let stale_read = ReadPoint::Writer {
        epoch: Epoch(1),
        min_lsn: Lsn(0),
    };
    assert_eq!(
        replica.read_fork(stale_read, relation, Fork::MAIN, 0..1),
        Err(epoch_ended)
    );
    assert_eq!(replica.read_latest(relation, 0..1), Ok(vec![1]));
    for build in [logged_build, unlogged_build] {
        assert_eq!(
            replica.get_outcome(build),
            Ok(BuildOutcome::Aborted(AbortReason::EpochEnded))
        );
        assert_eq!(
            replica.database.get_build_extents(get_build_id(build)),
            BuildExtents::Reclaimable
        );
    }
    replica.assert_rejected(Record::BeginBuild {
        relation: unlogged_build,
    });
}

#[test]
fn repeated_or_stale_epoch_commands_keep_the_open_epoch() {
    let mut replica = Replica::new();
    replica.attach_writer();
    let (stale_attach, current_attach) = (replica.log[0].clone(), replica.log[1].clone());
    assert!(matches!(
        replica.apply_command(stale_attach),
        Err(StoreError::EpochChanged {
            expected_epoch: Epoch(0),
            epoch: Epoch(2),
            ..
        })
    ));
    replica
        .apply_command(Command::EndEpoch { epoch: Epoch(1) })
        .unwrap();
    assert_eq!(
        replica.apply_command(current_attach),
        Ok(Reply::Attached {
            epoch: Epoch(2),
            last_lsn: Lsn(0)
        })
    );
    replica
        .apply_command(Command::EndEpoch { epoch: Epoch(2) })
        .unwrap();
    assert!(!replica.database.get_writer().unwrap().is_open);
}

#[test]
fn rejection_keeps_earlier_records_and_applies_no_later_one() {
    let mut replica = Replica::new();
    let (relation, unlogged) = (
        replica.create_relation(1, &[1]),
        replica.allocate_relation(2),
    );
    let records = [
        make_write(relation, 0, &[2]),
        make_write(unlogged, 0, &[9]),
        make_write(relation, 0, &[3]),
    ];
    let command = Command::Append(replica.make_append(records));
    let result = replica.apply_command(command.clone());
    assert!(matches!(
        result,
        Err(StoreError::RecordRejected { lsn: Lsn(4), .. })
    ));
    assert_eq!(replica.apply_command(command), result);
    assert_eq!(replica.read_latest(relation, 0..1), Ok(vec![2]));
}

#[test]
fn malformed_records_are_rejected_without_effect() {
    let mut replica = Replica::new();
    let relation = replica.create_relation(1, &[1]);
    let write_with = |bad_image| Record::WritePages {
        relation,
        fork: Fork::MAIN,
        first_block: BlockNumber(0),
        images: vec![make_image(2), bad_image],
    };
    for record in [
        write_with(PageImage {
            hash: PageHash(5),
            ..make_image(2)
        }),
        write_with(PageImage::new(vec![2; 100].into())),
        make_write(relation, u32::MAX, &[2]),
        Record::ExtendFork {
            relation,
            fork: Fork(4),
            block_count: 1,
        },
        Record::TruncateFork {
            relation,
            fork: Fork(255),
            block_count: 0,
        },
        Record::CreateRelation {
            relation,
            visibility: Visibility::Public,
        },
        make_build_page(relation, 0, 2, None),
        make_commit(relation, &[], None),
    ] {
        replica.assert_rejected(record);
        assert_eq!(replica.read_latest(relation, 0..1), Ok(vec![1]));
        replica.attach_writer();
    }
    let building = replica.begin_build(2);
    replica.assert_rejected(make_write(building, 0, &[1]));
}

#[test]
fn invalid_reads_name_their_cause() {
    let mut replica = Replica::new();
    let relation = replica.create_relation(1, &[1, 2]);
    let past_end = StoreError::BlockOutOfRange {
        relation,
        fork: Fork::MAIN,
        block: BlockNumber(2),
        block_count: 2,
    };
    assert_eq!(replica.read_latest(relation, 1..3), Err(past_end));
    assert!(matches!(
        replica.read_latest(relation, 0..MAX_READ_BLOCKS + 1),
        Err(StoreError::InvalidRequest { .. })
    ));
    let read_at = |lsn, fork| replica.read_fork(ReadPoint::At(Lsn(lsn)), relation, fork, 0..1);
    assert!(matches!(
        read_at(2, Fork(9)),
        Err(StoreError::InvalidRequest { .. })
    ));
    assert_eq!(
        read_at(0, Fork::MAIN),
        Err(StoreError::RelationNotFound {
            relation,
            lsn: Lsn(0)
        })
    );
    assert_eq!(
        read_at(3, Fork::MAIN),
        Err(StoreError::Lagging {
            applied_lsn: Lsn(2),
            required_lsn: Lsn(3)
        })
    );
}

#[test]
fn read_waits_for_the_writers_epoch_and_lsn() {
    let mut replica = Replica::new();
    replica.create_relation(1, &[1]);
    let peer = replica.create_peer();
    let at = ReadPoint::Writer {
        epoch: replica.epoch,
        min_lsn: Lsn(2),
    };
    std::thread::scope(|scope| {
        let reader = scope.spawn(|| {
            peer.database
                .get_view(at, Duration::from_mins(1))
                .map(|view| view.get_lsn())
        });
        peer.replay_log();
        assert_eq!(reader.join().unwrap(), Ok(Lsn(2)));
    });
}

#[test]
fn relation_list_is_paginated() {
    let mut replica = Replica::new();
    let records: Vec<_> = (0..=MAX_LISTED_RELATIONS as u64)
        .map(|number| Record::CreateRelation {
            relation: replica.allocate_relation(number),
            visibility: Visibility::Public,
        })
        .collect();
    replica.append_records(records);
    let view = replica
        .database
        .get_view(ReadPoint::Latest, Duration::ZERO)
        .unwrap();
    let (relations, has_more) = view.list_relations(None).unwrap();
    assert_eq!((relations.len(), has_more), (MAX_LISTED_RELATIONS, true));
    let (remainder, has_more) = view
        .list_relations(relations.last().map(|info| info.relation.number))
        .unwrap();
    assert_eq!((remainder.len(), has_more), (1, false));
}

#[test]
fn reused_number_has_one_live_generation() {
    for (is_built, has_cache) in [(false, true), (true, true), (false, false), (true, false)] {
        let mut replica = Replica::new();
        let older_build = replica.begin_build(1);
        let drop_record = Record::DropRelation {
            relation: replica.create_relation(1, &[1]),
        };
        replica.append_records([drop_record.clone()]);
        if !has_cache {
            replica = replica.copy_by_snapshot();
        }
        if is_built {
            replica.append_records([make_commit(older_build, &[], None)]);
        } else {
            replica.create_relation(1, &[2]);
        }
        // A repeated drop does not free the number again.
        replica.append_records([drop_record]);
        let (relation, visibility) = (replica.allocate_relation(1), Visibility::Public);
        replica.assert_rejected(Record::CreateRelation {
            relation,
            visibility,
        });
    }
}
