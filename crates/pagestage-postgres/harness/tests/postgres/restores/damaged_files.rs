//! A renewal never replaces the base copy with one that has a damaged local file (W10).

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use super::base_copies::wait_for_log_text;
use super::*;

pub const ROW_COUNT: i64 = 2000;
const REFUSAL: &str = "could not renew the base copy";

/// Starts a server with data checksums and the table `local`, and returns the path of its file.
pub fn start_with_local_table(settings: &str) -> Result<(Testbed, Session, PathBuf)> {
    let mut testbed = Testbed::create_with_checksums(&format!("autovacuum = off\n{settings}"))?;
    testbed.server.enable_faults()?;
    testbed.start_server()?;
    let mut session = testbed.connect()?;
    session.run_script(&format!(
        "CREATE TABLE local (id int, name text) TABLESPACE pg_default; {}; CHECKPOINT",
        format_insert("local", 1, ROW_COUNT)
    ))?;
    let path: String = session.query_value("SELECT pg_relation_filepath('local')")?;
    let path = testbed.server.get_data_directory().join(path);
    Ok((testbed, session, path))
}

fn corrupt_page(path: &Path) -> Result<()> {
    let file = File::options().write(true).open(path)?;
    Ok(file.write_all_at(&[0xff; 512], 8192 + 4096)?)
}

fn delete_file(path: &Path) -> Result<()> {
    Ok(fs::remove_file(path)?)
}

fn shorten_file(path: &Path) -> Result<()> {
    Ok(File::options().write(true).open(path)?.set_len(8192)?)
}

/// Waits until a renewal has ended, and checks that it was refused with `message`.
fn check_refusal(testbed: &Testbed, session: &mut Session, message: &str) -> Result<()> {
    make_base_copy_due(session)?;
    retry_until_ok(|| {
        let is_renewed = session.get_statistic("restore_wal_bytes")? < 16 << 20;
        ensure!(is_renewed || testbed.server.read_log().contains(REFUSAL));
        Ok(())
    })?;
    let log = testbed.server.read_log_tail();
    ensure!(log.contains(REFUSAL) && log.contains(message), "{log}");
    Ok(())
}

pub fn check_restore(testbed: &mut Testbed, expected_count: i64) -> Result<()> {
    testbed.destroy_and_restore()?;
    assert_eq!(testbed.connect()?.count_rows("local")?, expected_count);
    Ok(())
}

#[test]
fn deleted_file_with_changed_blocks_keeps_the_previous_copy() -> Result<()> {
    let (mut testbed, mut session, path) = start_with_local_table("")?;
    delete_file(&path)?;
    check_refusal(&testbed, &mut session, "block 0 is missing")?;
    check_restore(&mut testbed, ROW_COUNT)
}

#[test]
fn corrupt_changed_page_keeps_the_previous_copy() -> Result<()> {
    let (mut testbed, mut session, path) = start_with_local_table("")?;
    corrupt_page(&path)?;
    check_refusal(&testbed, &mut session, "block 1 has a wrong checksum")?;
    check_restore(&mut testbed, ROW_COUNT)
}

#[test]
fn older_file_keeps_the_previous_copy() -> Result<()> {
    let (mut testbed, mut session, path) = start_with_local_table("")?;
    renew_base_copy(&mut session)?;
    let older_contents = fs::read(&path)?;
    session.run_script("DELETE FROM local WHERE id = 1; CHECKPOINT")?;
    fs::write(path, older_contents)?;
    check_refusal(&testbed, &mut session, "block 0 lacks a change")?;
    check_restore(&mut testbed, ROW_COUNT - 1)
}

#[test]
fn deleted_segment_of_a_status_log_keeps_the_previous_copy() -> Result<()> {
    let (mut testbed, mut session, _) = start_with_local_table("")?;
    session.run_script(
        "BEGIN; SELECT FROM local FOR SHARE; SAVEPOINT other; SELECT FROM local FOR UPDATE; COMMIT;
         CHECKPOINT",
    )?;
    renew_base_copy(&mut session)?;
    let name = "pg_multixact/members/0000";
    delete_file(&testbed.server.get_data_directory().join(name))?;
    check_refusal(&testbed, &mut session, name)?;
    check_restore(&mut testbed, ROW_COUNT)
}

