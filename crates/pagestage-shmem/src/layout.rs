//! Assignment of offsets within a region.

use std::marker::PhantomData;

use crate::{REGION_ALIGNMENT, Region, Shared, SharedBytes, SharedState};

/// A way to access a range of shared memory: [`Shared`], [`SharedBytes`] or a nested [`Region`].
pub trait View {
    /// Interprets the whole of `region`.
    fn from_region(region: Region) -> Self;
}

impl View for Region {
    fn from_region(region: Region) -> Self {
        region
    }
}

/// The offset and size of a view `V`. Pass it to [`Region::view`].
#[derive(Debug)]
pub struct Placement<V> {
    pub(crate) offset: usize,
    pub(crate) size: usize,
    view: PhantomData<fn() -> V>,
}

impl<V> Clone for Placement<V> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<V> Copy for Placement<V> {}

/// Computes offsets and the total size. The same calls give the same offsets in every process.
///
/// Every placement starts on its own cache line.
#[derive(Debug, Default)]
pub struct Layout {
    size: usize,
}

impl Layout {
    /// Creates an empty layout.
    pub fn new() -> Self {
        Self::default()
    }

    /// The size in bytes of a region that holds all placements so far.
    pub fn size(&self) -> usize {
        self.size
    }

    /// Adds one `T`.
    pub fn add<T: SharedState>(&mut self) -> Placement<Shared<T>> {
        self.allocate(size_of::<T>())
    }

    /// Adds `element_count` consecutive values of `T`.
    pub fn add_slice<T: SharedState>(&mut self, element_count: usize) -> Placement<Shared<[T]>> {
        self.allocate(size_of::<T>().saturating_mul(element_count))
    }

    /// Adds `size` untyped bytes.
    pub fn add_bytes(&mut self, size: usize) -> Placement<SharedBytes> {
        self.allocate(size)
    }

    /// Adds a nested region of `size` bytes, for a component that has its own layout.
    pub fn add_region(&mut self, size: usize) -> Placement<Region> {
        self.allocate(size)
    }

    fn allocate<V>(&mut self, size: usize) -> Placement<V> {
        let offset = self.size;
        self.size = offset
            .checked_add(size)
            .and_then(|end| end.checked_next_multiple_of(REGION_ALIGNMENT))
            .expect("the size of a shared memory layout overflows usize");
        Placement {
            offset,
            size,
            view: PhantomData,
        }
    }
}
