//! Estimates the size of an index and of its sort files from a sample of the table (A1).
//!
//! The sample runs the index's predicate and expressions. Their errors `longjmp` past these frames
//! to keep their context, so the frames hold no value with a destructor.

use std::ffi::{CStr, c_void};
use std::hash::{DefaultHasher, Hasher};

use pagestage_proto::PAGE_SIZE;
use pagestage_sizing::{Decision, Demand, Estimate, IndexKind, RowValues, Sample, plan_admission};
use pgrx::PgMemoryContexts;
use pgrx::pg_sys::panic::pgrx_extern_c_guard as run_guarded;
use pgrx::pg_sys::{Datum, IndexInfo, ItemPointer, Relation};
use pgrx::prelude::*;

use super::budgets::measure_budgets;
use crate::error::OrRaise;
use crate::ffi;
use crate::shared::{node, relation};

/// A table is sampled from this size, or from this part of the smallest limit.
const MIN_SAMPLED_BYTES: u64 = 1 << 30;
const MIN_SAMPLED_FRACTION: u64 = 64;

const GIST_SORT_SUPPORT_PROCEDURE: u16 = 11;
const GIST_BUFFERING_ON: i32 = 1;
const HNSW_NORM_PROCEDURE: u16 = 2;

/// `GiSTOptions`, from `access/gist_private.h`.
#[repr(C)]
struct GistOptions {
    varlena_header: i32,
    fill_factor: i32,
    buffering_mode: i32,
}

struct Sampler {
    kind: IndexKind,
    /// Whether to read a vector from the TOAST table, in order to recognize equal ones.
    compares_vectors: bool,
    sample: Sample,
    row_context: pg_sys::MemoryContext,
}

/// # Safety
///
/// The arguments must be those of `ambuild`. Errors `longjmp` past the caller.
pub unsafe fn estimate_demand(table: Relation, index: Relation, info: *mut IndexInfo) -> Demand {
    // SAFETY: the caller's guarantee.
    unsafe {
        let (table_bytes, is_heap) = run_guarded(|| {
            let bytes = relation::count_table_blocks(table) * PAGE_SIZE as u64;
            (
                bytes,
                (*table).rd_tableam == pg_sys::GetHeapamTableAmRoutine(),
            )
        });
        let budgets = run_guarded(|| {
            measure_budgets(&node::get_manager().or_raise())
                .or_raise()
                .0
        });
        let max_bytes = (budgets.quota.max_bytes).min(budgets.staging_disks.max_bytes);
        let least_bytes =
            (budgets.sort_disks).map_or(max_bytes, |disks| disks.max_bytes.min(max_bytes));
        if !is_heap || table_bytes < MIN_SAMPLED_BYTES.min(least_bytes / MIN_SAMPLED_FRACTION) {
            return Demand {
                index: Estimate::new(0, table_bytes.min(max_bytes)),
                ..Demand::default()
            };
        }
        let demand = sample_table(table, index, info, false);
        match plan_admission(demand, budgets) {
            // Only a larger sample can tell whether the build fits.
            Decision::Admit {
                shortage: Some(_), ..
            } => sample_table(table, index, info, true),
            _ => demand,
        }
    }
}

unsafe fn sample_table(
    table: Relation,
    index: Relation,
    info: *mut IndexInfo,
    is_fine: bool,
) -> Demand {
    let mut blocks = pg_sys::BlockSamplerData::default();
    // SAFETY: the relations are open, and a heap has the scan function. The memory context owns
    // the sampler until it is deleted, here or by an abort.
    unsafe {
        let (context, sampler) = run_guarded(|| {
            let fork = pg_sys::ForkNumber::MAIN_FORKNUM;
            let block_count = pg_sys::RelationGetNumberOfBlocksInFork(table, fork);
            let sampled_count = match is_fine {
                true => Sample::choose_fine_block_count(block_count),
                false => Sample::COARSE_BLOCK_COUNT,
            };
            let seed = (*index).rd_locator.relNumber.to_u32();
            pg_sys::BlockSampler_Init(&mut blocks, block_count, sampled_count as i32, seed);
            let context = create_context(pg_sys::CurTransactionContext);
            let sampler = Sampler {
                kind: identify_kind(index),
                compares_vectors: is_fine,
                sample: Sample::default(),
                row_context: create_context(context),
            };
            let sampler = PgMemoryContexts::For(context).leak_and_drop_on_delete(sampler);
            (context, sampler)
        });
        let (allows_sync, is_any_visible, reports_progress) = (false, false, false);
        // The scan of a block prefetches those that the block sampler returns next.
        while let Some(block) = run_guarded(|| {
            pg_sys::BlockSampler_HasMore(&mut blocks)
                .then(|| pg_sys::BlockSampler_Next(&mut blocks))
        }) {
            ((*(*table).rd_tableam).index_build_range_scan).unwrap_unchecked()(
                table,
                index,
                info,
                allows_sync,
                is_any_visible,
                reports_progress,
                block,
                1,
                Some(add_row),
                sampler.cast(),
                std::ptr::null_mut(),
            );
            run_guarded(|| (*sampler).sample.end_block());
        }
        run_guarded(|| {
            let memory_bytes = pg_sys::maintenance_work_mem as u64 * 1024;
            let demand = (*sampler).sample.estimate_demand(blocks.N, memory_bytes);
            pg_sys::MemoryContextDelete(context);
            debug1!("pagestage: {} sampled blocks give {demand:?}", blocks.m);
            demand
        })
    }
}

