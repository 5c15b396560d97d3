//! Nothing that depends on WAL leaves the server before the store has that WAL.

use std::fs;
use std::path::{Path, PathBuf};

use nix::sys::signal::Signal;
use pagestage_fault::Action;
use pagestage_postgres_harness::{TIMEOUT, send_signal};

use super::outages::wait_for_event;
use super::*;

pub const LOCAL_TABLE: &str = "CREATE TABLE local (id int PRIMARY KEY) TABLESPACE pg_default";

/// Starts `script`, and fails unless it waits for the store.
pub fn start_waiting(
    testbed: &Testbed,
    session: &mut Session,
    script: &str,
) -> Result<BackgroundScript> {
    let script = BackgroundScript::start(testbed, script)?;
    expect_wait(session, &format!("pid = {}", script.pid), || {
        script.thread.is_finished()
    })?;
    Ok(script)
}

/// Waits until a process waits for the store. Fails if `has_passed` becomes true instead.
pub fn expect_wait(
    session: &mut Session,
    process_condition: &str,
    mut has_passed: impl FnMut() -> bool,
) -> Result<()> {
    let waiters = format!("pg_stat_activity WHERE {process_condition} AND wait_event = 'SyncRep'");
    retry_until_ok(|| {
        ensure!(
            has_passed() || session.count_rows(&waiters)? > 0,
            "no {waiters}"
        );
        Ok(())
    })?;
    ensure!(
        !has_passed(),
        "{process_condition} did not wait for the store"
    );
    Ok(())
}

#[test]
fn abandoned_commit_is_invisible_until_the_store_has_it() -> Result<()> {
    let testbed = Testbed::start("")?;
    let mut session = testbed.connect()?;
    session.run_statement(LOCAL_TABLE)?;
    testbed.begin_outage()?;
    for (id, function) in [(1, "pg_cancel_backend"), (2, "pg_terminate_backend")] {
        let statement = format!("INSERT INTO local VALUES ({id}) ON CONFLICT DO NOTHING");
        let commit = start_waiting(&testbed, &mut session, &statement)?;
        session.run_statement(&format!("SELECT {function}({})", commit.pid))?;
        assert_fails_with(commit.join(), "connection closed");
        assert_eq!(session.count_rows("local")?, 0);
    }
    let retry = "INSERT INTO local VALUES (1) ON CONFLICT DO NOTHING";
    let retry = BackgroundScript::start(&testbed, retry)?;
    wait_for_event(
        &mut session,
        &format!("pid = {}", retry.pid),
        "transactionid",
    )?;

    testbed.cluster.up()?;
    retry.join()?;
    wait_until(&mut session, "count(*) = 2 FROM local")?;
    assert_eq!(testbed.server.count_resets(), 0);
    Ok(())
}

#[test]
fn timeout_ends_the_connection_of_a_waiting_commit() -> Result<()> {
    let testbed = Testbed::start("")?;
    let mut session = testbed.connect()?;
    session.run_statement(LOCAL_TABLE)?;
    testbed.begin_outage()?;
    let commits = [(1, "statement_timeout"), (2, "transaction_timeout")].map(|(id, setting)| {
        let script = format!("SET {setting} = '3s'; INSERT INTO local VALUES ({id})");
        BackgroundScript::start(&testbed, &script)
    });
    for commit in commits {
        assert_fails_with(commit?.join(), "connection closed");
    }
    assert_eq!(session.count_rows("local")?, 0);
    testbed.cluster.up()?;
    wait_until(&mut session, "count(*) = 2 FROM local")
}

#[test]
fn commit_on_a_stopped_node_stays_invisible() -> Result<()> {
    let mut testbed = Testbed::start("")?;
    let mut session = testbed.connect()?;
    session.run_statement(LOCAL_TABLE)?;
    testbed.begin_outage()?;
    let commit = start_waiting(&testbed, &mut session, "INSERT INTO local VALUES (1)")?;
    let commit_pid = commit.pid;
    // A paused postmaster delays the reset.
    let pid_file = fs::read_to_string(testbed.server.get_data_directory().join("postmaster.pid"))?;
    let postmaster = pid_file.lines().next().context("no pid")?.parse()?;
    let service = testbed.server.find_process("pagestage service")?;
    send_signal(postmaster, Signal::SIGSTOP)?;
    send_signal(service, Signal::SIGKILL)?;
    assert!(commit.join().is_err());
    // The transaction is still in the process array, although its backend has exited.
    let running = format!("pg_stat_activity WHERE pid = {commit_pid} AND backend_xid IS NOT NULL");
    assert_eq!(session.count_rows(&running)?, 1);
    send_signal(postmaster, Signal::SIGCONT)?;
    testbed.cluster.up()?;
    testbed.server.wait_for_reset(1)
}

