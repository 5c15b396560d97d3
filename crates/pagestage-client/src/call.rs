//! One request from start to answer: hedging, retries and failover.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use pagestage_proto::{
    READ_PROGRESS_INTERVAL, Request, Response, ResponseResult, StoreError, StoreNodeId,
};
use pagestage_transport::TransportError;

use crate::pool::{ConnectionPool, Ticket, count_requested_blocks};
use crate::verification::verify_response;
use crate::{ClientError, Route};

/// Silence after which the request also goes to the next node. It bounds the stall that a paused
/// node causes.
const HEDGE_DELAY: Duration = Duration::from_millis(40);
/// Added to [`HEDGE_DELAY`] for each block of a read. A duplicate of a long read takes bandwidth
/// from the original when the client's link is the bottleneck.
const HEDGE_DELAY_PER_BLOCK: Duration = Duration::from_micros(400);
/// Age of an attempt at which the request also goes to the next node, although bytes are arriving.
const SLOW_RESPONSE_HEDGE_DELAY: Duration = Duration::from_secs(3);
/// Silence after which a connection is replaced. It doubles, so a slow answer still arrives.
const INITIAL_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(3);
/// Age of a call from which it also asks nodes outside the known placement for a newer map.
const FALLBACK_DELAY: Duration = Duration::from_secs(1);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(2);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(250);

/// Returns true to end a wait with [`ClientError::Interrupted`].
pub(crate) type InterruptCheck = dyn Fn() -> bool + Send;

/// The durations of the last two requests that a leader answered. While it is overloaded, each hedge
/// would only be redirected to it, and add to the load. See journal/overload.md.
#[derive(Default)]
pub(crate) struct LeaderLatency([Duration; 2]);

impl LeaderLatency {
    fn record_latency(&mut self, latency: Duration) {
        self.0 = [self.0[1], latency];
    }

    /// Returns what to add to [`HEDGE_DELAY`]. One slow answer delays no failover.
    fn get_hedge_delay(&self) -> Duration {
        (2 * self.0[0].min(self.0[1])).min(MAX_RETRY_DELAY)
    }
}

struct Attempt {
    ticket: Ticket,
    start_time: Instant,
    deadline: Instant,
    has_received_bytes: bool,
}

pub(crate) struct Call<'a> {
    pool: &'a mut ConnectionPool,
    route: Route<'a>,
    request: &'a Request,
    start_time: Instant,
    next_hedge_time: Instant,
    attempt_timeout: Duration,
    attempts: Vec<Attempt>,
    /// Only one slow response is hedged, because the bottleneck can be the client's own link.
    has_hedged_slow_response: bool,
    /// When a node that failed may be asked again; `None` if asking again cannot help.
    retry_times: BTreeMap<StoreNodeId, Option<Instant>>,
    /// Nodes whose copy was corrupt or unreadable. They are asked again, because they repair it.
    corrupt_nodes: BTreeSet<StoreNodeId>,
    /// Nodes whose last connection was refused for its configuration. Another program can have the
    /// address of a stopped node, so they count as unreachable unless all candidates refuse.
    refusing_nodes: BTreeSet<StoreNodeId>,
    /// The leader that a redirect named. It is asked next, even if it failed recently.
    redirect_target: Option<StoreNodeId>,
    last_error: Option<ClientError>,
}

/// The end of a call, or `None` while it continues.
type Outcome = Option<Result<Response, ClientError>>;

impl<'a> Call<'a> {
    pub(crate) fn new(
        pool: &'a mut ConnectionPool,
        route: Route<'a>,
        request: &'a Request,
    ) -> Self {
        let start_time = Instant::now();
        Self {
            pool,
            route,
            request,
            start_time,
            next_hedge_time: start_time,
            attempt_timeout: INITIAL_ATTEMPT_TIMEOUT,
            attempts: Vec::new(),
            has_hedged_slow_response: false,
            retry_times: BTreeMap::new(),
            corrupt_nodes: BTreeSet::new(),
            refusing_nodes: BTreeSet::new(),
            redirect_target: None,
            last_error: None,
        }
    }

    pub(crate) fn run(
        mut self,
        timeout: Option<Duration>,
        interrupt_check: Option<&InterruptCheck>,
    ) -> Result<Response, ClientError> {
        match self.pool.take_prefetch(self.request) {
            // Otherwise each prefetch that a paused node owes would cost a hedge delay.
            Some((ticket, None)) if !self.pool.was_silent(ticket.node) => {
                self.track_attempt(ticket)
            }
            Some((_, Some(Ok(response)))) => {
                if let Ok(response) =
                    verify_response(self.request, response, self.pool.keeps_compression)
                {
                    return Ok(response);
                }
            }
            _ => {}
        }
        loop {
            self.start_attempts();
            if let Some(result) = self.fail_if_exhausted().or_else(|| self.poll_attempts()) {
                return result;
            }
            if interrupt_check.is_some_and(|check| check()) {
                return Err(ClientError::Interrupted);
            }
            if let Some(timeout) = timeout.filter(|timeout| self.has_timed_out(*timeout)) {
                return Err(ClientError::Timeout {
                    timeout,
                    last_error: self.last_error.take().map(Box::new),
                });
            }
        }
    }

