//! Restores the copies of the extents of the databases that this node leads (R2, R4, R7).
//!
//! A round costs one small request per member. A build's holders are asked for their inventory only
//! when its manifest or the health of a member has changed since the build was last found in order.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use pagestage_client::bulk::{BulkError, Inventory, RESPONSE_TIMEOUT};
use pagestage_proto::bulk::{BulkRequest, BulkResponse, EXTENT_COPY_COUNT};
use pagestage_proto::{BuildId, Manifest, StoreError, StoreMember, StoreNodeId};
use pagestage_transport::TransportError;
use parking_lot::Mutex;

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

/// Bounds the size of one log entry.
const MAX_RELOCATIONS_PER_ENTRY: usize = 1024;

/// The inputs and the result of the last audit of a build.
struct Audit {
    manifest: Arc<Manifest>,
    health: Arc<StoreHealth>,
    under_replicated_count: usize,
    needs_repeat: bool,
}

/// The state of the store at the start of a round.
struct Round<'a> {
    node: &'a BulkNode,
    members: Vec<StoreMember>,
    health: Arc<StoreHealth>,
}

pub(super) fn run_repair(node: &BulkNode) -> Result<(), Stopped> {
    let mut audits = HashMap::<BuildId, Audit>::new();
    let mut unreachable_since = HashMap::new();
    loop {
        node.sleep(node.config.maintenance_interval)?;
        let topology_version = node.cluster.get_topology_version();
        let builds = node.cluster.list_led_builds();
        let mut previous_audits = std::mem::take(&mut audits);
        if builds.is_empty() {
            unreachable_since.clear();
        } else {
            let round = Round::probe_members(node, &mut unreachable_since);
            for (build, manifest) in builds {
                // A long round outlasts some builds, and each failed copy of one would cost credits.
                if is_reclaimable(node, build) {
                    continue;
                }
                let audit = (previous_audits.remove(&build))
                    .filter(|audit| !audit.needs_repeat && audit.health == round.health)
                    .filter(|audit| audit.manifest == manifest)
                    .unwrap_or_else(|| round.audit_build(build, manifest));
                audits.insert(build, audit);
            }
        }
        let counts = audits.values().map(|audit| audit.under_replicated_count);
        (node.metrics.under_replicated_extents).set(counts.sum::<usize>() as i64);
        *node.audited_topology.lock() = Some(topology_version);
    }
}

fn is_reclaimable(node: &BulkNode, build: BuildId) -> bool {
    node.cluster.get_build_extents(build) == BuildExtents::Reclaimable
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
            members,
            health: Arc::new(health),
        }
    }

    /// Compares the manifest with what its holders have, and repairs the difference.
    fn audit_build(&self, build: BuildId, manifest: Arc<Manifest>) -> Audit {
        let mut reachable_members = self.members.clone();
        reachable_members.retain(|member| self.is_reachable(member.id));
        let inventory = Inventory::fetch(
            &self.node.peers,
            &reachable_members,
            build,
            &manifest.extents,
        );

        // A node that answered the probe but not the inventory request has not lost its copies.
        let mut health = StoreHealth::clone(&self.health);
        for holder in manifest.extents.iter().flat_map(|extent| &extent.holders) {
            if self.is_reachable(*holder) && !inventory.has_answered(*holder) {
                health.insert(*holder, NodeHealth::Unreachable);
            }
        }
        let expected_copy_count = EXTENT_COPY_COUNT.min(self.members.len());
        let mut under_replicated_count = 0;
        let mut plans = Vec::new();
        for extent in &manifest.extents {
            let confirmed_holders = inventory.get_confirmed_holders(extent);
            under_replicated_count += usize::from(confirmed_holders.len() < expected_copy_count);
            let plan = RepairPlan::new(extent, &confirmed_holders, &health);
            if plan.has_next_target() || plan.get_changed_holders().is_some() {
                plans.push((confirmed_holders.len(), plan));
            }
        }
        // A round can take a time slice per build, and the gauge must not read zero until it ends.
        let gauge = &self.node.metrics.under_replicated_extents;
        gauge.set(gauge.get().max(under_replicated_count as i64));
        // Extents with one copy go first. Those with none may be beyond repair, and go last.
        plans.sort_by_key(|(copy_count, _)| (*copy_count == 0, *copy_count));
        let mut plans = Vec::from_iter(plans.into_iter().map(|(_, plan)| plan));
        self.execute_plans(&mut plans);
        self.log_new_holders(build, &plans);
        Audit {
            needs_repeat: !plans.is_empty() || health != *self.health,
            health: self.health.clone(),
            under_replicated_count,
            manifest,
        }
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
