//! Periodic work. Each thread has its own kind of delay, so that none holds up another.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use pagestage_consensus::{FoundingId, MetadataCommand};
use pagestage_proto::admin::GroupId;
use pagestage_proto::{DatabaseId, Epoch, StoreNodeId};

use crate::NodeError;
use crate::consensus::{NodeReport, PeerMessage, PeerRequest};
use crate::data_directory::ReplicaUsage;
use crate::database_replica::DatabaseReplica;
use crate::failure_detector::monitor_leaders;
use crate::groups::{Groups, list_founders};
use crate::image_repair::{call_peer, repair_images};
use crate::rewriter::run_rewriter;
use crate::service::{REQUEST_TIMEOUT, Service};
use crate::space::NodeSpace;

const TICKS_PER_REPORT: u64 = 4;
/// Connections to a silent node are reopened this often. TCP's own backoff would delay the end of a
/// long partition by minutes.
const TICKS_PER_RECONNECT: u64 = 40;
/// The reported write latency is the least of this many samples, so that a spike moves no leader.
const LATENCY_SAMPLE_COUNT: usize = 10;

const COMPACTION_INTERVAL: Duration = Duration::from_millis(250);
/// `raft-engine` copies the entries that outlive ten purges, so purges are spaced more widely.
const COMPACTIONS_PER_PURGE: u64 = 4;
const SPACE_INTERVAL: Duration = Duration::from_millis(250);
const DATABASE_INTERVAL: Duration = Duration::from_millis(500);

/// Time that an operator has to inspect corrupt data that the peers have replaced.
const CORRUPT_COPY_LIFETIME: Duration = Duration::from_hours(24);

/// Starts the threads. A signal on `wakeups` makes the placement thread run a round.
pub(crate) fn start_threads(
    service: &Arc<Service>,
    wakeup_sender: Sender<()>,
    wakeups: Receiver<()>,
) -> io::Result<()> {
    let lifecycle = &service.groups.context.lifecycle;
    let [ticker, placer, compactor, measurer, rewriter, maintainer] =
        std::array::from_fn(|_| service.clone());
    lifecycle.spawn_thread("raft-tick", move || run_ticker(&ticker, &wakeup_sender))?;
    lifecycle.spawn_thread("placement", move || run_placement(&placer.groups, &wakeups))?;
    lifecycle.spawn_thread("raft-compact", move || run_compaction(&compactor.groups))?;
    lifecycle.spawn_thread("disk-space", move || run_space_measurement(&measurer))?;
    lifecycle.spawn_thread("rewriter", move || run_rewriter(&rewriter))?;
    lifecycle.spawn_thread("databases", move || run_database_maintenance(&maintainer))
}

/// Drives Raft's clock and sends reports. It never waits for a disk or a peer.
fn run_ticker(service: &Service, placement_wakeups: &Sender<()>) {
    let (groups, context) = (&service.groups, &service.groups.context);
    let mut latency_samples = VecDeque::from([Duration::ZERO; LATENCY_SAMPLE_COUNT]);
    for tick in 0.. {
        // Frequent reports at the start let the first databases skip their quarantine.
        if tick % TICKS_PER_REPORT == 0 || groups.metadata.get_state().members.is_empty() {
            latency_samples.pop_front();
            // A full node counts as infinitely slow, so that a replica with space leads instead.
            latency_samples.push_back(if context.is_low_on_space() {
                Duration::MAX
            } else {
                context.get_write_latency()
            });
            send_reports(
                service,
                latency_samples.iter().copied().min().unwrap_or_default(),
            );
            let state = groups.metadata.get_state();
            groups.liveness.observe_disks(
                state
                    .iterate_databases()
                    .map(|(_, placement)| &placement.replicas[..]),
                context.get_tick_interval() * TICKS_PER_REPORT as u32,
            );
            // A full channel already holds a signal.
            let _ = placement_wakeups.try_send(());
        }
        if (tick + 1) % TICKS_PER_RECONNECT == 0 {
            // A peer can also be heard while the connections to it deliver nothing.
            let receipts = (groups.liveness)
                .collect_values(|report| !report.silent_peers.contains(&context.node_id));
            let silent_peers = list_peers(groups)
                .into_iter()
                .filter(|node| receipts.get(node) != Some(&true));
            silent_peers.for_each(|node| context.network.disconnect_node(node));
        }
        groups.list_groups().iter().for_each(|group| group.tick());
        monitor_leaders(groups);
        if !context.lifecycle.sleep(context.get_tick_interval()) {
            return;
        }
    }
}

