//! The service's record of each build: participants, hand-offs with the builder, and its end.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use pagestage_fault::hit;
use pagestage_proto::{
    AbortReason, BuildControl, BuildId, BuildPhase, BuildProgress, Digest, Lsn, Record, RelationId,
    RelationNumber, StoreError,
};
use pagestage_shmem::{ExclusiveFenceGuard, ProcessId};

use super::Core;
use super::caller::Caller;
use super::cleanup::CleanupStep;
use super::context::BuildContext;
use super::registry::Registry;
use crate::log::{LogClass, Reservation};
use crate::mailbox::Response;
use crate::node::{Node, WAIT_SLICE};
use crate::state::State;
use crate::statistics::Statistic;
use crate::{BuildOptions, BuildReport, Error, Persistence, PublishMode, Result};

/// Further builds that end during an outage of the store have no history.
const MAX_UNSENT_HISTORIES: usize = 1000;

/// Exists from `begin_build` until both the builder and the publisher are done with the build.
pub(super) struct BuildRecord {
    pub context: Arc<BuildContext>,
    workers: Vec<ProcessId>,
    publisher: PublisherState,
    is_finish_requested: bool,
    is_flush_requested: bool,
    /// The builder has sent its last request, or has died.
    is_released: bool,
    is_abort_logged: bool,
    /// The build has committed or aborted, and its publisher has returned.
    has_ended: bool,
    should_retain_files: bool,
    are_files_released: bool,
    /// Steps that the commit left for after the exclusive fence.
    pending_steps: Vec<CleanupStep>,
}

enum PublisherState {
    NotStarted,
    Running,
    Ended(Result<BuildReport>),
}

impl BuildRecord {
    fn new(context: BuildContext) -> Self {
        Self {
            context: Arc::new(context),
            workers: Vec::new(),
            publisher: PublisherState::NotStarted,
            is_finish_requested: false,
            is_flush_requested: false,
            is_released: false,
            is_abort_logged: false,
            has_ended: false,
            should_retain_files: false,
            are_files_released: false,
            pending_steps: Vec::new(),
        }
    }

    /// Returns whether the deletion of the files has yet to be requested.
    pub fn has_files(&self) -> bool {
        !self.are_files_released
    }

    fn is_publishing(&self) -> bool {
        matches!(self.publisher, PublisherState::Running)
    }

    /// Has no effect on a build that has committed or aborted.
    fn abort(&self, node: &Node, reason: AbortReason) {
        // After a commit and a drop, the entry may belong to another build.
        if self.context.get_state(node).is_staged() {
            node.catalog
                .get_entry(self.context.index)
                .state
                .mark_aborted(reason, None);
        }
    }

    /// Adds the cleanup that has become due to `steps`, and returns whether the record is still needed.
    fn collect_cleanup(&mut self, node: &Node, steps: &mut Vec<CleanupStep>) -> bool {
        let BuildContext {
            relation, index, ..
        } = *self.context;
        let state = self.context.get_state(node);
        steps.append(&mut self.pending_steps);
        if let State::Aborted { reason, .. } = state
            && !self.is_abort_logged
        {
            self.is_abort_logged = true;
            self.context.control.cancel();
            unpin_build(node, &self.context);
            node.statistics.add_for_service(Statistic::AbortedBuilds, 1);
            steps.push(CleanupStep::LogAbort { relation, reason });
        }
        // The publisher reads the files and the catalog entry without holding the fence.
        if state.is_staged() || self.is_publishing() {
            return true;
        }
        self.has_ended = true;
        // After a drop, the entry may describe another relation.
        if self.should_retain_files && state == State::Permanent {
            if !self.is_released {
                return true;
            }
            // The deletion's drain of the fence then outlasts each use of the files (S9).
            (node.catalog.get_entry(index).has_retained_files).store(0, SeqCst);
        }
        if !std::mem::replace(&mut self.are_files_released, true) {
            steps.push(CleanupStep::DeleteFiles { relation, index });
        }
        // The entry of an aborted build stays until now, to give the builder the cause.
        if self.is_released && self.is_abort_logged {
            steps.push(CleanupStep::FreeEntry(index));
        }
        !self.is_released
    }
}

fn unpin_build(node: &Node, context: &BuildContext) {
    node.cache.unpin_relation(context.relation, context.index);
    node.statistics.set_gauge(
        Statistic::PinnedCacheEntries,
        node.cache.count_pins() as u64,
    );
}

fn get_record(registry: &mut Registry, build: BuildId) -> Result<&mut BuildRecord> {
    let record = registry.builds.get_mut(&build.generation);
    record
        .filter(|record| record.context.id == build)
        .ok_or(Error::BuildNotFound(build))
}

