//! The parameters of one schedule. Each seed enables a random subset of the faults, because a rare
//! state often needs many faults of a few kinds and none of the others.

use pagestage_consensus::Bug;
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::faults::{FAULTS, Fault, TRIGGERS, Trigger};
use crate::world::{Millis, Rng};

/// The settings that all schedules of a run share.
#[derive(Debug, Default, Clone)]
pub struct Options {
    /// By default, the seed selects it.
    pub node_count: Option<u32>,
    /// The cluster's setting at its start. By default, the seed selects it.
    pub has_extra_voters: Option<bool>,
    /// Most faults hide an answer that its sender then forgets.
    pub hides_answers: bool,
    pub bug: Option<Bug>,
    pub verbosity: u8,
}

#[derive(Debug)]
pub(crate) struct Profile {
    pub node_count: u32,
    /// Node `index` is in zone `index % zone_count`. Zero means that no node has a zone.
    pub zone_count: u32,
    pub database_count: u32,
    /// The operator can change it.
    pub has_extra_voters: bool,
    pub node_timeout_ms: Millis,
    pub max_message_bytes: u64,
    pub max_unapplied_bytes: u64,
    pub max_retained_bytes: u64,
    pub has_failure_detector: bool,
    /// The operator does not stop a removed node that has started again.
    pub keeps_removed_node: bool,
    /// The probability of a database's checkpoint at each tick.
    pub checkpoint_probability: f64,
    pub max_request_interval_ms: Millis,
    pub max_network_delay_ms: Millis,
    pub max_disk_delay_ms: Millis,
    pub loss_probability: f64,
    /// The probability that a message is delayed by up to `max_outage_ms`.
    pub long_delay_probability: f64,
    pub fault_phase_ms: Millis,
    pub max_fault_interval_ms: Millis,
    /// Of a partition, a pause or a stall.
    pub max_outage_ms: Millis,
    /// Between the stop of a process and the next start.
    pub max_downtime_ms: Millis,
    /// A triggered fault after a vote, an acknowledgement, a release or a shutdown restores a backup.
    pub forgets_promises: bool,
    /// A triggered fault also cuts off the node that relies on the event.
    pub isolates_peers: bool,
    /// Each kind appears as often as its weight.
    pub faults: Vec<Fault>,
    /// The probability that each kind of event causes a fault on its node.
    pub triggers: Vec<(Trigger, f64)>,
}

fn choose_value<T: Copy>(rng: &mut Rng, values: &[T]) -> T {
    *values.choose(rng).expect("there is a value")
}

impl Profile {
    pub fn draw(rng: &mut Rng, options: &Options) -> Self {
        let has_extra_voters = options.has_extra_voters.unwrap_or(rng.random_bool(0.4));
        let drawn_node_count = match rng.random_range(0..2000) {
            0 => rng.random_range(25..=100),
            1..20 => rng.random_range(8..=24),
            _ if has_extra_voters => choose_value(rng, &[4, 4, 4, 5, 5, 6, 6, 7]),
            _ => choose_value(rng, &[3, 3, 3, 4, 4, 5, 5, 6, 7]),
        };
        let node_count = options.node_count.unwrap_or(drawn_node_count);
        let (mut faults, fault_density) = (Vec::new(), choose_value(rng, &[0.15, 0.3, 0.6]));
        while faults.is_empty() {
            for fault in FAULTS {
                let weight =
                    choose_value(rng, &[1, 1, 4]) * usize::from(rng.random_bool(fault_density));
                faults.extend(std::iter::repeat_n(fault, weight));
            }
        }
        let mut profile = Self {
            node_count,
            has_extra_voters,
            zone_count: match has_extra_voters && node_count >= 6 {
                true => choose_value(rng, &[0, 3, 3, 3, 4]),
                false => choose_value(rng, &[0, 0, 3]),
            },
            database_count: rng.random_range(1..=(node_count / 3).max(1)),
            node_timeout_ms: choose_value(rng, &[1500, 3000, 120_000]),
            max_message_bytes: choose_value(rng, &[1, 1 << 10, 1 << 20]),
            max_unapplied_bytes: choose_value(rng, &[4 << 10, 32 << 20]),
            max_retained_bytes: choose_value(rng, &[0, 4 << 10, 256 << 20]),
            has_failure_detector: rng.random_bool(0.7),
            keeps_removed_node: rng.random_bool(0.5),
            checkpoint_probability: choose_value(rng, &[0.0, 0.05, 0.5]),
            max_request_interval_ms: choose_value(rng, &[60, 200, 600, 2000]),
            max_network_delay_ms: choose_value(rng, &[2, 10, 40]),
            max_disk_delay_ms: choose_value(rng, &[2, 10, 60]),
            loss_probability: choose_value(rng, &[0.0, 0.0, 0.02, 0.2]),
            long_delay_probability: choose_value(rng, &[0.0, 0.0, 0.02, 0.2]),
            fault_phase_ms: rng.random_range(3000..12_000),
            max_fault_interval_ms: choose_value(rng, &[200, 600, 2000]),
            max_outage_ms: choose_value(rng, &[200, 1500, 5000]),
            max_downtime_ms: choose_value(rng, &[20, 200, 1500, 5000]),
            forgets_promises: false,
            isolates_peers: rng.random_bool(0.5),
            faults,
            triggers: (TRIGGERS.into_iter())
                .map(|trigger| match trigger {
                    Trigger::Append => (trigger, choose_value(rng, &[0.0, 0.0, 0.02, 0.1])),
                    _ => (trigger, choose_value(rng, &[0.0, 0.0, 0.1, 0.6])),
                })
                .collect(),
        };
        if rng.random_bool(0.3) {
            profile.focus_on_quarantine(rng);
        }
        if options.hides_answers {
            profile.focus_on_quarantine(rng);
            profile.faults = vec![Fault::HideAnswer, Fault::SuspectLeader, Fault::Shutdown];
            profile.max_fault_interval_ms = 2000;
            profile
                .triggers
                .iter_mut()
                .for_each(|(trigger, probability)| {
                    *probability *= f64::from(matches!(
                        trigger,
                        Trigger::Campaign | Trigger::Shutdown | Trigger::Append
                    ))
                });
        }
        profile
    }

    /// Most rules of the quarantine matter only if a node forgets a promise and returns at once, while
    /// two leaders or candidates cannot hear each other. Independent faults rarely produce that.
    fn focus_on_quarantine(&mut self, rng: &mut Rng) {
        use Fault::*;
        self.faults = vec![CutLink, CutLink, CutRandomLinks, SuspectLeader, StallTimers];
        for fault in [
            IsolateNode,
            SplitNetwork,
            RequestTakeover,
            Shutdown,
            MoveGroup,
            EmptyDisk,
            HideAnswer,
        ] {
            self.faults
                .extend(std::iter::repeat_n(fault, choose_value(rng, &[0, 0, 1, 3])));
        }
        (self.forgets_promises, self.has_failure_detector) = (true, true);
        (self.max_downtime_ms, self.max_outage_ms) = (20, choose_value(rng, &[1500, 5000]));
        self.max_fault_interval_ms = choose_value(rng, &[200, 600]);
        self.triggers[Trigger::Vote as usize].1 = choose_value(rng, &[0.1, 0.6]);
    }

    pub fn get_zone(&self, node: usize) -> Option<String> {
        (node.checked_rem(self.zone_count as usize)).map(|zone| zone.to_string())
    }
}
