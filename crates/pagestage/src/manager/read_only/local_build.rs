//! A relation that a read-only node builds in its overlay, and uploads for the writer (B7).

use std::sync::atomic::Ordering::SeqCst;

use pagestage_client::bulk::{PageSource, SourceError, UploadError, Uploader};
use pagestage_proto::{BlockNumber, Fork, Manifest, PageHash, RelationId, hash_page};

use super::ReadOnlyNode;
use crate::manager::check_fork;
use crate::{Error, MAX_BLOCK_COUNT, RelationDescriptor, Result};

impl ReadOnlyNode {
    /// Lets every process of the node extend the empty `relation`, which the host's log must not
    /// change. No advance of the base removes its pages, so the node can build only one relation,
    /// and must not be promoted.
    pub fn begin_local_build(&self, relation: RelationId) -> Result<()> {
        let sizes = self.find_descriptor(relation)?.fork_sizes;
        let built_generation = &self.memory.header.built_generation;
        if sizes.into_iter().flatten().any(|size| size > 0)
            || (built_generation.compare_exchange(0, relation.generation.0, SeqCst, SeqCst))
                .is_err()
        {
            return Err(Error::RelationExists(relation));
        }
        Ok(())
    }

    /// Returns whether `relation` is that of [`Self::begin_local_build`].
    #[inline]
    pub fn is_built_locally(&self, relation: RelationId) -> bool {
        self.memory.header.built_generation.load(SeqCst) == relation.generation.0
    }

    /// Like [`crate::StorageManager::zero_extend`], for the relation of the local build.
    pub fn extend_local_build(
        &self,
        relation: RelationId,
        fork: Fork,
        block_count: u32,
    ) -> Result<()> {
        check_fork(fork)?;
        if block_count > MAX_BLOCK_COUNT {
            let block_count = block_count.into();
            return Err(Error::ForkTooLarge { block_count });
        }
        let index = (self.memory.catalog.find_relation(relation))
            .filter(|_| self.is_built_locally(relation))
            .ok_or(Error::RelationNotFound(relation))?;
        let entry = self.memory.catalog.get_entry(index);
        // The lock keeps the entry from being reused, as in `load_base`.
        let _guard = self.acquire_lock(&self.memory.bases[index.0 as usize].lock)?;
        (self.manager.inner.node).check_live(relation, entry.get_state_of(relation))?;
        entry.raise_size(fork, block_count);
        Ok(())
    }

    /// Verifies and uploads every page of `relation`, whose buffers the host has flushed. Several
    /// threads use this attachment meanwhile.
    pub fn upload_local_build(
        &self,
        relation: RelationId,
        uploader: &mut Uploader,
    ) -> Result<Manifest, UploadError> {
        let descriptor = self.find_descriptor(relation);
        let fork_sizes =
            (descriptor.map_err(|error| UploadError::Source(error.into()))?).fork_sizes;
        let ranges = (Fork::ALL.into_iter()).zip(fork_sizes.map(|size| 0..size.unwrap_or(0)));
        uploader.upload_pass(&Vec::from_iter(ranges), &OverlaySource(self, relation))?;
        let extents = uploader.get_extents();
        Ok(Manifest {
            fork_sizes,
            digest: extents.iter().map(|extent| extent.digest).sum(),
            extents,
        })
    }

    fn find_descriptor(&self, relation: RelationId) -> Result<RelationDescriptor> {
        (self.lookup_relation(relation.number))
            .filter(|descriptor| descriptor.relation == relation)
            .ok_or(Error::RelationNotFound(relation))
    }
}

struct OverlaySource<'a>(&'a ReadOnlyNode, RelationId);

impl PageSource for OverlaySource<'_> {
    /// The overlay checks each page against the hash of its write.
    fn read_pages(
        &self,
        fork: Fork,
        first_block: BlockNumber,
        pages: &mut [u8],
        hashes: &mut [PageHash],
    ) -> Result<(), SourceError> {
        let mut pages = Vec::from_iter(pages.as_chunks_mut().0);
        self.0.read(self.1, fork, first_block, &mut pages)?;
        for (hash, page) in hashes.iter_mut().zip(pages) {
            *hash = hash_page(page);
        }
        Ok(())
    }
}
