//! Framed messages over a stream.
//!
//! A frame is the body's length and its CRC-32C, both as little-endian `u32`, then the body.

use std::net::TcpStream;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pagestage_proto::{decode, encode_into};
use rustix::event::{PollFd, PollFlags};
use serde::Serialize;
use serde::de::DeserializeOwned;
use socket2::SockRef;

use crate::TransportError;
use crate::handshake::HelloReply;
use crate::input_buffer::InputBuffer;
use crate::poll::{poll_until, wait_readable};
use crate::socket_owner::ServerUserCheck;
use crate::stream::Stream;

/// Largest frame body.
pub const MAX_FRAME_BYTES: usize = 60 << 20;

const HEADER_BYTES: usize = 8;

/// Start of the alert record with which a TLS server answers a plaintext hello.
const TLS_ALERT_PREFIX: [u8; 2] = [0x15, 0x03];

/// Time that a peer has from the first to the last byte of a frame.
const FRAME_TIMEOUT: Duration = Duration::from_secs(30);

/// Send buffer capacity that a connection keeps however small its frames are.
const RETAINED_OUTPUT_BYTES: usize = 256 << 10;

/// One end of a connection.
#[derive(Debug)]
pub struct Connection {
    pub(crate) stream: Stream,
    pub(crate) max_frame_bytes: usize,
    /// Set on a client until the server's reply to its hello has arrived.
    pub(crate) awaits_hello_reply: bool,
    /// Set on a client without TLS, which sends nothing before it has passed.
    pub(crate) server_check: Option<ServerUserCheck>,
    open_time: Instant,
    input: InputBuffer,
    /// Set while a frame has arrived in part.
    pub(crate) frame_deadline: Option<Instant>,
    output: Vec<u8>,
    sent_bytes: usize,
}

fn check_deadline(deadline: Instant) -> Result<(), TransportError> {
    if Instant::now() < deadline {
        Ok(())
    } else {
        Err(TransportError::Timeout)
    }
}

fn check_frame_size(frame_bytes: usize, limit_bytes: usize) -> Result<(), TransportError> {
    if frame_bytes <= limit_bytes {
        Ok(())
    } else {
        Err(TransportError::FrameTooLarge {
            frame_bytes,
            limit_bytes,
        })
    }
}

impl Connection {
    /// Returns when the connection was opened.
    pub fn get_open_time(&self) -> Instant {
        self.open_time
    }

    pub(crate) fn new(stream: Stream, input: InputBuffer) -> Self {
        Self {
            open_time: Instant::now(),
            stream,
            max_frame_bytes: MAX_FRAME_BYTES,
            awaits_hello_reply: false,
            server_check: None,
            input,
            frame_deadline: None,
            output: Vec::new(),
            sent_bytes: 0,
        }
    }

    /// Makes the connection fail once sent data has been unacknowledged for `timeout`, or the peer's
    /// receive window has been closed for that long (`TCP_USER_TIMEOUT`).
    pub fn set_user_timeout(&self, timeout: Duration) -> Result<(), TransportError> {
        Ok(SockRef::from(&*self.stream.socket).set_tcp_user_timeout(Some(timeout))?)
    }

    /// Returns the socket, to query its state. Its bytes belong to the connection.
    pub fn get_socket(&self) -> &Arc<TcpStream> {
        &self.stream.socket
    }

    /// Queues `message` without sending it. The caller bounds the queue.
    pub fn enqueue<T: Serialize + ?Sized>(&mut self, message: &T) -> Result<(), TransportError> {
        if self.sent_bytes > self.output.len() / 2 {
            self.output.drain(..std::mem::take(&mut self.sent_bytes));
        }
        let frame_start = self.output.len();
        self.output.extend_from_slice(&[0; HEADER_BYTES]);
        encode_into(message, &mut self.output);
        let (header, body) = self.output[frame_start..].split_at_mut(HEADER_BYTES);
        header[..4].copy_from_slice(&(body.len() as u32).to_le_bytes());
        header[4..].copy_from_slice(&crc32c::crc32c(body).to_le_bytes());
        check_frame_size(body.len(), MAX_FRAME_BYTES)
            .inspect_err(|_| self.output.truncate(frame_start))
    }

    /// Returns whether a receive has found that the server accepted this connection.
    pub fn is_accepted(&self) -> bool {
        !self.awaits_hello_reply
    }

