//! Memory, descriptor, disk and network accounting from the kernel.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use procfs::process::Process;
use procfs::{CurrentSI, KernelStats, ProcResult};
use serde::{Deserialize, Serialize};
use walkdir::WalkDir;

/// The unit of `st_blocks` and of `/proc/diskstats`.
const SECTOR_SIZE: u64 = 512;

/// Sums over a group of processes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessUsage {
    pub process_count: u32,
    /// Resident anonymous memory.
    pub private_memory_bytes: u64,
    /// Each process's peak resident set since it started, including shared and file pages.
    pub peak_resident_bytes: u64,
    #[serde(default)]
    pub page_table_bytes: u64,
    pub descriptor_count: u64,
    /// Bytes that the processes have dirtied in the page cache or written directly since they started.
    pub written_bytes: u64,
}

impl ProcessUsage {
    fn add_process(&mut self, pid: u32) -> ProcResult<()> {
        let process = Process::new(pid as i32)?;
        let (status, descriptor_count) = (process.status()?, process.fd_count()?);
        self.process_count += 1;
        self.private_memory_bytes += status.rssanon.unwrap_or(0) * 1024;
        self.peak_resident_bytes += status.vmhwm.unwrap_or(0) * 1024;
        self.page_table_bytes += status.vmpte.unwrap_or(0) * 1024;
        self.descriptor_count += descriptor_count as u64;
        self.written_bytes += process.io()?.write_bytes;
        Ok(())
    }
}

/// Sums the usage of those of `pids` that are running.
pub fn read_process_usage(pids: impl IntoIterator<Item = u32>) -> ProcessUsage {
    let mut usage = ProcessUsage::default();
    for pid in pids {
        // `process_count` shows a process that has exited.
        let _ = usage.add_process(pid);
    }
    usage
}

/// Lists the regular files under `directory`, skipping those that are deleted meanwhile, and the
/// page cache that a configured staging directory contains.
pub fn list_files(directory: &Path) -> impl Iterator<Item = (PathBuf, Metadata)> + use<> {
    let entries = WalkDir::new(directory).into_iter();
    entries
        .filter_entry(|entry| entry.file_name() != "page-cache")
        .filter_map(|entry| {
            let entry = entry.ok()?;
            let metadata = entry
                .path()
                .symlink_metadata()
                .ok()
                .filter(Metadata::is_file)?;
            Some((entry.into_path(), metadata))
        })
}

/// Returns the bytes allocated to the files under `directories`.
pub fn measure_disk_usage(directories: &[PathBuf]) -> u64 {
    let files = directories
        .iter()
        .flat_map(|directory| list_files(directory));
    files
        .map(|(_, metadata)| metadata.blocks() * SECTOR_SIZE)
        .sum()
}

/// Returns the bytes written since boot to the block device that holds `path`, if it has one.
pub fn read_device_written_bytes(path: &Path) -> Option<u64> {
    let device = path.metadata().ok()?.dev();
    let mut devices = procfs::diskstats().ok()?.into_iter();
    let statistics = devices
        .find(|entry| rustix::fs::makedev(entry.major as u32, entry.minor as u32) == device)?;
    Some(statistics.sectors_written * SECTOR_SIZE)
}

/// Returns the bytes sent since boot on all network interfaces, including loopback.
pub fn read_network_sent_bytes() -> Option<u64> {
    Some(
        procfs::net::dev_status()
            .ok()?
            .values()
            .map(|interface| interface.sent_bytes)
            .sum(),
    )
}

/// Returns the microseconds since boot for which the average core was runnable, but a virtual machine's
/// host did not run it.
pub fn read_steal_time_us() -> Option<u64> {
    let statistics = KernelStats::current().ok()?;
    (statistics.total.steal_ms()? * 1000).checked_div(statistics.cpu_time.len() as u64)
}
