//! Messages between processes, which can be lost, delayed, reordered or cut off.

use std::rc::Rc;

use pagestage_consensus::{GroupMessage, LeaderReport, StartTimes};
use pagestage_proto::admin::GroupId;
use rand::RngExt;

use crate::process::Replica;
use crate::snapshot::SnapshotOffer;
use crate::world::{Event, Millis, ProcessEvent, World, to_node_id};

/// Bit `index` is set for node `index`.
pub(crate) type NodeSet = u128;

/// Stops the messages from `senders` to `receivers`.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Partition {
    pub senders: NodeSet,
    pub receivers: NodeSet,
    /// The messages arrive after the partition, as on a connection that survives it.
    pub is_buffering: bool,
    pub end_time: Millis,
}

/// What each node periodically tells its peers.
#[derive(Debug)]
pub(crate) struct Report {
    pub process_id: u64,
    pub is_member: bool,
    pub led_groups: Vec<LeaderReport>,
}

#[derive(Debug)]
pub(crate) enum Payload {
    Group(GroupMessage),
    Report(Rc<Report>),
    Snapshot(Box<SnapshotOffer>),
}

/// A message, and what its connection has carried before it.
pub(crate) struct Envelope {
    sender: usize,
    start_times: Rc<StartTimes>,
    listed_node_count: usize,
    payload: Payload,
}

impl World {
    pub fn find_partition(&self, sender: usize, receiver: usize) -> Option<Partition> {
        self.partitions.iter().copied().find(|partition| {
            partition.senders >> sender & partition.receivers >> receiver & 1 == 1
                && partition.end_time > self.get_time()
        })
    }

    /// Returns false if the message is lost.
    pub fn send_payload(&mut self, sender: usize, receiver: usize, payload: Payload) -> bool {
        let mut delay = self.draw_delay(self.profile.max_network_delay_ms);
        match self.find_partition(sender, receiver) {
            Some(partition) if partition.is_buffering => {
                delay += partition.end_time - self.get_time()
            }
            Some(_) => return false,
            None => {}
        }
        if self.is_injecting_faults {
            let sample: f64 = self.rng.random();
            if sample < self.profile.loss_probability {
                return false;
            }
            if 1.0 - sample < self.profile.long_delay_probability {
                delay += self.draw_delay(self.profile.max_outage_ms);
            }
        }
        let process = self.get_process(sender);
        let envelope = Envelope {
            sender,
            start_times: process.start_times.clone(),
            listed_node_count: process.own_listed_count,
            payload,
        };
        self.schedule_event(delay, Event::Deliver(receiver, envelope));
        true
    }

    pub fn deliver_envelope(&mut self, node: usize, envelope: Envelope) {
        let (sender, payload) = (envelope.sender, envelope.payload);
        if let Payload::Snapshot(offer) = payload {
            return self.receive_snapshot(node, *offer);
        }
        let Some(process) = &mut self.nodes[node].process else {
            return;
        };
        let listed_node_count = &process.shared.listed_node_count;
        listed_node_count.update(|count| count.max(envelope.listed_node_count));
        let has_changed = process.merge_start_times(sender, &envelope.start_times);
        let (sender_id, start_times) = (to_node_id(sender), &envelope.start_times);
        let is_replaced =
            (process.shared.table.borrow()).is_replaced(sender_id, start_times[&sender_id]);
        if has_changed && !std::mem::replace(&mut process.is_saving_start_times, true) {
            let delay = self.draw_disk_delay(node);
            self.schedule_for_process(delay, node, ProcessEvent::SaveStartTimes);
        }
        match payload {
            _ if is_replaced => {}
            Payload::Group(message) => self.deliver_message(node, sender, message),
            Payload::Report(report) => self.record_report(node, sender, report),
            Payload::Snapshot(_) => unreachable!("a snapshot has its own connection"),
        }
    }

    pub fn save_start_times(&mut self, node: usize) {
        let process = self.get_process(node);
        process.is_saving_start_times = false;
        let start_times = StartTimes::clone(&process.start_times);
        process
            .shared
            .table
            .borrow_mut()
            .record_save(start_times.clone());
        self.nodes[node].disk.data.start_times = start_times;
    }

    pub fn record_report(&mut self, node: usize, sender: usize, report: Rc<Report>) {
        if let Some(hosted) = self.find_replica(node, GroupId::Metadata)
            && report.is_member
            && !hosted.replica.is_released()
        {
            self.run_event(hosted.handle, Replica::mark_established);
        }
        let time = self.get_time();
        self.get_process(node)
            .reports
            .insert(sender, (report, time));
    }

    fn deliver_message(&mut self, node: usize, sender: usize, message: GroupMessage) {
        self.print_trace(2, format_args!("node {sender} to node {node}: {message:?}"));
        let (group, sender_id) = (message.group, to_node_id(sender));
        if let Some(hosted) = self.get_process(node).replicas.get(&group) {
            let handle = hosted.handle;
            self.run_event(handle, |replica| replica.handle_message(sender_id, message));
            return;
        }
        let disk = &self.nodes[node].disk;
        let (stored, has_files) = (disk.read_state(group), disk.data.files.contains_key(&group));
        let (process, has_record) = (self.get_process(node), stored.is_some());
        let has_saved_start_time = process
            .shared
            .table
            .borrow()
            .has_saved_start_time(sender_id);
        if let Some(answer) = message.answer_without_replica(stored, has_saved_start_time) {
            if !has_record {
                process.probed_groups.insert(group);
            }
            if has_record || !has_files {
                self.send_payload(node, sender, Payload::Group(answer));
            }
        }
    }
}
