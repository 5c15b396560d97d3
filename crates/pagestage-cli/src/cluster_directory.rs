//! The `--cluster` option, and access to the cluster that it names.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use pagestage_client::StoreClient;
use pagestage_cluster::{ConfigFile, Node, load_client_config};
use pagestage_compute::Attachment;
use pagestage_proto::{DatabaseId, ReadPoint, RelationNumber};

use crate::node::parse_compute_config;

#[derive(clap::Args)]
pub struct ClusterDirectory {
    /// The directory that `cluster up` wrote, or one with a cluster's client.toml
    #[arg(
        long = "cluster",
        alias = "dir",
        env = "PAGESTAGE_CLUSTER",
        value_name = "DIRECTORY"
    )]
    pub path: PathBuf,
}

impl ClusterDirectory {
    pub fn create_client(&self) -> Result<StoreClient> {
        Ok(StoreClient::new(&load_client_config(&self.path)?)?)
    }

    /// Returns whether the store has a public relation with that number.
    pub fn has_relation(&self, database: DatabaseId, number: RelationNumber) -> Result<bool> {
        let (_, info) =
            self.create_client()?
                .lookup_relation(database, number, ReadPoint::Latest)?;
        Ok(info.is_some())
    }

    /// Attaches to the compute node that writes `database`, which must run on this machine.
    pub fn attach_compute_node(&self, database: DatabaseId) -> Result<Attachment> {
        let cluster_id = load_client_config(&self.path)?.cluster_id;
        let config_path = self
            .path
            .join(Node::Compute(database.0 as usize).get_config_file_name());
        ensure!(
            config_path.exists(),
            "only the compute node of database {database} can change it, and {} does not exist",
            config_path.display()
        );
        let (config, _) = parse_compute_config(&ConfigFile::read(&config_path)?)?;
        let node = pagestage_compute::attach(&config.node_directory)?;
        ensure!(
            node.config().store.cluster_id == cluster_id,
            "the compute node in {} belongs to cluster {}, but {} names cluster {cluster_id}",
            config.node_directory.display(),
            node.config().store.cluster_id,
            self.path.display()
        );
        ensure!(
            node.database() == database,
            "the compute node in {} writes database {}, not {database}",
            config.node_directory.display(),
            node.database()
        );
        Ok(node)
    }
}

/// Returns `selected_database`, or every database of the cluster.
pub fn list_databases(
    client: &mut StoreClient,
    selected_database: Option<DatabaseId>,
) -> Result<Vec<DatabaseId>> {
    Ok(match selected_database {
        Some(database) => vec![database],
        None => client
            .fetch_current_cluster_map()?
            .placements
            .into_keys()
            .collect(),
    })
}
