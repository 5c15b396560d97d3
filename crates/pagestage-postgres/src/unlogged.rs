//! Keeps unlogged relations across a clean restart.
//!
//! They are local-only, so the storage manager discards them at every start (C6), whereas
//! PostgreSQL empties them only after a crash. The shutdown checkpoint therefore copies them to
//! ordinary relation files, and startup copies those back. After a crash, the server itself has
//! replaced the files with copies of the init forks.
//!
//! A failed shutdown counts as a crash, and so does a start that fails after it has changed the
//! control file. Either would empty the unlogged relations of all tablespaces. While the server runs,
//! the files therefore exist with length 0, and have the disk space of the copy allocated.

use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use pagestage::{Persistence, RelationDescriptor, RelationKind, StorageManager};
use pagestage_pgdata::state_file;
use pagestage_proto::{BlockNumber, Fork, PAGE_SIZE, Page, RelationNumber};
use pgrx::pg_sys::ForkNumber::{INIT_FORKNUM, MAIN_FORKNUM};
use pgrx::pg_sys::{self, Oid, RelFileLocator, SMgrRelation};

use crate::error::{Error, OrRaise, PathContext, Result};
use crate::{ffi, local_file, node, relation, tablespace};

const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// A reservation doubles up to this size, and then grows by it. It divides a segment's size.
const RESERVATION_STEP_BLOCKS: u32 = 128;

/// `md` requires this alignment for direct I/O.
#[repr(align(4096))]
struct AlignedPage(Page);

/// Returns the files that hold `blocks` of a fork, each with its own range of those blocks. An empty
/// range selects one file.
fn list_files(
    number: RelationNumber,
    fork: Fork,
    blocks: Range<u32>,
) -> impl Iterator<Item = (PathBuf, Range<u32>)> {
    const SEGMENT_BLOCKS: u32 = pg_sys::RELSEG_SIZE;
    let locator = relation::get_locator(number);
    let directory = relation::get_database_directory(locator.dbOid);
    let suffix = ["", "_fsm", "_vm"][usize::from(fork.0)];
    let name = format!("{}{suffix}", locator.relNumber.to_u32());
    let segments = blocks.start / SEGMENT_BLOCKS..blocks.end.div_ceil(SEGMENT_BLOCKS).max(1);
    segments.map(move |segment| {
        let path = match segment {
            0 => directory.join(&name),
            _ => directory.join(format!("{name}.{segment}")),
        };
        let start = segment * SEGMENT_BLOCKS;
        let end = blocks.end.min(start.saturating_add(SEGMENT_BLOCKS));
        (path, blocks.start.max(start)..end)
    })
}

fn count_reserved_blocks(block_count: u32) -> u32 {
    match block_count {
        0 => 0,
        1..RESERVATION_STEP_BLOCKS => block_count.next_power_of_two(),
        _ => (block_count.checked_next_multiple_of(RESERVATION_STEP_BLOCKS)).unwrap_or(u32::MAX),
    }
}

/// Allocates the space that a shutdown needs for a fork that grows from `old_block_count`, or that
/// is new, to `block_count`. A full file system thus fails the statement, as for a local relation.
pub fn reserve_space(
    number: RelationNumber,
    fork: Fork,
    old_block_count: Option<u32>,
    block_count: u32,
) -> Result<()> {
    let (start, end) = (
        old_block_count.map(count_reserved_blocks),
        count_reserved_blocks(block_count),
    );
    if start.is_some_and(|start| start >= end) {
        return Ok(());
    }
    for (path, blocks) in list_files(number, fork, start.unwrap_or(0)..end) {
        local_file::open_file(&path, libc::O_WRONLY | libc::O_CREAT)
            .and_then(|file| allocate_blocks(&file, blocks))
            .with_path("reserve space in", &path)?;
    }
    Ok(())
}

/// Keeps the file's length, which the server's size functions would add to that of the relation.
fn allocate_blocks(file: &File, blocks: Range<u32>) -> io::Result<()> {
    let offset = i64::from(blocks.start % pg_sys::RELSEG_SIZE) * PAGE_SIZE as i64;
    let length = (blocks.len() * PAGE_SIZE) as i64;
    // SAFETY: the descriptor is open.
    let allocate =
        || unsafe { libc::fallocate(file.as_raw_fd(), libc::FALLOC_FL_KEEP_SIZE, offset, length) };
    while length > 0 && allocate() < 0 {
        let error = io::Error::last_os_error();
        match error.raw_os_error() {
            Some(libc::EINTR) => {}
            Some(libc::EOPNOTSUPP) => break,
            _ => return Err(error),
        }
    }
    Ok(())
}

fn list_forks(descriptor: &RelationDescriptor) -> impl Iterator<Item = (Fork, u32)> {
    (Fork::ALL.into_iter().zip(descriptor.fork_sizes))
        .filter_map(|(fork, block_count)| Some((fork, block_count?)))
}

