//! `pg_basebackup` yields a data directory for a server without the extension.

use std::fs;
use std::process::Command;

use pagestage_fault::{Action, ArmedFault};
use pagestage_postgres_harness::{TIMEOUT, create_command};

use super::builds::ACCESS_METHODS;
use super::standbys::CHECKSUM;
use super::*;

/// Returns a stopped, unpatched server and the command that backs up `source` as that server.
pub fn prepare_backup(testbed: &Testbed, source: &Server, name: &str) -> Result<(Server, Command)> {
    let mut backup = Server::new(testbed.directory.get_path().join(name))?;
    backup.use_unpatched_program();
    let mut command = source.create_client_command("pg_basebackup");
    command.args(["--checkpoint=fast", "--no-sync", "--progress", "--pgdata"]);
    command.arg(backup.get_data_directory());
    let location: String = source.connect()?.query_value(
        "SELECT pg_tablespace_location(oid) FROM pg_tablespace WHERE spcname = 'pagestage'",
    )?;
    command.arg(format!(
        "--tablespace-mapping={location}={}",
        backup.get_directory().join("tablespace").display()
    ));
    Ok((backup, command))
}

/// A backup that has listed the relations in the store, and has not read any yet.
struct PausedBackup {
    server: Server,
    pause: ArmedFault,
    thread: JoinHandle<Result<String>>,
}

impl PausedBackup {
    fn start(testbed: &Testbed, arguments: &[&str]) -> Result<Self> {
        // The pause can precede the creation of the backup's replication slot.
        let mut session = testbed.connect()?;
        session.run_script("ALTER SYSTEM SET wal_keep_size = '1GB'; SELECT pg_reload_conf()")?;
        let pause = testbed.arm_point("postgres.backup.read_started", Action::Pause)?;
        let (server, mut command) = prepare_backup(testbed, &testbed.server, "backup")?;
        command.args(arguments);
        let thread = thread::spawn(move || run_command(&mut command));
        pause.wait_for_hit(TIMEOUT)?;
        Ok(Self {
            server,
            pause,
            thread,
        })
    }

    /// Completes and verifies the backup.
    fn finish(self) -> Result<Server> {
        drop(self.pause);
        self.thread.join().expect("the thread does not panic")?;
        run_command(create_command("pg_verifybackup").arg(self.server.get_data_directory()))?;
        Ok(self.server)
    }
}

/// Starts `backup`, compares its `items` with those of `original`, and checks all its databases.
fn check_backup(backup: &mut Server, original: &mut Session) -> Result<Session> {
    backup.start()?;
    let mut session = backup.connect()?;
    assert_eq!(
        session.query_text(CHECKSUM)?,
        original.query_text(CHECKSUM)?
    );
    let mut amcheck = backup.create_client_command("pg_amcheck");
    run_command(amcheck.args([
        "--all",
        "--install-missing",
        "--heapallindexed",
        "--parent-check",
    ]))?;
    Ok(session)
}

fn wait_for_end_of_backups(session: &mut Session) -> Result<()> {
    wait_until(session, "NOT EXISTS (SELECT FROM pg_stat_replication)")
}

#[test]
fn backup_is_an_ordinary_data_directory() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    session.run_script(
        "CREATE INDEX ON items (name); CREATE TABLE dropped (); DROP TABLE dropped;
         CREATE UNLOGGED TABLE unlogged AS SELECT 1 AS id; CREATE INDEX ON unlogged (id);
         CREATE TEMPORARY TABLE scratch TABLESPACE pagestage AS SELECT 1;
         CREATE DATABASE stored TABLESPACE pagestage;
         BEGIN; CREATE TABLE prepared AS TABLE items; CREATE INDEX ON prepared (id);
         PREPARE TRANSACTION 'pending'; CREATE DATABASE other",
    )?;
    let mut other = testbed.server.connect_to("other")?;
    other.run_statement("CREATE TABLE single TABLESPACE pagestage AS SELECT 1")?;
    // No fsync covers an empty directory, so power loss can remove it.
    let path: String = other.query_value("SELECT pg_relation_filepath('single')")?;
    fs::remove_dir((testbed.server.get_data_directory().join(path)).with_file_name(""))?;
    testbed.server.stop()?;
    testbed.server.append_settings(&format!(
        "shared_preload_libraries = 'pagestage, \"$libdir/bloom\"'
         pagestage.staging_directories = '{}'",
        testbed.server.get_data_directory().join("builds").display()
    ))?;
    testbed.server.start()?;
    let mut session = testbed.connect()?;
    session.run_statement("ALTER SYSTEM SET work_mem = '7MB'")?;

    for method in ["stream", "fetch"] {
        let (mut backup, mut command) = prepare_backup(&testbed, &testbed.server, method)?;
        run_command(command.args(["--wal-method", method]))?;
        run_command(create_command("pg_verifybackup").arg(backup.get_data_directory()))?;
        for name in ["pagestage", "builds", "smgr_tablespace"] {
            let path = backup.get_data_directory().join(name);
            assert!(path.symlink_metadata().is_err(), "{path:?}");
        }
        let mut restored = check_backup(&mut backup, &mut session)?;
        restored.run_script("COMMIT PREPARED 'pending'; DROP EXTENSION pagestage")?;
        restored.run_amcheck()?;
        assert_eq!(restored.count_rows("prepared")?, ITEM_COUNT);
        assert_eq!(restored.count_rows("unlogged")?, 0);
        assert_eq!(backup.connect_to("other")?.count_rows("single")?, 1);
        assert_eq!(restored.query_value::<String>("SHOW work_mem")?, "7MB");
        assert_eq!(
            restored.query_value::<String>("SHOW shared_preload_libraries")?,
            " \"$libdir/bloom\""
        );
    }
    assert!(!testbed.server.read_log().contains("WARNING"));
    Ok(())
}

