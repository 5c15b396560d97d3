//! Snapshot transfer to a replica that the log can no longer catch up.
//!
//! A snapshot streams over its own connection into the receiver's state machine, and only then does
//! Raft see its message. Committed state is valid in any term, so a state machine may be ahead of
//! its log, and a crash between the two steps needs no repair.

use std::io::{self, BufWriter, Read, Write};
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use pagestage_proto::StoreNodeId;
use pagestage_proto::admin::GroupId;
use pagestage_transport::{Connection, TransportError};
use raft::SnapshotStatus;
use raft::eraftpb::{Message, MessageType};

use super::message::{GroupMessage, PeerRequest};
use super::recovery::INITIAL_POSITION;
use super::replica::Replica;
use super::{Context, Group, to_raft_id};
use crate::NodeError;

const CHUNK_BYTES: usize = 256 << 10;
const CHUNK_TIMEOUT: Duration = Duration::from_secs(10);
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
) -> Option<GroupMessage> {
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
    let metadata = message.mut_snapshot().mut_metadata();
    (metadata.index, metadata.term) = (index, raft.raft_log.term(index).ok()?);
    metadata.set_conf_state(configuration.to_conf_state());
    // Replication resumes after this index when the transfer finishes.
    replica
        .node
        .raft
        .mut_prs()
        .get_mut(message.to)?
        .become_snapshot(index);
    Some(replica.build_message(receiver, message.into()))
}

fn send_snapshot(group: &Group, receiver: StoreNodeId) -> Result<(), NodeError> {
    let context = &*group.context;
    let mut connection = context.network.connect(receiver)?;
    // After a restart the checkpoint can be ahead of the stored commit index. A leader's log has
    // every committed entry, so it may take the checkpoint's index as committed.
    let applied_index = group.machine.get_applied_index();
    group.update_replica(|replica| {
        if replica.is_leader() {
            let log = &mut replica.node.raft.raft_log;
            log.commit_to(applied_index.min(log.last_index()));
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
    let message = build_snapshot_message(&mut group.replica.lock(), receiver, index)
        .ok_or_else(|| io::Error::other("the leader or the configuration changed"))?;
    let request = PeerRequest::InstallSnapshot {
        sender: context.node_id,
        index,
        message,
    };
    connection.send(&request, Instant::now() + CHUNK_TIMEOUT)?;

    let sender = ChunkSender {
        context,
        connection: &mut connection,
        next_send: Instant::now(),
    };
    let mut output = BufWriter::with_capacity(CHUNK_BYTES, sender);
    write_state(&mut output)?;
    output
        .into_inner()
        .map_err(io::IntoInnerError::into_error)?;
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
    index: u64,
    message: GroupMessage,
) -> Result<(), NodeError> {
    let mut input = ChunkReceiver {
        connection,
        chunk: Bytes::new(),
        is_complete: false,
    };
    {
        // A transfer that its sender abandoned can hold the lock until its own timeout.
        let is_removed = group.apply_lock.try_lock_for(CHUNK_TIMEOUT);
        if is_removed.as_deref() != Some(&false) {
            return Err(io::Error::other("the replica is busy or removed").into());
        }
        if index > group.machine.get_applied_index() {
            group.machine.restore_snapshot(&mut input)?;
            tracing::info!(group = %group.id, index, "installed a snapshot");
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

/// Sends a stream as checksummed frames at `snapshot_rate`.
struct ChunkSender<'a> {
    context: &'a Context,
    connection: &'a mut Connection,
    next_send: Instant,
}

impl Write for ChunkSender<'_> {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        let chunk = &data[..data.len().min(CHUNK_BYTES)];
        if chunk.is_empty() {
            return Ok(0);
        }
        let now = Instant::now();
        if !self
            .context
            .lifecycle
            .sleep(self.next_send.saturating_duration_since(now))
        {
            return Err(io::Error::other("the node is stopping"));
        }
        let chunk_seconds = chunk.len() as f64 / self.context.config.snapshot_rate.as_u64() as f64;
        self.next_send = self.next_send.max(now) + Duration::from_secs_f64(chunk_seconds);
        pagestage_fault::check_io("store.snapshot.send")?;
        self.connection
            .send(
                &Bytes::copy_from_slice(chunk),
                Instant::now() + CHUNK_TIMEOUT,
            )
            .map_err(io::Error::other)?;
        Ok(chunk.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

struct ChunkReceiver<'a> {
    connection: &'a mut Connection,
    chunk: Bytes,
    is_complete: bool,
}

impl Read for ChunkReceiver<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.chunk.is_empty() && !self.is_complete {
            self.chunk = self
                .connection
                .receive(Instant::now() + CHUNK_TIMEOUT)
                .map_err(io::Error::other)?;
            self.is_complete = self.chunk.is_empty();
        }
        (&mut self.chunk).reader().read(buffer)
    }
}
