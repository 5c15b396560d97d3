//! Moves the pages of a staged relation to the store, as extents or as log records.

use std::cell::Cell;
use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::BytesMut;
use pagestage_client::bulk::{
    BlockRange, CreditPacer, RESPONSE_TIMEOUT, UploadConfig, UploadError, Uploader,
};
use pagestage_client::{ClientError, StoreClient};
use pagestage_fault::{hit, is_triggered};
use pagestage_proto::{
    AbortReason, BlockNumber, BuildOutcome, BuildPage, BuildPhase, Digest, Fork, Lsn, Manifest,
    PAGE_SIZE, PageHash, PageImage, Record, StoreError, StoreNodeId, WaitReason,
};

use super::early_upload::UploadPlanner;
use super::source::RelationSource;
use super::{BuildContext, Core};
use crate::log::{LogClass, Reservation};
use crate::node::WAIT_SLICE;
use crate::staging::segment::convert_to_bytes;
use crate::statistics::Statistic;
use crate::{Error, PublishMode, Result};

/// After this long without an answer to a prepare, the sender checks for lost extents.
const PREPARE_TIMEOUT: Duration = Duration::from_secs(10);

/// How long the leader may fail to reach holders before their extents go to other nodes. It doubles
/// each time, because a repeated upload may find no better node, and its predecessor takes space.
const INITIAL_HOLDER_TIMEOUT: Duration = Duration::from_secs(3);

/// Uploads of lost extents after which a refused prepare aborts the build.
const MAX_UPLOAD_RETRIES: u32 = 8;

/// Each extent costs a file and a sync on three nodes, so a build is not split further than this.
const MIN_SPLIT_EXTENT_PAGES: usize = 128;

/// A pass before `finish` has at most this many extents per worker, because `finish` waits for it.
const EARLY_EXTENTS_PER_WORKER: usize = 4;

/// How long a pass before `finish` waits for a full store, because `finish` waits for that pass.
const EARLY_STORE_FULL_TIMEOUT: Duration = Duration::from_millis(500);

/// The pause between two searches for quiet extents is at least this multiple of one search.
const SEARCH_PAUSE_FACTOR: u32 = 20;

pub(crate) struct PageSender<'a> {
    core: &'a Core,
    build: &'a BuildContext,
    source: RelationSource<'a>,
    pacer: CreditPacer,
    planner: UploadPlanner,
    /// Holds the extents that were uploaded before `finish`, if there are any.
    early_uploader: Option<Uploader>,
    /// After an upload, the hash in its extent of each block that a logged image overrides.
    extent_hashes: Option<HashMap<(Fork, BlockNumber), PageHash>>,
    buffer: BytesMut,
    pub pass_count: u32,
    pub uploaded_bytes: u64,
    pub logged_bytes: u64,
    /// That of the last record with pages.
    logged_lsn: Lsn,
}

/// Blocks whose current image the store lacks.
pub(crate) struct UnsentPages(Vec<BlockRange>);

impl UnsentPages {
    fn from_main_fork(ranges: Vec<Range<u32>>) -> Self {
        Self(
            ranges
                .into_iter()
                .map(|blocks| (Fork::MAIN, blocks))
                .collect(),
        )
    }

    pub fn count(&self) -> usize {
        self.0.iter().map(|(_, blocks)| blocks.len()).sum()
    }

    /// Splits the blocks, in order, into batches of at most `max_pages`.
    fn into_batches(self, max_pages: usize) -> impl Iterator<Item = Self> {
        let mut ranges = self.0.into_iter().peekable();
        std::iter::from_fn(move || {
            let (mut batch, mut free_count) = (Vec::new(), max_pages);
            while free_count > 0
                && let Some((fork, blocks)) = ranges.peek_mut()
            {
                let (start, taken_count) = (blocks.start, blocks.len().min(free_count));
                blocks.start += taken_count as u32;
                free_count -= taken_count;
                batch.push((*fork, start..blocks.start));
                ranges.next_if(|(_, blocks)| blocks.is_empty());
            }
            (!batch.is_empty()).then_some(Self(batch))
        })
    }
}

