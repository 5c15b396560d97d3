//! Fills, writes and adoptions of the page cache that race or fail.

use super::*;

/// The points of a fill, after it has read the store.
const FILL_POINTS: [&str; 4] = [
    "manager.page_cache.fill_fetched",
    "manager.page_cache.ticket_stored",
    "manager.page_cache.fill_checked",
    "manager.page_cache.file_written",
];

/// Returns a relation with two pages of version 1 that the cache does not hold.
fn create_uncached_table(node: &TestNode, faults: &Faults) -> RelationId {
    let _no_adoption = faults.arm_once(
        "manager.page_cache.adopt",
        Action::Error(Errno::XDEV.raw_os_error()),
    );
    let report = node.stage_build(NUMBER, 2).finish(|_| Ok(())).unwrap();
    node.assert_cleaned_up(report.relation);
    report.relation
}

#[test]
fn paused_fill_delays_nothing_and_overwrites_no_write_truncation_or_drop() {
    let faults = Faults::acquire();
    let node = TestNode::start_cached(64, |_| {});
    let manager = &node.manager;
    for point in FILL_POINTS {
        let start_fill = || {
            let (relation, reader) = (create_uncached_table(&node, &faults), node.attach());
            let read = move || read_versions(&reader, relation, 0..2);
            (relation, faults.run_until(point, read))
        };
        let (relation, fill) = start_fill();
        write_pages(manager, relation, 1..2, 2).unwrap();
        assert_eq!(fill.run_to_end(), Ok(vec![1, 1]));
        assert_eq!(
            read_versions(manager, relation, 0..2),
            Ok(vec![1, 2]),
            "{point}"
        );

        let (relation, fill) = start_fill();
        manager.truncate(relation, MAIN, 1).unwrap();
        manager.zero_extend(relation, MAIN, 2).unwrap();
        assert_eq!(fill.run_to_end(), Ok(vec![1, 1]));
        assert_eq!(
            read_versions(manager, relation, 0..2),
            Ok(vec![1, 0]),
            "{point}"
        );

        let (relation, fill) = start_fill();
        manager.drop_relation(relation).unwrap();
        assert_eq!(fill.run_to_end(), Ok(vec![1, 1]));
        assert_error!(
            read_versions(manager, relation, 0..2),
            Error::RelationNotFound(_)
        );
    }
}

#[test]
fn write_or_truncation_between_the_commit_and_the_adoption_prevails() {
    let faults = Faults::acquire();
    let node = TestNode::start_cached(64, |_| {});
    for point in ["manager.finish.durable", "manager.page_cache.file_adopted"] {
        for is_truncated in [false, true] {
            let (build, writer) = (node.stage_build(NUMBER, 7), node.attach());
            let relation = build.relation();
            let finisher = faults.run_until(point, || build.finish(|_| Ok(())));
            let mut expected = [1, 2, 1, 1, 1, 1, 1];
            write_pages(&writer, relation, 1..2, 2).unwrap();
            if is_truncated {
                writer.truncate(relation, MAIN, 3).unwrap();
                writer.zero_extend(relation, MAIN, 7).unwrap();
                expected[3..].fill(0);
            }
            finisher.run_to_end().unwrap();
            for block in 0..7 {
                let versions = read_versions(&writer, relation, block..block + 1);
                assert_eq!(versions, Ok(vec![expected[block as usize]]), "{point}");
            }
            node.assert_cleaned_up(relation);
        }
    }
}

#[test]
fn drop_during_the_adoption_leaves_no_file() {
    let faults = Faults::acquire();
    let node = TestNode::start_cached(64, |_| {});
    let build = node.stage_build(NUMBER, 20);
    let (relation, other) = (build.relation(), node.attach());
    let finisher = faults.run_until("manager.page_cache.file_adopted", || {
        build.finish(|_| Ok(()))
    });
    other.drop_relation(relation).unwrap();
    // This reuses the catalog entry.
    other.create(NUMBER, RelationKind::Permanent).unwrap();
    finisher.run_to_end().unwrap();
    node.assert_cleaned_up(relation);
    wait_until(|| {
        let usage = (
            node.list_cache_files().len(),
            other.get_statistics().page_cache_bytes,
        );
        (usage == (0, 0)).then_some(()).ok_or(usage)
    });
}

