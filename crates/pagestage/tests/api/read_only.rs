//! A read-only node that follows a writer, and takes over (W4).

use std::time::Duration;

use bytesize::ByteSize;
use pagestage_client::{ClientError, Route, StoreClient};
use pagestage_proto::admin::{AdminRequest, AdminResponse};
use pagestage_proto::{Request, StoreError, StoreNodeId};
use pagestage_shmem::testing::ProcessTest;
use tempfile::TempDir;

use crate::assert_error;
use crate::support::*;

struct Standby {
    replayer: Replayer,
    node: ReadOnlyNode,
    service: ReadOnlyService,
    region: Region,
    config: NodeConfig,
    directory: TempDir,
}

impl Standby {
    fn start(writer: &TestNode, overlay_page_count: u64) -> Self {
        Self::start_in(writer, overlay_page_count, TempDir::new().unwrap())
    }

    fn start_in(writer: &TestNode, overlay_page_count: u64, directory: TempDir) -> Self {
        let mut config =
            NodeConfig::new(DatabaseId(0), directory.path(), writer.config.store.clone());
        config.staging.min_free_space = ByteSize(0);
        config.limits.max_relations = writer.config.limits.max_relations;
        let read_only = create_read_only_config(overlay_page_count);
        let region = create_region(compute_memory_size(&config));
        initialize_memory(&region, &config).unwrap();
        let overlay_region = create_region(read_only.compute_memory_size(&config));
        let attach_node = || {
            let manager = StorageManager::attach(&region, &config)?;
            ReadOnlyNode::attach(manager, &overlay_region, &read_only)
        };
        let node = attach_node().unwrap();
        Self {
            service: ReadOnlyService::start(attach_node().unwrap(), &read_only).unwrap(),
            replayer: Replayer::start(node.clone(), |_| true).unwrap(),
            node,
            region,
            config,
            directory,
        }
    }

    fn get_relation(&self) -> RelationId {
        self.node.lookup_relation(NUMBER).unwrap().relation
    }

    /// `relation` is a build, or precedes the base.
    fn find_relation(&mut self, relation: RelationId) -> Option<RelationId> {
        self.find_relation_at(relation, Lsn(0))
    }

    fn find_relation_at(&mut self, relation: RelationId, stored_lsn: Lsn) -> Option<RelationId> {
        // As read from the host's log.
        let stored = pagestage_proto::decode(&pagestage_proto::encode(&(relation, stored_lsn)));
        (self.replayer.find_replayed_relation(stored.unwrap())).unwrap()
    }

    /// Returns the result of `promote`, once the store has the overlay's pages.
    fn promote_and_drain(mut self) -> Vec<RelationNumber> {
        let _service = self.start_service();
        let removed_numbers = self.replayer.promote(0, flush_no_buffers).unwrap();
        self.node.drain_overlay().unwrap();
        removed_numbers
    }

    fn replay_write(&self, position: u64, block: u32, version: u32) -> Result<()> {
        self.replayer.set_position(position);
        self.replayer
            .zero_extend(self.get_relation(), MAIN, block + 1)?;
        let page = create_page(block, version);
        (self.node).write(self.get_relation(), MAIN, BlockNumber(block), &[&page])
    }

    /// Fences the writer, and starts the service that a promotion needs.
    fn start_service(&mut self) -> Service {
        let writer_id = load_writer_id(&self.config.data_directory).unwrap();
        let mut client = StoreClient::new(&self.config.store).unwrap();
        client
            .attach_writer(DatabaseId(0), writer_id, true)
            .unwrap();
        self.service.prepare_promotion();
        Service::start(&self.region, &self.config).unwrap()
    }

    fn read_versions(&self) -> Result<Vec<u32>> {
        let descriptor = self.node.lookup_relation(NUMBER).unwrap();
        decode_pages(0..descriptor.fork_sizes[0].unwrap(), |pages| {
            (self.node).read(descriptor.relation, MAIN, BlockNumber(0), pages)
        })
    }
}

fn flush_no_buffers(_: &ReadOnlyNode) -> Result<()> {
    Ok(())
}

fn create_read_only_config(overlay_page_count: u64) -> ReadOnlyConfig {
    ReadOnlyConfig {
        overlay_size: convert_to_size(overlay_page_count),
        warms_builds: true,
        name: "test".into(),
    }
}

fn create_region(size: Result<usize>) -> Region {
    Region::create_memfd("test", size.unwrap()).unwrap().0
}

/// Returns a writer whose relation has four pages of version 1.
fn start_writer() -> (TestNode, RelationId) {
    let writer = TestNode::start(|_| {});
    let report = writer.stage_build(NUMBER, 4).finish(|_| Ok(())).unwrap();
    (writer, report.relation)
}

/// After a restore of all store disks, a later build can have the generation of a lost one.
#[test]
fn relation_that_was_stored_at_a_lost_lsn_is_not_adopted() {
    let (writer, _) = start_writer();
    let mut standby = Standby::start(&writer, 8);
    let build = writer.stage_build(RelationNumber(NUMBER.0 + 1), 1);
    let relation = build.finish(|_| Ok(())).unwrap().relation;
    let mut client = StoreClient::new(&writer.config.store).unwrap();
    let lost_lsn = client.get_history(DatabaseId(0)).unwrap().skipped_lsns[0].start;
    let stored = pagestage_proto::decode(&pagestage_proto::encode(&(relation, lost_lsn)));
    assert_error!(
        standby.replayer.find_replayed_relation(stored.unwrap()),
        Error::Store(pagestage_proto::StoreError::HistoryChanged { .. })
    );
}

/// Creates an empty relation. Returns what the host logs: its id, and an LSN at which the store has it.
fn create_logged_relation(
    manager: &StorageManager,
    number: RelationNumber,
    kind: RelationKind,
) -> (RelationId, Lsn) {
    let relation = manager.create(number, kind).unwrap();
    let stored = manager.confirm_relations(&[relation]).unwrap()[0];
    (stored.get_relation(), stored.get_stored_lsn())
}

