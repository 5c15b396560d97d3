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