impl<'a> PageSender<'a> {
    pub fn new(core: &'a Core, build: &'a BuildContext) -> Self {
        let config = &core.node.config;
        Self {
            core,
            build,
            source: RelationSource::new(&core.node, build),
            pacer: CreditPacer::new(
                core.create_client(),
                &config.upload,
                build.id,
                Arc::clone(&build.control),
            ),
            planner: UploadPlanner::new(
                config.upload.extent_page_count,
                config.publish.min_quiet_time,
            ),
            early_uploader: None,
            extent_hashes: None,
            buffer: BytesMut::new(),
            pass_count: 0,
            uploaded_bytes: 0,
            logged_bytes: 0,
            logged_lsn: Lsn(0),
        }
    }

    /// Covers the whole relation, which must be sealed, and returns its page count.
    pub fn load_final_sizes(&mut self) -> usize {
        self.observe_main_fork();
        let entry = self.core.node.catalog.get_entry(self.build.index);
        for fork in Fork::ALL {
            self.source.resize_fork(fork, entry.get_size(fork));
        }
        self.source.count_pages()
    }

    /// Discards what a truncation has changed, because blocks that are added again are zeros
    /// without a dirty mark. Then shows the main fork's writes to the planner.
    fn observe_main_fork(&mut self) {
        let mut truncated_size = self.build.truncated_size.write();
        if let Some(block_count) = truncated_size.take() {
            self.planner.truncate(block_count);
            let kept_count = self.planner.get_block_count();
            self.source.resize_fork(Fork::MAIN, Some(kept_count));
            if let Some(uploader) = &mut self.early_uploader {
                uploader.discard_extents_from(Fork::MAIN, BlockNumber(kept_count));
            }
        }
        let node = &self.core.node;
        if self.build.get_publish_mode(node) == PublishMode::Overlapped {
            let entry = node.catalog.get_entry(self.build.index);
            let block_count = entry.get_size(Fork::MAIN).unwrap_or(0);
            let table = self.source.get_page_table(Fork::MAIN);
            (self.planner).observe_changes(table, block_count, Instant::now());
        }
    }

    /// One pass of overlapped mode over the extents that have stopped changing (F7). Returns the
    /// time to wait before the next one.
    pub fn upload_quiet_extents(&mut self) -> Result<Duration> {
        let (node, start_time) = (&self.core.node, Instant::now());
        self.observe_main_fork();
        let block_count = self.planner.get_block_count();
        let is_tiny = convert_to_bytes(block_count) < node.config.publish.min_upload_size.0;
        // The quota does not count extents before their commit (Q5). It may have risen by `finish`.
        let max_count = match is_tiny || node.check_database_quota(block_count.into()).is_err() {
            true => 0,
            false => EARLY_EXTENTS_PER_WORKER * node.config.upload.worker_count,
        };
        let ranges = self.planner.take_quiet_extents(Instant::now(), max_count);
        if ranges.is_empty() {
            let delay = (node.config.publish.min_quiet_time / 4).min(WAIT_SLICE);
            let search_time = start_time.elapsed().max(Duration::from_micros(50));
            return Ok(delay.max(search_time * SEARCH_PAUSE_FACTOR));
        }
        self.source.resize_fork(Fork::MAIN, Some(block_count));
        let pages = UnsentPages::from_main_fork(ranges);
        let uploader = self.take_uploader(node.config.upload.extent_page_count);
        let result = uploader.and_then(|mut uploader| {
            uploader.delete_obsolete_extents(&pages.0);
            let timeout = node.config.upload.store_full_timeout;
            uploader.set_store_full_timeout(timeout.min(EARLY_STORE_FULL_TIMEOUT));
            let result = self.upload_pages(&mut uploader, &pages);
            uploader.set_store_full_timeout(timeout);
            self.early_uploader = Some(uploader);
            result
        });
        match result {
            // The store may have space by the time of `finish`.
            Err(Error::Store(StoreError::StoreFull)) => {
                (pages.0.iter()).for_each(|(_, blocks)| self.planner.mark_failed(blocks))
            }
            result => result?,
        }
        let byte_count = convert_to_bytes(pages.count() as u64);
        (node.statistics).add_for_service(Statistic::EarlyBuildBytes, byte_count);
        hit("manager.build.uploaded_early");
        Ok(Duration::ZERO)
    }

