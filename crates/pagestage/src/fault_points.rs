//! Names of this crate's fault points, in the order in which an operation reaches them.

/// Fault points in an attached process. The `manager.segment` ones take an errno; a publisher
/// reaches `manager.segment.open` and `manager.segment.read` too.
pub const PROCESS_FAULT_POINTS: &[&str] = &[
    "manager.request.sent",
    "manager.cache.resolved",
    "manager.fence.blocked",
    "manager.extend.state_read",
    "manager.extend.granted",
    "manager.extend.file_created",
    "manager.extend.size_set",
    "manager.read.state_read",
    "manager.write.state_read",
    "manager.write.state_rechecked",
    "manager.write.handle_opened",
    "manager.write.page_locked",
    "manager.write.file_written",
    "manager.write.page_unlocked",
    "manager.segment.open",
    "manager.segment.allocate",
    "manager.segment.write",
    "manager.segment.read",
    "manager.finish.before_flush",
    "manager.finish.reported",
];

/// Fault points in the service process. `manager.staging.disk_full` and
/// `manager.finish.withhold_batch` take a trigger.
pub const SERVICE_FAULT_POINTS: &[&str] = &[
    "manager.start.attached",
    "manager.start.catalog_rebuilt",
    "manager.start.segment_unlinked",
    "manager.start.staging_emptied",
    "manager.staging.disk_full",
    "manager.begin.registered",
    "manager.finish.sealed",
    "manager.finish.flushed",
    "manager.finish.uploaded",
    "manager.finish.prepared",
    "manager.finish.withhold_batch",
    "manager.finish.batch_logged",
    "manager.finish.pass_logged",
    "manager.finish.before_fence",
    "manager.fence.timed_out",
    "manager.finish.fence_acquired",
    "manager.finish.write_incomplete",
    "manager.finish.before_commit",
    "manager.finish.flipped",
    "manager.finish.fence_released",
    "manager.finish.durable",
    "manager.abort.marked",
    "manager.drop.marked",
    "manager.delete.before_truncate",
    "manager.delete.before_unlink",
    "manager.delete.unlinked",
    "manager.recovery.process_found",
    "manager.recovery.process_released",
];