#[test]
fn reads_see_the_replay_and_neither_older_nor_newer_pages() {
    let (writer, relation) = start_writer();
    let mut standby = Standby::start(&writer, 16);
    write_pages(&writer.manager, relation, 0..2, 2).unwrap();
    let lsn = writer.manager.flush_log().unwrap();
    write_pages(&writer.manager, relation, 0..4, 9).unwrap();
    writer.manager.flush_log().unwrap();
    assert_eq!(standby.read_versions(), Ok(vec![1, 1, 1, 1]));

    standby.replay_write(10, 0, 2).unwrap();
    standby.replay_write(11, 1, 2).unwrap();
    standby.replayer.set_position(20);
    standby
        .replayer
        .truncate(standby.get_relation(), MAIN, 3)
        .unwrap();
    standby.replay_write(21, 4, 3).unwrap();
    assert_eq!(standby.read_versions(), Ok(vec![2, 2, 1, 0, 3]));
    // The store has the first two writes at `lsn`, and not the truncation.
    assert_eq!(standby.replayer.advance_base(lsn, 11), Ok(vec![]));
    wait_until(|| match standby.node.get_statistics().overlay_bytes {
        8192 => Ok(()),
        overlay_bytes => Err(overlay_bytes),
    });
    assert_eq!(standby.read_versions(), Ok(vec![2, 2, 1, 0, 3]));
}

#[test]
fn build_is_adopted_and_an_unlogged_drop_is_found() {
    let (writer, _) = start_writer();
    let mut standby = Standby::start(&writer, 16);
    standby.replay_write(1, 0, 5).unwrap();
    let earlier_lsn = writer
        .manager
        .create(RelationNumber(1), RelationKind::Permanent)
        .and_then(|_| writer.manager.flush_log())
        .unwrap();
    let report = writer.stage_build(NUMBER, 2).finish(|_| Ok(())).unwrap();
    let sizes = [Some(2), None, None, None];
    (standby.replayer)
        .adopt_build(report.relation, report.commit_lsn, sizes)
        .unwrap();
    assert_eq!(standby.replayer.advance_base(earlier_lsn, 0), Ok(vec![]));
    let get_statistics = || standby.node.get_manager().get_statistics();
    // One page is from the write above.
    wait_until(|| {
        (get_statistics().page_cache_writes == 3)
            .then_some(())
            .ok_or("the cache is not warm")
    });
    assert_eq!(standby.read_versions(), Ok(vec![1, 1]));
    assert_eq!(get_statistics().remote_page_reads, 2);

    writer.manager.drop_relation(report.relation).unwrap();
    let lsn = writer.manager.flush_log().unwrap();
    assert_eq!(standby.read_versions(), Ok(vec![1, 1]));
    assert_eq!(standby.replayer.advance_base(lsn, 1), Ok(vec![NUMBER]));
    assert_eq!(standby.node.list_relations(), []);
}

#[test]
fn full_overlay_stops_the_node() {
    let (writer, _) = start_writer();
    let standby = Standby::start(&writer, 2);
    for block in [0, 1, 0] {
        standby.replay_write(1, block, 2).unwrap();
    }
    assert_error!(standby.replay_write(1, 2, 2), Error::NodeStopped { .. });
    assert_error!(standby.read_versions(), Error::NodeStopped { .. });
    assert_error!(standby.service.check_health(), Error::NodeStopped { .. });
}

#[test]
fn promotion_stores_only_the_pages_that_the_store_may_lack() {
    let (writer, relation) = start_writer();
    let mut standby = Standby::start(&writer, 16);
    // The standby's buffer of block 0 has version 3, like the store.
    standby.replay_write(1, 0, 2).unwrap();
    write_pages(&writer.manager, relation, 0..1, 3).unwrap();
    writer.manager.flush_log().unwrap();
    standby.replayer.set_position(10);
    standby
        .replayer
        .truncate(standby.get_relation(), MAIN, 2)
        .unwrap();
    standby.replay_write(11, 1, 4).unwrap();
    standby.replay_write(12, 4, 4).unwrap();

    let _service = standby.start_service();
    let (node, local) = (standby.node.clone(), standby.get_relation());
    assert_eq!(standby.replayer.promote(5, flush_no_buffers), Ok(vec![]));
    assert_error!(
        node.write(local, MAIN, BlockNumber(0), &[]),
        Error::Promoted
    );

    write_pages(node.get_manager(), relation, 1..2, 5).unwrap();
    node.drain_overlay().unwrap();
    assert_eq!(
        writer.read_published(NUMBER, MAIN),
        Some(vec![3, 5, 0, 0, 4])
    );
}

#[test]
fn promotion_empties_a_created_relation_only_if_the_store_may_have_its_predecessor() {
    const NEW_NUMBER: RelationNumber = RelationNumber(1);
    let (writer, predecessor) = start_writer();
    let mut standby = Standby::start(&writer, 16);
    let created = (writer.manager.create(NEW_NUMBER, RelationKind::Permanent)).unwrap();
    writer.manager.zero_extend(created, MAIN, 2).unwrap();
    write_pages(&writer.manager, created, 0..2, 2).unwrap();
    writer.manager.drop_relation(predecessor).unwrap();
    create_stored_relation(&writer.manager, 3);
    standby.replayer.set_position(10);
    standby.replayer.drop_relation(NUMBER);
    for (position, number) in [(11, NEW_NUMBER), (12, NUMBER)] {
        standby.replayer.set_position(position);
        let relation = standby.replayer.find_or_insert_by_number(number).unwrap();
        standby.replayer.zero_extend(relation, MAIN, 2).unwrap();
    }

    let _service = standby.start_service();
    assert_eq!(standby.replayer.promote(5, flush_no_buffers), Ok(vec![]));
    standby.node.drain_overlay().unwrap();
    // The host's buffers reach the store only with its next checkpoint.
    assert_eq!(writer.read_published(NEW_NUMBER, MAIN), Some(vec![2, 2]));
    assert_eq!(writer.read_published(NUMBER, MAIN), Some(vec![0, 0]));
}

#[test]
fn promotion_repeats_a_drop_that_the_store_lacks_and_creates_nothing() {
    const DROPPED_NUMBER: RelationNumber = RelationNumber(1);
    let writer = TestNode::start(|_| {});
    (writer.stage_build(DROPPED_NUMBER, 1).finish(|_| Ok(()))).unwrap();
    let mut standby = Standby::start(&writer, 16);
    standby.replayer.set_position(10);
    standby.replayer.drop_relation(DROPPED_NUMBER);
    standby.replayer.find_or_insert_by_number(NUMBER).unwrap();
    standby.replay_write(11, 1, 5).unwrap();

    let _service = standby.start_service();
    assert_eq!(
        standby.replayer.promote(0, flush_no_buffers),
        Ok(vec![NUMBER])
    );
    standby.node.drain_overlay().unwrap();
    assert_eq!(writer.read_published(NUMBER, MAIN), None);
    assert_eq!(writer.read_published(DROPPED_NUMBER, MAIN), None);
}

