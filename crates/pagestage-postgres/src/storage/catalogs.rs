//! Tells system catalogs from other relations. Catalogs have passwords, so they are never exposed (R9).
//!
//! The server does not say for which relation it creates storage, so the question is asked before the commit.

use std::collections::BTreeSet;

use pagestage_proto::{Fork, RelationNumber};
use pgrx::pg_sys::Oid;
use pgrx::prelude::*;

use crate::error::Result;
use crate::ffi;
use crate::shared::{node, relation};

/// Returns those of `numbers`, which the current transaction has created, that it may expose.
pub fn select_exposable(mut numbers: Vec<RelationNumber>) -> Result<Vec<RelationNumber>> {
    let Some(&first_number) = numbers.first() else {
        return Ok(numbers);
    };
    // CREATE DATABASE runs in its own transaction, so all relations are of one database.
    let database = relation::get_locator(first_number).dbOid;
    // SAFETY: the transaction is in progress, so it can read the catalogs.
    unsafe {
        if database == pg_sys::MyDatabaseId {
            pg_sys::CommandCounterIncrement();
            numbers.retain(|&number| {
                let locator = relation::get_locator(number);
                let oid = ffi::RelidByRelfilenumber(locator.spcOid, locator.relNumber);
                // Storage without a relation is dropped by this commit, and may have been a catalog's.
                oid != Oid::INVALID && !pg_sys::IsCatalogRelationOid(oid)
            });
        } else {
            let file_numbers = list_copied_catalogs(database)?;
            numbers.retain(|&number| {
                !file_numbers.contains(&relation::get_locator(number).relNumber.to_u32())
            });
        }
    }
    Ok(numbers)
}

/// Returns the file numbers that the catalogs of the new `database` have in the store. Like
/// CREATE DATABASE, it reads `pg_class` directly. Dead rows only add numbers that are not in use.
fn list_copied_catalogs(database: Oid) -> Result<BTreeSet<u32>> {
    let map = relation::read_relation_map(&relation::get_database_directory(database))?;
    let mut file_numbers = BTreeSet::from_iter(map.iter().map(|(_, number)| number.to_u32()));
    // Without a map in the store's tablespace, the database has another default tablespace.
    let Some(&(_, class_number)) = (map.iter()).find(|(oid, _)| *oid == pg_sys::RelationRelationId)
    else {
        return Ok(file_numbers);
    };
    let locator = pg_sys::RelFileLocator {
        spcOid: node::get_node().get_tablespace(),
        dbOid: database,
        relNumber: class_number,
    };
    let block_count = relation::get_block_count(
        &node::get_manager()?,
        relation::get_number(locator),
        Fork::MAIN,
    )?;
    for block in 0..block_count {
        // SAFETY: the block exists, and is pinned and locked during the scan. Each normal item of
        // `pg_class` is a heap tuple whose data starts with the fixed columns.
        unsafe {
            let buffer = pg_sys::ReadBufferWithoutRelcache(
                locator,
                pg_sys::ForkNumber::MAIN_FORKNUM,
                block,
                pg_sys::ReadBufferMode::RBM_NORMAL,
                std::ptr::null_mut(),
                true,
            );
            pg_sys::LockBuffer(buffer, pg_sys::BUFFER_LOCK_SHARE as i32);
            let page = pg_sys::BufferGetPage(buffer).cast::<pg_sys::PageHeaderData>();
            let item_bytes = usize::from((*page).pd_lower).saturating_sub(size_of_val(&*page));
            for item in (*page)
                .pd_linp
                .as_slice(item_bytes / size_of::<pg_sys::ItemIdData>())
            {
                if item.lp_flags() == pg_sys::LP_NORMAL {
                    let tuple = page
                        .byte_add(item.lp_off() as usize)
                        .cast::<pg_sys::HeapTupleHeaderData>();
                    let row = tuple
                        .byte_add((*tuple).t_hoff.into())
                        .cast::<pg_sys::FormData_pg_class>();
                    if pg_sys::IsCatalogRelationOid((*row).oid) {
                        file_numbers.insert((*row).relfilenode.to_u32());
                    }
                }
            }
            pg_sys::UnlockReleaseBuffer(buffer);
        }
    }
    Ok(file_numbers)
}
