//! The finish protocol, which a publisher thread of the service runs for each build.
//!
//! 1. Seal, after the workers have left.
//! 2. Have the host flush the relation's buffers.
//! 3. Upload every page as extents, and log late writes until few are left.
//! 4. Prepare: the store verifies the extents.
//! 5. Take the fence exclusive, log the remainder and the commit record, and flip the state.
//! 6. Wait until the commit record is durable, and hand the files to the page cache.
//!
//! Fenced mode skips steps 3 and 4, so its remainder is the whole relation. Streamed mode runs
//! step 5 the same way when late writes arrive as fast as they are sent. Overlapped mode starts
//! step 3 before step 1 (F7).

use std::time::{Duration, Instant};

use pagestage_fault::hit;
use pagestage_proto::{AbortReason, BuildPhase, Lsn, WaitReason};
use pagestage_shmem::ExclusiveFenceGuard;

use crate::fence::ExclusiveAttempts;
use crate::log::{LogClass, Reservation};
use crate::node::{Node, WAIT_SLICE};
use crate::service::{BuildContext, Core, PageSender};
use crate::staging::segment::convert_to_bytes;
use crate::{BuildReport, Error, PublishMode, Result};

/// A shorter pass says little about the rate of late writes.
const MIN_SIGNIFICANT_PASS_PAGES: usize = 1024;

/// Publishes and commits `build`. After an error, the caller aborts it unless it has committed.
pub(crate) fn publish_build(core: &Core, build: &BuildContext) -> Result<BuildReport> {
    let mut publisher = Publisher::new(core, build);
    if publisher.mode == PublishMode::Overlapped {
        publisher.upload_until_finish()?;
    }
    let (node, start_time) = (&core.node, Instant::now());
    seal_build(core, build)?;
    hit("manager.finish.sealed");
    let upload = build.remote.lock().upload;
    if let Some(upload) = upload {
        return core.commit_upload(build, upload);
    }
    core.request_flush(build)?;
    hit("manager.finish.flushed");

    let page_count = publisher.sender.load_final_sizes() as u64;
    node.check_database_quota(page_count)?;
    // For a tiny build, the log is faster than the round trips of an upload and a prepare.
    let is_tiny =
        page_count == 0 || convert_to_bytes(page_count) < node.config.publish.min_upload_size.0;
    if publisher.mode != PublishMode::Fenced && (!is_tiny || publisher.sender.uploaded_bytes > 0) {
        publisher.sender.upload_and_prepare()?;
        hit("manager.finish.prepared");
    }
    // A read-only node takes a visible generation that the store does not know for a reclaimed one.
    publisher.sender.wait_for_begin_record()?;
    let commit_lsn = publisher.commit_remainder()?;
    hit("manager.finish.fence_released");

    wait_for_commit(node, build, commit_lsn)?;
    hit("manager.finish.durable");
    core.adopt_build(build, commit_lsn);
    Ok(BuildReport {
        build_id: build.id,
        relation: build.relation,
        commit_lsn,
        page_count,
        pass_count: publisher.sender.pass_count,
        uploaded_bytes: publisher.sender.uploaded_bytes,
        logged_bytes: publisher.sender.logged_bytes,
        fence_hold_time: publisher.max_hold_time,
        publish_time: start_time.elapsed(),
    })
}

pub(crate) fn wait_for_commit(node: &Node, build: &BuildContext, commit_lsn: Lsn) -> Result<()> {
    build.set_phase(BuildPhase::Committing);
    node.wait_for_log(
        || node.check_not_stopped(),
        |timeout| node.log.wait_until_durable(commit_lsn, timeout),
    )
    .map_err(|error| Error::CommitOutcomeUnknown {
        build: build.id,
        detail: error.to_string(),
    })
}

