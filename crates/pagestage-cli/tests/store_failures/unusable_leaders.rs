//! Leaders that their followers hear, and that cannot serve a writer.

use pagestage_proto::{BlockNumber, Fork, PAGE_SIZE, PageImage};

use super::*;

#[test]
fn a_leader_whose_data_disk_stalls_or_refuses_writes_resigns_and_is_unready() {
    for action in [Action::Pause, Action::Error(Errno::NOSPC.raw_os_error())] {
        let mut store = Store::start(None);
        let fault = store.arm_point(LEADER, "database.images.write", Rule::always(action));
        let relation = RelationId {
            number: RelationNumber(1),
            generation: Generation::new(store.epoch, 1),
        };
        let fork = Fork::MAIN;
        let records = vec![
            Record::ExtendFork {
                relation,
                fork,
                block_count: 1,
            },
            Record::WritePages {
                relation,
                fork,
                first_block: BlockNumber(0),
                images: vec![PageImage::new(vec![1; PAGE_SIZE].into())],
            },
        ];
        store.appender.append_records(records, TIMEOUT).unwrap();
        fault.wait_for_hit(TIMEOUT).unwrap();
        wait_until(|| match store.cluster.check_readiness(LEADER) {
            Err(reason) if reason.contains("the disk is stalled") => Ok(()),
            readiness => Err(readiness),
        });
        drop(fault);
        store.wait_for_preferred_leader();
    }
}

#[test]
fn a_follower_takes_over_for_a_writer_that_cannot_reach_the_leader() {
    let mut store = Store::start(None);
    let point = get_partition_point(Direction::Send, None);
    let _partition = store.arm_point(LEADER, &point, Rule::always(Action::Trigger));
    let lsn = store.append_records();
    assert_eq!(store.client.get_latest_lsn(DATABASE).unwrap(), lsn);
    assert_ne!(store.appender.get_leader(), Some(StoreNodeId(0)));
}
