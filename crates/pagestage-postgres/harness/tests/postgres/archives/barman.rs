//! Barman backs up the server, and restores it as an unpatched one. `postgres/run-tests` installs it.

use std::process::{Child, Command, Stdio};

use pagestage_postgres_harness::{create_command, get_build_directory};

use super::*;
use crate::builds::ACCESS_METHODS;
use crate::standbys::CHECKSUM;

const SERVER_NAME: &str = "primary";
const STREAMING_SETTINGS: &str = "streaming_archiver = on\nslot_name = barman\ncreate_slot = auto";

struct Barman {
    directory: PathBuf,
    settings: &'static str,
}

impl Barman {
    fn create(testbed: &Testbed, settings: &'static str) -> Result<Self> {
        let directory = testbed.directory.get_path().join("barman");
        fs::create_dir(&directory)?;
        let barman = Self {
            directory,
            settings,
        };
        barman.select_server(&testbed.server)?;
        Ok(barman)
    }

    fn select_server(&self, server: &Server) -> Result<()> {
        let (home, build_directory) = (self.directory.display(), get_build_directory());
        let connection = format!("host={} user=postgres", server.get_directory().display());
        let lines = [
            "[barman]",
            &format!(
                "barman_user = {}",
                run_command(Command::new("id").arg("-un"))?
            ),
            &format!("barman_home = {home}\nlog_file = {home}/log"),
            &format!(
                "path_prefix = {0}/install/bin:{0}/barman/bin",
                build_directory.display()
            ),
            &format!("[{SERVER_NAME}]\nconninfo = {connection} dbname=postgres"),
            &format!("streaming_conninfo = {connection}"),
            "backup_method = postgres\nimmediate_checkpoint = true",
            self.settings,
        ];
        Ok(fs::write(self.directory.join("config"), lines.join("\n"))?)
    }

    fn create_command(&self, arguments: &[&str]) -> Command {
        let mut command = create_command(get_build_directory().join("barman/bin/barman"));
        command
            .env("HOME", &self.directory)
            .env("PATH", "/usr/bin:/bin");
        command.arg("--config").arg(self.directory.join("config"));
        command.args(arguments).arg(SERVER_NAME);
        command
    }

    fn run_command(&self, arguments: &[&str]) -> Result<String> {
        run_command(&mut self.create_command(arguments))
    }

    /// Starts `pg_receivewal`, which exits with the server.
    fn start_streaming(&self, session: &mut Session) -> Result<Child> {
        let mut command = self.create_command(&["receive-wal"]);
        let receiver = command
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()?;
        let condition = "EXISTS (SELECT FROM pg_stat_replication WHERE state = 'streaming')";
        wait_until(session, condition).with_context(|| self.read_log())?;
        Ok(receiver)
    }

    fn read_log(&self) -> String {
        fs::read_to_string(self.directory.join("log")).unwrap_or_default()
    }

    /// Waits until the catalog has all WAL so far, and `barman check` succeeds.
    fn wait_for_wal(&self, session: &mut Session) -> Result<()> {
        let name = switch_segment(session)?;
        let catalog_path = self.directory.join(SERVER_NAME).join("wals");
        retry_until_ok(|| {
            self.run_command(&["archive-wal"])?;
            fs::metadata(catalog_path.join(&name[..16]).join(&name)).context(name.clone())?;
            self.run_command(&["check"]).map(drop)
        })
    }

    fn take_backup(&self, session: &mut Session) -> Result<()> {
        self.wait_for_wal(session)?;
        self.run_command(&["backup", "--wait"]).map(drop)
    }

