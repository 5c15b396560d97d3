//! The worker's end of [`pagestage_builder::link`], and its threads, which never call into the server.

use std::io;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicBool, AtomicPtr, Ordering::SeqCst};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex, OnceLock};
use std::thread;
use std::time::Duration;

use pagestage::{ReadOnlyNode, RelationId, StorageManager};
use pagestage_builder::link::{WorkerInput, WorkerOutput, read_frame, write_frame};
use pagestage_builder::{Command, Failure, JobSpecification, JobStatus, Reply};
use pagestage_client::bulk::{PublishControl, Uploader};
use pagestage_proto::{BuildControl, PAGE_SIZE};
use pgrx::prelude::*;

use super::messages::{self, PROGRESS_PARAMETERS};
use crate::error::{PathContext, Result};
use crate::shared::node::{self, Node};
use crate::shared::read_only;
use crate::shared::state::ServiceStatus;

const STATUS_INTERVAL: Duration = Duration::from_millis(100);
const INTERRUPT_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// The lock keeps the frames of several threads apart.
static OUTPUT: OnceLock<Mutex<UnixStream>> = OnceLock::new();

/// The worker's progress in shared memory, or null before it has connected to its database.
static PROGRESS_VALUES: AtomicPtr<i64> = AtomicPtr::new(std::ptr::null_mut());

/// The rows cannot cause an earlier error, even if it has the SQLSTATE of a data exception, as that
/// of a missing locale has.
static HAS_BUILD_STARTED: AtomicBool = AtomicBool::new(false);

pub struct Link {
    pub job: Box<JobSpecification>,
    /// The index's relation, once its build has begun.
    pub relation: Arc<OnceLock<RelationId>>,
    commands: Receiver<Command>,
    /// It has no interrupt callback, which would call into the server.
    attachment: ReadOnlyNode,
    uploader: Uploader,
}

impl Link {
    /// The server's signals must be blocked, because the threads inherit the mask.
    pub fn open() -> Result<Self> {
        let open_socket = || Ok(UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?));
        let [input, output] = [open_socket(), open_socket()]
            .map(|socket: io::Result<_>| socket.with_path("open", "standard input"));
        let (input, output) = (input?, output?);
        OUTPUT.get_or_init(|| Mutex::new(output));
        // SAFETY: this is the main thread, and a builder's server has no other such hook.
        unsafe { pg_sys::emit_log_hook = Some(forward_message) };
        let WorkerInput::Start(key, job) =
            read_frame(&input).with_path("read", "standard input")?
        else {
            panic!("the builder's first message does not start a job");
        };

        let (node, control) = (node::get_node(), Arc::new(PublishControl::for_builder(key)));
        let attachment =
            read_only::attach_node(node, StorageManager::attach(&node.region, node.config)?)?;
        let client = node.config.create_store_client()?;
        let (sender, commands) = channel();
        let link = Self {
            uploader: Uploader::new(client, &node.config.upload, job.build, Arc::clone(&control)),
            job,
            relation: Arc::default(),
            commands,
            attachment: attachment.clone(),
        };
        let (relation, status_control) = (Arc::clone(&link.relation), Arc::clone(&control));
        thread::spawn(move || send_statuses(&attachment, &relation, &status_control));
        thread::spawn(move || receive_inputs(node, &input, &sender, &control));
        Ok(link)
    }

    /// Handles interrupts meanwhile.
    pub fn receive_command(&self) -> Command {
        loop {
            check_for_interrupts!();
            if let Ok(command) = self.commands.recv_timeout(INTERRUPT_CHECK_INTERVAL) {
                return command;
            }
        }
    }

    /// The index's buffers must be flushed.
    pub fn upload_index(&mut self, max_bytes: u64) -> Reply {
        let relation = *self.relation.get().expect("an upload follows the build");
        if measure_relation_bytes(&self.attachment, relation) > max_bytes {
            return Reply::TooLarge;
        }
        // SAFETY: the sets are initialized before their use. The upload's threads inherit the mask,
        // and the handler of SIGQUIT only ends the process.
        let result = unsafe {
            let (mut blocked, mut previous) = (std::mem::zeroed(), std::mem::zeroed());
            libc::sigfillset(&mut blocked);
            libc::sigdelset(&mut blocked, libc::SIGQUIT);
            libc::pthread_sigmask(libc::SIG_BLOCK, &blocked, &mut previous);
            let result = (self.attachment).upload_local_build(relation, &mut self.uploader);
            libc::pthread_sigmask(libc::SIG_SETMASK, &previous, std::ptr::null_mut());
            result
        };
        match result {
            Ok(manifest) => Reply::Uploaded(manifest),
            Err(error) => Reply::Failed(Failure::Builder(error.to_string())),
        }
    }
}

