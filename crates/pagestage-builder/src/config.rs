//! The settings of a builder, and those that it gives the server of a job.

use std::path::{Path, PathBuf};
use std::time::Duration;

use pagestage_client::ClientConfig;
use pagestage_pgdata::format_setting;
use pagestage_proto::{DatabaseId, MAX_BUILDER_NAME_BYTES, MAX_BUILDER_SLOTS, PAGE_SIZE};

use crate::{Error, JobSpecification, Result};

/// The overlay holds the index and the replayed pages. Its table reserves 0.7% of its limit in
/// shared memory, so the limit follows the size of the table.
const MIN_OVERLAY_BYTES: u64 = 32 << 30;
const MAX_OVERLAY_BYTES: u64 = 2 << 40;
const OVERLAY_TO_TABLE_RATIO: u64 = 16;
/// All jobs together take at most this fraction of the memory for shared buffers.
const MEMORY_TO_BUFFERS_RATIO: u64 = 4;

/// The job's server is private, and nothing of it outlasts a failure.
const FIXED_SETTINGS: [(&str, &str); 15] = [
    ("pagestage.is_builder", "on"),
    ("listen_addresses", ""),
    // The server needs one socket. The path is relative, because a socket's is limited to 107 bytes.
    ("unix_socket_directories", "."),
    ("restart_after_crash", "off"),
    ("fsync", "off"),
    ("hot_standby", "on"),
    ("max_parallel_workers", "1024"),
    // A build reads each page of the table once.
    ("pagestage.page_cache_size", "0"),
    // The worker passes on what the server logs.
    ("log_min_messages", "notice"),
    ("log_line_prefix", ""),
    ("log_checkpoints", "off"),
    ("lc_messages", "C"),
    ("shared_preload_libraries", "pagestage"),
    ("ssl", "off"),
    // Recovery would refuse such a tablespace of the primary.
    ("allow_in_place_tablespaces", "on"),
];

#[derive(Debug, Clone)]
pub struct BuilderConfig {
    pub name: String,
    /// Needs the role `builder-N` for each of `databases`.
    pub store: ClientConfig,
    /// The absolute path of the directory from which `store` was loaded.
    pub cluster_directory: String,
    pub databases: Vec<DatabaseId>,
    /// Holds the data directory of each job.
    pub directory: PathBuf,
    /// Has the program `postgres`.
    pub program_directory: PathBuf,
    /// The most jobs that run at once.
    pub slot_count: u32,
    /// While a write to `directory` takes longer, jobs fail and the builder is not in the pool.
    pub disk_timeout: Duration,
    /// Server settings that override those of the primary and of its session.
    pub settings: Vec<(String, String)>,
}

impl BuilderConfig {
    pub(crate) fn validate(&self) -> Result<()> {
        let create_error = |name, detail| Err(Error::InvalidConfig { name, detail });
        let is_name_character =
            |symbol: char| symbol.is_ascii_alphanumeric() || "_.".contains(symbol);
        let is_setting_name = |name: &str| !name.is_empty() && name.chars().all(is_name_character);
        if !(1..=MAX_BUILDER_NAME_BYTES).contains(&self.name.len())
            || !self.name.chars().all(|symbol| symbol.is_ascii_graphic())
        {
            let detail = format!(
                "{:?} is not 1 to {MAX_BUILDER_NAME_BYTES} ASCII letters, digits and punctuation marks",
                self.name
            );
            return create_error("the name", detail);
        }
        if !(1..=MAX_BUILDER_SLOTS).contains(&self.slot_count) {
            let detail = format!("{} is not from 1 to {MAX_BUILDER_SLOTS}", self.slot_count);
            return create_error("the number of jobs", detail);
        }
        if self.disk_timeout.is_zero() {
            return create_error("the disk timeout", "it is 0".into());
        }
        if self.databases.is_empty() {
            return create_error("the databases", "the list is empty".into());
        }
        if let Some((name, _)) = (self.settings.iter()).find(|(name, _)| !is_setting_name(name)) {
            return create_error(
                "a setting",
                format!("{name:?} is not the name of a parameter"),
            );
        }
        if !self.get_server_program().is_file() {
            let detail = format!("{:?} does not exist", self.get_server_program());
            return create_error("the directory of the server programs", detail);
        }
        Ok(())
    }

    pub(crate) fn get_server_program(&self) -> PathBuf {
        self.program_directory.join("postgres")
    }

    /// Returns `postgresql.conf` for a job. The primary's own files name its paths, ports and
    /// commands, so none of them applies.
    pub(crate) fn format_server_settings(&self, job: &JobSpecification) -> String {
        let system = rustix::system::sysinfo();
        #[allow(
            clippy::useless_conversion,
            reason = "the type depends on the platform"
        )]
        let memory_bytes = u64::from(system.totalram) * u64::from(system.mem_unit);
        let max_buffer_bytes = memory_bytes / MEMORY_TO_BUFFERS_RATIO / u64::from(self.slot_count);
        let overlay_bytes = (job.table_bytes.saturating_mul(OVERLAY_TO_TABLE_RATIO))
            .saturating_add(MIN_OVERLAY_BYTES)
            .min(MAX_OVERLAY_BYTES);
        let core_count = std::thread::available_parallelism().map_or(1, |count| count.get());
        let worker_count = job
            .primary_worker_count
            .saturating_add(core_count as u32 + 2);
        let computed_settings = [
            ("pagestage.cluster", self.cluster_directory.clone()),
            ("pagestage.database", job.build.database.to_string()),
            ("pagestage.overlay_size", (overlay_bytes >> 20).to_string()),
            ("max_worker_processes", worker_count.to_string()),
            (
                "shared_buffers",
                (job.shared_buffer_bytes.min(max_buffer_bytes) / PAGE_SIZE as u64).to_string(),
            ),
        ];
        fn borrow_setting((name, value): &(impl AsRef<str>, String)) -> (&str, &str) {
            (name.as_ref(), value)
        }
        // The last assignment of a name applies.
        (job.server_settings.iter().map(borrow_setting))
            .chain(FIXED_SETTINGS)
            .chain(computed_settings.iter().map(borrow_setting))
            .chain(self.settings.iter().map(borrow_setting))
            .map(|(name, value)| format_setting(name, value))
            .collect()
    }

    /// Gives the session's settings the values that this builder has for them.
    pub(crate) fn override_session_settings(&self, job: &mut JobSpecification) {
        for (name, value) in &self.settings {
            for setting in &mut job.session_settings {
                if setting.name.eq_ignore_ascii_case(name.as_bytes()) {
                    setting.value = value.clone().into();
                }
            }
        }
    }

    pub(crate) fn get_job_directory(&self, name: impl AsRef<Path>) -> PathBuf {
        self.directory.join(JOBS_DIRECTORY).join(name)
    }
}

/// The only entry of [`BuilderConfig::directory`] that a builder changes.
pub(crate) const JOBS_DIRECTORY: &str = "pagestage-jobs";
