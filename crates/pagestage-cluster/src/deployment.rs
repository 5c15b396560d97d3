//! Configuration files and certificates for a cluster on separate machines.

use std::collections::HashSet;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::str::FromStr;

use pagestage_proto::DatabaseId;
use pagestage_transport::Role;

use crate::config_file::{CLIENT_FILE_NAME, load_client_config};
use crate::error::{ClusterError, PathContext, Result};
use crate::files::write_private_file;
use crate::templates::{ConfigWriter, NodeSettings, get_node_role, select_zone, validate_zones};
use crate::{ClusterLayout, Node};

const DEFAULT_STORE_PORT: u16 = 7400;
const DEFAULT_COMPUTE_MONITORING_PORT: u16 = 7402;
/// In a compute node's directory: the `host:port` for which its files were written.
const HOST_FILE_NAME: &str = "host";

/// A machine, written as `name`, `name:port`, `10.0.0.1:port` or `[fd00::1]:port`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Host {
    name: String,
    port: Option<u16>,
}

impl FromStr for Host {
    type Err = String;

    fn from_str(text: &str) -> std::result::Result<Self, String> {
        let (name, port) = match text.rsplit_once(':') {
            Some((name, port)) if !name.contains(':') || name.ends_with(']') => {
                // A store node also uses the following port.
                let number = port
                    .parse()
                    .ok()
                    .filter(|number| (1..u16::MAX).contains(number));
                (
                    name,
                    Some(
                        number
                            .ok_or_else(|| format!("port {port:?} is not between 1 and 65534"))?,
                    ),
                )
            }
            _ => (text, None),
        };
        let name = name
            .trim_start_matches('[')
            .trim_end_matches(']')
            .to_ascii_lowercase();
        let is_valid_label = |label: &str| {
            !label.is_empty()
                && label
                    .bytes()
                    .all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
        };
        if name.parse::<IpAddr>().is_err() && !name.split('.').all(is_valid_label) {
            return Err(format!("{name:?} is not a host name or an IP address"));
        }
        // The name goes into the node's certificate, where this domain would grant a role.
        if name.ends_with(".pagestage.internal") {
            return Err("the domain pagestage.internal is reserved for roles".to_owned());
        }
        Ok(Self { name, port })
    }
}

impl Host {
    pub(crate) fn get_name(&self) -> &str {
        &self.name
    }

    fn format_address(&self, port: u16) -> String {
        match self.name.parse::<IpAddr>() {
            Ok(address) => SocketAddr::new(address, port).to_string(),
            Err(_) => format!("{}:{port}", self.name),
        }
    }

    fn get_listen_address(&self, port: u16) -> SocketAddr {
        let address = match self.name.parse::<IpAddr>() {
            Ok(address) if address.is_loopback() => address,
            Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
            _ if self.name == "localhost" => Ipv4Addr::LOCALHOST.into(),
            _ => Ipv4Addr::UNSPECIFIED.into(),
        };
        SocketAddr::new(address, port)
    }

    /// Returns the store port, if `node` has one, and the monitoring port.
    fn get_ports(&self, node: Node) -> (Option<u16>, u16) {
        match node {
            Node::Store(_) => {
                let port = self.port.unwrap_or(DEFAULT_STORE_PORT);
                (Some(port), port + 1)
            }
            Node::Compute(_) => (None, self.port.unwrap_or(DEFAULT_COMPUTE_MONITORING_PORT)),
        }
    }
}

/// A cluster on separate machines. It always uses mutual TLS.
#[derive(Clone, Debug)]
pub struct Deployment {
    /// The machine of each store node. It listens on the port, and for monitoring on the next one.
    pub store_hosts: Vec<Host>,
    /// The zone of each store host, or an empty list, which changes no node's zone.
    pub store_zones: Vec<String>,
    /// The machine of each compute node. The port is for monitoring.
    pub compute_hosts: Vec<Host>,
    /// The parent of each node's directory on its machine.
    pub data_directory: PathBuf,
    /// Whether existing certificates are replaced with new ones.
    pub renew_certificates: bool,
}

