//! One PostgreSQL server. It listens only on a Unix socket in its private directory.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use anyhow::{Context, Result, anyhow, ensure};
use nix::sys::resource::{Resource, setrlimit};
use nix::sys::signal::{self, Signal};
use nix::unistd::Pid;
use pagestage_fault::FaultController;
use pagestage_proto::DatabaseId;

use crate::{Session, create_command, retry_until_ok, run_command};

pub struct Server {
    directory: PathBuf,
    program: PathBuf,
    descriptor_limit: Option<u64>,
    postmaster: Option<Child>,
}

impl Server {
    /// Returns a stopped server in `directory`, whose data directory the caller creates.
    pub fn new(directory: PathBuf) -> Result<Self> {
        fs::create_dir_all(&directory)?;
        Ok(Self {
            directory,
            program: "postgres".into(),
            descriptor_limit: None,
            postmaster: None,
        })
    }

    /// Selects the unpatched server of the same source and options for the next start.
    pub fn use_unpatched_program(&mut self) {
        self.program = crate::get_build_directory().join("reference/bin/postgres");
    }

    /// Sets `RLIMIT_NOFILE` for the next start.
    pub fn set_descriptor_limit(&mut self, descriptor_count: u64) {
        self.descriptor_limit = Some(descriptor_count);
    }

    /// Returns a stopped server with a new data directory.
    pub fn initialize(directory: PathBuf) -> Result<Self> {
        Self::initialize_with(directory, &[])
    }

    /// Like [`Self::initialize`], with the data checksums that let a base copy notice a corrupt page.
    pub fn initialize_with_checksums(directory: PathBuf) -> Result<Self> {
        Self::initialize_with(directory, &["--data-checksums"])
    }

    /// Like [`Self::initialize`], with further `arguments` for `initdb`.
    pub fn initialize_with(directory: PathBuf, arguments: &[&str]) -> Result<Self> {
        let server = Self::new(directory)?;
        run_command(
            create_command("initdb")
                .args([
                    "--username=postgres",
                    "--no-locale",
                    "--encoding=UTF8",
                    "--no-sync",
                ])
                .args(arguments)
                .arg(server.get_data_directory()),
        )?;
        server.append_settings("listen_addresses = ''\nmax_prepared_transactions = 8")?;
        Ok(server)
    }

    /// Returns the directory of the socket, the log and the data directory.
    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    pub fn get_data_directory(&self) -> PathBuf {
        self.directory.join("data")
    }

    /// Empties the files of the page cache in the data directory, so that later reads of the
    /// tablespace reach the store.
    pub fn empty_page_cache(&self) -> Result<()> {
        for path in self.list_page_cache_files()? {
            // The server may have deleted the file since the listing.
            let _ = File::options().write(true).truncate(true).open(path);
        }
        Ok(())
    }

    pub fn list_page_cache_files(&self) -> Result<Vec<PathBuf>> {
        let entries = fs::read_dir(self.get_data_directory().join("pagestage/page-cache"));
        (entries.into_iter().flatten())
            .map(|entry| Ok(entry?.path()))
            .collect()
    }

    /// Appends lines to `postgresql.conf`, for the next start.
    pub fn append_settings(&self, settings: &str) -> Result<()> {
        let mut file = File::options()
            .append(true)
            .open(self.get_data_directory().join("postgresql.conf"))?;
        Ok(writeln!(file, "{settings}")?)
    }

    /// Enables fault points from the next start on, and returns their controller.
    pub fn enable_faults(&self) -> Result<FaultController> {
        Ok(FaultController::new(self.directory.join("faults"))?)
    }

    /// Starts the postmaster and does not wait for it.
    pub fn spawn_postmaster(&mut self) -> Result<()> {
        let log = File::options()
            .create(true)
            .append(true)
            .open(self.directory.join("log"))?;
        self.spawn_postmaster_with_log(log)
    }