/// Follows the connection to the database.
pub fn begin_progress_reports() {
    // SAFETY: the process has its entry by now, which stays mapped until it exits.
    let values = unsafe { &raw mut (*pg_sys::MyBEEntry).st_progress_param };
    PROGRESS_VALUES.store(values.cast(), SeqCst);
}

/// Follows the check of the versions and the session's settings.
pub fn record_build_start() {
    HAS_BUILD_STARTED.store(true, SeqCst);
}

/// After an error the builder has ended, and its closed socket stops the server.
pub fn send_output(output: &WorkerOutput) {
    if let Some(Ok(socket)) = OUTPUT.get().map(Mutex::lock) {
        drop(write_frame(&*socket, output));
    }
}

/// Makes the service release the standby's reader lease and fail, which ends the server.
fn stop_server(node: &Node) {
    node.set_service_status(ServiceStatus::Stopping);
}

#[pg_guard]
unsafe extern "C-unwind" fn forward_message(data: *mut pg_sys::ErrorData) {
    // SAFETY: the server passes the message that it is about to log.
    let (level, message) = unsafe { ((*data).elevel as u32, messages::convert_to_message(*data)) };
    if level >= pg_sys::PGERROR {
        let failure = match HAS_BUILD_STARTED.load(SeqCst) {
            true => Failure::Server(message.into()),
            false => Failure::Builder(message.get_text().into_owned()),
        };
        send_output(&WorkerOutput::Reply(Reply::Failed(failure)));
        stop_server(node::get_node());
    } else if [pg_sys::NOTICE, pg_sys::WARNING].contains(&level) {
        send_output(&WorkerOutput::Notice(message.into()));
        // SAFETY: as above. The primary's client gets it, and there can be one for each row.
        unsafe { (*data).output_to_server = false };
    }
}

fn receive_inputs(
    node: &Node,
    input: &UnixStream,
    commands: &Sender<Command>,
    control: &PublishControl,
) {
    while let Ok(message) = read_frame(input) {
        match message {
            WorkerInput::Start(..) => break,
            WorkerInput::Command(command) => drop(commands.send(command)),
            WorkerInput::Controls(controls) => {
                control.apply_control(BuildControl::SetPaused(controls.is_paused));
                control.apply_control(BuildControl::SetPriority(controls.priority));
                control.set_rate_cap(controls.rate_cap);
            }
        }
    }
    stop_server(node);
}

fn measure_relation_bytes(attachment: &ReadOnlyNode, relation: RelationId) -> u64 {
    let descriptor = attachment.lookup_relation(relation.number);
    let sizes = descriptor
        .into_iter()
        .flat_map(|descriptor| descriptor.fork_sizes);
    sizes.flatten().map(u64::from).sum::<u64>() * PAGE_SIZE as u64
}

fn send_statuses(
    attachment: &ReadOnlyNode,
    relation: &OnceLock<RelationId>,
    control: &PublishControl,
) {
    loop {
        let total_bytes = (relation.get()).map_or(0, |id| measure_relation_bytes(attachment, *id));
        let values = PROGRESS_VALUES.load(SeqCst);
        send_output(&WorkerOutput::Status(JobStatus {
            heartbeat_count: 0,
            has_started: true,
            progress_values: PROGRESS_PARAMETERS.map(|index| match values.is_null() {
                true => 0,
                // SAFETY: each parameter is an index of the array. A torn value is only displayed.
                false => unsafe { values.add(index as usize).read_volatile() },
            }),
            total_bytes,
            published_bytes: control.get_published_bytes(),
            is_paused: control.is_paused(),
            wait_reason: control.get_wait_reason(),
        }));
        thread::sleep(STATUS_INTERVAL);
    }
}
