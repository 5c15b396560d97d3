//! Detects foreground load. It reads no clock.

use std::collections::VecDeque;

use crate::TICK_INTERVAL;

const TICKS_PER_SECOND: usize = 1000 / TICK_INTERVAL.as_millis() as usize;

/// A node with fewer foreground requests than this in the last second is idle.
const MIN_REQUESTS_PER_SECOND: u64 = 10;

#[derive(Debug, Default)]
pub(crate) struct LoadDetector {
    /// One for each tick of the last second, newest first.
    request_counts: VecDeque<u64>,
}

impl LoadDetector {
    /// Records a tick with `request_count` foreground requests, and returns whether there is load.
    pub fn record_tick(&mut self, request_count: u32) -> bool {
        self.request_counts.truncate(TICKS_PER_SECOND - 1);
        self.request_counts.push_front(request_count.into());
        self.request_counts.iter().sum::<u64>() >= MIN_REQUESTS_PER_SECOND
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn load_starts_at_the_tenth_request_and_ends_a_second_after_the_first() {
        let mut detector = LoadDetector::default();
        assert!(!detector.record_tick(9));
        assert!(detector.record_tick(1));
        assert!((2..TICKS_PER_SECOND).all(|_| detector.record_tick(0)));
        assert!(!detector.record_tick(0));
    }
}
