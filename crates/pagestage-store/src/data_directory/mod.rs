//! The node's data directory: identity, layout, small versioned files and free space.

mod truncation;

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use pagestage_fault::DurableFile;
use pagestage_proto::{ClusterId, DatabaseId, StoreNodeId, decode, encode};
use parking_lot::RwLock;
use rustix::fs::{FallocateFlags, fallocate, fstatvfs};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(crate) use self::truncation::free_deleted_file;
use crate::lifecycle::Lifecycle;
use crate::{NodeError, StoreConfig};

/// Version of the directory layout, of the versioned files and of the Raft log's contents.
const FORMAT_VERSION: u32 = 1;

const DISK_FULL_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Time that an operator has to inspect corrupt data that the peers have replaced.
const CORRUPT_COPY_LIFETIME: Duration = Duration::from_hours(24);

/// Size and free space of a file system.
#[derive(Debug, Default, Clone, Copy)]
pub(crate) struct DiskSpace {
    pub(crate) total_bytes: u64,
    pub(crate) available_bytes: u64,
}

/// An exclusively locked data directory.
pub(crate) struct DataDirectory {
    path: PathBuf,
    /// Holds the lock.
    directory: File,
    reserve: File,
    reserve_bytes: u64,
    space: RwLock<DiskSpace>,
    lifecycle: Arc<Lifecycle>,
}

impl DataDirectory {
    /// Opens or initializes the directory. One of another node or version is refused untouched.
    pub(crate) fn open(config: &StoreConfig, lifecycle: Arc<Lifecycle>) -> Result<Self, NodeError> {
        let path = config.data_directory.clone();
        create_directory(&path)?;
        let directory = File::open(&path).map_err(NodeError::for_file("open", &path))?;
        directory.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => NodeError::DirectoryLocked(path.clone()),
            TryLockError::Error(cause) => NodeError::for_file("lock", &path)(cause),
        })?;

        let identity_path = path.join("identity");
        let identity = (config.cluster_id, config.node_id);
        match read_versioned_file::<(ClusterId, StoreNodeId)>(&identity_path)? {
            None => write_versioned_file(&identity_path, &identity)?,
            Some(stored_identity) if stored_identity == identity => {}
            Some((cluster, node)) => {
                return Err(NodeError::WrongIdentity {
                    path,
                    cluster,
                    node,
                });
            }
        }

        let reserve_path = path.join("reserve");
        let reserve = File::options()
            .create(true)
            .append(true)
            .mode(0o600)
            .open(&reserve_path)
            .map_err(NodeError::for_file("open", &reserve_path))?;
        let reserve_bytes = config.replication.disk_reserve.as_u64();
        let space =
            RwLock::new(measure_space(&directory).map_err(NodeError::for_file("measure", &path))?);
        let opened = Self {
            path,
            directory,
            reserve,
            reserve_bytes,
            space,
            lifecycle,
        };
        create_directory(&opened.get_log_path())?;
        create_directory(&opened.path.join("databases"))?;
        Ok(opened)
    }

    pub(crate) fn get_log_path(&self) -> PathBuf {
        self.path.join("log")
    }

    pub(crate) fn get_metadata_path(&self) -> PathBuf {
        self.path.join("metadata")
    }

    pub(crate) fn get_extents_path(&self) -> PathBuf {
        self.path.join("extents")
    }

    pub(crate) fn get_database_path(&self, database: DatabaseId) -> PathBuf {
        self.path.join(format!("databases/{database}"))
    }

    /// Returns the result of the last [`Self::refresh_space`].
    pub(crate) fn get_space(&self) -> DiskSpace {
        *self.space.read()
    }

    /// Measures the free space, and allocates the reserve if there is room for twice its size.
    pub(crate) fn refresh_space(&self) -> io::Result<()> {
        let space = measure_space(&self.directory)?;
        *self.space.write() = space;
        if space.available_bytes / 2 > self.reserve_bytes
            && self.reserve.metadata()?.len() < self.reserve_bytes
        {
            fallocate(
                &self.reserve,
                FallocateFlags::empty(),
                0,
                self.reserve_bytes,
            )?;
        }
        Ok(())
    }

    /// Deletes what [`open_or_replace`] renamed more than [`CORRUPT_COPY_LIFETIME`] ago.
    pub(crate) fn remove_old_corrupt_copies(&self) -> io::Result<()> {
        let parse_rename_time = |path: &Path| {
            let milliseconds = path.extension()?.to_str()?.strip_prefix("corrupt-")?;
            milliseconds.parse().ok().map(Duration::from_millis)
        };
        for entry in fs::read_dir(&self.path)?.chain(fs::read_dir(self.path.join("databases"))?) {
            let path = entry?.path();
            match parse_rename_time(&path)
                .map(|time| time + CORRUPT_COPY_LIFETIME < get_unix_time())
            {
                Some(true) if path.is_dir() => fs::remove_dir_all(path)?,
                Some(true) => fs::remove_file(path)?,
                _ => {}
            }
        }
        Ok(())
    }

    /// Repeats `operation` while the disk is full and the node runs, after releasing the reserve
    /// (R5). `operation` must write all its data again: a failed fsync alone is never retried (R7).
    pub(crate) fn retry_while_full<T, E>(
        &self,
        is_disk_full: impl Fn(&E) -> bool,
        mut operation: impl FnMut() -> Result<T, E>,
    ) -> Result<T, E> {
        let mut delay = Duration::ZERO;
        loop {
            match operation() {
                Err(error) if is_disk_full(&error) && self.lifecycle.sleep(delay) => {}
                result => return result,
            }
            let is_released = self.reserve.set_len(0).is_ok();
            if delay.is_zero() {
                tracing::warn!(path = %self.path.display(), is_released, "the disk is full; using the reserve");
            }
            delay = DISK_FULL_RETRY_DELAY;
        }
    }
}