    /// Waits until the store has the build's `BeginBuild` record.
    pub fn wait_for_begin_record(&self) -> Result<()> {
        let (node, build) = (&self.core.node, self.build);
        let check_wait = || {
            build.set_wait_reason(Some(WaitReason::Store));
            build.check_running(node)
        };
        let result = node.wait_for_log(check_wait, |timeout| {
            node.log.wait_until_durable(build.begin_lsn, timeout)
        });
        build.set_wait_reason(None);
        result
    }

    /// Returns the uploader of the early passes, or else a new one with `extent_page_count`.
    fn take_uploader(&mut self, extent_page_count: u32) -> Result<Uploader> {
        let (node, build) = (&self.core.node, self.build);
        // A store node accepts extents only of a build that it can find in the log (C5).
        self.wait_for_begin_record()?;
        Ok(self.early_uploader.take().unwrap_or_else(|| {
            let config = UploadConfig {
                extent_page_count,
                ..node.config.upload.clone()
            };
            let control = Arc::clone(&build.control);
            Uploader::new(self.core.create_client(), &config, build.id, control)
        }))
    }

    fn upload_pages(&mut self, uploader: &mut Uploader, pages: &UnsentPages) -> Result<()> {
        self.uploaded_bytes += convert_to_bytes(pages.count() as u64);
        (uploader.upload_pass(&pages.0, &self.source)).map_err(|error| self.convert_error(error))
    }

    /// Returns the digest of what has been sent.
    pub fn get_digest(&self) -> Digest {
        self.source.get_digest()
    }

    /// The first pass sends every page, including unwritten ones: the store fills no gap (R3).
    pub fn list_unsent(&self) -> UnsentPages {
        UnsentPages(if self.pass_count == 0 {
            self.source.list_all_blocks()
        } else {
            self.source.list_dirty_blocks()
        })
    }

    /// The first pass, as extents. It returns when the store has verified and logged their manifest.
    pub fn upload_and_prepare(&mut self) -> Result<()> {
        let (config, build) = (&self.core.node.config.upload, self.build);
        // One worker takes an extent through all stages, so a small build needs smaller extents.
        let pages_per_worker = self.source.count_pages().div_ceil(config.worker_count);
        let extent_page_count = (config.extent_page_count as usize)
            .min(pages_per_worker.next_multiple_of(MIN_SPLIT_EXTENT_PAGES));
        let mut unsent = self.list_unsent();
        if self.early_uploader.is_some() {
            let block_count = self.source.fork_sizes[0].unwrap_or(0);
            let remaining = self.planner.list_remaining_ranges(block_count);
            unsent.0.retain(|(fork, _)| *fork != Fork::MAIN);
            unsent.0.extend(UnsentPages::from_main_fork(remaining).0);
        }
        let mut uploader = self.take_uploader(extent_page_count as u32)?;
        uploader.delete_obsolete_extents(&unsent.0);
        let mut retry_count = 0;
        let (mut holder_timeout, mut first_refusal_time) = (INITIAL_HOLDER_TIMEOUT, None);
        loop {
            build.set_phase(BuildPhase::Uploading);
            self.upload_pages(&mut uploader, &unsent)?;
            hit("manager.finish.uploaded");

            build.set_phase(BuildPhase::Preparing);
            let Err(error) = self.prepare_manifest(&uploader) else {
                break;
            };
            build.check_running(&self.core.node)?;
            if let ClientError::Store(StoreError::HoldersUnreachable { nodes, .. }) = &error {
                build.set_wait_reason(Some(WaitReason::Store));
                if first_refusal_time
                    .get_or_insert_with(Instant::now)
                    .elapsed()
                    < holder_timeout
                {
                    unsent.0.clear();
                    self.core.node.wait_for_stop(WAIT_SLICE);
                } else {
                    (holder_timeout, first_refusal_time) = (2 * holder_timeout, None);
                    unsent = self.find_lost_pages(&uploader, nodes)?;
                }
                continue;
            }
            unsent = self.find_lost_pages(&uploader, &[])?;
            match error {
                ClientError::Timeout { .. } => build.set_wait_reason(Some(WaitReason::Store)),
                ClientError::Store(StoreError::BuildIncomplete { .. })
                    if retry_count < MAX_UPLOAD_RETRIES =>
                {
                    retry_count += 1
                }
                ClientError::Store(StoreError::BuildEnded(_)) if !self.confirm_build_end() => {}
                error => return Err(error.into()),
            }
        }
        build.set_wait_reason(None);
        self.pass_count += 1;
        self.extent_hashes = Some(HashMap::new());
        Ok(())
    }