    /// Returns the number of queued bytes that the socket has not accepted.
    pub fn count_queued_bytes(&self) -> usize {
        self.output.len() - self.sent_bytes
    }

    /// Returns the number of bytes that have arrived of messages that were not yet returned.
    pub fn count_buffered_input_bytes(&self) -> usize {
        self.input.as_slice().len()
    }

    /// Sends queued output without blocking, and returns whether all of it is sent.
    pub fn try_flush(&mut self) -> Result<bool, TransportError> {
        if self.stream.is_handshaking() {
            self.read_input()?;
        }
        if let Some(check) = &self.server_check {
            if !check.try_check_server(&self.stream.socket)? {
                return Ok(false);
            }
            self.server_check = None;
        }
        while self.has_queued_output() {
            match self.stream.try_write(&self.output[self.sent_bytes..])? {
                0 if self.has_queued_output() => return Ok(false),
                byte_count => self.sent_bytes += byte_count,
            }
        }
        if self.sent_bytes > 0 {
            self.output.clear();
            self.output
                .shrink_to(RETAINED_OUTPUT_BYTES.max(8 * std::mem::take(&mut self.sent_bytes)));
        }
        Ok(true)
    }

    /// Sends all queued output.
    pub fn flush(&mut self, deadline: Instant) -> Result<(), TransportError> {
        while !self.try_flush()? {
            self.wait_writable(deadline)?;
        }
        Ok(())
    }

    /// Sends `message` after any queued output.
    pub fn send<T: Serialize + ?Sized>(
        &mut self,
        message: &T,
        deadline: Instant,
    ) -> Result<(), TransportError> {
        self.enqueue(message)?;
        self.flush(deadline)
    }

    /// Sends `data` with no frame, checksum or copy, and removes from it what was accepted. The
    /// preceding message tells the peer its length. A call with the remainder may follow a timeout.
    /// As after [`Self::enqueue`], the next flush or receive sends what TLS still buffers.
    pub fn send_raw(&mut self, data: &mut &[u8], deadline: Instant) -> Result<(), TransportError> {
        if self.count_queued_bytes() > 0 {
            self.flush(deadline)?;
        }
        while !data.is_empty() {
            match self.stream.try_write(data)? {
                0 => self.wait_writable(deadline)?,
                byte_count => *data = &data[byte_count..],
            }
        }
        Ok(())
    }

    /// Returns the next message if it has arrived. Also sends queued output; never blocks.
    pub fn try_receive<T: DeserializeOwned>(&mut self) -> Result<Option<T>, TransportError> {
        // A refusal that is already in the socket explains a failed write, so it is read first.
        let flush_result = self.try_flush();
        if let Err(error @ TransportError::Tls(_)) = flush_result {
            return Err(error);
        }
        if self.server_check.is_some() {
            return flush_result.map(|_| None);
        }
        let message = if self.try_receive_hello_reply()? {
            self.try_receive_frame()?
        } else {
            None
        };
        if message.is_none() {
            flush_result?;
        }
        Ok(message)
    }

    /// Waits for the next message.
    pub fn receive<T: DeserializeOwned>(&mut self, deadline: Instant) -> Result<T, TransportError> {
        self.wait_until(deadline, Self::try_receive)
    }

    /// Fills `buffer` with what the peer sent through [`Self::send_raw`], and removes from it what
    /// was filled. A call with the remainder may follow a timeout.
    pub fn receive_raw(
        &mut self,
        buffer: &mut &mut [u8],
        deadline: Instant,
    ) -> Result<(), TransportError> {
        let buffered_bytes = buffer.len().min(self.input.as_slice().len());
        buffer[..buffered_bytes].copy_from_slice(&self.input.as_slice()[..buffered_bytes]);
        self.input.consume_bytes(buffered_bytes);
        *buffer = &mut std::mem::take(buffer)[buffered_bytes..];
        while !buffer.is_empty() {
            let byte_count = self.stream.try_read(buffer)?;
            *buffer = &mut std::mem::take(buffer)[byte_count..];
            if byte_count == 0 {
                check_deadline(deadline)?;
                self.try_flush()?;
                wait_readable([&*self], None, deadline)?;
            }
        }
        Ok(())
    }

