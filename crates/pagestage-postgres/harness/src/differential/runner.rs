//! Runs each step on the subject, which has the extension, and on the reference, which does not.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use pagestage_cluster::Node;
use pagestage_fault::{Action, Rule};
use pagestage_proto::DatabaseId;
use postgres::error::SqlState;

use super::backup::Backup;
use super::checks::{self, check_databases, compare_descriptions, describe_server};
use super::environment::{DataTemplates, Store};
use super::instance::{Instance, Outcome, SERVER_NAMES, STORE_TABLESPACE, StatementError};
use super::script::{FEEDBACK_SETTING, Recovery, STANDBY_COUNT, SessionName, StandbyEvent, Step};
use super::snapshot::{self, Snapshot};
use super::standby::Standby;
use crate::{Builder, retry_until_ok, run_command};

const SUBJECT_SETTINGS: &str = "
    shared_preload_libraries = pagestage
    pagestage.cache_entries = 32
    pagestage.max_relations = 4096
    pagestage.segment_size = 256kB
    pagestage.min_builder_table_size = 0
    pagestage.min_staged_table_size = 0
    pagestage.staging_min_free_space = 0
    pagestage.staging_quota = 1GB";

/// A schedule with this step has a builder.
pub const BUILDER_SETTING: &str = "pagestage.build_location = auto";

/// The service checks this often whether a base copy is due.
const BASE_COPY_CHECK_INTERVAL: Duration = Duration::from_secs(1);

const OLD_DISK_REFUSALS: [&str; 2] = ["from different points in time", "is an outdated copy"];

/// How often each kind of step and each error code occurred.
pub type Counters = BTreeMap<String, u64>;

pub fn add_counters(totals: &mut Counters, counters: Counters) {
    for (name, count) in counters {
        *totals.entry(name).or_default() += count;
    }
}

struct Servers {
    subject: Instance,
    reference: Instance,
    standbys: [Option<Standby>; STANDBY_COUNT],
}

pub struct Runner<'a> {
    templates: &'a DataTemplates,
    store: &'a Store,
    store_database: DatabaseId,
    /// `None` until a step needs them.
    servers: Option<Servers>,
    backup: Backup<'a>,
    builder: Option<Builder>,
    has_orphaned_files: bool,
    has_promoted: bool,
    snapshots: Vec<Snapshot>,
    /// The index of the standby with `snapshots`, until its promotion.
    snapshot_standby: Option<usize>,
    /// The steps so far, including one that failed.
    pub steps: Vec<Step>,
    pub counters: Counters,
}

impl<'a> Runner<'a> {
    pub fn new(templates: &'a DataTemplates, store: &'a mut Store) -> Result<Self> {
        let store_database = store.allocate_database()?;
        Ok(Self {
            templates,
            store_database,
            backup: Backup::new(store, store_database),
            store,
            servers: None,
            builder: None,
            has_orphaned_files: false,
            has_promoted: false,
            snapshots: Vec::new(),
            snapshot_standby: None,
            steps: Vec::new(),
            counters: Counters::new(),
        })
    }

    /// Returns whether a crash may have left local files, which can differ between the servers.
    /// [`Step::Verify`] removes them unless a transaction is prepared.
    pub fn has_orphaned_files(&self) -> bool {
        self.has_orphaned_files
    }

    pub fn has_snapshots(&self) -> bool {
        !self.snapshots.is_empty()
    }

    /// Returns the end of the subject's log.
    pub fn read_log_tail(&self) -> String {
        let read_tail = |servers: &Servers| servers.subject.server.read_log_tail();
        self.servers.as_ref().map(read_tail).unwrap_or_default()
    }

    /// Returns the rows of a query that is not a part of the schedule.
    pub fn query_reference(&mut self, session: &SessionName, query: &str) -> Result<Vec<String>> {
        let reference = &mut self.get_servers()?.reference;
        let mut rows = reference.get_session(session)?.query_text(query)?;
        // The last element is the row count.
        rows.pop();
        Ok(rows)
    }

