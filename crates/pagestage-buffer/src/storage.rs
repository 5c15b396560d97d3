//! What the pool needs from the layer below it.

use pagestage::{Fork, Lsn, Page, Persistence, ReadPoint, RelationId, Result, StorageManager};

use crate::{PageId, Snapshot};

/// The storage under a pool. Each method behaves like its [`StorageManager`] counterpart.
pub trait PageStorage {
    /// Reads consecutive pages of `snapshot`, or of the node's own database.
    fn read_pages(
        &self,
        snapshot: Option<Snapshot>,
        first: PageId,
        pages: &mut [&mut Page],
    ) -> Result<()>;
    /// Starts to fetch consecutive pages of the node's own database. Errors are left for the read.
    fn prefetch_pages(&self, _first: PageId, _page_count: u32) {}
    /// Overwrites consecutive pages.
    fn write_pages(&self, first: PageId, pages: &[&Page]) -> Result<()>;
    /// Returns the size of a fork.
    fn get_block_count(&self, relation: RelationId, fork: Fork) -> Result<u32>;
    /// Returns where the writes of `relation` go.
    fn get_persistence(&self, relation: RelationId) -> Result<Persistence>;
    /// Returns whether this process builds `relation` while the node serves queries.
    fn is_building_beside_queries(&self, _relation: RelationId) -> bool {
        false
    }
    /// Returns whether `relation` is being built in overlapped mode.
    fn is_uploading_early(&self, _relation: RelationId) -> bool {
        false
    }
    /// Fails if this process may not read `relation`.
    fn check_readable(&self, relation: RelationId) -> Result<()>;
    /// Fails if this process may not modify `relation`.
    fn check_modifiable(&self, relation: RelationId) -> Result<()>;
    /// Fails if the node has stopped.
    fn check_health(&self) -> Result<()>;
    /// Waits until all logged writes are durable.
    fn flush_log(&self) -> Result<Lsn>;
}

impl PageStorage for StorageManager {
    fn read_pages(
        &self,
        snapshot: Option<Snapshot>,
        first: PageId,
        pages: &mut [&mut Page],
    ) -> Result<()> {
        let PageId {
            relation,
            fork,
            block,
        } = first;
        match snapshot {
            None => self.read(relation, fork, block, pages),
            Some(Snapshot { database, lsn }) => {
                self.read_remote(database, relation, fork, block, ReadPoint::At(lsn), pages)
            }
        }
    }

    fn prefetch_pages(&self, first: PageId, page_count: u32) {
        // A segment file has its own read-ahead.
        if let Ok(Persistence::Permanent) = self.get_persistence(first.relation) {
            let _ = self.prefetch(first.relation, first.fork, first.block, page_count);
        }
    }

    fn write_pages(&self, first: PageId, pages: &[&Page]) -> Result<()> {
        self.write(first.relation, first.fork, first.block, pages)
    }

    fn get_block_count(&self, relation: RelationId, fork: Fork) -> Result<u32> {
        self.get_block_count(relation, fork)
    }

    fn get_persistence(&self, relation: RelationId) -> Result<Persistence> {
        self.get_persistence(relation)
    }

    fn is_building_beside_queries(&self, relation: RelationId) -> bool {
        self.is_building_beside_queries(relation)
    }

    fn is_uploading_early(&self, relation: RelationId) -> bool {
        self.is_uploading_early(relation)
    }

    fn check_readable(&self, relation: RelationId) -> Result<()> {
        self.check_readable(relation)
    }

    fn check_modifiable(&self, relation: RelationId) -> Result<()> {
        self.check_modifiable(relation)
    }

    fn check_health(&self) -> Result<()> {
        self.check_health()
    }

    fn flush_log(&self) -> Result<Lsn> {
        self.flush_log()
    }
}
