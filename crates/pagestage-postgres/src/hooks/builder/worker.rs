//! The background worker that runs one job in a builder's private standby (B1, B2, B7, B8).
//!
//! Each command is one transaction, so the worker holds nothing while the replay runs. Any error
//! reaches the builder through [`super::link`], and ends the process and the server.
//!
//! `pg_guard` would strip the constraint name and the context from an access method's errors. They
//! therefore `longjmp` past the frames of this file, whose values the exiting process abandons.

use pagestage_builder::link::WorkerOutput;
use pagestage_builder::{
    BuildResult, Command, Failure, JobSpecification, Reply, find_version_mismatch,
};
use pagestage_catch_up::RowId;
use pagestage_proto::Lsn;
use pgrx::bgworkers::{BackgroundWorkerBuilder, BgWorkerStartTime};
use pgrx::pg_sys::panic::pgrx_extern_c_guard as run_guarded;
use pgrx::pg_sys::{IndexUniqueCheck, LOCKMODE, Oid, Relation};
use pgrx::prelude::*;

use super::link::{Link, begin_progress_reports, record_build_start, send_output};
use super::{replay, session_settings, versions};
use crate::error::{Error, OrRaise, Result};
use crate::hooks::build_function;
use crate::hooks::catch_up::remote::{RowInserter, convert_snapshot};
use crate::shared::participant::BuilderGuard;
use crate::shared::{node, read_only, relation, settings};

/// The rows whose table pages are prefetched together.
const PREFETCH_ROW_COUNT: usize = 128;

/// Does nothing unless the server is a builder's.
pub fn register_worker() {
    if !settings::IS_BUILDER.get() {
        return;
    }
    // SAFETY: the postmaster loads the library. The signal makes it end with the builder (B7).
    unsafe {
        pg_sys::builds_indexes_in_recovery = true;
        libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGQUIT);
    }
    BackgroundWorkerBuilder::new("pagestage builder")
        .set_library("pagestage")
        .set_function("pagestage_run_job")
        .enable_spi_access()
        .set_start_time(BgWorkerStartTime::ConsistentState)
        .set_restart_time(None)
        .load();
}

#[unsafe(no_mangle)]
unsafe extern "C-unwind" fn pagestage_run_job(_argument: pg_sys::Datum) {
    // SAFETY: this is the worker's main thread, and each step leaves the transaction state idle.
    unsafe {
        let link = run_guarded(|| Box::leak(Box::new(connect_worker().or_raise())));
        let mut reply = match run_guarded(|| begin_job(link).or_raise()) {
            Some(difference) => Reply::Failed(Failure::VersionMismatch(difference)),
            None => build_index(&link.job),
        };
        loop {
            send_output(&WorkerOutput::Reply(reply));
            reply = match run_guarded(|| link.receive_command()) {
                Command::Build(_) => Reply::Failed(Failure::Builder("a job has one build".into())),
                Command::Advance { wal_position } => run_guarded(|| {
                    replay::pause_replay_after(wal_position, &link.job);
                    pagestage_fault::hit("postgres.job.round_paused");
                    let transaction = Transaction::begin(&link.job);
                    let snapshot = convert_snapshot(pg_sys::GetActiveSnapshot());
                    transaction.commit();
                    Reply::Advanced(snapshot)
                }),
                Command::Insert(rows) => insert_rows(&link.job, &rows),
                Command::Upload { max_bytes } => run_guarded(|| {
                    let transaction = Transaction::begin(&link.job);
                    pg_sys::FlushRelationBuffers(transaction.index);
                    transaction.commit();
                    pagestage_fault::hit("postgres.job.upload_started");
                    link.upload_index(max_bytes)
                }),
            };
        }
    }
}

unsafe fn connect_worker() -> Result<Link> {
    unsafe extern "C-unwind" {
        /// Declared without `pgrx`'s guard, which is not async-signal-safe.
        fn die(signal: i32);
    }
    let link = Link::open()?;
    // SAFETY: the worker has database access. Without a user, it is the bootstrap superuser.
    unsafe {
        pg_sys::pqsignal(libc::SIGTERM, Some(die));
        pg_sys::BackgroundWorkerUnblockSignals();
        pg_sys::BackgroundWorkerInitializeConnectionByOid(
            link.job.database_oid.into(),
            Oid::INVALID,
            pg_sys::BGWORKER_BYPASS_ALLOWCONN,
        );
    }
    begin_progress_reports();
    session_settings::apply_worker_settings();
    pagestage_fault::hit("postgres.job.connected");
    Ok(link)
}

/// Pauses the replay, and makes the index this server's own. Returns how the versions differ.
unsafe fn begin_job(link: &Link) -> Result<Option<String>> {
    let job = &*link.job;
    replay::pause_replay_after(job.wal_position, job);
    // SAFETY: the worker is in no transaction.
    let number = unsafe {
        pg_sys::StartTransactionCommand();
        pg_sys::PushActiveSnapshot(pg_sys::GetTransactionSnapshot());
        // Before the index is opened, which loads the libraries of its access method.
        let own_versions = versions::list_versions(job.table_oid.into(), job.index_oid.into());
        if let Some(difference) = find_version_mismatch(&job.versions, &own_versions) {
            return Ok(Some(difference));
        }
        session_settings::apply_session_settings(&job.session_settings);
        pg_sys::PopActiveSnapshot();
        pg_sys::CommitTransactionCommand();

        let transaction = Transaction::begin(job);
        let number = relation::get_number((*transaction.index).rd_locator);
        transaction.commit();
        number
    };
    let standby = read_only::get_attachment()?;
    let relation = (standby
        .lookup_relation(number)
        .ok_or(Error::RelationNotFound(number))?)
    .relation;
    standby.begin_local_build(relation)?;
    link.relation.get_or_init(|| relation);
    let builds = &node::get_node().builds;
    let slot = (builds.claim_slot(std::process::id(), 0)).expect("a standby has no other build");
    slot.set_build(number, relation.generation, Lsn(0), job.index_oid.into());
    // Both make this process and its workers skip the WAL, until the server ends.
    std::mem::forget(slot);
    std::mem::forget(BuilderGuard::new());
    record_build_start();
    pagestage_fault::hit("postgres.job.replay_paused");
    Ok(None)
}

