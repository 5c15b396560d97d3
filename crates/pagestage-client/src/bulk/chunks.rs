//! Transfer of unframed extent bytes, with chances to yield the CPU in between (R6).

use std::time::{Duration, Instant};

use pagestage_transport::{Connection, TransportError};

use super::{RESPONSE_TIMEOUT, yield_cpu_if_due};

const CHUNK_BYTES: usize = 256 << 10;

/// One extent is sent this many times faster than the sender's average rate.
const SEND_RATE_FACTOR: f64 = 2.0;
const MAX_CHUNK_INTERVAL: Duration = Duration::from_millis(10);

/// Sends `extent`. The peer must accept one chunk per [`RESPONSE_TIMEOUT`].
///
/// `prepare_chunk` precedes each chunk, and may wait. While it returns the sender's rate in bytes per
/// second, the chunks are spaced, so that no whole extent queues on the link ahead of queries.
pub fn send_chunks(
    connection: &mut Connection,
    extent: &[u8],
    prepare_chunk: impl Fn() -> Option<f64>,
) -> Result<(), TransportError> {
    let mut send_time = Instant::now();
    extent.chunks(CHUNK_BYTES).try_for_each(|chunk| {
        std::thread::sleep(send_time - Instant::now());
        yield_cpu_if_due();
        let seconds =
            prepare_chunk().map_or(0.0, |rate| chunk.len() as f64 / (SEND_RATE_FACTOR * rate));
        send_time = Instant::now() + Duration::from_secs_f64(seconds).min(MAX_CHUNK_INTERVAL);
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
