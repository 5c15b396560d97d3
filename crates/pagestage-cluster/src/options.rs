//! Settings of a local cluster.

use std::ffi::OsString;
use std::path::PathBuf;
use std::time::Duration;

use crate::{ClusterError, ConfigFile, Node, Role};

/// Settings of a [`LocalCluster`](crate::LocalCluster).
#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// The `pagestage` executable that runs the nodes.
    pub executable: PathBuf,
    /// The number of store nodes. The default is 3.
    pub store_node_count: usize,
    /// The number of compute nodes. The default is 2.
    pub compute_node_count: usize,
    /// Store node `i` gets the zone at index `i` modulo the length. An empty list, the default,
    /// changes no node's zone.
    pub store_zones: Vec<String>,
    /// Whether all connections use mutual TLS.
    pub tls: bool,
    /// Roles that a new compute node's certificate has besides that of its database's writer.
    pub added_compute_roles: Vec<Role>,
    /// Keys that are merged into the configuration file of every store node.
    pub store_overrides: toml::Table,
    /// Keys that are merged into the configuration file of every compute node.
    pub compute_overrides: toml::Table,
    /// Whether each node runs with `PAGESTAGE_FAULT_DIR` set to its
    /// [fault directory](crate::ClusterLayout::get_fault_directory).
    pub fault_injection: bool,
    /// Additional environment variables of every node.
    pub environment: Vec<(OsString, OsString)>,
    /// The parent of a temporary cluster's directory. The default is `$TMPDIR`.
    pub temporary_parent: Option<PathBuf>,
    /// How long [`up`](crate::LocalCluster::up) waits for the nodes to serve.
    pub startup_timeout: Duration,
    /// Checks a node's file with the overrides applied, before it is saved. The default accepts
    /// every file, so that an invalid one fails the node's start.
    pub validate_config: fn(Node, &ConfigFile) -> Result<(), ClusterError>,
}

impl ClusterOptions {
    /// Returns the default options for nodes that `executable` runs.
    pub fn new(executable: impl Into<PathBuf>) -> Self {
        Self {
            executable: executable.into(),
            store_node_count: 3,
            compute_node_count: 2,
            store_zones: Vec::new(),
            tls: false,
            added_compute_roles: Vec::new(),
            store_overrides: toml::Table::new(),
            compute_overrides: toml::Table::new(),
            fault_injection: false,
            environment: Vec::new(),
            temporary_parent: None,
            startup_timeout: Duration::from_secs(120),
            validate_config: |_, _| Ok(()),
        }
    }
}