/// Waits for as long as a relation's files cannot be written, as on a full file system that has
/// not honored the reservation.
pub fn save_relations() -> Result<()> {
    let manager = node::get_manager()?;
    let mut descriptors = tablespace::list_relations(Oid::INVALID)?;
    descriptors.retain(|descriptor| descriptor.persistence == Persistence::LocalOnly);
    let mut next_warning_time = Instant::now();
    while !descriptors.is_empty() {
        let start_time = Instant::now();
        let mut errors = Vec::new();
        for descriptor in std::mem::take(&mut descriptors) {
            if let Err(error) = save_or_discard_relation(&manager, &descriptor)? {
                descriptors.push(descriptor);
                errors.push(error);
            }
        }
        if errors.is_empty() {
            break;
        }
        if start_time >= next_warning_time {
            next_warning_time = start_time + WARNING_INTERVAL;
            for error in errors {
                Err::<(), _>(error).or_warn(
                    "The shutdown waits until the file can be written. To discard this unlogged \
                     relation instead, remove the file with its number and the suffix \"_init\".",
                );
            }
        }
        std::thread::sleep(start_time.elapsed().max(MIN_RETRY_DELAY));
    }
    Ok(())
}

/// The inner error is one of the files, after which the staged relation is unchanged.
fn save_or_discard_relation(
    manager: &StorageManager,
    descriptor: &RelationDescriptor,
) -> Result<Result<()>> {
    let handle = relation::open_handle(descriptor.relation.number);
    // SAFETY: the handle is valid. A leftover temporary relation has no init fork.
    if !unsafe { ffi::mdexists(handle, INIT_FORKNUM) } {
        return Ok(Ok(()));
    }
    let locator = relation::get_locator(descriptor.relation.number);
    let directory = relation::get_database_directory(locator.dbOid);
    let result = save_relation(manager, descriptor);
    if result.is_err() {
        // A stopped node has lost no page, so the shutdown must fail.
        manager.check_health()?;
        // The relation will have no storage. An empty one would contradict its indexes.
        remove_files(handle);
    }
    // Power loss must neither remove a saved file nor bring back a partial one.
    state_file::sync_directory(directory)?;
    if let Err(Error::DataDirectory(_)) = result {
        return Ok(result);
    }
    result.or_warn("The unlogged relation stays unreadable until TRUNCATE, REINDEX or RESTART.");
    // Staging can be on the tablespace's file system, where the next relation needs the space.
    manager.drop_relation(descriptor.relation)?;
    Ok(Ok(()))
}

/// It does not use `md`, whose errors are fatal during a shutdown.
fn save_relation(manager: &StorageManager, descriptor: &RelationDescriptor) -> Result<()> {
    let (relation, mut page) = (descriptor.relation, [0; PAGE_SIZE]);
    for (fork, block_count) in list_forks(descriptor) {
        for (path, blocks) in list_files(relation.number, fork, 0..block_count) {
            // A truncation would release the reserved space.
            let mut file = local_file::open_file(&path, libc::O_WRONLY | libc::O_CREAT)
                .with_path("open", &path)?;
            let length = (blocks.len() * PAGE_SIZE) as u64;
            for block in blocks {
                manager.read(relation, fork, BlockNumber(block), &mut [&mut page])?;
                file.write_all(&page).with_path("write", &path)?;
            }
            // A start only warns if it cannot remove the previous copy.
            if file.metadata().with_path("stat", &path)?.len() > length {
                file.set_len(length).with_path("truncate", &path)?;
            }
            // Power loss after the shutdown must not leave a partial file that startup would trust.
            file.sync_all().with_path("fsync", &path)?;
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

/// Loads the relations and replaces their files by reservations. The control file must say "in
/// production", so that a crash leads to recovery, which does not expect the files.
pub fn restore_relations() -> Result<()> {
    load_relations()?;
    let manager = node::get_manager()?;
    for number in list_relations()? {
        let descriptor = manager.lookup_relation(number)?;
        for fork in MAIN_FORKNUM..INIT_FORKNUM {
            match (descriptor.as_ref()).and_then(|descriptor| descriptor.fork_sizes[fork as usize])
            {
                Some(block_count) => renew_reservation(number, Fork(fork as u8), block_count)
                    .or_warn(
                        "A shutdown waits until it can write the unlogged relation to that file.",
                    ),
                None => remove_fork_files(relation::open_handle(number), fork),
            }
        }
    }
    Ok(())
}

/// Turns the files of a fork into its reservation. It keeps them, because a full XFS creates no
/// file, and frees the blocks of a removed one only later.
fn renew_reservation(number: RelationNumber, fork: Fork, block_count: u32) -> Result<()> {
    let reserved_count = count_reserved_blocks(block_count);
    let mut file_count = 0;
    for (path, blocks) in list_files(number, fork, 0..reserved_count) {
        local_file::open_file(&path, libc::O_WRONLY | libc::O_CREAT)
            .and_then(|file| {
                file.set_len(0)
                    .and_then(|()| allocate_blocks(&file, blocks))
            })
            .with_path("reserve space in", &path)?;
        file_count += 1;
    }
    // These are the reservations of segments that VACUUM has truncated.
    let later_files = list_files(number, fork, 0..u32::MAX).skip(file_count);
    for (path, _) in later_files.take_while(|(path, _)| path.exists()) {
        state_file::remove_file(&path)?;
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
    (MAIN_FORKNUM..INIT_FORKNUM).for_each(|fork| remove_fork_files(handle, fork));
}

fn remove_fork_files(handle: SMgrRelation, fork: pg_sys::ForkNumber::Type) {
    // SAFETY: the handle is valid. As in redo, `mdunlink` tolerates a missing file, and leaves no
    // empty one.
    unsafe {
        ffi::mdclose(handle, fork);
        ffi::mdunlink((*handle).smgr_rlocator, fork, true);
    }
}
