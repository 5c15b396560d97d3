//! The configuration files of a cluster's nodes and clients.
//!
//! Files hold only the keys that have no default, and an existing file changes only for zones and
//! added store nodes.

use std::net::SocketAddr;
use std::path::Path;

use pagestage_client::{ClientConfig, TlsConfig};
use pagestage_proto::{ClusterId, DatabaseId, StoreAddress, StoreNodeId, validate_zone};
use pagestage_transport::{Identity, Role};
use serde::{Deserialize, Serialize};
use toml::{Table, Value};

use crate::certificates::{CertificateAuthority, get_tls_paths, read_roles};
use crate::config_file::{CLIENT_FILE_NAME, ConfigFile, load_client_config};
use crate::error::{ClusterError, Result};
use crate::files::write_private_file;
use crate::{ClusterLayout, Host, Node};

/// Where a node keeps its data and listens.
pub(crate) struct NodeSettings {
    pub(crate) node: Node,
    pub(crate) host: Option<String>,
    pub(crate) zone: Option<String>,
    pub(crate) data_directory: String,
    /// `None` for a compute node.
    pub(crate) listen_address: Option<SocketAddr>,
    pub(crate) monitoring_address: SocketAddr,
}

/// Writes the configuration files and certificates of one cluster.
pub(crate) struct ConfigWriter {
    cluster_id: ClusterId,
    store_nodes: Vec<StoreAddress>,
    /// The first this many of `store_nodes` are the initial members. The others join later.
    initial_member_count: usize,
    authority: Option<CertificateAuthority>,
    pub(crate) renew_certificates: bool,
    pub(crate) added_compute_roles: Vec<Role>,
}

impl ConfigWriter {
    /// Continues the cluster whose client configuration is in `client_directory`, or starts a new
    /// one. TLS is used if there is an `authority_directory`.
    pub(crate) fn new(
        client_directory: &Path,
        store_addresses: Vec<String>,
        authority_directory: Option<&Path>,
    ) -> Result<Self> {
        let client_path = client_directory.join(CLIENT_FILE_NAME);
        let (cluster_id, initial_member_count) = if client_path.exists() {
            if let Some(directory) = authority_directory.filter(|directory| !directory.exists()) {
                return Err(ClusterError::Refused(format!(
                    "the cluster's certificate authority is missing; restore {}",
                    directory.display()
                )));
            }
            let client: ClientConfig = ConfigFile::read(&client_path)?.deserialize()?;
            let last_id = client
                .store_nodes
                .iter()
                .map(|node| node.id.0 as usize)
                .max();
            (client.cluster_id, last_id.map_or(0, |id| id + 1))
        } else {
            // Any JSON or TOML parser reads an integer of 53 bits exactly.
            (
                ClusterId(rand::random_range(1..1 << 53)),
                store_addresses.len(),
            )
        };
        Ok(Self {
            cluster_id,
            store_nodes: (0..)
                .zip(store_addresses)
                .map(|(id, address)| StoreAddress {
                    id: StoreNodeId(id),
                    address,
                })
                .collect(),
            initial_member_count,
            authority: authority_directory
                .map(|directory| CertificateAuthority::open_or_create(directory, cluster_id))
                .transpose()?,
            renew_certificates: false,
            added_compute_roles: Vec::new(),
        })
    }

    /// Returns whether `node` is a store node that the running cluster must admit.
    pub(crate) fn is_added_member(&self, node: Node) -> bool {
        matches!(node, Node::Store(index) if index >= self.initial_member_count)
    }

    /// Writes `client.toml` for `role` to `directory`.
    pub(crate) fn write_client_files(
        &self,
        directory: &Path,
        role: Role,
        host: Option<&str>,
    ) -> Result<()> {
        self.write_certificate(directory, role, host)?;
        write_new_file(
            &directory.join(CLIENT_FILE_NAME),
            &self.create_client_table(role),
        )
    }

    /// Writes the configuration file of a node to `directory`.
    pub(crate) fn write_node_files(&self, directory: &Path, settings: &NodeSettings) -> Result<()> {
        let role = get_node_role(settings.node);
        self.write_certificate(directory, role, settings.host.as_deref())?;
        let mut table = Table::new();
        match settings.node {
            Node::Store(index) => {
                insert_value(&mut table, "cluster_id", self.cluster_id);
                insert_value(&mut table, "node_id", index);
                insert_value(&mut table, "data_directory", &settings.data_directory);
                insert_value(&mut table, "listen_address", settings.listen_address);
                insert_value(&mut table, "members", &self.store_nodes);
                self.insert_tls_table(&mut table, role);
            }
            Node::Compute(index) => {
                insert_value(&mut table, "database", index);
                insert_value(&mut table, "node_directory", &settings.data_directory);
                insert_value(&mut table, "store", self.create_client_table(role));
            }
        }
        let mut monitoring = Table::new();
        insert_value(
            &mut monitoring,
            "listen_address",
            settings.monitoring_address,
        );
        insert_value(&mut table, "monitoring", monitoring);
        let path = directory.join(settings.node.get_config_file_name());
        write_new_file(&path, &table)?;
        if matches!(settings.node, Node::Store(_)) {
            self.update_store_file(&path, settings.zone.as_deref())?;
        }
        Ok(())
    }

