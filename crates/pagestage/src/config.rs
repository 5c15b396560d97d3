//! Configuration of a compute node's storage manager.

use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use pagestage_client::ClientConfig;
use pagestage_proto::{DatabaseId, PAGE_SIZE};
use pagestage_shmem::ProcessTable;
use serde::{Deserialize, Serialize};

use crate::{Error, LogConfig, PacingConfig, Result, UploadConfig};

const PAGE_CACHE_NAME: &str = "page-cache";

/// Upper bound on `max_relations`: a cache entry has 24 bits for a catalog index.
const MAX_CATALOG_ENTRIES: u32 = (1 << 24) - 1;

/// Settings of one compute node. Every process of the node must use the same values.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// The database that this node writes.
    pub database: DatabaseId,
    /// Holds the node's `writer-id` file and, by default, its staging directory.
    pub data_directory: PathBuf,
    /// How to reach the page store.
    pub store: ClientConfig,
    #[serde(default)]
    pub limits: LimitsConfig,
    #[serde(default)]
    pub staging: StagingConfig,
    #[serde(default)]
    pub page_cache: PageCacheConfig,
    #[serde(default)]
    pub publish: PublishConfig,
    #[serde(default)]
    pub upload: UploadConfig,
    #[serde(default)]
    pub pacing: PacingConfig,
    #[serde(default)]
    pub log: LogConfig,
    /// Set by a host that calls [`crate::StorageManager::wait_for_read_lease`] for each request of
    /// its clients. No other call then waits for the lease.
    #[serde(skip)]
    pub host_checks_read_lease: bool,
    /// Set by a host that calls [`crate::StorageManager::acquire_space`] before all new work, to the
    /// most that its accepted work and its recovery write. No other call then checks the store's space.
    #[serde(skip)]
    pub host_reservation: Option<ByteSize>,
}

/// Capacities of the node's shared and per-process tables.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct LimitsConfig {
    /// Storage managers that can be attached at once.
    pub max_processes: u32,
    /// Entries in the relation catalog: live relations and builds, and those that await deletion.
    pub max_relations: u32,
    /// Entries in the persistence cache.
    pub cache_entries: u32,
    /// Cap on pinned cache entries, and so on concurrent builds (C2).
    pub max_builds: u32,
    /// Staged files that one process keeps open (S2), and also its page cache files.
    pub max_open_segments: u32,
    /// Buckets of the table that bounds each page's last-written LSN.
    pub page_lsn_buckets: u32,
}

/// Where and how local-only and building relations are stored.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct StagingConfig {
    /// Directories over which segments are striped. Empty means `staging` in `data_directory`.
    pub directories: Vec<PathBuf>,
    /// Size of a segment file; a multiple of 8 KiB.
    pub segment_size: ByteSize,
    /// Limit on all staged data. Page hashes take 0.1% of it in lazily touched shared memory.
    pub quota: ByteSize,
    /// Space that staging leaves free on each file system.
    pub min_free_space: ByteSize,
    /// Longest single write to a segment file, which bounds the size of page cache folios.
    pub max_write_size: ByteSize,
    /// How far sequential reads of a segment file prefetch. Zero leaves it to the kernel.
    pub read_ahead_size: ByteSize,
    /// Age of a relation at its first write-back sweep, and least time between two sweeps.
    /// `None` is two thirds of the kernel's `vm.dirty_expire_centisecs`.
    #[serde(with = "pagestage_proto::duration::optional")]
    pub writeback_interval: Option<Duration>,
}

/// The local page cache, which holds clean copies of permanent pages (L1-L6).
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct PageCacheConfig {
    /// Limit on the cache's disk space; zero disables the cache. It also takes at most half of the
    /// space that is free without it. Its index takes 0.9% of this in lazily touched shared memory.
    pub max_size: ByteSize,
    /// Relations with a lower number bypass the cache. A host gives such numbers to data that it
    /// does not read back.
    pub min_relation_number: u64,
}

