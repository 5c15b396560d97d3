//! Watches the store free the extents of replaced indexes, which counts as work of the builds.

use std::collections::BTreeMap;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use pagestage_client::{Route, StoreClient};
use pagestage_proto::StoreNodeId;
use pagestage_proto::admin::{AdminRequest, AdminResponse};

use super::target::Target;
use crate::clock::Timestamp;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A store node that does not answer within this time is skipped.
const STATUS_TIMEOUT: Duration = Duration::from_millis(250);

/// The extent bytes of each store node, when it last answered.
pub struct ReclamationWatcher {
    client: StoreClient,
    members: Vec<StoreNodeId>,
    extent_bytes: BTreeMap<StoreNodeId, u64>,
}

impl ReclamationWatcher {
    pub fn start(target: &Target) -> Result<Self> {
        let mut client = target.connect()?;
        let members = client.get_cluster_map()?.members;
        client.set_timeout(Some(STATUS_TIMEOUT));
        let mut watcher = Self {
            client,
            members: members.iter().map(|member| member.id).collect(),
            extent_bytes: BTreeMap::new(),
        };
        watcher.measure_freed_bytes();
        Ok(watcher)
    }

    /// Returns the decrease of the extent bytes since the previous call, over all store nodes.
    pub fn measure_freed_bytes(&mut self) -> u64 {
        let mut freed_bytes = 0;
        for &member in &self.members {
            let response = (self.client)
                .send_admin_request(Route::Nodes(&[member]), AdminRequest::GetNodeStatus);
            if let Ok(AdminResponse::NodeStatus(status)) = response {
                let previous_bytes = self.extent_bytes.insert(member, status.extent_bytes);
                freed_bytes +=
                    previous_bytes.map_or(0, |bytes| bytes.saturating_sub(status.extent_bytes));
            }
        }
        freed_bytes
    }

    /// Waits until `earliest_end` has passed and nothing was freed for `quiet_time`. Returns the
    /// time of the last decrease, or `earliest_end` if that is later.
    pub fn wait_until_idle(&mut self, earliest_end: Timestamp, quiet_time: Duration) -> Timestamp {
        let mut last_decrease = Timestamp::now();
        while Timestamp::now() < earliest_end.max(last_decrease + quiet_time) {
            thread::sleep(POLL_INTERVAL.min(quiet_time));
            if self.measure_freed_bytes() > 0 {
                last_decrease = Timestamp::now();
            }
        }
        last_decrease.max(earliest_end)
    }
}