fn choose_abort_reason(error: &Error) -> AbortReason {
    match error {
        Error::BuildAborted { reason, .. } => *reason,
        Error::WorkersActive { .. } => AbortReason::Requested,

        Error::NodeStopped { .. } => AbortReason::EpochEnded,
        Error::Store(StoreError::StoreFull) | Error::DatabaseQuotaExceeded => {
            AbortReason::StoreFull
        }
        _ => AbortReason::StoreRefused,
    }
}

/// Requests of builders, workers, operators and recovery.
impl Core {
    pub(super) fn begin_build(
        &self,
        caller: Caller<'_>,
        number: RelationNumber,
        options: BuildOptions,
    ) -> Result<RelationId> {
        let node = &self.node;
        self.abort_orphaned_builds(|_| true);
        let mut reservation = self.reserve_log(LogClass::Foreground, 1, || caller.check_wait())?;
        let relation = self.claim_space(caller, |registry, file_systems| {
            self.check_number_available(number, options.replace)?;
            let (pin_count, max_builds) = (
                node.cache.count_pins() as u32,
                node.config.limits.get_pin_cap(),
            );
            if pin_count >= max_builds {
                return Err(Error::TooManyBuilds { max_builds });
            }
            // At least one byte, so that a full disk also refuses a build of undeclared size.
            registry
                .space
                .select_generation(node, options.declared_bytes.max(1), file_systems)?;
            let (index, descriptor) = registry.allocate_relation(
                node,
                number,
                Persistence::Building,
                options.visibility,
            )?;
            let relation = descriptor.relation;
            registry
                .space
                .open_account(node, relation, Some(options.declared_bytes));
            let begin_lsn = reservation.append(&Record::BeginBuild { relation });
            // C2: pinned before any process can find the relation.
            node.cache.pin_relation(relation, index);
            node.statistics
                .set_gauge(Statistic::PinnedCacheEntries, u64::from(pin_count) + 1);
            node.catalog.initialize_entry(index, &descriptor, begin_lsn);
            node.catalog.link_entry(index);
            let context = BuildContext::new(self, relation, index, options, caller.id, begin_lsn);
            if context.get_publish_mode(node) == PublishMode::Overlapped {
                (node.catalog.get_entry(index).is_overlapped).store(1, SeqCst);
            }
            registry
                .builds
                .insert(relation.generation, BuildRecord::new(context));
            Ok(relation)
        })?;
        if options.declared_bytes > 0 {
            self.update_cache_limit();
        }
        tracing::info!(build = %node.get_build_id(relation), relation = %number, "build began");
        hit("manager.begin.registered");
        Ok(relation)
    }

    pub(super) fn join_build(&self, worker: ProcessId, build: BuildId) -> Result<RelationId> {
        self.update_build(build, |record| {
            record.context.check_not_aborted(&self.node)?;
            if record.is_finish_requested {
                return Err(Error::BuildSealed(build));
            }
            record.workers.push(worker);
            Ok(record.context.relation)
        })?
    }

    pub(super) fn leave_build(
        &self,
        worker: ProcessId,
        build: BuildId,
        is_complete: bool,
    ) -> Result<()> {
        self.update_build(build, |record| {
            if !is_complete {
                record.abort(&self.node, AbortReason::ProcessDied);
            }
            if let Some(index) = record.workers.iter().position(|id| *id == worker) {
                record.workers.swap_remove(index);
            }
            record.context.check_not_aborted(&self.node)
        })?
    }

    pub(super) fn name_build(&self, build: BuildId, name: String) -> Result<()> {
        self.update_build(build, |record| record.context.history.lock().set_name(name))
    }

    pub(super) fn get_running_build(&self, build: BuildId) -> Result<Arc<BuildContext>> {
        let context = Arc::clone(&get_record(&mut self.registry.lock(), build)?.context);
        context.check_running(&self.node).map(|()| context)
    }

    pub(super) fn retain_files(&self, build: BuildId) -> Result<()> {
        self.update_build(build, |record| record.should_retain_files = true)
    }

    pub(super) fn confirm_flush(&self, build: BuildId) -> Result<()> {
        self.update_build(build, |record| record.is_flush_requested = false)
    }

