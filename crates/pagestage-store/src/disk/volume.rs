//! A locked directory of the node, with the free space and the reserve of its file system.

use std::fs::{File, TryLockError};
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use pagestage_proto::{ClusterId, StoreNodeId, decode};
use parking_lot::RwLock;
use rustix::fs::{FallocateFlags, fallocate, fstatvfs};

use crate::data_directory::create_directory;
use crate::lifecycle::Lifecycle;
use crate::versioned_file::{FORMAT_VERSION, read_versioned_file, write_versioned_file};
use crate::{NodeError, StoreConfig};

pub(crate) const IDENTITY_FILE_NAME: &str = "identity";

const DISK_FULL_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Size and free space of a file system.
#[derive(Debug, Default, Clone, Copy)]
pub(crate) struct DiskSpace {
    pub(crate) total_bytes: u64,
    pub(crate) available_bytes: u64,
}

/// The node's `data_directory` or `log_directory`.
pub(crate) struct Volume {
    pub(crate) path: PathBuf,
    /// Holds the lock.
    directory: File,
    reserve: File,
    reserve_bytes: u64,
    space: RwLock<DiskSpace>,
    lifecycle: Arc<Lifecycle>,
}

impl Volume {
    /// Opens or initializes `path`. A directory of another node or version is refused untouched.
    pub(crate) fn open(
        path: &Path,
        config: &StoreConfig,
        lifecycle: Arc<Lifecycle>,
    ) -> Result<Self, NodeError> {
        let path = path.to_owned();
        create_directory(&path)?;
        let directory = File::open(&path).map_err(NodeError::for_file("open", &path))?;
        directory.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => NodeError::DirectoryLocked(path.clone()),
            TryLockError::Error(cause) => NodeError::for_file("lock", &path)(cause),
        })?;

        let identity_path = path.join(IDENTITY_FILE_NAME);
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
        Ok(Self {
            path,
            directory,
            reserve,
            reserve_bytes,
            space,
            lifecycle,
        })
    }

    /// Returns the result of the last [`Self::refresh_space`].
    pub(crate) fn get_space(&self) -> DiskSpace {
        *self.space.read()
    }

    pub(crate) fn measure_available_bytes(&self) -> io::Result<u64> {
        Ok(measure_space(&self.directory)?.available_bytes)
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
