//! One pipelined foreground connection per store node, with responses matched to requests.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::time::{Duration, Instant};

use pagestage_proto::{DatabaseId, Request, Response, ResponseResult, StoreError, StoreNodeId};
use pagestage_transport::{Channel, Connection, Connector, TransportError, wait_readable};

use crate::call::LeaderLatency;
use crate::routing::RoutingTable;

/// Prefetched requests that are kept; the oldest is forgotten first.
pub const MAX_PREFETCH_COUNT: usize = 512;
/// Bounds the memory of unclaimed responses. A block in an extent can take two requests.
const MAX_PREFETCH_BLOCKS: u32 = 4096;

/// Responses that the preferred node must owe beyond another's before that one gets a prefetch. A
/// short scan thus opens no further connection. Background reads have no preference, because they
/// have few requests in flight exactly when one node is their limit.
const PREFERRED_NODE_BACKLOG: usize = 2;

/// How long a node that failed is tried last.
const FAILURE_PENALTY: Duration = Duration::from_secs(1);

/// Silence after which the connection of an abandoned request is closed.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);

/// Time without a request after which a connection is closed. Every process would otherwise keep one
/// to each node that it ever sent a hedged read to.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// How long a leader may accept no connection before its followers are asked to take over. They
/// replace a dead leader sooner by themselves.
const TAKEOVER_DELAY: Duration = Duration::from_secs(2);

/// How long a node may know no leader before its connection is replaced. A machine that another has
/// replaced keeps answering so, and only a new connection looks up the name again.
const LEADERLESS_TIMEOUT: Duration = Duration::from_secs(5);

/// The first and the latest of the redirects to a node that has accepted no connection meanwhile.
struct FailedRedirects {
    first_time: Instant,
    last_time: Instant,
}

/// Identifies one sent request.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Ticket {
    pub(crate) node: StoreNodeId,
    sequence: u64,
}

struct NodeConnection {
    connection: Connection,
    /// Requests without a response, in the order in which the node answers.
    pending: VecDeque<Ticket>,
    /// When a request was abandoned, if the node has been silent since.
    silent_since: Option<Instant>,
    last_request_time: Instant,
    /// The first and the latest of a series of answers that the node knows no leader.
    leaderless_times: Option<(Instant, Instant)>,
    /// The value of the last [`Request::SetReadPacing`].
    is_paced: bool,
    /// The number of [`Response::InProgress`] that have arrived.
    progress_count: usize,
    /// The last response was no error. A node at its connection limit refuses with one.
    is_serving: bool,
}

struct Prefetch {
    request: Request,
    ticket: Ticket,
    response: Option<ResponseResult>,
}

pub(crate) struct ConnectionPool {
    pub(crate) connector: Connector,
    pub(crate) routing: RoutingTable,
    /// Whether reads are background work.
    pub(crate) is_paced: bool,
    /// Whether responses have the page images as they are stored.
    pub(crate) keeps_compression: bool,
    pub(crate) leader_latency: LeaderLatency,
    connections: BTreeMap<StoreNodeId, NodeConnection>,
    failure_times: BTreeMap<StoreNodeId, Instant>,
    failed_redirects: BTreeMap<StoreNodeId, FailedRedirects>,
    prefetches: VecDeque<Prefetch>,
    next_sequence: u64,
    last_idle_check_time: Instant,
}

/// Returns the number of blocks that `request` reads.
pub(crate) fn count_requested_blocks(request: &Request) -> u32 {
    match request {
        Request::ReadPages { range, .. } => range.block_count,
        Request::ReadExtent { block_count, .. } => *block_count,
        _ => 0,
    }
}

impl ConnectionPool {
    pub(crate) fn new(connector: Connector, routing: RoutingTable) -> Self {
        Self {
            connector,
            routing,
            is_paced: false,
            keeps_compression: false,
            leader_latency: LeaderLatency::default(),
            connections: BTreeMap::new(),
            failure_times: BTreeMap::new(),
            failed_redirects: BTreeMap::new(),
            prefetches: VecDeque::new(),
            next_sequence: 0,
            last_idle_check_time: Instant::now(),
        }
    }

    /// Starts to connect to a member.
    pub(crate) fn open_connection(
        &mut self,
        node: StoreNodeId,
        channel: Channel,
    ) -> Result<Connection, TransportError> {
        self.routing.synchronize_map();
        let Some(address) = self.routing.get_address(node) else {
            self.routing.is_stale = true;
            return Err(
                io::Error::new(io::ErrorKind::NotFound, "not a known member of the store").into(),
            );
        };
        self.connector.start_connect(node, address, channel)
    }