/// Lists the other members, from the configuration until the metadata is known. Retired founders are
/// included, because reports keep them from founding a second cluster with empty disks (R7). So are
/// removed voters that a replica waits for, which may need this node's address to answer.
fn list_peers(groups: &Groups) -> Vec<StoreNodeId> {
    let mut nodes: Vec<_> = groups
        .metadata
        .get_state()
        .members
        .keys()
        .copied()
        .collect();
    if nodes.is_empty() {
        nodes.extend(groups.config.members.iter().map(|member| member.id));
    }
    nodes.extend(list_founders(&groups.config));
    nodes.extend(
        groups
            .list_groups()
            .iter()
            .flat_map(|group| group.get_status().missing_peers),
    );
    nodes.sort();
    nodes.dedup();
    nodes.retain(|node| *node != groups.config.node_id);
    nodes
}

fn send_reports(service: &Service, log_write_latency: Duration) {
    let groups = &service.groups;
    let node_id = groups.config.node_id;
    let peers = list_peers(groups);
    let budget = groups.context.directory.get_data_budget();
    let report = NodeReport {
        process_incarnation: groups.process_incarnation,
        address: groups
            .metadata
            .get_state()
            .members
            .get(&node_id)
            .map(|member| member.address.clone()),
        zone: groups.config.zone.clone(),
        log_write_latency,
        space: groups.context.directory.get_node_space(),
        spare_bytes: (budget.available_bytes).saturating_sub(budget.compute_growth_limit()),
        replica_bytes: groups.replica_bytes.lock().clone(),
        is_drained: service.is_drained(),
        led_groups: groups
            .list_groups()
            .iter()
            .filter_map(|group| group.build_leader_report())
            .collect(),
        silent_peers: (peers.iter().copied())
            .filter(|peer| !groups.liveness.is_reachable(*peer))
            .collect(),
    };
    for peer in peers {
        groups
            .context
            .network
            .send_message(peer, PeerMessage::Report(report.clone()));
    }
    groups.liveness.record_report(node_id, report);
}

fn run_placement(groups: &Groups, wakeups: &Receiver<()>) {
    while groups.context.lifecycle.receive_item(wakeups).is_some() {
        let state = groups.metadata.get_state();
        (groups.context.network).set_founding_id(state.get_founding_id());
        let member_addresses = (state.members.iter()).map(|(node, member)| (node, &member.address));
        for (node, address) in member_addresses.chain(&state.former_addresses) {
            groups.context.network.set_address(*node, address.clone());
        }
        groups.reconcile_replicas();
        if groups.get_metadata_group().check_leadership().is_ok()
            && let Some(command) = plan_metadata_change(groups)
        {
            let result = groups.change_metadata(&command, Instant::now() + REQUEST_TIMEOUT);
            tracing::info!(
                ?command,
                ?result,
                "proposed a change of the cluster's metadata"
            );
        }
    }
}

fn plan_metadata_change(groups: &Groups) -> Option<MetadataCommand> {
    let state = groups.metadata.get_state();
    if state.members.is_empty() {
        return Some(MetadataCommand::Found {
            members: groups.config.members.clone(),
            voters: list_founders(&groups.config),
            founding_id: FoundingId(rand::random()),
        });
    }
    let unrecorded_zones = groups.collect_unrecorded_zones(&state);
    if !unrecorded_zones.is_empty() {
        return Some(MetadataCommand::SetZones(unrecorded_zones));
    }
    (groups.create_planner(&state)).plan_command(groups.liveness.collect_leader_reports())
}

fn run_compaction(groups: &Groups) {
    let context = &groups.context;
    for round in 0.. {
        let leaders = groups.liveness.collect_leader_reports();
        let mut catch_up_bytes = 0;
        for group in groups.list_groups() {
            catch_up_bytes += group.compact_log(
                leaders
                    .get(&group.id)
                    .map_or(0, |leader| leader.replicated_index),
            );
        }
        if round % COMPACTIONS_PER_PURGE == 0
            && let Err(error) = purge_log(groups, catch_up_bytes)
        {
            tracing::warn!(%error, "cannot purge the Raft log");
        }
        pagestage_fault::hit("store.log.after_compaction");
        if !context.lifecycle.sleep(COMPACTION_INTERVAL) {
            return;
        }
    }
}

