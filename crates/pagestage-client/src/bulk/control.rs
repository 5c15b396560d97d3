//! Operator controls and progress of one publish.

use std::time::{Duration, Instant};

use pagestage_proto::{BuildControl, WaitReason};
use parking_lot::{Condvar, Mutex};

use super::UploadError;

/// How long a wait reason is reported after the last wait for it.
const WAIT_REASON_LIFETIME: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
struct State {
    is_cancelled: bool,
    is_paused: bool,
    priority: u8,
    rate_cap: Option<u64>,
    /// When the rate cap admits the next bytes.
    next_admission: Option<Instant>,
    last_wait: Option<(WaitReason, Instant)>,
    published_bytes: u64,
}

/// Lets any thread cancel, pause, prioritize, cap and observe one publish.
#[derive(Default)]
pub struct PublishControl {
    state: Mutex<State>,
    changed: Condvar,
    node_limiter: Option<Box<dyn NodeLimiter>>,
}

/// The rate limit that all publishes of a compute node share.
pub trait NodeLimiter: Send + Sync {
    /// Admits `byte_count` bytes, or returns the time to wait before the next attempt.
    fn try_admit(&self, byte_count: u64) -> Result<(), Duration>;

    /// Returns the current limit in bytes per second, if there is one.
    fn get_rate(&self) -> Option<f64>;

    /// Waits, for a fraction of a second at most, while the node's queries are congested.
    fn yield_to_queries(&self);
}

impl std::fmt::Debug for PublishControl {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.state.fmt(formatter)
    }
}

impl PublishControl {
    /// Returns a control whose admissions also pass `limiter`.
    pub fn with_node_limiter(limiter: impl NodeLimiter + 'static) -> Self {
        Self {
            node_limiter: Some(Box::new(limiter)),
            ..Self::default()
        }
    }

    /// Applies an operator's instruction.
    pub fn apply_control(&self, control: BuildControl) {
        let mut state = self.state.lock();
        match control {
            BuildControl::Abort => state.is_cancelled = true,
            BuildControl::SetPaused(is_paused) => state.is_paused = is_paused,
            BuildControl::SetPriority(priority) => state.priority = priority,
            BuildControl::SetRateCap(rate_cap) if rate_cap == state.rate_cap => {}
            BuildControl::SetRateCap(rate_cap) => {
                state.rate_cap = rate_cap;
                state.next_admission = None;
            }
        }
        self.changed.notify_all();
    }

    /// Makes current and later waits fail with [`UploadError::Cancelled`].
    pub fn cancel(&self) {
        self.apply_control(BuildControl::Abort);
    }

    /// Sets or removes a limit in uncompressed bytes per second.
    pub fn set_rate_cap(&self, bytes_per_second: Option<u64>) {
        self.apply_control(BuildControl::SetRateCap(bytes_per_second));
    }

    /// Returns the uncompressed bytes that have been uploaded or admitted to the log.
    pub fn get_published_bytes(&self) -> u64 {
        self.state.lock().published_bytes
    }

    /// Returns what currently delays the publish.
    pub fn get_wait_reason(&self) -> Option<WaitReason> {
        let state = self.state.lock();
        let recent_wait = state
            .last_wait
            .filter(|(_, time)| time.elapsed() < WAIT_REASON_LIFETIME);
        let is_capped = state.next_admission > Some(Instant::now());
        (state.is_paused.then_some(WaitReason::Paused))
            .or(recent_wait.map(|(reason, _)| reason))
            .or(is_capped.then_some(WaitReason::RateCap))
    }

    /// Waits until the publish is not paused and its rate limits admit `byte_count` more bytes.
    pub fn wait_for_admission(&self, byte_count: u64) -> Result<(), UploadError> {
        while !self.wait_unless_paused(byte_count)? {
            let is_paused = |state: &mut State| state.is_paused && !state.is_cancelled;
            self.changed.wait_while(&mut self.state.lock(), is_paused);
        }
        Ok(())
    }

    /// Like [`Self::wait_for_admission`], but returns false instead of waiting through a pause.
    pub(super) fn wait_unless_paused(&self, byte_count: u64) -> Result<bool, UploadError> {
        let mut state = self.state.lock();
        loop {
            let now = Instant::now();
            if state.is_cancelled {
                return Err(UploadError::Cancelled);
            } else if state.is_paused {
                return Ok(false);
            } else if let Some(deadline) = state.next_admission.filter(|time| *time > now) {
                self.changed.wait_until(&mut state, deadline);
            } else if let Some(limiter) = &self.node_limiter
                && let Err(delay) = limiter.try_admit(byte_count)
            {
                self.changed.wait_for(&mut state, delay);
            } else {
                state.next_admission = state.rate_cap.map(|rate| {
                    now + Duration::from_secs_f64(byte_count as f64 / rate.max(1) as f64)
                });
                return Ok(true);
            }
        }
    }

    /// Fails if the publish is cancelled.
    pub fn check_not_cancelled(&self) -> Result<(), UploadError> {
        match self.state.lock().is_cancelled {
            true => Err(UploadError::Cancelled),
            false => Ok(()),
        }
    }

    pub(super) fn get_node_rate(&self) -> Option<f64> {
        self.node_limiter.as_ref()?.get_rate()
    }

    pub(super) fn yield_to_queries(&self) {
        if let Some(limiter) = &self.node_limiter {
            limiter.yield_to_queries();
        }
    }

    pub(super) fn get_priority(&self) -> u8 {
        self.state.lock().priority
    }

    pub(super) fn add_published_bytes(&self, byte_count: u64) {
        self.state.lock().published_bytes += byte_count;
    }

    pub(super) fn record_wait(&self, reason: WaitReason) {
        self.state.lock().last_wait = Some((reason, Instant::now()));
    }
}

/// The delay between attempts while too few store nodes accept bulk data.
pub(super) struct StoreBackoff {
    store_full_timeout: Duration,
    full_since: Option<Instant>,
}

impl StoreBackoff {
    const DELAY: Duration = Duration::from_millis(100);

    pub(super) fn new(store_full_timeout: Duration) -> Self {
        Self {
            store_full_timeout,
            full_since: None,
        }
    }

    /// Waits before the next attempt. Fails once the store has been full for the timeout.
    pub(super) fn wait(
        &mut self,
        control: &PublishControl,
        is_store_full: bool,
    ) -> Result<(), UploadError> {
        if !is_store_full {
            self.full_since = None;
            control.record_wait(WaitReason::Store);
        } else if self.full_since.get_or_insert_with(Instant::now).elapsed()
            < self.store_full_timeout
        {
            control.record_wait(WaitReason::StoreFull);
        } else {
            return Err(UploadError::StoreFull(self.store_full_timeout));
        }
        let is_running = |state: &mut State| !state.is_cancelled;
        (control.changed).wait_while_for(&mut control.state.lock(), is_running, Self::DELAY);
        control.check_not_cancelled()
    }
}
