//! The shared memory of a read-only node.

use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::SeqCst};

use bytesize::ByteSize;
use pagestage_proto::{FORK_COUNT, Generation, Lsn, PAGE_SIZE};
use pagestage_shmem::{CacheAligned, ExitFlag, Layout, Region, RobustLock, Shared, shared_struct};

use super::overlay::{Overlay, PARTITION_COUNT};
use crate::catalog::Catalog;
use crate::{Error, NodeConfig, Result};

/// Settings of a read-only node, in addition to its [`NodeConfig`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ReadOnlyConfig {
    /// Limit on the overlay file. Its index reserves 0.7% of this in shared memory.
    pub overlay_size: ByteSize,
    /// Reads each adopted build into the page cache, as background work of the store. The first
    /// queries then need no round trips. It is off by default, because every node would fetch every
    /// index; turn it on where queries touch most of an index (journal/standbys.md).
    pub warms_builds: bool,
    /// Identifies the node's lease in `pagestage cluster status`.
    pub name: String,
}

impl ReadOnlyConfig {
    /// Returns the bytes of zero-filled shared memory that the node needs beside that of
    /// [`crate::compute_memory_size`].
    pub fn compute_memory_size(&self, config: &NodeConfig) -> Result<usize> {
        Ok(plan_layout(config, self)?.0)
    }
}

shared_struct! {
    pub(super) struct Header {
        /// The store LSN at which relations are read, once `has_lease` is set.
        pub base_lsn: AtomicU64,
        /// The store has every change before this host position at `base_lsn`.
        pub base_position: AtomicU64,
        /// The end of the change that the host is replaying.
        pub replay_position: AtomicU64,
        /// Like `base_position`, for the store's state at the promotion.
        pub promotion_position: AtomicU64,
        pub adoption_count: AtomicU64,
        /// The local generation of the relation that the node builds, or zero.
        pub built_generation: AtomicU64,
        pub has_lease: AtomicU32,
        pub is_promoted: AtomicU32,
        /// Set when a promoted node has moved the whole overlay to the store.
        pub is_drained: AtomicU32,
    }

    /// The [`Base`] of the catalog entry with the same index.
    pub(super) struct SharedBase {
        pub lock: RobustLock,
        block_counts: [AtomicU32; FORK_COUNT],
        commit_block_counts: [AtomicU32; FORK_COUNT],
        generation: AtomicU64,
        lsn: AtomicU64,
        /// The local generation of an adopted build that the cache has not been warmed with.
        pub unwarmed_generation: AtomicU64,
        /// The relation's generation in the storage manager at the promotion, or zero.
        pub promoted_generation: AtomicU64,
    }
}

/// Where the pages of a relation are, unless the overlay has them.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Base {
    pub generation: Generation,
    pub lsn: Lsn,
    /// Later blocks are zeros.
    pub block_counts: [u32; FORK_COUNT],
    /// The sizes in the host's record of a build that the base may have truncated. The replay can
    /// access these blocks even beyond the fork's size.
    pub commit_block_counts: [u32; FORK_COUNT],
}

impl Base {
    pub const EMPTY: Self = Self {
        generation: Generation(0),
        lsn: Lsn(0),
        block_counts: [0; FORK_COUNT],
        commit_block_counts: [0; FORK_COUNT],
    };
}

/// Only the replayer stores. It, and any other process that loads, holds `lock`.
impl SharedBase {
    pub fn load(&self) -> Base {
        Base {
            generation: Generation(self.generation.load(SeqCst)),
            lsn: Lsn(self.lsn.load(SeqCst)),
            block_counts: self.block_counts.each_ref().map(|count| count.load(SeqCst)),
            commit_block_counts: (self.commit_block_counts.each_ref())
                .map(|count| count.load(SeqCst)),
        }
    }

    pub fn store(&self, base: Base) {
        self.generation.store(base.generation.0, SeqCst);
        self.lsn.store(base.lsn.0, SeqCst);
        for (count, value) in self.block_counts.iter().zip(base.block_counts) {
            count.store(value, SeqCst);
        }
        for (count, value) in self
            .commit_block_counts
            .iter()
            .zip(base.commit_block_counts)
        {
            count.store(value, SeqCst);
        }
    }
}

pub(in crate::manager) struct Memory {
    pub(super) header: Shared<CacheAligned<Header>>,
    /// Set when the [`super::ReadOnlyService`] has ended.
    pub(super) service_exit: Shared<ExitFlag>,
    /// Its generations are local, and have epoch 0: the store may not have a relation yet.
    pub(super) catalog: Catalog,
    pub(super) bases: Shared<[SharedBase]>,
    pub(super) overlay: Overlay,
}

fn plan_layout(
    config: &NodeConfig,
    read_only: &ReadOnlyConfig,
) -> Result<(usize, impl FnOnce(&Region) -> Memory)> {
    let slot_count = u32::try_from(read_only.overlay_size.0 / PAGE_SIZE as u64)
        .ok()
        .filter(|count| (1..u32::MAX).contains(count))
        .ok_or_else(|| Error::InvalidConfig {
            key: "overlay_size".into(),
            detail: format!("{} is not from 8 KiB to 32 TiB", read_only.overlay_size),
        })? as usize;
    let relation_count = config.limits.max_relations as usize;
    let mut layout = Layout::new();
    let (header, service_exit, counters) = (layout.add(), layout.add(), layout.add());
    let (entries, buckets, bases) = (
        layout.add_slice(relation_count),
        layout.add_slice(relation_count),
        layout.add_slice(relation_count),
    );
    let (locks, chains, slots) = (
        layout.add_slice(PARTITION_COUNT),
        layout.add_slice(slot_count),
        layout.add_slice(slot_count),
    );
    let path = config.data_directory.join(super::OVERLAY_FILE_NAME);
    Ok((layout.size(), move |region: &Region| Memory {
        header: region.view(header),
        service_exit: region.view(service_exit),
        catalog: Catalog {
            entries: region.view(entries),
            buckets: region.view(buckets),
        },
        bases: region.view(bases),
        overlay: Overlay {
            counters: region.view(counters),
            locks: region.view(locks),
            chains: region.view(chains),
            slots: region.view(slots),
            path,
            file: Default::default(),
        },
    }))
}

impl Memory {
    pub(super) fn attach(
        region: &Region,
        config: &NodeConfig,
        read_only: &ReadOnlyConfig,
    ) -> Result<Self> {
        let (size, view_region) = plan_layout(config, read_only)?;
        if region.size() != size {
            let detail = format!(
                "the read-only region has {} bytes, and this configuration needs {size}",
                region.size()
            );
            return Err(Error::SharedMemory { detail });
        }
        Ok(view_region(region))
    }
}
