//! Lets errors `longjmp` past the build's outer frames without leaking its state.

use pgrx::{PgMemoryContexts, pg_sys};

/// Raises a panic of `step`, or an error of a guarded server function, as a server error.
pub fn run_guarded<T>(step: impl FnOnce() -> T) -> T {
    // SAFETY: the callers' frames hold no value with a destructor.
    unsafe { pg_sys::panic::pgrx_extern_c_guard(step) }
}

/// Moves `value` into a new memory context, which an abort deletes.
pub fn create_owning_context<T>(value: T) -> (pg_sys::MemoryContext, *mut T) {
    // SAFETY: builds run in a transaction.
    let context = unsafe { create_context(pg_sys::CurTransactionContext) };
    let value = PgMemoryContexts::For(context).leak_and_drop_on_delete(value);
    (context, value)
}

/// # Safety
///
/// `parent` must be a valid memory context.
pub unsafe fn create_context(parent: pg_sys::MemoryContext) -> pg_sys::MemoryContext {
    // SAFETY: the name is static.
    unsafe {
        pg_sys::AllocSetContextCreateInternal(
            parent,
            c"pagestage index build".as_ptr(),
            pg_sys::ALLOCSET_DEFAULT_MINSIZE as usize,
            pg_sys::ALLOCSET_DEFAULT_INITSIZE as usize,
            pg_sys::ALLOCSET_DEFAULT_MAXSIZE as usize,
        )
    }
}
