//! Lists of a node's copies, and digests that let an audit do without most of them (R18).

use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Instant;

use pagestage_client::bulk::{Inventory, RESPONSE_TIMEOUT};
use pagestage_proto::bulk::{BulkRequest, BulkResponse};
use pagestage_proto::extent_format::ExtentHeader;
use pagestage_proto::{BuildId, Manifest, StoreMember, StoreNodeId, encode};

use super::BulkNode;

/// Returns the node's durable, undamaged copies that it has not withdrawn.
pub(super) fn list_intact_copies(node: &BulkNode, build: BuildId) -> Vec<ExtentHeader> {
    let withdrawn_extents = node.surplus.list_withdrawn_extents();
    (node.storage.list_extents(build).iter())
        .filter(|extent| !extent.is_damaged() && !withdrawn_extents.contains(&extent.header().id))
        .map(|extent| *extent.header())
        .collect()
}

/// The result does not depend on the order. A program with another hash function only causes more lists.
fn compute_digest(headers: &[ExtentHeader]) -> u64 {
    let hasher = BuildHasherDefault::<DefaultHasher>::default();
    (headers.iter()).fold(0, |sum, header| {
        sum.wrapping_add(hasher.hash_one(encode(header)))
    })
}

/// Stops early instead of letting the request time out, because a build's first use scans its files.
pub(super) fn compute_local_digests(node: &BulkNode, builds: &[BuildId]) -> Vec<u64> {
    let deadline = Instant::now() + RESPONSE_TIMEOUT / 4;
    (builds.iter())
        .take_while(|_| Instant::now() < deadline)
        .map(|build| compute_digest(&list_intact_copies(node, *build)))
        .collect()
}

/// What the members have reported for a batch of builds.
pub(super) struct InventoryBatch<'a> {
    node: &'a BulkNode,
    members: &'a [&'a StoreMember],
    digests: HashMap<(StoreNodeId, BuildId), u64>,
}

impl<'a> InventoryBatch<'a> {
    pub fn fetch(node: &'a BulkNode, members: &'a [&'a StoreMember], builds: &[BuildId]) -> Self {
        let request = BulkRequest::GetInventoryDigests(builds.to_vec());
        let requests = members.iter().map(|member| (*member, &request));
        let mut digests = HashMap::new();
        for (member, result) in members
            .iter()
            .zip(node.peers.call_all(requests, RESPONSE_TIMEOUT))
        {
            if let Ok(BulkResponse::InventoryDigests(values)) = result {
                digests.extend(builds.iter().map(|build| (member.id, *build)).zip(values));
            }
        }
        Self {
            node,
            members,
            digests,
        }
    }

    /// Asks only the members whose digest differs from that of the copies that `manifest` expects there.
    pub fn fetch_inventory(&self, build: BuildId, manifest: &Manifest) -> Inventory {
        let mut expected_copies = HashMap::<StoreNodeId, Vec<ExtentHeader>>::new();
        for extent in &manifest.extents {
            for holder in &extent.holders {
                expected_copies
                    .entry(*holder)
                    .or_default()
                    .push(extent.into());
            }
        }
        let get_expected = |node| expected_copies.get(&node).map_or(&[][..], Vec::as_slice);
        let (matching_members, other_members): (Vec<&StoreMember>, Vec<_>) =
            self.members.iter().partition(|member| {
                self.digests.get(&(member.id, build))
                    == Some(&compute_digest(get_expected(member.id)))
            });
        (self.node.metrics.inventory_queries).inc_by(other_members.len() as u64);
        let mut inventory = Inventory::fetch_from(&self.node.peers, &other_members, build);
        for member in matching_members {
            inventory.record_copies(member.id, get_expected(member.id));
        }
        inventory
    }
}
