//! The `members` lists of the nodes' configurations, which outlast their data disks (R7).
//!
//! Old and empty disks do not know a node that was added later, and that node can be the only one
//! with the newest commits. Two rules make the metadata group wait for it:
//!
//! 1. A node is added only once the configurations of a majority of the voters list it.
//! 2. Each node sends its list ahead of its other messages. After an answer from an empty disk, a
//!    replica waits for every node in any list, and then for the nodes in those nodes' lists.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use pagestage_proto::{StoreAddress, StoreNodeId};
use parking_lot::Mutex;

use crate::StoreConfig;

type ReadMembers = dyn Fn() -> Result<Vec<StoreAddress>, String> + Send + Sync;

/// Returns the `members` that the node's next start would have, once they are durable.
#[derive(Clone)]
pub struct MemberSource(Arc<ReadMembers>);

impl MemberSource {
    pub fn new(
        read: impl Fn() -> Result<Vec<StoreAddress>, String> + Send + Sync + 'static,
    ) -> Self {
        Self(Arc::new(read))
    }
}

impl fmt::Debug for MemberSource {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("MemberSource")
    }
}

/// This node's list, and the last one that each peer has sent.
pub(crate) struct MemberLists {
    node_id: StoreNodeId,
    source: Option<MemberSource>,
    lists: Mutex<BTreeMap<StoreNodeId, Vec<StoreAddress>>>,
}

impl MemberLists {
    pub(super) fn new(config: &StoreConfig) -> Self {
        Self {
            node_id: config.node_id,
            source: config.member_source.clone(),
            lists: Mutex::new([(config.node_id, config.members.clone())].into()),
        }
    }

    pub(crate) fn get_own_list(&self) -> Vec<StoreAddress> {
        self.lists.lock()[&self.node_id].clone()
    }

    /// Like [`Self::get_own_list`], after reading the configuration again.
    pub(crate) fn reload_own_list(&self) -> Result<Vec<StoreAddress>, String> {
        if let Some(MemberSource(read)) = &self.source {
            self.record_list(self.node_id, read()?);
        }
        Ok(self.get_own_list())
    }

    pub(crate) fn record_list(&self, node: StoreNodeId, members: Vec<StoreAddress>) {
        self.lists.lock().insert(node, members);
    }

    /// Returns an address of `node` from any list.
    pub(super) fn find_address(&self, node: StoreNodeId) -> Option<String> {
        let lists = self.lists.lock();
        let member = lists.values().flatten().find(|member| member.id == node)?;
        Some(member.address.clone())
    }

    pub(super) fn list_all_nodes(&self) -> BTreeSet<StoreNodeId> {
        let lists = self.lists.lock();
        lists.values().flatten().map(|member| member.id).collect()
    }
}
