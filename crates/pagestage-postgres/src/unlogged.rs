//! Keeps unlogged relations across a clean restart.
//!
//! They are local-only, so the storage manager discards them at every start (C6), whereas
//! PostgreSQL empties them only after a crash. The shutdown checkpoint therefore copies them to
//! ordinary relation files, and startup copies those back. After a crash, the server itself has
//! replaced the files with copies of the init forks.
//!
//! A failed shutdown counts as a crash, and so does a start that fails after it has changed the
//! control file. Either would empty the unlogged relations of all tablespaces.

use pagestage::{Persistence, RelationDescriptor, RelationKind, StorageManager};
use pagestage_pgdata::state_file;
use pagestage_proto::{BlockNumber, Fork, PAGE_SIZE, Page, RelationNumber};
use pgrx::pg_sys::ForkNumber::{INIT_FORKNUM, MAIN_FORKNUM};
use pgrx::pg_sys::{Oid, RelFileLocator, SMgrRelation};

use crate::error::{OrRaise, Result};
use crate::{ffi, node, relation, tablespace};

/// `md` requires this alignment for direct I/O.
#[repr(align(4096))]
struct AlignedPage(Page);

pub fn save_relations() -> Result<()> {
    let manager = node::get_manager()?;
    for descriptor in tablespace::list_relations(Oid::INVALID)? {
        if descriptor.persistence != Persistence::LocalOnly {
            continue;
        }
        let handle = relation::open_handle(descriptor.relation.number);
        // SAFETY: the handle is valid. A leftover temporary relation has no init fork.
        if !unsafe { ffi::mdexists(handle, INIT_FORKNUM) } {
            continue;
        }
        let result = save_relation(&manager, handle, &descriptor);
        if result.is_err() {
            // A stopped node has lost no page, so the shutdown must fail.
            manager.check_health()?;
            // The relation will have no storage. An empty one would contradict its indexes.
            remove_files(handle);
            // Power loss must not bring back a partial file that startup would trust.
            let database = relation::get_locator(descriptor.relation.number).dbOid;
            state_file::sync_directory(relation::get_database_directory(database))?;
        }
        result.or_warn("The unlogged relation stays unreadable until TRUNCATE or REINDEX.");
    }
    Ok(())
}

fn save_relation(
    manager: &StorageManager,
    handle: SMgrRelation,
    descriptor: &RelationDescriptor,
) -> pagestage::Result<()> {
    let mut page = AlignedPage([0; PAGE_SIZE]);
    for (fork, block_count) in (MAIN_FORKNUM..).zip(descriptor.fork_sizes) {
        let Some(block_count) = block_count else {
            continue;
        };
        // SAFETY: the handle is valid, and the buffer is a whole page.
        unsafe {
            ffi::mdcreate(handle, fork, false);
            for block in 0..block_count {
                manager.read(
                    descriptor.relation,
                    Fork(fork as u8),
                    BlockNumber(block),
                    &mut [&mut page.0],
                )?;
                ffi::mdextend(handle, fork, block, page.0.as_ptr().cast(), true);
            }
            // Power loss after the shutdown must not leave a partial file that startup would trust.
            ffi::mdimmedsync(handle, fork);
        }
    }
    Ok(())
}

/// Copies to staging the relations that are not yet there, and changes no file of the server.
///
/// After a clean shutdown, this runs before the control file changes, so that it may fail.
pub fn load_relations() -> Result<()> {
    let manager = node::get_manager()?;
    for number in list_relations()? {
        let handle = relation::open_handle(number);
        // SAFETY: the handle is valid.
        if unsafe { ffi::mdexists(handle, MAIN_FORKNUM) }
            && manager.lookup_relation(number)?.is_none()
        {
            load_relation(&manager, handle, number)?;
        }
    }
    Ok(())
}

/// Loads the relations and removes their files. The control file must say "in production", so that
/// a crash leads to recovery, which does not expect the files.
pub fn restore_relations() -> Result<()> {
    load_relations()?;
    for number in list_relations()? {
        remove_files(relation::open_handle(number));
    }
    Ok(())
}

/// Returns the relations that have an init fork.
fn list_relations() -> Result<Vec<RelationNumber>> {
    let tablespace = node::get_node().get_tablespace();
    let mut numbers = Vec::new();
    if tablespace == Oid::INVALID {
        return Ok(numbers);
    }
    let parse_oid = |text: &str| text.parse::<u32>().ok().map(Oid::from);
    let mut tablespace_directory = relation::get_database_directory(Oid::INVALID);
    tablespace_directory.pop();
    for database in state_file::list_directory(tablespace_directory)?
        .iter()
        .filter_map(|name| parse_oid(name))
    {
        for name in state_file::list_directory(relation::get_database_directory(database))? {
            if let Some(file_number) = name.strip_suffix("_init").and_then(parse_oid) {
                numbers.push(relation::get_number(RelFileLocator {
                    spcOid: tablespace,
                    dbOid: database,
                    relNumber: file_number,
                }));
            }
        }
    }
    Ok(numbers)
}

fn load_relation(
    manager: &StorageManager,
    handle: SMgrRelation,
    number: RelationNumber,
) -> pagestage::Result<()> {
    let relation = manager.create(number, RelationKind::LocalOnly)?;
    let mut page = AlignedPage([0; PAGE_SIZE]);
    // SAFETY: the handle is valid, and the buffer is a whole page.
    unsafe {
        for fork in (MAIN_FORKNUM..INIT_FORKNUM).filter(|&fork| ffi::mdexists(handle, fork)) {
            let block_count = ffi::mdnblocks(handle, fork);
            // A single extension takes no more of the quota than the fork's size.
            manager.zero_extend(relation, Fork(fork as u8), block_count)?;
            for block in 0..block_count {
                ffi::mdreadv(handle, fork, block, &mut page.0.as_mut_ptr().cast(), 1);
                manager.write(relation, Fork(fork as u8), BlockNumber(block), &[&page.0])?;
            }
        }
    }
    // A write does not report its failure (P3).
    manager.check_readable(relation)
}

/// Removes the files of all forks except the init fork.
fn remove_files(handle: SMgrRelation) {
    for fork in MAIN_FORKNUM..INIT_FORKNUM {
        // SAFETY: the handle is valid. As in redo, `mdunlink` tolerates a missing file, and leaves
        // no empty one.
        unsafe {
            ffi::mdclose(handle, fork);
            ffi::mdunlink((*handle).smgr_rlocator, fork, true);
        }
    }
}