#[test]
fn older_relation_map_does_not_enter_the_base_copy() -> Result<()> {
    let (mut testbed, mut session, path) = start_with_local_table("")?;
    let path = path.with_file_name("pg_filenode.map");
    let older_contents = fs::read(&path)?;
    session.run_script("VACUUM FULL pg_proc; CHECKPOINT")?;
    // The session has the current map from here on.
    session.get_statistic("restore_wal_bytes")?;
    fs::write(&path, older_contents)?;
    // The first copy gets the map from the WAL, and the second one from the first.
    for _ in 0..2 {
        renew_base_copy(&mut session)?;
    }
    let log = testbed.server.read_log();
    check_restore(&mut testbed, ROW_COUNT)?;
    assert!(log.contains("pg_filenode.map"), "{log}");
    Ok(())
}

#[test]
fn unchanged_blocks_of_a_damaged_file_come_from_the_previous_copy() -> Result<()> {
    let (mut testbed, _, path) = start_with_local_table("")?;
    for damage_file in [corrupt_page, shorten_file, delete_file] {
        let mut session = testbed.connect()?;
        session.run_script("VACUUM FREEZE local")?;
        renew_base_copy(&mut session)?;
        damage_file(&path)?;
        renew_base_copy(&mut session)?;
        check_restore(&mut testbed, ROW_COUNT)?;
    }
    wait_for_log_text(&testbed.server, "the base copy keeps its blocks")
}

#[test]
fn server_is_not_ready_until_the_damaged_table_is_dropped() -> Result<()> {
    // No other test listens on this loopback address, so the port stays free.
    let address = std::net::TcpListener::bind("127.0.0.38:0")?.local_addr()?;
    let settings = format!("pagestage.monitoring_address = '{address}'");
    let (testbed, mut session, path) = start_with_local_table(&settings)?;
    corrupt_page(&path)?;
    check_refusal(&testbed, &mut session, "wrong checksum")?;
    assert!(!pagestage_cluster::fetch_health(address)?.ready);
    session.run_statement("DROP TABLE local")?;
    wait_for_base_copy(&mut session)?;
    assert!(pagestage_cluster::fetch_health(address)?.ready);
    Ok(())
}

#[test]
fn deleted_file_of_a_crashed_transaction_stops_no_renewal() -> Result<()> {
    let (mut testbed, mut session, _) = start_with_local_table("")?;
    session.run_script("BEGIN; CREATE TABLE orphan TABLESPACE pg_default AS TABLE local")?;
    let path: String = session.query_value("SELECT pg_relation_filepath('orphan')")?;
    (testbed.connect()?).run_statement("CREATE ROLE flushed")?;
    testbed.server.kill_and_restart()?;
    delete_file(&testbed.server.get_data_directory().join(path))?;
    renew_base_copy(&mut testbed.connect()?)
}

#[test]
fn rollback_whose_record_follows_the_removal_of_a_file_causes_no_warning() -> Result<()> {
    let (testbed, mut session, _) = start_with_local_table("checkpoint_timeout = 1d")?;
    let mut writer = testbed.connect()?;
    writer.run_script(
        "BEGIN; SAVEPOINT creation; CREATE TABLE aborted TABLESPACE pg_default AS TABLE local",
    )?;
    renew_base_copy(&mut session)?;
    let start_pause = testbed.arm_point("postgres.base_copy.started", Action::Pause)?;
    let comparison_pause = testbed.arm_point("postgres.base_copy.compared", Action::Pause)?;
    make_base_copy_due(&mut session)?;
    start_pause.wait_for_hit(TIMEOUT)?;
    // The rollback of a subtransaction removes its files, and no process writes its record at once.
    writer.run_statement("ROLLBACK TO creation")?;
    drop(start_pause);
    comparison_pause.wait_for_hit(TIMEOUT)?;
    session.run_statement("SELECT pg_logical_emit_message(true, '', '')")?;
    drop(comparison_pause);
    wait_for_base_copy(&mut session)?;
    let log = testbed.server.read_log();
    assert!(!log.contains("keeps its blocks"), "{log}");
    Ok(())
}

