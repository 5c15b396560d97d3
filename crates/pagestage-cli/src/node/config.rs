//! The configuration files of nodes.

use std::net::SocketAddr;

use pagestage_client::TlsConfig;
use pagestage_cluster::{ClusterError, ConfigFile, Node};
use pagestage_compute::ComputeConfig;
use pagestage_store::StoreConfig;
use serde::Deserialize;
use tracing_subscriber::filter::Targets;

type Result<T> = std::result::Result<T, ClusterError>;

const MONITORING_TABLE: &str = "monitoring";

/// The `[monitoring]` table, which both kinds of node have.
#[derive(Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MonitoringConfig {
    pub listen_address: Option<SocketAddr>,
    pub log_format: LogFormat,
    pub log_filter: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogFormat {
    Text,
    Json,
}

impl Default for MonitoringConfig {
    fn default() -> Self {
        Self {
            listen_address: None,
            log_format: LogFormat::Text,
            log_filter: "warn,pagestage=info".to_owned(),
        }
    }
}

impl MonitoringConfig {
    fn validate(&self, file: &ConfigFile, tls: Option<&TlsConfig>) -> Result<()> {
        if let Some(address) = self.listen_address
            && !address.ip().is_loopback()
            && tls.is_none()
        {
            let message = format!(
                "monitoring.listen_address {address} is not a loopback address, so it requires TLS"
            );
            return Err(file.create_key_error("monitoring.listen_address", message));
        }
        self.log_filter
            .parse::<Targets>()
            .map_err(|error| file.create_key_error("monitoring.log_filter", error))?;
        Ok(())
    }
}

/// Checks `file` as `node` would at its start.
pub fn validate_node_config(node: Node, file: &ConfigFile) -> Result<()> {
    match node {
        Node::Store(_) => parse_store_config(file).map(drop),
        Node::Compute(_) => parse_compute_config(file).map(drop),
    }
}

pub fn parse_store_config(file: &ConfigFile) -> Result<(StoreConfig, MonitoringConfig)> {
    let (mut config, monitoring): (StoreConfig, MonitoringConfig) =
        file.deserialize_with_table(MONITORING_TABLE)?;
    config.validate().map_err(|message| {
        // `validate` starts each message with the key.
        file.create_key_error(
            message.split([' ', ':']).next().unwrap_or_default(),
            &message,
        )
    })?;
    monitoring.validate(file, config.tls.as_ref())?;
    file.resolve_path(&mut config.data_directory);
    if let Some(path) = &mut config.log_directory {
        file.resolve_path(path);
    }
    file.resolve_tls_paths(config.tls.as_mut());
    Ok((config, monitoring))
}

pub fn parse_compute_config(file: &ConfigFile) -> Result<(ComputeConfig, MonitoringConfig)> {
    let (mut config, monitoring): (ComputeConfig, MonitoringConfig) =
        file.deserialize_with_table(MONITORING_TABLE)?;
    config.validate().map_err(|error| match &error {
        pagestage::Error::InvalidConfig { key, .. } => file.create_key_error(key, &error),
        _ => file.create_key_error("", &error),
    })?;
    monitoring.validate(file, config.store.tls.as_ref())?;
    config
        .iter_paths_mut()
        .for_each(|path| file.resolve_path(path));
    Ok((config, monitoring))
}
