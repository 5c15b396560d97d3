//! Accumulates the time that a build spends in each phase and wait.

use std::collections::BTreeMap;
use std::time::{Duration, Instant, SystemTime};

use pagestage_proto::{BuildHistory, BuildPhase, WaitReason};

pub(super) struct HistoryRecorder {
    name: Option<String>,
    start_time: SystemTime,
    /// The time up to which the durations are complete.
    last_update: Instant,
    phase_durations: BTreeMap<BuildPhase, Duration>,
    wait_durations: BTreeMap<WaitReason, Duration>,
}

impl HistoryRecorder {
    pub fn new(now: Instant) -> Self {
        Self {
            name: None,
            start_time: SystemTime::now(),
            last_update: now,
            phase_durations: BTreeMap::new(),
            wait_durations: BTreeMap::new(),
        }
    }

    pub fn set_name(&mut self, name: String) {
        self.name = Some(name);
    }

    pub fn get_name(&self) -> Option<String> {
        self.name.clone()
    }

    /// Attributes the time since the previous call to `phase` and `wait_reason`.
    pub fn add_time(&mut self, now: Instant, phase: BuildPhase, wait_reason: Option<WaitReason>) {
        let elapsed = now - std::mem::replace(&mut self.last_update, now);
        *self.phase_durations.entry(phase).or_default() += elapsed;
        let wait_reason = wait_reason.map(|reason| match reason {
            WaitReason::Fence { .. } => WaitReason::Fence { pid: 0 },
            reason => reason,
        });
        if let Some(reason) = wait_reason {
            *self.wait_durations.entry(reason).or_default() += elapsed;
        }
    }

    pub fn create_history(&self, total_bytes: u64) -> BuildHistory {
        let since_epoch = self.start_time.duration_since(SystemTime::UNIX_EPOCH);
        BuildHistory {
            name: self.name.clone(),
            start_unix_ms: since_epoch.unwrap_or_default().as_millis() as u64,
            total_bytes,
            phase_ms: convert_to_milliseconds(&self.phase_durations),
            wait_ms: convert_to_milliseconds(&self.wait_durations),
        }
    }
}

fn convert_to_milliseconds<K: Ord + Copy>(durations: &BTreeMap<K, Duration>) -> BTreeMap<K, u64> {
    (durations.iter())
        .map(|(key, duration)| (*key, duration.as_millis() as u64))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_is_summed_by_phase_and_by_kind_of_wait() {
        use BuildPhase::{Fencing, Uploading, Writing};
        let mut now = Instant::now();
        let mut recorder = HistoryRecorder::new(now);
        for (milliseconds, phase, wait_reason) in [
            (1, Writing, None),
            (2, Uploading, Some(WaitReason::Credits)),
            (4, Fencing, Some(WaitReason::Fence { pid: 7 })),
            (8, Uploading, None),
            (16, Fencing, Some(WaitReason::Fence { pid: 9 })),
        ] {
            now += Duration::from_millis(milliseconds);
            recorder.add_time(now, phase, wait_reason);
        }
        let history = recorder.create_history(0);
        assert_eq!(
            history.phase_ms,
            [(Writing, 1), (Uploading, 10), (Fencing, 20)].into()
        );
        let expected = [(WaitReason::Credits, 2), (WaitReason::Fence { pid: 0 }, 20)];
        assert_eq!(history.wait_ms, expected.into());
        assert!(history.is_well_formed());
    }
}
