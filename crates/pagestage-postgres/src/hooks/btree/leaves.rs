//! One task: it sorts a bucket, merges duplicates, and writes the leaves but the last.

use std::mem::MaybeUninit;

use pgrx::pg_sys::{self, Datum, ItemPointerData, Tuplesortstate};

use super::level::LevelWriter;
use super::order::{KeyOrder, Uniqueness};
use super::output::Output;
use super::page::{ITEM_ID_SIZE, METAPAGE_BLOCK, NO_BLOCK, PAGE_SIZE};
use super::plan::Plan;
use super::server::{self, LeafOptions};
use super::spill::{Chain, Stream, read_chunk};
use super::tuple::{Tuple, WORD_SIZE, get_first, iterate_tuples};

/// The limit of the server's `_bt_load`.
const MAX_POSTING_TUPLE_SIZE: usize = PAGE_SIZE / 10 / WORD_SIZE * WORD_SIZE - ITEM_ID_SIZE;

/// Passing this many words to a sort takes about as long as scanning a row.
const WORDS_PER_ROW_STEP: usize = 8;

/// Returns the block of the last leaf of `task` (G9).
pub fn locate_last_leaf(task: usize) -> u32 {
    METAPAGE_BLOCK + 1 + task as u32
}

pub struct LeafWriter {
    plan: Plan,
    order: KeyOrder,
    options: LeafOptions,
    level: LevelWriter,
    chunk: Vec<u64>,
    /// The first of the equal tuples that are on no page yet, and the TIDs of all of them.
    base: Vec<u64>,
    tids: Vec<ItemPointerData>,
}

impl LeafWriter {
    pub fn new(plan: Plan, order: KeyOrder, options: LeafOptions) -> Self {
        Self {
            plan,
            order,
            options,
            level: LevelWriter::new(plan.get_batch_length()),
            chunk: Vec::new(),
            base: Vec::new(),
            tids: Vec::new(),
        }
    }

    /// `chains` has each participant's part of a bucket that is not empty. Returns the count of
    /// tuples, and a stream of the first tuple, the high keys and the tuples of the last leaf.
    pub fn run_task(
        &mut self,
        output: &mut Output,
        task: usize,
        chains: impl Iterator<Item = Chain>,
    ) -> (u64, Stream) {
        let (mut live_sort, mut dead_sort) = self.sort_bucket(output, chains);
        let previous_block = task.checked_sub(1).map_or(NO_BLOCK, locate_last_leaf);
        self.level
            .begin(0, self.options.fill_factor, previous_block);
        let mut tuple_count = 0;
        loop {
            let sort = match (live_sort.get_current(), dead_sort.get_current()) {
                (None, None) => break,
                (Some(live), Some(dead)) if self.order.compare_tuples(dead, live).is_lt() => {
                    &mut dead_sort
                }
                (None, Some(_)) => &mut dead_sort,
                (Some(_), _) => &mut live_sort,
            };
            let tuple = sort.get_current().expect("the chosen sort has a tuple");
            if tuple_count == 0 {
                (output.downlinks).append_words(&mut output.files, tuple.as_words());
            }
            self.add_tuple(output, tuple);
            tuple_count += 1;
            sort.advance();
        }
        live_sort.end();
        dead_sort.end();
        self.end_duplicates(output);
        let (_, tuples) = self.level.finish(output, locate_last_leaf(task));
        (output.downlinks).append_words(&mut output.files, tuples);
        (tuple_count, output.downlinks.end_stream(&mut output.files))
    }

