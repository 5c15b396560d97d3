//! Page I/O on one open segment file, through the page cache. See `journal/staging-io.md`.
//!
//! On ext4, the cost of rewriting a page grows with the size of the page cache folio that holds it,
//! and is paid under the inode lock. Long writes and the kernel's read-ahead create large folios,
//! so this module splits the former and replaces the latter (S4).

use std::fs::{File, Metadata, OpenOptions};
use std::io::{self, IoSlice, IoSliceMut};
use std::num::NonZeroU64;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use arrayvec::ArrayVec;
use pagestage_fault::check_io;
use pagestage_proto::{PAGE_SIZE, Page};
use rustix::fs::{Advice, FallocateFlags, OFlags, fadvise, fallocate};
use rustix::io::{Errno, retry_on_intr};

use super::segment::{MAX_RUN_BLOCKS, Run, convert_to_bytes};
use crate::StagingConfig;

/// Consecutive reads of this many bytes start the read-ahead.
const MIN_SEQUENTIAL_BYTES: u64 = 8 * PAGE_SIZE as u64;

/// The kernel cuts a longer `POSIX_FADV_WILLNEED` at a limit of the device, which may be this low.
const MAX_PREFETCH_BYTES: u64 = 128 << 10;

/// On tmpfs an allocation takes memory page by page, under the inode lock that evictors need.
const TMPFS_ALLOCATION_STEP_BYTES: u64 = 128 << 10;

/// Returns whether `file` exists only in memory.
pub(crate) fn is_on_tmpfs(file: &File) -> bool {
    const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;
    rustix::fs::fstatfs(file).is_ok_and(|file_system| file_system.f_type == TMPFS_MAGIC)
}

/// Returns the disk space of a file, which is less than its size if it is sparse or compressed.
pub(crate) fn get_occupied_bytes(metadata: &Metadata) -> u64 {
    const STAT_BLOCK_BYTES: u64 = 512;
    metadata.blocks() * STAT_BLOCK_BYTES
}

/// Whether an open may create the file. Only an extend may (S1).
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum OpenMode {
    Existing,
    Create,
}

pub(crate) struct SegmentFile {
    file: File,
    segment_bytes: u64,
    max_write_pages: usize,
    read_ahead: ReadAhead,
}

impl SegmentFile {
    pub fn open(path: &Path, mode: OpenMode, config: &StagingConfig) -> io::Result<Self> {
        check_io("manager.segment.open")?;
        // Without `NOATIME`, each read that follows a write would journal an inode update.
        let file = OpenOptions::new()
            .custom_flags(OFlags::NOATIME.bits() as i32)
            .read(true)
            .write(true)
            .create(mode == OpenMode::Create)
            .mode(0o600)
            .open(path)?;
        if config.read_ahead_size.0 > 0 {
            let _ = fadvise(&file, 0, None, Advice::Random);
        }
        Ok(Self {
            file,
            segment_bytes: config.segment_size.0,
            max_write_pages: config.max_write_size.0 as usize / PAGE_SIZE,
            read_ahead: ReadAhead::new(config.read_ahead_size.0),
        })
    }

    /// Allocates the blocks of `run`, so that no later write of them needs disk space (S3). Where
    /// the file system reserves nothing, the service's accounting keeps that space free instead.
    pub fn allocate_run(&self, run: &Run) -> io::Result<()> {
        let run_bytes = run.count_bytes();
        let step_bytes = match is_on_tmpfs(&self.file) {
            true => TMPFS_ALLOCATION_STEP_BYTES,
            false => run_bytes,
        };
        let allocate_step = |start: u64| {
            let (offset, length) = (run.file_offset + start, step_bytes.min(run_bytes - start));
            retry_on_intr(|| fallocate(&self.file, FallocateFlags::empty(), offset, length))
        };
        let mut starts = (0..run_bytes).step_by(step_bytes as usize);
        let result = check_io("manager.segment.allocate")
            .and_then(|()| Ok(starts.try_for_each(allocate_step)?));
        match result {
            // Always the full size: with a smaller one, a slow worker could shrink the file.
            Err(error) if Errno::from_io_error(&error) == Some(Errno::OPNOTSUPP) => {
                self.file.set_len(self.segment_bytes)
            }
            result => result,
        }
    }

    pub fn write_pages(&self, pages: &[&Page], mut offset: u64) -> io::Result<()> {
        check_io("manager.segment.write")?;
        for chunk in pages.chunks(self.max_write_pages) {
            match chunk {
                [page] => self.file.write_all_at(*page, offset)?,
                _ => write_vectored_at(&self.file, chunk, offset)?,
            }
            offset += convert_to_bytes(chunk.len() as u64);
        }
        Ok(())
    }

    pub fn read_pages(&self, pages: &mut [&mut Page], offset: u64) -> io::Result<()> {
        check_io("manager.segment.read")?;
        match pages {
            [page] => self.file.read_exact_at(*page, offset),
            _ => read_vectored_at(&self.file, pages, offset),
        }
    }

