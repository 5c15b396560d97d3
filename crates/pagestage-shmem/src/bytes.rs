//! Untyped shared memory.

use std::hint::black_box;

use crate::{Region, View};

/// Bytes in shared memory, accessed only by copying, because another process may write them.
///
/// A copy behaves like relaxed atomic accesses to single bytes: one that overlaps a write returns
/// a mix of old and new bytes. Order copies with a lock, or validate them with a sequence number.
/// Every method panics on a range that is out of bounds.
#[derive(Clone, Debug)]
pub struct SharedBytes {
    region: Region,
}

impl View for SharedBytes {
    fn from_region(region: Region) -> Self {
        Self { region }
    }
}

impl SharedBytes {
    /// The size in bytes.
    pub fn size(&self) -> usize {
        self.region.size()
    }

    /// Fills `destination` with the bytes at `offset`.
    #[inline]
    pub fn read_at(&self, offset: usize, destination: &mut [u8]) {
        let source = self.region.get_pointer(offset, destination.len());
        // SAFETY: `source` is in bounds, and no `u8` slice refers to a region.
        unsafe { copy_bytes(source.as_ptr(), destination.as_mut_ptr(), destination.len()) }
    }

    /// Appends the `size` bytes at `offset` to `destination`.
    pub fn append_to_vec(&self, offset: usize, size: usize, destination: &mut Vec<u8>) {
        let source = self.region.get_pointer(offset, size);
        destination.reserve(size);
        let spare_capacity = destination.spare_capacity_mut().as_mut_ptr();
        // SAFETY: `source` is in bounds, and the copy initializes the `size` reserved bytes.
        unsafe {
            copy_bytes(source.as_ptr(), spare_capacity.cast(), size);
            destination.set_len(destination.len() + size);
        }
    }

    /// Copies `source` to `offset`.
    #[inline]
    pub fn write_at(&self, offset: usize, source: &[u8]) {
        let destination = self.region.get_pointer(offset, source.len());
        // SAFETY: `destination` is in bounds, and no `u8` slice refers to a region.
        unsafe { copy_bytes(source.as_ptr(), destination.as_ptr(), source.len()) }
    }

    /// Sets the `size` bytes at `offset` to zero.
    pub fn fill_zero(&self, offset: usize, size: usize) {
        static ZEROS: [u8; 8192] = [0; 8192];
        for start in (0..size).step_by(ZEROS.len()) {
            self.write_at(offset + start, &ZEROS[..ZEROS.len().min(size - start)]);
        }
    }
}

/// Calls the C library's `memcpy` through an opaque pointer. Rust has no atomic `memcpy`, and the
/// compiler assumes that the operands of a copy that it can see do not change concurrently.
///
/// # Safety
///
/// Both ranges must be valid for `size` bytes and must not overlap.
#[inline]
unsafe fn copy_bytes(source: *const u8, destination: *mut u8, size: usize) {
    let memcpy = black_box(libc::memcpy as unsafe extern "C" fn(_, _, _) -> _);
    // SAFETY: guaranteed by the caller.
    unsafe { memcpy(destination.cast(), source.cast(), size) };
}
