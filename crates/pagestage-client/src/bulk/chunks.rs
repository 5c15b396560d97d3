//! Transfer of unframed extent bytes, with chances to yield the CPU in between (R6).

use std::time::Instant;

use pagestage_transport::{Connection, TransportError};

use super::{RESPONSE_TIMEOUT, yield_cpu_if_due};

const CHUNK_BYTES: usize = 256 << 10;

/// Sends `extent`. The peer must accept one chunk per [`RESPONSE_TIMEOUT`].
pub fn send_chunks(connection: &mut Connection, extent: &[u8]) -> Result<(), TransportError> {
    extent.chunks(CHUNK_BYTES).try_for_each(|chunk| {
        yield_cpu_if_due();
        connection.send_raw(chunk, Instant::now() + RESPONSE_TIMEOUT)
    })
}

/// Fills `extent` with what the peer sent through [`send_chunks`].
pub fn receive_chunks(
    connection: &mut Connection,
    extent: &mut [u8],
    deadline: Instant,
) -> Result<(), TransportError> {
    extent.chunks_mut(CHUNK_BYTES).try_for_each(|chunk| {
        yield_cpu_if_due();
        connection.receive_raw(chunk, deadline)
    })
}
