//! Copies the WAL to the node's log, and lets other processes wait for that (W1, W2).
//!
//! A thread of the service reads what the server has written to `pg_wal`. It does not wait for the
//! local fsync, so a commit waits for the longer of that fsync and the store, not for their sum.

use std::cell::Cell;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use pagestage::{RelationKind, StorageManager};
use pagestage_pgdata::layout::{self, MAX_WAL_BATCH_PAGES, WAL_RELATION_BYTES};
use pagestage_proto::{Fork, Lsn, PAGE_SIZE};
use pagestage_shmem::{Event, shared_struct};

use crate::error::{Error, PathContext, Result};
use crate::shared::node::{self, Node};
use crate::wal;
use crate::wal::admission::{HEADROOM_PAGE_COUNT, WRITE_HEADROOM_PAGE_COUNT};
use crate::wal::files::WalFiles;
use crate::wal::required::RequiredWal;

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
    struct Batch {
        end: AtomicU64,
        lsn: AtomicU64,
    }
}

shared_struct! {
    /// Positions in the WAL.
    pub struct WalProgress {
        /// The end of the WAL in `pg_wal`. No page depends on later WAL.
        written_end: AtomicU64,
        /// The highest position that a process waits for.
        required_end: AtomicU64,
        /// The end of the WAL in the node's log or the store.
        shipped_end: AtomicU64,
        /// The end of the WAL that is known to be in the store.
        stored_end: AtomicU64,
        pub local_files: RequiredWal,
        has_work: Event,
        has_shipped: Event,
        recent_batches: [Batch; RECENT_BATCH_COUNT],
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
    fn wait_for_log_space(&self, manager: &StorageManager) -> pagestage::Result<()> {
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

/// Called in a critical section. It cannot panic.
pub extern "C-unwind" fn record_wal_write(end: u64) {
    let progress = &node::get_node().header.wal;
    progress.written_end.fetch_max(end, SeqCst);
    progress.has_work.notify_all();
}

/// Runs until the node stops. It is not on the main thread, so it must not call into the server.
pub fn ship_wal(node: &Node, mut files: WalFiles) -> Result<()> {
    let manager = StorageManager::attach(&node.region, node.config)?;
    let progress = &node.header.wal;
    let mut buffer = vec![[0; PAGE_SIZE]; MAX_WAL_BATCH_PAGES];
    // The first page of `buffer` keeps the shipped part of a page. The local file's copy of that
    // part may be damaged, and no start has verified it.
    let first_position = progress.get_shipped_end();
    if !first_position.is_multiple_of(PAGE_SIZE as u64) {
        let (number, block) = layout::locate_wal(first_position);
        let descriptor =
            (manager.lookup_relation(number)?).ok_or(Error::RelationNotFound(number))?;
        manager.read(
            descriptor.relation,
            Fork::MAIN,
            block,
            &mut [&mut buffer[0]],
        )?;
    }
    for batch in progress.recent_batches.iter().cycle() {
        let shipped_end = progress.get_shipped_end();
        (progress.has_work).wait_until(Duration::MAX, || progress.get_written_end() > shipped_end);
        progress.wait_for_log_space(&manager)?;

        // A partly filled page is written again, with its new records.
        let start = layout::align_down(shipped_end, PAGE_SIZE as u64);
        let end = (progress.get_written_end())
            .min(start + (MAX_WAL_BATCH_PAGES * PAGE_SIZE) as u64)
            .min(files.get_segment_end(start))
            .min((start + 1).next_multiple_of(WAL_RELATION_BYTES));
        let pages = &mut buffer[..((end - start) as usize).div_ceil(PAGE_SIZE)];
        // The file may have parts of later records, which another run could replace.
        let (bytes, padding) = pages
            .as_flattened_mut()
            .split_at_mut((end - start) as usize);
        padding.fill(0);
        files
            .read_at(shipped_end, &mut bytes[(shipped_end - start) as usize..])
            .with_path("read a segment in", wal::files::DIRECTORY)?;

        let (number, block) = layout::locate_wal(start);
        let relation = match manager.lookup_relation(number)? {
            Some(descriptor) => descriptor.relation,
            None => manager.create(number, RelationKind::Provisional)?,
        };
        pagestage_fault::hit("postgres.wal.read");
        manager.extend(relation, Fork::MAIN, block, &Vec::from_iter(&*pages))?;
        pages[0] = pages[pages.len() - 1];
        let last_lsn = manager.get_last_lsn()?.0;
        // Otherwise a wait for the overwritten batch would need a later one, also in an outage.
        if batch.lsn.load(SeqCst) + manager.count_pending_records() <= last_lsn {
            (progress.stored_end).fetch_max(batch.end.load(SeqCst), SeqCst);
        }
        batch.lsn.store(last_lsn, SeqCst);
        batch.end.store(end, SeqCst);
        progress.shipped_end.store(end, SeqCst);
        progress.has_shipped.notify_all();
    }
    Ok(())
}
