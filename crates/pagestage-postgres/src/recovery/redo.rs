//! Keeps redo from applying a record to pages that it is not about.
//!
//! The store can be ahead of redo by many checkpoints, and a staged build writes pages without WAL.
//! Redo can therefore neither recreate a dropped relation nor repeat a drop. It skips the records of
//! relations that are gone, and [`crate::storage::resolve`] completes the pending drops afterwards.
//!
//! It also skips the changes before the last checkpoint in the WAL. The store has them, and a
//! full-page image would undo later ones for a recovery or standby that starts at that checkpoint.

mod stale_slots;

use std::cell::{Cell, RefCell};
use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};

use pagestage_pgdata::{TablespaceMapping, create_private_directory};
use pagestage_proto::RelationNumber;
use pgrx::pg_sys::{Oid, RelFileLocator, RmgrIds, XLogReaderState};
use pgrx::prelude::*;

use crate::error::{OrRaise, PathContext, Result};
use crate::recovery::replay;
use crate::shared::{node, read_only, relation};
use crate::storage::tablespace::catalog::CREATED_TABLESPACES;
use crate::storage::{disks, recovery_guard, resolve, tablespace};
use crate::wal::intent::{self, Intent};
use crate::wal::record::{ChangeKind, Record};
use crate::wal::scan::{
    PENDING_TRANSACTIONS, PendingTransactions, RelationHistory, WalSummary,
    get_pending_transactions,
};
use crate::wal::{self};

thread_local! {
    static HISTORIES: RefCell<HashMap<RelationNumber, RelationHistory>> = RefCell::default();
    /// The intents that have a file, with the position of their record; 0 if redo has not met it.
    static INTENTS: RefCell<HashMap<RelationNumber, Vec<(Intent, u64)>>> = RefCell::default();
    static STORED_POSITION: Cell<u64> = const { Cell::new(0) };
}

/// Precedes redo, in the startup process.
pub fn prepare_redo(wal: WalSummary) -> Result<()> {
    recovery_guard::create_recovery_guard()?;
    tablespace::prepare_drops(&wal);
    tablespace::locations::reconcile_files()?;
    HISTORIES.set(wal.relations);
    STORED_POSITION.set(wal.stored_position);
    PENDING_TRANSACTIONS.set(PendingTransactions::read_state_files()?);
    (intent::list_intents()?.into_iter()).for_each(|intent| remember_intent(intent, 0));
    Ok(())
}

/// Returns the position before which the store has every change.
pub fn get_stored_position() -> u64 {
    STORED_POSITION.get()
}

/// Like [`crate::storage::tablespace::check_new_locations`], for the `records` that follow the current redo position.
/// `pending` is the state after them.
pub fn check_next_locations(
    records: &[(Oid, Option<PathBuf>)],
    pending: &PendingTransactions,
) -> Result<()> {
    if records.is_empty() {
        return Ok(());
    }
    tablespace::check_new_locations(&WalSummary {
        tablespaces: CREATED_TABLESPACES.with_borrow(|created| [created, records].concat()),
        pending: pending.clone(),
        ..WalSummary::default()
    })
}

/// Returns whether the server must skip the record.
#[pg_guard]
pub unsafe extern "C-unwind" fn intercept_redo(reader: *mut XLogReaderState) -> bool {
    // SAFETY: the reader is positioned on a record.
    let (record, start, end) = unsafe {
        (
            Record::decode(reader),
            (*reader).ReadRecPtr,
            (*reader).EndRecPtr,
        )
    };
    replay::begin_record(start, end);
    if node::get_node().read_only.is_none() {
        // SAFETY: as above.
        unsafe { stale_slots::invalidate_conflicting_slots(reader) };
    }
    // SAFETY: as above.
    let resource_manager = unsafe { (*(*reader).record).header.xl_rmid };
    if resource_manager == RmgrIds::RM_DBASE_ID as u8 && read_only::is_standby() {
        // After a power loss, only this record distinguishes a dropped database from a missing disk.
        wal::files::sync_segments().or_raise();
    }
    let record = record.or_raise();
    // SAFETY: as above.
    PENDING_TRANSACTIONS.with_borrow_mut(|pending| unsafe { pending.add_record(reader, &record) });
    match record {
        Record::DropTablespace(tablespace) => {
            CREATED_TABLESPACES
                .with_borrow_mut(|created| created.retain(|(oid, _)| *oid != tablespace));
            // SAFETY: as above.
            unsafe { tablespace::redo_drop(reader, tablespace).map(|()| true) }
        }
        record => apply_record(record, start),
    }
    .or_raise()
}

