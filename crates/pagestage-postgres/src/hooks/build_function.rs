//! Chooses the function that builds an index.

use pgrx::pg_sys::{self, IndexInfo, Relation};

use super::{btree, gist};

/// Returns the extension's replacement for the `ambuild` of `index`, or else the access method's.
///
/// # Safety
///
/// The arguments must be those of `ambuild`.
pub unsafe fn select_build_function(
    table: Relation,
    index: Relation,
    info: *mut IndexInfo,
) -> pg_sys::ambuild_function {
    // SAFETY: the caller's guarantee.
    unsafe {
        gist::select_build_function(table, index)
            .or_else(|| btree::select_build_function(table, index, info))
            .or((*(*index).rd_indam).ambuild)
    }
}
