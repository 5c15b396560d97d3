//! The `[pacing]` table of a node's configuration.

use std::time::Duration;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

/// How much foreground latency a node's background work may cause. Rates are in bytes per second.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PacingConfig {
    /// Whether the rate follows foreground latency. Without it only `max_rate` applies.
    pub adaptive_rate: bool,
    /// Floor of the adaptive rate, which keeps every build moving, and the unit of deferrable work.
    pub min_rate: ByteSize,
    /// Fixed cap. It is off by default because it also slows an idle node. Set it when the disk or
    /// the link serves a program whose latency the node cannot observe (journal/one-scheduler.md).
    pub max_rate: Option<ByteSize>,
    /// Background work may raise the root mean square of foreground latency to this multiple of its
    /// baseline, or by `latency_slack` if that is more.
    pub latency_ratio: f64,
    /// See `latency_ratio`.
    #[serde(with = "pagestage_proto::duration")]
    pub latency_slack: Duration,
}

impl Default for PacingConfig {
    fn default() -> Self {
        Self {
            adaptive_rate: true,
            min_rate: ByteSize::mib(16),
            max_rate: None,
            latency_ratio: 1.25,
            latency_slack: Duration::from_micros(200),
        }
    }
}

impl PacingConfig {
    /// Returns a message that starts with the first key that has an impossible value.
    pub fn validate(&self) -> Result<(), String> {
        let ratio = self.latency_ratio;
        if self.min_rate.0 == 0 {
            Err("min_rate must be greater than zero".to_owned())
        } else if self.max_rate == Some(ByteSize(0)) {
            Err("max_rate must be greater than zero".to_owned())
        } else if !(1.0..=1000.0).contains(&ratio) {
            Err(format!(
                "latency_ratio is {ratio}, and must be from 1 to 1000"
            ))
        } else {
            Ok(())
        }
    }
}
