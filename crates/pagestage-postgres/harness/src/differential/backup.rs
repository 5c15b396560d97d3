//! A continuous backup of the subject, and restores of the times that a schedule has recorded (K2, P8).

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use pagestage_proto::DatabaseId;

use super::checks::{self, Description};
use super::environment::Store;
use super::instance::Instance;
use super::script::SessionName;
use crate::backup::{BackupAgent, Repository, get_server_time};
use crate::run_command;

/// A schedule has many segments and several snapshots.
const AGENT_ARGUMENTS: &str = "--interval 700ms --snapshot-interval 8s --lease-timeout 10m";

/// Separates the databases of restores from those of schedules.
const RESTORE_DATABASE_STEP: u32 = 1000;

pub struct Backup<'a> {
    store: &'a Store,
    database: DatabaseId,
    directory: PathBuf,
    repository: Repository,
    agent: Option<BackupAgent>,
    /// Each recorded time with the contents of the reference at that time.
    times: Vec<(String, Description)>,
    restore_count: u32,
}

/// Describes what a crash keeps: no unlogged relation, but the prepared transactions.
fn describe_durable_contents(instance: &mut Instance) -> Result<Description> {
    let (mut lines, _) = checks::describe_replica(instance)?;
    let session = instance.get_session(&SessionName::new(3, "postgres"))?;
    lines.extend(
        session.query_column::<String>(
            "SELECT 'prepared ' || gid FROM pg_prepared_xacts ORDER BY 1",
        )?,
    );
    Ok(lines)
}

impl<'a> Backup<'a> {
    pub fn new(store: &'a Store, database: DatabaseId) -> Self {
        let directory = store
            .directory
            .get_path()
            .join(format!("backup-{database}"));
        Self {
            store,
            database,
            repository: Repository::from_directory(&directory.join("repository")),
            directory,
            agent: None,
            times: Vec::new(),
            restore_count: 0,
        }
    }

    /// Starts the agent unless it runs. The first call waits for the first window.
    pub fn start_agent(&mut self) -> Result<()> {
        if let Some(agent) = &mut self.agent {
            return agent.check_running();
        }
        fs::create_dir_all(&self.directory)?;
        let cluster = self.store.cluster.get_directory();
        let command = self
            .repository
            .create_agent_command(cluster, self.database, AGENT_ARGUMENTS);
        self.agent = Some(BackupAgent::spawn(command, self.directory.join("log"))?);
        self.wait_for_time("")
    }

    fn wait_for_time(&self, time: &str) -> Result<()> {
        (self.repository.wait_for_time(time)).with_context(|| {
            self.agent
                .as_ref()
                .map(BackupAgent::read_log)
                .unwrap_or_default()
        })
    }

    pub fn kill_agent(&mut self) -> Result<()> {
        self.agent
            .take()
            .map_or(Ok(()), |mut agent| agent.check_running())
    }

    pub fn record_time(&mut self, reference: &mut Instance) -> Result<()> {
        let description = describe_durable_contents(reference).context("on the reference")?;
        let time = get_server_time(reference.get_session(&SessionName::new(3, "postgres"))?)?;
        self.times.push((time, description));
        Ok(())
    }

    /// Restores the recorded time with `index`, and runs all checks of its contents.
    pub fn verify_restore(&mut self, index: usize) -> Result<()> {
        self.start_agent()?;
        let (time, mut expected) = self
            .times
            .get(index)
            .context("no such time is recorded")?
            .clone();
        self.wait_for_time(&time)?;
        self.restore_count += 1;
        let database = DatabaseId(self.database.0 + self.restore_count * RESTORE_DATABASE_STEP);
        let mut instance = Instance::new(self.store.directory.get_path().join("restored"))?;
        let cluster = self.store.cluster.get_directory();
        let mut command = self.repository.create_restore_command(
            self.database,
            &instance.server,
            cluster,
            database,
        );
        instance.map_tablespaces(&mut command);
        run_command(command.args(["--target-time", &time]))?;
        instance.server.start()?;
        let mut check_contents = || {
            let actual = describe_durable_contents(&mut instance)?;
            // The reference could not read what an open transaction had locked.
            for (line, expected_line) in actual.iter().zip(&mut expected) {
                if (expected_line.strip_suffix("locked")).is_some_and(|name| line.starts_with(name))
                {
                    expected_line.clone_from(line);
                }
            }
            checks::compare_descriptions(&actual, &expected)?;
            let (_, catalogs) = checks::describe_server(&mut instance)?;
            checks::check_databases(&mut instance, &catalogs)?;
            (instance.server.read_log().lines()).try_for_each(checks::check_log_line)
        };
        check_contents()
            .with_context(|| format!("at {time}, {}\n", instance.server.read_log_tail()))?;
        let windows = self.repository.list_windows()?;
        ensure!(windows.len() == 1, "the backup has a gap: {windows:?}");
        self.repository.run_json("verify").map(drop)
    }
}

impl Drop for Backup<'_> {
    fn drop(&mut self) {
        self.agent = None;
        let _ = fs::remove_dir_all(&self.directory);
    }
}
