//! Settings of the bulk store.

use std::time::Duration;

use bytesize::ByteSize;
use pagestage_client::rate_control::PacingConfig;
use serde::{Deserialize, Serialize};

/// Settings of a store node's extents and credits. Rates are in stored bytes per second.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct BulkConfig {
    /// Whether the credit rate follows foreground latency (R6). Without it only `max_rate` applies.
    pub adaptive_rate: bool,
    /// Floor of the adaptive rate, which keeps every build moving.
    pub min_rate: ByteSize,
    /// Fixed cap on the credit rate. It is off by default because it also slows an idle store; set
    /// it when the disk serves a workload whose latency this node cannot observe. See
    /// journal/adaptive-credits.md.
    pub max_rate: Option<ByteSize>,
    /// See [`PacingConfig::latency_ratio`].
    pub latency_ratio: f64,
    /// See `latency_ratio`.
    #[serde(with = "humantime_serde")]
    pub latency_slack: Duration,
    /// Extents that may be granted and not yet durable. Each occupies a 4 MiB buffer.
    pub max_extents_in_flight: usize,
    /// The same limit for one build.
    pub max_extents_in_flight_per_build: usize,
    /// Time after a grant within which the extent must have arrived.
    #[serde(with = "humantime_serde")]
    pub credit_timeout: Duration,
    /// New bulk data is refused when the file system has less free space than this, which leaves
    /// room for the logs.
    pub min_free_space: ByteSize,
    /// New bulk data is refused when the node's extents take this much space.
    pub quota: Option<ByteSize>,
    /// Extent files that are kept open for reads.
    pub max_open_files: usize,
    /// Time between two rounds of reclamation, and between two rounds of repair.
    #[serde(with = "humantime_serde")]
    pub maintenance_interval: Duration,
    /// Highest rate at which the space of reclaimed extents is freed. It also takes credits.
    pub reclaim_rate: ByteSize,
    /// Time after which the copies of an unreachable node are rebuilt elsewhere.
    #[serde(with = "humantime_serde")]
    pub node_loss_timeout: Duration,
    /// Time from the start of the node, or the end of a scrub, to the next scrub.
    #[serde(with = "humantime_serde")]
    pub scrub_interval: Duration,
    /// Rate at which a scrub reads extents.
    pub scrub_rate: ByteSize,
}

impl Default for BulkConfig {
    fn default() -> Self {
        let pacing = PacingConfig::default();
        Self {
            adaptive_rate: true,
            min_rate: ByteSize::mib(8),
            max_rate: None,
            latency_ratio: pacing.latency_ratio,
            latency_slack: pacing.latency_slack,
            max_extents_in_flight: 32,
            max_extents_in_flight_per_build: 8,
            credit_timeout: Duration::from_secs(20),
            min_free_space: ByteSize::gib(1),
            quota: None,
            max_open_files: 256,
            maintenance_interval: Duration::from_secs(1),
            reclaim_rate: ByteSize::mib(512),
            node_loss_timeout: Duration::from_secs(60),
            scrub_interval: Duration::from_secs(3600),
            scrub_rate: ByteSize::mib(8),
        }
    }
}

impl BulkConfig {
    /// Returns a message that names the first key with an impossible value.
    pub fn validate(&self) -> Result<(), String> {
        let zero_checks = [
            ("max_rate", self.max_rate == Some(ByteSize(0))),
            ("max_extents_in_flight", self.max_extents_in_flight == 0),
            (
                "max_extents_in_flight_per_build",
                self.max_extents_in_flight_per_build == 0,
            ),
            ("credit_timeout", self.credit_timeout.is_zero()),
            ("max_open_files", self.max_open_files == 0),
            ("maintenance_interval", self.maintenance_interval.is_zero()),
            ("reclaim_rate", self.reclaim_rate.0 == 0),
            ("scrub_interval", self.scrub_interval.is_zero()),
            ("scrub_rate", self.scrub_rate.0 == 0),
        ];
        if let Some((key, _)) = zero_checks.iter().find(|(_, is_zero)| *is_zero) {
            return Err(format!("bulk.{key} must be greater than zero"));
        }
        (self.to_pacing_config().validate()).map_err(|message| format!("bulk.{message}"))
    }

    pub(super) fn to_pacing_config(&self) -> PacingConfig {
        PacingConfig {
            adaptive_rate: self.adaptive_rate,
            min_rate: self.min_rate,
            latency_ratio: self.latency_ratio,
            latency_slack: self.latency_slack,
        }
    }
}
