//! Deletes the copies of extents that have moved to other nodes (R5).
//!
//! A node first withdraws such a copy from its inventory, and only then asks the holders for theirs.
//! Among any nodes that delete copies of one extent, the last to withdraw therefore saw a full set
//! that none of them deletes, however old the lists of holders were that they acted on.

use std::collections::{HashMap, HashSet};

use pagestage_client::bulk::Inventory;
use pagestage_proto::bulk::EXTENT_COPY_COUNT;
use pagestage_proto::{BuildId, ClusterMap, ExtentDescriptor, ExtentId, ZoneMap};
use parking_lot::Mutex;

use super::reclaim::pace_reclamation;
use super::{BulkNode, Stopped};

/// The copies that this node may no longer need.
#[derive(Default)]
pub(super) struct SurplusCopies {
    /// The latest request of each build's leader, which repeats it while the copies exist.
    releases: Mutex<HashMap<BuildId, Vec<ExtentDescriptor>>>,
    withdrawn_extents: Mutex<HashSet<ExtentId>>,
}

impl SurplusCopies {
    pub(super) fn record_release(&self, build: BuildId, extents: Vec<ExtentDescriptor>) {
        self.releases.lock().insert(build, extents);
    }

    /// Must be checked before the copy is looked up: a deleted copy is not withdrawn any more.
    pub(super) fn list_withdrawn_extents(&self) -> HashSet<ExtentId> {
        self.withdrawn_extents.lock().clone()
    }
}

/// Handles the recorded releases.
pub(super) fn remove_released_copies(node: &BulkNode, map: &ClusterMap) -> Result<(), Stopped> {
    let releases = std::mem::take(&mut *node.surplus.releases.lock());
    (releases.into_iter())
        .try_for_each(|(build, extents)| remove_moved_copies(node, map, build, extents))
}

/// Removes the local copy of each of `extents` whose other holders confirm a full set of copies.
/// Only the reclamation thread calls it.
pub(super) fn remove_moved_copies(
    node: &BulkNode,
    map: &ClusterMap,
    build: BuildId,
    mut extents: Vec<ExtentDescriptor>,
) -> Result<(), Stopped> {
    extents.retain(|extent| {
        !extent.holders.contains(&node.id) && node.storage.find_extent(extent.id).is_some()
    });
    *node.surplus.withdrawn_extents.lock() = extents.iter().map(|extent| extent.id).collect();
    let mut successors = map.members.clone();
    successors.retain(|member| !member.is_draining);
    let inventory = Inventory::fetch(&node.peers, &successors, &[], build, &extents);
    let zones = ZoneMap::new(&map.members);
    for extent in &extents {
        if zones.count_domains(&inventory.get_confirmed_holders(extent)) >= EXTENT_COPY_COUNT {
            pagestage_fault::hit("bulk.reclaim.moved_copy");
            node.storage.remove_moved_copy(extent.id);
            pace_reclamation(node, extent.stored_bytes.into())?;
        }
    }
    node.surplus.withdrawn_extents.lock().clear();
    Ok(())
}
