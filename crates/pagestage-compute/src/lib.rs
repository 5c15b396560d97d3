//! A standalone compute node, for hosts that have no shared memory or background workers of their own.
//!
//! [`ComputeNode`] runs the storage manager's service and the buffer pool's checkpointer on a
//! memfd. Any process of the same user can then [`attach`] through the node's directory. The kernel
//! frees the memory when its last user exits, so nothing leaks after SIGKILL.
//!
//! When the node stops or dies, attached processes get [`pagestage::Error::NodeStopped`]. They
//! attach again after it has restarted.
//!
//! ```
//! use pagestage::{DatabaseId, Fork, PAGE_SIZE, RelationKind, RelationNumber};
//! use pagestage_compute::{ComputeConfig, ComputeNode};
//!
//! # let cluster = pagestage_store::testing::TestCluster::start(3);
//! # let store = pagestage::ClientConfig::new(cluster.cluster_id(), cluster.list_addresses());
//! # let directory = tempfile::tempdir()?;
//! let service = ComputeNode::start(ComputeConfig::new(DatabaseId(0), directory.path(), store))?;
//!
//! // In any process:
//! let node = pagestage_compute::attach(directory.path())?;
//! let relation = node.storage().create(RelationNumber(7), RelationKind::Permanent)?;
//! node.pool().append_page(relation, Fork::MAIN, &[1; PAGE_SIZE])?;
//! node.pool().flush_relation(relation)?;
//! println!("durable at LSN {}", node.storage().flush_log()?);
//! assert_eq!(node.storage().get_block_count(relation, Fork::MAIN)?, 1);
//!
//! service.shutdown()?;
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

#![warn(missing_docs)]

mod attachment;
mod config;
mod directory;
mod error;
mod memory;
mod node;

pub use attachment::{Attachment, attach};
pub use config::ComputeConfig;
pub use error::ComputeError;
pub use node::ComputeNode;
