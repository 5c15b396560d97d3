//! Settings of the database replicas on a store node.

use std::time::Duration;

use bytesize::ByteSize;
use pagestage_proto::PAGE_SIZE;
use pagestage_proto::extent_format::MAX_EXTENT_PAGES;
use serde::{Deserialize, Serialize};

/// Settings of each database replica on a store node.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DatabaseConfig {
    /// How long dropped generations and overwritten pages stay readable (R5).
    #[serde(with = "pagestage_proto::duration")]
    pub retention: Duration,
    /// A reader lease that is older than `retention` expires once this many bytes of pages, before
    /// compression, were written, truncated or dropped after its LSN (R12).
    pub reader_lease_limit: ByteSize,
    /// Minimum number of outcomes kept for builds that aborted or whose relation was reclaimed.
    pub build_outcome_limit: u32,
    /// Pages per extent when cold pages are rewritten (R10). A relation keeps its first value.
    pub extent_page_count: u32,
    /// Size at which a new image file starts. A file is the unit of compaction.
    pub image_file_size: ByteSize,
    /// Unsynced image bytes that start a background sync.
    pub write_back_size: ByteSize,
    /// Page bytes, before compression, that start a checkpoint. It bounds the Raft log and the
    /// replay after a restart.
    pub checkpoint_size: ByteSize,
    /// Time after which any change starts a checkpoint.
    #[serde(with = "pagestage_proto::duration")]
    pub checkpoint_interval: Duration,
    /// Time between the end of one scrub and the start of the next.
    #[serde(with = "pagestage_proto::duration")]
    pub scrub_interval: Duration,
}

impl Default for DatabaseConfig {
    fn default() -> Self {
        Self {
            retention: Duration::from_mins(5),
            reader_lease_limit: ByteSize::gib(512),
            build_outcome_limit: 10_000,
            extent_page_count: MAX_EXTENT_PAGES,
            image_file_size: ByteSize::mib(128),
            write_back_size: ByteSize::kib(512),
            checkpoint_size: ByteSize::mib(64),
            checkpoint_interval: Duration::from_secs(30),
            scrub_interval: Duration::from_hours(24),
        }
    }
}

impl DatabaseConfig {
    /// Returns a message that names the first key with an impossible value.
    pub fn validate(&self) -> Result<(), String> {
        let (minimum, maximum) = (ByteSize(PAGE_SIZE as u64), ByteSize::tib(1));
        for (key, size) in [
            ("image_file_size", self.image_file_size),
            ("write_back_size", self.write_back_size),
            ("checkpoint_size", self.checkpoint_size),
        ] {
            if !(minimum..=maximum).contains(&size) {
                return Err(format!(
                    "{key} is {size}, but must be from {minimum} to {maximum}"
                ));
            }
        }
        if !(1..=MAX_EXTENT_PAGES).contains(&self.extent_page_count) {
            return Err(format!(
                "extent_page_count is {}, but must be from 1 to {MAX_EXTENT_PAGES}",
                self.extent_page_count
            ));
        }
        if self.build_outcome_limit == 0 {
            return Err("build_outcome_limit is 0, but must be at least 1".to_owned());
        }
        Ok(())
    }
}