    /// A read outlasts `timeout` while an attempt that started within it is receiving pages.
    fn has_timed_out(&self, timeout: Duration) -> bool {
        let is_receiving = |attempt: &Attempt| {
            attempt.has_received_bytes && attempt.start_time - self.start_time < timeout
        };
        self.start_time.elapsed() >= timeout
            && (count_requested_blocks(self.request) == 0
                || !self.attempts.iter().any(is_receiving))
    }

    fn postpone_hedge(&mut self) {
        let block_count = count_requested_blocks(self.request);
        let expected_duration = match *self.request {
            Request::WaitForLsn { timeout_ms, .. } => {
                Duration::from_millis(timeout_ms.into()).min(FALLBACK_DELAY)
            }
            Request::Job(_, ref request) if request.get_timeout_ms() > 0 => {
                Duration::from_millis(request.get_timeout_ms().into()).min(FALLBACK_DELAY)
            }
            _ if matches!(self.route, Route::Leader(_)) && block_count == 0 => {
                self.pool.leader_latency.get_hedge_delay()
            }
            _ => HEDGE_DELAY_PER_BLOCK * block_count,
        };
        let pacing_delay = 2 * READ_PROGRESS_INTERVAL * self.pool.is_paced.into();
        self.next_hedge_time = Instant::now() + HEDGE_DELAY + expected_duration + pacing_delay;
    }

    /// Asks another node if the only attempt, from `start_time`, is still receiving its response.
    fn hedge_slow_response(&mut self, start_time: Instant) {
        if !self.has_hedged_slow_response
            && self.attempts.len() == 1
            && start_time.elapsed() >= SLOW_RESPONSE_HEDGE_DELAY
        {
            self.has_hedged_slow_response = true;
            self.next_hedge_time = self.start_time;
        }
    }

    fn track_attempt(&mut self, ticket: Ticket) {
        let now = Instant::now();
        self.postpone_hedge();
        self.attempts.push(Attempt {
            ticket,
            start_time: now,
            deadline: now + self.attempt_timeout,
            has_received_bytes: false,
        });
    }

    /// Sends the request to the best available node, if the hedge delay is over.
    fn start_attempts(&mut self) {
        let now = Instant::now();
        while now >= self.next_hedge_time {
            let mut nodes = self.pool.routing.list_candidates(self.route);
            if now - self.start_time >= FALLBACK_DELAY && !matches!(self.route, Route::Nodes(_)) {
                nodes.extend(self.pool.routing.list_known_nodes());
            }
            nodes.retain(|node| {
                self.attempts
                    .iter()
                    .all(|attempt| attempt.ticket.node != *node)
                    && self
                        .retry_times
                        .get(node)
                        .is_none_or(|time| time.is_some_and(|time| time <= now))
            });
            let redirect_target = self.redirect_target.take_if(|node| nodes.contains(node));
            let Some(node) = redirect_target.or_else(|| self.pool.select_node(&nodes)) else {
                return;
            };
            let is_silent = self.pool.is_silent(node);
            match self.pool.send_request(node, self.request) {
                Ok(ticket) => self.track_attempt(ticket),
                Err(error) => self.handle_transport_error(node, error),
            }
            if is_silent {
                // An earlier call has already waited for this node.
                self.next_hedge_time = now;
            }
        }
    }

    /// Fails the call if no candidate can ever answer.
    fn fail_if_exhausted(&mut self) -> Outcome {
        self.last_error.as_ref()?;
        let candidates = self.pool.routing.list_candidates(self.route);
        let is_exhausted = candidates.iter().all(|node| {
            self.retry_times.get(node) == Some(&None) || self.corrupt_nodes.contains(node)
        }) || candidates
            .iter()
            .all(|node| self.refusing_nodes.contains(node));
        self.last_error.take_if(|_| is_exhausted).map(Err)
    }

