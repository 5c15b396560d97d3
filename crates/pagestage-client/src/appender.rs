//! Pipelined, idempotent appends to a database's log (R1).

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use pagestage_proto::{
    AppendRequest, AppendResponse, Codec, DatabaseId, Lsn, MAX_APPEND_BYTES, Record, StoreError,
    StoreNodeId, WriterEpoch,
};
use pagestage_transport::{Channel, Connection, Refusal, TransportError, Waker, wait_readable};

use crate::log_compression::LogCompressor;
use crate::{ClientError, StoreClient, SubmittedLog};

/// Silence after which the appender first checks whether the leader has changed. The check costs a
/// healthy leader one linearizable read, and otherwise returns as soon as there is a successor.
const MIN_LEADER_CHECK_INTERVAL: Duration = Duration::from_millis(15);
const MAX_LEADER_CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// Bound on one leader lookup, so that [`LogAppender::wait_for_progress`] returns during an outage.
const LEADER_LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);
/// Silence after which the connection to an unchanged leader is replaced. It doubles, so that a
/// batch on a slow link still arrives.
const MIN_RECONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_RECONNECT_TIMEOUT: Duration = Duration::from_secs(40);
/// Delay after a connection that ended without an acknowledgement.
const RECONNECT_DELAY: Duration = Duration::from_millis(20);
const FULL_STORE_DELAY: Duration = Duration::from_millis(100);

struct Batch {
    request: AppendRequest,
    last_lsn: Lsn,
    size_bytes: usize,
}

/// Sends one epoch's records to the leader in order, and resends the unacknowledged ones after a
/// failover. It retries until the store refuses the epoch, or its log is not this writer's.
pub struct LogAppender {
    client: StoreClient,
    compressor: LogCompressor,
    database: DatabaseId,
    log: SubmittedLog,
    submitted_lsn: Lsn,
    durable_lsn: Lsn,
    in_flight: VecDeque<Batch>,
    in_flight_bytes: usize,
    leader: Option<(StoreNodeId, Connection)>,
    /// The current connection has made a record durable.
    has_acknowledgement: bool,
    is_store_full: bool,
    reconnect_timeout: Duration,
    last_progress_time: Instant,
    next_leader_check_time: Instant,
}

impl LogAppender {
    /// Continues the log after `last_lsn`, as returned by [`StoreClient::attach_writer`].
    pub fn new(client: &StoreClient, writer: WriterEpoch, last_lsn: Lsn) -> Self {
        let mut client = client.clone();
        client.set_timeout(Some(LEADER_LOOKUP_TIMEOUT));
        Self {
            client,
            compressor: LogCompressor::new(Codec::default(), None),
            database: writer.database,
            log: SubmittedLog::new(writer, last_lsn),
            submitted_lsn: last_lsn,
            durable_lsn: last_lsn,
            in_flight: VecDeque::new(),
            in_flight_bytes: 0,
            leader: None,
            has_acknowledgement: false,
            is_store_full: false,
            reconnect_timeout: MIN_RECONNECT_TIMEOUT,
            last_progress_time: Instant::now(),
            next_leader_check_time: Instant::now(),
        }
    }

    /// Changes the codec of the page images that are submitted from now on.
    pub fn set_codec(&mut self, codec: Codec) {
        self.compressor = LogCompressor::new(codec, None);
    }

    /// Returns the LSN up to which the store has acknowledged all records.
    pub fn get_durable_lsn(&self) -> Lsn {
        self.durable_lsn
    }

    /// Returns the handle through which another thread renews the read lease.
    pub fn get_submitted_log(&self) -> SubmittedLog {
        self.log.clone()
    }

    /// Returns the node to which the appender is connected.
    pub fn get_leader(&self) -> Option<StoreNodeId> {
        self.leader.as_ref().map(|(node, _)| *node)
    }

    /// Returns the size of the unacknowledged records before compression. The caller bounds it.
    pub fn get_in_flight_bytes(&self) -> usize {
        self.in_flight_bytes
    }

    /// Returns the number of unacknowledged batches.
    pub fn count_in_flight_batches(&self) -> usize {
        self.in_flight.len()
    }

    /// Returns whether the store has refused pages since its last acknowledgement, as a full one does
    /// for a database without a reservation (Q2).
    pub fn is_store_full(&self) -> bool {
        self.is_store_full
    }

    /// Compresses the images of `records`, gives the records the next LSNs, starts to send them
    /// without blocking, and returns the last LSN. Each must be smaller than [`MAX_APPEND_BYTES`].
    pub fn submit_records(&mut self, records: Vec<Record>) -> Lsn {
        self.compressor.push_batch(records);
        let records = self.compressor.wait_for_batch().unwrap_or_default();
        if self.in_flight.is_empty() && self.leader.is_some() {
            self.record_progress();
        }
        let mut records = records.into_iter().peekable();
        while let Some(first_record) = records.next() {
            let mut size_bytes = first_record.estimate_size();
            let mut batch_records = vec![first_record];
            while let Some(record) =
                records.next_if(|record| size_bytes + record.estimate_size() <= MAX_APPEND_BYTES)
            {
                size_bytes += record.estimate_size();
                batch_records.push(record);
            }
            self.submit_batch(batch_records, size_bytes);
        }
        self.submitted_lsn
    }

    fn submit_batch(&mut self, records: Vec<Record>, size_bytes: usize) {
        // It precedes the send, because the answer to a heartbeat can then name the batch's end.
        let (start, end) = self.log.add_batch(&records);
        self.submitted_lsn = end.lsn;
        let request = AppendRequest {
            writer: self.log.get_writer(),
            start,
            records,
        };
        if let Some((_, connection)) = &mut self.leader
            && connection
                .enqueue(&request)
                .and_then(|()| connection.try_flush())
                .is_err()
        {
            self.disconnect_leader();
        }
        self.in_flight_bytes += size_bytes;
        self.in_flight.push_back(Batch {
            request,
            last_lsn: self.submitted_lsn,
            size_bytes,
        });
    }

