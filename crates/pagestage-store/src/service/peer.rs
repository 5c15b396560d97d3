//! The peer channel: Raft messages, reports, snapshots and image repair.

use std::io;
use std::time::Instant;

use pagestage_consensus::GroupMessage;
use pagestage_proto::StoreNodeId;
use pagestage_proto::admin::GroupId;
use pagestage_transport::{Connection, Identity};

use super::{IDLE_TIMEOUT, MAX_REPAIR_IMAGES, SEND_TIMEOUT, Service};
use crate::NodeError;
use crate::authorization::{AnyRequest, authorize_request};
use crate::consensus::{PeerMessage, PeerRequest, receive_snapshot};

impl Service {
    pub(super) fn serve_peer(
        &self,
        mut connection: Connection,
        identity: &Identity,
    ) -> Result<(), NodeError> {
        let request = connection.receive(Instant::now() + IDLE_TIMEOUT)?;
        authorize_request(identity, AnyRequest::Peer(&request)).map_err(io::Error::other)?;
        let member_lists = self.groups.context.network.get_member_lists();
        match request {
            PeerRequest::ReadMembers => {
                let members = member_lists.reload_own_list();
                Ok(connection.send(&members, Instant::now() + SEND_TIMEOUT)?)
            }
            PeerRequest::SendMessages { sender, members } => {
                member_lists.record_list(sender, members);
                self.receive_messages(connection, sender)
            }
            PeerRequest::InstallSnapshot {
                sender,
                position,
                message,
            } => {
                let Some(group) = self.groups.get_group(message.group) else {
                    return Ok(());
                };
                receive_snapshot(&group, &mut connection, sender, position, message).inspect_err(
                    |error| tracing::warn!(group = %group.id, %error, "cannot install a snapshot"),
                )
            }
            PeerRequest::ReadImages { database, keys } => {
                let replica = self.groups.get_database(database);
                let read_image = |key| {
                    (replica.as_ref())
                        .map_or(Ok(None), |replica| replica.database.read_image_copy(key))
                };
                let images: Vec<_> = keys
                    .iter()
                    .take(MAX_REPAIR_IMAGES)
                    .map(read_image)
                    .collect();
                Ok(connection.send(&images, Instant::now() + SEND_TIMEOUT)?)
            }
            PeerRequest::Echo => self.answer_echoes(connection),
            PeerRequest::ListRetainedRelations {
                database,
                history,
                applied_index,
            } => {
                let retained = (self.groups.get_database(database))
                    .filter(|replica| replica.get_served_history() == Some(history))
                    .and_then(|replica| replica.database.list_retained_relations(applied_index));
                Ok(connection.send(&retained, Instant::now() + SEND_TIMEOUT)?)
            }
        }
    }

    fn answer_echoes(&self, mut connection: Connection) -> Result<(), NodeError> {
        while !self.is_stopping() {
            connection.send(&(), Instant::now() + SEND_TIMEOUT)?;
            let PeerRequest::Echo = connection.receive(Instant::now() + IDLE_TIMEOUT)? else {
                return Err(io::Error::other("expected another echo request").into());
            };
        }
        Ok(())
    }

    fn receive_messages(
        &self,
        mut connection: Connection,
        sender: StoreNodeId,
    ) -> Result<(), NodeError> {
        let mut carries_reports = false;
        let (mut start_time, mut founding_id) = (0, None);
        let network = &self.groups.context.network;
        let activity = self.groups.peer_activities.get_activity(sender);
        while !self.is_stopping() {
            let message = connection.receive(Instant::now() + IDLE_TIMEOUT);
            if let Ok(PeerMessage::StartTimes(start_times, sender_founding_id)) = &message {
                founding_id = *sender_founding_id;
                if network.is_foreign_founding(founding_id) {
                    tracing::warn!(%sender, "ignoring a store node whose disk is from another bootstrap");
                }
                start_time = start_times.get(&sender).copied().unwrap_or_default();
                network.merge_start_times(start_times);
            }
            if message.is_ok() && network.is_replaced(sender, start_time) {
                continue;
            }
            if let Ok(message) = &message
                && network.is_foreign_founding(founding_id)
            {
                self.handle_foreign_message(sender, message);
                continue;
            }
            match message.inspect(|_| activity.record_message()) {
                Ok(PeerMessage::StartTimes(..)) => {}
                Ok(PeerMessage::Group(message)) => self.deliver_message(sender, message)?,
                Ok(PeerMessage::Report(mut report)) => {
                    if let Some(address) = report
                        .address
                        .take()
                        .filter(|_| !self.groups.get_metadata_group().is_serving())
                    {
                        network.set_address(sender, address);
                        // The sender has its address from the metadata.
                        self.groups.get_metadata_group().mark_established();
                    }
                    self.groups.liveness.record_report(sender, report);
                    carries_reports = true;
                }
                Err(error) => {
                    // This connection is never idle, so its end suggests that the sender has died.
                    if carries_reports {
                        self.groups.suspect_node(sender);
                    }
                    return Err(error.into());
                }
            }
        }
        Ok(())
    }

    /// Stops a node that has started beside a running cluster of another founding (R7). That cluster's
    /// replicas would tell it to reclaim its extents, and its clients would upload to it.
    fn handle_foreign_message(&self, sender: StoreNodeId, message: &PeerMessage) {
        if let PeerMessage::Report(report) = message
            && (report.led_groups.iter()).any(|leader| leader.group == GroupId::Metadata)
            && !self.groups.get_metadata_group().is_serving()
        {
            self.groups.context.lifecycle.report_failure(format!(
                "the cluster of store node {sender} and the data in {} were founded separately; start \
                 this node with an empty data directory, or all nodes with the disks of one bootstrap",
                self.groups.config.data_directory.display()
            ));
        }
    }

    fn deliver_message(&self, sender: StoreNodeId, message: GroupMessage) -> Result<(), NodeError> {
        if let Some(group) = self.groups.get_group(message.group) {
            group.handle_message(sender, message);
            return Ok(());
        }
        let context = &self.groups.context;
        let stored_replica = context.log.read_state(message.group)?;
        let has_record = stored_replica.is_some();
        let has_saved_start_time = context.network.has_saved_start_time(sender);
        if let Some(answer) = message.answer_without_replica(stored_replica, has_saved_start_time) {
            if has_record || !context.directory.get_state_path(message.group).exists() {
                context
                    .network
                    .send_message(sender, PeerMessage::Group(answer));
            }
            if let (GroupId::Database(database), false) = (message.group, has_record) {
                self.groups.probed_databases.lock().insert(database);
            }
        }
        Ok(())
    }
}
