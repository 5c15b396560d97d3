//! The page cache outlasts a clean shutdown, and never yields an outdated page afterwards (L9).

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use tempfile::TempDir;

use crate::support::*;

const PAGE_COUNT: u32 = 20;

/// Returns a node that has two relations in its cache.
fn start_node(cluster: TestCluster) -> (TestNode, [RelationId; 2]) {
    let node = TestNode::start_with_cluster(cluster, |config| {
        config.page_cache.max_size = convert_to_size(256);
    });
    let relations = [NUMBER, RelationNumber(8)].map(|number| {
        let build = node.stage_build(number, PAGE_COUNT);
        build.finish(|_| Ok(())).unwrap().relation
    });
    (node, relations)
}

fn shut_down(node: &mut TestNode) {
    node.service.take().unwrap().shutdown().unwrap();
}

fn get_cache_directory(node: &TestNode) -> PathBuf {
    node.config.get_page_cache_directories().remove(0)
}

fn replace_directory(source: &Path, target: &Path) {
    fs::remove_dir_all(target).unwrap();
    let status = Command::new("cp").arg("-a").args([source, target]).status();
    assert!(status.unwrap().success());
}

fn copy_directory(source: &Path) -> TempDir {
    let copy = TempDir::new().unwrap();
    replace_directory(source, copy.path());
    copy
}

/// Checks that all pages of `relation` have `version`, and returns how many came from the store.
#[track_caller]
fn count_store_reads(node: &TestNode, relation: RelationId, version: u32) -> u32 {
    let reader = node.attach();
    let initial_count = reader.get_remote_read_count();
    for block in 0..PAGE_COUNT {
        assert_eq!(
            read_versions(&reader, relation, block..block + 1),
            Ok(vec![version])
        );
    }
    (reader.get_remote_read_count() - initial_count) as u32
}

/// Writes `version` to all pages of `relation`, from another data directory.
fn run_other_writer(node: &TestNode, relation: RelationId, version: u32) {
    let (directory, mut config) = (TempDir::new().unwrap(), node.config.clone());
    config.data_directory = directory.path().into();
    save_writer_id(
        directory.path(),
        load_writer_id(&node.config.data_directory).unwrap(),
    )
    .unwrap();
    let (region, service) = start_service(&config).unwrap();
    let manager = StorageManager::attach(&region, &config).unwrap();
    write_pages(&manager, relation, 0..PAGE_COUNT, version).unwrap();
    service.shutdown().unwrap();
}

#[test]
fn clean_restarts_keep_the_pages_and_their_protection_also_if_the_store_restarts() {
    let (mut node, [first, second]) = start_node(TestCluster::start(3));
    for version in 2..5 {
        write_pages(&node.manager, first, 0..PAGE_COUNT, version).unwrap();
        let cached_blocks = node.manager.list_cached_blocks(second).unwrap();
        shut_down(&mut node);
        if version == 3 {
            (0..3).for_each(|index| node.cluster.stop_node(index));
            (0..3).for_each(|index| node.cluster.start_node(index));
        }
        node.restart();
        assert_eq!(node.manager.list_cached_blocks(second), Ok(cached_blocks));
        assert_eq!(count_store_reads(&node, first, version), 0);
        assert_eq!(count_store_reads(&node, second, 1), 0);
        let cache_bytes = node.manager.get_statistics().page_cache_bytes;
        assert_eq!(cache_bytes, convert_to_size(2 * u64::from(PAGE_COUNT)).0);
    }
    // This one does not shut down cleanly.
    node.restart();
    assert_eq!(count_store_reads(&node, second, 1), PAGE_COUNT);
}

#[test]
fn only_the_relations_that_another_writer_has_changed_are_discarded() {
    let (mut node, [changed, unchanged]) = start_node(TestCluster::start(3));
    shut_down(&mut node);
    run_other_writer(&node, changed, 2);
    node.restart();
    assert_eq!(count_store_reads(&node, changed, 2), PAGE_COUNT);
    assert_eq!(count_store_reads(&node, unchanged, 1), 0);
}

#[test]
fn changes_that_the_store_no_longer_lists_discard_the_cache() {
    let (mut node, [changed, unchanged]) =
        start_node(TestCluster::start_with_config(3, |config| {
            config.database.retention = Duration::from_millis(100);
        }));
    let saved_lsn = node.manager.flush_log().unwrap();
    shut_down(&mut node);
    run_other_writer(&node, changed, 2);
    let mut client = pagestage_client::StoreClient::new(&node.config.store).unwrap();
    wait_until(|| {
        let error = client
            .list_changes(node.config.database, saved_lsn, saved_lsn)
            .err();
        error.ok_or("the LSN is retained")
    });
    node.restart();
    assert_eq!(count_store_reads(&node, changed, 2), PAGE_COUNT);
    assert_eq!(count_store_reads(&node, unchanged, 1), PAGE_COUNT);
}

#[test]
fn older_copy_of_the_directory_yields_no_old_page() {
    for is_clean in [true, false] {
        let (mut node, [rewritten, truncated]) = start_node(TestCluster::start(3));
        shut_down(&mut node);
        let copy = copy_directory(&get_cache_directory(&node));
        node.restart();
        write_pages(&node.manager, rewritten, 0..PAGE_COUNT, 2).unwrap();
        node.manager.truncate(truncated, MAIN, 0).unwrap();
        node.manager
            .zero_extend(truncated, MAIN, PAGE_COUNT)
            .unwrap();
        node.manager.flush_log().unwrap();
        match is_clean {
            true => shut_down(&mut node),
            false => node.service = None,
        }
        replace_directory(copy.path(), &get_cache_directory(&node));
        node.restart();
        assert_eq!(count_store_reads(&node, rewritten, 2), PAGE_COUNT);
        assert_eq!(count_store_reads(&node, truncated, 0), PAGE_COUNT);
    }
}