#[test]
fn build_whose_commit_was_not_replayed_gets_no_page_of_its_predecessor() {
    for (is_created, is_promoted) in [(false, false), (false, true), (true, false), (true, true)] {
        let (writer, relation) = start_writer();
        let mut standby = Standby::start(&writer, 16);
        if is_created {
            writer.manager.drop_relation(relation).unwrap();
            (writer.manager.create(NUMBER, RelationKind::Permanent)).unwrap();
            standby.replayer.set_position(9);
            standby.replayer.drop_relation(NUMBER);
            standby.replayer.find_or_insert_by_number(NUMBER).unwrap();
        }
        standby.replay_write(10, 0, 2).unwrap();
        let report = writer.stage_build(NUMBER, 3).finish(|_| Ok(())).unwrap();
        // The store's list of builds has only the newest 1,000 that have ended.
        for _ in 0..if is_created { 1000 } else { 0 } {
            let number = RelationNumber(NUMBER.0 + 1);
            let build = writer.manager.begin_build(number, BuildOptions::default());
            build.unwrap().abort().unwrap();
        }
        writer.manager.flush_log().unwrap();
        if is_promoted {
            let _service = standby.start_service();
            assert_eq!(
                standby.replayer.promote(0, flush_no_buffers),
                Ok(vec![NUMBER])
            );
            standby.node.drain_overlay().unwrap();
            assert_eq!(writer.read_published(NUMBER, MAIN), Some(vec![1; 3]));
        } else {
            let removed_numbers = standby.replayer.advance_base(report.commit_lsn, 10);
            assert_eq!(removed_numbers, Ok(vec![NUMBER]));
            assert_eq!(standby.read_versions(), Ok(vec![1; 3]));
        }
    }
}

#[test]
fn relation_with_a_reused_number_survives_advances_that_precede_its_creation() {
    let (writer, relation) = start_writer();
    let mut standby = Standby::start(&writer, 16);
    write_pages(&writer.manager, relation, 0..1, 2).unwrap();
    let write_lsn = writer.manager.flush_log().unwrap();
    writer.manager.drop_relation(relation).unwrap();
    let drop_lsn = writer.manager.flush_log().unwrap();
    standby.replay_write(10, 0, 2).unwrap();
    standby.replayer.set_position(20);
    standby.replayer.drop_relation(NUMBER);
    standby.replayer.set_position(30);
    standby.replayer.find_or_insert_by_number(NUMBER).unwrap();
    standby.replay_write(40, 1, 5).unwrap();
    for (lsn, position) in [(write_lsn, 10), (drop_lsn, 20)] {
        assert_eq!(standby.replayer.advance_base(lsn, position), Ok(vec![]));
        assert_eq!(standby.read_versions(), Ok(vec![0, 5]));
    }
}

#[test]
fn emptied_overlay_has_its_full_capacity_for_other_blocks() {
    const CAPACITY: u32 = 16;
    let (writer, relation) = start_writer();
    let mut standby = Standby::start(&writer, CAPACITY.into());
    for cycle in 1..5 {
        let blocks = cycle * CAPACITY..(cycle + 1) * CAPACITY;
        for block in blocks {
            standby
                .replay_write(cycle.into(), block * block, 2)
                .unwrap();
        }
        write_pages(&writer.manager, relation, 0..1, cycle).unwrap();
        let lsn = writer.manager.flush_log().unwrap();
        standby.replayer.advance_base(lsn, cycle.into()).unwrap();
        wait_until(|| match standby.node.get_statistics().overlay_bytes {
            0 => Ok(()),
            overlay_bytes => Err(overlay_bytes),
        });
    }
}

#[test]
fn node_starts_before_the_first_change_of_its_database() {
    let writer = TestNode::start(|_| {});
    let mut standby = Standby::start(&writer, 16);
    let attach_lsn = writer.manager.flush_log().unwrap();
    assert_eq!(standby.node.get_statistics().base_lsn, attach_lsn);
    standby.replayer.find_or_insert_by_number(NUMBER).unwrap();
    standby.replay_write(1, 0, 2).unwrap();
    assert_eq!(standby.read_versions(), Ok(vec![2]));
}

#[test]
fn build_that_the_base_has_truncated_or_replaced_is_readable() {
    for (is_replaced, is_looked_up) in [(false, false), (false, true), (true, false)] {
        let writer = TestNode::start(|_| {});
        let report = writer.stage_build(NUMBER, 4).finish(|_| Ok(())).unwrap();
        match is_replaced {
            true => drop(writer.stage_build(NUMBER, 1).finish(|_| Ok(())).unwrap()),
            false => writer.manager.truncate(report.relation, MAIN, 2).unwrap(),
        }
        writer.manager.flush_log().unwrap();
        let mut standby = Standby::start(&writer, 16);
        if is_looked_up {
            standby.find_relation(report.relation).unwrap();
        }
        (standby.replayer)
            .adopt_build(
                report.relation,
                report.commit_lsn,
                [Some(4), None, None, None],
            )
            .unwrap();
        let version = u32::from(!is_replaced);
        let versions = decode_pages(0..4, |pages| {
            (standby.node).read(standby.get_relation(), MAIN, BlockNumber(0), pages)
        });
        assert_eq!(versions, Ok(vec![version, version, 0, 0]));
        assert_eq!(
            standby.node.lookup_relation(NUMBER).unwrap().fork_sizes[0],
            Some(if is_looked_up { 2 } else { 4 })
        );
    }
}

#[test]
fn blocks_that_the_base_has_truncated_are_writable_until_the_truncation_is_replayed() {
    let writer = TestNode::start(|_| {});
    let report = writer.stage_build(NUMBER, 5).finish(|_| Ok(())).unwrap();
    writer.manager.truncate(report.relation, MAIN, 2).unwrap();
    writer.manager.flush_log().unwrap();
    let mut standby = Standby::start(&writer, 16);
    let local = standby.find_relation(report.relation).unwrap();
    let sizes = [Some(5), None, None, None];
    (standby.replayer)
        .adopt_build(report.relation, report.commit_lsn, sizes)
        .unwrap();
    let node = standby.node.clone();
    let write_block =
        |block| node.write(local, MAIN, BlockNumber(block), &[&create_page(block, 7)]);
    assert_error!(write_block(5), Error::BlockOutOfRange { .. });
    write_block(3).unwrap();
    assert_eq!(standby.read_versions(), Ok(vec![1, 1, 0, 7]));

    standby.replayer.set_position(5);
    standby.replayer.truncate(local, MAIN, 2).unwrap();
    assert_error!(write_block(3), Error::BlockOutOfRange { .. });
    standby.replayer.zero_extend(local, MAIN, 4).unwrap();
    assert_eq!(standby.read_versions(), Ok(vec![1, 1, 0, 0]));
}

