//! The requests of builders, and of writers that use them.

use std::time::Duration;

use bytes::Bytes;
use pagestage_proto::{
    BuildId, BuilderKey, BuilderPoll, BuilderStatus, DatabaseId, JobId, JobMessage, JobRequest,
    JobResponse, JobUpdate, Request, Response,
};

use crate::client::{call_expecting, generate_token};
use crate::{ClientError, Route, StoreClient};

/// Returns a key for a new builder process.
pub fn generate_builder_key() -> Result<BuilderKey, ClientError> {
    let [high, low] = [generate_token()?, generate_token()?].map(u128::from);
    Ok(BuilderKey(high << 64 | low))
}

impl StoreClient {
    /// Returns the builders that serve `database`. After an election, they return within a second.
    pub fn list_builders(
        &mut self,
        database: DatabaseId,
    ) -> Result<Vec<BuilderStatus>, ClientError> {
        let request = Request::Job(database, JobRequest::ListBuilders);
        call_expecting!(self, Route::Leader(database), request, Response::Job(JobResponse::Builders(builders)) => builders)
    }

    /// Keeps a builder in the pool of `database`, and returns its jobs. It waits up to `timeout` for
    /// them to change.
    pub fn poll_jobs(
        &mut self,
        database: DatabaseId,
        poll: BuilderPoll,
        timeout: Duration,
    ) -> Result<Vec<JobId>, ClientError> {
        let timeout_ms = timeout.as_millis() as u32;
        let request = Request::Job(database, JobRequest::Poll { poll, timeout_ms });
        call_expecting!(self, Route::Leader(database), request, Response::Job(JobResponse::Jobs(jobs)) => jobs)
    }

    /// Fails unless `build` is running, and its writer has assigned it to `key`.
    pub fn check_assignment(&mut self, build: BuildId, key: BuilderKey) -> Result<(), ClientError> {
        let (database, build) = (build.database, build.generation);
        let request = Request::Job(database, JobRequest::CheckAssignment { build, key });
        call_expecting!(self, Route::Leader(database), request, Response::Job(JobResponse::Assigned) => ())
    }
}

/// One side's end of a job. It delivers each message once, also across elections, if the two sides
/// take turns.
#[derive(Debug)]
pub struct JobChannel {
    database: DatabaseId,
    job: JobId,
    key: BuilderKey,
    is_writer: bool,
    last_message: Option<JobMessage>,
    is_last_message_stored: bool,
    received_sequence: u32,
}

/// The result of [`JobChannel::exchange`].
#[derive(Debug)]
pub struct Exchange {
    /// The other side's next message.
    pub payload: Option<Bytes>,
    /// The other side's status. It is empty while the leader has none.
    pub status: Bytes,
}

impl JobChannel {
    /// The first exchange assigns the job to `key`.
    pub fn for_writer(database: DatabaseId, job: JobId, key: BuilderKey) -> Self {
        Self {
            is_writer: true,
            ..Self::for_builder(database, job, key)
        }
    }

    pub fn for_builder(database: DatabaseId, job: JobId, key: BuilderKey) -> Self {
        Self {
            database,
            job,
            key,
            is_writer: false,
            last_message: None,
            is_last_message_stored: false,
            received_sequence: 0,
        }
    }

    /// Makes the next exchanges send `payload`. It replaces a message that has not been delivered.
    pub fn enqueue_message(&mut self, payload: Bytes) {
        let sequence = (self.last_message.as_ref()).map_or(1, |message| message.sequence + 1);
        self.last_message = Some(JobMessage { sequence, payload });
        self.is_last_message_stored = false;
    }

    /// Sends `status` and the last message, and waits up to `timeout` for the other side's next one.
    pub fn exchange(
        &mut self,
        client: &mut StoreClient,
        status: Bytes,
        timeout: Duration,
    ) -> Result<Exchange, ClientError> {
        let (database, job, key) = (self.database, self.job, self.key);
        let update = JobUpdate {
            message: (self.last_message.clone()).filter(|_| !self.is_last_message_stored),
            status,
            received_sequence: self.received_sequence,
            timeout_ms: timeout.as_millis() as u32,
        };
        let request = match self.is_writer {
            true => JobRequest::UpdateAsWriter { job, key, update },
            false => JobRequest::UpdateAsBuilder { job, key, update },
        };
        let request = Request::Job(database, request);
        let delivery = call_expecting!(client, Route::Leader(database), request, Response::Job(JobResponse::Delivery(delivery)) => delivery)?;
        self.is_last_message_stored = (self.last_message.as_ref())
            .is_some_and(|message| message.sequence == delivery.stored_sequence);
        if let Some(message) = &delivery.message {
            self.received_sequence = message.sequence;
        }
        Ok(Exchange {
            payload: delivery.message.map(|message| message.payload),
            status: delivery.status,
        })
    }
}
