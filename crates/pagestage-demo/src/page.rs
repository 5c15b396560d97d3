//! The page layout that both indexes use, and their view of a relation.

use std::marker::PhantomData;

use anyhow::Result;
use bytemuck::{Pod, bytes_of, pod_read_unaligned};
use pagestage::{PAGE_SIZE, Page};

/// Read access to the pages of one relation.
pub trait ReadPages {
    /// Calls `read` with the page at `block`.
    fn read_page<T>(&self, block: u32, read: impl FnOnce(&Page) -> T) -> Result<T>;
}

/// Write access to the pages of one relation.
pub trait WritePages: ReadPages {
    /// Adds a page of zeros and returns its block number.
    fn append_page(&mut self) -> Result<u32>;

    /// Calls `modify` with the page at `block`.
    fn modify_page<T>(&mut self, block: u32, modify: impl FnOnce(&mut Page) -> T) -> Result<T>;
}

const HEADER_SIZE: usize = 8;

/// A page that holds a 32-bit entry count, a 32-bit tag and an array of `E`.
/// A page of zeros has no entries and tag 0.
pub struct EntryPage<E>(PhantomData<E>);

impl<E: Pod> EntryPage<E> {
    pub const CAPACITY: usize = (PAGE_SIZE - HEADER_SIZE) / size_of::<E>();

    pub fn get_tag(page: &Page) -> u32 {
        pod_read_unaligned(&page[4..HEADER_SIZE])
    }

    pub fn set_tag(page: &mut Page, tag: u32) {
        page[4..HEADER_SIZE].copy_from_slice(bytes_of(&tag));
    }

    pub fn iter(page: &Page) -> impl ExactSizeIterator<Item = E> {
        let entry_count = pod_read_unaligned::<u32>(&page[..4]) as usize;
        page[HEADER_SIZE..]
            .chunks_exact(size_of::<E>())
            .take(entry_count)
            .map(pod_read_unaligned)
    }

    pub fn set_entry(page: &mut Page, index: usize, entry: &E) {
        page[HEADER_SIZE + index * size_of::<E>()..][..size_of::<E>()]
            .copy_from_slice(bytes_of(entry));
    }

    /// Appends `entry`, or returns false if the page is full.
    pub fn push_entry(page: &mut Page, entry: &E) -> bool {
        let entry_count = Self::iter(page).len();
        if entry_count == Self::CAPACITY {
            return false;
        }
        Self::set_entry(page, entry_count, entry);
        page[..4].copy_from_slice(bytes_of(&(entry_count as u32 + 1)));
        true
    }

    /// Replaces the tag and all entries.
    pub fn initialize_page(page: &mut Page, tag: u32, entries: &[E]) {
        page.fill(0);
        page[..HEADER_SIZE].copy_from_slice(bytes_of(&[entries.len() as u32, tag]));
        page[HEADER_SIZE..][..size_of_val(entries)].copy_from_slice(bytemuck::cast_slice(entries));
    }
}

#[cfg(test)]
mod memory {
    use super::*;

    impl ReadPages for Vec<Page> {
        fn read_page<T>(&self, block: u32, read: impl FnOnce(&Page) -> T) -> Result<T> {
            Ok(read(&self[block as usize]))
        }
    }

    impl WritePages for Vec<Page> {
        fn append_page(&mut self) -> Result<u32> {
            self.push([0; PAGE_SIZE]);
            Ok(self.len() as u32 - 1)
        }

        fn modify_page<T>(&mut self, block: u32, modify: impl FnOnce(&mut Page) -> T) -> Result<T> {
            Ok(modify(&mut self[block as usize]))
        }
    }
}