#[test]
fn late_record_of_a_commit_restores_no_truncated_page() {
    for is_truncation_replayed in [true, false] {
        let writer = TestNode::start(|_| {});
        let report = writer.stage_build(NUMBER, 4).finish(|_| Ok(())).unwrap();
        writer.manager.truncate(report.relation, MAIN, 2).unwrap();
        writer.manager.flush_log().unwrap();
        let mut standby = Standby::start(&writer, 16);
        let local = standby.find_relation(report.relation).unwrap();
        if is_truncation_replayed {
            standby.replayer.set_position(5);
            standby.replayer.truncate(local, MAIN, 2).unwrap();
        }
        standby.replay_write(10, 1, 7).unwrap();
        let expected = vec![1, 7];
        let sizes = [Some(4), None, None, None];
        (standby.replayer)
            .adopt_build(report.relation, report.commit_lsn, sizes)
            .unwrap();
        assert_eq!(standby.read_versions(), Ok(expected.clone()));

        let _service = standby.start_service();
        assert_eq!(standby.replayer.promote(0, flush_no_buffers), Ok(vec![]));
        standby.node.drain_overlay().unwrap();
        assert_eq!(writer.read_published(NUMBER, MAIN), Some(expected));
    }
}

#[test]
fn replay_finds_no_generation_that_the_base_has_replaced() {
    let (writer, replaced) = start_writer();
    let mut early = Standby::start(&writer, 16);
    let report = writer.stage_build(NUMBER, 3).finish(|_| Ok(())).unwrap();
    let mut late = Standby::start(&writer, 16);
    assert_eq!(early.find_relation(replaced), Some(early.get_relation()));
    assert_eq!(late.find_relation(replaced), None);
    assert_eq!(
        late.find_relation(report.relation),
        Some(late.get_relation())
    );
}

#[test]
fn change_of_a_build_whose_commit_was_not_logged_applies_to_that_build() {
    for predecessor in ["none", "in the base", "replayed"] {
        let writer = TestNode::start(|_| {});
        let create = || {
            writer
                .manager
                .create(NUMBER, RelationKind::Permanent)
                .unwrap()
        };
        if predecessor == "in the base" {
            create();
        }
        writer.manager.flush_log().unwrap();
        let mut standby = Standby::start(&writer, 16);
        standby.replayer.set_position(5);
        if predecessor == "replayed" {
            let (created, lsn) = (create(), writer.manager.flush_log().unwrap());
            let local = standby.find_relation_at(created, lsn);
            assert_eq!(local, Some(standby.get_relation()));
        }
        let report = writer.stage_build(NUMBER, 3).finish(|_| Ok(())).unwrap();
        let local = standby.find_relation(report.relation).expect(predecessor);
        standby.replay_write(10, 1, 7).unwrap();
        assert_eq!(standby.read_versions(), Ok(vec![1, 7, 1]), "{predecessor}");
        // A late record of the commit keeps the change.
        let sizes = [Some(3), None, None, None];
        let adopted = (standby.replayer).adopt_build(report.relation, report.commit_lsn, sizes);
        assert_eq!(adopted, Ok(local));

        let _service = standby.start_service();
        assert_eq!(standby.replayer.promote(0, flush_no_buffers), Ok(vec![]));
        standby.node.drain_overlay().unwrap();
        assert_eq!(writer.read_published(NUMBER, MAIN), Some(vec![1, 7, 1]));
    }
}

#[test]
fn creation_that_a_build_in_the_base_has_replaced_is_recognized() {
    let writer = TestNode::start(|_| {});
    let mut early = Standby::start(&writer, 16);
    let (created, lsn) = create_logged_relation(&writer.manager, NUMBER, RelationKind::Permanent);
    writer.stage_build(NUMBER, 3).finish(|_| Ok(())).unwrap();
    let mut late = Standby::start(&writer, 16);
    assert!(early.find_relation_at(created, lsn).is_some());
    assert_eq!(late.find_relation_at(created, lsn), None);

    let _service = late.start_service();
    assert_eq!(late.replayer.promote(0, flush_no_buffers), Ok(vec![]));
    assert_eq!(writer.read_published(NUMBER, MAIN), Some(vec![1; 3]));
}

#[test]
fn promotion_exposes_only_the_relations_whose_expose_was_replayed() {
    let numbers = [1, 2].map(RelationNumber);
    let writer = TestNode::start(|_| {});
    let mut standby = Standby::start(&writer, 16);
    standby.replayer.set_position(10);
    let [_, exposed] = numbers.map(|number| {
        let (relation, lsn) =
            create_logged_relation(&writer.manager, number, RelationKind::Provisional);
        standby.find_relation_at(relation, lsn).unwrap()
    });
    standby.replayer.expose(exposed).unwrap();
    assert_eq!(standby.promote_and_drain(), []);
    assert_eq!(
        numbers.map(|number| writer.read_published(number, MAIN)),
        [None, Some(vec![])]
    );
}

#[test]
fn storage_manager_of_a_promoted_node_never_bypasses_the_overlay() {
    let (writer, relation) = start_writer();
    let mut standby = Standby::start(&writer, 16);
    (0..4).for_each(|block| standby.replay_write(10, block, 2).unwrap());
    let _service = standby.start_service();
    let (node, local) = (standby.node.clone(), standby.get_relation());
    let flush_buffers =
        |node: &ReadOnlyNode| node.write(local, MAIN, BlockNumber(2), &[&create_page(2, 3)]);
    assert_eq!(standby.replayer.promote(0, flush_buffers), Ok(vec![]));

    let manager = node.get_manager();
    assert_eq!(read_versions(manager, relation, 0..1), Ok(vec![2]));
    write_pages(manager, relation, 1..2, 4).unwrap();
    manager.truncate(relation, MAIN, 3).unwrap();
    manager.zero_extend(relation, MAIN, 4).unwrap();

    // An attachment without the read-only region waits, except for a new relation.
    let other = StorageManager::attach(&standby.region, &standby.config).unwrap();
    let created = (other.create(RelationNumber(1), RelationKind::Permanent)).unwrap();
    (other.extend(created, MAIN, BlockNumber(0), &[&create_page(0, 1)])).unwrap();
    other.set_interrupt_callback(|| true);
    assert_error!(write_pages(&other, relation, 2..3, 9), Error::Interrupted);
    other.set_interrupt_callback(|| false);

    node.drain_overlay().unwrap();
    assert_eq!(read_versions(&other, relation, 0..4), Ok(vec![2, 4, 3, 0]));
    assert_eq!(writer.read_published(NUMBER, MAIN), Some(vec![2, 4, 3, 0]));
}

