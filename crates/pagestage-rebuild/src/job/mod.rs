//! The event loop of a run. Tasks talk to the servers, and all state is here.

mod database;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytesize::ByteSize;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use self::database::Database;
use crate::attempt::Outcome;
use crate::catalog::Selection;
use crate::connection::ServerAddress;
use crate::error::Error;
use crate::monitor::{Observation, Plan};
use crate::progress::{Workload, estimate_time_left};
use crate::report::{IndexOutcome, JobOutcome, JobReport};
use crate::schedule::plan_starts;

/// How often the loop checks its timers and the interrupt.
const TICK_INTERVAL: Duration = Duration::from_millis(100);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);

#[derive(Clone)]
pub struct JobOptions {
    pub selection: Selection,
    /// The builds that each server runs itself at the same time.
    pub job_limit: usize,
    /// The time from the start after which the run stops.
    pub deadline: Option<Duration>,
    /// Further attempts after a transient error, of an index or of the first connection to a server.
    pub retry_count: u32,
    /// How long a server that has been reached may then be unreachable.
    pub reconnect_timeout: Duration,
    /// An unfinished run that started longer ago is not continued.
    pub resume_window: Duration,
    /// How long the cancels and the cleanup at the end may take together.
    pub cleanup_timeout: Duration,
    /// Receives each line of progress.
    pub print_message: fn(&str),
}

/// What the tasks of one database share.
pub(crate) struct DatabaseContext {
    pub(crate) address: ServerAddress,
    pub(crate) options: JobOptions,
    pub(crate) deadline: Option<Instant>,
    /// The index in [`Job::databases`].
    database_index: usize,
    events: mpsc::UnboundedSender<(usize, Event)>,
}

impl DatabaseContext {
    pub(crate) fn send_event(&self, event: Event) {
        // The receiver outlives every task.
        let _ = self.events.send((self.database_index, event));
    }
}

/// What a task reports about its database. Indexes and tables are OIDs.
pub(crate) enum Event {
    Planned(Plan),
    Observed(Observation),
    /// The monitor will connect again.
    Unreachable(Error),
    /// The monitor has ended.
    Abandoned(Error),
    /// An attempt is about to send its statement.
    Started {
        index: u32,
        pid: i32,
    },
    Ended {
        index: u32,
        outcome: Outcome,
    },
    /// An invalid index of that name was dropped.
    Removed(String),
    /// The table has no invalid index of this run.
    CleanedUp(u32),
    RunClosed,
    /// The last session of the database has ended.
    Finished(Result<(), Error>),
}

/// Returns 1 s after the first failure, and twice as much after each further one.
pub(crate) fn compute_retry_delay(failure_count: u32) -> Duration {
    Duration::from_secs(2_u64.saturating_pow(failure_count.saturating_sub(1))).min(MAX_RETRY_DELAY)
}

/// Rebuilds the selected indexes of each of `servers`. It stops early once `is_interrupted`.
pub fn run_job(
    servers: Vec<ServerAddress>,
    options: JobOptions,
    is_interrupted: impl Fn() -> bool,
) -> std::io::Result<JobReport> {
    let runtime = (tokio::runtime::Builder::new_current_thread().enable_all()).build()?;
    let report = runtime.block_on(async {
        let mut job = Job::start(servers, options);
        let stop_cause = job.build_indexes(is_interrupted).await;
        job.clean_up(stop_cause).await;
        job.into_report(stop_cause)
    });
    // The resolution of a host name cannot be cancelled.
    runtime.shutdown_background();
    Ok(report)
}

struct Job {
    options: JobOptions,
    start_time: Instant,
    databases: Vec<Database>,
    events: mpsc::UnboundedReceiver<(usize, Event)>,
    tasks: JoinSet<()>,
}

impl Job {
    fn start(servers: Vec<ServerAddress>, options: JobOptions) -> Self {
        let (start_time, mut tasks) = (Instant::now(), JoinSet::new());
        let (sender, events) = mpsc::unbounded_channel();
        let databases = (servers.into_iter().enumerate()).map(|(database_index, address)| {
            let context = DatabaseContext {
                address,
                options: options.clone(),
                deadline: options.deadline.map(|duration| start_time + duration),
                database_index,
                events: sender.clone(),
            };
            Database::start(Arc::new(context), &mut tasks)
        });
        Self {
            databases: databases.collect(),
            options,
            start_time,
            events,
            tasks,
        }
    }

