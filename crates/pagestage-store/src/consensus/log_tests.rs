//! What recovery finds after `raft-engine` has rewritten, recycled and deleted its files.

use std::fs;
use std::ops::RangeInclusive;
use std::path::Path;

use bytesize::ByteSize;
use pagestage_consensus::{LogWrite, Origin, Removal, ReplicaStorage, StoredReplica, recover_log};
use pagestage_proto::admin::GroupId;
use pagestage_proto::{ClusterId, DatabaseId, StoreAddress};
use raft::Storage;
use raft::eraftpb::Entry;

use super::recovery::StoredGroup;
use super::recovery_guard::{
    APPEND_EXTENSION, BatchMarker, REWRITE_EXTENSION, list_paths, parse_sequence,
};
use super::*;
use crate::database::Database;

const GROUP: GroupId = GroupId::Database(DatabaseId(0));
const BUSY_GROUP: GroupId = GroupId::Database(DatabaseId(1));
const FILE_BYTES: usize = 4096;

/// The log store of a node without peers, and the log of [`GROUP`].
struct TestLog {
    context: Arc<Context>,
    storage: ReplicaStorage,
}

impl TestLog {
    fn open(directory: &Path) -> Self {
        Self::try_open(directory).unwrap()
    }

    fn try_open(directory: &Path) -> Result<Self, NodeError> {
        let member = StoreAddress {
            id: StoreNodeId(0),
            address: "127.0.0.1:1".to_owned(),
        };
        let mut config =
            StoreConfig::new(ClusterId(1), member.id, directory.to_owned(), vec![member]);
        config.replication.log_file_size = ByteSize(FILE_BYTES as u64);
        config.replication.log_purge_threshold = ByteSize(4 * FILE_BYTES as u64);
        let mut storage = ReplicaStorage::default();
        storage.state.configuration.voters = vec![config.node_id];
        let lifecycle = Lifecycle::new();
        let context =
            Context::open(&config, lifecycle.clone()).inspect_err(|_| lifecycle.join_threads())?;
        Ok(Self { context, storage })
    }

    fn write_log(&self, group: GroupId, removal: Option<Removal>, entries: Vec<Entry>) {
        let (sender, receiver) = crossbeam_channel::bounded(1);
        let state = StoredReplica::Live(self.storage.state.clone());
        let write = LogWrite {
            removal,
            entries,
            state,
        };
        (self.context.log).submit_write(group, write, move || sender.send(()).unwrap());
        receiver.recv().expect("the write succeeds");
    }

    fn append_entries(&mut self, indexes: RangeInclusive<u64>, term: u64) {
        let entries = Vec::from_iter(indexes.map(|index| Entry {
            index,
            term,
            ..Entry::default()
        }));
        self.storage.append_entries(&entries);
        self.write_log(GROUP, None, entries);
    }

    fn commit_and_compact(&mut self, index: u64) {
        self.storage.state.commit_index = index;
        self.storage.compact_log(index);
        self.write_log(GROUP, Some(Removal::Before(index + 1)), Vec::new());
    }

    /// Fills 20 files with garbage and purges them, which rewrites what [`GROUP`] has in them.
    fn fill_and_purge_files(&self) {
        for _ in 0..20 {
            let entry = Entry {
                index: 1,
                data: vec![1; FILE_BYTES].into(),
                ..Entry::default()
            };
            self.write_log(BUSY_GROUP, None, vec![entry]);
            self.write_log(BUSY_GROUP, Some(Removal::Before(2)), Vec::new());
        }
        let Context { log, lifecycle, .. } = &*self.context;
        log.purge_files(lifecycle).unwrap();
    }

    /// Reopens the log of a database whose checkpoint is at the compacted index.
    fn restart(self, directory: &Path) -> Self {
        let compacted = self.storage.state.compacted;
        drop(self);
        let mut log = Self::open(directory);
        let path = tempfile::tempdir().unwrap();
        let (config, space) = Default::default();
        let database = Database::open(path.path(), DatabaseId(0), &config, space).unwrap();
        database.apply_entry(compacted, &[]).unwrap().unwrap();
        let mut disk = StoredGroup {
            context: &log.context,
            group: GROUP,
            machine: &database,
        };
        let config = log.context.build_replica_config();
        let recovered = recover_log(
            &mut disk,
            &config,
            GROUP,
            &Default::default(),
            Origin::Joiner,
        )
        .unwrap();
        log.storage = recovered.storage;
        log.write_log(GROUP, recovered.removal, Vec::new());
        log
    }
}

impl Drop for TestLog {
    fn drop(&mut self) {
        self.context.lifecycle.join_threads();
    }
}

#[test]
fn rewritten_entries_stay_compacted_after_their_compaction_is_purged() {
    let directory = tempfile::tempdir().unwrap();
    let mut log = TestLog::open(directory.path());
    log.append_entries(1..=7, 1);
    log.commit_and_compact(6);
    log.fill_and_purge_files();
    log.append_entries(8..=10, 1);
    log.commit_and_compact(10);
    log.fill_and_purge_files();

    let mut log = log.restart(directory.path());
    assert_eq!(log.storage.last_index(), Ok(10));
    log.append_entries(11..=11, 1);
    log.fill_and_purge_files();
    assert_eq!(log.restart(directory.path()).storage.last_index(), Ok(11));
}