#[test]
fn cancel_during_an_inner_commit_ends_the_statement() -> Result<()> {
    let testbed = Testbed::start("")?;
    let mut session = testbed.connect()?;
    session.run_statement(
        "CREATE PROCEDURE create_tables() LANGUAGE plpgsql AS
         'BEGIN CREATE TABLE first (); COMMIT; CREATE TABLE second (); END'",
    )?;
    let pause = testbed.arm_point("postgres.commit.recorded", Action::Pause)?;
    let call = BackgroundScript::start(&testbed, "CALL create_tables()")?;
    pause.wait_for_hit(TIMEOUT)?;
    session.run_statement(&format!("SELECT pg_cancel_backend({})", call.pid))?;
    drop(pause);
    assert_eq!(call.join_error()?, SqlState::QUERY_CANCELED);
    let tables = "SELECT relname::text FROM pg_class WHERE relname IN ('first', 'second')";
    assert_eq!(session.query_column::<String>(tables)?, ["first"]);
    Ok(())
}

#[test]
fn sequence_value_waits_for_the_record_of_another_transaction() -> Result<()> {
    let testbed = Testbed::start("shared_buffers = 64MB")?;
    let mut session = testbed.connect()?;
    session.run_script("CREATE SEQUENCE plain; CREATE SEQUENCE cached CACHE 5")?;
    testbed.begin_outage()?;
    session.run_script("BEGIN; SELECT nextval('plain'); ROLLBACK")?;
    let scripts = [
        "SELECT nextval('plain')",
        "BEGIN; SELECT nextval('cached'); ROLLBACK; SELECT nextval('cached')",
    ]
    .map(|script| start_waiting(&testbed, &mut session, script));
    testbed.cluster.up()?;
    scripts.into_iter().try_for_each(|script| script?.join())
}

#[test]
fn prepared_transaction_is_not_listed_before_the_store_has_it() -> Result<()> {
    let testbed = Testbed::start("")?;
    let mut session = testbed.connect()?;
    session.run_statement(LOCAL_TABLE)?;
    testbed.begin_outage()?;
    let scripts = [
        "BEGIN; INSERT INTO local VALUES (1); PREPARE TRANSACTION 'unstored'",
        "TABLE pg_prepared_xacts",
    ]
    .map(|script| start_waiting(&testbed, &mut session, script));
    testbed.cluster.up()?;
    scripts.into_iter().try_for_each(|script| script?.join())
}

#[test]
fn restored_subscriber_receives_the_transactions_of_an_outage() -> Result<()> {
    let mut testbed = Testbed::start("")?;
    let mut publisher = Server::initialize(testbed.directory.get_path().join("publisher"))?;
    publisher.append_settings("wal_level = logical")?;
    publisher.start()?;
    let mut source = publisher.connect()?;
    source.run_script(&format!(
        "{LOCAL_TABLE}; CREATE PUBLICATION changes FOR TABLE local"
    ))?;
    let mut session = testbed.connect()?;
    session.run_script(&format!(
        "{LOCAL_TABLE}; CREATE SUBSCRIPTION changes CONNECTION 'host={} user=postgres'
         PUBLICATION changes WITH (copy_data = false)",
        publisher.get_directory().display()
    ))?;
    source.run_statement("INSERT INTO local VALUES (1)")?;
    let format_confirmed = |source: &mut Session| -> Result<String> {
        let position: String = source.query_value("SELECT pg_current_wal_flush_lsn()::text")?;
        Ok(format!(
            "confirmed_flush_lsn >= '{position}' FROM pg_replication_slots"
        ))
    };
    let is_confirmed = format_confirmed(&mut source)?;
    wait_until(&mut source, &is_confirmed)?;

    testbed.begin_outage()?;
    source.run_statement("INSERT INTO local VALUES (2)")?;
    let is_confirmed = format!("SELECT {}", format_confirmed(&mut source)?);
    let worker = "backend_type = 'logical replication apply worker'";
    expect_wait(&mut session, worker, || {
        source.query_value(&is_confirmed).unwrap()
    })?;
    testbed.server.kill()?;
    testbed.cluster.up()?;
    testbed.replace_files()?;
    testbed.server.start()?;
    wait_until(&mut testbed.connect()?, "count(*) = 2 FROM local")
}

