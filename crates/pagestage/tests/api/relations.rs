//! Permanent and local-only relations.

use std::collections::HashMap;

use rand::prelude::*;

use crate::assert_error;
use crate::support::*;

#[test]
fn random_operations_through_a_tiny_cache_and_log_match_a_model() {
    let node = TestNode::start_cached(64, |config| {
        (config.limits.cache_entries, config.limits.max_builds) = (8, 2);
        (config.limits.max_relations, config.limits.max_open_segments) = (40, 2);
        config.limits.page_lsn_buckets = 16;
        config.log.foreground_capacity = convert_to_size(8);
    });
    let (manager, mut random) = (&node.manager, StdRng::seed_from_u64(1));
    let mut model: HashMap<RelationNumber, (RelationId, Vec<u32>)> = HashMap::new();
    for version in 1..3000 {
        let number = RelationNumber(random.random_range(0..40));
        let found = manager
            .lookup_relation(number)
            .unwrap()
            .map(|descriptor| descriptor.relation);
        assert_eq!(found, model.get(&number).map(|(relation, _)| *relation));
        let Some((relation, versions)) = model.get_mut(&number) else {
            let kind = *[RelationKind::Permanent, RelationKind::LocalOnly]
                .choose(&mut random)
                .unwrap();
            model.insert(number, (manager.create(number, kind).unwrap(), Vec::new()));
            continue;
        };
        let (relation, block_count) = (*relation, versions.len() as u32);
        assert_eq!(manager.get_block_count(relation, MAIN), Ok(block_count));
        let start = random.random_range(0..=block_count);
        let end = random.random_range(start..=block_count);
        match random.random_range(0..20) {
            0 => {
                manager.drop_relation(relation).unwrap();
                model.remove(&number);
            }
            1..=2 => {
                manager.truncate(relation, MAIN, start).unwrap();
                versions.truncate(start as usize);
            }
            3..=7 => {
                assert_eq!(
                    manager.allocate_blocks(relation, MAIN, 5),
                    Ok(BlockNumber(block_count))
                );
                versions.extend([0; 5]);
            }
            8..=13 => {
                let version = if version % 7 == 0 { 0 } else { version };
                write_pages(manager, relation, start..end, version).unwrap();
                versions[start as usize..end as usize].fill(version);
            }
            _ => {
                manager
                    .prefetch(relation, MAIN, BlockNumber(start), end - start)
                    .unwrap();
                assert_eq!(
                    read_versions(manager, relation, 0..block_count).as_ref(),
                    Ok(&*versions)
                );
            }
        }
    }
    assert!(manager.get_statistics().cache_misses > 1000);
}

#[test]
fn prefetched_page_is_not_returned_after_a_newer_write() {
    let node = TestNode::start(|_| {});
    let relation = node
        .stage_build(NUMBER, 2)
        .finish(|_| Ok(()))
        .unwrap()
        .relation;
    node.manager
        .prefetch(relation, MAIN, BlockNumber(0), 1)
        .unwrap();
    assert_eq!(read_versions(&node.manager, relation, 1..2), Ok(vec![1]));
    write_pages(&node.attach(), relation, 0..1, 2).unwrap();
    assert_eq!(read_versions(&node.manager, relation, 0..1), Ok(vec![2]));
}

#[test]
fn reads_within_a_prefetched_range_see_later_writes_and_truncations() {
    let node = TestNode::start(|_| {});
    let (manager, writer) = (&node.manager, node.attach());
    let relation = manager.create(NUMBER, RelationKind::Permanent).unwrap();
    let prefetch_blocks = |block_count| {
        manager.flush_log().unwrap();
        manager
            .prefetch(relation, MAIN, BlockNumber(0), block_count)
            .unwrap();
    };
    manager.zero_extend(relation, MAIN, 8).unwrap();
    for block in 0..8 {
        write_pages(manager, relation, block..block + 1, block + 1).unwrap();
    }
    prefetch_blocks(6);
    assert_eq!(read_versions(manager, relation, 1..3), Ok(vec![2, 3]));
    assert_eq!(read_versions(manager, relation, 5..7), Ok(vec![6, 7]));
    write_pages(&writer, relation, 4..5, 9).unwrap();
    assert_eq!(read_versions(manager, relation, 3..5), Ok(vec![4, 9]));

    prefetch_blocks(8);
    writer.truncate(relation, MAIN, 2).unwrap();
    writer.zero_extend(relation, MAIN, 3).unwrap();
    assert_eq!(read_versions(manager, relation, 1..3), Ok(vec![2, 0]));
}

