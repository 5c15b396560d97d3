//! Prometheus metrics, read from the node at each scrape.

use std::fmt;
use std::sync::Weak;

use pagestage_proto::{BuildProgress, WaitReason};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;

use super::Core;

/// The name, description and value of a gauge that each running build has.
type BuildGauge = (&'static str, &'static str, fn(&BuildProgress) -> u64);

const BUILD_GAUGES: [BuildGauge; 4] = [
    (
        "build_size_bytes",
        "Uncompressed size of a running build.",
        |build| build.total_bytes,
    ),
    (
        "build_published_bytes",
        "Uncompressed bytes that a build has published.",
        |build| build.published_bytes,
    ),
    (
        "build_elapsed_seconds",
        "Age of a running build.",
        |build| build.elapsed_ms / 1000,
    ),
    (
        "build_fence_blocker_pid",
        "Process that blocks the build's fence, or 0.",
        get_blocker_pid,
    ),
];

/// Weak, so that a metrics registry does not keep a stopped node's memory and locks.
#[derive(Debug)]
pub(super) struct NodeCollector(pub Weak<Core>);

impl Collector for NodeCollector {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let Some(core) = self.0.upgrade() else {
            return Ok(());
        };
        let log = &core.node.log;
        let log_metrics = [
            (
                "log_last_lsn",
                "LSN of the last appended record.",
                MetricType::Gauge,
                log.get_last_lsn().0,
            ),
            (
                "log_durable_lsn",
                "LSN of the last acknowledged record.",
                MetricType::Gauge,
                log.get_durable_lsn().0,
            ),
        ];
        let statistics = core.node.statistics.take_snapshot().list_metrics();
        encode_metrics(&mut encoder, statistics.into_iter().chain(log_metrics))?;
        let builds = core.list_builds();
        for (name, help, get_value) in BUILD_GAUGES {
            let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            for build in &builds {
                metric
                    .encode_family(&list_labels(build))?
                    .encode_gauge(&(get_value(build) as i64))?;
            }
        }
        Ok(())
    }
}

/// The statistics of a node without a [`super::Service`].
#[derive(Debug)]
pub(crate) struct StatisticsCollector(pub crate::StorageManager);

impl Collector for StatisticsCollector {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        encode_metrics(&mut encoder, self.0.get_statistics().list_metrics())
    }
}

fn encode_metrics(
    encoder: &mut DescriptorEncoder<'_>,
    metrics: impl IntoIterator<Item = (&'static str, &'static str, MetricType, u64)>,
) -> fmt::Result {
    for (name, help, metric_type, value) in metrics {
        let mut metric = encoder.encode_descriptor(name, help, None, metric_type)?;
        match metric_type {
            MetricType::Counter => metric.encode_counter::<NoLabelSet, _, u64>(&value, None)?,
            _ => metric.encode_gauge(&(value as i64))?,
        }
    }
    Ok(())
}

fn get_blocker_pid(build: &BuildProgress) -> u64 {
    match build.wait_reason {
        Some(WaitReason::Fence { pid }) => pid.into(),
        _ => 0,
    }
}

fn list_labels(build: &BuildProgress) -> [(&'static str, String); 4] {
    let wait_reason = build.wait_reason.map_or("none", WaitReason::get_name);
    [
        ("build", build.build.to_string()),
        ("relation", build.relation.to_string()),
        ("phase", format!("{:?}", build.phase).to_lowercase()),
        ("wait_reason", wait_reason.to_owned()),
    ]
}
