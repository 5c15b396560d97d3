//! Recovery from dead processes (F6), and other periodic checks.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use pagestage_fault::hit;
use pagestage_proto::AbortReason;
use pagestage_shmem::DeadProcess;

use super::Core;
use crate::Result;
use crate::catalog::CatalogEntry;
use crate::extension::ExtensionLock;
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
    node.fences.release_dead(&process);
    if has_request {
        return mailbox.cancel_request();
    }
    node.log.release_dead(&process);
    let mut is_recovered = true;
    for entry in node.catalog.entries.iter() {
        is_recovered &= recover_extension(core, entry);
    }
    if !is_recovered {
        // The next round finds the process again.
        return;
    }
    tracing::warn!(pid = process.pid(), "recovered the locks of a dead process");
    node.processes.release_dead(process);
    node.statistics
        .add_for_service(Statistic::RecoveredProcesses, 1);
    hit("manager.recovery.process_released");
}

/// Returns false if a dead process's extension remains unfinished.
fn recover_extension(core: &Core, entry: &CatalogEntry) -> bool {
    drop(entry.extension_lock.try_take_over(&core.process));
    if entry.extending_fork.load(SeqCst) == 0 {
        return true;
    }
    // A drop must not precede the records, and the entry must not be reused meanwhile.
    let _registry = core.registry.lock();
    if !entry.has_unfinished_extension() {
        return true;
    }
    let extender = entry.extending_process.load(SeqCst);
    let is_recovered =
        match ExtensionLock::acquire(&core.node, &core.process, entry, Duration::ZERO) {
            Some(lock) => lock.complete_extension() == Ok(true),
            // The lock's live owner may be interrupted before it has completed a dead one's extension.
            None => extender != 0 && !entry.is_extender_dead(core.process.table()),
        };
    if !is_recovered {
        // Lookups must not wait for a full log or a paused process (R5).
        let _ = (entry.extending_process).compare_exchange(extender, 0, SeqCst, SeqCst);
    }
    is_recovered
}
