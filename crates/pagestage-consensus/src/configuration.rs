//! The members of a group, and which sets of them are quorums (R19, R20).

use pagestage_proto::StoreNodeId;
use raft::eraftpb::ConfState;
use serde::{Deserialize, Serialize};

use crate::{to_node_id, to_raft_id};

/// The members of a group. Each list is sorted.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedConfiguration", into = "EncodedConfiguration")]
pub struct Configuration {
    /// Log index at which it was in effect; a higher one is newer.
    pub index: u64,
    /// In a joint configuration, the old and the new voters.
    pub voters: Vec<StoreNodeId>,
    pub learners: Vec<StoreNodeId>,
    /// The voters of a joint configuration that are only among the new ones.
    pub joining_voters: Vec<StoreNodeId>,
    /// Those that are only among the old ones.
    pub leaving_voters: Vec<StoreNodeId>,
}

/// The format of earlier releases. A leaving voter is twice in `voters`, and a joining one is in both lists.
#[derive(Serialize, Deserialize)]
struct EncodedConfiguration {
    index: u64,
    voters: Vec<StoreNodeId>,
    learners: Vec<StoreNodeId>,
}

impl From<Configuration> for EncodedConfiguration {
    fn from(mut configuration: Configuration) -> Self {
        (configuration.voters).extend(configuration.leaving_voters);
        (configuration.learners).extend(configuration.joining_voters);
        Self {
            index: configuration.index,
            voters: configuration.voters,
            learners: configuration.learners,
        }
    }
}

impl From<EncodedConfiguration> for Configuration {
    fn from(encoded: EncodedConfiguration) -> Self {
        let (mut voters, mut leaving_voters) = (Vec::new(), Vec::new());
        for node in encoded.voters {
            match voters.contains(&node) {
                true => leaving_voters.push(node),
                false => voters.push(node),
            }
        }
        let (joining_voters, learners) =
            (encoded.learners.into_iter()).partition(|node| voters.contains(node));
        Self {
            index: encoded.index,
            voters,
            learners,
            joining_voters,
            leaving_voters,
        }
    }
}

/// Returns the `nodes` that are not in `excluded_nodes`.
pub(crate) fn subtract_nodes(
    nodes: &[StoreNodeId],
    excluded_nodes: &[StoreNodeId],
) -> Vec<StoreNodeId> {
    Vec::from_iter((nodes.iter().copied()).filter(|node| !excluded_nodes.contains(node)))
}

pub(crate) fn is_majority(nodes: &[StoreNodeId], predicate: impl Fn(StoreNodeId) -> bool) -> bool {
    2 * nodes.iter().filter(|node| predicate(**node)).count() > nodes.len()
}

impl Configuration {
    pub(crate) fn from_conf_state(index: u64, state: &ConfState) -> Self {
        let convert_ids = |raft_ids: &[u64]| {
            let mut nodes: Vec<_> = raft_ids.iter().copied().filter_map(to_node_id).collect();
            nodes.sort();
            nodes
        };
        let (mut voters, old_voters) = (
            convert_ids(&state.voters),
            convert_ids(&state.voters_outgoing),
        );
        let leaving_voters = subtract_nodes(&old_voters, &voters);
        let joining_voters = match old_voters.is_empty() {
            true => Vec::new(),
            false => subtract_nodes(&voters, &old_voters),
        };
        voters.extend(&leaving_voters);
        voters.sort();
        Self {
            index,
            voters,
            learners: convert_ids(&state.learners),
            joining_voters,
            leaving_voters,
        }
    }

    pub(crate) fn to_conf_state(&self) -> ConfState {
        let convert_ids = |nodes: &[StoreNodeId]| nodes.iter().copied().map(to_raft_id).collect();
        let [old_voters, new_voters] = self.list_voter_sets();
        ConfState {
            voters: convert_ids(&new_voters),
            voters_outgoing: convert_ids(if self.is_joint() { &old_voters } else { &[] }),
            learners: convert_ids(&self.learners),
            ..ConfState::default()
        }
    }

    pub fn contains(&self, node: StoreNodeId) -> bool {
        self.voters.contains(&node) || self.learners.contains(&node)
    }

    pub fn is_joint(&self) -> bool {
        !self.joining_voters.is_empty() || !self.leaving_voters.is_empty()
    }

    /// Returns the old and the new voters, which are equal unless the configuration is joint.
    pub fn list_voter_sets(&self) -> [Vec<StoreNodeId>; 2] {
        [&self.joining_voters, &self.leaving_voters]
            .map(|nodes| subtract_nodes(&self.voters, nodes))
    }

    /// Returns whether the voters that satisfy `predicate` can elect a leader and commit.
    pub fn is_quorum(&self, predicate: impl Fn(StoreNodeId) -> bool) -> bool {
        (self.list_voter_sets().iter()).all(|voters| is_majority(voters, &predicate))
    }

    /// Returns whether each majority of the old voters and each of the new ones has a node that satisfies
    /// `predicate`. That includes the quorums of the preceding and of the next configuration.
    pub(crate) fn intersects_each_majority(&self, predicate: impl Fn(StoreNodeId) -> bool) -> bool {
        (self.list_voter_sets().iter()).all(|voters| !is_majority(voters, |node| !predicate(node)))
    }
}

#[cfg(test)]
mod tests {
    use pagestage_proto::{decode, encode};
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_configuration_survives_its_encoding_and_its_raft_form(roles in prop::collection::vec(0..4_u8, 8)) {
            let list_nodes = |expected: &[u8]| {
                let nodes = (0..).map(StoreNodeId).zip([0].iter().chain(&roles));
                Vec::from_iter(nodes.filter(|(_, role)| expected.contains(role)).map(|(node, _)| node))
            };
            let configuration = Configuration {
                index: 7,
                voters: list_nodes(&[0, 1, 2]),
                joining_voters: list_nodes(&[1]),
                leaving_voters: list_nodes(&[2]),
                learners: list_nodes(&[3]),
            };
            let bytes = encode(&configuration);
            prop_assert_eq!(&decode::<Configuration>(&bytes).unwrap(), &configuration);
            prop_assert_eq!(&Configuration::from_conf_state(7, &configuration.to_conf_state()), &configuration);
            if !configuration.is_joint() {
                prop_assert_eq!(bytes, encode(&(7_u64, configuration.voters, configuration.learners)));
            }
        }
    }

    #[test]
    fn half_of_an_even_number_of_voters_intersects_each_majority() {
        let least_counts = [3, 4, 5, 6].map(|voter_count| {
            let configuration = Configuration {
                voters: (0..voter_count).map(StoreNodeId).collect(),
                ..Configuration::default()
            };
            (0..).find(|count| configuration.intersects_each_majority(|node| node.0 < *count))
        });
        assert_eq!(least_counts, [2, 2, 3, 3].map(Some));
    }
}
