//! Serves reads of this node's database from prefetched ranges that contain their blocks.
//!
//! A response holds the pages as of its observed LSN. They are current for as long as no later
//! record has changed them, which each read checks with its own `min_lsn`.

use std::collections::VecDeque;

use pagestage_client::{ClientError, MAX_PREFETCH_COUNT, StoreClient};
use pagestage_proto::{BlockNumber, Lsn, MAX_READ_BLOCKS, PAGE_SIZE, Page, PageRange, ReadPoint};

/// This many scans can interleave, as those of a table, its index and its TOAST table do.
const MAX_RECEIVED_RANGE_COUNT: usize = 8;

#[derive(Default)]
pub(super) struct PrefetchBuffer {
    /// The oldest is forgotten first.
    requested_ranges: VecDeque<(PageRange, ReadPoint)>,
    /// Ordered from least to most recently used.
    received_ranges: Vec<ReceivedRange>,
}

struct ReceivedRange {
    range: PageRange,
    observed_lsn: Lsn,
    pages: Vec<Page>,
    /// Its last page has been read, so the next response reuses its memory.
    is_consumed: bool,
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
            if self.requested_ranges.len() == MAX_PREFETCH_COUNT {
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
        if self.find_received_range(range, min_lsn).is_none()
            && let Some((requested, at)) = self.take_request(range)
        {
            let mut pages = self.take_reusable_pages();
            pages.resize(requested.block_count as usize, [0; PAGE_SIZE]);
            match client.read_pages(requested, at, pages.as_flattened_mut()) {
                Ok(observed_lsn) => self.received_ranges.push(ReceivedRange {
                    range: requested,
                    observed_lsn,
                    pages,
                    is_consumed: false,
                }),
                // The error may concern only blocks outside `range`, such as truncated ones.
                Err(ClientError::Store(_)) => {}
                Err(error) => return Err(error),
            }
        }
        let Some((index, first_page)) = self.find_received_range(range, min_lsn) else {
            return Ok(&[]);
        };
        let received = self.received_ranges.remove(index);
        let received = self.received_ranges.push_mut(received);
        let end_page = (received.pages.len()).min(first_page + range.block_count as usize);
        received.is_consumed = end_page == received.pages.len();
        Ok(&received.pages[first_page..end_page])
    }

    fn take_reusable_pages(&mut self) -> Vec<Page> {
        let is_full = self.received_ranges.len() == MAX_RECEIVED_RANGE_COUNT;
        let index = (self.received_ranges.iter()).position(|received| received.is_consumed);
        (index.or(is_full.then_some(0)))
            .map_or_else(Vec::new, |index| self.received_ranges.remove(index).pages)
    }

    /// A host may prefetch single blocks that its readahead has already requested.
    fn is_part_of_longer_range(&self, range: PageRange) -> bool {
        let requested = self.requested_ranges.iter().map(|(range, _)| *range);
        let received = self.received_ranges.iter().map(|received| received.range);
        requested.chain(received).any(|container| {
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

    /// Returns the index of a current range with the first block of `range`, and that of the page.
    fn find_received_range(&self, range: PageRange, min_lsn: Lsn) -> Option<(usize, usize)> {
        (self.received_ranges.iter().enumerate())
            .filter(|(_, received)| received.observed_lsn >= min_lsn)
            .find_map(|(index, received)| Some((index, find_first_block(received.range, range)?)))
    }
}
