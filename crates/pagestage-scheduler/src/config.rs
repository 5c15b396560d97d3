//! The `[pacing]` table of a node's configuration.

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

/// The bounds on the rate of a node's background work, in bytes per second.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PacingConfig {
    /// The floor that keeps every build moving, and the unit of deferrable work.
    pub min_rate: ByteSize,
    /// Fixed cap. It is off by default because it also slows an idle node. Set it when the disk or
    /// the link also serves another program (journal/isolation.md).
    pub max_rate: Option<ByteSize>,
}

impl Default for PacingConfig {
    fn default() -> Self {
        Self {
            min_rate: ByteSize::mib(16),
            max_rate: None,
        }
    }
}

impl PacingConfig {
    /// Returns a message that starts with the first key that has an impossible value.
    pub fn validate(&self) -> Result<(), String> {
        if self.min_rate.0 == 0 {
            Err("min_rate must be greater than zero".to_owned())
        } else if self.max_rate == Some(ByteSize(0)) {
            Err("max_rate must be greater than zero".to_owned())
        } else {
            Ok(())
        }
    }
}
