//! Restores and moves the copies of the extents of the databases that this node leads (R2, R4, R7,
//! R11).
//!
//! An idle round costs one small request per member (R18). A build is audited only when its manifest
//! or the health of a member has changed since it was last found in order, and a member lists its copies
//! only if their digest is not the expected one.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use pagestage_client::bulk::{BulkError, RESPONSE_TIMEOUT};
use pagestage_proto::admin::SingleZoneBuild;
use pagestage_proto::bulk::{BulkRequest, BulkResponse, EXTENT_COPY_COUNT};
use pagestage_proto::{
    BuildId, DatabaseId, ExtentDescriptor, Manifest, StoreError, StoreMember, StoreNodeId, ZoneMap,
};
use pagestage_transport::TransportError;
use parking_lot::Mutex;

use super::balance::Balancer;
use super::catalog::{BuildCatalog, get_catalog, remove_unused_catalogs};
use super::inventory::InventoryBatch;
use super::repair_plan::{NodeHealth, RepairPlan, StoreHealth};
use super::{BulkNode, Stopped};
use crate::database::{BuildExtents, ExtentRelocation};

/// Copies that one leader has in progress. The receivers' credits pace them.
const COPY_THREAD_COUNT: usize = 8;

/// After this long, the copies made so far are logged and the rest is planned again.
const REPAIR_TIME_SLICE: Duration = Duration::from_secs(10);

/// Timeouts of the attempts to have one target make one copy. They are short, so that a lost message
/// does not stall the round. A slow copy continues on the target, and a later request finds it.
const COPY_TIMEOUTS: [Duration; 2] = [Duration::from_secs(3), Duration::from_secs(6)];

/// Bounds the size of one log entry, and of one release.
const MAX_RELOCATIONS_PER_ENTRY: usize = 1024;

/// Bounds the size of a status response.
const MAX_REPORTED_BUILDS: usize = 10_000;

/// Builds whose inventory digests one request fetches.
const BUILDS_PER_BATCH: usize = 512;

/// The inputs and the result of the last audit of a database.
struct DatabaseAudit {
    catalog: Arc<BuildCatalog>,
    health: Arc<StoreHealth>,
    zones: Arc<ZoneMap>,
    audits: HashMap<BuildId, Audit>,
    under_replicated_count: usize,
    single_zone_builds: Vec<SingleZoneBuild>,
    has_moves: bool,
    needs_repeat: bool,
}

/// The manifest and the result of the last audit of a build.
struct Audit {
    manifest: Arc<Manifest>,
    under_replicated_count: usize,
    single_zone_builds: Vec<SingleZoneBuild>,
    needs_repeat: bool,
}

/// The state of the store at the start of a round.
struct Round<'a> {
    node: &'a BulkNode,
    members: Vec<StoreMember>,
    health: Arc<StoreHealth>,
    zones: Arc<ZoneMap>,
    start_time: Instant,
}

pub(super) fn run_repair(node: &BulkNode) -> Result<(), Stopped> {
    let mut audits = HashMap::<DatabaseId, DatabaseAudit>::new();
    let mut unreachable_since = HashMap::new();
    loop {
        node.sleep(node.config.maintenance_interval)?;
        let topology_version = node.cluster.get_topology_version();
        if *node.audited_topology.lock() != Some(topology_version) {
            // They may lead to a machine that another has replaced.
            node.peers.close_all_idle_connections();
        }
        remove_unused_catalogs(node);
        let mut catalogs =
            Vec::from_iter((node.cluster.list_led_databases().into_iter()).filter_map(
                |database| Some((database, get_catalog(node, database, Duration::ZERO)?)),
            ));
        catalogs.retain(|(_, catalog)| !catalog.builds.is_empty());
        let mut previous_audits = std::mem::take(&mut audits);
        if catalogs.is_empty() {
            unreachable_since.clear();
        } else {
            let round = Round::probe_members(node, &mut unreachable_since);
            (node.has_extent_space).store(round.has_extent_space(), Ordering::Relaxed);
            for (database, catalog) in catalogs {
                let previous = previous_audits.remove(&database);
                audits.insert(database, round.audit_database(catalog, previous));
            }
        }
        let single_zone_builds = audits.values().flat_map(|audit| &audit.single_zone_builds);
        *node.single_zone_builds.lock() = single_zone_builds
            .take(MAX_REPORTED_BUILDS)
            .cloned()
            .collect();
        let counts = audits.values().map(|audit| audit.under_replicated_count);
        (node.metrics.under_replicated_extents).set(counts.sum::<usize>() as i64);
        *node.audited_topology.lock() = Some(topology_version);
    }
}

