//! The reads of a foreground connection that are background work (R6).

use std::time::Instant;

use pagestage_proto::{
    BuildId, PAGE_SIZE, READ_PROGRESS_INTERVAL, Response, ResponseResult, compute_encoded_size,
};
use pagestage_scheduler::{Credit, PeerReading, Scheduler, Work};
use pagestage_transport::{Connection, TransportError};

use super::{SEND_TIMEOUT, Service};

/// Reads take credit in steps of at least this size. A single page would otherwise wait for a whole extent.
const MIN_STEP_BYTES: u64 = 64 << 10;

/// A connection, and what its background reads have not paid for.
pub(super) struct ReadSession<'a> {
    pub connection: Connection,
    /// The value of the last [`pagestage_proto::Request::SetReadPacing`].
    pub is_background: bool,
    service: &'a Service,
    scheduler: &'a Scheduler,
    /// That of the last background read.
    work: Option<Work>,
    unpaid_bytes: u64,
    /// Whether the next response is that of a background read.
    has_pending_response: bool,
}

impl<'a> ReadSession<'a> {
    pub fn new(service: &'a Service, connection: Connection) -> Self {
        Self {
            connection,
            is_background: false,
            service,
            scheduler: service.groups.context.directory.get_scheduler(),
            work: None,
            unpaid_bytes: 0,
            has_pending_response: false,
        }
    }

    /// Waits for the credit for the earlier reads, however long that takes (I2). The caller is about
    /// to serve another read, and holds nothing yet.
    pub fn pay_for_reads(&mut self) -> Result<(), TransportError> {
        if let Some(work) = self.work
            && self.is_background
            && self.unpaid_bytes >= MIN_STEP_BYTES
        {
            let (scheduler, byte_count) = (self.scheduler, std::mem::take(&mut self.unpaid_bytes));
            self.wait_with_progress(|| {
                scheduler.acquire(work, byte_count, READ_PROGRESS_INTERVAL)
            })?;
        }
        Ok(())
    }

    /// Waits until a background read of `block_count` blocks of `build` may run.
    pub fn begin_read(
        &mut self,
        build: BuildId,
        block_count: u32,
    ) -> Result<Credit<'a>, TransportError> {
        let (scheduler, work) = (self.scheduler, Work::Scan(build));
        let byte_count = count_bytes(block_count);
        self.wait_with_progress(|| {
            scheduler.acquire_cpu_slot(work, byte_count, READ_PROGRESS_INTERVAL)
        })
    }

    /// Charges a background read that has succeeded.
    pub fn record_read(&mut self, build: BuildId, block_count: u32) {
        self.work = Some(Work::Scan(build));
        self.unpaid_bytes += count_bytes(block_count);
        self.has_pending_response = true;
        let metrics = &self.service.groups.context.metrics;
        metrics.background_read_pages.inc_by(block_count.into());
    }

    /// Sends `response`, through the link's window if it answers a background read (I3).
    pub fn send_response(&mut self, response: &ResponseResult) -> Result<(), TransportError> {
        let (scheduler, mut permit) = (self.scheduler, None);
        if std::mem::take(&mut self.has_pending_response)
            && scheduler.has_foreground_load()
            && let Some(work) = self.work
        {
            let socket = self.connection.get_socket().clone();
            let byte_count = compute_encoded_size(response) as u64;
            permit = Some(self.wait_with_progress(|| {
                scheduler.acquire_link_permit(
                    work,
                    &socket,
                    PeerReading::Deferred,
                    byte_count,
                    READ_PROGRESS_INTERVAL,
                )
            })?);
        }
        self.connection.enqueue(response)?;
        self.connection.try_flush()?;
        drop(permit);
        self.connection.flush(Instant::now() + SEND_TIMEOUT)
    }

    /// Repeats `attempt` until it succeeds, and tells the client after each failure that the node is alive.
    fn wait_with_progress<T>(
        &mut self,
        attempt: impl Fn() -> Option<T>,
    ) -> Result<T, TransportError> {
        loop {
            if let Some(value) = attempt() {
                return Ok(value);
            } else if self.service.is_stopping() {
                return Err(TransportError::Closed);
            }
            let message = ResponseResult::Ok(Response::InProgress);
            (self.connection).send(&message, Instant::now() + SEND_TIMEOUT)?;
        }
    }
}

/// `block_count` is not validated yet, and must not push its build's share far into the future.
fn count_bytes(block_count: u32) -> u64 {
    u64::from(block_count.min(pagestage_proto::MAX_READ_BLOCKS)) * PAGE_SIZE as u64
}
