//! Lets concurrent linearizable reads share one confirmation (R4). Only one reader of each batch
//! takes the group's mutex. Thousands that waited there would starve the heartbeats that they need.

use std::sync::{Arc, OnceLock};

use pagestage_proto::StoreError;
use parking_lot::Mutex;

type Batch = Arc<OnceLock<Result<(), StoreError>>>;

#[derive(Default)]
pub(super) struct ReadBatcher {
    /// The batch whose confirmation has not started.
    open_batch: Mutex<Option<Batch>>,
    /// Held during a confirmation, so that the next batch fills meanwhile.
    confirmation_lock: Mutex<()>,
}

impl ReadBatcher {
    /// Returns the result of a call of some reader's `confirm` that started after this call.
    pub(super) fn join_batch(
        &self,
        confirm: impl FnOnce() -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let batch = self.open_batch.lock().get_or_insert_default().clone();
        let run_confirmation = || {
            let _confirmation = self.confirmation_lock.lock();
            (self.open_batch.lock()).take_if(|open_batch| Arc::ptr_eq(open_batch, &batch));
            confirm()
        };
        batch.get_or_init(run_confirmation).clone()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

    use pagestage_proto::Lsn;

    use super::*;

    #[test]
    fn a_reader_never_gets_a_confirmation_that_started_before_its_call() {
        let (batcher, clock) = (ReadBatcher::default(), AtomicU64::new(0));
        // The error carries the time at which the confirmation started.
        let confirm = || {
            let expected_lsn = Lsn(clock.fetch_add(1, SeqCst));
            std::thread::yield_now();
            Err(StoreError::LogGap { expected_lsn })
        };
        let run_reader = || {
            for _ in 0..200 {
                let call_time = Lsn(clock.fetch_add(1, SeqCst));
                let result = batcher.join_batch(confirm);
                assert!(
                    matches!(result, Err(StoreError::LogGap { expected_lsn }) if expected_lsn > call_time)
                );
            }
        };
        std::thread::scope(|scope| (0..8).for_each(|_| drop(scope.spawn(run_reader))));
    }
}
