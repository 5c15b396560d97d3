//! The forks of a standby: reads at its leased LSN, and replayed pages in its overlay (W4).

use std::ops::Range;

use pagestage::{ReadOnlyNode, RelationDescriptor};
use pagestage_proto::{BlockNumber, Page};
use pgrx::pg_sys::WaitEventIO;

use crate::error::{Error, Result};
use crate::recovery::replay;
use crate::shared::interrupt::WaitEvent;
use crate::storage::forks::{ForkId, ForkStorage, SharedPage};
use crate::storage::readahead;

pub struct StandbyForks<'a>(pub &'a ReadOnlyNode);

impl StandbyForks<'_> {
    fn find_relation(&self, id: ForkId) -> Result<RelationDescriptor> {
        (self.0.lookup_relation(id.number)).ok_or(Error::RelationNotFound(id.number))
    }

    fn write_page(
        &self,
        descriptor: &RelationDescriptor,
        id: ForkId,
        block: u32,
        page: &Page,
    ) -> Result<()> {
        Ok(self
            .0
            .write(descriptor.relation, id.fork, BlockNumber(block), &[page])?)
    }
}

impl ForkStorage for StandbyForks<'_> {
    fn create_fork(&self, id: ForkId) -> Result<()> {
        self.zero_extend_fork(id, 0)
    }

    fn has_fork(&self, id: ForkId) -> Result<bool> {
        let descriptor = self.0.lookup_relation(id.number);
        Ok(descriptor.is_some_and(|descriptor| id.get_size(&descriptor).is_some()))
    }

    fn get_block_count(&self, id: ForkId) -> Result<u32> {
        Ok(id.get_size(&self.find_relation(id)?).unwrap_or(0))
    }

    fn extend_fork(&self, id: ForkId, block: u32, page: &Page) -> Result<()> {
        self.zero_extend_fork(id, block + 1)?;
        let _event = WaitEvent::report(WaitEventIO::WAIT_EVENT_DATA_FILE_WRITE);
        self.write_page(&self.find_relation(id)?, id, block, page)
    }

    fn zero_extend_fork(&self, id: ForkId, block_count: u32) -> Result<()> {
        match self
            .0
            .lookup_relation(id.number)
            .map(|found| found.relation)
        {
            Some(relation) if self.0.is_built_locally(relation) => {
                Ok(self.0.extend_local_build(relation, id.fork, block_count)?)
            }
            _ => replay::extend_fork(id.number, id.fork, block_count),
        }
    }

    fn truncate_fork(&self, id: ForkId, _old_block_count: u32, block_count: u32) -> Result<()> {
        replay::truncate_fork(id.number, id.fork, block_count)
    }

    fn prefetch_blocks(&self, id: ForkId, blocks: Range<u32>) -> Result<()> {
        let descriptor = self.find_relation(id)?;
        Ok(readahead::prefetch_blocks(
            self.0,
            &descriptor,
            id.fork,
            blocks,
        )?)
    }

    fn read_blocks(&self, id: ForkId, first_block: u32, pages: &mut [&mut Page]) -> Result<()> {
        let descriptor = self.find_relation(id)?;
        Ok(readahead::read_blocks(
            self.0,
            &descriptor,
            id.fork,
            first_block,
            pages,
        )?)
    }

    fn write_blocks(&self, id: ForkId, first_block: u32, pages: &[SharedPage]) -> Result<()> {
        // A relation that the primary has dropped without a record loses its buffers afterwards.
        let Some(descriptor) = self.0.lookup_relation(id.number) else {
            return Ok(());
        };
        ((first_block..).zip(pages)).try_for_each(|(block, page)| {
            self.write_page(&descriptor, id, block, &page.copy_page())
        })
    }

    /// The overlay does not outlast the server.
    fn sync_forks(&self) -> Result<()> {
        Ok(())
    }
}
