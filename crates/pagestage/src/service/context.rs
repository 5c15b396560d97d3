//! What the service's threads share about one build: its identity, controls and progress.

use std::sync::Arc;
use std::time::{Duration, Instant};

use pagestage_client::bulk::PublishControl;
use pagestage_proto::{
    BuildControl, BuildHistory, BuildId, BuildPhase, BuildProgress, Lsn, MAX_BUILDER_NAME_BYTES,
    RelationId, WaitReason,
};
use pagestage_shmem::ProcessId;
use parking_lot::{Mutex, MutexGuard, RwLock};

use super::Core;
use super::history::HistoryRecorder;
use super::remote_build::RemoteState;
use crate::catalog::CatalogIndex;
use crate::node::Node;
use crate::staging::segment::convert_to_bytes;
use crate::state::State;
use crate::{BuildOptions, PublishMode, RemoteControls, RemoteProgress, Result};

/// The reported rate is the mean over at least this long.
const RATE_WINDOW: Duration = Duration::from_secs(1);

pub(crate) struct BuildContext {
    pub id: BuildId,
    pub relation: RelationId,
    pub index: CatalogIndex,
    pub options: BuildOptions,
    pub builder: ProcessId,
    pub begin_lsn: Lsn,
    pub control: Arc<PublishControl>,
    /// The lowest size of the main fork since the publisher last asked. A truncation holds the lock
    /// exclusive, and a publisher that reads before the seal holds it shared (F7).
    pub truncated_size: RwLock<Option<u32>>,
    begin_time: Instant,
    activity: Mutex<Activity>,
    pub(super) history: Mutex<HistoryRecorder>,
    settings: Mutex<OperatorSettings>,
    pub remote: Mutex<RemoteState>,
}

/// Echoed in the progress, so that an operator can see that a control has arrived.
#[derive(Clone, Copy)]
struct OperatorSettings {
    priority: u8,
    rate_cap: Option<u64>,
}

struct Activity {
    phase: BuildPhase,
    wait_reason: Option<WaitReason>,
    /// The start of the current rate window, and the bytes written or published until then.
    window_start: (Instant, u64),
    /// `None` until a window of the current phase is complete.
    bytes_per_second: Option<u64>,
}

impl Activity {
    fn new(phase: BuildPhase) -> Self {
        Self {
            phase,
            wait_reason: None,
            window_start: (Instant::now(), 0),
            bytes_per_second: None,
        }
    }

    fn measure_rate(&mut self, byte_count: u64) -> u64 {
        let (elapsed, start_bytes) = (self.window_start.0.elapsed(), self.window_start.1);
        let rate = (byte_count.saturating_sub(start_bytes) as f64 / elapsed.as_secs_f64()) as u64;
        if elapsed >= RATE_WINDOW {
            (self.window_start, self.bytes_per_second) = ((Instant::now(), byte_count), Some(rate));
        }
        self.bytes_per_second.unwrap_or(rate)
    }
}

impl BuildContext {
    pub(super) fn new(
        core: &Core,
        relation: RelationId,
        index: CatalogIndex,
        options: BuildOptions,
        builder: ProcessId,
        begin_lsn: Lsn,
    ) -> Self {
        let node = &core.node;
        let control = Arc::new(PublishControl::new(core.scheduler.clone()));
        let rate_cap = core.publish_rate_cap.lock().map(|cap| cap.0);
        control.set_rate_cap(rate_cap);
        Self {
            id: node.get_build_id(relation),
            relation,
            index,
            options,
            builder,
            begin_lsn,
            control,
            truncated_size: RwLock::new(None),
            begin_time: Instant::now(),
            settings: Mutex::new(OperatorSettings {
                priority: 1,
                rate_cap,
            }),
            activity: Mutex::new(Activity::new(BuildPhase::Writing)),
            remote: Mutex::default(),
            history: Mutex::new(HistoryRecorder::new(Instant::now())),
        }
    }

    pub fn get_publish_mode(&self, node: &Node) -> PublishMode {
        self.options
            .publish_mode
            .unwrap_or(node.config.publish.mode)
    }

    pub fn get_state(&self, node: &Node) -> State {
        node.catalog
            .get_entry(self.index)
            .get_state_of(self.relation)
    }