    /// Calls `attempt` whenever the connection is ready, until it returns a value.
    pub(crate) fn wait_until<T>(
        &mut self,
        deadline: Instant,
        attempt: impl Fn(&mut Self) -> Result<Option<T>, TransportError>,
    ) -> Result<T, TransportError> {
        loop {
            // Waiting first saves a read that usually finds nothing.
            wait_readable(
                [&*self],
                None,
                deadline.min(self.frame_deadline.unwrap_or(deadline)),
            )?;
            if let Some(value) = attempt(self)? {
                return Ok(value);
            }
            check_deadline(deadline)?;
        }
    }

    /// Returns whether the server has accepted the connection.
    pub(crate) fn try_receive_hello_reply(&mut self) -> Result<bool, TransportError> {
        if self.awaits_hello_reply
            && let Some(reply) = self.try_receive_frame::<HelloReply>()?
        {
            reply.map_err(TransportError::Refused)?;
            self.awaits_hello_reply = false;
        }
        Ok(!self.awaits_hello_reply)
    }

    fn try_receive_frame<T: DeserializeOwned>(&mut self) -> Result<Option<T>, TransportError> {
        loop {
            if let Some((checksum, body)) = self.peek_frame()? {
                if crc32c::crc32c(body) != checksum {
                    return Err(TransportError::ChecksumMismatch);
                }
                let message = decode(body)?;
                self.input.consume_bytes(HEADER_BYTES + body.len());
                self.frame_deadline = None;
                return Ok(Some(message));
            }
            if self.read_input()? == 0 {
                return self.check_frame_deadline().map(|()| None);
            }
        }
    }

    fn check_frame_deadline(&mut self) -> Result<(), TransportError> {
        if self.input.as_slice().is_empty() {
            return Ok(());
        }
        let deadline = *self
            .frame_deadline
            .get_or_insert_with(|| Instant::now() + FRAME_TIMEOUT);
        check_deadline(deadline).map_err(|_| TransportError::SlowPeer)
    }

    /// Returns the checksum and body of the first buffered frame, if it is complete.
    fn peek_frame(&self) -> Result<Option<(u32, &[u8])>, TransportError> {
        if self.awaits_hello_reply && self.input.as_slice().starts_with(&TLS_ALERT_PREFIX) {
            return Err(TransportError::ServerRequiresTls);
        }
        let Some((header, remainder)) = self.input.as_slice().split_first_chunk() else {
            return Ok(None);
        };
        let header = u64::from_le_bytes(*header);
        let body_bytes = header as u32 as usize;
        check_frame_size(body_bytes, self.max_frame_bytes)?;
        Ok(remainder
            .get(..body_bytes)
            .map(|body| ((header >> 32) as u32, body)))
    }

    fn read_input(&mut self) -> Result<usize, TransportError> {
        self.input.fill_with(|buffer| self.stream.try_read(buffer))
    }

    fn has_queued_output(&self) -> bool {
        self.count_queued_bytes() > 0 || self.stream.has_buffered_output()
    }

    pub(crate) fn has_buffered_input(&self) -> bool {
        self.stream.has_buffered_input() || !matches!(self.peek_frame(), Ok(None))
    }

    /// Frees the buffers that are empty.
    pub(crate) fn release_buffers(&mut self) {
        self.input.release_storage();
        if self.output.is_empty() {
            self.output = Vec::new();
        }
    }

    pub(crate) fn needs_writable_socket(&self) -> bool {
        // Messages are held back during the TLS handshake, so a writable socket is no progress.
        if self.stream.is_handshaking() {
            self.stream.has_buffered_output()
        } else {
            self.has_queued_output()
        }
    }

    pub(crate) fn to_poll_descriptor(&self) -> PollFd<'_> {
        let events = if self.needs_writable_socket() {
            PollFlags::IN | PollFlags::OUT
        } else {
            PollFlags::IN
        };
        PollFd::new(&self.stream.socket, events)
    }

    fn wait_writable(&self, deadline: Instant) -> Result<(), TransportError> {
        check_deadline(deadline)?;
        let descriptor = if self.stream.is_handshaking() {
            self.to_poll_descriptor()
        } else {
            PollFd::new(&self.stream.socket, PollFlags::OUT)
        };
        Ok(poll_until(&mut [descriptor], deadline)?)
    }
}
