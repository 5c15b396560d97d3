//! The steps of the leader and of a worker. Errors `longjmp` past the `unsafe` methods, whose
//! callers must satisfy [`Scanner::scan_table`].

use pagestage_rtree::{Builder, Chain, Entry, Limits, PageKind, Partitioner, plan_tasks};
use pgrx::pg_sys::{IndexBuildResult, IndexInfo, Relation};
use pgrx::prelude::*;

use super::SharedBuild;
use super::host::ServerHost;
use super::operator_class::OperatorClass;
use super::page::PAGE_CAPACITY;
use super::progress::{Phase, report_phase};
use super::scan::Scanner;
use crate::hooks::parallel_build::guard::{create_context, run_guarded};
use crate::hooks::parallel_build::shared::{PACK_PHASE, Report, SCAN_PHASE};
use crate::hooks::parallel_build::{ScanRange, create_result, report_progress};

pub struct Participant {
    scanner: Scanner,
    limits: Limits,
    builder: Builder,
    host: ServerHost,
    /// Its output is the downlinks.
    report: Report<Chain>,
}

impl Participant {
    /// # Safety
    ///
    /// `index` must be supported. The relations and `shared` must outlive the value.
    pub unsafe fn new(
        table: Relation,
        index: Relation,
        limits: Limits,
        partitioner: Partitioner,
        shared: Option<&SharedBuild>,
    ) -> Self {
        let participant = shared.map_or(0, SharedBuild::get_participant);
        let Some(builder) = Builder::new(limits, participant, partitioner) else {
            ereport!(
                ERROR,
                PgSqlErrorCode::ERRCODE_OUT_OF_MEMORY,
                "out of memory",
                "A GiST build could not allocate its share of maintenance_work_mem."
            );
        };
        let file_set = shared.map_or(std::ptr::null_mut(), SharedBuild::get_file_set);
        // SAFETY: the caller's guarantee. The scan and the page writes never overlap, so they share
        // a context.
        unsafe {
            let context = create_context(pg_sys::CurTransactionContext);
            Self {
                scanner: Scanner {
                    table,
                    index,
                    operator_class: OperatorClass::new(index),
                    context,
                },
                limits,
                builder,
                host: ServerHost::new(index, context, participant, file_set),
                report: Report::default(),
            }
        }
    }

    pub unsafe fn build_alone(&mut self, info: *mut IndexInfo) -> IndexBuildResult {
        // SAFETY: the caller's guarantee.
        unsafe { self.scan_table(info, ScanRange::Table) };
        run_guarded(|| {
            report_leaf_phase(self.report.counts.entry_count);
            self.host.reserve_root();
            self.builder.build_alone(&mut self.host);
        });
        create_result([self.report.counts])
    }

    pub unsafe fn lead_build(
        &mut self,
        shared: &SharedBuild,
        info: *mut IndexInfo,
    ) -> IndexBuildResult {
        // No worker reserves a block before the leader has finished the scan phase.
        run_guarded(|| {
            self.host.reserve_root();
            pagestage_fault::hit("postgres.gist.workers_launched");
        });
        // SAFETY: the caller's guarantee.
        unsafe {
            self.run_scan_phase(shared, info);
            self.run_pack_phase(shared);
        }
        run_guarded(|| {
            report_phase(Phase::InternalPages);
            let (reports, (chains, _)) = (shared.list_reports(), shared.get_chains());
            let (entry_count, packed_count) =
                (Chain::count_entries(chains), shared.add_packed_rows(0));
            if !fits_into_root(chains) {
                assert_eq!(
                    packed_count, entry_count,
                    "the leaf pages differ from the scan (G1)"
                );
                self.host.set_packed_row_count(packed_count);
                let downlinks = reports.iter().map(|report| report.output).collect();
                self.builder.build_upper_levels(&mut self.host, downlinks);
            }
            shared.wait_for_workers();
            // SAFETY: `info` is the leader's.
            unsafe {
                (*info).ii_BrokenHotChain |=
                    reports.iter().any(|report| report.has_broken_hot_chain);
            }
            create_result(reports.iter().map(|report| report.counts))
        })
    }

    pub unsafe fn assist_build(&mut self, shared: &SharedBuild, info: *mut IndexInfo) {
        let phase = run_guarded(|| shared.join_phase());
        // SAFETY: the caller's guarantee.
        unsafe {
            if phase <= SCAN_PHASE {
                self.run_scan_phase(shared, info);
            }
            if phase <= PACK_PHASE {
                self.run_pack_phase(shared);
            }
        }
    }

    pub fn close_files(&mut self) {
        self.host.files.close_files();
        // SAFETY: this is the last step.
        unsafe { pg_sys::MemoryContextDelete(self.scanner.context) };
    }

    unsafe fn scan_table(&mut self, info: *mut IndexInfo, range: ScanRange) {
        let (builder, host) = (&mut self.builder, &mut self.host);
        let add_entries = |entries: &[Entry]| builder.add_entries(host, entries);
        // SAFETY: the caller's guarantee. The closure captures only references.
        unsafe {
            self.report.counts = self.scanner.scan_table(info, range, add_entries);
            self.report.has_broken_hot_chain = (*info).ii_BrokenHotChain;
        }
    }

    unsafe fn run_scan_phase(&mut self, shared: &SharedBuild, info: *mut IndexInfo) {
        // SAFETY: the caller's guarantee.
        unsafe {
            let scan = run_guarded(|| shared.begin_scan(self.scanner.table));
            self.scan_table(info, ScanRange::Shared(scan));
            run_guarded(|| {
                shared.publish_chains(&self.builder.spill_buckets(&mut self.host));
                pagestage_fault::hit("postgres.gist.table_scanned");
            });
            shared.finish_phase();
        }
    }

    unsafe fn run_pack_phase(&mut self, shared: &SharedBuild) {
        run_guarded(|| {
            let (chains, bucket_count) = shared.get_chains();
            report_leaf_phase(Chain::count_entries(chains));
            if fits_into_root(chains) {
                // This is the only task. It precedes the barrier, after which the buckets are deleted.
                if shared.claim_task() == 0 {
                    (self.builder).write_root(&mut self.host, PageKind::Leaf, chains);
                }
                return shared.publish_report(self.report);
            }
            let tasks = plan_tasks(&self.limits, chains, bucket_count);
            while let Some(task) = tasks.get(shared.claim_task()) {
                (self.builder).pack_chains(&mut self.host, PageKind::Leaf, &task.chains);
                let row_count = shared.add_packed_rows(Chain::count_entries(&task.chains));
                self.host.set_packed_row_count(row_count);
            }
            self.host.files.close_foreign_files();
            self.report.output = self.builder.spill_downlinks(&mut self.host);
            shared.publish_report(self.report);
        });
        // SAFETY: the caller's guarantee.
        unsafe { shared.finish_phase() };
    }
}

fn fits_into_root(chains: &[Chain]) -> bool {
    Chain::count_entries(chains) <= PAGE_CAPACITY as u64
}

fn report_leaf_phase(entry_count: u64) {
    report_phase(Phase::LeafPages);
    report_progress(pg_sys::PROGRESS_CREATEIDX_TUPLES_TOTAL, entry_count);
}
