//! The disk space, memory, descriptors and CPU time of a local store and its servers.

use std::collections::HashSet;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::SystemTime;

use anyhow::Result;
use pagestage_cluster::LocalCluster;
use procfs::process::Process;

use super::RunningServer;
use super::series::KILLED_NODE;
use crate::bench::machine::get_cpu_seconds;

pub(super) const LEVEL_NAMES: [&str; 8] = [
    "Store: disk without Raft logs, MB",
    "Store: Raft logs, MB",
    "Store: memory, MB",
    "Store: descriptors",
    "Servers: disk without pg_wal, MB",
    "Servers: pg_wal, MB",
    "Servers: memory, MB",
    "Servers: descriptors",
];

pub(super) struct Usage {
    pub time: SystemTime,
    /// Memory is anonymous and resident. The store's memory and descriptors omit [`KILLED_NODE`].
    pub levels: [f64; LEVEL_NAMES.len()],
    /// Of the store, and of the servers.
    pub cpu_seconds: [f64; 2],
}

pub(super) fn measure_usage(cluster: &LocalCluster, servers: &[RunningServer]) -> Result<Usage> {
    let postmasters = servers.iter().map(|server| server.0.get_pid());
    let postmasters = postmasters.collect::<Result<HashSet<u32>>>()?;
    let nodes = cluster.list_nodes();
    let store_pids =
        HashSet::<u32>::from_iter(nodes.iter().filter_map(|node| cluster.get_pid(*node)));
    let killed_pid = cluster.get_pid(KILLED_NODE);
    let (time, mut levels, mut cpu_seconds) = (SystemTime::now(), [[0.0; 4]; 2], [0.0; 2]);
    // A process can exit at any time.
    for (process, stat) in (procfs::process::all_processes()?.flatten())
        .filter_map(|process| process.stat().ok().map(|stat| (process, stat)))
    {
        let (pid, parent_pid) = (stat.pid as u32, stat.ppid as u32);
        let is_server = postmasters.contains(&pid) || postmasters.contains(&parent_pid);
        if !is_server && !store_pids.contains(&pid) {
            continue;
        }
        let group = usize::from(is_server);
        cpu_seconds[group] += get_cpu_seconds(&stat);
        if Some(pid) != killed_pid {
            levels[group][2] += read_memory_bytes(&process) as f64 / 1e6;
            levels[group][3] += process.fd_count().unwrap_or(0) as f64;
        }
    }
    let directories = (nodes
        .iter()
        .map(|node| (0, cluster.get_node_directory(*node).join("data"), "log")))
    .chain(
        servers
            .iter()
            .map(|server| (1, server.0.get_data_directory(), "pg_wal")),
    );
    for (group, directory, log_name) in directories {
        let log_bytes = sum_file_sizes(&directory.join(log_name));
        levels[group][0] += sum_file_sizes(&directory).saturating_sub(log_bytes) as f64 / 1e6;
        levels[group][1] += log_bytes as f64 / 1e6;
    }
    Ok(Usage {
        time,
        levels: levels.as_flattened().try_into()?,
        cpu_seconds,
    })
}

fn read_memory_bytes(process: &Process) -> u64 {
    process
        .status()
        .ok()
        .and_then(|status| status.rssanon)
        .unwrap_or(0)
        * 1024
}

/// Returns the allocated bytes below `path`. A file that is deleted meanwhile counts as empty.
fn sum_file_sizes(path: &Path) -> u64 {
    match path.symlink_metadata() {
        Ok(metadata) if metadata.is_dir() => {
            let entries = path.read_dir().into_iter().flatten().flatten();
            entries.map(|entry| sum_file_sizes(&entry.path())).sum()
        }
        metadata => metadata.map_or(0, |metadata| metadata.blocks() * 512),
    }
}
