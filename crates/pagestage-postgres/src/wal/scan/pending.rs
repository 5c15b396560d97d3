//! Tracks the transactions whose outcome decides whether a recovery can complete.

use std::collections::{HashMap, HashSet};
use std::ffi::c_long;
use std::path::Path;

use pagestage_pgdata::state_file;
use pgrx::pg_sys::{Oid, TransactionId, XLogReaderState};
use pgrx::prelude::*;

use crate::error::{Error, Result};
use crate::wal::record::{self, Record};

const STATE_DIRECTORY: &str = "pg_twophase";

/// Without room for further locks, no session could connect to end a prepared transaction.
const SESSION_LOCK_COUNT: usize = 256;

// From `access/twophase_rmgr.h`.
const END_ID: u8 = 0;
const LOCK_ID: u8 = 1;
const PREDICATE_LOCK_ID: u8 = 4;
/// `TWOPHASEPREDICATERECORD_LOCK`.
const PREDICATE_LOCK_TYPE: u32 = 1;

unsafe extern "C" {
    /// From `access/twophase.h`.
    static max_prepared_xacts: i32;
    /// From `storage/predicate.h`.
    static max_predicate_locks_per_xact: i32;
    /// From `storage/lock.h`.
    fn LockTablesCanRecover(num_locks: c_long, num_proclocks: c_long) -> bool;
}

/// The resource manager's ID, and a `LOCKTAG` or a `PREDICATELOCKTARGETTAG`.
type Lock = (u8, [u8; 16]);

/// The transactions without a commit record, at one position of the WAL.
#[derive(Default, Clone)]
pub struct PendingTransactions {
    /// The tablespace that each has created. An aborted transaction keeps its entry.
    tablespaces: HashMap<TransactionId, Oid>,
    prepared_locks: HashMap<TransactionId, HashSet<Lock>>,
}

impl PendingTransactions {
    /// Returns the transactions that were prepared before the start of redo.
    pub fn read_state_files() -> Result<Self> {
        let mut pending = Self::default();
        for name in state_file::list_directory(STATE_DIRECTORY)? {
            // The server ignores other names, and reports a damaged file itself.
            if u64::from_str_radix(&name, 16).is_ok() {
                let state = state_file::read_file(&Path::new(STATE_DIRECTORY).join(name))?;
                (pending.prepared_locks).extend(state.as_deref().and_then(parse_locks));
            }
        }
        Ok(pending)
    }

    /// Returns the prepared transaction that the record ends.
    ///
    /// # Safety
    ///
    /// `reader` must be positioned on the record that was decoded as `record`.
    pub unsafe fn add_record(
        &mut self,
        reader: *mut XLogReaderState,
        record: &Record,
    ) -> Option<TransactionId> {
        // SAFETY: the record has been decoded.
        let (header, data) =
            unsafe { (&(*(*reader).record).header, record::get_main_data(reader)) };
        if let Record::CreateTablespace(tablespace, _) = record {
            self.tablespaces.insert(header.xl_xid, *tablespace);
        }
        if header.xl_rmid != pg_sys::RmgrIds::RM_XACT_ID as u8 {
            return None;
        }
        let pointer = data.as_ptr().cast_mut();
        match u32::from(header.xl_info) & pg_sys::XLOG_XACT_OPMASK {
            // CREATE TABLESPACE runs neither in a subtransaction nor in a prepared transaction.
            pg_sys::XLOG_XACT_COMMIT => drop(self.tablespaces.remove(&header.xl_xid)),
            pg_sys::XLOG_XACT_PREPARE => self.prepared_locks.extend(parse_locks(data)),
            pg_sys::XLOG_XACT_COMMIT_PREPARED => {
                let mut parsed = pg_sys::xl_xact_parsed_commit::default();
                // SAFETY: the type of a record determines that of its main data.
                unsafe { pg_sys::ParseCommitRecord(header.xl_info, pointer.cast(), &mut parsed) };
                self.prepared_locks.remove(&parsed.twophase_xid);
                return Some(parsed.twophase_xid);
            }
            pg_sys::XLOG_XACT_ABORT_PREPARED => {
                let mut parsed = pg_sys::xl_xact_parsed_abort::default();
                // SAFETY: as above.
                unsafe { pg_sys::ParseAbortRecord(header.xl_info, pointer.cast(), &mut parsed) };
                self.prepared_locks.remove(&parsed.twophase_xid);
                return Some(parsed.twophase_xid);
            }
            _ => {}
        }
        None
    }

