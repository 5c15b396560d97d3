//! The status, the space limits and the drop of a whole database (Q1, Q5, R16).

use std::time::{Duration, Instant};

use pagestage_proto::{DatabaseId, DatabaseStatus, Request, Response, StoreError, WriterEpoch};

use crate::{ClientError, Route, StoreClient};

const LEASE_CHECK_INTERVAL: Duration = Duration::from_millis(100);

impl StoreClient {
    /// Returns `None` if the database does not exist. It is linearizable.
    pub fn get_database_status(
        &mut self,
        database: DatabaseId,
    ) -> Result<Option<DatabaseStatus>, ClientError> {
        match self.send_request(
            Route::Leader(database),
            &Request::GetDatabaseStatus { database },
        ) {
            Ok(Response::DatabaseStatus(status)) => Ok(Some(status)),
            Ok(_) => Err(ClientError::UnexpectedResponse),
            Err(ClientError::Store(StoreError::DatabaseNotFound(_))) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Has each replica's node keep `reserved_bytes` free for the database. Its log then accepts
    /// pages on a full store, so the writer must follow the [`pagestage_proto::SpaceGrant`]s (Q2).
    pub fn reserve_space(
        &mut self,
        writer: WriterEpoch,
        reserved_bytes: u64,
    ) -> Result<(), ClientError> {
        let request = Request::ReserveSpace {
            writer,
            reserved_bytes,
        };
        self.send_request(Route::Leader(writer.database), &request)
            .map(drop)
    }

    /// Sets the database's quota, or removes it. The writer learns of it with its next heartbeat.
    pub fn set_quota(
        &mut self,
        database: DatabaseId,
        quota_bytes: Option<u64>,
    ) -> Result<(), ClientError> {
        let request = Request::SetQuota {
            database,
            quota_bytes,
        };
        self.send_request(Route::Leader(database), &request)
            .map(drop)
    }

    /// Deletes the database of `status`, unless a writer has attached since that was read.
    ///
    /// It waits for the leases of a writer that has stopped, and fails with [`StoreError::WriterActive`]
    /// as soon as one is renewed. The nodes free the space afterwards.
    pub fn drop_database(&mut self, status: &DatabaseStatus) -> Result<(), ClientError> {
        let (database, start_time) = (status.database, Instant::now());
        let request = Request::DropDatabase {
            database,
            expected_epoch: status.epoch,
        };
        loop {
            match self.send_request(Route::Leader(database), &request) {
                Ok(Response::Done) | Err(ClientError::Store(StoreError::DatabaseNotFound(_))) => {
                    return Ok(());
                }
                Ok(_) => return Err(ClientError::UnexpectedResponse),
                Err(ClientError::Store(StoreError::ReadLeaseLive(_))) => {}
                Err(error @ ClientError::Store(StoreError::WriterActive { .. })) => {
                    let waited_ms = start_time.elapsed().as_millis();
                    let writer =
                        (self.get_database_status(database)?).and_then(|status| status.writer);
                    let silence_ms = writer.and_then(|writer| writer.silence_ms);
                    if silence_ms.is_some_and(|silence_ms| u128::from(silence_ms) < waited_ms) {
                        return Err(error);
                    }
                }
                Err(error) => return Err(error),
            }
            std::thread::sleep(LEASE_CHECK_INTERVAL);
        }
    }
}
