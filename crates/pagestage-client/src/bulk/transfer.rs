//! Delivery of one encoded extent to its holders (R2, R6).
//!
//! Each copy has its own connection, credit and acknowledgement, whichever node sends its bytes. For
//! a relay, the other copies' credits are requested when the first has arrived. A granted credit is
//! used at once and never waits for another node's, so concurrent publishes cannot deadlock.

use std::time::{Duration, Instant};

use pagestage_proto::bulk::{
    BulkRequest, BulkResponse, BulkResult, CreditRequest, EXTENT_COPY_COUNT, RelayedPut,
};
use pagestage_proto::extent_format::ExtentIndex;
use pagestage_proto::{ExtentId, StoreError, StoreNodeId, WaitReason};
use pagestage_scheduler::Work;
use pagestage_transport::{Connection, TransportError, wait_readable};

use super::budget::TransferPermit;
use super::control::REPORTED_CREDIT_WAIT;
use super::placement::{Exclusions, NodeLease, NodeSelector};
use super::{
    BulkError, BulkPool, CANCELLATION_CHECK_INTERVAL, PublishControl, RESPONSE_TIMEOUT,
    Replication, SILENT_NODE_TIMEOUT, UploadError, check_timeout, send_chunks,
};

/// Time that a node has to take more bytes of an extent, or to make it durable, while its other
/// transfers succeed.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum CopyStage {
    AwaitingCredit,
    /// The node is taking the extent from its source.
    Fetching,
    /// The extent has been sent, and the other copies wait for its arrival.
    Receiving,
    AwaitingDurability,
}

/// One copy in flight.
struct PendingCopy<'a> {
    lease: NodeLease<'a>,
    connection: Connection,
    stage: CopyStage,
    /// Time spent polling for the next response. Time spent sending other copies does not count.
    wait_time: Duration,
    /// What the node reported with its credit.
    has_foreground_load: bool,
}

enum CopyProgress {
    Pending,
    Throttled,
    Durable,
}

/// The state of one extent's delivery.
pub(super) struct Transfer<'a> {
    pool: &'a BulkPool,
    selector: &'a NodeSelector,
    control: &'a PublishControl,
    replication: Replication,
    id: ExtentId,
    extent: &'a [u8],
    /// Called while a node is slow, to learn whether the store has lost it.
    refresh_membership: &'a dyn Fn(),
    pending_copies: Vec<PendingCopy<'a>>,
    exclusions: Exclusions,
    holders: Vec<StoreNodeId>,
    /// The node that was asked to verify every page. Copies are identical, so one suffices.
    verifier: Option<StoreNodeId>,
    /// The node that retains the extent for the other copies.
    source: Option<StoreNodeId>,
}

impl<'a> Transfer<'a> {
    pub(super) fn new(
        pool: &'a BulkPool,
        selector: &'a NodeSelector,
        control: &'a PublishControl,
        replication: Replication,
        id: ExtentId,
        extent: &'a [u8],
        refresh_membership: &'a dyn Fn(),
    ) -> Self {
        Self {
            pool,
            selector,
            control,
            replication,
            id,
            extent,
            refresh_membership,
            pending_copies: Vec::new(),
            exclusions: Exclusions::default(),
            holders: Vec::new(),
            verifier: None,
            source: None,
        }
    }

    /// Sends copies until the extent has all of them or no node is left to try, and returns the
    /// holders of durable copies. Another call tries the failed nodes again.
    pub(super) fn send_copies(&mut self) -> Result<&[StoreNodeId], UploadError> {
        self.exclusions.failed_nodes.clear();
        let control = self.control;
        // A paused publish holds no permit.
        let begin_transfer = || {
            let guard = control.begin_transfer();
            TransferPermit::acquire(control).map(|permit| (guard, permit))
        };
        let mut guard = begin_transfer()?;
        loop {
            self.control.check_not_cancelled()?;
            let must_pause =
                self.control.is_pause_requested() && self.count_unassigned_copies() > 0;
            if !must_pause {
                self.request_credits()?;
            }
            if self.pending_copies.is_empty() {
                if !must_pause {
                    return Ok(&self.holders);
                }
                drop(guard);
                guard = begin_transfer()?;
                continue;
            }
            if (self.pending_copies.iter()).any(|copy| copy.wait_time >= RESPONSE_TIMEOUT) {
                (self.refresh_membership)();
            }
            let start = Instant::now();
            let connections = self.pending_copies.iter().map(|copy| &copy.connection);
            wait_readable(connections, None, start + CANCELLATION_CHECK_INTERVAL)?;
            // The limit keeps a pause of this process from counting against the nodes.
            let wait_time = start.elapsed().min(CANCELLATION_CHECK_INTERVAL);
            for _ in 0..self.pending_copies.len() {
                let mut copy = self.pending_copies.remove(0);
                copy.wait_time += wait_time;
                self.advance_copy(copy)?;
            }
        }
    }

