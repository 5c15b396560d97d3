//! The `pagestage.*` configuration parameters.

use std::collections::BTreeMap;
use std::ffi::{CStr, CString};
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use bytesize::ByteSize;
use pagestage::{NodeConfig, PublishMode, ReadOnlyConfig};
use pagestage_client::ClientConfig;
use pagestage_client::bulk::get_descriptor_limit;
use pagestage_pgdata::{layout, state_file};
use pagestage_proto::{DatabaseId, PAGE_SIZE};
use pgrx::prelude::*;
use pgrx::{GucContext, GucFlags, GucRegistry, GucSetting, PostgresGucEnum, pg_sys};

use crate::error::{Error, PathContext, Result};
use crate::shared::wal_progress;

type TextSetting = GucSetting<Option<CString>>;
type IntegerSetting = GucSetting<i32>;

#[derive(Clone, Copy, PostgresGucEnum)]
enum PublishModeSetting {
    #[name = c"streamed"]
    Streamed,
    #[name = c"overlapped"]
    Overlapped,
    #[name = c"fenced"]
    Fenced,
}

/// Where a concurrent build runs.
#[derive(Clone, Copy, PartialEq, Eq, PostgresGucEnum)]
pub enum BuildLocation {
    /// On a free builder if the table is large, and otherwise on this server.
    #[name = c"auto"]
    Auto,
    #[name = c"local"]
    Local,
    /// The build waits for a free builder.
    #[name = c"builder"]
    Builder,
}

/// How a concurrent build finds the rows that its scan has missed.
#[derive(Clone, Copy, PartialEq, Eq, PostgresGucEnum)]
pub enum Validation {
    /// The server's scans of the index and the table.
    #[name = c"scan"]
    Scan,
    #[name = c"log"]
    Log,
    /// `Log`, which fails unless the scans agree with it.
    #[name = c"verify"]
    Verify,
}

pub static VALIDATION: GucSetting<Validation> = GucSetting::<Validation>::new(Validation::Log);
pub static BUILD_LOCATION: GucSetting<BuildLocation> =
    GucSetting::<BuildLocation>::new(BuildLocation::Auto);
/// The nightly job turns it off, because a local build needs one of its job slots (N2).
pub static BUILDER_FALLBACK: GucSetting<bool> = GucSetting::<bool>::new(true);
/// 1 GB. The start of a builder's server takes about as long as a local build of a smaller table.
pub static MIN_BUILDER_TABLE_BLOCKS: IntegerSetting = IntegerSetting::new(131_072);
static BUILDER_TIMEOUT_MS: IntegerSetting = IntegerSetting::new(30_000);
/// Only `pagestage postgres builder` sets it, for the server of a job.
pub static IS_BUILDER: GucSetting<bool> = GucSetting::<bool>::new(false);
pub static TABLESPACE: TextSetting = TextSetting::new(Some(c"pagestage"));
pub static STAGING: GucSetting<bool> = GucSetting::<bool>::new(true);
pub static PARALLEL_GIST_BUILD: GucSetting<bool> = GucSetting::<bool>::new(true);
/// With fewer workers, the server's serial merge is a small part of its build
/// (journal/parallel-btree-builds.md).
pub static MIN_BTREE_BUILD_WORKERS: IntegerSetting = IntegerSetting::new(3);
/// Equal to `publish.min_upload_size`, below which a staged build also goes through the log, but waits
/// for the store twice (journal/small-builds.md).
pub static MIN_STAGED_TABLE_BLOCKS: IntegerSetting = IntegerSetting::new(256);
pub static READAHEAD_DEPTH: IntegerSetting = IntegerSetting::new(32);
static PUBLISH_MODE: GucSetting<PublishModeSetting> =
    GucSetting::<PublishModeSetting>::new(PublishModeSetting::Streamed);
