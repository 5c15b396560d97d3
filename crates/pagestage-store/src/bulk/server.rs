//! The server side of the bulk channel.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pagestage_client::bulk::{RESPONSE_TIMEOUT, check_timeout, receive_chunks, send_chunks};
use pagestage_client::{ClientError, StoreClient};
use pagestage_proto::bulk::{
    BulkNodeState, BulkRequest, BulkResponse, BulkResult, CreditRequest, RelayedPut,
};
use pagestage_proto::extent_format::{
    ExtentFormatError, ExtentHeader, ExtentIndex, MAX_EXTENT_BYTES,
};
use pagestage_proto::{BuildId, BuilderKey, ExtentDescriptor, ExtentId, StoreError};
use pagestage_scheduler::{Credit, Work, lower_thread_priority, yield_cpu_if_due};
use pagestage_transport::{Connection, Identity, TransportError};

use super::BulkNode;
use super::catalog::answer_query;
use super::inventory::{compute_local_digests, list_intact_copies};
use super::reclaim::get_local_manifest;
use super::relay::try_fetch_extent;
use super::repair_copy::{FETCH_TIMEOUT, assemble_copy};
use crate::authorization::{AnyRequest, authorize_request};
use crate::database::BuildExtents;
use crate::disk::{check_write_duration, is_disk_full};
use crate::error::build_unavailable_error;

/// A connection without a request for this long is closed, which ends its thread.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// Longest wait for credit. The answer that follows it shows the client that the node is alive.
const CREDIT_WAIT: Duration = Duration::from_millis(200);

/// Least time between two [`BulkResponse::InProgress`]. It is well below [`RESPONSE_TIMEOUT`].
const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);

/// Tells the client that bytes have arrived, unless `last_report_time` is recent.
fn report_progress(connection: &mut Connection, last_report_time: &mut Instant) {
    if last_report_time.elapsed() >= PROGRESS_INTERVAL {
        *last_report_time = Instant::now();
        // A copy for a repair continues without its client, and a put fails at its next read.
        let _ = (connection.enqueue(&BulkResult::Ok(BulkResponse::InProgress)))
            .and_then(|()| connection.try_flush());
    }
}

/// Why a request did not succeed.
enum RequestError {
    /// The client may ask again.
    Throttled,
    /// The client is told, and the connection stays open.
    Refused(StoreError),
    /// The connection is unusable.
    Transport(TransportError),
}

impl From<StoreError> for RequestError {
    fn from(error: StoreError) -> Self {
        Self::Refused(error)
    }
}

impl From<TransportError> for RequestError {
    fn from(error: TransportError) -> Self {
        Self::Transport(error)
    }
}

impl From<io::Error> for RequestError {
    fn from(error: io::Error) -> Self {
        tracing::warn!(%error, "a bulk request failed");
        Self::Refused(if is_disk_full(&error) {
            StoreError::StoreFull
        } else {
            build_unavailable_error(error)
        })
    }
}

/// The response, or `None` if the handler has sent it.
type RequestResult = Result<Option<BulkResponse>, RequestError>;

pub(super) fn serve_connection(node: &BulkNode, connection: Connection, identity: &Identity) {
    lower_thread_priority();
    let mut session = Session {
        node,
        connection,
        identity,
        confirmed_job: None,
    };
    let error = loop {
        if let Err(error) = session.serve_request() {
            break error;
        }
    };
    tracing::debug!(%identity, %error, "a bulk connection ended");
}

struct Session<'a> {
    node: &'a BulkNode,
    connection: Connection,
    identity: &'a Identity,
    /// The last assignment that a leader has confirmed for this connection.
    confirmed_job: Option<(BuildId, BuilderKey)>,
}

