//! Bounds the background bytes that a node has on the network, over all of its sockets (I3).

use std::net::TcpStream;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::TICK_INTERVAL;
use crate::link_window::{LinkWindow, RoundTrip};
use crate::socket_state::{SocketState, read_device_queue_bytes};

/// The kernel has no event for an acknowledgement, so one sender per node polls.
const POLL_INTERVAL: Duration = Duration::from_micros(100);

/// When the peer's program reads what it receives. That decides which bytes count as in flight.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PeerReading {
    /// At once, so bytes count until they are acknowledged.
    Immediate,
    /// When it needs them, as with read-ahead. Linux delays the acknowledgement of unread bytes by
    /// 40 ms, so bytes count only until they have left this machine.
    Deferred,
}

#[derive(Debug)]
struct State {
    window: LinkWindow,
    /// Those that may have bytes in flight.
    sockets: Vec<(Weak<TcpStream>, PeerReading)>,
    /// Their bytes in flight at the last poll, and those written since.
    written_bytes: u64,
    /// Admitted and not yet written.
    reserved_bytes: u64,
    /// Its mean in the last sample. Writers encode and encrypt those bytes, so they are in no queue.
    mean_reserved_bytes: u64,
    /// The mean of the sockets' round trips, weighted by their bytes in flight.
    round_trip: RoundTrip,
    sample_start_time: Instant,
    sample_bytes: u64,
    /// The sum of the size times the lifetime of the sample's permits.
    sample_reserved_byte_seconds: f64,
}

impl State {
    fn has_room(&self) -> bool {
        self.written_bytes + self.reserved_bytes
            < self.window.compute_size(self.round_trip) + self.mean_reserved_bytes
    }

    /// Resizes the window once per tick.
    fn end_sample_if_due(&mut self) {
        let now = Instant::now();
        if now - self.sample_start_time >= TICK_INTERVAL {
            let duration = now - std::mem::replace(&mut self.sample_start_time, now);
            (self.window).record_sample(std::mem::take(&mut self.sample_bytes), duration);
            let byte_seconds = std::mem::take(&mut self.sample_reserved_byte_seconds);
            self.mean_reserved_bytes = (byte_seconds / duration.as_secs_f64()) as u64;
        }
    }

    fn poll_sockets(&mut self) {
        let (mut total_bytes, mut minimum_sum, mut deviation_sum) = (0, 0.0, 0.0);
        self.sockets.retain(|(socket, reading)| {
            let Some(socket) = socket.upgrade() else {
                return false;
            };
            if *reading == PeerReading::Deferred {
                let byte_count = read_device_queue_bytes(&socket).unwrap_or(0);
                total_bytes += byte_count;
                return byte_count > 0;
            }
            SocketState::read(&socket).is_ok_and(|state| {
                let byte_count = state.count_bytes_in_flight();
                total_bytes += byte_count;
                minimum_sum += byte_count as f64 * state.round_trip.minimum.as_secs_f64();
                deviation_sum += byte_count as f64 * state.round_trip.mean_deviation.as_secs_f64();
                state.pending_bytes > 0
            })
        });
        self.written_bytes = total_bytes;
        if total_bytes > 0 {
            self.round_trip = RoundTrip {
                minimum: Duration::from_secs_f64(minimum_sum / total_bytes as f64),
                mean_deviation: Duration::from_secs_f64(deviation_sum / total_bytes as f64),
            };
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
            mean_reserved_bytes: 0,
            round_trip: RoundTrip::default(),
            sample_start_time: Instant::now(),
            sample_bytes: 0,
            sample_reserved_byte_seconds: 0.0,
        }))
    }
}

/// The right to write some bytes to a socket. Its holder must not wait for the peer.
#[derive(Debug)]
pub struct LinkPermit<'a> {
    link: &'a Link,
    socket: Weak<TcpStream>,
    reading: PeerReading,
    byte_count: u64,
    grant_time: Instant,
}

impl Link {
    /// Waits until the window has room, or for `timeout`. One thread calls it at a time.
    pub fn reserve_bytes(
        &self,
        socket: &Arc<TcpStream>,
        reading: PeerReading,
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
            reading,
            byte_count,
            grant_time: Instant::now(),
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
        state.sample_reserved_byte_seconds +=
            self.byte_count as f64 * self.grant_time.elapsed().as_secs_f64();
        if !(state.sockets.iter()).any(|(other, _)| other.ptr_eq(&self.socket)) {
            state.sockets.push((self.socket.clone(), self.reading));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::TcpListener;

    use super::*;
    use crate::link_window::BASE_WINDOW_BYTES;

    #[test]
    fn unread_responses_do_not_fill_the_window() {
        const ROUND_COUNT: usize = 100;
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let server = Arc::new(listener.accept().unwrap().0);
        client.set_nodelay(true).unwrap();
        server.set_nodelay(true).unwrap();
        server.set_nonblocking(true).unwrap();
        let (link, mut response) = (Link::default(), vec![0; 140_000]);
        let is_window_full_after_response = |_: &usize| {
            client.write_all(&[0]).unwrap();
            let permit = link.reserve_bytes(&server, PeerReading::Deferred, 1, Duration::ZERO);
            let byte_count = (&*server).write(&response).unwrap();
            drop(permit);
            let mut state = link.0.lock();
            state.poll_sockets();
            client.read_exact(&mut response[..byte_count]).unwrap();
            !state.has_room()
        };
        let full_count = (0..ROUND_COUNT)
            .filter(is_window_full_after_response)
            .count();
        assert!(full_count < ROUND_COUNT / 4, "full_count is {full_count}");
    }

    #[test]
    fn full_window_admits_a_sender_when_the_bytes_have_left_or_at_its_timeout() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = Arc::new(TcpStream::connect(listener.local_addr().unwrap()).unwrap());
        let link = Link::default();
        let is_delayed_by = |timeout| {
            let start_time = Instant::now();
            link.reserve_bytes(&socket, PeerReading::Immediate, 1, timeout);
            start_time.elapsed() >= timeout
        };
        let permit = link.reserve_bytes(
            &socket,
            PeerReading::Immediate,
            BASE_WINDOW_BYTES,
            Duration::ZERO,
        );
        assert!(is_delayed_by(Duration::from_millis(50)));
        drop(permit);
        assert!(!is_delayed_by(Duration::from_secs(60)));
    }
}
