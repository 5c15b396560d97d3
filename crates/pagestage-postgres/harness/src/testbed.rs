//! A store cluster with a PostgreSQL server whose default tablespace is in the store.

use std::collections::BTreeMap;
use std::fs;
use std::process::Command;

use anyhow::{Result, ensure};
use pagestage_cluster::{ClusterOptions, LocalCluster};
use pagestage_fault::{Action, ArmedFault, Rule};
use pagestage_proto::{DatabaseId, PAGE_SIZE, ReadPoint};

use crate::run_directory::get_program;
use crate::{RunDirectory, Server, Session, create_command, retry_until_ok, run_command};

/// The store database that the server writes.
pub const DATABASE: DatabaseId = DatabaseId(0);

/// Small enough that every test evicts pages and spans several segment files. With `mmap`, a
/// destroyed server leaves no segment in `/dev/shm`.
pub const TEST_SETTINGS: &str = "
    dynamic_shared_memory_type = mmap
    shared_buffers = 2MB
    pagestage.segment_size = 256kB
    pagestage.cache_entries = 32
    pagestage.page_cache_size = 4MB
    pagestage.min_staged_table_size = 0
    pagestage.staging_quota = 4GB
    pagestage.staging_min_free_space = 0";

pub struct Testbed {
    pub server: Server,
    pub cluster: LocalCluster,
    pub directory: RunDirectory,
}

impl Testbed {
    /// Starts a testbed with tiny limits and fault points, and the additional `settings`.
    pub fn start(settings: &str) -> Result<Self> {
        let mut testbed = Self::create(&format!("{TEST_SETTINGS}\n{settings}"))?;
        testbed.server.enable_faults()?;
        testbed.start_server()?;
        Ok(testbed)
    }

    /// Starts the store, and creates a stopped server with `settings`.
    pub fn create(settings: &str) -> Result<Self> {
        Self::create_with_tls(settings, false)
    }

    /// Like [`Self::create`], with data checksums.
    pub fn create_with_checksums(settings: &str) -> Result<Self> {
        Self::create_from_parts(settings, false, "", Server::initialize_with_checksums)
    }

    /// Like [`Self::create`]; `tls` selects whether the store requires mutual TLS.
    pub fn create_with_tls(settings: &str, tls: bool) -> Result<Self> {
        Self::create_with_store(settings, tls, "")
    }

    /// Like [`Self::create_with_tls`], with the TOML `store_settings` on each store node.
    pub fn create_with_store(settings: &str, tls: bool, store_settings: &str) -> Result<Self> {
        Self::create_from_parts(settings, tls, store_settings, Server::initialize)
    }

    /// Like [`Self::create`], with `pagestage postgres init`. The server needs no [`Self::start_server`].
    pub fn create_with_init(settings: &str) -> Result<Self> {
        let testbed = Self::start_store(false, "", Server::new)?;
        run_command(&mut testbed.create_init_command(&testbed.server))?;
        testbed.server.append_settings(settings)?;
        Ok(testbed)
    }

    /// Returns the command that initializes `server`. Further arguments are options of `initdb`.
    pub fn create_init_command(&self, server: &Server) -> Command {
        let mut command = create_command("pagestage");
        command.args(["postgres", "init", "--username=postgres"]);
        command.args(["--database", &DATABASE.to_string()]);
        command.arg("--cluster").arg(self.cluster.get_directory());
        command.arg("--pgdata").arg(server.get_data_directory());
        command.args(["--", "--no-locale", "--encoding=UTF8", "--no-sync"]);
        command.args([
            "--set=listen_addresses=",
            "--set=dynamic_shared_memory_type=mmap",
        ]);
        command
    }

    fn create_from_parts(
        settings: &str,
        tls: bool,
        store_settings: &str,
        initialize_server: fn(std::path::PathBuf) -> Result<Server>,
    ) -> Result<Self> {
        let testbed = Self::start_store(tls, store_settings, initialize_server)?;
        testbed
            .server
            .append_settings(&format!("{}\n{settings}", testbed.format_store_settings()))?;
        Ok(testbed)
    }

