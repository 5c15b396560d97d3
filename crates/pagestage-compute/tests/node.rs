//! Tests of a compute node against a three-node store.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use bytesize::ByteSize;
use pagestage::*;
use pagestage_buffer::{PageId, Snapshot};
use pagestage_compute::{Attachment, ComputeConfig, ComputeError, ComputeNode, attach};
use pagestage_shmem::testing::{ProcessTest, wait_until_killed};
use pagestage_store::testing::{TestCluster, wait_until};
use tempfile::TempDir;

const NUMBER: RelationNumber = RelationNumber(7);
const PAGE_COUNT: u8 = 100;

struct Fixture {
    store: TestCluster,
    directory: TempDir,
}

impl Fixture {
    fn start() -> Self {
        Self {
            store: TestCluster::start(3),
            directory: tempfile::tempdir().unwrap(),
        }
    }

    /// The pool and the log are much smaller than a relation of `PAGE_COUNT` pages, and the path is
    /// longer than a Unix socket address can be.
    fn create_config(&self, database: u32) -> ComputeConfig {
        let node_directory = self
            .directory
            .path()
            .join(format!("compute {database:0200}"));
        let store = ClientConfig::new(self.store.cluster_id(), self.store.list_addresses());
        let mut config = ComputeConfig::new(DatabaseId(database), node_directory, store);
        config.buffer.size = ByteSize::kib(128);
        config.log.foreground_capacity = ByteSize::kib(64);
        config.log.bulk_capacity = ByteSize::kib(64);
        config.staging.min_free_space = ByteSize(0);
        config
    }
}

fn start_node(config: &ComputeConfig) -> (ComputeNode, Attachment) {
    (
        ComputeNode::start(config.clone()).unwrap(),
        attach(&config.node_directory).unwrap(),
    )
}

fn create_pages() -> Vec<Page> {
    (1..=PAGE_COUNT).map(|value| [value; PAGE_SIZE]).collect()
}

fn append_pages(attachment: &Attachment, relation: RelationId) {
    for page in create_pages() {
        attachment
            .pool()
            .append_page(relation, Fork::MAIN, &page)
            .unwrap();
    }
}

fn create_relation(attachment: &Attachment) -> RelationId {
    let relation = attachment
        .storage()
        .create(NUMBER, RelationKind::Permanent)
        .unwrap();
    append_pages(attachment, relation);
    relation
}

fn get_first_page_id(relation: RelationId) -> PageId {
    PageId::new(relation, Fork::MAIN, BlockNumber(0))
}

fn read_pages(attachment: &Attachment, relation: RelationId) -> Result<Vec<Page>> {
    let mut pages = vec![[0; PAGE_SIZE]; PAGE_COUNT.into()];
    attachment
        .pool()
        .read_pages(get_first_page_id(relation), &mut pages)
        .map(|()| pages)
}

#[test]
fn shutdown_makes_dirty_pages_durable() {
    let fixture = Fixture::start();
    let config = fixture.create_config(0);
    let (node, attachment) = start_node(&config);
    let relation = create_relation(&attachment);
    node.shutdown().unwrap();
    assert!(matches!(
        read_pages(&attachment, relation),
        Err(Error::NodeStopped { .. })
    ));
    assert!(matches!(
        attach(&config.node_directory),
        Err(ComputeError::NotRunning { .. })
    ));

    let (_node, attachment) = start_node(&config);
    assert!(read_pages(&attachment, relation).unwrap() == create_pages());
}

#[test]
fn sequential_scan_sees_writes_to_blocks_that_it_has_prefetched() {
    let fixture = Fixture::start();
    let config = fixture.create_config(0);
    let (_node, scanner) = start_node(&config);
    let writer = attach(&config.node_directory).unwrap();
    let relation = create_relation(&writer);
    let get_page_id = |index| PageId::new(relation, Fork::MAIN, BlockNumber(index as u32));
    let (mut expected, mut page) = (create_pages(), [0; PAGE_SIZE]);
    for index in 0..expected.len() {
        writer.pool().evict_pages(|_| true).unwrap();
        (scanner.pool().read_page(get_page_id(index), &mut page)).unwrap();
        assert!(page == expected[index], "block {index}");
        if let Some(next_page) = expected.get_mut(index + 1).filter(|_| index % 3 == 0) {
            next_page[0] = u8::MAX;
            (writer.pool().write_page(get_page_id(index + 1), next_page)).unwrap();
        }
    }
}

#[test]
fn build_through_the_pool_is_readable_from_another_node() {
    let fixture = Fixture::start();
    let [(_writer_node, writer), (_reader_node, reader)] = [0, 1].map(|database| {
        let mut config = fixture.create_config(database);
        config.publish.min_upload_size = ByteSize(0);
        start_node(&config)
    });
    for mode in [PublishMode::Fenced, PublishMode::Streamed] {
        let options = BuildOptions {
            replace: true,
            publish_mode: Some(mode),
            ..BuildOptions::default()
        };
        let build = writer.storage().begin_build(NUMBER, options).unwrap();
        append_pages(&writer, build.relation());
        let report = writer.pool().finish_build(build).unwrap();

        let snapshot = Snapshot {
            database: writer.database(),
            lsn: report.commit_lsn,
        };
        let mut pages = vec![[0; PAGE_SIZE]; PAGE_COUNT.into()];
        reader
            .pool()
            .read_remote_pages(snapshot, get_first_page_id(report.relation), &mut pages)
            .unwrap();
        assert!(pages == create_pages(), "{mode:?}");
    }
}

