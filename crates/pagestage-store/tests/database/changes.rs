//! The requests of backups and restores (R15). `model` compares the listed changes with every LSN.

use std::time::Duration;

use pagestage_proto::*;
use pagestage_store::database::{Command, Reply};

use crate::replica::*;

#[test]
fn first_log_identifier_stays_through_checkpoints_and_snapshots() {
    let mut replica = Replica::new();
    assert_eq!(replica.database.get_log_identity(), None);
    for id in [LogId(5), LogId(6)] {
        replica.apply_command(Command::IdentifyLog(id)).unwrap();
    }
    replica.database.checkpoint().unwrap();
    let replica = replica.restart_after_power_loss().copy_by_snapshot();
    assert_eq!(replica.database.get_log_identity().unwrap().id, LogId(5));
}

#[test]
fn lsns_are_skipped_only_before_the_first_record_of_the_open_epoch() {
    let mut replica = Replica::new();
    let writer = replica.make_append([]).writer;
    let skip_lsns = |replica: &mut Replica, lsn| {
        let last_lsn = Lsn(lsn);
        replica.apply_command(Command::SkipLsns { writer, last_lsn })
    };
    assert!(skip_lsns(&mut replica, u64::MAX).is_err());
    assert_eq!(skip_lsns(&mut replica, 1000), Ok(Reply::Done));
    replica.create_relation(1, &[1]);
    // A delayed duplicate changes nothing.
    assert_eq!(skip_lsns(&mut replica, 1000), Ok(Reply::Done));
    assert!(skip_lsns(&mut replica, 2000).is_err());
    replica.attach_writer();
    assert!(skip_lsns(&mut replica, 2000).is_err());
    assert_eq!(replica.database.get_last_lsn(), Lsn(1002));
}

#[test]
fn long_listing_continues_at_its_cursor_without_a_gap_or_a_duplicate() {
    let mut replica = Replica::new();
    let mut expected = Vec::new();
    for number in 0..3 {
        let relation = replica.create_relation(number, &[1]);
        for first_block in (1..25_000).step_by(500) {
            let lsn = replica.append_records([make_write(relation, first_block, &[0; 500])]);
            expected.extend(
                (first_block..)
                    .take(500)
                    .map(|block| (relation, block, lsn)),
            );
        }
    }
    let at = ReadPoint::ProvisionalAt(replica.database.get_last_lsn());
    let view = replica.database.get_view(at, Duration::ZERO).unwrap();
    let (mut changes, mut cursor) = view.list_changes(Lsn(0), None).unwrap();
    assert!(cursor.is_some());
    while cursor.is_some() {
        let more_changes;
        (more_changes, cursor) = view.list_changes(Lsn(0), cursor).unwrap();
        changes.extend(more_changes);
    }
    let writes = Vec::from_iter(changes.iter().filter_map(|change| match change.kind {
        ChangeKind::Write { block, .. } if block.0 > 0 => {
            Some((change.relation, block.0, change.lsn))
        }
        _ => None,
    }));
    assert_eq!(writes, expected);
    // Each relation also has a creation, a first block, and a size for each record.
    assert_eq!(changes.len(), expected.len() + 3 * (2 + 51));
}
