//! Makes a relation's visibility in the store follow the outcome of its transaction (P2).
//!
//! A logged relation starts as provisional, with an intent. Normally its backend exposes it after
//! the commit, and the server unlinks it after an abort. If a crash or an outage prevents that,
//! [`crate::storage::resolve`] does it at the next start or checkpoint.
//!
//! A concurrent index build commits several times. Its index is exposed by the transaction that
//! marks it as valid.
//!
//! A relation that may be a catalog starts with an intent that never exposes it. If it turns out to
//! be none, it gets a second intent before the commit (R9).

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::ffi::c_void;

use pagestage_proto::RelationNumber;
use pgrx::pg_sys::{RelFileLocator, TransactionId, XactEvent};
use pgrx::prelude::*;

use crate::error::{OrRaise, Result};
use crate::shared::{interrupt, participant, relation};
use crate::storage::exposure::{expose_committed, finish_exposure};
use crate::storage::{catalogs, tablespace};
use crate::wal::intent::{self, Intent, IntentKind};
use crate::wal::record;

thread_local! {
    /// Relations that the current transaction exposes when it commits, each with the
    /// subtransaction that created it and the kind of its intent.
    static PROVISIONAL: RefCell<Vec<(RelationNumber, TransactionId, IntentKind)>> =
        const { RefCell::new(Vec::new()) };
    /// Relations that the current transaction has truncated to zero blocks.
    static TRUNCATED: RefCell<BTreeSet<RelationNumber>> = const { RefCell::new(BTreeSet::new()) };
    /// The index that a concurrent build is about to create.
    static CONCURRENT_INDEX: Cell<Option<RelationNumber>> = const { Cell::new(None) };
}

pub fn register_callback() {
    // SAFETY: the callback ignores its argument.
    unsafe { pg_sys::RegisterXactCallback(Some(handle_event), std::ptr::null_mut()) };
}

#[pg_guard]
pub unsafe extern "C-unwind" fn begin_concurrent_index(locator: RelFileLocator) {
    CONCURRENT_INDEX.set(Some(relation::get_number(locator)));
}

#[pg_guard]
pub unsafe extern "C-unwind" fn validate_concurrent_index(locator: RelFileLocator) {
    expose_at_commit(IntentKind::Build, relation::get_number(locator)).or_raise();
}

/// Records the intent of a new relation. It has `kind` unless a concurrent build creates it, or it
/// may be a catalog of this database.
pub fn record_creation(kind: IntentKind, number: RelationNumber) -> Result<()> {
    // SAFETY: reads a process-local variable.
    let has_stored_catalogs = tablespace::is_owned(unsafe { pg_sys::MyDatabaseTableSpace });
    if CONCURRENT_INDEX.take() == Some(number) {
        record_intents(IntentKind::Hidden, &[number])
    } else if kind == IntentKind::Create && has_stored_catalogs {
        expose_at_commit(IntentKind::Hidden, number)
    } else {
        expose_at_commit(kind, number)
    }
}

fn expose_at_commit(kind: IntentKind, number: RelationNumber) -> Result<()> {
    record_intents(kind, &[number])?;
    // SAFETY: storage is created only inside a transaction.
    let xid = unsafe {
        // Otherwise a crash could undo an asynchronous commit after its exposure.
        pg_sys::ForceSyncCommit();
        pg_sys::GetCurrentTransactionId()
    };
    PROVISIONAL.with_borrow_mut(|relations| relations.push((number, xid, kind)));
    Ok(())
}

pub fn has_created_relations() -> bool {
    PROVISIONAL.with_borrow(|relations| !relations.is_empty())
}

pub fn record_truncation(number: RelationNumber) {
    TRUNCATED.with_borrow_mut(|numbers| numbers.insert(number));
}

pub fn has_truncated(number: RelationNumber) -> bool {
    TRUNCATED.with_borrow(|numbers| numbers.contains(&number))
}

fn record_intents(kind: IntentKind, numbers: &[RelationNumber]) -> Result<()> {
    if numbers.is_empty() {
        return Ok(());
    }
    // SAFETY: storage is created and dropped only inside a transaction.
    let (xid, top_xid) = unsafe {
        (
            pg_sys::GetCurrentTransactionId(),
            pg_sys::GetTopTransactionId(),
        )
    };
    let intents: Vec<_> = numbers
        .iter()
        .map(|&number| Intent {
            kind,
            number,
            xid,
            top_xid,
        })
        .collect();
    record::log_intents(&intents)
}

