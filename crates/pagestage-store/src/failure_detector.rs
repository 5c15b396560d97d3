//! Detects a dead or paused leader long before Raft's election timeout does.
//!
//! A node runs one monitor for each peer that leads a group in which it votes, however many such
//! groups there are. The monitor exchanges echo requests on its own connection and reads the socket
//! itself, so no queue, lock or local scheduling delay counts against the peer.
//!
//! A suspicion only starts a pre-vote, which fails unless a majority shares it. Safety never
//! depends on it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use pagestage_proto::StoreNodeId;
use pagestage_transport::{Connection, TransportError};

use crate::consensus::PeerRequest;
use crate::groups::Groups;
use crate::peer_activity::PeerActivity;

/// Echo requests per `failure_timeout` while the peer answers.
const ECHOES_PER_TIMEOUT: u32 = 3;
/// Polls per `failure_timeout` while an answer is due. Silence is counted in polls, so that a stall
/// of this node or of its whole machine is not mistaken for the peer's.
const POLLS_PER_TIMEOUT: u32 = 10;

/// A monitor outlives the peer's leadership by this long, to measure a silence that deposed it.
const MONITOR_LIFETIME: Duration = Duration::from_secs(5);

/// Starts or extends the monitor of each node that a local voter follows.
pub(crate) fn monitor_leaders(groups: &Arc<Groups>) {
    let config = &groups.config.replication;
    if config.failure_timeout >= config.election_timeout {
        return;
    }
    for group in groups.list_groups() {
        let Some(peer) = group.get_followed_leader() else {
            continue;
        };
        let activity = groups.peer_activities.get_activity(peer);
        let deadline = Instant::now() + MONITOR_LIFETIME;
        if activity
            .state
            .lock()
            .monitor_deadline
            .replace(deadline)
            .is_some()
        {
            continue;
        }
        let monitor = Monitor {
            groups: groups.clone(),
            peer,
            activity: activity.clone(),
            has_answered: false,
        };
        let lifecycle = &groups.context.lifecycle;
        if let Err(error) = lifecycle.spawn_thread("leader-monitor", || monitor.run()) {
            tracing::warn!(%peer, %error, "cannot start a monitor thread");
            activity.state.lock().monitor_deadline = None;
        }
    }
}

struct Monitor {
    groups: Arc<Groups>,
    peer: StoreNodeId,
    activity: Arc<PeerActivity>,
    /// The peer has answered on the current connection. Until then its round trip is unknown, and
    /// it may run a release that refuses echo requests, so it is not suspected.
    has_answered: bool,
}

impl Monitor {
    fn run(mut self) {
        let context = self.groups.context.clone();
        loop {
            let Err(error) = self.exchange_echoes() else {
                return;
            };
            tracing::debug!(peer = %self.peer, %error, "the echo connection failed");
            if std::mem::take(&mut self.has_answered) && !matches!(error, TransportError::Timeout) {
                // Messages that the peer sent before it died can still arrive and end a pre-vote.
                for _ in 0..POLLS_PER_TIMEOUT {
                    self.groups.suspect_node(self.peer);
                    context.lifecycle.sleep(self.get_poll_interval());
                }
            }
            if !context.lifecycle.sleep(context.config.election_timeout / 3)
                || self.end_if_expired()
            {
                return;
            }
        }
    }

    fn get_poll_interval(&self) -> Duration {
        self.groups.config.replication.failure_timeout / POLLS_PER_TIMEOUT
    }

    /// If this returns true the thread must exit, because another may start.
    fn end_if_expired(&self) -> bool {
        let deadline = &mut self.activity.state.lock().monitor_deadline;
        deadline.take_if(|time| *time <= Instant::now()).is_some()
    }

    /// Succeeds when the monitor has ended.
    fn exchange_echoes(&mut self) -> Result<(), TransportError> {
        let context = self.groups.context.clone();
        let echo_interval = context.config.failure_timeout / ECHOES_PER_TIMEOUT;
        let mut connection = context.network.connect(self.peer)?;
        loop {
            let silence = self.wait_for_echo(&mut connection)?;
            self.has_answered = true;
            (self.activity.state.lock().history).record_silence(silence, Instant::now());
            if !context.lifecycle.sleep(echo_interval) || self.end_if_expired() {
                return Ok(());
            }
        }
    }

    /// Sends an echo request, reports the peer while the answer is overdue, and returns the longest
    /// silence. A wait of `election_timeout` is an outage and not jitter, so it fails instead.
    fn wait_for_echo(&self, connection: &mut Connection) -> Result<Duration, TransportError> {
        let context = &self.groups.context;
        let (config, poll_interval) = (&context.config, self.get_poll_interval());
        let start_time = Instant::now();
        let timeout = {
            let mut state = self.activity.state.lock();
            state.has_new_message = false;
            state.history.compute_timeout(config, start_time)
        };
        let deadline = start_time + config.election_timeout;
        connection.send(&PeerRequest::Echo, deadline)?;
        let (mut silence, mut longest_silence) = (Duration::ZERO, Duration::ZERO);
        loop {
            match connection.receive::<()>(Instant::now() + poll_interval) {
                Err(TransportError::Timeout)
                    if Instant::now() < deadline && !context.lifecycle.is_stopping() => {}
                result => return result.map(|()| longest_silence),
            }
            silence += poll_interval;
            if std::mem::take(&mut self.activity.state.lock().has_new_message) {
                silence = Duration::ZERO;
            }
            if silence >= timeout && self.has_answered {
                if longest_silence < timeout {
                    tracing::info!(peer = %self.peer, ?timeout, "a store node is silent");
                    context.metrics.peer_suspicions.inc();
                }
                self.groups.suspect_node(self.peer);
            }
            longest_silence = longest_silence.max(silence);
        }
    }
}
