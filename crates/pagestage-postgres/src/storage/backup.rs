//! Base backups for a server without the extension.
//!
//! The server archives the relations in the store as ordinary files. While a backup runs, the WAL
//! has full-page images and the pages of each published build (W6).
//!
//! A backup runs until its process exits, because `pg_basebackup` can receive WAL from beyond the
//! backup's end until it disconnects.

use std::ffi::{CStr, OsStr, c_char};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use pagestage::{Persistence, StorageManager};
use pagestage_pgdata::state_file;
use pagestage_proto::{Fork, PAGE_SIZE, Page, RelationNumber, StoreError};
use pgrx::pg_sys::ForkNumber::{MAIN_FORKNUM, Type as ForkNumber};
use pgrx::pg_sys::{Oid, RelFileLocator, SMgrBackupFork, WaitEventIO};
use pgrx::prelude::*;

use crate::error::OrRaise;
use crate::shared::interrupt::{self, WaitEvent};
use crate::shared::{node, relation};
use crate::storage::{readahead, recovery_guard, tablespace};
use crate::wal::consumers::register_backup;

/// Precedes the backup's checkpoint.
#[pg_guard]
pub unsafe extern "C-unwind" fn begin_backup() {
    if !tablespace::list_relations(Oid::INVALID)
        .or_raise()
        .is_empty()
    {
        tablespace::check_link(node::get_node().get_tablespace()).or_raise();
    }
    register_backup();
}

#[pg_guard]
pub unsafe extern "C-unwind" fn is_private_path(path: *const c_char) -> bool {
    // SAFETY: the server passes a C string.
    let path = Path::new(OsStr::from_bytes(
        unsafe { CStr::from_ptr(path) }.to_bytes(),
    ));
    let config = node::get_node().config;
    let is_same_directory = |directory: &Path| {
        directory.file_name() == path.file_name()
            && matches!(
                (directory.canonicalize(), path.canonicalize()),
                (Ok(left), Ok(right)) if left == right
            )
    };
    path == Path::new(recovery_guard::RECOVERY_GUARD_PATH)
        || path
            .file_name()
            .is_some_and(pagestage_pgdata::stamps::is_stamp_name)
        || is_same_directory(&config.data_directory)
        || (config.staging.directories.iter()).any(|directory| is_same_directory(directory))
}

/// Returns `postgresql.auto.conf`, with a last line that keeps the extension from being loaded.
#[pg_guard]
pub unsafe extern "C-unwind" fn read_settings() -> *mut c_char {
    let mut contents = state_file::read_file(Path::new("postgresql.auto.conf"))
        .or_raise()
        .unwrap_or_default();
    // SAFETY: the setting is a C string that is fixed at server start.
    let libraries = unsafe { CStr::from_ptr(pg_sys::shared_preload_libraries_string) };
    let libraries = libraries.to_string_lossy();
    let is_other_library = |name: &&str| {
        Path::new(name.trim().trim_matches('"')).file_stem() != Some(OsStr::new("pagestage"))
    };
    let others: Vec<_> = libraries.split(',').filter(is_other_library).collect();
    let setting = pagestage_pgdata::format_setting("shared_preload_libraries", &others.join(","));
    contents.extend(format!("\n{setting}").bytes());
    // SAFETY: copies that many bytes.
    unsafe { pg_sys::pnstrdup(contents.as_ptr().cast(), contents.len()) }
}

/// Omits running builds. Those that are published in time are in the WAL.
#[pg_guard]
pub unsafe extern "C-unwind" fn list_forks(fork_count: *mut i32) -> *mut SMgrBackupFork {
    let mut descriptors = tablespace::list_relations(Oid::INVALID).or_raise();
    descriptors.retain(|descriptor| descriptor.persistence == Persistence::Permanent);
    // The list can have both generations of a relation whose build has just been published.
    descriptors.dedup_by_key(|descriptor| descriptor.relation.number);
    let mut forks = Vec::new();
    for descriptor in descriptors {
        for (fork, block_count) in (MAIN_FORKNUM..).zip(descriptor.fork_sizes) {
            if block_count.is_some() || fork == MAIN_FORKNUM {
                forks.push(SMgrBackupFork {
                    rlocator: relation::get_locator(descriptor.relation.number),
                    forknum: fork,
                    nblocks: block_count.unwrap_or(0),
                });
            }
        }
    }
    // SAFETY: the server passes a valid pointer, and the allocation has the size of the elements.
    unsafe {
        *fork_count = forks.len() as i32;
        let array = pg_sys::palloc(size_of_val(forks.as_slice())).cast::<SMgrBackupFork>();
        array.copy_from_nonoverlapping(forks.as_ptr(), forks.len());
        array
    }
}

#[pg_guard]
pub unsafe extern "C-unwind" fn read_blocks(
    locator: RelFileLocator,
    fork: ForkNumber,
    first_block: u32,
    buffer: *mut c_char,
    block_count: u32,
) {
    pagestage_fault::hit("postgres.backup.read_started");
    let manager = node::get_manager().or_raise();
    // SAFETY: the buffer is private to this process, and has room for `block_count` pages.
    let pages = unsafe {
        buffer.write_bytes(0, block_count as usize * PAGE_SIZE);
        std::slice::from_raw_parts_mut(buffer.cast::<Page>(), block_count as usize)
    };
    let number = relation::get_number(locator);
    read_existing_pages(&manager, number, Fork(fork as u8), first_block, pages).or_raise();
}

/// Zeroes the pages that a concurrent drop or truncation has removed. Redo repeats that removal.
pub fn read_existing_pages(
    manager: &StorageManager,
    number: RelationNumber,
    fork: Fork,
    first_block: u32,
    pages: &mut [Page],
) -> pagestage::Result<()> {
    let _event = WaitEvent::report(WaitEventIO::WAIT_EVENT_DATA_FILE_READ);
    while let Some(descriptor) = manager.lookup_relation(number)? {
        if interrupt::is_interrupted() {
            return Err(pagestage::Error::Interrupted);
        }
        let fork_size = descriptor.fork_sizes[usize::from(fork.0)].unwrap_or(0);
        let block_count = (pages.len() as u32).min(fork_size.saturating_sub(first_block));
        if block_count == 0 || descriptor.persistence != Persistence::Permanent {
            break;
        }
        let mut existing = Vec::from_iter(&mut pages[..block_count as usize]);
        match readahead::read_blocks(manager, &descriptor, fork, first_block, &mut existing) {
            Err(
                pagestage::Error::RelationNotFound(_)
                | pagestage::Error::BlockOutOfRange { .. }
                | pagestage::Error::Store(
                    StoreError::RelationNotFound { .. } | StoreError::BlockOutOfRange { .. },
                ),
            ) => pages.fill([0; PAGE_SIZE]),
            result => return result,
        }
    }
    Ok(())
}
