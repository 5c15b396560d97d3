//! Keeps the WAL archive free of gaps across restores and promotions (W7).
//!
//! The store lists the segments that the archive may lack, and keeps their WAL up to a limit. The archiver
//! fetches those that `pg_wal` lacks, oldest first, so a failover does not wait for them. The startup process
//! writes the list until the end of a start, and the archiver afterwards.

use std::cell::{Cell, RefCell};
use std::ffi::{CStr, CString, c_char};
use std::fs::{self, File};
use std::io::Write;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;

use pagestage::StorageManager;
use pagestage_pgdata::layout::{self, CONTROL_RELATION, UNARCHIVED_WAL_BLOCK};
use pagestage_pgdata::{UnarchivedWal, state_file};
use pagestage_proto::{BlockNumber, Fork, PAGE_SIZE, Page, RelationNumber};
use pgrx::pg_sys::{ArchiveMode, XLogPageHeaderData};
use pgrx::prelude::*;

use crate::error::{Error, OrRaise, PathContext, Result};
use crate::ffi;
use crate::shared::node::{self, Node};
use crate::shared::state::{Flag, Phase};
use crate::wal::files::WalFiles;
use crate::wal::{self, admission};

const STATUS_DIRECTORY: &str = "pg_wal/archive_status";

/// The start of a server removes the files with this prefix after a crash.
const TEMPORARY_PATH: &str = "pg_wal/xlogtemp.pagestage";

/// No segment is fetched while this many older ones wait in `pg_wal`.
const MAX_FETCHED_SEGMENT_COUNT: u64 = 16;

/// The size of the smallest segment.
const READ_PAGE_COUNT: usize = 128;

thread_local! {
    /// The archiver's copy of the list, once it has read it.
    static UNARCHIVED: RefCell<Option<UnarchivedWal>> = const { RefCell::new(None) };
    /// `pg_wal` has the listed segments before this position.
    static CHECKED_END: Cell<u64> = const { Cell::new(0) };
}

pub fn is_enabled() -> bool {
    // SAFETY: the setting is fixed at server start.
    unsafe { pg_sys::XLogArchiveMode != ArchiveMode::ARCHIVE_MODE_OFF as i32 }
}

/// Reads blocks of a hidden relation. Those that do not exist are zeros.
pub fn read_pages(
    manager: &StorageManager,
    number: RelationNumber,
    first_block: BlockNumber,
    pages: &mut [Page],
) -> Result<()> {
    pages.fill([0; PAGE_SIZE]);
    if let Some(descriptor) = manager.lookup_relation(number)? {
        let block_count = (descriptor.fork_sizes[0].unwrap_or(0)).saturating_sub(first_block.0);
        let mut existing = Vec::from_iter(pages.iter_mut().take(block_count as usize));
        if !existing.is_empty() {
            manager.read(descriptor.relation, Fork::MAIN, first_block, &mut existing)?;
        }
    }
    Ok(())
}

/// Writes a block of the control relation, other than the control page.
pub fn write_page(manager: &StorageManager, block: BlockNumber, page: &Page) -> Result<()> {
    let descriptor = (manager.lookup_relation(CONTROL_RELATION)?)
        .ok_or(Error::RelationNotFound(CONTROL_RELATION))?;
    admission::wait_for_headroom(manager)?;
    Ok(manager.extend(descriptor.relation, Fork::MAIN, block, &[page])?)
}

/// A drop that the result permits follows the list in the node's log. It does not call into the server.
pub fn read_unarchived_wal(manager: &StorageManager) -> Result<UnarchivedWal> {
    let mut pages = [[0; PAGE_SIZE]];
    read_pages(manager, CONTROL_RELATION, UNARCHIVED_WAL_BLOCK, &mut pages)?;
    Ok(UnarchivedWal::decode(&pages[0])?)
}

