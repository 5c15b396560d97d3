//! The client's view of membership, placement and leadership.

use std::collections::HashMap;
use std::sync::Arc;

use pagestage_proto::{ClusterMap, DatabaseId, ReadPoint, StoreAddress, StoreMember, StoreNodeId};
use parking_lot::Mutex;

/// The nodes that can answer a request.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Route<'a> {
    /// Any member. One that answers with a retryable error is followed by the next.
    AnyNode,
    /// The leader of a database's group.
    Leader(DatabaseId),
    /// Any replica of a database's log.
    Replica(DatabaseId),
    /// Only these nodes, in this order of preference.
    Nodes(&'a [StoreNodeId]),
}

impl Route<'_> {
    pub(crate) fn for_read(database: DatabaseId, at: ReadPoint) -> Self {
        if at == ReadPoint::Latest {
            Self::Leader(database)
        } else {
            Self::Replica(database)
        }
    }
}

/// Hints only: a node that is asked wrongly answers with a retryable error.
#[derive(Debug, Clone)]
pub(crate) struct RoutingTable {
    pub(crate) map: ClusterMap,
    /// The configured nodes. A map can omit them all, if a node that was removed long ago sent it.
    seeds: Arc<[StoreAddress]>,
    /// The newest map that any clone has received. An idle clone's own may name only retired nodes.
    shared_map: Arc<Mutex<ClusterMap>>,
    pub(crate) leaders: HashMap<DatabaseId, StoreNodeId>,
    /// Makes the next request carry a request for the map.
    pub(crate) is_stale: bool,
    /// Selects the follower that [`Route::Replica`] asks first. Without it, that is the leader.
    pub(crate) follower_seed: Option<usize>,
}

impl RoutingTable {
    pub(crate) fn new(seeds: &[StoreAddress]) -> Self {
        let members = seeds
            .iter()
            .map(|seed| StoreMember {
                id: seed.id,
                address: seed.address.clone(),
                is_draining: false,
                zone: None,
            })
            .collect();
        Self {
            map: ClusterMap {
                members,
                ..ClusterMap::default()
            },
            seeds: seeds.into(),
            shared_map: Arc::default(),
            leaders: HashMap::new(),
            is_stale: true,
            follower_seed: None,
        }
    }

    pub(crate) fn update_map(&mut self, map: &ClusterMap) {
        if map.version >= self.map.version && !map.members.is_empty() {
            self.map = map.clone();
            self.synchronize_map();
        }
    }

    /// Replaces the older of this table's map and the shared one with the newer.
    pub(crate) fn synchronize_map(&mut self) {
        let mut shared_map = self.shared_map.lock();
        if shared_map.version > self.map.version {
            self.map.clone_from(&shared_map);
        } else if shared_map.version < self.map.version {
            shared_map.clone_from(&self.map);
        }
    }

    pub(crate) fn get_address(&self, node: StoreNodeId) -> Option<&str> {
        self.map
            .members
            .iter()
            .find(|member| member.id == node)
            .map(|member| &member.address)
            .or_else(|| Some(&self.seeds.iter().find(|seed| seed.id == node)?.address))
            .map(String::as_str)
    }

    /// Lists the members, and then the configured nodes.
    pub(crate) fn list_known_nodes(&self) -> Vec<StoreNodeId> {
        let mut nodes = self.list_candidates(Route::AnyNode);
        nodes.extend(self.seeds.iter().map(|seed| seed.id));
        nodes
    }

    /// Returns the nodes that are expected to answer `route`, best first. The leader is best for
    /// replica reads too: it has applied every acknowledged record, and its cache is warm.
    pub(crate) fn list_candidates(&self, route: Route<'_>) -> Vec<StoreNodeId> {
        let list_members = || {
            self.map
                .members
                .iter()
                .map(|member| member.id)
                .collect::<Vec<_>>()
        };
        match route {
            Route::AnyNode => list_members(),
            Route::Nodes(nodes) => nodes.to_vec(),
            Route::Leader(database) | Route::Replica(database) => {
                let mut nodes = self
                    .map
                    .placements
                    .get(&database)
                    .cloned()
                    .unwrap_or_else(list_members);
                if let Some(&leader) = self.leaders.get(&database) {
                    nodes.retain(|node| *node != leader);
                    nodes.insert(0, leader);
                }
                if let (Route::Replica(_), Some(seed), 2..) =
                    (route, self.follower_seed, nodes.len())
                {
                    let follower_count = nodes.len() - 1;
                    nodes.rotate_left(1);
                    nodes[..follower_count].rotate_left(seed % follower_count);
                }
                nodes
            }
        }
    }
}