/// How a finished build reaches the store.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PublishMode {
    /// Logs every page under the exclusive fence. Evictions of the relation wait meanwhile.
    Fenced,
    /// Uploads extents outside the fence, and logs only the last late writes under it.
    #[default]
    Streamed,
    /// Streamed, but ranges that have stopped changing are uploaded while the build runs (F7).
    ///
    /// It hides the publish of a build that appends. It is off by default, because pages then leave
    /// the node before the build is complete, and a final pass over all pages sends them twice. Use
    /// it for sorted builds. See journal/overlapped-upload.md.
    Overlapped,
}

/// Settings of the finish protocol.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct PublishConfig {
    pub mode: PublishMode,
    /// Initial limit of each publish, in uncompressed bytes per second.
    pub rate_cap: Option<ByteSize>,
    /// A smaller build sends its pages through the log instead of as extents, also in streamed mode.
    pub min_upload_size: ByteSize,
    /// Most pages that streamed mode logs under the exclusive fence while its passes converge.
    pub max_fenced_pages: u32,
    /// Passes over late writes after which streamed mode logs any remainder under the fence.
    pub max_passes: u32,
    /// Least time without a change after which overlapped mode uploads an extent.
    #[serde(with = "pagestage_proto::duration")]
    pub min_quiet_time: Duration,
    /// How long an exclusive attempt waits for shared holders before it readmits writers (F2).
    #[serde(with = "pagestage_proto::duration")]
    pub fence_timeout: Duration,
    /// How long `finish` waits for workers to leave, or for the host to redo the write of a killed
    /// process, before it aborts the build.
    #[serde(with = "pagestage_proto::duration")]
    pub host_timeout: Duration,
}

impl Default for LimitsConfig {
    fn default() -> Self {
        Self {
            max_processes: 256,
            max_relations: 131_072,
            cache_entries: 10_000,
            max_builds: 64,
            max_open_segments: 256,
            page_lsn_buckets: 65_536,
        }
    }
}

impl Default for StagingConfig {
    fn default() -> Self {
        Self {
            directories: Vec::new(),
            segment_size: ByteSize::gib(1),
            quota: ByteSize::gib(256),
            min_free_space: ByteSize::gib(1),
            max_write_size: ByteSize::kib(32),
            read_ahead_size: ByteSize::mib(2),
            writeback_interval: None,
        }
    }
}

impl Default for PageCacheConfig {
    fn default() -> Self {
        Self {
            max_size: ByteSize::gib(32),
            min_relation_number: 0,
        }
    }
}

impl Default for PublishConfig {
    fn default() -> Self {
        Self {
            mode: PublishMode::default(),
            rate_cap: None,
            min_upload_size: ByteSize::mib(2),
            max_fenced_pages: 32,
            max_passes: 8,
            min_quiet_time: Duration::from_millis(100),
            fence_timeout: Duration::from_millis(2),
            host_timeout: Duration::from_secs(60),
        }
    }
}

impl LimitsConfig {
    /// Returns the cap on concurrent builds: `max_builds`, but below `cache_entries` (C2).
    pub fn get_pin_cap(&self) -> u32 {
        self.max_builds.min(self.cache_entries.saturating_sub(1))
    }
}

impl NodeConfig {
    /// Returns the default configuration for the writer of `database`.
    pub fn new(
        database: DatabaseId,
        data_directory: impl Into<PathBuf>,
        store: ClientConfig,
    ) -> Self {
        Self {
            database,
            data_directory: data_directory.into(),
            store,
            limits: LimitsConfig::default(),
            staging: StagingConfig::default(),
            page_cache: PageCacheConfig::default(),
            publish: PublishConfig::default(),
            upload: UploadConfig::default(),
            pacing: PacingConfig::default(),
            log: LogConfig::default(),
            host_checks_read_lease: false,
            host_reservation: None,
        }
    }

    /// Returns the staging directories, with the default applied.
    pub fn get_staging_directories(&self) -> Vec<PathBuf> {
        if self.staging.directories.is_empty() {
            return vec![self.data_directory.join("staging")];
        }
        self.staging.directories.clone()
    }

