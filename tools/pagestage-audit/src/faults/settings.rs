//! Cluster settings small enough that a few seconds of load reach every limit.

use std::time::Duration;

use pagestage_cluster::{ClusterOptions, Node};
use pagestage_fault::{MUTATION_VARIABLE, Mutation};
use pagestage_proto::{DatabaseId, PAGE_SIZE};
use rand::RngExt;
use rand::rngs::StdRng;
use serde::Serialize;
use toml::toml;

use super::RunOptions;

pub const DATABASE_COUNT: usize = 2;

/// Returns the certificate and the key of the writer of `database`, relative to the cluster's directory.
pub fn get_writer_tls_paths(database: DatabaseId) -> [String; 2] {
    ["pem", "key"].map(|extension| format!("tls/writer-{database}.{extension}"))
}

/// What differs between the clusters of two runs.
#[derive(Debug, Clone, Serialize)]
pub struct ClusterSettings {
    pub store_node_count: usize,
    /// Whether store nodes 0 and 1, 2 and 3, and 4 and 5 form zones.
    pub has_zones: bool,
    pub tls: bool,
    /// Whether the node with the faulty disk is reached through a proxy, so that it can be replaced.
    pub has_proxy: bool,
    /// Whether checkpoints, log compaction and the reclamation of history happen during the run.
    pub has_short_retention: bool,
    /// Whether the Raft log stays in one file and is never compacted, despite a long run.
    pub keeps_whole_log: bool,
    pub segment_pages: u32,
    pub pool_pages: u32,
    pub page_cache_pages: u32,
    pub max_fenced_pages: u32,
    pub mutation: Option<Mutation>,
}

impl Default for ClusterSettings {
    fn default() -> Self {
        Self {
            store_node_count: 3,
            has_zones: false,
            tls: false,
            has_proxy: false,
            has_short_retention: true,
            keeps_whole_log: false,
            segment_pages: 4,
            pool_pages: 16,
            page_cache_pages: 96,
            max_fenced_pages: 1,
            mutation: None,
        }
    }
}

impl ClusterSettings {
    pub fn generate(rng: &mut StdRng) -> Self {
        let store_node_count = [3, 3, 5, 6][rng.random_range(0..4)];
        Self {
            store_node_count,
            has_zones: store_node_count == 6,
            tls: rng.random_ratio(1, 8),
            has_proxy: false,
            has_short_retention: rng.random_ratio(2, 3),
            keeps_whole_log: false,
            segment_pages: 1 << rng.random_range(1..=4),
            pool_pages: 16 << rng.random_range(0..=2),
            max_fenced_pages: if rng.random() { 1 } else { 32 },
            // From less than one build to more than the whole database.
            page_cache_pages: 24 << (2 * rng.random_range(0..=3)),
            mutation: None,
        }
    }

    pub fn get_zone(&self, node: Node) -> Option<String> {
        (self.has_zones).then(|| format!("zone-{}", node.get_index() / 2))
    }

    /// The cluster has one spare compute node, which can replace a writer.
    pub fn to_cluster_options(&self, options: &RunOptions) -> ClusterOptions {
        let environment = self
            .mutation
            .map(|mutation| (MUTATION_VARIABLE.into(), mutation.to_string().into()));
        ClusterOptions {
            store_node_count: self.store_node_count,
            store_zones: (0..self.store_node_count)
                .filter_map(|index| self.get_zone(Node::Store(index)))
                .collect(),
            compute_node_count: DATABASE_COUNT + 1,
            tls: self.tls,
            // The evictors read the other database through their node.
            added_compute_roles: vec![pagestage_cluster::Role::Reader],
            fault_injection: true,
            store_overrides: self.to_store_overrides(),
            compute_overrides: self.to_compute_overrides(),
            environment: environment.into_iter().collect(),
            temporary_parent: options.temporary_parent.clone(),
            ..ClusterOptions::new(&options.executable)
        }
    }

    /// Returns the keys that make any compute node the writer of `database`.
    pub fn to_writer_overrides(&self, DatabaseId(database): DatabaseId) -> toml::Table {
        let mut overrides = toml! { database = database };
        if self.tls {
            let [certificate, private_key] = get_writer_tls_paths(DatabaseId(database));
            overrides.extend(
                toml! { store.tls = { certificate = certificate, private_key = private_key } },
            );
        }
        overrides
    }

    pub fn get_retention(&self) -> Duration {
        if self.has_short_retention {
            Duration::from_millis(500)
        } else {
            Duration::from_hours(1)
        }
    }

    fn to_store_overrides(&self) -> toml::Table {
        let retention = format!("{}ms", self.get_retention().as_millis());
        let retention = retention.as_str();
        let file_size = if self.has_short_retention {
            "256 KiB"
        } else {
            "8 MiB"
        };
        let (log_size, checkpoint_size) = match self.keeps_whole_log {
            true => ("1 GiB", "1 GiB"),
            false => (file_size, "64 MiB"),
        };
        toml! {
            [replication]
            election_timeout = "300ms"
            writer_lease = "500ms"
            node_timeout = "1s"
            log_file_size = log_size
            log_purge_threshold = log_size
            max_retained_log = log_size
            disk_reserve = "64 KiB"
            min_free_space = 0
            [database]
            retention = retention
            checkpoint_interval = retention
            checkpoint_size = checkpoint_size
            image_file_size = file_size
            extent_page_count = 4
            scrub_interval = "1s"
            [bulk]
            min_free_space = 0
            credit_timeout = "2s"
            maintenance_interval = "200ms"
            node_loss_timeout = "1s"
            scrub_interval = "1s"
            max_open_files = 4
        }
    }

    fn to_compute_overrides(&self) -> toml::Table {
        let [segment_size, pool_size] =
            [self.segment_pages, self.pool_pages].map(|page_count| page_count * PAGE_SIZE as u32);
        let page_cache_size = self.page_cache_pages * PAGE_SIZE as u32;
        let max_fenced_pages = self.max_fenced_pages;
        toml! {
            [limits]
            max_processes = 64
            max_relations = 256
            cache_entries = 6
            max_builds = 4
            max_open_segments = 4
            page_lsn_buckets = 64
            [staging]
            segment_size = segment_size
            quota = "256 MiB"
            min_free_space = 0
            [page_cache]
            max_size = page_cache_size
            [publish]
            min_upload_size = "32 KiB"
            min_quiet_time = "0s"
            max_fenced_pages = max_fenced_pages
            host_timeout = "1s"
            [upload]
            extent_page_count = 12
            worker_count = 2
            [log]
            foreground_capacity = "256 KiB"
            bulk_capacity = "128 KiB"
            [buffer]
            size = pool_size
            checkpoint_interval = "300ms"
        }
    }
}