/// Returns whether the store keeps the WAL at `positions` for the archive. It does not call into the server.
pub fn is_kept(node: &Node, unarchived: &UnarchivedWal, positions: &Range<u64>) -> bool {
    // SAFETY: the segment size is fixed.
    let segment_bytes = unsafe { pg_sys::wal_segment_size } as u64;
    let files = WalFiles::new(unarchived.get_timeline(), segment_bytes);
    // No checkpoint removes a segment that has this status.
    let is_local = |position| {
        let name = files.format_name(position);
        (Path::new(STATUS_DIRECTORY).join(format!("{name}.ready"))).exists()
            && Path::new(wal::files::DIRECTORY).join(name).exists()
    };
    let max_bytes = node.header.max_unarchived_bytes.load(SeqCst);
    unarchived.is_kept(positions, segment_bytes, max_bytes, is_local)
}

/// Returns the size of the WAL that the archive lacks. It calls neither the server nor the store.
pub fn count_unarchived_bytes(node: &Node) -> u64 {
    match node.header.archived_position.load(SeqCst) {
        0 => 0,
        position => node.header.wal.get_written_end().saturating_sub(position),
    }
}

/// The list has all WAL after the current end, so its size grows with that end.
fn publish_size(unarchived: &UnarchivedWal) {
    let header = &node::get_node().header;
    let end = header.wal.get_written_end();
    let position = unarchived
        .find_next(end)
        .map_or(0, |end| end - unarchived.count_bytes(end));
    header.archived_position.store(position, SeqCst);
}

fn open_files() -> WalFiles {
    // SAFETY: recovery has ended, and the segment size is fixed.
    unsafe {
        WalFiles::new(
            pg_sys::GetWALInsertionTimeLine(),
            pg_sys::wal_segment_size as u64,
        )
    }
}

/// Continues, begins or ends the list. It precedes the first reclamation of WAL in this run.
pub fn begin_run() -> Result<()> {
    let (manager, files) = (node::get_manager()?, open_files());
    let previous = read_unarchived_wal(&manager)?;
    let ready_segments = Vec::from_iter(
        (state_file::list_directory(STATUS_DIRECTORY)?.iter())
            .filter_map(|name| files.parse_name(name.strip_suffix(".ready")?)),
    );
    let unarchived = if !is_enabled() {
        UnarchivedWal::default()
    } else if previous.get_timeline() == files.get_timeline() {
        (ready_segments.iter())
            .filter(|segment| !previous.overlaps(segment))
            .for_each(|segment| skip_inherited_segment(&files.format_name(segment.start)));
        previous.clone()
    } else {
        let current = files.get_segment(node::get_node().header.wal.get_written_end());
        let starts = ready_segments.iter().map(|segment| segment.start);
        UnarchivedWal::new(files.get_timeline(), starts.fold(current.start, u64::min))
    };
    if unarchived != previous {
        write_page(&manager, UNARCHIVED_WAL_BLOCK, &unarchived.encode())?;
    }
    publish_size(&unarchived);
    Ok(())
}

/// Marks a segment as archived if the previous server has written it.
fn skip_inherited_segment(name: &str) {
    let name = CString::new(name).expect("a segment's name has no NUL");
    // SAFETY: the argument is a C string. With `always`, each server has an archive of its own.
    unsafe {
        if pg_sys::XLogArchiveMode == ArchiveMode::ARCHIVE_MODE_ON as i32
            && ffi::XLogArchiveIsInherited(name.as_ptr())
        {
            ffi::XLogArchiveForceDone(name.as_ptr());
        }
    }
}

/// Lets the archiver of a primary change the list. After an error, the next call repeats the work.
fn update_list(update: impl FnOnce(&StorageManager, &mut UnarchivedWal) -> Result<()>) {
    let node = node::get_node();
    // The last segments before a shutdown stay listed, until the next start finds their status files.
    let has_stopped = || node.has_flag(Flag::ShutdownCheckpointComplete);
    let update_and_write = || {
        let manager = node::get_manager()?;
        let previous = (UNARCHIVED.take()).map_or_else(|| read_unarchived_wal(&manager), Ok)?;
        let mut unarchived = previous.clone();
        update(&manager, &mut unarchived)?;
        if unarchived != previous {
            write_page(&manager, UNARCHIVED_WAL_BLOCK, &unarchived.encode())?;
        }
        publish_size(&unarchived);
        UNARCHIVED.set(Some(unarchived));
        Result::<()>::Ok(())
    };
    if node.has_reached(Phase::StartupComplete)
        && !has_stopped()
        && let result @ Err(_) = update_and_write()
        && !has_stopped()
    {
        CHECKED_END.set(0);
        result.or_warn("The store keeps the unarchived WAL, and the archiver tries again.");
    }
}