#[test]
fn bad_arguments_are_refused_and_change_nothing() {
    let node = TestNode::start(|config| config.limits.max_relations = 1);
    let manager = &node.manager;
    for kind in [RelationKind::Permanent, RelationKind::LocalOnly] {
        let relation = manager.create(NUMBER, kind).unwrap();
        manager
            .extend(relation, MAIN, BlockNumber(1), &[&create_page(1, 1)])
            .unwrap();

        assert_eq!(
            manager.create(NUMBER, kind),
            Err(Error::RelationExists(relation))
        );
        assert_error!(
            manager.create(RelationNumber(8), kind),
            Error::CatalogFull { max_relations: 1 }
        );
        assert_error!(
            write_pages(manager, relation, 1..3, 2),
            Error::BlockOutOfRange {
                block: BlockNumber(2),
                ..
            }
        );
        assert_error!(
            read_versions(manager, relation, 5..6),
            Error::BlockOutOfRange { block_count: 2, .. }
        );
        assert_error!(
            manager.zero_extend(relation, Fork(4), 1),
            Error::InvalidFork(Fork(4))
        );
        assert_error!(
            manager.allocate_blocks(relation, MAIN, u32::MAX),
            Error::ForkTooLarge { .. }
        );
        let unknown = RelationId {
            generation: Generation(u64::MAX),
            ..relation
        };
        assert_eq!(
            write_pages(manager, unknown, 0..1, 2),
            Err(Error::RelationNotFound(unknown))
        );
        assert_eq!(read_versions(manager, relation, 0..2), Ok(vec![0, 1]));

        manager.drop_relation(relation).unwrap();
        assert_eq!(
            manager.drop_relation(relation),
            Err(Error::RelationNotFound(relation))
        );
        assert_eq!(
            read_versions(manager, relation, 0..1),
            Err(Error::RelationNotFound(relation))
        );
        assert_eq!(write_pages(manager, relation, 0..1, 2), Ok(()));
        node.assert_cleaned_up(relation);
    }
    assert_eq!(manager.get_statistics().discarded_page_writes, 2);
}

#[test]
fn provisional_relation_survives_a_restart_and_is_hidden_until_exposed() {
    let mut node = TestNode::start(|_| {});
    let options = BuildOptions {
        visibility: Visibility::Provisional,
        ..Default::default()
    };
    let build = node.manager.begin_build(NUMBER, options).unwrap();
    let relations = [
        build.relation(),
        node.manager
            .create(RelationNumber(8), RelationKind::Provisional)
            .unwrap(),
    ];
    for relation in relations {
        node.manager
            .extend(relation, MAIN, BlockNumber(0), &[&create_page(0, 1)])
            .unwrap();
    }
    build.finish(|_| Ok(())).unwrap();
    node.restart();
    for relation in relations {
        assert_eq!(node.read_published(relation.number, MAIN), None);
        assert_eq!(read_versions(&node.manager, relation, 0..1), Ok(vec![1]));
        node.manager.expose(relation).unwrap();
        node.manager.flush_log().unwrap();
        assert_eq!(node.read_published(relation.number, MAIN), Some(vec![1]));
    }
}

#[test]
fn write_of_a_permanent_page_closes_the_handles_of_ended_builds() {
    let node = TestNode::start(|_| {});
    let staging_directory = node.config.get_staging_directories()[0]
        .canonicalize()
        .unwrap();
    let count_open_segments = || {
        (std::fs::read_dir("/proc/self/fd").unwrap())
            .filter_map(|entry| entry.ok()?.path().read_link().ok())
            .filter(|path| path.parent() == Some(&staging_directory))
            .count()
    };
    let evictor = node.attach();
    let table = evictor
        .create(RelationNumber(1), RelationKind::Permanent)
        .unwrap();
    evictor.zero_extend(table, MAIN, 1).unwrap();
    for should_commit in [true, false] {
        let build = node.stage_build(NUMBER, 12);
        let relation = build.relation();
        write_pages(&evictor, relation, 0..12, 2).unwrap();
        assert!(count_open_segments() >= 6);
        if should_commit {
            build.finish(|_| Ok(())).unwrap();
        } else {
            build.abort().unwrap();
        }
        assert!(evictor.wait_for_cleanup(relation, TIMEOUT).unwrap());
        for manager in [&node.manager, &evictor] {
            write_pages(manager, table, 0..1, 1).unwrap();
        }
        // The service's threads close their own handles asynchronously.
        wait_until(|| match count_open_segments() {
            0 => Ok(()),
            open_count => Err(open_count),
        });
    }
}
