//! Decides from the replicas' summaries how an override forks a group's log (R13). Nothing here
//! performs I/O.
//!
//! Every replica without a leader evaluates the same rule, and the one that it selects as the source
//! carries the plan out.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use pagestage_proto::{HistoryId, StoreNodeId};

use crate::configuration::Configuration;
use crate::message::ReplicaSummary;
use crate::quarantine::Quarantine;
use crate::storage::LogPosition;

pub(crate) type Summaries<'a> = BTreeMap<StoreNodeId, &'a ReplicaSummary>;

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct ForkPlan {
    /// The replica whose log the new history inherits.
    pub(crate) source: StoreNodeId,
    /// The replicas that enter the new history without a leader. They are the source and the trusted
    /// members, which include a majority of the voters.
    pub(crate) participants: Vec<StoreNodeId>,
}

impl ReplicaSummary {
    /// Returns a key that is greater for a log with later writes. A replica that has entered a history
    /// and received nothing in it ranks by its parent, which may have continued without it.
    fn rank_log(&self) -> (HistoryId, LogPosition) {
        let position = self.log.last_position;
        (self.history.find_author(position), position)
    }

    /// Returns whether the quarantine or an operator has confirmed that the replica's disk is current.
    fn is_trusted(&self) -> bool {
        self.quarantine == Quarantine::Released || self.is_overridden
    }

    fn can_vote_for(&self, candidate: &Self) -> bool {
        let required_position = match self.quarantine {
            Quarantine::Released => self.log.last_position,
            Quarantine::CatchingUp(position) => position.max(self.log.last_position),
            Quarantine::Isolated | Quarantine::Stopped => return false,
        };
        self.history == candidate.history && required_position <= candidate.log.last_position
    }
}

/// Returns whether a majority of the voters has a summary that satisfies `predicate`.
fn has_majority(
    summaries: &Summaries,
    configuration: &Configuration,
    predicate: impl Fn(&ReplicaSummary) -> bool,
) -> bool {
    configuration.is_quorum(|voter| {
        summaries
            .get(&voter)
            .is_some_and(|summary| predicate(summary))
    })
}

/// Returns whether the group can elect a leader without a fork.
fn can_elect_leader(summaries: &Summaries, configuration: &Configuration) -> bool {
    summaries.iter().any(|(node, candidate)| {
        // See `Replica::must_campaign_as_learner`.
        let lacks_fork = |voter: &ReplicaSummary| {
            voter.history != candidate.history
                || voter.log.last_position < voter.history.get_fork_position()
        };
        let mut voters = (configuration.voters.iter()).filter_map(|voter| summaries.get(voter));
        let candidate_configuration = (summaries.values())
            .filter(|summary| summary.history == candidate.history)
            .map(|summary| &summary.log.configuration)
            .max_by_key(|configuration| configuration.index)
            .unwrap_or(configuration);
        candidate.quarantine == Quarantine::Released
            && candidate.has_log
            && (configuration.voters.contains(node) || voters.all(|voter| lacks_fork(voter)))
            // The candidate does not learn a newer configuration from another history.
            && [configuration, candidate_configuration].iter().all(|configuration| {
                has_majority(summaries, configuration, |voter| voter.can_vote_for(candidate))
            })
    })
}