    /// Sends `request` without blocking.
    pub(crate) fn send_request(
        &mut self,
        node: StoreNodeId,
        request: &Request,
    ) -> Result<Ticket, TransportError> {
        let now = Instant::now();
        self.close_idle_connections(node, now);
        if (self.connections.get(&node)).is_some_and(|entry| {
            entry.pending.is_empty()
                && (entry.leaderless_times)
                    .is_some_and(|(first, last)| last - first >= LEADERLESS_TIMEOUT)
        }) {
            self.remove_connection(node);
        }
        if !self.connections.contains_key(&node) {
            let connection = self.open_connection(node, Channel::Foreground)?;
            self.connections.insert(
                node,
                NodeConnection {
                    connection,
                    pending: VecDeque::new(),
                    silent_since: None,
                    last_request_time: now,
                    leaderless_times: None,
                    is_paced: false,
                    progress_count: 0,
                    is_serving: false,
                },
            );
        }
        if std::mem::take(&mut self.routing.is_stale) {
            self.send_request(node, &Request::GetClusterMap)?;
        }
        let is_paced = self.is_paced;
        if (self.connections.get_mut(&node))
            .is_some_and(|entry| std::mem::replace(&mut entry.is_paced, is_paced) != is_paced)
        {
            self.send_request(node, &Request::SetReadPacing(is_paced))?;
        }
        self.next_sequence += 1;
        let ticket = Ticket {
            node,
            sequence: self.next_sequence,
        };
        let entry = self
            .connections
            .get_mut(&node)
            .expect("the connection was opened above");
        entry.connection.enqueue(request)?;
        entry.pending.push_back(ticket);
        entry.last_request_time = now;
        // The receive reports a failed write, or the refusal that caused it.
        match entry.connection.try_flush() {
            Err(error) if error.is_permanent() => Err(error),
            Err(TransportError::Io(error)) if error.kind() == io::ErrorKind::ConnectionRefused => {
                Err(error.into())
            }
            _ => Ok(ticket),
        }
    }

    /// Returns the response to `ticket` if it has arrived. Earlier responses go to their
    /// prefetches or are discarded.
    pub(crate) fn poll_response(
        &mut self,
        ticket: Ticket,
    ) -> Result<Option<ResponseResult>, TransportError> {
        let entry = self
            .connections
            .get_mut(&ticket.node)
            .ok_or(TransportError::Closed)?;
        while let Some(response) = entry.connection.try_receive::<ResponseResult>()? {
            if entry.silent_since.take().is_some() {
                // A node that has just resumed would stall reads while it catches up.
                self.failure_times.insert(ticket.node, Instant::now());
            }
            self.failed_redirects.remove(&ticket.node);
            entry.is_serving = response.is_ok();
            if matches!(response, Ok(Response::InProgress)) {
                entry.progress_count += 1;
                continue;
            }
            let answered = entry.pending.pop_front().ok_or(TransportError::Closed)?;
            if let Ok(Response::ClusterMap(map)) = &response {
                self.routing.update_map(map);
            }
            if let Err(StoreError::NotLeader { leader: None }) = response {
                let now = Instant::now();
                let series =
                    (entry.leaderless_times).filter(|(_, last)| now - *last < LEADERLESS_TIMEOUT);
                entry.leaderless_times = Some((series.map_or(now, |(first, _)| first), now));
            }
            if answered == ticket {
                return Ok(Some(response));
            }
            if let Some(prefetch) = self
                .prefetches
                .iter_mut()
                .find(|prefetch| prefetch.ticket == answered)
            {
                prefetch.response = Some(response);
            }
        }
        Ok(None)
    }

    /// Returns a value that changes while `node`'s next response arrives, or while the node reports
    /// that a background read waits. A foreground read behind the latter must go to another node.
    pub(crate) fn get_progress(&self, node: StoreNodeId) -> (usize, usize) {
        self.connections.get(&node).map_or((0, 0), |entry| {
            let progress_count = entry.progress_count * usize::from(self.is_paced);
            (
                entry.connection.count_buffered_input_bytes(),
                progress_count,
            )
        })
    }

    /// Waits until one of `nodes` may have a response, or until `deadline`.
    pub(crate) fn wait_for_nodes(
        &self,
        nodes: impl Iterator<Item = StoreNodeId>,
        deadline: Instant,
    ) -> io::Result<()> {
        wait_readable(
            nodes.filter_map(|node| Some(&self.connections.get(&node)?.connection)),
            None,
            deadline,
        )
    }

    /// Gives up on a request. The connection stays open, so that a paused node does not collect
    /// new ones, and its late response shows that it is back.
    pub(crate) fn abandon_request(&mut self, ticket: Ticket) {
        if let Some(entry) = self.connections.get_mut(&ticket.node) {
            entry.silent_since.get_or_insert_with(Instant::now);
        }
    }

