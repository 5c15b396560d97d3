//! Transfer of unframed extent bytes, with chances to yield the CPU in between (R6).
//!
//! A transfer has no deadline, because a link can have any rate. After each chunk and each short wait
//! it calls `check_stall` with the time since a byte last moved, and ends if that fails.

use std::time::{Duration, Instant};

use pagestage_scheduler::{CHUNK_BYTES, PeerReading, Scheduler, Work, yield_cpu_if_due};
use pagestage_transport::{Connection, TransportError};

use super::CANCELLATION_CHECK_INTERVAL;

/// Longest wait of one chunk behind other work. It is well below [`super::RESPONSE_TIMEOUT`].
const LINK_TIMEOUT: Duration = Duration::from_millis(250);

/// Sends `extent` as `work`. While this node or the receiver has foreground load, each chunk waits
/// for the link's window (I3).
pub fn send_chunks(
    connection: &mut Connection,
    mut extent: &[u8],
    (scheduler, work): (&Scheduler, Work),
    has_receiver_load: bool,
    mut check_stall: impl FnMut(Duration) -> Result<(), TransportError>,
) -> Result<(), TransportError> {
    while !extent.is_empty() {
        yield_cpu_if_due();
        let (mut chunk_bytes, mut permit) = (CHUNK_BYTES.min(extent.len()), None);
        if has_receiver_load || scheduler.has_foreground_load() {
            chunk_bytes = chunk_bytes.min(scheduler.get_link_chunk_bytes());
            let socket = connection.get_socket();
            // After the timeout the chunk is sent anyway, because the receiver would give up (I5).
            permit = scheduler.acquire_link_permit(
                work,
                socket,
                PeerReading::Immediate,
                chunk_bytes as u64,
                LINK_TIMEOUT,
            );
        }
        let mut chunk = extent
            .split_off(..chunk_bytes)
            .expect("chunk_bytes is within extent");
        ignore_timeout(connection.send_raw(&mut chunk, Instant::now()))?;
        drop(permit);
        check_stall(Duration::ZERO)?;
        let mut timer = StallTimer::new(chunk.len());
        while !chunk.is_empty() {
            ignore_timeout(connection.send_raw(&mut chunk, get_wait_deadline()))?;
            check_stall(timer.measure_stall(chunk.len()))?;
        }
    }
    Ok(())
}

/// Fills `extent` with what the peer sent through [`send_chunks`].
pub fn receive_chunks(
    connection: &mut Connection,
    extent: &mut [u8],
    mut check_stall: impl FnMut(&mut Connection, Duration) -> Result<(), TransportError>,
) -> Result<(), TransportError> {
    extent.chunks_mut(CHUNK_BYTES).try_for_each(|mut chunk| {
        yield_cpu_if_due();
        let mut timer = StallTimer::new(chunk.len());
        while !chunk.is_empty() {
            ignore_timeout(connection.receive_raw(&mut chunk, get_wait_deadline()))?;
            check_stall(connection, timer.measure_stall(chunk.len()))?;
        }
        Ok(())
    })
}

/// Fails if `duration` has reached `timeout`.
pub fn check_timeout(duration: Duration, timeout: Duration) -> Result<(), TransportError> {
    (duration < timeout)
        .then_some(())
        .ok_or(TransportError::Timeout)
}

fn get_wait_deadline() -> Instant {
    Instant::now() + CANCELLATION_CHECK_INTERVAL
}

fn ignore_timeout(result: Result<(), TransportError>) -> Result<(), TransportError> {
    match result {
        Err(TransportError::Timeout) => Ok(()),
        result => result,
    }
}

struct StallTimer {
    remaining_bytes: usize,
    progress_time: Instant,
}

impl StallTimer {
    fn new(remaining_bytes: usize) -> Self {
        Self {
            remaining_bytes,
            progress_time: Instant::now(),
        }
    }

    /// Returns the time since `remaining_bytes` last changed, which is zero if it just has.
    fn measure_stall(&mut self, remaining_bytes: usize) -> Duration {
        if remaining_bytes == self.remaining_bytes {
            return self.progress_time.elapsed();
        }
        *self = Self::new(remaining_bytes);
        Duration::ZERO
    }
}
