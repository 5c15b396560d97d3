//! A process's part in pacing: its requests are either foreground load or background work (R6).

use std::sync::atomic::Ordering::Relaxed;

use pagestage_proto::RelationId;

use super::{Attachment, StorageManager};
use crate::WritePacer;

impl StorageManager {
    /// Returns whether this process builds `relation` while the node serves queries. A host should
    /// then write back the relation's dirty pages itself, before queries have to evict them.
    pub fn is_building_beside_queries(&self, relation: RelationId) -> bool {
        self.inner.node.load.is_present.load(Relaxed) != 0
            && self.inner.joined_builds.lock().contains(&relation)
    }

    /// Precedes a write to a permanent relation. While other calls wait for the log, it delays a
    /// process that writes faster than the store acknowledges (W22). It does not wait through an
    /// outage.
    pub fn pace_bulk_write(&self, pacer: &mut WritePacer) {
        pacer.wait_for_old_records(&self.inner.node.log);
    }

    /// Sets whether this attachment does maintenance that no query waits for, such as a vacuum. Its
    /// reads from the store are then background work, as those of a builder always are, and they
    /// displace nothing from the page cache (L7).
    pub fn set_maintenance(&self, is_maintenance: bool) {
        (self.inner.page_cache.is_maintenance).store(is_maintenance, Relaxed);
    }
}

impl Attachment {
    pub(super) fn is_background(&self) -> bool {
        self.page_cache.is_maintenance.load(Relaxed) || !self.joined_builds.lock().is_empty()
    }

    /// Counts a request to the store as foreground load, unless it is background work.
    pub(super) fn count_request(&self) {
        if !self.is_background() {
            self.node.load.request_counter.fetch_add(1, Relaxed);
        }
    }
}
