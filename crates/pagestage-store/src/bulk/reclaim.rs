//! Reconciles the node's extents with logged outcomes, and frees space at a steady rate (R5).
//!
//! A copy is deleted only on positive evidence that no later event can reverse: its database is
//! dropped, its build is reclaimable, the committed manifest does not list it, or it has moved and its holders confirm a
//! full set of copies (see [`super::surplus`]). A replica that has missed an override gives evidence
//! of a lost history, so only that of a majority's history counts (R13).

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Instant;

use pagestage_client::bulk::RESPONSE_TIMEOUT;
use pagestage_proto::bulk::{BulkRequest, BulkResponse, Disposition, DispositionReport};
use pagestage_proto::{
    BuildId, ClusterMap, DatabaseId, HistoryId, Manifest, StoreMember, StoreNodeId,
};
use pagestage_scheduler::Work;

use super::catalog::answer_query;
use super::pending_builds::{Outcome, PendingBuilds};
use super::surplus::{remove_moved_copies, remove_released_copies};
use super::{BulkNode, Stopped};
use crate::database::BuildExtents;

/// Deletion is deferred while the space for new extents exceeds this multiple of its backlog.
const MIN_AVAILABLE_BYTES_PER_BACKLOG_BYTE: u64 = 4;

pub(super) fn get_local_manifest(
    node: &BulkNode,
    build: BuildId,
    history: HistoryId,
) -> Option<Arc<Manifest>> {
    match node.cluster.get_build_extents(build)? {
        (served_history, BuildExtents::Retained(manifest)) if served_history == history => {
            Some(manifest)
        }
        _ => None,
    }
}

pub(super) fn run_reclamation(node: &BulkNode) -> Result<(), Stopped> {
    let mut databases = BTreeMap::<DatabaseId, PendingBuilds>::new();
    loop {
        let next_round = Instant::now() + node.config.maintenance_interval;
        let map = node.cluster.get_cluster_map();
        let mut changed_builds = node.storage.take_changed_builds();
        if node.is_draining(&map) {
            changed_builds.extend(node.storage.list_builds());
        }
        for build in changed_builds {
            (databases.entry(build.database).or_default()).invalidate_build(build.generation);
        }
        // The first answers can show that further builds have changed.
        if reconcile_pending_builds(node, &map, &mut databases)? {
            reconcile_pending_builds(node, &node.cluster.get_cluster_map(), &mut databases)?;
        }
        databases.retain(|_, builds| !builds.is_empty());
        remove_released_copies(node, &map)?;
        delete_obsolete_files(node, Instant::now() + node.config.maintenance_interval)?;
        node.sleep(next_round - Instant::now())?;
    }
}

/// Returns whether the replicas' answers have made further builds pending.
fn reconcile_pending_builds(
    node: &BulkNode,
    map: &ClusterMap,
    databases: &mut BTreeMap<DatabaseId, PendingBuilds>,
) -> Result<bool, Stopped> {
    let mut reports = fetch_reports(node, map, databases);
    let mut has_new_builds = false;
    for (&database, builds) in databases {
        let replica_count = list_replicas(map, database).len();
        let outcomes =
            builds.record_reports(reports.remove(&database).unwrap_or_default(), replica_count);
        node.metrics.outcome_queries.inc_by(outcomes.len() as u64);
        has_new_builds |= builds.count_pending_builds() > outcomes.len();
        for outcome in outcomes {
            reconcile_build(node, map, database, builds, &outcome)?;
        }
    }
    Ok(has_new_builds)
}

fn reconcile_build(
    node: &BulkNode,
    map: &ClusterMap,
    database: DatabaseId,
    builds: &mut PendingBuilds,
    outcome: &Outcome,
) -> Result<(), Stopped> {
    let generation = outcome.generation;
    let build = BuildId {
        database,
        generation,
    };
    // This also scans the build's files after a restart, before a read has to wait for it.
    node.storage.retry_scans(build);
    if node.cluster.is_dropped(build)
        || matches!(outcome.answer, Some((_, Disposition::Reclaimable)))
    {
        node.storage.try_remove_build(build);
    } else if let Some((history, Disposition::Committed { .. })) = outcome.answer {
        if !builds.is_reconciled(outcome)
            && let Some(manifest) = fetch_manifest(node, map, build, history)
        {
            remove_unneeded_extents(node, map, build, &manifest)?;
            builds.record_reconciliation(generation, history, manifest.extents.len());
        }
        node.storage.close_appenders(build);
        builds.try_settle_build(outcome);
    }
    if !node.storage.has_build(build) {
        builds.remove_build(generation);
    }
    Ok(())
}

fn list_replicas(map: &ClusterMap, database: DatabaseId) -> &[StoreNodeId] {
    (map.placements.get(&database)).map_or(&[], Vec::as_slice)
}

fn is_remote_replica(
    node: &BulkNode,
    map: &ClusterMap,
    member: &StoreMember,
    build: BuildId,
) -> bool {
    member.id != node.id && list_replicas(map, build.database).contains(&member.id)
}

