//! Reads from the page store.

use std::time::{Duration, Instant};

use pagestage_client::{ClientError, StoreClient};
use pagestage_proto::{
    BlockNumber, BuildId, BuildOutcome, BuildStatus, DatabaseId, Fork, Generation, Lsn,
    MAX_READ_BLOCKS, PAGE_SIZE, Page, PageRange, ReadPoint, RelationId, RelationInfo,
    RelationNumber, StoreError, StoreNodeId,
};
use parking_lot::MutexGuard;

use super::prefetch::PrefetchBuffer;
use super::{Attachment, InterruptCheck, StorageManager, check_fork};
use crate::node::{Node, WAIT_SLICE};
use crate::staging::file_cache::DescriptorBudget;
use crate::statistics::Statistic;
use crate::{Error, Result};

/// Bounds the buffer of a scattered read.
const MAX_BUFFERED_PAGES: usize = 4 * MAX_READ_BLOCKS as usize;

pub(super) struct RemoteReader {
    client: StoreClient,
    map_stamp: u64,
    /// The log writer's leader when `client` last received it as a hint.
    hinted_leader: Option<StoreNodeId>,
    buffer: Vec<Page>,
    prefetches: PrefetchBuffer,
    /// Whether no prefetch covered a part of the last read.
    was_unprefetched: bool,
    /// The shortest such read.
    min_latency: Option<Duration>,
}

impl RemoteReader {
    pub fn new(node: &Node, interrupt: InterruptCheck) -> Result<Self> {
        let mut client = StoreClient::new(&node.config.store)?;
        client.set_name_resolver(node.store_addresses.clone());
        client.set_interrupt_check(move || interrupt.is_interrupted());
        // Cached handles may have taken every descriptor, and a read would then never connect.
        client.set_descriptor_reclaimer(|| DescriptorBudget::get_current().release_descriptor());
        Ok(Self {
            client,
            map_stamp: 0,
            hinted_leader: None,
            buffer: Vec::new(),
            prefetches: PrefetchBuffer::default(),
            was_unprefetched: false,
            min_latency: None,
        })
    }

    fn prefetch_pages(&mut self, range: PageRange, at: ReadPoint) {
        self.prefetches.request_range(&mut self.client, range, at);
    }

    /// Takes the leading pages from prefetches that are current at `min_lsn`, and reads the rest.
    fn read_with_prefetches(
        &mut self,
        mut range: PageRange,
        at: ReadPoint,
        min_lsn: Lsn,
        mut pages: &mut [&mut Page],
    ) -> Result<(), ClientError> {
        while !pages.is_empty() {
            let images = (self.prefetches).receive_pages(&mut self.client, range, min_lsn)?;
            self.was_unprefetched = images.is_empty();
            if images.is_empty() {
                let start_time = Instant::now();
                self.read_pages(range, at, pages)?;
                let latency = start_time.elapsed();
                self.min_latency = Some(self.min_latency.map_or(latency, |min| min.min(latency)));
                return Ok(());
            }
            for (page, image) in pages.iter_mut().zip(images) {
                **page = *image;
            }
            range.first_block.0 += images.len() as u32;
            range.block_count -= images.len() as u32;
            pages = &mut pages[images.len()..];
        }
        Ok(())
    }

    fn read_pages(
        &mut self,
        mut range: PageRange,
        mut at: ReadPoint,
        pages: &mut [&mut Page],
    ) -> Result<(), ClientError> {
        if let [page] = pages {
            self.client.read_pages(range, at, *page)?;
            return Ok(());
        }
        for chunk in pages.chunks_mut(MAX_BUFFERED_PAGES) {
            self.buffer
                .resize(self.buffer.len().max(chunk.len()), [0; PAGE_SIZE]);
            range.block_count = chunk.len() as u32;
            let lsn =
                self.client
                    .read_pages(range, at, self.buffer[..chunk.len()].as_flattened_mut())?;
            chunk
                .iter_mut()
                .zip(&self.buffer)
                .for_each(|(page, image)| **page = *image);
            range.first_block.0 = range.first_block.0.saturating_add(range.block_count);
            if at == ReadPoint::Latest {
                at = ReadPoint::At(lsn);
            }
        }
        Ok(())
    }
}

