//! Bounds the background bytes that a node has on the network, over all of its sockets (I3).

use std::net::TcpStream;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::TICK_INTERVAL;
use crate::link_window::LinkWindow;
use crate::socket_state::SocketState;

/// The kernel has no event for an acknowledgement, so one sender per node polls.
const POLL_INTERVAL: Duration = Duration::from_micros(100);

#[derive(Debug)]
struct State {
    window: LinkWindow,
    /// Those that may have bytes in flight.
    sockets: Vec<Weak<TcpStream>>,
    /// Their bytes in flight at the last poll, and those written since.
    written_bytes: u64,
    /// Admitted and not yet written.
    reserved_bytes: u64,
    /// The mean of the sockets' shortest round trips, weighted by their bytes in flight.
    round_trip: Duration,
    sample_start_time: Instant,
    sample_bytes: u64,
}

impl State {
    fn has_room(&self) -> bool {
        self.written_bytes + self.reserved_bytes < self.window.compute_size(self.round_trip)
    }

    /// Resizes the window once per tick.
    fn end_sample_if_due(&mut self) {
        let now = Instant::now();
        if now - self.sample_start_time >= TICK_INTERVAL {
            let duration = now - std::mem::replace(&mut self.sample_start_time, now);
            (self.window).record_sample(std::mem::take(&mut self.sample_bytes), duration);
        }
    }

    fn poll_sockets(&mut self) {
        let (mut total_bytes, mut weighted_seconds) = (0, 0.0);
        self.sockets.retain(|socket| {
            let state = socket.upgrade().map(|socket| SocketState::read(&socket));
            state.and_then(Result::ok).is_some_and(|state| {
                let byte_count = state.count_bytes_in_flight();
                total_bytes += byte_count;
                weighted_seconds += byte_count as f64 * state.min_round_trip.as_secs_f64();
                state.pending_bytes > 0
            })
        });
        self.written_bytes = total_bytes;
        if total_bytes > 0 {
            self.round_trip = Duration::from_secs_f64(weighted_seconds / total_bytes as f64);
        }
    }
}

#[derive(Debug)]
pub(crate) struct Link(Mutex<State>);

impl Default for Link {
    fn default() -> Self {
        Self(Mutex::new(State {
            window: LinkWindow::default(),
            sockets: Vec::new(),
            written_bytes: 0,
            reserved_bytes: 0,
            round_trip: Duration::ZERO,
            sample_start_time: Instant::now(),
            sample_bytes: 0,
        }))
    }
}

/// The right to write some bytes to a socket. Its holder must not wait for the peer.
#[derive(Debug)]
pub struct LinkPermit<'a> {
    link: &'a Link,
    socket: Weak<TcpStream>,
    byte_count: u64,
}

impl Link {
    /// Waits until the window has room, or for `timeout`. One thread calls it at a time.
    pub fn reserve_bytes(
        &self,
        socket: &Arc<TcpStream>,
        byte_count: u64,
        timeout: Duration,
    ) -> LinkPermit<'_> {
        let deadline = Instant::now() + timeout;
        let mut state = self.0.lock();
        state.end_sample_if_due();
        while !state.has_room() {
            state.poll_sockets();
            if state.has_room() || Instant::now() >= deadline {
                break;
            }
            drop(state);
            std::thread::sleep(POLL_INTERVAL);
            state = self.0.lock();
        }
        state.reserved_bytes += byte_count;
        state.sample_bytes += byte_count;
        LinkPermit {
            link: self,
            socket: Arc::downgrade(socket),
            byte_count,
        }
    }

    pub fn get_window_bytes(&self) -> u64 {
        let state = self.0.lock();
        state.window.compute_size(state.round_trip)
    }
}

impl Drop for LinkPermit<'_> {
    fn drop(&mut self) {
        let mut state = self.link.0.lock();
        state.reserved_bytes -= self.byte_count;
        state.written_bytes += self.byte_count;
        if !state.sockets.iter().any(|other| other.ptr_eq(&self.socket)) {
            state.sockets.push(self.socket.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;
    use crate::link_window::BASE_WINDOW_BYTES;

    #[test]
    fn full_window_admits_a_sender_when_the_bytes_have_left_or_at_its_timeout() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = Arc::new(TcpStream::connect(listener.local_addr().unwrap()).unwrap());
        let link = Link::default();
        let is_delayed_by = |timeout| {
            let start_time = Instant::now();
            link.reserve_bytes(&socket, 1, timeout);
            start_time.elapsed() >= timeout
        };
        let permit = link.reserve_bytes(&socket, BASE_WINDOW_BYTES, Duration::ZERO);
        assert!(is_delayed_by(Duration::from_millis(50)));
        drop(permit);
        assert!(!is_delayed_by(Duration::from_secs(60)));
    }
}
