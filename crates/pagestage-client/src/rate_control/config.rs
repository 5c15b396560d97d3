//! Settings of a rate controller.

use std::time::Duration;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

/// How much foreground latency bulk work may cause.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PacingConfig {
    /// Whether the rate of bulk work follows foreground latency. Without it there is no limit.
    pub adaptive_rate: bool,
    /// Floor of the rate in bytes per second, which keeps every build moving.
    pub min_rate: ByteSize,
    /// Bulk work may raise the root mean square of foreground latency to this multiple of its value
    /// without bulk work, or by `latency_slack` if that is more.
    pub latency_ratio: f64,
    /// See `latency_ratio`.
    #[serde(with = "humantime_serde")]
    pub latency_slack: Duration,
}

impl Default for PacingConfig {
    fn default() -> Self {
        Self {
            adaptive_rate: true,
            min_rate: ByteSize::mib(16),
            latency_ratio: 1.15,
            latency_slack: Duration::from_micros(150),
        }
    }
}

impl PacingConfig {
    /// Returns a message that starts with the first key that has an impossible value.
    pub fn validate(&self) -> Result<(), String> {
        let ratio = self.latency_ratio;
        if self.min_rate.0 == 0 {
            Err("min_rate must be greater than zero".to_owned())
        } else if !(1.0..=1000.0).contains(&ratio) {
            Err(format!(
                "latency_ratio is {ratio}, and must be from 1 to 1000"
            ))
        } else {
            Ok(())
        }
    }

    /// Returns the settings that permit `factor` times the increase of latency.
    #[must_use]
    pub fn scale_allowance(self, factor: f64) -> Self {
        Self {
            latency_ratio: 1.0 + (self.latency_ratio - 1.0) * factor,
            latency_slack: Duration::try_from_secs_f64(self.latency_slack.as_secs_f64() * factor)
                .unwrap_or(Duration::MAX),
            ..self
        }
    }
}
