//! The private standby of one job, from its restore to the deletion of its files (B7).

use std::fs;
use std::io::{BufRead, BufReader, Read};
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use pagestage_pgdata::{PathContext, RestoreOptions, TablespaceMapping, restore_data_directory};
use pagestage_proto::{BuildId, BuilderKey};
use rustix::process::{Pid, Signal, kill_process};

use crate::link::{WorkerInput, WorkerOutput, read_frame, write_frame};
use crate::{BuilderConfig, Error, JobSpecification, Result};

const EXIT_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// How long the server has to release its reader lease, which would otherwise expire.
const STOP_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) enum ServerEvent {
    Output(WorkerOutput),
    /// The server could not start, or has exited.
    Ended(String),
}

/// Dropping it stops the server, and waits until its files are deleted.
pub(crate) struct JobServer {
    inputs: Option<Sender<WorkerInput>>,
    events: Receiver<ServerEvent>,
    is_stopping: Arc<AtomicBool>,
    supervisor: Option<JoinHandle<()>>,
}

impl JobServer {
    pub fn start(
        config: &BuilderConfig,
        name: &str,
        key: BuilderKey,
        job: Box<JobSpecification>,
    ) -> Result<Self> {
        let (inputs, input_receiver) = crossbeam_channel::unbounded();
        let (event_sender, events) = crossbeam_channel::unbounded();
        let supervisor = Supervisor {
            build: job.build,
            directory: config.get_job_directory(name),
            settings: config.format_server_settings(&job),
            config: config.clone(),
            inputs: input_receiver,
            events: event_sender,
            is_stopping: Arc::default(),
        };
        let is_stopping = Arc::clone(&supervisor.is_stopping);
        let spawned = (thread::Builder::new().name("server".into())).spawn(|| supervisor.run());
        let server = Self {
            inputs: Some(inputs),
            events,
            is_stopping,
            supervisor: Some(spawned.map_err(Error::Thread)?),
        };
        server.send_input(WorkerInput::Start(key, job));
        Ok(server)
    }

    /// It never blocks. If the server has ended, [`Self::receive_event`] says so.
    pub fn send_input(&self, input: WorkerInput) {
        drop(self.inputs.as_ref().map(|inputs| inputs.send(input)));
    }

    pub fn receive_event(&self, deadline: Instant) -> Option<ServerEvent> {
        match self.events.recv_deadline(deadline) {
            Ok(event) => Some(event),
            Err(RecvTimeoutError::Timeout) => None,
            Err(RecvTimeoutError::Disconnected) => {
                Some(ServerEvent::Ended("its server has ended".into()))
            }
        }
    }
}

impl Drop for JobServer {
    fn drop(&mut self) {
        self.is_stopping.store(true, SeqCst);
        self.inputs = None;
        // The panic hook has reported a panic.
        drop(self.supervisor.take().map(JoinHandle::join));
    }
}

struct Supervisor {
    config: BuilderConfig,
    build: BuildId,
    directory: PathBuf,
    settings: String,
    inputs: Receiver<WorkerInput>,
    events: Sender<ServerEvent>,
    is_stopping: Arc<AtomicBool>,
}

impl Supervisor {
    /// The server stops when this thread ends, also by a kill of the builder.
    fn run(self) {
        let cause = self.run_server().unwrap_or_else(|error| error.to_string());
        drop(self.events.send(ServerEvent::Ended(cause)));
        if self.directory.exists()
            && let Err(error) = fs::remove_dir_all(&self.directory)
        {
            tracing::warn!(directory = ?self.directory, %error, "the next start removes the job's files");
        }
    }