#[test]
fn decoding_waits_for_the_store() -> Result<()> {
    let testbed = Testbed::start("wal_level = logical")?;
    let mut session = testbed.connect()?;
    session.run_script(&format!(
        "{LOCAL_TABLE}; CREATE PUBLICATION changes FOR TABLE local;
         SELECT pg_create_logical_replication_slot('changes', 'pgoutput')"
    ))?;
    testbed.begin_outage()?;
    let scripts = [
        "INSERT INTO local VALUES (1)",
        "SELECT pg_logical_slot_get_binary_changes('changes', NULL, NULL,
         'proto_version', '1', 'publication_names', 'changes')",
    ]
    .map(|script| start_waiting(&testbed, &mut session, script));
    testbed.cluster.up()?;
    scripts.into_iter().try_for_each(|script| script?.join())
}

/// Starts a testbed with the `archive_command` of PostgreSQL's manual, and returns the archive.
fn start_with_archive() -> Result<(Testbed, PathBuf)> {
    let mut testbed = Testbed::start("")?;
    testbed.server.stop()?;
    let archive = create_directory(&testbed, "archive")?;
    testbed.server.append_settings(&format!(
        "archive_mode = on\narchive_command = 'test ! -f {0}/%f && cp %p {0}/%f'",
        archive.display()
    ))?;
    testbed.server.start()?;
    Ok((testbed, archive))
}

/// Creates a directory that the server's user can write.
fn create_directory(testbed: &Testbed, name: &str) -> Result<PathBuf> {
    let server = Server::new(testbed.directory.get_path().join(name))?;
    Ok(server.get_directory().to_owned())
}

/// Completes the current WAL segment without a wait for the store, and returns its name.
fn switch_segment(session: &mut Session) -> Result<String> {
    session.run_statement("SELECT pg_logical_emit_message(false, '', '')")?;
    session.query_value("SELECT pg_walfile_name(pg_switch_wal() - 1)")
}

fn wait_for_file(path: &Path) -> Result<()> {
    retry_until_ok(|| Ok(fs::metadata(path).map(drop)?)).with_context(|| format!("{path:?}"))
}

#[test]
fn archiver_and_wal_sender_wait_for_the_store_and_finish_at_a_shutdown() -> Result<()> {
    let (mut testbed, archive) = start_with_archive()?;
    let stream = create_directory(&testbed, "stream")?;
    let mut receiver = testbed.server.create_client_command("pg_receivewal");
    receiver.args(["--no-loop", "--directory"]).arg(&stream);
    let mut receiver = receiver.spawn()?;
    let mut session = testbed.connect()?;
    wait_until(
        &mut session,
        "EXISTS (SELECT FROM pg_stat_replication WHERE state = 'streaming')",
    )?;

    testbed.begin_outage()?;
    let segment = switch_segment(&mut session)?;
    let copies = [("archiver", &archive), ("walsender", &stream)];
    for (process, directory) in copies {
        expect_wait(&mut session, &format!("backend_type = '{process}'"), || {
            directory.join(&segment).exists()
        })?;
    }
    testbed.cluster.up()?;
    for (_, directory) in copies {
        wait_for_file(&directory.join(&segment))?;
    }

    session.run_statement(LOCAL_TABLE)?;
    let segment: String = session.query_value("SELECT pg_walfile_name(pg_current_wal_lsn())")?;
    testbed.server.stop()?;
    receiver.wait()?;
    assert_eq!(
        fs::read(archive.join(&segment))?,
        fs::read(stream.join(&segment))?
    );
    Ok(())
}