#[test]
fn blocks_that_only_the_former_primary_has_allocated_cause_no_warning() -> Result<()> {
    const SIZE_QUERY: &str = "SELECT pg_relation_size('local')";
    let (testbed, mut session, _) = start_with_local_table("")?;
    let standby = testbed.start_standby("standby", "")?;
    // `COPY` extends the file by blocks of zeros that no record names.
    session.run_statement("COPY local (id) FROM PROGRAM 'seq 30000'")?;
    renew_base_copy(&mut session)?;
    let standby_bytes: i64 = (standby.wait_for_replay(&mut session)?).query_value(SIZE_QUERY)?;
    assert!(standby_bytes < session.query_value(SIZE_QUERY)?);
    standby.promote()?;
    renew_base_copy(&mut standby.connect()?)?;
    let log = standby.read_log();
    assert!(!log.contains("keeps its blocks"), "{log}");
    Ok(())
}

/// Changes local relations with the records of each index type, and with each way to remove files.
const WORKLOAD: &str = "
    INSERT INTO mixed SELECT id, md5(random()::text), point(random(), random()), ARRAY[id % 97, id % 89]
        FROM generate_series(1, 6000) AS id;
    UPDATE mixed SET name = md5(name) WHERE id % 7 = 0; SELECT FROM mixed WHERE id % 11 = 0 FOR SHARE;
    DELETE FROM mixed WHERE id > 3000 OR id % 5 = 0; VACUUM mixed; SELECT nextval('counter');
    BEGIN; CREATE TABLE aborted AS TABLE mixed; SAVEPOINT other; TRUNCATE aborted; ROLLBACK;
    BEGIN; CREATE TABLE prepared AS TABLE mixed; PREPARE TRANSACTION 'creation'; COMMIT PREPARED 'creation';
    BEGIN; DROP TABLE prepared; PREPARE TRANSACTION 'drop'; COMMIT PREPARED 'drop';
    CREATE TABLE moved AS TABLE mixed; ALTER TABLE moved SET TABLESPACE pagestage; DROP TABLE moved;
    ALTER TABLE switched SET UNLOGGED; INSERT INTO switched VALUES (1); ALTER TABLE switched SET LOGGED;
    VACUUM FULL local; VACUUM FULL pg_class; REINDEX TABLE rebuilt; ANALYZE mixed";

fn check_concurrent_renewals(mut testbed: Testbed) -> Result<()> {
    testbed.start_server()?;
    let mut session = testbed.connect()?;
    session.run_script(&format!(
        "SET default_tablespace = pg_default; CREATE SEQUENCE counter; CREATE TABLE switched (id int);
         CREATE TABLE local (id int, name text); {};
         CREATE TABLE mixed (id int, name text, position point, tags int[]);
         CREATE INDEX mixed_name ON mixed (name); CREATE INDEX ON mixed USING hash (name);
         CREATE INDEX ON mixed USING gist (position); CREATE INDEX ON mixed USING spgist (position);
         CREATE INDEX ON mixed USING gin (tags); CREATE INDEX ON mixed USING brin (id);
         CREATE TABLE rebuilt (LIKE mixed INCLUDING INDEXES);
         INSERT INTO rebuilt SELECT id, name, point(id, id), ARRAY[id] FROM local",
        format_insert("local", 1, ROW_COUNT)
    ))?;
    let mut other_session = testbed.connect()?;
    for strategy in ["wal_log", "file_copy", "wal_log", "file_copy"] {
        let script = format!(
            "SET default_tablespace = pg_default; {WORKLOAD}; DROP DATABASE IF EXISTS other;
             CREATE DATABASE other OID 20000 STRATEGY {strategy}; {WORKLOAD}"
        );
        let workload = BackgroundScript::start(&testbed, &script)?;
        let start_position = other_session.get_wal_position()?;
        retry_until_ok(|| {
            make_base_copy_due(&mut other_session)?;
            let position = other_session.get_wal_position()?;
            let redo_position = position - other_session.get_statistic("restore_wal_bytes")?;
            std::thread::sleep(std::time::Duration::from_secs(1));
            ensure!(
                redo_position > start_position,
                testbed.server.read_log_tail()
            );
            Ok(())
        })?;
        workload.join()?;
    }
    renew_base_copy(&mut other_session)?;
    let log = testbed.server.read_log();
    assert!(
        !log.contains(REFUSAL) && !log.contains("keeps its blocks") && !log.contains("outdated"),
        "{log}"
    );
    let query = "SELECT md5(string_agg(mixed::text, '' ORDER BY ctid)) FROM mixed";
    let expected: String = session.query_value(query)?;
    check_restore(&mut testbed, ROW_COUNT)?;
    let mut session = testbed.connect()?;
    assert_eq!(session.query_value::<String>(query)?, expected);
    session.compare_scans("mixed_name", "mixed WHERE name > ''")?;
    assert!(testbed.server.connect_to("other")?.count_rows("pg_class")? > 0);
    testbed.check_consistency()
}

