//! Interprets the phases of a build, and estimates the time left.

use std::time::Duration;

use crate::monitor::BuildProgress;
use crate::schedule::{Location, Occupancy};

/// The parts of a concurrent build, in order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Stage {
    Preparing,
    Building,
    Validating,
    /// The index is complete, and waits for other transactions.
    Finishing,
}

impl BuildProgress {
    pub(crate) fn get_stage(&self) -> Stage {
        match &*self.phase {
            "initializing" | "waiting for writers before build" => Stage::Preparing,
            phase if phase.starts_with("building index") => Stage::Building,
            phase if phase.contains("validation") => Stage::Validating,
            _ => Stage::Finishing,
        }
    }

    /// Returns a rough share of the work that is done. The server's counters restart in each phase.
    pub(crate) fn estimate_fraction(&self) -> f64 {
        match self.get_stage() {
            Stage::Preparing => 0.0,
            Stage::Building if self.tuple_fraction > 0.0 => 0.4 + 0.4 * self.tuple_fraction,
            Stage::Building => 0.4 * self.block_fraction,
            Stage::Validating => 0.8 + 0.15 * self.block_fraction,
            Stage::Finishing => 0.95,
        }
    }
}

/// Returns what a build at `location` occupies in `stage` (N2).
pub(crate) fn get_occupancy(location: Location, stage: Stage, waits_for_build: bool) -> Occupancy {
    match (location, stage) {
        (Location::Local, Stage::Finishing) if waits_for_build => Occupancy::Idle,
        (Location::Local, _) => Occupancy::Local,
        (Location::Builder, Stage::Preparing) => Occupancy::ReservedBuilder,
        (Location::Builder, Stage::Building) => Occupancy::Builder,
        // The server validates the index itself.
        (Location::Builder, Stage::Validating) => Occupancy::Local,
        (Location::Builder, Stage::Finishing) => Occupancy::Idle,
    }
}

/// The index bytes of one server in this run.
#[derive(Debug, Default, Clone, Copy)]
pub(crate) struct Workload {
    pub(crate) done_bytes: f64,
    pub(crate) remaining_bytes: f64,
}

/// Returns the time that the slowest server needs at its rate so far, or `None` while one has no rate.
pub(crate) fn estimate_time_left(
    workloads: impl IntoIterator<Item = Workload>,
    elapsed: Duration,
) -> Option<Duration> {
    let estimate = |workload: Workload| {
        let ratio = workload.remaining_bytes / workload.done_bytes;
        Duration::try_from_secs_f64(elapsed.as_secs_f64() * ratio).ok()
    };
    (workloads.into_iter())
        .filter(|workload| workload.remaining_bytes > 0.0)
        .try_fold(Duration::ZERO, |longest, workload| {
            Some(longest.max(estimate(workload)?))
        })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_slowest_server_determines_the_time_left() {
        let estimate = |workloads: &[(f64, f64)]| {
            let workloads = workloads
                .iter()
                .map(|&(done_bytes, remaining_bytes)| Workload {
                    done_bytes,
                    remaining_bytes,
                });
            estimate_time_left(workloads, Duration::from_secs(60)).map(|time| time.as_secs())
        };
        assert_eq!(estimate(&[(9.0, 1.0), (1.0, 3.0), (0.0, 0.0)]), Some(180));
        assert_eq!(estimate(&[(9.0, 1.0), (0.0, 3.0)]), None);
    }
}
