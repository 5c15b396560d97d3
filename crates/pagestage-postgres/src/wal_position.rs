//! Keeps in the store the WAL position on which the store's contents depend.
//!
//! A copy of the data directory from after the last checkpoint has the right sequence number, but
//! the store may hold changes that its WAL lacks. So each change follows a record of the WAL's flush
//! position, and a start is refused if the WAL ends before the recorded position.
//!
//! The position is the size of a hidden relation without pages: an extension is a record of a few
//! bytes, and never lowers the size (`journal/postgres-safety.md`). A block count has 32 bits, so
//! each [`BYTES_PER_RELATION`] of WAL have their own relation, numbered from 1.

use pagestage::{RelationDescriptor, RelationKind, StorageManager};
use pagestage_proto::{Fork, RelationNumber};
use pgrx::prelude::*;

use crate::error::{Error, Result};
use crate::{pairing, relation};

/// WAL records are aligned to this.
const BYTES_PER_BLOCK: u64 = 8;
const BYTES_PER_RELATION: u64 = BYTES_PER_BLOCK << 31;

/// Appends the WAL's flush position to the node's log, unless the log already has it.
pub fn record_flush_position(manager: &StorageManager) -> pagestage::Result<()> {
    // SAFETY: reads shared memory. The flush position is valid once recovery has ended.
    let position = unsafe {
        // Redo follows a new sequence number, which already excludes every copy with less WAL.
        if pg_sys::RecoveryInProgress() {
            return Ok(());
        }
        pg_sys::GetFlushRecPtr(std::ptr::null_mut())
    };
    let number = RelationNumber(position / BYTES_PER_RELATION + 1);
    let relation = match manager.lookup_relation(number)? {
        Some(descriptor) => descriptor.relation,
        None => match manager.create(number, RelationKind::Provisional) {
            Ok(relation) | Err(pagestage::Error::RelationExists(relation)) => relation,
            // An error would also fail the drops that free the catalog.
            Err(pagestage::Error::CatalogFull { .. }) => return Ok(()),
            Err(error) => return Err(error),
        },
    };
    let block_count = (position % BYTES_PER_RELATION / BYTES_PER_BLOCK) as u32;
    match manager.zero_extend(relation, Fork::MAIN, block_count) {
        // A checkpoint has dropped the relation, so a later position is recorded.
        Err(pagestage::Error::RelationNotFound(_)) => Ok(()),
        result => result,
    }
}

/// Fails if the store depends on WAL after `wal_end`. It does not call into the server.
pub fn check_wal_end(manager: &StorageManager, wal_end: u64) -> Result<()> {
    let store_position = list_position_relations(manager)?.last().map_or(0, |last| {
        (last.relation.number.0 - 1) * BYTES_PER_RELATION
            + u64::from(last.fork_sizes[0].unwrap_or(0)) * BYTES_PER_BLOCK
    });
    if wal_end < store_position {
        return Err(Error::WalTooShort {
            database: manager.get_database(),
            wal_end,
            store_position,
        });
    }
    Ok(())
}

/// Drops all position relations but the last.
pub fn drop_superseded_relations(manager: &StorageManager) -> Result<()> {
    for descriptor in list_position_relations(manager)?.iter().rev().skip(1) {
        manager.drop_relation(descriptor.relation)?;
    }
    Ok(())
}

fn list_position_relations(manager: &StorageManager) -> Result<Vec<RelationDescriptor>> {
    let mut descriptors = manager.list_relations()?;
    descriptors.retain(|descriptor| {
        let number = descriptor.relation.number;
        relation::is_internal(number) && number != pairing::CONTROL_RELATION
    });
    Ok(descriptors)
}
