//! Recovery from dead processes (F6), and other periodic checks.

use std::time::Duration;

use pagestage_fault::hit;
use pagestage_proto::AbortReason;
use pagestage_shmem::DeadProcess;

use super::Core;
use crate::Result;
use crate::catalog::CatalogIndex;
use crate::extension::PendingExtension;
use crate::statistics::Statistic;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);

pub(super) fn watch_processes(core: &Core) -> Result<()> {
    // Nested, so that the publishers are cancelled even after a panic.
    core.run_or_stop(|| {
        while !core.node.wait_for_stop(CHECK_INTERVAL) {
            check_log_writer(core);
            for process in core.node.processes.find_dead() {
                recover_process(core, process);
            }
            // An evictor that aborts a build only marks its state.
            core.update_all_builds(|_| {});
            core.retry_deferred_steps();
        }
        Ok(())
    });
    core.abort_all_builds(AbortReason::EpochEnded);
    core.registry_changed.notify_all();
    Ok(())
}

fn check_log_writer(core: &Core) {
    if core.node.log.is_closed() {
        let failure = core.log_writer.get_failure();
        core.node
            .stop(&failure.map_or("its log writer has stopped".into(), ToString::to_string));
    }
}

/// Page locks need no recovery: the write that redoes the unfinished one takes them over.
fn recover_process(core: &Core, process: DeadProcess) {
    let node = &core.node;
    hit("manager.recovery.process_found");
    let mailbox = node.mailboxes.get_mailbox(process.id().slot_index());
    // Read first: a request in progress may yet begin or join a build.
    let has_request = mailbox.get_caller().is_some();
    core.abort_builds_of(process.id());
    recover_extension(core, &process);
    core.recover_cached_write(&process);
    node.fences.release_dead(&process);
    hit("manager.recovery.fences_released");
    if has_request {
        return mailbox.cancel_request();
    }
    node.log.release_dead(&process);
    tracing::warn!(pid = process.pid(), "recovered the locks of a dead process");
    node.processes.release_dead(process);
    node.statistics
        .add_for_service(Statistic::RecoveredProcesses, 1);
    hit("manager.recovery.process_released");
}

/// Precedes the release of the fence hold of `process`, which excludes a truncation and reuse of the
/// entry, and of its log chunk, which shows whether it logged the extension.
fn recover_extension(core: &Core, process: &DeadProcess) {
    let Some(index) = core.node.fences.get_shared_hold(process.id()) else {
        return;
    };
    let entry = core.node.catalog.get_entry(CatalogIndex(index as u32));
    if let Some(extension) = PendingExtension::load(entry)
        && extension.process == process.id()
    {
        core.node.resolve_extension(entry, extension);
    }
    drop(entry.extension_lock.try_take_over(&core.process));
}
