//! What a node keeps across a crash: its log device and its data device.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Range, RangeInclusive};
use std::rc::Rc;

use pagestage_consensus::{
    ApplyStep, ClusterState, History, LogPosition, LogWrite, Removal, ReplicaDisk, StartTimes,
    StoredReplica, plan_apply,
};
use pagestage_proto::admin::GroupId;
use pagestage_proto::decode;
use raft::eraftpb::Entry;

use crate::checker::{Checker, combine_hashes, hash_entry};

/// A state machine. That of a database has only a hash of its entries.
#[derive(Debug, Clone)]
pub(crate) struct Machine {
    pub position: LogPosition,
    /// Depends on each applied entry, in order.
    pub digest: u64,
    pub has_command: bool,
    /// `Some` in the metadata group.
    pub cluster: Option<Rc<ClusterState>>,
}

impl Machine {
    pub fn new(group: GroupId) -> Self {
        Self {
            position: LogPosition::default(),
            digest: 0,
            has_command: false,
            cluster: (group == GroupId::Metadata).then(Rc::default),
        }
    }

    /// Applies the committed `entry`, reports the new state to `checker`, and returns the step.
    pub fn apply_entry<'a>(
        &mut self,
        group: GroupId,
        history: &History,
        entry: &'a Entry,
        checker: &mut Checker,
    ) -> ApplyStep<'a> {
        let position = LogPosition::from_entry(entry);
        let step = plan_apply(self.position, history, entry);
        match (&step, &mut self.cluster) {
            (ApplyStep::Skip | ApplyStep::Conflict, _) => return step,
            (ApplyStep::StartHistory(id), Some(cluster)) => {
                Rc::make_mut(cluster).start_history(position, *id)
            }
            (ApplyStep::Execute(data), Some(cluster)) => {
                let command = (!data.is_empty()).then(|| decode(data).expect("a valid command"));
                // A refused command changes only the position.
                let _ = Rc::make_mut(cluster).apply_entry(position, command);
            }
            (_, None) => {}
        }
        let start_id = match step {
            ApplyStep::StartHistory(id) => id.0,
            _ => 0,
        };
        let previous_digest = self.digest;
        self.position = position;
        self.digest = combine_hashes(previous_digest, hash_entry(entry) ^ start_id);
        self.has_command |= !entry.data.is_empty() && step == ApplyStep::Execute(&entry.data);
        checker.record_transition(previous_digest, self.digest);
        checker.check_state(group, history.get_id(), self);
        step
    }
}

#[derive(Debug, Clone)]
pub(crate) struct StoredLog {
    pub state: StoredReplica,
    entries: VecDeque<Entry>,
}

impl StoredLog {
    /// Returns nothing unless the log has the first of `indexes`.
    pub fn read_entries(&self, indexes: Range<u64>) -> Vec<Entry> {
        let entries = (self.entries.iter()).skip_while(|entry| entry.index != indexes.start);
        (entries
            .take_while(|entry| entry.index < indexes.end)
            .cloned())
        .collect()
    }
}

/// The checkpoint of a state machine, and its stamp.
#[derive(Debug, Clone)]
pub(crate) struct Files {
    pub machine: Machine,
    pub history: History,
}

#[derive(Debug, Default, Clone)]
pub(crate) struct DataDevice {
    pub files: BTreeMap<GroupId, Files>,
    pub start_times: StartTimes,
}

#[derive(Debug, Default, Clone)]
pub(crate) struct Disk {
    pub logs: BTreeMap<GroupId, StoredLog>,
    pub data: DataDevice,
}

impl Disk {
    pub fn read_state(&self, group: GroupId) -> Option<StoredReplica> {
        Some(self.logs.get(&group)?.state.clone())
    }

    pub fn write_log(&mut self, group: GroupId, write: LogWrite) {
        let mut entries = (self.logs.remove(&group)).map_or_else(VecDeque::new, |log| log.entries);
        match write.removal {
            Some(Removal::All) => entries.clear(),
            Some(Removal::Before(index)) => {
                while entries.pop_front_if(|entry| entry.index < index).is_some() {}
            }
            None => {}
        }
        if let Some(first_index) = write.entries.first().map(|entry| entry.index) {
            while entries
                .pop_back_if(|entry| entry.index >= first_index)
                .is_some()
            {}
            assert!(
                (entries.back()).is_none_or(|entry| entry.index + 1 == first_index),
                "{group}: the write at index {first_index} leaves a gap in the log"
            );
        }
        entries.extend(write.entries);
        let state = write.state;
        self.logs.insert(group, StoredLog { state, entries });
    }

    pub fn write_checkpoint(&mut self, group: GroupId, machine: &Machine) {
        let files = self.data.files.get_mut(&group);
        files.expect("an open replica has files").machine = machine.clone();
    }
}

/// A replica during its recovery.
pub(crate) struct Recovery<'a> {
    pub group: GroupId,
    pub log: Option<&'a StoredLog>,
    pub machine: &'a mut Machine,
    pub checker: &'a mut Checker,
}

impl ReplicaDisk for Recovery<'_> {
    type Error = String;

    fn read_state(&self) -> Result<Option<StoredReplica>, String> {
        Ok(self.log.map(|log| log.state.clone()))
    }

    fn get_indexes(&self) -> Option<RangeInclusive<u64>> {
        let entries = &self.log?.entries;
        Some(entries.front()?.index..=entries.back()?.index)
    }

    fn read_entries(&self, indexes: Range<u64>) -> Result<Vec<Entry>, String> {
        let entries = (self.log.expect("the log has a state")).read_entries(indexes.clone());
        assert!(
            !entries.is_empty(),
            "{}: the log lacks the entries {indexes:?}",
            self.group
        );
        Ok(entries)
    }

    fn get_machine_position(&self) -> LogPosition {
        self.machine.position
    }

    fn replay_entry(&mut self, history: &History, entry: &Entry) -> Result<bool, String> {
        (self.machine).apply_entry(self.group, history, entry, self.checker);
        Ok(true)
    }

    fn build_corruption_error(detail: String) -> String {
        detail
    }

    fn is_corruption_error(_: &String) -> bool {
        true
    }
}