    /// Waits briefly until the publisher needs the builder or has ended.
    pub(super) fn await_finish(&self, build: BuildId) -> Result<Response> {
        let mut registry = self.registry.lock();
        let is_busy = |registry: &mut Registry| {
            get_record(registry, build)
                .is_ok_and(|record| record.is_publishing() && !record.is_flush_requested)
        };
        self.registry_changed
            .wait_while_for(&mut registry, is_busy, WAIT_SLICE);
        let record = get_record(&mut registry, build)?;
        match &record.publisher {
            PublisherState::Ended(outcome) => outcome.clone().map(Response::Committed),
            _ if record.is_flush_requested => Ok(Response::FlushBuffers),
            _ => Ok(Response::Done),
        }
    }

    /// Returns whether the build has committed. Otherwise it is aborted.
    pub(super) fn release_build(&self, build: BuildId) -> Result<bool> {
        self.update_build(build, |record| {
            record.abort(&self.node, AbortReason::Requested);
            record.is_released = true;
            record.context.check_not_aborted(&self.node).is_ok()
        })
    }

    pub(super) fn apply_control(&self, build: BuildId, control: BuildControl) {
        // The control of a build that has ended meanwhile is ignored.
        let _ = self.update_build(build, |record| match control {
            BuildControl::Abort => record.abort(&self.node, AbortReason::Operator),
            control => record.context.apply_control(control),
        });
    }

    /// Aborts the selected builds whose builder is dead. Otherwise an immediate retry would be
    /// refused for their number, pin or quota until recovery notices the death.
    pub(super) fn abort_orphaned_builds(&self, is_selected: impl Fn(RelationId) -> bool) {
        let registry = self.registry.lock();
        let contexts = registry.builds.values().map(|record| &record.context);
        let builders: Vec<ProcessId> = contexts
            .filter(|context| is_selected(context.relation))
            .map(|context| context.builder)
            .collect();
        drop(registry);
        for builder in builders {
            if self.node.processes.is_dead(builder) {
                self.abort_builds_of(builder);
            }
        }
    }

    pub(super) fn abort_builds_of(&self, dead_process: ProcessId) {
        self.update_all_builds(|record| {
            let is_builder = record.context.builder == dead_process;
            if is_builder || record.workers.contains(&dead_process) {
                record.abort(&self.node, AbortReason::ProcessDied);
            }
            record.is_released |= is_builder;
        });
    }

    pub(super) fn abort_all_builds(&self, reason: AbortReason) {
        self.update_all_builds(|record| record.abort(&self.node, reason));
    }

    pub(super) fn apply_control_to_all_builds(&self, control: BuildControl) {
        let registry = self.registry.lock();
        (registry.builds.values()).for_each(|record| record.context.apply_control(control));
    }

    pub(super) fn list_builds(&self) -> Vec<BuildProgress> {
        let registry = self.registry.lock();
        let is_running = |record: &&BuildRecord| !record.is_abort_logged && !record.has_ended;
        let running = registry.builds.values().filter(is_running);
        let mut builds: Vec<_> = running
            .map(|record| record.context.measure_progress(&self.node))
            .collect();
        builds.sort_unstable_by_key(|progress| progress.build);
        builds
    }

    pub(super) fn update_all_builds(&self, update: impl Fn(&mut BuildRecord)) {
        self.update_registry(|registry| registry.builds.values_mut().for_each(update));
    }

    fn update_build<T>(
        &self,
        build: BuildId,
        update: impl FnOnce(&mut BuildRecord) -> T,
    ) -> Result<T> {
        self.update_registry(|registry| get_record(registry, build).map(update))
    }

    /// Applies `update`, and then runs the cleanup that it has made due.
    fn update_registry<T>(&self, update: impl FnOnce(&mut Registry) -> T) -> T {
        let mut steps = Vec::new();
        let mut registry = self.registry.lock();
        let result = update(&mut registry);
        let Registry {
            builds,
            unsent_histories,
            ..
        } = &mut *registry;
        builds.retain(|generation, record| {
            let was_running = !record.has_ended;
            let is_needed = record.collect_cleanup(&self.node, &mut steps);
            if was_running && record.has_ended && unsent_histories.len() < MAX_UNSENT_HISTORIES {
                unsent_histories.push((*generation, record.context.create_history(&self.node)));
            }
            is_needed
        });
        registry.starting_cleanup_count += usize::from(!steps.is_empty());
        drop(registry);
        self.registry_changed.notify_all();
        if !steps.is_empty() {
            self.run_or_defer(steps);
            self.registry.lock().starting_cleanup_count -= 1;
        }
        result
    }
}

/// Calls of a build's publisher.
impl Core {
    pub(super) fn request_finish(&self, build: BuildId) -> Result<()> {
        self.update_build(build, |record| {
            record.is_finish_requested = true;
            record.context.set_phase(BuildPhase::Flushing);
        })
    }

