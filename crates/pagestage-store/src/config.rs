//! Configuration of a store node.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytesize::ByteSize;
use pagestage_proto::{ClusterId, StoreAddress, StoreNodeId, validate_zone};
use pagestage_scheduler::PacingConfig;
use pagestage_transport::TlsConfig;
use serde::{Deserialize, Serialize};

use crate::bulk::BulkConfig;
use crate::consensus::MemberSource;
use crate::database::DatabaseConfig;

const DEFAULT_PORT: u16 = 7400;

/// Everything that a store node needs. The same value serves the first start, a restart and a
/// start with an empty disk.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoreConfig {
    pub cluster_id: ClusterId,
    pub node_id: StoreNodeId,
    pub data_directory: PathBuf,
    /// Holds the Raft log instead of `data_directory`, so that commits do not wait behind extent
    /// writes. Unset by default, because it needs a second device. See journal/log-device.md.
    #[serde(default)]
    pub log_directory: Option<PathBuf>,
    /// The set of nodes that can fail together with this one, such as an availability zone or a
    /// rack. With three or more zones, no two copies of any data are in the same one (R11).
    #[serde(default)]
    pub zone: Option<String>,
    /// Any address but a loopback one requires `tls` (R9).
    #[serde(default = "get_default_listen_address")]
    pub listen_address: SocketAddr,
    #[serde(default = "get_default_max_connections")]
    pub max_connections: usize,
    /// Most requests of clients that run at once. Others wait without a thread (R17).
    #[serde(default = "get_default_max_request_threads")]
    pub max_request_threads: usize,
    /// The members that found the cluster; all of them must have the same list at the first start.
    /// Later nodes are appended before they are added, so that old disks wait for them (R7). An address here overrides the one in
    /// the metadata group.
    pub members: Vec<StoreAddress>,
    /// Lets the running node see appended `members`. Without it, that needs a restart.
    #[serde(skip)]
    pub member_source: Option<MemberSource>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tls: Option<TlsConfig>,
    #[serde(default)]
    pub replication: ReplicationConfig,
    #[serde(default)]
    pub database: DatabaseConfig,
    #[serde(default)]
    pub bulk: BulkConfig,
    #[serde(default)]
    pub pacing: PacingConfig,
}

/// Timeouts and limits of the Raft groups.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ReplicationConfig {
    /// A follower starts an election after 1 to 1.5 times this long without a leader's message.
    /// Heartbeats are sent at a sixth of it.
    #[serde(with = "pagestage_proto::duration")]
    pub election_timeout: Duration,
    /// Least silence of a leader's node after which its followers start an election. It rises with
    /// the delays that they observe. A value of `election_timeout` or more disables the detection.
    #[serde(with = "pagestage_proto::duration")]
    pub failure_timeout: Duration,
    /// Another writer is refused until the current one has been silent for this long.
    #[serde(with = "pagestage_proto::duration")]
    pub writer_lease: Duration,
    /// The epoch of a writer that has been silent for this long ends, and its builds abort (R1).
    #[serde(with = "pagestage_proto::duration")]
    pub writer_timeout: Duration,
    /// The log replicas of a node that has been unreachable for this long move to other members.
    #[serde(with = "pagestage_proto::duration")]
    pub node_timeout: Duration,
    /// Size of one Raft log file.
    pub log_file_size: ByteSize,
    /// Size of the node's Raft log above which compacted files are reused. Files beyond 1.5 times this
    /// size are deleted, and a commit to a new file is slower. See journal/foreground-bound.md.
    pub log_purge_threshold: ByteSize,
    /// Log that a group keeps for a lagging replica. One that lags further receives a snapshot.
    pub max_retained_log: ByteSize,
    /// Memory per replica for entries that are not yet applied. Appends wait at this limit.
    pub max_unapplied_log: ByteSize,
    /// Preallocated disk space that is released when a log write finds the disk full, so that
    /// aborts and drops can still be logged (R5).
    pub disk_reserve: ByteSize,
    /// Growth fails below this much free disk space, or below twice the databases' reservations (Q3).
    pub min_free_space: ByteSize,
}

impl Default for ReplicationConfig {
    fn default() -> Self {
        Self {
            election_timeout: Duration::from_millis(600),
            failure_timeout: Duration::from_millis(50),
            writer_lease: Duration::from_secs(10),
            writer_timeout: Duration::from_mins(10),
            node_timeout: Duration::from_mins(2),
            log_file_size: ByteSize::mib(32),
            log_purge_threshold: ByteSize::mib(512),
            max_retained_log: ByteSize::mib(256),
            max_unapplied_log: ByteSize::mib(32),
            disk_reserve: ByteSize::mib(32),
            min_free_space: ByteSize::mib(512),
        }
    }
}

