//! Probes of the hardware, and the publish rate that they permit.

use std::fs::File;
use std::hint::black_box;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result};
use memmap2::{Advice, MmapMut};
use pagestage_client::bulk::{Replication, UploadConfig};
use pagestage_proto::extent_format::{Codec, ExtentEncoder, ExtentIndex};
use pagestage_proto::{
    BlockNumber, BuildId, DatabaseId, ExtentId, Fork, Generation, PAGE_SIZE, Page, hash_page,
};
use procfs::{Current, Meminfo};
use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};

use crate::content::{Content, PageGenerator, PageKey};
use crate::parallel::{count_cores, map_in_threads};
use crate::workload::RooflineSpec;

/// Copies of each extent (R2).
const COPY_COUNT: f64 = 3.0;
const IO_SIZE: usize = 1 << 20;
/// A store writes from huge pages, whose direct I/O needs fewer segments than that of small ones.
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// A store has this many writes of [`IO_SIZE`] in flight, and some disks need them.
const DISK_THREAD_COUNT: usize = 32;
/// The shares of lz4 extents from which the roofline takes the best are multiples of 1 / this.
const CODEC_MIX_STEPS: u32 = 20;
/// Each probe reports its fastest repetition, because interference only slows it.
const REPETITION_COUNT: u32 = 3;

/// A resource that can limit the publish rate.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Resource {
    LocalRead,
    Cpu,
    Network,
    StoreDisk,
}

/// Hardware rates, and the resulting limit. All rates are bytes per second.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Roofline {
    pub core_count: usize,
    /// From the page cache if the indexes fit in available memory, and otherwise from the disk.
    pub local_read_rate: f64,
    /// Hashing and compressing the workload's pages with the best mix of codecs, and the checks of
    /// the three copies by the store, on the cores that each has.
    pub cpu_rate: f64,
    pub network_rate: f64,
    pub store_disk_rate: f64,
    /// False if the file system refused `O_DIRECT`, so that the disk probes were buffered.
    pub direct_io: bool,
    /// Index bytes per stored byte of one copy.
    pub compression_ratio: f64,
    /// The limit, in index bytes: the least of the rates above, given copies and compression.
    pub publish_rate: f64,
    pub limiting_resource: Resource,
}

impl Roofline {
    /// Returns the limit of several machines that publish to one store. The probed rates are those
    /// of the first machine.
    pub fn combine(machines: impl Iterator<Item = Self>) -> Option<Self> {
        let machines = Vec::from_iter(machines);
        let mut combined = machines.first()?.clone();
        let mean_ratio = machines
            .iter()
            .map(|machine| machine.compression_ratio)
            .sum::<f64>()
            / machines.len() as f64;
        let store_rate = combined.store_disk_rate * mean_ratio / COPY_COUNT;
        combined.publish_rate = machines.iter().map(|machine| machine.publish_rate).sum();
        if store_rate < combined.publish_rate {
            (combined.publish_rate, combined.limiting_resource) = (store_rate, Resource::StoreDisk);
        }
        Some(combined)
    }
}

/// Probes the machine and the disk of `directory`, for indexes of the given contents and sizes.
pub fn probe_roofline(
    spec: &RooflineSpec,
    directory: &Path,
    upload: &UploadConfig,
    indexes: &[(Content, u64)],
) -> Result<Roofline> {
    let probe = Probe {
        io_count: spec.probe_size.0 as usize / IO_SIZE,
    };
    let index_bytes: u64 = indexes.iter().map(|(_, size)| size).sum();
    let fits_in_memory = Meminfo::current()?
        .mem_available
        .is_none_or(|available| index_bytes < available);
    let disk = probe
        .probe_disk(directory, fits_in_memory)
        .with_context(|| format!("cannot probe the disk of {}", directory.display()))?;
    let sample = generate_sample(indexes, index_bytes)?;
    let configured_codec = probe.probe_cpu(upload.codec, &sample)?;
    let fast_codec = match upload.codec.replace_zstd() {
        codec if upload.adaptive_codec && codec != upload.codec => {
            probe.probe_cpu(codec, &sample)?
        }
        _ => configured_codec,
    };
    let store_disk_rate = spec
        .store_disk_rate
        .map_or(disk.write_rate, |rate| rate.0 as f64);
    let network_rate = match spec.network_rate {
        Some(rate) => rate.0 as f64,
        None => probe
            .probe_loopback()
            .context("cannot probe the loopback interface")?,
    };

    // Loopback carries every copy, and the link to a remote store only those that are not relayed.
    let sent_copy_count = match (spec.network_rate, upload.replication) {
        (Some(_), Replication::Relay) => 1.0,
        _ => COPY_COUNT,
    };
    let compute_roofline = |step: u32| {
        let fast_share = f64::from(step) / f64::from(CODEC_MIX_STEPS);
        let mix_rates = |configured: f64, fast: f64| {
            ((1.0 - fast_share) / configured + fast_share / fast).recip()
        };
        let cpu_rate = combine_cpu_rates(
            spec,
            mix_rates(configured_codec.encode_rate, fast_codec.encode_rate),
            mix_rates(configured_codec.check_rate, fast_codec.check_rate),
        );
        let compression_ratio = mix_rates(configured_codec.ratio, fast_codec.ratio);
        let (limiting_resource, publish_rate) = [
            (Resource::LocalRead, disk.read_rate),
            (Resource::Cpu, cpu_rate),
            (
                Resource::Network,
                network_rate * compression_ratio / sent_copy_count,
            ),
            (
                Resource::StoreDisk,
                store_disk_rate * compression_ratio / COPY_COUNT,
            ),
        ]
        .into_iter()
        .min_by(|left, right| left.1.total_cmp(&right.1))
        .expect("the array is not empty");
        Roofline {
            core_count: count_cores(),
            local_read_rate: disk.read_rate,
            cpu_rate,
            network_rate,
            store_disk_rate,
            direct_io: disk.is_direct,
            compression_ratio,
            publish_rate,
            limiting_resource,
        }
    };
    Ok(((0..=CODEC_MIX_STEPS).rev().map(compute_roofline))
        .max_by(|left, right| left.publish_rate.total_cmp(&right.publish_rate))
        .expect("the range is not empty"))
}

