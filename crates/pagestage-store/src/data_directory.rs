//! The layout of the node's directories.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, UNIX_EPOCH};

use pagestage_proto::DatabaseId;
use pagestage_proto::admin::GroupId;
use pagestage_scheduler::Scheduler;
use parking_lot::RwLock;

use crate::database::SharedSpace;
use crate::disk::{IDENTITY_FILE_NAME, Volume, sync_parent};
use crate::lifecycle::Lifecycle;
use crate::space::{DiskBudget, NodeSpace};
use crate::versioned_file::write_versioned_file;
use crate::{NodeError, StoreConfig};

const LOG_DIRECTORY_NAME: &str = "log";
const DATABASES_DIRECTORY_NAME: &str = "databases";

/// Exists in `data_directory` if the last start had a `log_directory`.
const SEPARATE_LOG_FILE_NAME: &str = "separate-log";

/// What the node's replicas and extents take and reserve.
#[derive(Default, Clone, Copy)]
pub(crate) struct ReplicaUsage {
    pub(crate) stored_bytes: u64,
    pub(crate) requested_bytes: u64,
    pub(crate) replica_count: u64,
}

/// The exclusively locked directories of a node.
pub(crate) struct DataDirectory {
    pub(crate) data_volume: Arc<Volume>,
    /// The same as `data_volume` without a `log_directory`.
    pub(crate) log_volume: Arc<Volume>,
    shared_space: Arc<SharedSpace>,
    min_free_bytes: u64,
    usage: RwLock<ReplicaUsage>,
}

impl DataDirectory {
    /// Opens or initializes the directories.
    pub(crate) fn open(config: &StoreConfig, lifecycle: Arc<Lifecycle>) -> Result<Self, NodeError> {
        check_log_location(config)?;
        let open_volume = |path| Volume::open(path, config, lifecycle.clone()).map(Arc::new);
        let data_volume = open_volume(&config.data_directory)?;
        let marker_path = data_volume.path.join(SEPARATE_LOG_FILE_NAME);
        match (&config.log_directory, check_existence(&marker_path)?) {
            (Some(_), false) => write_versioned_file(&marker_path, &())?,
            (None, true) => pagestage_disk::remove_file(&marker_path)
                .map_err(NodeError::for_file("remove", &marker_path))?,
            _ => {}
        }
        let log_volume = match &config.log_directory {
            Some(path) => open_volume(path)?,
            None => data_volume.clone(),
        };
        // `check_log_location` relies on this order after a crash of the first start.
        create_directory(&log_volume.path.join(LOG_DIRECTORY_NAME))?;
        create_directory(&data_volume.path.join(DATABASES_DIRECTORY_NAME))?;
        // Reclamation must begin before the node refuses either extents or logged pages (R5).
        let min_free_space = (config.replication.min_free_space).max(config.bulk.min_free_space);
        Ok(Self {
            data_volume,
            log_volume,
            min_free_bytes: config.replication.min_free_space.0,
            usage: RwLock::default(),
            shared_space: Arc::new(SharedSpace::new(min_free_space.0, config.pacing)),
        })
    }

    pub(crate) fn get_log_path(&self) -> PathBuf {
        self.log_volume.path.join(LOG_DIRECTORY_NAME)
    }

    pub(crate) fn get_metadata_path(&self) -> PathBuf {
        self.data_volume.path.join("metadata")
    }

    pub(crate) fn get_start_times_path(&self) -> PathBuf {
        self.data_volume.path.join("start-times")
    }

    pub(crate) fn get_extents_path(&self) -> PathBuf {
        self.data_volume.path.join("extents")
    }

    pub(crate) fn get_database_path(&self, database: DatabaseId) -> PathBuf {
        self.data_volume
            .path
            .join(format!("{DATABASES_DIRECTORY_NAME}/{database}"))
    }

    /// Returns the file or the directory of the state machine of `group`.
    pub(crate) fn get_state_path(&self, group: GroupId) -> PathBuf {
        match group {
            GroupId::Metadata => self.get_metadata_path(),
            GroupId::Database(database) => self.get_database_path(database),
        }
    }

    /// Returns the file that names the history of [`Self::get_state_path`] (R13).
    pub(crate) fn get_history_path(&self, group: GroupId) -> PathBuf {
        match group {
            GroupId::Metadata => self.data_volume.path.join("metadata-history"),
            GroupId::Database(database) => self.get_database_path(database).join("history"),
        }
    }

    pub(crate) fn get_scheduler(&self) -> &Arc<Scheduler> {
        &self.shared_space.scheduler
    }

    pub(crate) fn get_shared_space(&self) -> Arc<SharedSpace> {
        Arc::clone(&self.shared_space)
    }

    /// Returns the free space that extents must leave from now on (Q1).
    pub(crate) fn set_usage(&self, usage: ReplicaUsage) -> u64 {
        *self.usage.write() = usage;
        let protected_bytes = self.get_data_budget().compute_protected_bytes();
        (self.shared_space.protected_bytes).store(protected_bytes, Ordering::Relaxed);
        protected_bytes
    }

    pub(crate) fn get_data_budget(&self) -> DiskBudget {
        let (available_bytes, usage) = (
            self.data_volume.get_space().available_bytes,
            *self.usage.read(),
        );
        DiskBudget {
            total_bytes: usage.stored_bytes + available_bytes,
            available_bytes,
            min_free_bytes: self.min_free_bytes,
            requested_bytes: usage.requested_bytes,
            replica_count: usage.replica_count,
        }
    }

