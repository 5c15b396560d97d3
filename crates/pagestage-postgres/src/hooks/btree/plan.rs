//! Chooses the buckets from a sample. A bad choice costs only time.

use std::ffi::c_void;

use pgrx::pg_sys::{self, Datum, IndexInfo, ItemPointer, Relation, Tuplesortstate};

use super::order::Uniqueness;
use super::page::PAGE_SIZE;
use super::server;
use super::tuple::Tuple;
use crate::hooks::parallel_build::{ScanRange, count_blocks, scan_range};

const SAMPLED_FRACTION: u32 = 256;
const MIN_SAMPLED_BLOCKS: u32 = 64;
const MAX_SAMPLED_BLOCKS: u32 = 8192;
/// The rows of a block are often neighbors, so more of them would tell little.
const MAX_SORTED_ROWS_PER_BLOCK: usize = 16;
/// The server's `SortTuple`, in an array that grows by doubling.
const SORT_BYTES_PER_TUPLE: usize = 32;
/// A smaller bucket has more of its sort in the CPU's cache, and a worker yields between sorts.
const MAX_BUCKET_BYTES: usize = 4 << 20;
const BUCKETS_PER_PARTICIPANT: usize = 8;
const MAX_BUCKET_COUNT: usize = 4096;
const MIN_CHUNK_BYTES: usize = 8 << 10;
const MAX_CHUNK_BYTES: usize = 64 << 10;
const MAX_BATCH_LENGTH: usize = 128;

#[derive(Clone, Copy)]
pub struct Plan {
    pub uniqueness: Uniqueness,
    pub participant_count: usize,
    /// One participant's share of `maintenance_work_mem` (G6).
    pub memory_bytes: usize,
}

impl Plan {
    /// Returns how many pages are written together.
    pub fn get_batch_length(&self) -> usize {
        (self.memory_bytes / 8 / PAGE_SIZE).min(MAX_BATCH_LENGTH)
    }

    pub fn get_chunk_bytes(&self, bucket_count: usize) -> usize {
        (self.memory_bytes / bucket_count).min(MAX_CHUNK_BYTES)
    }

    fn choose_bucket_count(&self, sort_bytes: usize) -> usize {
        // Each bucket ends with a leaf that is not full. By default, this is 1 MiB.
        // SAFETY: reads a process-local variable.
        let min_work_bytes = unsafe { pg_sys::min_parallel_table_scan_size } as usize * PAGE_SIZE;
        let min_bucket_bytes = min_work_bytes / BUCKETS_PER_PARTICIPANT;
        let balanced_count = self.participant_count * BUCKETS_PER_PARTICIPANT;
        let max_count = (self.memory_bytes / MIN_CHUNK_BYTES)
            .clamp(balanced_count.min(MAX_BUCKET_COUNT), MAX_BUCKET_COUNT);
        (sort_bytes / (self.memory_bytes / 2).clamp(1, MAX_BUCKET_BYTES))
            .max(balanced_count.min(sort_bytes / min_bucket_bytes.max(1)))
            .clamp(1, max_count)
    }
}

#[derive(Default)]
struct Sample {
    sort: *mut Tuplesortstate,
    row_count: usize,
    block_row_count: usize,
    sorted_count: usize,
    sorted_bytes: usize,
}

/// Appends sorted tuples to `splitters`, and returns the count of buckets that they delimit.
///
/// # Safety
///
/// The relations and `info` must be the arguments of a B-tree's `ambuild`, and `table` a heap.
pub unsafe fn choose_splitters(
    table: Relation,
    index: Relation,
    info: *mut IndexInfo,
    plan: &Plan,
    splitters: &mut Vec<u64>,
) -> usize {
    // SAFETY: the caller's guarantee. `sample` outlives the scans.
    unsafe {
        let block_count = count_blocks(table);
        let sampled_count =
            (block_count / SAMPLED_FRACTION).clamp(MIN_SAMPLED_BLOCKS, MAX_SAMPLED_BLOCKS);
        let mut blocks = pg_sys::BlockSamplerData::default();
        pg_sys::BlockSampler_Init(&mut blocks, block_count, sampled_count as i32, 0);
        let memory_bytes = plan.memory_bytes * plan.participant_count;
        let mut sample = Sample {
            sort: server::begin_sort(table, index, Uniqueness::NONE, memory_bytes),
            ..Sample::default()
        };
        // The scan of a block prefetches those that the server's block sampler returns next.
        while pg_sys::BlockSampler_HasMore(&mut blocks) {
            let range = ScanRange::Block(pg_sys::BlockSampler_Next(&mut blocks));
            sample.block_row_count = 0;
            scan_range(
                table,
                index,
                info,
                range,
                Some(add_row),
                (&raw mut sample).cast(),
            );
        }
        let row_count = sample.row_count * block_count as usize / blocks.m.max(1) as usize;
        let tuple_bytes = sample.sorted_bytes / sample.sorted_count.max(1) + SORT_BYTES_PER_TUPLE;
        let bucket_count =
            (plan.choose_bucket_count(row_count * tuple_bytes)).min(sample.sorted_count.max(1));
        server::tuplesort_performsort(sample.sort);
        let mut fetched_count = 0;
        for bucket in 1..bucket_count {
            let mut tuple = std::ptr::null_mut();
            while fetched_count <= bucket * sample.sorted_count / bucket_count {
                tuple = server::tuplesort_getindextuple(sample.sort, true);
                fetched_count += 1;
            }
            splitters.extend_from_slice(Tuple::from_pointer(tuple).as_words());
        }
        pg_sys::tuplesort_end(sample.sort);
        bucket_count
    }
}

unsafe extern "C-unwind" fn add_row(
    index: Relation,
    tid: ItemPointer,
    values: *mut Datum,
    nulls: *mut bool,
    _is_alive: bool,
    sample: *mut c_void,
) {
    // SAFETY: `sample` is from `choose_splitters`, and the arrays have the index's columns.
    unsafe {
        let sample = &mut *sample.cast::<Sample>();
        sample.row_count += 1;
        sample.block_row_count += 1;
        if sample.block_row_count <= MAX_SORTED_ROWS_PER_BLOCK {
            let tuple = server::index_form_tuple((*index).rd_att, values, nulls);
            sample.sorted_bytes += Tuple::from_pointer(tuple).get_size();
            server::pfree(tuple.cast());
            server::tuplesort_putindextuplevalues(sample.sort, index, tid, values, nulls);
            sample.sorted_count += 1;
        }
    }
}
