//! Keeps the size of a permanent fork equal in the log and in the catalog (F6).
//!
//! A process can be killed between an extension's log record and its size change. Other nodes may
//! have seen the new blocks, so that extension must be completed. One without a record must not be.
//!
//! The extender therefore announces its reserved log chunk in the catalog entry before it appends.
//! After its death, that chunk shows whether the record is in the log. Any process can then resolve
//! the extension, without a lock or log capacity, and all reach the same result.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use pagestage_fault::hit;
use pagestage_proto::{Fork, Lsn, Record};
use pagestage_shmem::{LockGuard, ProcessHandle, ProcessId};

use crate::Result;
use crate::catalog::CatalogEntry;
use crate::log::LogClass;
use crate::node::Node;

/// An extension that may be in the log and not yet in the catalog.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct PendingExtension {
    pub process: ProcessId,
    fork: Fork,
    /// The log chunk that `process` reserved. The maximum log capacities limit it to 20 bits.
    chunk_index: u32,
}

impl PendingExtension {
    #[inline]
    pub fn load(entry: &CatalogEntry) -> Option<Self> {
        let bits = entry.pending_extension.load(SeqCst);
        Some(Self {
            process: ProcessId::from_bits(bits as u32)?,
            fork: Fork((bits >> 32) as u8),
            chunk_index: (bits >> 40) as u32,
        })
    }

    fn to_bits(self) -> u64 {
        u64::from(self.chunk_index) << 40
            | u64::from(self.fork.0) << 32
            | u64::from(self.process.to_bits())
    }
}

impl Node {
    /// Resolves the pending extension of `entry` if its process is dead, which it checks in `/proc`.
    /// The caller holds the fence of `entry` shared.
    #[cold]
    pub fn resolve_killed_extension(&self, entry: &CatalogEntry) {
        if let Some(extension) = PendingExtension::load(entry)
            && self.processes.is_dead(extension.process)
        {
            self.resolve_extension(entry, extension);
        }
    }

    /// Completes a dead process's `extension` if its record is in the log, and otherwise discards it.
    ///
    /// Calls may overlap. A shared hold of the fence must span each, so that no truncation or reuse
    /// of `entry` precedes the size change of a slow caller.
    pub fn resolve_extension(&self, entry: &CatalogEntry, extension: PendingExtension) {
        let block_count = entry.extension_block_count.load(SeqCst);
        let is_logged = (self.log).has_published_chunk(extension.process, extension.chunk_index);
        // After another call has resolved `extension`, the next one overwrites the block count and
        // recovery frees the chunk, so both values count only if it is still pending.
        if PendingExtension::load(entry) != Some(extension) {
            return;
        }
        if is_logged {
            // `get_last_lsn` can omit the record only if it is acknowledged during that call.
            let lsn_bound = self.log.get_last_lsn().max(self.log.get_durable_lsn());
            self.apply_extension(entry, extension.fork, block_count, lsn_bound);
        }
        let _ = (entry.pending_extension).compare_exchange(extension.to_bits(), 0, SeqCst, SeqCst);
    }

    /// The LSN bound is raised before the size admits the blocks, so no read precedes their record.
    fn apply_extension(&self, entry: &CatalogEntry, fork: Fork, block_count: u32, lsn: Lsn) {
        let new_blocks = entry.get_size(fork).unwrap_or(0)..block_count;
        self.page_lsns
            .raise_bound(entry, entry.get_relation(), fork, new_blocks, lsn);
        entry.raise_size(fork, block_count);
    }
}

/// The right to extend one permanent relation. It blocks no read or write.
pub(crate) struct ExtensionLock<'a> {
    node: &'a Node,
    process: &'a ProcessHandle,
    entry: &'a CatalogEntry,
    _guard: LockGuard<'a>,
}

impl<'a> ExtensionLock<'a> {
    /// The caller holds the fence of `entry` shared. The extension of a killed previous owner is
    /// resolved, which can change the size.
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
        if let Some(extension) = PendingExtension::load(entry) {
            node.resolve_extension(entry, extension);
        }
        Some(Self {
            node,
            process,
            entry,
            _guard,
        })
    }

    /// Grows `fork` to `block_count`. Returns false if the log is full.
    pub fn extend_fork(&self, fork: Fork, block_count: u32) -> Result<bool> {
        let (node, entry) = (self.node, self.entry);
        let reserved = (node.log).reserve(self.process, LogClass::Foreground, 1, Duration::ZERO);
        let Some(mut reservation) = node.convert_log_result(reserved)? else {
            return Ok(false);
        };
        let extension = PendingExtension {
            process: self.process.id(),
            fork,
            chunk_index: reservation.get_next_chunk(),
        };
        entry.extension_block_count.store(block_count, SeqCst);
        // Nothing may fail from here to the append: a released chunk would count as published.
        entry.pending_extension.store(extension.to_bits(), SeqCst);
        let lsn = reservation.append(&Record::ExtendFork {
            relation: entry.get_relation(),
            fork,
            block_count,
        });
        hit("manager.extend.logged");
        node.apply_extension(entry, fork, block_count, lsn);
        entry.pending_extension.store(0, SeqCst);
        Ok(true)
    }
}
