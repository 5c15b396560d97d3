//! The kernel's counters of a machine's CPUs, network, disks and memory over time.

use std::ops::Range;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use procfs::{Current, CurrentSI, KernelStats, Meminfo};
use serde::{Deserialize, Serialize};

use crate::bench::phases::get_duration;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
const SECTOR_SIZE: f64 = 512.0;

/// The unit of each counter's rate per second.
pub(super) const RATE_NAMES: [&str; 8] = [
    "cores in user mode",
    "cores in the kernel",
    "cores stolen",
    "MB/s received",
    "MB/s sent",
    "MB/s read from disk",
    "MB/s written to disk",
    "busy disks",
];

pub(super) type Counters = [f64; RATE_NAMES.len()];

/// The unit of each level.
pub(super) const LEVEL_NAMES: [&str; 2] = ["MB of anonymous and shared memory", "MB on disk"];

type Levels = [f64; LEVEL_NAMES.len()];

#[derive(Serialize, Deserialize)]
pub(super) struct MachineRecord {
    pub core_count: usize,
    samples: Vec<(SystemTime, Counters, Levels)>,
}

impl MachineRecord {
    /// Samples the counters until `is_finished` returns true. The disk's level is that of the file
    /// system of `directory`.
    pub fn record_until(directory: &Path, is_finished: impl Fn() -> bool) -> Result<Self> {
        let read_sample =
            || anyhow::Ok((SystemTime::now(), read_counters()?, read_levels(directory)?));
        let mut samples = vec![read_sample()?];
        while !is_finished() {
            std::thread::sleep(SAMPLE_INTERVAL);
            samples.push(read_sample()?);
        }
        Ok(Self {
            core_count: std::thread::available_parallelism()?.get(),
            samples,
        })
    }

    /// Returns the mean rates between the samples that enclose `interval`, or until the last sample of a
    /// machine that stopped earlier.
    pub fn compute_rates(&self, interval: &Range<SystemTime>) -> Result<Counters> {
        let first = (self.samples.iter()).rfind(|(time, ..)| *time <= interval.start);
        let last = (self.samples.iter()).find(|(time, ..)| *time > interval.end);
        let (first, last) = (first.zip(last.or(self.samples.last())))
            .with_context(|| format!("a machine's record starts after {interval:?}"))?;
        let seconds = get_duration(&(first.0..last.0)).as_secs_f64();
        Ok(std::array::from_fn(|index| {
            (last.1[index] - first.1[index]) / seconds
        }))
    }

    /// Returns the minimum and the maximum of each level within `interval`.
    pub fn find_level_ranges(&self, interval: &Range<SystemTime>) -> [[f64; 2]; LEVEL_NAMES.len()] {
        let samples = (self.samples.iter()).filter(|(time, ..)| interval.contains(time));
        std::array::from_fn(|index| {
            let values = samples.clone().map(|(.., levels)| levels[index]);
            [f64::min, f64::max].map(|select| values.clone().fold(f64::NAN, select))
        })
    }
}

/// Returns the CPU time of a process and of its children that have exited.
pub(super) fn get_cpu_seconds(stat: &procfs::process::Stat) -> f64 {
    (stat.utime + stat.stime + (stat.cutime + stat.cstime) as u64) as f64
        / procfs::ticks_per_second() as f64
}

fn read_levels(directory: &Path) -> Result<Levels> {
    let memory = Meminfo::current()?;
    let disk = nix::sys::statvfs::statvfs(directory)
        .with_context(|| format!("cannot examine {directory:?}"))?;
    Ok([
        (memory.anon_pages.unwrap_or(0) + memory.shmem.unwrap_or(0)) as f64 / 1e6,
        ((disk.blocks() - disk.blocks_free()) * disk.fragment_size()) as f64 / 1e6,
    ])
}

fn read_counters() -> Result<Counters> {
    let cpu = KernelStats::current()?.total;
    let kernel_ms = cpu.system_ms() + cpu.irq_ms().unwrap_or(0) + cpu.softirq_ms().unwrap_or(0);
    // A tunnel's traffic also passes the interface below it, so only the busiest one counts.
    // Loopback counts only on a machine without another interface.
    let interface = (procfs::net::dev_status()?.into_values())
        .max_by_key(|interface| {
            (
                interface.name != "lo",
                interface.recv_bytes + interface.sent_bytes,
            )
        })
        .context("the machine has no network interface")?;
    let mut disks = procfs::diskstats()?;
    // Partitions and loop devices repeat the traffic of their disk.
    disks.retain(|disk| Path::new(&format!("/sys/block/{}/device", disk.name)).exists());
    let sum_disks =
        |get_value: fn(&procfs::DiskStat) -> u64| disks.iter().map(get_value).sum::<u64>() as f64;
    Ok([
        (cpu.user_ms() + cpu.nice_ms()) as f64 / 1e3,
        kernel_ms as f64 / 1e3,
        cpu.steal_ms().unwrap_or(0) as f64 / 1e3,
        interface.recv_bytes as f64 / 1e6,
        interface.sent_bytes as f64 / 1e6,
        sum_disks(|disk| disk.sectors_read) * SECTOR_SIZE / 1e6,
        sum_disks(|disk| disk.sectors_written) * SECTOR_SIZE / 1e6,
        sum_disks(|disk| disk.time_in_progress) / 1e3,
    ])
}
