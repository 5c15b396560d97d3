//! Supplies [`crate::space`] with the node's measurements and its peers' reports.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Instant;

use pagestage_proto::admin::GroupId;
use pagestage_proto::{DatabaseId, DatabaseStatus, SpaceGrant, StoreError, WriterEpoch};

use crate::database::Command;
use crate::database_replica::DatabaseReplica;
use crate::groups::Groups;
use crate::space::{NodeSpace, can_pause_follower, compute_grant, compute_quorum_space};

impl Groups {
    /// Returns the space that the group would have under any leader.
    pub(crate) fn get_quorum_space(&self, database: DatabaseId) -> Option<NodeSpace> {
        let state = self.metadata.get_state();
        let replicas = state.get_replicas(GroupId::Database(database));
        compute_quorum_space(self.liveness.list_spaces(replicas), replicas.len())
    }

    /// Returns the databases whose other replicas have a quorum with space (Q7).
    pub(crate) fn list_pausable_databases(&self) -> HashSet<DatabaseId> {
        let can_pause = |replica: &&Arc<DatabaseReplica>| {
            // During a move, the placement omits voters that a quorum can need.
            let status = replica.group.get_status();
            let others = Vec::from_iter(
                status
                    .voters
                    .iter()
                    .copied()
                    .filter(|node| *node != self.config.node_id),
            );
            !status.is_joint
                && can_pause_follower(&self.liveness.list_spaces(&others), status.voters.len())
        };
        (self.list_databases().iter().filter(can_pause))
            .map(|replica| replica.id)
            .collect()
    }

    pub(crate) fn compute_space_grant(&self, replica: &DatabaseReplica) -> SpaceGrant {
        let own_space = self.context.directory.get_node_space();
        let space = self.get_quorum_space(replica.id).unwrap_or(own_space);
        compute_grant(
            space.limit_by_leader(own_space),
            replica.database.compute_remaining_quota(),
        )
    }

    pub(crate) fn summarize_database(&self, replica: &DatabaseReplica) -> DatabaseStatus {
        DatabaseStatus {
            space_state: self.compute_space_grant(replica).state,
            ..replica.database.summarize_contents()
        }
    }

    /// Returns whether the log refuses pages, which it does only without a reservation (Q2).
    pub(crate) fn is_refusing_pages(&self, replica: &DatabaseReplica) -> bool {
        // A follower's own disk stops no append.
        let is_full_leader =
            || self.context.is_low_on_space() && replica.group.check_leadership().is_ok();
        replica.database.get_space_limits().reserved_bytes == 0
            && (is_full_leader()
                || (self.get_quorum_space(replica.id)).is_some_and(NodeSpace::is_full))
    }

    /// Also succeeds on a full store, because a writer must be able to start there (Q1).
    pub(super) fn reserve_space(
        &self,
        writer: WriterEpoch,
        reserved_bytes: u64,
        deadline: Instant,
    ) -> Result<(), StoreError> {
        let replica = self.route_request(writer.database, deadline)?;
        let command = Command::ReserveSpace {
            writer,
            reserved_bytes,
        };
        replica.group.execute_command(&command, deadline).map(drop)
    }
}
