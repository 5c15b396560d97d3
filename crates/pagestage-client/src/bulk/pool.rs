//! Reusable connections of the bulk channel.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use pagestage_proto::bulk::{BulkRequest, BulkResponse, BulkResult};
use pagestage_proto::{StoreMember, StoreNodeId};
use pagestage_transport::{Channel, Connection, Connector, TransportError, wait_readable};
use parking_lot::Mutex;

use super::budget::IdlePermit;
use super::{BulkError, CANCELLATION_CHECK_INTERVAL, check_timeout, receive_chunks};

/// Age at which [`BulkPool::close_idle_connections`] closes a connection.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

/// Age from which a connection is not reused, because another machine may have the node's name.
const MAX_CONNECTION_AGE: Duration = Duration::from_secs(10);

/// Sends bulk requests to store nodes from any number of threads. It keeps at most as many
/// connections to a node as were in use at one time.
#[derive(Debug)]
pub struct BulkPool {
    connector: Connector,
    idle_connections: Mutex<HashMap<StoreNodeId, Vec<IdleConnection>>>,
    is_closed: AtomicBool,
}

/// A connection with the time of its last use.
type IdleConnection = (Connection, Instant, IdlePermit);

/// A request of [`BulkPool::call_all`].
enum Call {
    Pending(Box<Connection>),
    Complete(Result<BulkResponse, BulkError>),
}

impl BulkPool {
    /// Returns a pool without connections.
    pub fn new(connector: Connector) -> Self {
        Self {
            connector,
            idle_connections: Mutex::default(),
            is_closed: AtomicBool::new(false),
        }
    }

    /// Returns the connector, for connections on other channels.
    pub fn connector(&self) -> &Connector {
        &self.connector
    }

    /// Makes current and later calls time out promptly.
    pub fn close(&self) {
        self.is_closed.store(true, Ordering::Relaxed);
    }

    /// Releases the descriptors that a past peak of concurrent requests left open.
    pub fn close_idle_connections(&self) {
        for connections in self.idle_connections.lock().values_mut() {
            connections.retain(|(_, last_use, _)| last_use.elapsed() < IDLE_TIMEOUT);
        }
    }

    /// Makes the next requests look up their addresses again.
    pub fn close_all_idle_connections(&self) {
        self.idle_connections.lock().clear();
    }

    /// Sends `request` to `member` and waits for the response.
    pub fn call(
        &self,
        member: &StoreMember,
        request: &BulkRequest,
        timeout: Duration,
    ) -> Result<BulkResponse, BulkError> {
        self.call_all([(member, request)], timeout).remove(0)
    }

    /// Sends all requests at once, and returns their results in the same order. `timeout` starts again
    /// at each [`BulkResponse::InProgress`].
    pub fn call_all<'a>(
        &self,
        requests: impl IntoIterator<Item = (&'a StoreMember, &'a BulkRequest)>,
        timeout: Duration,
    ) -> Vec<Result<BulkResponse, BulkError>> {
        let mut start_time = Instant::now();
        let mut calls = Vec::from_iter(requests.into_iter().map(|(member, request)| {
            match self.start_request(member, request) {
                Ok(connection) => (member.id, Call::Pending(Box::new(connection))),
                Err(error) => (member.id, Call::Complete(Err(error.into()))),
            }
        }));
        loop {
            let pending = Vec::from_iter(calls.iter().filter_map(|(_, call)| match call {
                Call::Pending(connection) => Some(&**connection),
                Call::Complete(_) => None,
            }));
            if pending.is_empty() || self.wait_for_input(pending, start_time + timeout).is_err() {
                break;
            }
            calls = (calls.into_iter())
                .map(|(node, call)| (node, self.poll_call(node, call, &mut start_time)))
                .collect();
        }
        Vec::from_iter(calls.into_iter().map(|(_, call)| match call {
            Call::Pending(_) => Err(TransportError::Timeout.into()),
            Call::Complete(result) => result,
        }))
    }

    /// Fills `buffer` with the extent that `request` names, which has its size. It is not validated.
    /// The fetch fails after `timeout` without a byte, or if `on_progress` does.
    pub fn fetch_extent(
        &self,
        member: &StoreMember,
        request: &BulkRequest,
        buffer: &mut [u8],
        timeout: Duration,
        mut on_progress: impl FnMut() -> Result<(), TransportError>,
    ) -> Result<(), BulkError> {
        let deadline = Instant::now() + timeout;
        let mut connection = self.start_request(member, request)?;
        let response = loop {
            self.wait_for_input([&connection], deadline)?;
            if let Some(result) = connection.try_receive::<BulkResult>()? {
                break result?;
            }
        };
        let stored_bytes = buffer.len() as u32;
        if response != (BulkResponse::ExtentFollows { stored_bytes }) {
            return Err(BulkError::UnexpectedResponse);
        }
        receive_chunks(&mut connection, buffer, |_, stall| match stall {
            _ if self.is_closed.load(Ordering::Relaxed) => Err(TransportError::Timeout),
            Duration::ZERO => on_progress(),
            _ => check_timeout(stall, timeout),
        })?;
        self.release_connection(member.id, connection);
        Ok(())
    }

    /// Starts to send `request` on an idle or new connection, without blocking.
    pub(super) fn start_request(
        &self,
        member: &StoreMember,
        request: &BulkRequest,
    ) -> Result<Connection, TransportError> {
        let mut connection = match self.take_idle_connection(member.id) {
            Some(connection) => connection,
            None => (self.connector).start_connect(member.id, &member.address, Channel::Bulk)?,
        };
        connection.enqueue(request)?;
        connection.try_flush()?;
        Ok(connection)
    }

    /// Keeps `connection`, which has no request in flight, for reuse if the process's budget allows.
    pub(super) fn release_connection(&self, node: StoreNodeId, connection: Connection) {
        if let Some(permit) = IdlePermit::try_acquire() {
            let mut idle_connections = self.idle_connections.lock();
            (idle_connections.entry(node).or_default()).push((connection, Instant::now(), permit));
        }
    }

    /// Skips the connections that the node has closed, so that its restart fails no later request.
    fn take_idle_connection(&self, node: StoreNodeId) -> Option<Connection> {
        loop {
            let (mut connection, ..) = self.idle_connections.lock().get_mut(&node)?.pop()?;
            if connection.get_open_time().elapsed() < MAX_CONNECTION_AGE
                && let Ok(None) = connection.try_receive::<BulkResult>()
            {
                return Some(connection);
            }
        }
    }

    fn wait_for_input<'a>(
        &self,
        connections: impl IntoIterator<Item = &'a Connection>,
        deadline: Instant,
    ) -> Result<(), TransportError> {
        let now = Instant::now();
        if now >= deadline || self.is_closed.load(Ordering::Relaxed) {
            return Err(TransportError::Timeout);
        }
        let wake_time = deadline.min(now + CANCELLATION_CHECK_INTERVAL);
        Ok(wait_readable(connections, None, wake_time)?)
    }

    fn poll_call(&self, node: StoreNodeId, call: Call, progress_time: &mut Instant) -> Call {
        let Call::Pending(mut connection) = call else {
            return call;
        };
        match connection.try_receive::<BulkResult>() {
            Ok(None) => Call::Pending(connection),
            Ok(Some(Ok(BulkResponse::InProgress))) => {
                *progress_time = Instant::now();
                Call::Pending(connection)
            }
            Ok(Some(result)) => {
                self.release_connection(node, *connection);
                Call::Complete(result.map_err(Into::into))
            }
            Err(error) => Call::Complete(Err(error.into())),
        }
    }
}
