//! Becoming the writer of a database (R1).
//!
//! Every attach names the epoch that its caller has read. A request that arrives after another
//! epoch has started therefore changes nothing.

use std::time::{Duration, Instant};

use pagestage_proto::{
    DatabaseId, Epoch, Lsn, Request, Response, StoreError, WriterEpoch, WriterId,
};

use crate::client::{call_expecting, generate_token};
use crate::{ClientError, Route, StoreClient};

/// The wait for another writer's lease lasts this long, or [`LEASE_TIMEOUT_FACTOR`] times the
/// store's `writer_lease` if that is longer. A new leader starts with a full lease.
const MIN_LEASE_TIMEOUT: Duration = Duration::from_secs(25);
const LEASE_TIMEOUT_FACTOR: f64 = 2.5;
const LEASE_CHECK_INTERVAL: Duration = Duration::from_millis(200);
const READ_LEASE_CHECK_INTERVAL: Duration = Duration::from_millis(20);

/// One attach. However often it is sent, it starts at most one epoch.
pub struct AttachRequest {
    database: DatabaseId,
    request: Request,
}

impl AttachRequest {
    pub fn get_database(&self) -> DatabaseId {
        self.database
    }
}

impl StoreClient {
    /// Returns the last epoch that has started, or `Epoch(0)` before the first. It is linearizable.
    pub fn get_epoch(&mut self, database: DatabaseId) -> Result<Epoch, ClientError> {
        match self.send_request(Route::Leader(database), &Request::GetEpoch { database }) {
            Ok(Response::Epoch(epoch)) => Ok(epoch),
            Ok(_) => Err(ClientError::UnexpectedResponse),
            Err(ClientError::Store(StoreError::DatabaseNotFound(_))) => Ok(Epoch(0)),
            Err(error) => Err(error),
        }
    }

    /// Returns a request that fails with [`StoreError::EpochChanged`] if another epoch starts after
    /// this call. `force` fences another writer whose lease is still live.
    pub fn prepare_attach(
        &mut self,
        database: DatabaseId,
        writer: WriterId,
        force: bool,
    ) -> Result<AttachRequest, ClientError> {
        let request = Request::Attach {
            database,
            writer,
            token: generate_token()?,
            force,
            expected_epoch: self.get_epoch(database)?,
        };
        Ok(AttachRequest { database, request })
    }

    /// Becomes the writer of the database, creating it if needed. Returns the new epoch and the
    /// last LSN of the log. After a timeout, it can be called again with the same `attach`.
    ///
    /// It also waits, up to [`pagestage_proto::READ_LEASE_WAIT`], until the previous writer has
    /// stopped answering reads. That wait does not count towards the client's timeout.
    pub fn send_attach(
        &mut self,
        attach: &AttachRequest,
    ) -> Result<(WriterEpoch, Lsn), ClientError> {
        loop {
            match self.send_request(Route::Leader(attach.database), &attach.request) {
                Ok(Response::Attached { writer, last_lsn }) => return Ok((writer, last_lsn)),
                Ok(_) => return Err(ClientError::UnexpectedResponse),
                Err(ClientError::Store(StoreError::ReadLeaseLive(_))) => {}
                Err(error) => return Err(error),
            }
            self.check_interrupt()?;
            std::thread::sleep(READ_LEASE_CHECK_INTERVAL);
        }
    }

    /// Lets the next writer start at once. The node of `writer` must have stopped answering
    /// and appending, because the next epoch then continues its LSNs (R14).
    pub fn release_read_lease(&mut self, writer: WriterEpoch) -> Result<(), ClientError> {
        let request = Request::ReleaseReadLease(writer);
        call_expecting!(self, Route::Leader(writer.database), request, Response::Done => ())
    }

    fn check_interrupt(&self) -> Result<(), ClientError> {
        if (self.interrupt_check.as_ref()).is_some_and(|is_interrupted| is_interrupted()) {
            return Err(ClientError::Interrupted);
        }
        Ok(())
    }

    /// Calls [`Self::prepare_attach`] and [`Self::send_attach`].
    pub fn attach_writer(
        &mut self,
        database: DatabaseId,
        writer: WriterId,
        force: bool,
    ) -> Result<(WriterEpoch, Lsn), ClientError> {
        let attach = self.prepare_attach(database, writer, force)?;
        self.send_attach(&attach)
    }

    /// Attaches without `force`, and only if no epoch has started since `check` last succeeded.
    ///
    /// If `should_wait_for` selects the writer that has a live lease, it waits for the lease to
    /// expire. It fails with [`StoreError::WriterActive`] if that writer keeps renewing it.
    pub fn attach_after_check<E: From<ClientError>>(
        &mut self,
        database: DatabaseId,
        writer: WriterId,
        should_wait_for: impl Fn(WriterId) -> bool,
        mut check: impl FnMut(&mut Self) -> Result<(), E>,
    ) -> Result<(WriterEpoch, Lsn), E> {
        let mut wait_start_time = None;
        loop {
            let attach = self.prepare_attach(database, writer, false)?;
            check(self)?;
            match self.send_attach(&attach) {
                Err(ClientError::Store(StoreError::EpochChanged { .. })) => {}
                Err(ClientError::Store(StoreError::WriterActive {
                    writer: lease_holder,
                    lease_ms,
                    ..
                })) if should_wait_for(lease_holder)
                    && wait_start_time.get_or_insert_with(Instant::now).elapsed()
                        < compute_lease_timeout(lease_ms) =>
                {
                    std::thread::sleep(LEASE_CHECK_INTERVAL)
                }
                result => return Ok(result?),
            }
            self.check_interrupt()?;
        }
    }
}

fn compute_lease_timeout(lease_ms: u64) -> Duration {
    (Duration::from_millis(lease_ms).mul_f64(LEASE_TIMEOUT_FACTOR)).max(MIN_LEASE_TIMEOUT)
}
