//! Keeps redo from applying a record to pages that it is not about.
//!
//! The store can be ahead of redo by many checkpoints, and a staged build writes pages without WAL.
//! Redo can therefore neither recreate a dropped relation nor repeat a drop. It skips the records of
//! relations that are gone, and [`crate::resolve`] completes the pending drops afterwards.

use std::cell::RefCell;
use std::collections::HashMap;
use std::path::Path;

use pagestage_pgdata::TablespaceMapping;
use pagestage_proto::RelationNumber;
use pgrx::pg_sys::{Oid, XLogReaderState};
use pgrx::prelude::*;

use crate::error::{OrRaise, PathContext, Result};
use crate::wal::{ChangeKind, Record};
use crate::wal_scan::RelationHistory;
use crate::{intent, node, relation, tablespace};

thread_local! {
    static HISTORIES: RefCell<HashMap<RelationNumber, RelationHistory>> = RefCell::default();
}

/// Precedes redo, in the startup process.
pub fn prepare_redo(histories: HashMap<RelationNumber, RelationHistory>) -> Result<()> {
    HISTORIES.set(histories);
    // Redo recreates the intents that follow the last creation of their number.
    let mut intents = intent::list_intents()?;
    intents.retain(|intent| get_history(intent.number).creation_position > 0);
    intents.iter().try_for_each(intent::Intent::remove_file)
}

fn get_history(number: RelationNumber) -> RelationHistory {
    HISTORIES.with_borrow(|histories| histories.get(&number).copied().unwrap_or_default())
}

/// Returns whether the server must skip the record.
#[pg_guard]
pub unsafe extern "C-unwind" fn intercept_redo(reader: *mut XLogReaderState) -> bool {
    // SAFETY: the reader is positioned on a record.
    let (record, position) = unsafe { (Record::decode(reader).or_raise(), (*reader).ReadRecPtr) };
    apply_record(record, position).or_raise()
}

fn apply_record(record: Record, position: u64) -> Result<bool> {
    match record {
        Record::Intents(mut intents) => {
            intents.retain(|intent| position >= get_history(intent.number).creation_position);
            intents.iter().try_for_each(intent::Intent::create_file)?;
            Ok(true)
        }
        Record::StoreTablespace(tablespace) => tablespace::save_oid(tablespace).map(|()| true),
        Record::CreateTablespace(tablespace, location) => {
            create_restored_tablespace(tablespace, &location)
        }
        Record::Change { locator, kind } if tablespace::is_owned(locator.spcOid) => {
            let number = relation::get_number(locator);
            let history = get_history(number);
            let first_position = match kind {
                ChangeKind::CreateFork => history.creation_position,
                _ => history.creation_position.max(history.truncation_position),
            };
            // Startup has created every relation that the store lacked and had not dropped.
            if position < first_position || node::get_manager()?.lookup_relation(number)?.is_none()
            {
                return Ok(true);
            }
            if kind == ChangeKind::CreateFork {
                // SAFETY: has no preconditions.
                unsafe { pg_sys::TablespaceCreateDbspace(locator.spcOid, locator.dbOid, true) };
            }
            Ok(false)
        }
        Record::Change { .. } | Record::Other => Ok(false),
    }
}

/// After a restore, the server's redo would link to the directory of the original server.
fn create_restored_tablespace(tablespace: Oid, location: &Path) -> Result<bool> {
    let Some(mapping) = TablespaceMapping::read(Path::new(""))? else {
        return Ok(false);
    };
    let link = tablespace::get_directory(tablespace);
    if !link.is_symlink() {
        mapping.create_link(location, &link)?;
    }
    let directory = link.join(tablespace::get_version_name());
    std::fs::create_dir_all(&directory).with_path("create", &directory)?;
    Ok(true)
}
