//! Metrics of the bulk store.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

macro_rules! define_metrics {
    ($($name:ident: $kind:ty = $help:literal,)*) => {
        /// Handles of the metrics. Clones share their values.
        #[derive(Debug, Clone, Default)]
        pub(super) struct BulkMetrics {
            $(pub $name: $kind,)*
        }

        impl BulkMetrics {
            pub fn register(&self, registry: &mut Registry) {
                $(registry.register(concat!("bulk_", stringify!($name)), $help, self.$name.clone());)*
            }
        }
    };
}

define_metrics! {
    stored_bytes: Gauge = "Size of the extents on this node",
    written_bytes: Counter = "Extent bytes made durable",
    relayed_bytes: Counter = "Extent bytes relayed to other holders",
    failed_relays: Counter = "Extents that the writer sent after their relay failed",
    read_pages: Counter = "Pages served from extents",
    is_full: Gauge = "1 while the node refuses new bulk data for lack of space",
    credit_rate_bytes: Gauge = "Credits granted per second; 0 while unlimited",
    granted_bytes: Counter = "Credits granted",
    throttled_requests: Counter = "Credit requests that ended without a grant",
    expired_credits: Counter = "Grants whose extent did not arrive",
    reclaim_backlog_bytes: Gauge = "Size of the extents that wait for deletion",
    damaged_extents: Counter = "Copies that failed a read or a checksum, other than those that a crash tore",
    repaired_extents: Counter = "Copies that this node rebuilt from other nodes",
    outcome_queries: Counter = "Builds whose outcome this node has asked their replicas for",
    inventory_queries: Counter = "Lists of a build's copies that this node has requested for audits",
    under_replicated_extents: Gauge = "Extents of led databases with too few good copies",
}