fn seal_build(core: &Core, build: &BuildContext) -> Result<()> {
    let (node, start_time) = (&core.node, Instant::now());
    // A dead worker never leaves, so the build cannot commit before recovery notices the death.
    while let worker_count @ 1.. = core.await_workers(build.id) as u32 {
        build.check_running(node)?;
        if start_time.elapsed() > node.config.publish.host_timeout {
            return Err(Error::WorkersActive {
                build: build.id,
                worker_count,
            });
        }
    }
    node.catalog.get_entry(build.index).state.mark_sealed();
    core.release_declared_space(build.relation);
    build.check_running(node)
}

/// Log capacity for the remainder and the commit record, so that the fence spans no wait (F1).
struct RemainderReservation<'a> {
    page_count: usize,
    reservation: Reservation<'a>,
}

/// The result of one exclusive hold.
enum HoldOutcome {
    Committed(Lsn),
    RemainderTooLarge,
    /// An operator's pause released the fence, and the pass ended without it.
    Paused,
    /// A process was killed while writing a page, and the host has not redone the write yet (F6).
    WriteIncomplete,
}

struct Publisher<'a> {
    core: &'a Core,
    node: &'a Node,
    build: &'a BuildContext,
    mode: PublishMode,
    sender: PageSender<'a>,
    /// Passes over late writes, and holds that found too many, counted against `max_passes`.
    round_count: u32,
    max_hold_time: Duration,
}

impl<'a> Publisher<'a> {
    fn new(core: &'a Core, build: &'a BuildContext) -> Self {
        Self {
            core,
            node: &core.node,
            build,
            mode: build.get_publish_mode(&core.node),
            sender: PageSender::new(core, build),
            round_count: 0,
            max_hold_time: Duration::ZERO,
        }
    }

    /// The part of step 3 that overlapped mode runs while the builder writes.
    fn upload_until_finish(&mut self) -> Result<()> {
        let mut delay = Duration::ZERO;
        while !self.core.await_finish_request(self.build, delay)? {
            delay = self.sender.upload_quiet_extents()?;
        }
        Ok(())
    }

    /// Step 5, repeated until one hold of the fence commits.
    fn commit_remainder(&mut self) -> Result<Lsn> {
        let mut redo_deadline = None;
        loop {
            let page_limit = self.reduce_remainder()?;
            match self.hold_fence(page_limit)? {
                HoldOutcome::Committed(commit_lsn) => return Ok(commit_lsn),
                HoldOutcome::RemainderTooLarge => self.round_count += 1,
                HoldOutcome::Paused => {}
                HoldOutcome::WriteIncomplete => {
                    let timeout = self.node.config.publish.host_timeout;
                    self.request_redo(*redo_deadline.get_or_insert(Instant::now() + timeout))?;
                }
            }
        }
    }

    /// Logs late writes outside the fence for as long as that leaves fewer of them. Returns the
    /// number of pages to reserve for the remainder, or `None` to log it without a limit.
    fn reduce_remainder(&mut self) -> Result<Option<usize>> {
        let config = &self.node.config.publish;
        if self.mode == PublishMode::Fenced || self.round_count > config.max_passes {
            return Ok(None);
        }
        // Half of the log at most, so that the reservation does not wait for an empty log.
        let reservable_count = self.node.log.get_capacity(LogClass::Bulk) / 2;
        let target_count = reservable_count.min(config.max_fenced_pages as usize);
        let mut previous_count = usize::MAX;
        loop {
            let unsent = self.sender.list_unsent();
            let unsent_count = unsent.count();
            let is_diverging =
                unsent_count >= MIN_SIGNIFICANT_PASS_PAGES.max(previous_count / 4 * 3);
            if is_diverging || self.round_count == config.max_passes {
                self.round_count = config.max_passes;
                return Ok((unsent_count <= reservable_count).then_some(reservable_count));
            }
            if unsent_count <= target_count {
                return Ok(Some(target_count));
            }
            self.build.set_phase(BuildPhase::Uploading);
            self.sender.log_paced(unsent, || ())?;
            hit("manager.finish.pass_logged");
            previous_count = unsent_count;
            self.round_count += 1;
        }
    }

