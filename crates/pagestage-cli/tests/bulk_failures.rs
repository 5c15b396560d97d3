//! Publishes through real processes while disks fill, syncs fail, credits are lost and nodes die.

#[allow(dead_code)]
#[path = "commands/harness.rs"]
mod harness;

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::Duration;

use harness::{BackgroundCommand, TestCluster, generate_pages, list_paths, wait_until};
use pagestage::BuildOptions;
use pagestage_buffer::PageId;
use pagestage_client::bulk::BulkPool;
use pagestage_cluster::{ClusterOptions, Node};
use pagestage_fault::{
    Action, ArmedFault, FaultController, MUTATION_VARIABLE, Mutation, PowerLoss, Rule,
    discard_unsynced_writes,
};
use pagestage_proto::bulk::{BulkRequest, BulkResponse};
use pagestage_proto::{BlockNumber, DatabaseId, Fork, PAGE_SIZE, RelationNumber};
use pagestage_transport::{Direction, get_partition_point};
use rustix::io::Errno;

/// Only ends a test that hangs.
const TEST_TIMEOUT: Duration = Duration::from_secs(120);
const LIVE_RELATION: u64 = 1;
const NEW_RELATION: u64 = 2;
const EXTENT_COUNT: usize = 64;
const PAGE_COUNT: usize = 8 * EXTENT_COUNT;

fn start_cluster(configure: impl FnOnce(&mut ClusterOptions)) -> TestCluster {
    TestCluster::start_with(|options| {
        options.fault_injection = true;
        options.store_overrides = toml::toml! {
            bulk.credit_timeout = "1s"
            bulk.maintenance_interval = "100ms"
        };
        options.compute_overrides = toml::toml! {
            buffer.size = "128KiB"
            staging.segment_size = "64KiB"
            publish.mode = "streamed"
            publish.min_upload_size = "0B"
            upload.extent_page_count = 8
            upload.store_full_timeout = "1h"
        };
        configure(options);
    })
}

fn arm_point(cluster: &TestCluster, node: Node, name: &str, rule: Rule) -> ArmedFault {
    let controller = FaultController::new(cluster.get_fault_directory(node)).unwrap();
    controller.arm_point(name, rule).unwrap()
}

fn arm_store_nodes(cluster: &TestCluster, name: &str, rule: Rule) -> Vec<ArmedFault> {
    let nodes = cluster.list_store_nodes().into_iter();
    nodes
        .map(|node| arm_point(cluster, node, name, rule))
        .collect()
}

fn wait_for_hits(faults: &[ArmedFault]) {
    for fault in faults {
        fault.wait_for_hit(TEST_TIMEOUT).unwrap();
    }
}

fn create_error_rule(errno: Errno) -> Rule {
    Rule::always(Action::Error(errno.raw_os_error()))
}

/// A running import of [`NEW_RELATION`] that has all its input.
struct Publish {
    import: BackgroundCommand,
    build_id: String,
    pages: Vec<u8>,
}

impl Publish {
    fn start(cluster: &TestCluster) -> Self {
        let pages = generate_pages(NEW_RELATION, PAGE_COUNT);
        let (mut import, build_id) = cluster.start_import(NEW_RELATION, &pages);
        import.close_stdin();
        Self {
            import,
            build_id,
            pages,
        }
    }

    /// Waits for the commit, verifies every page, and returns the build id.
    #[track_caller]
    fn assert_commits(self, cluster: &TestCluster) -> String {
        self.import.wait_for_exit().assert_success();
        cluster.assert_contents(NEW_RELATION, &self.pages);
        self.build_id
    }