impl Session<'_> {
    fn serve_request(&mut self) -> Result<(), TransportError> {
        let request = self.connection.receive(Instant::now() + IDLE_TIMEOUT)?;
        match self.handle_request(request) {
            Ok(None) => Ok(()),
            Ok(Some(response)) => self.send_result(Ok(response)),
            Err(RequestError::Throttled) => self.send_result(Ok(BulkResponse::Throttled)),
            Err(RequestError::Refused(error)) => self.send_result(Err(error)),
            Err(RequestError::Transport(error)) => Err(error),
        }
    }

    fn send_result(&mut self, result: BulkResult) -> Result<(), TransportError> {
        self.connection
            .send(&result, Instant::now() + FETCH_TIMEOUT)
    }

    fn handle_request(&mut self, request: BulkRequest) -> RequestResult {
        authorize_request(self.identity, AnyRequest::Bulk(&request))?;
        let node = self.node;
        Ok(Some(match request {
            BulkRequest::AcquireLogCredit(request) => {
                let work = Work::LoggedPages(request.build);
                acquire_write_credit(node, work, request.byte_count, request.priority)?;
                return self.send_grant().map(|()| None);
            }
            BulkRequest::AcquireExtentCredit(request) => {
                self.receive_extent(request)?;
                pagestage_fault::hit("bulk.extent.reply");
                BulkResponse::Done
            }
            BulkRequest::AcquireBuilderCredit(request, key) => {
                self.check_assignment(request.build, key)?;
                self.receive_extent(request)?;
                BulkResponse::Done
            }
            // Unframed bytes of unknown length follow, so the connection cannot continue.
            BulkRequest::PutExtent { .. } | BulkRequest::PutRelayedExtent(_) => {
                return Err(self.reject_sequence());
            }
            BulkRequest::TakeRetainedExtent(id) => return self.forward_extent(id).map(|()| None),
            BulkRequest::GetNodeState => BulkResponse::NodeState(BulkNodeState {
                inventory_version: node.storage.get_inventory_version(),
                is_full: node.storage.is_full(),
            }),
            BulkRequest::ListExtents(build) => {
                BulkResponse::Extents(list_intact_copies(node, build))
            }
            BulkRequest::GetInventoryDigests(builds) => {
                BulkResponse::InventoryDigests(compute_local_digests(node, &builds))
            }
            BulkRequest::GetExtent(id) => return self.send_extent(id).map(|()| None),
            BulkRequest::CopyExtent(descriptor) => {
                copy_extent(node, &descriptor, &mut self.connection)?;
                BulkResponse::Done
            }
            BulkRequest::ReleaseExtents(build, extents) => {
                if node.storage.count_extents(build) > 0 {
                    node.surplus.record_release(build, extents);
                }
                BulkResponse::Done
            }
            BulkRequest::DiscardExtents(build, sequences) => {
                discard_extents(node, build, sequences)?;
                BulkResponse::Done
            }
            BulkRequest::GetDispositions(queries) => BulkResponse::Dispositions(
                queries
                    .iter()
                    .map(|query| answer_query(node, query))
                    .collect(),
            ),
            BulkRequest::GetManifest(build, history) => BulkResponse::Manifest(
                get_local_manifest(node, build, history).ok_or(StoreError::BuildNotFound(build))?,
            ),
        }))
    }

    /// Fails unless the leader of the build's database confirms that `build` names `key` (B5).
    fn check_assignment(&mut self, build: BuildId, key: BuilderKey) -> Result<(), StoreError> {
        if self.confirmed_job != Some((build, key)) {
            let map = self.node.cluster.get_cluster_map();
            let mut client =
                StoreClient::from_cluster_map(self.node.peers.connector().clone(), &map);
            client.set_timeout(Some(RESPONSE_TIMEOUT / 2));
            (client.check_assignment(build, key)).map_err(|error| match error {
                ClientError::Store(error) => error,
                error => build_unavailable_error(error),
            })?;
            self.confirmed_job = Some((build, key));
        }
        Ok(())
    }

    fn send_grant(&mut self) -> Result<(), RequestError> {
        if !pagestage_fault::is_triggered("bulk.credit.drop_reply") {
            let has_foreground_load = self.node.scheduler.has_foreground_load();
            self.send_result(Ok(BulkResponse::CreditGranted {
                has_foreground_load,
            }))?;
        }
        pagestage_fault::hit("bulk.credit.granted");
        Ok(())
    }

    /// Tells the client that a grant and `PutExtent` did not pair up, and ends the connection.
    fn reject_sequence(&mut self) -> RequestError {
        let detail = "PutExtent must directly follow a granted AcquireExtentCredit".to_owned();
        let result = self.send_result(Err(StoreError::InvalidRequest { detail }));
        result.err().unwrap_or(TransportError::Closed).into()
    }

    /// Grants the credit, receives the extent and makes it durable.
    fn receive_extent(&mut self, request: CreditRequest) -> Result<(), RequestError> {
        let node = self.node;
        check_not_draining(node)?;
        check_undecided(node, request.build)?;
        if pagestage_fault::is_triggered("bulk.extent.outdated_refusal") {
            return Err(StoreError::BuildEnded(request.build).into());
        }
        let work = Work::Upload(request.build);
        let _credit = acquire_write_credit(node, work, request.byte_count, request.priority)?;
        let mut extent = node.buffers.take_buffer(request.byte_count)?;
        self.send_grant()?;
        let (index, relayed_put) =
            (self.receive_put(request.build, &mut extent)).inspect_err(|error| {
                if let RequestError::Transport(_) = error {
                    node.metrics.expired_credits.inc();
                }
            })?;
        let is_duplicate = has_intact_copy(node, &index.header)?;
        let extent = Arc::new(extent);
        if let Some(put) = relayed_put {
            let id = index.header.id;
            let is_retained = (node.relay).try_retain_extent(id, &extent, put.recipient_count);
            self.send_result(Ok(BulkResponse::Received { is_retained }))?;
        }
        if !is_duplicate {
            node.storage
                .append_extent(index, &extent, &node.scheduler)?;
        }
        Ok(())
    }

    /// Fills `extent` from the client or the source that it names, and validates it.
    fn receive_put(
        &mut self,
        build: BuildId,
        extent: &mut [u8],
    ) -> Result<(ExtentIndex, Option<RelayedPut>), RequestError> {
        let timeout = self.node.config.credit_timeout;
        let mut request = self.connection.receive(Instant::now() + timeout)?;
        if let BulkRequest::PutRelayedExtent(put @ RelayedPut { sequence, .. }) = request
            && let Some(source) = put.source
        {
            if try_fetch_extent(self.node, source, ExtentId { build, sequence }, extent)
                && let Ok(index) = validate_upload(self.node, build, extent, put.verify_pages)
                && index.header.id.sequence == sequence
            {
                return Ok((index, Some(put)));
            }
            self.node.metrics.failed_relays.inc();
            self.send_result(Ok(BulkResponse::RelayFailed))?;
            request = self.connection.receive(Instant::now() + timeout)?;
        }
        let (verify_pages, put) = match request {
            BulkRequest::PutExtent { verify_pages } => (verify_pages, None),
            BulkRequest::PutRelayedExtent(put) if put.source.is_none() => {
                (put.verify_pages, Some(put))
            }
            _ => return Err(self.reject_sequence()),
        };
        let mut last_report_time = Instant::now();
        receive_chunks(&mut self.connection, extent, |connection, stall| {
            if stall.is_zero() {
                report_progress(connection, &mut last_report_time);
            }
            check_timeout(stall, timeout)
        })?;
        Ok((
            validate_upload(self.node, build, extent, verify_pages)?,
            put,
        ))
    }

    /// Takes no credit: this node has granted one for the extent, and so has the recipient.
    fn forward_extent(&mut self, id: ExtentId) -> Result<(), RequestError> {
        let extent = self.node.relay.take_extent(id)?;
        pagestage_fault::check_io("bulk.relay.forward")?;
        self.node.metrics.relayed_bytes.inc_by(extent.len() as u64);
        self.send_copy(&extent, Work::Upload(id.build))
    }

    fn send_copy(&mut self, copy: &[u8], work: Work) -> Result<(), RequestError> {
        let stored_bytes = copy.len() as u32;
        self.send_result(Ok(BulkResponse::ExtentFollows { stored_bytes }))?;
        Ok(send_chunks(
            &mut self.connection,
            copy,
            (&self.node.scheduler, work),
            false,
            |stall| check_timeout(stall, FETCH_TIMEOUT),
        )?)
    }

    fn send_extent(&mut self, id: ExtentId) -> Result<(), RequestError> {
        let node = self.node;
        let extent = (node.storage.find_extent(id)).ok_or(StoreError::ExtentNotFound(id))?;
        let stored_bytes = extent.header().stored_bytes;
        // The requester holds a slot on its own node. Waiting for one here could deadlock two nodes
        // that repair from each other. After the timeout the copy is sent anyway, so that repair
        // also advances at the floor rate.
        let _credit = (node.scheduler).acquire(Work::Repair, stored_bytes.into(), RESPONSE_TIMEOUT);
        let mut copy = node.buffers.take_buffer(stored_bytes)?;
        node.storage.read_copy(&extent, &mut copy)?;
        self.send_copy(&copy, Work::Repair)
    }
}