    /// Returns the nodes that hold a durable copy.
    pub(super) fn finish(self) -> Result<Vec<StoreNodeId>, UploadError> {
        // The verifier failed, and no later copy took its role.
        if self.verifier.is_none() {
            ExtentIndex::validate(self.extent, true)?;
        }
        Ok(self.holders)
    }

    fn count_unassigned_copies(&self) -> usize {
        EXTENT_COPY_COUNT - self.holders.len() - self.pending_copies.len()
    }

    fn can_start_copy(&self) -> bool {
        let awaits_source = self.replication == Replication::Relay
            && self.source.is_none()
            && (self.pending_copies.iter()).any(|copy| copy.stage != CopyStage::AwaitingDurability);
        self.count_unassigned_copies() > 0 && !awaits_source
    }

    fn request_credits(&mut self) -> Result<(), UploadError> {
        while self.can_start_copy()
            && let Some(lease) = self.selector.select_node(&self.exclusions)
        {
            self.exclusions.assigned_nodes.push(lease.member.id);
            let credit = CreditRequest {
                build: self.id.build,
                byte_count: self.extent.len() as u32,
                priority: self.control.get_priority(),
            };
            let request = match self.control.builder_key {
                Some(key) => BulkRequest::AcquireBuilderCredit(credit, key),
                None => BulkRequest::AcquireExtentCredit(credit),
            };
            match self.pool.start_request(&lease.member, &request) {
                Ok(connection) => self.pending_copies.push(PendingCopy {
                    lease,
                    connection,
                    stage: CopyStage::AwaitingCredit,
                    wait_time: Duration::ZERO,
                    has_foreground_load: false,
                }),
                Err(error) => self.handle_failure(&lease, error.into())?,
            }
        }
        Ok(())
    }

    fn advance_copy(&mut self, mut copy: PendingCopy<'a>) -> Result<(), UploadError> {
        let node = copy.lease.member.id;
        match self.poll_copy(&mut copy) {
            Ok(CopyProgress::Pending) => self.pending_copies.push(copy),
            Ok(CopyProgress::Throttled) => {
                // The next selection may prefer a node that is less busy.
                self.unassign_node(node);
                self.pool.release_connection(node, copy.connection);
            }
            Ok(CopyProgress::Durable) => {
                copy.lease.record_success();
                self.holders.push(node);
                self.pool.release_connection(node, copy.connection);
            }
            Err(error) => self.handle_failure(&copy.lease, error)?,
        }
        Ok(())
    }

    fn poll_copy(&mut self, copy: &mut PendingCopy<'_>) -> Result<CopyProgress, BulkError> {
        use CopyStage::*;
        if copy.stage == AwaitingCredit && copy.wait_time > REPORTED_CREDIT_WAIT {
            self.control.record_wait(WaitReason::Credits);
        }
        let response = copy.connection.try_receive::<BulkResult>()?.transpose()?;
        match (copy.stage, response) {
            (_, None) if copy.has_timed_out() => return Err(TransportError::Timeout.into()),
            (_, None) => {}
            (_, Some(BulkResponse::InProgress)) => copy.wait_time = Duration::ZERO,
            (AwaitingCredit, Some(BulkResponse::Throttled)) => return Ok(CopyProgress::Throttled),
            (
                AwaitingCredit,
                Some(BulkResponse::CreditGranted {
                    has_foreground_load,
                }),
            ) => {
                copy.has_foreground_load = has_foreground_load;
                pagestage_fault::hit("upload.extent.granted");
                self.put_copy(copy)?;
            }
            (Fetching, Some(BulkResponse::RelayFailed)) => {
                self.source = None;
                self.put_copy(copy)?;
            }
            (Fetching | Receiving, Some(BulkResponse::Received { is_retained })) => {
                (copy.stage, copy.wait_time) = (AwaitingDurability, Duration::ZERO);
                if is_retained {
                    self.source = Some(copy.lease.member.id);
                }
            }
            (AwaitingDurability, Some(BulkResponse::Done)) => return Ok(CopyProgress::Durable),
            _ => return Err(BulkError::UnexpectedResponse),
        }
        Ok(CopyProgress::Pending)
    }

