//! The shared memory of a build with workers.
//!
//! A participant writes its own row of chains and its own report before it arrives at the barrier,
//! and the others read them afterwards.

use std::ffi::{CStr, c_char, c_int};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use pgrx::pg_sys::{self, IndexInfo, LOCKMODE, ParallelContext, Relation, shm_toc};

use super::ScanCounts;
use crate::ffi;

/// What the participants of one access method's build exchange. Zeros are a value of each type.
pub trait BuildMethod: Copy {
    const WORKER_FUNCTION: &CStr;
    type Plan: Copy;
    type Splitter: Copy;
    /// One participant's part of a bucket.
    type Chain: Copy;
    type ParticipantOutput: Copy;
    type TaskOutput: Copy;
}

pub struct WorkDivision<'a, M: BuildMethod> {
    pub worker_count: usize,
    pub plan: M::Plan,
    pub splitters: &'a [M::Splitter],
    /// No build has more tasks than buckets.
    pub bucket_count: usize,
}

/// The phases of the barrier. A worker that starts late joins the current one.
pub const SCAN_PHASE: c_int = 0;
pub const PACK_PHASE: c_int = 1;

unsafe extern "C-unwind" {
    /// It has no guard, because it raises the errors of workers.
    fn BarrierArriveAndWait(barrier: *mut ffi::Barrier, wait_event: u32) -> bool;
}

/// The keys in the table of contents.
#[derive(Clone, Copy)]
enum Key {
    Header,
    Splitters,
    Chains,
    Reports,
    TaskOutputs,
    Scan,
    QueryText,
}

#[derive(Clone, Copy)]
struct Parameters<M: BuildMethod> {
    table_oid: pg_sys::Oid,
    index_oid: pg_sys::Oid,
    is_concurrent: bool,
    plan: M::Plan,
    splitter_count: usize,
    participant_count: usize,
    bucket_count: usize,
}

struct Header<M: BuildMethod> {
    parameters: Parameters<M>,
    barrier: ffi::Barrier,
    file_set: pg_sys::SharedFileSet,
    claimed_task_count: AtomicUsize,
    packed_row_count: AtomicU64,
}

/// All zeros for a worker that has not started.
#[derive(Clone, Copy, Default)]
pub struct Report<T> {
    pub counts: ScanCounts,
    pub has_broken_hot_chain: bool,
    pub output: T,
}

struct ReportSlot<M: BuildMethod> {
    report: Report<M::ParticipantOutput>,
    /// A worker writes these as it exits.
    buffer_usage: pg_sys::BufferUsage,
    wal_usage: pg_sys::WalUsage,
}

/// One participant's handle. It has no destructor.
pub struct SharedBuild<M: BuildMethod> {
    toc: *mut shm_toc,
    header: *mut Header<M>,
    parameters: Parameters<M>,
    /// The leader is 0.
    participant: usize,
    /// Both are null in a worker.
    parallel_context: *mut ParallelContext,
    snapshot: pg_sys::Snapshot,
}

