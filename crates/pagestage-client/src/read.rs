//! Page reads: splitting, pipelining, verification, and following extents to their holders.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use pagestage_proto::{
    BlockNumber, BuildId, ExtentDescriptor, Fork, Lsn, MAX_READ_BLOCKS, PAGE_SIZE, PageImage,
    PageRange, PageRun, ReadPoint, Request, Response, StoreError, StoreNodeId,
};

use crate::client::call_expecting;
use crate::{ClientError, Route, StoreClient};

/// Requests of one long read that are in flight ahead of the current one.
const READ_AHEAD_REQUEST_COUNT: usize = 2;

/// Time after which an extent's holders are looked up again, because repair may have moved it.
const HOLDER_TIMEOUT: Duration = Duration::from_secs(5);

const MAX_CACHED_EXTENT_COUNT: usize = 16_384;

/// Locations of extents that a replica did not hold. They let the request to a holder overlap with
/// the request to the replica, whose answer alone decides which pages are visible.
#[derive(Default)]
pub(crate) struct ExtentCache(BTreeMap<(BuildId, Fork, BlockNumber), ExtentDescriptor>);

impl ExtentCache {
    fn insert_extent(&mut self, extent: &ExtentDescriptor) {
        if self.0.len() >= MAX_CACHED_EXTENT_COUNT {
            self.0.pop_first();
        }
        self.0.insert(
            (extent.id.build, extent.fork, extent.first_block),
            extent.clone(),
        );
    }

    /// Removes and returns the extent that covers all of `range`.
    fn take_extent(&mut self, range: PageRange) -> Option<ExtentDescriptor> {
        let build = BuildId {
            database: range.database,
            generation: range.relation.generation,
        };
        let (&key, extent) = self
            .0
            .range((build, range.fork, BlockNumber(0))..=(build, range.fork, range.first_block))
            .next_back()?;
        let end_index =
            (range.first_block.0 - extent.first_block.0).saturating_add(range.block_count);
        if end_index <= extent.block_count {
            self.0.remove(&key)
        } else {
            None
        }
    }
}

/// Checks that a response has as many pages as its request names, and that each matches its hash.
pub(crate) fn verify_response(request: &Request, response: &Response) -> Result<(), StoreError> {
    let count_image = |image: &PageImage| image.is_intact().then_some(1);
    let count_run = |run: &PageRun| match run {
        PageRun::Image(image) => count_image(image),
        PageRun::Zero => Some(1),
        PageRun::InExtent { block_count, .. } => Some(u64::from(*block_count)),
    };
    let (first_block, block_count, intact_count): (_, _, Option<u64>) = match (request, response) {
        (Request::ReadPages { range, .. }, Response::Pages { runs, .. }) => (
            range.first_block,
            range.block_count,
            runs.iter().map(count_run).sum(),
        ),
        (
            Request::ReadExtent {
                first_block,
                block_count,
                ..
            },
            Response::ExtentPages(images),
        ) => (
            *first_block,
            *block_count,
            images.iter().map(count_image).sum(),
        ),
        _ => return Ok(()),
    };
    if intact_count == Some(u64::from(block_count)) {
        return Ok(());
    }
    let detail = format!(
        "the response for {block_count} blocks from block {first_block} has a wrong hash or length"
    );
    Err(StoreError::Corrupt { detail })
}

/// Splits `range` into ranges that fit one request each.
fn split_range(range: PageRange) -> impl Iterator<Item = PageRange> + Clone {
    (0..range.block_count.max(1))
        .step_by(MAX_READ_BLOCKS as usize)
        .map(move |offset| PageRange {
            first_block: BlockNumber(range.first_block.0.saturating_add(offset)),
            block_count: MAX_READ_BLOCKS.min(range.block_count - offset),
            ..range
        })
}

/// Pairs each run with its first block and its block count.
fn locate_runs(
    first_block: BlockNumber,
    runs: &[PageRun],
) -> impl Iterator<Item = (BlockNumber, u32, &PageRun)> {
    runs.iter().scan(first_block, |next_block, run| {
        let block_count = if let PageRun::InExtent { block_count, .. } = run {
            *block_count
        } else {
            1
        };
        let block = std::mem::replace(
            next_block,
            BlockNumber(next_block.0.wrapping_add(block_count)),
        );
        Some((block, block_count, run))
    })
}

impl StoreClient {
    /// Reads `range`, of any length, into `output`, and returns the observed LSN. Every page has
    /// been checked against its writer's hash (R4).
    ///
    /// # Panics
    /// If `output` is not `range.block_count` pages long.
    pub fn read_pages(
        &mut self,
        range: PageRange,
        mut at: ReadPoint,
        output: &mut [u8],
    ) -> Result<Lsn, ClientError> {
        assert_eq!(
            output.len(),
            range.block_count as usize * PAGE_SIZE,
            "output must fit the range"
        );
        let mut parts = split_range(range);
        let mut outputs = output.chunks_mut(MAX_READ_BLOCKS as usize * PAGE_SIZE);
        let mut lsn = Lsn(0);
        while let Some(part) = parts.next() {
            if parts.clone().next().is_some() {
                for upcoming_part in [part]
                    .into_iter()
                    .chain(parts.clone().take(READ_AHEAD_REQUEST_COUNT))
                {
                    self.prefetch_pages(upcoming_part, at);
                }
            }
            lsn = self.read_part(
                Route::for_read(range.database, at),
                part,
                at,
                outputs.next().unwrap_or_default(),
            )?;
            if at == ReadPoint::Latest {
                at = ReadPoint::At(lsn);
            }
        }
        Ok(lsn)
    }