    /// Restores the backup up to `point`, and checks the rows and all indexes there.
    fn check_restore(&self, testbed: &Testbed, point: &RecoveryPoint) -> Result<()> {
        let mut server = Server::new(testbed.directory.get_path().join("restored"))?;
        server.use_unpatched_program();
        let mut command = self.create_command(&["restore"]);
        command.arg("latest").arg(server.get_data_directory());
        command.arg(format!(
            "--tablespace=pagestage:{}/tablespace",
            server.get_directory().display()
        ));
        if let Some(target) = &point.target {
            command.args([target, "--target-action=promote"]);
        }
        run_command(&mut command)?;
        server.start()?;
        let mut session = server.connect()?;
        wait_until(&mut session, "NOT pg_is_in_recovery()")
            .with_context(|| server.read_log_tail())?;
        assert_eq!(
            session.query_text(CHECKSUM)?,
            point.rows,
            "{:?}",
            point.target
        );
        let mut amcheck = server.create_client_command("pg_amcheck");
        run_command(amcheck.args([
            "--all",
            "--install-missing",
            "--heapallindexed",
            "--parent-check",
        ]))?;
        for (number, _, predicate) in list_indexes() {
            let source = format!("items WHERE {predicate}");
            assert!(session.compare_scans(&format!("index_{number}"), &source)? > 0);
        }
        assert_eq!(session.count_rows("scratch")?, 0);
        server.stop()?;
        Ok(fs::remove_dir_all(server.get_directory())?)
    }
}

struct RecoveryPoint {
    /// An option of `barman restore`, or `None` for the end of the archive.
    target: Option<String>,
    rows: Vec<String>,
}

impl RecoveryPoint {
    /// Changes the table, and returns the state after that. `target_query` returns the option.
    fn create(session: &mut Session, target_query: &str) -> Result<Self> {
        session.run_statement(
            "UPDATE items SET name = md5(name) WHERE id > 100 AND id % 1000 = (random() * 999)::int",
        )?;
        Ok(Self {
            rows: session.query_text(CHECKSUM)?,
            target: session.query_value(target_query)?,
        })
    }

    fn create_named(session: &mut Session, name: &str) -> Result<Self> {
        let query = format!("SELECT '--target-name={name}' FROM pg_create_restore_point('{name}')");
        Self::create(session, &query)
    }
}

/// Returns the number, definition and predicate of each index whose scans are exact.
fn list_indexes() -> impl Iterator<Item = (usize, &'static str, &'static str)> {
    (ACCESS_METHODS.into_iter().enumerate())
        .map(|(number, (definition, predicate))| (number, definition, predicate))
        .filter(|(_, _, predicate)| !predicate.is_empty())
}

fn create_relations(session: &mut Session) -> Result<()> {
    session.run_script(
        "CREATE EXTENSION bloom; CREATE UNLOGGED TABLE scratch AS SELECT 1 AS id;
         CREATE INDEX ON scratch (id); CREATE DATABASE stored TABLESPACE pagestage",
    )?;
    let build_count = session.get_statistic("committed_builds")?;
    for (number, definition, _) in list_indexes() {
        session.run_statement(&format!(
            "CREATE INDEX index_{number} ON items USING {definition}"
        ))?;
    }
    assert_eq!(session.get_statistic("committed_builds")? - build_count, 8);
    session.run_statement("CHECKPOINT")
}

/// Returns a stopped server with data checksums, and without full-page writes for the store.
fn create_testbed() -> Result<Testbed> {
    let testbed = Testbed::create(
        "autovacuum = off\nfull_page_writes = off\nshared_buffers = 8MB
         dynamic_shared_memory_type = mmap\npagestage.staging_min_free_space = 0",
    )?;
    let mut command = create_command("pg_checksums");
    run_command(
        command
            .args(["--enable", "--no-sync"])
            .arg(testbed.server.get_data_directory()),
    )?;
    Ok(testbed)
}

fn start_server(testbed: &mut Testbed) -> Result<Session> {
    testbed.server.enable_faults()?;
    testbed.start_server()?;
    let mut session = testbed.connect()?;
    session.run_script(&format!(
        "CREATE TABLE items (id int, name text); {}",
        format_insert("items", 1, ITEM_COUNT)
    ))?;
    Ok(session)
}