/// Returns `None` unless an operator has asked for a fork, and the group needs one and can make it.
pub(crate) fn plan_fork(summaries: &Summaries) -> Option<ForkPlan> {
    // A stopped replica may be the source of another fork.
    if !summaries.values().any(|summary| summary.is_overridden)
        || (summaries.values()).any(|summary| summary.quarantine == Quarantine::Stopped)
    {
        return None;
    }
    let newest_author = (summaries.values().map(|summary| summary.rank_log().0)).max()?;
    let is_in_newest_history = |summary: &ReplicaSummary| summary.rank_log().0 == newest_author;
    let configuration = (summaries.values())
        .filter(|summary| is_in_newest_history(summary))
        .map(|summary| &summary.log.configuration)
        .max_by_key(|configuration| configuration.index)?;
    if !has_majority(summaries, configuration, ReplicaSummary::is_trusted)
        || can_elect_leader(summaries, configuration)
    {
        return None;
    }
    let is_voter = |node: &StoreNodeId| configuration.voters.contains(node);
    let members = (summaries.iter()).filter(|(node, _)| configuration.contains(**node));
    // A newer log than the trusted ones only loses less, so the source may be any member.
    let (source, _) = (members.clone())
        .filter(|(_, summary)| summary.has_log && is_in_newest_history(summary))
        .max_by_key(|(node, summary)| (summary.rank_log(), is_voter(node), Reverse(**node)))?;
    let participants = members.filter(|(node, summary)| summary.is_trusted() || *node == source);
    Some(ForkPlan {
        source: *source,
        participants: participants.map(|(node, _)| *node).collect(),
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::history::{Fork, History};
    use crate::message::LogSummary;

    const VOTER_COUNT: u32 = 3;
    const LEARNER: StoreNodeId = StoreNodeId(VOTER_COUNT);
    const FORK_INDEX: u64 = 3;

    fn to_position(index: u64) -> LogPosition {
        LogPosition {
            term: index.min(1),
            index,
        }
    }

    fn build_summary(last_index: u64, quarantine: Quarantine, is_forked: bool) -> ReplicaSummary {
        let fork = Fork {
            id: HistoryId(1),
            last_position: to_position(FORK_INDEX),
            commit_index: FORK_INDEX,
        };
        let configuration = Configuration {
            index: 1,
            voters: (0..VOTER_COUNT).map(StoreNodeId).collect(),
            learners: vec![LEARNER],
            ..Configuration::default()
        };
        ReplicaSummary {
            log: LogSummary {
                term: 1,
                last_position: to_position(last_index),
                configuration: Some(configuration)
                    .filter(|_| last_index > 0)
                    .unwrap_or_default(),
            },
            history: match is_forked {
                true => History::default().append_fork(fork),
                false => History::default(),
            },
            has_log: last_index > 0,
            quarantine,
            ..ReplicaSummary::default()
        }
    }

    fn build_overridden_summary(last_index: u64, is_forked: bool) -> ReplicaSummary {
        ReplicaSummary {
            is_overridden: true,
            ..build_summary(last_index, Quarantine::Isolated, is_forked)
        }
    }

    fn index_summaries(summaries: &[Option<ReplicaSummary>]) -> Summaries<'_> {
        ((0..).map(StoreNodeId).zip(summaries))
            .filter_map(|(node, summary)| Some((node, summary.as_ref()?)))
            .collect()
    }

    fn find_source(summaries: &[Option<ReplicaSummary>]) -> Option<u32> {
        plan_fork(&index_summaries(summaries)).map(|plan| plan.source.0)
    }

    fn generate_summary() -> impl Strategy<Value = ReplicaSummary> {
        (0..6_u64, 0..3, any::<bool>()).prop_map(|(last_index, state, is_forked)| match state {
            0 => build_overridden_summary(last_index, is_forked),
            1 => build_summary(last_index, Quarantine::Isolated, is_forked),
            _ => build_summary(last_index, Quarantine::Released, is_forked),
        })
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(4096))]

        #[test]
        fn a_plan_has_a_trusted_majority_and_the_newest_log(
            summaries in prop::collection::vec(prop::option::weighted(0.8, generate_summary()), 4),
        ) {
            let summaries = index_summaries(&summaries);
            if let Some(ForkPlan { source, participants }) = plan_fork(&summaries) {
                prop_assert!(participants.contains(&source));
                let is_trusted_voter = |node: &&StoreNodeId| **node != LEARNER && summaries[node].is_trusted();
                prop_assert!(participants.iter().filter(is_trusted_voter).count() >= 2);
                for summary in summaries.values() {
                    prop_assert!(summary.rank_log() <= summaries[&source].rank_log());
                }
            }
        }

        /// No state needs more than an override on each node that runs.
        #[test]
        fn an_override_of_all_nodes_leads_to_an_election(
            mut summaries in prop::collection::vec(prop::option::weighted(1.0 - f64::EPSILON, generate_summary()), 4),
            silent_node in 0..4_usize,
        ) {
            summaries.iter_mut().flatten().for_each(|summary| summary.is_overridden = true);
            summaries[silent_node] = None;
            let summaries = index_summaries(&summaries);
            if let Some(summary) = summaries.values().find(|summary| summary.has_log) {
                let can_elect = can_elect_leader(&summaries, &summary.log.configuration);
                prop_assert_eq!(plan_fork(&summaries).is_some(), !can_elect);
            }
        }
    }

    #[test]
    fn an_entry_of_a_new_history_outranks_a_longer_lost_log() {
        let lost_log = Some(build_overridden_summary(FORK_INDEX + 2, false));
        let new_log = Some(build_overridden_summary(FORK_INDEX + 1, true));
        assert_eq!(find_source(&[lost_log, new_log]), Some(1));
    }

    #[test]
    fn an_interrupted_fork_does_not_outrank_its_parent() {
        let continued_log = Some(build_overridden_summary(FORK_INDEX + 2, false));
        let forked_log = Some(build_overridden_summary(FORK_INDEX, true));
        assert_eq!(find_source(&[forked_log, continued_log]), Some(1));
    }

    #[test]
    fn a_configuration_that_only_another_history_knows_prevents_no_fork() {
        // Nodes 0 and 1 are in a fork, and need three of four votes. Only node 3 knows that it has left.
        let mut summaries = [true, true, false, false].map(|is_forked| {
            let mut summary = build_summary(FORK_INDEX, Quarantine::Released, is_forked);
            summary.log.configuration.voters.push(LEARNER);
            summary.log.configuration.learners.clear();
            summary.is_overridden = true;
            summary
        });
        summaries[3].log.configuration.voters.pop();
        summaries[3].log.configuration.index += 1;
        assert!(
            find_source(&summaries.map(Some)).is_some(),
            "no fork is planned"
        );
    }

    #[test]
    fn each_restarted_participant_needs_its_own_override() {
        let overridden = Some(build_overridden_summary(2, false));
        let [isolated, released] = [Quarantine::Isolated, Quarantine::Released]
            .map(|quarantine| Some(build_summary(2, quarantine, false)));
        assert_eq!(find_source(&[overridden.clone(), isolated]), None);
        assert_eq!(find_source(&[overridden, released]), Some(0));
    }
}
