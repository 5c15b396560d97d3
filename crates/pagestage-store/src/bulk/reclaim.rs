//! Reconciles the node's extents with logged outcomes, and frees space at a steady rate (R5).
//!
//! A copy is deleted only on positive evidence that no later event can reverse: its build is
//! reclaimable, the committed manifest does not list it, or it has moved and its holders confirm a
//! full set of copies (see [`super::surplus`]).

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pagestage_client::bulk::RESPONSE_TIMEOUT;
use pagestage_proto::bulk::{BulkRequest, BulkResponse, Disposition};
use pagestage_proto::{BuildId, ClusterMap, Manifest, StoreMember};

use super::admission::{Claim, Claimant};
use super::surplus::{remove_moved_copies, remove_released_copies};
use super::{BulkNode, Stopped};
use crate::database::BuildExtents;

/// Bytes freed by one truncation. Freeing a whole file at once stalls other I/O behind discards.
const RECLAIM_STEP_BYTES: u64 = 1 << 20;

/// Under load, space that is not needed yet is freed at the backlog divided by this time, and at
/// least at this rate. It would otherwise take all the latency that publishes may cause.
const BACKGROUND_RECLAIM_TIME: Duration = Duration::from_mins(5);
const MIN_BACKGROUND_RECLAIM_RATE: u64 = 32 << 20;

pub(super) fn get_local_disposition(node: &BulkNode, build: BuildId) -> Disposition {
    match node.cluster.get_build_extents(build) {
        BuildExtents::Undecided => Disposition::Undecided,
        BuildExtents::Retained(_) => Disposition::Committed,
        BuildExtents::Reclaimable => Disposition::Reclaimable,
    }
}

pub(super) fn run_reclamation(node: &BulkNode) -> Result<(), Stopped> {
    // The local extent count of each committed build when it was last compared with its manifest.
    let mut reconciled_counts = HashMap::new();
    loop {
        let next_round = Instant::now() + node.config.maintenance_interval;
        let map = node.cluster.get_cluster_map();
        let dispositions = fetch_dispositions(node, &map);
        reconciled_counts.retain(|build, _| dispositions.contains_key(build));
        for (build, disposition) in dispositions {
            // This also scans the build's files after a restart, before a read has to wait for it.
            let extent_count = node.storage.count_extents(build);
            let is_reconciled = reconciled_counts.get(&build) == Some(&extent_count);
            match disposition {
                Disposition::Reclaimable => node.storage.try_remove_build(build),
                Disposition::Committed if !is_reconciled || node.is_draining(&map) => {
                    if let Some(manifest) = fetch_manifest(node, &map, build) {
                        remove_unneeded_extents(node, &map, build, &manifest)?;
                        reconciled_counts.insert(build, extent_count);
                    }
                }
                Disposition::Committed => node.storage.close_appenders(build),
                Disposition::Undecided => {}
            }
        }
        remove_released_copies(node, &map)?;
        delete_obsolete_files(node, Instant::now() + node.config.maintenance_interval)?;
        node.sleep(next_round - Instant::now())?;
    }
}

fn is_remote_replica(
    node: &BulkNode,
    map: &ClusterMap,
    member: &StoreMember,
    build: BuildId,
) -> bool {
    let replicas = map.placements.get(&build.database);
    member.id != node.id && replicas.is_some_and(|replicas| replicas.contains(&member.id))
}

/// Returns the newest disposition that any reachable replica reports for each local build.
fn fetch_dispositions(node: &BulkNode, map: &ClusterMap) -> HashMap<BuildId, Disposition> {
    let builds = node.storage.list_builds();
    let mut dispositions: HashMap<_, _> = (builds.iter())
        .map(|build| (*build, get_local_disposition(node, *build)))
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
            (dispositions.entry(build)).and_modify(|newest| *newest = answer.max(*newest));
        }
    }
    dispositions
}

fn fetch_manifest(node: &BulkNode, map: &ClusterMap, build: BuildId) -> Option<Arc<Manifest>> {
    // The replica of a draining node may have left its group, and would never show new holders.
    if let BuildExtents::Retained(manifest) = node.cluster.get_build_extents(build)
        && !node.is_draining(map)
    {
        return Some(manifest);
    }
    let request = BulkRequest::GetManifest(build);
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
            let start_time = Instant::now();
            node.storage.remove_extent(extent.header().id);
            pace_reclamation(node, extent.get_stored_bytes(), start_time)?;
        }
    }
    if node.is_draining(map) {
        remove_moved_copies(node, map, build, manifest.extents.clone())?;
    }
    Ok(())
}

/// Waits for the credits and the rate of a step that began at `start_time` (R6).
pub(super) fn pace_reclamation(
    node: &BulkNode,
    freed_bytes: u64,
    start_time: Instant,
) -> Result<(), Stopped> {
    let claim = Claim {
        claimant: Claimant::Reclamation,
        // A discard delays commits as much as a write of the same size.
        byte_count: freed_bytes as u32,
        priority: 1,
        needs_slot: false,
    };
    node.admission.credits.acquire(claim, RESPONSE_TIMEOUT);
    let mut rate = node.config.reclaim_rate.0;
    if node.admission.has_foreground_load() {
        let backlog_bytes = node.metrics.reclaim_backlog_bytes.get() as u64;
        let available_bytes = node.storage.measure_available_bytes();
        rate = rate.min(compute_background_rate(backlog_bytes, available_bytes).unwrap_or(rate));
    }
    let seconds = freed_bytes as f64 / rate as f64;
    node.sleep(Duration::from_secs_f64(seconds).saturating_sub(start_time.elapsed()))
}

/// Returns `None` if new extents may soon need the space.
fn compute_background_rate(backlog_bytes: u64, available_bytes: u64) -> Option<u64> {
    (backlog_bytes < available_bytes)
        .then(|| MIN_BACKGROUND_RECLAIM_RATE.max(backlog_bytes / BACKGROUND_RECLAIM_TIME.as_secs()))
}

fn delete_obsolete_files(node: &BulkNode, deadline: Instant) -> Result<(), Stopped> {
    node.metrics.is_full.set(node.storage.is_full().into());
    while Instant::now() < deadline {
        let start_time = Instant::now();
        match node.storage.shrink_obsolete_files(RECLAIM_STEP_BYTES) {
            None => break,
            Some(Ok(freed_bytes)) => pace_reclamation(node, freed_bytes, start_time)?,
            Some(Err(error)) => {
                tracing::warn!(%error, "cannot reclaim an extent file");
                break;
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn background_rate_grows_with_the_backlog_and_ends_when_space_is_scarce() {
        assert_eq!(compute_background_rate(1 << 30, 1 << 40), Some(32 << 20));
        assert_eq!(compute_background_rate(300 << 30, 1 << 40), Some(1 << 30));
        assert_eq!(compute_background_rate(2 << 30, 1 << 30), None);
        assert_eq!(compute_background_rate(0, 0), None);
    }
}
