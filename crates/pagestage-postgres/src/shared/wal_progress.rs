//! The positions of the WAL in shared memory, and the waits for its copy in the store (W1, W2).

use std::cell::Cell;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use pagestage::StorageManager;
use pagestage_proto::Lsn;
use pagestage_shmem::{Event, shared_struct};

/// An admitted write takes two pages, so 256 processes can be between admission and append. Any
/// others wait in the append.
pub const WRITE_HEADROOM_PAGE_COUNT: usize = 512;

/// Log space beyond `pagestage.log_capacity`: for admitted writes, and for the WAL that precedes them.
pub const HEADROOM_PAGE_COUNT: usize = WRITE_HEADROOM_PAGE_COUNT + 1536;

/// A waiter whose batch is older than these waits for a later batch.
const RECENT_BATCH_COUNT: usize = 32;

const INTERRUPT_CHECK_INTERVAL: Duration = Duration::from_millis(50);

const LOG_SPACE_CHECK_INTERVAL: Duration = Duration::from_millis(5);

thread_local! {
    /// The argument `end` and the result of the last call of [`WalProgress::find_lsn`].
    static LAST_FOUND_LSN: Cell<Option<(u64, Lsn)>> = const { Cell::new(None) };
}

shared_struct! {
    /// The log has the WAL up to `end` in the records up to `lsn`.
    pub struct Batch {
        pub end: AtomicU64,
        pub lsn: AtomicU64,
    }
}

shared_struct! {
    /// Positions in the WAL.
    pub struct WalProgress {
        /// The end of the WAL in `pg_wal`. No page depends on later WAL.
        pub written_end: AtomicU64,
        /// The highest position that a process waits for.
        required_end: AtomicU64,
        /// The end of the WAL in the node's log or the store.
        pub shipped_end: AtomicU64,
        /// The end of the WAL that is known to be in the store.
        pub stored_end: AtomicU64,
        pub local_files: RequiredWal,
        pub has_work: Event,
        pub has_shipped: Event,
        pub recent_batches: [Batch; RECENT_BATCH_COUNT],
    }
}

impl WalProgress {
    /// Precedes the start of the shipper.
    pub fn initialize(&self, shipped_end: u64, written_end: u64) {
        self.shipped_end.store(shipped_end, SeqCst);
        self.written_end.store(written_end, SeqCst);
    }

    pub fn get_written_end(&self) -> u64 {
        self.written_end.load(SeqCst)
    }

    pub fn get_shipped_end(&self) -> u64 {
        self.shipped_end.load(SeqCst)
    }

    pub fn get_stored_end(&self) -> u64 {
        self.stored_end.load(SeqCst)
    }

    /// Waits until all written WAL is in the node's log, so that the caller's next record follows it.
    pub fn wait_until_shipped(&self, manager: &StorageManager) -> pagestage::Result<()> {
        self.wait_for_position(manager, self.get_written_end())
    }

    /// Waits until the store has acknowledged the WAL up to `end`, which must have been written.
    pub fn wait_until_durable(&self, manager: &StorageManager, end: u64) -> pagestage::Result<()> {
        manager.flush_log_to(self.find_lsn(manager, end)?)?;
        self.stored_end.fetch_max(end, SeqCst);
        Ok(())
    }

    /// Waits until the node's log has the WAL up to `end`, and returns an LSN that includes it. A
    /// repeated call returns the same LSN, even if the batch has been overwritten since.
    pub fn find_lsn(&self, manager: &StorageManager, end: u64) -> pagestage::Result<Lsn> {
        if let Some((found_end, lsn)) = LAST_FOUND_LSN.get()
            && found_end == end
        {
            return Ok(lsn);
        }
        self.wait_for_position(manager, end)?;
        // `end` is read first and written last, so an overwritten entry gives a later LSN.
        let batches = (self.recent_batches.iter()).filter(|batch| batch.end.load(SeqCst) >= end);
        // Without a batch, the store had this WAL when the server started.
        let lsn = Lsn((batches.map(|batch| batch.lsn.load(SeqCst)).min()).unwrap_or(0));
        LAST_FOUND_LSN.set(Some((end, lsn)));
        Ok(lsn)
    }

    /// Waits until the WAL up to `end` is in the node's log.
    pub fn wait_for_position(&self, manager: &StorageManager, end: u64) -> pagestage::Result<()> {
        let is_shipped = || self.get_shipped_end() >= end;
        if !is_shipped() {
            self.required_end.fetch_max(end, SeqCst);
            self.has_work.notify_all();
            while !self
                .has_shipped
                .wait_until(INTERRUPT_CHECK_INTERVAL, is_shipped)
            {
                manager.check_health()?;
            }
        }
        Ok(())
    }

    /// WAL that no process waits for leaves the headroom free, like a page. Other WAL may use a part
    /// of it, because its waiter has been admitted, or is a commit.
    pub fn wait_for_log_space(&self, manager: &StorageManager) -> pagestage::Result<()> {
        let is_required = || self.required_end.load(SeqCst) > self.get_shipped_end();
        while !manager.has_log_space(HEADROOM_PAGE_COUNT)? {
            if self
                .has_work
                .wait_until(LOG_SPACE_CHECK_INTERVAL, is_required)
            {
                return manager.wait_for_log_space(WRITE_HEADROOM_PAGE_COUNT);
            }
        }
        Ok(())
    }
}

shared_struct! {
    /// Positions in the WAL.
    pub struct RequiredWal {
        /// The end of the last record whose transaction's outcome can be in a hint bit.
        pub outcome_end: AtomicU64,
        /// The position in the file.
        pub recorded_end: AtomicU64,
    }
}
