//! The reads of a foreground connection that are background work (R6).

use std::time::Instant;

use pagestage_proto::{
    BuildId, PAGE_SIZE, READ_PROGRESS_INTERVAL, Response, ResponseResult, compute_encoded_size,
};
use pagestage_scheduler::{Credit, PeerReading, Scheduler, Work};
use pagestage_transport::{Connection, RequestSlot, TransportError};

use super::{SEND_TIMEOUT, Service};

/// Reads take credit in steps of at least this size. A single page would otherwise wait for a whole extent.
const MIN_STEP_BYTES: u64 = 64 << 10;

/// What the background reads of a connection have not paid for.
#[derive(Default)]
pub(super) struct ReadPacing {
    /// The value of the last [`pagestage_proto::Request::SetReadPacing`].
    pub is_background: bool,
    /// That of the last background read.
    work: Option<Work>,
    unpaid_bytes: u64,
}

/// A connection during one request.
pub(super) struct ReadSession<'a> {
    connection: &'a mut Connection,
    pub pacing: &'a mut ReadPacing,
    service: &'a Service,
    scheduler: &'a Scheduler,
    /// Whether the next response is that of a background read.
    has_pending_response: bool,
}

impl<'a> ReadSession<'a> {
    pub fn new(
        service: &'a Service,
        connection: &'a mut Connection,
        pacing: &'a mut ReadPacing,
    ) -> Self {
        Self {
            connection,
            pacing,
            service,
            scheduler: service.groups.context.directory.get_scheduler(),
            has_pending_response: false,
        }
    }

    /// Waits for the credit for the earlier reads, however long that takes (I2), and returns true.
    /// Returns false if another connection needs `slot` first. The caller is about to serve another
    /// read, and holds nothing else yet.
    pub fn pay_for_reads(&mut self, slot: &RequestSlot<'_>) -> Result<bool, TransportError> {
        if let Some(work) = self.pacing.work
            && self.pacing.is_background
            && self.pacing.unpaid_bytes >= MIN_STEP_BYTES
        {
            let byte_count = self.pacing.unpaid_bytes;
            while (self
                .scheduler
                .acquire(work, byte_count, READ_PROGRESS_INTERVAL))
            .is_none()
            {
                self.report_progress()?;
                if slot.is_contended() {
                    return Ok(false);
                }
            }
            self.pacing.unpaid_bytes = 0;
        }
        Ok(true)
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
        self.pacing.work = Some(Work::Scan(build));
        self.pacing.unpaid_bytes += count_bytes(block_count);
        self.has_pending_response = true;
        let metrics = &self.service.groups.context.metrics;
        metrics.background_read_pages.inc_by(block_count.into());
    }

    /// Sends `response`, through the link's window if it answers a background read (I3).
    pub fn send_response(&mut self, response: &ResponseResult) -> Result<(), TransportError> {
        let (scheduler, mut permit) = (self.scheduler, None);
        if std::mem::take(&mut self.has_pending_response)
            && scheduler.has_foreground_load()
            && let Some(work) = self.pacing.work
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
            }
            self.report_progress()?;
        }
    }

    fn report_progress(&mut self) -> Result<(), TransportError> {
        if self.service.is_stopping() {
            return Err(TransportError::Closed);
        }
        let message = ResponseResult::Ok(Response::InProgress);
        (self.connection).send(&message, Instant::now() + SEND_TIMEOUT)
    }
}

/// `block_count` is not validated yet, and must not push its build's share far into the future.
fn count_bytes(block_count: u32) -> u64 {
    u64::from(block_count.min(pagestage_proto::MAX_READ_BLOCKS)) * PAGE_SIZE as u64
}
