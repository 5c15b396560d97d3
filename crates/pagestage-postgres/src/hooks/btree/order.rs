//! The order of an index's tuples, and the bucket of each tuple (G7, G8).

use std::cmp::Ordering;

use pgrx::pg_sys::{self, Datum, Relation, SortSupport, SortSupportData};

use super::server;
use super::tuple::{Tuple, iterate_tuples};

/// What the leader's `IndexInfo` demands. `REINDEX` can omit the check of a unique index.
#[derive(Clone, Copy)]
pub struct Uniqueness {
    pub is_unique: bool,
    pub has_equal_nulls: bool,
}

impl Uniqueness {
    pub const NONE: Self = Self {
        is_unique: false,
        has_equal_nulls: false,
    };
}

/// Its memory belongs to the memory context in which it was created.
#[derive(Clone, Copy)]
pub struct KeyOrder {
    layout: pg_sys::TupleDesc,
    column_count: usize,
    columns: SortSupport,
    /// Compares the first column's abbreviations, or its values if it has none.
    prefix: SortSupport,
}

/// `None` is null.
type Value = Option<Datum>;

impl KeyOrder {
    /// # Safety
    ///
    /// `index` must be a B-tree. It and the current memory context must outlive the value.
    pub unsafe fn new(index: Relation) -> Self {
        // SAFETY: the arrays of `index` have one element for each key column.
        unsafe {
            let column_count = (*(*index).rd_index).indnkeyatts as usize;
            let columns: SortSupport =
                pg_sys::palloc0((column_count + 1) * size_of::<SortSupportData>()).cast();
            for position in 0..=column_count {
                let (support, column) = (&mut *columns.add(position), position % column_count);
                let options = *(*index).rd_indoption.add(column) as u32;
                support.ssup_cxt = pg_sys::CurrentMemoryContext;
                support.ssup_collation = *(*index).rd_indcollation.add(column);
                support.ssup_nulls_first = options & pg_sys::INDOPTION_NULLS_FIRST != 0;
                support.ssup_attno = column as i16 + 1;
                support.abbreviate = position == column_count;
                let strategy = match options & pg_sys::INDOPTION_DESC {
                    0 => pg_sys::BTLessStrategyNumber,
                    _ => pg_sys::BTGreaterStrategyNumber,
                };
                pg_sys::PrepareSortSupportFromIndexRel(index, strategy as i16, support);
            }
            Self {
                layout: (*index).rd_att,
                column_count,
                columns,
                prefix: columns.add(column_count),
            }
        }
    }

    /// Compares tuples without posting lists as the index does.
    pub fn compare_tuples(&self, left: Tuple, right: Tuple) -> Ordering {
        (self.compare_keys(left, right)).then_with(|| left.get_address().cmp(&right.get_address()))
    }

    pub fn compare_keys(&self, left: Tuple, right: Tuple) -> Ordering {
        (0..self.column_count)
            .map(|column| {
                let (left, right) = (self.get_value(left, column), self.get_value(right, column));
                // SAFETY: both values are of this column.
                unsafe { compare_values(self.columns.add(column), left, right) }
            })
            .find(|ordering| ordering.is_ne())
            .unwrap_or(Ordering::Equal)
    }

    fn get_value(&self, tuple: Tuple, column: usize) -> Value {
        // SAFETY: the tuple has the index's layout, and the column is not null.
        (!tuple.has_null(column)).then(|| unsafe {
            server::nocache_index_getattr(tuple.as_pointer(), column as i32 + 1, self.layout)
        })
    }

    /// The result can point into `tuple`.
    fn compute_prefix(&self, tuple: Tuple) -> Value {
        // SAFETY: the value is of the converter's column.
        self.get_value(tuple, 0).map(|value| unsafe {
            (*self.prefix)
                .abbrev_converter
                .map_or(value, |convert| convert(value, self.prefix))
        })
    }
}

/// Does what the server's inline function `ApplySortComparator` does.
unsafe fn compare_values(support: SortSupport, left: Value, right: Value) -> Ordering {
    // SAFETY: the caller passes values that the prepared `support` compares.
    unsafe {
        let (ordering, is_reversed) = match (left, right) {
            (Some(left), Some(right)) => {
                let result = (*support).comparator.unwrap_unchecked()(left, right, support);
                (result.cmp(&0), (*support).ssup_reverse)
            }
            _ => (
                left.is_none().cmp(&right.is_none()),
                (*support).ssup_nulls_first,
            ),
        };
        if is_reversed {
            ordering.reverse()
        } else {
            ordering
        }
    }
}

/// Bucket `i` has the tuples from splitter `i - 1` up to, but without, splitter `i`.
pub struct Partitioner {
    order: KeyOrder,
    uniqueness: Uniqueness,
    splitters: Vec<(Value, Tuple<'static>)>,
}

impl Partitioner {
    pub fn new(order: KeyOrder, uniqueness: Uniqueness) -> Self {
        Self {
            order,
            uniqueness,
            splitters: Vec::new(),
        }
    }

    /// # Safety
    ///
    /// `words` must be sorted tuples of the index, and must not change while buckets are chosen.
    pub unsafe fn add_splitters(&mut self, words: &[u64]) {
        for tuple in iterate_tuples(words) {
            // SAFETY: the caller's guarantee.
            let tuple = unsafe { Tuple::from_pointer(tuple.as_pointer()) };
            self.splitters
                .push((self.order.compute_prefix(tuple), tuple));
        }
    }

    pub fn choose_bucket(&self, tuple: Tuple) -> usize {
        let (order, prefix) = (&self.order, self.order.compute_prefix(tuple));
        self.splitters
            .partition_point(|&(splitter_prefix, splitter)| {
                // SAFETY: both are prefixes of this order.
                let ordering = unsafe { compare_values(order.prefix, splitter_prefix, prefix) };
                (ordering.then_with(|| match self.can_conflict(tuple) {
                    true => order.compare_keys(splitter, tuple),
                    false => order.compare_tuples(splitter, tuple),
                }))
                .is_le()
            })
    }

    /// Returns whether an equal key would violate uniqueness, so that both must share a sort (G8).
    fn can_conflict(&self, tuple: Tuple) -> bool {
        self.uniqueness.is_unique
            && (self.uniqueness.has_equal_nulls
                || !(0..self.order.column_count).any(|column| tuple.has_null(column)))
    }
}