/// A node whose files [`Deployment::write_files`] has written.
#[derive(Clone, Debug)]
pub struct DeployedNode {
    /// The node, which is also the name of the directory with its files.
    pub node: Node,
    /// The name of its machine.
    pub host: String,
    /// For a new store node of an existing cluster, the address with which it must be added.
    pub join_address: Option<String>,
}

impl Deployment {
    /// Writes one directory per node to `output_directory`, one for the standbys of each database,
    /// and `admin`, `reader`, `monitor` and `ca`.
    ///
    /// A second call with hosts appended to the lists adds their directories and keeps the others.
    pub fn write_files(&self, output_directory: &Path) -> Result<Vec<DeployedNode>> {
        let admin_directory = output_directory.join("admin");
        self.validate_hosts()?;
        self.check_existing_cluster(output_directory, &admin_directory)?;
        self.check_existing_compute_nodes(output_directory)?;
        let mut writer = ConfigWriter::new(
            &admin_directory,
            self.list_store_addresses(),
            Some(&output_directory.join("ca")),
        )?;
        writer.renew_certificates = self.renew_certificates;
        writer.write_client_files(&admin_directory, Role::Admin, None)?;
        writer.write_client_files(&output_directory.join("reader"), Role::Reader, None)?;
        writer.write_client_files(&output_directory.join("monitor"), Role::Monitor, None)?;
        for database in 0..self.compute_hosts.len() as u32 {
            let role = Role::Standby(DatabaseId(database));
            writer.write_client_files(&output_directory.join(role.to_string()), role, None)?;
        }
        self.write_scrape_targets(&output_directory.join("monitor/targets.json"))?;
        self.iter_nodes()
            .map(|(node, host)| self.write_node_files(&writer, output_directory, node, host))
            .collect()
    }

    fn write_node_files(
        &self,
        writer: &ConfigWriter,
        output_directory: &Path,
        node: Node,
        host: &Host,
    ) -> Result<DeployedNode> {
        let directory = output_directory.join(node.to_string());
        let must_join = writer.is_added_member(node) && !directory.exists();
        let (store_port, monitoring_port) = host.get_ports(node);
        let settings = NodeSettings {
            node,
            host: Some(host.name.clone()),
            zone: select_zone(&self.store_zones, node),
            data_directory: self
                .data_directory
                .join(node.to_string())
                .display()
                .to_string(),
            listen_address: store_port.map(|port| host.get_listen_address(port)),
            monitoring_address: host.get_listen_address(monitoring_port),
        };
        if matches!(node, Node::Compute(_)) {
            let address = host.format_address(monitoring_port);
            write_private_file(&directory.join(HOST_FILE_NAME), &format!("{address}\n"))?;
        }
        writer.write_node_files(&directory, &settings)?;
        writer.write_client_files(&directory, get_node_role(node), Some(&host.name))?;
        let join_address = store_port
            .filter(|_| must_join)
            .map(|port| host.format_address(port));
        Ok(DeployedNode {
            node,
            host: host.name.clone(),
            join_address,
        })
    }

    /// Writes the monitoring addresses in the format of Prometheus's file-based discovery.
    fn write_scrape_targets(&self, path: &Path) -> Result<()> {
        let targets: serde_json::Value = self
            .iter_nodes()
            .map(|(node, host)| {
                let address = host.format_address(host.get_ports(node).1);
                serde_json::json!({"targets": [address], "labels": {"instance": node.to_string()}})
            })
            .collect();
        write_private_file(path, &format!("{targets:#}\n"))
    }

    fn iter_nodes(&self) -> impl Iterator<Item = (Node, &Host)> {
        let store_nodes = (0..).map(Node::Store).zip(&self.store_hosts);
        store_nodes.chain((0..).map(Node::Compute).zip(&self.compute_hosts))
    }

    fn list_store_addresses(&self) -> Vec<String> {
        self.iter_nodes()
            .filter_map(|(node, host)| Some(host.format_address(host.get_ports(node).0?)))
            .collect()
    }