#[test]
fn reused_number_keeps_its_logged_generation_and_visibility() {
    let writer = TestNode::start(|_| {});
    let mut standby = Standby::start(&writer, 16);
    let (dropped, dropped_lsn) =
        create_logged_relation(&writer.manager, NUMBER, RelationKind::Permanent);
    writer.manager.drop_relation(dropped).unwrap();
    let (created, lsn) = create_logged_relation(&writer.manager, NUMBER, RelationKind::Provisional);
    let replay_log = |standby: &mut Standby, is_early: bool| {
        standby.replayer.set_position(10);
        let predecessor = standby.find_relation_at(dropped, dropped_lsn);
        assert_eq!(predecessor.is_some(), is_early);
        if is_early {
            standby.replayer.drop_relation(NUMBER);
        }
        let local = standby.find_relation_at(created, lsn).unwrap();
        assert_eq!(standby.find_relation_at(created, lsn), Some(local));
        // A late record of the predecessor.
        assert_eq!(standby.find_relation_at(dropped, dropped_lsn), None);
        standby.replay_write(11, 0, 7).unwrap();
    };
    replay_log(&mut standby, true);

    let _service = standby.start_service();
    assert_eq!(standby.replayer.promote(0, flush_no_buffers), Ok(vec![]));
    let manager = standby.node.get_manager();
    manager.flush_log().unwrap();
    let stored = manager.lookup_relation(NUMBER).unwrap().unwrap();
    assert_eq!(stored.relation, created);
    assert_eq!(stored.visibility, Visibility::Provisional);
    // This node's base has the new generation without its page.
    let mut late = Standby::start(&writer, 16);
    replay_log(&mut late, false);
    assert_eq!(late.read_versions(), Ok(vec![7]));
}

#[test]
fn unlogged_drop_or_creation_applies_to_a_relation_that_was_created_after_the_base() {
    let numbers = [1, 2, 3, 4].map(RelationNumber);
    let [dropped, replaced, recreated, anonymous] = numbers;
    for is_advanced in [false, true] {
        let writer = TestNode::start(|_| {});
        let mut standby = Standby::start(&writer, 16);
        let create = |number| {
            writer
                .manager
                .create(number, RelationKind::Permanent)
                .unwrap()
        };
        standby.replayer.set_position(10);
        for number in numbers {
            let relation = create(number);
            let local = if number == anonymous {
                standby.replayer.find_or_insert_by_number(number).unwrap()
            } else {
                let lsn = writer.manager.flush_log().unwrap();
                standby.find_relation_at(relation, lsn).unwrap()
            };
            standby.replayer.zero_extend(local, MAIN, 1).unwrap();
            (standby
                .node
                .write(local, MAIN, BlockNumber(0), &[&create_page(0, 1)]))
            .unwrap();
            writer.manager.drop_relation(relation).unwrap();
        }
        // The host's log has only this drop, and neither of the following creations.
        standby.replayer.set_position(20);
        standby.replayer.drop_relation(recreated);
        for number in [replaced, recreated] {
            let relation = create(number);
            writer.manager.zero_extend(relation, MAIN, 2).unwrap();
            write_pages(&writer.manager, relation, 0..2, 2).unwrap();
        }
        let lsn = writer.manager.flush_log().unwrap();

        let mut removed_numbers = Vec::new();
        if is_advanced {
            removed_numbers = standby.replayer.advance_base(lsn, 10).unwrap();
        }
        let _service = standby.start_service();
        removed_numbers.extend(standby.replayer.promote(0, flush_no_buffers).unwrap());
        removed_numbers.sort();
        assert_eq!(removed_numbers, [dropped, replaced, anonymous]);
        standby.node.drain_overlay().unwrap();
        assert_eq!(
            numbers.map(|number| writer.read_published(number, MAIN)),
            [None, Some(vec![2, 2]), Some(vec![2, 2]), None]
        );
    }
}

/// Returns a writer whose store retains a dropped generation only for a reader lease.
fn start_writer_without_retention() -> TestNode {
    let cluster =
        TestCluster::start_with_config(3, |config| config.database.retention = Duration::ZERO);
    TestNode::start_with_cluster(cluster, |_| {})
}

/// Creates `NUMBER` with two pages of `version`, and flushes the writer's log.
fn create_stored_relation(manager: &StorageManager, version: u32) -> RelationId {
    let relation = manager.create(NUMBER, RelationKind::Permanent).unwrap();
    manager.zero_extend(relation, MAIN, 2).unwrap();
    write_pages(manager, relation, 0..2, version).unwrap();
    manager.flush_log().unwrap();
    relation
}

fn wait_until_reclaimed(writer: &TestNode, relation: RelationId) {
    let mut client = StoreClient::new(&writer.config.store).unwrap();
    wait_until(|| match client.find_generation(DatabaseId(0), relation) {
        Ok(info) if info.is_none_or(|info| info.generation > relation.generation) => Ok(()),
        result => Err(result),
    });
}

/// The host logs a creation during a checkpoint, and not the drop that follows it. The node advances
/// to that checkpoint, and is promoted once the store has reclaimed the relation.
///
/// Returns the numbers from `advance_base` and `promote`, and the stored page versions.
fn promote_after_unlogged_drop_in_checkpoint(
    is_generation_logged: bool,
) -> (Vec<RelationNumber>, Option<Vec<u32>>) {
    let writer = start_writer_without_retention();
    let mut standby = Standby::start(&writer, 16);
    let relation = create_stored_relation(&writer.manager, 1);
    standby.replayer.set_position(10);
    match is_generation_logged {
        true => standby.find_relation_at(relation, writer.manager.flush_log().unwrap()),
        false => standby.replayer.find_or_insert_by_number(NUMBER).ok(),
    }
    .unwrap();
    standby.replay_write(11, 0, 1).unwrap();
    writer.manager.drop_relation(relation).unwrap();
    let lsn = writer.manager.flush_log().unwrap();
    let mut removed_numbers = standby.replayer.advance_base(lsn, 5).unwrap();
    wait_until_reclaimed(&writer, relation);
    let _service = standby.start_service();
    removed_numbers.extend(standby.replayer.promote(0, flush_no_buffers).unwrap());
    standby.node.drain_overlay().unwrap();
    (removed_numbers, writer.read_published(NUMBER, MAIN))
}

#[test]
fn unlogged_drop_applies_to_a_relation_that_was_created_during_a_checkpoint() {
    for is_generation_logged in [true, false] {
        let result = promote_after_unlogged_drop_in_checkpoint(is_generation_logged);
        assert_eq!(result, (vec![NUMBER], None), "{is_generation_logged}");
    }
}