    /// Uses the credit of `copy`, which is not in `pending_copies` during the call.
    fn put_copy(&mut self, copy: &mut PendingCopy<'_>) -> Result<(), TransportError> {
        let node = copy.lease.member.id;
        let recipient_count = match self.replication {
            Replication::FanOut => 0,
            Replication::Relay => (self.count_unassigned_copies() - 1)
                .min(self.selector.count_eligible_domains(&self.exclusions)),
        };
        // A source does not verify, so that no recipient waits for the decompression.
        if recipient_count == 0 {
            self.verifier.get_or_insert(node);
        }
        let verify_pages = self.verifier == Some(node);
        let relayed_put = BulkRequest::PutRelayedExtent(RelayedPut {
            sequence: self.id.sequence,
            source: self.source,
            recipient_count: recipient_count as u8,
            verify_pages,
        });
        let (request, stage) = match (self.source, recipient_count) {
            (Some(_), _) => (relayed_put, CopyStage::Fetching),
            (None, 1..) => (relayed_put, CopyStage::Receiving),
            (None, 0) => (
                BulkRequest::PutExtent { verify_pages },
                CopyStage::AwaitingDurability,
            ),
        };
        (copy.stage, copy.wait_time) = (stage, Duration::ZERO);
        copy.connection
            .send(&request, Instant::now() + RESPONSE_TIMEOUT)?;
        if stage != CopyStage::Fetching {
            send_chunks(
                &mut copy.connection,
                self.extent,
                (&self.control.scheduler, Work::Upload(self.id.build)),
                copy.has_foreground_load,
                |stall| self.check_send_stall(&copy.lease, stall),
            )?;
        }
        Ok(())
    }

    fn check_send_stall(
        &self,
        lease: &NodeLease<'_>,
        stall: Duration,
    ) -> Result<(), TransportError> {
        (self.control.check_not_cancelled()).map_err(|_| TransportError::Closed)?;
        if stall < RESPONSE_TIMEOUT {
            return Ok(());
        }
        (self.refresh_membership)();
        match lease.is_node_silent() {
            true => Err(TransportError::Timeout),
            false => check_timeout(stall, ACKNOWLEDGEMENT_TIMEOUT),
        }
    }

    fn unassign_node(&mut self, node: StoreNodeId) {
        (self.exclusions.assigned_nodes).retain(|assigned| *assigned != node);
    }

    /// Records the failure of one node. Fails if other nodes would fail in the same way.
    fn handle_failure(
        &mut self,
        lease: &NodeLease<'_>,
        error: BulkError,
    ) -> Result<(), UploadError> {
        let node = lease.member.id;
        self.control.check_not_cancelled()?;
        error.check_not_refused()?;
        if let BulkError::Store(StoreError::Corrupt { .. }) = error {
            ExtentIndex::validate(self.extent, true)?;
        }
        if !lease.has_node_failed() {
            tracing::warn!(build = %self.id.build, %node, %error, "cannot store an extent");
        }
        lease.record_failure(error.is_store_full());
        self.unassign_node(node);
        self.exclusions.failed_nodes.push(node);
        self.verifier.take_if(|verifier| *verifier == node);
        self.source.take_if(|source| *source == node);
        Ok(())
    }
}

impl PendingCopy<'_> {
    fn has_timed_out(&self) -> bool {
        if self.wait_time < SILENT_NODE_TIMEOUT {
            return false;
        }
        let timeout = match (self.stage, self.lease.is_node_silent()) {
            (CopyStage::AwaitingCredit, true) => SILENT_NODE_TIMEOUT,
            (CopyStage::AwaitingCredit, false) | (_, true) => RESPONSE_TIMEOUT,
            _ if self.lease.has_node_failed() => RESPONSE_TIMEOUT,
            _ => ACKNOWLEDGEMENT_TIMEOUT,
        };
        self.wait_time >= timeout
    }
}