impl StorageManager {
    /// Returns the time of this attachment's fastest read from the store that was not prefetched,
    /// or zero before the first.
    pub fn get_round_trip_time(&self) -> Duration {
        self.inner.remote.lock().min_latency.unwrap_or_default()
    }
}

/// These calls address any database, and fail with [`crate::Error::StoreUnavailable`] after
/// `store.timeout`.
impl StorageManager {
    /// Returns the observed LSN, and the relation that has `number` at it.
    pub fn lookup_remote_relation(
        &self,
        database: DatabaseId,
        number: RelationNumber,
        at: ReadPoint,
    ) -> Result<(Lsn, Option<RelationInfo>)> {
        Ok(self
            .inner
            .lock_remote()
            .client
            .lookup_relation(database, number, at)?)
    }

    /// Reads consecutive pages from the store alone.
    pub fn read_remote(
        &self,
        database: DatabaseId,
        relation: RelationId,
        fork: Fork,
        first_block: BlockNumber,
        at: ReadPoint,
        pages: &mut [&mut Page],
    ) -> Result<()> {
        check_fork(fork)?;
        self.inner
            .add_statistic(Statistic::RemotePageReads, pages.len());
        let range = PageRange {
            database,
            relation,
            fork,
            first_block,
            block_count: pages.len() as u32,
        };
        Ok(self.inner.lock_remote().read_pages(range, at, pages)?)
    }

    /// Returns the store's status of this database's running builds and newest 1,000 ended ones.
    pub fn list_build_statuses(&self) -> Result<Vec<BuildStatus>> {
        Ok((self.inner.lock_remote().client).list_builds(self.get_database())?)
    }

    /// Returns the outcome of a build, according to the store.
    pub fn get_build_status(&self, build_id: BuildId) -> Result<BuildStatus> {
        if build_id.database == self.get_database() && self.inner.node.is_running() {
            // Begin and abort records are not awaited when they are appended.
            let log = &self.inner.node.log;
            let _ = log.wait_until_durable(log.get_last_lsn(), Duration::from_secs(1));
        }
        Ok(self.inner.lock_remote().client.get_build_status(build_id)?)
    }
}