fn is_reclaimable(node: &BulkNode, build: BuildId) -> bool {
    matches!(
        node.cluster.get_build_extents(build),
        Some((_, BuildExtents::Reclaimable))
    )
}

impl<'a> Round<'a> {
    fn probe_members(
        node: &'a BulkNode,
        unreachable_since: &mut HashMap<StoreNodeId, Instant>,
    ) -> Self {
        let members = node.cluster.get_cluster_map().members;
        let requests = members
            .iter()
            .map(|member| (member, &BulkRequest::GetNodeState));
        let results = node.peers.call_all(requests, RESPONSE_TIMEOUT);
        let mut previous_times = std::mem::take(unreachable_since);
        let mut classify_member = |member: &StoreMember, result| match result {
            Ok(BulkResponse::NodeState(state)) if member.is_draining => NodeHealth::Draining(state),
            Ok(BulkResponse::NodeState(state)) => NodeHealth::Serving(state),
            _ => {
                let since = previous_times
                    .remove(&member.id)
                    .unwrap_or_else(Instant::now);
                unreachable_since.insert(member.id, since);
                match since.elapsed() < node.config.node_loss_timeout {
                    true => NodeHealth::Unreachable,
                    false => NodeHealth::Lost,
                }
            }
        };
        let health = (members.iter().zip(results))
            .map(|(member, result)| (member.id, classify_member(member, result)))
            .collect();
        Self {
            node,
            zones: Arc::new(ZoneMap::new(&members)),
            start_time: Instant::now(),
            members,
            health: Arc::new(health),
        }
    }

    /// A member that did not answer may have space.
    fn has_extent_space(&self) -> bool {
        let may_have_space = |health: &&NodeHealth| match health {
            NodeHealth::Serving(state) => !state.is_full,
            NodeHealth::Unreachable => true,
            NodeHealth::Draining(_) | NodeHealth::Lost => false,
        };
        self.health.values().filter(may_have_space).count()
            >= EXTENT_COPY_COUNT.min(self.members.len())
    }

    /// Audits the builds for which `previous` is outdated or unfinished.
    fn audit_database(
        &self,
        catalog: Arc<BuildCatalog>,
        previous: Option<DatabaseAudit>,
    ) -> DatabaseAudit {
        let had_moves = previous.as_ref().is_some_and(|audit| audit.has_moves);
        let mut previous_audits = match previous
            .filter(|audit| audit.health == self.health && audit.zones == self.zones)
        {
            Some(audit) if !audit.needs_repeat && Arc::ptr_eq(&audit.catalog, &catalog) => {
                return audit;
            }
            Some(audit) => audit.audits,
            None => HashMap::new(),
        };
        let (mut audits, mut outdated_builds) = (HashMap::new(), Vec::new());
        for (build, manifest) in &catalog.builds {
            match previous_audits.remove(build) {
                Some(audit) if !audit.needs_repeat && audit.manifest == *manifest => {
                    _ = audits.insert(*build, audit)
                }
                _ => outdated_builds.push(*build),
            }
        }
        let extents = (catalog.builds.iter()).flat_map(|(_, manifest)| &manifest.extents);
        let mut balancer = Balancer::new(extents, &self.health, had_moves);
        let members =
            Vec::from_iter((self.members.iter()).filter(|member| self.is_reachable(member.id)));
        for builds in outdated_builds.chunks(BUILDS_PER_BATCH) {
            let batch = InventoryBatch::fetch(self.node, &members, builds);
            for build in builds {
                let audit = self.audit_build(*build, &batch, &mut balancer);
                audits.extend(audit.map(|audit| (*build, audit)));
            }
        }
        let single_zone_builds = audits.values().flat_map(|audit| &audit.single_zone_builds);
        DatabaseAudit {
            health: self.health.clone(),
            zones: self.zones.clone(),
            under_replicated_count: audits
                .values()
                .map(|audit| audit.under_replicated_count)
                .sum(),
            single_zone_builds: single_zone_builds
                .take(MAX_REPORTED_BUILDS)
                .cloned()
                .collect(),
            has_moves: balancer.has_moves(),
            needs_repeat: audits.len() < catalog.builds.len()
                || audits.values().any(|audit| audit.needs_repeat),
            catalog,
            audits,
        }
    }

