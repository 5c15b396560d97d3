//! Which holders really have a build's extents (R3).

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use pagestage_proto::bulk::{BulkRequest, BulkResponse};
use pagestage_proto::extent_format::ExtentHeader;
use pagestage_proto::{BuildId, ExtentDescriptor, StoreMember, StoreNodeId};

use super::{BulkPool, RESPONSE_TIMEOUT, SILENT_NODE_TIMEOUT};

/// The durable, undamaged copies of one build's extents, on the holders that answered.
#[derive(Debug)]
pub struct Inventory {
    copies: HashMap<StoreNodeId, HashMap<u32, ExtentHeader>>,
}

impl Inventory {
    /// Asks each of `members` that is a holder of one of `extents`. It waits only briefly for
    /// `silent_nodes`.
    pub fn fetch(
        pool: &BulkPool,
        members: &[StoreMember],
        silent_nodes: &[StoreNodeId],
        build: BuildId,
        extents: &[ExtentDescriptor],
    ) -> Self {
        let holder_ids = BTreeSet::from_iter(extents.iter().flat_map(|extent| &extent.holders));
        let holders = (members.iter()).filter(|member| holder_ids.contains(&member.id));
        let (silent_holders, other_holders): (Vec<_>, Vec<_>) =
            holders.partition(|member| silent_nodes.contains(&member.id));
        let mut inventory = Self::fetch_from(pool, &other_holders, build);
        let remainder = Self::fetch_with_timeout(pool, &silent_holders, build, SILENT_NODE_TIMEOUT);
        inventory.copies.extend(remainder.copies);
        inventory
    }

    /// Asks each of `nodes`.
    pub fn fetch_from(pool: &BulkPool, nodes: &[&StoreMember], build: BuildId) -> Self {
        Self::fetch_with_timeout(pool, nodes, build, RESPONSE_TIMEOUT)
    }

    fn fetch_with_timeout(
        pool: &BulkPool,
        nodes: &[&StoreMember],
        build: BuildId,
        timeout: Duration,
    ) -> Self {
        let holders = nodes.iter().copied();
        let request = BulkRequest::ListExtents(build);
        let requests = holders.clone().map(|holder| (holder, &request));
        let results = pool.call_all(requests, timeout);

        let mut inventory = Self {
            copies: HashMap::new(),
        };
        for (holder, result) in holders.zip(results) {
            match result {
                Ok(BulkResponse::Extents(headers)) => inventory.record_copies(holder.id, &headers),
                result => tracing::debug!(node = %holder.id, ?result, "cannot list extents"),
            }
        }
        inventory
    }

    /// Records that `node` has exactly the copies with `headers`.
    pub fn record_copies(&mut self, node: StoreNodeId, headers: &[ExtentHeader]) {
        let entries = headers.iter().map(|header| (header.id.sequence, *header));
        self.copies.insert(node, entries.collect());
    }

    /// Returns whether `node` answered.
    pub fn has_answered(&self, node: StoreNodeId) -> bool {
        self.copies.contains_key(&node)
    }

    /// Iterates over the nodes that have a copy of `extent` and are not among its holders.
    pub fn iterate_unlisted_nodes(
        &self,
        extent: &ExtentDescriptor,
    ) -> impl Iterator<Item = StoreNodeId> {
        (self.copies.iter())
            .filter(|(_, headers)| headers.contains_key(&extent.id.sequence))
            .map(|(node, _)| *node)
            .filter(|node| !extent.holders.contains(node))
    }

    /// Returns the distinct holders of `extent` whose copy has its block range, digest and size.
    pub fn get_confirmed_holders(&self, extent: &ExtentDescriptor) -> Vec<StoreNodeId> {
        let expected = ExtentHeader::from(extent);
        let mut confirmed = Vec::new();
        for holder in &extent.holders {
            let copies = self.copies.get(holder);
            let header = copies.and_then(|headers| headers.get(&extent.id.sequence));
            if header == Some(&expected) && !confirmed.contains(holder) {
                confirmed.push(*holder);
            }
        }
        confirmed
    }
}
