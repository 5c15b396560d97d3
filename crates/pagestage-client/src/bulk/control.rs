//! Operator controls and progress of one publish.

use std::sync::Arc;
use std::time::{Duration, Instant};

use pagestage_proto::{BuildControl, BuilderKey, WaitReason};
use pagestage_scheduler::{Credit, Scheduler, Work};
use parking_lot::{Condvar, Mutex, MutexGuard};

use super::{CANCELLATION_CHECK_INTERVAL, UploadError};

/// A wait for credit that is longer than this is reported as the publish's wait reason.
pub(super) const REPORTED_CREDIT_WAIT: Duration = Duration::from_millis(20);

/// How long a wait reason is reported after the last wait for it.
const WAIT_REASON_LIFETIME: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
struct State {
    is_cancelled: bool,
    is_pause_requested: bool,
    /// Extents whose copies are in flight.
    transfer_count: usize,
    /// Set from an admission to the log until the publisher waits through a pause. Meanwhile it may
    /// hold the fence, or have pages or its commit record in the log.
    is_logging: bool,
    priority: u8,
    rate_cap: Option<u64>,
    /// When the rate cap admits the next bytes.
    next_admission: Option<Instant>,
    last_wait: Option<(WaitReason, Instant)>,
    published_bytes: u64,
}

impl State {
    fn is_paused(&self) -> bool {
        self.is_pause_requested && self.transfer_count == 0 && !self.is_logging
    }
}

/// Keeps a publish from counting as paused.
pub(super) struct TransferGuard<'a>(&'a PublishControl);

impl Drop for TransferGuard<'_> {
    fn drop(&mut self) {
        self.0.state.lock().transfer_count -= 1;
    }
}

/// Lets any thread cancel, pause, prioritize, cap and observe one publish.
#[derive(Debug, Default)]
pub struct PublishControl {
    state: Mutex<State>,
    changed: Condvar,
    pub(super) scheduler: Arc<Scheduler>,
    pub(super) builder_key: Option<BuilderKey>,
}

impl PublishControl {
    /// Returns the control of a publish that is background work of the node of `scheduler`.
    pub fn new(scheduler: Arc<Scheduler>) -> Self {
        Self {
            scheduler,
            ..Self::default()
        }
    }

    /// Returns the control of an upload by the builder with `key`.
    pub fn for_builder(key: BuilderKey) -> Self {
        Self {
            builder_key: Some(key),
            ..Self::default()
        }
    }

    /// Applies an operator's instruction.
    pub fn apply_control(&self, control: BuildControl) {
        let mut state = self.state.lock();
        match control {
            BuildControl::Abort => state.is_cancelled = true,
            BuildControl::SetPaused(is_paused) => state.is_pause_requested = is_paused,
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

    /// Returns whether a pause was requested, and the publish sends nothing and holds no fence.
    pub fn is_paused(&self) -> bool {
        self.state.lock().is_paused()
    }

    pub(super) fn is_pause_requested(&self) -> bool {
        self.state.lock().is_pause_requested
    }

    /// Lets the publish count as paused until its next admission to the log.
    pub(super) fn end_logging(&self) {
        self.state.lock().is_logging = false;
    }

    /// Waits until the publish is resumed or cancelled.
    pub(super) fn begin_transfer(&self) -> TransferGuard<'_> {
        let mut state = self.state.lock();
        let must_wait = |state: &mut State| state.is_pause_requested && !state.is_cancelled;
        self.changed.wait_while(&mut state, must_wait);
        state.transfer_count += 1;
        TransferGuard(self)
    }

    /// Returns what currently delays the publish.
    pub fn get_wait_reason(&self) -> Option<WaitReason> {
        let state = self.state.lock();
        let recent_wait = state
            .last_wait
            .filter(|(_, time)| time.elapsed() < WAIT_REASON_LIFETIME);
        let is_capped = state.next_admission > Some(Instant::now());
        (state.is_paused().then_some(WaitReason::Paused))
            .or(recent_wait.map(|(reason, _)| reason))
            .or(is_capped.then_some(WaitReason::RateCap))
    }

    /// Waits until the publish is not paused and its rate limits admit `byte_count` more bytes.
    pub(super) fn wait_for_admission(
        &self,
        work: Work,
        byte_count: u64,
    ) -> Result<Credit<'_>, UploadError> {
        loop {
            if let Some(credit) = self.wait_unless_paused(work, byte_count)? {
                return Ok(credit);
            }
            self.begin_transfer();
        }
    }

    /// Like [`Self::wait_for_admission`], but returns `None` instead of waiting through a pause.
    pub(super) fn wait_unless_paused(
        &self,
        work: Work,
        byte_count: u64,
    ) -> Result<Option<Credit<'_>>, UploadError> {
        let mut state = self.state.lock();
        let mut credit = None;
        loop {
            let (now, priority) = (Instant::now(), state.priority);
            if state.is_cancelled {
                return Err(UploadError::Cancelled);
            } else if state.is_pause_requested {
                return Ok(None);
            } else if let Some(deadline) = state.next_admission.filter(|time| *time > now) {
                self.changed.wait_until(&mut state, deadline);
            } else if credit.is_none() {
                let timeout = CANCELLATION_CHECK_INTERVAL;
                credit = MutexGuard::unlocked(&mut state, || {
                    (self.scheduler).acquire_with_options(work, byte_count, timeout, priority, None)
                });
                if now.elapsed() > REPORTED_CREDIT_WAIT {
                    state.last_wait = Some((WaitReason::Queries, Instant::now()));
                }
            } else {
                state.next_admission = state.rate_cap.map(|rate| {
                    now + Duration::from_secs_f64(byte_count as f64 / rate.max(1) as f64)
                });
                state.is_logging |= matches!(work, Work::LoggedPages(_));
                return Ok(credit);
            }
        }
    }

    /// Waits until `work` may compress `byte_count` bytes (I3), or the publish is cancelled.
    pub(super) fn wait_for_cpu_slot(
        &self,
        work: Work,
        byte_count: u64,
    ) -> Result<Credit<'_>, UploadError> {
        loop {
            let timeout = CANCELLATION_CHECK_INTERVAL;
            if let Some(slot) = self.scheduler.acquire_cpu_slot(work, byte_count, timeout) {
                return Ok(slot);
            }
            self.check_not_cancelled()?;
            self.record_wait(WaitReason::Queries);
        }
    }

    /// Fails if the publish is cancelled.
    pub fn check_not_cancelled(&self) -> Result<(), UploadError> {
        match self.state.lock().is_cancelled {
            true => Err(UploadError::Cancelled),
            false => Ok(()),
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
