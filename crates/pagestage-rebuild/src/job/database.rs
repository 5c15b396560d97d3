//! The state of one database in a run.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytesize::ByteSize;
use tokio::sync::watch;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::Instant;
use tokio_postgres::error::SqlState;

use super::{DatabaseContext, Event, compute_retry_delay};
use crate::attempt::{Attempt, Outcome, finish_database};
use crate::catalog::{Index, Instance, Obstacle, Selection};
use crate::error::Error;
use crate::monitor::{BuilderAccess, Observation, Plan, monitor_database};
use crate::progress::{Stage, Workload, get_occupancy};
use crate::records::{Backlog, RecordId};
use crate::report::{IndexOutcome, IndexReport, ServerReport};
use crate::schedule::{Candidate, DatabaseLoad, Location, Pool, Start};

const TABLE_LOCK_RETRY_DELAY: Duration = Duration::from_millis(500);
/// A build that was sent to the builders is cancelled once the pool has been empty for this long.
const EMPTY_POOL_TIMEOUT: Duration = Duration::from_secs(10);

static NO_CANDIDATES: BTreeSet<Candidate> = BTreeSet::new();

#[derive(Clone, Copy, PartialEq, Eq)]
enum Status {
    Planning,
    Reachable,
    Unreachable,
    /// The run has given up on it, and an error says why.
    Abandoned,
    /// No build starts any more.
    Stopping,
    Finishing,
    Finished,
}

struct Entry {
    index: Index,
    report: IndexReport,
    failure_count: u32,
    /// It was not counted as done or skipped when the run began.
    is_own_work: bool,
}

struct RunningBuild {
    candidate: Candidate,
    location: Location,
    start_time: Instant,
    pid: Option<i32>,
    stage: Stage,
    waits_for_build: bool,
    fraction: f64,
    is_cancelled: watch::Sender<bool>,
    task: AbortHandle,
}

pub(super) struct Database {
    context: Arc<DatabaseContext>,
    status: Status,
    monitor: AbortHandle,
    instance: Option<Instance>,
    /// Until the run has closed it.
    run_record: Option<RecordId>,
    must_close_run: bool,
    builders: Option<BuilderAccess>,
    pool: Pool,
    /// When the pool last had a builder.
    pool_time: Instant,
    /// By the index's OID at the start of the run, as is `running`.
    entries: BTreeMap<u32, Entry>,
    queue: BTreeSet<Candidate>,
    running: BTreeMap<u32, RunningBuild>,
    /// The earliest time of each table's next attempt.
    delays: BTreeMap<u32, Instant>,
    /// The tables of which the last attempt found that another run has the lock.
    locked_tables: BTreeSet<u32>,
    /// The tables that may have an invalid index of this run.
    dirty_tables: BTreeSet<u32>,
    report: ServerReport,
}

impl Database {
    pub(super) fn start(context: Arc<DatabaseContext>, tasks: &mut JoinSet<()>) -> Self {
        Self {
            status: Status::Planning,
            monitor: tasks.spawn(monitor_database(context.clone())),
            instance: None,
            run_record: None,
            must_close_run: false,
            builders: None,
            pool: Pool::new(),
            pool_time: Instant::now(),
            entries: BTreeMap::new(),
            queue: BTreeSet::new(),
            running: BTreeMap::new(),
            delays: BTreeMap::new(),
            locked_tables: BTreeSet::new(),
            dirty_tables: BTreeSet::new(),
            report: ServerReport {
                server: context.address.to_string(),
                ..ServerReport::default()
            },
            context,
        }
    }

    fn print_message(&self, text: std::fmt::Arguments) {
        (self.context.options.print_message)(&format!("{}: {text}", self.report.server));
    }

    pub(super) fn has_work(&self) -> bool {
        let is_planned = self.instance.is_some();
        self.status != Status::Abandoned
            && !(is_planned && self.queue.is_empty() && self.running.is_empty())
    }

    pub(super) fn has_failure(&self) -> bool {
        !self.report.errors.is_empty()
            || (self.entries.values()).any(|entry| entry.report.outcome == IndexOutcome::Failed)
    }

    pub(super) fn is_on_server_of(&self, other: &Self) -> bool {
        let get_server =
            |instance: Instance| (instance.database.system_identifier, instance.start_time);
        self.instance.is_some() && self.instance.map(get_server) == other.instance.map(get_server)
    }