/// Off, because every standby would fetch every index (journal/standbys.md).
static WARM_NEW_INDEXES: GucSetting<bool> = GucSetting::<bool>::new(false);
/// It halves the latency of commits beside a load. Off, because that load loses a third of its rate.
/// Turn it on for a load beside commits that matter more (journal/log-pipeline.md).
pub static PACE_BULK_WRITES: GucSetting<bool> = GucSetting::<bool>::new(false);
static CLUSTER: TextSetting = TextSetting::new(None);
static TLS_CERTIFICATE: TextSetting = TextSetting::new(None);
static TLS_PRIVATE_KEY: TextSetting = TextSetting::new(None);
static STAGING_DIRECTORIES: TextSetting = TextSetting::new(None);
static MONITORING_ADDRESS: TextSetting = TextSetting::new(None);
static DATABASE: IntegerSetting = IntegerSetting::new(0);
static MAX_RELATIONS: IntegerSetting = IntegerSetting::new(131_072);
static CACHE_ENTRIES: IntegerSetting = IntegerSetting::new(10_000);
static MAX_BUILDS: IntegerSetting = IntegerSetting::new(64);
static SEGMENT_BLOCKS: IntegerSetting = IntegerSetting::new(131_072);
static STAGING_QUOTA_MIB: IntegerSetting = IntegerSetting::new(0);
static MIN_FREE_SPACE_MIB: IntegerSetting = IntegerSetting::new(1024);
static PAGE_CACHE_SIZE_MIB: IntegerSetting = IntegerSetting::new(32 * 1024);
static OVERLAY_SIZE_MIB: IntegerSetting = IntegerSetting::new(32 * 1024);
static LOG_CAPACITY_KIB: IntegerSetting = IntegerSetting::new(16 * 1024);
static PUBLISH_RATE_CAP_KIB: IntegerSetting = IntegerSetting::new(0);
static MAX_UNARCHIVED_WAL_MIB: IntegerSetting = IntegerSetting::new(16 * 1024);

/// Page hashes take a thousandth of the staged data, and so at most a sixteenth of the memory.
const MAX_QUOTA_PER_MEMORY: u64 = 64;
/// A small disk can be enlarged while the server runs.
const MIN_DISK_QUOTA: ByteSize = ByteSize::gib(256);
const MAX_DISK_QUOTA: ByteSize = ByteSize::tib(64);

/// Pages in one round trip of 2 ms at 500 MB/s.
const DEFAULT_IO_CONCURRENCY: &CStr = c"128";

pub fn define_settings() {
    define_text_settings();
    define_integer_settings();
    define_builder_settings();
    define_reloaded_settings();
    GucRegistry::define_bool_guc(
        c"pagestage.staging",
        c"Builds indexes in local files and publishes them when they are complete.",
        c"",
        &STAGING,
        GucContext::Userset,
        GucFlags::empty(),
    );
    GucRegistry::define_bool_guc(
        c"pagestage.parallel_gist_build",
        c"Builds two-dimensional PostGIS indexes with the extension's parallel algorithm.",
        c"",
        &PARALLEL_GIST_BUILD,
        GucContext::Userset,
        GucFlags::empty(),
    );
    GucRegistry::define_int_guc(
        c"pagestage.min_btree_build_workers",
        c"Number of parallel workers from which the extension builds a B-tree by key ranges.",
        c"With 0, the server builds every B-tree.",
        &MIN_BTREE_BUILD_WORKERS,
        0,
        i32::MAX,
        GucContext::Userset,
        GucFlags::empty(),
    );
    GucRegistry::define_bool_guc(
        c"pagestage.pace_bulk_writes",
        c"Slows a process that writes many pages while others wait for their commits.",
        c"",
        &PACE_BULK_WRITES,
        GucContext::Userset,
        GucFlags::empty(),
    );
    GucRegistry::define_bool_guc(
        c"pagestage.warm_new_indexes",
        c"Makes a standby read each published index into its page cache.",
        c"",
        &WARM_NEW_INDEXES,
        GucContext::Postmaster,
        GucFlags::empty(),
    );
    GucRegistry::define_int_guc(
        c"pagestage.min_staged_table_size",
        c"Size of a table from which the builds of its indexes are staged.",
        c"",
        &MIN_STAGED_TABLE_BLOCKS,
        0,
        i32::MAX,
        GucContext::Userset,
        GucFlags::UNIT_BLOCKS,
    );
    GucRegistry::define_enum_guc(
        c"pagestage.publish_mode",
        c"How a complete index reaches the store.",
        c"",
        &PUBLISH_MODE,
        GucContext::Userset,
        GucFlags::empty(),
    );
    GucRegistry::define_enum_guc(
        c"pagestage.validation",
        c"How a concurrent index build finds the rows that were written meanwhile.",
        c"",
        &VALIDATION,
        GucContext::Userset,
        GucFlags::empty(),
    );
    GucRegistry::define_int_guc(
        c"pagestage.readahead_depth",
        c"Reads of 256kB that a sequential scan keeps in flight to the store.",
        c"",
        &READAHEAD_DEPTH,
        0,
        64,
        GucContext::Userset,
        GucFlags::empty(),
    );
    // SAFETY: the argument is a C string.
    unsafe { pg_sys::MarkGUCPrefixReserved(c"pagestage".as_ptr()) };
}

