//! A database's writer as its leader sees it: attach, lease, build progress and controls (R1).
//!
//! The lease is not replicated. It only protects a live writer from an accidental second one; the
//! epoch in the log does the fencing. A new leader therefore starts with a full lease.
//!
//! A heartbeat also grants a read lease, during which the writer answers from its own state (P5).
//! No attach of another writer completes before that lease has expired or was released.

use std::collections::HashMap;
use std::mem::discriminant;
use std::time::{Duration, Instant};

use pagestage_proto::{
    BuildControl, BuildId, BuildOutcome, BuildProgress, BuildStatus, Epoch, LiveWriter,
    LogPosition, READ_LEASE_WAIT, Response, StoreError, WriterEpoch, WriterId,
};
use parking_lot::{MappedMutexGuard, MutexGuard};

use crate::database::{AttachConditions, Command, Reply, WriterInfo};
use crate::database_replica::DatabaseReplica;

/// The log and the checkpoints record a forced attach by these bits of its token. They are several,
/// so that the random tokens of earlier releases count as unforced.
const FORCED_TOKEN_BITS: u64 = 0xffff << 48;

/// Soft state that is valid for one leader term and one writer epoch.
pub(crate) struct WriterLease {
    term: u64,
    epoch: Epoch,
    renewal_time: Instant,
    progress: HashMap<BuildId, BuildProgress>,
    /// The latest control of each kind for each running build.
    controls: Vec<(BuildId, BuildControl)>,
    /// The writer of `epoch` has released its read lease, which it does only when it has stopped.
    has_writer_stopped: bool,
    /// Outlasts `epoch`, but not `term`.
    read_lease: ReadLease,
    /// The end of every read lease that an earlier leader has granted.
    inherited_lease_end_time: Instant,
}

#[derive(Clone, Copy)]
struct ReadLease {
    end_time: Instant,
    /// `None` if an earlier leader may have granted it.
    holder: Option<WriterInfo>,
}

impl ReadLease {
    fn new(holder: Option<WriterInfo>) -> Self {
        Self {
            end_time: Instant::now() + READ_LEASE_WAIT,
            holder,
        }
    }
}

