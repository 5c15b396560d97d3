//! Faults of store processes: pauses, partitions, stalled and failed syncs, and power loss.

mod elections;
mod unusable_leaders;

use std::fs;
use std::time::{Duration, Instant};

use pagestage_client::{LogAppender, Route, StoreClient};
use pagestage_cluster::{ClusterOptions, LocalCluster, Node};
use pagestage_fault::{
    Action, ArmedFault, FaultController, MUTATION_VARIABLE, Mutation, PowerLoss, Rule,
    discard_unsynced_writes,
};
use pagestage_proto::admin::{AdminRequest, AdminResponse, GroupId, ReplicaRole, ReplicaStatus};
use pagestage_proto::{
    DatabaseId, Epoch, Generation, Lsn, ReadPoint, Record, RelationId, RelationNumber, Request,
    Response, ResponseResult, StoreNodeId, Visibility, WriterId,
};
use pagestage_store::testing::wait_until;
use pagestage_transport::{Channel, Direction, get_partition_point};
use rustix::io::Errno;
use rustix::process::{Pid, Resource, Rlimit, prlimit};

const DATABASE: DatabaseId = DatabaseId(0);
const TIMEOUT: Duration = Duration::from_secs(60);
const NODES: [Node; 3] = [Node::Store(0), Node::Store(1), Node::Store(2)];
/// The preferred leader of the first database.
const LEADER: Node = NODES[0];
const FOLLOWER: Node = NODES[1];

/// Three store processes and a writer that creates one relation per LSN.
struct Store {
    cluster: LocalCluster,
    client: StoreClient,
    appender: LogAppender,
    epoch: Epoch,
    record_count: u32,
}

impl Store {
    fn start(mutation: Option<Mutation>) -> Self {
        Self::start_with_options(|options| {
            options.environment.extend(
                mutation.map(|mutation| (MUTATION_VARIABLE.into(), mutation.to_string().into())),
            );
        })
    }

    fn start_with_options(configure: impl FnOnce(&mut ClusterOptions)) -> Self {
        let mut options = ClusterOptions::new(env!("CARGO_BIN_EXE_pagestage"));
        options.compute_node_count = 0;
        options.fault_injection = true;
        configure(&mut options);
        let cluster = LocalCluster::create_temporary(options).unwrap();
        cluster.up().unwrap();
        let mut client = cluster.create_client().unwrap();
        client.set_timeout(Some(TIMEOUT));
        let (writer_epoch, last_lsn) = client.attach_writer(DATABASE, WriterId(1), false).unwrap();
        let appender = LogAppender::new(&client, writer_epoch, last_lsn);
        let mut store = Self {
            cluster,
            client,
            appender,
            epoch: writer_epoch.epoch,
            record_count: 0,
        };
        store.append_records();
        store.wait_for_preferred_leader();
        store
    }

    /// Waits until [`LEADER`] leads and every replica has caught up.
    fn wait_for_preferred_leader(&mut self) {
        self.cluster.up().unwrap();
        self.wait_for_leader_status(|replica| replica.lagging_peers.is_empty());
    }

    fn wait_for_leader_status(
        &mut self,
        predicate: impl Fn(&ReplicaStatus) -> bool,
    ) -> ReplicaStatus {
        wait_until(|| {
            let response = self
                .client
                .send_admin_request(Route::Nodes(&[StoreNodeId(0)]), AdminRequest::GetNodeStatus);
            let AdminResponse::NodeStatus(status) = response.unwrap() else {
                panic!("expected a status")
            };
            let leader = status.replicas.iter().find(|replica| {
                replica.group == GroupId::Database(DATABASE)
                    && replica.role == ReplicaRole::Leader
                    && predicate(replica)
            });
            leader.cloned().ok_or(status.replicas)
        })
    }

    fn append_records(&mut self) -> Lsn {
        for _ in 0..10 {
            self.record_count += 1;
            let relation = RelationId {
                number: RelationNumber(self.record_count.into()),
                generation: Generation::new(self.epoch, self.record_count),
            };
            self.appender.submit_records(vec![Record::CreateRelation {
                relation,
                visibility: Visibility::Public,
            }]);
        }
        self.appender.append_records(Vec::new(), TIMEOUT).unwrap()
    }

    fn verify_replicas(&mut self) {
        self.verify_nodes([0, 1, 2]);
    }

    fn verify_nodes(&mut self, nodes: [u32; 3]) {
        let at = ReadPoint::At(self.appender.get_durable_lsn());
        for node in nodes.map(StoreNodeId) {
            let mut numbers = Vec::new();
            loop {
                let request = Request::ListRelations {
                    database: DATABASE,
                    after: numbers.last().copied().map(RelationNumber),
                    at,
                };
                let response = self
                    .client
                    .send_request(Route::Nodes(&[node]), &request)
                    .unwrap();
                let Response::Relations {
                    relations,
                    has_more,
                    ..
                } = response
                else {
                    panic!("expected relations, got {response:?}")
                };
                numbers.extend(relations.iter().map(|info| info.relation.number.0));
                if !has_more {
                    break;
                }
            }
            assert_eq!(
                numbers,
                Vec::from_iter(1..=u64::from(self.record_count)),
                "node {node}"
            );
        }
    }

