//! What the bulk store learns from the Raft groups.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::Instant;

use pagestage_proto::{BuildId, ClusterMap, DatabaseId, HistoryId, Manifest, StoreError};
use pagestage_scheduler::Scheduler;

use super::REQUEST_TIMEOUT;
use crate::bulk::ClusterView;
use crate::database::{BuildExtents, Command, ExtentRelocation};
use crate::groups::Groups;

impl ClusterView for Groups {
    fn get_cluster_map(&self) -> ClusterMap {
        let mut map = self.metadata.get_state().to_cluster_map();
        // Clients replace their configured addresses with this map, and must find a moved node too.
        for member in &mut map.members {
            if let Some(configured) = self.config.members.iter().find(|node| node.id == member.id) {
                member.address.clone_from(&configured.address);
            }
        }
        let nodes = map.members.iter().map(|member| member.id);
        let silent_nodes = Vec::from_iter(nodes.filter(|node| !self.liveness.is_reachable(*node)));
        if 2 * silent_nodes.len() < map.members.len() {
            map.silent_nodes = silent_nodes;
        }
        map
    }

    fn get_build_extents(&self, build: BuildId) -> Option<(HistoryId, BuildExtents)> {
        let replica = self.get_database(build.database)?;
        Some((
            replica.get_served_history()?,
            replica.database.get_build_extents(build),
        ))
    }

    fn is_log_full(&self) -> bool {
        self.context.is_low_on_space()
    }

    fn confirm_history(&self, database: DatabaseId) -> Result<(), StoreError> {
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        (self.route_request(database, deadline)?.group).confirm_history(deadline)
    }

    fn is_dropped(&self, build: BuildId) -> bool {
        self.get_metadata_group().is_serving()
            && (self.metadata.get_state().drop_records.get(&build.database))
                .is_some_and(|record| record.used_numbers.includes_generation(build.generation))
    }

    fn get_state_version(&self, database: DatabaseId) -> Option<(HistoryId, u64)> {
        let replica = self.get_database(database)?;
        Some((
            replica.get_served_history()?,
            replica.database.get_applied_index(),
        ))
    }

    fn list_retained_builds(&self, database: DatabaseId) -> Vec<(BuildId, Arc<Manifest>)> {
        (self.get_database(database))
            .map_or_else(Vec::new, |replica| replica.database.list_retained_builds())
    }

    fn list_led_databases(&self) -> Vec<DatabaseId> {
        (self.list_databases().into_iter())
            .filter(|replica| replica.group.check_leadership().is_ok())
            .map(|replica| replica.id)
            .collect()
    }

    fn get_led_manifest(&self, build: BuildId) -> Option<Arc<Manifest>> {
        let replica = self.get_database(build.database)?;
        replica.group.check_leadership().ok()?;
        replica.database.get_retained_manifest(build)
    }

    fn get_topology_version(&self) -> u64 {
        let mut hasher = DefaultHasher::new();
        self.liveness.collect_incarnations().hash(&mut hasher);
        for member in self.metadata.get_state().members.values() {
            member.zone.hash(&mut hasher);
        }
        for replica in self.list_databases() {
            (replica.id, replica.group.check_leadership().ok()).hash(&mut hasher);
        }
        hasher.finish()
    }

    fn advance_scheduler(&self, scheduler: &Scheduler) -> u64 {
        scheduler.advance(&self.context.metrics.foreground_request_counter)
    }

    fn relocate_extents(
        &self,
        database: DatabaseId,
        relocations: Vec<ExtentRelocation>,
    ) -> Result<(), StoreError> {
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        let replica = self.route_request(database, deadline)?;
        replica
            .group
            .execute_command(&Command::RelocateExtents(relocations), deadline)
            .map(drop)
    }
}