/// Has its own thread, because a purge of the log waits while the disk is full.
fn run_space_measurement(service: &Service) {
    let context = &service.groups.context;
    loop {
        (service.bulk).set_protected_bytes(context.directory.set_usage(measure_usage(service)));
        *context.pausable_databases.write() = service.groups.list_pausable_databases();
        if let Err(error) = context.directory.refresh_space() {
            tracing::debug!(%error, "cannot measure or reserve disk space");
        }
        if !context.lifecycle.sleep(SPACE_INTERVAL) {
            return;
        }
    }
}

fn measure_usage(service: &Service) -> ReplicaUsage {
    let replicas = service.groups.list_databases();
    let image_bytes: u64 = (service.groups.replica_bytes.lock().iter())
        .map(|(_, bytes)| bytes)
        .sum();
    ReplicaUsage {
        stored_bytes: image_bytes + service.bulk.get_occupied_bytes(),
        requested_bytes: (replicas.iter())
            .map(|replica| replica.database.get_space_limits().reserved_bytes)
            .fold(0, u64::saturating_add),
        replica_count: replicas.len() as u64,
    }
}

/// Frees log files, and checkpoints the databases whose entries keep the oldest ones in use.
fn purge_log(groups: &Groups, catch_up_bytes: u64) -> Result<(), NodeError> {
    // With less than a file per database, the forced checkpoints could outweigh the log itself.
    let min_log_bytes =
        groups.list_databases().len() as u64 * groups.config.replication.log_file_size.as_u64();
    // While most of the log is kept for a follower, a purge would copy it instead of freeing it.
    let min_log_bytes = min_log_bytes.max(catch_up_bytes / 2 * 3);
    if groups.context.log.get_used_bytes() < min_log_bytes && !groups.context.is_low_on_space() {
        return Ok(());
    }
    for replica in groups
        .context
        .log
        .purge_files(&groups.context.lifecycle)?
        .into_iter()
        .filter_map(|id| groups.get_database(id))
    {
        if replica.database.get_durable_index() < replica.group.get_status().first_index {
            replica.database.request_checkpoint();
        }
    }
    if groups.context.is_low_on_space() {
        groups.context.log.delete_recycled_files()?;
    }
    Ok(())
}

fn run_database_maintenance(service: &Service) {
    let (groups, context) = (&service.groups, &service.groups.context);
    let mut takeovers = HashMap::<DatabaseId, Takeover>::new();
    while context.lifecycle.sleep(DATABASE_INTERVAL) {
        let replicas = groups.list_databases();
        takeovers.retain(|database, _| groups.get_database(*database).is_some());
        for replica in &replicas {
            let epoch = replica.database.get_writer().map(|writer| writer.epoch);
            let is_new_writer = takeovers
                .entry(replica.id)
                .or_default()
                .observe_epoch(epoch);
            maintain_database(service, replica, is_new_writer);
        }
        let get_size = |replica: &Arc<DatabaseReplica>| {
            (
                replica.id,
                replica.database.get_statistics().image_file_bytes,
            )
        };
        let replica_bytes = replicas.iter().map(get_size).collect();
        *groups.replica_bytes.lock() = replica_bytes;
        let corrupt_counts = replicas
            .iter()
            .map(|replica| replica.database.get_statistics().corrupt_image_count);
        context
            .metrics
            .corrupt_images
            .set(corrupt_counts.sum::<u64>() as i64);
        let status = service.get_status();
        context.metrics.update_gauges(&status);
        let min_age = if lacks_space_for_replicas(groups) {
            Some(Duration::ZERO)
        } else {
            (status.unready_reason.is_none()).then_some(CORRUPT_COPY_LIFETIME)
        };
        // Without a leader, a corrupt copy may be all that is left of some record.
        let is_replaced = |owner| has_leaders(groups, owner);
        if let Some(min_age) = min_age
            && let Err(error) = (context.directory).remove_corrupt_copies(min_age, is_replaced)
        {
            tracing::warn!(%error, "cannot delete a copy of corrupt data");
        }
    }
}

/// Returns whether the node is full, or will be once its replicas are as large as their peers.
fn lacks_space_for_replicas(groups: &Groups) -> bool {
    let usage = groups.liveness.collect_disk_usage();
    let missing_bytes: u64 = (groups.replica_bytes.lock().iter())
        .filter_map(|(database, own_bytes)| {
            let largest_bytes = usage.replica_bytes.get(&GroupId::Database(*database))?;
            largest_bytes.checked_sub(*own_bytes)
        })
        .sum();
    let spare_bytes = usage.spare_bytes.get(&groups.config.node_id);
    groups.context.is_low_on_space() || spare_bytes.is_some_and(|bytes| *bytes < missing_bytes)
}