    fn close_idle_connections(&mut self, active_node: StoreNodeId, now: Instant) {
        if now - self.last_idle_check_time < IDLE_CHECK_INTERVAL {
            return;
        }
        self.last_idle_check_time = now;
        while let Some((&node, _)) = self.connections.iter().find(|(node, entry)| {
            **node != active_node && now - entry.last_request_time > IDLE_TIMEOUT
        }) {
            self.remove_connection(node);
        }
    }

    pub(crate) fn close_connection(&mut self, node: StoreNodeId) {
        self.remove_connection(node);
        self.penalize_node(node);
    }

    /// Closes the connection that failed with `error`, and returns whether a new one is expected to
    /// work. A full node closes connections that it has served (R17), which is no failure of the node.
    /// That explains only the end of a connection from before `start_time`, so a caller retries once.
    pub(crate) fn close_failed_connection(
        &mut self,
        node: StoreNodeId,
        error: &TransportError,
        start_time: Instant,
    ) -> bool {
        let is_closed_by_node = match error {
            TransportError::Io(error) => matches!(
                error.kind(),
                io::ErrorKind::ConnectionReset | io::ErrorKind::BrokenPipe
            ),
            error => matches!(error, TransportError::Closed),
        };
        let can_reconnect = is_closed_by_node
            && self.connections.get(&node).is_some_and(|entry| {
                entry.is_serving
                    && entry.silent_since.is_none()
                    && entry.connection.get_open_time() < start_time
            });
        self.remove_connection(node);
        if !can_reconnect {
            self.penalize_node(node);
        }
        can_reconnect
    }

    fn remove_connection(&mut self, node: StoreNodeId) {
        self.connections.remove(&node);
        self.prefetches
            .retain(|prefetch| prefetch.ticket.node != node || prefetch.response.is_some());
    }

    pub(crate) fn penalize_node(&mut self, node: StoreNodeId) {
        self.failure_times.insert(node, Instant::now());
    }

    /// Records that `leader` leads `database`. This ends the failed redirects to its predecessor,
    /// which would otherwise count against that node as soon as it leads again.
    pub(crate) fn record_leader(&mut self, database: DatabaseId, leader: StoreNodeId) {
        if let Some(previous) = self.routing.leaders.insert(database, leader)
            && previous != leader
        {
            self.failed_redirects.remove(&previous);
        }
    }

    /// Records a redirect to `leader`, and returns whether this client has been unable to connect
    /// to it for [`TAKEOVER_DELAY`]. A leader that is only slow still accepts connections.
    pub(crate) fn record_redirect(&mut self, leader: StoreNodeId) -> bool {
        let (previous, now) = (self.failed_redirects.remove(&leader), Instant::now());
        if (self.connections.get(&leader)).is_some_and(|entry| entry.connection.is_accepted()) {
            return false;
        }
        let first_time = previous
            .filter(|redirects| now - redirects.last_time < SILENCE_TIMEOUT)
            .map_or(now, |redirects| redirects.first_time);
        let redirects = FailedRedirects {
            first_time,
            last_time: now,
        };
        self.failed_redirects.insert(leader, redirects);
        now - first_time >= TAKEOVER_DELAY
    }

    /// Like [`Self::is_silent`], as of the last receive.
    pub(crate) fn was_silent(&self, node: StoreNodeId) -> bool {
        (self.connections.get(&node)).is_some_and(|entry| entry.silent_since.is_some())
    }

    /// Returns whether `node` has sent nothing since a request to it was abandoned.
    pub(crate) fn is_silent(&mut self, node: StoreNodeId) -> bool {
        if let Some(entry) = self.connections.get(&node)
            && let (Some(silent_since), Some(&ticket)) = (entry.silent_since, entry.pending.front())
        {
            self.prefetches.retain(|prefetch| prefetch.ticket != ticket);
            match self.poll_response(ticket) {
                Ok(Some(_)) => {}
                Ok(None) if silent_since.elapsed() < SILENCE_TIMEOUT => return true,
                _ => self.close_connection(node),
            }
        }
        false
    }

    /// Returns whether `node` recently failed or still owes an abandoned response.
    pub(crate) fn is_suspect(&mut self, node: StoreNodeId) -> bool {
        self.is_silent(node)
            || self
                .failure_times
                .get(&node)
                .is_some_and(|time| time.elapsed() < FAILURE_PENALTY)
    }

    /// Returns the first of `nodes` that is not suspect, or else the first.
    pub(crate) fn select_node(&mut self, nodes: &[StoreNodeId]) -> Option<StoreNodeId> {
        nodes
            .iter()
            .find(|node| !self.is_suspect(**node))
            .or(nodes.first())
            .copied()
    }