/// Returns the limit that the CPUs of all nodes set. Both rates are those of this node's cores.
fn combine_cpu_rates(spec: &RooflineSpec, encode_rate: f64, check_rate: f64) -> f64 {
    match (spec.store_core_count, spec.network_rate) {
        (Some(store_core_count), _) => {
            encode_rate.min(check_rate * f64::from(store_core_count.get()) / count_cores() as f64)
        }
        // The store is on other machines, whose cores are unknown.
        (None, Some(_)) => encode_rate,
        (None, None) => (encode_rate.recip() + check_rate.recip()).recip(),
    }
}

/// Returns [`IO_SIZE`] of pages in which each content has the share that it has of `index_bytes`.
fn generate_sample(indexes: &[(Content, u64)], index_bytes: u64) -> Result<Vec<Page>> {
    const PAGE_COUNT: u64 = (IO_SIZE / PAGE_SIZE) as u64;
    let generate_page = |page_index: u64| {
        let offset = index_bytes * page_index / PAGE_COUNT;
        let mut end = 0;
        let content = indexes.iter().find_map(|(content, size)| {
            end += size;
            (offset < end).then_some(content)
        });
        let key = PageKey {
            seed: 0,
            block: BlockNumber((offset / PAGE_SIZE as u64) as u32),
            version: 1,
        };
        let mut page = [0; PAGE_SIZE];
        PageGenerator::new(content.unwrap_or(&Content::default()))?.fill_page(key, &mut page);
        Ok(page)
    };
    (0..PAGE_COUNT).map(generate_page).collect()
}

/// Rates in index bytes per second, on all cores of this node.
#[derive(Clone, Copy)]
struct CodecRates {
    encode_rate: f64,
    /// One holder decodes every page, and the others check the frames' checksums.
    check_rate: f64,
    ratio: f64,
}

struct DiskRates {
    write_rate: f64,
    read_rate: f64,
    is_direct: bool,
}

struct Probe {
    /// Operations of [`IO_SIZE`] bytes per repetition, over all threads.
    io_count: usize,
}

impl Probe {
    /// Returns the rate at which one thread per element of `states` runs `operation`, which gets
    /// the thread's state, an aligned buffer of random bytes, and the thread's byte offset.
    fn measure_rate<S: Send>(
        &self,
        states: &mut [S],
        operation: impl Fn(&mut S, &mut [u8], u64) -> Result<()> + Sync,
    ) -> Result<f64> {
        let thread_io_count = self.io_count.div_ceil(states.len());
        let total_bytes = states.len() * thread_io_count * IO_SIZE;
        let allocate_buffer = |_| {
            let mut allocation = MmapMut::map_anon(2 * HUGE_PAGE_BYTES)?;
            // Without transparent huge pages, the store has none either.
            let _ = allocation.advise(Advice::HugePage);
            rand::fill(&mut allocation[..]);
            anyhow::Ok(allocation)
        };
        let mut allocations = (0..states.len())
            .map(allocate_buffer)
            .collect::<Result<Vec<_>>>()?;
        let mut best_rate: f64 = 0.0;
        for _ in 0..REPETITION_COUNT {
            let start = Instant::now();
            map_in_threads(
                states.iter_mut().zip(&mut allocations),
                |(state, allocation)| {
                    let padding = allocation.as_ptr().align_offset(HUGE_PAGE_BYTES);
                    let buffer = &mut allocation[padding..][..IO_SIZE];
                    (0..thread_io_count)
                        .try_for_each(|index| operation(state, buffer, (index * IO_SIZE) as u64))
                },
            )?;
            best_rate = best_rate.max(total_bytes as f64 / start.elapsed().as_secs_f64());
        }
        Ok(best_rate)
    }