#[test]
fn base_backup_does_not_complete_before_the_store_has_its_wal() -> Result<()> {
    let testbed = Testbed::start("")?;
    let mut session = testbed.connect()?;
    session.run_statement("CREATE TABLE stored AS SELECT 1 AS id")?;
    let pause = testbed.arm_point("postgres.backup.read_started", Action::Pause)?;
    let mut command = testbed.server.create_client_command("pg_basebackup");
    command.args(["--checkpoint=fast", "--no-sync", "--format=tar"]);
    command.args(["--wal-method=none", "--pgdata"]);
    command.arg(create_directory(&testbed, "backup")?.join("files"));
    let backup = thread::spawn(move || run_command(&mut command));
    pause.wait_for_hit(TIMEOUT)?;
    testbed.begin_outage()?;
    drop(pause);
    expect_wait(&mut session, "backend_type = 'walsender'", || {
        backup.is_finished()
    })?;
    testbed.cluster.up()?;
    backup.join().expect("the thread does not panic").map(drop)
}

#[test]
fn archiving_continues_after_a_restore() -> Result<()> {
    let (mut testbed, archive) = start_with_archive()?;
    let mut session = testbed.connect()?;
    let archived = switch_segment(&mut session)?;
    wait_for_file(&archive.join(&archived))?;
    // The archive is unavailable until after the restore.
    let hidden_archive = archive.with_extension("hidden");
    wait_until(
        &mut session,
        &format!("last_archived_wal = '{archived}' FROM pg_stat_archiver"),
    )?;
    fs::rename(&archive, &hidden_archive)?;
    let unarchived = switch_segment(&mut session)?;
    session.run_statement(LOCAL_TABLE)?;

    testbed.destroy_and_restore()?;
    let mut session = testbed.connect()?;
    session.run_statement("CHECKPOINT")?;
    wait_until(&mut session, "failed_count > 0 FROM pg_stat_archiver")?;
    fs::rename(&hidden_archive, &archive)?;
    let new = switch_segment(&mut session)?;
    for segment in [unarchived, new] {
        wait_for_file(&archive.join(segment))?;
    }
    let format_condition = |last_pending: &str| {
        format!(
            "NOT EXISTS (SELECT FROM pg_ls_archive_statusdir()
                         WHERE name LIKE '%.ready' AND name > '{last_pending}.ready' COLLATE \"C\")"
        )
    };
    // Only the segments that the archive already had stay pending, until the command accepts them.
    wait_until(&mut session, &format_condition(&archived))?;
    testbed.server.append_settings(&format!(
        "archive_command = 'cmp -s %p {0}/%f || (test ! -f {0}/%f && cp %p {0}/%f)'",
        archive.display()
    ))?;
    testbed.server.stop()?;
    testbed.server.start()?;
    wait_until(&mut testbed.connect()?, &format_condition(""))
}

/// Restores a server whose predecessor could not archive the returned segment, because of `command`.
fn restore_with_unarchived_segment(testbed: &mut Testbed, command: &str) -> Result<String> {
    testbed.server.stop()?;
    testbed
        .server
        .append_settings(&format!("archive_command = '{command}'"))?;
    testbed.server.start()?;
    let mut session = testbed.connect()?;
    let segment = switch_segment(&mut session)?;
    session.run_statement(LOCAL_TABLE)?;
    testbed.destroy_and_restore()?;
    Ok(segment)
}

#[test]
fn inherited_segment_is_archived_despite_wal_keep_size() -> Result<()> {
    let (mut testbed, archive) = start_with_archive()?;
    testbed.server.append_settings("wal_keep_size = 1GB")?;
    let command = format!("test -f {0}/available && cp %p {0}/%f", archive.display());
    let segment = restore_with_unarchived_segment(&mut testbed, &command)?;
    fs::write(archive.join("available"), "")?;
    testbed.server.stop()?;
    ensure!(archive.join(&segment).exists(), "no segment {segment}");
    Ok(())
}