    /// Returns the blocks of the extents that lack copies. While the database has no reachable
    /// leader, silent holders prove no loss, and the whole build would be uploaded again.
    fn find_lost_pages(
        &self,
        uploader: &Uploader,
        unreachable_nodes: &[StoreNodeId],
    ) -> Result<UnsentPages> {
        let mut client = self.create_client();
        client.set_timeout(Some(RESPONSE_TIMEOUT));
        let mut has_leader = || client.find_leader(self.build.id.database).is_ok();
        let ranges = has_leader().then(|| uploader.find_lost_ranges(unreachable_nodes));
        Ok(UnsentPages(
            ranges.filter(|_| has_leader()).unwrap_or_default(),
        ))
    }

    fn create_client(&self) -> StoreClient {
        let mut client = self.core.create_client();
        let control = Arc::clone(&self.build.control);
        client.set_interrupt_check(move || control.check_not_cancelled().is_err());
        client
    }

    fn confirm_build_end(&self) -> bool {
        let mut client = self.create_client();
        client.set_timeout(Some(PREPARE_TIMEOUT));
        client.confirm_build_end(self.build.id)
    }

    fn prepare_manifest(&self, uploader: &Uploader) -> Result<(), ClientError> {
        let mut client = self.create_client();
        client.set_timeout(Some(PREPARE_TIMEOUT));
        let manifest = Manifest {
            fork_sizes: self.source.fork_sizes,
            extents: uploader.get_extents(),
            digest: self.get_digest(),
        };
        client.prepare_build(self.build.id, manifest)
    }

    /// One pass through the log, which waits for credits and log capacity. It calls `on_pause`
    /// before it waits for the end of an operator's pause.
    pub fn log_paced(&mut self, unsent: UnsentPages, mut on_pause: impl FnMut()) -> Result<()> {
        for batch in self.begin_log_pass(unsent) {
            self.wait_for_admission(batch.count(), &mut on_pause)?;
            let mut reservation = self.reserve_log(batch.count())?;
            self.log_batch(batch, &mut reservation)?;
        }
        Ok(())
    }

    /// One pass into capacity that is already reserved. It never waits (F1).
    pub fn log_reserved(
        &mut self,
        unsent: UnsentPages,
        reservation: &mut Reservation<'_>,
    ) -> Result<()> {
        self.begin_log_pass(unsent)
            .try_for_each(|batch| self.log_batch(batch, reservation))
    }

    /// Waits until the operator's controls and the store's credits admit `page_count` pages (R6).
    pub fn wait_for_admission(
        &mut self,
        page_count: usize,
        mut on_pause: impl FnMut(),
    ) -> Result<()> {
        let (node, build, logged_lsn) = (&self.core.node, self.build, self.logged_lsn);
        let byte_count = convert_to_bytes(page_count as u64);
        let admitted = self.pacer.acquire_with_pause_handler(byte_count, || {
            on_pause();
            // The log writer still sends the earlier pages. An error follows from an abort or a
            // stop, which also ends the pause.
            let _ = node.wait_for_log(
                || build.check_running(node),
                |timeout| node.log.wait_until_durable(logged_lsn, timeout),
            );
        });
        admitted.map_err(|error| self.convert_error(error))
    }