#[test]
fn store_that_has_lost_the_saved_state_discards_the_cache() {
    let (mut node, [relation, other]) = start_node(TestCluster::start(3));
    let directories =
        [0, 1, 2].map(|index| node.cluster.get_config_mut(index).data_directory.clone());
    shut_down(&mut node);
    (0..3).for_each(|index| node.cluster.stop_node(index));
    let copies = directories
        .each_ref()
        .map(|directory| copy_directory(directory));
    (0..3).for_each(|index| node.cluster.start_node(index));
    node.restart();
    write_pages(&node.manager, relation, 0..PAGE_COUNT, 2).unwrap();
    shut_down(&mut node);

    (0..3).for_each(|index| node.cluster.stop_node(index));
    for (copy, directory) in copies.iter().zip(&directories) {
        replace_directory(copy.path(), directory);
    }
    (0..3).for_each(|index| node.cluster.start_node(index));
    // The log has as many records again as at the shutdown.
    run_other_writer(&node, other, 3);
    node.restart();
    assert_eq!(count_store_reads(&node, relation, 1), PAGE_COUNT);
}

#[test]
fn cache_of_another_store_is_discarded() {
    let [(mut source, _), (mut target, [relation, _])] = [2, 3].map(|version| {
        let (mut node, relations) = start_node(TestCluster::start(3));
        write_pages(&node.manager, relations[0], 0..PAGE_COUNT, version).unwrap();
        shut_down(&mut node);
        (node, relations)
    });
    replace_directory(&get_cache_directory(&source), &get_cache_directory(&target));
    target.restart();
    assert_eq!(count_store_reads(&target, relation, 3), PAGE_COUNT);
    source.restart();
    assert_eq!(count_store_reads(&source, relation, 2), 0);
}

/// A power loss can leave any older or partial contents in each file.
#[test]
fn damaged_files_and_changed_settings_are_misses() {
    fn edit_index(node: &TestNode, edit: impl FnOnce(&mut Vec<u8>)) {
        let path = get_cache_directory(node).join(CACHE_INDEX_FILE_NAME);
        let mut bytes = fs::read(&path).unwrap();
        edit(&mut bytes);
        fs::write(path, bytes).unwrap();
    }
    fn edit_segments(node: &TestNode, edit: impl Fn(&Path) -> std::io::Result<()>) {
        let paths = node.list_cache_files().into_iter();
        (paths.filter(|path| path.extension().is_some())).for_each(|path| edit(&path).unwrap());
    }
    let changes: [fn(&mut TestNode); 7] = [
        |node| edit_index(node, Vec::clear),
        |node| edit_index(node, |bytes| bytes.truncate(bytes.len() / 2)),
        |node| edit_index(node, |bytes| *bytes.iter_mut().nth_back(3).unwrap() ^= 1),
        |node| edit_segments(node, |path| fs::remove_file(path)),
        |node| {
            let old_pages = [0, 1, 2, 3].map(|block| create_page(block, 1));
            edit_segments(node, |path| fs::write(path, old_pages.as_flattened()))
        },
        |node| node.config.staging.segment_size = convert_to_size(8),
        |node| node.config.page_cache.max_size = convert_to_size(128),
    ];
    let (mut node, [relation, _]) = start_node(TestCluster::start(3));
    for (version, change) in (2..).zip(changes) {
        write_pages(&node.manager, relation, 0..PAGE_COUNT, version).unwrap();
        shut_down(&mut node);
        change(&mut node);
        node.restart();
        assert_eq!(count_store_reads(&node, relation, version), PAGE_COUNT);
    }
}

#[test]
fn writes_that_race_the_shutdown_leave_no_page_that_the_store_lacks() {
    let (mut node, [relation, unchanged]) = start_node(TestCluster::start(3));
    for round in 1..=10 {
        let (writer, has_written) = (node.attach(), AtomicBool::new(false));
        std::thread::scope(|scope| {
            scope.spawn(|| {
                for version in round << 24.. {
                    let block = version % PAGE_COUNT;
                    if write_pages(&writer, relation, block..block + 1, version).is_err() {
                        return;
                    }
                    has_written.store(true, SeqCst);
                }
            });
            wait_until(|| has_written.load(SeqCst).then_some(()).ok_or("no write"));
            // On a loaded machine the flush can time out, and the cache is then not saved.
            let _ = node.service.take().unwrap().shutdown();
        });
        node.restart();
        let versions = read_versions(&node.manager, relation, 0..PAGE_COUNT).unwrap();
        assert_eq!(Some(versions), node.read_published(NUMBER, MAIN));
        count_store_reads(&node, unchanged, 1);
    }
}

#[test]
fn configured_staging_directories_leave_no_file_in_the_default_cache_directory() {
    let (mut node, [relation, _]) = start_node(TestCluster::start(3));
    let (default_directory, staging) = (get_cache_directory(&node), TempDir::new().unwrap());
    shut_down(&mut node);
    // This path is another name of the default directory, so the files are still in use.
    let link = staging.path().join("link");
    std::os::unix::fs::symlink(&node.config.data_directory, &link).unwrap();
    node.config.staging.directories = vec![link];
    node.restart();
    assert_eq!(count_store_reads(&node, relation, 1), 0);

    shut_down(&mut node);
    node.config.staging.directories = vec![staging.path().join("other")];
    node.restart();
    let entries = Vec::from_iter(fs::read_dir(default_directory).unwrap());
    assert!(entries.is_empty(), "{entries:?}");
    assert_eq!(count_store_reads(&node, relation, 1), PAGE_COUNT);
}
