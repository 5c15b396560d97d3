//! Parallel read, compression and upload of a build's pages (R2).
//!
//! Each worker thread takes one extent at a time through all stages, in buffers that it reuses.
//! The stages of different workers overlap, so no queue or hand-off exists between them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use pagestage_proto::bulk::BulkRequest;
use pagestage_proto::extent_format::{ExtentEncoder, ExtentWriter};
use pagestage_proto::{
    BlockNumber, BuildId, ExtentDescriptor, ExtentId, Fork, PAGE_SIZE, PageHash, PageImage,
    StoreError, StoreNodeId,
};
use pagestage_scheduler::{Work, lower_thread_priority, yield_cpu_if_due};
use parking_lot::Mutex;

use super::budget::TransferPermit;
use super::codec_choice::CodecSelector;
use super::control::StoreBackoff;
use super::placement::NodeSelector;
use super::transfer::Transfer;
use super::{
    BulkPool, Inventory, PublishControl, RESPONSE_TIMEOUT, SourceError, UploadConfig, UploadError,
};
use crate::StoreClient;

/// Most pages per [`PageSource::read_pages`] call. They stay in the L2 cache until compressed.
const READ_BATCH_PAGES: usize = 32;

/// Age at which the store's membership is fetched again.
const MEMBERSHIP_LIFETIME: Duration = Duration::from_secs(1);

/// Consecutive blocks of one fork.
pub type BlockRange = (Fork, Range<u32>);

/// Supplies the pages of a build. Several threads call it at once.
pub trait PageSource: Sync {
    /// Fills `pages` with consecutive pages from `first_block`, and `hashes` with the write path's
    /// hash of each, against which it has verified them (S5). A pass reads each block once.
    fn read_pages(
        &self,
        fork: Fork,
        first_block: BlockNumber,
        pages: &mut [u8],
        hashes: &mut [PageHash],
    ) -> Result<(), SourceError>;
}

/// Supplies the pages of a build as images, which keep their compression.
pub trait ImageSource: Sync {
    /// Returns an intact image of each of `blocks`, which are those of one extent.
    fn read_images(&self, fork: Fork, blocks: Range<u32>) -> Result<Vec<PageImage>, SourceError>;
}

