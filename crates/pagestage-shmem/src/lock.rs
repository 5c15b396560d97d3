//! A mutex that records its owner (F6).

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::time::Duration;

use crate::futex::{self, Deadline, WAITER_FLAG};
use crate::{ProcessHandle, ProcessId};

/// How long a waiter sleeps before it checks whether the owner is dead.
const LIVENESS_CHECK_INTERVAL: Duration = Duration::from_millis(20);

/// A lock or fence was not acquired within the timeout.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("timed out waiting for a lock held by {holder}")]
pub struct LockTimeout {
    /// The process that held it when the timeout expired.
    pub holder: ProcessId,
}

crate::shared_struct! {
    /// A mutex of four bytes that a waiter takes over from a provably dead owner.
    ///
    /// The new owner learns of the takeover from [`LockGuard::get_dead_owner`], and must repair
    /// the protected state. The lock is neither fair nor reentrant.
    #[derive(Debug, Default)]
    pub struct RobustLock {
        /// Zero, or the owner's `ProcessId` and `WAITER_FLAG`.
        word: AtomicU32,
    }
}

const _: () = assert!(size_of::<RobustLock>() == 4);

pub(crate) fn decode_owner(word: u32) -> Option<ProcessId> {
    ProcessId::from_bits(word & !WAITER_FLAG)
}

impl RobustLock {
    /// Returns the current owner, dead or alive.
    #[inline]
    pub fn get_owner(&self) -> Option<ProcessId> {
        decode_owner(self.word.load(Acquire))
    }

    /// Acquires the lock if it is free.
    #[inline]
    pub fn try_lock(&self, process: &ProcessHandle) -> Option<LockGuard<'_>> {
        self.replace_word(0, process.id().to_bits())
    }

    /// Acquires the lock, waiting for as long as a live process holds it.
    #[inline]
    pub fn lock(&self, process: &ProcessHandle) -> LockGuard<'_> {
        self.lock_with_timeout(process, Duration::MAX)
            .expect("Duration::MAX does not expire")
    }

    /// Acquires the lock, waiting for at most `timeout`.
    #[inline]
    pub fn lock_with_timeout(
        &self,
        process: &ProcessHandle,
        timeout: Duration,
    ) -> Result<LockGuard<'_>, LockTimeout> {
        match self.try_lock(process) {
            Some(guard) => Ok(guard),
            None => self.lock_contended(process, Deadline::after(timeout)),
        }
    }

    /// Acquires the lock only if its owner is provably dead.
    pub fn try_take_over(&self, process: &ProcessHandle) -> Option<LockGuard<'_>> {
        let owner = self
            .get_owner()
            .filter(|&owner| process.table().is_dead(owner))?;
        let new_word = process.id().to_bits() | WAITER_FLAG;
        // A waiter may set the flag at any time, but nothing clears it while the owner is unchanged.
        self.replace_word(owner.to_bits(), new_word)
            .or_else(|| self.replace_word(owner.to_bits() | WAITER_FLAG, new_word))
    }

    #[inline]
    fn replace_word(&self, expected: u32, new_word: u32) -> Option<LockGuard<'_>> {
        self.word
            .compare_exchange(expected, new_word, Acquire, Relaxed)
            .ok()?;
        Some(LockGuard {
            lock: self,
            dead_owner: decode_owner(expected),
        })
    }

    #[cold]
    fn lock_contended(
        &self,
        process: &ProcessHandle,
        mut deadline: Deadline,
    ) -> Result<LockGuard<'_>, LockTimeout> {
        let mut new_word = process.id().to_bits();
        let mut may_spin = true;
        loop {
            let word = self.word.load(Relaxed);
            let Some(holder) = decode_owner(word) else {
                match self.replace_word(0, new_word) {
                    Some(guard) => return Ok(guard),
                    None => continue,
                }
            };
            if std::mem::take(&mut may_spin) && futex::spin_until_changed(&self.word, word) {
                continue;
            }
            // An unlock clears the flag and wakes one waiter. That waiter restores the flag, here
            // or through `new_word`, even if it then times out; otherwise the others would not wake.
            if self
                .word
                .compare_exchange(word, word | WAITER_FLAG, Relaxed, Relaxed)
                .is_err()
            {
                continue;
            }
            let Some(remaining) = deadline.get_remaining() else {
                return self.try_take_over(process).ok_or(LockTimeout { holder });
            };
            let timed_out = futex::wait(
                &self.word,
                word | WAITER_FLAG,
                remaining.min(LIVENESS_CHECK_INTERVAL),
            );
            if timed_out && let Some(guard) = self.try_take_over(process) {
                return Ok(guard);
            }
            new_word |= WAITER_FLAG;
            may_spin = true;
        }
    }
}

/// Ownership of a [`RobustLock`]. Dropping it unlocks.
#[derive(Debug)]
#[must_use = "dropping the guard releases the lock"]
pub struct LockGuard<'a> {
    lock: &'a RobustLock,
    dead_owner: Option<ProcessId>,
}

impl LockGuard<'_> {
    /// Returns the previous owner if it died while holding the lock. Only this guard reports it.
    #[inline]
    pub fn get_dead_owner(&self) -> Option<ProcessId> {
        self.dead_owner
    }
}

impl Drop for LockGuard<'_> {
    #[inline]
    fn drop(&mut self) {
        if self.lock.word.swap(0, Release) & WAITER_FLAG != 0 {
            futex::wake_one(&self.lock.word);
        }
    }
}
