//! One `pagestage postgres builder` process, with fault points for itself and for its servers.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Child;

use anyhow::{Context, Result, ensure};
use nix::libc;
use nix::sys::signal::Signal;
use pagestage_fault::{Action, ArmedFault, FaultController, Rule};

use crate::{DATABASE, Session, Testbed, create_command, retry_until_ok, send_signal};

/// Dropping it kills the builder, and so does the end of the thread that has started it.
pub struct Builder {
    name: String,
    directory: PathBuf,
    cluster_directory: PathBuf,
    arguments: Vec<String>,
    process: Option<Child>,
}

impl Testbed {
    /// Starts a builder of the server's database, and waits until the server sees it.
    pub fn start_builder(&self, name: &str, arguments: &[&str]) -> Result<Builder> {
        let database = DATABASE.to_string();
        let mut builder = Builder::new(
            self.directory.get_path().join(name),
            self.cluster.get_directory(),
            &[&["--database", &database], arguments].concat(),
        )?;
        builder.spawn()?;
        builder.wait_until_listed(&mut self.connect()?)?;
        Ok(builder)
    }
}

impl Builder {
    /// Returns a stopped builder, whose name is that of `directory`.
    pub fn new(directory: PathBuf, cluster_directory: &Path, arguments: &[&str]) -> Result<Self> {
        let name = directory.file_name().context("the directory has no name")?;
        let builder = Self {
            name: name.to_string_lossy().into_owned(),
            directory,
            cluster_directory: cluster_directory.into(),
            arguments: arguments.iter().copied().map(String::from).collect(),
            process: None,
        };
        builder.get_faults()?;
        Ok(builder)
    }

    pub fn get_name(&self) -> &str {
        &self.name
    }

    pub fn spawn(&mut self) -> Result<()> {
        self.spawn_with_environment(&[])
    }

    pub fn spawn_with_environment(&mut self, variables: &[(&str, &Path)]) -> Result<()> {
        let log_path = self.directory.join("log");
        let log = File::options().create(true).append(true).open(log_path)?;
        let mut command = create_command("pagestage");
        command.args(["postgres", "builder", "--name", &self.name]);
        command.envs(variables.iter().copied());
        command.arg("--cluster").arg(&self.cluster_directory);
        command.arg("--directory").arg(&self.directory);
        command.env(
            pagestage_fault::DIRECTORY_VARIABLE,
            self.get_faults()?.directory(),
        );
        // SAFETY: `prctl` is async-signal-safe.
        unsafe {
            command.pre_exec(|| {
                libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL);
                Ok(())
            })
        };
        let command = command.args(&self.arguments).process_group(0);
        self.process = Some(command.stdout(log.try_clone()?).stderr(log).spawn()?);
        Ok(())
    }

    /// Waits until the server of `session` lists a free slot of this builder.
    pub fn wait_until_listed(&self, session: &mut Session) -> Result<()> {
        let source = format!(
            "pagestage_builders WHERE name = '{}' AND is_free",
            self.name
        );
        let result = retry_until_ok(|| {
            ensure!(
                session.count_rows(&source)? > 0,
                "expected a row in {source}"
            );
            Ok(())
        });
        result.with_context(|| self.read_log_tail())
    }

    pub fn get_faults(&self) -> Result<FaultController> {
        Ok(FaultController::new(self.directory.join("faults"))?)
    }

    /// Makes the next process of the builder that reaches the fault point `name` run `action`.
    pub fn arm_point(&self, name: &str, action: Action) -> Result<ArmedFault> {
        Ok(self.get_faults()?.arm_point(name, Rule::once(action))?)
    }

    pub fn get_pid(&self) -> Result<u32> {
        Ok(self
            .process
            .as_ref()
            .context("the builder is stopped")?
            .id())
    }

    /// Returns the processes of the builder's servers.
    pub fn list_server_processes(&self) -> Result<Vec<u32>> {
        let is_in_job = |process: &procfs::process::Process| {
            (process.cwd()).is_ok_and(|path| path.starts_with(self.get_jobs_directory()))
        };
        let processes = procfs::process::all_processes()?.flatten();
        Ok(Vec::from_iter(
            processes
                .filter(is_in_job)
                .map(|process| process.pid as u32),
        ))
    }

    /// Sends `signal` to the builder and to its servers.
    pub fn signal_all_processes(&self, signal: Signal) -> Result<()> {
        send_signal(self.get_pid()?, signal)?;
        for pid in self.list_server_processes()? {
            // The process may have exited since the listing.
            let _ = send_signal(pid, signal);
        }
        Ok(())
    }

    /// Sends SIGKILL to the builder alone.
    pub fn kill(&mut self) -> Result<()> {
        let mut process = self.process.take().context("the builder is stopped")?;
        process.kill()?;
        Ok(process.wait().map(drop)?)
    }

    /// Sends SIGTERM, and waits for a successful exit.
    pub fn stop(&mut self) -> Result<()> {
        send_signal(self.get_pid()?, Signal::SIGTERM)?;
        let status = self.wait_for_exit()?;
        ensure!(status.success(), "{status}; {}", self.read_log_tail());
        Ok(())
    }

    pub fn has_exited(&mut self) -> bool {
        !matches!(self.process.as_mut().map(Child::try_wait), Some(Ok(None)))
    }

    pub fn wait_for_exit(&mut self) -> Result<std::process::ExitStatus> {
        let process = self.process.as_mut().context("the builder is stopped")?;
        let status = retry_until_ok(|| process.try_wait()?.context("the builder still runs"))?;
        self.process = None;
        Ok(status)
    }

    pub fn wait_for_servers_to_exit(&self) -> Result<()> {
        retry_until_ok(|| {
            let pids = self.list_server_processes()?;
            ensure!(pids.is_empty(), "processes {pids:?} remain");
            Ok(())
        })
    }

    /// Waits until no process and no file of a job is left (B7).
    pub fn wait_for_cleanup(&self) -> Result<()> {
        let result = retry_until_ok(|| {
            let entries = Vec::from_iter(fs::read_dir(self.get_jobs_directory())?);
            ensure!(entries.is_empty(), "files remain: {entries:?}");
            Ok(())
        });
        (result.and_then(|()| self.wait_for_servers_to_exit()))
            .with_context(|| self.read_log_tail())
    }

    /// Returns how many indexes this builder has built, according to `server_log`.
    pub fn count_builds(&self, server_log: &str) -> usize {
        let text = format!("builder {:?} has built", self.name);
        server_log.matches(&text).count()
    }

    pub fn read_log(&self) -> String {
        let bytes = fs::read(self.directory.join("log")).unwrap_or_default();
        String::from_utf8_lossy(&bytes).into_owned()
    }

    pub fn read_log_tail(&self) -> String {
        let log = self.read_log();
        let lines = Vec::from_iter(log.lines());
        let tail = lines[lines.len().saturating_sub(40)..].join("\n");
        format!("the log of builder {} ends with:\n{tail}", self.name)
    }

    fn get_jobs_directory(&self) -> PathBuf {
        self.directory.join("pagestage-jobs")
    }
}

impl Drop for Builder {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}", self.read_log_tail());
        }
        // A stopped server could not end with its builder.
        let _ = self.signal_all_processes(Signal::SIGCONT);
        let _ = self.kill().and_then(|()| self.wait_for_servers_to_exit());
    }
}