#[derive(Clone, Copy)]
enum Source<'a> {
    Pages(&'a dyn PageSource),
    Images(&'a dyn ImageSource),
}

/// Uploads the extents of one build. It waits for an unreachable store until it is cancelled.
pub struct Uploader {
    config: UploadConfig,
    build: BuildId,
    control: Arc<PublishControl>,
    /// The client that fetches the membership, and the time of its last success.
    membership: Mutex<(StoreClient, Option<Instant>)>,
    pool: BulkPool,
    selector: NodeSelector,
    codec_selector: CodecSelector,
    next_sequence: u32,
    /// The latest extent of each block range, or `None` between its deletion and its replacement.
    extents: Mutex<BTreeMap<(Fork, BlockNumber), Option<ExtentDescriptor>>>,
    /// Extents that have left `extents`, and that their holders still have.
    discarded_extents: Vec<ExtentDescriptor>,
}

/// The extents that a pass has not started, or the error that ends it.
type WorkQueue = Mutex<Result<std::vec::IntoIter<(u32, BlockRange)>, UploadError>>;

impl Uploader {
    /// Returns an uploader for `build`. It opens no connection yet.
    pub fn new(
        mut client: StoreClient,
        config: &UploadConfig,
        build: BuildId,
        control: Arc<PublishControl>,
    ) -> Self {
        client.set_timeout(Some(RESPONSE_TIMEOUT));
        let first_node_index = build.database.0.wrapping_add(build.generation.0 as u32);
        Self {
            config: config.clone(),
            build,
            control,
            pool: BulkPool::new(client.connector().clone()),
            membership: Mutex::new((client, None)),
            selector: NodeSelector::new(first_node_index as usize),
            codec_selector: CodecSelector::new(config),
            next_sequence: 0,
            extents: Mutex::default(),
            discarded_extents: Vec::new(),
        }
    }

    /// Changes how long later passes wait for a full store.
    pub fn set_store_full_timeout(&mut self, timeout: std::time::Duration) {
        self.config.store_full_timeout = timeout;
    }

    /// Returns the latest extent of each uploaded range, in manifest order.
    pub fn get_extents(&self) -> Vec<ExtentDescriptor> {
        self.extents.lock().values().flatten().cloned().collect()
    }

    /// Leaves the extents of `fork` that start at or after `first_block` out of the manifest.
    pub fn discard_extents_from(&mut self, fork: Fork, first_block: BlockNumber) {
        let keys = (fork, first_block)..=(fork, BlockNumber(u32::MAX));
        let removed = self.extents.get_mut().extract_if(keys, |_, _| true);
        (self.discarded_extents).extend(removed.filter_map(|(_, extent)| extent));
    }

    /// Has the holders delete the discarded extents and those of `ranges`, which a later pass must
    /// replace. No manifest may have been sent yet, because the store could still commit that one.
    ///
    /// A holder that does not answer keeps its copies until the build ends.
    pub fn delete_obsolete_extents(&mut self, ranges: &[BlockRange]) {
        let mut extents = std::mem::take(&mut self.discarded_extents);
        for (fork, blocks) in split_ranges(ranges, self.config.extent_page_count) {
            let key = (fork, BlockNumber(blocks.start));
            extents.extend((self.extents.get_mut().get_mut(&key)).and_then(Option::take));
        }
        let members = self.selector.get_members();
        let requests = Vec::from_iter(members.iter().filter_map(|member| {
            let held_extents =
                (extents.iter()).filter(|extent| extent.holders.contains(&member.id));
            let sequences = Vec::from_iter(held_extents.map(|extent| extent.id.sequence));
            (!sequences.is_empty())
                .then_some((member, BulkRequest::DiscardExtents(self.build, sequences)))
        }));
        let requests = requests.iter().map(|(member, request)| (*member, request));
        let results = self.pool.call_all(requests, RESPONSE_TIMEOUT);
        for error in results.into_iter().filter_map(Result::err) {
            tracing::debug!(build = %self.build, %error, "cannot delete obsolete extents");
        }
    }

    /// Uploads `ranges`, and returns when every extent is durable. The new extents replace those
    /// of earlier passes, so a range must end where an extent or its fork ends.
    ///
    /// # Panics
    /// If a range does not start at a multiple of the configured `extent_page_count`.
    pub fn upload_pass(
        &mut self,
        ranges: &[BlockRange],
        source: &dyn PageSource,
    ) -> Result<(), UploadError> {
        self.run_pass(ranges, Source::Pages(source))
    }

    /// Like [`Self::upload_pass`].
    pub fn upload_images(
        &mut self,
        ranges: &[BlockRange],
        source: &dyn ImageSource,
    ) -> Result<(), UploadError> {
        self.run_pass(ranges, Source::Images(source))
    }

    fn run_pass(&mut self, ranges: &[BlockRange], source: Source<'_>) -> Result<(), UploadError> {
        let extent_ranges = split_ranges(ranges, self.config.extent_page_count);
        let work = Vec::from_iter((self.next_sequence..).zip(extent_ranges));
        self.next_sequence += work.len() as u32;
        let worker_count = self.config.worker_count.min(work.len());
        self.refresh_membership();

        let queue: WorkQueue = Mutex::new(Ok(work.into_iter()));
        let end_pass = |error| {
            if let queue @ Ok(_) = &mut *queue.lock() {
                *queue = Err(error);
            }
        };
        let run_worker = || self.run_worker(&queue, source).unwrap_or_else(end_pass);
        thread::scope(|scope| {
            for _ in 0..worker_count {
                let builder = thread::Builder::new().name("upload".into());
                if let Err(error) = builder.spawn_scoped(scope, run_worker) {
                    end_pass(error.into());
                }
            }
        });
        queue.into_inner().map(drop)
    }

    /// Asks the holders what they have, and returns the ranges of the extents that lack the copies
    /// to commit. After a refused prepare, another pass over these ranges completes the upload.
    /// Copies on `unreachable_nodes`, which the leader has named, do not count, and later passes
    /// avoid those nodes.
    pub fn find_lost_ranges(&self, unreachable_nodes: &[StoreNodeId]) -> Vec<BlockRange> {
        // The refusal may follow from a change of zones that the cached membership lacks.
        self.membership.lock().1 = None;
        self.refresh_membership();
        let extents = self.get_extents();
        self.selector.mark_unreachable(unreachable_nodes);
        let mut members = self.selector.get_members();
        members.retain(|member| !unreachable_nodes.contains(&member.id));
        let inventory = Inventory::fetch(&self.pool, &members, &[], self.build, &extents);
        (extents.iter())
            .filter(|extent| {
                !self
                    .selector
                    .are_sufficient(&inventory.get_confirmed_holders(extent))
            })
            .map(|extent| {
                let first_block = extent.first_block.0;
                (extent.fork, first_block..first_block + extent.block_count)
            })
            .collect()
    }

    fn run_worker(&self, queue: &WorkQueue, source: Source<'_>) -> Result<(), UploadError> {
        lower_thread_priority();
        let mut encoder = ExtentEncoder::new(self.config.codec);
        let mut page_buffer = vec![0; READ_BATCH_PAGES * PAGE_SIZE];
        let take_work = || queue.lock().as_mut().ok()?.next();
        while let Some((sequence, (fork, blocks))) = take_work() {
            let start_time = Instant::now();
            let page_bytes = (blocks.len() * PAGE_SIZE) as u64;
            let _credit =
                (self.control).wait_for_admission(Work::Upload(self.build), page_bytes)?;

            let build = self.build;
            let has_backlog = queue
                .lock()
                .as_ref()
                .is_ok_and(|work| work.len() >= self.config.worker_count);
            encoder.set_codec(self.codec_selector.choose_codec(has_backlog));
            let mut writer =
                encoder.begin_extent(ExtentId { build, sequence }, fork, blocks.clone());
            let permit = TransferPermit::acquire(&self.control)?;
            let slot = (self.control).wait_for_cpu_slot(Work::Upload(build), page_bytes)?;
            let compression_time =
                encode_pages(source, (fork, blocks), &mut page_buffer, &mut writer)
                    .map_err(UploadError::Source)?;
            drop((slot, permit));
            let (header, extent) = writer.finish();
            pagestage_fault::hit("upload.extent.encoded");

            let descriptor = header.to_descriptor(self.store_extent(header.id, extent)?);
            pagestage_fault::hit("upload.extent.stored");
            (self.codec_selector).record_extent(compression_time, start_time.elapsed());
            let replaced =
                (self.extents.lock()).insert((fork, header.first_block), Some(descriptor));
            if replaced.is_none() {
                self.control.add_published_bytes(page_bytes);
            }
        }
        Ok(())
    }

    /// Sends `extent` until it has enough durable copies, and returns their holders.
    pub fn store_extent(
        &self,
        id: ExtentId,
        extent: &[u8],
    ) -> Result<Vec<StoreNodeId>, UploadError> {
        if pagestage_fault::is_triggered("upload.extent.withhold") {
            let members = self.selector.get_members();
            return Ok(members.iter().map(|member| member.id).collect());
        }
        let mut backoff = StoreBackoff::new(self.config.store_full_timeout);
        loop {
            match self.transfer_extent(id, extent) {
                Err(UploadError::Refused(StoreError::BuildEnded(_)))
                    if !self.membership.lock().0.confirm_build_end(self.build) => {}
                result => return result,
            }
            backoff.wait(&self.control, false)?;
        }
    }

    fn transfer_extent(
        &self,
        id: ExtentId,
        extent: &[u8],
    ) -> Result<Vec<StoreNodeId>, UploadError> {
        let refresh_membership = || self.refresh_membership();
        let mut transfer = Transfer::new(
            &self.pool,
            &self.selector,
            &self.control,
            self.config.replication,
            id,
            extent,
            &refresh_membership,
        );
        let mut backoff = StoreBackoff::new(self.config.store_full_timeout);
        loop {
            self.refresh_membership();
            let holders = transfer.send_copies()?;
            if self.selector.are_sufficient(holders) {
                return transfer.finish();
            }
            backoff.wait(&self.control, self.selector.has_full_node(holders))?;
        }
    }

    /// Fetches the membership if it is old, unless another worker is doing so.
    fn refresh_membership(&self) {
        let Some(mut membership) = self.membership.try_lock() else {
            return;
        };
        let (client, fetch_time) = &mut *membership;
        if fetch_time.is_some_and(|time| time.elapsed() < MEMBERSHIP_LIFETIME) {
            return;
        }
        match client.get_cluster_map() {
            Ok(map) => {
                self.selector.set_members(map.members, &map.silent_nodes);
                *fetch_time = Some(Instant::now());
            }
            Err(error) => tracing::debug!(%error, "cannot fetch the store's membership"),
        }
    }
}

/// Yields the block range of each extent of `ranges`.
fn split_ranges(ranges: &[BlockRange], page_count: u32) -> impl Iterator<Item = BlockRange> {
    ranges.iter().flat_map(move |(fork, blocks)| {
        assert!(
            blocks.start.is_multiple_of(page_count),
            "block range {blocks:?} does not start at a multiple of {page_count}"
        );
        let starts = blocks.clone().step_by(page_count as usize);
        starts.map(move |start| {
            (
                *fork,
                start..blocks.end.min(start.saturating_add(page_count)),
            )
        })
    })
}

/// Returns the time that compression took.
fn encode_pages(
    source: Source<'_>,
    (fork, blocks): BlockRange,
    page_buffer: &mut [u8],
    writer: &mut ExtentWriter<'_>,
) -> Result<Duration, SourceError> {
    let mut compression_time = Duration::ZERO;
    let source = match source {
        Source::Pages(source) => source,
        Source::Images(source) => {
            (source.read_images(fork, blocks)?.iter()).for_each(|image| writer.push_image(image));
            return Ok(compression_time);
        }
    };
    let mut hashes = [PageHash::ZERO_PAGE; READ_BATCH_PAGES];
    for first_block in blocks.clone().step_by(READ_BATCH_PAGES) {
        let page_count = READ_BATCH_PAGES.min((blocks.end - first_block) as usize);
        let pages = &mut page_buffer[..page_count * PAGE_SIZE];
        source.read_pages(
            fork,
            BlockNumber(first_block),
            pages,
            &mut hashes[..page_count],
        )?;
        let start_time = Instant::now();
        for (page, hash) in pages.chunks_exact(PAGE_SIZE).zip(hashes) {
            writer.push_page(page, hash);
            yield_cpu_if_due();
        }
        compression_time += start_time.elapsed();
    }
    Ok(compression_time)
}