#[test]
fn rewritten_entries_of_an_old_term_stay_replaced_after_their_replacements_are_purged() {
    let directory = tempfile::tempdir().unwrap();
    let mut log = TestLog::open(directory.path());
    log.append_entries(1..=9, 1);
    log.fill_and_purge_files();
    log.append_entries(7..=8, 2);
    log.commit_and_compact(8);
    log.fill_and_purge_files();

    // With entry 9 of term 1, the replica would vote for a log that lacks the entries of term 2.
    let mut log = log.restart(directory.path());
    assert_eq!(log.storage.last_index(), Ok(8));
    log.append_entries(9..=9, 2);
    log.fill_and_purge_files();
    assert_eq!(log.restart(directory.path()).storage.term(9), Ok(2));
}

#[test]
fn recycled_files_of_a_killed_node_are_deleted() {
    let [directory, copy_directory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let mut log = TestLog::open(directory.path());
    log.append_entries(1..=3, 1);
    log.fill_and_purge_files();

    // A copy of the files of an open log is what SIGKILL leaves.
    drop(TestLog::open(copy_directory.path()));
    let copy_path = copy_directory.path().join("log");
    fs::remove_dir_all(&copy_path).unwrap();
    fs::create_dir(&copy_path).unwrap();
    for entry in fs::read_dir(directory.path().join("log")).unwrap() {
        let entry = entry.unwrap();
        fs::copy(entry.path(), copy_path.join(entry.file_name())).unwrap();
    }
    let recycled_path = copy_path.join("0000000000000001.raftlog");
    assert!(recycled_path.exists());

    let copy = TestLog::open(copy_directory.path());
    assert_eq!(copy.context.log.get_indexes(GROUP), Some(1..=3));
    let file_count = fs::read_dir(&copy_path).unwrap().count() as u64;
    let used_file_count = copy.context.log.get_used_bytes() / FILE_BYTES as u64;
    let other_names = [
        "LOCK",
        "append-end",
        "rewrite-end",
        "batch-marker",
        "witnesses",
    ];
    for name in other_names {
        assert!(copy_path.join(name).exists(), "{name}");
    }
    assert_eq!(file_count, used_file_count + other_names.len() as u64);
    let [marker, copied_marker] = [&directory.path().join("log"), &copy_path]
        .map(|path| fs::read(path.join("batch-marker")).unwrap());
    assert_eq!(marker.len(), size_of::<BatchMarker>());
    assert_eq!(marker, copied_marker);
}

#[test]
fn a_log_without_any_one_of_its_files_is_corrupt() {
    let directory = tempfile::tempdir().unwrap();
    let mut log = TestLog::open(directory.path());
    for index in 1..=6 {
        let entry = Entry {
            index,
            term: 1,
            // The rewrite queue also needs several files.
            data: Vec::from_iter((0..FILE_BYTES).map(|_| rand::random::<u8>())).into(),
            ..Entry::default()
        };
        log.write_log(GROUP, None, vec![entry]);
        if index <= 3 {
            log.fill_and_purge_files();
        }
    }
    drop(log);

    let saved_path = directory.path().join("saved");
    for extension in [REWRITE_EXTENSION, APPEND_EXTENSION] {
        let mut paths = list_paths(&directory.path().join("log")).unwrap();
        paths.retain(|path| parse_sequence(path, extension).is_some());
        assert!(paths.len() >= 2, "{paths:?}");
        for path in paths {
            fs::rename(&path, &saved_path).unwrap();
            let error = TestLog::try_open(directory.path()).err();
            assert!(
                error.as_ref().is_some_and(NodeError::is_corrupt),
                "{path:?}: {error:?}"
            );
            fs::rename(&saved_path, &path).unwrap();
        }
    }
    log = TestLog::open(directory.path());
    assert_eq!(log.context.log.get_indexes(GROUP), Some(1..=6));
}

#[test]
fn a_log_that_was_continued_and_purged_without_its_record_is_intact() {
    let directory = tempfile::tempdir().unwrap();
    let record_path = directory.path().join("log/append-end");
    let mut log = TestLog::open(directory.path());
    log.append_entries(1..=3, 1);
    let outdated_record = fs::read(&record_path).unwrap();
    log.fill_and_purge_files();
    log.append_entries(4..=5, 1);
    drop(log);
    assert!(!(directory.path().join("log/0000000000000001.raftlog")).exists());

    fs::write(&record_path, outdated_record).unwrap();
    let log = TestLog::open(directory.path());
    assert_eq!(log.context.log.get_indexes(GROUP), Some(1..=5));
}

#[test]
fn an_unrecorded_file_without_a_batch_does_not_hide_a_missing_file() {
    let directory = tempfile::tempdir().unwrap();
    TestLog::open(directory.path()).append_entries(1..=3, 1);
    // A crash during a rotation leaves a recycled file, with the batches of another sequence number.
    let get_path = |sequence| (directory.path()).join(format!("log/{sequence:016}.raftlog"));
    fs::rename(get_path(1), get_path(2)).unwrap();
    let error = TestLog::try_open(directory.path()).err().unwrap();
    assert!(error.is_corrupt(), "{error}");
    assert!(
        error.to_string().contains("1.raftlog is missing"),
        "{error}"
    );
}
