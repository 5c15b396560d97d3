//! The service's private state. Its lock makes the service the catalog's only writer.

use std::collections::HashMap;
use std::sync::atomic::Ordering::SeqCst;

use pagestage_proto::{
    BuildHistory, FORK_COUNT, Generation, Lsn, RelationId, RelationInfo, RelationNumber, Visibility,
};

use super::builds::BuildRecord;
use super::cleanup::CleanupStep;
use super::space::StagingSpace;
use crate::catalog::CatalogIndex;
use crate::node::Node;
use crate::statistics::Statistic;
use crate::{Error, Persistence, RelationDescriptor, Result};

pub(super) struct Registry {
    free_indexes: Vec<CatalogIndex>,
    pub builds: HashMap<Generation, BuildRecord>,
    /// Histories of ended builds that the store does not have yet.
    pub unsent_histories: Vec<(Generation, BuildHistory)>,
    pub space: StagingSpace,
    /// Steps that wait for a fence to drain or for log capacity.
    pub deferred_steps: Vec<CleanupStep>,
    /// Threads that have ended a build and not yet run or deferred its cleanup.
    pub starting_cleanup_count: usize,
    /// Requests that wait for a deletion to free space.
    pub space_waiter_count: usize,
    /// Requests that wait for the page cache to shrink, and the size that satisfies them all (L5).
    pub cache_waiter_count: usize,
    pub max_cache_bytes: u64,
}

impl Registry {
    /// Fills the catalog with the store's `relations` as of `last_lsn`.
    pub fn rebuild(node: &Node, relations: &[RelationInfo], last_lsn: Lsn) -> Result<Self> {
        // A failed start may have filled it before.
        node.catalog.clear_chains();
        let mut registry = Self {
            free_indexes: (0..node.config.limits.max_relations)
                .rev()
                .map(CatalogIndex)
                .collect(),
            builds: HashMap::new(),
            unsent_histories: Vec::new(),
            space: StagingSpace::new(node),
            deferred_steps: Vec::new(),
            starting_cleanup_count: 0,
            space_waiter_count: 0,
            cache_waiter_count: 0,
            max_cache_bytes: u64::MAX,
        };
        for &RelationInfo {
            relation,
            fork_sizes,
            visibility,
            ..
        } in relations
        {
            let index = registry.allocate_index(node)?;
            let descriptor = RelationDescriptor {
                relation,
                persistence: Persistence::Permanent,
                visibility,
                fork_sizes,
            };
            node.catalog.initialize_entry(index, &descriptor, last_lsn);
            node.catalog.link_entry(index);
        }
        Ok(registry)
    }

    /// Allocates a catalog entry and a generation for a relation with an empty main fork.
    pub fn allocate_relation(
        &mut self,
        node: &Node,
        number: RelationNumber,
        persistence: Persistence,
        visibility: Visibility,
    ) -> Result<(CatalogIndex, RelationDescriptor)> {
        let generation = Generation(node.header.last_generation.load(SeqCst) + 1);
        if generation.epoch() != node.get_epoch() {
            node.stop("its epoch has no generation left");
            node.check_not_stopped()?;
        }
        let index = self.allocate_index(node)?;
        node.header.last_generation.store(generation.0, SeqCst);
        let mut fork_sizes = [None; FORK_COUNT];
        fork_sizes[0] = Some(0);
        Ok((
            index,
            RelationDescriptor {
                relation: RelationId { number, generation },
                persistence,
                visibility,
                fork_sizes,
            },
        ))
    }

    /// Frees the entry of an ended relation whose fence has been drained.
    pub fn free_entry(&mut self, node: &Node, index: CatalogIndex) {
        node.catalog.unlink_entry(index);
        self.free_indexes.push(index);
        self.publish_entry_count(node);
    }

    fn allocate_index(&mut self, node: &Node) -> Result<CatalogIndex> {
        let max_relations = node.config.limits.max_relations;
        let index = self
            .free_indexes
            .pop()
            .ok_or(Error::CatalogFull { max_relations })?;
        self.publish_entry_count(node);
        Ok(index)
    }

    fn publish_entry_count(&self, node: &Node) {
        let entry_count = node.catalog.entries.len() - self.free_indexes.len();
        node.statistics
            .set_gauge(Statistic::CatalogEntries, entry_count as u64);
    }
}

#[cfg(test)]
mod tests {
    use pagestage_proto::{ClusterId, DatabaseId, StoreAddress, StoreNodeId};
    use pagestage_shmem::Region;

    use super::*;
    use crate::{ClientConfig, NodeConfig, compute_memory_size, initialize_memory};

    #[test]
    fn repeated_rebuild_links_each_relation_once() {
        let store_node = StoreAddress {
            id: StoreNodeId(0),
            address: "127.0.0.1:1".to_owned(),
        };
        let store = ClientConfig::new(ClusterId(1), vec![store_node]);
        let config = NodeConfig::new(DatabaseId(0), "unused", store);
        let (region, _) =
            Region::create_memfd("registry", compute_memory_size(&config).unwrap()).unwrap();
        initialize_memory(&region, &config).unwrap();
        let node = Node::attach(&region, &config).unwrap();
        let info = RelationInfo {
            relation: RelationId {
                number: RelationNumber(7),
                generation: Generation(1),
            },
            fork_sizes: [Some(0); FORK_COUNT],
            visibility: Visibility::Public,
            created_lsn: Lsn(1),
        };
        for _ in 0..2 {
            Registry::rebuild(&node, &[info], Lsn(1)).unwrap();
            let visit_count = std::cell::Cell::new(0);
            node.catalog.find_number(info.relation.number, |_| {
                visit_count.set(visit_count.get() + 1);
                false
            });
            assert_eq!(visit_count.get(), 1);
        }
    }
}
