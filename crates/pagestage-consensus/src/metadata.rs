//! The replicated state of the metadata group: members and placements (R8).

use std::collections::{BTreeMap, BTreeSet};

use pagestage_proto::admin::GroupId;
use pagestage_proto::{
    ClusterMap, DatabaseId, DecodeError, HistoryId, StoreAddress, StoreError, StoreMember,
    StoreNodeId, UsedNumbers, ZoneMap, decode,
};
use serde::{Deserialize, Serialize};

use crate::placement::choose_replicas;
use crate::{History, LogPosition};

/// Replicas of each database, in a cluster that has as many members.
pub const REPLICA_COUNT: usize = 3;

const MAX_GROUP_COUNT: usize = 4096;

/// Drawn at a bootstrap, and zero in the cluster of an earlier release. A second bootstrap keeps the
/// cluster ID and uses the same terms and indexes, so nodes of different foundings ignore each other.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct FoundingId(pub u64);

/// One entry of the metadata log. Entries are persisted by variant position.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum MetadataCommand {
    /// The form of [`Self::Found`] in the logs of earlier releases.
    Initialize {
        members: Vec<StoreAddress>,
        voters: Vec<StoreNodeId>,
    },
    /// Only in the logs of earlier releases. Unlike [`Self::AddNode`], it accepts a removed node.
    AddAnyNode(StoreAddress),
    DrainNode(StoreNodeId),
    RemoveNode(StoreNodeId),
    /// Places a database, unless it is placed. `incarnations` has the last known process
    /// incarnation of each node, reachable or not.
    CreateDatabase {
        database: DatabaseId,
        incarnations: BTreeMap<StoreNodeId, u64>,
        reachable_nodes: Vec<StoreNodeId>,
    },
    /// Replaces the group's replicas if they are still `expected`.
    SetReplicas {
        group: GroupId,
        expected: Vec<StoreNodeId>,
        replicas: Vec<StoreNodeId>,
    },
    /// Records the zones that members have reported (R11).
    SetZones(BTreeMap<StoreNodeId, Option<String>>),
    /// Records that `nodes` have an entry in their log of `database`.
    RemoveFounders {
        database: DatabaseId,
        nodes: Vec<StoreNodeId>,
    },
    /// Adds a member, or changes one's address and cancels its drain.
    AddNode(StoreAddress),
    /// Records the founding members. No effect once there are members.
    Found {
        members: Vec<StoreAddress>,
        voters: Vec<StoreNodeId>,
        founding_id: FoundingId,
    },
    /// Removes the placement of a database whose log is sealed (R16), unless a later creation has it.
    DropDatabase {
        database: DatabaseId,
        record: DropRecord,
    },
    /// Sets [`ClusterState::has_extra_voters`].
    SetExtraVoters(bool),
}

/// What remains of the last dropped database of a number (R16).
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DropRecord {
    /// The history of the sealed log. That of each later creation is greater.
    pub history: HistoryId,
    pub used_numbers: UsedNumbers,
}

/// The nodes that should hold a group. Its leader changes the Raft configuration to match.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// The preferred leader is first.
    pub replicas: Vec<StoreNodeId>,
    /// The original replicas that are not known to have a log, and their process incarnations from
    /// before the group existed. Such a process knows that it has forgotten nothing about it (R7).
    pub founders: Option<BTreeMap<StoreNodeId, u64>>,
}

/// The replicated state.
#[derive(Debug, Default, Clone, Serialize, Deserialize)]
pub struct ClusterState {
    pub applied_index: u64,
    pub members: BTreeMap<StoreNodeId, StoreMember>,
    pub placements: BTreeMap<GroupId, Placement>,
    /// Nodes that have been removed. A repeated removal of one succeeds.
    pub former_members: BTreeSet<StoreNodeId>,
    /// Their last addresses. A removed node remains a voter until its groups have replaced it.
    pub former_addresses: BTreeMap<StoreNodeId, String>,
    /// The history of the last applied entry (R13).
    history: HistoryId,
    /// The first history of each database. Format version 3 has none.
    creation_histories: BTreeMap<DatabaseId, HistoryId>,
    founding_id: FoundingId,
    /// The Raft term of the entry at `applied_index`. Format version 3 has none.
    applied_term: u64,
    /// Format version 3 has none.
    pub drop_records: BTreeMap<DatabaseId, DropRecord>,
    /// Groups have four to six voters where the members allow it (R22), and then survive a dead node or
    /// zone plus one crash. Off by default, because each further voter writes the log again. Turn it on
    /// where no operator can end a stall soon. See journal/even-voter-counts.md.
    pub has_extra_voters: bool,
}

fn decode_version_3(body: &[u8]) -> Result<ClusterState, DecodeError> {
    let (applied_index, members, placements, former_members, former_addresses) = decode(body)?;
    Ok(ClusterState {
        applied_index,
        members,
        placements,
        former_members,
        former_addresses,
        ..ClusterState::default()
    })
}

