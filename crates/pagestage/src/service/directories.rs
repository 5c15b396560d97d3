//! The node's directories: exclusive use, the writer identity, free space and restart cleanup.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File, OpenOptions, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use pagestage_proto::{RelationId, WriterId};

use crate::page_cache;
use crate::staging::file::get_occupied_bytes;
use crate::staging::segment::SEGMENT_EXTENSION;
use crate::staging::usage::FileSystem;
use crate::{Error, NodeConfig, Result, writer_id};

/// A killed predecessor keeps its locks until it has exited.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(10);

pub(crate) struct NodeDirectories {
    pub writer_id: WriterId,
    staging: Vec<StagingDirectory>,
    page_cache: Vec<PathBuf>,
    min_free_bytes: u64,
    /// Locked, so that two services cannot fence each other under one identity.
    _writer_id_file: File,
}

struct StagingDirectory {
    path: PathBuf,
    /// Locked, so that another node's restart cannot delete this node's segments.
    handle: File,
    device: u64,
}

impl NodeDirectories {
    pub fn open(config: &NodeConfig) -> Result<Self> {
        create_directory(&config.data_directory)?;
        let staging = config
            .get_staging_directories()
            .into_iter()
            .map(StagingDirectory::open)
            .collect::<Result<_>>()?;
        let mut page_cache = config.get_page_cache_directories();
        if config.page_cache.max_size.0 > 0 {
            page_cache
                .iter()
                .try_for_each(|path| create_directory(path))?;
        }
        page_cache.retain(|path| path.exists());
        let directories = Self {
            page_cache,
            writer_id: writer_id::load_writer_id(&config.data_directory)?,
            staging,
            min_free_bytes: config.staging.min_free_space.0,
            _writer_id_file: open_locked(&writer_id::get_path(&config.data_directory))?,
        };
        if let Err(error) = directories.remove_unused_cache(config) {
            tracing::warn!(%error, "files remain in the unused default page cache directory");
        }
        Ok(directories)
    }

    /// Deletes the cache that a shutdown has saved before staging directories were configured (L5).
    fn remove_unused_cache(&self, config: &NodeConfig) -> Result<()> {
        let Ok(directory) = config.get_default_page_cache_directory().canonicalize() else {
            return Ok(());
        };
        if (self.page_cache.iter().flat_map(fs::canonicalize)).any(|path| path == directory) {
            return Ok(());
        }
        let mut paths = list_files([&directory], page_cache::FILE_EXTENSION)?;
        paths.push(directory.join(page_cache::SNAPSHOT_FILE_NAME));
        paths.iter().try_for_each(|path| {
            remove_segment(path).map_err(|error| Error::from_io("delete", path, &error))
        })
    }

    /// Returns how many more bytes can be striped evenly over the directories before one of their
    /// file systems reaches the free-space floor (S8).
    pub fn measure_free_bytes(&self) -> Result<u64> {
        Ok(self.count_striped_bytes(&self.measure_file_systems(false)?))
    }

    /// Like [`Self::measure_free_bytes`], from a measurement.
    pub(super) fn count_striped_bytes(&self, file_systems: &[FileSystem]) -> u64 {
        let count_directory_bytes =
            |system: &FileSystem| system.free_bytes / system.directory_indexes.len() as u64;
        let least_bytes = file_systems.iter().map(count_directory_bytes).min();
        (least_bytes.unwrap_or(0)).saturating_mul(self.staging.len() as u64)
    }