    /// Runs [`Self::commit_under_fence`] once. No pass runs between the attempts, because a paused
    /// writer would make the passes fill the store.
    fn hold_fence(&mut self, page_limit: Option<usize>) -> Result<HoldOutcome> {
        let mut attempts = ExclusiveAttempts::new(self.node, &self.core.process, self.build.index);
        self.build.set_phase(BuildPhase::Fencing);
        loop {
            self.build.check_running(self.node)?;
            // An operator's pause takes effect here, where it blocks no evictor.
            self.sender.wait_for_admission(0, || ())?;
            let reserved = page_limit
                .map(|count| self.reserve_remainder(count))
                .transpose()?;
            hit("manager.finish.before_fence");
            let attempt_time = Instant::now();
            let blocked = match attempts.try_acquire() {
                Ok(fence) => {
                    let mut release_time = None;
                    let outcome = self.commit_under_fence(fence, reserved, &mut release_time);
                    self.record_hold_time(release_time.unwrap_or_else(Instant::now) - attempt_time);
                    return outcome;
                }
                Err(blocked) => blocked,
            };
            drop(reserved);
            self.build
                .set_wait_reason(blocked.holder_pid.map(|pid| WaitReason::Fence { pid }));
            attempts.back_off(blocked);
        }
    }

    fn reserve_remainder(&self, page_count: usize) -> Result<RemainderReservation<'a>> {
        let reservation = self.sender.reserve_log(page_count + 1)?;
        Ok(RemainderReservation {
            page_count,
            reservation,
        })
    }

    fn commit_under_fence(
        &mut self,
        fence: ExclusiveFenceGuard<'_>,
        reserved: Option<RemainderReservation<'a>>,
        early_release_time: &mut Option<Instant>,
    ) -> Result<HoldOutcome> {
        let mut fence = Some(fence);
        self.build.set_wait_reason(None);
        hit("manager.finish.fence_acquired");
        let unsent = self.sender.list_unsent();
        let mut reservation = match reserved {
            Some(reserved) if unsent.count() > reserved.page_count => {
                return Ok(HoldOutcome::RemainderTooLarge);
            }
            Some(mut reserved) => {
                self.sender
                    .log_reserved(unsent, &mut reserved.reservation)?;
                reserved.reservation
            }
            None => {
                self.sender.log_paced(unsent, || {
                    // The pause may last for hours. Writes during it mark their pages dirty.
                    fence = None;
                    early_release_time.get_or_insert_with(Instant::now);
                })?;
                self.sender.reserve_log(1)?
            }
        };
        let Some(fence) = fence else {
            return Ok(HoldOutcome::Paused);
        };
        // No live writer is inside the fence, so only a dead one's page lock leaves a page unsent.
        if self.sender.list_unsent().count() > 0 {
            return Ok(HoldOutcome::WriteIncomplete);
        }
        hit("manager.finish.before_commit");
        // Recovery may not have noticed the death yet.
        if self.node.processes.is_dead(self.build.builder) {
            return Err(self.describe_process_death());
        }
        let commit_lsn = self.core.commit_build(
            self.build,
            self.sender.get_digest(),
            &mut reservation,
            &fence,
        )?;
        hit("manager.finish.flipped");
        drop(fence);
        Ok(HoldOutcome::Committed(commit_lsn))
    }

    fn request_redo(&self, deadline: Instant) -> Result<()> {
        if Instant::now() > deadline {
            return Err(self.describe_process_death());
        }
        hit("manager.finish.write_incomplete");
        // The host needs a moment to recover the dead process's buffers.
        self.node.wait_for_stop(WAIT_SLICE);
        self.core.request_flush(self.build)
    }

    fn describe_process_death(&self) -> Error {
        Error::BuildAborted {
            build: self.build.id,
            reason: AbortReason::ProcessDied,
            errno: None,
        }
    }

    fn record_hold_time(&mut self, hold_time: Duration) {
        self.max_hold_time = self.max_hold_time.max(hold_time);
        self.node.statistics.record_fence_hold(hold_time);
    }
}
