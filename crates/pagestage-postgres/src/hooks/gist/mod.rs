//! Builds PostGIS's two-dimensional GiST indexes in parallel, with [`pagestage_rtree`] (G1 to G6).
//!
//! `pg_guard` strips the context from an error, so the table scan and the waits for other
//! participants run without it, and their errors `longjmp` past the frames of this file. Those hold
//! no value with a destructor: a memory context owns the state, and all other steps run in
//! [`run_guarded`].

mod host;
mod operator_class;
mod page;
mod participant;
mod plan;
mod progress;
mod scan;

use std::ffi::CStr;

use pagestage_rtree::{Chain, Limits, Partitioner, Splitter};
use pgrx::pg_sys::{IndexBuildResult, IndexInfo, Relation};
use pgrx::prelude::*;

use self::participant::Participant;
use self::plan::Sampler;
pub use self::progress::install_hook;
use self::progress::{Phase, report_phase};
use super::parallel_build::guard::{create_owning_context, run_guarded};
use super::parallel_build::shared::{self, BuildMethod, WorkDivision};
use super::parallel_build::{count_blocks, scheduling};
use crate::shared::settings;

#[derive(Clone, Copy)]
struct Gist;

impl BuildMethod for Gist {
    const WORKER_FUNCTION: &CStr = c"pagestage_run_gist_worker";
    type Plan = Limits;
    type Splitter = Splitter;
    type Chain = Chain;
    type ParticipantOutput = Chain;
    type TaskOutput = ();
}

type SharedBuild = shared::SharedBuild<Gist>;

/// Returns the function that replaces the access method's `ambuild`, if this module builds `index`.
///
/// # Safety
///
/// Both relations must be open.
pub unsafe fn select_build_function(table: Relation, index: Relation) -> pg_sys::ambuild_function {
    // SAFETY: the caller's guarantee.
    let is_supported = run_guarded(|| unsafe {
        settings::PARALLEL_GIST_BUILD.get()
            && operator_class::is_supported(index)
            && (*table).rd_tableam == pg_sys::GetHeapamTableAmRoutine()
            // A truncation builds its empty indexes with a dummy `IndexInfo`, and forbids workers.
            && count_blocks(table) > 0
    });
    is_supported.then_some(build_index)
}

unsafe extern "C-unwind" fn build_index(
    table: Relation,
    index: Relation,
    info: *mut IndexInfo,
) -> *mut IndexBuildResult {
    // SAFETY: the arguments are those of `ambuild`. Each state is used only until its context is
    // deleted, and `shared` until its parallel context is destroyed.
    unsafe {
        let (context, sampler) = run_guarded(|| {
            report_phase(Phase::Sampling);
            create_owning_context(Sampler::new(table, index))
        });
        (*sampler).scan_sample(info);
        let (context, leader, shared) = run_guarded(|| {
            let (plan, partitioner) = (*sampler).finish();
            pg_sys::MemoryContextDelete(context);
            report_phase(Phase::TableScan);
            let division = WorkDivision {
                worker_count: plan.worker_count,
                plan: plan.limits,
                splitters: partitioner.get_splitters(),
                bucket_count: partitioner.get_bucket_count(),
            };
            let shared = SharedBuild::launch_workers(table, index, info, division);
            let leader = Participant::new(table, index, plan.limits, partitioner, shared.as_ref());
            let (context, leader) = create_owning_context(leader);
            (context, &mut *leader, shared)
        });
        let result = match &shared {
            None => leader.build_alone(info),
            Some(shared) => leader.lead_build(shared, info),
        };
        run_guarded(|| {
            leader.close_files();
            pg_sys::MemoryContextDelete(context);
            if let Some(shared) = shared {
                shared.end_parallel_mode();
            }
            let mut boxed_result = PgBox::<IndexBuildResult>::alloc0();
            *boxed_result = result;
            boxed_result.into_pg()
        })
    }
}

/// The entry point of a parallel worker.
#[unsafe(no_mangle)]
unsafe extern "C-unwind" fn pagestage_run_gist_worker(
    segment: *mut pg_sys::dsm_segment,
    toc: *mut pg_sys::shm_toc,
) {
    // SAFETY: the arguments are the memory that `launch_workers` has filled. The leader's lock group
    // holds both locks.
    unsafe {
        let (shared, table, index, info, context, worker) = run_guarded(|| {
            scheduling::begin_yielding();
            let shared = SharedBuild::attach_worker(segment, toc);
            let (table, index) = shared.open_relations();
            let info = pg_sys::BuildIndexInfo(index);
            (*info).ii_Concurrent = shared.is_concurrent();
            let (limits, splitters) = shared.get_plan();
            let partitioner = Partitioner::from_splitters(splitters);
            let worker = Participant::new(table, index, limits, partitioner, Some(&shared));
            let (context, worker) = create_owning_context(worker);
            (shared, table, index, info, context, &mut *worker)
        });
        worker.assist_build(&shared, info);
        run_guarded(|| {
            worker.close_files();
            pg_sys::MemoryContextDelete(context);
            shared.detach_worker(table, index);
        });
    }
}
