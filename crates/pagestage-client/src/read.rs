//! Page reads: splitting, pipelining, and following extents to their holders.

use std::time::{Duration, Instant};

use pagestage_proto::{
    BlockNumber, BuildId, ExtentDescriptor, ExtentId, Lsn, MAX_READ_BLOCKS, PAGE_SIZE, PageImage,
    PageRange, PageRun, ReadPoint, Request, Response, StoreError, StoreNodeId,
};

use crate::client::call_expecting;
use crate::extent_cache::create_read_request;
use crate::{ClientError, Route, StoreClient};

/// Requests of one long read that are in flight ahead of the current one.
const READ_AHEAD_REQUEST_COUNT: usize = 2;

/// Time after which an extent's holders are looked up again, because repair may have moved it.
const HOLDER_TIMEOUT: Duration = Duration::from_secs(5);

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

/// Returns the blocks of `range` that `extent` contains. One request fetches them all, also if
/// logged pages override some, so that it can be sent before the replica has answered.
fn intersect_extent(range: PageRange, extent: &ExtentDescriptor) -> PageRange {
    let first_block = extent.first_block.0;
    range.intersect(first_block..first_block.saturating_add(extent.block_count))
}

/// Receives the image of the block with an index in the range. A retry repeats blocks.
type PageSink<'a> = &'a mut dyn FnMut(usize, &PageImage);

fn copy_into(output: &mut [u8]) -> impl FnMut(usize, &PageImage) {
    |index, image| output[index * PAGE_SIZE..][..PAGE_SIZE].copy_from_slice(&image.data)
}

impl StoreClient {
    /// Reads `range` at [`ReadPoint::ProvisionalAt`] `lsn`, and returns its images compressed as the store
    /// has them. Each has passed [`PageImage::is_intact`].
    pub fn read_stored_images(
        &mut self,
        range: PageRange,
        lsn: Lsn,
    ) -> Result<Vec<PageImage>, ClientError> {
        let (route, at) = (
            Route::Replica(range.database),
            ReadPoint::ProvisionalAt(lsn),
        );
        let mut images = vec![PageImage::ZERO_PAGE; range.block_count as usize];
        let mut read_images = |client: &mut Self, part: PageRange| {
            let images = &mut images[(part.first_block.0 - range.first_block.0) as usize..];
            let sink: PageSink<'_> = &mut |index, image| images[index] = image.clone();
            client.keep_compression(|client| client.read_part(route, part, at, sink).map(drop))
        };
        self.prefetch_pages(range, at);
        for part in split_range(range) {
            match read_images(self, part) {
                // As in `read_single_pages`.
                Err(ClientError::Store(error)) if error.is_bad_copy() => {
                    for block in (part.first_block.0..).take(part.block_count as usize) {
                        read_images(self, part.intersect(block..block + 1))?;
                    }
                }
                result => result?,
            }
        }
        Ok(images)
    }

