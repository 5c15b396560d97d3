//! The messages and silences of each peer, and the failure timeout that follows from them.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pagestage_proto::StoreNodeId;
use parking_lot::Mutex;

use crate::ReplicationConfig;

/// The timeout is at least this multiple of the longest recent silence of a live peer.
const SILENCE_FACTOR: u32 = 2;
const SILENCE_HALF_LIFE: Duration = Duration::from_secs(10);

/// The longest silence after which a peer answered, with exponential decay.
#[derive(Default)]
pub(crate) struct SilenceHistory(Option<(Duration, Instant)>);

impl SilenceHistory {
    fn get_peak(&self, now: Instant) -> Duration {
        self.0.map_or(Duration::ZERO, |(silence, time)| {
            silence.mul_f64((-(now - time).div_duration_f64(SILENCE_HALF_LIFE)).exp2())
        })
    }

    pub(crate) fn record_silence(&mut self, silence: Duration, now: Instant) {
        if silence > self.get_peak(now) {
            self.0 = Some((silence, now));
        }
    }

    pub(crate) fn compute_timeout(&self, config: &ReplicationConfig, now: Instant) -> Duration {
        (SILENCE_FACTOR * self.get_peak(now)).max(config.failure_timeout)
    }
}

/// What this node has observed of one peer.
#[derive(Default)]
pub(crate) struct PeerActivity {
    pub(crate) state: Mutex<ActivityState>,
}

#[derive(Default)]
pub(crate) struct ActivityState {
    pub(crate) has_new_message: bool,
    pub(crate) history: SilenceHistory,
    /// When the monitor's thread ends, or `None` if there is no such thread.
    pub(crate) monitor_deadline: Option<Instant>,
}

impl PeerActivity {
    /// Any message shows that the peer runs, also while a lost packet delays an echo.
    pub(crate) fn record_message(&self) {
        self.state.lock().has_new_message = true;
    }
}

#[derive(Default)]
pub(crate) struct PeerActivities {
    peers: Mutex<HashMap<StoreNodeId, Arc<PeerActivity>>>,
}

impl PeerActivities {
    pub(crate) fn get_activity(&self, peer: StoreNodeId) -> Arc<PeerActivity> {
        self.peers.lock().entry(peer).or_default().clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_timeout_follows_the_longest_silence_and_decays_to_the_configured_one() {
        let config = ReplicationConfig::default();
        let (mut history, start) = (SilenceHistory::default(), Instant::now());
        assert_eq!(
            history.compute_timeout(&config, start),
            config.failure_timeout
        );
        history.record_silence(Duration::from_millis(200), start);
        history.record_silence(Duration::from_millis(10), start);
        let get_timeout_ms = |half_lives| {
            history
                .compute_timeout(&config, start + SILENCE_HALF_LIFE * half_lives)
                .as_millis()
        };
        assert_eq!([0, 1, 2, 9].map(get_timeout_ms), [400, 200, 100, 50]);
    }
}
