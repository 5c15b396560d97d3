//! Prometheus metrics with the label `database`.

use std::fmt;
use std::sync::Weak;

use pagestage_proto::{DatabaseId, DatabaseStatus, PAGE_SIZE};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::registry::Registry;

use crate::groups::Groups;

type Labels = [(&'static str, u32); 1];

fn list_labels(database: DatabaseId) -> Labels {
    [("database", database.0)]
}

/// A counter for each database. Clones share their values.
#[derive(Clone, Default)]
pub(crate) struct DatabaseCounter(Family<Labels, Counter>);

impl DatabaseCounter {
    pub(crate) fn add_amount(&self, database: DatabaseId, amount: u64) {
        self.0.get_or_create(&list_labels(database)).inc_by(amount);
    }
}

/// The work that this node has done for each database.
#[derive(Clone, Default)]
pub(crate) struct DatabaseTraffic {
    pub(crate) foreground_read_pages: DatabaseCounter,
    pub(crate) background_read_pages: DatabaseCounter,
    pub(crate) appended_bytes: DatabaseCounter,
}

impl DatabaseTraffic {
    /// Starts the series at 0, so that `rate` includes their first increase.
    pub(crate) fn add_database(&self, database: DatabaseId) {
        self.foreground_read_pages.add_amount(database, 0);
        self.background_read_pages.add_amount(database, 0);
        self.appended_bytes.add_amount(database, 0);
    }

    pub(crate) fn register_metrics(&self, registry: &mut Registry) {
        for (name, help, counter) in [
            (
                "database_foreground_read_pages",
                "Pages that this node has read for a database's queries",
                &self.foreground_read_pages,
            ),
            (
                "database_background_read_pages",
                "Pages that this node has read for a database's builds, vacuums and backups",
                &self.background_read_pages,
            ),
            (
                "database_appended_bytes",
                "Size of the appends that this node has proposed to a database's log",
                &self.appended_bytes,
            ),
        ] {
            registry.register(name, help, counter.0.clone());
        }
    }
}

/// Name, help text and value of a gauge that is derived from a database's status.
type StatusGauge = (&'static str, &'static str, fn(&DatabaseStatus) -> u64);

const STATUS_GAUGES: &[StatusGauge] = &[
    (
        "store_database_stored_bytes",
        "Size of one copy of a database, with its retained history.",
        |status| status.stored_bytes,
    ),
    (
        "store_database_page_bytes",
        "Uncompressed size of a database's live relations.",
        |status| status.page_count * PAGE_SIZE as u64,
    ),
    (
        "store_database_relations",
        "Live relations of a database.",
        |status| status.relation_count,
    ),
    (
        "store_database_quota_bytes",
        "The page_bytes at which a database's growth fails, or 0 without a quota.",
        |status| status.space_limits.quota_bytes.unwrap_or(0),
    ),
    (
        "store_database_reserved_bytes",
        "Space that a database's writer has reserved on the node of each replica.",
        |status| status.space_limits.reserved_bytes,
    ),
    (
        "store_database_space_state",
        "0 if a database may grow, 1 at its quota, 2 if the store is full, 3 if it is exhausted.",
        |status| status.space_state as u64,
    ),
];

/// Reports the databases that this node leads. A summary visits each relation, so it is computed
/// only for a scrape. The reference is weak, so that a registry does not keep a stopped node open.
pub(crate) struct DatabaseCollector(pub(crate) Weak<Groups>);

impl fmt::Debug for DatabaseCollector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("DatabaseCollector")
    }
}

impl Collector for DatabaseCollector {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let Some(groups) = self.0.upgrade() else {
            return Ok(());
        };
        let statuses = Vec::from_iter(
            (groups.list_databases().iter())
                .filter(|replica| replica.group.check_leadership().is_ok())
                .map(|replica| groups.summarize_database(replica)),
        );
        for (name, help, get_value) in STATUS_GAUGES {
            let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            for status in &statuses {
                metric
                    .encode_family(&list_labels(status.database))?
                    .encode_gauge(&(get_value(status) as i64))?;
            }
        }
        Ok(())
    }
}
