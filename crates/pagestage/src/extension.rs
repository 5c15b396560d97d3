//! Keeps the size of a permanent fork equal in the log and in the catalog (F6).
//!
//! A process can be killed between an extension's log record and its size change. The store would
//! then have blocks that the node does not know of, and they would appear after a restart.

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

    /// Grows `fork` to `block_count`. Returns false if the log is full.
    pub fn extend_fork(&self, fork: Fork, block_count: u32) -> Result<bool> {
        if !self.undo_unfinished_extension()? {
            return Ok(false);
        }
        let (entry, relation) = (self.entry, self.entry.get_relation());
        entry.extending_fork.store(u32::from(fork.0) + 1, SeqCst);
        // The blocks exist before the size admits them, so no read precedes their record.
        let appended = self.append_record(&Record::ExtendFork {
            relation,
            fork,
            block_count,
        })?;
        if let Some(lsn) = appended {
            hit("manager.extend.logged");
            let new_blocks = entry.get_size(fork).unwrap_or(0)..block_count;
            self.node
                .page_lsns
                .raise_bound(entry, relation, fork, new_blocks, lsn);
            entry.set_size(fork, Some(block_count));
        }
        entry.extending_fork.store(0, SeqCst);
        Ok(appended.is_some())
    }

    /// Removes the blocks that a killed process may have logged. Returns false if the log is full.
    pub fn undo_unfinished_extension(&self) -> Result<bool> {
        let (entry, relation) = (self.entry, self.entry.get_relation());
        let Some(fork_index) = entry.extending_fork.load(SeqCst).checked_sub(1) else {
            return Ok(true);
        };
        let fork = Fork(fork_index as u8);
        let block_count = entry.get_size(fork).unwrap_or(0);
        // No record removes a fork, so one that the process was creating remains, empty.
        for record in [
            Record::ExtendFork {
                relation,
                fork,
                block_count: 0,
            },
            Record::TruncateFork {
                relation,
                fork,
                block_count,
            },
        ] {
            if self.append_record(&record)?.is_none() {
                return Ok(false);
            }
        }
        entry.compare_and_set_size(fork, None, 0);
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
