//! A non-blocking byte stream, with or without TLS.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};

use crate::credentials::TlsSession;
use crate::partition::{Direction, PartitionFilter};
use crate::{Identity, Role, TransportError};

/// Ends connections whose peer vanished without a reset, so that they do not accumulate.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(30))
    .with_interval(Duration::from_secs(5));

/// Ciphertext that one system call can send.
const TLS_BUFFER_BYTES: usize = 256 << 10;

#[derive(Debug)]
pub(crate) struct Stream {
    pub(crate) socket: Arc<TcpStream>,
    pub(crate) partition: PartitionFilter,
    tls: Option<Box<TlsSession>>,
    /// Decrypted bytes that `tls` holds, which `poll` cannot see.
    plaintext_bytes: usize,
}

/// Maps "try again later" to `None`.
fn filter_would_block(result: io::Result<usize>) -> io::Result<Option<usize>> {
    match result {
        Err(error)
            if matches!(
                error.kind(),
                io::ErrorKind::WouldBlock | io::ErrorKind::Interrupted
            ) =>
        {
            Ok(None)
        }
        result => result.map(Some),
    }
}

/// Maps end of stream to an error, and "try again later" to 0.
fn check_read(result: io::Result<usize>) -> Result<usize, TransportError> {
    match filter_would_block(result)? {
        Some(0) => Err(TransportError::Closed),
        byte_count => Ok(byte_count.unwrap_or(0)),
    }
}

impl Stream {
    pub(crate) fn new(socket: Arc<TcpStream>, mut tls: Option<TlsSession>) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        socket.set_nodelay(true)?;
        SockRef::from(&*socket).set_tcp_keepalive(&KEEPALIVE)?;
        if let Some(tls) = &mut tls {
            tls.connection.set_buffer_limit(Some(TLS_BUFFER_BYTES));
        }
        Ok(Self {
            socket,
            partition: PartitionFilter::default(),
            tls: tls.map(Box::new),
            plaintext_bytes: 0,
        })
    }

    pub(crate) fn has_buffered_input(&self) -> bool {
        self.plaintext_bytes > 0
    }

    pub(crate) fn has_buffered_output(&self) -> bool {
        self.tls
            .as_ref()
            .is_some_and(|tls| tls.connection.wants_write())
    }

    pub(crate) fn is_handshaking(&self) -> bool {
        self.tls
            .as_ref()
            .is_some_and(|tls| tls.connection.is_handshaking())
    }

    /// Returns the roles that the peer's verified certificate names.
    pub(crate) fn get_peer_identity(&self) -> Option<Identity> {
        let Some(tls) = &self.tls else {
            return Some(Role::Local.into());
        };
        Identity::from_certificate(tls.connection.peer_certificates()?.first()?)
    }

    /// Reads into the non-empty `buffer`; returns 0 if no data is available.
    pub(crate) fn try_read(&mut self, buffer: &mut [u8]) -> Result<usize, TransportError> {
        let byte_count = self.read_plaintext(buffer)?;
        let is_dropped = byte_count > 0 && self.partition.should_drop(Direction::Receive)?;
        Ok(if is_dropped { 0 } else { byte_count })
    }

    fn read_plaintext(&mut self, buffer: &mut [u8]) -> Result<usize, TransportError> {
        let mut socket = &*self.socket;
        let Some(session) = &mut self.tls else {
            return check_read(socket.read(buffer));
        };
        let tls = &mut session.connection;
        while self.plaintext_bytes == 0 {
            if check_read(tls.read_tls(&mut socket))? == 0 {
                return Ok(0);
            }
            let state = tls.process_new_packets();
            // Sends the next handshake message, or the alert that tells the peer what failed.
            let write_result = write_ciphertext(tls, socket);
            self.plaintext_bytes = state
                .map_err(TransportError::Tls)?
                .plaintext_bytes_to_read();
            write_result?;
        }
        session.check_authority()?;
        let byte_count = session.connection.reader().read(buffer)?;
        self.plaintext_bytes -= byte_count;
        Ok(byte_count)
    }

    /// Sends buffered ciphertext and a prefix of `data`; returns the length of that prefix.
    pub(crate) fn try_write(&mut self, data: &[u8]) -> io::Result<usize> {
        if !data.is_empty() && self.partition.should_drop(Direction::Send)? {
            return Ok(data.len());
        }
        let mut socket = &*self.socket;
        let Some(session) = &mut self.tls else {
            return Ok(filter_would_block(socket.write(data))?.unwrap_or(0));
        };
        session.check_authority()?;
        let tls = &mut session.connection;
        write_ciphertext(tls, socket)?;
        if tls.is_handshaking() {
            return Ok(0);
        }
        let byte_count = tls.writer().write(data)?;
        write_ciphertext(tls, socket)?;
        Ok(byte_count)
    }
}

fn write_ciphertext(tls: &mut rustls::Connection, mut socket: &TcpStream) -> io::Result<()> {
    while tls.wants_write() && filter_would_block(tls.write_tls(&mut socket))?.is_some() {}
    Ok(())
}
