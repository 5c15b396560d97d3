//! Delivery of one encoded extent to its holders (R2, R6).
//!
//! Credit is requested from all holders at once, and each copy is sent as soon as its credit
//! arrives. A transfer never waits for one node's credit while it holds another's, so concurrent
//! publishes cannot deadlock.

use std::time::{Duration, Instant};

use pagestage_proto::bulk::{
    BulkRequest, BulkResponse, BulkResult, CreditRequest, EXTENT_COPY_COUNT,
};
use pagestage_proto::extent_format::ExtentIndex;
use pagestage_proto::{BuildId, StoreError, StoreNodeId, WaitReason};
use pagestage_transport::{Connection, TransportError, wait_readable};

use super::placement::{NodeLease, NodeSelector};
use super::{
    BulkError, BulkPool, CANCELLATION_CHECK_INTERVAL, PublishControl, RESPONSE_TIMEOUT,
    UploadError, yield_cpu_if_due,
};

/// Time that a node has to make an extent durable while its other transfers succeed.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(10);

/// A node must accept this many bytes per [`RESPONSE_TIMEOUT`].
const SEND_CHUNK_BYTES: usize = 256 << 10;

/// A wait for credit that is longer than this is reported as the publish's wait reason.
const REPORTED_CREDIT_WAIT: Duration = Duration::from_millis(20);

/// One copy in flight.
struct PendingCopy<'a> {
    lease: NodeLease<'a>,
    connection: Connection,
    is_sent: bool,
    /// Time spent polling for the next response. Time spent sending other copies does not count.
    wait_time: Duration,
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
    build: BuildId,
    extent: &'a [u8],
    pending_copies: Vec<PendingCopy<'a>>,
    /// Nodes that hold a copy, are receiving one, or have failed in the current attempt.
    excluded_nodes: Vec<StoreNodeId>,
    holders: Vec<StoreNodeId>,
    /// The node that was asked to verify every page. Copies are identical, so one suffices.
    verifier: Option<StoreNodeId>,
}

impl<'a> Transfer<'a> {
    pub(super) fn new(
        pool: &'a BulkPool,
        selector: &'a NodeSelector,
        control: &'a PublishControl,
        build: BuildId,
        extent: &'a [u8],
    ) -> Self {
        Self {
            pool,
            selector,
            control,
            build,
            extent,
            pending_copies: Vec::new(),
            excluded_nodes: Vec::new(),
            holders: Vec::new(),
            verifier: None,
        }
    }

    /// Sends copies until the extent has all of them or no node is left to try, and returns the
    /// nodes that hold a durable copy. Another call tries the failed nodes again.
    pub(super) fn send_copies(&mut self) -> Result<&[StoreNodeId], UploadError> {
        self.excluded_nodes.clone_from(&self.holders);
        loop {
            self.control.check_not_cancelled()?;
            self.request_credits()?;
            if self.pending_copies.is_empty() {
                return Ok(&self.holders);
            }
            let start = Instant::now();
            let connections = self.pending_copies.iter().map(|copy| &copy.connection);
            wait_readable(connections, None, start + CANCELLATION_CHECK_INTERVAL)?;
            // The limit keeps a pause of this process from counting against the nodes.
            let wait_time = start.elapsed().min(CANCELLATION_CHECK_INTERVAL);
            for mut copy in std::mem::take(&mut self.pending_copies) {
                copy.wait_time += wait_time;
                self.advance_copy(copy)?;
            }
        }
    }

    fn request_credits(&mut self) -> Result<(), UploadError> {
        while self.holders.len() + self.pending_copies.len() < EXTENT_COPY_COUNT
            && let Some(lease) = self.selector.select_node(&self.excluded_nodes)
        {
            self.excluded_nodes.push(lease.member.id);
            let request = BulkRequest::AcquireExtentCredit(CreditRequest {
                build: self.build,
                byte_count: self.extent.len() as u32,
                priority: self.control.get_priority(),
            });
            match self.pool.start_request(&lease.member, &request) {
                Ok(connection) => self.pending_copies.push(PendingCopy {
                    lease,
                    connection,
                    is_sent: false,
                    wait_time: Duration::ZERO,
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
                self.excluded_nodes.retain(|excluded| *excluded != node);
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
        if !copy.is_sent && copy.wait_time > REPORTED_CREDIT_WAIT {
            self.control.record_wait(WaitReason::Credits);
        }
        match copy.connection.try_receive::<BulkResult>()?.transpose()? {
            None if copy.has_timed_out() => Err(TransportError::Timeout.into()),
            None => Ok(CopyProgress::Pending),
            Some(BulkResponse::Throttled) if !copy.is_sent => Ok(CopyProgress::Throttled),
            Some(BulkResponse::CreditGranted) if !copy.is_sent => {
                self.send_copy(copy)?;
                Ok(CopyProgress::Pending)
            }
            Some(BulkResponse::Done) if copy.is_sent => Ok(CopyProgress::Durable),
            Some(_) => Err(BulkError::UnexpectedResponse),
        }
    }

    fn send_copy(&mut self, copy: &mut PendingCopy<'_>) -> Result<(), TransportError> {
        pagestage_fault::hit("upload.extent.granted");
        let node = copy.lease.member.id;
        let verify_pages = *self.verifier.get_or_insert(node) == node;
        (copy.connection).enqueue(&BulkRequest::PutExtent { verify_pages })?;
        for chunk in self.extent.chunks(SEND_CHUNK_BYTES) {
            yield_cpu_if_due();
            (copy.connection).send_raw(chunk, Instant::now() + RESPONSE_TIMEOUT)?;
        }
        copy.is_sent = true;
        copy.wait_time = Duration::ZERO;
        Ok(())
    }

    /// Records the failure of one node. Fails if other nodes would fail in the same way.
    fn handle_failure(
        &mut self,
        lease: &NodeLease<'_>,
        error: BulkError,
    ) -> Result<(), UploadError> {
        let node = lease.member.id;
        error.check_not_refused()?;
        if let BulkError::Store(StoreError::Corrupt { .. }) = error {
            ExtentIndex::validate(self.extent, true)?;
        }
        if !lease.has_node_failed() {
            tracing::warn!(build = %self.build, %node, %error, "cannot store an extent");
        }
        lease.record_failure(error.is_store_full());
        self.verifier.take_if(|verifier| *verifier == node);
        Ok(())
    }
}

impl PendingCopy<'_> {
    fn has_timed_out(&self) -> bool {
        self.wait_time >= ACKNOWLEDGEMENT_TIMEOUT
            || self.wait_time >= RESPONSE_TIMEOUT && (!self.is_sent || self.lease.has_node_failed())
    }
}
