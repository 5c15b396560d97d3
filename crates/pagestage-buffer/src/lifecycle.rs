//! Storage manager calls that must be coordinated with the pool.

use pagestage::{BlockNumber, Build, BuildReport, Fork, Page, RelationId, Result};

use crate::{BufferPool, PageId};

impl BufferPool {
    /// Adds `page` at the end of the fork as a dirty page, and returns its block number.
    pub fn append_page(
        &self,
        relation: RelationId,
        fork: Fork,
        page: &Page,
    ) -> Result<BlockNumber> {
        let block = self.storage.allocate_blocks(relation, fork, 1)?;
        self.lock_page_for_write(PageId::new(relation, fork, block))?
            .store_dirty_image(page);
        Ok(block)
    }

    /// Shrinks a fork to `block_count`. The host must exclude concurrent use of the removed blocks.
    pub fn truncate_fork(&self, relation: RelationId, fork: Fork, block_count: u32) -> Result<()> {
        // Evicting first leaves no stale page if this process is killed after the truncation, and
        // writing the dirty ones loses nothing if the truncation is refused.
        self.evict_pages(|page_id| {
            page_id.relation == relation && page_id.fork == fork && page_id.block.0 >= block_count
        })?;
        self.storage.truncate(relation, fork, block_count)
    }

    /// Drops `relation` and frees its frames.
    pub fn drop_relation(&self, relation: RelationId) -> Result<()> {
        self.storage.drop_relation(relation)?;
        self.discard_relation(relation);
        Ok(())
    }

    /// Flushes the build's pages, publishes them and commits.
    pub fn finish_build(&self, build: Build) -> Result<BuildReport> {
        build.finish(|relation| Ok(self.flush_relation(relation)?))
    }

    /// Aborts the build and frees its frames.
    pub fn abort_build(&self, build: Build) -> Result<()> {
        let relation = build.relation();
        build.abort()?;
        self.discard_relation(relation);
        Ok(())
    }
}
