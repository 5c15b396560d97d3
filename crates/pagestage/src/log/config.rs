//! Configuration of the node's log.

use bytesize::ByteSize;
use pagestage_proto::{Codec, PAGE_SIZE};
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// Shared memory for log records that the store has not yet acknowledged. A record takes 8 KiB for
/// each of its pages, and at least 8 KiB.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct LogConfig {
    /// Capacity for ordinary writes and catalog changes.
    pub foreground_capacity: ByteSize,
    /// Capacity for the pages of builds. It bounds the build data ahead of any foreground record.
    pub bulk_capacity: ByteSize,
    /// How logged pages are compressed.
    pub codec: Codec,
}

impl Default for LogConfig {
    fn default() -> Self {
        Self {
            foreground_capacity: ByteSize::mib(16),
            bulk_capacity: ByteSize::mib(16),
            codec: Codec::default(),
        }
    }
}

impl LogConfig {
    /// Fails with [`Error::InvalidConfig`], which names the key, if a value is impossible.
    pub fn validate(&self) -> Result<()> {
        let range = 4 * PAGE_SIZE as u64..=1 << 32;
        let capacities = [
            ("log.foreground_capacity", self.foreground_capacity),
            ("log.bulk_capacity", self.bulk_capacity),
        ];
        for (key, ByteSize(capacity)) in capacities {
            if !range.contains(&capacity) {
                return Err(Error::InvalidConfig {
                    key: key.into(),
                    detail: format!("{capacity} is not in the range {range:?}"),
                });
            }
        }
        Ok(())
    }
}