    /// Compares the manifest with what the members have, and repairs the difference. Returns `None`
    /// if the build has been reclaimed, or has another leader, because a long round outlasts both.
    fn audit_build(
        &self,
        build: BuildId,
        batch: &InventoryBatch<'_>,
        balancer: &mut Balancer,
    ) -> Option<Audit> {
        let inventory = batch.fetch_inventory(build, &*self.node.cluster.get_led_manifest(build)?);
        // An earlier manifest can list extents that a rewrite has superseded, and the holders deleted.
        let manifest = self.node.cluster.get_led_manifest(build)?;

        // A node that answered the probe but not the inventory request has not lost its copies.
        let mut health = StoreHealth::clone(&self.health);
        for holder in manifest.extents.iter().flat_map(|extent| &extent.holders) {
            if self.is_reachable(*holder) && !inventory.has_answered(*holder) {
                health.insert(*holder, NodeHealth::Unreachable);
            }
        }
        let expected_copy_count = EXTENT_COPY_COUNT.min(self.members.len());
        let mut under_replicated_count = 0;
        let mut single_zone_counts = BTreeMap::<&str, u64>::new();
        let mut releases = BTreeMap::<StoreNodeId, Vec<ExtentDescriptor>>::new();
        let mut plans = Vec::new();
        // A long round leaves the moves to the next one, so that they delay no repair for long.
        let may_move = self.start_time.elapsed() < REPAIR_TIME_SLICE;
        for extent in &manifest.extents {
            let confirmed_holders = inventory.get_confirmed_holders(extent);
            let copy_count = self.zones.count_domains(&confirmed_holders);
            under_replicated_count += usize::from(copy_count < expected_copy_count);
            if let Some(zone) =
                (self.zones).find_zone_with(&confirmed_holders, confirmed_holders.len())
            {
                *single_zone_counts.entry(zone).or_default() += 1;
            }
            let mut plan = RepairPlan::new(extent, &confirmed_holders, &health, &self.zones);
            if plan.has_next_target() || plan.get_changed_holders().is_some() {
                plans.push((copy_count, plan));
            } else if copy_count < EXTENT_COPY_COUNT {
                continue;
            } else if may_move
                && let Some((source, destination)) = balancer.plan_move(extent, &self.zones)
            {
                plan.move_copy(source, destination);
                plans.push((copy_count, plan));
            } else {
                for node in inventory.iterate_unlisted_nodes(extent) {
                    releases.entry(node).or_default().push(extent.clone());
                }
            }
        }
        let has_deferred_moves = !may_move || balancer.is_exhausted();
        let has_releases = !releases.is_empty();
        self.release_copies(build, releases);
        // A round can take a time slice per build, and the gauge must not read zero until it ends.
        let gauge = &self.node.metrics.under_replicated_extents;
        gauge.set(gauge.get().max(under_replicated_count as i64));
        // Extents with one copy go first. Those with none may be beyond repair, and go last.
        plans.sort_by_key(|(copy_count, _)| (*copy_count == 0, *copy_count));
        let mut plans = Vec::from_iter(plans.into_iter().map(|(_, plan)| plan));
        self.execute_plans(&mut plans);
        self.log_new_holders(build, &plans);
        let to_single_zone_build = |(zone, extent_count): (&str, u64)| SingleZoneBuild {
            build,
            zone: zone.to_owned(),
            extent_count,
        };
        Some(Audit {
            needs_repeat: !plans.is_empty()
                || has_releases
                || has_deferred_moves
                || health != *self.health,
            single_zone_builds: single_zone_counts
                .into_iter()
                .map(to_single_zone_build)
                .collect(),
            under_replicated_count,
            manifest,
        })
    }

