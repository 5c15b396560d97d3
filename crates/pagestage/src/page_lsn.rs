//! Upper bounds on the last-written LSN of permanent pages.
//!
//! A read waits until the bound is durable and applied. Pages share buckets, so that a write to
//! one page of a busy relation does not delay reads of its other pages.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use pagestage_proto::{Fork, Lsn, MAX_READ_BLOCKS, RelationId};
use pagestage_shmem::Shared;

use crate::catalog::{CatalogEntry, hash_to_bucket};

pub(crate) struct PageLsnTable {
    pub buckets: Shared<[AtomicU64]>,
}

impl PageLsnTable {
    /// Records that the record at `lsn` changed `blocks`.
    pub fn raise_bound(
        &self,
        entry: &CatalogEntry,
        relation: RelationId,
        fork: Fork,
        blocks: Range<u32>,
        lsn: Lsn,
    ) {
        entry.last_written_lsn.fetch_max(lsn.0, SeqCst);
        if blocks.len() > MAX_READ_BLOCKS as usize {
            entry.base_lsn.fetch_max(lsn.0, SeqCst);
            return;
        }
        for block in blocks {
            self.get_bucket(relation, fork, block)
                .fetch_max(lsn.0, SeqCst);
        }
    }

    /// Returns an LSN at or after every record that has changed `blocks`.
    pub fn get_bound(
        &self,
        entry: &CatalogEntry,
        relation: RelationId,
        fork: Fork,
        blocks: Range<u32>,
    ) -> Lsn {
        let (base_lsn, last_lsn) = (
            entry.base_lsn.load(SeqCst),
            entry.last_written_lsn.load(SeqCst),
        );
        if last_lsn <= base_lsn {
            return Lsn(base_lsn);
        }
        let page_lsns = blocks.map(|block| self.get_bucket(relation, fork, block).load(SeqCst));
        Lsn(page_lsns.max().unwrap_or(0).clamp(base_lsn, last_lsn))
    }

    fn get_bucket(&self, relation: RelationId, fork: Fork, block: u32) -> &AtomicU64 {
        let start = hash_to_bucket(
            relation.generation.0 << 2 | u64::from(fork.0),
            self.buckets.len(),
        );
        &self.buckets[(start + block as usize) % self.buckets.len()]
    }
}