#[test]
fn cached_pages_do_not_outlive_truncation_drop_or_abort() {
    let fixture = Fixture::start();
    let (_node, attachment) = start_node(&fixture.create_config(0));
    let (pool, storage) = (attachment.pool(), attachment.storage());
    let relation = create_relation(&attachment);
    pool.truncate_fork(relation, Fork::MAIN, 95).unwrap();
    storage
        .zero_extend(relation, Fork::MAIN, PAGE_COUNT.into())
        .unwrap();
    let mut expected = create_pages();
    expected[95..].fill([0; PAGE_SIZE]);
    assert!(read_pages(&attachment, relation).unwrap() == expected);

    pool.drop_relation(relation).unwrap();
    assert_eq!(
        read_pages(&attachment, relation).err(),
        Some(Error::RelationNotFound(relation))
    );

    let build = storage
        .begin_build(NUMBER, BuildOptions::default())
        .unwrap();
    append_pages(&attachment, build.relation());
    pool.abort_build(build).unwrap();
    pool.evict_pages(|_| true).unwrap();
    assert_eq!(storage.get_statistics().discarded_page_writes, 0);
}

#[test]
fn attached_process_gets_a_typed_error_when_the_node_is_killed() {
    let test = ProcessTest::start(1, |_, config| {
        let _node = ComputeNode::start(serde_json::from_str(config).unwrap()).unwrap();
        wait_until_killed();
    });
    let fixture = Fixture::start();
    let config = fixture.create_config(0);
    let node_process = test.spawn_child(&serde_json::to_string(&config).unwrap());
    let attachment = wait_until(|| attach(&config.node_directory));
    let relation = create_relation(&attachment);
    attachment.pool().run_checkpoint().unwrap();

    let read_cached_page = || {
        attachment
            .pool()
            .read_page(get_first_page_id(relation), &mut [0; PAGE_SIZE])
    };
    read_cached_page().unwrap();
    node_process.kill();

    // The node's next life may overwrite the page, so not even a hit may succeed (P5).
    assert!(matches!(read_cached_page(), Err(Error::NodeStopped { .. })));
    let write_result = attachment
        .pool()
        .write_page(get_first_page_id(relation), &[0; PAGE_SIZE]);
    let checkpoint_result = write_result.and_then(|()| attachment.pool().run_checkpoint());
    assert!(
        matches!(checkpoint_result, Err(Error::NodeStopped { .. })),
        "{checkpoint_result:?}"
    );
    assert!(matches!(
        attach(&config.node_directory),
        Err(ComputeError::NotRunning { .. })
    ));

    let (_node, attachment) = start_node(&config);
    assert!(read_pages(&attachment, relation).unwrap() == create_pages());
}

#[test]
fn second_node_is_refused_and_files_are_private() {
    let fixture = Fixture::start();
    let mut config = fixture.create_config(0);
    config.buffer.size = ByteSize(1_234_567);
    let (_node, _) = start_node(&config);
    assert!(matches!(
        ComputeNode::start(config.clone()),
        Err(ComputeError::AlreadyRunning { .. })
    ));

    let attachment = attach(&config.node_directory).unwrap();
    assert_eq!(attachment.config().buffer, config.buffer);
    create_relation(&attachment);
    let paths = fs::read_dir(&config.node_directory)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    for path in paths.chain([config.node_directory]) {
        assert_eq!(
            path.metadata().unwrap().permissions().mode() & 0o077,
            0,
            "{}",
            path.display()
        );
    }
}

#[test]
fn shutdown_ends_while_the_store_is_unavailable() {
    let mut fixture = Fixture::start();
    let mut config = fixture.create_config(0);
    config.shutdown_timeout = Duration::from_millis(100);
    config.buffer.checkpoint_interval = Duration::from_millis(1);
    let (node, attachment) = start_node(&config);
    let relation = create_relation(&attachment);
    attachment.pool().run_checkpoint().unwrap();
    (0..3).for_each(|index| fixture.store.stop_node(index));
    attachment
        .pool()
        .write_page(get_first_page_id(relation), &[0; PAGE_SIZE])
        .unwrap();
    assert!(matches!(
        node.shutdown(),
        Err(ComputeError::ShutdownTimedOut { .. })
    ));
}

#[test]
fn missing_or_unknown_address_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    assert!(matches!(
        attach(directory.path()),
        Err(ComputeError::NotRunning { .. })
    ));
    for line in ["2 1 1 1", "1 1", "1 x 1 1"] {
        fs::write(directory.path().join("node.address"), line).unwrap();
        assert!(matches!(
            attach(directory.path()),
            Err(ComputeError::UnknownAddressFormat { .. })
        ));
    }
}