    /// Returns what has stopped the run, or `None` if no work is left.
    async fn build_indexes(&mut self, is_interrupted: impl Fn() -> bool) -> Option<JobOutcome> {
        let mut progress_time = Instant::now();
        while self.databases.iter().any(Database::has_work) {
            if is_interrupted() {
                (self.options.print_message)("Stopping after a signal; a second one exits at once");
                return Some(JobOutcome::Interrupted);
            }
            if (self.options.deadline).is_some_and(|limit| self.start_time.elapsed() >= limit) {
                (self.options.print_message)("Stopping at the deadline");
                return Some(JobOutcome::Deadline);
            }
            self.start_builds();
            if progress_time.elapsed() >= PROGRESS_INTERVAL {
                progress_time = Instant::now();
                self.print_progress();
            }
            if self.handle_events().await {
                self.print_progress();
            }
        }
        None
    }

    /// Waits up to one tick. Returns whether an index has reached its outcome.
    async fn handle_events(&mut self) -> bool {
        let mut has_outcome = false;
        let mut next = (timeout(TICK_INTERVAL, self.events.recv()).await).unwrap_or(None);
        while let Some((database_index, event)) = next {
            has_outcome |= self.databases[database_index].handle_event(event);
            next = self.events.try_recv().ok();
        }
        while let Some(result) = self.tasks.try_join_next() {
            if let Some(Ok(panic)) = result.err().map(|error| error.try_into_panic()) {
                std::panic::resume_unwind(panic);
            }
        }
        has_outcome
    }

    /// Returns the index of the first database on the same server as the one at `index`.
    fn find_server(&self, index: usize) -> usize {
        let is_same = |other: &Database| other.is_on_server_of(&self.databases[index]);
        self.databases.iter().position(is_same).unwrap_or(index)
    }

    fn start_builds(&mut self) {
        let loads = (self.databases.iter().enumerate())
            .map(|(index, database)| database.describe_load(self.find_server(index)));
        for start in plan_starts(loads.collect(), self.options.job_limit) {
            self.databases[start.database].start_attempt(start, &mut self.tasks);
        }
    }

    fn print_progress(&self) {
        let mut workloads = BTreeMap::<usize, Workload>::new();
        for (index, database) in self.databases.iter().enumerate() {
            database.add_workload(workloads.entry(self.find_server(index)).or_default());
        }
        let sum_counts =
            |count: fn(&Database) -> usize| self.databases.iter().map(count).sum::<usize>();
        let remaining_bytes: f64 = workloads.values().map(|load| load.remaining_bytes).sum();
        let time_left = estimate_time_left(workloads.into_values(), self.start_time.elapsed());
        (self.options.print_message)(&format!(
            "{} of {} indexes done, {} running, {} to go, time left: {}",
            sum_counts(Database::count_ended),
            sum_counts(Database::count_indexes),
            sum_counts(Database::count_running),
            ByteSize(remaining_bytes as u64),
            time_left.map_or("unknown".to_owned(), |time| {
                humantime::format_duration(Duration::from_secs(time.as_secs())).to_string()
            }),
        ));
    }

    /// Cancels the running builds and removes what they leave, within the timeout (N5). A `DROP INDEX`
    /// that is still waiting then continues on its server.
    async fn clean_up(&mut self, stop_cause: Option<JobOutcome>) {
        let is_at_deadline = stop_cause == Some(JobOutcome::Deadline);
        let is_complete = stop_cause.is_none() && !self.databases.iter().any(Database::has_failure);
        self.databases.iter_mut().for_each(Database::stop_work);
        let start_time = Instant::now();
        while start_time.elapsed() < self.options.cleanup_timeout {
            let mut is_finished = true;
            for database in &mut self.databases {
                is_finished &= database.poll_finish(is_complete, is_at_deadline, &mut self.tasks);
            }
            if is_finished {
                break;
            }
            self.handle_events().await;
        }
    }

    fn into_report(self, stop_cause: Option<JobOutcome>) -> JobReport {
        let servers = Vec::from_iter(self.databases.into_iter().map(Database::into_report));
        let has_failure = servers.iter().any(|server| {
            !server.errors.is_empty()
                || (server.indexes.iter()).any(|index| index.outcome == IndexOutcome::Failed)
        });
        JobReport {
            outcome: match stop_cause {
                Some(JobOutcome::Interrupted) => JobOutcome::Interrupted,
                _ if has_failure => JobOutcome::Failed,
                cause => cause.unwrap_or(JobOutcome::Complete),
            },
            elapsed_seconds: self.start_time.elapsed().as_secs_f64(),
            servers,
        }
    }
}