    pub fn check_not_aborted(&self, node: &Node) -> Result<()> {
        match self.get_state(node) {
            state @ State::Aborted { .. } => Err(node.describe_ended(self.relation, state)),
            _ => Ok(()),
        }
    }

    /// Fails if the publisher must give up.
    pub fn check_running(&self, node: &Node) -> Result<()> {
        node.check_not_stopped()?;
        self.check_not_aborted(node)
    }

    pub(super) fn apply_control(&self, control: BuildControl) {
        let mut settings = self.settings.lock();
        match control {
            BuildControl::Abort | BuildControl::SetPaused(_) => {}
            BuildControl::SetPriority(priority) => settings.priority = priority,
            BuildControl::SetRateCap(rate_cap) => settings.rate_cap = rate_cap,
        }
        self.control.apply_control(control);
    }

    /// Brings the history up to date, and returns the activity with what currently delays it. The
    /// waits of the upload workers are thereby sampled, at least at each heartbeat.
    fn update_history(&self) -> (MutexGuard<'_, Activity>, Option<WaitReason>) {
        let activity = self.activity.lock();
        // The controls of a publish delay nothing until it has something to send.
        let is_sending = activity.phase > BuildPhase::Flushing;
        let wait_reason = activity.wait_reason.or(self.control.get_wait_reason());
        let delay_reason =
            wait_reason.filter(|reason| is_sending || *reason == WaitReason::Builder);
        (self.history.lock()).add_time(Instant::now(), activity.phase, delay_reason);
        // A pause does not stop the builder, whose scan still reads from the store.
        let is_current = |reason: &WaitReason| is_sending || *reason != WaitReason::Paused;
        let wait_reason = wait_reason.filter(is_current);
        (activity, wait_reason)
    }

    pub(super) fn create_history(&self, node: &Node) -> BuildHistory {
        let total_bytes = self.measure_progress(node).total_bytes;
        self.history.lock().create_history(total_bytes)
    }

    pub fn set_phase(&self, phase: BuildPhase) {
        let (mut activity, _) = self.update_history();
        if activity.phase == BuildPhase::Writing {
            // From here on the rate counts published bytes.
            *activity = Activity::new(phase);
            activity.window_start.1 = self.control.get_published_bytes();
        }
        activity.phase = phase;
    }

    pub fn set_wait_reason(&self, wait_reason: Option<WaitReason>) {
        self.update_history().0.wait_reason = wait_reason;
    }

    pub(super) fn set_remote_progress(&self, mut progress: RemoteProgress) -> RemoteControls {
        if let Some(name) = &mut progress.builder {
            name.truncate(name.floor_char_boundary(MAX_BUILDER_NAME_BYTES));
        }
        if self.activity.lock().phase != progress.phase {
            self.set_phase(progress.phase);
        }
        self.set_wait_reason(progress.wait_reason);
        self.remote.lock().progress = Some(progress);
        let OperatorSettings { priority, rate_cap } = *self.settings.lock();
        RemoteControls {
            // This node sends nothing, so a pause takes effect here at once.
            is_paused: self.control.is_paused(),
            priority,
            rate_cap,
        }
    }

    pub(super) fn measure_progress(&self, node: &Node) -> BuildProgress {
        let fork_sizes = node.catalog.get_entry(self.index).get_fork_sizes();
        let remote = self.remote.lock().progress.clone();
        let (total_bytes, sent_bytes, is_paused) = match &remote {
            Some(remote) => (remote.total_bytes, remote.published_bytes, remote.is_paused),
            None => (
                fork_sizes.into_iter().flatten().map(convert_to_bytes).sum(),
                self.control.get_published_bytes(),
                self.control.is_paused(),
            ),
        };
        let name = self.history.lock().get_name();
        let (mut activity, wait_reason) = self.update_history();
        let phase = activity.phase;
        let OperatorSettings { priority, rate_cap } = *self.settings.lock();
        BuildProgress {
            build: self.id,
            relation: self.relation.number,
            phase,
            wait_reason,
            total_bytes,
            published_bytes: sent_bytes.min(total_bytes),
            bytes_per_second: activity.measure_rate(if phase == BuildPhase::Writing {
                total_bytes
            } else {
                sent_bytes
            }),
            elapsed_ms: self.begin_time.elapsed().as_millis() as u64,
            is_paused,
            priority,
            rate_cap,
            name,
            builder: remote.and_then(|remote| remote.builder),
        }
    }
}
