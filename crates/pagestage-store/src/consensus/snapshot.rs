//! Snapshot transfer to a replica that the log can no longer catch up.
//!
//! A snapshot streams over its own connection into the receiver's state machine, and only then does
//! Raft see its message. `pagestage-consensus` has the order of the steps.

use std::cell::{Cell, RefCell};
use std::io::{self, BufWriter, Read, Write};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use pagestage_consensus::{GroupMessage, LogPosition};
use pagestage_proto::StoreNodeId;
use pagestage_proto::admin::GroupId;
use pagestage_scheduler::{TICK_INTERVAL, Work};
use pagestage_transport::{Connection, TransportError};

use super::environment::Replica;
use super::{Context, Group, PeerRequest};
use crate::NodeError;

const CHUNK_BYTES: usize = 256 << 10;
const CHUNK_TIMEOUT: Duration = Duration::from_secs(10);
/// The wait for a chunk also includes the time for the peer to decode, at this rate, what it was sent.
const MIN_DECODE_BYTES_PER_SECOND: u64 = 32 << 20;
/// Requests are sent in smaller chunks, because each of their bytes takes eight lookups.
const REQUEST_CHUNK_BYTES: usize = 16 << 10;
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// Time that the receiver has to sync the installed state.
const INSTALL_TIMEOUT: Duration = Duration::from_secs(60);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// Returns whether it has started a thread that sends a snapshot. A node sends one database at a time.
pub(super) fn start_snapshot_transfer(group: Arc<Group>, receiver: StoreNodeId) -> bool {
    let context = group.context.clone();
    let is_limited = group.id != GroupId::Metadata;
    let release_slot = move |context: &Context| {
        context
            .is_sending_snapshot
            .fetch_and(!is_limited, Ordering::Relaxed)
    };
    if is_limited && context.is_sending_snapshot.swap(true, Ordering::Relaxed) {
        return false;
    }
    let transfer = move || {
        let result = send_snapshot(&group, receiver).inspect_err(|error| {
            tracing::warn!(group = %group.id, %receiver, %error, "cannot send a snapshot");
            // A receiver that fails repeatedly, as with a full disk, must not slow the writer.
            group.throttle.deactivate();
        });
        release_slot(&group.context);
        if result.is_err() {
            group.context.lifecycle.sleep(RETRY_DELAY);
        }
        group.update_replica(|replica| replica.report_snapshot(receiver, result.is_ok()));
    };
    (context.lifecycle.spawn_thread("raft-snapshot", transfer))
        .inspect_err(|_| _ = release_slot(&context))
        .is_ok()
}

fn send_snapshot(group: &Group, receiver: StoreNodeId) -> Result<(), NodeError> {
    let context = &*group.context;
    let mut connection = context.network.connect(receiver)?;
    group.update_replica(Replica::commit_machine_state);
    group
        .wait_until(
            Instant::now() + CHUNK_TIMEOUT,
            "its apply thread",
            |replica| replica.has_applied_configuration(),
        )
        .map(drop)
        .map_err(io::Error::other)?;
    let (index, write_state) = group.machine.take_snapshot();
    let (message, position) = (group.replica.lock())
        .build_snapshot_message(receiver, index)
        .ok_or_else(|| io::Error::other("the leader or the configuration changed"))?;
    let request = PeerRequest::InstallSnapshot {
        sender: context.node_id,
        position,
        message,
    };
    connection.send(&request, Instant::now() + CHUNK_TIMEOUT)?;

    let is_needed: bool =
        (context.lifecycle).receive_message(&mut connection, Instant::now() + CHUNK_TIMEOUT)?;
    if is_needed {
        let link = Link::new(context, &mut connection);
        let sender = PacedSender {
            link: &link,
            group,
            progress_bytes: group.throttle.get_required_progress(),
        };
        let mut output = BufWriter::with_capacity(CHUNK_BYTES, sender);
        write_state(group, &mut ChunkReceiver::new(&link), &mut output)?;
        output.flush()?;
    }
    connection.send(&Bytes::new(), Instant::now() + CHUNK_TIMEOUT)?;
    pagestage_fault::hit("store.snapshot.sent");
    wait_for_installation(context, &mut connection)?;
    context.metrics.snapshots_sent.inc();
    Ok(())
}

/// Only a write reveals that the receiver has lost the connection, as after a power loss. Without
/// the probes, the node's one transfer slot would stay occupied for [`INSTALL_TIMEOUT`].
fn wait_for_installation(
    context: &Context,
    connection: &mut Connection,
) -> Result<(), TransportError> {
    let (lifecycle, deadline) = (&context.lifecycle, Instant::now() + INSTALL_TIMEOUT);
    loop {
        match lifecycle.receive_message(connection, Instant::now() + PROBE_INTERVAL) {
            // The receiver reads nothing after the first empty chunk.
            Err(TransportError::Timeout)
                if Instant::now() < deadline && !lifecycle.is_stopping() =>
            {
                connection.send(&Bytes::new(), Instant::now() + CHUNK_TIMEOUT)?
            }
            result => return result,
        }
    }
}