#[test]
fn advance_keeps_a_new_relation_that_the_store_dropped_after_the_new_base() {
    for is_created_before_base in [false, true] {
        let (writer, other) = start_writer();
        let mut standby = Standby::start(&writer, 16);
        writer.manager.drop_relation(other).unwrap();
        standby.replayer.drop_relation(NUMBER);
        let early_lsn = writer.manager.flush_log().unwrap();
        let relation = create_stored_relation(&writer.manager, 2);
        let late_lsn = writer.manager.flush_log().unwrap();
        writer.manager.drop_relation(relation).unwrap();
        writer.manager.flush_log().unwrap();
        standby.replayer.set_position(10);
        standby.find_relation_at(relation, late_lsn).unwrap();
        standby.replay_write(11, 0, 2).unwrap();
        let lsn = if is_created_before_base {
            late_lsn
        } else {
            early_lsn
        };
        assert_eq!(standby.replayer.advance_base(lsn, 5), Ok(vec![]));
        assert_eq!(standby.read_versions(), Ok(vec![2, 2]));
    }
}

#[test]
fn creation_without_a_generation_survives_the_drop_of_a_predecessor() {
    for is_predecessor_logged in [false, true] {
        let writer = TestNode::start(|_| {});
        let mut standby = Standby::start(&writer, 16);
        let predecessor = create_stored_relation(&writer.manager, 1);
        writer.manager.drop_relation(predecessor).unwrap();
        let lsn = writer.manager.flush_log().unwrap();
        if is_predecessor_logged {
            standby.replayer.set_position(4);
            standby.replayer.find_or_insert_by_number(NUMBER).unwrap();
            standby.replayer.drop_relation(NUMBER);
        }
        create_logged_relation(&writer.manager, NUMBER, RelationKind::Permanent);
        standby.replayer.set_position(10);
        standby.replayer.find_or_insert_by_number(NUMBER).unwrap();
        standby.replay_write(11, 0, 7).unwrap();
        assert_eq!(standby.replayer.advance_base(lsn, 5), Ok(vec![]));
        assert_eq!(standby.promote_and_drain(), []);
        assert_eq!(writer.read_published(NUMBER, MAIN), Some(vec![7]));
    }
}

#[test]
fn creation_without_a_generation_survives_the_retry_of_a_failed_advance() {
    const REBUILT: RelationNumber = RelationNumber(100);
    let writer = TestNode::start(|config| config.limits.max_relations = 8);
    writer.stage_build(REBUILT, 1).finish(|_| Ok(())).unwrap();
    let mut standby = Standby::start(&writer, 16);
    let predecessor = create_stored_relation(&writer.manager, 1);
    writer.manager.drop_relation(predecessor).unwrap();
    writer.stage_build(REBUILT, 2).finish(|_| Ok(())).unwrap();
    let lsn = writer.manager.flush_log().unwrap();
    create_logged_relation(&writer.manager, NUMBER, RelationKind::Permanent);
    standby.replayer.set_position(4);
    standby.replayer.find_or_insert_by_number(NUMBER).unwrap();
    standby.replayer.drop_relation(NUMBER);
    standby.replayer.set_position(10);
    standby.replayer.find_or_insert_by_number(NUMBER).unwrap();
    standby.replay_write(11, 0, 7).unwrap();

    // The replacement of `REBUILT`, the last step of the advance, needs a free catalog entry.
    let other_numbers = (101..107).map(RelationNumber);
    for number in other_numbers.clone() {
        standby.replayer.find_or_insert_by_number(number).unwrap();
    }
    assert_error!(
        standby.replayer.advance_base(lsn, 5),
        Error::CatalogFull { .. }
    );
    other_numbers.for_each(|number| standby.replayer.drop_relation(number));
    assert_eq!(standby.replayer.advance_base(lsn, 5), Ok(vec![REBUILT]));
    assert_eq!(standby.promote_and_drain(), []);
    assert_eq!(writer.read_published(NUMBER, MAIN), Some(vec![7]));
}

#[test]
fn promotion_keeps_the_successor_of_a_relation_that_an_advance_removed() {
    let writer = TestNode::start(|_| {});
    let mut standby = Standby::start(&writer, 16);
    let predecessor = create_stored_relation(&writer.manager, 1);
    standby.replayer.set_position(4);
    standby.replayer.find_or_insert_by_number(NUMBER).unwrap();
    // The host's log has neither this drop nor the successor.
    writer.manager.drop_relation(predecessor).unwrap();
    let lsn = writer.manager.flush_log().unwrap();
    create_stored_relation(&writer.manager, 2);
    standby.replayer.set_position(10);
    assert_eq!(standby.replayer.advance_base(lsn, 5), Ok(vec![NUMBER]));
    assert_eq!(standby.promote_and_drain(), []);
    assert_eq!(writer.read_published(NUMBER, MAIN), Some(vec![2, 2]));
}

#[test]
fn build_that_the_store_dropped_still_removes_its_predecessor() {
    let (writer, predecessor) = start_writer();
    let mut standby = Standby::start(&writer, 16);
    let report = writer.stage_build(NUMBER, 2).finish(|_| Ok(())).unwrap();
    writer.manager.drop_relation(report.relation).unwrap();
    let lsn = writer.manager.flush_log().unwrap();
    assert!(standby.find_relation(predecessor).is_some());
    assert_eq!(standby.find_relation_at(report.relation, lsn), None);
    assert_eq!(standby.node.list_relations(), []);
}

#[test]
fn retained_generation_is_skipped_at_an_lsn_after_its_drop() {
    let writer = TestNode::start(|_| {});
    let mut standby = Standby::start(&writer, 16);
    let relation = create_stored_relation(&writer.manager, 1);
    writer.manager.drop_relation(relation).unwrap();
    let lsn = writer.manager.flush_log().unwrap();
    assert_eq!(standby.find_relation_at(relation, lsn), None);
}