/// Returns the reports of each database's reachable replicas. It sends one request to each member.
fn fetch_reports(
    node: &BulkNode,
    map: &ClusterMap,
    databases: &BTreeMap<DatabaseId, PendingBuilds>,
) -> HashMap<DatabaseId, BTreeMap<StoreNodeId, DispositionReport>> {
    let list_databases = |replica: StoreNodeId| {
        (databases.iter())
            .filter(move |(database, _)| list_replicas(map, **database).contains(&replica))
    };
    let build_queries = |replica| {
        Vec::from_iter(
            list_databases(replica)
                .map(|(database, builds)| builds.build_query(*database, replica)),
        )
    };
    let mut reports = HashMap::<_, BTreeMap<_, _>>::new();
    let mut record_answers = |replica, answers: Vec<Option<DispositionReport>>| {
        for ((database, _), report) in list_databases(replica).zip(answers) {
            (reports.entry(*database).or_default()).extend(report.map(|report| (replica, report)));
        }
    };
    let local_queries = build_queries(node.id);
    record_answers(
        node.id,
        local_queries
            .iter()
            .map(|query| answer_query(node, query))
            .collect(),
    );
    let requests = Vec::from_iter(
        (map.members.iter())
            .filter(|member| member.id != node.id && list_databases(member.id).next().is_some())
            .map(|member| {
                (
                    member,
                    BulkRequest::GetDispositions(build_queries(member.id)),
                )
            }),
    );
    let borrowed_requests = requests.iter().map(|(member, request)| (*member, request));
    let results = node.peers.call_all(borrowed_requests, RESPONSE_TIMEOUT);
    for ((member, _), result) in requests.iter().zip(results) {
        if let Ok(BulkResponse::Dispositions(answers)) = result {
            record_answers(member.id, answers);
        }
    }
    reports
}

fn fetch_manifest(
    node: &BulkNode,
    map: &ClusterMap,
    build: BuildId,
    history: HistoryId,
) -> Option<Arc<Manifest>> {
    // The replica of a draining node may have left its group, and would never show new holders.
    if let Some(manifest) = get_local_manifest(node, build, history)
        && !node.is_draining(map)
    {
        return Some(manifest);
    }
    let request = BulkRequest::GetManifest(build, history);
    (map.members.iter())
        .filter(|member| is_remote_replica(node, map, member, build))
        .find_map(
            |replica| match node.peers.call(replica, &request, RESPONSE_TIMEOUT) {
                Ok(BulkResponse::Manifest(manifest)) => Some(manifest),
                _ => None,
            },
        )
}

/// Removes the extents that `manifest` does not list and, on a draining node, those that have moved.
fn remove_unneeded_extents(
    node: &BulkNode,
    map: &ClusterMap,
    build: BuildId,
    manifest: &Manifest,
) -> Result<(), Stopped> {
    let descriptors: HashMap<_, _> = (manifest.extents.iter())
        .map(|descriptor| (descriptor.id, descriptor))
        .collect();
    for extent in node.storage.list_extents(build) {
        let descriptor = descriptors.get(&extent.header().id);
        if descriptor.is_some_and(|descriptor| descriptor.holders.contains(&node.id)) {
            node.storage.mark_acknowledged(&extent);
        }
        if descriptor.is_none() {
            node.storage.remove_extent(extent.header().id);
            match build.generation.is_rewrite() {
                // Rewrites supersede extents at the rate of an upload, for as long as writes continue.
                true => node.wait_for_credit(Work::Deletion, extent.get_stored_bytes())?,
                false => pace_reclamation(node, extent.get_stored_bytes())?,
            }
        }
    }
    if node.is_draining(map) {
        remove_moved_copies(node, map, build, manifest.extents.clone())?;
    }
    Ok(())
}

/// Waits for the credit for a step that has freed `freed_bytes` (R6).
pub(super) fn pace_reclamation(node: &BulkNode, freed_bytes: u64) -> Result<(), Stopped> {
    let backlog_bytes = node.metrics.reclaim_backlog_bytes.get() as u64;
    let available_bytes = node.storage.measure_available_bytes();
    let work = match available_bytes / MIN_AVAILABLE_BYTES_PER_BACKLOG_BYTE > backlog_bytes {
        true => Work::Reclamation,
        false => Work::Deletion,
    };
    node.wait_for_credit(work, freed_bytes)
}

fn delete_obsolete_files(node: &BulkNode, deadline: Instant) -> Result<(), Stopped> {
    node.metrics.is_full.set(node.storage.is_full().into());
    while Instant::now() < deadline {
        match node.storage.shrink_obsolete_files() {
            None => break,
            Some(Ok(freed_bytes)) => pace_reclamation(node, freed_bytes)?,
            Some(Err(error)) => {
                tracing::warn!(%error, "cannot reclaim an extent file");
                break;
            }
        }
    }
    Ok(())
}