/// Installs the snapshot that follows a [`PeerRequest::InstallSnapshot`].
pub(crate) fn receive_snapshot(
    group: &Group,
    connection: &mut Connection,
    sender: StoreNodeId,
    position: LogPosition,
    message: GroupMessage,
) -> Result<(), NodeError> {
    (group.replica.lock().check_snapshot(sender, &message)).map_err(io::Error::other)?;
    let link = Link::new(&group.context, connection);
    let mut input = ChunkReceiver::new(&link);
    {
        // A transfer that its sender abandoned can hold the lock until its own timeout.
        let is_removed = group.apply_lock.try_lock_for(CHUNK_TIMEOUT);
        if is_removed.as_deref() != Some(&false) {
            return Err(io::Error::other("the replica is busy or removed").into());
        }
        let is_needed = (group.machine.get_applied_position()).needs_snapshot(position);
        (link.connection.borrow_mut()).send(&is_needed, Instant::now() + CHUNK_TIMEOUT)?;
        if is_needed {
            let mut requests = BufWriter::with_capacity(REQUEST_CHUNK_BYTES, &link);
            group.machine.restore_snapshot(&mut input, &mut requests)?;
            tracing::info!(group = %group.id, position.index, "installed a snapshot");
        } else {
            // Raft is about to discard the log, so a crash must not return to an older checkpoint.
            group.machine.write_checkpoint()?;
        }
    }
    io::copy(&mut input, &mut io::sink())?;
    pagestage_fault::hit("store.snapshot.installed");
    group.handle_message(sender, message);
    Ok(connection.send(&(), Instant::now() + CHUNK_TIMEOUT)?)
}

/// A connection that carries one byte stream in each direction, as checksummed frames.
struct Link<'a> {
    context: &'a Context,
    connection: RefCell<&'a mut Connection>,
    sent_bytes: Cell<u64>,
}

impl<'a> Link<'a> {
    fn new(context: &'a Context, connection: &'a mut Connection) -> Self {
        Self {
            context,
            connection: connection.into(),
            sent_bytes: Cell::new(0),
        }
    }

    fn receive_chunk(&self) -> Result<Bytes, TransportError> {
        let decode_time = Duration::from_secs(self.sent_bytes.get() / MIN_DECODE_BYTES_PER_SECOND);
        let deadline = Instant::now() + CHUNK_TIMEOUT + decode_time;
        (self.context.lifecycle).receive_message(&mut self.connection.borrow_mut(), deadline)
    }
}

impl Write for &Link<'_> {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        let chunk = Bytes::copy_from_slice(&data[..data.len().min(CHUNK_BYTES)]);
        // An empty chunk would end the stream.
        if !chunk.is_empty() {
            (self.connection.borrow_mut())
                .send(&chunk, Instant::now() + CHUNK_TIMEOUT)
                .map_err(io::Error::other)?;
            self.sent_bytes.update(|total| total + chunk.len() as u64);
        }
        Ok(chunk.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Longest wait for the credit of one chunk. It is well below the receiver's timeout.
const MAX_CREDIT_WAIT: Duration = Duration::from_secs(1);

/// Sends at the rate of the scheduler, or faster if that is too slow to outrun the writer.
struct PacedSender<'a, 'b> {
    link: &'a Link<'b>,
    group: &'a Group,
    /// Compared with [`super::catch_up::WriteThrottle::get_required_progress`].
    progress_bytes: u64,
}

impl Write for PacedSender<'_, '_> {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        let (context, deadline) = (self.link.context, Instant::now() + MAX_CREDIT_WAIT);
        let (scheduler, chunk_bytes) = (
            context.directory.get_scheduler(),
            data.len().min(CHUNK_BYTES),
        );
        while self.progress_bytes >= self.group.throttle.get_required_progress()
            && Instant::now() < deadline
            && (scheduler.acquire(Work::Repair, chunk_bytes as u64, TICK_INTERVAL)).is_none()
        {
        }
        if context.lifecycle.is_stopping() {
            return Err(io::Error::other("the node is stopping"));
        }
        // A former leader sees no appends, so it would neither outrun nor slow the writer. The receiver
        // accepts one transfer at a time, and the current leader's resumes where this one ends.
        let leader = self.group.replica.lock().get_leader();
        if let Some(leader) = leader.filter(|leader| *leader != context.node_id) {
            return Err(io::Error::other(format!(
                "store node {leader} has become the leader"
            )));
        }
        pagestage_fault::check_io("store.snapshot.send")?;
        let byte_count = self.link.write(data)?;
        self.progress_bytes += byte_count as u64;
        self.group.throttle.record_progress(byte_count as u64);
        Ok(byte_count)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

struct ChunkReceiver<'a, 'b> {
    link: &'a Link<'b>,
    chunk: Bytes,
    is_complete: bool,
}

impl<'a, 'b> ChunkReceiver<'a, 'b> {
    fn new(link: &'a Link<'b>) -> Self {
        Self {
            link,
            chunk: Bytes::new(),
            is_complete: false,
        }
    }
}

impl Read for ChunkReceiver<'_, '_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.chunk.is_empty() && !self.is_complete {
            self.chunk = self.link.receive_chunk().map_err(io::Error::other)?;
            self.is_complete = self.chunk.is_empty();
        }
        (&mut self.chunk).reader().read(buffer)
    }
}