impl<M: BuildMethod> SharedBuild<M> {
    /// Returns `None` if `division` has no workers, or no segment is available. Otherwise the leader has
    /// joined the scan phase.
    ///
    /// # Safety
    ///
    /// The arguments must be those of `ambuild`.
    pub unsafe fn launch_workers(
        table: Relation,
        index: Relation,
        info: *mut IndexInfo,
        division: WorkDivision<M>,
    ) -> Option<Self> {
        if division.worker_count == 0 {
            return None;
        }
        // SAFETY: follows `_bt_begin_parallel`. Each chunk has the size of what is written to it.
        unsafe {
            let parameters = Parameters {
                table_oid: (*table).rd_id,
                index_oid: (*index).rd_id,
                is_concurrent: (*info).ii_Concurrent,
                plan: division.plan,
                splitter_count: division.splitters.len(),
                participant_count: division.worker_count + 1,
                bucket_count: division.bucket_count,
            };
            let snapshot = match parameters.is_concurrent {
                true => pg_sys::RegisterSnapshot(pg_sys::GetTransactionSnapshot()),
                false => &raw mut pg_sys::SnapshotAnyData,
            };
            pg_sys::EnterParallelMode();
            let parallel_context = pg_sys::CreateParallelContext(
                c"pagestage".as_ptr(),
                M::WORKER_FUNCTION.as_ptr(),
                division.worker_count as c_int,
            );
            let query_text = match pg_sys::debug_query_string {
                text if text.is_null() => c"",
                text => CStr::from_ptr(text),
            };
            let (query_text, splitters) = (query_text.to_bytes(), division.splitters);
            let chain_count = parameters.participant_count * parameters.bucket_count;
            allocate_chunks(
                parallel_context,
                &[
                    (Key::Header, size_of::<Header<M>>()),
                    (Key::Splitters, size_of_val(splitters)),
                    (Key::Chains, chain_count * size_of::<M::Chain>()),
                    (
                        Key::Reports,
                        parameters.participant_count * size_of::<ReportSlot<M>>(),
                    ),
                    (
                        Key::TaskOutputs,
                        parameters.bucket_count * size_of::<M::TaskOutput>(),
                    ),
                    (
                        Key::Scan,
                        pg_sys::table_parallelscan_estimate(table, snapshot),
                    ),
                    (Key::QueryText, query_text.len() + 1),
                ],
            );
            let (toc, segment) = ((*parallel_context).toc, (*parallel_context).seg);
            let header = find_chunk::<Header<M>>(toc, Key::Header);
            let shared = Self {
                toc,
                header,
                parameters,
                participant: 0,
                parallel_context,
                snapshot,
            };
            if segment.is_null() {
                shared.end_parallel_mode();
                return None;
            }
            (*header).parameters = parameters;
            ffi::BarrierInit(&raw mut (*header).barrier, 0);
            pg_sys::SharedFileSetInit(&raw mut (*header).file_set, segment);
            find_chunk::<M::Splitter>(toc, Key::Splitters)
                .copy_from(splitters.as_ptr(), splitters.len());
            find_chunk::<u8>(toc, Key::QueryText).copy_from(query_text.as_ptr(), query_text.len());
            pg_sys::table_parallelscan_initialize(table, find_chunk(toc, Key::Scan), snapshot);
            shared.join_phase();
            pg_sys::LaunchParallelWorkers(parallel_context);
            Some(shared)
        }
    }

    /// Waits for the workers to exit, and adds their statistics to this process's.
    pub fn wait_for_workers(&self) {
        // SAFETY: the leader has the context, and no worker writes to its slot after the wait.
        unsafe {
            pg_sys::WaitForParallelWorkersToFinish(self.parallel_context);
            for participant in 1..self.parameters.participant_count {
                let slot = &mut *self.get_slot(participant);
                pg_sys::InstrAccumParallelQuery(&mut slot.buffer_usage, &mut slot.wal_usage);
            }
        }
    }

    /// Frees the shared memory, and deletes the remaining files.
    pub fn end_parallel_mode(self) {
        // SAFETY: undoes `launch_workers`.
        unsafe {
            pg_sys::DestroyParallelContext(self.parallel_context);
            pg_sys::ExitParallelMode();
            if self.parameters.is_concurrent {
                pg_sys::UnregisterSnapshot(self.snapshot);
            }
        }
    }