    /// Moves the responses that have arrived from `node` to their prefetches, and returns how many
    /// it still owes.
    fn measure_backlog(&mut self, node: StoreNodeId) -> usize {
        let get_backlog =
            |pool: &Self| (pool.connections.get(&node)).map_or(0, |entry| entry.pending.len());
        // No request has this sequence.
        if get_backlog(self) > 0
            && let Err(error) = self.poll_response(Ticket { node, sequence: 0 })
        {
            self.close_failed_connection(node, &error, Instant::now());
        }
        get_backlog(self)
    }

    /// Returns the candidate with the least backlog, so that a scan uses each node's connection in
    /// proportion to its rate. Unclaimed responses are drained, so the queues stay bounded.
    fn select_prefetch_node(&mut self, candidates: &[StoreNodeId]) -> Option<StoreNodeId> {
        let mut best: Option<(usize, StoreNodeId)> = None;
        for &node in candidates {
            let backlog = self.measure_backlog(node);
            let has_penalty = best.is_some() && !self.is_paced;
            let cost = backlog + PREFERRED_NODE_BACKLOG * usize::from(has_penalty);
            if backlog < MAX_PREFETCH_COUNT
                && best.is_none_or(|(best_cost, _)| cost < best_cost)
                && !self.is_suspect(node)
            {
                best = Some((cost, node));
            }
        }
        best.map(|(_, node)| node)
    }

    /// Returns the node to which `request` was sent ahead of its call.
    pub(crate) fn find_prefetch_node(&self, request: &Request) -> Option<StoreNodeId> {
        let prefetch = (self.prefetches.iter()).find(|prefetch| prefetch.request == *request)?;
        Some(prefetch.ticket.node)
    }

    /// Sends `request` ahead of its call. The response must be valid at any later time.
    pub(crate) fn start_prefetch(&mut self, candidates: &[StoreNodeId], request: Request) {
        if self.find_prefetch_node(&request).is_some() {
            return;
        }
        let Some(node) = self.select_prefetch_node(candidates) else {
            return;
        };
        let Ok(ticket) = self.send_request(node, &request) else {
            return self.close_connection(node);
        };
        let count_blocks = |prefetch: &Prefetch| count_requested_blocks(&prefetch.request);
        let mut block_count: u32 = self.prefetches.iter().map(count_blocks).sum();
        while (self.prefetches.len() >= MAX_PREFETCH_COUNT || block_count >= MAX_PREFETCH_BLOCKS)
            && let Some(oldest) = self.prefetches.pop_front()
        {
            block_count -= count_blocks(&oldest);
        }
        self.prefetches.push_back(Prefetch {
            request,
            ticket,
            response: None,
        });
    }

    /// Claims the response to the prefetch of `request` if it has arrived. Never blocks.
    pub(crate) fn poll_prefetch(&mut self, request: &Request) -> Option<ResponseResult> {
        let mut prefetches = self.prefetches.iter();
        let prefetch = prefetches.find(|prefetch| prefetch.request == *request)?;
        let (ticket, mut response) = (prefetch.ticket, None);
        if prefetch.response.is_none() {
            match self.poll_response(ticket) {
                Ok(polled) => response = Some(polled?),
                Err(error) => _ = self.close_failed_connection(ticket.node, &error, Instant::now()),
            }
        }
        self.take_prefetch(request)?.1.or(response)
    }

    /// Claims the prefetch of `request`: its ticket, and its response if that has arrived.
    pub(crate) fn take_prefetch(
        &mut self,
        request: &Request,
    ) -> Option<(Ticket, Option<ResponseResult>)> {
        let index = self
            .prefetches
            .iter()
            .position(|prefetch| prefetch.request == *request)?;
        self.prefetches
            .remove(index)
            .map(|prefetch| (prefetch.ticket, prefetch.response))
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use pagestage_proto::{ClusterId, StoreAddress};

    use super::*;
    use crate::{ClientConfig, StoreClient};

    #[test]
    fn idle_connection_is_closed_without_a_penalty_when_another_node_is_used() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let nodes = [StoreNodeId(1), StoreNodeId(2)];
        let addresses = nodes.map(|id| StoreAddress {
            id,
            address: listener.local_addr().unwrap().to_string(),
        });
        let config = ClientConfig::new(ClusterId(1), addresses.into());
        let mut pool = StoreClient::new(&config).unwrap().pool;
        pool.send_request(nodes[0], &Request::GetClusterMap)
            .unwrap();
        pool.start_prefetch(&nodes[1..], Request::GetClusterMap);

        pool.close_idle_connections(nodes[0], Instant::now() + IDLE_CHECK_INTERVAL);
        assert_eq!((pool.connections.len(), pool.prefetches.len()), (2, 1));

        pool.close_idle_connections(nodes[0], Instant::now() + 2 * IDLE_TIMEOUT);
        assert!(pool.connections.keys().eq(&nodes[..1]));
        assert!(pool.prefetches.is_empty());
        assert!(!pool.is_suspect(nodes[1]));
    }
}