    fn arm_point(&self, node: Node, name: &str, rule: Rule) -> ArmedFault {
        FaultController::new(self.cluster.get_fault_directory(node))
            .unwrap()
            .arm_point(name, rule)
            .unwrap()
    }

    /// Restarts a dead node without its unsynced writes.
    fn restart_after_power_loss(&self, node: Node, loss: PowerLoss) {
        discard_unsynced_writes(
            &self.cluster.get_fault_directory(node),
            &self.cluster.get_node_directory(node),
            loss,
        )
        .unwrap();
        assert!(self.cluster.spawn_node(node, &[]).unwrap());
    }
}

fn build_list_request(at: ReadPoint) -> Request {
    Request::ListRelations {
        database: DATABASE,
        after: None,
        at,
    }
}

#[test]
fn a_follower_with_a_full_disk_stops_no_append_and_catches_up_once_it_has_space() {
    let mut store = Store::start(None);
    let full_disk = store.arm_point(
        FOLLOWER,
        "store.log.write",
        Rule::always(Action::Error(Errno::NOSPC.raw_os_error())),
    );
    store.append_records();
    full_disk.wait_for_hit(TIMEOUT).unwrap();
    store.append_records();
    drop(full_disk);
    store.verify_replicas();
}

#[test]
fn appends_continue_while_the_fsync_of_any_one_node_hangs() {
    let mut store = Store::start(None);
    for node in [FOLLOWER, LEADER] {
        let fault = store.arm_point(node, "store.log.fsync", Rule::always(Action::Pause));
        store.append_records();
        fault.wait_for_hit(TIMEOUT).unwrap();
        store.append_records();
        drop(fault);
        store.verify_replicas();
    }
}

#[test]
fn descriptor_exhaustion_during_a_log_rotation_ends_the_process_without_a_signal() {
    let mut store = Store::start_with_options(|options| {
        options.store_overrides = "replication.log_file_size = '4 KiB'".parse().unwrap();
    });
    let log_directory = store.cluster.get_node_directory(FOLLOWER).join("data/log");
    // A rotation creates a file, writes and syncs its header, and then opens the directory.
    let header_write = wait_until(|| {
        store.verify_replicas();
        let fault = store.arm_point(FOLLOWER, "store.log.write", Rule::always(Action::Pause));
        store.append_records();
        fault.wait_for_hit(TIMEOUT).unwrap();
        let has_new_file = (fs::read_dir(&log_directory).unwrap())
            .map(|entry| entry.unwrap().path())
            .filter(|path| path.extension() == Some("raftlog".as_ref()))
            .any(|path| fs::read(path).unwrap().iter().all(|byte| *byte == 0));
        has_new_file.then_some(fault).ok_or("no rotation")
    });
    let fault = store.arm_point(FOLLOWER, "store.log.fsync", Rule::always(Action::Pause));
    drop(header_write);
    fault.wait_for_hit(TIMEOUT).unwrap();
    let pid = Pid::from_raw(store.cluster.get_pid(FOLLOWER).unwrap() as i32).unwrap();
    let limit = Rlimit {
        current: Some(3),
        maximum: Some(3),
    };
    prlimit(Some(pid), Resource::Nofile, limit).unwrap();
    drop(fault);
    let status = store.cluster.wait_for_exit(FOLLOWER, TIMEOUT).unwrap();
    assert!(matches!(status.unwrap().code(), Some(1..)), "{status:?}");
    store.restart_after_power_loss(FOLLOWER, PowerLoss::DiscardAll);
    store.verify_replicas();
}

#[test]
fn a_failed_fsync_ends_the_process() {
    let mut store = Store::start(None);
    let _fault = store.arm_point(
        LEADER,
        "store.log.fsync",
        Rule::once(Action::Error(Errno::IO.raw_os_error())),
    );
    store.append_records();
    assert!(
        !store
            .cluster
            .wait_for_exit(LEADER, TIMEOUT)
            .unwrap()
            .unwrap()
            .success()
    );
    store.restart_after_power_loss(LEADER, PowerLoss::DiscardAll);
    store.verify_replicas();
}

#[test]
fn a_leader_recovers_from_torn_writes_at_each_step_of_an_append() {
    let points = [
        "store.log.write",
        "store.log.fsync",
        "store.log.after_fsync",
        "store.apply.before",
        "store.apply.after",
        "store.append.reply",
    ];
    let mut store = Store::start(None);
    for (seed, point) in (0..).zip(points) {
        store.wait_for_preferred_leader();
        let _fault = store.arm_point(LEADER, point, Rule::once(Action::Kill));
        wait_until(|| {
            store.append_records();
            store.cluster.get_pid(LEADER).map_or(Ok(()), |_| Err(point))
        });
        store.cluster.wait_for_exit(LEADER, TIMEOUT).unwrap();
        store.restart_after_power_loss(LEADER, PowerLoss::Tear { seed });
        store.verify_replicas();
    }
}