    /// Waits for the next response or timer, and handles it.
    fn poll_attempts(&mut self) -> Outcome {
        let now = Instant::now();
        let timers = self
            .retry_times
            .values()
            .flatten()
            .chain([&self.next_hedge_time]);
        let deadline = timers
            .filter(|time| **time > now)
            .fold(now + HEDGE_DELAY, |earliest, time| earliest.min(*time));
        let nodes = self.attempts.iter().map(|attempt| attempt.ticket.node);
        if let Err(error) = self.pool.wait_for_nodes(nodes, deadline) {
            return Some(Err(ClientError::Setup(error.into())));
        }
        for index in (0..self.attempts.len()).rev() {
            let Attempt {
                ticket,
                start_time,
                deadline,
                ..
            } = self.attempts[index];
            let progress = self.pool.get_progress(ticket.node);
            let result = match self.pool.poll_response(ticket).transpose() {
                Some(result) => result,
                // A node whose response is arriving is not silent.
                None if self.pool.get_progress(ticket.node) != progress => {
                    self.postpone_hedge();
                    self.hedge_slow_response(start_time);
                    self.attempts[index].deadline = Instant::now() + self.attempt_timeout;
                    self.attempts[index].has_received_bytes = true;
                    continue;
                }
                None if now < deadline => continue,
                None => {
                    self.attempt_timeout =
                        (2 * self.attempt_timeout).min(8 * INITIAL_ATTEMPT_TIMEOUT);
                    Err(TransportError::Timeout)
                }
            };
            self.attempts.remove(index);
            match result {
                Err(error) => self.handle_transport_error(ticket.node, error),
                Ok(response) => {
                    // The leader delays its answer about a job on purpose.
                    if response.is_ok()
                        && matches!(self.route, Route::Leader(_))
                        && !matches!(self.request, Request::Job(..))
                    {
                        self.pool
                            .leader_latency
                            .record_latency(start_time.elapsed());
                    }
                    if let outcome @ Some(_) = self.handle_response(ticket.node, response) {
                        return outcome;
                    }
                }
            }
        }
        None
    }

    fn handle_response(&mut self, node: StoreNodeId, response: ResponseResult) -> Outcome {
        let verified = response.and_then(|response| {
            verify_response(self.request, response, self.pool.keeps_compression)
        });
        let error = match verified {
            Ok(response) => {
                if let Route::Leader(database) = self.route {
                    self.pool.record_leader(database, node);
                }
                return Some(Ok(response));
            }
            Err(error) => error,
        };
        match (&error, self.route) {
            (
                StoreError::NotLeader {
                    leader: Some(leader),
                },
                Route::Leader(database) | Route::Replica(database),
            ) => {
                self.pool.record_leader(database, *leader);
                self.redirect_target = Some(*leader);
                if self.pool.record_redirect(*leader) {
                    let request = Request::TakeOverLeadership {
                        database,
                        unreachable_leader: *leader,
                    };
                    // The next attempt shows the outcome, and the next redirect repeats the request.
                    let _ = self.pool.send_request(node, &request);
                }
            }
            (StoreError::NotLeader { .. }, _) => self.pool.routing.is_stale = true,
            // The other replicas would only redirect to this one.
            (_, Route::Leader(_)) if error.is_bad_copy() => return Some(Err(error.into())),
            // An I/O error can be transient on every node, so it never ends a read that the caller
            // cannot split into smaller ones.
            (StoreError::ReadFailed { .. }, _) if count_requested_blocks(self.request) <= 1 => {}
            // These concern one copy; another node may have a good one (R4).
            _ if error.is_bad_copy() => {
                self.record_failure(node, true, error.into());
                self.corrupt_nodes.insert(node);
                (self.retry_times).insert(node, Some(Instant::now() + MAX_RETRY_DELAY));
                return None;
            }
            (StoreError::ExtentNotFound(_), _) => {}
            _ if error.is_retryable() => self.pool.penalize_node(node),
            _ => return Some(Err(error.into())),
        }
        self.record_failure(node, error.is_retryable(), error.into());
        None
    }

    fn handle_transport_error(&mut self, node: StoreNodeId, cause: TransportError) {
        self.pool.routing.is_stale = true;
        if (self.pool).close_failed_connection(node, &cause, self.start_time) {
            self.next_hedge_time = self.start_time;
            return;
        }
        let is_refusal = cause.is_permanent();
        self.record_failure(node, true, ClientError::Transport { node, cause });
        if is_refusal {
            self.refusing_nodes.insert(node);
            (self.retry_times).insert(node, Some(Instant::now() + MAX_RETRY_DELAY));
        }
    }

    fn record_failure(&mut self, node: StoreNodeId, is_retryable: bool, error: ClientError) {
        let delay = (self.start_time.elapsed() / 16).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        self.retry_times
            .insert(node, is_retryable.then(|| Instant::now() + delay));
        self.corrupt_nodes.remove(&node);
        self.refusing_nodes.remove(&node);
        self.next_hedge_time = self.start_time;
        self.last_error = Some(error);
    }
}

impl Drop for Call<'_> {
    fn drop(&mut self) {
        for attempt in &self.attempts {
            self.pool.abandon_request(attempt.ticket);
        }
    }
}
