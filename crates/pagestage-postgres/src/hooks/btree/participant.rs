//! The steps of the leader and of a worker.

use std::ffi::c_void;

use pgrx::pg_sys::{self, Datum, IndexBuildResult, IndexInfo, ItemPointer, Relation};

use super::leaves::{LeafWriter, locate_last_leaf};
use super::order::{KeyOrder, Partitioner};
use super::output::Output;
use super::spill::BucketWriter;
use super::tuple::{Tuple, iterate_tuples, mark_dead};
use super::upper_levels::UpperLevels;
use super::{SharedBuild, server};
use crate::hooks::parallel_build::files::TemporaryFiles;
use crate::hooks::parallel_build::guard::{create_owning_context, run_guarded};
use crate::hooks::parallel_build::shared::{PACK_PHASE, Report, SCAN_PHASE};
use crate::hooks::parallel_build::{
    ScanRange, create_result, report_progress, scan_range, scheduling,
};

/// `PROGRESS_BTREE_PHASE_LEAF_LOAD`.
const LOAD_SUBPHASE: u64 = 5;
/// A thread-local variable of a shared library is too slow for each row.
const ROWS_PER_YIELD_CHECK: usize = 32;

pub struct Participant<'a> {
    shared: &'a SharedBuild,
    output: Output,
    is_unique: bool,
    partitioner: Partitioner,
    buckets: BucketWriter,
    /// The buckets that are not empty.
    tasks: Vec<usize>,
    leaves: LeafWriter,
    upper_levels: UpperLevels,
    report: Report<()>,
}

impl<'a> Participant<'a> {
    /// Passes `run` a participant that an abort frees.
    ///
    /// # Safety
    ///
    /// The relations must be those of `shared`, and open. Errors `longjmp` past the caller.
    pub unsafe fn run_with_new<T>(
        table: Relation,
        index: Relation,
        shared: &'a SharedBuild,
        run: impl FnOnce(&mut Self) -> T,
    ) -> T {
        // SAFETY: the caller's guarantee. The splitters are in the shared memory.
        unsafe {
            let (plan, splitters) = shared.get_plan();
            let order = KeyOrder::new(index);
            let options = server::get_leaf_options(index, plan.uniqueness.is_unique);
            let bucket_count = iterate_tuples(splitters).count() + 1;
            let files = TemporaryFiles::new(shared.get_participant(), shared.get_file_set());
            let (context, participant) = create_owning_context(Self {
                shared,
                output: Output::new(table, index, files),
                is_unique: plan.uniqueness.is_unique,
                partitioner: Partitioner::new(order, plan.uniqueness),
                buckets: BucketWriter::new(bucket_count, plan.get_chunk_bytes(bucket_count)),
                tasks: Vec::new(),
                leaves: LeafWriter::new(plan, order, options),
                upper_levels: UpperLevels::new(order, plan.get_batch_length()),
                report: Report::default(),
            });
            (*participant).partitioner.add_splitters(splitters);
            let result = run(&mut *participant);
            (*participant).output.files.close_files();
            pg_sys::MemoryContextDelete(context);
            result
        }
    }

    /// # Safety
    ///
    /// `info` must be the argument of `ambuild`.
    pub unsafe fn lead_build(&mut self, info: *mut IndexInfo) -> IndexBuildResult {
        pagestage_fault::hit("postgres.btree.workers_launched");
        let shared = self.shared;
        // SAFETY: the caller's guarantee.
        unsafe {
            self.run_scan_phase(info);
            self.run_pack_phase();
        }
        let get_stream = |task| shared.get_task_output(task);
        (self.upper_levels).write_levels(&mut self.output, self.tasks.len(), get_stream);
        shared.wait_for_workers();
        let reports = shared.list_reports();
        let result = create_result(reports.iter().map(|report| report.counts));
        assert_eq!(
            shared.add_packed_rows(0) as f64,
            result.index_tuples,
            "the leaves differ from the scan (G7)"
        );
        // SAFETY: the caller's guarantee.
        unsafe {
            (*info).ii_BrokenHotChain |= reports.iter().any(|report| report.has_broken_hot_chain)
        };
        result
    }