#[pg_guard]
unsafe extern "C-unwind" fn handle_event(event: XactEvent::Type, _argument: *mut c_void) {
    match event {
        XactEvent::XACT_EVENT_PRE_COMMIT => {
            // SAFETY: reads a process-local variable.
            let xid = unsafe { pg_sys::GetTopTransactionIdIfAny() };
            if xid != pg_sys::InvalidTransactionId {
                pagestage_fault::hit("postgres.commit.started");
            }
        }
        XactEvent::XACT_EVENT_COMMIT => {
            TRUNCATED.take();
            let numbers = PROVISIONAL.take().into_iter().map(|(number, ..)| number);
            expose_committed(&numbers.collect::<Vec<_>>());
        }
        XactEvent::XACT_EVENT_ABORT | XactEvent::XACT_EVENT_PREPARE => {
            CONCURRENT_INDEX.take();
            TRUNCATED.take();
            PROVISIONAL.take();
        }
        XactEvent::XACT_EVENT_PARALLEL_PRE_COMMIT => {
            if let Some(worker) = participant::take_worker() {
                worker.leave().or_raise();
            }
        }
        // The leader receives the worker's error, and aborts the build unless an index expression
        // catches it. `leave` fails only if the build or the node has already ended.
        XactEvent::XACT_EVENT_PARALLEL_ABORT => {
            if let Some(worker) = participant::take_worker() {
                interrupt::run_without_cancel(|| drop(worker.leave()));
            }
        }
        _ => {}
    }
}

/// Follows the `ON COMMIT` actions, which can drop further relations.
#[pg_guard]
pub unsafe extern "C-unwind" fn prepare_commit() {
    // During an outage, a relation can outlive the subtransaction that was rolled back.
    PROVISIONAL.with_borrow_mut(|relations| {
        // SAFETY: the transaction is still in progress.
        relations
            .retain(|&(_, xid, _)| unsafe { pg_sys::TransactionIdIsCurrentTransactionId(xid) });
    });
    record_exposures().or_raise();
    record_intents(IntentKind::Drop, &list_pending_drops()).or_raise();
}

/// Gives each relation without an exposing intent one, or removes it from [`PROVISIONAL`].
fn record_exposures() -> Result<()> {
    let numbers = PROVISIONAL.with_borrow_mut(|relations| {
        let hidden = relations.extract_if(.., |(_, _, kind)| !kind.is_exposure());
        Vec::from_iter(hidden.map(|(number, ..)| number))
    });
    let numbers = catalogs::select_exposable(numbers)?;
    if numbers.is_empty() {
        return Ok(());
    }
    record_intents(IntentKind::Build, &numbers)?;
    // SAFETY: the transaction is still in progress.
    let xid = unsafe { pg_sys::GetCurrentTransactionId() };
    let entries = numbers
        .into_iter()
        .map(|number| (number, xid, IntentKind::Build));
    PROVISIONAL.with_borrow_mut(|relations| relations.extend(entries));
    Ok(())
}

/// Returns the relations that the current transaction drops if it commits.
fn list_pending_drops() -> Vec<RelationNumber> {
    let mut locators = std::ptr::null_mut();
    // SAFETY: the server returns an array of that length in the transaction's memory.
    unsafe {
        let locator_count = pg_sys::smgrGetPendingDeletes(true, &mut locators);
        select_owned_relations(locators, locator_count)
    }
}

#[pg_guard]
pub unsafe extern "C-unwind" fn commit_prepared(
    locators: *const RelFileLocator,
    locator_count: i32,
) {
    // SAFETY: the server passes an array of that length.
    let mut numbers = unsafe { select_owned_relations(locators, locator_count) };
    if numbers.is_empty() {
        return;
    }
    // If a checkpoint has removed an intent meanwhile, it has also carried it out.
    let intents = match intent::list_intents() {
        Ok(intents) => intents
            .into_iter()
            .filter(|intent| intent.kind.is_exposure()),
        Err(error) => return finish_exposure(Err(error)),
    };
    let exposable_numbers = BTreeSet::from_iter(intents.map(|intent| intent.number));
    numbers.retain(|number| exposable_numbers.contains(number));
    expose_committed(&numbers);
}

/// # Safety
///
/// `locators` must point to `locator_count` elements.
unsafe fn select_owned_relations(
    locators: *const RelFileLocator,
    locator_count: i32,
) -> Vec<RelationNumber> {
    (0..locator_count as usize)
        // SAFETY: the index is in bounds.
        .map(|index| unsafe { *locators.add(index) })
        .filter(|locator| tablespace::is_owned(locator.spcOid))
        .map(relation::get_number)
        .collect()
}
