//! What the kernel knows about the bytes that a TCP socket has yet to deliver.

use std::io;
use std::net::TcpStream;
use std::os::fd::AsRawFd;
use std::time::Duration;

use linux_raw_sys::net::tcp_info;

use crate::link_window::RoundTrip;

#[derive(Debug, Clone, Copy)]
pub(crate) struct SocketState {
    /// Written and not acknowledged, rounded up to whole segments.
    pub pending_bytes: u64,
    pub segment_bytes: u64,
    pub peer_window_bytes: u64,
    /// Whether the retransmission timer has expired since the last acknowledgement.
    pub has_timed_out: bool,
    pub round_trip: RoundTrip,
}

/// Reads a socket option.
///
/// # Safety
/// Every bit pattern must be a valid `T`.
#[allow(unsafe_code)]
unsafe fn read_option<T>(socket: &TcpStream, level: i32, name: i32) -> io::Result<T> {
    let mut length = size_of::<T>() as libc::socklen_t;
    // SAFETY: the kernel writes at most `length` bytes to `value`, which is valid with any content.
    unsafe {
        let mut value: T = std::mem::zeroed();
        let pointer = (&raw mut value).cast();
        match libc::getsockopt(socket.as_raw_fd(), level, name, pointer, &mut length) {
            0 => Ok(value),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

/// Returns the bytes of `socket` that wait in this machine's queueing discipline or network device.
#[allow(unsafe_code)]
pub(crate) fn read_device_queue_bytes(socket: &TcpStream) -> io::Result<u64> {
    const INDEX: usize = libc::SK_MEMINFO_WMEM_ALLOC as usize;
    // SAFETY: the array has only integers.
    let values: [u32; INDEX + 1] =
        unsafe { read_option(socket, libc::SOL_SOCKET, libc::SO_MEMINFO) }?;
    Ok(values[INDEX].into())
}

impl SocketState {
    #[allow(unsafe_code)]
    pub fn read(socket: &TcpStream) -> io::Result<Self> {
        // SAFETY: the structure has only integers.
        let info: tcp_info = unsafe { read_option(socket, libc::IPPROTO_TCP, libc::TCP_INFO) }?;
        let segment_bytes = u64::from(info.tcpi_snd_mss);
        Ok(Self {
            pending_bytes: u64::from(info.tcpi_unacked) * segment_bytes
                + u64::from(info.tcpi_notsent_bytes),
            segment_bytes,
            peer_window_bytes: info.tcpi_snd_wnd.into(),
            has_timed_out: info.tcpi_retransmits > 0,
            round_trip: RoundTrip {
                minimum: Duration::from_micros(info.tcpi_min_rtt.into()),
                mean_deviation: Duration::from_micros(info.tcpi_rttvar.into()),
            },
        })
    }

    /// Returns the bytes that are on the link, or will be without an action of the peer's program.
    /// A paused or lost peer thus takes no part of the window (I5).
    pub fn count_bytes_in_flight(&self) -> u64 {
        let sendable_bytes = self.pending_bytes.min(self.peer_window_bytes);
        // The peer may delay its acknowledgement of a single segment by 40 ms.
        match self.has_timed_out || sendable_bytes <= self.segment_bytes {
            true => 0,
            false => sendable_bytes,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::TcpListener;
    use std::time::Instant;

    use super::*;

    #[test]
    fn bytes_for_a_peer_that_does_not_read_are_pending_and_not_in_flight() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        socket.set_nonblocking(true).unwrap();
        while socket.write(&[0; 1 << 16]).is_ok() {}
        let deadline = Instant::now() + Duration::from_secs(60);
        while SocketState::read(&socket).unwrap().count_bytes_in_flight() > 0 {
            assert!(Instant::now() < deadline);
        }
        let state = SocketState::read(&socket).unwrap();
        assert!(state.pending_bytes > state.segment_bytes, "{state:?}");

        let open_state = SocketState {
            peer_window_bytes: u64::MAX,
            has_timed_out: false,
            ..state
        };
        assert!(open_state.count_bytes_in_flight() > 0);
        let lost_state = SocketState {
            has_timed_out: true,
            ..open_state
        };
        assert_eq!(lost_state.count_bytes_in_flight(), 0);
    }
}
