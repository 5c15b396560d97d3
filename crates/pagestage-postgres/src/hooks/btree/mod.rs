//! Builds a B-tree by key ranges, so that workers also merge and write the leaves (G7 to G9).
//!
//! The errors of [`server`]'s functions `longjmp` past the frames of this module. Those hold no
//! value with a destructor: a memory context owns the state.

mod leaves;
mod level;
mod order;
mod output;
mod page;
mod participant;
mod plan;
mod server;
mod spill;
mod tuple;
mod upper_levels;

use std::ffi::CStr;

use pgrx::pg_sys::{IndexBuildResult, IndexInfo, Relation};
use pgrx::prelude::*;

use self::order::Uniqueness;
use self::participant::Participant;
use self::plan::Plan;
pub use self::server::get_leaf_options;
use super::parallel_build::guard::{create_owning_context, run_guarded};
use super::parallel_build::shared::{self, BuildMethod, WorkDivision};
use super::parallel_build::{choose_worker_count, count_blocks, report_progress, scheduling};
use crate::shared::settings;
use crate::storage::tablespace;

/// `PROGRESS_BTREE_PHASE_INDEXBUILD_TABLESCAN`.
const SCAN_SUBPHASE: u64 = 2;

#[derive(Clone, Copy)]
struct BTree;

impl BuildMethod for BTree {
    const WORKER_FUNCTION: &CStr = c"pagestage_run_btree_worker";
    type Plan = Plan;
    /// One word of a tuple.
    type Splitter = u64;
    type Chain = spill::Chain;
    type ParticipantOutput = ();
    type TaskOutput = spill::Stream;
}

type SharedBuild = shared::SharedBuild<BTree>;

/// Returns the function that replaces the access method's `ambuild`, if this module builds `index`.
///
/// # Safety
///
/// The arguments must be those of `ambuild`.
pub unsafe fn select_build_function(
    table: Relation,
    index: Relation,
    info: *mut IndexInfo,
) -> pg_sys::ambuild_function {
    let min_worker_count = settings::MIN_BTREE_BUILD_WORKERS.get();
    // SAFETY: the caller's guarantee.
    let is_supported = run_guarded(|| unsafe {
        min_worker_count > 0
            // The server plans no worker where one would be unsafe, as in a truncation.
            && (*info).ii_ParallelWorkers > 0
            && (*(*index).rd_rel).relam == pg_sys::BTREE_AM_OID
            && (*table).rd_tableam == pg_sys::GetHeapamTableAmRoutine()
            && !pg_sys::IsCatalogRelation(table)
            && tablespace::is_owned((*index).rd_locator.spcOid)
            && count_blocks(index) == 0
            && choose_worker_count(table, index, get_memory_bytes()) >= min_worker_count as usize
    });
    is_supported.then_some(build_index)
}

fn get_memory_bytes() -> usize {
    // SAFETY: reads a process-local variable.
    unsafe { pg_sys::maintenance_work_mem as usize * 1024 }
}

unsafe extern "C-unwind" fn build_index(
    table: Relation,
    index: Relation,
    info: *mut IndexInfo,
) -> *mut IndexBuildResult {
    // SAFETY: the arguments are those of `ambuild`. The splitters are used only until their context
    // is deleted, and `shared` until its parallel context is destroyed.
    run_guarded(|| unsafe {
        let worker_count = choose_worker_count(table, index, get_memory_bytes());
        let plan = Plan {
            uniqueness: Uniqueness {
                is_unique: (*info).ii_Unique,
                has_equal_nulls: (*info).ii_NullsNotDistinct,
            },
            participant_count: worker_count + 1,
            memory_bytes: get_memory_bytes() / (worker_count + 1),
        };
        let (context, splitters) = create_owning_context(Vec::new());
        let bucket_count = plan::choose_splitters(table, index, info, &plan, &mut *splitters);
        report_progress(pg_sys::PROGRESS_CREATEIDX_SUBPHASE, SCAN_SUBPHASE);
        let division = WorkDivision {
            worker_count,
            plan,
            splitters: &*splitters,
            bucket_count,
        };
        let shared = SharedBuild::launch_workers(table, index, info, division);
        pg_sys::MemoryContextDelete(context);
        let Some(shared) = shared else {
            return (*(*index).rd_indam).ambuild.unwrap_unchecked()(table, index, info);
        };
        let result =
            Participant::run_with_new(table, index, &shared, |leader| leader.lead_build(info));
        shared.end_parallel_mode();
        let mut boxed_result = PgBox::<IndexBuildResult>::alloc0();
        *boxed_result = result;
        boxed_result.into_pg()
    })
}

/// The entry point of a parallel worker.
#[unsafe(no_mangle)]
unsafe extern "C-unwind" fn pagestage_run_btree_worker(
    segment: *mut pg_sys::dsm_segment,
    toc: *mut pg_sys::shm_toc,
) {
    // SAFETY: the arguments are the memory that `launch_workers` has filled. The leader's lock group
    // holds both locks.
    run_guarded(|| unsafe {
        scheduling::begin_yielding();
        let shared = SharedBuild::attach_worker(segment, toc);
        let (table, index) = shared.open_relations();
        let info = pg_sys::BuildIndexInfo(index);
        (*info).ii_Concurrent = shared.is_concurrent();
        Participant::run_with_new(table, index, &shared, |worker| worker.assist_build(info));
        shared.detach_worker(table, index);
    });
}