    /// Like [`Self::spawn_postmaster`], with `log` as standard output and standard error.
    pub fn spawn_postmaster_with_log(&mut self, log: File) -> Result<()> {
        let mut command = create_command(&self.program);
        command
            .arg("-D")
            .arg(self.get_data_directory())
            .arg("-k")
            .arg(&self.directory);
        // A connection of dblink or postgres_fdw that names no host goes to this server.
        command.envs([
            ("PGHOST", self.directory.as_os_str()),
            ("PGUSER", "postgres".as_ref()),
        ]);
        if self.directory.join("faults").exists() {
            command.env(
                pagestage_fault::DIRECTORY_VARIABLE,
                self.directory.join("faults"),
            );
        }
        if let Some(limit) = self.descriptor_limit {
            let set_limit = move || Ok(setrlimit(Resource::RLIMIT_NOFILE, limit, limit)?);
            // SAFETY: `setrlimit` is async-signal-safe.
            unsafe { command.pre_exec(set_limit) };
        }
        self.postmaster = Some(
            command
                .stdout(log.try_clone()?)
                .stderr(log)
                .process_group(0)
                .spawn()?,
        );
        Ok(())
    }

    /// Starts the server and waits until it accepts connections. A failure includes its log.
    pub fn start(&mut self) -> Result<()> {
        self.spawn_postmaster()?;
        self.wait_until_ready()
    }

    pub fn wait_until_ready(&mut self) -> Result<()> {
        let result = retry_until_ok(|| match self.postmaster.as_mut().map(Child::try_wait) {
            Some(Ok(None)) => self.connect().map(|_| Ok(())),
            status => Ok(Err(anyhow!("the postmaster has exited: {status:?}"))),
        });
        result.flatten().with_context(|| self.read_log_tail())
    }

    /// Performs a fast shutdown, and discards the saved page cache, so that the next start reads the store.
    pub fn stop(&mut self) -> Result<()> {
        self.stop_and_keep_cache()?;
        let directory = self.get_data_directory().join("pagestage/page-cache");
        let _ = fs::remove_file(directory.join("saved-index"));
        Ok(())
    }

    /// Performs a fast shutdown.
    pub fn stop_and_keep_cache(&mut self) -> Result<()> {
        self.stop_with(Signal::SIGINT)
    }

    /// Performs an immediate shutdown.
    pub fn stop_immediately(&mut self) -> Result<()> {
        self.stop_with(Signal::SIGQUIT)
    }

    /// Returns whether the server was stopped or killed, and not started since.
    pub fn is_stopped(&self) -> bool {
        self.postmaster.is_none()
    }

    pub fn has_exited(&mut self) -> bool {
        !matches!(
            self.postmaster.as_mut().map(Child::try_wait),
            Some(Ok(None))
        )
    }

    fn stop_with(&mut self, signal: Signal) -> Result<()> {
        send_signal(self.get_pid()?, signal)?;
        let mut postmaster = self.postmaster.take().context("the server is stopped")?;
        let status = retry_until_ok(|| postmaster.try_wait()?.context("the server does not stop"))?;
        ensure!(
            status.success(),
            "the shutdown failed ({status}):\n{}",
            self.read_log_tail()
        );
        Ok(())
    }

    /// Sends SIGKILL to every process of the server, and waits until they have exited.
    pub fn kill(&mut self) -> Result<()> {
        self.pause_postmaster()?
            .into_iter()
            .try_for_each(|pid| send_signal(pid, Signal::SIGKILL))?;
        self.kill_postmaster()
    }

    /// Sends SIGKILL to the postmaster alone, and waits until its children have exited too.
    pub fn kill_postmaster(&mut self) -> Result<()> {
        let children = self.pause_postmaster()?;
        let mut postmaster = self.postmaster.take().context("the server is stopped")?;
        postmaster.kill()?;
        postmaster.wait()?;
        children
            .into_iter()
            .try_for_each(|pid| wait_for_state(pid, 'Z'))?;
        self.wait_for_memory_release()?;
        // If another process has taken the postmaster's pid, its lock files would block a start.
        fs::remove_file(self.directory.join(".s.PGSQL.5432.lock")).ok();
        Ok(fs::remove_file(
            self.get_data_directory().join("postmaster.pid"),
        )?)
    }

