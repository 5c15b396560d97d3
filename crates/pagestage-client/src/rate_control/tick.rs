//! The schedule that all rate controllers of a cluster share.
//!
//! Each period starts with a short pause of bulk work, in which controllers measure their baseline.
//! A node that paused alone would take the latency that other nodes cause for normal. The schedule
//! therefore follows the system clock, which aligns it without any message. Clock skew of more than
//! a few ticks makes the baseline less accurate, and has no other effect.

use std::time::{Duration, SystemTime};

pub(super) const TICKS_PER_SECOND: usize = 1000 / Tick::INTERVAL.as_millis() as usize;

/// Ticks per period. It is no divisor or multiple of a second, so that a periodic load does not
/// always meet the pause.
pub(super) const PERIOD_TICKS: u64 = 63;

/// Ticks at the start of a pause in which bulk work in progress ends and queues drain.
const DRAIN_TICKS: u64 = 2;
const PAUSE_TICKS: u64 = DRAIN_TICKS + 4;

/// One interval of the system clock.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Tick(pub(super) u64);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Phase {
    Drain,
    Baseline,
    Work,
}

impl Tick {
    /// The duration of a tick.
    pub const INTERVAL: Duration = Duration::from_millis(25);

    /// Returns the current tick and the time until its end.
    pub fn get_current() -> (Self, Duration) {
        let micros = SystemTime::UNIX_EPOCH
            .elapsed()
            .unwrap_or_default()
            .as_micros() as u64;
        let interval_micros = Self::INTERVAL.as_micros() as u64;
        let remaining_micros = interval_micros - micros % interval_micros;
        (
            Self(micros / interval_micros),
            Duration::from_micros(remaining_micros),
        )
    }

    /// Returns the tick that follows this one.
    #[must_use]
    pub fn get_next(self) -> Self {
        Self(self.0 + 1)
    }

    pub(super) fn get_period(self) -> u64 {
        self.0 / PERIOD_TICKS
    }

    pub(super) fn get_phase(self) -> Phase {
        match self.0 % PERIOD_TICKS {
            ..DRAIN_TICKS => Phase::Drain,
            DRAIN_TICKS..PAUSE_TICKS => Phase::Baseline,
            _ => Phase::Work,
        }
    }
}