#[test]
fn inherited_segment_is_archived_after_repeated_failures() -> Result<()> {
    let (mut testbed, archive) = start_with_archive()?;
    let command = format!(
        "test -f {0}/available -o -f {0}/%f.accepted && cp %p {0}/%f",
        archive.display()
    );
    let inherited = restore_with_unarchived_segment(&mut testbed, &command)?;
    let mut session = testbed.connect()?;
    session.run_statement("CHECKPOINT")?;
    // The archive accepts only the new segments.
    for _ in 0..3 {
        let segment: String = session
            .query_value("SELECT pg_walfile_name(pg_logical_emit_message(false, '', ''))")?;
        fs::write(archive.join(format!("{segment}.accepted")), "")?;
        switch_segment(&mut session)?;
        wait_for_file(&archive.join(segment))?;
    }
    fs::write(archive.join("available"), "")?;
    testbed.server.stop()?;
    ensure!(archive.join(&inherited).exists(), "no segment {inherited}");
    Ok(())
}

/// The server then behaves as if it were cut off from the store, until it writes WAL.
pub fn pause_heartbeats(testbed: &Testbed) -> Result<pagestage_fault::ArmedFault> {
    let pause = testbed.arm_point("manager.heartbeat.before_send", Action::Pause)?;
    pause.wait_for_hit(TIMEOUT)?;
    Ok(pause)
}

#[test]
fn replaced_primary_returns_no_stale_row() -> Result<()> {
    let testbed = Testbed::start("autovacuum = off")?;
    let mut session = testbed.connect()?;
    session.run_script("CREATE TABLE prices AS SELECT 1 AS price; TABLE prices")?;
    let standby = testbed.start_standby("standby", "")?;
    let _pause = pause_heartbeats(&testbed)?;
    standby.promote()?;
    standby
        .connect()?
        .run_statement("UPDATE prices SET price = 2")?;
    session.run_statement("SET statement_timeout = '1s'").ok();
    // The server is reset instead if it has tried to ship WAL meanwhile.
    let result = session.query_value::<i32>("TABLE prices");
    assert!(result.is_err(), "the replaced primary returned {result:?}");
    Ok(())
}

#[test]
fn statements_wait_for_the_read_lease_except_those_for_monitoring() -> Result<()> {
    let testbed = Testbed::start("")?;
    let mut session = testbed.connect()?;
    session.run_script(&format!(
        "{LOCAL_TABLE}; CREATE VIEW rows AS TABLE local; CREATE VIEW constant AS SELECT 1;
         CREATE FUNCTION get_price() RETURNS int RETURN 1; SELECT lo_from_bytea(1, 'old');
         CREATE SEQUENCE ids CACHE 10; SELECT nextval('ids'); SET statement_timeout = '1s'"
    ))?;
    let pause = pause_heartbeats(&testbed)?;
    thread::sleep(pagestage_proto::READ_LEASE_DURATION);
    let mut statements = vec![
        "TABLE local",
        "TABLE rows",
        "TABLE constant",
        "COPY local TO '/dev/null'",
        "SELECT FROM local, pg_stat_activity",
        "SELECT FROM pg_class",
        "SELECT FROM information_schema.tables",
        "TABLE pg_prepared_xacts",
        "SELECT get_price()",
        "SELECT lo_get(1)",
        "SELECT nextval('ids'::text)",
        "SELECT to_regclass('absent')",
        "SELECT has_table_privilege('local', 'SELECT')",
        "DROP TABLE IF EXISTS absent",
        "CREATE TABLE IF NOT EXISTS local ()",
    ];
    statements.retain(|statement| {
        !(session.expect_error(statement))
            .is_ok_and(|error| *error.code() == SqlState::QUERY_CANCELED)
    });
    assert!(statements.is_empty(), "{statements:?} did not wait");
    testbed.connect()?.run_script(
        "SET statement_timeout = '30s'; BEGIN; SHOW port; SELECT 1, now(), pg_is_in_recovery();
         TABLE pagestage_statistics; TABLE pg_stat_activity; TABLE pg_settings;
         SELECT FROM pg_locks JOIN pg_stat_activity USING (pid); COMMIT; DISCARD TEMP",
    )?;
    session.run_statement("RESET statement_timeout")?;
    let query = BackgroundScript::start(&testbed, "TABLE local")?;
    wait_for_event(
        &mut session,
        &format!("pid = {}", query.pid),
        "DataFileRead",
    )?;
    drop(pause);
    query.join()?;
    assert_eq!(testbed.server.count_resets(), 0);
    Ok(())
}