fn get_default_listen_address() -> SocketAddr {
    (Ipv4Addr::LOCALHOST, DEFAULT_PORT).into()
}

fn get_default_max_connections() -> usize {
    65536
}

fn get_default_max_request_threads() -> usize {
    2048
}

fn require(condition: bool, message: impl FnOnce() -> String) -> Result<(), String> {
    if condition { Ok(()) } else { Err(message()) }
}

fn validate_path(key: &str, path: &Path) -> Result<(), String> {
    require(path.to_str().is_some_and(|path| !path.is_empty()), || {
        format!("{key} {path:?} must be a non-empty UTF-8 path")
    })
}

/// Checks that `address` has the form `host:port`.
pub(crate) fn validate_address(address: &str) -> Result<(), String> {
    let is_valid = address.rsplit_once(':').is_some_and(|(host, port)| {
        !host.is_empty() && port.parse().is_ok_and(|port: u16| port > 0)
    });
    require(is_valid, || {
        format!("address {address:?} is not of the form host:port")
    })
}

impl StoreConfig {
    /// Returns a configuration with every optional key at its default.
    pub fn new(
        cluster_id: ClusterId,
        node_id: StoreNodeId,
        data_directory: PathBuf,
        members: Vec<StoreAddress>,
    ) -> Self {
        Self {
            cluster_id,
            node_id,
            data_directory,
            log_directory: None,
            zone: None,
            listen_address: get_default_listen_address(),
            max_connections: get_default_max_connections(),
            max_request_threads: get_default_max_request_threads(),
            members,
            member_source: None,
            tls: None,
            replication: ReplicationConfig::default(),
            database: DatabaseConfig::default(),
            bulk: BulkConfig::default(),
            pacing: PacingConfig::default(),
        }
    }

    /// Returns whether other nodes hold copies of this node's data.
    pub(crate) fn has_peers(&self) -> bool {
        self.members.iter().any(|member| member.id != self.node_id)
    }

    /// Checks every value. The error message starts with the key.
    pub fn validate(&self) -> Result<(), String> {
        validate_path("data_directory", &self.data_directory)?;
        if let Some(path) = &self.log_directory {
            validate_path("log_directory", path)?;
            require(!path.starts_with(&self.data_directory), || {
                format!("log_directory {path:?} must be outside data_directory")
            })?;
        }
        require(
            self.tls.is_some() || self.listen_address.ip().is_loopback(),
            || {
                format!(
                    "listen_address {} is not a loopback address, so it requires a [tls] section",
                    self.listen_address
                )
            },
        )?;
        require(self.max_connections >= 16, || {
            format!(
                "max_connections is {}, and must be at least 16",
                self.max_connections
            )
        })?;
        require(self.max_request_threads >= 1, || {
            "max_request_threads is 0, and must be at least 1".into()
        })?;
        self.zone.as_deref().map_or(Ok(()), validate_zone)?;
        require(!self.members.is_empty(), || {
            "members must list at least one store node".into()
        })?;
        let mut node_ids = BTreeSet::new();
        for member in &self.members {
            require(node_ids.insert(member.id), || {
                format!("members lists id {} twice", member.id)
            })?;
            validate_address(&member.address).map_err(|message| format!("members: {message}"))?;
        }
        self.replication.validate()?;
        self.database
            .validate()
            .map_err(|message| format!("database.{message}"))?;
        (self.pacing.validate()).map_err(|message| format!("pacing.{message}"))?;
        self.bulk.validate()
    }
}

impl ReplicationConfig {
    /// Checks every value. The error message starts with the key.
    pub fn validate(&self) -> Result<(), String> {
        for (key, value, minimum) in [
            (
                "election_timeout",
                self.election_timeout,
                Duration::from_millis(60),
            ),
            (
                "failure_timeout",
                self.failure_timeout,
                Duration::from_millis(10),
            ),
            (
                "writer_lease",
                self.writer_lease,
                Duration::from_millis(100),
            ),
            ("writer_timeout", self.writer_timeout, self.writer_lease),
            ("node_timeout", self.node_timeout, self.election_timeout),
        ] {
            require(value >= minimum, || {
                format!("replication.{key} is {value:?}, and must be at least {minimum:?}")
            })?;
        }
        for (key, value, minimum) in [
            ("log_file_size", self.log_file_size, ByteSize::kib(4)),
            (
                "log_purge_threshold",
                self.log_purge_threshold,
                self.log_file_size,
            ),
            (
                "max_unapplied_log",
                self.max_unapplied_log,
                ByteSize::kib(8),
            ),
        ] {
            require(value >= minimum, || {
                format!("replication.{key} is {value}, and must be at least {minimum}")
            })?;
        }
        Ok(())
    }
}