    /// Waits for an acknowledgement, `waker` or `timeout`, and returns the durable LSN. It may
    /// return early, and up to a second late during a failover. An error is final for the epoch.
    pub fn wait_for_progress(
        &mut self,
        timeout: Duration,
        waker: Option<&Waker>,
    ) -> Result<Lsn, ClientError> {
        let mut deadline = Instant::now() + timeout;
        if !self.in_flight.is_empty() {
            deadline = deadline.min(self.next_leader_check_time);
        }
        let connection = self.leader.as_ref().map(|(_, connection)| connection);
        wait_readable(connection, waker, deadline)
            .map_err(|error| ClientError::Setup(error.into()))?;
        self.receive_acknowledgements()?;
        if !self.in_flight.is_empty() && Instant::now() >= self.next_leader_check_time {
            self.follow_leader()?;
        }
        Ok(self.durable_lsn)
    }

    /// Submits `records` and waits until they are durable, or for at most about `timeout`.
    pub fn append_records(
        &mut self,
        records: Vec<Record>,
        timeout: Duration,
    ) -> Result<Lsn, ClientError> {
        let start_time = Instant::now();
        let last_lsn = self.submit_records(records);
        while self.durable_lsn < last_lsn {
            let remaining = timeout.checked_sub(start_time.elapsed());
            self.wait_for_progress(
                remaining.ok_or(ClientError::Timeout {
                    timeout,
                    last_error: None,
                })?,
                None,
            )?;
        }
        Ok(last_lsn)
    }

    fn receive_acknowledgements(&mut self) -> Result<(), ClientError> {
        while let Some((node, connection)) = &mut self.leader {
            match connection.try_receive::<AppendResponse>() {
                Ok(None) => break,
                Ok(Some(Ok(log_end))) => {
                    self.log.acknowledge_position(log_end)?;
                    self.acknowledge_lsn(log_end.lsn);
                }
                Ok(Some(Err(StoreError::StoreFull))) => self.handle_full_store(),
                Ok(Some(Err(error))) => match self.log.convert_error(error) {
                    ClientError::Store(error) if error.is_retryable() => {
                        tracing::debug!(database = %self.database, %node, %error, "resending the log");
                        self.disconnect_leader();
                    }
                    error => return Err(error),
                },
                Err(cause @ TransportError::Refused(Refusal::ChannelDenied { .. })) => {
                    return Err(ClientError::Transport { node: *node, cause });
                }
                // The cause can be this node's certificate or clock. On a new connection, the lookup
                // of the leader has another node take over, or fails if all of them refuse.
                Err(cause) if cause.is_permanent() => {
                    tracing::debug!(database = %self.database, %node, %cause, "cannot connect to the leader");
                    self.client.pool.close_connection(*node);
                    self.disconnect_leader();
                }
                failure => {
                    tracing::debug!(database = %self.database, %node, ?failure, "resending the log");
                    self.disconnect_leader();
                }
            }
        }
        Ok(())
    }

    fn handle_full_store(&mut self) {
        self.disconnect_leader();
        self.is_store_full = true;
        self.next_leader_check_time += FULL_STORE_DELAY;
    }

    fn acknowledge_lsn(&mut self, lsn: Lsn) {
        self.has_acknowledgement |= lsn > self.durable_lsn;
        self.durable_lsn = lsn;
        while let Some(batch) = self.in_flight.pop_front_if(|batch| batch.last_lsn <= lsn) {
            self.in_flight_bytes -= batch.size_bytes;
            self.is_store_full = false;
        }
        if self.last_progress_time.elapsed() < MIN_RECONNECT_TIMEOUT / 2 {
            self.reconnect_timeout = MIN_RECONNECT_TIMEOUT;
        }
        self.record_progress();
    }

    fn record_progress(&mut self) {
        self.last_progress_time = Instant::now();
        self.next_leader_check_time = self.last_progress_time + MIN_LEADER_CHECK_INTERVAL;
    }

    fn disconnect_leader(&mut self) {
        self.leader = None;
        self.next_leader_check_time = Instant::now();
        if !std::mem::take(&mut self.has_acknowledgement) {
            self.next_leader_check_time += RECONNECT_DELAY;
        }
    }

    /// Finds the leader, and resends all unacknowledged batches unless it already has them.
    fn follow_leader(&mut self) -> Result<(), ClientError> {
        let node = match self.client.find_leader(self.database) {
            Err(ClientError::Timeout { .. }) => return Ok(()),
            result => result?,
        };
        let is_connected = self
            .leader
            .as_ref()
            .is_some_and(|(connected_node, _)| *connected_node == node);
        let silence = self.last_progress_time.elapsed();
        if is_connected && silence < self.reconnect_timeout {
            self.next_leader_check_time = Instant::now()
                + (silence / 4).clamp(MIN_LEADER_CHECK_INTERVAL, MAX_LEADER_CHECK_INTERVAL);
            return Ok(());
        }
        if is_connected {
            self.reconnect_timeout = (2 * self.reconnect_timeout).min(MAX_RECONNECT_TIMEOUT);
        }
        self.disconnect_leader();
        let Ok(mut connection) = self.client.pool.open_connection(node, Channel::Log) else {
            return Ok(());
        };
        for batch in &self.in_flight {
            connection
                .enqueue(&batch.request)
                .map_err(|cause| ClientError::Transport { node, cause })?;
        }
        self.leader = Some((node, connection));
        self.record_progress();
        Ok(())
    }
}
