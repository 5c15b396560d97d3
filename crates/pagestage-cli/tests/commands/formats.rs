//! Disk formats: the data directories of earlier releases open, and unknown versions are refused.
//!
//! Each archive in `tests/fixtures` holds the node directories of a cluster that was killed.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use pagestage::{
    BlockNumber, Build, BuildOptions, Fork, PAGE_SIZE, Page, PublishMode, RelationId, RelationKind,
    RelationNumber, StorageManager,
};
use pagestage_cluster::Node;
use toml::toml;

use crate::harness::{TestCluster, list_paths, wait_until};

// The existing fixtures depend on these constants and on `compute_pages`.
const CLUSTER_ID: i64 = 1;
const PAGE_COUNT: usize = 16;
/// Logged pages that the checkpoint covers.
const CHECKPOINTED_TABLE: u64 = 1;
/// Logged pages whose version 2 is only in the Raft log.
const OVERWRITTEN_TABLE: u64 = 2;
const FENCED_INDEX: u64 = 3;
/// Extents whose manifest is in the checkpoint. Its rebuild is still running at the kill.
const STREAMED_INDEX: u64 = 4;
/// Extents whose version 2 is committed only in the Raft log.
const REPLACED_INDEX: u64 = 5;

/// Returns the contents of a relation. It uses no library generator, whose output could change.
fn compute_pages(number: u64, version: u32) -> Vec<u8> {
    let compute_page = |block| {
        let label = format!("relation {number} version {version} block {block};");
        label.into_bytes().into_iter().cycle().take(PAGE_SIZE)
    };
    (0..PAGE_COUNT).flat_map(compute_page).collect()
}

fn get_fixture_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures")
}

/// Creates a stopped cluster with [`CLUSTER_ID`] and new addresses.
fn create_cluster() -> TestCluster {
    // The only checkpoint follows the third relation of logged pages.
    let checkpoint_bytes = (3 * PAGE_COUNT * PAGE_SIZE) as i64;
    let cluster = TestCluster::create_with(|options| {
        options.store_overrides = toml! {
            cluster_id = CLUSTER_ID
            replication.disk_reserve = "4KiB"
            database.checkpoint_size = checkpoint_bytes
            database.checkpoint_interval = "1h"
        };
        options.compute_overrides = toml! {
            store.cluster_id = CLUSTER_ID
            publish.min_upload_size = 0
            staging.segment_size = "64KiB"
        };
    });
    let mut client_config: toml::Table =
        toml::from_slice(&cluster.read_file("client.toml")).unwrap();
    client_config["cluster_id"] = CLUSTER_ID.into();
    cluster.write_file("client.toml", client_config.to_string());
    cluster
}

fn write_pages(storage: &StorageManager, relation: RelationId, version: u32) {
    let contents = compute_pages(relation.number.0, version);
    let pages: Vec<&Page> = contents.as_chunks().0.iter().collect();
    storage
        .extend(relation, Fork::MAIN, BlockNumber(0), &pages)
        .unwrap();
}

fn stage_build(storage: &StorageManager, number: u64, version: u32, mode: PublishMode) -> Build {
    let options = BuildOptions {
        replace: true,
        publish_mode: Some(mode),
        ..BuildOptions::default()
    };
    let build = storage
        .begin_build(RelationNumber(number), options)
        .unwrap();
    write_pages(storage, build.relation(), version);
    build
}

/// Writes every relation with this release, and kills the nodes.
fn create_killed_cluster() -> TestCluster {
    let cluster = create_cluster();
    cluster.up().unwrap();
    let node = pagestage_compute::attach(cluster.get_node_directory(Node::Compute(0))).unwrap();
    let storage = node.storage();
    let publish_index = |number, version, mode| {
        stage_build(storage, number, version, mode)
            .finish(|_| Ok(()))
            .unwrap();
    };
    let create_table = |number| {
        let table = storage
            .create(RelationNumber(number), RelationKind::Permanent)
            .unwrap();
        write_pages(storage, table, 1);
        table
    };
    publish_index(STREAMED_INDEX, 1, PublishMode::Streamed);
    publish_index(REPLACED_INDEX, 1, PublishMode::Streamed);
    publish_index(FENCED_INDEX, 1, PublishMode::Fenced);
    create_table(CHECKPOINTED_TABLE);
    let overwritten_table = create_table(OVERWRITTEN_TABLE);
    storage.flush_log().unwrap();
    for node in cluster.list_store_nodes() {
        let path = cluster.get_path(&format!("{node}/data/databases/0/checkpoint"));
        wait_until("the checkpoint exists", || path.exists());
    }

    let _running_build = stage_build(storage, STREAMED_INDEX, 2, PublishMode::Streamed);
    write_pages(storage, overwritten_table, 2);
    publish_index(REPLACED_INDEX, 2, PublishMode::Streamed);
    cluster.kill_all_nodes().unwrap();
    cluster
}

/// Returns the node directories as a `.tar.zst` archive.
fn archive_nodes(cluster: &TestCluster) -> Vec<u8> {
    let mut archive = tar::Builder::new(Vec::new());
    archive.mode(tar::HeaderMode::Deterministic);
    for node in cluster.list_nodes() {
        let directory = cluster.get_node_directory(node);
        fs::remove_file(directory.join("pid")).ok();
        archive.append_dir_all(node.to_string(), directory).unwrap();
    }
    zstd::encode_all(archive.into_inner().unwrap().as_slice(), 0).unwrap()
}

