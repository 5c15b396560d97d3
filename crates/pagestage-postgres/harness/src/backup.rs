//! A backup repository, and the commands that use it.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use anyhow::{Context, Result, ensure};
use pagestage_proto::DatabaseId;
use serde_json::Value;

use crate::{Server, Session, create_command, retry_until_ok, run_command};

#[derive(Clone)]
pub struct Repository {
    pub url: String,
    /// The `AWS_*` variables of every command.
    pub environment: Vec<(&'static str, String)>,
}

impl Repository {
    pub fn from_directory(directory: &Path) -> Self {
        Self {
            url: format!("file://{}", directory.display()),
            environment: Vec::new(),
        }
    }

    /// The caller's variables could direct a command to a real object store or a proxy, so it gets none.
    fn configure_command(&self, mut command: Command) -> Command {
        command.env_clear().envs(self.environment.clone());
        command.args(["--repository", &self.url, "--json"]);
        command
    }

    /// Returns `pagestage backup` with the whitespace-separated `arguments`.
    pub fn create_command(&self, arguments: &str) -> Command {
        let mut command = create_command("pagestage");
        command.arg("backup").args(arguments.split_whitespace());
        self.configure_command(command)
    }

    pub fn run_json(&self, arguments: &str) -> Result<Value> {
        Ok(serde_json::from_str(&run_command(
            &mut self.create_command(arguments),
        )?)?)
    }

    pub fn create_agent_command(
        &self,
        cluster: &Path,
        database: DatabaseId,
        arguments: &str,
    ) -> Command {
        let mut command = self.create_command(&format!("run --database {database} {arguments}"));
        command.arg("--cluster").arg(cluster);
        command
    }

    /// Returns the command that creates `server` in the empty `database`, from the backup of `source`.
    pub fn create_restore_command(
        &self,
        source: DatabaseId,
        server: &Server,
        cluster: &Path,
        database: DatabaseId,
    ) -> Command {
        let mut command = self.configure_command(server.create_restore_command(cluster, database));
        command.args(["--source-database", &source.to_string()]);
        command
    }

    /// Returns the start and end times of each window, in the form of [`get_server_time`].
    pub fn list_windows(&self) -> Result<Vec<[String; 2]>> {
        let report = self.run_json("list")?;
        let windows = report["windows"]
            .as_array()
            .context("the report has no windows")?;
        let get_times = |window: &Value| {
            ["start_time", "end_time"]
                .map(|key| window[key].as_str().unwrap_or_default().to_owned())
        };
        Ok(windows.iter().map(get_times).collect())
    }

    /// Waits until a window ends at `time` or later.
    pub fn wait_for_time(&self, time: &str) -> Result<()> {
        retry_until_ok(|| {
            let windows = self.list_windows()?;
            ensure!(
                windows.iter().any(|[_, end]| end.as_str() >= time),
                "{time} is after the windows {windows:?}"
            );
            Ok(())
        })
    }
}

/// Returns the current time in RFC 3339, which sorts as text.
pub fn get_server_time(session: &mut Session) -> Result<String> {
    session.query_value(
        r#"SELECT to_char(clock_timestamp() AT TIME ZONE 'UTC', 'YYYY-MM-DD"T"HH24:MI:SS.US"Z"')"#,
    )
}

/// A running `pagestage backup run`. Dropping it sends SIGKILL.
pub struct BackupAgent {
    process: Child,
    log_path: PathBuf,
}

impl BackupAgent {
    pub fn spawn(mut command: Command, log_path: PathBuf) -> Result<Self> {
        let log = File::options().create(true).append(true).open(&log_path)?;
        // SAFETY: `prctl` is async-signal-safe.
        unsafe {
            std::os::unix::process::CommandExt::pre_exec(&mut command, || {
                Ok(nix::sys::prctl::set_pdeathsig(nix::sys::signal::SIGKILL)?)
            })
        };
        let process = command.stdout(log.try_clone()?).stderr(log).spawn()?;
        Ok(Self { process, log_path })
    }

    pub fn read_log(&self) -> String {
        fs::read_to_string(&self.log_path).unwrap_or_default()
    }

    pub fn check_running(&mut self) -> Result<()> {
        ensure!(
            self.process.try_wait()?.is_none(),
            "the backup agent has exited:\n{}",
            self.read_log()
        );
        Ok(())
    }
}

impl Drop for BackupAgent {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}
