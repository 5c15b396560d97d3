//! Hashed writes and verified reads of staged pages (S5, S6).
//!
//! The page lock is a sequence lock. A writer holds it across its write, dirty mark and hash. A
//! reader holds nothing: an image that matches the hash is a complete write, and any other image
//! is corrupt unless a write overlapped the read.

use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Release, SeqCst};

use arrayvec::ArrayVec;
use pagestage_fault::hit;
use pagestage_proto::{Page, PageHash, hash_page};
use pagestage_shmem::{ProcessHandle, ProcessId};

use super::file::SegmentFile;
use super::page_table::{PageTable, PageWord};
use super::segment::{MAX_RUN_BLOCKS, Run, convert_to_bytes};
use crate::backoff::Backoff;

/// The result of reading one page.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum PageStatus {
    Verified(PageHash),
    /// A write overlapped the read. `owner`, who may be dead, still holds the page lock.
    Contended {
        owner: Option<ProcessId>,
    },
    Corrupt,
}

/// Writes `pages` to the blocks of `run`.
///
/// The new hashes are stored even if the write fails, so that no reader accepts the old images.
pub(crate) fn write_run(
    table: PageTable<'_>,
    file: &SegmentFile,
    run: &Run,
    pages: &[&Page],
    process: &ProcessHandle,
) -> io::Result<()> {
    let words: ArrayVec<PageWord, MAX_RUN_BLOCKS> = pages
        .iter()
        .map(|page| PageWord::from_hash(hash_page(*page)))
        .collect();
    // Ascending order prevents a deadlock between overlapping runs.
    for block in run.blocks.clone() {
        lock_page(table.get_word(block), process);
        table.get_write_count(block).fetch_add(1, SeqCst);
    }
    hit("manager.write.page_locked");
    let is_all_zeros = words.iter().all(|word| *word == PageWord::ZERO_PAGE);
    let result = if is_all_zeros {
        Ok(())
    } else {
        file.write_pages(pages, run.file_offset)
    };
    hit("manager.write.file_written");
    for (block, word) in run.blocks.clone().zip(&words) {
        // Marked after the write: a publisher that cleared an earlier mark may have the old image.
        table.mark_dirty(block);
        table.get_word(block).store(word.0, Release);
    }
    hit("manager.write.page_unlocked");
    result
}

/// Contention is rare, because a host writes a page under its buffer lock.
///
/// F6: the lock of a dead owner is taken over, because this write replaces its unfinished one.
fn lock_page(word: &AtomicU64, process: &ProcessHandle) {
    let locked = PageWord::from_owner(process.id());
    let mut backoff = Backoff::default();
    loop {
        let current = PageWord(word.load(SeqCst));
        let is_available = current
            .get_owner()
            .is_none_or(|owner| backoff.is_long() && process.table().is_dead(owner));
        if is_available
            && word
                .compare_exchange(current.0, locked.0, SeqCst, SeqCst)
                .is_ok()
        {
            return;
        }
        backoff.wait();
    }
}

/// Reads the blocks of `run` into `pages`, and reports each index and status. It never waits.
///
/// `read_images` does the first read. A page that fails its check is read again from `file`.
pub(crate) fn read_run(
    table: PageTable<'_>,
    file: &SegmentFile,
    run: &Run,
    pages: &mut [&mut Page],
    read_images: impl FnOnce(&mut [&mut Page]) -> io::Result<()>,
    mut report_status: impl FnMut(usize, PageStatus),
) -> io::Result<()> {
    let words: ArrayVec<PageWord, MAX_RUN_BLOCKS> = run
        .blocks
        .clone()
        .map(|block| PageWord(table.get_word(block).load(SeqCst)))
        .collect();
    if words.iter().any(|word| *word != PageWord::ZERO_PAGE) {
        read_images(pages)?;
    }
    for (index, (page, word)) in pages.iter_mut().zip(&words).enumerate() {
        let status = match verify_page(page, *word) {
            PageStatus::Corrupt => {
                let file_offset = run.file_offset + convert_to_bytes(index as u32);
                reread_page(
                    table,
                    file,
                    run.blocks.start + index as u32,
                    file_offset,
                    page,
                )?
            }
            status => status,
        };
        report_status(index, status);
    }
    Ok(())
}

fn verify_page(page: &mut Page, word: PageWord) -> PageStatus {
    if word == PageWord::ZERO_PAGE {
        page.fill(0);
        return PageStatus::Verified(PageHash::ZERO_PAGE);
    }
    if let owner @ Some(_) = word.get_owner() {
        return PageStatus::Contended { owner };
    }
    let hash = hash_page(page);
    if PageWord::from_hash(hash) == word {
        PageStatus::Verified(hash)
    } else {
        PageStatus::Corrupt
    }
}

/// Tells corruption from an overlapping write. The word alone cannot: two writes may restore it.
#[cold]
fn reread_page(
    table: PageTable<'_>,
    file: &SegmentFile,
    block: u32,
    file_offset: u64,
    page: &mut Page,
) -> io::Result<PageStatus> {
    let write_count = table.get_write_count(block).load(SeqCst);
    let word = PageWord(table.get_word(block).load(SeqCst));
    file.read_pages(&mut [page], file_offset)?;
    std::sync::atomic::fence(SeqCst);
    let has_overlapped = table.get_write_count(block).load(SeqCst) != write_count;
    Ok(match verify_page(page, word) {
        PageStatus::Corrupt if has_overlapped => PageStatus::Contended { owner: None },
        status => status,
    })
}
