//! Faults of store nodes, their disks and the network.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use pagestage_client::Route;
use pagestage_cluster::Node;
use pagestage_fault::{Action, PowerLoss, Rule};
use pagestage_proto::admin::AdminRequest;
use pagestage_proto::{DatabaseId, StoreNodeId};
use pagestage_transport::{Direction, get_partition_point};
use rand::RngExt;
use rand::seq::SliceRandom;
use rustix::io::Errno;
use strum::VariantArray;

use super::catalog::{Fault, FaultKind};
use super::overrides::Absence;
use super::process::Process;
use super::testbed::Testbed;
use crate::files::{copy_directory, list_files};

const WRITE_POINTS: [&str; 5] = [
    "store.log.write",
    "database.images.write",
    "database.checkpoint.write",
    "bulk.extent.create_file",
    "bulk.extent.write",
];
const SYNC_POINTS: [&str; 4] = [
    "store.log.fsync",
    "database.images.fsync",
    "database.checkpoint.fsync",
    "bulk.extent.fsync",
];
const OTHER_IO_POINTS: [&str; 3] = [
    "database.images.read",
    "bulk.extent.read",
    "bulk.reclaim.truncate",
];
const READ_POINTS: [&str; 3] = ["store.log.read", "database.images.read", "bulk.extent.read"];
const RECOVERY_READ_POINTS: [&str; 2] = ["store.log.read", "bulk.recovery.scan"];
const REPLY_POINTS: [&str; 3] = [
    "store.append.reply",
    "store.request.reply",
    "bulk.credit.drop_reply",
];

/// How long restarted nodes get to reach their failing read.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(2);

const FLIPPED_BIT_COUNT: usize = 4;

/// A fault and a description of its target.
pub(super) type Injection = Option<(Fault, String)>;

