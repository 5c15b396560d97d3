//! Waiting for several connections at once.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Instant;

use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};
use rustix::io::Errno;

use crate::Connection;

/// Ends a [`wait_readable`] from another thread. A wake-up before the wait is not lost.
#[derive(Debug, Clone)]
pub struct Waker(Arc<OwnedFd>);

impl Waker {
    /// Creates a waker, which uses one descriptor.
    pub fn new() -> io::Result<Self> {
        Ok(Self(Arc::new(eventfd(
            0,
            EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK,
        )?)))
    }

    /// Ends the current or the next wait.
    pub fn wake(&self) {
        // The only possible failure is a saturated counter, which already wakes the waiter.
        let _ = rustix::io::write(&self.0, &1u64.to_ne_bytes());
    }
}

/// Polls until an event, a signal or `deadline`.
pub(crate) fn poll_until(descriptors: &mut [PollFd<'_>], deadline: Instant) -> io::Result<()> {
    let timeout = Timespec::try_from(deadline.saturating_duration_since(Instant::now())).ok();
    match poll(descriptors, timeout.as_ref()) {
        Ok(_) | Err(Errno::INTR) => Ok(()),
        Err(errno) => Err(errno.into()),
    }
}

/// Waits until [`Connection::try_receive`] can make progress on one of `connections` (which
/// includes sending queued output), `waker` is woken, or `deadline` passes. It may return early.
pub fn wait_readable<'a>(
    connections: impl IntoIterator<Item = &'a Connection>,
    waker: Option<&'a Waker>,
    deadline: Instant,
) -> io::Result<()> {
    let mut descriptors = Vec::from_iter(waker.map(|waker| PollFd::new(&waker.0, PollFlags::IN)));
    for connection in connections {
        if connection.has_buffered_input() {
            return Ok(());
        }
        descriptors.push(connection.to_poll_descriptor());
    }
    poll_until(&mut descriptors, deadline)?;
    if let Some(waker) = waker.filter(|_| !descriptors[0].revents().is_empty()) {
        // EAGAIN means that another waiter has reset the counter.
        let _ = rustix::io::read(&waker.0, &mut [0; 8]);
    }
    Ok(())
}
