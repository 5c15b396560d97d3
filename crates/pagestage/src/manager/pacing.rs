//! A process's part in pacing: a query reports its latency to the service's scheduler (R6).

use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use pagestage_proto::RelationId;
use pagestage_scheduler::{LatencyHistograms, RequestKind, record_latency};

use super::{Attachment, StorageManager};

/// A foreground request in progress.
pub(super) struct RequestTimer<'a> {
    histograms: &'a LatencyHistograms,
    start_time: Instant,
}

impl RequestTimer<'_> {
    pub fn record_latency(self, kind: RequestKind) {
        record_latency(self.histograms, kind, self.start_time.elapsed());
    }
}

impl StorageManager {
    /// Returns whether this process builds `relation` while the node serves queries. A host should
    /// then write back the relation's dirty pages itself, before queries have to evict them.
    pub fn is_building_beside_queries(&self, relation: RelationId) -> bool {
        self.inner.node.load.is_present.load(Relaxed) != 0
            && self.inner.joined_builds.lock().contains(&relation)
    }
}

impl Attachment {
    /// Starts to time a foreground request, unless this process takes part in a build.
    pub(super) fn begin_request(&self) -> Option<RequestTimer<'_>> {
        (self.joined_builds.lock().is_empty()).then(|| RequestTimer {
            histograms: &self.node.load.latencies,
            start_time: Instant::now(),
        })
    }
}
