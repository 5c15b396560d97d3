//! A standalone compute node, for hosts that have no shared memory or background workers of their own.
//!
//! [`ComputeNode`] runs the storage manager's service and the buffer pool's checkpointer on a
//! memfd. Any process of the same user can then [`attach`] through the node's directory. The kernel
//! frees the memory when its last user exits, so nothing leaks after SIGKILL.
//!
//! When the node stops or dies, attached processes get [`pagestage::Error::NodeStopped`]. They
//! attach again after it has restarted.
//!
//! ```no_run
//! use pagestage::{Fork, RelationKind, RelationNumber};
//!
//! let node = pagestage_compute::attach("cluster/compute-0")?;
//! let relation = node.storage().create(RelationNumber(7), RelationKind::Permanent)?;
//! node.pool().append_page(relation, Fork::MAIN, &[1; 8192])?;
//! node.pool().flush_relation(relation)?;
//! println!("durable at LSN {}", node.storage().flush_log()?);
//! # Ok::<(), pagestage_compute::ComputeError>(())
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
