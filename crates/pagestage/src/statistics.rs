//! Node-wide counters. Each process slot has its own row, so counting shares no cache line.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use pagestage_shmem::{CacheAligned, Shared};
use prometheus_client::metrics::MetricType;
use serde::{Deserialize, Serialize};

/// Exclusive fence holds whose durations are kept.
pub(crate) const FENCE_HOLD_HISTORY: usize = 1024;

macro_rules! define_statistics {
    ($(#[doc = $help:literal] $field:ident: $metric_type:ident($variant:ident),)*) => {
        #[derive(Debug, Clone, Copy)]
        pub(crate) enum Statistic {
            $($variant,)*
        }

        const STATISTIC_COUNT: usize = [$(Statistic::$variant),*].len();

        /// Node-wide counters since the node started, and current levels.
        #[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
        pub struct Statistics {
            $(#[doc = $help] pub $field: u64,)*
            /// Durations of the last 1024 exclusive fence holds of `finish`, oldest first.
            pub recent_fence_hold_times: Vec<Duration>,
        }

        impl Statistics {
            /// Returns the name, description, type and value of each number.
            pub(crate) fn list_metrics(&self) -> [(&'static str, &'static str, MetricType, u64); STATISTIC_COUNT] {
                [$((stringify!($field), $help.trim(), MetricType::$metric_type, self.$field)),*]
            }
        }

        impl StatisticsTable {
            pub fn take_snapshot(&self) -> Statistics {
                Statistics {
                    $($field: self.compute_total(Statistic::$variant),)*
                    recent_fence_hold_times: self.list_fence_holds(),
                }
            }
        }
    };
}

define_statistics! {
    /// Lookups that the persistence cache answered.
    cache_hits: Counter(CacheHits),
    /// Lookups that went to the catalog.
    cache_misses: Counter(CacheMisses),
    /// Pages that processes read from segment files.
    staged_page_reads: Counter(StagedPageReads),
    /// Pages written to segment files.
    staged_page_writes: Counter(StagedPageWrites),
    /// Pages read from the store.
    remote_page_reads: Counter(RemotePageReads),
    /// Reads from the store that no prefetch covered. Each waits for a whole round trip.
    unprefetched_reads: Counter(UnprefetchedReads),
    /// Pages read from the local page cache.
    page_cache_hits: Counter(PageCacheHits),
    /// Pages that a read requested from the store because the local page cache lacked them.
    page_cache_misses: Counter(PageCacheMisses),
    /// Fetched and logged pages stored in the local page cache.
    page_cache_writes: Counter(PageCacheWrites),
    /// Pages of committed builds that the local page cache adopted.
    page_cache_adopted_pages: Counter(PageCacheAdoptedPages),
    /// Pages evicted from the local page cache.
    page_cache_evictions: Counter(PageCacheEvictions),
    /// Failed writes to the local page cache, and cached pages that were unreadable or did not match their hash.
    page_cache_errors: Counter(PageCacheErrors),
    /// Disk space of the local page cache.
    page_cache_bytes: Gauge(PageCacheBytes),
    /// Current limit of that space, given the free space and the needs of staging.
    page_cache_limit_bytes: Gauge(PageCacheLimitBytes),
    /// Pages of permanent relations written to the log.
    logged_page_writes: Counter(LoggedPageWrites),
    /// Pages of aborted builds and of dropped or failed relations that were discarded.
    discarded_page_writes: Counter(DiscardedPageWrites),
    /// Cache entries pinned by running builds.
    pinned_cache_entries: Gauge(PinnedCacheEntries),
    /// Catalog entries in use.
    catalog_entries: Gauge(CatalogEntries),
    /// Bytes charged against the staging quota.
    staging_reserved_bytes: Gauge(StagingReservedBytes),
    /// The current value of `staging.quota`.
    staging_quota_bytes: Gauge(StagingQuotaBytes),
    /// Relations whose segment files are being deleted.
    pending_deletions: Gauge(PendingDeletions),
    /// Uncompressed bytes of builds sent as extents.
    uploaded_build_bytes: Counter(UploadedBuildBytes),
    /// The part of those bytes that overlapped mode sent before `finish`.
    early_build_bytes: Counter(EarlyBuildBytes),
    /// Uncompressed bytes of builds sent as log records.
    logged_build_bytes: Counter(LoggedBuildBytes),
    /// Staged bytes that publishers read from the disk because they had left the page cache.
    direct_read_bytes: Counter(DirectReadBytes),
    /// Staged bytes whose write-back the service started.
    writeback_bytes: Counter(WritebackBytes),
    /// Builds whose commit record became durable.
    committed_builds: Counter(CommittedBuilds),
    /// Builds that aborted.
    aborted_builds: Counter(AbortedBuilds),
    /// Dead processes whose locks were recovered.
    recovered_processes: Counter(RecoveredProcesses),
    /// Exclusive fence attempts that timed out and readmitted writers.
    fence_timeouts: Counter(FenceTimeouts),
    /// Exclusive fence holds of the finish protocol.
    fence_holds: Counter(FenceHolds),
    /// Longest of those holds, including the drain of shared holders.
    max_fence_hold_micros: Gauge(MaxFenceHoldMicros),
}

pub(crate) type StatisticsRow = CacheAligned<[AtomicU64; STATISTIC_COUNT]>;

#[derive(Clone)]
pub(crate) struct StatisticsTable {
    /// One row per process slot, and a last one for the service.
    pub rows: Shared<[StatisticsRow]>,
    pub fence_hold_nanos: Shared<[AtomicU64]>,
}

impl StatisticsTable {
    #[inline]
    pub fn add_for_slot(&self, slot_index: usize, statistic: Statistic, amount: usize) {
        self.rows[slot_index][statistic as usize].fetch_add(amount as u64, Relaxed);
    }

    pub fn get_for_slot(&self, slot_index: usize, statistic: Statistic) -> u64 {
        self.rows[slot_index][statistic as usize].load(Relaxed)
    }

    pub fn add_for_service(&self, statistic: Statistic, amount: u64) {
        self.get_service_value(statistic).fetch_add(amount, Relaxed);
    }

    pub fn set_gauge(&self, statistic: Statistic, value: u64) {
        self.get_service_value(statistic).store(value, Relaxed);
    }

    pub fn record_fence_hold(&self, duration: Duration) {
        let index = self
            .get_service_value(Statistic::FenceHolds)
            .fetch_add(1, Relaxed);
        self.fence_hold_nanos[index as usize % FENCE_HOLD_HISTORY]
            .store(duration.as_nanos() as u64, Relaxed);
        self.get_service_value(Statistic::MaxFenceHoldMicros)
            .fetch_max(duration.as_micros() as u64, Relaxed);
    }

    fn get_service_value(&self, statistic: Statistic) -> &AtomicU64 {
        &self.rows[self.rows.len() - 1][statistic as usize]
    }

    fn compute_total(&self, statistic: Statistic) -> u64 {
        self.rows
            .iter()
            .map(|row| row[statistic as usize].load(Relaxed))
            .sum()
    }

    fn list_fence_holds(&self) -> Vec<Duration> {
        let hold_count = self.get_service_value(Statistic::FenceHolds).load(Relaxed) as usize;
        (hold_count.saturating_sub(FENCE_HOLD_HISTORY)..hold_count)
            .map(|index| {
                Duration::from_nanos(
                    self.fence_hold_nanos[index % FENCE_HOLD_HISTORY].load(Relaxed),
                )
            })
            .collect()
    }
}
