//! Settings of the uploader.

use std::time::Duration;

use pagestage_proto::extent_format::{Codec, MAX_EXTENT_PAGES};
use serde::{Deserialize, Serialize};

/// How the copies of an extent reach their holders. journal/replication-scheme.md has the
/// measurements.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Replication {
    /// The compute node sends one copy, and its holder passes it to the others.
    #[default]
    Relay,
    /// The compute node sends every copy, which saves a network hop and all upload traffic between
    /// store nodes. It is off because the compute node's link then carries three times the bytes.
    /// Use it when the links between store nodes are much slower than those to the compute node.
    FanOut,
}

/// Settings of a compute node's publishes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct UploadConfig {
    /// Pages per extent.
    pub extent_page_count: u32,
    /// Threads per publish. Each has one extent in memory, which bounds the publish's memory.
    pub worker_count: usize,
    /// How pages are compressed.
    pub codec: Codec,
    /// Whether lz4 replaces zstd for the extents of a publish whose bottleneck is compression.
    pub adaptive_codec: bool,
    /// How the copies of an extent reach their holders.
    pub replication: Replication,
    /// How long a publish waits for a full store to free space before it fails.
    #[serde(with = "pagestage_proto::duration")]
    pub store_full_timeout: Duration,
}

impl Default for UploadConfig {
    fn default() -> Self {
        Self {
            extent_page_count: MAX_EXTENT_PAGES,
            worker_count: 16,
            codec: Codec::default(),
            adaptive_codec: true,
            replication: Replication::default(),
            store_full_timeout: Duration::from_secs(60),
        }
    }
}

impl UploadConfig {
    /// Returns a message that names the first key with an impossible value.
    pub fn validate(&self) -> Result<(), String> {
        let check_range = |key: &str, value: i64, min: i64, max: i64| {
            ((min..=max).contains(&value).then_some(()))
                .ok_or_else(|| format!("{key} is {value}, and must be from {min} to {max}"))
        };
        let page_count = self.extent_page_count.into();
        check_range("extent_page_count", page_count, 1, MAX_EXTENT_PAGES.into())?;
        check_range("worker_count", self.worker_count as i64, 1, 256)
    }
}
