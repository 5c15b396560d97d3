//! The servers of each configuration.

use std::fs::File;
use std::io::Write;

use anyhow::{Result, ensure};

use super::BenchOptions;
use crate::testbed::create_store_tablespace;
use crate::{RunDirectory, Server, Testbed, retry_until_ok, run_command};

const STANDBY_COUNT: i64 = 2;

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Configuration {
    /// Without the extension, in `pg_default`.
    Stock,
    /// Like `stock`, with two synchronous standbys.
    Standbys,
    /// In the store, with default settings.
    Staged,
    /// In the store, without the local page cache.
    Uncached,
    /// In the store, with `pagestage.staging = off`.
    StagingOff,
}

impl Configuration {
    /// Returns `None` for a configuration that does not use the store.
    fn get_store_settings(self) -> Option<&'static str> {
        match self {
            Self::Stock | Self::Standbys => None,
            Self::Staged => Some(""),
            Self::Uncached => Some("pagestage.page_cache_size = 0"),
            Self::StagingOff => Some("pagestage.staging = off"),
        }
    }
}

pub struct Deployment {
    pub server: Server,
    /// The processes of a store that runs on this machine.
    pub store_pids: Vec<u32>,
    directory: RunDirectory,
}

/// Returns one running deployment for each of `options.configurations`.
pub fn start_deployments(options: &BenchOptions) -> Result<Vec<Deployment>> {
    let settings = format!(
        "shared_buffers = {}\nautovacuum = off\nmax_wal_size = 2GB\n{}",
        options.shared_buffers,
        options.setting.join("\n")
    );
    let mut next_database = options.first_database;
    let start_deployment = |configuration: &Configuration| {
        let Some(store_settings) = configuration.get_store_settings() else {
            return match configuration {
                Configuration::Standbys => start_with_standbys(&settings, options),
                _ => Deployment::create_stock(&settings)?.start(),
            };
        };
        let settings = format!("{settings}\n{store_settings}");
        let Some(cluster) = &options.cluster else {
            let mut testbed = Testbed::create_with_checksums(&settings)?;
            testbed.start_server()?;
            let nodes = testbed.cluster.list_store_nodes().into_iter();
            return Ok(Deployment {
                store_pids: (nodes.filter_map(|node| testbed.cluster.get_pid(node))).collect(),
                server: testbed.server,
                directory: testbed.directory,
            });
        };
        let database = next_database;
        next_database += 1;
        let deployment = Deployment::create(&format!(
            "shared_preload_libraries = pagestage\npagestage.database = {database}
             pagestage.cluster = '{}/compute-{database}'\n{settings}",
            std::path::absolute(cluster)?.display()
        ))?
        .start()?;
        create_store_tablespace(&deployment.server).map(|()| deployment)
    };
    options
        .configurations
        .iter()
        .map(start_deployment)
        .collect()
}

impl Deployment {
    fn create(settings: &str) -> Result<Self> {
        let directory = RunDirectory::create()?;
        let server = Server::initialize_with_checksums(directory.get_path().join("server"))?;
        server.append_settings(settings)?;
        Ok(Self {
            server,
            store_pids: Vec::new(),
            directory,
        })
    }

    pub fn create_stock(settings: &str) -> Result<Self> {
        let mut deployment = Self::create(settings)?;
        deployment.server.use_unpatched_program();
        Ok(deployment)
    }

    pub fn start(mut self) -> Result<Self> {
        self.server.start().map(|()| self)
    }
}

fn start_with_standbys(settings: &str, options: &BenchOptions) -> Result<Deployment> {
    let deployment = Deployment::create_stock(&format!(
        "{settings}\nsynchronous_standby_names = 'ANY {STANDBY_COUNT} (*)'"
    ))?;
    if let Some(network) = &options.standby_network {
        (deployment.server).append_settings("listen_addresses = '*'")?;
        let path = deployment.server.get_data_directory().join("pg_hba.conf");
        let mut file = File::options().append(true).open(path)?;
        writeln!(file, "host replication postgres {network} trust")?;
        eprintln!(
            "On each of {STANDBY_COUNT} machines, run `pg_basebackup --host THIS_MACHINE --username \
             postgres --write-recovery-conf --create-slot --slot NAME --pgdata DIR`, and start DIR"
        );
    }
    let deployment = deployment.start()?;
    if options.standby_network.is_none() {
        for index in 0..STANDBY_COUNT {
            start_local_standby(&deployment, &format!("standby_{index}"))?;
        }
    }
    retry_until_ok(|| {
        let standby_count = (deployment.server.connect()?).count_rows(
            "pg_stat_replication WHERE sync_state = 'quorum' AND application_name = 'walreceiver'",
        )?;
        ensure!(
            standby_count == STANDBY_COUNT,
            "{standby_count} standbys are synchronous, expected {STANDBY_COUNT}"
        );
        Ok(())
    })?;
    Ok(deployment)
}

fn start_local_standby(primary: &Deployment, name: &str) -> Result<()> {
    let mut standby = Server::new(primary.directory.get_path().join(name))?;
    standby.use_unpatched_program();
    run_command(
        (primary.server.create_client_command("pg_basebackup"))
            .args(["--write-recovery-conf", "--checkpoint=fast"])
            .args(["--create-slot", "--slot", name, "--pgdata"])
            .arg(standby.get_data_directory()),
    )?;
    standby.start()
}
