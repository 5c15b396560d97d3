//! Reads and repair of erasure-coded extents. A draining node's shards do not move.

use std::time::Duration;

use bytes::Bytes;
use pagestage_client::bulk::Inventory;
use pagestage_proto::bulk::{BulkRequest, BulkResponse};
use pagestage_proto::extent_format::{ExtentHeader, MAX_EXTENT_BYTES};
use pagestage_proto::stripe::{DATA_SHARD_COUNT, rebuild_shard};
use pagestage_proto::{
    BlockNumber, ExtentDescriptor, ExtentId, PAGE_SIZE, StoreError, StoreMember, StoreNodeId,
};

use super::BulkNode;
use super::repair_plan::{NodeHealth, StoreHealth};

const REBUILD_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns bytes of a shard as the code sees them: parity unframed, and data padded with zeros.
pub(super) fn read_shard(
    node: &BulkNode,
    id: ExtentId,
    offset: usize,
    byte_count: usize,
) -> Result<Bytes, StoreError> {
    let byte_count = byte_count.min(MAX_EXTENT_BYTES);
    if !id.is_parity() {
        return node
            .storage
            .read_bytes(id, offset, byte_count)
            .map(Bytes::from);
    }
    let blocks = offset / PAGE_SIZE..(offset + byte_count).div_ceil(PAGE_SIZE);
    let images =
        node.storage
            .read_pages(id, BlockNumber(blocks.start as u32), blocks.len() as u32)?;
    let pages = Vec::from_iter(images.into_iter().map(|image| image.data)).concat();
    Ok(Bytes::from(pages).slice(offset % PAGE_SIZE..offset % PAGE_SIZE + byte_count))
}

/// Fetches four of `sources`, and returns the extent `id`.
pub(super) fn fetch_and_rebuild(
    node: &BulkNode,
    id: ExtentId,
    sources: &[(StoreMember, ExtentHeader)],
) -> Result<Vec<u8>, StoreError> {
    let fetch_shard = |(member, header): &(StoreMember, ExtentHeader)| {
        let mut shard = vec![0; MAX_EXTENT_BYTES.min(header.stored_bytes as usize)];
        let request = BulkRequest::GetExtent(header.id);
        node.peers
            .fetch_extent(member, &request, &mut shard, REBUILD_TIMEOUT)
            .ok()
            .map(|()| shard)
    };
    rebuild_shard(
        id,
        sources
            .iter()
            .filter_map(fetch_shard)
            .take(DATA_SHARD_COUNT)
            .collect(),
    )
}

/// Rebuilds the missing shards of the stripe of `extent`, and returns the stripe's holders.
pub(super) fn repair_stripe(
    node: &BulkNode,
    members: &[StoreMember],
    health: &StoreHealth,
    inventory: &Inventory,
    extent: &ExtentDescriptor,
) -> Vec<StoreNodeId> {
    let shards = inventory.list_shards(extent);
    let find_member = |id: &StoreNodeId| members.iter().find(|member| member.id == *id);
    let to_source = |(holder, header): (_, &Option<_>)| find_member(holder).cloned().zip(*header);
    let sources = Vec::from_iter(extent.holders.iter().zip(&shards).filter_map(to_source));
    let is_serving =
        |member: &&StoreMember| matches!(health.get(&member.id), Some(NodeHealth::Serving(_)));
    let mut holders = extent.holders.clone();
    for index in (0..shards.len()).filter(|index| shards[*index].is_none()) {
        let spare_members = members
            .iter()
            .filter(|member| !holders.contains(&member.id));
        let target = find_member(&holders[index])
            .into_iter()
            .chain(spare_members)
            .find(is_serving);
        let Some(target) =
            target.filter(|_| health.get(&holders[index]) != Some(&NodeHealth::Unreachable))
        else {
            continue;
        };
        let request = BulkRequest::RebuildShard(extent.id.with_shard_index(index), sources.clone());
        match node.peers.call(target, &request, REBUILD_TIMEOUT) {
            Ok(BulkResponse::Done) => holders[index] = target.id,
            result => tracing::debug!(?result, "cannot rebuild a shard"),
        }
    }
    holders
}