    /// Waits for the abort, and then until no staged file and no extent file of the build remains.
    #[track_caller]
    fn assert_aborts(self, cluster: &TestCluster, expected_reason: &str) {
        self.import.wait_for_exit().assert_exit_code(1);
        cluster.wait_for_build(&self.build_id, |status| {
            status["abort_reason"] == expected_reason
        });
        let verify_command = format!("relation verify --database 0 --relation {NEW_RELATION}");
        cluster.run_command(&verify_command).assert_exit_code(3);
        cluster.wait_for_empty_staging();
        wait_until("the build's extent files are deleted", || {
            list_extent_files(cluster, &self.build_id).is_empty()
        });
    }
}

fn list_extent_files(cluster: &TestCluster, build_id: &str) -> Vec<PathBuf> {
    let mut paths = list_paths(cluster.get_directory());
    paths.retain(|path| {
        path.to_str()
            .unwrap()
            .contains(&format!("/extents/{build_id}."))
    });
    paths
}

/// Returns how many intact copies of the build's extents each store node reports.
fn count_copies(cluster: &TestCluster, build_id: &str) -> Vec<usize> {
    let mut client = cluster.create_client().unwrap();
    let members = client.get_cluster_map().unwrap().members;
    let pool = BulkPool::new(client.connector().clone());
    let request = BulkRequest::ListExtents(build_id.parse().unwrap());
    let count_on_member = |member| match pool.call(member, &request, TEST_TIMEOUT).unwrap() {
        BulkResponse::Extents(headers) => headers.len(),
        response => panic!("unexpected response {response:?}"),
    };
    members.iter().map(count_on_member).collect()
}

#[track_caller]
fn wait_for_three_copies(cluster: &TestCluster, build_id: &str) {
    wait_until("every extent has three copies", || {
        count_copies(cluster, build_id) == [EXTENT_COUNT; 3]
    });
}

#[test]
fn publish_resumes_when_a_full_store_has_space_again() {
    let cluster = start_cluster(|_| {});
    let live_pages = generate_pages(LIVE_RELATION, 100);
    cluster.import_pages(LIVE_RELATION, &live_pages);
    let rule = create_error_rule(Errno::NOSPC).with_skip_count(20);
    let faults = arm_store_nodes(&cluster, "bulk.extent.write", rule);
    let publish = Publish::start(&cluster);
    cluster.wait_for_build(&publish.build_id, |status| {
        status["wait_reason"] == "store_full"
    });
    cluster.assert_contents(LIVE_RELATION, &live_pages);

    drop(faults);
    wait_for_three_copies(&cluster, &publish.assert_commits(&cluster));
}

#[test]
fn publish_aborts_cleanly_when_the_store_stays_full() {
    let cluster = start_cluster(|options| {
        options.compute_overrides["upload"]["store_full_timeout"] = "500ms".into();
    });
    let live_pages = generate_pages(LIVE_RELATION, 100);
    cluster.import_pages(LIVE_RELATION, &live_pages);
    let rule = create_error_rule(Errno::NOSPC).with_skip_count(20);
    let _faults = arm_store_nodes(&cluster, "bulk.extent.write", rule);
    Publish::start(&cluster).assert_aborts(&cluster, "store_full");
    cluster.assert_contents(LIVE_RELATION, &live_pages);
    cluster.run_json(&format!(
        "relation drop --database 0 --relation {LIVE_RELATION}"
    ));
}