#[rustfmt::skip]
fn define_text_settings() {
    let define_text = |name: &'static CStr, setting, description| {
        let (context, flags) = (GucContext::Postmaster, GucFlags::SUPERUSER_ONLY);
        GucRegistry::define_string_guc(name, description, c"", setting, context, flags);
    };
    define_text(c"pagestage.cluster", &CLUSTER,
        c"Directory that holds the store cluster's client.toml.");
    define_text(c"pagestage.tablespace", &TABLESPACE,
        c"Name for which CREATE TABLESPACE creates the tablespace in the store.");
    define_text(c"pagestage.tls_certificate", &TLS_CERTIFICATE,
        c"Writer certificate of pagestage.database.");
    define_text(c"pagestage.tls_private_key", &TLS_PRIVATE_KEY,
        c"Private key of pagestage.tls_certificate.");
    define_text(c"pagestage.monitoring_address", &MONITORING_ADDRESS,
        c"IP address and port of the /metrics, /health and /ready endpoints.");
    define_text(c"pagestage.staging_directories", &STAGING_DIRECTORIES,
        c"Comma-separated directories for staged files.");
}

#[rustfmt::skip]
fn define_integer_settings() {
    let define_integer = |name: &'static CStr, setting, min, unit, description| {
        let context = GucContext::Postmaster;
        GucRegistry::define_int_guc(name, description, c"", setting, min, i32::MAX, context, unit);
    };
    define_integer(c"pagestage.database", &DATABASE, 0, GucFlags::empty(),
        c"Store database that this server writes.");
    define_integer(c"pagestage.max_relations", &MAX_RELATIONS, 2, GucFlags::empty(),
        c"Maximum number of relations in the tablespace.");
    define_integer(c"pagestage.cache_entries", &CACHE_ENTRIES, 2, GucFlags::empty(),
        c"Entries in the persistence cache.");
    define_integer(c"pagestage.max_builds", &MAX_BUILDS, 1, GucFlags::empty(),
        c"Maximum number of concurrent staged builds.");
    define_integer(c"pagestage.segment_size", &SEGMENT_BLOCKS, 1, GucFlags::UNIT_BLOCKS,
        c"Size of a staged segment file.");
    define_integer(c"pagestage.staging_min_free_space", &MIN_FREE_SPACE_MIB, 0, GucFlags::UNIT_MB,
        c"Space that staging leaves free on each file system.");
    define_integer(c"pagestage.page_cache_size", &PAGE_CACHE_SIZE_MIB, 0, GucFlags::UNIT_MB,
        c"Limit on local copies of the tablespace's pages; 0 disables the cache.");
    define_integer(c"pagestage.overlay_size", &OVERLAY_SIZE_MIB, 1, GucFlags::UNIT_MB,
        c"Limit on the replayed pages that a standby keeps on its disk.");
    define_integer(c"pagestage.log_capacity", &LOG_CAPACITY_KIB, 32, GucFlags::UNIT_KB,
        c"Shared memory for page writes that the store has not yet acknowledged.");
}

