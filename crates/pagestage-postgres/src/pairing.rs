//! Checks that the data directory and the store database belong together.
//!
//! The catalogs and the WAL describe one state of the store. With an old copy of the data
//! directory, or with another or an empty store database, queries would return wrong results. So
//! both sides hold a sequence number that advances at every start and checkpoint.
//! [`crate::wal_position`] covers the time since then.

use pagestage::{RelationKind, StorageManager};
use pagestage_proto::{BlockNumber, Fork, PAGE_SIZE, RelationId, RelationNumber};

use crate::error::{Error, Result};
use crate::state_file;

/// Its only page holds [`FORMAT_VERSION`], the system identifier and the sequence number, as
/// little-endian 64-bit integers. No PostgreSQL relation has this number.
pub const CONTROL_RELATION: RelationNumber = RelationNumber(0);

const FORMAT_VERSION: u64 = 1;
const FILE_NAME: &str = "sequence";

/// Fails unless both sides belong together. Returns the control relation and the next sequence number.
pub fn check_sequence(
    manager: &StorageManager,
    system_id: u64,
) -> Result<(Option<RelationId>, u64)> {
    let database = manager.get_database();
    let local_sequence = state_file::read_number(FILE_NAME)?;
    let control = manager
        .lookup_relation(CONTROL_RELATION)?
        .map(|descriptor| descriptor.relation);
    let store_sequence = match control {
        Some(relation) => read_store_sequence(manager, relation, system_id)?,
        None if manager.list_relations()?.is_empty() => 0,
        None => return Err(Error::ForeignDatabase(database)),
    };
    // The file is written first, so a crash leaves it at most one ahead of the store.
    let next_sequence = store_sequence + 1;
    if !(store_sequence..=next_sequence).contains(&local_sequence) {
        return Err(Error::SequenceMismatch {
            database,
            local_sequence,
            store_sequence,
        });
    }
    Ok((control, next_sequence))
}

/// Checks the pairing and advances the sequence number. All earlier writes are durable afterwards.
pub fn advance_sequence(manager: &StorageManager, system_id: u64) -> Result<()> {
    let (control, next_sequence) = check_sequence(manager, system_id)?;
    state_file::write_number(FILE_NAME, next_sequence)?;
    pagestage_fault::hit("postgres.pairing.file_written");

    let mut page = [0; PAGE_SIZE];
    let fields = [FORMAT_VERSION, system_id, next_sequence].map(u64::to_le_bytes);
    page[..size_of_val(&fields)].copy_from_slice(fields.as_flattened());
    let control = control.map_or_else(
        || manager.create(CONTROL_RELATION, RelationKind::Provisional),
        Ok,
    )?;
    manager.extend(control, Fork::MAIN, BlockNumber(0), &[&page])?;
    manager.flush_log()?;
    Ok(())
}

fn read_store_sequence(
    manager: &StorageManager,
    control: RelationId,
    system_id: u64,
) -> Result<u64> {
    let mut page = [0; PAGE_SIZE];
    if manager.get_block_count(control, Fork::MAIN)? > 0 {
        manager.read(control, Fork::MAIN, BlockNumber(0), &mut [&mut page])?;
    }
    match std::array::from_fn(|index| u64::from_le_bytes(page.as_chunks().0[index])) {
        // The first start crashed after it created the relation.
        [0, 0, 0] => Ok(0),
        [FORMAT_VERSION, owner, sequence] if owner == system_id => Ok(sequence),
        [FORMAT_VERSION, ..] => Err(Error::ForeignDatabase(manager.get_database())),
        _ => Err(Error::UnknownFormat(format!(
            "relation {CONTROL_RELATION} in the store"
        ))),
    }
}