impl DatabaseReplica {
    fn lock_lease(&self, epoch: Epoch) -> Result<MappedMutexGuard<'_, WriterLease>, StoreError> {
        let term = self.group.check_leadership()?;
        Ok(MutexGuard::map(self.lease.lock(), |lease| {
            let previous = lease.take_if(|lease| (lease.term, lease.epoch) < (term, epoch));
            lease.get_or_insert_with(|| {
                let inherited_lease = ReadLease::new(None);
                let (read_lease, inherited_lease_end_time) =
                    match previous.filter(|previous| previous.term == term) {
                        Some(previous) => (previous.read_lease, previous.inherited_lease_end_time),
                        None => (inherited_lease, inherited_lease.end_time),
                    };
                WriterLease {
                    term,
                    epoch,
                    renewal_time: Instant::now(),
                    progress: HashMap::new(),
                    controls: Vec::new(),
                    has_writer_stopped: false,
                    read_lease,
                    inherited_lease_end_time,
                }
            })
        }))
    }

    fn is_writer_silent(&self, epoch: Epoch, duration: Duration) -> Result<bool, StoreError> {
        Ok(self.lock_lease(epoch)?.renewal_time.elapsed() >= duration)
    }

    /// Returns, on the leader, the writer whose lease is live.
    pub(crate) fn find_live_writer(&self) -> Result<Option<LiveWriter>, StoreError> {
        let Some(current) = self.database.get_writer().filter(|writer| writer.is_open) else {
            return Ok(None);
        };
        let lease = self.lock_lease(current.epoch)?;
        let silence = lease.renewal_time.elapsed();
        Ok((silence < self.lease_duration).then_some(LiveWriter {
            id: current.writer,
            silence_ms: (lease.read_lease.holder).map(|_| silence.as_millis() as u64),
        }))
    }

    fn get_open_epoch(&self) -> Option<Epoch> {
        self.database
            .get_writer()
            .filter(|writer| writer.is_open)
            .map(|writer| writer.epoch)
    }

    pub(crate) fn get_epoch(&self, deadline: Instant) -> Result<Epoch, StoreError> {
        self.group.wait_for_read_barrier(deadline)?;
        Ok((self.database.get_writer()).map_or(Epoch(0), |writer| writer.epoch))
    }

    /// Returns the lease of the last epoch, in a term in which this leader has applied every attach.
    fn lock_latest_lease(
        &self,
        deadline: Instant,
    ) -> Result<MappedMutexGuard<'_, WriterLease>, StoreError> {
        let term = self.group.check_leadership()?;
        let lease = self.lock_lease(self.get_epoch(deadline)?)?;
        if lease.term != term {
            let detail = format!("the leader's term changed from {term} to {}", lease.term);
            return Err(StoreError::Unavailable { detail });
        }
        Ok(lease)
    }

    /// Ends the read lease if the stopped node of `writer` was the last to hold it.
    pub(crate) fn release_read_lease(
        &self,
        writer: WriterEpoch,
        deadline: Instant,
    ) -> Result<(), StoreError> {
        let mut lease = self.lock_latest_lease(deadline)?;
        let current = self.database.get_writer();
        lease.has_writer_stopped |= lease.epoch == writer.epoch
            && current.is_some_and(|current| current.is_same_attach(writer));
        let holder = lease.read_lease.holder.or(current);
        if holder.is_some_and(|holder| holder.is_same_attach(writer)) {
            lease.read_lease.end_time = Instant::now();
        }
        Ok(())
    }

    /// Starts the epoch after `expected_epoch`, unless another writer's lease is live and `force`
    /// is false. Without `force`, the wait for the read lease precedes the new epoch, so that a
    /// writer that crashes during the wait does not pass for the lease's holder after an election.
    pub(crate) fn attach_writer(
        &self,
        writer: WriterId,
        token: u64,
        force: bool,
        expected_epoch: Epoch,
        deadline: Instant,
    ) -> Result<Response, StoreError> {
        {
            let mut lease = self.lock_latest_lease(deadline)?;
            // The holder can be a writer whose attach an override has lost (R14).
            if self.database.get_history().0.awaits_first_attach()
                && Instant::now() < lease.inherited_lease_end_time
            {
                return Err(StoreError::ReadLeaseLive(self.id));
            }
            if lease.epoch == Epoch(0) {
                lease.read_lease.end_time = Instant::now();
            }
        }
        let current = self.database.get_writer();
        if let Some(current) =
            current.filter(|current| current.is_open && current.writer != writer && !force)
            && !self.is_writer_silent(current.epoch, self.lease_duration)?
        {
            return Err(StoreError::WriterActive {
                database: self.id,
                epoch: current.epoch,
                writer: current.writer,
                lease_ms: (self.lease_duration.as_millis().try_into()).unwrap_or(u64::MAX),
            });
        }
        let token = token & !FORCED_TOKEN_BITS | if force { FORCED_TOKEN_BITS } else { 0 };
        let is_repeat =
            current.is_some_and(|current| (current.writer, current.token) == (writer, token));
        // A writer's earlier processes have stopped. After an election, the last writer is known to
        // be the only holder unless its attach is this one, or was forced and so preceded its wait.
        let last_holder = current
            .filter(|current| !is_repeat && current.token & FORCED_TOKEN_BITS != FORCED_TOKEN_BITS);
        let check_read_lease = |lease: &WriterLease| {
            let holder = lease.read_lease.holder.or(last_holder);
            let is_own_lease = !force && holder.is_some_and(|holder| holder.writer == writer);
            if !is_own_lease && Instant::now() < lease.read_lease.end_time {
                return Err(StoreError::ReadLeaseLive(self.id));
            }
            Ok(())
        };
        let mut is_takeover = false;
        if let Some(current) = current {
            let mut lease = self.lock_lease(current.epoch)?;
            let has_stopped = lease.has_writer_stopped || (current.writer == writer && !force);
            is_takeover = !has_stopped || current.epoch != expected_epoch;
            if is_repeat {
                // The writer sends no heartbeats while it waits.
                lease.renewal_time = Instant::now();
                check_read_lease(&lease)?;
            } else if !force && current.epoch == expected_epoch {
                check_read_lease(&lease)?;
            }
        }
        let to_writer_epoch = |epoch| WriterEpoch {
            database: self.id,
            epoch,
            token,
        };
        // A repeat changes nothing. Logging it would time out as often as a commit exceeds `deadline`.
        let applied_attach = current.filter(|_| is_repeat).and_then(|current| {
            let log_end = self.database.get_log_end(to_writer_epoch(current.epoch));
            Some((current.epoch, log_end.ok()?.lsn))
        });
        let command = Command::Attach {
            writer,
            token,
            expected_epoch,
            conditions: AttachConditions {
                // It follows the read barrier, in which a majority of the voters has answered.
                incarnation_digest: self.group.compute_incarnation_digest(),
                is_takeover,
            },
        };
        let (epoch, last_lsn) = match applied_attach {
            Some(attach) => attach,
            None => match self.group.execute_command(&command, deadline)? {
                Reply::Attached { epoch, last_lsn } => (epoch, last_lsn),
                reply => unreachable!("an attach command returned {reply:?}"),
            },
        };
        // Only now can the previous writer renew its lease no more.
        check_read_lease(&*self.lock_lease(epoch)?)?;
        let writer = to_writer_epoch(epoch);
        Ok(Response::Attached { writer, last_lsn })
    }

    /// Renews the lease, records `builds`, and returns the end of the log and the controls of the
    /// running builds.
    pub(crate) fn renew_lease(
        &self,
        writer: WriterEpoch,
        builds: Vec<BuildProgress>,
        deadline: Instant,
    ) -> Result<(LogPosition, Vec<(BuildId, BuildControl)>), StoreError> {
        // A new leader may not have applied the attach yet, and would wrongly report its end.
        let mut lease = self.lock_latest_lease(deadline)?;
        // Checked under the lock, so an attach that ends the epoch afterwards sees this renewal.
        let current = self.database.get_writer();
        let log_end = self.database.get_log_end(writer)?;
        lease.renewal_time = Instant::now();
        lease.read_lease = ReadLease::new(current);
        lease.progress = builds
            .into_iter()
            .map(|progress| (progress.build, progress))
            .collect();
        lease.controls.retain(|(build, _)| {
            self.database
                .get_build_status(*build)
                .is_ok_and(|status| status.outcome == BuildOutcome::Running)
        });
        Ok((log_end, lease.controls.clone()))
    }

    /// Queues `control` for the writer. An abort that no live writer can receive ends the epoch.
    pub(crate) fn control_build(
        &self,
        build: BuildId,
        control: BuildControl,
        deadline: Instant,
    ) -> Result<(), StoreError> {
        match (self.get_build_status(build, deadline)?.outcome, control) {
            (BuildOutcome::Running, _) => {}
            (BuildOutcome::Aborted(_), BuildControl::Abort) => return Ok(()),
            _ => return Err(StoreError::BuildEnded(build)),
        }
        let epoch = build.generation.epoch();
        if control == BuildControl::Abort && self.is_writer_silent(epoch, self.lease_duration)? {
            return self
                .group
                .execute_command(&Command::EndEpoch { epoch }, deadline)
                .map(drop);
        }
        let controls = &mut self.lock_lease(epoch)?.controls;
        controls.retain(|(other_build, other)| {
            *other_build != build || discriminant(other) != discriminant(&control)
        });
        controls.push((build, control));
        Ok(())
    }

    pub(crate) fn get_build_status(
        &self,
        build: BuildId,
        deadline: Instant,
    ) -> Result<BuildStatus, StoreError> {
        self.group.wait_for_read_barrier(deadline)?;
        Ok(self.add_progress(self.database.get_build_status(build)?))
    }

    pub(crate) fn list_builds(&self, deadline: Instant) -> Result<Vec<BuildStatus>, StoreError> {
        self.group.wait_for_read_barrier(deadline)?;
        Ok(self
            .database
            .list_builds()
            .into_iter()
            .map(|status| self.add_progress(status))
            .collect())
    }

    /// Adds the last reported progress to the status of a running build.
    fn add_progress(&self, mut status: BuildStatus) -> BuildStatus {
        if status.outcome == BuildOutcome::Running
            && let Ok(lease) = self.lock_lease(status.build.generation.epoch())
            && lease.renewal_time.elapsed() < self.lease_duration
        {
            status.progress = lease.progress.get(&status.build).cloned();
        }
        status
    }

    /// Returns, on the leader, the command that ends the epoch of a writer silent for `timeout`.
    pub(crate) fn poll_lease_expiry(&self, timeout: Duration) -> Option<Command> {
        let epoch = self.get_open_epoch()?;
        self.is_writer_silent(epoch, timeout)
            .ok()?
            .then_some(Command::EndEpoch { epoch })
    }
}