#[rustfmt::skip]
fn define_reloaded_settings() {
    let define_limit = |name: &'static CStr, setting, unit, description| {
        GucRegistry::define_int_guc(name, description, c"", setting, 0, i32::MAX, GucContext::Sighup, unit);
    };
    define_limit(c"pagestage.publish_rate_cap", &PUBLISH_RATE_CAP_KIB, GucFlags::UNIT_KB,
        c"Limit per second on each publish; 0 for none.");
    define_limit(c"pagestage.staging_quota", &STAGING_QUOTA_MIB, GucFlags::UNIT_MB,
        c"Limit on staged builds and on unlogged and temporary relations; 0 for the size of the disks.");
    define_limit(c"pagestage.max_unarchived_wal_size", &MAX_UNARCHIVED_WAL_MIB, GucFlags::UNIT_MB,
        c"WAL that the store keeps only for the archive. Later segments wait in pg_wal alone.");
}

#[rustfmt::skip]
fn define_builder_settings() {
    GucRegistry::define_enum_guc(c"pagestage.build_location",
        c"Whether a concurrent index build runs on a builder.", c"",
        &BUILD_LOCATION, GucContext::Userset, GucFlags::empty());
    GucRegistry::define_bool_guc(c"pagestage.builder_fallback",
        c"Whether the location builder permits a local build after the builders have failed.", c"",
        &BUILDER_FALLBACK, GucContext::Userset, GucFlags::empty());
    GucRegistry::define_int_guc(c"pagestage.min_builder_table_size",
        c"Size of a table from which the location auto uses a builder.", c"",
        &MIN_BUILDER_TABLE_BLOCKS, 0, i32::MAX, GucContext::Userset, GucFlags::UNIT_BLOCKS);
    GucRegistry::define_int_guc(c"pagestage.builder_timeout",
        c"Silence of a builder after which its build is retried.", c"",
        &BUILDER_TIMEOUT_MS, 1000, i32::MAX, GucContext::Userset, GucFlags::UNIT_MS);
    GucRegistry::define_bool_guc(c"pagestage.is_builder",
        c"Marks the private server of a builder's job.", c"",
        &IS_BUILDER, GucContext::Postmaster, GucFlags::NO_SHOW_ALL | GucFlags::DISALLOW_IN_AUTO_FILE);
}

pub fn get_builder_timeout() -> Duration {
    Duration::from_millis(BUILDER_TIMEOUT_MS.get().unsigned_abs().into())
}

/// Returns the current value of `publish.rate_cap`.
pub fn get_rate_cap() -> Option<ByteSize> {
    let rate_cap = ByteSize::kib(PUBLISH_RATE_CAP_KIB.get().unsigned_abs().into());
    (rate_cap.0 > 0).then_some(rate_cap)
}

/// Returns `None` if only the disks limit staging.
pub fn get_staging_quota() -> Option<ByteSize> {
    Some(ByteSize::mib(STAGING_QUOTA_MIB.get().unsigned_abs().into())).filter(|quota| quota.0 > 0)
}

/// Returns the size of the staging disks, unless its page hashes would take too much of the memory.
fn compute_disk_quota(config: &NodeConfig) -> ByteSize {
    // The service creates a missing directory, and reports any error.
    let sizes_by_device =
        BTreeMap::from_iter(config.get_staging_directories().iter().filter_map(|path| {
            path.ancestors().find_map(|path| {
                let usage = rustix::fs::statvfs(path).ok()?;
                Some((
                    path.metadata().ok()?.dev(),
                    usage.f_blocks.saturating_mul(usage.f_frsize),
                ))
            })
        }));
    let disk_bytes = sizes_by_device.into_values().fold(0, u64::saturating_add);
    // SAFETY: has no preconditions.
    let page_count = unsafe { libc::sysconf(libc::_SC_PHYS_PAGES) }.max(0) as u64;
    let memory_bytes = page_count * rustix::param::page_size() as u64;
    ByteSize(disk_bytes.min(memory_bytes * MAX_QUOTA_PER_MEMORY))
        .clamp(MIN_DISK_QUOTA, MAX_DISK_QUOTA)
}

