//! Bounds the descriptors of any number of publishes by the limit of their process.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::{Condvar, Mutex};
use rustix::process::{Resource, getrlimit};

use super::{CANCELLATION_CHECK_INTERVAL, PublishControl, UploadError};

/// The fraction of the limit for extents in flight. Each takes at most three descriptors.
const TRANSFER_LIMIT_DIVISOR: usize = 16;

/// The fraction of the limit for idle connections.
const IDLE_LIMIT_DIVISOR: usize = 8;

static TRANSFER_COUNT: Mutex<usize> = Mutex::new(0);
static TRANSFER_ENDED: Condvar = Condvar::new();
static IDLE_CONNECTION_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Returns the soft `RLIMIT_NOFILE` of this process.
pub fn get_descriptor_limit() -> usize {
    (getrlimit(Resource::Nofile).current).map_or(usize::MAX, |limit| limit as usize)
}

/// The right to read one extent from its files, or to connect to its holders.
pub(super) struct TransferPermit(());

impl TransferPermit {
    /// Waits until another transfer ends, or `control` is cancelled.
    pub fn acquire(control: &PublishControl) -> Result<Self, UploadError> {
        let mut transfer_count = TRANSFER_COUNT.lock();
        while *transfer_count >= (get_descriptor_limit() / TRANSFER_LIMIT_DIVISOR).max(1) {
            control.check_not_cancelled()?;
            TRANSFER_ENDED.wait_for(&mut transfer_count, CANCELLATION_CHECK_INTERVAL);
        }
        *transfer_count += 1;
        Ok(Self(()))
    }
}

impl Drop for TransferPermit {
    fn drop(&mut self) {
        *TRANSFER_COUNT.lock() -= 1;
        TRANSFER_ENDED.notify_one();
    }
}

/// The right to keep one idle connection.
#[derive(Debug)]
pub(super) struct IdlePermit(());

impl IdlePermit {
    pub fn try_acquire() -> Option<Self> {
        let (previous_count, permit) = (IDLE_CONNECTION_COUNT.fetch_add(1, Relaxed), Self(()));
        (previous_count < get_descriptor_limit() / IDLE_LIMIT_DIVISOR).then_some(permit)
    }
}

impl Drop for IdlePermit {
    fn drop(&mut self) {
        IDLE_CONNECTION_COUNT.fetch_sub(1, Relaxed);
    }
}
