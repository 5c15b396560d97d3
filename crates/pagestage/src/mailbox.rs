//! Calls from a process to the service, through shared memory.
//!
//! Every operation that changes several shared structures (create, truncate, drop, the steps of a
//! build) runs in the service. A query process that is killed or paused therefore never leaves one
//! half done and never holds a node-wide lock (F6). Reads and writes do not come this way.

use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use pagestage_proto::{
    BuildId, BuildProgress, Digest, Fork, ForkSizes, MAX_BUILD_NAME_BYTES, MAX_BUILDER_NAME_BYTES,
    RelationId, RelationNumber,
};
use pagestage_shmem::{CacheAligned, Event, ProcessId, Shared, SharedBytes, shared_struct};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{
    BuildOptions, BuildReport, Error, RelationKind, RemoteControls, RemoteProgress, Result,
    StagingReport,
};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Request {
    /// Answered with [`Response::Relation`], as are `BeginBuild` and `JoinBuild`.
    Create {
        number: RelationNumber,
        kind: RelationKind,
    },
    Truncate {
        relation: RelationId,
        fork: Fork,
        block_count: u32,
    },
    Drop(RelationId),
    Expose(RelationId),
    /// Asks for quota and page table entries, which the catalog entry then records.
    GrantBlocks {
        relation: RelationId,
        fork: Fork,
        block_count: u32,
    },
    BeginBuild {
        number: RelationNumber,
        options: BuildOptions,
    },
    NameBuild(BuildId, String),
    JoinBuild(BuildId),
    LeaveBuild {
        build: BuildId,
        is_complete: bool,
    },
    /// Postpones the deletion of a committed build's files until `ReleaseBuild` (S9).
    RetainFiles(BuildId),
    /// This and the next two are answered with `FlushBuffers`, `Committed`, or after a short wait `Done`.
    StartFinish(BuildId),
    ConfirmFlush(BuildId),
    AwaitFinish(BuildId),
    /// The builder's last request. It aborts the build unless the build has committed.
    ReleaseBuild(BuildId),
    ListBuilds,
    MeasureStaging,
    /// Answered with [`Response::IsStaged`] once the files are deleted, or after a short wait.
    AwaitCleanup(RelationId),
    /// Answered with [`Response::Controls`].
    ReportRemoteProgress(BuildId, RemoteProgress),
    /// This and the next one surround the prepare of a builder's upload (B4).
    DeclareUpload {
        build: BuildId,
        fork_sizes: ForkSizes,
        digest: Digest,
    },
    ConfirmUpload(BuildId),
}

impl Request {
    /// Returns whether the request ends a participation in a build. Its caller never repeats it.
    pub fn is_final(&self) -> bool {
        matches!(self, Self::ReleaseBuild(_) | Self::LeaveBuild { .. })
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Response {
    Done,
    Relation(RelationId),
    FlushBuffers,
    Released { has_committed: bool },
    Committed(BuildReport),
    Builds(Vec<BuildProgress>),
    IsStaged(bool),
    Controls(RemoteControls),
    Staging(StagingReport),
}

impl Response {
    /// Returns the error for a response that does not belong to its request.
    pub fn into_protocol_error(self) -> Error {
        Error::SharedMemory {
            detail: format!("unexpected response from the service: {self:?}"),
        }
    }

    pub fn into_relation(self) -> Result<RelationId> {
        match self {
            Self::Relation(relation) => Ok(relation),
            other => Err(other.into_protocol_error()),
        }
    }
}

shared_struct! {
    pub(crate) struct MailboxHeader {
        /// The `ProcessId` of a caller whose request is unanswered, or zero. It includes [`TAKEN_FLAG`].
        caller: AtomicU64,
        is_cancelled: AtomicU32,
        /// Whether the handler is between its check that the caller lives and the end of a change.
        is_applying: AtomicU32,
        /// Whether a service thread waits on `changed`.
        has_handler: AtomicU32,
        message_size: AtomicU32,
        changed: Event,
    }
}

const _: () = assert!(size_of::<MailboxHeader>() == 32);

/// Set once a handler may have read the request, which then cannot be withdrawn.
const TAKEN_FLAG: u64 = 1 << 32;

/// One mailbox per process slot.
pub(crate) struct Mailboxes {
    pub headers: Shared<[CacheAligned<MailboxHeader>]>,
    pub messages: SharedBytes,
    /// Notified when a mailbox may have a request and no handler.
    pub handler_needed: Shared<Event>,
    /// The number of mailboxes with `is_applying`, which spares other calls a search.
    pub applying_count: Shared<CacheAligned<AtomicU32>>,
}

impl Mailboxes {
    /// Returns the size of one message buffer: enough for a path in an error, or for all builds.
    pub fn compute_message_capacity(max_builds: usize) -> usize {
        8192 + max_builds * (104 + MAX_BUILD_NAME_BYTES + MAX_BUILDER_NAME_BYTES)
    }

    /// Makes the service's threads check whether the node has stopped.
    pub fn wake_all(&self) {
        self.handler_needed.notify_all();
        self.headers
            .iter()
            .for_each(|header| header.changed.notify_all());
    }

    /// Returns whether the service is applying a request whose caller satisfies `is_selected`.
    #[inline]
    pub fn is_applying_for(&self, is_selected: impl Fn(ProcessId) -> bool) -> bool {
        self.applying_count.load(SeqCst) != 0
            && (0..self.headers.len()).any(|index| {
                let mailbox = self.get_mailbox(index);
                mailbox.header.is_applying.load(SeqCst) != 0
                    && mailbox.get_caller().is_some_and(&is_selected)
            })
    }

    pub fn get_mailbox(&self, slot_index: usize) -> Mailbox<'_> {
        let capacity = self.messages.size() / self.headers.len();
        Mailbox {
            table: self,
            header: &self.headers[slot_index],
            offset: slot_index * capacity,
            capacity,
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Mailbox<'a> {
    table: &'a Mailboxes,
    header: &'a MailboxHeader,
    offset: usize,
    capacity: usize,
}

/// Announces to [`Mailboxes::is_applying_for`] that a request is being applied, until it is dropped.
pub(crate) struct ChangeGuard<'a>(Mailbox<'a>);

impl Drop for ChangeGuard<'_> {
    fn drop(&mut self) {
        self.0.header.is_applying.store(0, SeqCst);
        self.0.table.applying_count.fetch_sub(1, SeqCst);
    }
}

impl<'a> Mailbox<'a> {
    pub fn announce_change(self) -> ChangeGuard<'a> {
        self.table.applying_count.fetch_add(1, SeqCst);
        self.header.is_applying.store(1, SeqCst);
        ChangeGuard(self)
    }