/// With `minimal`, the WAL lacks the contents of new local relations, which a restore needs (P6).
pub fn raise_wal_level() {
    // SAFETY: the postmaster has not yet used the setting, and the arguments are C strings.
    unsafe {
        if pg_sys::wal_level == pg_sys::WalLevel::WAL_LEVEL_MINIMAL as i32 {
            log!("pagestage: raising wal_level from minimal to replica, which a restore needs");
            pg_sys::SetConfigOption(
                c"wal_level".as_ptr(),
                c"replica".as_ptr(),
                pg_sys::GucContext::PGC_POSTMASTER,
                pg_sys::GucSource::PGC_S_OVERRIDE,
            );
        }
    }
}

/// The server's defaults, 1 and 10, suit a local disk. Any value that the user sets still applies.
pub fn raise_io_concurrency() {
    for name in [c"effective_io_concurrency", c"maintenance_io_concurrency"] {
        // SAFETY: the arguments are C strings.
        unsafe {
            pg_sys::SetConfigOption(
                name.as_ptr(),
                DEFAULT_IO_CONCURRENCY.as_ptr(),
                pg_sys::GucContext::PGC_POSTMASTER,
                pg_sys::GucSource::PGC_S_DYNAMIC_DEFAULT,
            );
        }
    }
}

pub fn get_max_relations() -> u32 {
    MAX_RELATIONS.get().unsigned_abs()
}

pub fn get_monitoring_address() -> Result<Option<SocketAddr>> {
    let parse_address = |text: String| {
        text.parse().map_err(|_| Error::InvalidSetting {
            name: "pagestage.monitoring_address",
            detail: format!("{text:?} is not an IP address and port, such as 127.0.0.1:7401"),
        })
    };
    get_text(&MONITORING_ADDRESS).map(parse_address).transpose()
}

pub fn get_publish_mode() -> PublishMode {
    match PUBLISH_MODE.get() {
        PublishModeSetting::Streamed => PublishMode::Streamed,
        PublishModeSetting::Overlapped => PublishMode::Overlapped,
        PublishModeSetting::Fenced => PublishMode::Fenced,
    }
}