    /// Fails if the servers disagree or a check fails. Returns `false` for a statement's error.
    pub fn run_step(&mut self, step: Step) -> Result<bool> {
        self.steps.push(step.clone());
        match &step {
            Step::EnableChecksums | Step::UseUnpatchedReference => {}
            Step::Configure(setting) => {
                if setting == BUILDER_SETTING && self.builder.is_none() {
                    self.builder = Some(self.start_builder()?);
                }
                if let Some(servers) = &self.servers {
                    servers.append_setting(setting)?;
                }
            }
            Step::Statement(session, sql) => {
                let outcome = self.compare_statement(session, sql)?;
                self.increment_counter(match &outcome {
                    Ok(_) => "statements that succeeded".into(),
                    Err(error) => format!("statements with error {}", error.code.code()),
                });
                return Ok(outcome.is_ok());
            }
            Step::Disconnect => self.close_sessions()?,
            Step::Verify => self.verify_servers()?,
            Step::DamageCache(seed) => (self.get_servers()?.list_extended_instances())
                .try_for_each(|instance| instance.damage_page_cache(*seed))?,
            Step::KillStoreNode(index) => {
                self.increment_counter(step.to_string());
                self.store.cluster.kill_node(Node::Store(*index))?;
                self.store.cluster.up()?;
            }
            Step::Standby(index, event) => {
                self.increment_counter(step.to_string());
                (self.run_standby_event(*index, *event)).with_context(|| {
                    let standby = self
                        .servers
                        .as_ref()
                        .and_then(|servers| servers.standbys.get(*index)?.as_ref());
                    let log = standby.map(|standby| standby.instance.server.read_log_tail());
                    format!("on standby {index}, {}\n", log.unwrap_or_default())
                })?;
            }
            Step::OpenSnapshots(index) => self.open_snapshots(*index)?,
            Step::VerifySnapshots => self.verify_snapshots()?,
            Step::StartBackup => {
                self.get_servers()?;
                self.backup.start_agent()?;
            }
            Step::KillBackup => {
                self.increment_counter(step.to_string());
                self.backup.kill_agent()?;
            }
            Step::RecordTime => {
                self.get_servers()?;
                let servers = self.servers.as_mut().expect("the servers exist");
                self.backup.record_time(&mut servers.reference)?;
            }
            Step::RestoreTime(index) => {
                self.increment_counter("restores of a recorded time".into());
                self.backup.verify_restore(*index)?;
            }
            Step::CopyDisk => self.get_servers()?.subject.copy_disk()?,
            Step::RenewBaseCopy => {
                self.increment_counter(step.to_string());
                let servers = self.get_servers()?;
                // It removes the files of dropped relations, which database commands inspect.
                (servers.reference.server.connect()?).run_statement("CHECKPOINT")?;
                begin_base_copy(&servers.subject)?;
            }
            Step::Recover(recovery) => {
                self.increment_counter(step.to_string());
                self.recover_servers(*recovery)?;
                self.verify_servers()?;
            }
        }
        Ok(true)
    }

    fn start_builder(&self) -> Result<Builder> {
        let database = self.store_database.to_string();
        let directory = self
            .store
            .directory
            .get_path()
            .join(format!("builder-{database}"));
        let cluster_directory = self.store.cluster.get_directory();
        let mut builder = Builder::new(directory, cluster_directory, &["--database", &database])?;
        builder.spawn().map(|()| builder)
    }

    /// Ends a schedule. A job that fails only costs a retry, so the counters show how many have.
    pub fn check_builder(&mut self) -> Result<()> {
        let Some(builder) = &self.builder else {
            return Ok(());
        };
        builder.wait_for_cleanup()?;
        for line in builder.read_log().lines() {
            ensure!(
                !line.contains("PANIC:") && !line.contains("panicked"),
                "{line}"
            );
            if line.contains("the index is uploaded") {
                self.increment_counter("indexes that a builder has uploaded".into());
            } else if let Some((_, cause)) = line.split_once("the job has failed") {
                let cause = cause.split_once("cause=").map_or("", |(_, cause)| cause);
                self.increment_counter(format!("failed jobs of a builder: {cause:.60}"));
            }
        }
        Ok(())
    }

    fn increment_counter(&mut self, name: String) {
        *self.counters.entry(name).or_default() += 1;
    }

    fn get_servers(&mut self) -> Result<&mut Servers> {
        if self.servers.is_none() {
            let servers = self.create_servers()?;
            let servers = self.servers.insert(servers);
            servers.subject.server.enable_faults()?;
            servers.subject.server.spawn_postmaster()?;
            servers.reference.server.spawn_postmaster()?;
            servers.wait_until_ready()?;
            let mut session = servers.subject.server.connect()?;
            session.run_statement("CREATE EXTENSION pagestage")?;
        }
        Ok(self.servers.as_mut().expect("the servers exist"))
    }