/// Starts the dead [`FOLLOWER`], and simulates a power loss at its second arrival at `point`.
fn interrupt_recovery(store: &Store, point: &str) {
    let fault = store.arm_point(
        FOLLOWER,
        point,
        Rule::once(Action::Pause).with_skip_count(1),
    );
    store.cluster.spawn_node(FOLLOWER, &[]).unwrap();
    fault.wait_for_hit(TIMEOUT).unwrap();
    store.cluster.kill_node(FOLLOWER).unwrap();
    store.restart_after_power_loss(FOLLOWER, PowerLoss::DiscardAll);
}

#[test]
fn a_node_recovers_from_power_loss_during_replay() {
    let mut store = Store::start(None);
    store.append_records();
    store.verify_replicas();
    store.cluster.kill_node(FOLLOWER).unwrap();
    interrupt_recovery(&store, "store.recovery.replay");
    store.verify_replicas();
}

/// Returns a store whose dead [`FOLLOWER`] needs a snapshot: its disk is empty, and the log compacted.
fn start_with_erased_follower() -> Store {
    let mut store = Store::start_with_options(|options| {
        options.store_overrides = "database.checkpoint_interval = '100ms'".parse().unwrap();
    });
    store.wait_for_leader_status(|replica| replica.first_index > replica.last_index);
    store.cluster.kill_node(FOLLOWER).unwrap();
    fs::remove_dir_all(store.cluster.get_node_directory(FOLLOWER)).unwrap();
    store
}

#[test]
fn a_node_recovers_from_power_loss_between_a_snapshot_and_its_log_record() {
    let mut store = start_with_erased_follower();
    // The first snapshot is the metadata group's, and the second is the database's.
    interrupt_recovery(&store, "store.snapshot.installed");
    store.append_records();
    store.verify_replicas();
}

#[test]
fn a_snapshot_that_a_partition_dropped_is_sent_again_before_its_timeout() {
    let mut store = start_with_erased_follower();
    let [before_send, after_send] = ["store.snapshot.send", "store.snapshot.sent"]
        .map(|point| store.arm_point(LEADER, point, Rule::once(Action::Pause)));
    store.cluster.spawn_node(FOLLOWER, &[]).unwrap();
    before_send.wait_for_hit(TIMEOUT).unwrap();
    let point = get_partition_point(Direction::Send, Some(StoreNodeId(1)));
    let partition = store.arm_point(LEADER, &point, Rule::always(Action::Trigger));
    drop(before_send);
    after_send.wait_for_hit(TIMEOUT).unwrap();
    drop((partition, after_send));
    // Half of the time for which the sender waits for an installation.
    store.client.set_timeout(Some(Duration::from_secs(30)));
    store.verify_replicas();
}

#[test]
fn power_loss_of_all_nodes_loses_records_only_without_the_fsync() {
    for mutation in [None, Some(Mutation::AcknowledgeBeforeFsync)] {
        let mut store = Store::start(mutation);
        let acknowledged_lsn = store.append_records();
        store.cluster.kill_all_nodes().unwrap();
        NODES
            .into_iter()
            .for_each(|node| store.restart_after_power_loss(node, PowerLoss::DiscardAll));
        let last_lsn = store.client.get_latest_lsn(DATABASE).unwrap();
        assert_eq!(last_lsn < acknowledged_lsn, mutation.is_some());
    }
}

#[test]
fn a_replaced_disk_loses_records_only_without_the_quarantine() {
    for mutation in [None, Some(Mutation::VoteFromOldDisk)] {
        let mut store = Store::start(mutation);
        store.cluster.kill_node(NODES[2]).unwrap();
        let acknowledged_lsn = store.append_records();
        store.cluster.kill_all_nodes().unwrap();
        fs::remove_dir_all(store.cluster.get_node_directory(FOLLOWER)).unwrap();
        for node in [FOLLOWER, NODES[2]] {
            store.cluster.spawn_node(node, &[]).unwrap();
        }
        if mutation.is_some() {
            assert!(store.client.get_latest_lsn(DATABASE).unwrap() < acknowledged_lsn);
        } else {
            wait_until(|| match store.cluster.check_readiness(FOLLOWER) {
                Err(reason) if reason.ends_with("store node 0") => Ok(()),
                readiness => Err(readiness),
            });
            store.cluster.up().unwrap();
            store.verify_replicas();
        }
    }
}

#[test]
fn a_persistently_slow_follower_is_replaced() {
    let mut store = Store::start_with_options(|options| {
        options.store_node_count = 4;
        options.store_overrides = toml::toml! { replication.node_timeout = "2s" };
    });
    let delay = Rule::always(Action::Delay(Duration::from_secs(1)));
    let slow_disk = store.arm_point(FOLLOWER, "store.log.fsync", delay);
    wait_until(|| {
        store.append_records();
        let map = store.client.get_cluster_map().unwrap();
        (!map.placements[&DATABASE].contains(&StoreNodeId(1)))
            .then_some(())
            .ok_or(map)
    });
    store.verify_nodes([0, 2, 3]);
    drop(slow_disk);
}
