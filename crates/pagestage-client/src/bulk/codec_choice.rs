//! Chooses each extent's codec from the current bottleneck. journal/extent-codec.md has the measurements.
//!
//! A fixed number of workers take extents through all stages, so they spend their time in the
//! stage that limits the rate. That includes the wait for a core.

use std::time::Duration;

use pagestage_proto::Codec;
use parking_lot::Mutex;

use super::UploadConfig;

/// Compression is the bottleneck while it takes more than this share of the workers' time.
const MAX_COMPRESSION_SHARE: f64 = 0.25;

pub(super) struct CodecSelector {
    configured_codec: Codec,
    is_adaptive: bool,
    /// The weight of an extent's times after each later extent.
    decay: f64,
    /// Decayed sums of the recent extents' compression times and total times, in seconds.
    recent_seconds: Mutex<(f64, f64)>,
}

impl CodecSelector {
    pub fn new(config: &UploadConfig) -> Self {
        Self {
            configured_codec: config.codec,
            is_adaptive: config.adaptive_codec,
            decay: 1.0 - 1.0 / config.worker_count as f64,
            recent_seconds: Mutex::default(),
        }
    }

    /// Without `has_backlog`, workers are idle, and no stage is a bottleneck.
    pub fn choose_codec(&self, has_backlog: bool) -> Codec {
        let (compression_seconds, total_seconds) = *self.recent_seconds.lock();
        match self.is_adaptive
            && has_backlog
            && compression_seconds > MAX_COMPRESSION_SHARE * total_seconds
        {
            true => self.configured_codec.replace_zstd(),
            false => self.configured_codec,
        }
    }

    /// `total_time` lasts from the extent's wait for admission until its copies are durable.
    pub fn record_extent(&self, compression_time: Duration, total_time: Duration) {
        let (compression_seconds, total_seconds) = &mut *self.recent_seconds.lock();
        *compression_seconds = *compression_seconds * self.decay + compression_time.as_secs_f64();
        *total_seconds = *total_seconds * self.decay + total_time.as_secs_f64();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the codec at the start, while compression is slow, and while the store is slow.
    fn list_choices(codec: Codec, adaptive_codec: bool) -> [Codec; 3] {
        let selector = CodecSelector::new(&UploadConfig {
            codec,
            adaptive_codec,
            ..UploadConfig::default()
        });
        [(0, 0), (32, 100), (32, 1000)].map(|(extent_count, total_ms)| {
            for _ in 0..extent_count {
                selector.record_extent(Duration::from_millis(80), Duration::from_millis(total_ms));
            }
            assert_eq!(selector.choose_codec(false), codec);
            selector.choose_codec(true)
        })
    }

    #[test]
    fn lz4_replaces_zstd_only_while_compression_is_the_bottleneck() {
        use Codec::{Layout, LayoutLz4, Lz4, Zstd};
        assert_eq!(list_choices(Layout, true), [Layout, LayoutLz4, Layout]);
        assert_eq!(list_choices(Zstd, true), [Zstd, Lz4, Zstd]);
        assert_eq!(list_choices(Zstd, false), [Zstd; 3]);
        assert_eq!(list_choices(Codec::None, true), [Codec::None; 3]);
    }
}