impl Testbed {
    pub(super) fn inject_store_fault(
        &mut self,
        kind: FaultKind,
        database: DatabaseId,
    ) -> Result<Injection> {
        use FaultKind::*;
        let (store_nodes, faulty_node) = (self.cluster.list_store_nodes(), self.faulty_disk_node);
        let node = match kind {
            RestartBesideDeadNode => return self.restart_beside_dead_node(database),
            Override | LossyOverride => {
                let absence = self.choose_item(Absence::VARIANTS);
                return match kind {
                    Override => self.override_beside_absent_node(database, absence),
                    _ => self.lose_commits(Some(absence)),
                };
            }
            RestoreAllDisks => return self.lose_commits(None),
            LostSuccessor => {
                let absence = self.choose_item(Absence::VARIANTS);
                let is_overridden = self.rng.random();
                return self.lose_successor(Some(absence).filter(|_| is_overridden));
            }
            KillLeader | PauseLeader | KillFollower | PauseFollower => {
                match self.find_replicas(database)? {
                    Some(replicas) if matches!(kind, KillLeader | PauseLeader) => replicas[0],
                    Some(replicas) => self.choose_item(&replicas[1..]),
                    None => return Ok(None),
                }
            }
            StoreIoError | StoreBitFlip | OldDisk | EmptyDisk | DestroyZone
            | ReplacedNodeReturns | RemovedNodeReturns => faulty_node,
            // A drain of both nodes of a zone would suspend R11.
            DrainStoreNode if self.report.settings.has_zones => {
                Node::Store(self.choose_item(&[0, 2, 4]))
            }
            _ => self.choose_item(&store_nodes),
        };
        // A restore of all disks first replaces a removed node, which had the faulty disk.
        if !store_nodes.contains(&node) {
            return Ok(None);
        }
        let fail_with = |errno: Errno| Rule::always(Action::Error(errno.raw_os_error()));
        let drop_replies = Rule {
            hit_limit: self.rng.random_range(1..=3),
            ..Rule::once(Action::Trigger)
        };
        let fault = match kind {
            KillLeader | KillFollower => Some(self.kill_nodes(&[node])?),
            PauseLeader | PauseFollower => self.find_process(node).map(Process::pause),
            RestartStoreNode => self.find_process(node).and_then(Process::terminate),
            DrainStoreNode => self.drain_node(node)?,
            OneWayPartition | TwoWayPartition => {
                return self.partition_network(node, database, kind == TwoWayPartition);
            }
            LostCommitReply => {
                return self.arm_points(&store_nodes, &["store.commit.reply"], drop_replies);
            }
            LostReply => {
                let point = self.choose_item(&REPLY_POINTS);
                return self.arm_points(&store_nodes, &[point], drop_replies);
            }
            PowerLoss | TornWrites => Some(self.cut_power(&[node], kind == TornWrites)?),
            ClusterPowerLoss => {
                let is_torn = self.rng.random();
                return Ok(Some((self.cut_all_power(is_torn)?, "all nodes".into())));
            }
            StoreIoError => {
                // The kernel may drop the pages of a failed write or fsync.
                self.pending_power_losses
                    .insert(node, self::PowerLoss::DiscardAll);
                let point =
                    self.choose_item(&[&WRITE_POINTS[..], &SYNC_POINTS, &OTHER_IO_POINTS].concat());
                let hit_limit = if self.rng.random() { 1 } else { u64::MAX };
                return self.arm_points(
                    &[node],
                    &[point],
                    Rule {
                        hit_limit,
                        ..fail_with(Errno::IO)
                    },
                );
            }
            StoreFull => {
                let nodes = if self.rng.random() {
                    vec![node]
                } else {
                    store_nodes
                };
                return self.arm_points(&nodes, &WRITE_POINTS, fail_with(Errno::NOSPC));
            }
            SlowStoreDisk => {
                let delay = Action::Delay(Duration::from_millis(self.rng.random_range(20..300)));
                return self.arm_points(&[node], &SYNC_POINTS, Rule::always(delay));
            }
            StoreBitFlip => {
                return Ok(self
                    .flip_bits(self.get_data_directory(node))?
                    .map(|target| (Fault::default(), target)));
            }
            StoreDescriptors => self
                .find_process(node)
                .and_then(Process::exhaust_descriptors),
            OldDisk | EmptyDisk => Some(self.replace_disk(kind == OldDisk)?),
            DestroyZone => self.destroy_zone()?,
            TransientReadErrors => {
                let (point, rule) = (self.choose_item(&READ_POINTS), self.generate_read_rule());
                return self.arm_points(&store_nodes, &[point], rule);
            }
            RecoveryReadErrors => {
                let rule = self.generate_read_rule();
                return self.fail_recovery_reads(rule);
            }
            ReplacedNodeReturns => {
                let is_paused = self.rng.random_ratio(3, 4);
                Some(self.replace_node(is_paused)?)
            }
            RemovedNodeReturns => self.remove_node(node)?,
            _ => unreachable!("{kind} is a fault of a compute node"),
        };
        Ok(fault.map(|fault| (fault, node.to_string())))
    }

    pub(super) fn choose_item<T: Copy>(&mut self, items: &[T]) -> T {
        items[self.rng.random_range(0..items.len())]
    }

    /// Returns a rule that fails a few reads after a few others.
    fn generate_read_rule(&mut self) -> Rule {
        Rule {
            skip_count: self.rng.random_range(0..32),
            hit_limit: self.rng.random_range(1..=3),
            ..Rule::once(Action::Error(Errno::IO.raw_os_error()))
        }
    }

    /// Kills all store nodes, and applies `rule` to the reads of their recoveries.
    pub(super) fn fail_recovery_reads(&mut self, rule: Rule) -> Result<Injection> {
        let nodes = self.cluster.list_store_nodes();
        let death = self.kill_nodes(&nodes)?;
        let injection = self.arm_points(&nodes, &RECOVERY_READ_POINTS, rule)?;
        drop(death);
        self.run_until(RECOVERY_TIMEOUT, |testbed| {
            (nodes.iter()).all(|node| testbed.cluster.check_readiness(*node).is_ok())
        })?;
        Ok(injection.or_else(|| Some((Fault::default(), "all store nodes".into()))))
    }

    /// Separates `node` from the other store nodes, in both directions.
    pub(super) fn isolate_node(&self, node: Node) -> Result<Injection> {
        let mut points = Vec::new();
        for peer in self.cluster.list_store_nodes() {
            let peer = Some(self.get_member(peer).id);
            let directions = [Direction::Send, Direction::Receive];
            points.extend(directions.map(|direction| get_partition_point(direction, peer)));
        }
        let points = Vec::from_iter(points.iter().map(String::as_str));
        self.arm_points(&[node], &points, Rule::always(Action::Trigger))
    }

