//! Configuration of the buffer pool.

use std::time::Duration;

use bytesize::ByteSize;
use pagestage::{Error, PAGE_SIZE, Result};
use serde::{Deserialize, Serialize};

/// Settings of the buffer pool. Every process of a node must use the same values.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct BufferConfig {
    /// Capacity, rounded down to whole pages. Headers add about 1%, and each process slot one page.
    pub size: ByteSize,
    /// Time between the starts of two checkpoints. Each spreads its writes over half of it.
    #[serde(with = "pagestage_proto::duration")]
    pub checkpoint_interval: Duration,
}

impl Default for BufferConfig {
    fn default() -> Self {
        Self {
            size: ByteSize::mib(128),
            checkpoint_interval: Duration::from_secs(30),
        }
    }
}

impl BufferConfig {
    /// Returns the number of pages that the pool can hold.
    pub fn get_frame_count(&self) -> usize {
        (self.size.0 / PAGE_SIZE as u64) as usize
    }

    /// Fails with [`Error::InvalidConfig`], which names the key, if a value is impossible.
    pub fn validate(&self) -> Result<()> {
        let refuse = |key: &str, detail| {
            Err(Error::InvalidConfig {
                key: key.into(),
                detail,
            })
        };
        let sizes = PAGE_SIZE as u64..=1 << 42;
        if !sizes.contains(&self.size.0) {
            return refuse(
                "buffer.size",
                format!("{} is not in the range {sizes:?}", self.size.0),
            );
        }
        let interval = self.checkpoint_interval;
        if !(Duration::from_millis(1)..=Duration::from_hours(24)).contains(&interval) {
            return refuse(
                "buffer.checkpoint_interval",
                format!("{interval:?} is not between 1 ms and 24 h"),
            );
        }
        Ok(())
    }
}