/// Builds the storage manager's configuration. The working directory must be the data directory.
pub fn load_node_config(max_processes: u32) -> Result<NodeConfig> {
    let get_integer = |setting: &IntegerSetting| setting.get().unsigned_abs();
    let directory =
        std::path::absolute(state_file::DIRECTORY).with_path("resolve", state_file::DIRECTORY)?;
    let mut config = NodeConfig::new(
        DatabaseId(get_integer(&DATABASE)),
        directory,
        load_client_config()?,
    );
    config.host_checks_read_lease = true;
    // SAFETY: reads two settings.
    let (buffer_count, max_wal_mib) = unsafe { (pg_sys::NBuffers, pg_sys::max_wal_size_mb) };
    // A checkpoint writes the dirty buffers, and redo the pages that its WAL changes (Q1).
    config.host_reservation =
        Some(ByteSize(buffer_count as u64 * PAGE_SIZE as u64) + ByteSize::mib(max_wal_mib as u64));
    config.limits.max_processes = max_processes;
    config.limits.max_relations = get_max_relations() + RESERVED_RELATION_COUNT;
    config.limits.cache_entries = get_integer(&CACHE_ENTRIES);
    config.limits.max_builds = get_integer(&MAX_BUILDS);
    // SAFETY: reads a setting that is fixed at server start.
    let max_file_count = unsafe { pg_sys::max_files_per_process } as usize;
    config.limits.max_open_segments = (max_file_count.min(get_descriptor_limit()) / 5) as u32;
    if let Some(directories) = get_text(&STAGING_DIRECTORIES) {
        config.staging.directories = directories
            .split(',')
            .map(|path| path.trim().into())
            .collect();
    }
    config.staging.segment_size =
        ByteSize(u64::from(get_integer(&SEGMENT_BLOCKS)) * PAGE_SIZE as u64);
    config.staging.min_free_space = ByteSize::mib(get_integer(&MIN_FREE_SPACE_MIB).into());
    config.page_cache.max_size = ByteSize::mib(get_integer(&PAGE_CACHE_SIZE_MIB).into());
    // This server never reads the WAL and the base copies back while it runs.
    config.page_cache.min_relation_number = layout::HIDDEN_RELATION_COUNT;
    config.log.foreground_capacity = ByteSize::kib(get_integer(&LOG_CAPACITY_KIB).into())
        + ByteSize((wal_progress::HEADROOM_PAGE_COUNT * PAGE_SIZE) as u64);
    config.publish.rate_cap = get_rate_cap();
    // The service empties these directories, and a relative path is inside the data directory.
    if let Some(path) = config
        .staging
        .directories
        .iter()
        .find(|path| !path.is_absolute())
    {
        return Err(Error::InvalidSetting {
            name: "pagestage.staging_directories",
            detail: format!("{path:?} is not an absolute path"),
        });
    }
    // The shared memory has page hashes for this size, and the service applies the setting below it.
    config.staging.quota = compute_disk_quota(&config).max(get_staging_quota().unwrap_or_default());
    get_monitoring_address()?;
    config.validate()?;
    Ok(config)
}

pub fn load_read_only_config() -> Result<ReadOnlyConfig> {
    const HOST_NAME_FILE: &str = "/proc/sys/kernel/hostname";
    let host_name = std::fs::read_to_string(HOST_NAME_FILE).with_path("read", HOST_NAME_FILE)?;
    // SAFETY: reads a setting that is fixed at server start.
    let port = unsafe { pg_sys::PostPortNumber };
    Ok(ReadOnlyConfig {
        overlay_size: ByteSize::mib(OVERLAY_SIZE_MIB.get().unsigned_abs().into()),
        warms_builds: WARM_NEW_INDEXES.get(),
        name: match IS_BUILDER.get() {
            true => format!("builder {}", host_name.trim()),
            false => format!("standby {}:{port}", host_name.trim()),
        },
    })
}

fn load_client_config() -> Result<ClientConfig> {
    let create_error = |detail| Error::InvalidSetting {
        name: "pagestage.cluster",
        detail,
    };
    let directory = get_text(&CLUSTER).ok_or_else(|| create_error("it is not set".into()))?;
    let mut config = pagestage_cluster::load_client_config(directory)
        .map_err(|error| create_error(error.to_string()))?;
    if let Some(tls) = &mut config.tls {
        for (path, setting) in [
            (&mut tls.certificate, &TLS_CERTIFICATE),
            (&mut tls.private_key, &TLS_PRIVATE_KEY),
        ] {
            if let Some(text) = get_text(setting) {
                *path = text.into();
            }
        }
        // Backends inherit these contents, and use them while a renewal is incomplete.
        pagestage_client::TlsCredentials::load(tls)
            .map_err(|error| create_error(error.to_string()))?
            .share_with_process();
    }
    Ok(config)
}

fn get_text(setting: &TextSetting) -> Option<String> {
    Some(setting.get()?.to_string_lossy().into_owned()).filter(|text| !text.is_empty())
}

/// Catalog entries beyond `pagestage.max_relations`, so that a full catalog cannot stop the WAL.
pub const RESERVED_RELATION_COUNT: u32 = 16_384;

pub fn get_max_unarchived_bytes() -> u64 {
    ByteSize::mib(MAX_UNARCHIVED_WAL_MIB.get().unsigned_abs().into()).0
}