    fn start_store(
        tls: bool,
        store_settings: &str,
        initialize_server: fn(std::path::PathBuf) -> Result<Server>,
    ) -> Result<Self> {
        let directory = RunDirectory::create()?;
        let options = ClusterOptions {
            compute_node_count: 0,
            tls,
            store_overrides: store_settings.parse()?,
            ..ClusterOptions::new(get_program("pagestage"))
        };
        let cluster = LocalCluster::create(directory.get_path().join("cluster"), options)?;
        cluster.up()?;
        let server = initialize_server(directory.get_path().join("server"))?;
        Ok(Self {
            server,
            cluster,
            directory,
        })
    }

    /// Returns the settings that connect a server to this store.
    pub fn format_store_settings(&self) -> String {
        format!(
            "shared_preload_libraries = pagestage\npagestage.cluster = '{}'",
            self.cluster.get_directory().display()
        )
    }

    /// Starts the server for the first time, and creates the tablespace.
    pub fn start_server(&mut self) -> Result<()> {
        self.server.start()?;
        create_store_tablespace(&self.server)
    }

    /// Returns the command that restores the store's server as `server`.
    pub fn create_restore_command(&self, server: &Server) -> Command {
        server.create_restore_command(self.cluster.get_directory(), DATABASE)
    }

    /// Kills the server, deletes all its files, and starts a server that is restored from the store.
    pub fn destroy_and_restore(&mut self) -> Result<()> {
        self.server.kill()?;
        self.replace_files()?;
        self.server.start()
    }

    /// Deletes all files of the stopped server, and restores them from the store.
    pub fn replace_files(&self) -> Result<()> {
        self.server.delete_files()?;
        run_command(&mut self.create_restore_command(&self.server)).map(drop)
    }

    pub fn connect(&self) -> Result<Session> {
        self.server.connect()
    }

    /// Makes the next server process that reaches the fault point `name` run `action`.
    pub fn arm_point(&self, name: &str, action: Action) -> Result<ArmedFault> {
        Ok(self
            .server
            .enable_faults()?
            .arm_point(name, Rule::once(action))?)
    }

    /// Kills all store nodes. Statements ignore the read lease from then on, so a test of the first
    /// seconds of an outage does not depend on the machine's speed.
    pub fn begin_outage(&self) -> Result<()> {
        const POINT: &str = "postgres.read_lease.expired";
        let faults = self.server.enable_faults()?;
        if !faults.directory().join(POINT).exists() {
            // The point stays armed until the run directory is deleted.
            std::mem::forget(faults.arm_point(POINT, Rule::always(Action::Trigger))?);
        }
        Ok(self.cluster.kill_all_nodes()?)
    }

    /// Kills all store nodes, and starts them with `size` as `replication.min_free_space`.
    pub fn restart_store_with_min_free_space(&self, size: &str) -> Result<()> {
        self.cluster.kill_all_nodes()?;
        let overrides = format!("replication.min_free_space = '{size}'").parse()?;
        for node in self.cluster.list_store_nodes() {
            self.cluster.override_config(node, &overrides)?;
        }
        Ok(self.cluster.up()?)
    }

    /// Returns the main fork's block count for each relation number that other nodes see.
    pub fn list_visible_relations(&self) -> Result<BTreeMap<u64, u32>> {
        let (_, relations) = self
            .cluster
            .create_client()?
            .list_relations(DATABASE, ReadPoint::Latest)?;
        Ok(relations
            .iter()
            .map(|info| (info.relation.number.0, info.fork_sizes[0].unwrap_or(0)))
            .collect())
    }

    /// Checks that the store holds the logged relations of the database `postgres` and nothing
    /// else, hidden or not (P2). No transaction may be writing.
    pub fn check_store_matches_catalog(&self) -> Result<()> {
        let mut session = self.connect()?;
        // Drops and extensions reach the store asynchronously.
        retry_until_ok(|| self.compare_store_with_catalog(&mut session))
    }