fn measure_space(directory: &File) -> io::Result<DiskSpace> {
    let statistics = fstatvfs(directory)?;
    Ok(DiskSpace {
        total_bytes: statistics.f_blocks * statistics.f_frsize,
        available_bytes: statistics.f_bavail * statistics.f_frsize,
    })
}

fn get_unix_time() -> Duration {
    UNIX_EPOCH.elapsed().unwrap_or_default()
}

fn sync_parent(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    File::open(path.parent().unwrap_or(&path))?.sync_all()
}

/// Creates a private directory. The sync keeps a power loss from detaching the files in it.
pub(crate) fn create_directory(path: &Path) -> Result<(), NodeError> {
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(path)
        .and_then(|()| sync_parent(path))
        .map_err(NodeError::for_file("create", path))
}

/// Removes a directory tree, if it exists.
pub(crate) fn remove_directory(path: &Path) -> Result<(), NodeError> {
    match fs::remove_dir_all(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.map_err(NodeError::for_file("remove", path)),
    }
}

/// Calls `open`. If the replicated data at `path` is corrupt, renames it to `path.corrupt-TIME`
/// and calls `open` again, so that the peers rebuild it as they would an empty disk (R7).
pub(crate) fn open_or_replace<T>(
    path: &Path,
    has_peers: bool,
    open: impl Fn() -> Result<T, NodeError>,
) -> Result<T, NodeError> {
    match open() {
        Err(error) if error.is_corrupt() && has_peers => {
            let saved_path =
                path.with_extension(format!("corrupt-{}", get_unix_time().as_millis()));
            tracing::error!(%error, saved_path = %saved_path.display(), "rebuilding corrupt data from peers");
            fs::rename(path, &saved_path).map_err(NodeError::for_file("rename", path))?;
            open()
        }
        result => result,
    }
}

/// Atomically replaces `path` with the format version, the body's CRC-32C and the body.
pub(crate) fn write_versioned_file(path: &Path, value: &impl Serialize) -> Result<(), NodeError> {
    let body = encode(value);
    let contents = [
        &FORMAT_VERSION.to_le_bytes()[..],
        &crc32c::crc32c(&body).to_le_bytes(),
        &body,
    ]
    .concat();
    let temporary_path = path.with_extension("new");
    let replace_file = || {
        let file = DurableFile::open(
            &temporary_path,
            File::options().create(true).truncate(true).write(true),
        )?;
        file.write_all_at(&contents, 0)?;
        // Without this sync, a power loss could leave the new name on an empty file.
        file.sync_data()?;
        fs::rename(&temporary_path, path)?;
        // Without this sync, the old file could return after the log behind it was compacted.
        sync_parent(path)
    };
    replace_file().map_err(NodeError::for_file("write", path))
}

/// Reads what [`write_versioned_file`] wrote, or returns `None` if there is no file.
pub(crate) fn read_versioned_file<T: DeserializeOwned>(
    path: &Path,
) -> Result<Option<T>, NodeError> {
    let contents = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result.map_err(NodeError::for_file("read", path))?,
    };
    let ([version, checksum, ..], _) = contents.as_chunks() else {
        return Err(NodeError::CorruptFile(path.to_owned()));
    };
    let found = u32::from_le_bytes(*version);
    if found != FORMAT_VERSION {
        return Err(NodeError::UnsupportedVersion {
            path: path.to_owned(),
            found,
            supported: FORMAT_VERSION,
        });
    }
    let body = &contents[version.len() + checksum.len()..];
    if crc32c::crc32c(body) != u32::from_le_bytes(*checksum) {
        return Err(NodeError::CorruptFile(path.to_owned()));
    }
    Ok(Some(decode(body)?))
}