/// Does what `index_concurrently_build` does before it changes the catalogs.
unsafe fn build_index(job: &JobSpecification) -> Reply {
    // SAFETY: the relations are open until the commit, and every access method has `ambuild`.
    unsafe {
        let (transaction, info) = run_guarded(|| {
            let transaction = Transaction::begin(job);
            let (table, index) = (transaction.table, transaction.index);
            let command = pg_sys::ProgressCommandType::PROGRESS_COMMAND_CREATE_INDEX;
            pg_sys::pgstat_progress_start_command(command, (*table).rd_id);
            let info = pg_sys::BuildIndexInfo(index);
            (*info).ii_Concurrent = true;
            if (*(*index).rd_indam).amcanbuildparallel {
                (*info).ii_ParallelWorkers =
                    pg_sys::plan_create_index_workers((*table).rd_id, (*index).rd_id);
            }
            (transaction, info)
        });
        let (table, index) = (transaction.table, transaction.index);
        let run_build = build_function::select_build_function(table, index, info);
        let result = *run_build.unwrap_unchecked()(table, index, info);
        run_guarded(|| {
            pagestage_fault::hit("postgres.job.pages_written");
            // The replay is paused, so this equals each snapshot that the access method has taken.
            let snapshot = convert_snapshot(pg_sys::GetActiveSnapshot());
            transaction.commit();
            let result = BuildResult {
                table_row_count: result.heap_tuples,
                index_entry_count: result.index_tuples,
            };
            Reply::Built { result, snapshot }
        })
    }
}

unsafe fn insert_rows(job: &JobSpecification, rows: &[RowId]) -> Reply {
    let (mut row_count, mut conflicting_rows) = (0, Vec::new());
    // SAFETY: the relations are open and the snapshot is active until the commit. The replay has
    // passed the end of each row's transaction, so its block exists.
    unsafe {
        let (transaction, inserter) = run_guarded(|| {
            let transaction = Transaction::begin(job);
            let snapshot = pg_sys::GetActiveSnapshot();
            (
                transaction,
                RowInserter::begin(transaction.table, transaction.index, snapshot),
            )
        });
        let fork = pg_sys::ForkNumber::MAIN_FORKNUM;
        for batch in rows.chunks(PREFETCH_ROW_COUNT) {
            run_guarded(|| {
                for block_rows in batch.chunk_by(|row, next_row| row.block == next_row.block) {
                    pg_sys::PrefetchBuffer(transaction.table, fork, block_rows[0].block);
                }
            });
            for &row in batch {
                let is_unique = inserter.insert_row(row, IndexUniqueCheck::UNIQUE_CHECK_PARTIAL);
                row_count += u64::from(is_unique.is_some());
                conflicting_rows.extend((is_unique == Some(false)).then_some(row));
            }
        }
        run_guarded(|| {
            inserter.end();
            transaction.commit();
        });
    }
    Reply::Inserted {
        row_count,
        conflicting_rows,
    }
}

/// A transaction with an active snapshot, which runs index functions as the table's owner.
#[derive(Clone, Copy)]
struct Transaction {
    table: Relation,
    index: Relation,
    previous_user: (Oid, i32),
    nest_level: i32,
}

impl Transaction {
    unsafe fn begin(job: &JobSpecification) -> Self {
        // SAFETY: the worker is in no transaction. The lock modes are those of a concurrent build.
        unsafe {
            pg_sys::SetCurrentStatementStartTimestamp();
            pg_sys::StartTransactionCommand();
            pg_sys::PushActiveSnapshot(pg_sys::GetTransactionSnapshot());
            let table_mode = pg_sys::ShareUpdateExclusiveLock as LOCKMODE;
            let table = pg_sys::table_open(job.table_oid.into(), table_mode);
            let mut previous_user = (Oid::INVALID, 0);
            pg_sys::GetUserIdAndSecContext(&mut previous_user.0, &mut previous_user.1);
            pg_sys::SetUserIdAndSecContext(
                (*(*table).rd_rel).relowner,
                previous_user.1 | pg_sys::SECURITY_RESTRICTED_OPERATION as i32,
            );
            let nest_level = pg_sys::NewGUCNestLevel();
            pg_sys::RestrictSearchPath();
            Self {
                table,
                index: pg_sys::index_open(
                    job.index_oid.into(),
                    pg_sys::RowExclusiveLock as LOCKMODE,
                ),
                previous_user,
                nest_level,
            }
        }
    }

    /// No copy may be used afterwards.
    unsafe fn commit(self) {
        // SAFETY: undoes `begin`.
        unsafe {
            pg_sys::AtEOXact_GUC(false, self.nest_level);
            pg_sys::SetUserIdAndSecContext(self.previous_user.0, self.previous_user.1);
            pg_sys::index_close(self.index, pg_sys::NoLock as LOCKMODE);
            pg_sys::table_close(self.table, pg_sys::NoLock as LOCKMODE);
            pg_sys::PopActiveSnapshot();
            pg_sys::CommitTransactionCommand();
        }
    }
}
