//! Tells a host how much staging space a build can get, now and after the other builds.

use pagestage_proto::RelationId;

use super::Core;
use crate::{Result, StagingReport};

impl Core {
    pub(super) fn measure_staging(&self) -> Result<StagingReport> {
        let node = &self.node;
        // All precede the free space, so a concurrent deletion cannot make the result too low.
        let cache_bytes = node.page_cache.get_used_bytes();
        let mut registry = self.registry.lock();
        let unallocated_bytes = (registry.space.get_unallocated_usage(node)).get_charged_bytes();
        let (transient_bytes, max_quota_bytes) = registry.space.measure_transient_space(node);
        let (mut build_bytes, mut builder_pids) = (0, Vec::new());
        for record in registry.builds.values().filter(|record| record.has_files()) {
            build_bytes += (registry.space).get_charged_bytes(node, record.context.relation);
            builder_pids.extend(node.processes.get_pid(record.context.builder));
        }
        drop(registry);
        // A process can retain the files of any number of builds, and a response is bounded.
        builder_pids.sort_unstable();
        builder_pids.dedup();
        let file_systems = self.directories.measure_file_systems(false)?;
        let free_bytes: u64 = file_systems.iter().map(|system| system.free_bytes).sum();
        Ok(StagingReport {
            max_quota_bytes,
            max_disk_bytes: (free_bytes + cache_bytes + transient_bytes)
                .saturating_sub(unallocated_bytes),
            build_bytes,
            builder_pids,
            devices: self.directories.list_devices(),
        })
    }

    /// Refunds what a sealed build has declared and not used.
    pub fn release_declared_space(&self, relation: RelationId) {
        (self.registry.lock().space).release_declaration(&self.node, relation);
    }
}
