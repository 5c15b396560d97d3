//! Snapshot transfer to a replica that the log can no longer catch up.
//!
//! A snapshot streams over its own connection into the receiver's state machine, and only then does
//! Raft see its message. Committed state is valid in any term, so a state machine may be ahead of
//! its log. If a crash between the two steps leaves a log that conflicts with it, recovery discards
//! that log (R7).

use std::cell::{Cell, RefCell};
use std::io::{self, BufWriter, Read, Write};
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use pagestage_proto::StoreNodeId;
use pagestage_proto::admin::GroupId;
use pagestage_scheduler::{TICK_INTERVAL, Work};
use pagestage_transport::{Connection, TransportError};
use raft::SnapshotStatus;
use raft::eraftpb::{Message, MessageType};

use super::message::{Body, GroupMessage, PeerRequest};
use super::recovery::INITIAL_POSITION;
use super::replica::Replica;
use super::{Context, Group, LogPosition, to_raft_id};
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

/// Starts a thread that sends a snapshot. A node sends one database at a time; Raft asks again for
/// a refused transfer after the next heartbeat.
pub(super) fn start_snapshot_transfer(replica: &mut Replica, receiver: StoreNodeId) {
    let context = replica.context.clone();
    let is_limited = replica.id != GroupId::Metadata;
    let release_slot = move |context: &Context| {
        context
            .is_sending_snapshot
            .fetch_and(!is_limited, Ordering::Relaxed)
    };
    let Some(group) = replica.group.upgrade() else {
        return;
    };
    if is_limited && context.is_sending_snapshot.swap(true, Ordering::Relaxed) {
        return replica
            .node
            .report_snapshot(to_raft_id(receiver), SnapshotStatus::Failure);
    }
    let transfer = move || {
        let status = match send_snapshot(&group, receiver) {
            Ok(()) => SnapshotStatus::Finish,
            Err(error) => {
                tracing::warn!(group = %group.id, %receiver, %error, "cannot send a snapshot");
                // A receiver that fails repeatedly, as with a full disk, must not slow the writer.
                group.throttle.deactivate();
                SnapshotStatus::Failure
            }
        };
        release_slot(&group.context);
        if status == SnapshotStatus::Failure {
            group.context.lifecycle.sleep(RETRY_DELAY);
        }
        group.update_replica(|replica| replica.node.report_snapshot(to_raft_id(receiver), status));
    };
    if context
        .lifecycle
        .spawn_thread("raft-snapshot", transfer)
        .is_err()
    {
        release_slot(&context);
        replica
            .node
            .report_snapshot(to_raft_id(receiver), SnapshotStatus::Failure);
    }
}

/// Returns the Raft message of a snapshot at `index`, if the replica still leads and knows the
/// term and the configuration at that index.
fn build_snapshot_message(
    replica: &mut Replica,
    receiver: StoreNodeId,
    index: u64,
) -> Option<(GroupMessage, LogPosition)> {
    let raft = &replica.node.raft;
    let configuration = replica.get_configuration();
    let first_index = configuration
        .index
        .max(replica.node.store().state.compacted.index);
    // Configuration changes take effect when they are both committed and persisted.
    let last_index = raft.raft_log.committed.min(raft.raft_log.persisted);
    if !replica.is_leader() || !(first_index..=last_index).contains(&index) {
        return None;
    }
    let mut message = Message {
        msg_type: MessageType::MsgSnapshot,
        from: raft.id,
        to: to_raft_id(receiver),
        term: raft.term,
        ..Message::default()
    };
    let term = raft.raft_log.term(index).ok()?;
    let metadata = message.mut_snapshot().mut_metadata();
    (metadata.index, metadata.term) = (index, term);
    metadata.set_conf_state(configuration.to_conf_state());
    // Replication resumes after this index when the transfer finishes.
    replica
        .node
        .raft
        .mut_prs()
        .get_mut(message.to)?
        .become_snapshot(index);
    if let Some(peer) = replica.peers.get_mut(&receiver) {
        peer.is_catching_up = true;
    }
    Some((
        replica.build_message(receiver, message.into()),
        LogPosition { term, index },
    ))
}

fn send_snapshot(group: &Group, receiver: StoreNodeId) -> Result<(), NodeError> {
    let context = &*group.context;
    let mut connection = context.network.connect(receiver)?;
    // After a restart the checkpoint can be ahead of the stored commit index. A leader's log has
    // every committed entry, so it may take the checkpoint's index as committed.
    let applied_index = group.machine.get_applied_index();
    group.update_replica(|replica| {
        if replica.is_leader() && replica.is_machine_in_log() {
            replica.node.raft.raft_log.commit_to(applied_index);
        }
    });
    // The change that added the receiver must be applied, or the snapshot would predate it.
    // This must not need a quorum, because every follower may be waiting for a snapshot.
    let is_applied =
        |replica: &mut Replica| replica.get_applied_index() >= replica.get_configuration().index;
    group
        .wait_until(
            Instant::now() + CHUNK_TIMEOUT,
            "its apply thread",
            is_applied,
        )
        .map(drop)
        .map_err(io::Error::other)?;
    let (index, write_state) = group.machine.take_snapshot();
    let index = index.max(INITIAL_POSITION.index);
    let (message, position) = build_snapshot_message(&mut group.replica.lock(), receiver, index)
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
    let (term, is_own_history) = {
        let replica = group.replica.lock();
        (
            replica.node.raft.term,
            replica.is_own_history(message.history),
        )
    };
    if !is_own_history {
        let detail = format!("store node {sender} leads in another history");
        return Err(io::Error::other(detail).into());
    }
    if !matches!(&message.body, Body::Raft(message) if message.0.term >= term) {
        let detail = format!("store node {sender} leads in a term before {term}");
        return Err(io::Error::other(detail).into());
    }
    let link = Link::new(&group.context, connection);
    let mut input = ChunkReceiver::new(&link);
    {
        // A transfer that its sender abandoned can hold the lock until its own timeout.
        let is_removed = group.apply_lock.try_lock_for(CHUNK_TIMEOUT);
        if is_removed.as_deref() != Some(&false) {
            return Err(io::Error::other("the replica is busy or removed").into());
        }
        let applied_position = group.machine.get_applied_position();
        let is_needed =
            position.index > applied_position.index || position.conflicts_with(applied_position);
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
