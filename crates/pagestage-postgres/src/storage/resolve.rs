//! Carries out the intents of finished transactions, at startup and at every checkpoint.

use std::collections::{BTreeSet, HashMap};

use pagestage_proto::RelationNumber;
use pgrx::prelude::*;

use crate::error::Result;
use crate::ffi;
use crate::shared::node;
use crate::shared::relation::{self, read_relation_map};
use crate::storage::{exposure, removal, tablespace};
use crate::wal::intent::{self, Intent, IntentKind};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Occasion {
    /// No transaction runs, so one that is neither committed nor prepared has crashed.
    Startup,
    Running,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    Pending,
    Committed,
    Aborted,
    /// The commit log no longer covers the transaction. Nothing is dropped without evidence.
    Unknown,
}

/// Exposes and drops what the transactions' own backends did not, and removes their intents.
///
/// A backend may be doing the same at this moment; both operations are idempotent. Returns the
/// other intents.
pub fn resolve_intents(occasion: Occasion) -> Result<Vec<Intent>> {
    let manager = node::get_manager()?;
    let (mut resolved, mut pending) = (Vec::new(), Vec::new());
    let (mut provisional, mut dropped) = (Vec::new(), BTreeSet::new());
    // Each lookup reads a state file, whose size grows with the transaction's relations.
    let mut is_prepared_by_xid = HashMap::new();
    for intent in intent::list_intents()? {
        let number = intent.number;
        let mut outcome = get_outcome(intent.xid);
        if outcome == Outcome::Pending
            && occasion == Occasion::Startup
            && !*is_prepared_by_xid
                .entry(intent.top_xid)
                .or_insert_with(|| is_prepared(intent.top_xid))
        {
            outcome = Outcome::Aborted;
        }
        // An aborted transaction keeps its build table entry until it has discarded the buffers.
        if outcome == Outcome::Pending || node::get_node().builds.find_entry(number).is_some() {
            pending.push(intent);
            continue;
        }
        match (intent.kind, outcome) {
            (IntentKind::Create | IntentKind::Hidden, Outcome::Aborted)
                if is_mapped_catalog(number)? => {}
            (IntentKind::Create | IntentKind::Copy | IntentKind::Hidden, Outcome::Aborted)
            | (IntentKind::Drop, Outcome::Committed) => {
                dropped.insert(number);
            }
            (IntentKind::Create, _) | (IntentKind::Build, Outcome::Committed) => {
                provisional.extend(exposure::lookup_provisional(&manager, number)?);
            }
            (IntentKind::Copy | IntentKind::Hidden | IntentKind::Build | IntentKind::Drop, _) => {}
        }
        resolved.push(intent);
    }
    drop_relations(dropped, occasion)?;
    // This also flushes the log: a crash must not lose an expose or drop whose intent is gone.
    exposure::expose_relations(&manager, &provisional)?;
    pagestage_fault::hit("postgres.resolve.flushed");
    // Nor may it bring back an init fork. Each change of the store's directories has an intent.
    tablespace::sync_directories(!(resolved.is_empty() && pending.is_empty()))?;
    resolved.iter().try_for_each(Intent::remove_file)?;
    // Pending intents must survive without their WAL records, and removed ones must not return
    // after their relation numbers have been reused.
    tablespace::sync_directory(intent::DIRECTORY.as_ref())?;
    Ok(pending)
}

/// Repeats on a standby what the primary's resolution of `intent` has done to local files: a crash
/// leaves the init fork of an unlogged relation behind.
pub fn remove_orphaned_files(intent: &Intent) {
    if intent.kind.is_creation() && is_pending(intent.xid) {
        let locator = pg_sys::RelFileLocatorBackend {
            locator: relation::get_locator(intent.number),
            backend: pg_sys::INVALID_PROC_NUMBER,
        };
        // SAFETY: has no preconditions, and tolerates missing files.
        unsafe { ffi::mdunlink(locator, pg_sys::ForkNumber::InvalidForkNumber, true) };
    }
}

