//! The node's data directory: identity, layout and free space.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use pagestage_proto::{ClusterId, DatabaseId, StoreNodeId, decode};
use pagestage_scheduler::Scheduler;
use parking_lot::RwLock;
use rustix::fs::{FallocateFlags, fallocate, fstatvfs};

use crate::database::SharedSpace;
use crate::disk::sync_parent;
use crate::lifecycle::Lifecycle;
use crate::versioned_file::{FORMAT_VERSION, read_versioned_file, write_versioned_file};
use crate::{NodeError, StoreConfig};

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
    shared_space: Arc<SharedSpace>,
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
        let stored_file = read_versioned_file(&identity_path)?;
        if let Some((_, body)) = &stored_file
            && let (cluster, node) = decode::<(ClusterId, StoreNodeId)>(body)?
            && (cluster, node) != identity
        {
            return Err(NodeError::WrongIdentity {
                path,
                cluster,
                node,
            });
        }
        // The new version precedes any other write, so that an older release refuses the directory.
        if stored_file.is_none_or(|(version, _)| version < FORMAT_VERSION) {
            write_versioned_file(&identity_path, &identity)?;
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
        // Reclamation must begin before the node refuses either extents or logged pages (R5).
        let min_free_space = (config.replication.min_free_space).max(config.bulk.min_free_space);
        let opened = Self {
            path,
            directory,
            reserve,
            reserve_bytes,
            space,
            shared_space: Arc::new(SharedSpace::new(
                min_free_space.0.saturating_mul(2),
                config.pacing,
            )),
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

    pub(crate) fn get_scheduler(&self) -> &Arc<Scheduler> {
        &self.shared_space.scheduler
    }

    pub(crate) fn get_shared_space(&self) -> Arc<SharedSpace> {
        Arc::clone(&self.shared_space)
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
