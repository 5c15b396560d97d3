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
//!
//! A relation whose files still cannot be written gets a fallback directory in the data directory,
//! which invalidates those files. The shutdown checkpoint then completes, so that a kill loses no other
//! relation. Before it exits, the checkpointer saves the relation in either directory.

use std::cell::RefCell;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use pagestage::{Persistence, RelationDescriptor, RelationKind, StorageManager};
use pagestage_pgdata::state_file;
use pagestage_proto::{BlockNumber, Fork, PAGE_SIZE, Page, RelationNumber};
use pgrx::pg_guard;
use pgrx::pg_sys::ForkNumber::{INIT_FORKNUM, MAIN_FORKNUM};
use pgrx::pg_sys::{self, Oid, RelFileLocator, SMgrRelation};

use crate::error::{Error, OrRaise, PathContext, Result};
use crate::ffi;
use crate::shared::state::Flag;
use crate::shared::{local_file, node, relation};
use crate::storage::tablespace;

/// The parent of the fallback directories. Each has one file per fork, named by the fork's number.
/// The main fork's file is created last, and the relation has no storage without it.
pub const FALLBACK_DIRECTORY: &str = "pagestage/unlogged";
const PARTIAL_FILE_NAME: &str = "partial";

const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// A reservation doubles up to this size, and then grows by it. It divides a segment's size.
const RESERVATION_STEP_BLOCKS: u32 = 128;

thread_local! {
    /// The relations that the checkpointer saves after the shutdown checkpoint.
    static DEFERRED_RELATIONS: RefCell<Vec<RelationDescriptor>> = RefCell::default();
}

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

fn list_forks(descriptor: &RelationDescriptor) -> impl DoubleEndedIterator<Item = (Fork, u32)> {
    (Fork::ALL.into_iter().zip(descriptor.fork_sizes))
        .filter_map(|(fork, block_count)| Some((fork, block_count?)))
}

fn get_fallback_directory(number: RelationNumber) -> PathBuf {
    let locator = relation::get_locator(number);
    let name = format!("{}_{}", locator.dbOid.to_u32(), locator.relNumber.to_u32());
    Path::new(FALLBACK_DIRECTORY).join(name)
}

fn get_fork_path(fallback_directory: &Path, fork: Fork) -> PathBuf {
    fallback_directory.join(fork.0.to_string())
}

/// Saves the relations before the shutdown checkpoint's record. It defers one whose files cannot be
/// written, as on a full file system that has not honored the reservation.
pub fn save_relations() -> Result<()> {
    let manager = node::get_manager()?;
    let mut descriptors = tablespace::list_relations(Oid::INVALID)?;
    descriptors.retain(|descriptor| descriptor.persistence == Persistence::LocalOnly);
    let detail = "The shutdown waits until the file can be written. An immediate shutdown empties \
                  all unlogged tables.";
    save_with_retries(&manager, descriptors, detail, |descriptor| {
        match save_in_tablespace(&manager, descriptor) {
            Err(error @ Error::DataDirectory(_)) => {
                create_fallback_directory(descriptor.relation.number)?;
                Err::<(), _>(error).or_warn("The unlogged relation is saved after the checkpoint.");
                DEFERRED_RELATIONS.with_borrow_mut(|deferred| deferred.push(*descriptor));
                Ok(())
            }
            // Staging can be on the tablespace's file system, where the next relation needs the space.
            result => result.and_then(|()| Ok(manager.drop_relation(descriptor.relation)?)),
        }
    })?;
    if has_deferred_relations() {
        // SAFETY: the callback has no preconditions. It precedes all that were registered earlier.
        unsafe { pg_sys::before_shmem_exit(Some(complete_shutdown), 0.into()) };
    }
    Ok(())
}

pub fn has_deferred_relations() -> bool {
    DEFERRED_RELATIONS.with_borrow(|deferred| !deferred.is_empty())
}

/// Runs when the checkpointer exits. With `exit_code` 0, the control file records a clean shutdown.
#[pg_guard]
unsafe extern "C-unwind" fn complete_shutdown(exit_code: i32, _argument: pg_sys::Datum) {
    if exit_code == 0 {
        save_deferred_relations().or_raise();
        node::get_node().set_flag(Flag::ShutdownCheckpointComplete);
    }
}

