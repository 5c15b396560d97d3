//! The `/metrics`, `/health` and `/ready` endpoints, which the service process serves.

use std::sync::Arc;
use std::{fmt, io};

use pagestage_client::TlsCredentials;
use pagestage_cluster::{METRIC_PREFIX, Monitor, ServerRole};
use pgrx::prelude::*;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;

use crate::recovery::base_copy::verification;
use crate::shared::node::Node;
use crate::shared::settings;
use crate::shared::state::{Flag, Phase};
use crate::wal;

/// The endpoints, unless they could not be started.
#[derive(Clone)]
pub struct Endpoints(Option<Arc<Monitor>>);

impl Endpoints {
    /// Starts threads, so signals must be blocked. A failure does not stop the server: the missing
    /// endpoint raises an alert.
    pub fn start(node: &'static Node) -> Self {
        let start_monitor = || {
            let address = settings::get_monitoring_address().map_err(io::Error::other)?;
            let tls = (node.config.store.tls.as_ref().map(TlsCredentials::load)).transpose();
            Monitor::start_for_compute_node(address, tls.map_err(io::Error::other)?)
        };
        let monitor = start_monitor().inspect_err(|error| {
            warning!("pagestage: could not serve pagestage.monitoring_address: {error}")
        });
        Self((monitor.ok()).inspect(|monitor| monitor.set_role_check(move || get_role(node))))
    }

    /// Connects the endpoints to a started service, in place of any earlier one.
    pub fn register_service(
        &self,
        register_metrics: impl FnOnce(&mut Registry),
        check_readiness: impl Fn() -> pagestage::Result<()> + Send + Sync + 'static,
    ) {
        if let Some(monitor) = &self.0 {
            let mut registry = Registry::with_prefix(METRIC_PREFIX);
            register_metrics(&mut registry);
            monitor.set_node(registry, move || {
                check_readiness().map_err(|error| error.to_string())?;
                verification::check_readiness()
            });
        }
    }
}

/// A server has no role while it starts, and during a promotion.
fn get_role(node: &Node) -> Option<ServerRole> {
    match node.get_phase() {
        Phase::Following if node.has_flag(Flag::HotStandbyActive) => Some(ServerRole::Standby),
        Phase::BaseCopyStored => Some(ServerRole::Primary),
        _ => None,
    }
}

/// Reports how far a primary's WAL archive is behind.
pub struct ArchiveCollector(pub &'static Node);

impl fmt::Debug for ArchiveCollector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ArchiveCollector")
    }
}

impl Collector for ArchiveCollector {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let (name, help) = ("unarchived_wal_bytes", "WAL that the archive lacks.");
        let byte_count = wal::archive::count_unarchived_bytes(self.0);
        (encoder.encode_descriptor(name, help, None, MetricType::Gauge)?)
            .encode_gauge(&(byte_count as i64))
    }
}
