//! Keeps unlogged relations across a clean restart.
//!
//! They are local-only, so the storage manager discards them at every start (C6), whereas
//! PostgreSQL empties them only after a crash. The shutdown checkpoint therefore copies them to
//! ordinary relation files, and startup copies those back. After a crash, the server itself has
//! replaced the files with copies of the init forks.

use pagestage::{Persistence, RelationKind};
use pagestage_pgdata::state_file;
use pagestage_proto::{BlockNumber, Fork, PAGE_SIZE, Page, RelationId, RelationNumber};
use pgrx::pg_sys::ForkNumber::{INIT_FORKNUM, MAIN_FORKNUM};
use pgrx::pg_sys::{Oid, RelFileLocator, SMgrRelation};

use crate::error::Result;
use crate::{ffi, node, relation, tablespace};

/// `md` requires this alignment for direct I/O.
#[repr(align(4096))]
struct AlignedPage(Page);

pub fn save_relations() -> Result<()> {
    for descriptor in tablespace::list_relations(Oid::INVALID)? {
        if descriptor.persistence != Persistence::LocalOnly {
            continue;
        }
        let handle = relation::open_handle(descriptor.relation.number);
        // SAFETY: the handle is valid. A leftover temporary relation has no init fork.
        if !unsafe { ffi::mdexists(handle, INIT_FORKNUM) } {
            continue;
        }
        for (fork, block_count) in (MAIN_FORKNUM..).zip(descriptor.fork_sizes) {
            if let Some(block_count) = block_count {
                save_fork(handle, descriptor.relation, fork, block_count)?;
            }
        }
    }
    Ok(())
}

fn save_fork(
    handle: SMgrRelation,
    relation: RelationId,
    fork: i32,
    block_count: u32,
) -> Result<()> {
    let manager = node::get_manager()?;
    let mut page = AlignedPage([0; PAGE_SIZE]);
    // SAFETY: the handle is valid, and the buffer is a whole page.
    unsafe {
        ffi::mdcreate(handle, fork, false);
        for block in 0..block_count {
            manager.read(
                relation,
                Fork(fork as u8),
                BlockNumber(block),
                &mut [&mut page.0],
            )?;
            ffi::mdextend(handle, fork, block, page.0.as_ptr().cast(), true);
        }
        // Power loss after the shutdown must not leave a partial file that startup would trust.
        ffi::mdimmedsync(handle, fork);
    }
    Ok(())
}

pub fn restore_relations() -> Result<()> {
    let tablespace = node::get_node().get_tablespace();
    if tablespace == Oid::INVALID {
        return Ok(());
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
                restore_relation(relation::get_number(RelFileLocator {
                    spcOid: tablespace,
                    dbOid: database,
                    relNumber: file_number,
                }))?;
            }
        }
    }
    Ok(())
}

fn restore_relation(number: RelationNumber) -> Result<()> {
    let manager = node::get_manager()?;
    let relation = manager.create(number, RelationKind::LocalOnly)?;
    let handle = relation::open_handle(number);
    let mut page = AlignedPage([0; PAGE_SIZE]);
    // SAFETY: the handle is valid, and the buffer is a whole page.
    unsafe {
        for fork in (MAIN_FORKNUM..INIT_FORKNUM).filter(|&fork| ffi::mdexists(handle, fork)) {
            for block in 0..ffi::mdnblocks(handle, fork) {
                ffi::mdreadv(handle, fork, block, &mut page.0.as_mut_ptr().cast(), 1);
                manager.extend(relation, Fork(fork as u8), BlockNumber(block), &[&page.0])?;
            }
            // The control file already says "in production", so a crash from here on leads to
            // recovery, which does not expect this file.
            ffi::mdclose(handle, fork);
            ffi::mdunlink((*handle).smgr_rlocator, fork, true);
        }
    }
    Ok(())
}