    fn probe_disk(&self, directory: &Path, reads_from_cache: bool) -> Result<DiskRates> {
        let file_size = (self.io_count.div_ceil(DISK_THREAD_COUNT) * IO_SIZE) as u64;
        let mut files = (0..DISK_THREAD_COUNT)
            .map(|_| tempfile::tempfile_in(directory))
            .collect::<Result<Vec<_>, _>>()?;
        let set_flags = |files: &[File], flags| {
            files
                .iter()
                .try_for_each(|file| rustix::fs::fcntl_setfl(file, flags))
        };

        let is_direct = set_flags(&files, OFlags::DIRECT).is_ok();
        // Each repetition appends: a store writes new blocks, which is slower than overwriting.
        let write_rate = self.measure_rate(&mut files, |file, buffer, offset| {
            file.write_all(buffer)?;
            if offset + IO_SIZE as u64 == file_size {
                file.sync_data()?;
            }
            Ok(())
        })?;
        if reads_from_cache {
            // The first repetition fills the page cache.
            set_flags(&files, OFlags::empty())?;
        }
        let read_rate = self.measure_rate(&mut files, |file, buffer, offset| {
            Ok(file.read_exact_at(buffer, offset)?)
        })?;
        Ok(DiskRates {
            write_rate,
            read_rate,
            is_direct,
        })
    }

    /// Encodes `pages` as extents, and checks those as their holders do.
    fn probe_cpu(&self, codec: Codec, pages: &[Page]) -> Result<CodecRates> {
        fn encode_extent<'a>(encoder: &'a mut ExtentEncoder, pages: &[Page]) -> &'a [u8] {
            let build = BuildId {
                database: DatabaseId(0),
                generation: Generation(1),
            };
            let mut extent = encoder.begin_extent(
                ExtentId { build, sequence: 0 },
                Fork::MAIN,
                0..pages.len() as u32,
            );
            pages
                .iter()
                .for_each(|page| extent.push_page(page, hash_page(page)));
            black_box(extent.finish().1)
        }
        let mut encoders: Vec<_> = (0..count_cores())
            .map(|_| ExtentEncoder::new(codec))
            .collect();
        let extent = encode_extent(&mut encoders[0], pages).to_vec();
        let encode_rate = self.measure_rate(&mut encoders, |encoder, _, _| {
            encode_extent(encoder, pages);
            Ok(())
        })?;
        let check_rate = self.measure_rate(&mut encoders, |_, _, _| {
            for verify_pages in [true, false, false] {
                ExtentIndex::validate(&extent, verify_pages)?;
            }
            Ok(())
        })?;
        Ok(CodecRates {
            encode_rate,
            check_rate,
            ratio: IO_SIZE as f64 / extent.len() as f64,
        })
    }

    fn probe_loopback(&self) -> Result<f64> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let mut endpoints = Vec::new();
        for _ in 0..count_cores().div_ceil(2) {
            endpoints.push((TcpStream::connect(listener.local_addr()?)?, true));
            endpoints.push((listener.accept()?.0, false));
        }
        let endpoint_rate =
            self.measure_rate(&mut endpoints, |(stream, is_sender), buffer, _| {
                Ok(if *is_sender {
                    stream.write_all(buffer)
                } else {
                    stream.read_exact(buffer)
                }?)
            })?;
        // Each byte passes two endpoints.
        Ok(endpoint_rate / 2.0)
    }
}

#[cfg(test)]
mod tests {
    use bytesize::ByteSize;

    use super::*;
    use crate::content::ContentPreset;

    #[test]
    fn cpu_rate_includes_the_store_on_shared_and_on_separate_cores() {
        let mut spec = RooflineSpec::default();
        assert_eq!(combine_cpu_rates(&spec, 8.0, 8.0), 4.0);
        spec.network_rate = Some(ByteSize(1));
        assert_eq!(combine_cpu_rates(&spec, 8.0, 1.0), 8.0);
        spec.store_core_count = std::num::NonZero::new(2 * count_cores() as u32);
        assert_eq!(combine_cpu_rates(&spec, 8.0, 1.0), 2.0);
        assert_eq!(combine_cpu_rates(&spec, 8.0, 5.0), 8.0);
    }

    #[test]
    fn roofline_accounts_for_copies_and_compression() {
        let spec = RooflineSpec {
            probe_size: ByteSize::mib(8),
            network_rate: None,
            store_disk_rate: Some(ByteSize(900)),
            store_core_count: None,
        };
        let directory = tempfile::tempdir().unwrap();
        // Equal sizes at ratios 2 and 1 give 4/3.
        let indexes = [ContentPreset::Spatial, ContentPreset::Incompressible]
            .map(|preset| (Content::Preset(preset), 1 << 20));
        let roofline =
            probe_roofline(&spec, directory.path(), &UploadConfig::default(), &indexes).unwrap();
        assert_eq!(roofline.limiting_resource, Resource::StoreDisk);
        assert!(
            (390.0..410.0).contains(&roofline.publish_rate),
            "{roofline:?}"
        );
        assert_eq!(directory.path().read_dir().unwrap().count(), 0);
    }
}
