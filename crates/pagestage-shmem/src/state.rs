//! Types that may live in shared memory, and references to them.

use std::fmt;
use std::ops::Deref;
use std::ptr::NonNull;
use std::sync::atomic::{AtomicI32, AtomicI64, AtomicU8, AtomicU16, AtomicU32, AtomicU64};

use crate::{REGION_ALIGNMENT, Region, View};

/// A type that may live in shared memory. Implement it with [`shared_struct!`](crate::shared_struct).
///
/// # Safety
///
/// The type has a defined layout, every bit pattern is valid, and every field is an atomic
/// integer. (`AtomicBool` does not qualify: only 0 and 1 are valid.)
pub unsafe trait SharedState: Send + Sync + Sized + 'static {}

macro_rules! implement_for_atomics {
    ($($atomic:ty),*) => {$(
        // SAFETY: an atomic integer has the layout of its integer, and no invalid value.
        unsafe impl SharedState for $atomic {}
    )*};
}
implement_for_atomics!(
    AtomicU8, AtomicU16, AtomicU32, AtomicU64, AtomicI32, AtomicI64
);

// SAFETY: an array consists of its elements only.
unsafe impl<T: SharedState, const N: usize> SharedState for [T; N] {}

/// Defines `#[repr(C)]` structs and implements [`SharedState`] for them.
///
/// A field that is not [`SharedState`] is a compile error:
///
/// ```compile_fail
/// pagestage_shmem::shared_struct! {
///     struct Entry { block_count: u64 }
/// }
/// ```
#[macro_export]
macro_rules! shared_struct {
    ($(
        $(#[$attribute:meta])*
        $visibility:vis struct $name:ident {
            $($(#[$field_attribute:meta])* $field_visibility:vis $field:ident: $type:ty),* $(,)?
        }
    )*) => {$(
        $(#[$attribute])*
        #[repr(C)]
        $visibility struct $name {
            $($(#[$field_attribute])* $field_visibility $field: $type),*
        }

        #[allow(unsafe_code)]
        // SAFETY: the struct is `repr(C)`, and the bounds require `SharedState` of every field.
        unsafe impl $crate::SharedState for $name where $($type: $crate::SharedState),* {}
    )*};
}

/// Gives `T` its own cache line, which prevents false sharing.
#[derive(Debug, Default)]
#[repr(C, align(64))]
pub struct CacheAligned<T>(pub T);

// SAFETY: a `repr(C)` wrapper that adds only padding.
unsafe impl<T: SharedState> SharedState for CacheAligned<T> {}

impl<T> Deref for CacheAligned<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

/// A reference to a value or slice in shared memory. It keeps the mapping alive.
pub struct Shared<T: ?Sized> {
    pointer: NonNull<T>,
    region: Region,
}

// SAFETY: a `Shared<T>` gives out only `&T`.
unsafe impl<T: ?Sized + Sync> Send for Shared<T> {}
// SAFETY: as for `Send`.
unsafe impl<T: ?Sized + Sync> Sync for Shared<T> {}

fn get_typed_pointer<T>(region: &Region, element_count: usize) -> NonNull<T> {
    const { assert!(align_of::<T>() <= REGION_ALIGNMENT && size_of::<T>() > 0) };
    region.get_pointer(0, size_of::<T>() * element_count).cast()
}

impl<T: SharedState> View for Shared<T> {
    fn from_region(region: Region) -> Self {
        Self {
            pointer: get_typed_pointer(&region, 1),
            region,
        }
    }
}

impl<T: SharedState> View for Shared<[T]> {
    fn from_region(region: Region) -> Self {
        let element_count = region.size() / size_of::<T>();
        let first = get_typed_pointer(&region, element_count);
        Self {
            pointer: NonNull::slice_from_raw_parts(first, element_count),
            region,
        }
    }
}

impl<T: ?Sized> Deref for Shared<T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        // SAFETY: `get_typed_pointer` checked the bounds and alignment, `region` keeps the memory
        // mapped, and `SharedState` makes any content and any concurrent access valid.
        unsafe { self.pointer.as_ref() }
    }
}

impl<T: ?Sized> Clone for Shared<T> {
    fn clone(&self) -> Self {
        Self {
            pointer: self.pointer,
            region: self.region.clone(),
        }
    }
}

impl<T: ?Sized> fmt::Debug for Shared<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_tuple("Shared")
            .field(&self.pointer)
            .finish()
    }
}