    /// Returns the space of the fuller volume at the last [`Self::refresh_space`].
    pub(crate) fn get_node_space(&self) -> NodeSpace {
        let data_budget = self.get_data_budget();
        let mut space = data_budget.compute_space();
        // The size of a separate log does not depend on the databases' writes.
        if self.log_volume.get_space().available_bytes < self.min_free_bytes {
            let log_budget = DiskBudget {
                available_bytes: self.log_volume.get_space().available_bytes,
                requested_bytes: 0,
                ..data_budget
            };
            space = space.intersect_with(log_budget.compute_space());
        }
        space
    }

    /// Calls [`Volume::refresh_space`] on both volumes.
    pub(crate) fn refresh_space(&self) -> io::Result<()> {
        self.data_volume
            .refresh_space()
            .and(self.log_volume.refresh_space())
    }

    /// Deletes what [`set_aside`] renamed more than `min_age` ago, if `is_replaced` accepts the
    /// group whose data it has. That is `None` for the Raft log, which can have any group's.
    pub(crate) fn remove_corrupt_copies(
        &self,
        min_age: Duration,
        is_replaced: impl Fn(Option<GroupId>) -> bool,
    ) -> io::Result<()> {
        let parse_rename_time = |path: &Path| {
            let milliseconds = path.extension()?.to_str()?.strip_prefix("corrupt-")?;
            milliseconds.parse().ok().map(Duration::from_millis)
        };
        let parse_owner = |path: &Path| {
            if path.with_extension("") == self.get_metadata_path() {
                return Some(GroupId::Metadata);
            }
            let number = path.file_stem()?.to_str()?.parse().ok()?;
            Some(GroupId::Database(DatabaseId(number)))
        };
        let databases_path = self.data_volume.path.join(DATABASES_DIRECTORY_NAME);
        for parent in [
            &self.data_volume.path,
            &self.log_volume.path,
            &databases_path,
        ] {
            for entry in fs::read_dir(parent)? {
                let path = entry?.path();
                let is_due =
                    |time| time + min_age < get_unix_time() && is_replaced(parse_owner(&path));
                match parse_rename_time(&path).map(is_due) {
                    Some(true) if path.is_dir() => pagestage_disk::remove_tree(&path)?,
                    Some(true) => pagestage_disk::remove_file(path)?,
                    _ => {}
                }
            }
        }
        Ok(())
    }
}

fn check_existence(path: &Path) -> Result<bool, NodeError> {
    fs::exists(path).map_err(NodeError::for_file("access", path))
}

/// Refuses a separate log without its data, or the reverse. The node would rebuild the missing part
/// and overwrite the other, and an unmounted device or a wrong key can affect all nodes at once.
fn check_log_location(config: &StoreConfig) -> Result<(), NodeError> {
    let data_path = &config.data_directory;
    let has_entry = |name| check_existence(&data_path.join(name));
    let log_path = match &config.log_directory {
        Some(path) => path,
        None if has_entry(SEPARATE_LOG_FILE_NAME)? => data_path,
        None => return Ok(()),
    }
    .join(LOG_DIRECTORY_NAME);
    if config.log_directory.is_some() && has_entry(LOG_DIRECTORY_NAME)? {
        return Err(NodeError::LogNotMoved {
            found: data_path.join(LOG_DIRECTORY_NAME),
            expected: log_path,
        });
    }
    match check_existence(&log_path)? {
        false if has_entry(DATABASES_DIRECTORY_NAME)? => Err(NodeError::MissingLog(log_path)),
        true if !has_entry(IDENTITY_FILE_NAME)? => Err(NodeError::LogWithoutData(log_path)),
        _ => Ok(()),
    }
}

fn get_unix_time() -> Duration {
    UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Creates a private directory. The sync keeps a power loss from detaching the files in it.
pub(crate) fn create_directory(path: &Path) -> Result<(), NodeError> {
    pagestage_disk::create_directory(path)
        .and_then(|()| sync_parent(path))
        .map_err(NodeError::for_file("create", path))
}

/// Removes a directory tree, if it exists.
pub(crate) fn remove_directory(path: &Path) -> Result<(), NodeError> {
    match pagestage_disk::remove_tree(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.map_err(NodeError::for_file("remove", path)),
    }
}

/// Renames `path` to `path.corrupt-TIME`, and returns that.
pub(crate) fn set_aside(path: &Path) -> Result<PathBuf, NodeError> {
    let saved_path = path.with_extension(format!("corrupt-{}", get_unix_time().as_millis()));
    // Without the sync, a power loss could bring the data back under a later history's stamp.
    pagestage_disk::rename_entry(path, &saved_path)
        .and_then(|()| sync_parent(path))
        .map_err(NodeError::for_file("rename", path))?;
    Ok(saved_path)
}

/// Calls `open`. If the replicated data at `path` is corrupt, sets it aside
/// and calls `open` again, so that the peers rebuild it as they would an empty disk (R7).
pub(crate) fn open_or_replace<T>(
    path: &Path,
    has_peers: bool,
    open: impl Fn() -> Result<T, NodeError>,
) -> Result<T, NodeError> {
    match open() {
        Err(error) if error.is_corrupt() && has_peers => {
            let saved_path = set_aside(path)?;
            tracing::error!(%error, saved_path = %saved_path.display(), "rebuilding corrupt data from peers");
            open()
        }
        result => result,
    }
}