    /// Returns its children. A paused postmaster neither starts nor reaps any, so the list is exact.
    fn pause_postmaster(&self) -> Result<Vec<u32>> {
        let postmaster_pid = self.get_pid()?;
        send_signal(postmaster_pid, Signal::SIGSTOP)?;
        wait_for_state(postmaster_pid, 'T')?;
        self.list_children()
    }

    /// Sends SIGSTOP to every process of the server, and waits until no thread runs.
    pub fn pause(&self) -> Result<()> {
        for pid in self.pause_postmaster()? {
            send_signal(pid, Signal::SIGSTOP)?;
            for entry in fs::read_dir(format!("/proc/{pid}/task"))? {
                let thread_id = entry?.file_name().to_string_lossy().parse()?;
                retry_until_ok(|| {
                    let status = read_process_status(thread_id);
                    let is_running = status.is_some_and(|status| !"TZ".contains(status.state));
                    ensure!(!is_running, "thread {thread_id} does not stop");
                    Ok(())
                })?;
            }
        }
        Ok(())
    }

    /// Reverts [`Self::pause`].
    pub fn resume(&self) -> Result<()> {
        (self.list_children()?.into_iter())
            .chain([self.get_pid()?])
            .try_for_each(|pid| send_signal(pid, Signal::SIGCONT))
    }

    /// Deletes the data directory and the tablespaces of a stopped server.
    pub fn delete_files(&self) -> Result<()> {
        for link in fs::read_dir(self.get_data_directory().join("pg_tblspc"))? {
            fs::remove_dir_all(link?.path().canonicalize()?)?;
        }
        Ok(fs::remove_dir_all(self.get_data_directory())?)
    }

    /// Returns the command that creates this server's data directory from a store database.
    pub fn create_restore_command(&self, cluster: &Path, database: DatabaseId) -> Command {
        let mut command = create_command("pagestage");
        command.args(["postgres", "restore", "--database", &database.to_string()]);
        command.arg("--cluster").arg(cluster);
        command.arg("--pgdata").arg(self.get_data_directory());
        command
    }

    /// The server refuses to start while its old shared memory is attached. A reader of `/proc` can
    /// keep the mappings of a process alive for a moment after its exit.
    ///
    /// Then removes the segment, which would otherwise outlive a deleted data directory.
    fn wait_for_memory_release(&self) -> Result<()> {
        let lock_file = fs::read_to_string(self.get_data_directory().join("postmaster.pid"))?;
        let segment_id = lock_file
            .lines()
            .nth(6)
            .and_then(|line| line.split_whitespace().nth(1));
        retry_until_ok(|| {
            for line in fs::read_to_string("/proc/sysvipc/shm")?.lines() {
                let get_field = |index| line.split_whitespace().nth(index);
                let (id, attachment_count) = (get_field(1), get_field(6));
                ensure!(
                    id != segment_id || attachment_count == Some("0"),
                    "the server's shared memory is still attached: {line}"
                );
            }
            Ok(())
        })?;
        if let Some(segment_id) = segment_id {
            Command::new("ipcrm").args(["-m", segment_id]).output()?;
        }
        Ok(())
    }

    pub fn kill_and_restart(&mut self) -> Result<()> {
        self.kill()?;
        self.start()
    }

    pub(crate) fn get_pid(&self) -> Result<u32> {
        Ok(self
            .postmaster
            .as_ref()
            .context("the server is stopped")?
            .id())
    }

    pub(crate) fn list_children(&self) -> Result<Vec<u32>> {
        let pid = self.get_pid()?;
        let all_pids = fs::read_dir("/proc")?
            .filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
        Ok(all_pids
            .filter(|&child| {
                read_process_status(child).is_some_and(|status| status.parent_pid == pid)
            })
            .collect())
    }