#[test]
fn full_or_failing_cache_disk_fails_no_write_and_no_read() {
    let faults = Faults::acquire();
    let node = TestNode::start_cached(64, |_| {});
    for (point, errno) in [
        ("manager.page_cache.open", Errno::MFILE),
        ("manager.page_cache.write", Errno::NOSPC),
        ("manager.page_cache.read", Errno::IO),
    ] {
        let relation = (node.stage_build(NUMBER, 2).finish(|_| Ok(())))
            .unwrap()
            .relation;
        let (manager, rule) = (
            node.attach(),
            Rule::always(Action::Error(errno.raw_os_error())),
        );
        let failure = faults.controller.arm_point(point, rule).unwrap();
        write_pages(&manager, relation, 0..1, 2).unwrap();
        assert_eq!(read_versions(&manager, relation, 0..2), Ok(vec![2, 1]));
        assert!(failure.count_hits() > 0, "{point}");
        drop(failure);
        assert_eq!(read_versions(&manager, relation, 0..2), Ok(vec![2, 1]));
    }
}

#[test]
fn stalled_cache_disk_blocks_no_write_and_no_read() {
    let faults = Faults::acquire();
    let node = TestNode::start_cached(64, |_| {});
    let (relation, manager) = (create_uncached_table(&node, &faults), node.attach());
    let stall = (faults.controller)
        .arm_point("manager.page_cache.write", Rule::always(Action::Pause))
        .unwrap();
    let user = thread::spawn(move || {
        for version in 2..40 {
            write_pages(&manager, relation, 0..1, version).unwrap();
            assert_eq!(
                read_versions(&manager, relation, 0..2),
                Ok(vec![version, 1])
            );
        }
    });
    stall.wait_for_hit(TIMEOUT).unwrap();
    wait_until(|| user.is_finished().then_some(()).ok_or("a call is blocked"));
    user.join().unwrap();

    // The late images of older versions are never served, and the cache works again.
    drop(stall);
    let initial_hit_count = node.manager.get_statistics().page_cache_hits;
    wait_until(|| {
        assert_eq!(read_versions(&node.manager, relation, 0..1), Ok(vec![39]));
        let hit_count = node.manager.get_statistics().page_cache_hits;
        (hit_count > initial_hit_count)
            .then_some(())
            .ok_or("no hit")
    });
}

#[test]
fn build_that_lacks_disk_space_waits_for_the_cache_to_free_it() {
    let faults = Faults::acquire();
    let node = TestNode::start_cached(256, |_| {});
    node.stage_build(NUMBER, 100).finish(|_| Ok(())).unwrap();
    let held_reclaimer = faults.arm_once("manager.page_cache.page_evicted", Action::Pause);
    let full_disk = (faults.controller)
        .arm_point("manager.staging.disk_full", Rule::always(Action::Trigger))
        .unwrap();
    held_reclaimer.wait_for_hit(TIMEOUT).unwrap();
    let begin_build = |page_count| {
        let options = BuildOptions {
            declared_bytes: convert_to_size(page_count).0,
            ..BuildOptions::default()
        };
        let manager = node.attach();
        move || manager.begin_build(RelationNumber(8), options).map(drop)
    };
    assert_error!(begin_build(101)(), Error::StagingFull { .. });

    let builder = faults.run_until("manager.page_cache.space_demanded", begin_build(60));
    drop(held_reclaimer);
    wait_until(|| match node.manager.get_statistics().page_cache_bytes {
        bytes if bytes <= convert_to_size(40).0 => Ok(()),
        bytes => Err(bytes),
    });
    drop(full_disk);
    builder.run_to_end().unwrap();
}