    /// Returns whether the WAL has the creation of `tablespace`, but not its commit.
    pub fn is_uncommitted(&self, tablespace: Oid) -> bool {
        self.tablespaces.values().any(|other| *other == tablespace)
    }

    /// Fails if the locks of the prepared transactions exceed this server's lock tables.
    pub fn check_lock_tables(&self) -> Result<()> {
        // SAFETY: the settings are fixed at server start.
        let (process_count, lock_limit, predicate_limit) = unsafe {
            (
                (pg_sys::MaxBackends + max_prepared_xacts) as usize,
                pg_sys::max_locks_per_xact,
                max_predicate_locks_per_xact,
            )
        };
        for (id, name, value) in [
            (LOCK_ID, "max_locks_per_transaction", lock_limit),
            (
                PREDICATE_LOCK_ID,
                "max_pred_locks_per_transaction",
                predicate_limit,
            ),
        ] {
            let locks = (self.prepared_locks.values().flatten()).filter(|lock| lock.0 == id);
            let object_count = HashSet::<_>::from_iter(locks.clone()).len();
            let holder_count = locks.count();
            // Nominally, each table has twice as many entries for holders as for objects. The
            // predicate lock table reserves one object.
            let required =
                ((object_count + 1).max(holder_count.div_ceil(2))).div_ceil(process_count);
            let has_capacity = match id {
                // Only this table grows into spare shared memory. If a standby's sessions have taken
                // that memory, the promotion resets the server and continues as a crash recovery.
                // SAFETY: reads only values that are fixed at server start.
                LOCK_ID => unsafe {
                    LockTablesCanRecover(
                        (object_count + SESSION_LOCK_COUNT) as _,
                        (holder_count + SESSION_LOCK_COUNT) as _,
                    )
                },
                _ => value as usize >= required,
            };
            if !has_capacity {
                return Err(Error::LockTableTooSmall {
                    name,
                    value,
                    required,
                });
            }
        }
        Ok(())
    }
}

/// Parses a two-phase state file or the data of a PREPARE record, as `RecoverPreparedTransactions` does.
fn parse_locks(state: &[u8]) -> Option<(TransactionId, HashSet<Lock>)> {
    let align = |length: usize| length.next_multiple_of(pg_sys::MAXIMUM_ALIGNOF as usize);
    let header = state.get(..size_of::<pg_sys::xl_xact_prepare>())?.as_ptr();
    // SAFETY: the slice has the size of the header, which the server has written.
    let header = unsafe { header.cast::<pg_sys::xl_xact_prepare>().read_unaligned() };
    let sections = [
        (1, size_of_val(&header)),
        (header.gidlen.into(), 1),
        (header.nsubxacts, size_of::<TransactionId>()),
        (header.ncommitrels, size_of::<pg_sys::RelFileLocator>()),
        (header.nabortrels, size_of::<pg_sys::RelFileLocator>()),
        (header.ncommitstats, size_of::<pg_sys::xl_xact_stats_item>()),
        (header.nabortstats, size_of::<pg_sys::xl_xact_stats_item>()),
        (
            header.ninvalmsgs,
            size_of::<pg_sys::SharedInvalidationMessage>(),
        ),
    ];
    let lengths = sections.map(|(count, size)| align(count as u32 as usize * size));
    let mut records = state.get(lengths.iter().sum()..)?;
    let mut locks = HashSet::new();
    loop {
        // A `TwoPhaseRecordOnDisk` has the length of its data, and then the ID.
        let (record, data) = records.split_first_chunk::<8>()?;
        match record[4] {
            END_ID => return Some((header.xid, locks)),
            LOCK_ID => locks.extend([(LOCK_ID, *data.first_chunk()?)]),
            PREDICATE_LOCK_ID => {
                if let Some(target) = data.strip_prefix(&PREDICATE_LOCK_TYPE.to_ne_bytes()) {
                    locks.insert((PREDICATE_LOCK_ID, *target.first_chunk()?));
                }
            }
            _ => {}
        }
        records = data.get(align(u32::from_ne_bytes(*record.first_chunk()?) as usize)..)?;
    }
}