    /// # Safety
    ///
    /// The arguments must be those of the worker's entry point.
    pub unsafe fn attach_worker(segment: *mut pg_sys::dsm_segment, toc: *mut shm_toc) -> Self {
        // SAFETY: the leader filled the chunks before it launched this worker.
        unsafe {
            let header = find_chunk::<Header<M>>(toc, Key::Header);
            pg_sys::debug_query_string = find_chunk::<c_char>(toc, Key::QueryText);
            pg_sys::pgstat_report_activity(
                pg_sys::BackendState::STATE_RUNNING,
                pg_sys::debug_query_string,
            );
            pg_sys::SharedFileSetAttach(&raw mut (*header).file_set, segment);
            pg_sys::InstrStartParallelQuery();
            Self {
                toc,
                header,
                parameters: (*header).parameters,
                participant: pg_sys::ParallelWorkerNumber as usize + 1,
                parallel_context: std::ptr::null_mut(),
                snapshot: std::ptr::null_mut(),
            }
        }
    }

    /// Opens the table and the index with the lock modes that the leader holds.
    pub fn open_relations(&self) -> (Relation, Relation) {
        let (table_mode, index_mode) = match self.parameters.is_concurrent {
            true => (pg_sys::ShareUpdateExclusiveLock, pg_sys::RowExclusiveLock),
            false => (pg_sys::ShareLock, pg_sys::AccessExclusiveLock),
        };
        // SAFETY: the worker is in a transaction.
        unsafe {
            (
                pg_sys::table_open(self.parameters.table_oid, table_mode as LOCKMODE),
                pg_sys::index_open(self.parameters.index_oid, index_mode as LOCKMODE),
            )
        }
    }

    /// # Safety
    ///
    /// The relations must be those from [`Self::open_relations`].
    pub unsafe fn detach_worker(self, table: Relation, index: Relation) {
        // SAFETY: the caller's guarantee. Only this worker uses these fields of its slot.
        unsafe {
            let slot = self.get_slot(self.participant);
            pg_sys::InstrEndParallelQuery(
                &raw mut (*slot).buffer_usage,
                &raw mut (*slot).wal_usage,
            );
            pg_sys::index_close(index, pg_sys::NoLock as LOCKMODE);
            pg_sys::table_close(table, pg_sys::NoLock as LOCKMODE);
        }
    }

    pub fn get_participant(&self) -> u32 {
        self.participant as u32
    }

    pub fn is_concurrent(&self) -> bool {
        self.parameters.is_concurrent
    }

    pub fn get_plan(&self) -> (M::Plan, &[M::Splitter]) {
        // SAFETY: the chunk has this many splitters, which do not change.
        let splitters = unsafe {
            let first = find_chunk(self.toc, Key::Splitters);
            std::slice::from_raw_parts(first, self.parameters.splitter_count)
        };
        (self.parameters.plan, splitters)
    }

    pub fn get_file_set(&self) -> *mut pg_sys::FileSet {
        // SAFETY: the header is mapped.
        unsafe { &raw mut (*self.header).file_set.fs }
    }

    /// # Safety
    ///
    /// `table` must be the build's table.
    pub unsafe fn begin_scan(&self, table: Relation) -> pg_sys::TableScanDesc {
        // SAFETY: the leader has initialized the chunk for this table.
        unsafe { pg_sys::table_beginscan_parallel(table, find_chunk(self.toc, Key::Scan)) }
    }

    /// Returns the current phase, which does not end until this participant has finished it.
    pub fn join_phase(&self) -> c_int {
        // SAFETY: the barrier is initialized.
        unsafe { ffi::BarrierAttach(&raw mut (*self.header).barrier) }
    }

    /// # Safety
    ///
    /// An error does `longjmp` past the caller.
    pub unsafe fn finish_phase(&self) {
        let wait_event = pg_sys::WaitEventIPC::WAIT_EVENT_PARALLEL_CREATE_INDEX_SCAN;
        // SAFETY: this participant has joined the barrier. No one waits at it after the last phase,
        // so no one leaves it.
        unsafe { BarrierArriveAndWait(&raw mut (*self.header).barrier, wait_event) };
    }

    /// Belongs to the scan phase.
    pub fn publish_chains(&self, chains: &[M::Chain]) {
        assert_eq!(chains.len(), self.parameters.bucket_count);
        // SAFETY: the row is this participant's, and no one reads it in this phase.
        unsafe {
            let first = find_chunk::<M::Chain>(self.toc, Key::Chains);
            (first.add(self.participant * chains.len())).copy_from(chains.as_ptr(), chains.len());
        }
    }

