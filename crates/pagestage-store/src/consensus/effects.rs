//! Executes the effects of a replica. It runs under the group's mutex, so nothing here blocks.

use pagestage_consensus::{Effect, EntryFetch};

use super::environment::Replica;
use super::snapshot::start_snapshot_transfer;
use super::{Group, MAX_MESSAGE_BYTES, PeerMessage};

impl Group {
    pub(super) fn execute_effects(&self, replica: &mut Replica) {
        let context = &self.context;
        while let Some(effect) = replica.pop_effect() {
            match effect {
                Effect::Send(receiver, message) => {
                    (context.network).send_message(receiver, PeerMessage::Group(message))
                }
                Effect::Write(write) => {
                    let group = self.weak_self.clone();
                    context.log.submit_write(self.id, write, move || {
                        if let Some(group) = group.upgrade() {
                            group.update_replica(Replica::complete_write);
                        }
                    });
                }
                Effect::Apply(batch) => {
                    if let Some(queue) = &*self.apply_queue.lock() {
                        // The apply thread exits first only when the node is stopping.
                        let _ = queue.send(batch);
                    }
                }
                Effect::FailProposal(callback, error) => callback(Err(error)),
                Effect::FetchEntries(fetch) => {
                    let group = self.weak_self.clone();
                    context.log.submit_read(move || {
                        if let Some(group) = group.upgrade() {
                            group.fetch_entries(fetch);
                        }
                    });
                }
                Effect::SendSnapshot(receiver) => {
                    let group = self.weak_self.upgrade();
                    if !group.is_some_and(|group| start_snapshot_transfer(group, receiver)) {
                        replica.report_snapshot(receiver, false);
                    }
                }
                Effect::RecordCatchUp(byte_count) => self.throttle.record_progress(byte_count),
                Effect::EndCatchUp => self.throttle.deactivate(),
                Effect::RecordNewLeader => _ = context.metrics.leader_changes.inc(),
                Effect::StopNode(reason) => context.lifecycle.report_failure(reason),
            }
        }
    }

    /// Reads entries for a lagging follower, outside the group's mutex.
    fn fetch_entries(&self, fetch: EntryFetch) {
        let result =
            (self.context.log).read_entries(self.id, fetch.indexes.clone(), MAX_MESSAGE_BYTES);
        let durable_index = self.machine.get_durable_index();
        self.update_replica(|replica| {
            match &result {
                Err(error) if error.is_corrupt() => {
                    tracing::warn!(group = %self.id, %error, "the log is corrupt; the follower will receive a snapshot");
                    replica.compact_log(durable_index, 0, 0);
                }
                Err(error) => tracing::debug!(group = %self.id, %error, "cannot read entries"),
                Ok(_) => {}
            }
            replica.complete_fetch(fetch, result.unwrap_or_default());
        });
    }
}