#[test]
fn adoption_of_a_build_after_the_loss_of_the_lease_stops_the_node() {
    for has_commit_record in [true, false] {
        let writer = start_writer_without_retention();
        let report = writer.stage_build(NUMBER, 4).finish(|_| Ok(())).unwrap();
        write_pages(&writer.manager, report.relation, 0..1, 2).unwrap();
        let base_lsn = writer.manager.flush_log().unwrap();
        let mut standby = Standby::start(&writer, 16);
        let (later, _) = create_logged_relation(
            &writer.manager,
            RelationNumber(100),
            RelationKind::Permanent,
        );
        write_pages(&writer.manager, report.relation, 0..1, 3).unwrap();
        writer.manager.flush_log().unwrap();
        let (mut client, database) = (
            StoreClient::new(&writer.config.store).unwrap(),
            DatabaseId(0),
        );
        // The service replaces an expired lease while that is possible.
        wait_until(|| {
            let status =
                client.send_admin_request(Route::Leader(database), AdminRequest::GetNodeStatus);
            if let Ok(AdminResponse::NodeStatus(status)) = status {
                (status.reader_leases.iter())
                    .for_each(|status| client.release_reader_lease(status.lease).unwrap());
            }
            let is_reclaimed = |node| {
                let request = Request::ListChanges {
                    database,
                    after: base_lsn,
                    last: base_lsn,
                    cursor: None,
                };
                let result = client.send_request(Route::Nodes(&[StoreNodeId(node)]), &request);
                matches!(
                    result,
                    Err(ClientError::Store(StoreError::HistoryReclaimed { .. }))
                )
            };
            (0..3)
                .all(is_reclaimed)
                .then_some(())
                .ok_or("a replica retains the base")
        });
        if has_commit_record {
            let sizes = [Some(4), None, None, None];
            let result = (standby.replayer).adopt_build(report.relation, report.commit_lsn, sizes);
            assert_error!(result, Error::NodeStopped { .. });
        } else {
            let stored = pagestage_proto::decode(&pagestage_proto::encode(&(later, base_lsn)));
            let result = standby.replayer.find_replayed_relation(stored.unwrap());
            assert_error!(result, Error::NodeStopped { .. });
        }
    }
}

#[test]
fn late_node_skips_a_reclaimed_generation() {
    for has_successor in [false, true] {
        let mut writer = start_writer_without_retention();
        let predecessor = create_stored_relation(&writer.manager, 1);
        let lsn = writer.manager.flush_log().unwrap();
        writer.restart();
        // The host's log has neither this drop nor the successor.
        writer.manager.drop_relation(predecessor).unwrap();
        if has_successor {
            let successor = create_stored_relation(&writer.manager, 2);
            assert!(successor.generation.epoch() > predecessor.generation.epoch());
        }
        wait_until_reclaimed(&writer, predecessor);

        let mut standby = Standby::start(&writer, 16);
        standby.replayer.set_position(10);
        assert_eq!(standby.find_relation_at(predecessor, lsn), None);
        assert_eq!(standby.promote_and_drain(), []);
        let expected = has_successor.then(|| vec![2, 2]);
        assert_eq!(writer.read_published(NUMBER, MAIN), expected);
    }
}

#[test]
fn promotion_does_not_restore_a_reclaimed_relation_that_was_replayed_by_number() {
    let writer = start_writer_without_retention();
    let relation = create_stored_relation(&writer.manager, 1);
    // The host's log lacks this drop.
    writer.manager.drop_relation(relation).unwrap();
    wait_until_reclaimed(&writer, relation);

    let mut standby = Standby::start(&writer, 16);
    standby.replayer.set_position(10);
    standby.replayer.find_or_insert_by_number(NUMBER).unwrap();
    standby.replay_write(11, 0, 1).unwrap();
    assert_eq!(standby.promote_and_drain(), [NUMBER]);
    assert_eq!(writer.read_published(NUMBER, MAIN), None);
}

#[test]
fn change_of_an_unlogged_creation_applies_to_that_generation() {
    for predecessor in ["none", "in the base", "replayed"] {
        let mut writer = TestNode::start(|_| {});
        let mut dropped =
            (predecessor == "in the base").then(|| create_stored_relation(&writer.manager, 1));
        let [mut first, mut second] = [(); 2].map(|()| Standby::start(&writer, 16));
        if predecessor == "replayed" {
            let relation = create_stored_relation(&writer.manager, 1);
            let lsn = writer.manager.flush_log().unwrap();
            second.replayer.set_position(5);
            second.find_relation_at(relation, lsn).unwrap();
            second.replay_write(6, 1, 1).unwrap();
            dropped = Some(relation);
            // The successor has a later epoch.
            writer.restart();
        }
        // The host's log has neither this drop nor the successor.
        dropped.inspect(|&relation| writer.manager.drop_relation(relation).unwrap());
        let successor = create_stored_relation(&writer.manager, 2);
        let first_service = first.start_service();
        first.replayer.promote(0, flush_no_buffers).unwrap();
        let manager = first.node.get_manager();
        let lsn = manager.flush_log().unwrap();
        // The store is ahead of the second node's replay.
        write_pages(manager, successor, 1..2, 4).unwrap();
        manager.flush_log().unwrap();
        drop(first_service);

        second.replayer.set_position(10);
        second.find_relation_at(successor, lsn).expect(predecessor);
        second.replay_write(11, 0, 3).unwrap();
        assert_eq!(second.read_versions(), Ok(vec![3, 2]), "{predecessor}");
        second.replay_write(12, 1, 4).unwrap();
        assert_eq!(second.promote_and_drain(), []);
        assert_eq!(writer.read_published(NUMBER, MAIN), Some(vec![3, 4]));
    }
}

#[test]
fn confirmation_waits_until_the_store_has_the_creation() {
    let mut writer = TestNode::start(|_| {});
    let mut standby = Standby::start(&writer, 16);
    writer.manager.wait_for_read_lease().unwrap();
    let interrupted = writer.attach();
    (0..3).for_each(|index| writer.cluster.stop_node(index));
    let relation = (writer.manager.create(NUMBER, RelationKind::Permanent)).unwrap();
    interrupted.set_interrupt_callback(|| true);
    assert_error!(
        interrupted.confirm_relations(&[relation]),
        Error::Interrupted
    );
    (0..3).for_each(|index| writer.cluster.start_node(index));

    let generation = Generation(relation.generation.0 + 1);
    let relations = [
        relation,
        RelationId {
            generation,
            ..relation
        },
    ];
    assert_error!(
        writer.manager.confirm_relations(&relations),
        Error::RelationNotFound(_)
    );
    let stored = writer.manager.confirm_relations(&[relation]).unwrap()[0];
    let local = standby.replayer.find_replayed_relation(stored);
    assert_eq!(local, Ok(Some(standby.get_relation())));
    assert_eq!(standby.read_versions(), Ok(vec![]));
}

