//! The publisher's reads of pages that have left the page cache. See `journal/staging-io.md`.
//!
//! A buffered read would evict the cached end of the relation before it is published. Direct reads
//! are synchronous, so each covers a window that serves the thread's next runs too. A window may
//! become stale, which is harmless: a page that fails its hash check is read again (S5).

use std::cell::RefCell;
use std::fs::OpenOptions;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};

use pagestage_proto::{PAGE_SIZE, Page, RelationId};
use rustix::fs::OFlags;

use super::file::SegmentFile;
use super::segment::Run;
use crate::fence::SegmentAccess;
use crate::statistics::Statistic;

/// A shorter run is a late write, and not part of a scan.
const MIN_SCAN_BLOCKS: usize = 8;

thread_local! {
    /// Freed with its thread, at the end of the publish.
    static WINDOW: RefCell<Window> = RefCell::default();
}

#[derive(Default)]
struct Window {
    contents: Option<(RelationId, Run)>,
    allocation: Vec<u8>,
}

/// Reads `run` unless it is in the page cache. After `false` the caller does a buffered read, which
/// reports any error that is not specific to direct I/O.
pub(crate) fn try_read_evicted(
    access: &SegmentAccess<'_>,
    file: &SegmentFile,
    run: &Run,
    pages: &mut [&mut Page],
) -> bool {
    file.is_evicted(run)
        && WINDOW.with_borrow_mut(|window| {
            window.try_copy_run(access.relation, run, pages)
                || window
                    .load_run(access, choose_window(access, file, run))
                    .is_ok()
                    && window.try_copy_run(access.relation, run, pages)
        })
}

/// Extends `run` to the end of its extent, which the same thread uploads.
fn choose_window(access: &SegmentAccess<'_>, file: &SegmentFile, run: &Run) -> Run {
    let node = access.node;
    let fork_size = node.catalog.get_entry(access.index).get_size(run.fork);
    let extent_end =
        (run.blocks.end).checked_next_multiple_of(node.config.upload.extent_page_count);
    let blocks = run.blocks.start..extent_end.min(fork_size).unwrap_or(0);
    let window = node
        .segments
        .split_blocks(run.fork, blocks, usize::MAX)
        .next();
    window
        .filter(|window| run.blocks.len() >= MIN_SCAN_BLOCKS && file.is_evicted(window))
        .unwrap_or_else(|| run.clone())
}

impl Window {
    fn load_run(&mut self, access: &SegmentAccess<'_>, run: Run) -> io::Result<()> {
        self.contents = None;
        let (node, length) = (access.node, run.count_bytes() as usize);
        if self.allocation.len() < length + PAGE_SIZE {
            self.allocation = vec![0; length + PAGE_SIZE];
        }
        let file = OpenOptions::new()
            .custom_flags((OFlags::DIRECT | OFlags::NOATIME).bits() as i32)
            .read(true)
            .open(node.segments.get_path(access.relation, &run))?;
        file.read_exact_at(&mut self.get_aligned_buffer()[..length], run.file_offset)?;
        node.statistics
            .add_for_service(Statistic::DirectReadBytes, run.count_bytes());
        self.contents = Some((access.relation, run));
        Ok(())
    }

    fn try_copy_run(&mut self, relation: RelationId, run: &Run, pages: &mut [&mut Page]) -> bool {
        let Some((loaded_relation, loaded)) = &self.contents else {
            return false;
        };
        let is_covered = (*loaded_relation, loaded.fork) == (relation, run.fork)
            && loaded.blocks.start <= run.blocks.start
            && run.blocks.end <= loaded.blocks.end;
        if is_covered {
            let indexes = run.get_indexes(loaded.blocks.start);
            let images = &self.get_aligned_buffer().as_chunks().0[indexes];
            for (page, image) in pages.iter_mut().zip(images) {
                **page = *image;
            }
        }
        is_covered
    }

    fn get_aligned_buffer(&mut self) -> &mut [u8] {
        let padding = self.allocation.as_ptr().addr().wrapping_neg() % PAGE_SIZE;
        &mut self.allocation[padding..]
    }
}
