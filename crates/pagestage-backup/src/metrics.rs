//! What an agent reports to Prometheus.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

use crate::Timestamp;

#[derive(Debug, Clone)]
pub(crate) struct AgentStatus {
    /// Each of these two is the start of the agent while the repository has none.
    pub restorable_time: Timestamp,
    pub snapshot_time: Timestamp,
    pub written_bytes: u64,
    pub error_count: u64,
    pub gap_count: u64,
    /// `None` after a complete round.
    pub problem: Option<String>,
}

/// A clone shares the values.
#[derive(Debug, Clone)]
pub struct AgentMetrics(pub(crate) Arc<Mutex<AgentStatus>>);

impl Default for AgentMetrics {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(AgentStatus {
            restorable_time: Timestamp::now(),
            snapshot_time: Timestamp::now(),
            written_bytes: 0,
            error_count: 0,
            gap_count: 0,
            problem: Some("the latest point is not restorable yet".into()),
        })))
    }
}

impl AgentMetrics {
    pub fn register(&self, registry: &mut Registry) {
        registry.register_collector(Box::new(self.clone()));
    }

    /// Fails unless the last round has ended at a restorable point.
    pub fn check_readiness(&self) -> Result<(), String> {
        self.0.lock().problem.clone().map_or(Ok(()), Err)
    }
}

impl Collector for AgentMetrics {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> std::fmt::Result {
        let status = self.0.lock().clone();
        let create_gauge = |age: Duration| ConstGauge::new(age.as_secs_f64());
        let metrics: [(_, _, &dyn EncodeMetric); _] = [
            (
                "backup_lag_seconds",
                "Age of the latest restorable point",
                &create_gauge(status.restorable_time.elapsed()),
            ),
            (
                "backup_snapshot_age_seconds",
                "Age of the newest snapshot",
                &create_gauge(status.snapshot_time.elapsed()),
            ),
            (
                "backup_written_bytes",
                "Size of the objects that the agent has written",
                &ConstCounter::new(status.written_bytes),
            ),
            (
                "backup_errors",
                "Failures after which the agent has tried again",
                &ConstCounter::new(status.error_count),
            ),
            (
                "backup_gaps",
                "Times that the store had reclaimed records before the agent copied them",
                &ConstCounter::new(status.gap_count),
            ),
        ];
        metrics.into_iter().try_for_each(|(name, help, metric)| {
            metric.encode(encoder.encode_descriptor(name, help, None, metric.metric_type())?)
        })
    }
}