#[test]
fn full_staging_disk_refuses_new_builds_and_fails_no_eviction() {
    let cluster = start_cluster(|_| {});
    let node = pagestage_compute::attach(cluster.get_node_directory(Node::Compute(0))).unwrap();
    let pages = generate_pages(NEW_RELATION, PAGE_COUNT);
    let options = BuildOptions {
        declared_bytes: pages.len() as u64,
        ..BuildOptions::default()
    };
    let build = node
        .storage()
        .begin_build(RelationNumber(NEW_RELATION), options)
        .unwrap();
    let (relation, fork) = (build.relation(), Fork::MAIN);
    for _ in 0..PAGE_COUNT {
        node.pool()
            .append_page(relation, fork, &[0; PAGE_SIZE])
            .unwrap();
    }
    // The fault point fills no real disk, so the blocks that evictions need are checked directly.
    let allocated_bytes: u64 = (list_paths(&cluster.get_staging_directory(0)).iter())
        .filter(|path| path.is_file())
        .map(|path| path.metadata().unwrap().blocks() * 512)
        .sum();
    assert!(allocated_bytes >= pages.len() as u64);

    let rule = Rule::always(Action::Trigger);
    let _fault = arm_point(
        &cluster,
        Node::Compute(0),
        "manager.staging.disk_full",
        rule,
    );
    let second_build = node
        .storage()
        .begin_build(RelationNumber(LIVE_RELATION), options);
    assert!(matches!(
        second_build,
        Err(pagestage::Error::StagingFull { .. })
    ));
    for (block, page) in (0..).map(BlockNumber).zip(pages.as_chunks().0) {
        let page_id = PageId {
            relation,
            fork,
            block,
        };
        node.pool().write_page(page_id, page).unwrap();
    }
    node.pool().finish_build(build).unwrap();
    cluster.assert_contents(NEW_RELATION, &pages);
}

#[test]
fn publish_resumes_after_lost_credit_replies() {
    let cluster = start_cluster(|_| {});
    // More replies are lost than a build has slots, so the publish depends on their expiry.
    let rule = Rule {
        hit_limit: 12,
        ..Rule::once(Action::Trigger).with_skip_count(10)
    };
    let faults = arm_store_nodes(&cluster, "bulk.credit.drop_reply", rule);
    let build_id = Publish::start(&cluster).assert_commits(&cluster);
    assert!(
        faults
            .iter()
            .filter(|fault| fault.count_hits() == 12)
            .count()
            >= 2
    );
    wait_for_three_copies(&cluster, &build_id);
}

#[test]
fn publish_survives_the_death_of_a_store_node_at_each_step() {
    let cluster = start_cluster(|_| {});
    let points = [
        ("bulk.credit.granted", 20),
        ("bulk.extent.create_file", 0),
        ("bulk.extent.write", 20),
        ("bulk.extent.fsync", 20),
        ("bulk.extent.reply", 20),
        ("bulk.relay.forward", 0),
    ];
    for ((point, skip_count), node) in points
        .into_iter()
        .zip(cluster.list_store_nodes().into_iter().cycle())
    {
        let rule = Rule::once(Action::Kill).with_skip_count(skip_count);
        let _fault = arm_point(&cluster, node, point, rule);
        let publish = Publish::start(&cluster);
        cluster.wait_for_exit(node, TEST_TIMEOUT).unwrap();
        discard_unsynced_data(&cluster, node, PowerLoss::Tear { seed: skip_count });
        cluster.start_node(node).unwrap();
        wait_for_three_copies(&cluster, &publish.assert_commits(&cluster));
    }
}

#[test]
fn publish_continues_without_a_paused_node_and_encodes_each_extent_once() {
    let cluster = start_cluster(|options| options.store_node_count = 4);
    let paused_node = Node::Store(3);
    let counter_rule = Rule::always(Action::Trigger);
    let encodings = arm_point(
        &cluster,
        Node::Compute(0),
        "upload.extent.encoded",
        counter_rule,
    );
    let fault = arm_point(
        &cluster,
        paused_node,
        "bulk.extent.reply",
        Rule::always(Action::Pause),
    );
    let publish = Publish::start(&cluster);
    fault.wait_for_hit(TEST_TIMEOUT).unwrap();
    cluster.pause_node(paused_node).unwrap();
    publish.assert_commits(&cluster);
    assert_eq!(encodings.count_hits(), EXTENT_COUNT as u64);
}

