//! Staging space, name servers and log output that fail or fall behind.

use std::net::Ipv4Addr;
use std::os::unix::fs::MetadataExt;

use bytesize::ByteSize;

use super::*;

fn wait_for_thread<T>(thread: JoinHandle<T>) -> T {
    wait_until(|| {
        thread
            .is_finished()
            .then_some(())
            .ok_or("the thread is blocked")
    });
    thread.join().unwrap()
}

fn disable_fallocate(faults: &Faults) -> ArmedFault {
    let rule = Rule::always(Action::Error(Errno::OPNOTSUPP.raw_os_error()));
    (faults
        .controller
        .arm_point("manager.segment.allocate", rule))
    .unwrap()
}

#[test]
fn small_builds_under_load_leave_a_bounded_backlog_and_do_not_hurry_a_large_one() {
    let faults = Faults::acquire();
    let node = TestNode::start(|config| config.staging.segment_size = ByteSize::gib(1));
    let _congestion = (faults.controller)
        .arm_point("manager.delete.congested", Rule::always(Action::Trigger))
        .unwrap();
    node.stage_build(NUMBER, 100).finish(|_| Ok(())).unwrap();
    let large_file = node.list_staged_files().remove(0);
    for _ in 0..100 {
        node.stage_build(NUMBER, 1).finish(|_| Ok(())).unwrap();
    }
    // The last build's deletion is queued after `finish` has returned.
    wait_until(|| {
        let pending_count = node.manager.get_statistics().pending_deletions;
        match (pending_count, node.list_staged_files().len()) {
            (16, 16) => Ok(()),
            counts => Err(format!("pending deletions and files: {counts:?}")),
        }
    });
    let mut paths = node.list_staged_files();
    paths.retain(|path| *path != large_file);
    assert_eq!(paths.len(), 15);
    for path in paths {
        assert_eq!(path.metadata().unwrap().size(), convert_to_size(8).0);
    }
}

#[test]
fn granted_space_is_not_granted_again_if_the_file_system_reserves_nothing() {
    let faults = Faults::acquire();
    let _no_fallocate = disable_fallocate(&faults);
    let usage = rustix::fs::statvfs(std::env::temp_dir()).unwrap();
    let free_bytes = usage.f_bavail * usage.f_frsize;
    // The files are sparse. Large sizes tolerate other programs that use the same disk.
    let available_bytes = free_bytes.min(ByteSize::gib(32).0);
    let node = TestNode::start(|config| {
        config.staging.segment_size = ByteSize::gib(1);
        config.staging.quota = ByteSize::gib(64);
        config.staging.min_free_space = ByteSize(free_bytes - available_bytes);
    });
    let block_count = (available_bytes / 3 * 2 / PAGE_SIZE as u64) as u32;
    let [first, second] = [1, 2].map(|number| {
        (node
            .manager
            .create(RelationNumber(number), RelationKind::LocalOnly))
        .unwrap()
    });
    node.manager.zero_extend(first, MAIN, block_count).unwrap();
    assert_error!(
        node.manager.zero_extend(second, MAIN, block_count),
        Error::StagingFull { .. }
    );
    node.manager.drop_relation(first).unwrap();
    node.manager.zero_extend(second, MAIN, block_count).unwrap();
}

#[test]
fn sparse_segment_is_deleted_in_one_step() {
    let faults = Faults::acquire();
    let _no_fallocate = disable_fallocate(&faults);
    let steps = (faults.controller)
        .arm_point(
            "manager.delete.before_truncate",
            Rule::always(Action::Trigger),
        )
        .unwrap();
    let node = TestNode::start(|config| config.staging.segment_size = ByteSize::gib(1));
    let build = node.stage_build(NUMBER, 1);
    let relation = build.relation();
    build.finish(|_| Ok(())).unwrap();
    node.assert_cleaned_up(relation);
    assert_eq!(steps.count_hits(), 1);
}

#[test]
fn blocked_or_failing_name_lookup_delays_no_read_and_no_stop() {
    let faults = Faults::acquire();
    for action in [Action::Pause, Action::Error(Errno::AGAIN.raw_os_error())] {
        let cluster = TestCluster::start_with_config(1, |config| {
            config.listen_address = (Ipv4Addr::LOCALHOST, 0).into();
        });
        assert!(
            cluster.list_addresses()[0]
                .address
                .starts_with("localhost:")
        );
        let mut node = TestNode::start_with_cluster(cluster, |_| {});
        let build = node.stage_build(NUMBER, 3);
        let relation = build.relation();
        build.finish(|_| Ok(())).unwrap();

        let lookup = (faults.controller)
            .arm_point("transport.name.lookup", Rule::always(action))
            .unwrap();
        let read_in_new_process = || {
            let reader = node.attach();
            wait_for_thread(thread::spawn(move || {
                read_versions(&reader, relation, 0..3)
            }))
        };
        assert_eq!(read_in_new_process(), Ok(vec![1; 3]));
        // The service's next lookup must not discard the result of the last one.
        lookup.wait_for_hit(TIMEOUT).unwrap();
        assert_eq!(read_in_new_process(), Ok(vec![1; 3]));
        let service = node.service.take().unwrap();
        wait_for_thread(thread::spawn(|| service.shutdown())).unwrap();
    }
}

#[test]
fn page_cache_leaves_the_space_of_a_grant_that_is_not_allocated_yet() {
    let faults = Faults::acquire();
    let _no_fallocate = disable_fallocate(&faults);
    let usage = rustix::fs::statvfs(std::env::temp_dir()).unwrap();
    let free_bytes = usage.f_bavail * usage.f_frsize;
    let node = TestNode::start(|config| {
        config.page_cache.max_size = ByteSize(free_bytes);
        config.staging.quota = ByteSize(free_bytes);
        config.staging.segment_size = ByteSize::gib(1);
    });
    let relation = (node.manager.create(NUMBER, RelationKind::LocalOnly)).unwrap();
    let (extender, block_count) = (node.attach(), free_bytes / 4 * 3 / PAGE_SIZE as u64);
    let extension = faults.run_until("manager.extend.granted", move || {
        extender.zero_extend(relation, MAIN, block_count as u32)
    });
    // The margin tolerates other programs that use the same disk.
    wait_until(
        || match node.manager.get_statistics().page_cache_limit_bytes {
            limit_bytes if limit_bytes < free_bytes / 4 => Ok(()),
            limit_bytes => Err(limit_bytes),
        },
    );
    extension.run_to_end().unwrap();
}
