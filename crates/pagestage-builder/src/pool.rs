//! A builder's membership in the pools of its databases, and its slots.

use std::collections::btree_map::{BTreeMap, Entry};
use std::fs::{self, File, TryLockError};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread::{self, Scope};
use std::time::Duration;

use pagestage_client::{ClientError, StoreClient, generate_builder_key};
use pagestage_pgdata::{PathContext, create_private_directory};
use pagestage_proto::{BuilderKey, BuilderPoll, DatabaseId, JobId, StoreError};
use parking_lot::Mutex;

use crate::config::JOBS_DIRECTORY;
use crate::disk_probe::DiskProbe;
use crate::job::Job;
use crate::{BuilderConfig, Error, Result};

/// Also the age that the pool's count of free slots can have.
const IDLE_POLL_TIMEOUT: Duration = Duration::from_millis(500);
/// The leader notices the end of a build only at a request.
const BUSY_POLL_TIMEOUT: Duration = Duration::from_millis(100);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(500);

struct Builder<'a> {
    config: &'a BuilderConfig,
    key: BuilderKey,
    should_stop: &'a (dyn Fn() -> bool + Sync),
    has_failed: AtomicBool,
    disk: DiskProbe,
    /// The jobs that have a slot.
    running_jobs: Mutex<Vec<(DatabaseId, JobId)>>,
}

/// Runs jobs until `should_stop` returns true, or the store refuses the certificate. It outlasts
/// any outage of the store. It returns after it has stopped all servers and deleted their files.
pub fn run_builder(config: &BuilderConfig, should_stop: impl Fn() -> bool + Sync) -> Result<()> {
    config.validate()?;
    if rustix::process::geteuid().is_root() {
        return Err(Error::RunsAsRoot);
    }
    let jobs_directory = config.directory.join(JOBS_DIRECTORY);
    let _lock = prepare_directory(&jobs_directory)?;
    let mut client = StoreClient::new(&config.store)?;
    client.set_timeout(Some(REQUEST_TIMEOUT));
    let builder = &Builder {
        config,
        key: generate_builder_key()?,
        should_stop: &should_stop,
        has_failed: AtomicBool::new(false),
        disk: DiskProbe::start(&jobs_directory, config.disk_timeout)?,
        running_jobs: Mutex::default(),
    };
    tracing::info!(config.name, config.slot_count, "the builder waits for jobs");
    thread::scope(|scope| {
        let spawn_poller = |&database: &DatabaseId| {
            let client = client.clone();
            let serve =
                move || builder.record_result(builder.serve_database(scope, client, database));
            let spawned = (thread::Builder::new().name("poll".into())).spawn_scoped(scope, serve);
            builder.record_result(spawned.map_err(Error::Thread))
        };
        let pollers = Vec::from_iter(config.databases.iter().map(spawn_poller));
        (pollers.into_iter()).try_for_each(|poller| poller?.join().expect("a poller has panicked"))
    })
}

/// Locks `directory`, and deletes the jobs that a killed builder has left.
fn prepare_directory(directory: &Path) -> Result<File> {
    create_private_directory(directory)?;
    let lock_file = File::open(directory).with_path("open", directory)?;
    match lock_file.try_lock() {
        Ok(()) => {}
        Err(TryLockError::WouldBlock) => return Err(Error::DirectoryLocked(directory.into())),
        Err(TryLockError::Error(error)) => Err(error).with_path("lock", directory)?,
    }
    for entry in fs::read_dir(directory).with_path("list", directory)? {
        let path = entry.with_path("list", directory)?.path();
        fs::remove_dir_all(&path).with_path("remove", &path)?;
    }
    Ok(lock_file)
}

impl Builder<'_> {
    /// An error ends the threads of all databases.
    fn record_result<T>(&self, result: Result<T>) -> Result<T> {
        result.inspect_err(|_| self.has_failed.store(true, SeqCst))
    }

    fn is_stopping(&self) -> bool {
        self.has_failed.load(SeqCst) || (self.should_stop)()
    }

    fn serve_database<'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
        mut client: StoreClient,
        database: DatabaseId,
    ) -> Result<()> {
        // Each value tells its job that the primary no longer waits for it.
        let mut jobs = BTreeMap::<JobId, Arc<AtomicBool>>::new();
        let mut has_logged_error = false;
        while !self.is_stopping() {
            if jobs.is_empty() && self.disk.has_timed_out() {
                // The builder leaves the pool by its silence.
                thread::sleep(RETRY_DELAY);
                continue;
            }
            let poll = self.create_poll(database, jobs.keys().copied().collect());
            let timeout = match jobs.is_empty() {
                true => IDLE_POLL_TIMEOUT,
                false => BUSY_POLL_TIMEOUT,
            };
            let assigned_jobs = match client.poll_jobs(database, poll, timeout) {
                Ok(assigned_jobs) => assigned_jobs,
                Err(error @ ClientError::Store(StoreError::PermissionDenied { .. })) => {
                    return Err(error.into());
                }
                Err(error) => {
                    if !std::mem::replace(&mut has_logged_error, true) {
                        tracing::warn!(%database, %error, "waiting for the page store");
                    }
                    thread::sleep(RETRY_DELAY);
                    continue;
                }
            };
            has_logged_error = false;
            // First, so that a session's next index gets the slot of its previous one.
            for (id, is_cancelled) in jobs.extract_if(.., |id, _| !assigned_jobs.contains(id)) {
                is_cancelled.store(true, SeqCst);
                (self.running_jobs.lock()).retain(|job| *job != (database, id));
            }
            for id in assigned_jobs {
                if let Entry::Vacant(entry) = jobs.entry(id) {
                    entry.insert(self.start_job(scope, client.clone(), database, id)?);
                }
            }
        }
        let last_poll = BuilderPoll {
            slot_count: 0,
            ..self.create_poll(database, Vec::new())
        };
        client.set_timeout(Some(RETRY_DELAY));
        // After an error, the builder leaves the pool by its silence.
        let _ = client.poll_jobs(database, last_poll, Duration::ZERO);
        Ok(())
    }

    fn create_poll(&self, database: DatabaseId, known_jobs: Vec<JobId>) -> BuilderPoll {
        let running_jobs = self.running_jobs.lock();
        let foreign_jobs = running_jobs.iter().filter(|(other, _)| *other != database);
        BuilderPoll {
            key: self.key,
            name: self.config.name.clone(),
            slot_count: self.config.slot_count,
            foreign_job_count: foreign_jobs.count() as u32,
            known_jobs,
        }
    }

    fn start_job<'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
        client: StoreClient,
        database: DatabaseId,
        id: JobId,
    ) -> Result<Arc<AtomicBool>> {
        let mut running_jobs = self.running_jobs.lock();
        let has_slot = running_jobs.len() < self.config.slot_count as usize;
        running_jobs.extend(has_slot.then_some((database, id)));
        drop(running_jobs);
        let is_cancelled = Arc::new(AtomicBool::new(false));
        let job = Job::new(
            self.config,
            self.key,
            client,
            (database, id),
            Arc::clone(&is_cancelled),
        );
        let run_job = move || job.run(has_slot, &self.disk, &|| self.is_stopping());
        let spawned = (thread::Builder::new().name("job".into())).spawn_scoped(scope, run_job);
        spawned.map(|_| is_cancelled).map_err(Error::Thread)
    }
}