fn verify_archive(archive: &[u8]) {
    let cluster = create_cluster();
    tar::Archive::new(zstd::Decoder::new(archive).unwrap())
        .unpack(cluster.get_directory())
        .unwrap();
    assert!(!list_paths(&cluster.get_staging_directory(0)).is_empty());
    cluster.up().unwrap_or_else(|error| panic!("{error}"));
    for (number, version) in [
        (CHECKPOINTED_TABLE, 1),
        (OVERWRITTEN_TABLE, 2),
        (FENCED_INDEX, 1),
        (STREAMED_INDEX, 1),
        (REPLACED_INDEX, 2),
    ] {
        cluster.assert_contents(number, &compute_pages(number, version));
    }
    cluster.wait_for_empty_staging();
    // A release that cannot apply compressed images must refuse the directory from now on.
    for node in cluster.list_store_nodes() {
        let identity = cluster.read_file(&format!("{node}/data/identity"));
        assert!(u32::from_le_bytes(*identity.first_chunk().unwrap()) >= 2);
    }
    // A node renames data that it cannot decode, and may then rebuild it from the Raft log.
    for path in list_paths(cluster.get_directory()) {
        assert!(!path.to_string_lossy().contains(".corrupt-"), "{path:?}");
    }
    let new_pages = compute_pages(STREAMED_INDEX, 3);
    cluster.import_pages(STREAMED_INDEX, &new_pages);
    cluster.assert_contents(STREAMED_INDEX, &new_pages);

    // Compressed images join the archive's raw ones in one relation.
    let mut expected = compute_pages(CHECKPOINTED_TABLE, 1);
    expected[..PAGE_SIZE].copy_from_slice(&new_pages[..PAGE_SIZE]);
    {
        let node = pagestage_compute::attach(cluster.get_node_directory(Node::Compute(0))).unwrap();
        let storage = node.storage();
        let descriptor = storage.lookup_relation(RelationNumber(CHECKPOINTED_TABLE));
        let table = descriptor.unwrap().unwrap().relation;
        let page = expected.first_chunk().unwrap();
        (storage.write(table, Fork::MAIN, BlockNumber(0), &[page])).unwrap();
        storage.flush_log().unwrap();
    }
    cluster.kill_all_nodes().unwrap();
    cluster.up().unwrap();
    cluster.assert_contents(CHECKPOINTED_TABLE, &expected);
}

#[test]
fn every_fixture_opens_with_all_its_pages() {
    let paths = list_paths(&get_fixture_directory());
    assert!(!paths.is_empty());
    for path in paths {
        println!("verifying {}", path.display());
        verify_archive(&fs::read(path).unwrap());
    }
}

#[test]
#[ignore = "writes this release's fixture to the source tree"]
fn add_fixture() {
    let path = get_fixture_directory().join(concat!(env!("CARGO_PKG_VERSION"), ".tar.zst"));
    assert!(!path.exists(), "{path:?} exists; raise the package version");
    let archive = archive_nodes(&create_killed_cluster());
    verify_archive(&archive);
    fs::write(path, archive).unwrap();
}

const UNKNOWN_VERSION: u32 = 99;

fn set_leading_version(contents: &mut [u8]) {
    contents[..4].copy_from_slice(&UNKNOWN_VERSION.to_le_bytes());
}

/// The header is an 8-byte magic number, the version, and the CRC-32C of both.
fn set_database_version(contents: &mut [u8]) {
    set_leading_version(&mut contents[8..]);
    let checksum = crc32c::crc32c(&contents[..12]);
    contents[12..16].copy_from_slice(&checksum.to_le_bytes());
}

/// The header starts with an 8-byte magic number, the version, and its complement.
fn set_extent_version(contents: &mut [u8]) {
    set_leading_version(&mut contents[8..]);
    contents[12..16].copy_from_slice(&(!UNKNOWN_VERSION).to_le_bytes());
}

fn read_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = list_paths(directory)
        .into_iter()
        .filter(|path| path.is_file());
    paths
        .map(|path| (path.clone(), fs::read(path).unwrap()))
        .collect()
}

#[test]
fn unknown_version_of_each_file_is_refused_with_its_directory_untouched() {
    let cluster = create_killed_cluster();
    let assert_refused = |node: Node, suffix: &str, set_version: fn(&mut [u8]), message: &str| {
        let (path, original) = (read_files(&cluster.get_node_directory(node)).into_iter())
            .find(|(path, _)| path.to_string_lossy().ends_with(suffix))
            .unwrap_or_else(|| panic!("no file name of {node} ends with {suffix:?}"));
        let (command, directory) = match node {
            Node::Store(_) => ("store", path.parent().unwrap().to_owned()),
            Node::Compute(index) => ("compute", cluster.get_staging_directory(index)),
        };
        let mut modified = original.clone();
        set_version(&mut modified);
        fs::write(&path, &modified).unwrap();
        let expected_files = read_files(&directory);
        cluster
            .spawn_command(&format!("{command} --config {node}.toml"))
            .wait_for_exit()
            .assert_error(1, suffix)
            .assert_error(1, message);
        assert!(
            fs::read(&path).unwrap() == modified && read_files(&directory) == expected_files,
            "the refusal of {path:?} modified a file"
        );
        fs::write(path, original).unwrap();
    };
    let store = Node::Store(0);
    // This is also the version of the metadata file and of the Raft log.
    assert_refused(store, "identity", set_leading_version, "version 99");
    assert_refused(store, "checkpoint", set_database_version, "version 99");
    assert_refused(store, ".images", set_database_version, "version 99");
    assert_refused(store, ".extents", set_extent_version, "version 99");
    let set_writer_version = |text: &mut [u8]| text["pagestage-writer-id ".len()] = b'9';
    assert_refused(
        Node::Compute(0),
        "writer-id",
        set_writer_version,
        "expected the line",
    );
}