    /// Reads at most [`MAX_READ_BLOCKS`] blocks as one given replica resolves them.
    ///
    /// # Panics
    /// If `output` is shorter than `range.block_count` pages.
    pub fn read_from_replica(
        &mut self,
        replica: StoreNodeId,
        range: PageRange,
        at: ReadPoint,
        output: &mut [u8],
    ) -> Result<Lsn, ClientError> {
        // A prefetched response may come from another replica.
        self.pool.take_prefetch(&Request::ReadPages { range, at });
        self.read_part(Route::Nodes(&[replica]), range, at, output)
    }

    /// Sends the requests of a later [`Self::read_pages`] with the same arguments, without waiting.
    /// Does nothing at [`ReadPoint::Latest`], where an early answer could be stale.
    pub fn prefetch_pages(&mut self, range: PageRange, at: ReadPoint) {
        if at != ReadPoint::Latest {
            let candidates = self
                .pool
                .routing
                .list_candidates(Route::Replica(range.database));
            for range in split_range(range) {
                self.pool
                    .start_prefetch(&candidates, Request::ReadPages { range, at });
            }
        }
    }

    fn read_part(
        &mut self,
        route: Route<'_>,
        range: PageRange,
        at: ReadPoint,
        output: &mut [u8],
    ) -> Result<Lsn, ClientError> {
        if let Some(extent) = self.extent_cache.take_extent(range) {
            self.prefetch_extent(&extent, range.first_block, range.block_count);
        }
        let start_time = Instant::now();
        let timeout = self.timeout;
        let can_retry = || timeout.is_none_or(|timeout| start_time.elapsed() < timeout);
        let request = Request::ReadPages { range, at };
        let mut failed_runs = None;
        loop {
            let (lsn, runs) = if failed_runs.is_some() && matches!(route, Route::Replica(_)) {
                match self.resolve_on_leader(range, at) {
                    Err(ClientError::Timeout { .. }) if can_retry() => continue,
                    result => result?,
                }
            } else {
                call_expecting!(self, route, request, Response::Pages { lsn, runs } => (lsn, runs))?
            };
            match self.copy_runs(range.first_block, &runs, output) {
                Err(ClientError::Timeout { .. }) if can_retry() => {}
                // Every holder failed. That is final once the same holders are named again.
                Err(ClientError::Store(_)) if failed_runs.as_ref() != Some(&runs) => {
                    failed_runs = Some(runs)
                }
                result => return result.map(|()| lsn),
            }
        }
    }

    /// Resolves `range` on a replica that has applied every entry committed before this call. A
    /// lagging replica can name extents that their holders have already reclaimed or moved (R5).
    fn resolve_on_leader(
        &mut self,
        range: PageRange,
        at: ReadPoint,
    ) -> Result<(Lsn, Vec<PageRun>), ClientError> {
        // The leader answers this only after a read barrier.
        let nodes = [self.find_leader(range.database)?];
        let request = Request::ReadPages { range, at };
        match self.send_to_nodes(&nodes, &request)? {
            Response::Pages { lsn, runs } => Ok((lsn, runs)),
            _ => Err(ClientError::UnexpectedResponse),
        }
    }

    /// Times out after at most [`HOLDER_TIMEOUT`], so that the caller can select `nodes` again.
    fn send_to_nodes(
        &mut self,
        nodes: &[StoreNodeId],
        request: &Request,
    ) -> Result<Response, ClientError> {
        let timeout = self
            .timeout
            .map_or(HOLDER_TIMEOUT, |timeout| timeout.min(HOLDER_TIMEOUT));
        self.send_with_timeout(Route::Nodes(nodes), request, Some(timeout))
    }

    fn prefetch_extent(
        &mut self,
        extent: &ExtentDescriptor,
        first_block: BlockNumber,
        block_count: u32,
    ) {
        self.pool.start_prefetch(
            &extent.holders,
            Request::ReadExtent {
                extent: extent.id,
                first_block,
                block_count,
            },
        );
    }

    fn copy_runs(
        &mut self,
        first_block: BlockNumber,
        runs: &[PageRun],
        output: &mut [u8],
    ) -> Result<(), ClientError> {
        for (block, block_count, run) in locate_runs(first_block, runs) {
            if let PageRun::InExtent { extent, .. } = run {
                self.extent_cache.insert_extent(extent);
                self.prefetch_extent(extent, block, block_count);
            }
        }
        let mut pages = output.chunks_exact_mut(PAGE_SIZE);
        let mut take_page = || pages.next().expect("the response's length was verified");
        for (first_block, block_count, run) in locate_runs(first_block, runs) {
            match run {
                PageRun::Image(image) => take_page().copy_from_slice(&image.data),
                PageRun::Zero => take_page().fill(0),
                PageRun::InExtent { extent, .. } => {
                    for image in self.read_extent(extent, first_block, block_count)? {
                        take_page().copy_from_slice(&image.data);
                    }
                }
            }
        }
        Ok(())
    }

    fn read_extent(
        &mut self,
        extent: &ExtentDescriptor,
        first_block: BlockNumber,
        block_count: u32,
    ) -> Result<Vec<PageImage>, ClientError> {
        if extent
            .holders
            .iter()
            .all(|holder| self.pool.routing.get_address(*holder).is_none())
        {
            self.get_cluster_map()?;
        }
        let request = Request::ReadExtent {
            extent: extent.id,
            first_block,
            block_count,
        };
        match self.send_to_nodes(&extent.holders, &request)? {
            Response::ExtentPages(images) => Ok(images),
            _ => Err(ClientError::UnexpectedResponse),
        }
    }
}
