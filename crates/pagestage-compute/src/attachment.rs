//! A process's use of a running node.

use std::path::Path;

use pagestage::{DatabaseId, StorageManager};
use pagestage_buffer::BufferPool;

use crate::memory::NodeMemory;
use crate::{ComputeConfig, ComputeError};

/// Attaches to the node that runs in `node_directory`, as the same user and in the same PID namespace.
///
/// Threads that share an attachment take turns in the storage manager, so attach once per thread.
/// The child of a `fork` must attach for itself.
pub fn attach(node_directory: impl AsRef<Path>) -> Result<Attachment, ComputeError> {
    let memory = NodeMemory::open(node_directory.as_ref())?;
    let pool = memory.attach_pool()?;
    pool.storage().check_health()?;
    Ok(Attachment {
        pool,
        config: memory.config,
    })
}

/// A process slot in a compute node. Dropping it frees the slot.
pub struct Attachment {
    pool: BufferPool,
    config: ComputeConfig,
}

impl Attachment {
    /// The node's buffer pool.
    pub fn pool(&self) -> &BufferPool {
        &self.pool
    }

    /// The storage manager under the pool.
    pub fn storage(&self) -> &StorageManager {
        self.pool.storage()
    }

    /// The database that the node writes.
    pub fn database(&self) -> DatabaseId {
        self.config.database
    }

    /// The node's configuration, with absolute paths.
    pub fn config(&self) -> &ComputeConfig {
        &self.config
    }
}