#[test]
fn second_promotion_keeps_the_generation_of_the_first_one() {
    for is_generation_logged in [false, true] {
        let writer = TestNode::start(|_| {});
        let [mut first, mut second] = [(); 2].map(|()| Standby::start(&writer, 16));
        let logged = create_logged_relation(&writer.manager, NUMBER, RelationKind::Permanent);
        for standby in [&mut first, &mut second] {
            standby.replayer.set_position(10);
            match is_generation_logged.then_some(logged) {
                Some((relation, lsn)) => standby.find_relation_at(relation, lsn).unwrap(),
                None => standby.replayer.find_or_insert_by_number(NUMBER).unwrap(),
            };
            standby.replay_write(11, 0, 7).unwrap();
        }
        let first_service = first.start_service();
        assert_eq!(first.replayer.promote(0, flush_no_buffers), Ok(vec![]));
        first.node.get_manager().flush_log().unwrap();
        let relation = find_stored_relation(&writer);
        drop(first_service);

        assert_eq!(second.promote_and_drain(), []);
        assert_eq!(writer.read_published(NUMBER, MAIN), Some(vec![7]));
        assert_eq!(find_stored_relation(&writer), relation);
    }
}

fn find_stored_relation(writer: &TestNode) -> RelationId {
    let stored = (writer.manager).lookup_remote_relation(DatabaseId(0), NUMBER, ReadPoint::Latest);
    stored.unwrap().1.unwrap().relation
}

/// If the promotion ended after a drop, the next one would take it for an unlogged drop of the writer.
#[test]
fn promotion_drops_no_relation_whose_creation_is_in_the_base() {
    let writer = TestNode::start(|_| {});
    let relation = create_stored_relation(&writer.manager, 1);
    let mut late = Standby::start(&writer, 16);
    // The base follows both the drop of a predecessor and the creation.
    late.replayer.set_position(10);
    late.replayer.drop_relation(NUMBER);
    late.replayer.find_or_insert_by_number(NUMBER).unwrap();
    late.replay_write(11, 0, 1).unwrap();
    late.replay_write(12, 1, 1).unwrap();
    assert_eq!(late.promote_and_drain(), []);
    assert_eq!(find_stored_relation(&writer), relation);
    assert_eq!(writer.read_published(NUMBER, MAIN), Some(vec![1, 1]));
}

#[test]
fn promotion_repeats_no_truncation_before_a_checkpoint_in_the_base() {
    let (writer, relation) = start_writer();
    writer.manager.truncate(relation, MAIN, 0).unwrap();
    writer.manager.zero_extend(relation, MAIN, 1).unwrap();
    write_pages(&writer.manager, relation, 0..1, 2).unwrap();
    let lsn = writer.manager.flush_log().unwrap();
    let mut standby = Standby::start(&writer, 16);
    let local = standby.get_relation();
    standby.replayer.set_position(10);
    standby.replayer.truncate(local, MAIN, 0).unwrap();
    standby.replay_write(11, 0, 2).unwrap();
    assert_eq!(standby.replayer.advance_base(lsn, 11), Ok(vec![]));

    let _service = standby.start_service();
    assert_eq!(standby.replayer.promote(0, flush_no_buffers), Ok(vec![]));
    standby.node.get_manager().flush_log().unwrap();
    // If the node ended before its drain, no recovery would replay this page.
    assert_eq!(writer.read_published(NUMBER, MAIN), Some(vec![2]));
}

#[test]
fn node_stops_after_an_override_has_lost_its_base() {
    let (mut writer, _) = start_writer();
    // Node 2 must have a log, which it acknowledges while node 0 is down.
    writer.cluster.stop_node(0);
    create_logged_relation(&writer.manager, RelationNumber(8), RelationKind::Permanent);
    writer.cluster.start_node(0);
    writer.cluster.wait_until_ready();
    writer.cluster.stop_node(2);
    create_logged_relation(&writer.manager, RelationNumber(9), RelationKind::Permanent);
    let standby = Standby::start(&writer, 16);
    for node in [0, 1] {
        writer.cluster.stop_node(node);
        std::fs::remove_dir_all(&writer.cluster.get_config_mut(node).data_directory).unwrap();
    }
    (0..3).for_each(|node| writer.cluster.start_node(node));
    let mut client = StoreClient::new(&writer.config.store).unwrap();
    let error = wait_until(|| {
        for node in [0, 1, 2].map(StoreNodeId) {
            // It is refused on a node that has not yet heard from all voters.
            let _ =
                client.send_admin_request(Route::Nodes(&[node]), AdminRequest::OverrideQuarantine);
        }
        standby.service.check_health().err().ok_or("the node runs")
    });
    assert!(
        error.to_string().contains("past the end of the log"),
        "{error}"
    );
}

#[test]
fn attachment_that_outlives_its_service_is_stopped() {
    let (writer, _) = start_writer();
    let old = Standby::start(&writer, 16);
    old.replay_write(1, 0, 2).unwrap();
    let relation = old.get_relation();
    let old_file = std::fs::File::open(old.directory.path().join(OVERLAY_FILE_NAME)).unwrap();
    drop(old.service);
    let standby = Standby::start_in(&writer, 16, old.directory);
    standby.replay_write(1, 1, 3).unwrap();

    let mut page = create_page(0, 4);
    let result = old.node.write(relation, MAIN, BlockNumber(0), &[&page]);
    assert_error!(result, Error::NodeStopped { .. });
    let result = old
        .node
        .read(relation, MAIN, BlockNumber(0), &mut [&mut page]);
    assert_error!(result, Error::NodeStopped { .. });
    // A write that had passed its check would not reach the new node's file either.
    assert_eq!(old_file.metadata().unwrap().len(), 0);
    assert_eq!(standby.read_versions(), Ok(vec![1, 3, 1, 1]));
}

#[test]
fn slot_of_a_dead_process_is_reused() {
    let processes = ProcessTest::start(1 << 30, |region, argument| {
        let config = serde_json::from_str(argument).unwrap();
        // Like an exit that runs no destructor.
        std::mem::forget(wait_until(|| StorageManager::attach(region, &config)));
    });
    let (writer, _) = start_writer();
    let directory = TempDir::new().unwrap();
    let mut config = NodeConfig::new(DatabaseId(0), directory.path(), writer.config.store.clone());
    config.limits.max_processes = 2;
    config.staging.quota = ByteSize::mib(64);
    config.page_cache.max_size = ByteSize::mib(1);
    initialize_memory(&processes.region, &config).unwrap();
    let read_only = create_read_only_config(16);
    let overlay_region = create_region(read_only.compute_memory_size(&config));
    let manager = StorageManager::attach(&processes.region, &config).unwrap();
    let node = ReadOnlyNode::attach(manager, &overlay_region, &read_only).unwrap();
    let service = ReadOnlyService::start(node, &read_only).unwrap();
    for _ in 0..4 {
        let child = processes.spawn_child(&serde_json::to_string(&config).unwrap());
        assert!(child.wait_for_exit().success());
    }
    assert_eq!(service.check_health(), Ok(()));
}
