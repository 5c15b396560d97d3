//! A database's builders and their jobs, as its leader sees them (B5, B6).
//!
//! None of it is replicated. The log decides whether a build is running, and the writer decides who
//! builds it. Both sides repeat their state, so a new leader starts with an empty pool.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use pagestage_proto::{
    BuildId, BuildOutcome, BuilderKey, BuilderPoll, BuilderStatus, Generation, JobDelivery, JobId,
    JobMessage, JobRequest, JobResponse, JobUpdate, MAX_BUILDER_NAME_BYTES, MAX_BUILDER_SLOTS,
    MAX_JOB_MESSAGE_BYTES, MAX_JOB_STATUS_BYTES, StoreError,
};
use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::database_replica::DatabaseReplica;
use crate::error::build_unavailable_error;

/// A builder leaves the pool after this long without a poll.
const BUILDER_TIMEOUT: Duration = Duration::from_secs(5);
/// How long after its first request a new leader expects writers to repeat their assignments.
const RECOVERY_DURATION: Duration = Duration::from_secs(10);
const MAX_BUILDER_COUNT: usize = 4096;

#[derive(Default)]
pub(crate) struct BuilderPool {
    state: Mutex<PoolState>,
    changed: Condvar,
}

/// Valid for one leader term.
#[derive(Default)]
struct PoolState {
    term: u64,
    start_time: Option<Instant>,
    builders: BTreeMap<BuilderKey, (BuilderPoll, Instant)>,
    jobs: BTreeMap<Generation, Job>,
}

struct Job {
    assignment: u32,
    key: BuilderKey,
    /// By [`Side`].
    outboxes: [Outbox; 2],
}

#[derive(Clone, Copy)]
enum Side {
    Writer = 0,
    Builder = 1,
}

#[derive(Default)]
struct Outbox {
    message: Option<JobMessage>,
    status: Bytes,
}

impl Outbox {
    fn get_sequence(&self) -> u32 {
        self.message.as_ref().map_or(0, |message| message.sequence)
    }
}

impl PoolState {
    fn find_job(&mut self, id: JobId, key: BuilderKey) -> Option<&mut Job> {
        (self.jobs.get_mut(&id.build))
            .filter(|job| (job.assignment, job.key) == (id.assignment, key))
    }

    fn list_builders(&self) -> Vec<BuilderStatus> {
        let describe_builder = |(poll, _): &(BuilderPoll, Instant)| {
            let job_count = self.jobs.values().filter(|job| job.key == poll.key).count();
            BuilderStatus {
                key: poll.key,
                name: poll.name.clone(),
                slot_count: poll.slot_count,
                free_slot_count: (poll.slot_count.saturating_sub(poll.foreign_job_count))
                    .saturating_sub(job_count as u32),
            }
        };
        // A builder that stops reports no slots.
        (self.builders.values().map(describe_builder))
            .filter(|builder| builder.slot_count > 0)
            .collect()
    }
}

fn check_limit(name: &str, value: usize, limit: usize) -> Result<(), StoreError> {
    if value > limit {
        let detail = format!("{name} is {value}, and the limit is {limit}");
        return Err(StoreError::InvalidRequest { detail });
    }
    Ok(())
}

fn check_update(update: &JobUpdate) -> Result<(), StoreError> {
    let payload_size = (update.message.as_ref()).map_or(0, |message| message.payload.len());
    check_limit("the size of a message", payload_size, MAX_JOB_MESSAGE_BYTES)?;
    let status_size = update.status.len();
    check_limit("the size of a status", status_size, MAX_JOB_STATUS_BYTES)
}

impl DatabaseReplica {
    /// Both refusals end a job, and a deposed leader may lack the build or its assignment. A quorum
    /// therefore confirms the leader first (B6).
    pub(crate) fn handle_job_request(
        &self,
        request: JobRequest,
        deadline: Instant,
    ) -> Result<JobResponse, StoreError> {
        match self.answer_job_request(request.clone(), deadline) {
            Err(StoreError::BuildNotFound(_) | StoreError::PermissionDenied { .. }) => {
                self.group.wait_for_read_barrier(deadline)?;
                self.answer_job_request(request, deadline)
            }
            result => result,
        }
    }

    fn answer_job_request(
        &self,
        request: JobRequest,
        deadline: Instant,
    ) -> Result<JobResponse, StoreError> {
        let timeout = Duration::from_millis(request.get_timeout_ms().into());
        let wait_deadline = deadline.min(Instant::now() + timeout);
        let mut state = self.lock_pool(deadline)?;
        match request {
            JobRequest::ListBuilders => Ok(JobResponse::Builders(state.list_builders())),
            JobRequest::Poll { poll, .. } => self.poll_jobs(state, poll, wait_deadline),
            JobRequest::UpdateAsWriter {
                job: id,
                key,
                update,
            } => {
                let JobId { build, assignment } = id;
                check_update(&update)?;
                self.check_running(build)?;
                if (state.jobs.get(&build)).is_none_or(|job| job.assignment < assignment) {
                    let job = Job {
                        assignment,
                        key,
                        outboxes: Default::default(),
                    };
                    state.jobs.insert(build, job);
                    self.builder_pool.changed.notify_all();
                }
                Ok(self.update_job(state, (id, key), Side::Writer, update, wait_deadline))
            }
            JobRequest::UpdateAsBuilder { job, key, update } => {
                check_update(&update)?;
                Ok(self.update_job(state, (job, key), Side::Builder, update, wait_deadline))
            }
            JobRequest::CheckAssignment { build, key } => {
                self.check_running(build)?;
                let is_recovering =
                    (state.start_time).is_some_and(|time| time.elapsed() < RECOVERY_DURATION);
                match state.jobs.get(&build) {
                    Some(job) if job.key == key => Ok(JobResponse::Assigned),
                    None if is_recovering => Err(build_unavailable_error(
                        "the leader has not yet received the build's assignment",
                    )),
                    _ => Err(StoreError::PermissionDenied {
                        detail: format!("build {} names no such builder", self.get_build(build)),
                    }),
                }
            }
        }
    }

