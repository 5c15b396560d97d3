//! How to reach a store.

use std::time::Duration;

use pagestage_proto::{ClusterId, StoreAddress};
use pagestage_transport::TlsConfig;
use serde::{Deserialize, Serialize};

/// Client configuration of one cluster.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientConfig {
    pub cluster_id: ClusterId,
    /// How long one request is retried.
    #[serde(default = "get_default_timeout", with = "pagestage_proto::duration")]
    pub timeout: Duration,
    /// Nodes to ask for the current membership. One reachable member suffices.
    pub store_nodes: Vec<StoreAddress>,
    /// Required unless every store node is on loopback.
    #[serde(default)]
    pub tls: Option<TlsConfig>,
    /// Without TLS, the store nodes must run as this process's user, as root or as this user.
    #[serde(skip)]
    pub trusted_user: Option<u32>,
}

fn get_default_timeout() -> Duration {
    Duration::from_secs(30)
}

impl ClientConfig {
    /// Returns a configuration with the default timeout and no TLS.
    pub fn new(cluster_id: ClusterId, store_nodes: Vec<StoreAddress>) -> Self {
        Self {
            cluster_id,
            timeout: get_default_timeout(),
            store_nodes,
            tls: None,
            trusted_user: None,
        }
    }
}