#[test]
fn archive_restores_any_point_across_rebuilds_and_failovers() -> Result<()> {
    let mut testbed = create_testbed()?;
    let barman = Barman::create(&testbed, "archiver = on")?;
    let incoming_directory = barman.directory.join(SERVER_NAME).join("incoming");
    let archive = Archive::create(&testbed, incoming_directory)?;
    let mut session = start_server(&mut testbed)?;
    barman.take_backup(&mut session)?;
    create_relations(&mut session)?;
    let mut points = vec![RecoveryPoint::create_named(&mut session, "built")?];

    // A crash interrupts the copy of an index.
    let pause = testbed.arm_point("postgres.backup.pages_logged", Action::Pause)?;
    let _build = BackgroundScript::start(&testbed, "REINDEX INDEX CONCURRENTLY index_0")?;
    pause.wait_for_hit(TIMEOUT)?;
    session.run_statement("SELECT pg_logical_emit_message(true, '', '')")?;
    testbed.server.kill()?;
    drop(pause);
    testbed.server.start()?;
    let mut session = testbed.connect()?;
    session.run_script("DROP INDEX index_0_ccnew; REINDEX TABLE CONCURRENTLY items")?;
    let target_query = "SELECT '--target-time=' || clock_timestamp()";
    points.push(RecoveryPoint::create(&mut session, target_query)?);

    archive.begin_outage()?;
    session.run_script("DELETE FROM items WHERE id % 10 = 3; VACUUM FULL items")?;
    renew_base_copy(&mut session)?;
    testbed.server.kill()?;
    archive.end_outage()?;
    testbed.replace_files()?;
    testbed.server.start()?;
    let mut session = testbed.connect()?;
    session.run_script("REINDEX INDEX index_1; DROP DATABASE stored")?;
    points.push(RecoveryPoint::create_named(&mut session, "restored")?);

    let standby = testbed.start_standby("standby", "")?;
    session.run_script(&format!(
        "BEGIN; {}; REINDEX INDEX index_2; PREPARE TRANSACTION 'pending'",
        format_insert("items", -999, 0)
    ))?;
    standby.promote()?;
    testbed.server = standby;
    let mut session = testbed.connect()?;
    session.run_script(
        "COMMIT PREPARED 'pending'; ALTER INDEX index_0 SET TABLESPACE pg_default;
         ALTER INDEX index_0 SET TABLESPACE pagestage",
    )?;
    points.push(RecoveryPoint::create(&mut session, "SELECT NULL::text")?);
    barman.select_server(&testbed.server)?;
    barman.wait_for_wal(&mut session)?;
    (points.iter()).try_for_each(|point| barman.check_restore(&testbed, point))
}

#[test]
fn stream_through_a_slot_restores_every_commit_without_archive_mode() -> Result<()> {
    let mut testbed = create_testbed()?;
    testbed.server.append_settings("wal_keep_size = 1GB")?;
    let barman = Barman::create(&testbed, STREAMING_SETTINGS)?;
    let mut session = start_server(&mut testbed)?;
    let mut receiver = barman.start_streaming(&mut session)?;
    barman.take_backup(&mut session)?;
    create_relations(&mut session)?;
    let mut points = vec![RecoveryPoint::create_named(&mut session, "built")?];
    barman.wait_for_wal(&mut session)?;

    let standby = testbed.start_standby("standby", "")?;
    standby.promote()?;
    receiver.wait()?;
    testbed.server = standby;
    barman.select_server(&testbed.server)?;
    let mut session = testbed.connect()?;
    // The successor has no slot yet.
    session.run_statement("REINDEX INDEX index_0")?;
    let mut receiver = barman.start_streaming(&mut session)?;
    session.run_statement("REINDEX TABLE CONCURRENTLY items")?;
    points.push(RecoveryPoint::create(&mut session, "SELECT NULL::text")?);
    barman.wait_for_wal(&mut session)?;
    testbed.server.stop()?;
    receiver.wait()?;
    (points.iter()).try_for_each(|point| barman.check_restore(&testbed, point))
}
