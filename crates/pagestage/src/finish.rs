//! The finish protocol, which a publisher thread of the service runs for each build.
//!
//! 1. Seal, after the workers have left.
//! 2. Have the host flush the relation's buffers.
//! 3. Upload every page as extents, and log late writes until few are left.
//! 4. Prepare: the store verifies the extents.
//! 5. Take the fence exclusive, log the remainder and the commit record, and flip the state.
//! 6. Wait until the commit record is durable.
//!
//! Fenced mode skips steps 3 and 4, so its remainder is the whole relation. Streamed mode runs
//! step 5 the same way when late writes arrive as fast as they are sent.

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
    let (node, start_time) = (&core.node, Instant::now());
    build.set_phase(BuildPhase::Flushing);
    seal_build(core, build)?;
    hit("manager.finish.sealed");
    core.request_flush(build)?;
    hit("manager.finish.flushed");

    let mut publisher = Publisher::new(core, build)?;
    let page_count = publisher.sender.count_pages() as u64;
    // For a tiny build, the log is faster than the round trips of an upload and a prepare.
    let is_tiny =
        page_count == 0 || convert_to_bytes(page_count) < node.config.publish.min_upload_size.0;
    if publisher.mode == PublishMode::Streamed && !is_tiny {
        // A store node accepts extents only of a build that it can find in the log (C5).
        node.wait_for_log(
            || build.check_running(node),
            |timeout| node.log.wait_until_durable(build.begin_lsn, timeout),
        )?;
        publisher.sender.upload_and_prepare()?;
        hit("manager.finish.prepared");
    }
    let commit_lsn = publisher.commit_remainder()?;
    hit("manager.finish.fence_released");

    build.set_phase(BuildPhase::Committing);
    node.wait_for_log(
        || node.check_not_stopped(),
        |timeout| node.log.wait_until_durable(commit_lsn, timeout),
    )
    .map_err(|error| Error::CommitOutcomeUnknown {
        build: build.id,
        detail: error.to_string(),
    })?;
    hit("manager.finish.durable");
    Ok(BuildReport {
        build_id: build.id,
        relation: build.relation,
        commit_lsn,
        page_count,
        pass_count: publisher.sender.pass_count,
        uploaded_bytes: publisher.sender.uploaded_bytes,
        logged_bytes: build
            .logged_bytes
            .load(std::sync::atomic::Ordering::Relaxed),
        fence_hold_time: publisher.max_hold_time,
        publish_time: start_time.elapsed(),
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
    build.check_running(node)
}

/// How much step 5 may log.
#[derive(Clone, Copy)]
enum Remainder {
    /// Only what fits a reservation made beforehand, so that the fence spans no wait (F1).
    AtMost {
        page_count: usize,
    },
    Unbounded,
}

/// The result of one exclusive hold.
enum HoldOutcome {
    Committed(Lsn),
    RemainderTooLarge,
    /// A process was killed while writing a page, and the host has not redone the write yet (F6).
    WriteIncomplete,
}

struct Publisher<'a> {
    core: &'a Core,
    node: &'a Node,
    build: &'a BuildContext,
    mode: PublishMode,
    sender: PageSender<'a>,
    /// Passes and holds left before the remainder becomes unbounded.
    remaining_attempts: u32,
    max_hold_time: Duration,
}

impl<'a> Publisher<'a> {
    fn new(core: &'a Core, build: &'a BuildContext) -> Result<Self> {
        let config = &core.node.config.publish;
        Ok(Self {
            core,
            node: &core.node,
            build,
            mode: build.options.publish_mode.unwrap_or(config.mode),
            sender: PageSender::new(core, build)?,
            remaining_attempts: config.max_passes,
            max_hold_time: Duration::ZERO,
        })
    }

    /// Step 5, repeated until one hold of the fence commits.
    fn commit_remainder(&mut self) -> Result<Lsn> {
        let mut attempts = ExclusiveAttempts::new(self.node, &self.core.process, self.build.index);
        let mut redo_deadline = None;
        loop {
            self.build.check_running(self.node)?;
            let remainder = self.reduce_remainder()?;
            // An operator's pause takes effect here, where it blocks no evictor.
            self.sender.wait_for_admission(0)?;
            let reservation = match remainder {
                Remainder::AtMost { page_count } => {
                    Some((page_count, self.sender.reserve_log(page_count + 1)?))
                }
                Remainder::Unbounded => None,
            };
            self.build.set_phase(BuildPhase::Fencing);
            hit("manager.finish.before_fence");

            let attempt_time = Instant::now();
            let outcome = match attempts.try_acquire() {
                Ok(fence) => self.commit_under_fence(fence, reservation),
                Err(blocked) => {
                    drop(reservation);
                    self.build
                        .set_wait_reason(blocked.holder_pid.map(|pid| WaitReason::Fence { pid }));
                    attempts.back_off();
                    // Passes that only a paused writer made necessary are no sign of divergence.
                    self.remaining_attempts = self.node.config.publish.max_passes;
                    continue;
                }
            };
            self.record_hold_time(attempt_time.elapsed());
            match outcome? {
                HoldOutcome::Committed(commit_lsn) => return Ok(commit_lsn),
                HoldOutcome::RemainderTooLarge => {
                    self.remaining_attempts = self.remaining_attempts.saturating_sub(1)
                }
                HoldOutcome::WriteIncomplete => {
                    let timeout = self.node.config.publish.host_timeout;
                    self.request_redo(
                        *redo_deadline.get_or_insert_with(|| Instant::now() + timeout),
                    )?;
                }
            }
        }
    }

    /// Logs late writes outside the fence for as long as that leaves fewer of them.
    fn reduce_remainder(&mut self) -> Result<Remainder> {
        // Half of the log at most, so that the reservation does not wait for an empty log.
        let max_page_count = (self.node.config.publish.max_fenced_pages as usize)
            .min(self.node.log.get_capacity(LogClass::Bulk) / 2);
        let mut previous_count = usize::MAX;
        while self.mode == PublishMode::Streamed && self.remaining_attempts > 0 {
            let unsent = self.sender.list_unsent();
            let unsent_count = unsent.count();
            if unsent_count <= max_page_count {
                return Ok(Remainder::AtMost {
                    page_count: max_page_count,
                });
            }
            if unsent_count >= MIN_SIGNIFICANT_PASS_PAGES && unsent_count > previous_count / 4 * 3 {
                break;
            }
            self.build.set_phase(BuildPhase::Uploading);
            self.sender.log_paced(unsent)?;
            hit("manager.finish.pass_logged");
            previous_count = unsent_count;
            self.remaining_attempts -= 1;
        }
        Ok(Remainder::Unbounded)
    }

    /// `reservation` comes with the number of pages that it has room for.
    fn commit_under_fence(
        &mut self,
        fence: ExclusiveFenceGuard<'_>,
        reservation: Option<(usize, Reservation<'a>)>,
    ) -> Result<HoldOutcome> {
        self.build.set_wait_reason(None);
        hit("manager.finish.fence_acquired");
        let unsent = self.sender.list_unsent();
        let mut reservation = match reservation {
            Some((page_count, _)) if unsent.count() > page_count => {
                return Ok(HoldOutcome::RemainderTooLarge);
            }
            Some((_, mut reservation)) => self
                .sender
                .log_reserved(unsent, &mut reservation)
                .map(|()| reservation)?,
            None => self
                .sender
                .log_paced(unsent)
                .and_then(|()| self.sender.reserve_log(1))?,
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