/// Returns whether `owner`, or with `None` each group, has a reachable leader, which has every
/// committed record. During a move, the placement does not tell which groups depend on this node.
fn has_leaders(groups: &Groups, owner: Option<GroupId>) -> bool {
    let leaders = groups.liveness.collect_leader_reports();
    groups.get_metadata_group().is_serving()
        && leaders.contains_key(&GroupId::Metadata)
        && (groups.metadata.get_state().placements.keys())
            .filter(|group| owner.is_none_or(|owner| owner == **group))
            .all(|group| leaders.contains_key(group))
}

/// How long one round waits for the metadata to record a drop.
const DROP_TIMEOUT: Duration = Duration::from_secs(1);

/// How long after a change of the writer a full store keeps the reader leases. A promotion reads at
/// its standby's lease after it has fenced the primary, and would fail without it (Q3).
const TAKEOVER_PERIOD: Duration = Duration::from_mins(5);

/// The last change of a database's writer that this process has seen.
#[derive(Default)]
struct Takeover {
    epoch: Option<Epoch>,
    time: Option<Instant>,
}

impl Takeover {
    /// Returns whether `epoch` has replaced another one within [`TAKEOVER_PERIOD`].
    fn observe_epoch(&mut self, epoch: Option<Epoch>) -> bool {
        if std::mem::replace(&mut self.epoch, epoch).is_some_and(|previous| Some(previous) != epoch)
        {
            self.time = Some(Instant::now());
        }
        self.time
            .is_some_and(|time| time.elapsed() < TAKEOVER_PERIOD)
    }
}

fn maintain_database(service: &Service, replica: &DatabaseReplica, is_new_writer: bool) {
    let groups = &service.groups;
    if let Err(error) = replica.database.check_health() {
        return groups
            .context
            .lifecycle
            .report_failure(format!("database {}: {error}", replica.id));
    }
    let now = Instant::now();
    if replica.database.is_sealed() {
        if replica.group.check_leadership().is_ok() {
            // The next round repeats it.
            let _ = groups.complete_drop(replica, now + DROP_TIMEOUT);
        }
        return;
    }
    // A full store keeps no history beyond the retention period (R12).
    let is_full = (groups.get_quorum_space(replica.id)).is_some_and(NodeSpace::is_full);
    let lease_limit_bytes = match !is_new_writer && (is_full || service.bulk.is_store_full()) {
        true => 0,
        false => groups.config.database.reader_lease_limit.as_u64(),
    };
    let commands = [
        replica.database.poll_horizon(now),
        replica.poll_reader_leases(replica.database.get_expired_lsn(), lease_limit_bytes),
        replica.poll_reader_reports(),
        replica.poll_lease_expiry(groups.config.replication.writer_timeout),
    ];
    for command in commands.iter().flatten() {
        // Followers refuse this, and the leader polls the command again until it is applied.
        let _ = replica.group.submit_maintenance_command(command);
    }
    repair_images(groups, replica);
    if groups.context.is_low_on_space() {
        fetch_retained_relations(groups, replica);
    }
}

/// Lets a follower that lags for lack of space free the relations that its leader has released.
fn fetch_retained_relations(groups: &Groups, replica: &DatabaseReplica) {
    let terms = groups.liveness.collect_values(|report| {
        let mut led_groups = report.led_groups.iter();
        led_groups.find_map(|leader| (leader.group == replica.group.id).then_some(leader.term))
    });
    let Some((leader, Some(_))) = (terms.into_iter().max_by_key(|(_, term)| *term))
        .filter(|(node, _)| *node != groups.config.node_id)
    else {
        return;
    };
    let request = PeerRequest::ListRetainedRelations {
        database: replica.id,
        history: replica.group.history.get_id(),
        applied_index: replica.database.get_applied_index(),
    };
    match call_peer(&groups.context, leader, &request) {
        Ok(Some(retained)) => replica.database.request_early_reclamation(retained),
        Ok(None) => {}
        Err(error) => {
            tracing::debug!(database = %replica.id, %leader, %error, "cannot list the retained relations")
        }
    }
}
