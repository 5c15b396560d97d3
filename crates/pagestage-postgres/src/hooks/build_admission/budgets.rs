//! Measures the space for a build's pages, and for the server's sort files.

use std::collections::BTreeMap;
use std::ffi::CStr;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use pagestage::StorageManager;
use pagestage_sizing::{Budget, Budgets};
use pgrx::pg_sys;

use crate::error::{PathContext, Result};
use crate::shared::node;

/// A parallel sort uses no more tablespaces.
const MAX_TABLESPACE_COUNT: usize = 8;

/// Also returns the processes whose builds have staging space.
pub fn measure_budgets(manager: &StorageManager) -> Result<(Budgets, Vec<u32>)> {
    let space = manager.measure_staging_space()?;
    let create_budget = |max_bytes: u64, held_bytes| Budget {
        available_bytes: max_bytes.saturating_sub(held_bytes),
        max_bytes,
    };
    let mut budgets = Budgets {
        quota: create_budget(space.max_quota_bytes, space.build_bytes),
        staging_disks: create_budget(space.max_disk_bytes, space.build_bytes),
        sort_disks: None,
    };
    let reservations = node::get_node().builds.list_sort_reservations();
    let (mut free_bytes_by_device, mut bytes_by_pid) = (BTreeMap::new(), BTreeMap::new());
    for directory in list_temporary_directories() {
        let parent = directory.parent().expect("it is inside a tablespace");
        let usage = (rustix::fs::statvfs(parent).map_err(std::io::Error::from))
            .with_path("measure the free space of", parent)?;
        let device = parent.metadata().with_path("stat", parent)?.dev();
        free_bytes_by_device.insert(device, usage.f_bavail.saturating_mul(usage.f_frsize));
        for entry in directory.read_dir().into_iter().flatten().flatten() {
            let pid = parse_creator_pid(&entry.file_name().to_string_lossy());
            *bytes_by_pid.entry(pid).or_default() += measure_files(&entry.path());
        }
    }
    // The files of queries also end, so they cannot refuse a build.
    let written_bytes: u64 = bytes_by_pid.values().sum();
    let count_unwritten = |&(pid, reserved_bytes): &(u32, u64)| {
        reserved_bytes.saturating_sub(*bytes_by_pid.get(&Some(pid)).unwrap_or(&0))
    };
    let held_bytes = written_bytes + reservations.iter().map(count_unwritten).sum::<u64>();
    if (free_bytes_by_device.keys()).all(|device| space.devices.contains(device)) {
        let max_bytes = space.max_disk_bytes + written_bytes;
        budgets.staging_disks = create_budget(max_bytes, space.build_bytes + held_bytes);
    } else {
        let max_bytes = free_bytes_by_device.values().sum::<u64>() + written_bytes;
        budgets.sort_disks = Some(create_budget(max_bytes, held_bytes));
    }
    Ok((budgets, space.builder_pids))
}

/// Returns the directories of this transaction's temporary files. They may not exist yet.
fn list_temporary_directories() -> Vec<PathBuf> {
    let mut tablespaces = [pg_sys::Oid::INVALID; MAX_TABLESPACE_COUNT];
    let mut path = [0; pg_sys::MAXPGPATH as usize];
    // SAFETY: a transaction is in progress, and the buffers have the required lengths.
    unsafe {
        pg_sys::PrepareTempTablespaces();
        let count = pg_sys::GetTempTablespaces(tablespaces.as_mut_ptr(), tablespaces.len() as i32);
        let mut directories = Vec::from_iter(tablespaces[..count.max(1) as usize].iter().map(
            |&tablespace| {
                let tablespace = match tablespace {
                    pg_sys::Oid::INVALID => pg_sys::MyDatabaseTableSpace,
                    tablespace => tablespace,
                };
                pg_sys::TempTablespacePath(path.as_mut_ptr(), tablespace);
                PathBuf::from(&*CStr::from_ptr(path.as_ptr()).to_string_lossy())
            },
        ));
        directories.sort();
        directories.dedup();
        directories
    }
}

/// A file is named `pgsql_tmpPID.N`, and the directory of a parallel sort `pgsql_tmpPID.N.fileset`.
fn parse_creator_pid(name: &str) -> Option<u32> {
    let (pid, _) = name.strip_prefix("pgsql_tmp")?.split_once('.')?;
    pid.parse().ok()
}

/// Returns the disk space of a file or a directory; 0 if it has been deleted.
fn measure_files(path: &Path) -> u64 {
    match path.read_dir() {
        Ok(entries) => (entries.flatten().map(|entry| measure_files(&entry.path()))).sum(),
        Err(_) => path
            .metadata()
            .map_or(0, |metadata| metadata.blocks() * 512),
    }
}
