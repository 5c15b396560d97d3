//! The proof that a manifest's extents are durable (R3, R11).

use pagestage_client::bulk::Inventory;
use pagestage_proto::bulk::get_min_copy_count;
use pagestage_proto::{BuildId, ClusterMap, Manifest, StoreError, ZoneMap};

use super::BulkNode;

pub(super) fn verify_manifest(
    node: &BulkNode,
    build: BuildId,
    manifest: &mut Manifest,
) -> Result<(), StoreError> {
    let ClusterMap {
        members,
        silent_nodes,
        ..
    } = node.cluster.get_cluster_map();
    if members.is_empty() {
        let detail = "the store's membership is not known yet".to_owned();
        return Err(StoreError::Unavailable { detail });
    }
    let min_copy_count = get_min_copy_count(members.len());
    let zones = ZoneMap::new(&members);
    let inventory = Inventory::fetch(
        &node.peers,
        &members,
        &silent_nodes,
        build,
        &manifest.extents,
    );
    let is_holder =
        |node: &_| (manifest.extents.iter()).any(|extent| extent.holders.contains(node));
    let unreachable_nodes = Vec::from_iter(
        (members.iter().map(|member| member.id))
            .filter(|node| !inventory.has_answered(*node) && is_holder(node)),
    );
    for extent in &mut manifest.extents {
        let confirmed_holders = inventory.get_confirmed_holders(extent);
        let copy_count = zones.count_domains(&confirmed_holders);
        if copy_count >= min_copy_count {
            extent.holders = confirmed_holders;
            continue;
        }
        let mut unreachable_holders = unreachable_nodes.clone();
        unreachable_holders.retain(|node| extent.holders.contains(node));
        let unreachable_count = unreachable_holders.len();
        let possible_count =
            zones.count_domains(&[confirmed_holders, unreachable_holders].concat());
        if possible_count >= min_copy_count {
            let nodes = unreachable_nodes;
            return Err(StoreError::HoldersUnreachable { build, nodes });
        }
        let detail = format!(
            "extent {} (fork {}, {} blocks from block {}) has {copy_count} of {min_copy_count} \
             required copies in distinct failure domains, and {unreachable_count} unreachable holders",
            extent.id.sequence, extent.fork, extent.block_count, extent.first_block
        );
        return Err(StoreError::BuildIncomplete { build, detail });
    }
    Ok(())
}