    /// Returns all participants' chains, and the bucket count. Follows the scan phase.
    pub fn get_chains(&self) -> (&[M::Chain], usize) {
        let Parameters {
            participant_count,
            bucket_count,
            ..
        } = self.parameters;
        // SAFETY: the chunk has this many chains, which no longer change.
        let chains = unsafe {
            let first = find_chunk(self.toc, Key::Chains);
            std::slice::from_raw_parts(first, participant_count * bucket_count)
        };
        (chains, bucket_count)
    }

    /// Returns each task's index to exactly one caller (G1).
    pub fn claim_task(&self) -> usize {
        // SAFETY: the header is mapped.
        unsafe { (*self.header).claimed_task_count.fetch_add(1, Relaxed) }
    }

    /// Returns the total of all participants.
    pub fn add_packed_rows(&self, row_count: u64) -> u64 {
        // SAFETY: the header is mapped.
        unsafe {
            (*self.header)
                .packed_row_count
                .fetch_add(row_count, Relaxed)
                + row_count
        }
    }

    /// Belongs to the pack phase.
    pub fn publish_report(&self, report: Report<M::ParticipantOutput>) {
        // SAFETY: the slot is this participant's, and no one reads it in this phase.
        unsafe { (*self.get_slot(self.participant)).report = report };
    }

    /// Follows the pack phase.
    pub fn list_reports(&self) -> Vec<Report<M::ParticipantOutput>> {
        (0..self.parameters.participant_count)
            // SAFETY: the reports no longer change.
            .map(|participant| unsafe { (*self.get_slot(participant)).report })
            .collect()
    }

    /// Belongs to the pack phase, and to the participant that has claimed `task`.
    pub fn publish_task_output(&self, task: usize, output: M::TaskOutput) {
        // SAFETY: no one else uses the element in this phase.
        unsafe { self.locate_task_output(task).write(output) };
    }

    /// Follows the pack phase.
    pub fn get_task_output(&self, task: usize) -> M::TaskOutput {
        // SAFETY: the outputs no longer change.
        unsafe { self.locate_task_output(task).read() }
    }

    fn locate_task_output(&self, task: usize) -> *mut M::TaskOutput {
        assert!(task < self.parameters.bucket_count);
        // SAFETY: the chunk has one element for each bucket.
        unsafe { find_chunk::<M::TaskOutput>(self.toc, Key::TaskOutputs).add(task) }
    }

    fn get_slot(&self, participant: usize) -> *mut ReportSlot<M> {
        // SAFETY: the chunk has one slot for each participant.
        unsafe { find_chunk::<ReportSlot<M>>(self.toc, Key::Reports).add(participant) }
    }
}

/// Creates the shared memory of `context`, with one chunk of zeros for each key and size.
unsafe fn allocate_chunks(context: *mut ParallelContext, chunks: &[(Key, usize)]) {
    // SAFETY: `context` is new, and the estimate covers each chunk with its alignment.
    unsafe {
        for (_, size) in chunks {
            (*context).estimator.space_for_chunks +=
                size.next_multiple_of(pg_sys::ALIGNOF_BUFFER as usize);
            (*context).estimator.number_of_keys += 1;
        }
        pg_sys::InitializeParallelDSM(context);
        for &(key, size) in chunks {
            let chunk = pg_sys::shm_toc_allocate((*context).toc, size);
            chunk.cast::<u8>().write_bytes(0, size);
            pg_sys::shm_toc_insert((*context).toc, key as u64, chunk);
        }
    }
}

unsafe fn find_chunk<T>(toc: *mut shm_toc, key: Key) -> *mut T {
    // SAFETY: `toc` is mapped.
    unsafe { pg_sys::shm_toc_lookup(toc, key as u64, false).cast() }
}