unsafe fn create_context(parent: pg_sys::MemoryContext) -> pg_sys::MemoryContext {
    // SAFETY: `parent` is valid, and the name is static.
    unsafe {
        pg_sys::AllocSetContextCreateInternal(
            parent,
            c"pagestage size estimate".as_ptr(),
            pg_sys::ALLOCSET_DEFAULT_MINSIZE as usize,
            pg_sys::ALLOCSET_DEFAULT_INITSIZE as usize,
            pg_sys::ALLOCSET_DEFAULT_MAXSIZE as usize,
        )
    }
}

/// An access method is recognized by its handler, because any name can be given to one.
unsafe fn identify_kind(index: Relation) -> IndexKind {
    // SAFETY: `index` is open, so its handler exists and its options have that handler's layout.
    unsafe {
        let has_procedure = |column, procedure| {
            pg_sys::index_getprocid(index, column, procedure) != pg_sys::Oid::INVALID
        };
        match CStr::from_ptr(pg_sys::get_func_name((*index).rd_amhandler)).to_bytes() {
            b"bthandler" => {
                let options =
                    crate::hooks::btree::get_leaf_options(index, (*(*index).rd_index).indisunique);
                IndexKind::BTree {
                    fill_factor: options.fill_factor as u64,
                    deduplicates: options.deduplicates,
                }
            }
            b"gisthandler" => {
                let options = (*index).rd_options.cast::<GistOptions>().as_ref();
                IndexKind::Gist {
                    is_sorted: options
                        .is_none_or(|options| options.buffering_mode != GIST_BUFFERING_ON)
                        && (1..=(*(*index).rd_index).indnkeyatts)
                            .all(|column| has_procedure(column, GIST_SORT_SUPPORT_PROCEDURE)),
                }
            }
            b"hashhandler" => IndexKind::Hash,
            b"spghandler" => IndexKind::SpGist,
            b"ginhandler" => IndexKind::Gin,
            b"brinhandler" => IndexKind::Brin,
            b"hnswhandler" => IndexKind::Hnsw {
                normalizes: has_procedure(1, HNSW_NORM_PROCEDURE),
            },
            b"ivfflathandler" => IndexKind::IvfFlat,
            _ => IndexKind::Other,
        }
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn add_row(
    index: Relation,
    _tid: ItemPointer,
    values: *mut Datum,
    nulls: *mut bool,
    _is_alive: bool,
    sampler: *mut c_void,
) {
    // SAFETY: `sampler` is from `sample_table`, and the arrays have the index's columns.
    unsafe {
        let sampler = &mut *sampler.cast::<Sampler>();
        let caller_context = pg_sys::MemoryContextSwitchTo(sampler.row_context);
        let (row, key) = match sampler.kind {
            IndexKind::BTree { .. } => measure_btree_row(index, values, nulls),
            kind => {
                let is_vector = matches!(kind, IndexKind::Hnsw { .. } | IndexKind::IvfFlat);
                let key = (is_vector && sampler.compares_vectors && !*nulls).then(|| {
                    let vector = pg_sys::pg_detoast_datum((*values).cast_mut_ptr());
                    std::slice::from_raw_parts(vector.cast::<u8>(), pgrx::varsize_any(vector))
                });
                (measure_row(index, kind, values, nulls), key)
            }
        };
        let key_hash = key.map(|key| {
            let mut hasher = DefaultHasher::new();
            hasher.write(key);
            hasher.finish()
        });
        (sampler.sample).add_row(sampler.kind.compute_cost(row), key_hash);
        pg_sys::MemoryContextSwitchTo(caller_context);
        pg_sys::MemoryContextReset(sampler.row_context);
    }
}

/// Forms the tuple that the build will form, without its row address.
unsafe fn measure_btree_row<'a>(
    index: Relation,
    values: *mut Datum,
    nulls: *mut bool,
) -> (RowValues, Option<&'a [u8]>) {
    // SAFETY: the arrays have the index's columns, and the header has the tuple's size.
    let bytes = unsafe {
        let tuple = pg_sys::index_form_tuple((*index).rd_att, values, nulls);
        let size = usize::from((*tuple).t_info & pg_sys::INDEX_SIZE_MASK as u16);
        std::slice::from_raw_parts(tuple.cast::<u8>(), size)
    };
    let row = RowValues {
        stored_bytes: (bytes.len() - size_of::<pg_sys::IndexTupleData>()) as u64,
        ..RowValues::default()
    };
    (row, Some(bytes))
}

unsafe fn measure_row(
    index: Relation,
    kind: IndexKind,
    values: *mut Datum,
    nulls: *mut bool,
) -> RowValues {
    // SAFETY: the arrays have the index's columns, and each value has its column's input type.
    unsafe {
        let mut row = RowValues {
            is_null: *nulls,
            ..RowValues::default()
        };
        let descriptor = &*(*index).rd_att;
        let attributes = descriptor.attrs.as_slice(descriptor.natts as usize);
        for (column, attribute) in attributes.iter().enumerate() {
            if *nulls.add(column) {
                continue;
            }
            // A GiST tuple has the storage type, whatever the input is.
            if matches!(kind, IndexKind::Gist { .. }) && attribute.attlen > 0 {
                row.stored_bytes += attribute.attlen as u64;
                continue;
            }
            let is_key = column < (*(*index).rd_index).indnkeyatts as usize;
            let input_type = match is_key {
                true => *(*index).rd_opcintype.add(column),
                false => attribute.atttypid,
            };
            row.input_bytes += match pg_sys::get_typlen(input_type) {
                -1 => ffi::toast_raw_datum_size(*values.add(column)) as u64,
                length => length.max(0) as u64,
            };
        }
        row
    }
}