fn check_undecided(node: &BulkNode, build: BuildId) -> Result<(), StoreError> {
    let has_ended = || {
        (node.cluster.get_build_extents(build))
            .is_some_and(|(_, extents)| extents != BuildExtents::Undecided)
    };
    if has_ended() {
        // The refusal is final for the writer, whose epoch only a lost history may have ended (R13).
        node.cluster.confirm_history(build.database)?;
        // The node may have replaced its replica meanwhile.
        if has_ended() {
            return Err(StoreError::BuildEnded(build));
        }
    }
    Ok(())
}

/// Deletes at the rate of an upload, because the extents' replacements may need the space (R6).
fn discard_extents(node: &BulkNode, build: BuildId, sequences: Vec<u32>) -> Result<(), StoreError> {
    check_undecided(node, build)?;
    for sequence in sequences {
        if let Some(extent) = node.storage.find_extent(ExtentId { build, sequence }) {
            node.storage.remove_extent(extent.header().id);
            (node.wait_for_credit(Work::Deletion, extent.get_stored_bytes()))
                .map_err(|_| build_unavailable_error("the node is stopping"))?;
        }
    }
    Ok(())
}

fn check_not_draining(node: &BulkNode) -> Result<(), StoreError> {
    if node.is_draining(&node.cluster.get_cluster_map()) {
        let detail = format!("store node {} is draining", node.id);
        return Err(StoreError::Unavailable { detail });
    }
    Ok(())
}

