//! Reads adopted builds into the page cache of a read-only node.

use std::sync::atomic::Ordering::SeqCst;

use pagestage_proto::{BlockNumber, Fork, PAGE_SIZE};

use super::ReadOnlyNode;
use crate::Result;
use crate::catalog::CatalogIndex;
use crate::page_cache::{ForkId, Origin};

/// The client spreads a read of this size over the store's nodes.
const BATCH_PAGES: u32 = 1024;

impl ReadOnlyNode {
    /// Warms the cache with the builds that have been adopted since the last call.
    pub(super) fn warm_adopted_builds(&self) {
        for (index, base) in (0..).zip(self.memory.bases.iter()) {
            if base.unwarmed_generation.load(SeqCst) != 0
                && let Err(error) = self.warm_build(CatalogIndex(index))
            {
                // The relation has been dropped, or the service stops.
                tracing::debug!(%error, "the warming of a build has ended early");
            }
        }
    }

    fn warm_build(&self, index: CatalogIndex) -> Result<()> {
        let generation = self.memory.bases[index.0 as usize]
            .unwarmed_generation
            .swap(0, SeqCst);
        let descriptor = self.memory.catalog.get_entry(index).get_descriptor();
        let Some(descriptor) = descriptor.filter(|found| found.relation.generation.0 == generation)
        else {
            return Ok(());
        };
        let (relation, inner) = (descriptor.relation, &self.manager.inner);
        let block_count = u64::from(descriptor.fork_sizes[0].unwrap_or(0))
            .min(inner.node.page_cache.get_capacity()) as u32;
        let mut buffer = vec![[0; PAGE_SIZE]; BATCH_PAGES.min(block_count) as usize];
        for first_block in (0..block_count).step_by(BATCH_PAGES as usize) {
            inner.check_wait()?;
            let page_count = BATCH_PAGES.min(block_count - first_block) as usize;
            let id = ForkId {
                relation,
                fork: Fork::MAIN,
            };
            let pages = &mut Vec::from_iter(&mut buffer[..page_count]);
            if let Some(fill) = self.read_uncached(index, id, BlockNumber(first_block), pages)? {
                (inner.page_cache).store_pages(&fill, pages, Origin::Background);
            }
        }
        Ok(())
    }
}
