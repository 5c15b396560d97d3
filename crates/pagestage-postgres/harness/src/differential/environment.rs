//! What schedules share: initialized data directories and store clusters.

use std::path::PathBuf;

use anyhow::Result;
use pagestage_client::Route;
use pagestage_cluster::{ClusterOptions, LocalCluster};
use pagestage_proto::admin::{AdminRequest, AdminResponse};
use pagestage_proto::{DatabaseId, StoreNodeId};

use crate::run_directory::get_program;
use crate::{RunDirectory, Server, TIMEOUT};

pub const STORE_NODE_COUNT: usize = 3;

/// A store cannot drop a database, so it is replaced after this many schedules.
const DATABASES_PER_STORE: u32 = 12;

/// Only the schedule takes locks, one statement at a time, so a lock wait never succeeds and
/// `lock_timeout` decides no outcome.
const SETTINGS: &str = "
    autovacuum = off
    dynamic_shared_memory_type = mmap
    lock_timeout = 200ms
    log_line_prefix = '%m [%p] %b '
    max_connections = 20
    max_parallel_maintenance_workers = 0
    max_parallel_workers_per_gather = 0
    max_prepared_transactions = 32
    max_wal_senders = 0
    min_parallel_table_scan_size = 0
    min_wal_size = 2MB";

/// An old disk waits for the writer's lease, and only a reader's lease keeps history.
const STORE_SETTINGS: &str = "
    database.retention = '1s'
    replication.disk_reserve = '1 MiB'
    replication.log_file_size = '2 MiB'
    replication.log_purge_threshold = '8 MiB'
    replication.writer_lease = '1s'";

const EXTENSIONS: &str = "
    CREATE EXTENSION amcheck; CREATE EXTENSION bloom; CREATE EXTENSION pageinspect;
    CREATE EXTENSION vector;
    CREATE EXTENSION postgis; TRUNCATE spatial_ref_sys; VACUUM FULL; VACUUM (FREEZE, ANALYZE)";

/// Two data directories of stopped servers, without and with data checksums.
pub struct DataTemplates(RunDirectory);

impl DataTemplates {
    pub fn create() -> Result<Self> {
        let templates = Self(RunDirectory::create()?);
        for has_checksums in [false, true] {
            let mut arguments = vec!["--wal-segsize=1"];
            arguments.extend(has_checksums.then_some("--data-checksums"));
            let directory = templates.get_server_directory(has_checksums);
            let mut server = Server::initialize_with(directory, &arguments)?;
            server.start()?;
            server.connect_to("template1")?.run_script(&format!(
                "{EXTENSIONS}; DROP DATABASE postgres; CREATE DATABASE postgres STRATEGY FILE_COPY;
                 ALTER DATABASE template0 IS_TEMPLATE false; DROP DATABASE template0"
            ))?;
            let timeout = TIMEOUT.as_millis();
            server.append_settings(&format!("{SETTINGS}\nstatement_timeout = {timeout}"))?;
            server.stop()?;
        }
        Ok(templates)
    }

    fn get_server_directory(&self, has_checksums: bool) -> PathBuf {
        self.0.get_path().join(format!("checksums-{has_checksums}"))
    }

    pub fn get_data_directory(&self, has_checksums: bool) -> PathBuf {
        self.get_server_directory(has_checksums).join("data")
    }
}

/// A store cluster for one schedule at a time, and the parent of that schedule's directories.
pub struct Store {
    pub cluster: LocalCluster,
    pub directory: RunDirectory,
    database_count: u32,
}

impl Store {
    pub fn start() -> Result<Self> {
        let directory = RunDirectory::create()?;
        let options = ClusterOptions {
            store_node_count: STORE_NODE_COUNT,
            compute_node_count: 0,
            store_overrides: STORE_SETTINGS.parse()?,
            ..ClusterOptions::new(get_program("pagestage"))
        };
        let cluster = LocalCluster::create(directory.get_path().join("cluster"), options)?;
        cluster.up()?;
        Ok(Self {
            cluster,
            directory,
            database_count: 0,
        })
    }

    /// Returns a store database that no server has written.
    pub fn allocate_database(&mut self) -> Result<DatabaseId> {
        if self.database_count == DATABASES_PER_STORE {
            *self = Self::start()?;
        }
        self.database_count += 1;
        Ok(DatabaseId(self.database_count))
    }

    /// Ends the leases of all standbys, as their timeouts would.
    pub fn release_leases(&self) -> Result<()> {
        let mut client = self.cluster.create_client()?;
        for index in 0..STORE_NODE_COUNT {
            let route = Route::Nodes(&[StoreNodeId(index as _)]);
            if let AdminResponse::NodeStatus(status) =
                client.send_admin_request(route, AdminRequest::GetNodeStatus)?
            {
                (status.reader_leases.iter())
                    .filter(|status| !status.name.starts_with("backup"))
                    .try_for_each(|status| client.release_reader_lease(status.lease))?;
            }
        }
        Ok(())
    }
}