    /// Returns the leader and then the followers, or `None` if the database has no leader.
    pub(super) fn find_replicas(&self, database: DatabaseId) -> Result<Option<Vec<Node>>> {
        let mut client = self.create_client()?;
        let mut find_replicas = || {
            let leader = client.find_leader(database).ok()?;
            let mut replicas = client
                .get_cluster_map()
                .ok()?
                .placements
                .remove(&database)?;
            replicas.retain(|replica| *replica != leader);
            Some(
                [leader]
                    .into_iter()
                    .chain(replicas)
                    .map(|id| Node::Store(id.0 as usize))
                    .collect(),
            )
        };
        Ok(find_replicas())
    }

    /// Kills one replica of `database`, and shuts another one down cleanly.
    fn restart_beside_dead_node(&mut self, database: DatabaseId) -> Result<Injection> {
        let Some(mut replicas) = self.find_replicas(database)? else {
            return Ok(None);
        };
        replicas.shuffle(&mut self.rng);
        let (dead_node, restarted_node) = (replicas[0], replicas[1]);
        let death = self.kill_nodes(&[dead_node])?;
        let restart = self
            .find_process(restarted_node)
            .and_then(Process::terminate);
        Ok(Some((
            Fault::with_guard((death, restart)),
            format!("{dead_node} {restarted_node}"),
        )))
    }

    /// Starts a drain, which the end of the fault cancels if the store then answers.
    fn drain_node(&self, node: Node) -> Result<Option<Fault>> {
        let mut client = self.create_client()?;
        let member = self.get_member(node);
        let is_draining = client
            .send_admin_request(Route::AnyNode, AdminRequest::DrainNode(member.id))
            .is_ok();
        let cancel_drain =
            move || _ = client.send_admin_request(Route::AnyNode, AdminRequest::AddNode(member));
        Ok(is_draining.then(|| Fault::with_undo(cancel_drain)))
    }

    pub(super) fn get_data_directory(&self, node: Node) -> PathBuf {
        self.cluster.get_node_directory(node).join("data")
    }

    fn get_backup_directory(&self) -> PathBuf {
        self.cluster.get_directory().join("backup")
    }

    fn arm_points(&self, nodes: &[Node], points: &[&str], rule: Rule) -> Result<Injection> {
        let mut armed_points = Vec::new();
        for (&node, point) in nodes
            .iter()
            .flat_map(|node| points.iter().map(move |point| (node, point)))
        {
            armed_points.extend(self.arm_point(node, point, rule)?);
        }
        let target = format!(
            "{}: {}",
            Vec::from_iter(nodes.iter().map(Node::to_string)).join(" "),
            points.join(" ")
        );
        Ok((!armed_points.is_empty()).then(|| (Fault::with_guard(armed_points), target)))
    }

    /// Separates `store_node` or the writer of `database` from some or all of its peers.
    fn partition_network(
        &mut self,
        store_node: Node,
        database: DatabaseId,
        is_two_way: bool,
    ) -> Result<Injection> {
        let node = if self.rng.random_ratio(1, 3) {
            self.get_writer(database).node
        } else {
            store_node
        };
        let store_peers = self
            .cluster
            .list_store_nodes()
            .into_iter()
            .filter(|peer| *peer != node);
        let mut peers =
            Vec::from_iter(store_peers.map(|peer| Some(StoreNodeId(peer.get_index() as u32))));
        if node == store_node && self.rng.random() {
            peers.push(None);
        }
        if self.rng.random() {
            let required_peer = self.choose_item(&peers);
            peers.retain(|peer| *peer == required_peer || self.rng.random());
        }
        let mut directions = vec![Direction::Send, Direction::Receive];
        if !is_two_way {
            directions = vec![self.choose_item(&directions)];
        }
        let points = Vec::from_iter(directions.iter().flat_map(|&direction| {
            peers
                .iter()
                .map(move |&peer| get_partition_point(direction, peer))
        }));
        self.arm_points(
            &[node],
            &Vec::from_iter(points.iter().map(String::as_str)),
            Rule::always(Action::Trigger),
        )
    }