#[test]
fn renewals_accept_intact_files_under_load_with_checksums() -> Result<()> {
    check_concurrent_renewals(Testbed::create_with_checksums(
        "shared_buffers = 2MB\nwal_compression = on",
    )?)
}

#[test]
fn renewals_accept_intact_files_under_load_without_checksums() -> Result<()> {
    check_concurrent_renewals(Testbed::create("shared_buffers = 2MB")?)
}

#[test]
fn older_commit_log_loses_no_commit() -> Result<()> {
    let (mut testbed, mut session, _) = start_with_local_table("")?;
    let path = testbed.server.get_data_directory().join("pg_xact/0000");
    let older_contents = fs::read(&path)?;
    session.run_statement(&format_insert("local", -9, 0))?;
    renew_base_copy(&mut session)?;
    session.run_statement(&format_insert("local", -19, -10))?;
    // The server keeps the latest page in memory, so this makes it another one.
    session.run_statement(
        "DO $$ BEGIN FOR i IN 1..33000 LOOP PERFORM pg_current_xact_id(); ROLLBACK; END LOOP; END $$",
    )?;
    session.run_statement("CHECKPOINT")?;
    (File::options().write(true).open(path)?).write_all_at(&older_contents, 0)?;
    renew_base_copy(&mut session)?;
    check_restore(&mut testbed, ROW_COUNT + 20)
}

#[test]
fn damaged_state_file_of_a_prepared_transaction_keeps_the_previous_copy() -> Result<()> {
    let (mut testbed, mut session, _) = start_with_local_table("")?;
    for (id, damage_file) in (1..).zip([delete_file, |path: &Path| Ok(fs::write(path, "damaged")?)])
    {
        session.run_script(&format!(
            "BEGIN; DELETE FROM local WHERE id = {id}; PREPARE TRANSACTION 'pending'"
        ))?;
        renew_base_copy(&mut session)?;
        let name: String = session.query_value(
            "SELECT 'pg_twophase/' || name FROM pg_ls_dir('pg_twophase') AS name WHERE name ~ '^0'",
        )?;
        damage_file(&testbed.server.get_data_directory().join(&name))?;
        testbed.server.clear_log()?;
        check_refusal(&testbed, &mut session, "has no intact state file")?;
        testbed.destroy_and_restore()?;
        session = testbed.connect()?;
        session.run_statement("COMMIT PREPARED 'pending'")?;
        assert_eq!(session.count_rows("local")?, ROW_COUNT - id);
    }
    Ok(())
}