    /// The first sort checks uniqueness. The second has the dead rows of a unique index (G8).
    fn sort_bucket(
        &mut self,
        output: &mut Output,
        chains: impl Iterator<Item = Chain>,
    ) -> (Sort, Sort) {
        let Plan {
            uniqueness,
            memory_bytes,
            ..
        } = self.plan;
        let (mut live_sort, mut dead_sort) = (Sort::default(), Sort::default());
        for (participant, mut chain) in (0..).zip(chains) {
            while let Some(words) =
                read_chunk(&mut output.files, participant, &mut chain, &mut self.chunk)
            {
                server::check_interrupts(words.len() / WORDS_PER_ROW_STEP);
                for tuple in iterate_tuples(words) {
                    match tuple.is_dead() {
                        false => {
                            live_sort.add_tuple(output, tuple, uniqueness, memory_bytes * 3 / 4)
                        }
                        true => {
                            dead_sort.add_tuple(output, tuple, Uniqueness::NONE, memory_bytes / 8)
                        }
                    }
                }
            }
        }
        live_sort.sort_tuples();
        dead_sort.sort_tuples();
        (live_sort, dead_sort)
    }

    fn add_tuple(&mut self, output: &mut Output, tuple: Tuple) {
        if !self.options.deduplicates {
            return self.level.add_tuple(output, tuple);
        }
        let size = size_of_val(&self.base[..])
            + size_of_val(&self.tids[..])
            + size_of::<ItemPointerData>();
        // SAFETY: both are leaf tuples of the index.
        let is_duplicate = !self.tids.is_empty()
            && size.next_multiple_of(WORD_SIZE) <= MAX_POSTING_TUPLE_SIZE
            && unsafe {
                let (base, index) = (get_first(&self.base).as_pointer(), output.index);
                server::_bt_keep_natts_fast(index, base, tuple.as_pointer())
                    > (*(*index).rd_index).indnkeyatts.into()
            };
        if !is_duplicate {
            self.end_duplicates(output);
            tuple.copy_to(&mut self.base);
        }
        self.tids.push(tuple.get_tid());
    }

    fn end_duplicates(&mut self, output: &mut Output) {
        match self.tids.len() {
            0 => {}
            1 => self.level.add_tuple(output, get_first(&self.base)),
            // SAFETY: the TIDs are sorted, and the level copies the tuple.
            tid_count => unsafe {
                let base = get_first(&self.base).as_pointer();
                let posting = server::_bt_form_posting(base, self.tids.as_ptr(), tid_count as i32);
                self.level.add_tuple(output, Tuple::from_pointer(posting));
                server::pfree(posting.cast());
            },
        }
        self.tids.clear();
    }
}

/// The server's sort, which starts with its first tuple. An abort frees it.
#[derive(Default)]
struct Sort {
    state: *mut Tuplesortstate,
    current: pg_sys::IndexTuple,
}

impl Sort {
    fn add_tuple(
        &mut self,
        output: &Output,
        tuple: Tuple,
        uniqueness: Uniqueness,
        memory_bytes: usize,
    ) {
        let mut values = MaybeUninit::<[Datum; pg_sys::INDEX_MAX_KEYS as usize]>::uninit();
        let mut nulls = [false; pg_sys::INDEX_MAX_KEYS as usize];
        let (values, nulls) = (values.as_mut_ptr().cast(), nulls.as_mut_ptr());
        // SAFETY: the relations are open, and the arrays have room for each column.
        unsafe {
            if self.state.is_null() {
                self.state =
                    server::begin_sort(output.table, output.index, uniqueness, memory_bytes);
            }
            server::index_deform_tuple(tuple.as_pointer(), (*output.index).rd_att, values, nulls);
            server::tuplesort_putindextuplevalues(
                self.state,
                output.index,
                &tuple.get_tid(),
                values,
                nulls,
            );
        }
    }

    fn sort_tuples(&mut self) {
        if !self.state.is_null() {
            // SAFETY: the sort has all its tuples.
            unsafe { server::tuplesort_performsort(self.state) };
            self.advance();
        }
    }

    fn get_current(&self) -> Option<Tuple<'_>> {
        // SAFETY: the tuple is valid until the next one is fetched.
        (!self.current.is_null()).then(|| unsafe { Tuple::from_pointer(self.current) })
    }

    fn advance(&mut self) {
        // SAFETY: the tuples are sorted.
        self.current = unsafe { server::tuplesort_getindextuple(self.state, true) };
    }

    fn end(self) {
        if !self.state.is_null() {
            // SAFETY: nothing refers to the sort any more.
            unsafe { pg_sys::tuplesort_end(self.state) };
        }
    }
}