    /// # Safety
    ///
    /// `info` must describe the index.
    pub unsafe fn assist_build(&mut self, info: *mut IndexInfo) {
        let phase = self.shared.join_phase();
        // SAFETY: the caller's guarantee.
        unsafe {
            if phase <= SCAN_PHASE {
                self.run_scan_phase(info);
            }
            if phase <= PACK_PHASE {
                self.run_pack_phase();
            }
        }
    }

    unsafe fn run_scan_phase(&mut self, info: *mut IndexInfo) {
        let (shared, table, index) = (self.shared, self.output.table, self.output.index);
        // SAFETY: the caller's guarantee, and only the callback uses `self` during the scan.
        unsafe {
            let range = ScanRange::Shared(shared.begin_scan(table));
            let argument = std::ptr::from_mut(self).cast();
            let live_row_count = scan_range(table, index, info, range, Some(add_row), argument);
            self.report.counts.live_row_count = live_row_count;
            self.report.has_broken_hot_chain = (*info).ii_BrokenHotChain;
            shared.publish_chains(self.buckets.finish(&mut self.output.files));
            pagestage_fault::hit("postgres.btree.table_scanned");
            shared.finish_phase();
        }
    }

    unsafe fn run_pack_phase(&mut self) {
        let (shared, (chains, bucket_count)) = (self.shared, self.shared.get_chains());
        let list_chains = |bucket: usize| chains[bucket..].iter().step_by(bucket_count).copied();
        let has_tuples = |&bucket: &usize| list_chains(bucket).any(|chain| chain.tuple_count > 0);
        self.tasks.extend((0..bucket_count).filter(has_tuples));
        self.output.first_free_block = locate_last_leaf(self.tasks.len());
        report_progress(pg_sys::PROGRESS_CREATEIDX_SUBPHASE, LOAD_SUBPHASE);
        report_progress(
            pg_sys::PROGRESS_CREATEIDX_TUPLES_TOTAL,
            chains.iter().map(|chain| chain.tuple_count).sum(),
        );
        while let task = shared.claim_task()
            && let Some(&bucket) = self.tasks.get(task)
        {
            let (tuple_count, stream) =
                (self.leaves).run_task(&mut self.output, task, list_chains(bucket));
            shared.publish_task_output(task, stream);
            report_progress(
                pg_sys::PROGRESS_CREATEIDX_TUPLES_DONE,
                shared.add_packed_rows(tuple_count),
            );
        }
        self.output.files.close_foreign_files();
        shared.publish_report(self.report);
        // SAFETY: no frame up to the server's holds a value with a destructor.
        unsafe { shared.finish_phase() };
    }
}

unsafe extern "C-unwind" fn add_row(
    index: Relation,
    tid: ItemPointer,
    values: *mut Datum,
    nulls: *mut bool,
    is_alive: bool,
    participant: *mut c_void,
) {
    // SAFETY: `participant` is from `run_scan_phase`, and the arrays have the index's columns.
    run_guarded(|| unsafe {
        let participant = &mut *participant.cast::<Participant>();
        let pointer = server::index_form_tuple((*index).rd_att, values, nulls);
        (*pointer).t_tid = *tid;
        if participant.is_unique && !is_alive {
            mark_dead(pointer);
        }
        let tuple = Tuple::from_pointer(pointer);
        let bucket = participant.partitioner.choose_bucket(tuple);
        (participant.buckets).add_tuple(&mut participant.output.files, bucket, tuple);
        participant.report.counts.entry_count += 1;
        server::pfree(pointer.cast());
        if (participant.report.counts.entry_count).is_multiple_of(ROWS_PER_YIELD_CHECK as u64) {
            scheduling::yield_if_due(ROWS_PER_YIELD_CHECK);
        }
    });
}