    /// Sets `zone`, and appends the added nodes to `members`, without which `add-node` is refused (R7).
    fn update_store_file(&self, path: &Path, zone: Option<&str>) -> Result<()> {
        #[derive(Deserialize)]
        struct Keys {
            members: Vec<StoreAddress>,
        }
        let file = ConfigFile::read(path)?;
        let Keys { mut members } = file.deserialize()?;
        let last_id = members.iter().map(|member| member.id).max();
        members.extend(
            (self
                .store_nodes
                .iter()
                .filter(|node| Some(node.id) > last_id))
            .cloned(),
        );
        let mut overrides = Table::from_iter(zone.map(|zone| ("zone".to_owned(), zone.into())));
        insert_value(&mut overrides, "members", members);
        file.apply_overrides(&overrides, |_| Ok(()))
    }

    fn create_client_table(&self, role: Role) -> Table {
        let mut table = Table::new();
        insert_value(&mut table, "cluster_id", self.cluster_id);
        insert_value(&mut table, "store_nodes", &self.store_nodes);
        self.insert_tls_table(&mut table, role);
        table
    }

    fn insert_tls_table(&self, table: &mut Table, role: Role) {
        if self.authority.is_some() {
            insert_value(table, "tls", get_tls_paths(role, Path::new("")));
        }
    }

    fn write_certificate(&self, directory: &Path, role: Role, host: Option<&str>) -> Result<()> {
        let path = get_tls_paths(role, directory).certificate;
        if let Some(authority) = &self.authority
            && (self.renew_certificates || !path.exists())
        {
            // A renewal keeps the roles that the operator has added.
            let mut added_roles = read_roles(&path);
            if let Role::Writer(_) = role {
                added_roles.extend(&self.added_compute_roles);
            }
            let identity = Identity::new(role, added_roles);
            authority.issue_certificate(identity, host, directory)?;
        }
        Ok(())
    }
}

/// Writes a key, a certificate for `identity` and a `client.toml` to `output_directory`.
/// `cluster_directory` is that of `cluster init` or `cluster up`.
pub fn issue_client_files(
    cluster_directory: &Path,
    identity: Identity,
    host: Option<&Host>,
    output_directory: &Path,
) -> Result<TlsConfig> {
    let authority_directory = cluster_directory.join("ca");
    let admin_directory = match ClusterLayout::exists(cluster_directory) {
        true => cluster_directory.to_owned(),
        false => cluster_directory.join("admin"),
    };
    let config = load_client_config(admin_directory)?;
    if !authority_directory.join("ca.key").exists() {
        return Err(ClusterError::Refused(format!(
            "{} has no certificate authority",
            cluster_directory.display()
        )));
    }
    let authority = CertificateAuthority::open_or_create(&authority_directory, config.cluster_id)?;
    let role = identity.get_primary_role();
    let paths =
        authority.issue_certificate(identity, host.map(Host::get_name), output_directory)?;
    let writer = ConfigWriter {
        cluster_id: config.cluster_id,
        initial_member_count: config.store_nodes.len(),
        store_nodes: config.store_nodes,
        authority: Some(authority),
        renew_certificates: false,
        added_compute_roles: Vec::new(),
    };
    writer.write_client_files(output_directory, role, None)?;
    Ok(paths)
}

pub(crate) fn validate_zones(zones: &[String]) -> Result<()> {
    (zones.iter().try_for_each(|zone| validate_zone(zone))).map_err(ClusterError::Refused)
}

/// Assigns `zones` to the store nodes in order, and repeats them for further nodes.
pub(crate) fn select_zone(zones: &[String], node: Node) -> Option<String> {
    match node {
        Node::Store(index) => zones.iter().cycle().nth(index).cloned(),
        Node::Compute(_) => None,
    }
}

pub(crate) fn get_node_role(node: Node) -> Role {
    match node {
        Node::Store(index) => Role::Store(StoreNodeId(index as u32)),
        Node::Compute(index) => Role::Writer(DatabaseId(index as u32)),
    }
}

fn insert_value(table: &mut Table, key: &str, value: impl Serialize) {
    table.insert(
        key.to_owned(),
        Value::try_from(value).expect("generated values are valid TOML"),
    );
}

fn write_new_file(path: &Path, table: &Table) -> Result<()> {
    if path.exists() {
        return Ok(());
    }
    write_private_file(path, &table.to_string())
}