fn save_deferred_relations() -> Result<()> {
    let manager = node::get_manager()?;
    let detail = "The shutdown waits until this unlogged relation can be written to the data \
                  directory or to the tablespace's directory. An immediate shutdown loses only the \
                  relations that are not yet saved.";
    save_with_retries(&manager, DEFERRED_RELATIONS.take(), detail, |descriptor| {
        // An earlier attempt can have removed the directory, and then failed to sync that.
        let directory = create_fallback_directory(descriptor.relation.number)?;
        match save_in_tablespace(&manager, descriptor) {
            Err(Error::DataDirectory(_)) => save_in_fallback(&manager, descriptor, &directory)?,
            result => result?,
        }
        Ok(manager.drop_relation(descriptor.relation)?)
    })
}

/// Repeats `save` for each relation while it fails to write a file, and warns with `detail`.
fn save_with_retries(
    manager: &StorageManager,
    mut descriptors: Vec<RelationDescriptor>,
    detail: &str,
    save: impl Fn(&RelationDescriptor) -> Result<()>,
) -> Result<()> {
    let mut next_warning_time = Instant::now();
    loop {
        let start_time = Instant::now();
        let mut errors = Vec::new();
        for descriptor in std::mem::take(&mut descriptors) {
            let Err(error) = save(&descriptor) else {
                continue;
            };
            // A stopped node has lost no page, so the shutdown must fail.
            manager.check_health()?;
            if let Error::DataDirectory(_) = error {
                descriptors.push(descriptor);
                errors.push(error);
            } else {
                Err::<(), _>(error).or_warn(
                    "The unlogged relation stays unreadable until TRUNCATE, REINDEX or RESTART.",
                );
                manager.drop_relation(descriptor.relation)?;
            }
        }
        if errors.is_empty() {
            return Ok(());
        }
        if start_time >= next_warning_time {
            next_warning_time = start_time + WARNING_INTERVAL;
            (errors.into_iter()).for_each(|error| Err::<(), _>(error).or_warn(detail));
        }
        std::thread::sleep(start_time.elapsed().max(MIN_RETRY_DELAY));
    }
}

fn save_in_tablespace(manager: &StorageManager, descriptor: &RelationDescriptor) -> Result<()> {
    let number = descriptor.relation.number;
    let locator = relation::get_locator(number);
    let directory = relation::get_database_directory(locator.dbOid);
    let init_path = directory.join(format!("{}_init", locator.relNumber.to_u32()));
    if !init_path.try_exists().with_path("stat", &init_path)? {
        // A leftover temporary relation has no init fork, but neither has an unmounted disk.
        let parent = directory.with_file_name("");
        fs::metadata(&parent).with_path("stat", &parent)?;
        return Ok(());
    }
    let result = save_relation(manager, descriptor);
    if result.is_err() {
        // The relation will have no storage. An empty one would contradict its indexes.
        remove_files(relation::open_handle(number));
    }
    // Power loss must neither remove a saved file nor bring back a partial one.
    state_file::sync_directory(directory)?;
    result.and_then(|()| remove_directory(&get_fallback_directory(number)))
}

fn create_fallback_directory(number: RelationNumber) -> Result<PathBuf> {
    let directory = get_fallback_directory(number);
    fs::create_dir_all(&directory).with_path("create", &directory)?;
    state_file::sync_directory(FALLBACK_DIRECTORY)?;
    state_file::sync_directory(state_file::DIRECTORY)?;
    Ok(directory)
}

fn save_in_fallback(
    manager: &StorageManager,
    descriptor: &RelationDescriptor,
    directory: &Path,
) -> Result<()> {
    let partial_path = directory.join(PARTIAL_FILE_NAME);
    let save_fork = |(fork, block_count)| -> Result<()> {
        let mut file = local_file::open_file(
            &partial_path,
            libc::O_WRONLY | libc::O_CREAT | libc::O_TRUNC,
        )
        .with_path("open", &partial_path)?;
        write_blocks(
            manager,
            descriptor,
            fork,
            0..block_count,
            &mut file,
            &partial_path,
        )?;
        (file.sync_all())
            .and_then(|()| fs::rename(&partial_path, get_fork_path(directory, fork)))
            .with_path("write", &partial_path)?;
        Ok(state_file::sync_directory(directory)?)
    };
    let result = list_forks(descriptor).rev().try_for_each(save_fork);
    if result.is_err() {
        // The next relation, or the next start, can need the space.
        let paths = Fork::ALL.map(|fork| get_fork_path(directory, fork));
        (paths.iter().chain([&partial_path])).try_for_each(|path| state_file::remove_file(path))?;
    }
    result
}

