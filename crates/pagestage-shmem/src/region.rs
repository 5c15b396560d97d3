//! Mapped memory.

use std::fs::File;
use std::io;
use std::ptr::NonNull;
use std::sync::Arc;

use memmap2::{MmapOptions, MmapRaw};
use rustix::fs::{MemfdFlags, Mode, SealFlags};

use crate::{Placement, View};

/// The alignment of every region, and the largest alignment of a type in one.
pub const REGION_ALIGNMENT: usize = 64;

/// A range of shared memory. Clones and views keep the mapping alive.
#[derive(Clone, Debug)]
pub struct Region {
    base: NonNull<u8>,
    size: usize,
    /// `None` if the host owns the memory.
    mapping: Option<Arc<MmapRaw>>,
}

// SAFETY: the memory is accessed only through atomics and `SharedBytes`, which allow concurrent
// use, and a mapping is not tied to a thread.
unsafe impl Send for Region {}
// SAFETY: as for `Send`.
unsafe impl Sync for Region {}

impl Region {
    /// Creates and maps a zero-filled memfd of `size` bytes with mode 0600.
    ///
    /// Other processes inherit the mapping through `fork`, or pass the returned file to
    /// [`Region::map_file`]. The kernel frees the memory when its last user exits.
    pub fn create_memfd(name: &str, size: usize) -> io::Result<(Self, File)> {
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
        let file = File::from(rustix::fs::memfd_create(name, flags)?);
        rustix::fs::fchmod(&file, Mode::RUSR | Mode::WUSR)?;
        file.set_len(size as u64)?;
        // Truncation by one process would raise SIGBUS in all others.
        rustix::fs::fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW)?;
        Ok((Self::map_file(&file, size)?, file))
    }

    /// Maps the first `size` bytes of `file`, which must be open for reading and writing and may
    /// be closed afterwards.
    ///
    /// `size` may exceed the file's length, so that the file can grow without a new mapping. An
    /// access past the end of the file raises SIGBUS, as does a write to a hole on a full disk:
    /// allocate a range with `fallocate` before using it.
    pub fn map_file(file: &File, size: usize) -> io::Result<Self> {
        let mapping = MmapOptions::new().len(size).map_raw(file)?;
        Ok(Self {
            base: NonNull::new(mapping.as_mut_ptr()).expect("mmap returned a null address"),
            size,
            mapping: Some(Arc::new(mapping)),
        })
    }

    /// Wraps memory that the host owns.
    ///
    /// # Safety
    ///
    /// The `size` bytes at `base` must be initialized, and stay readable and writable while any
    /// clone or view of the region is in use. Only this crate may access them during that time.
    ///
    /// # Panics
    ///
    /// If `base` is not a multiple of [`REGION_ALIGNMENT`].
    pub unsafe fn from_raw_parts(base: NonNull<u8>, size: usize) -> Self {
        assert!(
            base.addr().get().is_multiple_of(REGION_ALIGNMENT),
            "base {base:p} is not aligned to {REGION_ALIGNMENT} bytes"
        );
        Self {
            base,
            size,
            mapping: None,
        }
    }

    /// The size in bytes.
    pub fn size(&self) -> usize {
        self.size
    }

    /// Returns the typed view at `placement`.
    ///
    /// # Panics
    ///
    /// If the region is smaller than the [`Layout`](crate::Layout) of `placement` requires.
    pub fn view<V: View>(&self, placement: Placement<V>) -> V {
        V::from_region(Self {
            base: self.get_pointer(placement.offset, placement.size),
            size: placement.size,
            mapping: self.mapping.clone(),
        })
    }

    /// Resets everything in the region to its initial state. No process should be using it.
    pub fn fill_zero(&self) {
        crate::SharedBytes::from_region(self.clone()).fill_zero(0, self.size);
    }

    /// Returns the address of `offset..offset + size` after a bounds check.
    #[inline]
    pub(crate) fn get_pointer(&self, offset: usize, size: usize) -> NonNull<u8> {
        assert!(
            offset <= self.size && size <= self.size - offset,
            "{size} bytes at offset {offset} exceed a region of {} bytes",
            self.size
        );
        // SAFETY: `offset` is at most the size of the region.
        unsafe { self.base.add(offset) }
    }
}
