//! Snapshot transfers. Each step is an event, so a fault can separate any two of them.

use pagestage_consensus::{GroupMessage, LogPosition};
use pagestage_proto::StoreNodeId;

use crate::disk::Machine;
use crate::faults::Trigger;
use crate::network::Payload;
use crate::process::Replica;
use crate::world::{Event, Millis, ReplicaEvent, ReplicaHandle, World, to_node_id};

const APPLY_POLL_INTERVAL_MS: Millis = 20;
const APPLY_TIMEOUT_MS: Millis = 10_000;
const RETRY_DELAY_MS: Millis = 500;

#[derive(Debug)]
pub(crate) struct SnapshotOffer {
    sender: ReplicaHandle,
    position: LogPosition,
    machine: Machine,
    message: GroupMessage,
}

impl World {
    pub fn request_snapshot(&mut self, sender: ReplicaHandle, receiver: usize) {
        let (delay, deadline) = (
            self.draw_disk_delay(sender.node),
            self.get_time() + APPLY_TIMEOUT_MS,
        );
        let event = ReplicaEvent::StartSnapshot { receiver, deadline };
        self.schedule_event(delay, Event::Replica(sender, event));
    }

    pub fn start_snapshot(&mut self, sender: ReplicaHandle, receiver: usize, deadline: Millis) {
        self.run_event(sender, Replica::commit_machine_state);
        let is_in_time = self.get_time() < deadline;
        let hosted = self.find_replica_mut(sender).expect("the replica is open");
        if !hosted.replica.has_applied_configuration() && is_in_time {
            let event = ReplicaEvent::StartSnapshot { receiver, deadline };
            return self.schedule_event(APPLY_POLL_INTERVAL_MS, Event::Replica(sender, event));
        }
        let machine = hosted.machine.borrow().clone();
        let result =
            (hosted.replica).build_snapshot_message(to_node_id(receiver), machine.position.index);
        let is_sent = result.is_some_and(|(message, position)| {
            let offer = SnapshotOffer {
                sender,
                position,
                machine,
                message,
            };
            self.send_payload(sender.node, receiver, Payload::Snapshot(offer.into()))
        });
        if !is_sent {
            self.report_snapshot(sender, receiver, RETRY_DELAY_MS, false);
        }
    }

    fn report_snapshot(
        &mut self,
        sender: ReplicaHandle,
        receiver: usize,
        delay: Millis,
        is_installed: bool,
    ) {
        let event = ReplicaEvent::ReportSnapshot {
            receiver,
            is_installed,
        };
        self.schedule_event(delay, Event::Replica(sender, event));
    }

    pub fn receive_snapshot(&mut self, node: usize, offer: SnapshotOffer) {
        let SnapshotOffer {
            sender,
            position,
            machine,
            message,
        } = offer;
        let sender_id = to_node_id(sender.node);
        let hosted = (self.find_replica(node, sender.group))
            .filter(|hosted| hosted.replica.check_snapshot(sender_id, &message).is_ok());
        let Some(handle) = hosted.map(|hosted| hosted.handle) else {
            return self.report_snapshot(sender, node, RETRY_DELAY_MS, false);
        };
        let delay = self.draw_disk_delay(node);
        let event = ReplicaEvent::InstallSnapshot(sender_id, position, machine, message);
        self.schedule_event(delay, Event::Replica(handle, event));
        self.report_snapshot(sender, node, delay + self.profile.max_disk_delay_ms, true);
    }

    pub fn install_snapshot(
        &mut self,
        handle: ReplicaHandle,
        sender: StoreNodeId,
        position: LogPosition,
        machine: Machine,
        message: GroupMessage,
    ) {
        let hosted = self.find_replica_mut(handle).expect("the replica is open");
        if hosted.has_conflict {
            return;
        }
        let history = hosted.get_history_id();
        if hosted.machine.borrow().position.needs_snapshot(position) {
            hosted.machine.replace(machine.clone());
            self.checker.check_state(handle.group, history, &machine);
            self.counts.snapshots += 1;
            self.print_trace(
                1,
                format_args!(
                    "node {}, {}: installed {position:?}",
                    handle.node, handle.group
                ),
            );
        }
        self.write_checkpoint(handle);
        self.fire_trigger(handle.node, Trigger::Snapshot);
        let delay = self.draw_delay(self.profile.max_disk_delay_ms);
        let event = ReplicaEvent::HandleSnapshotMessage(sender, message);
        self.schedule_event(delay, Event::Replica(handle, event));
    }
}
