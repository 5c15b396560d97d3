//! The options that connect a server to a store database.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use pagestage_client::ClientConfig;
use pagestage_cluster::load_client_config;
use pagestage_proto::DatabaseId;

use crate::cluster_directory::ClusterDirectory;

#[derive(clap::Args)]
pub struct StoreAccess {
    #[command(flatten)]
    pub cluster: ClusterDirectory,
    /// The server's pagestage.database
    #[arg(long, value_name = "NUMBER")]
    pub database: DatabaseId,
    /// The certificate for this command and the server [default: from client.toml]
    #[arg(long, value_name = "FILE", requires = "tls_private_key")]
    tls_certificate: Option<PathBuf>,
    /// The private key of --tls-certificate
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_private_key: Option<PathBuf>,
}

impl StoreAccess {
    /// Returns the configuration of a client, and the settings that give a server the same access.
    pub fn load_settings(&self) -> Result<(ClientConfig, Vec<(&'static str, String)>)> {
        let mut store = load_client_config(&self.cluster.path)?;
        // An empty value selects the files in client.toml, and not those of the previous server.
        let mut tls_values = [String::new(), String::new()];
        if let (Some(certificate), Some(private_key)) =
            (&self.tls_certificate, &self.tls_private_key)
        {
            let tls =
                (store.tls.as_mut()).context("--tls-certificate needs a cluster that uses TLS")?;
            tls_values = [format_path(certificate)?, format_path(private_key)?];
            (tls.certificate, tls.private_key) = (certificate.clone(), private_key.clone());
        }
        let [certificate, private_key] = tls_values;
        let settings = vec![
            ("pagestage.cluster", format_path(&self.cluster.path)?),
            ("pagestage.database", self.database.to_string()),
            ("pagestage.tls_certificate", certificate),
            ("pagestage.tls_private_key", private_key),
        ];
        Ok((store, settings))
    }
}

/// Returns `path` as the value of a setting, for a server with another working directory.
fn format_path(path: &Path) -> Result<String> {
    let text = std::path::absolute(path)?.into_os_string().into_string();
    text.ok()
        .with_context(|| format!("the path {path:?} is not UTF-8"))
}