#[pg_guard]
pub unsafe extern "C-unwind" fn record_archived_file(name: *const c_char) {
    // SAFETY: the server passes a C string.
    let name = unsafe { CStr::from_ptr(name) }.to_string_lossy();
    update_list(|_, unarchived| {
        if let Some(segment) = open_files().parse_name(&name) {
            unarchived.remove_range(&segment);
        }
        Ok(())
    });
}

/// Puts the oldest unarchived segments into `pg_wal`.
#[pg_guard]
pub unsafe extern "C-unwind" fn prepare_archiving() {
    update_list(|manager, unarchived| {
        let (files, written_end) = (open_files(), node::get_node().header.wal.get_written_end());
        while let Some(segment) = (unarchived.find_next(CHECKED_END.get()))
            .map(|position| files.get_segment(position))
            .filter(|segment| segment.end <= written_end)
        {
            let name = files.format_name(segment.start);
            let status_path = Path::new(STATUS_DIRECTORY).join(format!("{name}.done"));
            let waiting_count =
                unarchived.count_bytes(segment.start) / (segment.end - segment.start);
            let mut checked_end = segment.end;
            if status_path.exists() {
                unarchived.remove_range(&segment);
            } else if !Path::new(wal::files::DIRECTORY).join(&name).exists() {
                if waiting_count >= MAX_FETCHED_SEGMENT_COUNT {
                    break;
                }
                if !fetch_segment(manager, &name, &segment)? {
                    warning!(
                        "pagestage: neither pg_wal nor the store has the unarchived segment {name}; \
                         take a new base backup"
                    );
                    checked_end = find_stored_position(manager, segment.end)?.min(written_end);
                    checked_end = files.get_segment(checked_end).start;
                    unarchived.remove_range(&(segment.start..checked_end));
                }
            }
            CHECKED_END.set(checked_end);
        }
        Ok(())
    });
}

/// Returns the lowest position from `position` on that has a relation. `pg_resetwal` can skip any amount.
fn find_stored_position(manager: &StorageManager, position: u64) -> Result<u64> {
    let ranges = (manager.list_relations()?.into_iter())
        .filter_map(|descriptor| layout::get_wal_range(descriptor.relation.number));
    let later_ranges = ranges.filter(|range| range.end > position);
    Ok((later_ranges.map(|range| range.start.max(position)).min()).unwrap_or(position))
}

/// Copies `segment` from the store to `pg_wal`, and marks it as ready. Returns false if the store
/// lacks it.
fn fetch_segment(manager: &StorageManager, name: &str, segment: &Range<u64>) -> Result<bool> {
    let mut file = File::create(TEMPORARY_PATH).with_path("create", TEMPORARY_PATH)?;
    let mut pages = vec![[0; PAGE_SIZE]; READ_PAGE_COUNT];
    for position in segment.clone().step_by(READ_PAGE_COUNT * PAGE_SIZE) {
        let (number, block) = layout::locate_wal(position);
        // The store may lack the padding after a segment switch, which is zeros.
        read_pages(manager, number, block, &mut pages)?;
        // SAFETY: the header fits into the page, and consists of integers.
        let header = unsafe { pages.as_ptr().cast::<XLogPageHeaderData>().read_unaligned() };
        if position == segment.start && header.xlp_pageaddr != position {
            state_file::remove_file(Path::new(TEMPORARY_PATH))?;
            return Ok(false);
        }
        (file.write_all(pages.as_flattened())).with_path("write", TEMPORARY_PATH)?;
    }
    // Without this sync, power loss could leave an incomplete segment for the archiver.
    file.sync_all().with_path("fsync", TEMPORARY_PATH)?;
    let path = Path::new(wal::files::DIRECTORY).join(name);
    fs::rename(TEMPORARY_PATH, &path).with_path("create", &path)?;
    let name = CString::new(name).expect("a segment's name has no NUL");
    // SAFETY: the argument is a C string. The first call creates the status file.
    unsafe {
        ffi::XLogArchiveCheckDone(name.as_ptr());
        pg_sys::PgArchForceDirScan();
    }
    Ok(true)
}
