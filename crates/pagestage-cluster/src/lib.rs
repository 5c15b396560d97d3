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

mod certificate_metrics;
mod certificates;
mod config_file;
mod deployment;
mod error;
mod files;
mod health;
mod layout;
mod local;
mod message;
mod monitoring;
mod node;
mod options;
mod process;
mod setup;
mod signals;
mod templates;

pub use certificates::{CertificateAuthority, read_roles};
pub use config_file::{ConfigFile, load_client_config, merge_tables};
pub use deployment::{DeployedNode, Deployment, Host};
pub use error::ClusterError;
pub use health::{Health, ServerRole, fetch_body, fetch_health, fetch_metrics};
pub use layout::{ClusterLayout, Membership};
pub use local::{EXIT_WRITER_ACTIVE, LocalCluster, remove_temporary_cluster};
pub use monitoring::{METRIC_PREFIX, Monitor};
pub use node::Node;
pub use options::ClusterOptions;
pub use pagestage_transport::{Identity, Role};
pub use templates::issue_client_files;
/// The crate whose `toml!` macro writes the overrides of [`ClusterOptions`].
pub use toml;