fn decode_version_2(body: &[u8]) -> Result<ClusterState, DecodeError> {
    let (applied_index, members, placements, former_members) = decode(body)?;
    Ok(ClusterState {
        applied_index,
        members,
        placements,
        former_members,
        ..ClusterState::default()
    })
}

/// Decodes the state of format version 1, which had no zones and no former members.
fn decode_version_1(body: &[u8]) -> Result<ClusterState, DecodeError> {
    type Members = BTreeMap<StoreNodeId, (StoreNodeId, String, bool)>;
    let (applied_index, members, placements): (_, Members, _) = decode(body)?;
    let to_member = |(id, address, is_draining)| {
        (
            id,
            StoreMember {
                id,
                address,
                is_draining,
                zone: None,
            },
        )
    };
    Ok(ClusterState {
        applied_index,
        members: members.into_values().map(to_member).collect(),
        placements,
        ..ClusterState::default()
    })
}

impl ClusterState {
    /// Decodes the `body` of a metadata file with the format `version`.
    pub fn decode_version(version: u32, body: &[u8]) -> Result<Self, DecodeError> {
        match version {
            1 => decode_version_1(body),
            2 => decode_version_2(body),
            3 => decode_version_3(body),
            _ => decode(body),
        }
    }

    pub fn get_applied_position(&self) -> LogPosition {
        LogPosition {
            term: self.applied_term,
            index: self.applied_index,
        }
    }

    /// Applies the entry at `position`. One without a command only advances the position.
    pub fn apply_entry(
        &mut self,
        position: LogPosition,
        command: Option<MetadataCommand>,
    ) -> Result<(), StoreError> {
        (self.applied_term, self.applied_index) = (position.term, position.index);
        command.map_or(Ok(()), |command| self.apply_command(command))
    }

    /// Applies the empty entry at `position`, with which `history` starts (R13).
    pub fn start_history(&mut self, position: LogPosition, history: HistoryId) {
        (self.applied_term, self.applied_index, self.history) =
            (position.term, position.index, history);
    }

    /// An old disk does not wait for a node that it has as removed, so an id is never used again (R7).
    pub fn check_not_removed(&self, node: StoreNodeId) -> Result<(), StoreError> {
        if self.former_members.contains(&node) && !self.members.contains_key(&node) {
            let detail = format!(
                "store node {node} was removed, and its id cannot be used again; add the machine as a new node"
            );
            return Err(StoreError::InvalidRequest { detail });
        }
        Ok(())
    }

    pub(crate) fn apply_command(&mut self, command: MetadataCommand) -> Result<(), StoreError> {
        match command {
            MetadataCommand::Initialize { members, voters } => {
                self.found_cluster(members, voters, FoundingId::default())
            }
            MetadataCommand::Found {
                members,
                voters,
                founding_id,
            } => self.found_cluster(members, voters, founding_id),
            _ if self.members.is_empty() => {
                return Err(StoreError::Unavailable {
                    detail: "the cluster is initializing".to_owned(),
                });
            }
            MetadataCommand::AddAnyNode(member) => self.insert_member(member),
            MetadataCommand::AddNode(member) => {
                self.check_not_removed(member.id)?;
                self.insert_member(member)
            }
            MetadataCommand::DrainNode(node) => {
                self.check_departure(node)?;
                self.members
                    .entry(node)
                    .and_modify(|member| member.is_draining = true);
            }
            MetadataCommand::RemoveNode(node)
                if self.former_members.contains(&node) && !self.members.contains_key(&node) => {}
            MetadataCommand::RemoveNode(node) => {
                self.check_departure(node)?;
                let address = self
                    .members
                    .remove(&node)
                    .map(|member| (node, member.address));
                self.former_addresses.extend(address);
                self.former_members.insert(node);
            }
            MetadataCommand::SetExtraVoters(is_enabled) => self.has_extra_voters = is_enabled,
            MetadataCommand::SetZones(zones) => {
                for (node, zone) in zones {
                    (self.members.entry(node)).and_modify(|member| member.zone = zone);
                }
            }
            MetadataCommand::RemoveFounders { database, nodes } => {
                let placement = self.placements.get_mut(&GroupId::Database(database));
                if let Some(founders) = placement.and_then(|placement| placement.founders.as_mut())
                {
                    founders.retain(|node, _| !nodes.contains(node));
                }
            }
            MetadataCommand::CreateDatabase {
                database,
                incarnations,
                reachable_nodes,
            } => self.place_database(database, incarnations, &reachable_nodes)?,
            MetadataCommand::DropDatabase { database, record } => {
                if record.history >= self.get_first_history(database).get_id()
                    && self
                        .placements
                        .remove(&GroupId::Database(database))
                        .is_some()
                {
                    self.creation_histories.remove(&database);
                    self.drop_records.insert(database, record);
                }
            }
            MetadataCommand::SetReplicas {
                group,
                expected,
                replicas,
            } => {
                if self.get_replicas(group) == expected {
                    self.placements.insert(
                        group,
                        Placement {
                            replicas,
                            founders: None,
                        },
                    );
                }
            }
        }
        Ok(())
    }