fn acquire_write_credit(
    node: &BulkNode,
    work: Work,
    byte_count: u32,
    priority: u8,
) -> Result<Credit<'_>, RequestError> {
    if byte_count as usize > MAX_EXTENT_BYTES {
        let detail = format!("{byte_count} bytes exceed the extent limit of {MAX_EXTENT_BYTES}");
        return Err(StoreError::InvalidRequest { detail }.into());
    }
    let is_full = match work {
        // They can go to no other node, and the limits on extents do not apply to them.
        Work::LoggedPages(_) => node.cluster.is_log_full(),
        _ => node.storage.is_full(),
    };
    if is_full {
        return Err(StoreError::StoreFull.into());
    }
    let needs_buffer = matches!(work, Work::Upload(_) | Work::Repair);
    // Stalled writes keep their slots, and a client would wait for one of those indefinitely.
    if needs_buffer {
        check_write_duration(node.storage.pending_writes.get_longest_duration())
            .map_err(build_unavailable_error)?;
    }
    let slot_limits = needs_buffer.then(|| node.config.get_slot_limits());
    let credit = (node.scheduler).acquire_with_options(
        work,
        byte_count.into(),
        CREDIT_WAIT,
        priority,
        slot_limits,
    );
    if credit.is_none() {
        node.metrics.throttled_requests.inc();
    }
    credit.ok_or(RequestError::Throttled)
}

fn validate_upload(
    node: &BulkNode,
    build: BuildId,
    extent: &[u8],
    verify_pages: bool,
) -> Result<ExtentIndex, StoreError> {
    // After the timeout it runs without a slot, because the sender would give up (I5).
    let _slot =
        (node.scheduler).acquire_cpu_slot(Work::Upload(build), extent.len() as u64, CREDIT_WAIT);
    let index = ExtentIndex::validate_in_steps(extent, verify_pages, yield_cpu_if_due).map_err(
        |error| match error {
            // After `Corrupt`, the writer would find its own copy intact and resend it indefinitely.
            ExtentFormatError::UnknownVersion(_) => StoreError::InvalidRequest {
                detail: format!("this store node cannot read the extents of build {build}: {error}; upgrade all nodes together"),
            },
            _ => StoreError::Corrupt {
                detail: format!("an extent of build {build} arrived damaged: {error}"),
            },
        },
    )?;
    // The role was checked against the credit's build only.
    let extent_build = index.header.id.build;
    if extent_build != build {
        let detail = format!("the credit is for build {build}, and the extent for {extent_build}");
        return Err(StoreError::InvalidRequest { detail });
    }
    Ok(index)
}

/// Returns whether the request is a duplicate. Fails if it would change an extent's content.
fn has_intact_copy(node: &BulkNode, header: &ExtentHeader) -> Result<bool, StoreError> {
    match node.storage.find_extent(header.id) {
        Some(extent) if extent.header() != header => {
            let ExtentId { build, sequence } = header.id;
            let detail = format!("extent {sequence} of build {build} exists with other content");
            Err(StoreError::InvalidRequest { detail })
        }
        extent => Ok(extent.is_some_and(|extent| !extent.is_damaged())),
    }
}

/// Stores a copy of an extent that other nodes hold (R7).
fn copy_extent(
    node: &BulkNode,
    descriptor: &ExtentDescriptor,
    connection: &mut Connection,
) -> Result<(), RequestError> {
    check_not_draining(node)?;
    if has_intact_copy(node, &descriptor.into())? {
        return Ok(());
    }
    let _credit = acquire_write_credit(node, Work::Repair, descriptor.stored_bytes, 1)?;
    let mut extent = node.buffers.take_buffer(descriptor.stored_bytes)?;
    let mut peer_copy = node.buffers.take_buffer(descriptor.stored_bytes)?;
    let mut last_report_time = Instant::now();
    let on_progress = || report_progress(connection, &mut last_report_time);
    let index = assemble_copy(node, descriptor, &mut extent, &mut peer_copy, on_progress)?;
    drop(peer_copy);
    node.storage
        .append_extent(index, &extent, &node.scheduler)?;
    node.metrics.repaired_extents.inc();
    Ok(())
}