pub fn is_prepared(xid: pg_sys::TransactionId) -> bool {
    pagestage_fault::hit("postgres.resolve.prepared_checked");
    // SAFETY: the scan returns an array of that length, or null. Outside a promotion, the last
    // checkpoint before startup has written a state file for each prepared transaction.
    unsafe {
        if !pg_sys::RecoveryInProgress() {
            return ffi::StandbyTransactionIdIsPrepared(xid);
        }
        let (mut xids, mut xid_count) = (std::ptr::null_mut(), 0);
        ffi::PrescanPreparedTransactions(&mut xids, &mut xid_count);
        (0..xid_count as usize).any(|index| *xids.add(index) == xid)
    }
}

/// Returns whether the commit log has no outcome of `xid`, which can also have crashed.
pub fn is_pending(xid: pg_sys::TransactionId) -> bool {
    get_outcome(xid) == Outcome::Pending
}

fn get_outcome(xid: pg_sys::TransactionId) -> Outcome {
    // SAFETY: the lock keeps the commit log from being truncated between the check and the lookup.
    // `TransactionIdIsInProgress` is avoided because it assumes that the caller is a backend.
    let status = unsafe {
        let lock = &raw mut (*pg_sys::MainLWLockArray.add(ffi::XACT_TRUNCATION_LOCK_INDEX)).lock;
        pg_sys::LWLockAcquire(lock, pg_sys::LWLockMode::LW_SHARED);
        let is_covered =
            !pg_sys::TransactionIdPrecedes(xid, (*pg_sys::TransamVariables).oldestClogXid);
        // After a standby's crash, an intent can be ahead of redo, and so of the commit log.
        let next_xid = (pg_sys::ReadNextFullTransactionId().value as u32).into();
        let status = is_covered.then(|| match pg_sys::TransactionIdPrecedes(xid, next_xid) {
            true => ffi::TransactionIdGetStatus(xid, &mut 0),
            false => ffi::TRANSACTION_STATUS_IN_PROGRESS,
        });
        pg_sys::LWLockRelease(lock);
        status
    };
    match status {
        None => Outcome::Unknown,
        Some(ffi::TRANSACTION_STATUS_COMMITTED) => Outcome::Committed,
        Some(ffi::TRANSACTION_STATUS_ABORTED) => Outcome::Aborted,
        Some(_) => Outcome::Pending,
    }
}

pub fn drop_relations(
    numbers: impl IntoIterator<Item = RelationNumber>,
    occasion: Occasion,
) -> Result<()> {
    let mut existing = Vec::new();
    for number in numbers {
        let handle = relation::open_handle(number);
        // SAFETY: the handle is valid.
        let has_file = |fork| unsafe { ffi::mdexists(handle, fork) };
        // At startup, an unlogged relation has only its local files. Its reservation comes first.
        let has_local_files = has_file(pg_sys::ForkNumber::INIT_FORKNUM)
            || (occasion == Occasion::Startup && has_file(pg_sys::ForkNumber::MAIN_FORKNUM));
        if has_local_files || node::get_manager()?.lookup_relation(number)?.is_some() {
            existing.push(number);
        }
    }
    relation::discard_buffers(&existing);
    existing.into_iter().try_for_each(|number| {
        // SAFETY: the handle is valid.
        let locator = unsafe { (*relation::open_handle(number)).smgr_rlocator };
        removal::remove_storage(locator, occasion == Occasion::Startup, None)
    })
}

/// Returns whether the database's relation map refers to the relation.
///
/// A rewrite of a catalog such as `pg_class` takes effect when the map is written, before the
/// commit. If the transaction then aborts, the new storage is nevertheless the live one.
fn is_mapped_catalog(number: RelationNumber) -> Result<bool> {
    let locator = relation::get_locator(number);
    let map = read_relation_map(&relation::get_database_directory(locator.dbOid))?;
    Ok((map.iter()).any(|(_, file_number)| *file_number == locator.relNumber))
}