#[test]
fn backup_fails_without_the_directory_of_the_store_tablespace() -> Result<()> {
    let (testbed, mut session) = start_with_items("")?;
    let path: String = session.query_value("SELECT pg_relation_filepath('items')")?;
    let path = testbed.server.get_data_directory().join(path);
    fs::remove_dir_all(path.ancestors().nth(2).context("no version directory")?)?;
    let (_backup, mut command) = prepare_backup(&testbed, &testbed.server, "backup")?;
    let error = run_command(&mut command).expect_err("the backup lacks the relations");
    assert!(format!("{error:#}").contains("is missing"), "{error:#}");
    Ok(())
}

#[test]
fn indexes_that_are_published_during_a_backup_are_in_it() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    session.run_script(
        "CREATE EXTENSION bloom; CREATE INDEX items_id ON items ((id + 1)); CHECKPOINT",
    )?;
    let standby = testbed.start_standby("standby", "")?;
    // This build begins before the backup.
    let pause = testbed.arm_point("postgres.build.pages_written", Action::Pause)?;
    let build = BackgroundScript::start(&testbed, "CREATE INDEX ON items ((-id))")?;
    pause.wait_for_hit(TIMEOUT)?;
    let backup = PausedBackup::start(&testbed, &[])?;
    drop(pause);
    build.join()?;
    let methods = || (ACCESS_METHODS.iter().enumerate()).filter(|(_, method)| !method.1.is_empty());
    for (number, (definition, _)) in methods() {
        session.run_statement(&format!(
            "CREATE INDEX index_{number} ON items USING {definition}"
        ))?;
    }
    session.run_statement("REINDEX INDEX CONCURRENTLY items_id")?;
    assert_eq!(session.get_statistic("committed_builds")?, 11);
    // The extension's own redo skips the logged pages.
    let mut reader = standby.wait_for_replay(&mut session)?;
    reader.compare_scans("index_0", "items WHERE name > ''")?;
    assert_eq!(reader.get_statistic("overlay_bytes")?, 0);
    session.run_script(&format!("CHECKPOINT; {}", format_insert("items", -999, 0)))?;

    let mut backup = backup.finish()?;
    let mut restored = check_backup(&mut backup, &mut session)?;
    for (number, (_, predicate)) in methods() {
        let source = format!("items WHERE {predicate}");
        assert!(restored.compare_scans(&format!("index_{number}"), &source)? > 0);
    }

    wait_for_end_of_backups(&mut session)?;
    let wal_start = session.get_wal_position()?;
    session.run_statement("REINDEX INDEX items_id")?;
    let index_bytes: i64 = session.query_value("SELECT pg_relation_size('items_id')")?;
    assert!(session.get_wal_position()? - wal_start < index_bytes / 4);
    testbed.destroy_and_restore()?;
    testbed.check_consistency()
}

