//! Keeps the size of a permanent fork equal in the log and in the catalog (F6).
//!
//! A process can be killed between an extension's log record and its size change. The store would
//! then have blocks that the node does not know of, and they would appear after a restart. Other
//! nodes may have seen those blocks, so the extension is completed and never undone.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use pagestage_fault::hit;
use pagestage_proto::{Fork, Lsn, Record};
use pagestage_shmem::{LockGuard, ProcessHandle};

use crate::Result;
use crate::catalog::CatalogEntry;
use crate::log::LogClass;
use crate::node::Node;

/// The right to extend one permanent relation. It blocks no read or write.
pub(crate) struct ExtensionLock<'a> {
    node: &'a Node,
    process: &'a ProcessHandle,
    entry: &'a CatalogEntry,
    _guard: LockGuard<'a>,
}

impl<'a> ExtensionLock<'a> {
    /// The caller keeps `entry` from being reused, with the fence or the registry lock.
    pub fn acquire(
        node: &'a Node,
        process: &'a ProcessHandle,
        entry: &'a CatalogEntry,
        timeout: Duration,
    ) -> Option<Self> {
        let _guard = entry
            .extension_lock
            .lock_with_timeout(process, timeout)
            .ok()?;
        Some(Self {
            node,
            process,
            entry,
            _guard,
        })
    }

    /// Grows `fork` to `block_count`. No extension may be unfinished. Returns false if the log is full.
    pub fn extend_fork(&self, fork: Fork, block_count: u32) -> Result<bool> {
        let entry = self.entry;
        entry.extension_block_count.store(block_count, SeqCst);
        (entry.extending_process).store(self.process.id().to_bits(), SeqCst);
        entry.extending_fork.store(u32::from(fork.0) + 1, SeqCst);
        let result = self.complete_extension();
        entry.extending_fork.store(0, SeqCst);
        result
    }

    /// Completes the unfinished extension, if any. Its record may be repeated, which has no effect.
    /// Returns false if the log is full.
    pub fn complete_extension(&self) -> Result<bool> {
        let (entry, relation) = (self.entry, self.entry.get_relation());
        let Some(fork_index) = entry.extending_fork.load(SeqCst).checked_sub(1) else {
            return Ok(true);
        };
        let fork = Fork(fork_index as u8);
        let block_count = entry.extension_block_count.load(SeqCst);
        // The blocks exist before the size admits them, so no read precedes their record.
        let record = Record::ExtendFork {
            relation,
            fork,
            block_count,
        };
        let Some(lsn) = self.append_record(&record)? else {
            return Ok(false);
        };
        hit("manager.extend.logged");
        let new_blocks = entry.get_size(fork).unwrap_or(0)..block_count;
        self.node
            .page_lsns
            .raise_bound(entry, relation, fork, new_blocks, lsn);
        entry.set_size(fork, Some(block_count));
        entry.extending_fork.store(0, SeqCst);
        Ok(true)
    }

    fn append_record(&self, record: &Record) -> Result<Option<Lsn>> {
        let appended =
            self.node
                .log
                .append(self.process, LogClass::Foreground, record, Duration::ZERO);
        self.node.convert_log_result(appended)
    }
}
