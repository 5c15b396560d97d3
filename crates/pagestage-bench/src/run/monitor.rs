//! Reads the nodes' counters and resource usage during a run.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use anyhow::Result;
use pagestage_compute::{Attachment, ComputeConfig};
use pagestage_proto::PAGE_SIZE;

use super::target::Target;
use crate::clock::Timestamp;
use crate::plan::NodePlan;
use crate::report::{NodeCounters, ResourceUsage};
use crate::resources::{measure_disk_usage, read_process_usage, read_steal_time_us};

/// The period of traffic samples, and so the finest resolution of the timeline.
pub const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

/// Uncompressed bytes that all nodes have sent to the store since they started, and the steal time.
#[derive(Debug, Clone, Copy)]
pub struct TrafficSample {
    pub time: Timestamp,
    /// Pages of staged builds.
    pub published_bytes: u64,
    /// Pages of permanent relations.
    pub logged_bytes: u64,
    pub steal_time_us: u64,
}

/// One attachment to each compute node of the run.
pub struct Monitor {
    pub attachments: Vec<Attachment>,
}

impl Monitor {
    pub fn attach(nodes: &[NodePlan]) -> Result<Self> {
        Ok(Self {
            attachments: nodes.iter().map(NodePlan::attach).collect::<Result<_>>()?,
        })
    }

    /// Returns the first node's configuration, which stands for that of all nodes.
    pub fn get_config(&self) -> &ComputeConfig {
        self.attachments[0].config()
    }

    pub fn list_staging_directories(&self) -> Vec<PathBuf> {
        let configs = self
            .attachments
            .iter()
            .map(|attachment| attachment.config().to_node_config());
        configs
            .flat_map(|config| config.get_staging_directories())
            .collect()
    }

    pub fn read_traffic(&self) -> TrafficSample {
        let mut sample = TrafficSample {
            time: Timestamp::now(),
            published_bytes: 0,
            logged_bytes: 0,
            steal_time_us: read_steal_time_us().unwrap_or(0),
        };
        for attachment in &self.attachments {
            let statistics = attachment.storage().get_statistics();
            sample.published_bytes +=
                statistics.uploaded_build_bytes + statistics.logged_build_bytes;
            sample.logged_bytes += statistics.logged_page_writes * PAGE_SIZE as u64;
        }
        sample
    }

    /// Samples the traffic until the sender of `stop` is dropped.
    pub fn record_traffic(&self, stop: Receiver<()>) -> Vec<TrafficSample> {
        let mut samples = vec![self.read_traffic()];
        while stop.recv_timeout(SAMPLE_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            samples.push(self.read_traffic());
        }
        samples.push(self.read_traffic());
        samples
    }

    pub fn read_counters(&self) -> Vec<NodeCounters> {
        let read_node = |attachment: &Attachment| NodeCounters {
            node: attachment.database().0,
            storage: attachment.storage().get_statistics(),
            buffer: attachment.pool().get_statistics(),
        };
        self.attachments.iter().map(read_node).collect()
    }

    pub fn measure_resources(&self, target: &Target, query_pids: Vec<u32>) -> ResourceUsage {
        let store_directories = target.get_local_cluster().map(|cluster| {
            let nodes = cluster.list_store_nodes().into_iter();
            nodes
                .map(|node| cluster.get_node_directory(node))
                .collect::<Vec<_>>()
        });
        let store_directories = store_directories.as_deref();
        ResourceUsage {
            store: store_directories.map(|directories| {
                read_process_usage(
                    directories
                        .iter()
                        .filter_map(|directory| read_pid(directory)),
                )
            }),
            compute: read_process_usage(
                target
                    .nodes
                    .iter()
                    .filter_map(|node| read_pid(&node.directory)),
            ),
            queries: read_process_usage(query_pids),
            store_disk_bytes: store_directories.map(measure_disk_usage),
            staging_disk_bytes: measure_disk_usage(&self.list_staging_directories()),
        }
    }
}

fn read_pid(node_directory: &Path) -> Option<u32> {
    fs::read_to_string(node_directory.join("pid"))
        .ok()?
        .trim()
        .parse()
        .ok()
}
