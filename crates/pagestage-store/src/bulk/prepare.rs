//! The proof that a manifest's extents are durable (R3).

use pagestage_client::bulk::Inventory;
use pagestage_proto::bulk::get_min_copy_count;
use pagestage_proto::{BuildId, Manifest, StoreError};

use super::BulkNode;

pub(super) fn verify_manifest(
    node: &BulkNode,
    build: BuildId,
    manifest: &mut Manifest,
) -> Result<(), StoreError> {
    let members = node.cluster.get_cluster_map().members;
    if members.is_empty() {
        let detail = "the store's membership is not known yet".to_owned();
        return Err(StoreError::Unavailable { detail });
    }
    let min_copy_count = get_min_copy_count(members.len());
    let inventory = Inventory::fetch(&node.peers, &members, build, &manifest.extents);
    for extent in &mut manifest.extents {
        let confirmed_holders = inventory.get_confirmed_holders(extent);
        let copy_count = confirmed_holders.len();
        if copy_count >= min_copy_count {
            extent.holders = confirmed_holders;
            continue;
        }
        let unreachable_count = (members.iter())
            .filter(|member| extent.holders.contains(&member.id))
            .filter(|member| !inventory.has_answered(member.id))
            .count();
        let detail = format!(
            "extent {} (fork {}, {} blocks from block {}) has {copy_count} of {min_copy_count} \
             required copies, and {unreachable_count} unreachable holders",
            extent.id.sequence, extent.fork, extent.block_count, extent.first_block
        );
        return Err(if copy_count + unreachable_count >= min_copy_count {
            StoreError::Unavailable { detail }
        } else {
            StoreError::BuildIncomplete { build, detail }
        });
    }
    Ok(())
}
