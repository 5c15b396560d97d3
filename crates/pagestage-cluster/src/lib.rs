//! Sets up pagestage clusters: configuration files, certificates, and node processes on this
//! machine.
//!
//! ```no_run
//! use pagestage_cluster::{ClusterOptions, LocalCluster, Node};
//!
//! let cluster = LocalCluster::create_temporary(ClusterOptions::new("/usr/bin/pagestage"))?;
//! cluster.up()?;
//! cluster.kill_node(Node::Store(1))?;
//! cluster.up()?;
//! # Ok::<(), pagestage_cluster::ClusterError>(())
//! ```

mod error;
mod files;
mod health;
mod layout;
mod local;
mod node;
mod process;
mod templates;

pub use error::ClusterError;
pub use health::{Health, fetch_health, fetch_metrics};
pub use layout::ClusterLayout;
pub use local::{ClusterOptions, LocalCluster, remove_temporary_cluster};
pub use node::Node;
/// The crate whose `toml!` macro writes the overrides of [`ClusterOptions`].
pub use toml;
