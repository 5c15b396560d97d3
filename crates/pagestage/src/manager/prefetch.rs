//! Serves reads of this node's database from prefetched ranges that contain their blocks.
//!
//! A response holds the pages as of its observed LSN. They are current for as long as no later
//! record has changed them, which each read checks with its own `min_lsn`.

use std::collections::VecDeque;

use pagestage_client::{ClientError, StoreClient};
use pagestage_proto::{BlockNumber, Lsn, MAX_READ_BLOCKS, PAGE_SIZE, Page, PageRange, ReadPoint};

/// Requested ranges that are kept; the oldest is forgotten first.
const MAX_REQUESTED_RANGE_COUNT: usize = 64;

#[derive(Default)]
pub(super) struct PrefetchBuffer {
    requested_ranges: VecDeque<(PageRange, ReadPoint)>,
    /// The range that `pages` holds, and its observed LSN.
    received_range: Option<(PageRange, Lsn)>,
    pages: Vec<Page>,
}

/// Returns the index in `container` of the first block of `range`.
fn find_first_block(container: PageRange, range: PageRange) -> Option<usize> {
    let index = range.first_block.0.checked_sub(container.first_block.0)?;
    let is_same_fork = (container.relation, container.fork) == (range.relation, range.fork);
    (is_same_fork && index < container.block_count).then_some(index as usize)
}

impl PrefetchBuffer {
    /// Sends the requests for `range` without waiting.
    pub fn request_range(&mut self, client: &mut StoreClient, range: PageRange, at: ReadPoint) {
        for offset in (0..range.block_count).step_by(MAX_READ_BLOCKS as usize) {
            let part = PageRange {
                first_block: BlockNumber(range.first_block.0 + offset),
                block_count: MAX_READ_BLOCKS.min(range.block_count - offset),
                ..range
            };
            if self.is_part_of_longer_range(part) {
                continue;
            }
            client.prefetch_pages(part, at);
            self.requested_ranges
                .retain(|(requested, _)| *requested != part);
            if self.requested_ranges.len() == MAX_REQUESTED_RANGE_COUNT {
                self.requested_ranges.pop_front();
            }
            self.requested_ranges.push_back((part, at));
        }
    }

    /// Returns prefetched pages from the first block of `range`, as of `min_lsn` or later. There
    /// may be fewer than `range` has, or none.
    pub fn receive_pages(
        &mut self,
        client: &mut StoreClient,
        range: PageRange,
        min_lsn: Lsn,
    ) -> Result<&[Page], ClientError> {
        if self.get_received_pages(range, min_lsn).is_empty()
            && let Some((requested, at)) = self.take_request(range)
        {
            self.received_range = None;
            self.pages
                .resize(requested.block_count as usize, [0; PAGE_SIZE]);
            match client.read_pages(requested, at, self.pages.as_flattened_mut()) {
                Ok(lsn) => self.received_range = Some((requested, lsn)),
                // The error may concern only blocks outside `range`, such as truncated ones.
                Err(ClientError::Store(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(self.get_received_pages(range, min_lsn))
    }

    /// A host may prefetch single blocks that its readahead has already requested.
    fn is_part_of_longer_range(&self, range: PageRange) -> bool {
        let requested = self.requested_ranges.iter().map(|(range, _)| *range);
        let mut containers = requested.chain(self.received_range.map(|(range, _)| range));
        containers.any(|container| {
            container != range
                && find_first_block(container, range)
                    .is_some_and(|index| index as u32 + range.block_count <= container.block_count)
        })
    }

    fn take_request(&mut self, range: PageRange) -> Option<(PageRange, ReadPoint)> {
        let index = (self.requested_ranges.iter())
            .rposition(|(requested, _)| find_first_block(*requested, range).is_some())?;
        self.requested_ranges.remove(index)
    }

    fn get_received_pages(&self, range: PageRange, min_lsn: Lsn) -> &[Page] {
        let index = (self.received_range)
            .filter(|(_, lsn)| *lsn >= min_lsn)
            .and_then(|(received, _)| find_first_block(received, range));
        let pages = index.map_or(&[][..], |index| &self.pages[index..]);
        &pages[..pages.len().min(range.block_count as usize)]
    }
}