    fn create_servers(&self) -> Result<Servers> {
        let has_checksums = self.steps.contains(&Step::EnableChecksums);
        let create_instance = |name: &str, settings: &str| -> Result<Instance> {
            let instance = Instance::create(
                self.store.directory.get_path().join(name),
                &self.templates.get_data_directory(has_checksums),
            )?;
            instance.server.append_settings(settings)?;
            Ok(instance)
        };
        let subject_settings = format!(
            "{SUBJECT_SETTINGS}\npagestage.cluster = '{}'\npagestage.database = {}",
            self.store.cluster.get_directory().display(),
            self.store_database.0
        );
        let mut servers = Servers {
            subject: create_instance(SERVER_NAMES[0], &subject_settings)?,
            // SIGKILL loses no write.
            reference: create_instance("reference", "fsync = off")?,
            standbys: Default::default(),
        };
        if self.steps.contains(&Step::UseUnpatchedReference) {
            servers.reference.server.use_unpatched_program();
        }
        (self.list_settings().iter()).try_for_each(|setting| servers.append_setting(setting))?;
        Ok(servers)
    }

    fn list_settings(&self) -> Vec<String> {
        let get_setting = |step: &Step| match step {
            Step::Configure(setting) => Some(setting.clone()),
            _ => None,
        };
        self.steps.iter().filter_map(get_setting).collect()
    }

    fn has_feedback(&self) -> bool {
        (self.list_settings().iter()).any(|setting| setting == FEEDBACK_SETTING)
    }

    fn compare_statement(&mut self, session: &SessionName, sql: &str) -> Result<Outcome> {
        let Servers {
            subject, reference, ..
        } = self.get_servers()?;
        let actual = subject.run_statement(session, sql)?;
        if actual.as_ref().is_err_and(is_documented_refusal) {
            return Ok(actual);
        }
        let expected = (reference.run_statement(session, sql)).context("on the reference")?;
        // Messages contain OIDs and paths, which differ.
        let [actual_summary, expected_summary] = [&actual, &expected].map(|outcome| {
            outcome
                .as_ref()
                .map_err(|error| (&error.code, &error.object_names))
        });
        ensure!(
            actual_summary == expected_summary,
            "the statement returns {actual:?}, but {expected:?} on the reference"
        );
        if let Err(error) = &actual {
            let is_internal = error.code.code().starts_with("XX");
            ensure!(!is_internal, "both servers return {error:?}");
        }
        Ok(actual)
    }

    fn close_sessions(&mut self) -> Result<()> {
        let servers = self.get_servers()?;
        servers.subject.close_sessions()?;
        servers.reference.close_sessions()
    }

    /// Creates the standby `index` unless it exists.
    fn restore_standby(&mut self, index: usize) -> Result<()> {
        ensure!(index < STANDBY_COUNT, "there is no standby {index}");
        let (store, store_database) = (self.store, self.store_database);
        let settings = self.list_settings().join("\n");
        let servers = self.get_servers()?;
        if servers.standbys[index].is_some() {
            return Ok(());
        }
        let directories: [PathBuf; _] =
            SERVER_NAMES.map(|name| store.directory.get_path().join(name));
        let unused = directories.iter().find(|directory| !directory.exists());
        let instance = Instance::new(unused.expect("each server has a directory").clone())?;
        let mut command =
            (instance.server).create_restore_command(store.cluster.get_directory(), store_database);
        instance.map_tablespaces(&mut command);
        run_command(command.arg("--standby"))?;
        instance.server.append_settings(&settings)?;
        instance.server.enable_faults()?;
        servers.standbys[index] = Some(Standby::start(instance)?);
        Ok(())
    }

    fn run_standby_event(&mut self, index: usize, event: StandbyEvent) -> Result<()> {
        if event == StandbyEvent::Restore {
            self.get_servers()?
                .standbys
                .get_mut(index)
                .map(Option::take);
        }
        self.restore_standby(index)?;
        let Servers {
            subject,
            reference,
            standbys,
        } = self.get_servers()?;
        let standby = standbys[index].as_mut().expect("it was restored");
        standby.run_event(event, subject, reference)?;
        let counters = std::mem::take(&mut standby.counters);
        add_counters(&mut self.counters, counters);
        if event == StandbyEvent::ExpireLease {
            self.store.release_leases()?;
        }
        Ok(())
    }

    fn open_snapshots(&mut self, index: usize) -> Result<()> {
        self.snapshots.clear();
        self.run_standby_event(index, StandbyEvent::Verify)?;
        let has_feedback = self.has_feedback();
        let servers = self.get_servers()?;
        let standby = servers.standbys[index].as_ref();
        let server = &standby.expect("it was restored").instance.server;
        let databases = checks::list_databases(&mut server.connect()?)?;
        let snapshots = (databases.iter())
            .map(|database| Snapshot::open(server.connect_to(database)?))
            .collect::<Result<_>>()?;
        if has_feedback {
            server.wait_for_feedback(&servers.subject.server)?;
        }
        self.snapshots = snapshots;
        self.snapshot_standby = Some(index);
        Ok(())
    }