    /// Prefetches what follows `run`, if `run` continues a sequence of reads.
    #[inline]
    pub fn record_read(&self, run: &Run) {
        if let Some((offset, length)) = self.read_ahead.advance(run.file_offset, run.count_bytes())
        {
            self.prefetch_range(offset, length);
        }
    }

    /// Starts to load a range into the page cache. Errors are left for the read to report.
    pub fn prefetch_range(&self, offset: u64, length: u64) {
        for start in (0..length).step_by(MAX_PREFETCH_BYTES as usize) {
            let step_length = NonZeroU64::new(MAX_PREFETCH_BYTES.min(length - start));
            let _ = fadvise(&self.file, offset + start, step_length, Advice::WillNeed);
        }
    }

    /// Returns whether `run` has no dirty page, and at least one that is not in the page cache.
    /// It returns `false` if the kernel cannot tell.
    pub fn is_evicted(&self, run: &Run) -> bool {
        pagestage_shmem::get_cache_state(&self.file, run.file_offset, run.count_bytes())
            .is_ok_and(|state| state.dirty_bytes == 0 && state.cached_bytes < run.count_bytes())
    }
}

/// Detects sequential reads through one handle. The window grows with the length of the sequence.
#[derive(Default)]
struct ReadAhead {
    max_window_bytes: u64,
    sequence_start: AtomicU64,
    sequence_end: AtomicU64,
    prefetched_end: AtomicU64,
}

impl ReadAhead {
    fn new(max_window_bytes: u64) -> Self {
        Self {
            max_window_bytes,
            ..Self::default()
        }
    }

    /// Records a read, and returns the offset and length to prefetch.
    #[inline]
    fn advance(&self, offset: u64, length: u64) -> Option<(u64, u64)> {
        let end = offset + length;
        // A short gap is a page that the host had in a buffer, or that another worker reads.
        if offset.wrapping_sub(self.sequence_end.load(Relaxed)) >= MIN_SEQUENTIAL_BYTES {
            self.sequence_start.store(offset, Relaxed);
            self.prefetched_end.store(end, Relaxed);
        }
        self.sequence_end.store(end, Relaxed);
        let sequence_bytes = offset.saturating_sub(self.sequence_start.load(Relaxed));
        let window_bytes = self.max_window_bytes.min(2 * sequence_bytes);
        let start = self.prefetched_end.load(Relaxed).max(end);
        if sequence_bytes < MIN_SEQUENTIAL_BYTES || start - end >= window_bytes / 2 {
            return None;
        }
        self.prefetched_end.store(end + window_bytes, Relaxed);
        Some((start, end + window_bytes - start))
    }
}

pub(crate) fn write_vectored_at(file: &File, pages: &[&Page], mut offset: u64) -> io::Result<()> {
    let mut slices: ArrayVec<_, MAX_RUN_BLOCKS> =
        pages.iter().map(|page| IoSlice::new(*page)).collect();
    let mut remaining = slices.as_mut_slice();
    while !remaining.is_empty() {
        let byte_count = retry_on_intr(|| rustix::io::pwritev(file, remaining, offset))?;
        if byte_count == 0 {
            return Err(io::ErrorKind::WriteZero.into());
        }
        offset += byte_count as u64;
        IoSlice::advance_slices(&mut remaining, byte_count);
    }
    Ok(())
}

pub(crate) fn read_vectored_at(
    file: &File,
    pages: &mut [&mut Page],
    mut offset: u64,
) -> io::Result<()> {
    let mut slices: ArrayVec<_, MAX_RUN_BLOCKS> = pages
        .iter_mut()
        .map(|page| IoSliceMut::new(*page))
        .collect();
    let mut remaining = slices.as_mut_slice();
    while !remaining.is_empty() {
        let byte_count = retry_on_intr(|| rustix::io::preadv(file, remaining, offset))?;
        if byte_count == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        offset += byte_count as u64;
        IoSliceMut::advance_slices(&mut remaining, byte_count);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAGE_BYTES: u64 = PAGE_SIZE as u64;

    /// Returns the block ranges that one-page reads of `blocks` prefetch, with a 32-page window.
    fn list_prefetches(blocks: impl Iterator<Item = u64>) -> Vec<std::ops::Range<u64>> {
        let read_ahead = ReadAhead::new(32 * PAGE_BYTES);
        blocks
            .filter_map(|block| read_ahead.advance(block * PAGE_BYTES, PAGE_BYTES))
            .map(|(offset, length)| offset / PAGE_BYTES..(offset + length) / PAGE_BYTES)
            .collect()
    }

    #[test]
    fn sequential_reads_prefetch_each_block_once_within_the_window() {
        for stride in [1, 3] {
            let ranges = list_prefetches((1000..2000).step_by(stride));
            assert!((1008..1012).contains(&ranges[0].start), "{ranges:?}");
            assert!(ranges.windows(2).all(|pair| pair[0].end == pair[1].start));
            assert!((2010..=2032).contains(&ranges.last().unwrap().end));
        }
    }

    #[test]
    fn random_and_backward_reads_prefetch_nothing() {
        assert_eq!(
            list_prefetches((0..1000).map(|index| index * 397 % 1000)),
            []
        );
        assert_eq!(list_prefetches((0..1000).rev()), []);
    }
}
