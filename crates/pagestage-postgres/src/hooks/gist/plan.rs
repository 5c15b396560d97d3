//! Chooses the number of workers, their memory and the buckets. A bad choice costs only time.

use pagestage_rtree::{Entry, Limits, Partitioner};
use pgrx::pg_sys::{self, IndexInfo, Relation};

use super::operator_class::{self, OperatorClass};
use super::page::PAGE_CAPACITY;
use super::scan::Scanner;
use crate::hooks::parallel_build::guard::{create_context, run_guarded};
use crate::hooks::parallel_build::{ScanRange, choose_worker_count, count_blocks};

/// The server's sorted build ignores `fillfactor`, and fills pages to about this percentage.
const MIN_FILL_FACTOR: usize = 70;
/// More than `MaxHeapTuplesPerPage` entries take, with the overhead that [`Limits`] deducts.
const MAX_MEMORY_BYTES_PER_BLOCK: usize = pg_sys::BLCKSZ as usize;
/// All rows of a block may be neighbors, so each bucket needs several blocks.
const SAMPLED_BLOCKS_PER_BUCKET: usize = 4;
const MAX_SAMPLED_FRACTION: u32 = 8;
const MAX_SAMPLE_LENGTH_PER_BUCKET: usize = 128;

#[derive(Clone, Copy)]
pub struct Plan {
    pub worker_count: usize,
    pub limits: Limits,
}

/// Keeps every `stride`-th entry of some blocks, and doubles `stride` when it is full.
pub struct Sampler {
    scanner: Scanner,
    plan: Plan,
    blocks: pg_sys::BlockSamplerData,
    sample: Vec<Entry>,
    max_length: usize,
    stride: u64,
    entry_count: u64,
}

impl Sampler {
    /// # Safety
    ///
    /// The relations must stay open, and `index` must be supported.
    pub unsafe fn new(table: Relation, index: Relation) -> Self {
        // SAFETY: the caller's guarantee.
        unsafe {
            let memory_bytes = pg_sys::maintenance_work_mem as usize * 1024;
            let worker_count = choose_worker_count(table, index, memory_bytes);
            let block_count = count_blocks(table);
            let limits = Limits::new(
                PAGE_CAPACITY,
                PAGE_CAPACITY * operator_class::get_fill_factor(index).max(MIN_FILL_FACTOR) / 100,
                (memory_bytes / (worker_count + 1))
                    .min(block_count as usize * MAX_MEMORY_BYTES_PER_BLOCK),
            );
            let (mut page_count, mut row_count, mut visible_fraction) = (0, 0.0, 0.0);
            pg_sys::estimate_rel_size(
                table,
                std::ptr::null_mut(),
                &mut page_count,
                &mut row_count,
                &mut visible_fraction,
            );
            // The estimate assumes 10 pages for a smaller table that has not been vacuumed.
            let row_count = row_count * f64::from(block_count) / f64::from(page_count.max(1));
            let bucket_count = limits.choose_bucket_count(row_count as u64, worker_count + 1);
            let sampled_count = ((bucket_count - 1) * SAMPLED_BLOCKS_PER_BUCKET)
                .min(block_count.div_ceil(MAX_SAMPLED_FRACTION) as usize);
            let mut blocks = pg_sys::BlockSamplerData::default();
            pg_sys::BlockSampler_Init(&mut blocks, block_count, sampled_count as i32, 0);
            Self {
                scanner: Scanner {
                    table,
                    index,
                    operator_class: OperatorClass::new(index),
                    context: create_context(pg_sys::CurTransactionContext),
                },
                plan: Plan {
                    worker_count,
                    limits,
                },
                blocks,
                sample: Vec::new(),
                max_length: bucket_count * MAX_SAMPLE_LENGTH_PER_BUCKET,
                stride: 1,
                entry_count: 0,
            }
        }
    }

    /// The scan of a block prefetches those that the server's block sampler returns next.
    ///
    /// # Safety
    ///
    /// As for [`Scanner::scan_table`].
    pub unsafe fn scan_sample(&mut self, info: *mut IndexInfo) {
        // SAFETY: the caller's guarantee, and `blocks` is initialized.
        unsafe {
            while let Some(block) = run_guarded(|| {
                pg_sys::BlockSampler_HasMore(&mut self.blocks)
                    .then(|| pg_sys::BlockSampler_Next(&mut self.blocks))
            }) {
                let scanner = self.scanner;
                scanner.scan_table(info, ScanRange::Block(block), |entries| {
                    entries.iter().for_each(|entry| self.add_entry(*entry))
                });
            }
        }
    }

    fn add_entry(&mut self, entry: Entry) {
        if self.entry_count.is_multiple_of(self.stride) {
            self.sample.push(entry);
        }
        self.entry_count += 1;
        if self.sample.len() == self.max_length {
            self.sample = self.sample.iter().step_by(2).copied().collect();
            self.stride *= 2;
        }
    }

    pub fn finish(&mut self) -> (Plan, Partitioner) {
        // SAFETY: the scans have ended.
        unsafe { pg_sys::MemoryContextDelete(self.scanner.context) };
        let entry_count = self.entry_count * u64::from(self.blocks.N) / self.blocks.m.max(1) as u64;
        let bucket_count =
            (self.plan.limits).choose_bucket_count(entry_count, self.plan.worker_count + 1);
        (
            self.plan,
            Partitioner::from_sample(&mut self.sample, bucket_count),
        )
    }
}