    /// Reads `range`, of any length, into `output`, and returns the observed LSN. Every page has
    /// been checked against its writer's hash (R4). At [`ReadPoint::Writer`], replicas can answer
    /// at different LSNs, and the result is the lowest.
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
        let mut lowest_lsn = None;
        while let Some(part) = parts.next() {
            if parts.clone().next().is_some() {
                for upcoming_part in [part]
                    .into_iter()
                    .chain(parts.clone().take(READ_AHEAD_REQUEST_COUNT))
                {
                    self.prefetch_pages(upcoming_part, at);
                }
            }
            let output = outputs.next().unwrap_or_default();
            let route = Route::for_read(range.database, at);
            let result = self.read_part(route, part, at, &mut copy_into(output));
            let lsn = match result {
                Err(ClientError::Store(error)) if error.is_bad_copy() => {
                    self.read_single_pages(part, at, output)?
                }
                result => result?,
            };
            if at == ReadPoint::Latest {
                at = ReadPoint::At(lsn);
            }
            lowest_lsn = Some(lsn.min(lowest_lsn.unwrap_or(lsn)));
        }
        Ok(lowest_lsn.unwrap_or(Lsn(0)))
    }

    /// Reads each page from any replica or holder that has a good copy of it (R4). One bad page
    /// fails a node's whole response, and only the leader answers at [`ReadPoint::Latest`].
    fn read_single_pages(
        &mut self,
        range: PageRange,
        at: ReadPoint,
        output: &mut [u8],
    ) -> Result<Lsn, ClientError> {
        if at == ReadPoint::Latest {
            loop {
                let at = ReadPoint::At(self.get_latest_lsn(range.database)?);
                match self.read_single_pages(range, at, output) {
                    // The horizon has passed that LSN, which the caller did not ask for.
                    Err(ClientError::Store(StoreError::HistoryReclaimed { .. })) => {}
                    result => return result,
                }
            }
        }
        let mut lowest_lsn = None;
        for (block, page) in (range.first_block.0..).zip(output.chunks_exact_mut(PAGE_SIZE)) {
            let part = range.intersect(block..block + 1);
            let lsn = self.read_part(
                Route::Replica(range.database),
                part,
                at,
                &mut copy_into(page),
            )?;
            lowest_lsn = Some(lsn.min(lowest_lsn.unwrap_or(lsn)));
        }
        Ok(lowest_lsn.unwrap_or(Lsn(0)))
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
        self.read_part(Route::Nodes(&[replica]), range, at, &mut copy_into(output))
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
                self.prefetch_cached_extents(Route::Replica(range.database), range, at);
            }
        }
    }

    fn read_part(
        &mut self,
        route: Route<'_>,
        range: PageRange,
        at: ReadPoint,
        output: PageSink<'_>,
    ) -> Result<Lsn, ClientError> {
        self.prefetch_cached_extents(route, range, at);
        let start_time = Instant::now();
        let timeout = self.timeout;
        let can_retry = || timeout.is_none_or(|timeout| start_time.elapsed() < timeout);
        let request = Request::ReadPages { range, at };
        let mut failed_runs = None;
        loop {
            let (lsn, runs) = if failed_runs.is_some() && matches!(route, Route::Replica(_)) {
                match self.resolve_on_leader(range, at) {
                    // Without a leader, the replica's holders may still answer.
                    Err(ClientError::Timeout { .. }) if can_retry() => {
                        failed_runs = None;
                        continue;
                    }
                    result => result?,
                }
            } else {
                call_expecting!(self, route, request, Response::Pages { lsn, runs } => (lsn, runs))?
            };
            match self.copy_runs(range, &runs, output) {
                // A former holder may have been stopped.
                Err(ClientError::Timeout { .. }) if can_retry() => failed_runs = Some(runs),
                // Every holder failed. That is final once the same holders are named again.
                Err(ClientError::Store(_) | ClientError::Transport { .. })
                    if failed_runs.as_ref() != Some(&runs) =>
                {
                    failed_runs = Some(runs)
                }
                Err(error) => return Err(error),
                Ok(()) => return Ok(lsn),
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
        let timeout = self.timeout.replace(self.get_holder_timeout());
        let leader = self.find_leader(range.database);
        self.timeout = timeout;
        let nodes = [leader?];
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
        self.send_with_timeout(
            Route::Nodes(nodes),
            request,
            Some(self.get_holder_timeout()),
        )
    }

    fn get_holder_timeout(&self) -> Duration {
        self.timeout
            .map_or(HOLDER_TIMEOUT, |timeout| timeout.min(HOLDER_TIMEOUT))
    }

    /// Asks the holders for the parts of `range` that the replica is not expected to have.
    fn prefetch_cached_extents(&mut self, route: Route<'_>, range: PageRange, at: ReadPoint) {
        if let Some(
            request @ Request::ListExtents {
                database, relation, ..
            },
        ) = &self.extent_cache.pending_request
            && let Some(Ok(Response::Extents(extents))) = self.pool.poll_prefetch(request)
        {
            let (database, generation) = (*database, relation.generation);
            self.extent_cache.pending_request = None;
            (self.extent_cache).insert_listing(
                BuildId {
                    database,
                    generation,
                },
                &extents,
            );
        }
        for location in self.extent_cache.locate_range(range) {
            let candidates = self.pool.routing.list_candidates(route);
            let replica = (self
                .pool
                .find_prefetch_node(&Request::ReadPages { range, at }))
            .or_else(|| self.pool.select_node(&candidates));
            if replica.is_none_or(|replica| !location.holders.contains(&replica)) {
                (self.pool).start_prefetch(&location.holders, location.to_request(range));
            }
        }
    }

    /// Sends the requests for all extents of `runs` at once, and one for uncached locations.
    fn request_extents(&mut self, range: PageRange, runs: &[PageRun]) {
        let mut uncached_block = None;
        for run in runs {
            if let PageRun::InExtent { extent, .. } = run {
                let request =
                    create_read_request(extent.id, extent.digest, intersect_extent(range, extent));
                self.pool.start_prefetch(&extent.holders, request);
                if !self.extent_cache.update_extent(range.get_build(), extent) {
                    uncached_block = Some(extent.first_block);
                }
            }
        }
        let Some(block) = uncached_block else {
            return;
        };
        let request = Request::ListExtents {
            database: range.database,
            relation: range.relation,
            fork: range.fork,
            block,
        };
        let replicas = (self.pool.routing).list_candidates(Route::Replica(range.database));
        self.pool.start_prefetch(&replicas, request.clone());
        self.extent_cache.pending_request = Some(request);
    }

    fn copy_runs(
        &mut self,
        range: PageRange,
        runs: &[PageRun],
        output: PageSink<'_>,
    ) -> Result<(), ClientError> {
        self.request_extents(range, runs);
        let mut pages = (range.first_block.0..=u32::MAX).zip(0..range.block_count as usize);
        let mut take_page = || pages.next().ok_or(ClientError::UnexpectedResponse);
        let mut last_read: Option<(ExtentId, Vec<PageImage>)> = None;
        for run in runs {
            match run {
                PageRun::Image(image) => output(take_page()?.1, image),
                PageRun::Zero => output(take_page()?.1, &PageImage::ZERO_PAGE),
                PageRun::InExtent {
                    extent,
                    block_count,
                } => {
                    let part = intersect_extent(range, extent);
                    let images = match last_read {
                        Some((id, images)) if id == extent.id => images,
                        _ => self.read_extent(extent, part)?,
                    };
                    for _ in 0..*block_count {
                        let (block, index) = take_page()?;
                        let image = (block.checked_sub(part.first_block.0))
                            .and_then(|index| images.get(index as usize));
                        output(index, image.ok_or(ClientError::UnexpectedResponse)?);
                    }
                    last_read = Some((extent.id, images));
                }
            }
        }
        Ok(())
    }

    fn read_extent(
        &mut self,
        extent: &ExtentDescriptor,
        range: PageRange,
    ) -> Result<Vec<PageImage>, ClientError> {
        let request = create_read_request(extent.id, extent.digest, range);
        match self.send_to_nodes(&extent.holders, &request)? {
            Response::ExtentPages(images) => Ok(images),
            _ => Err(ClientError::UnexpectedResponse),
        }
    }
}