    /// Returns the page cache's directory for each staging directory. Adoption renames files from
    /// one to the other, so the two must be on one file system (L4).
    pub fn get_page_cache_directories(&self) -> Vec<PathBuf> {
        match self.staging.directories.as_slice() {
            [] => vec![self.get_default_page_cache_directory()],
            parents => Vec::from_iter(parents.iter().map(|parent| parent.join(PAGE_CACHE_NAME))),
        }
    }

    /// Returns the page cache's directory if `staging.directories` is empty.
    pub(crate) fn get_default_page_cache_directory(&self) -> PathBuf {
        self.data_directory.join(PAGE_CACHE_NAME)
    }

    /// Fails with [`Error::InvalidConfig`], which names the key, if a value is impossible.
    pub fn validate(&self) -> Result<()> {
        const PAGE_BYTES: u64 = PAGE_SIZE as u64;
        let Self {
            limits,
            staging,
            publish,
            ..
        } = self;
        let ranges = [
            (
                "limits.max_processes",
                limits.max_processes.into(),
                1..=ProcessTable::MAX_CAPACITY as u64 - 1,
            ),
            (
                "limits.max_relations",
                limits.max_relations.into(),
                1..=MAX_CATALOG_ENTRIES.into(),
            ),
            (
                "limits.cache_entries",
                limits.cache_entries.into(),
                2..=1 << 24,
            ),
            ("limits.max_builds", limits.max_builds.into(), 1..=1 << 16),
            (
                "limits.max_open_segments",
                limits.max_open_segments.into(),
                1..=1 << 20,
            ),
            (
                "limits.page_lsn_buckets",
                limits.page_lsn_buckets.into(),
                1..=1 << 28,
            ),
            (
                "staging.segment_size",
                staging.segment_size.0,
                PAGE_BYTES..=1 << 40,
            ),
            ("staging.quota", staging.quota.0, PAGE_BYTES..=1 << 46),
            (
                "page_cache.max_size",
                self.page_cache.max_size.0,
                0..=1 << 46,
            ),
            (
                "staging.max_write_size",
                staging.max_write_size.0,
                PAGE_BYTES..=1 << 30,
            ),
            (
                "staging.read_ahead_size",
                staging.read_ahead_size.0,
                0..=1 << 30,
            ),
            (
                "publish.rate_cap",
                publish.rate_cap.map_or(u64::MAX, |cap| cap.0),
                1..=u64::MAX,
            ),
            (
                "publish.max_fenced_pages",
                publish.max_fenced_pages.into(),
                0..=256,
            ),
            ("publish.max_passes", publish.max_passes.into(), 1..=1 << 16),
        ];
        let refuse = |key: &str, detail: String| {
            Err(Error::InvalidConfig {
                key: key.into(),
                detail,
            })
        };
        for (key, value, range) in ranges {
            if !range.contains(&value) {
                return refuse(key, format!("{value} is not in the range {range:?}"));
            }
        }
        if !staging.segment_size.0.is_multiple_of(PAGE_BYTES) {
            let detail = format!(
                "{} is not a multiple of {PAGE_BYTES}",
                staging.segment_size.0
            );
            return refuse("staging.segment_size", detail);
        }
        let durations = [
            ("staging.writeback_interval", staging.writeback_interval),
            ("publish.fence_timeout", Some(publish.fence_timeout)),
            ("publish.host_timeout", Some(publish.host_timeout)),
        ];
        for (key, duration) in durations {
            if let Some(duration) = duration
                && (duration.is_zero() || duration > Duration::from_secs(86_400))
            {
                return refuse(key, format!("{duration:?} is not between 1 ns and 24 h"));
            }
        }
        self.upload
            .validate()
            .or_else(|detail| refuse("upload", detail))?;
        self.pacing
            .validate()
            .or_else(|detail| refuse("pacing", detail))?;
        self.log.validate()
    }
}