    fn found_cluster(
        &mut self,
        members: Vec<StoreAddress>,
        voters: Vec<StoreNodeId>,
        founding_id: FoundingId,
    ) {
        if self.members.is_empty() {
            (members.into_iter()).for_each(|member| self.insert_member(member));
            let placement = Placement {
                replicas: voters,
                founders: None,
            };
            self.placements.insert(GroupId::Metadata, placement);
            self.founding_id = founding_id;
        }
    }

    /// Returns `None` until this copy has the cluster's founding.
    pub fn get_founding_id(&self) -> Option<FoundingId> {
        (!self.members.is_empty()).then_some(self.founding_id)
    }

    fn insert_member(&mut self, StoreAddress { id, address }: StoreAddress) {
        self.former_addresses.remove(&id);
        let zone = self.members.remove(&id).and_then(|member| member.zone);
        self.members.insert(
            id,
            StoreMember {
                id,
                address,
                is_draining: false,
                zone,
            },
        );
    }

    fn check_departure(&self, node: StoreNodeId) -> Result<(), StoreError> {
        let remaining_count = self
            .iterate_active_nodes()
            .filter(|other| *other != node)
            .count();
        let detail = if !self.members.contains_key(&node) {
            format!("store node {node} is not a member")
        } else if remaining_count < REPLICA_COUNT {
            format!(
                "without store node {node}, {remaining_count} members would remain for {REPLICA_COUNT} copies; add a node first"
            )
        } else {
            return Ok(());
        };
        Err(StoreError::InvalidRequest { detail })
    }

    fn place_database(
        &mut self,
        database: DatabaseId,
        mut incarnations: BTreeMap<StoreNodeId, u64>,
        reachable_nodes: &[StoreNodeId],
    ) -> Result<(), StoreError> {
        let group = GroupId::Database(database);
        if self.placements.contains_key(&group) {
            return Ok(());
        }
        if self.placements.len() >= MAX_GROUP_COUNT {
            return Err(StoreError::InvalidRequest {
                detail: format!("the store has its limit of {MAX_GROUP_COUNT} groups"),
            });
        }
        let replicas = choose_replicas(self, group, |node| reachable_nodes.contains(&node));
        incarnations.retain(|node, _| replicas.contains(node));
        let successor =
            (self.drop_records.get(&database)).map(|record| HistoryId(record.history.0 + 1));
        (self.creation_histories).insert(database, self.history.max(successor.unwrap_or_default()));
        self.placements.insert(
            group,
            Placement {
                replicas,
                founders: Some(incarnations),
            },
        );
        Ok(())
    }

    /// Iterates over the members that are not draining.
    pub fn iterate_active_nodes(&self) -> impl Iterator<Item = StoreNodeId> {
        self.members
            .values()
            .filter(|member| !member.is_draining)
            .map(|member| member.id)
    }

    /// Returns the history in which the group of `database` starts.
    pub fn get_first_history(&self, database: DatabaseId) -> History {
        History::from_creation(
            self.creation_histories
                .get(&database)
                .copied()
                .unwrap_or_default(),
        )
    }

    /// Returns whether a replica of `database` in `history` is of a creation that was dropped, or that an
    /// override has lost.
    pub fn has_lost_creation(&self, database: DatabaseId, history: &History) -> bool {
        (self.history != HistoryId::ORIGINAL || self.drop_records.contains_key(&database))
            && !(self.placements.contains_key(&GroupId::Database(database))
                && history.is_descendant_of(&self.get_first_history(database)))
    }

    /// Returns whether a drop covers the replicas of `database` in `history`.
    pub fn is_dropped(&self, database: DatabaseId, history: HistoryId) -> bool {
        (self.drop_records.get(&database)).is_some_and(|record| history <= record.history)
    }

    pub fn build_zone_map(&self) -> ZoneMap {
        ZoneMap::new(self.members.values())
    }

    /// Returns the placement of `group`, which is empty if it has none.
    pub fn get_replicas(&self, group: GroupId) -> &[StoreNodeId] {
        self.placements
            .get(&group)
            .map_or(&[], |placement| &placement.replicas)
    }

    pub fn iterate_databases(&self) -> impl Iterator<Item = (DatabaseId, &Placement)> {
        self.placements
            .iter()
            .filter_map(|(group, placement)| match group {
                GroupId::Metadata => None,
                GroupId::Database(database) => Some((*database, placement)),
            })
    }

    pub fn to_cluster_map(&self) -> ClusterMap {
        ClusterMap {
            // A client that has a map of a lost history must take this one for newer.
            version: (self.history.0 & !u64::from(u32::MAX)) + self.applied_index,
            members: self.members.values().cloned().collect(),
            placements: self
                .iterate_databases()
                .map(|(database, placement)| (database, placement.replicas.clone()))
                .collect(),
            silent_nodes: Vec::new(),
        }
    }
}