#[test]
fn abort_ends_a_throttled_publish() {
    let cluster = start_cluster(|options| {
        options.store_overrides = toml::toml! { bulk.max_rate = "1B" };
    });
    let publish = Publish::start(&cluster);
    cluster.wait_for_build(&publish.build_id, |status| {
        status["wait_reason"] == "credits"
    });
    wait_until("an extent file exists", || {
        !list_extent_files(&cluster, &publish.build_id).is_empty()
    });
    cluster.run_json(&format!("build abort {}", publish.build_id));
    publish.assert_aborts(&cluster, "operator");
}

#[test]
fn extent_with_a_failed_fsync_never_counts_as_a_copy() {
    let cluster = start_cluster(|_| {});
    let faults = arm_store_nodes(&cluster, "bulk.extent.fsync", create_error_rule(Errno::IO));
    let publish = Publish::start(&cluster);
    wait_for_hits(&faults);
    cluster.wait_for_build(&publish.build_id, |status| status["wait_reason"] == "store");
    assert_eq!(count_copies(&cluster, &publish.build_id), [0; 3]);
    drop(faults);
    wait_for_three_copies(&cluster, &publish.assert_commits(&cluster));
}

#[test]
fn extents_are_found_once_their_scan_succeeds() {
    let cluster = start_cluster(|_| {});
    let pages = generate_pages(NEW_RELATION, PAGE_COUNT);
    let build_id = Publish::start(&cluster).assert_commits(&cluster);
    wait_for_three_copies(&cluster, &build_id);
    // The second fault lets the first scan load some extents of a file.
    for (point, rule) in [
        ("bulk.recovery.scan", create_error_rule(Errno::MFILE)),
        (
            "bulk.recovery.header",
            create_error_rule(Errno::IO).with_skip_count(3),
        ),
    ] {
        cluster.kill_all_nodes().unwrap();
        let faults = arm_store_nodes(&cluster, point, rule);
        cluster.start_nodes(&cluster.list_store_nodes()).unwrap();
        assert!(
            count_copies(&cluster, &build_id)
                .iter()
                .all(|count| *count < EXTENT_COUNT)
        );
        drop(faults);
        wait_for_three_copies(&cluster, &build_id);
        cluster.assert_contents(NEW_RELATION, &pages);
    }
}

#[test]
fn reclamation_completes_after_a_crash_at_each_step() {
    let cluster = start_cluster(|_| {});
    let uploaded = arm_point(
        &cluster,
        Node::Compute(0),
        "manager.finish.uploaded",
        Rule::once(Action::Kill),
    );
    let node = Node::Store(1);
    let faults = [
        "bulk.reclaim.truncate",
        "bulk.recovery.scan",
        "bulk.reclaim.unlink",
    ]
    .map(|point| arm_point(&cluster, node, point, Rule::once(Action::Kill)));
    let publish = Publish::start(&cluster);
    uploaded.wait_for_hit(TEST_TIMEOUT).unwrap();
    cluster
        .wait_for_exit(Node::Compute(0), TEST_TIMEOUT)
        .unwrap();
    cluster.start_node(Node::Compute(0)).unwrap();
    for fault in &faults {
        fault.wait_for_hit(TEST_TIMEOUT).unwrap();
        cluster.wait_for_exit(node, TEST_TIMEOUT).unwrap();
        cluster.spawn_node(node, &[]).unwrap();
    }
    publish.assert_aborts(&cluster, "epoch_ended");
}

fn discard_unsynced_data(cluster: &TestCluster, node: Node, loss: PowerLoss) {
    let (fault_directory, data_directory) = (
        cluster.get_fault_directory(node),
        cluster.get_node_directory(node),
    );
    discard_unsynced_writes(&fault_directory, &data_directory, loss).unwrap();
}

/// Commits a build, cuts the power of every node, and returns the copies on each after the restart.
fn count_copies_after_power_loss(cluster: &TestCluster, publish: Publish) -> Vec<usize> {
    let build_id = publish.assert_commits(cluster);
    wait_for_three_copies(cluster, &build_id);
    cluster.kill_all_nodes().unwrap();
    for node in cluster.list_store_nodes() {
        discard_unsynced_data(cluster, node, PowerLoss::DiscardAll);
    }
    cluster.up().unwrap();
    count_copies(cluster, &build_id)
}

