//! The node, as the replicas of `pagestage-consensus` see it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use pagestage_consensus::{Bug, Environment, LogPosition};
use pagestage_fault::{Mutation, is_mutated};
use pagestage_proto::StoreNodeId;
use pagestage_proto::admin::GroupId;
use pagestage_transport::get_boot_time;

use super::{Context, StateMachine};
use crate::database::CommandResult;

pub(super) type Replica = pagestage_consensus::Replica<NodeEnvironment>;

/// Receives the result of a proposal. A retryable error means that the outcome is unknown.
pub(super) type Callback = Box<dyn FnOnce(CommandResult) + Send>;

pub(super) struct NodeEnvironment {
    pub(super) group: GroupId,
    pub(super) context: Arc<Context>,
    pub(super) machine: Arc<dyn StateMachine>,
}

impl Environment for NodeEnvironment {
    type Proposer = Callback;

    fn get_boot_time(&self) -> Duration {
        get_boot_time()
    }

    fn get_system_time(&self) -> SystemTime {
        SystemTime::now()
    }

    fn get_machine_position(&self) -> LogPosition {
        self.machine.get_applied_position()
    }

    fn has_saved_start_time(&self, node: StoreNodeId) -> bool {
        self.context.network.has_saved_start_time(node)
    }

    fn get_start_time(&self, node: StoreNodeId) -> u64 {
        self.context.network.get_start_time(node)
    }

    fn list_configured_nodes(&self) -> BTreeSet<StoreNodeId> {
        self.context.network.get_member_lists().list_all_nodes()
    }

    /// On a completely full disk, the follower would lack the space for the checkpoint that frees its log (Q7).
    fn is_saving_space(&self, unapplied_bytes: u64) -> bool {
        let (context, GroupId::Database(database)) = (&self.context, self.group) else {
            return false;
        };
        let min_free_bytes = (context.config.disk_reserve)
            .min(context.config.min_free_space)
            .0;
        context.pausable_databases.read().contains(&database)
            && (context.directory.data_volume.measure_available_bytes()).is_ok_and(|free_bytes| {
                // An entry can still take space in the log and in an image file.
                free_bytes.saturating_sub(2 * unapplied_bytes) < min_free_bytes
            })
    }

    fn hit_fault_point(&self, name: &'static str) {
        pagestage_fault::hit(name);
    }

    fn is_fault_triggered(&self, name: &'static str) -> bool {
        pagestage_fault::is_triggered(name)
    }

    #[inline]
    fn has_bug(&self, bug: Bug) -> bool {
        (bug == Bug::SkipQuarantine && is_mutated(Mutation::VoteFromOldDisk))
            || (bug == Bug::IgnoreHistory && is_mutated(Mutation::IgnoreHistory))
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;
    use crate::lifecycle::Lifecycle;
    use crate::metadata::Metadata;
    use crate::testing::TestCluster;

    /// The test runs again in a time namespace. As after a suspension, only `CLOCK_BOOTTIME` is ahead there.
    #[test]
    fn the_clock_of_witness_records_advances_during_a_suspension() {
        const VARIABLE: &str = "PAGESTAGE_TEST_OFFER_TIME_S";
        if let Ok(text) = std::env::var(VARIABLE) {
            let (mut cluster, lifecycle) = (TestCluster::start(1), Lifecycle::new());
            cluster.stop_node(0);
            let context = Context::open(cluster.get_config_mut(0), lifecycle.clone()).unwrap();
            let path = context.directory.get_metadata_path();
            let environment = NodeEnvironment {
                group: GroupId::Metadata,
                machine: Arc::new(Metadata::open(path, crossbeam_channel::bounded(1).0).unwrap()),
                context,
            };
            lifecycle.join_threads();
            let age = environment.get_boot_time() - Duration::from_secs(text.parse().unwrap());
            return println!("is_valid={}", age < Duration::from_mins(10));
        }
        for (suspension_s, expected) in [("60", "is_valid=true"), ("601", "is_valid=false")] {
            let output = Command::new("unshare")
                .args(["--map-root-user", "--time", "--boottime", suspension_s])
                .arg(std::env::current_exe().unwrap())
                .args(["the_clock_of_witness_records", "--nocapture"])
                .env(VARIABLE, get_boot_time().as_secs().to_string())
                .output()
                .unwrap();
            let text = String::from_utf8_lossy(&output.stdout);
            assert!(text.contains(expected), "{output:?}");
        }
    }
}
