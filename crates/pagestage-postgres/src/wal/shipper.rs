//! Copies the WAL to the node's log, and lets other processes wait for that (W1, W2).
//!
//! A thread of the service reads what the server has written to `pg_wal`. It does not wait for the
//! local fsync, so a commit waits for the longer of that fsync and the store, not for their sum.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use pagestage::{RelationKind, StorageManager};
use pagestage_pgdata::layout::{self, MAX_WAL_BATCH_PAGES, WAL_RELATION_BYTES};
use pagestage_proto::{Fork, PAGE_SIZE};

use crate::error::{Error, PathContext, Result};
use crate::shared::node::{self, Node};
use crate::wal;
use crate::wal::files::WalFiles;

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