    pub fn reserve_log(&self, chunk_count: usize) -> Result<Reservation<'a>> {
        let has_waited = Cell::new(false);
        let reservation = self.core.reserve_log(LogClass::Bulk, chunk_count, || {
            has_waited.set(true);
            self.build.set_wait_reason(Some(WaitReason::LogSpace));
            self.build.check_running(&self.core.node)
        });
        if has_waited.get() {
            self.build.set_wait_reason(None);
        }
        reservation
    }

    fn begin_log_pass(&mut self, unsent: UnsentPages) -> impl Iterator<Item = UnsentPages> + use<> {
        self.pass_count += u32::from(!unsent.0.is_empty());
        unsent.into_batches(self.core.node.log.get_max_record_pages(LogClass::Bulk))
    }

    fn log_batch(&mut self, batch: UnsentPages, reservation: &mut Reservation<'_>) -> Result<()> {
        let pages = self.read_batch(batch)?;
        let byte_count = convert_to_bytes(pages.len() as u64);
        if !pages.is_empty() && !is_triggered("manager.finish.withhold_batch") {
            self.logged_lsn = reservation.append(&Record::BuildPages {
                relation: self.build.relation,
                pages,
            });
            self.logged_bytes += byte_count;
            self.core
                .node
                .statistics
                .add_for_service(Statistic::LoggedBuildBytes, byte_count);
            hit("manager.finish.batch_logged");
        }
        Ok(())
    }

    fn read_batch(&mut self, batch: UnsentPages) -> Result<Vec<BuildPage>> {
        let mut pages = Vec::with_capacity(batch.count());
        // The previous batch's images have been dropped, so this reuses their allocation.
        self.buffer.resize(batch.count() * PAGE_SIZE, 0);
        for (fork, blocks) in batch.0 {
            let mut data = self.buffer.split_to(blocks.len() * PAGE_SIZE);
            let mut taken = Vec::with_capacity(blocks.len());
            let record_page = |block, hash, previous_hash| taken.push((block, hash, previous_hash));
            self.source
                .take_pages(fork, blocks.clone(), data.as_chunks_mut().0, record_page)?;
            let data = data.freeze();
            pages.extend(taken.into_iter().map(|(block, hash, previous_hash)| {
                let offset = (block.0 - blocks.start) as usize * PAGE_SIZE;
                let image = PageImage {
                    hash,
                    data: data.slice(offset..offset + PAGE_SIZE),
                };
                let extent_hashes = self.extent_hashes.as_mut();
                let extent_hash = extent_hashes
                    .map(|hashes| *hashes.entry((fork, block)).or_insert(previous_hash));
                BuildPage {
                    fork,
                    block,
                    image,
                    extent_hash,
                }
            }));
        }
        Ok(pages)
    }

    /// Returns why the store has ended the build, so that the builder is told the logged reason.
    fn fetch_abort_reason(&self) -> Result<AbortReason> {
        let status = self.create_client().get_build_status(self.build.id);
        self.build.check_running(&self.core.node)?;
        match status.map(|status| status.outcome) {
            Ok(BuildOutcome::Aborted(reason)) => Ok(reason),
            _ => Err(StoreError::BuildEnded(self.build.id).into()),
        }
    }

    fn convert_error(&self, error: UploadError) -> Error {
        // A cancellation or a source error follows from an abort, whose cause is the better one.
        if let Err(cause) = self.build.check_running(&self.core.node) {
            return cause;
        }
        let (reason, errno) = match error {
            UploadError::StoreFull(_) => return StoreError::StoreFull.into(),
            UploadError::Refused(StoreError::BuildEnded(_)) => match self.fetch_abort_reason() {
                Ok(reason) => (reason, None),
                Err(error) => return error,
            },
            UploadError::Refused(error) => return error.into(),
            UploadError::Corrupt(_) => (AbortReason::StagingCorrupt, None),
            UploadError::Io(error) => (AbortReason::StagingIo, error.raw_os_error()),
            UploadError::Source(_) | UploadError::Cancelled => (AbortReason::StagingIo, None),
        };
        Error::BuildAborted {
            build: self.build.id,
            reason,
            errno,
        }
    }
}
