//! Settings of the bulk store.

use std::time::Duration;

use bytesize::ByteSize;
use pagestage_scheduler::SlotLimits;
use serde::{Deserialize, Serialize};

/// Settings of a store node's extents and credits.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct BulkConfig {
    /// Extents that may be granted and not yet durable. Each occupies a 4 MiB buffer.
    pub max_extents_in_flight: usize,
    /// The same limit for one build.
    pub max_extents_in_flight_per_build: usize,
    /// Time without a byte of its extent after which a credit expires.
    #[serde(with = "pagestage_proto::duration")]
    pub credit_timeout: Duration,
    /// New bulk data is refused when the file system has less free space than this, which leaves
    /// room for the logs.
    pub min_free_space: ByteSize,
    /// New bulk data is refused when the node's extents take this much space.
    pub quota: Option<ByteSize>,
    /// Extent files that are kept open for reads.
    pub max_open_files: usize,
    /// Time between two rounds of reclamation, and between two rounds of repair.
    #[serde(with = "pagestage_proto::duration")]
    pub maintenance_interval: Duration,
    /// Time after which the copies of an unreachable node are rebuilt elsewhere.
    #[serde(with = "pagestage_proto::duration")]
    pub node_loss_timeout: Duration,
    /// Time from the start of the node, or the end of a scrub, to the next scrub.
    #[serde(with = "pagestage_proto::duration")]
    pub scrub_interval: Duration,
}

impl Default for BulkConfig {
    fn default() -> Self {
        Self {
            max_extents_in_flight: 32,
            max_extents_in_flight_per_build: 8,
            credit_timeout: Duration::from_secs(20),
            min_free_space: ByteSize::gib(1),
            quota: None,
            max_open_files: 256,
            maintenance_interval: Duration::from_secs(1),
            node_loss_timeout: Duration::from_secs(60),
            scrub_interval: Duration::from_secs(3600),
        }
    }
}

impl BulkConfig {
    /// Returns a message that names the first key with an impossible value.
    pub fn validate(&self) -> Result<(), String> {
        let zero_checks = [
            ("max_extents_in_flight", self.max_extents_in_flight == 0),
            (
                "max_extents_in_flight_per_build",
                self.max_extents_in_flight_per_build == 0,
            ),
            ("credit_timeout", self.credit_timeout.is_zero()),
            ("max_open_files", self.max_open_files == 0),
            ("maintenance_interval", self.maintenance_interval.is_zero()),
            ("scrub_interval", self.scrub_interval.is_zero()),
        ];
        if let Some((key, _)) = zero_checks.iter().find(|(_, is_zero)| *is_zero) {
            return Err(format!("bulk.{key} must be greater than zero"));
        }
        Ok(())
    }

    pub(super) fn get_slot_limits(&self) -> SlotLimits {
        SlotLimits {
            per_node: self.max_extents_in_flight,
            per_work: self.max_extents_in_flight_per_build,
        }
    }
}
