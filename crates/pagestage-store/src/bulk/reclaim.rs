//! Reconciles the node's extents with logged outcomes, and frees space at a steady rate (R5).
//!
//! A copy is deleted only on positive evidence that no later event can reverse: its database is
//! dropped, its build is reclaimable, the committed manifest does not list it, or it has moved and its holders confirm a
//! full set of copies (see [`super::surplus`]). A replica that has missed an override gives evidence
//! of a lost history, so only that of a majority's history counts (R13).

use std::cmp::Reverse;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use pagestage_client::bulk::RESPONSE_TIMEOUT;
use pagestage_proto::bulk::{BulkRequest, BulkResponse, Disposition};
use pagestage_proto::{BuildId, ClusterMap, HistoryId, Manifest, StoreMember, StoreNodeId};
use pagestage_scheduler::Work;

use super::surplus::{remove_moved_copies, remove_released_copies};
use super::{BulkNode, Stopped};
use crate::database::BuildExtents;

/// Deletion is deferred while the space for new extents exceeds this multiple of its backlog.
const MIN_AVAILABLE_BYTES_PER_BACKLOG_BYTE: u64 = 4;

/// What one replica says about a build.
type Answer = (HistoryId, Disposition);

pub(super) fn get_local_disposition(node: &BulkNode, build: BuildId) -> Option<Answer> {
    let (history, extents) = node.cluster.get_build_extents(build)?;
    let disposition = match extents {
        BuildExtents::Undecided => Disposition::Undecided,
        BuildExtents::Retained(manifest) => Disposition::Committed {
            extent_count: Reverse(manifest.extents.len()),
        },
        BuildExtents::Reclaimable => Disposition::Reclaimable,
    };
    Some((history, disposition))
}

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
    // The local and the listed extent count of each committed build at their last comparison.
    let mut reconciled_counts = HashMap::new();
    loop {
        let next_round = Instant::now() + node.config.maintenance_interval;
        let map = node.cluster.get_cluster_map();
        let dispositions = fetch_dispositions(node, &map);
        reconciled_counts.retain(|build, _| dispositions.contains_key(build));
        for (build, answer) in dispositions {
            // This also scans the build's files after a restart, before a read has to wait for it.
            node.storage.retry_scans(build);
            if node.cluster.is_dropped(build) {
                node.storage.try_remove_build(build);
                continue;
            }
            let Some((history, disposition)) = answer else {
                continue;
            };
            let local_count = node.storage.count_extents(build);
            match disposition {
                Disposition::Reclaimable => node.storage.try_remove_build(build),
                Disposition::Committed { extent_count }
                    if reconciled_counts.get(&build) != Some(&(local_count, extent_count.0))
                        || node.is_draining(&map) =>
                {
                    if let Some(manifest) = fetch_manifest(node, &map, build, history) {
                        remove_unneeded_extents(node, &map, build, &manifest)?;
                        reconciled_counts.insert(build, (local_count, manifest.extents.len()));
                    }
                }
                Disposition::Committed { .. } => node.storage.close_appenders(build),
                Disposition::Undecided => {}
            }
        }
        remove_released_copies(node, &map)?;
        delete_obsolete_files(node, Instant::now() + node.config.maintenance_interval)?;
        node.sleep(next_round - Instant::now())?;
    }
}

fn list_replicas(map: &ClusterMap, build: BuildId) -> &[StoreNodeId] {
    (map.placements.get(&build.database)).map_or(&[], Vec::as_slice)
}

fn is_remote_replica(
    node: &BulkNode,
    map: &ClusterMap,
    member: &StoreMember,
    build: BuildId,
) -> bool {
    member.id != node.id && list_replicas(map, build).contains(&member.id)
}

/// Returns the newest of `answers` in the history of a majority of `replica_count` replicas.
fn select_answer(answers: &[Answer], replica_count: usize) -> Option<Answer> {
    let has_majority = |(history, _): &Answer| {
        2 * answers.iter().filter(|(other, _)| other == history).count() > replica_count
    };
    answers.iter().copied().filter(has_majority).max()
}

/// Returns what the reachable replicas report for each local build.
fn fetch_dispositions(node: &BulkNode, map: &ClusterMap) -> HashMap<BuildId, Option<Answer>> {
    let builds = node.storage.list_builds();
    let mut dispositions: HashMap<_, _> = (builds.iter())
        .map(|build| {
            let is_replica = list_replicas(map, *build).contains(&node.id);
            let answer = get_local_disposition(node, *build).filter(|_| is_replica);
            (*build, Vec::from_iter(answer))
        })
        .collect();
    let list_builds_of = |member| {
        let is_known = move |build: &BuildId| is_remote_replica(node, map, member, *build);
        builds.iter().copied().filter(is_known)
    };
    let requests: Vec<_> = (map.members.iter())
        .filter(|member| list_builds_of(member).next().is_some())
        .map(|member| {
            (
                member,
                BulkRequest::GetDispositions(list_builds_of(member).collect()),
            )
        })
        .collect();
    let borrowed_requests = requests.iter().map(|(member, request)| (*member, request));
    let results = node.peers.call_all(borrowed_requests, RESPONSE_TIMEOUT);
    for ((member, _), result) in requests.iter().zip(results) {
        let Ok(BulkResponse::Dispositions(answers)) = result else {
            continue;
        };
        for (build, answer) in list_builds_of(member).zip(answers) {
            dispositions.entry(build).or_default().extend(answer);
        }
    }
    (dispositions.into_iter())
        .map(|(build, answers)| {
            (
                build,
                select_answer(&answers, list_replicas(map, build).len()),
            )
        })
        .collect()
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