fn apply_record(record: Record, position: u64) -> Result<bool> {
    STORED_POSITION.set(STORED_POSITION.get().max(record.get_stored_position()));
    match record {
        Record::Intents(intents) => {
            (intents.into_iter()).try_for_each(|intent| apply_intent(intent, position))?
        }
        Record::StoreTablespace(tablespace) => tablespace::save_oid(tablespace)?,
        Record::Publication(publication) if replay::is_live() => {
            replay::adopt_publication(publication)?
        }
        Record::StoreCheckpoint {
            lsn,
            redo_position,
            pending_intents,
        } if read_only::is_standby() => {
            remove_resolved_intents(redo_position, &pending_intents)?;
            replay::advance_base(lsn, redo_position)?;
        }
        Record::DatabaseDrop(database) if replay::is_live() => replay::terminate_sessions(database),
        // SAFETY: the control file is in shared memory, and this process holds no lock.
        Record::DataChecksums(false) if unsafe { pg_sys::DataChecksumsEnabled() } => {
            log!("pagestage: the primary has disabled data checksums, so this server does too");
            // SAFETY: as above.
            unsafe { pg_sys::DisableDataChecksums() }
        }
        Record::DataChecksums(_)
        | Record::Publication(_)
        | Record::UnpatchedRedo
        | Record::StoreCheckpoint { .. }
        | Record::DatabaseDrop(_) => {}
        Record::CreateTablespace(tablespace, location) => {
            let is_redone = create_restored_tablespace(tablespace, &location)?;
            tablespace::locations::save_location(tablespace, &location)?;
            CREATED_TABLESPACES
                .with_borrow_mut(|created| created.push((tablespace, Some(location))));
            return Ok(is_redone);
        }
        Record::RelationMap {
            tablespace,
            database,
        } => {
            // The server would fail if the directory is already gone, as after a later drop.
            // SAFETY: has no preconditions, and ignores the global tablespace.
            unsafe { pg_sys::TablespaceCreateDbspace(tablespace, database, true) };
            return Ok(false);
        }
        Record::Change { locator, kind } if tablespace::is_owned(locator.spcOid) => {
            return filter_change(locator, kind, position);
        }
        Record::Change { .. }
        | Record::Checkpoint { .. }
        | Record::DropTablespace(_)
        | Record::Other => return Ok(false),
    }
    Ok(true)
}

fn filter_change(locator: RelFileLocator, kind: ChangeKind, position: u64) -> Result<bool> {
    let number = relation::get_number(locator);
    let history =
        HISTORIES.with_borrow(|histories| histories.get(&number).copied().unwrap_or_default());
    // Startup has created every relation that the store lacked and had not dropped.
    if position < history.creation_position || !(replay::is_live() || relation::exists(number)?) {
        return Ok(true);
    }
    if kind == ChangeKind::CreateFork {
        // SAFETY: has no preconditions.
        unsafe { pg_sys::TablespaceCreateDbspace(locator.spcOid, locator.dbOid, true) };
        return Ok(false);
    }
    Ok(position < history.truncation_position.max(STORED_POSITION.get()))
}

fn remember_intent(intent: Intent, position: u64) {
    INTENTS.with_borrow_mut(|intents| {
        let entries = intents.entry(intent.number).or_default();
        entries.retain(|(other, _)| *other != intent);
        entries.push((intent, position));
    });
}

fn apply_intent(intent: Intent, position: u64) -> Result<()> {
    if intent.kind.is_creation() {
        // These are about an earlier relation with the number, or redo will create them again.
        let others = INTENTS.with_borrow_mut(|intents| intents.remove(&intent.number));
        (others.iter().flatten()).try_for_each(|(other, _)| other.remove_file())?;
        if replay::is_live() {
            replay::drop_relation(intent.number)?;
        }
    }
    remember_intent(intent, position);
    intent.create_file()
}

/// A standby keeps only the intents that its promotion would have to carry out.
fn remove_resolved_intents(redo_position: u64, pending_intents: &[Intent]) -> Result<()> {
    let pending: HashSet<_> = pending_intents.iter().collect();
    let is_resolved = |(intent, position): &mut (Intent, u64)| {
        *position < redo_position && !pending.contains(intent)
    };
    let mut resolved = Vec::new();
    INTENTS.with_borrow_mut(|intents| {
        intents.retain(|_, entries| {
            resolved.extend(entries.extract_if(.., is_resolved));
            !entries.is_empty()
        })
    });
    resolved.iter().try_for_each(|(intent, _)| {
        resolve::remove_orphaned_files(intent);
        intent.remove_file()
    })
}

/// After a restore, the server's redo would link to the directory of the original server.
fn create_restored_tablespace(tablespace: Oid, location: &Path) -> Result<bool> {
    let Some(mapping) = TablespaceMapping::read(Path::new(""))? else {
        return Ok(false);
    };
    let link = tablespace::get_directory(tablespace);
    if !link.is_symlink() {
        // The start has checked the other records.
        if replay::is_live() {
            check_next_locations(
                &[(tablespace, Some(location.to_owned()))],
                &get_pending_transactions(),
            )?;
        }
        mapping.create_link(location, &link)?;
        pagestage_fault::hit("postgres.redo.tablespace_linked");
    } else if !link.exists() {
        // The start has accepted this only for a tablespace that does not outlast redo.
        create_private_directory(&link.read_link().with_path("read", &link)?)?;
    }
    create_private_directory(&link.join(tablespace::get_version_name()))?;
    disks::add_tablespace(tablespace)?;
    pagestage_pgdata::mark_complete(&link)?;
    Ok(true)
}