    /// Returns the pid of the child process whose title contains `title`.
    pub fn find_process(&self, title: &str) -> Result<u32> {
        let has_title = |pid: &u32| {
            fs::read_to_string(format!("/proc/{pid}/cmdline"))
                .is_ok_and(|text| text.contains(title))
        };
        self.list_children()?
            .into_iter()
            .find(has_title)
            .with_context(|| format!("no process has the title {title:?}"))
    }

    /// Returns how often the postmaster has reset the server after a crash.
    pub fn count_resets(&self) -> usize {
        self.read_log().matches("reinitializing").count()
    }

    /// Waits until the server has recovered from its `reset_count`-th reset.
    pub fn wait_for_reset(&mut self, reset_count: usize) -> Result<()> {
        retry_until_ok(|| {
            (self.count_resets() >= reset_count)
                .then_some(())
                .context("the server was not reset")
        })?;
        self.wait_until_ready()
    }

    /// Waits until a server that was replaced has noticed that, and has refused to start again (W5).
    pub fn wait_for_refusal(&mut self) -> Result<()> {
        retry_until_ok(|| {
            self.has_exited()
                .then_some(())
                .context("the server still runs")
        })?;
        let log = self.read_log_tail();
        ensure!(log.contains("from different points in time"), "{log}");
        Ok(())
    }

    pub fn connect(&self) -> Result<Session> {
        self.connect_to("postgres")
    }

    pub fn connect_to(&self, database: &str) -> Result<Session> {
        Session::connect(&self.directory, database)
    }

    /// Returns a command for a client program that connects to this server.
    pub fn create_client_command(&self, name: impl AsRef<Path>) -> Command {
        let mut command = create_command(name);
        command
            .env("PGHOST", &self.directory)
            .env("PGUSER", "postgres")
            .current_dir(&self.directory);
        command
    }

    pub fn read_log(&self) -> String {
        String::from_utf8_lossy(&fs::read(self.directory.join("log")).unwrap_or_default())
            .into_owned()
    }

    pub fn clear_log(&self) -> Result<()> {
        Ok(fs::write(self.directory.join("log"), "")?)
    }

    /// Returns the last lines of the log, without the refusals of connection attempts.
    pub fn read_log_tail(&self) -> String {
        let log = self.read_log();
        let refusals = [
            "FATAL:  the database system is ",
            "Consistent recovery state has not",
        ];
        let lines: Vec<_> = log
            .lines()
            .filter(|line| !refusals.iter().any(|text| line.contains(text)))
            .collect();
        format!(
            "the server log ends with:\n{}",
            lines[lines.len().saturating_sub(40)..].join("\n")
        )
    }
}

pub fn send_signal(pid: u32, signal: Signal) -> Result<()> {
    signal::kill(Pid::from_raw(pid as i32), signal)
        .with_context(|| format!("cannot send {signal} to process {pid}"))
}

struct ProcessStatus {
    state: char,
    parent_pid: u32,
    thread_count: u32,
}

fn read_process_status(pid: u32) -> Option<ProcessStatus> {
    let text = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let fields: Vec<_> = text.rsplit_once(") ")?.1.split(' ').collect();
    Some(ProcessStatus {
        state: fields.first()?.parse().ok()?,
        parent_pid: fields.get(1)?.parse().ok()?,
        thread_count: fields.get(17)?.parse().ok()?,
    })
}

/// Waits until process `pid` is gone, or has one thread and the `/proc` state `expected`.
fn wait_for_state(pid: u32, expected: char) -> Result<()> {
    retry_until_ok(|| {
        let has_state = read_process_status(pid)
            .is_none_or(|status| status.state == expected && status.thread_count == 1);
        has_state
            .then_some(())
            .with_context(|| format!("process {pid} did not reach state {expected}"))
    })
}