    /// Kills `nodes`, and discards all of the store's unsynced writes or half of their sectors.
    pub(super) fn cut_power(&mut self, nodes: &[Node], is_torn: bool) -> Result<Fault> {
        for &node in nodes.iter().filter(|node| matches!(node, Node::Store(_))) {
            let loss = if is_torn {
                PowerLoss::Tear {
                    seed: self.rng.random(),
                }
            } else {
                PowerLoss::DiscardAll
            };
            self.pending_power_losses.insert(node, loss);
        }
        self.kill_nodes(nodes)
    }

    pub(super) fn cut_all_power(&mut self, is_torn: bool) -> Result<Fault> {
        let fault = self.cut_power(&self.cluster.list_nodes(), is_torn)?;
        self.writers
            .iter_mut()
            .for_each(|writer| writer.load.kill_clients());
        Ok(fault)
    }

    /// Copies the faulty disk while its node is paused, like a volume snapshot.
    pub(super) fn back_up_disk(&mut self) -> Result<()> {
        let _paused_node = self.find_process(self.faulty_disk_node).map(Process::pause);
        // The pause is asynchronous, so a system call in flight can still remove a listed file.
        let copy_disk = || {
            copy_directory(
                &self.get_data_directory(self.faulty_disk_node),
                &self.get_backup_directory(),
            )
        };
        crate::check::retry_until_timeout(self.timeout, copy_disk)
    }

    /// Stops the node with the faulty disk, and gives it the last backup or an empty disk.
    pub(super) fn replace_disk(&mut self, has_backup: bool) -> Result<Fault> {
        let node = self.faulty_disk_node;
        let fault = self.kill_nodes(&[node])?;
        self.erase_disk(node)?;
        if has_backup {
            copy_directory(&self.get_backup_directory(), &self.get_data_directory(node))?;
        }
        Ok(fault)
    }

    /// Kills all nodes in the zone of the faulty disk, and gives them empty disks.
    fn destroy_zone(&mut self) -> Result<Option<Fault>> {
        let settings = &self.report.settings;
        let Some(zone) = settings.get_zone(self.faulty_disk_node) else {
            return Ok(None);
        };
        let mut nodes = self.cluster.list_store_nodes();
        nodes.retain(|node| settings.get_zone(*node).as_ref() == Some(&zone));
        let fault = self.kill_nodes(&nodes)?;
        nodes
            .into_iter()
            .try_for_each(|node| self.erase_disk(node))?;
        Ok(Some(fault))
    }

    pub(super) fn erase_disk(&mut self, node: Node) -> Result<()> {
        self.pending_power_losses.remove(&node);
        let data_directory = self.get_data_directory(node);
        if data_directory.exists() {
            fs::remove_dir_all(data_directory)?;
        }
        Ok(())
    }

    /// Flips a few bits in random files under `directory`, and describes where.
    pub(super) fn flip_bits(&mut self, directory: PathBuf) -> Result<Option<String>> {
        let mut paths = list_files(std::slice::from_ref(&directory))?;
        // A store node refuses a directory with another identity, which takes an operator to resolve.
        paths.retain(|path| !path.ends_with("identity"));
        let mut locations = Vec::new();
        for _ in 0..FLIPPED_BIT_COUNT.min(paths.len()) {
            let path = &paths[self.rng.random_range(0..paths.len())];
            if let Some(offset) = flip_bit(path, self.rng.random()) {
                locations.push(format!(
                    "{}@{offset}",
                    path.strip_prefix(self.cluster.get_directory())?.display()
                ));
            }
        }
        Ok((!locations.is_empty()).then(|| locations.join(" ")))
    }
}

/// Returns the byte offset, or `None` if the file is empty or has been deleted.
fn flip_bit(path: &Path, bit_index: u64) -> Option<u64> {
    let file = File::options().read(true).write(true).open(path).ok()?;
    let offset = (bit_index / 8).checked_rem(file.metadata().ok()?.len())?;
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset).ok()?;
    file.write_all_at(&[byte[0] ^ 1 << (bit_index % 8)], offset)
        .ok()?;
    Some(offset)
}
