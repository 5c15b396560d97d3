//! Decides whether a node has foreground requests to protect.

use std::collections::VecDeque;

use super::tick::TICKS_PER_SECOND;

/// With fewer requests than this in the last second, the node is idle.
const MIN_REQUESTS_PER_SECOND: usize = 10;

/// The load has ended when this many expected requests in a row have not arrived.
const MAX_MISSING_REQUESTS: usize = 8;

#[derive(Debug, Default)]
pub(super) struct ForegroundPresence {
    /// Request count of each tick of the last second, newest first.
    request_counts: VecDeque<usize>,
    had_bulk_work: bool,
    /// Whether a request has completed during the current bulk work.
    has_concurrent_requests: bool,
}

impl ForegroundPresence {
    /// Processes one tick, and returns whether there is a foreground load.
    ///
    /// A load that ended before the bulk work began, such as the build's own table scan, stops
    /// counting at once. During bulk work the same silence may be a stall, so it takes a second.
    pub fn advance(&mut self, request_count: u32, has_bulk_work: bool) -> bool {
        self.request_counts.truncate(TICKS_PER_SECOND - 1);
        self.request_counts.push_front(request_count as usize);
        let had_bulk_work = std::mem::replace(&mut self.had_bulk_work, has_bulk_work);
        self.has_concurrent_requests =
            has_bulk_work && (self.has_concurrent_requests || had_bulk_work && request_count > 0);

        let requests_per_second: usize = self.request_counts.iter().sum();
        let silent_ticks = (self.request_counts.iter())
            .take_while(|count| **count == 0)
            .count();
        let missing_count = requests_per_second * silent_ticks / TICKS_PER_SECOND;
        requests_per_second >= MIN_REQUESTS_PER_SECOND
            && (self.has_concurrent_requests || missing_count < MAX_MISSING_REQUESTS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn silence_ends_a_load_only_if_it_is_unusual_and_precedes_the_bulk_work() {
        for (requests_per_tick, is_concurrent, expected) in
            [(100, false, false), (100, true, true), (1, false, true)]
        {
            let mut presence = ForegroundPresence::default();
            for _ in 0..TICKS_PER_SECOND {
                presence.advance(requests_per_tick, is_concurrent);
            }
            presence.advance(0, true);
            assert_eq!(presence.advance(0, true), expected);
        }
    }
}
