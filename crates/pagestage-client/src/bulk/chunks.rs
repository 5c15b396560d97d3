//! Transfer of unframed extent bytes, with chances to yield the CPU in between (R6).

use std::time::Instant;

use pagestage_scheduler::{CHUNK_BYTES, Scheduler, yield_cpu_if_due};
use pagestage_transport::{Connection, TransportError};

use super::RESPONSE_TIMEOUT;

/// Sends `extent` in the chunks of `scheduler`. The peer must accept one per [`RESPONSE_TIMEOUT`].
pub fn send_chunks(
    connection: &mut Connection,
    extent: &[u8],
    scheduler: &Scheduler,
    receiver_rate: Option<u64>,
) -> Result<(), TransportError> {
    scheduler.send_in_chunks(extent, receiver_rate, |chunk| {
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
