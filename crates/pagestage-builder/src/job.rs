//! One job of a builder: it passes the primary's commands to a server, and the replies back.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

use pagestage::RemoteControls;
use pagestage_client::{JobChannel, StoreClient};
use pagestage_proto::{BuildId, BuilderKey, DatabaseId, JobId, decode, encode};

use crate::disk_probe::DiskProbe;
use crate::link::{WorkerInput, WorkerOutput};
use crate::server::{JobServer, ServerEvent};
use crate::{BuilderConfig, Command, Failure, JobStatus, Reply, ReplyMessage, ServerMessage};

/// The longest time between two reports to the primary.
const EXCHANGE_INTERVAL: Duration = Duration::from_millis(200);
/// Covers the restore and the replay of the WAL since the base copy.
const START_TIMEOUT: Duration = Duration::from_secs(600);
/// Further notices of one command are dropped. An index expression can raise one for each row.
const MAX_NOTICE_COUNT: usize = 100;

pub(crate) struct Job<'a> {
    config: &'a BuilderConfig,
    key: BuilderKey,
    client: StoreClient,
    channel: JobChannel,
    build: BuildId,
    assignment: u32,
    is_cancelled: Arc<AtomicBool>,
    /// `None` unless the job has a slot.
    status: Option<JobStatus>,
    notices: Vec<ServerMessage>,
    /// `None` before the first command, and after the last reply.
    server: Option<JobServer>,
    /// `None` once the server's worker has reported.
    start_deadline: Option<Instant>,
    /// Whether the server has yet to answer the last command.
    is_working: bool,
    has_ended: bool,
    controls: Option<RemoteControls>,
}

impl<'a> Job<'a> {
    pub fn new(
        config: &'a BuilderConfig,
        key: BuilderKey,
        client: StoreClient,
        (database, id): (DatabaseId, JobId),
        is_cancelled: Arc<AtomicBool>,
    ) -> Self {
        Self {
            config,
            key,
            client,
            channel: JobChannel::for_builder(database, id, key),
            build: BuildId {
                database,
                generation: id.build,
            },
            assignment: id.assignment,
            is_cancelled,
            status: None,
            notices: Vec::new(),
            server: None,
            start_deadline: None,
            is_working: false,
            has_ended: false,
            controls: None,
        }
    }

    /// Returns after the build has ended or the builder stops, and the server's files are deleted.
    pub fn run(mut self, has_slot: bool, disk: &DiskProbe, is_stopping: &dyn Fn() -> bool) {
        match has_slot {
            true => self.status = Some(JobStatus::default()),
            false => self.send_reply(Reply::Busy),
        }
        while !self.is_cancelled.load(SeqCst) {
            if is_stopping() {
                // Spares the primary its timeout.
                self.report_failure("the builder is stopping".into());
                self.exchange_messages(Duration::ZERO);
                break;
            }
            if disk.has_timed_out() {
                let timeout = self.config.disk_timeout;
                self.report_failure(format!(
                    "its disk has not completed a write within {timeout:?}"
                ));
            }
            // Only one side can have news, so the wait is on that side.
            let (server_timeout, store_timeout) = match self.is_working {
                true => (EXCHANGE_INTERVAL, Duration::ZERO),
                false => (Duration::ZERO, EXCHANGE_INTERVAL),
            };
            self.receive_events(server_timeout);
            self.exchange_messages(store_timeout);
            if self.has_ended {
                self.server = None;
            }
        }
        if self.server.take().is_some() {
            tracing::info!(build = %self.build, "the job has ended");
        }
    }

    fn receive_events(&mut self, timeout: Duration) {
        let deadline = Instant::now() + timeout;
        while let Some(event) =
            (self.server.as_ref()).and_then(|server| server.receive_event(deadline))
        {
            match event {
                ServerEvent::Output(WorkerOutput::Status(status)) => {
                    self.start_deadline = None;
                    self.record_heartbeat(status);
                }
                ServerEvent::Output(WorkerOutput::Notice(notice)) => {
                    self.notices.push(*notice);
                    self.notices.truncate(MAX_NOTICE_COUNT);
                }
                ServerEvent::Output(WorkerOutput::Reply(reply)) => return self.send_reply(reply),
                ServerEvent::Ended(cause) => return self.report_failure(cause),
            }
            if !timeout.is_zero() && Instant::now() >= deadline {
                break;
            }
        }
        match self.start_deadline {
            Some(deadline) if Instant::now() >= deadline => self.report_failure(format!(
                "its server has not started within {START_TIMEOUT:?}"
            )),
            Some(_) => self.record_heartbeat(JobStatus::default()),
            None => {}
        }
    }

    fn record_heartbeat(&mut self, status: JobStatus) {
        self.status = self.status.map(|previous| JobStatus {
            heartbeat_count: previous.heartbeat_count + 1,
            ..status
        });
    }

    fn exchange_messages(&mut self, timeout: Duration) {
        let status = self.status.as_ref().map(encode).unwrap_or_default();
        let result = (self.channel).exchange(&mut self.client, status.into(), timeout);
        let exchange = match result {
            Ok(exchange) => exchange,
            Err(error) => {
                tracing::debug!(build = %self.build, %error, "cannot reach the primary");
                return thread::sleep(EXCHANGE_INTERVAL);
            }
        };
        match exchange.payload.as_deref().map(decode) {
            Some(Ok(command)) if !self.has_ended => self.run_command(command),
            Some(Err(error)) => self.report_failure(format!("cannot decode a command: {error}")),
            _ => {}
        }
        if let (Ok(controls), Some(server)) = (decode(&exchange.status), &self.server)
            && self.controls.replace(controls) != Some(controls)
        {
            server.send_input(WorkerInput::Controls(controls));
        }
    }

    fn run_command(&mut self, command: Command) {
        self.is_working = true;
        match (command, &self.server) {
            (Command::Build(mut specification), None) => {
                tracing::info!(build = %self.build, index = specification.index_name, "a job begins");
                self.config.override_session_settings(&mut specification);
                let name = format!("{}-{}", self.build, self.assignment);
                self.start_deadline = Some(Instant::now() + START_TIMEOUT);
                match JobServer::start(self.config, &name, self.key, specification) {
                    Ok(server) => self.server = Some(server),
                    Err(error) => self.report_failure(error.to_string()),
                }
            }
            (command, Some(server)) => server.send_input(WorkerInput::Command(command)),
            (_, None) => self.report_failure("the first command is not a build".into()),
        }
    }

    fn report_failure(&mut self, cause: String) {
        self.send_reply(Reply::Failed(Failure::Builder(cause)));
    }

    fn send_reply(&mut self, reply: Reply) {
        self.is_working = false;
        if self.has_ended {
            return;
        }
        match &reply {
            Reply::Failed(Failure::Builder(cause) | Failure::VersionMismatch(cause)) => {
                tracing::warn!(build = %self.build, cause, "the job has failed");
            }
            Reply::Failed(Failure::Server(error)) => {
                let cause = &*error.get_text();
                tracing::warn!(build = %self.build, cause, "the job has failed");
            }
            Reply::Uploaded(_) => tracing::info!(build = %self.build, "the index is uploaded"),
            _ => {}
        }
        self.has_ended = matches!(reply, Reply::Busy | Reply::Failed(_));
        let notices = std::mem::take(&mut self.notices);
        (self.channel).enqueue_message(encode(&ReplyMessage { notices, reply }).into());
    }
}