/// Replaces the last file in `directory` by its version from before `create_entries`, once for entries of
/// the WAL and once for those of the previous copy. A restore must keep the result of `query`.
fn check_older_log(directory: &str, create_entries: &str, query: &str) -> Result<()> {
    let (mut testbed, mut session, _) = start_with_local_table("track_commit_timestamp = on")?;
    let data_directory = testbed.server.get_data_directory();
    for (id, is_in_previous_copy) in [(1, false), (2, true)] {
        session.run_script(&format!(
            "{}; CHECKPOINT",
            create_entries.replace("ID", "100")
        ))?;
        let name: String = session.query_value(&format!(
            "SELECT '{directory}/' || max(name) FROM pg_ls_dir('{directory}') AS name WHERE name ~ '^0'"
        ))?;
        let path = data_directory.join(&name);
        let older_contents = fs::read(&path)?;
        session.run_script(&create_entries.replace("ID", &id.to_string()))?;
        match is_in_previous_copy {
            true => renew_base_copy(&mut session)?,
            false => session.run_statement("CHECKPOINT")?,
        }
        assert!(!testbed.server.read_log().contains("keeps its blocks"));
        let contents = fs::read(&path)?;
        (File::options().write(true).open(&path)?).write_all_at(&older_contents, 0)?;
        // A write would make the server replace the older page.
        make_base_copy_due_without_commit(&mut session)?;
        wait_for_base_copy(&mut session)?;
        let expected = session.query_text(query)?;
        let has_warned = testbed.server.read_log().contains(&name);
        testbed.destroy_and_restore()?;
        testbed.server.clear_log()?;
        session = testbed.connect()?;
        assert_eq!(session.query_text(query)?, expected);
        assert!(has_warned && fs::read(&path)?.starts_with(&contents));
    }
    Ok(())
}

fn make_base_copy_due_without_commit(session: &mut Session) -> Result<()> {
    for _ in 0..6 {
        session
            .run_script("SELECT pg_logical_emit_message(false, '', ''); SELECT pg_switch_wal()")?;
    }
    session.run_statement("CHECKPOINT")
}

#[test]
fn older_multixact_file_loses_no_update() -> Result<()> {
    // The old version of the row gets a multixact whose second member has updated it.
    let update_row = "BEGIN; SELECT FROM local WHERE id = ID FOR KEY SHARE; SAVEPOINT other;
        UPDATE local SET name = name || '.' WHERE id = ID; COMMIT";
    let query = "SELECT string_agg(members::text, '') FROM generate_series(1, mxid_age('1')) AS id,
        pg_get_multixact_members(id::text::xid) AS members";
    for directory in ["pg_multixact/members", "pg_multixact/offsets"] {
        check_older_log(directory, update_row, query)?;
    }
    Ok(())
}

#[test]
fn older_commit_timestamp_file_loses_no_timestamp() -> Result<()> {
    let update_rows = "SELECT pg_replication_origin_create(random()::text);
        BEGIN; UPDATE local SET name = '' WHERE id = ID; SAVEPOINT other;
        UPDATE local SET name = '' WHERE id = ID + 10; COMMIT;
        SELECT pg_replication_origin_session_setup(min(roname)) FROM pg_replication_origin;
        BEGIN; SELECT pg_replication_origin_xact_setup('0/1', '2001-02-03');
        UPDATE local SET name = '' WHERE id = ID + 20; COMMIT;
        SELECT pg_replication_origin_session_reset()";
    let query = "SELECT string_agg(pg_xact_commit_timestamp_origin(xmin)::text, '' ORDER BY id)
        FROM local WHERE id < 30";
    check_older_log("pg_commit_ts", update_rows, query)
}

#[test]
fn commit_timestamps_disappear_only_with_their_setting() -> Result<()> {
    let (mut testbed, mut session, _) = start_with_local_table("track_commit_timestamp = on")?;
    let name = "pg_commit_ts/0000";
    delete_file(&testbed.server.get_data_directory().join(name))?;
    testbed.server.clear_log()?;
    make_base_copy_due_without_commit(&mut session)?;
    wait_for_log_text(&testbed.server, &format!("file {name:?} is damaged"))?;
    for (id, value) in (1..).zip(["off", "on", "off"]) {
        testbed.server.stop()?;
        (testbed.server).append_settings(&format!("track_commit_timestamp = {value}"))?;
        testbed.server.clear_log()?;
        testbed.server.start()?;
        let mut session = testbed.connect()?;
        session.run_statement(&format!("DELETE FROM local WHERE id = {id}"))?;
        if id != 1 {
            renew_base_copy(&mut session)?;
            assert!(!testbed.server.read_log().contains(name));
        }
    }
    Ok(())
}