    pub fn send_request(self, caller: ProcessId, request: &Request) {
        self.write_message(&pagestage_proto::encode(request));
        self.header.is_cancelled.store(0, SeqCst);
        self.header.caller.store(caller.to_bits().into(), SeqCst);
        self.header.changed.notify_all();
        if self.needs_handler() {
            self.table.handler_needed.notify_all();
        }
    }

    pub fn wait_for_response(self, timeout: Duration) -> Option<Result<Response>> {
        let is_answered = self
            .header
            .changed
            .wait_until(timeout, || self.get_caller().is_none());
        is_answered.then(|| self.read_message()?)
    }

    /// Removes the request of `caller` unless a handler has taken it, and returns whether it did.
    pub fn try_withdraw_request(self, caller: ProcessId) -> bool {
        (self.header.caller)
            .compare_exchange(caller.to_bits().into(), 0, SeqCst, SeqCst)
            .is_ok()
    }

    /// Asks the handler to give up if it is still waiting. It answers either way.
    pub fn cancel_request(self) {
        self.header.is_cancelled.store(1, SeqCst);
    }

    pub fn is_cancelled(self) -> bool {
        self.header.is_cancelled.load(SeqCst) != 0
    }

    /// Returns the process whose request is unanswered.
    pub fn get_caller(self) -> Option<ProcessId> {
        ProcessId::from_bits(self.header.caller.load(SeqCst) as u32)
    }

    pub fn needs_handler(self) -> bool {
        self.header.has_handler.load(SeqCst) == 0 && self.get_caller().is_some()
    }

    pub fn set_has_handler(self, has_handler: bool) {
        self.header.has_handler.store(has_handler.into(), SeqCst);
        // Without the recheck, a request that arrives as its handler exits would not be seen.
        if self.needs_handler() {
            self.table.handler_needed.notify_all();
        }
    }

    pub fn wait_for_request(
        self,
        timeout: Duration,
        is_stopped: impl Fn() -> bool,
    ) -> Option<(ProcessId, Result<Request>)> {
        self.header
            .changed
            .wait_until(timeout, || self.get_caller().is_some() || is_stopped());
        let take_request = |bits| (bits != 0).then_some(bits | TAKEN_FLAG);
        let bits = (self.header.caller).fetch_update(SeqCst, SeqCst, take_request);
        Some((
            ProcessId::from_bits(bits.ok()? as u32)?,
            self.read_message(),
        ))
    }

    pub fn send_response(self, response: &Result<Response>) {
        let message = pagestage_proto::encode(response);
        if message.len() > self.capacity {
            let detail = format!("a response of {} bytes exceeds the mailbox", message.len());
            return self.send_response(&Err(Error::SharedMemory { detail }));
        }
        self.write_message(&message);
        self.header.caller.store(0, SeqCst);
        self.header.changed.notify_all();
    }

    fn write_message(self, message: &[u8]) {
        self.table.messages.write_at(self.offset, message);
        self.header.message_size.store(message.len() as u32, SeqCst);
    }

    fn read_message<T: DeserializeOwned>(self) -> Result<T> {
        let size = self
            .capacity
            .min(self.header.message_size.load(SeqCst) as usize);
        let mut message = Vec::new();
        self.table
            .messages
            .append_to_vec(self.offset, size, &mut message);
        pagestage_proto::decode(&message).map_err(|error| Error::SharedMemory {
            detail: error.to_string(),
        })
    }
}