    fn get_build(&self, generation: Generation) -> BuildId {
        BuildId {
            database: self.id,
            generation,
        }
    }

    fn check_running(&self, generation: Generation) -> Result<(), StoreError> {
        let build = self.get_build(generation);
        match self.database.get_build_status(build)?.outcome {
            BuildOutcome::Running if !generation.is_rewrite() => Ok(()),
            _ => Err(StoreError::BuildEnded(build)),
        }
    }

    /// Returns the pool of the current term, without silent builders and ended builds.
    fn lock_pool(&self, deadline: Instant) -> Result<MutexGuard<'_, PoolState>, StoreError> {
        let term = self.group.check_leadership()?;
        if self.builder_pool.state.lock().term < term {
            // A new leader may not have applied a begin record yet, and would cancel its job.
            self.group.wait_for_read_barrier(deadline)?;
        }
        let mut state = self.builder_pool.state.lock();
        if state.term < term {
            *state = PoolState {
                term,
                start_time: Some(Instant::now()),
                ..PoolState::default()
            };
        }
        (state.builders).retain(|_, (_, poll_time)| poll_time.elapsed() < BUILDER_TIMEOUT);
        let job_count = state.jobs.len();
        (state.jobs).retain(|build, _| self.check_running(*build).is_ok());
        if state.jobs.len() < job_count {
            self.builder_pool.changed.notify_all();
        }
        Ok(state)
    }

    fn poll_jobs(
        &self,
        mut state: MutexGuard<'_, PoolState>,
        poll: BuilderPoll,
        deadline: Instant,
    ) -> Result<JobResponse, StoreError> {
        let (key, known_jobs) = (poll.key, poll.known_jobs.clone());
        let max_slot_count = MAX_BUILDER_SLOTS as usize;
        let other_count = state.builders.len() - usize::from(state.builders.contains_key(&key));
        check_limit("the name's size", poll.name.len(), MAX_BUILDER_NAME_BYTES)?;
        check_limit("slot_count", poll.slot_count as usize, max_slot_count)?;
        check_limit("the number of jobs", known_jobs.len(), 2 * max_slot_count)?;
        check_limit("the number of builders", other_count + 1, MAX_BUILDER_COUNT)?;
        state.builders.insert(key, (poll, Instant::now()));
        loop {
            let assigned = (state.jobs.iter())
                .filter(|(_, job)| job.key == key)
                .map(|(&build, &Job { assignment, .. })| JobId { build, assignment });
            // The writer has yet to repeat these assignments to a new leader.
            let unconfirmed = known_jobs.iter().copied().filter(|id| {
                !state.jobs.contains_key(&id.build) && self.check_running(id.build).is_ok()
            });
            let mut jobs = Vec::from_iter(assigned.chain(unconfirmed));
            jobs.sort_unstable();
            if jobs != known_jobs || Instant::now() >= deadline {
                return Ok(JobResponse::Jobs(jobs));
            }
            self.builder_pool.changed.wait_until(&mut state, deadline);
        }
    }

    fn update_job(
        &self,
        mut state: MutexGuard<'_, PoolState>,
        (id, key): (JobId, BuilderKey),
        side: Side,
        update: JobUpdate,
        deadline: Instant,
    ) -> JobResponse {
        let (own_index, other_index) = (side as usize, 1 - side as usize);
        if let Some(job) = state.find_job(id, key) {
            let outbox = &mut job.outboxes[own_index];
            outbox.status = update.status;
            if let Some(message) = update.message
                && message.sequence > outbox.get_sequence()
            {
                outbox.message = Some(message);
                self.builder_pool.changed.notify_all();
            }
        }
        loop {
            let delivery = state.find_job(id, key).map(|job| JobDelivery {
                stored_sequence: job.outboxes[own_index].get_sequence(),
                message: (job.outboxes[other_index].message.clone())
                    .filter(|message| message.sequence > update.received_sequence),
                status: job.outboxes[other_index].status.clone(),
            });
            let delivery = delivery.unwrap_or_default();
            if delivery.message.is_some() || Instant::now() >= deadline {
                return JobResponse::Delivery(delivery);
            }
            self.builder_pool.changed.wait_until(&mut state, deadline);
        }
    }
}
