//! Remembers a rate at which a resource saturates.
//!
//! A capped disk or link adds no latency until its limit, and then a queue. Feedback on latency alone
//! would exceed that limit every second.

/// Latency of this multiple of the threshold is a stall.
const STALL_FACTOR: f64 = 3.0;

/// This many consecutive stalls at rates within this factor of each other indicate a limit.
const CONFIRMING_STALL_COUNT: u32 = 3;
const MAX_RATE_DEVIATION: f64 = 1.25;

/// Without a ceiling, the rate returns to a limit within this many windows. Rarer stalls have another cause.
const MAX_WINDOWS_BETWEEN_STALLS: u32 = 15;

/// The ceiling starts at this fraction of the limit, and grows by this factor per window. It is
/// removed when it has passed the limit.
const CEILING_FRACTION: f64 = 0.7;
const CEILING_GROWTH: f64 = 1.002;

#[derive(Debug, Default)]
pub(super) struct SaturationDetector {
    is_stalled: bool,
    /// The rate at the start of the last stall.
    stall_rate: f64,
    similar_stall_count: u32,
    windows_since_stall: u32,
    ceiling: Option<f64>,
}

impl SaturationDetector {
    /// Processes a window whose latency was `excess` times the threshold, and returns the ceiling.
    pub fn advance(&mut self, excess: f64, used_rate: f64) -> Option<f64> {
        if excess > STALL_FACTOR && !self.is_stalled {
            let deviation = (used_rate / self.stall_rate).max(self.stall_rate / used_rate);
            // A stall below the ceiling has another cause, or the limit has changed.
            let is_similar = deviation < MAX_RATE_DEVIATION
                && (self.windows_since_stall <= MAX_WINDOWS_BETWEEN_STALLS
                    || self.similar_stall_count >= CONFIRMING_STALL_COUNT);
            self.similar_stall_count = if is_similar {
                self.similar_stall_count + 1
            } else {
                1
            };
            self.ceiling = (self.similar_stall_count >= CONFIRMING_STALL_COUNT)
                .then_some(CEILING_FRACTION * used_rate);
            (self.is_stalled, self.stall_rate) = (true, used_rate);
        }
        self.is_stalled &= excess > 1.0;
        self.windows_since_stall = if self.is_stalled {
            0
        } else {
            self.windows_since_stall.saturating_add(1)
        };
        self.ceiling = (self.ceiling.map(|ceiling| ceiling * CEILING_GROWTH))
            .filter(|ceiling| *ceiling < MAX_RATE_DEVIATION * self.stall_rate);
        self.ceiling
    }
}