    /// Tells each node which of its copies have moved. A lost request is repeated in the next round.
    fn release_copies(
        &self,
        build: BuildId,
        mut releases: BTreeMap<StoreNodeId, Vec<ExtentDescriptor>>,
    ) {
        let requests = Vec::from_iter(self.members.iter().filter_map(|member| {
            let mut extents = releases.remove(&member.id)?;
            extents.truncate(MAX_RELOCATIONS_PER_ENTRY);
            Some((member, BulkRequest::ReleaseExtents(build, extents)))
        }));
        let borrowed_requests = requests.iter().map(|(member, request)| (*member, request));
        self.node
            .peers
            .call_all(borrowed_requests, RESPONSE_TIMEOUT);
    }

    fn is_reachable(&self, node: StoreNodeId) -> bool {
        let health = self.health.get(&node);
        matches!(
            health,
            Some(NodeHealth::Serving(_) | NodeHealth::Draining(_))
        )
    }

    /// Makes copies until the plans are complete, the time slice ends, or a target fails.
    fn execute_plans(&self, plans: &mut [RepairPlan<'_>]) {
        let deadline = Instant::now() + REPAIR_TIME_SLICE;
        let thread_count = COPY_THREAD_COUNT.min(plans.len());
        let queue = Mutex::new(plans.iter_mut());
        let has_target_failed = AtomicBool::new(false);
        let take_plan = || queue.lock().next();
        let run_worker = || {
            while Instant::now() < deadline
                && !has_target_failed.load(Ordering::Relaxed)
                && let Some(plan) = take_plan()
            {
                if let Err(error) = self.execute_plan(plan, deadline) {
                    // Its holders have deleted it, which is no corruption.
                    if is_reclaimable(self.node, plan.extent.id.build) {
                        break;
                    }
                    tracing::warn!(extent = ?plan.extent.id, %error, "cannot repair an extent");
                    // An extent without an intact source does not affect the other extents.
                    let lacks_source = matches!(
                        error,
                        BulkError::Store(
                            StoreError::Corrupt { .. } | StoreError::ExtentNotFound(_)
                        )
                    );
                    has_target_failed.fetch_or(!lacks_source, Ordering::Relaxed);
                }
            }
        };
        thread::scope(|scope| {
            for _ in 0..thread_count {
                let builder = thread::Builder::new().name("bulk-copy".into());
                if let Err(error) = builder.spawn_scoped(scope, run_worker) {
                    tracing::warn!(%error, "cannot start a repair thread");
                }
            }
        });
    }

    /// Tries the plan's targets in order. Fails if one fails and the others do not make up for it.
    fn execute_plan(&self, plan: &mut RepairPlan<'_>, deadline: Instant) -> Result<(), BulkError> {
        let mut source = plan.extent.clone();
        source.holders.retain(|holder| self.is_reachable(*holder));
        let request = BulkRequest::CopyExtent(source);
        let mut result = Ok(());
        while let Some(target) = plan.take_next_target() {
            let member = (self.members.iter().find(|member| member.id == target))
                .expect("a plan's targets are members");
            let mut timeouts = &COPY_TIMEOUTS[..];
            while Instant::now() < deadline {
                match self.node.peers.call(member, &request, timeouts[0]) {
                    Ok(BulkResponse::Throttled) => continue,
                    Err(BulkError::Transport(TransportError::Timeout)) if timeouts.len() > 1 => {
                        timeouts = &timeouts[1..];
                        continue;
                    }
                    Ok(BulkResponse::Done) => plan.record_copy(target),
                    Ok(_) => result = Err(BulkError::UnexpectedResponse),
                    Err(error) => result = Err(error),
                }
                break;
            }
        }
        if plan.is_complete() { Ok(()) } else { result }
    }

    fn log_new_holders(&self, build: BuildId, plans: &[RepairPlan<'_>]) {
        let to_relocation = |plan: &RepairPlan<'_>| {
            plan.get_changed_holders().map(|holders| ExtentRelocation {
                expected: plan.extent.clone(),
                holders,
            })
        };
        let relocations = Vec::from_iter(plans.iter().filter_map(to_relocation));
        for batch in relocations.chunks(MAX_RELOCATIONS_PER_ENTRY) {
            // The new copies are durable first, so a crash here only leaves surplus copies, which
            // the next audit finds without another transfer.
            pagestage_fault::hit("bulk.repair.relocate");
            if let Err(error) = self
                .node
                .cluster
                .relocate_extents(build.database, batch.to_vec())
            {
                tracing::warn!(%build, %error, "cannot log the new holders of extents");
                return;
            }
        }
    }
}
