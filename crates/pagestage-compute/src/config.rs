//! Configuration of a standalone compute node.

use std::path::PathBuf;
use std::time::Duration;

use pagestage::{
    ClientConfig, DatabaseId, LimitsConfig, LogConfig, NodeConfig, PacingConfig, PageCacheConfig,
    PublishConfig, StagingConfig, UploadConfig,
};
use pagestage_buffer::BufferConfig;
use serde::{Deserialize, Serialize};

use crate::ComputeError;

/// The contents of a compute node's configuration file. Attached processes get it from the node.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ComputeConfig {
    /// The database that this node writes.
    pub database: DatabaseId,
    /// Holds the node's files, and names the node in [`attach`](crate::attach).
    pub node_directory: PathBuf,
    /// How long a shutdown waits for the store to acknowledge the final checkpoint.
    #[serde(
        default = "get_default_shutdown_timeout",
        with = "pagestage_proto::duration"
    )]
    pub shutdown_timeout: Duration,
    /// How to reach the page store.
    pub store: ClientConfig,
    /// Capacities of the node's tables.
    #[serde(default)]
    pub limits: LimitsConfig,
    /// Local files of builds and local-only relations.
    #[serde(default)]
    pub staging: StagingConfig,
    /// Local copies of permanent pages.
    #[serde(default)]
    pub page_cache: PageCacheConfig,
    /// The finish protocol.
    #[serde(default)]
    pub publish: PublishConfig,
    /// The upload of extents.
    #[serde(default)]
    pub upload: UploadConfig,
    /// How builds yield to the node's queries.
    #[serde(default)]
    pub pacing: PacingConfig,
    /// The node's log.
    #[serde(default)]
    pub log: LogConfig,
    /// The buffer pool.
    #[serde(default)]
    pub buffer: BufferConfig,
}

fn get_default_shutdown_timeout() -> Duration {
    Duration::from_secs(10)
}

impl ComputeConfig {
    /// Returns the default configuration for the writer of `database`.
    pub fn new(
        database: DatabaseId,
        node_directory: impl Into<PathBuf>,
        store: ClientConfig,
    ) -> Self {
        Self {
            database,
            node_directory: node_directory.into(),
            shutdown_timeout: get_default_shutdown_timeout(),
            store,
            limits: LimitsConfig::default(),
            staging: StagingConfig::default(),
            page_cache: PageCacheConfig::default(),
            publish: PublishConfig::default(),
            upload: UploadConfig::default(),
            pacing: PacingConfig::default(),
            log: LogConfig::default(),
            buffer: BufferConfig::default(),
        }
    }

    /// Returns the storage manager's part of the configuration.
    pub fn to_node_config(&self) -> NodeConfig {
        NodeConfig {
            database: self.database,
            data_directory: self.node_directory.clone(),
            store: self.store.clone(),
            limits: self.limits.clone(),
            staging: self.staging.clone(),
            page_cache: self.page_cache.clone(),
            publish: self.publish.clone(),
            upload: self.upload.clone(),
            pacing: self.pacing,
            log: self.log.clone(),
            host_checks_read_lease: false,
            host_reservation: None,
        }
    }

    /// Fails with [`pagestage::Error::InvalidConfig`], which names the key, if a value is impossible.
    pub fn validate(&self) -> pagestage::Result<()> {
        self.to_node_config().validate()?;
        self.buffer.validate()
    }

    /// Returns every path in the configuration, for resolving relative ones.
    pub fn iter_paths_mut(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        let tls_paths = self.store.tls.iter_mut().flat_map(|tls| {
            [
                &mut tls.ca_certificate,
                &mut tls.certificate,
                &mut tls.private_key,
            ]
        });
        std::iter::once(&mut self.node_directory)
            .chain(&mut self.staging.directories)
            .chain(tls_paths)
    }

    /// Attached processes have their own working directories.
    pub(crate) fn make_paths_absolute(&mut self) -> Result<(), ComputeError> {
        for path in self.iter_paths_mut() {
            *path = std::path::absolute(&path).map_err(ComputeError::wrap_io("resolve", path))?;
        }
        Ok(())
    }
}