    /// With `needs_occupied_bytes`, it also lists the segment files.
    pub(super) fn measure_file_systems(
        &self,
        needs_occupied_bytes: bool,
    ) -> Result<Vec<FileSystem>> {
        let mut indexes_by_device = BTreeMap::<u64, Vec<usize>>::new();
        for (index, directory) in self.staging.iter().enumerate() {
            indexes_by_device
                .entry(directory.device)
                .or_default()
                .push(index);
        }
        let is_full = pagestage_fault::is_triggered("manager.staging.disk_full");
        let measure_file_system = |directory_indexes: Vec<usize>| {
            // Read before the free space, which includes whatever is allocated in between.
            let listed_paths = (directory_indexes.iter().filter(|_| needs_occupied_bytes))
                .map(|&index| &self.staging[index].path);
            // A file that was deleted after the listing occupies nothing.
            let files =
                (list_files(listed_paths, SEGMENT_EXTENSION)?.into_iter()).flat_map(fs::metadata);
            let occupied_bytes = files.map(|metadata| get_occupied_bytes(&metadata)).sum();
            let directory = &self.staging[directory_indexes[0]];
            let usage = rustix::fs::fstatvfs(&directory.handle).map_err(|errno| {
                Error::from_io("measure the free space of", &directory.path, &errno.into())
            })?;
            let free_bytes = match is_full {
                true => 0,
                false => usage.f_bavail.saturating_mul(usage.f_frsize),
            };
            Ok(FileSystem {
                directory_indexes,
                free_bytes: free_bytes.saturating_sub(self.min_free_bytes),
                occupied_bytes,
            })
        };
        indexes_by_device
            .into_values()
            .map(measure_file_system)
            .collect()
    }

    pub(super) fn list_devices(&self) -> Vec<u64> {
        Vec::from_iter(self.staging.iter().map(|directory| directory.device))
    }

    /// Deletes every segment file. It works from the directory listing, so it does not matter
    /// which files an interrupted deletion has left (S7).
    pub fn remove_segments(&self) -> Result<()> {
        for path in self.list_segments()? {
            remove_segment(&path).map_err(|error| Error::from_io("delete", &path, &error))?;
            pagestage_fault::hit("manager.start.segment_unlinked");
        }
        Ok(())
    }

    /// Deletes the page cache files, except those of the relations that `is_kept` selects.
    pub fn remove_cache_files(&self, is_kept: impl Fn(RelationId) -> bool) -> Result<()> {
        for path in list_files(&self.page_cache, page_cache::FILE_EXTENSION)? {
            if !page_cache::parse_path(&path).is_some_and(|(_, relation)| is_kept(relation)) {
                remove_segment(&path).map_err(|error| Error::from_io("delete", &path, &error))?;
            }
        }
        Ok(())
    }

    fn list_segments(&self) -> Result<Vec<PathBuf>> {
        let directories = self.staging.iter().map(|directory| &directory.path);
        list_files(directories, SEGMENT_EXTENSION)
    }
}

fn list_files<'a>(
    directories: impl IntoIterator<Item = &'a PathBuf>,
    extension: &str,
) -> Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for directory in directories {
        let convert_error = |error| Error::from_io("list", directory, &error);
        for entry in fs::read_dir(directory).map_err(convert_error)? {
            let path = entry.map_err(convert_error)?.path();
            if path.extension() == Some(extension.as_ref()) {
                paths.push(path);
            }
        }
    }
    Ok(paths)
}

impl StagingDirectory {
    fn open(path: PathBuf) -> Result<Self> {
        create_directory(&path)?;
        let handle = open_locked(&path)?;
        let device = handle
            .metadata()
            .map_err(|error| Error::from_io("stat", &path, &error))?
            .dev();
        Ok(Self {
            path,
            handle,
            device,
        })
    }
}

fn remove_segment(path: &Path) -> io::Result<()> {
    // Truncation frees the blocks even if a process that outlived its service holds a handle.
    let _ = OpenOptions::new().write(true).truncate(true).open(path);
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

fn create_directory(path: &Path) -> Result<()> {
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(path)
        .map_err(|error| Error::from_io("create", path, &error))
}

fn open_locked(path: &Path) -> Result<File> {
    let file = File::open(path).map_err(|error| Error::from_io("open", path, &error))?;
    let start_time = Instant::now();
    let error = loop {
        match file.try_lock() {
            Ok(()) => return Ok(file),
            Err(TryLockError::WouldBlock) if start_time.elapsed() < LOCK_TIMEOUT => {
                std::thread::sleep(LOCK_RETRY_INTERVAL)
            }
            Err(TryLockError::WouldBlock) => {
                break io::Error::other("a compute node is already using it");
            }
            Err(TryLockError::Error(error)) => break error,
        }
    };
    Err(Error::from_io("lock", path, &error))
}
