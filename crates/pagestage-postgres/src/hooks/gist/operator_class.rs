//! The support functions of PostGIS's `gist_geometry_ops_2d`, which compute all keys (G3).

use std::ffi::CStr;
use std::ptr::null_mut;

use pagestage_rtree::{Bounds, Entry};
use pgrx::pg_sys::{Datum, FmgrInfo, GISTENTRY, GistEntryVector, Oid, Relation};
use pgrx::prelude::*;

/// Decompression, and compression of an internal key, return their argument, so no step calls them.
const SUPPORT_SYMBOLS: [(u32, &CStr); 4] = [
    (pg_sys::GIST_UNION_PROC, c"gserialized_gist_union_2d"),
    (pg_sys::GIST_COMPRESS_PROC, c"gserialized_gist_compress_2d"),
    (
        pg_sys::GIST_DECOMPRESS_PROC,
        c"gserialized_gist_decompress_2d",
    ),
    (
        pg_sys::GIST_SORTSUPPORT_PROC,
        c"gserialized_gist_sortsupport_2d",
    ),
];

/// From `access/gist_private.h`.
#[repr(C)]
struct GistOptions {
    length: i32,
    fill_factor: i32,
    buffering_mode: i32,
}

const BUFFERING_ON: i32 = 1;
const DEFAULT_FILL_FACTOR: usize = 90;

unsafe extern "C-unwind" {
    /// Unlike the binding of `pgrx`, it has no guard.
    fn FunctionCall1Coll(function: *mut FmgrInfo, collation: Oid, argument: Datum) -> Datum;
}

/// Returns whether the server would build `index` by sorting, and its only column has this class.
///
/// # Safety
///
/// `index` must be open.
pub unsafe fn is_supported(index: Relation) -> bool {
    // SAFETY: the caller's guarantee. The options of a GiST index have that layout.
    unsafe {
        let has_symbol = |&(number, expected): &(u32, &CStr)| {
            let function = pg_sys::index_getprocid(index, 1, number as u16);
            let (mut library, mut symbol) = (null_mut(), null_mut());
            if function != Oid::INVALID {
                pg_sys::fmgr_symbol(function, &mut library, &mut symbol);
            }
            !library.is_null() && !symbol.is_null() && CStr::from_ptr(symbol) == expected
        };
        let columns = (*(*index).rd_att)
            .attrs
            .as_slice((*(*index).rd_att).natts as usize);
        (*(*index).rd_rel).relam == pg_sys::GIST_AM_OID
            && matches!(columns, [column] if column.attlen as usize == size_of::<Bounds>())
            && get_options(index).is_none_or(|options| options.buffering_mode != BUFFERING_ON)
            && SUPPORT_SYMBOLS.iter().all(has_symbol)
    }
}

/// # Safety
///
/// `index` must be an open GiST index.
pub unsafe fn get_fill_factor(index: Relation) -> usize {
    // SAFETY: the caller's guarantee.
    let options = unsafe { get_options(index) };
    options.map_or(DEFAULT_FILL_FACTOR, |options| options.fill_factor as usize)
}

unsafe fn get_options<'a>(index: Relation) -> Option<&'a GistOptions> {
    // SAFETY: `index` is an open GiST index.
    unsafe { (*index).rd_options.cast::<GistOptions>().as_ref() }
}

/// Its methods allocate in the current memory context.
#[derive(Clone, Copy)]
pub struct OperatorClass {
    index: Relation,
    compress_function: *mut FmgrInfo,
    union_function: *mut FmgrInfo,
}

impl OperatorClass {
    /// # Safety
    ///
    /// `index` must be supported, and stay open.
    pub unsafe fn new(index: Relation) -> Self {
        // SAFETY: the caller's guarantee. An open index keeps these functions in its cache entry.
        let get_function = |number| unsafe { pg_sys::index_getprocinfo(index, 1, number as u16) };
        Self {
            index,
            compress_function: get_function(pg_sys::GIST_COMPRESS_PROC),
            union_function: get_function(pg_sys::GIST_UNION_PROC),
        }
    }

    #[inline]
    fn create_entry(&self, key: Datum, is_leaf: bool) -> GISTENTRY {
        GISTENTRY {
            key,
            rel: self.index,
            page: null_mut(),
            offset: 0,
            leafkey: is_leaf,
        }
    }

    /// Returns the leaf key of `geometry`. PostGIS returns a null pointer for a geometry without one.
    ///
    /// # Safety
    ///
    /// `geometry` must be a value of the indexed type. An error does `longjmp` past the caller.
    #[inline]
    pub unsafe fn compress_value(&self, geometry: Datum) -> Option<Bounds> {
        let mut input = self.create_entry(geometry, true);
        let (function, input) = (self.compress_function, Datum::from(&raw mut input));
        // SAFETY: the function returns an entry whose key is a `box2df`, which has four floats.
        unsafe {
            let output = FunctionCall1Coll(function, pg_sys::DEFAULT_COLLATION_OID, input);
            let key = (*output.cast_mut_ptr::<GISTENTRY>()).key;
            key.cast_mut_ptr::<Bounds>().as_ref().copied()
        }
    }

    /// Returns the key that covers `entries`, which is null if all of theirs are.
    pub fn compute_union(&self, entries: &[Entry]) -> Option<Bounds> {
        let size = size_of::<GistEntryVector>() + entries.len() * size_of::<GISTENTRY>();
        // SAFETY: the vector has room for all entries. The function accepts one or more keys, only
        // reads them, and returns a `box2df`.
        unsafe {
            let vector = pg_sys::palloc(size).cast::<GistEntryVector>();
            let (first, mut count) = ((&raw mut (*vector).vector).cast::<GISTENTRY>(), 0);
            for bounds in entries.iter().filter_map(Entry::get_bounds) {
                let key = Datum::from(std::ptr::from_ref(bounds));
                first.add(count).write(self.create_entry(key, false));
                count += 1;
            }
            (*vector).n = count as i32;
            let mut key_size = 0;
            let union = (count > 0).then(|| {
                let key = pg_sys::FunctionCall2Coll(
                    self.union_function,
                    pg_sys::DEFAULT_COLLATION_OID,
                    Datum::from(vector),
                    Datum::from(&raw mut key_size),
                );
                key.cast_mut_ptr::<Bounds>().read()
            });
            pg_sys::pfree(vector.cast());
            union
        }
    }
}