    fn verify_snapshots(&mut self) -> Result<()> {
        let index = self.snapshot_standby;
        let servers = self.get_servers()?;
        let mut is_open = match index.and_then(|index| servers.standbys[index].as_ref()) {
            Some(standby) => snapshot::wait_for_replay_or_conflict(
                &standby.instance.server,
                &mut servers.subject.server.connect()?,
            )?,
            None => true,
        };
        ensure!(
            is_open || !self.has_feedback(),
            "replay waits for a snapshot despite {FEEDBACK_SETTING}"
        );
        for snapshot in &mut self.snapshots {
            is_open = is_open && snapshot.verify_rows()?;
        }
        let outcome = if is_open { "passed" } else { "met a conflict" };
        let event = index.map_or("a promotion", |_| "replay");
        self.increment_counter(format!("checks of snapshots that {outcome} after {event}"));
        if !is_open {
            self.snapshots.clear();
        }
        Ok(())
    }

    fn promote_standby(&mut self, index: usize, is_subject_killed: bool) -> Result<()> {
        self.restore_standby(index)?;
        self.snapshot_standby.take_if(|standby| *standby == index);
        self.has_promoted = true;
        let servers = self.get_servers()?;
        servers.reference.kill_server()?;
        servers.reference.server.spawn_postmaster()?;
        if is_subject_killed {
            servers.subject.kill_server()?;
        } else {
            servers.subject.server.pause()?;
        }
        let standby = servers.standbys[index].take().expect("it was restored");
        let mut previous = std::mem::replace(&mut servers.subject, standby.promote()?);
        if !is_subject_killed {
            previous.server.resume()?;
            previous.server.wait_for_refusal()?;
        }
        servers.wait_until_ready()
    }

    fn recover_servers(&mut self, recovery: Recovery) -> Result<()> {
        self.has_orphaned_files |= recovery != Recovery::Restart;
        if let Recovery::Failover(index) | Recovery::Takeover(index) = recovery {
            return self.promote_standby(index, recovery == Recovery::Failover(index));
        }
        let servers = self.get_servers()?;
        for instance in [&mut servers.subject, &mut servers.reference] {
            match recovery {
                Recovery::Restart => instance.stop_server()?,
                _ => instance.kill_server()?,
            }
        }
        servers.reference.server.spawn_postmaster()?;
        match recovery {
            Recovery::Restart | Recovery::Crash | Recovery::Failover(_) | Recovery::Takeover(_) => {
            }
            Recovery::DoubleCrash => crash_after_redo(&mut servers.subject)?,
            Recovery::Restore => self.restore_subject(false)?,
            Recovery::MovedRestore => self.restore_subject(true)?,
            Recovery::RestoreAndCrash | Recovery::DoubleRestore => {
                self.restore_subject(false)?;
                crash_after_redo(&mut self.get_servers()?.subject)?;
                if recovery == Recovery::DoubleRestore {
                    self.restore_subject(false)?;
                }
            }
            Recovery::OldDisk => {
                if self.start_old_disk()? {
                    self.increment_counter("old disks that caught up".into());
                    return self.get_servers()?.wait_until_ready();
                }
                self.restore_subject(false)?;
            }
        }
        let servers = self.get_servers()?;
        servers.subject.server.spawn_postmaster()?;
        servers.wait_until_ready()
    }

    fn restore_subject(&mut self, moves_tablespaces: bool) -> Result<()> {
        let (store, store_database) = (self.store, self.store_database);
        // The store receives a changed configuration file only after a delay.
        let settings = self.list_settings().join("\n");
        // The base copy can still be that of an earlier primary.
        let has_promoted = self.has_promoted;
        let subject = &mut self.get_servers()?.subject;
        subject.clear_files(moves_tablespaces)?;
        let mut command =
            (subject.server).create_restore_command(store.cluster.get_directory(), store_database);
        if moves_tablespaces || has_promoted {
            subject.map_tablespaces(&mut command);
        }
        run_command(&mut command)?;
        subject.server.append_settings(&settings)
    }