/// Appends `blocks` to `file`, which is open at `path`.
fn write_blocks(
    manager: &StorageManager,
    descriptor: &RelationDescriptor,
    fork: Fork,
    blocks: Range<u32>,
    file: &mut File,
    path: &Path,
) -> Result<()> {
    let mut page = [0; PAGE_SIZE];
    for block in blocks {
        manager.read(
            descriptor.relation,
            fork,
            BlockNumber(block),
            &mut [&mut page],
        )?;
        file.write_all(&page).with_path("write", path)?;
    }
    Ok(())
}

/// Durably removes `directory` and its contents, if it exists.
fn remove_directory(directory: &Path) -> Result<()> {
    match fs::remove_dir_all(directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        result => result.with_path("remove", directory)?,
    }
    Ok(state_file::sync_directory(directory.with_file_name("."))?)
}

/// It does not use `md`, whose errors are fatal during a shutdown.
fn save_relation(manager: &StorageManager, descriptor: &RelationDescriptor) -> Result<()> {
    for (fork, block_count) in list_forks(descriptor) {
        for (path, blocks) in list_files(descriptor.relation.number, fork, 0..block_count) {
            // A truncation would release the reserved space.
            let mut file = local_file::open_file(&path, libc::O_WRONLY | libc::O_CREAT)
                .with_path("open", &path)?;
            let length = (blocks.len() * PAGE_SIZE) as u64;
            write_blocks(manager, descriptor, fork, blocks, &mut file, &path)?;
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

/// Copies the relations to staging after a clean shutdown, and removes only invalid files.
///
/// This runs before the control file changes, so that it may fail.
pub fn load_relations() -> Result<()> {
    let manager = node::get_manager()?;
    for number in list_relations()? {
        let directory = get_fallback_directory(number);
        let main_path = get_fork_path(&directory, Fork::MAIN);
        if main_path.try_exists().with_path("stat", &main_path)? {
            load_from_fallback(&manager, number, &directory)?;
        } else if directory.exists() {
            // The shutdown was killed before it had a complete copy.
            for (path, _) in list_files(number, Fork::MAIN, 0..0) {
                state_file::remove_file(&path)?;
                state_file::sync_directory(path.with_file_name("."))?;
            }
        }
    }
    load_from_tablespace()
}

fn load_from_fallback(
    manager: &StorageManager,
    number: RelationNumber,
    directory: &Path,
) -> Result<()> {
    let relation = manager.create(number, RelationKind::LocalOnly)?;
    let mut page = [0; PAGE_SIZE];
    for fork in Fork::ALL {
        let path = get_fork_path(directory, fork);
        let mut file = match local_file::open_file(&path, libc::O_RDONLY) {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            result => result.with_path("open", &path)?,
        };
        let length = file.metadata().with_path("stat", &path)?.len();
        let block_count = length.div_ceil(PAGE_SIZE as u64) as u32;
        manager.zero_extend(relation, fork, block_count)?;
        for block in 0..block_count {
            file.read_exact(&mut page).with_path("read", &path)?;
            manager.write(relation, fork, BlockNumber(block), &[&page])?;
        }
    }
    Ok(manager.check_readable(relation)?)
}

/// Copies to staging the relations that are not yet there.
fn load_from_tablespace() -> Result<()> {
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
    // After a crash, it is from a shutdown that did not complete.
    remove_directory(Path::new(FALLBACK_DIRECTORY))?;
    load_from_tablespace()?;
    let manager = node::get_manager()?;
    for number in list_relations()? {
        let descriptor = manager.lookup_relation(number)?;
        for fork in MAIN_FORKNUM..INIT_FORKNUM {
            match (descriptor.as_ref()).and_then(|descriptor| descriptor.fork_sizes[fork as usize])
            {
                Some(block_count) => renew_reservation(number, Fork(fork as u8), block_count)
                    .or_warn(
                        "A shutdown needs space for the unlogged relation there or in the data directory.",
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