    /// Like [`Self::check_store_matches_catalog`], without retries.
    pub fn compare_store_with_catalog(&self, session: &mut Session) -> Result<()> {
        // After `postgres init`, the tablespace also has what `initdb` has created, and each template
        // has a copy of that. The catalogs, whose OIDs are below 12000, must be hidden.
        const EXPECTED_RELATIONS: &str = "
            WITH store AS (SELECT oid FROM pg_tablespace WHERE spcname = 'pagestage'),
            databases AS (SELECT oid, datname, datistemplate FROM pg_database WHERE dattablespace = (TABLE store)),
            own AS (
                SELECT * FROM pg_class WHERE (relfilenode <> 0 OR oid < 12000 AND relkind <> 'v')
                AND (reltablespace = (TABLE store) OR reltablespace = 0 AND 'postgres' IN (SELECT datname FROM databases))),
            expected(oid, name, number) AS (
                SELECT oid, relname::text, pagestage_relation_number(oid)::bigint FROM own
                UNION ALL
                SELECT own.oid, datname || '.' || relname, coalesce(relation_number::bigint, -1)
                FROM own JOIN databases ON datistemplate AND own.oid < 16384
                LEFT JOIN pagestage_relations AS copy ON (datid, copy.relfilenode) = (databases.oid, own.oid))";
        let mut visible = self.list_visible_relations()?;
        let rows = session.query_rows(&format!(
            "{EXPECTED_RELATIONS} SELECT name, number, pg_relation_size(oid) / {PAGE_SIZE},
                    oid IN (SELECT indexrelid FROM pg_index WHERE NOT indisvalid)
             FROM expected JOIN own USING (oid) WHERE relpersistence = 'p' AND oid >= 12000"
        ))?;
        for row in rows {
            let (name, number, expected, is_unfinished): (String, i64, i64, bool) =
                (row.get(0), row.get(1), row.get(2), row.get(3));
            let actual = visible.remove(&(number as u64)).map(i64::from);
            // The index of a failed concurrent build stays hidden.
            ensure!(
                actual == Some(expected) || (is_unfinished && actual.is_none()),
                "{name} has {expected} blocks, but {actual:?} in the store"
            );
        }
        ensure!(
            visible.is_empty(),
            "the store has relations that the catalog lacks: {visible:?}"
        );
        let orphans: Vec<i64> = session.query_column(&format!(
            "{EXPECTED_RELATIONS} SELECT relation_number::bigint FROM pagestage_relations
             EXCEPT SELECT number FROM expected"
        ))?;
        ensure!(
            orphans.is_empty(),
            "hidden relations {orphans:?} are not in the catalog"
        );
        Ok(())
    }

    /// Waits until no staged file is left (P2).
    pub fn wait_for_empty_staging(&self) -> Result<()> {
        let directory = self.server.get_data_directory().join("pagestage/staging");
        retry_until_ok(|| {
            let entries: Vec<_> = fs::read_dir(&directory)?.collect();
            ensure!(entries.is_empty(), "staged files remain: {entries:?}");
            Ok(())
        })
    }

    /// Runs amcheck through the page cache and past it (L6), and checks that neither the store nor
    /// staging holds anything extra.
    pub fn check_consistency(&self) -> Result<()> {
        self.connect()?.run_amcheck()?;
        self.server.empty_page_cache()?;
        self.connect()?.run_amcheck()?;
        self.check_store_matches_catalog()?;
        self.wait_for_empty_staging()
    }
}

/// Creates the tablespace in the store, as the default of the database `postgres`.
pub(crate) fn create_store_tablespace(server: &Server) -> Result<()> {
    let location = server.get_directory().join("tablespace");
    fs::create_dir(&location)?;
    server.connect()?.run_script(&format!(
        "CREATE EXTENSION pagestage; CREATE EXTENSION amcheck;
             CREATE TABLESPACE pagestage LOCATION '{}';
             ALTER DATABASE postgres SET default_tablespace = pagestage",
        location.display()
    ))
}