    /// Returns `false` if there is no copy of the disk, or if the subject refuses it (W5).
    fn start_old_disk(&mut self) -> Result<bool> {
        let settings = self.list_settings().join("\n");
        let subject = &mut self.get_servers()?.subject;
        if !subject.has_disk_copy() {
            return Ok(false);
        }
        subject.revert_disk()?;
        subject.server.append_settings(&settings)?;
        if subject.server.start().is_err() {
            let log = subject.read_last_log();
            if OLD_DISK_REFUSALS.iter().any(|text| log.contains(text)) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn verify_servers(&mut self) -> Result<()> {
        self.close_sessions()?;
        let (store, store_database) = (self.store, self.store_database);
        let has_orphaned_files = self.has_orphaned_files;
        let mut cache_counters = Counters::new();
        let Servers {
            subject, reference, ..
        } = self.get_servers()?;
        let (expected, reference_relations) =
            describe_server(reference).context("on the reference")?;
        let (actual, relations) = describe_server(subject)?;
        compare_descriptions(&actual, &expected)?;
        if let Err(error) = check_databases(subject, &relations) {
            check_databases(reference, &reference_relations).context("on the reference too")?;
            return Err(error);
        }
        for name in ["hits", "evictions", "errors"] {
            let session = subject.get_session(&SessionName::new(0, "postgres"))?;
            let count = session.get_statistic(&format!("page_cache_{name}"))?;
            cache_counters.insert(
                format!("checks after page cache {name}"),
                count.min(1) as u64,
            );
        }
        let [relations, reference_relations] = [relations, reference_relations]
            .map(|databases| databases.into_values().flatten().collect::<Vec<_>>());

        let session = subject.get_session(&SessionName::new(0, "postgres"))?;
        if checks::check_store(session, &store.cluster, store_database, &relations).is_err() {
            // Drops and extensions reach the store asynchronously, but before a checkpoint ends.
            session.run_statement("CHECKPOINT")?;
            checks::check_store(session, &store.cluster, store_database, &relations)?;
        }
        let has_prepared = session.count_rows("pg_prepared_xacts")? > 0;
        (subject.server.read_log().lines()).try_for_each(checks::check_log_line)?;
        if has_orphaned_files && !has_prepared {
            checks::remove_orphaned_files(subject, &relations, Some(STORE_TABLESPACE))?;
            checks::remove_orphaned_files(reference, &reference_relations, None)?;
            self.has_orphaned_files = false;
        }
        add_counters(&mut self.counters, cache_counters);
        self.close_sessions()
    }
}

impl Servers {
    /// Returns the servers with the extension.
    fn list_extended_instances(&self) -> impl Iterator<Item = &Instance> {
        let standbys = self.standbys.iter().flatten();
        standbys
            .map(|standby| &standby.instance)
            .chain([&self.subject])
    }

    fn append_setting(&self, setting: &str) -> Result<()> {
        (self.list_extended_instances())
            .try_for_each(|instance| instance.server.append_settings(setting))?;
        // With this, PostgreSQL can lose the pages of a new database.
        let setting = setting.replace("wal_level = minimal", "wal_level = replica");
        self.reference.server.append_settings(&setting)
    }

    fn wait_until_ready(&mut self) -> Result<()> {
        (self.reference.server.wait_until_ready()).context("on the reference")?;
        self.subject.server.wait_until_ready()
    }
}

/// The extension refuses file-level copies from or to its tablespace.
fn is_documented_refusal(error: &StatementError) -> bool {
    error.code == SqlState::FEATURE_NOT_SUPPORTED
        && (error.message).ends_with("from or to a tablespace of a storage manager extension")
}

/// Writes WAL and takes checkpoints until a base copy is due, and returns when it has begun.
fn begin_base_copy(subject: &Instance) -> Result<()> {
    let pause = (subject.server.enable_faults()?)
        .arm_point("postgres.base_copy.started", Rule::once(Action::Pause))?;
    let mut session = subject.server.connect()?;
    retry_until_ok(|| {
        session.run_script(
            "SELECT pg_logical_emit_message(false, '', ''), pg_switch_wal()
             FROM generate_series(1, 32); CHECKPOINT",
        )?;
        Ok(pause.wait_for_hit(BASE_COPY_CHECK_INTERVAL).map(drop)?)
    })
}

fn crash_after_redo(subject: &mut Instance) -> Result<()> {
    let pause = (subject.server.enable_faults()?).arm_point(
        "postgres.checkpoint.buffers_written",
        Rule::once(Action::Pause),
    )?;
    subject.server.spawn_postmaster()?;
    retry_until_ok(|| {
        let has_ended = pause.count_hits() > 0 || subject.server.has_exited();
        has_ended.then_some(()).context("redo does not end")
    })?;
    ensure!(pause.count_hits() > 0, "the server does not start");
    subject.kill_server()
}