impl Attachment {
    /// Returns the reader, with any cluster map or leader that the service has found since its
    /// last use. Without the latter, each process would wait for a paused leader itself.
    fn lock_remote(&self) -> MutexGuard<'_, RemoteReader> {
        let is_background = self.is_background();
        let mut remote = self.remote.lock();
        remote.client.set_read_pacing(is_background);
        // Only a read-only node reads while no service runs.
        remote
            .client
            .set_follower_preference(!self.node.is_running());
        if let Some(map) = self.node.store_map.read_if_changed(&mut remote.map_stamp) {
            remote.client.update_cluster_map(&map);
        }
        if let Some(leader) = self.node.log.get_leader()
            && remote.hinted_leader.replace(leader) != Some(leader)
        {
            (remote.client).set_leader_hint(self.node.config.database, leader);
        }
        remote
    }

    pub(super) fn run_request<T>(
        &self,
        request: impl FnOnce(&mut StoreClient) -> Result<T, ClientError>,
    ) -> Result<T> {
        let mut remote = self.lock_remote();
        // A paced connection delays its hedges.
        remote.client.set_read_pacing(false);
        Ok(request(&mut remote.client)?)
    }

    /// Reads pages of this node's database from a replica that has applied `min_lsn`.
    pub(super) fn read_permanent(
        &self,
        relation: RelationId,
        fork: Fork,
        first_block: BlockNumber,
        min_lsn: Lsn,
        pages: &mut [&mut Page],
    ) -> Result<()> {
        self.count_request();
        self.wait_until_durable(min_lsn)?;
        self.add_statistic(Statistic::RemotePageReads, pages.len());
        let database = self.node.config.database;
        let range = PageRange {
            database,
            relation,
            fork,
            first_block,
            block_count: pages.len() as u32,
        };
        loop {
            let (mut remote, at) = (self.lock_remote(), self.get_read_point(min_lsn));
            let result = remote.read_with_prefetches(range, at, min_lsn, pages);
            let was_unprefetched = remote.was_unprefetched;
            drop(remote);
            match result {
                // P5: an outage costs time, not an error.
                Err(ClientError::Timeout { .. }) => {}
                Err(ClientError::Store(error @ StoreError::EpochEnded { .. })) => {
                    self.node.stop(&error.to_string())
                }
                Ok(()) => {
                    self.add_statistic(Statistic::UnprefetchedReads, was_unprefetched.into());
                    return Ok(());
                }
                result => return Ok(result?),
            }
            self.check_wait()?;
        }
    }

    pub(super) fn prefetch_permanent(
        &self,
        relation: RelationId,
        fork: Fork,
        first_block: BlockNumber,
        block_count: u32,
        min_lsn: Lsn,
    ) {
        let range = PageRange {
            database: self.node.config.database,
            relation,
            fork,
            first_block,
            block_count,
        };
        // One page whose write is in flight must not cost the others their prefetch. Each read
        // checks the response against its own bound.
        let min_lsn = min_lsn.min(self.node.log.get_durable_lsn());
        (self.lock_remote()).prefetch_pages(range, self.get_read_point(min_lsn));
    }

    /// Reads pages of this node's database as of `lsn`, through any outage.
    pub(super) fn read_at_lsn(
        &self,
        range: PageRange,
        lsn: Lsn,
        pages: &mut [&mut Page],
    ) -> Result<()> {
        self.add_statistic(Statistic::RemotePageReads, pages.len());
        let at = ReadPoint::ProvisionalAt(lsn);
        self.retry_on_timeout(|remote| remote.read_with_prefetches(range, at, lsn, pages))
    }

    pub(super) fn prefetch_at_lsn(&self, range: PageRange, lsn: Lsn) {
        (self.lock_remote()).prefetch_pages(range, ReadPoint::ProvisionalAt(lsn));
    }

    pub(super) fn list_relations_at_lsn(&self, lsn: Lsn) -> Result<Vec<RelationInfo>> {
        let (database, at) = (self.node.config.database, ReadPoint::ProvisionalAt(lsn));
        self.retry_on_timeout(|remote| Ok(remote.client.list_relations(database, at)?.1))
    }

    pub(super) fn lookup_relation_at_lsn(
        &self,
        number: RelationNumber,
        lsn: Lsn,
    ) -> Result<Option<RelationInfo>> {
        let (database, at) = (self.node.config.database, ReadPoint::ProvisionalAt(lsn));
        self.retry_on_timeout(|remote| Ok(remote.client.lookup_relation(database, number, at)?.1))
    }

    /// Fails if the store has lost the record with `lsn`.
    pub(super) fn confirm_lsn(&self, lsn: Lsn) -> Result<()> {
        let database = self.node.config.database;
        self.retry_on_timeout(|remote| remote.client.confirm_lsn(database, lsn).map(drop))
    }

    /// Waits until the build of `generation` has ended. Returns `None` if the store has no such build.
    pub(super) fn wait_for_build_outcome(
        &self,
        generation: Generation,
    ) -> Result<Option<BuildOutcome>> {
        let build = BuildId {
            database: self.node.config.database,
            generation,
        };
        loop {
            let status = match self.retry_on_timeout(|remote| remote.client.get_build_status(build))
            {
                Err(Error::Store(StoreError::BuildNotFound { .. })) => return Ok(None),
                result => result?,
            };
            if status.outcome != BuildOutcome::Running {
                return Ok(status.relation.map(|_| status.outcome));
            }
            self.check_wait()?;
            std::thread::sleep(WAIT_SLICE);
        }
    }

    fn retry_on_timeout<T>(
        &self,
        mut call: impl FnMut(&mut RemoteReader) -> Result<T, ClientError>,
    ) -> Result<T> {
        loop {
            match call(&mut self.lock_remote()) {
                Err(ClientError::Timeout { .. }) => {}
                result => return Ok(result?),
            }
            self.check_wait()?;
        }
    }

    fn get_read_point(&self, min_lsn: Lsn) -> ReadPoint {
        ReadPoint::Writer {
            epoch: self.node.get_epoch(),
            min_lsn,
        }
    }
}

impl super::StorageManager {
    /// Returns what the read-only nodes have passed to [`crate::ReadOnlyService::set_report`] (S10).
    pub fn list_reader_reports(&self) -> Result<Vec<pagestage_proto::ReaderReport>> {
        let database = self.get_database();
        (self.inner).run_request(|client| client.list_reader_reports(database))
    }
}
