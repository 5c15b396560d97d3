//! The files through which processes find a running node.
//!
//! `node.lock` is empty, and locked with `flock` while a node runs. `node.address` is one line:
//! the format version, the node's [`ProcessIdentity`], and its memfd's descriptor and inode. A process
//! opens that descriptor through `/proc`, which needs no listener and has no limit on path length.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use pagestage_shmem::ProcessIdentity;

use crate::ComputeError;

const LOCK_FILE: &str = "node.lock";
const ADDRESS_FILE: &str = "node.address";
const ADDRESS_VERSION: &str = "1";

/// Exclusive use of a node directory. Dropping it withdraws the node's address.
pub(crate) struct DirectoryLock {
    address_path: PathBuf,
    /// The published memfd. It closes only after the address file is gone.
    memfd: Option<File>,
    lock_file: File,
}

impl DirectoryLock {
    /// Creates `node_directory` if needed, and locks it.
    pub(crate) fn acquire(node_directory: &Path) -> Result<Self, ComputeError> {
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(node_directory)
            .map_err(ComputeError::wrap_io("create", node_directory))?;
        let lock_path = node_directory.join(LOCK_FILE);
        let lock_file =
            create_private_file(&lock_path).map_err(ComputeError::wrap_io("create", &lock_path))?;
        // A second node here would share the writer id, fence the first and delete its staged files.
        lock_file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => ComputeError::AlreadyRunning {
                node_directory: node_directory.to_owned(),
            },
            TryLockError::Error(cause) => ComputeError::wrap_io("lock", &lock_path)(cause),
        })?;
        Ok(Self {
            address_path: node_directory.join(ADDRESS_FILE),
            memfd: None,
            lock_file,
        })
    }

    /// Lets other processes open `memfd`. No fsync: an address is meaningless after a power loss.
    pub(crate) fn publish_address(&mut self, memfd: File) -> Result<(), ComputeError> {
        let write_address = || {
            let identity = ProcessIdentity::get_current()?.to_bits();
            let (descriptor, inode) = (memfd.as_raw_fd(), memfd.metadata()?.ino());
            // The rename keeps an attaching process from reading half a line.
            let temporary_path = self.address_path.with_added_extension("tmp");
            writeln!(
                create_private_file(&temporary_path)?,
                "{ADDRESS_VERSION} {identity} {descriptor} {inode}"
            )?;
            fs::rename(temporary_path, &self.address_path)
        };
        write_address().map_err(ComputeError::wrap_io("write", &self.address_path))?;
        self.memfd = Some(memfd);
        Ok(())
    }
}

impl Drop for DirectoryLock {
    fn drop(&mut self) {
        // If this fails, or the node is killed, `open_memfd` recognizes the address as stale.
        let _ = fs::remove_file(&self.address_path);
        // Closing would not unlock while a forked child still has a copy of the descriptor.
        let _ = self.lock_file.unlock();
    }
}

fn create_private_file(path: &Path) -> io::Result<File> {
    File::options()
        .write(true)
        .create(true)
        .truncate(true)
        .mode(0o600)
        .open(path)
}

struct Address {
    identity: ProcessIdentity,
    descriptor: RawFd,
    inode: u64,
}

fn parse_address(line: &str) -> Option<Address> {
    let [ADDRESS_VERSION, identity, descriptor, inode] =
        line.split_whitespace().collect::<Vec<_>>()[..]
    else {
        return None;
    };
    Some(Address {
        identity: ProcessIdentity::from_bits(identity.parse().ok()?)?,
        descriptor: descriptor.parse().ok()?,
        inode: inode.parse().ok()?,
    })
}

/// Opens the memfd of the node that runs in `node_directory`.
pub(crate) fn open_memfd(node_directory: &Path) -> Result<File, ComputeError> {
    open_memfd_as_user(node_directory, rustix::process::geteuid().as_raw())
}

fn open_memfd_as_user(node_directory: &Path, process_uid: u32) -> Result<File, ComputeError> {
    let not_running = || ComputeError::NotRunning {
        node_directory: node_directory.to_owned(),
    };
    let path = node_directory.join(ADDRESS_FILE);
    let line = match fs::read_to_string(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Err(not_running()),
        // A power loss can leave the unsynced file empty.
        Ok(line) if line.is_empty() => return Err(not_running()),
        result => result.map_err(ComputeError::wrap_io("read", &path))?,
    };
    let address = parse_address(&line).ok_or(ComputeError::UnknownAddressFormat { path })?;

    let memfd_path = PathBuf::from(format!(
        "/proc/{}/fd/{}",
        address.identity.pid(),
        address.descriptor
    ));
    if address.identity.is_dead() {
        return Err(not_running());
    }
    let open_file = || {
        let file = File::options().read(true).write(true).open(&memfd_path)?;
        io::Result::Ok((file.metadata()?, file))
    };
    match open_file() {
        // The node stopped after the address was read, and the descriptor was reused.
        Ok((metadata, _)) if metadata.ino() != address.inode => Err(not_running()),
        // Root can open the memory, but the node could not read the segment files that root creates.
        Ok((metadata, _)) if metadata.uid() != process_uid => Err(ComputeError::WrongUser {
            node_directory: node_directory.to_owned(),
            node_uid: metadata.uid(),
            process_uid,
        }),
        Ok((_, file)) => Ok(file),
        Err(error) if error.kind() == io::ErrorKind::NotFound || address.identity.is_dead() => {
            Err(not_running())
        }
        Err(cause) => Err(ComputeError::wrap_io("open", &memfd_path)(cause)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn process_of_another_user_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let mut lock = DirectoryLock::acquire(directory.path()).unwrap();
        lock.publish_address(tempfile::tempfile().unwrap()).unwrap();
        let uid = rustix::process::geteuid().as_raw();

        open_memfd(directory.path()).unwrap();
        assert!(matches!(
            open_memfd_as_user(directory.path(), uid + 1),
            Err(ComputeError::WrongUser { node_uid, .. }) if node_uid == uid
        ));
    }
}
