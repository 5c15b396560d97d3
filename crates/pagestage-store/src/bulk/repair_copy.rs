//! Assembles an intact extent from copies that may each be damaged (R7).

use std::time::Duration;

use pagestage_proto::bulk::BulkRequest;
use pagestage_proto::extent_format::{ExtentIndex, merge_copies};
use pagestage_proto::{ExtentDescriptor, ExtentId, StoreError};
use rand::seq::SliceRandom;

use super::BulkNode;
use crate::error::build_unavailable_error;

/// Time without a byte after which the transfer of a copy between two nodes fails.
pub(super) const FETCH_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns the intact bytes of an extent. It asks the holders only without an intact local copy.
pub(super) fn fetch_extent(
    node: &BulkNode,
    descriptor: &ExtentDescriptor,
) -> Result<Vec<u8>, StoreError> {
    let take_buffer =
        || (node.buffers.take_buffer(descriptor.stored_bytes)).map_err(build_unavailable_error);
    let mut extent = take_buffer()?;
    let is_local = (node.storage.find_extent(descriptor.id)).is_some_and(|copy| {
        *copy.header() == descriptor.into() && node.storage.verify_copy(&copy, &mut extent).is_ok()
    });
    if !is_local {
        assemble_copy(node, descriptor, &mut extent, &mut take_buffer()?, || {})?;
    }
    Ok(extent.to_vec())
}

/// Merges the local copy and the holders' copies into `extent` until it is intact.
pub(super) fn assemble_copy(
    node: &BulkNode,
    descriptor: &ExtentDescriptor,
    extent: &mut [u8],
    peer_copy: &mut [u8],
    mut on_progress: impl FnMut(),
) -> Result<ExtentIndex, StoreError> {
    let id = descriptor.id;
    let local_copy = node.storage.find_extent(id);
    let mut has_found_copy =
        local_copy.is_some_and(|copy| node.storage.read_copy(&copy, extent).is_ok());
    if !has_found_copy {
        // The reused buffer may hold another valid extent.
        extent.fill(0);
    }
    let validate_copy = |extent: &[u8]| {
        (ExtentIndex::validate(extent, false).ok())
            .filter(|index| index.header == descriptor.into())
    };
    // The read that marked the local copy as damaged may have failed only transiently.
    if let Some(index) = validate_copy(extent) {
        return Ok(index);
    }
    let mut sources = node.cluster.get_cluster_map().members;
    sources.retain(|member| member.id != node.id && descriptor.holders.contains(&member.id));
    sources.shuffle(&mut rand::rng());
    for source in sources {
        match node.peers.fetch_extent(
            &source,
            &BulkRequest::GetExtent(id),
            peer_copy,
            FETCH_TIMEOUT,
            || {
                on_progress();
                Ok(())
            },
        ) {
            Ok(()) => {
                merge_copies(extent, peer_copy);
                has_found_copy = true;
            }
            Err(error) => tracing::debug!(source = %source.id, %error, "cannot fetch an extent"),
        }
        if let Some(index) = validate_copy(extent) {
            return Ok(index);
        }
    }
    if !has_found_copy {
        // This is no corruption: a leader that lags can ask for a build that was reclaimed.
        return Err(StoreError::ExtentNotFound(id));
    }
    let ExtentId { build, sequence } = id;
    let detail = format!("no reachable holder has extent {sequence} of build {build} intact");
    Err(StoreError::Corrupt { detail })
}