#[test]
fn relations_can_change_while_a_backup_reads_them() -> Result<()> {
    let (testbed, mut session) = start_with_items("full_page_writes = off")?;
    session.run_script(
        "CREATE INDEX ON items (name); CREATE INDEX dropped_index ON items USING brin (id);
         CREATE TABLE dropped AS TABLE items; CREATE TABLE rewritten AS TABLE items;
         CREATE INDEX ON rewritten (id); CREATE DATABASE old TABLESPACE pagestage",
    )?;
    let backup = PausedBackup::start(&testbed, &["--wal-method=fetch"])?;
    session.run_script(&format!(
        "{}; SELECT brin_summarize_new_values('dropped_index'); DROP INDEX dropped_index;
         DELETE FROM dropped WHERE id % 1000 = 0; DROP TABLE dropped;
         DELETE FROM items WHERE id > 30001 OR id < 1; VACUUM items; {};
         VACUUM FULL rewritten; CREATE DATABASE new TABLESPACE pagestage;
         BEGIN; CREATE INDEX ON items (id); ROLLBACK",
        format_insert("items", -4999, 0),
        format_insert("items", -99, 0)
    ))?;
    let size: i64 = session.query_value("SELECT pg_relation_size('items')")?;
    assert!(size < session.query_value("SELECT pg_relation_size('rewritten')")?);
    // Its barrier waits for the paused process, so the drop overlaps the backup's reads.
    let database_drop = BackgroundScript::start(&testbed, "DROP DATABASE old")?;
    let condition = format!("pid = {}", database_drop.pid);
    super::outages::wait_for_event(&mut session, &condition, "ProcSignalBarrier")?;
    let mut backup = backup.finish()?;
    database_drop.join()?;
    let mut restored = check_backup(&mut backup, &mut session)?;
    assert_eq!(restored.count_rows("rewritten")?, ITEM_COUNT);
    assert!(backup.connect_to("new")?.count_rows("pg_class")? > 0);
    Ok(())
}

#[test]
fn crash_during_a_backup_keeps_the_intents_and_the_published_index() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    let backup = PausedBackup::start(&testbed, &[])?;
    session.run_script(&format!(
        "CREATE INDEX ON items (name); {}",
        format_insert("items", -999, 0)
    ))?;
    let pause = testbed.arm_point("postgres.backup.pages_logged", Action::Pause)?;
    let _build = BackgroundScript::start(&testbed, "CREATE INDEX ON items (id)")?;
    pause.wait_for_hit(TIMEOUT)?;
    // The restored server has the intents only from the WAL.
    testbed.destroy_and_restore()?;
    assert!(backup.finish().is_err());
    assert_eq!(testbed.list_visible_relations()?.len(), 2);
    testbed.check_consistency()
}

#[test]
fn redo_beyond_the_backup_stops_before_an_index_that_the_wal_lacks() -> Result<()> {
    let (testbed, mut session) = start_with_items("")?;
    // The intent of this build is a record that the unpatched server ignores.
    let backup = PausedBackup::start(&testbed, &[])?;
    let pause = testbed.arm_point("postgres.build.pages_written", Action::Pause)?;
    let build = BackgroundScript::start(&testbed, "CREATE INDEX ON items (name)")?;
    pause.wait_for_hit(TIMEOUT)?;
    let mut backup = backup.finish()?;
    wait_for_end_of_backups(&mut session)?;
    drop(pause);
    build.join()?;

    fs::write(backup.get_data_directory().join("recovery.signal"), "")?;
    backup.append_settings(&format!(
        "hot_standby = off\nrestore_command = 'cp {}/%f %p'",
        testbed.server.get_data_directory().join("pg_wal").display()
    ))?;
    assert_fails_with(
        backup.start(),
        "resource manager with ID 128 not registered",
    );
    Ok(())
}

#[test]
fn incremental_backup_combines_with_a_full_one() -> Result<()> {
    let (testbed, mut session) = start_with_items("summarize_wal = on")?;
    session.run_statement("CREATE INDEX items_name ON items (name)")?;
    let (full, mut command) = prepare_backup(&testbed, &testbed.server, "full")?;
    run_command(&mut command)?;
    session.run_script("DELETE FROM items WHERE id % 7 = 0; REINDEX INDEX items_name")?;
    let (increment, mut command) = prepare_backup(&testbed, &testbed.server, "increment")?;
    let manifest = full.get_data_directory().join("backup_manifest");
    run_command(command.arg("--incremental").arg(manifest))?;

    // This one also shows that the patched server accepts a backup.
    let mut combined = Server::new(testbed.directory.get_path().join("combined"))?;
    let [old, new] =
        [&increment, &combined].map(|server| server.get_directory().join("tablespace"));
    let mut command = create_command("pg_combinebackup");
    command.arg(format!("-T{}={}", old.display(), new.display()));
    command.arg("--output").arg(combined.get_data_directory());
    run_command(command.args([&full, &increment].map(Server::get_data_directory)))?;
    check_backup(&mut combined, &mut session).map(drop)
}

#[test]
fn standby_can_be_backed_up_only_after_its_promotion() -> Result<()> {
    let (testbed, mut primary) = start_with_items("")?;
    let standby = testbed.start_standby("standby", "")?;
    primary.run_statement("DELETE FROM items WHERE id % 2 = 0")?;
    standby.wait_for_replay(&mut primary)?;
    let (mut backup, mut command) = prepare_backup(&testbed, &standby, "backup")?;
    assert_fails_with(run_command(&mut command), "against the primary server");
    standby.promote()?;
    run_command(&mut command)?;
    check_backup(&mut backup, &mut standby.connect()?).map(drop)
}