    /// Returns why the server has exited.
    fn run_server(&self) -> Result<String> {
        let data_directory = self.directory.join("data");
        self.restore_files(&data_directory)?;
        pagestage_fault::hit("builder.job.restored");
        if self.is_stopping.load(SeqCst) {
            return Ok(String::new());
        }
        let program = self.config.get_server_program();
        let (socket, worker_socket) = UnixStream::pair().with_path("connect to", &program)?;
        let mut postmaster = Command::new(&program)
            .arg("-D")
            .arg(&data_directory)
            .stdin(OwnedFd::from(worker_socket))
            .stdout(Stdio::null())
            .stderr(Stdio::piped())
            // A terminal's interrupt goes only to the builder, which stops the server itself.
            .process_group(0)
            .spawn()
            .with_path("start", &program)?;
        let log = postmaster.stderr.take().expect("standard error is a pipe");
        let (inputs, socket) = (self.inputs.clone(), Arc::new(socket));
        let input_socket = Arc::clone(&socket);
        // It ends with the `JobServer`, which can outlast this thread.
        thread::spawn(move || {
            drop((inputs.iter()).try_for_each(|input| write_frame(&*input_socket, &input)));
            drop(input_socket.shutdown(Shutdown::Write));
        });
        thread::scope(|scope| {
            let log_reader = scope.spawn(|| self.forward_log(log));
            scope.spawn(|| {
                while let Ok(output) = read_frame(&*socket) {
                    drop(self.events.send(ServerEvent::Output(output)));
                }
            });
            let status = self
                .wait_for_exit(&mut postmaster)
                .with_path("wait for", &program)?;
            let cause = log_reader.join().unwrap_or_default();
            Ok(match cause {
                Some(cause) => format!("its server has exited: {cause}"),
                None => format!("its server has exited with {status}"),
            })
        })
    }

    fn restore_files(&self, data_directory: &Path) -> Result<()> {
        let tablespaces = self.directory.join("tablespaces");
        restore_data_directory(&RestoreOptions {
            store: self.config.store.clone(),
            is_standby: true,
            is_disposable: true,
            database: self.build.database,
            data_directory: data_directory.into(),
            tablespace_mapping: TablespaceMapping::relocate_all(
                std::path::absolute(&tablespaces).with_path("resolve", &tablespaces)?,
            ),
            settings: Vec::new(),
        })?;
        for (name, contents) in [
            ("postgresql.conf", self.settings.as_str()),
            ("postgresql.auto.conf", ""),
            ("pg_hba.conf", "local all all reject\n"),
            ("pg_ident.conf", ""),
        ] {
            let path = data_directory.join(name);
            // The primary's file can be a link, which must not lead the write elsewhere.
            pagestage_pgdata::state_file::remove_file(&path)?;
            fs::write(&path, contents).with_path("write", &path)?;
        }
        Ok(())
    }

    fn wait_for_exit(&self, postmaster: &mut Child) -> std::io::Result<std::process::ExitStatus> {
        let mut stop_time = None;
        loop {
            if let Some(status) = postmaster.try_wait()? {
                return Ok(status);
            }
            if self.is_stopping.load(SeqCst)
                && stop_time.get_or_insert_with(Instant::now).elapsed() >= STOP_TIMEOUT
            {
                // An immediate shutdown kills the children that ignore it.
                kill_process(Pid::from_child(postmaster), Signal::QUIT)?;
                kill_process(Pid::from_child(postmaster), Signal::CONT)?;
                return postmaster.wait();
            }
            thread::sleep(EXIT_CHECK_INTERVAL);
        }
    }

    /// Logs the server's lines until it is stopped, and returns the first that reports a failure.
    fn forward_log(&self, log: impl Read) -> Option<String> {
        let mut first_failure = None;
        for line in BufReader::new(log).split(b'\n').map_while(|line| line.ok()) {
            let line = String::from_utf8_lossy(&line);
            if self.is_stopping.load(SeqCst) {
                continue;
            }
            tracing::info!(build = %self.build, "{}", line.escape_debug());
            let is_failure = ["ERROR: ", "FATAL: ", "PANIC: ", "was terminated by signal"]
                .iter()
                .any(|marker| line.contains(marker));
            if is_failure {
                first_failure.get_or_insert_with(|| line.into_owned());
            }
        }
        first_failure
    }
}
