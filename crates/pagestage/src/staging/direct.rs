//! The publisher's reads of pages that have left the page cache. See `journal/staging-io.md`.
//!
//! A buffered read would evict the cached end of the relation before it is published.

use std::fs::OpenOptions;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};

use pagestage_proto::{PAGE_SIZE, Page};
use rustix::fs::OFlags;

use super::file::SegmentFile;
use super::segment::Run;
use crate::fence::SegmentAccess;
use crate::statistics::Statistic;

/// Reads `run` unless it is in the page cache. After `false` the caller does a buffered read, which
/// reports any error that is not specific to direct I/O.
pub(crate) fn try_read_evicted(
    access: &SegmentAccess<'_>,
    file: &SegmentFile,
    run: &Run,
    pages: &mut [&mut Page],
) -> bool {
    file.is_evicted(run) && read_direct(access, run, pages).is_ok()
}

fn read_direct(access: &SegmentAccess<'_>, run: &Run, pages: &mut [&mut Page]) -> io::Result<()> {
    let (node, length) = (access.node, pages.len() * PAGE_SIZE);
    let file = OpenOptions::new()
        .custom_flags((OFlags::DIRECT | OFlags::NOATIME).bits() as i32)
        .read(true)
        .open(node.segments.get_path(access.relation, run))?;
    let mut allocation = vec![0; length + PAGE_SIZE];
    let padding = allocation.as_ptr().addr().wrapping_neg() % PAGE_SIZE;
    let aligned_buffer = &mut allocation[padding..][..length];
    file.read_exact_at(aligned_buffer, run.file_offset)?;
    for (page, image) in pages.iter_mut().zip(aligned_buffer.as_chunks().0) {
        **page = *image;
    }
    node.statistics
        .add_for_service(Statistic::DirectReadBytes, run.count_bytes());
    Ok(())
}