#[test]
fn committed_extents_survive_power_loss_of_every_node() {
    let cluster = start_cluster(|_| {});
    assert_eq!(
        count_copies_after_power_loss(&cluster, Publish::start(&cluster)),
        [EXTENT_COUNT; 3]
    );
    cluster.assert_contents(NEW_RELATION, &generate_pages(NEW_RELATION, PAGE_COUNT));
}

#[test]
fn extents_that_recovery_finds_unsynced_survive_a_later_power_loss() {
    let cluster = start_cluster(|_| {});
    let faults = arm_store_nodes(&cluster, "bulk.extent.fsync", Rule::always(Action::Pause));
    let publish = Publish::start(&cluster);
    wait_for_hits(&faults);
    for node in cluster.list_store_nodes() {
        cluster.kill_node(node).unwrap();
    }
    drop(faults);
    cluster.up().unwrap();
    assert_eq!(
        count_copies_after_power_loss(&cluster, publish),
        [EXTENT_COUNT; 3]
    );
    cluster.assert_contents(NEW_RELATION, &generate_pages(NEW_RELATION, PAGE_COUNT));
}

#[test]
fn power_loss_detects_a_commit_before_extents_are_durable() {
    let cluster = start_cluster(|options| {
        let mutation = Mutation::CommitBeforeExtentsDurable.to_string();
        options
            .environment
            .push((MUTATION_VARIABLE.into(), mutation.into()));
    });
    assert_eq!(
        count_copies_after_power_loss(&cluster, Publish::start(&cluster)),
        [0; 3]
    );
}

#[test]
fn publish_commits_while_the_disk_of_one_node_stalls() {
    let cluster = start_cluster(|options| {
        let bulk_overrides = options.store_overrides["bulk"].as_table_mut().unwrap();
        bulk_overrides.insert("max_extents_in_flight".to_owned(), 4.into());
    });
    let node = Node::Store(2);
    let fault = arm_point(
        &cluster,
        node,
        "bulk.extent.fsync",
        Rule::always(Action::Pause),
    );
    // The stalled writes of this import take every slot of the node.
    cluster.import_pages(LIVE_RELATION, &generate_pages(LIVE_RELATION, PAGE_COUNT));
    let build_id = Publish::start(&cluster).assert_commits(&cluster);
    let status = cluster.run_command("cluster status").assert_exit_code(1);
    assert!(String::from_utf8_lossy(&status.stdout).contains("the disk is stalled"));
    drop(fault);
    wait_for_three_copies(&cluster, &build_id);
}

#[test]
fn publish_commits_while_the_leader_cannot_reach_two_holders() {
    let cluster = start_cluster(|options| options.store_node_count = 5);
    cluster.import_pages(LIVE_RELATION, &generate_pages(LIVE_RELATION, 1));
    let map = cluster.create_client().unwrap().get_cluster_map().unwrap();
    let replicas = &map.placements[&DatabaseId(0)];
    let rule = Rule::always(Action::Pause);
    let uploaded = arm_point(&cluster, Node::Compute(0), "manager.finish.uploaded", rule);
    let publish = Publish::start(&cluster);
    uploaded.wait_for_hit(TEST_TIMEOUT).unwrap();
    let mut partitions = Vec::new();
    for holder in (map.members.iter()).filter(|member| !replicas.contains(&member.id)) {
        for replica in replicas {
            let point = get_partition_point(Direction::Send, Some(*replica));
            let rule = Rule::always(Action::Trigger);
            partitions.push(arm_point(
                &cluster,
                Node::Store(holder.id.0 as usize),
                &point,
                rule,
            ));
        }
    }
    drop(uploaded);
    publish.assert_commits(&cluster);
}