    /// Returns the context if the caller must start the publisher's thread.
    pub(super) fn claim_publisher(&self, build: BuildId) -> Result<Option<Arc<BuildContext>>> {
        self.update_build(build, |record| {
            // After an abort the files may be gone already.
            record.context.check_not_aborted(&self.node)?;
            let is_due = record.is_finish_requested
                || record.context.get_publish_mode(&self.node) == PublishMode::Overlapped;
            if !is_due || !matches!(record.publisher, PublisherState::NotStarted) {
                return Ok(None);
            }
            record.publisher = PublisherState::Running;
            Ok(Some(Arc::clone(&record.context)))
        })?
    }

    /// Waits at most `timeout` for the builder to call `finish`, and returns whether it has.
    pub fn await_finish_request(&self, context: &BuildContext, timeout: Duration) -> Result<bool> {
        let is_writing = |registry: &mut Registry| {
            !registry.builds[&context.id.generation].is_finish_requested
                && context.check_running(&self.node).is_ok()
        };
        let mut registry = self.registry.lock();
        (self.registry_changed).wait_while_for(&mut registry, is_writing, timeout);
        context.check_running(&self.node)?;
        Ok(registry.builds[&context.id.generation].is_finish_requested)
    }

    pub(super) fn end_publish(&self, build: BuildId, outcome: Result<BuildReport>) {
        match &outcome {
            Ok(report) => {
                tracing::info!(%build, commit_lsn = %report.commit_lsn, report.page_count, "build committed")
            }
            Err(error) => tracing::warn!(%build, %error, "publish failed"),
        }
        let updated = self.update_build(build, |record| {
            match &outcome {
                Ok(_) => self
                    .node
                    .statistics
                    .add_for_service(Statistic::CommittedBuilds, 1),
                Err(error) => record.abort(&self.node, choose_abort_reason(error)),
            }
            record.publisher = PublisherState::Ended(outcome);
        });
        updated.expect("a record outlives its publisher");
    }

    /// Waits briefly for the workers to leave, and returns how many remain.
    pub fn await_workers(&self, build: BuildId) -> usize {
        let count_workers = |registry: &Registry| registry.builds[&build.generation].workers.len();
        let mut registry = self.registry.lock();
        self.registry_changed.wait_while_for(
            &mut registry,
            |registry| count_workers(registry) > 0,
            WAIT_SLICE,
        );
        count_workers(&registry)
    }

    /// Has the builder run its flush callback, and waits for that.
    pub fn request_flush(&self, context: &BuildContext) -> Result<()> {
        self.update_build(context.id, |record| record.is_flush_requested = true)?;
        let is_requested =
            |registry: &mut Registry| registry.builds[&context.id.generation].is_flush_requested;
        while self
            .registry_changed
            .wait_while_for(&mut self.registry.lock(), is_requested, WAIT_SLICE)
            .timed_out()
        {
            context.check_running(&self.node)?;
        }
        Ok(())
    }

    /// Chooses commit over abort (F3), appends the commit record and retires the replaced relation (F5).
    ///
    /// The fence keeps every write and read of the relation after the record.
    pub fn commit_build(
        &self,
        context: &BuildContext,
        digest: Digest,
        reservation: &mut Reservation<'_>,
        _fence: &ExclusiveFenceGuard<'_>,
    ) -> Result<Lsn> {
        let (catalog, relation) = (&self.node.catalog, context.relation);
        let entry = catalog.get_entry(context.index);
        let mut registry = self.registry.lock();
        let record = get_record(&mut registry, context.id)?;
        let replaced = catalog.find_number(relation.number, |persistence| {
            persistence == Persistence::Permanent
        });
        if !entry.state.mark_committed() {
            return Err(self.node.describe_ended(relation, entry.state.load()));
        }
        let commit_lsn = reservation.append(&Record::CommitBuild {
            relation,
            fork_sizes: entry.get_fork_sizes(),
            digest,
            replaces: replaced.map(|(_, descriptor)| descriptor.relation.generation),
            visibility: context.options.visibility,
        });
        entry.base_lsn.fetch_max(commit_lsn.0, SeqCst);
        (entry.has_retained_files).store(record.should_retain_files.into(), SeqCst);
        unpin_build(&self.node, context);
        if let Some((replaced_index, _)) = replaced {
            // A lookup that saw the new generation still building must not also see the old one dropped.
            catalog.restart_readers(relation.number);
            catalog.get_entry(replaced_index).state.mark_dropped();
            self.node.page_cache.record_drop();
            record
                .pending_steps
                .push(CleanupStep::FreeEntry(replaced_index));
        }
        Ok(commit_lsn)
    }
}