    fn validate_hosts(&self) -> Result<()> {
        if self.store_hosts.len() < 3 {
            return Err(ClusterError::Refused(format!(
                "a cluster needs at least 3 store hosts, not {}",
                self.store_hosts.len()
            )));
        }
        if ![0, self.store_hosts.len()].contains(&self.store_zones.len()) {
            return Err(ClusterError::Refused(format!(
                "{} store hosts need one zone each, not {} zones",
                self.store_hosts.len(),
                self.store_zones.len()
            )));
        }
        validate_zones(&self.store_zones)?;
        let mut addresses = HashSet::new();
        for (node, host) in self.iter_nodes() {
            let (store_port, monitoring_port) = host.get_ports(node);
            for address in store_port
                .into_iter()
                .chain([monitoring_port])
                .map(|port| host.format_address(port))
            {
                if !addresses.insert(address.clone()) {
                    return Err(ClusterError::Refused(format!(
                        "{node} and another node would both listen on {address}"
                    )));
                }
            }
        }
        Ok(())
    }

    /// A node's certificate names its host and its configuration has the port, and both are kept.
    fn check_existing_compute_nodes(&self, output_directory: &Path) -> Result<()> {
        for (node, host) in (0..).map(Node::Compute).zip(&self.compute_hosts) {
            let directory = output_directory.join(node.to_string());
            let path = directory.join(HOST_FILE_NAME);
            if !path.exists() {
                continue;
            }
            let existing_address = std::fs::read_to_string(&path).with_path("read", &path)?;
            let address = host.format_address(host.get_ports(node).1);
            if existing_address.trim() != address {
                return Err(ClusterError::Refused(format!(
                    "{node} is {}, not {address}; list the existing hosts first, in their order, or delete {} to move the node",
                    existing_address.trim(),
                    directory.display()
                )));
            }
        }
        Ok(())
    }

    /// Existing files are kept, so a changed host list would otherwise be ignored silently.
    fn check_existing_cluster(
        &self,
        output_directory: &Path,
        admin_directory: &Path,
    ) -> Result<()> {
        if ClusterLayout::exists(output_directory) {
            return Err(ClusterError::Refused(format!(
                "{} holds a local cluster",
                output_directory.display()
            )));
        }
        let store_directories = (0..self.store_hosts.len())
            .map(|index| output_directory.join(Node::Store(index).to_string()));
        let mut directories = Vec::from_iter(store_directories);
        directories.extend([admin_directory.to_owned(), output_directory.join("reader")]);
        directories.retain(|directory| directory.join(CLIENT_FILE_NAME).exists());
        if let Some(directory) = directories
            .first()
            .filter(|_| !directories.iter().any(|other| other == admin_directory))
        {
            return Err(ClusterError::Refused(format!(
                "{} belongs to an existing cluster, but {} is missing; restore it",
                directory.display(),
                admin_directory.join(CLIENT_FILE_NAME).display()
            )));
        }
        let addresses = self.list_store_addresses();
        // Only the files of an added node list its address.
        for directory in directories {
            for member in load_client_config(&directory)?.store_nodes {
                let is_own_entry =
                    directory.ends_with(Node::Store(member.id.0 as usize).to_string());
                if (is_own_entry || directory == admin_directory)
                    && addresses.get(member.id.0 as usize) != Some(&member.address)
                {
                    return Err(ClusterError::Refused(format!(
                        "store-{} of the cluster in {} is {}; list the existing hosts first, in their order",
                        member.id,
                        output_directory.display(),
                        member.address
                    )));
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_hosts() {
        for (text, expected) in [
            ("Store-A.example", "store-a.example:7400"),
            ("10.0.0.1:9000", "10.0.0.1:9000"),
            ("fd00::1", "[fd00::1]:7400"),
            ("[fd00::1]:9000", "[fd00::1]:9000"),
        ] {
            let host: Host = text.parse().unwrap();
            assert_eq!(host.format_address(host.port.unwrap_or(7400)), expected);
        }
        for text in [
            "",
            "a b",
            "a..b",
            "a:0",
            "a:65535",
            "a:x",
            "admin.pagestage.internal",
        ] {
            assert!(text.parse::<Host>().is_err(), "{text:?}");
        }
    }
}
