//! A view of the node's read lease for a process that may never use the storage manager.

use pagestage_shmem::Region;

use crate::node::Node;
use crate::{NodeConfig, Result};

/// Shows whether the node has its read lease. Unlike a [`crate::StorageManager`], it takes no
/// process slot and no file descriptor.
pub struct ReadLease(Node);

impl ReadLease {
    /// Takes the arguments of [`crate::StorageManager::attach`].
    pub fn attach(region: &Region, config: &NodeConfig) -> Result<Self> {
        Node::attach(region, config).map(Self)
    }

    /// Returns true if no other writer can have replaced the node.
    pub fn is_valid(&self) -> bool {
        self.0.has_read_lease()
    }
}