    pub(super) fn count_indexes(&self) -> usize {
        self.entries.len()
    }

    pub(super) fn count_running(&self) -> usize {
        self.running.len()
    }

    pub(super) fn count_ended(&self) -> usize {
        self.entries.len() - self.queue.len() - self.running.len()
    }

    pub(super) fn add_workload(&self, workload: &mut Workload) {
        for (oid, entry) in self.entries.iter().filter(|(_, entry)| entry.is_own_work) {
            let fraction = match entry.report.outcome {
                IndexOutcome::Unfinished if self.status == Status::Abandoned => continue,
                IndexOutcome::Unfinished => {
                    self.running.get(oid).map_or(0.0, |build| build.fraction)
                }
                _ => 1.0,
            };
            workload.done_bytes += entry.index.bytes as f64 * fraction;
            workload.remaining_bytes += entry.index.bytes as f64 * (1.0 - fraction);
        }
    }

    pub(super) fn describe_load(&self, server: usize) -> DatabaseLoad<'_> {
        let now = Instant::now();
        let delayed_tables =
            (self.delays.iter()).filter_map(|(table, time)| (*time > now).then_some(*table));
        let builds = self.running.values();
        DatabaseLoad {
            server,
            queue: match self.status {
                Status::Reachable => &self.queue,
                _ => &NO_CANDIDATES,
            },
            running: (builds.clone())
                .map(|build| get_occupancy(build.location, build.stage, build.waits_for_build))
                .collect(),
            blocked_tables: (builds.map(|build| build.candidate.table))
                .chain(delayed_tables)
                .collect(),
            pool: &self.pool,
        }
    }

    pub(super) fn start_attempt(&mut self, start: Start, tasks: &mut JoinSet<()>) {
        let Start {
            candidate,
            location,
            ..
        } = start;
        let (sender, is_cancelled) = watch::channel(false);
        let attempt = Attempt {
            context: self.context.clone(),
            instance: self
                .instance
                .expect("only a planned database has candidates"),
            index: self.entries[&candidate.index].index.clone(),
            location: (self.builders.as_ref())
                .and_then(|builders| builders.select_setting(location)),
            is_cancelled,
        };
        let build = RunningBuild {
            candidate,
            location,
            start_time: Instant::now(),
            pid: None,
            stage: Stage::Preparing,
            waits_for_build: false,
            fraction: 0.0,
            is_cancelled: sender,
            task: tasks.spawn(attempt.run_attempt()),
        };
        self.queue.remove(&candidate);
        self.delays.remove(&candidate.table);
        self.running.insert(candidate.index, build);
    }

    /// Returns whether an index has reached its outcome.
    pub(super) fn handle_event(&mut self, event: Event) -> bool {
        let is_stopping = matches!(
            self.status,
            Status::Stopping | Status::Finishing | Status::Finished
        );
        match event {
            Event::Planned(plan) => self.accept_plan(plan),
            Event::Observed(_) | Event::Unreachable(_) | Event::Abandoned(_) if is_stopping => {}
            Event::Observed(observation) => self.accept_observation(observation),
            Event::Unreachable(error) => {
                if std::mem::replace(&mut self.status, Status::Unreachable) != Status::Unreachable {
                    self.print_message(format_args!("{error}; connecting again"));
                }
            }
            Event::Abandoned(error) => {
                self.print_message(format_args!("{error}; giving up"));
                self.report.errors.push(error.to_string());
                self.status = Status::Abandoned;
                self.abort_attempts();
            }
            Event::Started { index, pid } => self.record_start(index, pid),
            Event::Ended { index, outcome } => return self.record_end(index, outcome),
            Event::Removed(name) => {
                self.print_message(format_args!("dropped the invalid index {name}"));
                self.report.removed_indexes.push(name);
            }
            Event::CleanedUp(table) => drop(self.dirty_tables.remove(&table)),
            Event::RunClosed => self.run_record = None,
            Event::Finished(result) => {
                self.status = Status::Finished;
                if let Err(error) = result {
                    self.print_message(format_args!("cannot clean up: {error}"));
                }
            }
        }
        false
    }

    fn accept_plan(&mut self, plan: Plan) {
        (self.instance, self.run_record) = (Some(plan.instance), Some(plan.record));
        self.builders = plan.builders;
        for problem in plan.problems {
            self.print_message(format_args!("{problem}"));
            self.report.errors.push(problem);
        }
        for index in plan.indexes {
            let outcome = match (index.obstacle, &self.context.options.selection) {
                (None, _) if plan.pending_indexes.contains(&index.oid) => IndexOutcome::Unfinished,
                (None, _) => IndexOutcome::AlreadyRebuilt,
                (Some(_), Selection::Indexes(_))
                | (Some(Obstacle::NotOwner), Selection::Tables(_)) => IndexOutcome::Failed,
                (Some(_), _) => IndexOutcome::Skipped,
            };
            let is_own_work = outcome == IndexOutcome::Unfinished;
            self.queue.extend(is_own_work.then_some(Candidate {
                missed_deadline_count: Reverse(plan.backlog.get(&index.oid).copied().unwrap_or(0)),
                bytes: Reverse(index.bytes),
                index: index.oid,
                table: index.table,
                can_use_builder: (self.builders.as_ref()).is_some_and(|builders| {
                    index.suits_builder && index.table_bytes >= builders.min_table_bytes
                }),
            }));
            let report = IndexReport {
                index: index.name.clone(),
                table: index.table_name.clone(),
                bytes: index.bytes,
                outcome,
                reason: index.obstacle.map(|obstacle| obstacle.to_string()),
                attempt_count: 0,
                location: None,
                elapsed_seconds: 0.0,
            };
            let entry = Entry {
                index,
                report,
                failure_count: 0,
                is_own_work,
            };
            self.entries.insert(entry.index.oid, entry);
        }
        let bytes = ByteSize(self.queue.iter().map(|candidate| candidate.bytes.0).sum());
        let (pending_count, total_count) = (self.queue.len(), self.entries.len());
        self.print_message(format_args!(
            "{pending_count} of {total_count} indexes to rebuild, {bytes}"
        ));
    }

    fn accept_observation(&mut self, observation: Observation) {
        self.status = Status::Reachable;
        if self.instance.replace(observation.instance) != Some(observation.instance) {
            // A former primary that is paused or cut off does not close its connections.
            self.abort_attempts();
        }
        self.pool = observation.pool;
        if !self.pool.is_empty() {
            self.pool_time = Instant::now();
        }
        for build in self.running.values_mut() {
            if let Some(progress) = build.pid.and_then(|pid| observation.builds.get(&pid)) {
                build.stage = build.stage.max(progress.get_stage());
                build.fraction = build.fraction.max(progress.estimate_fraction());
                build.waits_for_build = (observation.builds.get(&progress.locker_pid))
                    .is_some_and(|locker| locker.get_stage() < Stage::Finishing);
            }
            if build.location == Location::Builder
                && build.stage <= Stage::Building
                && self.pool_time.elapsed() >= EMPTY_POOL_TIMEOUT
            {
                build.is_cancelled.send_replace(true);
            }
        }
    }

    fn abort_attempts(&mut self) {
        for index in Vec::from_iter(self.running.keys().copied()) {
            self.running[&index].task.abort();
            self.record_end(index, Outcome::Failed(Error::ServerLost));
        }
    }

    fn record_start(&mut self, index: u32, pid: i32) {
        let (Some(build), Some(entry)) =
            (self.running.get_mut(&index), self.entries.get_mut(&index))
        else {
            return;
        };
        build.pid = Some(pid);
        entry.report.attempt_count += 1;
        entry.report.location =
            (self.builders.as_ref()).and_then(|builders| builders.select_setting(build.location));
        self.dirty_tables.insert(entry.index.table);
        self.locked_tables.remove(&entry.index.table);
        let suffix = match build.location {
            Location::Local => "",
            Location::Builder => " on a builder",
        };
        let Index { name, bytes, .. } = &self.entries[&index].index;
        self.print_message(format_args!(
            "rebuilding {name} ({}){suffix}",
            ByteSize(*bytes)
        ));
    }

    fn record_end(&mut self, index: u32, outcome: Outcome) -> bool {
        let (Some(mut build), Some(entry)) =
            (self.running.remove(&index), self.entries.get_mut(&index))
        else {
            return false;
        };
        let (table, report) = (entry.index.table, &mut entry.report);
        if build.pid.is_some() {
            report.elapsed_seconds = build.start_time.elapsed().as_secs_f64();
        }
        let mut delay = Duration::ZERO;
        let message = match outcome {
            Outcome::Replaced => {
                self.dirty_tables.remove(&table);
                report.reason = None;
                report.outcome = match report.attempt_count {
                    0 => IndexOutcome::AlreadyRebuilt,
                    _ => IndexOutcome::Rebuilt,
                };
                Some(format!(
                    "is {} after {:.1} s",
                    report.outcome,
                    build.start_time.elapsed().as_secs_f64()
                ))
            }
            Outcome::Dropped => {
                report.outcome = IndexOutcome::Skipped;
                report.reason = Some("the index was dropped".to_owned());
                Some("was dropped".to_owned())
            }
            Outcome::TableLocked => {
                delay = TABLE_LOCK_RETRY_DELAY;
                (self.locked_tables.insert(table))
                    .then(|| "waits for another run on its table".to_owned())
            }
            Outcome::Failed(Error::Cancelled) => Some("is cancelled".to_owned()),
            Outcome::Failed(error) => {
                report.reason = Some(error.to_string());
                // The monitor limits the time without a connection.
                let is_lost = matches!(error, Error::Connect { .. }) && error.is_transient();
                // The server reports this if each builder differs from it, or three jobs have failed.
                let needs_job_slot = build.location == Location::Builder
                    && matches!(&error, Error::Postgres(error) if error.code() == Some(&SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE));
                build.candidate.can_use_builder &= !needs_job_slot;
                entry.failure_count += u32::from(!is_lost && !needs_job_slot);
                delay = compute_retry_delay(entry.failure_count);
                if !error.is_transient() || entry.failure_count > self.context.options.retry_count {
                    report.outcome = IndexOutcome::Failed;
                    Some(format!("has failed: {error}"))
                } else {
                    Some(format!("needs another attempt: {error}"))
                }
            }
        };
        let has_outcome = report.outcome != IndexOutcome::Unfinished;
        if !has_outcome {
            self.queue.insert(build.candidate);
            self.delays.insert(table, Instant::now() + delay);
        }
        if let Some(message) = message {
            self.print_message(format_args!(
                "{} {message}",
                self.entries[&index].index.name
            ));
        }
        has_outcome
    }

    /// Starts no further build, and cancels the running ones.
    pub(super) fn stop_work(&mut self) {
        self.monitor.abort();
        self.status = match self.status {
            Status::Abandoned => Status::Finished,
            _ => Status::Stopping,
        };
        for build in self.running.values() {
            build.is_cancelled.send_replace(true);
        }
    }

    /// Starts the last session once no build runs, and returns whether that has ended. Only a run that
    /// `is_complete` on all servers deletes its record (N3).
    pub(super) fn poll_finish(
        &mut self,
        is_complete: bool,
        is_at_deadline: bool,
        tasks: &mut JoinSet<()>,
    ) -> bool {
        match (self.status, self.instance) {
            (Status::Stopping, None) => self.status = Status::Finished,
            (Status::Stopping, Some(instance)) if self.running.is_empty() => {
                (self.status, self.must_close_run) = (Status::Finishing, is_complete);
                let (context, tables) = (self.context.clone(), self.dirty_tables.clone());
                let record = self.run_record.filter(|_| is_complete);
                let backlog = (is_complete || is_at_deadline).then(|| self.compute_backlog());
                tasks.spawn(async move {
                    let result =
                        finish_database(&context, instance.database, tables, record, backlog).await;
                    context.send_event(Event::Finished(result));
                });
            }
            _ => {}
        }
        self.status == Status::Finished
    }

    /// An index that has had an attempt goes to the end, because it may not fit before any deadline.
    fn compute_backlog(&self) -> Backlog {
        (self.queue.iter())
            .filter(|candidate| self.entries[&candidate.index].report.attempt_count == 0)
            .map(|candidate| {
                (
                    candidate.index,
                    candidate.missed_deadline_count.0.saturating_add(1),
                )
            })
            .collect()
    }

    pub(super) fn into_report(self) -> ServerReport {
        let mut report = self.report;
        report.cleanup_pending = !self.dirty_tables.is_empty();
        if self.must_close_run && self.run_record.is_some() {
            let message = "the end of the run is not recorded, so the next one may continue it";
            report.errors.push(message.to_owned());
        }
        report.indexes = (self.entries.into_values().map(|entry| entry.report))
            .filter(|index| !report.removed_indexes.contains(&index.index))
            .collect();
        report.indexes.sort_by_key(|index| Reverse(index.bytes));
        report
    }
}
