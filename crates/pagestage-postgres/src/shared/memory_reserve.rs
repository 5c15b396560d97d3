//! Turns a failed allocation into an ordinary error.
//!
//! Rust aborts the process if an allocation fails, which resets the server. So a process keeps an
//! untouched mapping, and releases parts of it until the allocation succeeds. Its next read fails
//! unless it can restore the mapping.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::ffi::c_void;
use std::ptr;

use crate::error::{Error, Result};

/// More than one callback of the storage manager allocates.
const RESERVE_BYTES: usize = 4 << 20;

/// A multiple of every page size.
const RELEASE_BYTES: usize = 128 << 10;

thread_local! {
    /// The address and the length of the mapping.
    static RESERVE: Cell<(*mut c_void, usize)> = const { Cell::new((ptr::null_mut(), 0)) };
}

struct Allocator;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

// SAFETY: forwards every call to `System`, whose failed calls have no effect.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: forwards the caller's arguments.
        retry_allocation(|| unsafe { System.alloc(layout) })
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: forwards the caller's arguments.
        retry_allocation(|| unsafe { System.alloc_zeroed(layout) })
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: forwards the caller's arguments.
        retry_allocation(|| unsafe { System.realloc(block, layout, new_size) })
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: forwards the caller's arguments.
        unsafe { System.dealloc(block, layout) }
    }
}

fn retry_allocation(allocate: impl Fn() -> *mut u8) -> *mut u8 {
    loop {
        let block = allocate();
        if !block.is_null() {
            return block;
        }
        let (address, length) = RESERVE.get();
        let Some(length) = length.checked_sub(RELEASE_BYTES) else {
            return block;
        };
        // SAFETY: the range is the end of the mapping, which nothing refers to.
        unsafe { libc::munmap(address.byte_add(length), RELEASE_BYTES) };
        RESERVE.set((address, length));
    }
}

/// With `RUST_BACKTRACE`, pgrx adds a backtrace to each error. Its symbols take more memory than the
/// reserve has, and a failed allocation for them deadlocks.
pub fn disable_error_backtraces() {
    // SAFETY: the postmaster has one thread.
    unsafe { std::env::set_var("RUST_LIB_BACKTRACE", "0") };
}

/// Maps the whole reserve, or fails and keeps the part that remains.
pub fn restore_reserve() -> Result<()> {
    let (address, length) = RESERVE.get();
    // SAFETY: nothing refers to the mapping, so it can move.
    let address = unsafe {
        match length {
            RESERVE_BYTES => return Ok(()),
            // Only a writable mapping counts against the limits.
            0 => libc::mmap(
                ptr::null_mut(),
                RESERVE_BYTES,
                libc::PROT_READ | libc::PROT_WRITE,
                libc::MAP_PRIVATE | libc::MAP_ANONYMOUS,
                -1,
                0,
            ),
            _ => libc::mremap(address, length, RESERVE_BYTES, libc::MREMAP_MAYMOVE),
        }
    };
    if address == libc::MAP_FAILED {
        return Err(Error::OutOfMemory(RESERVE_BYTES));
    }
    RESERVE.set((address, RESERVE_BYTES));
    Ok(())
}
