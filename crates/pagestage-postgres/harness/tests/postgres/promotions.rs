//! `pg_ctl promote` fences the primary, and keeps every acknowledged commit (W5).

use std::fs;

use nix::sys::signal::Signal;
use pagestage_cluster::CertificateAuthority;
use pagestage_fault::{Action, Rule};
use pagestage_postgres_harness::kill_run::check_server_log;
use pagestage_postgres_harness::{DATABASE, TIMEOUT, send_signal};
use pagestage_transport::Role;

use super::restores::renew_base_copy;
use super::standbys::assert_same_items;
use super::*;

const UPPER_CASE_ITEMS: &str = "items WHERE name = upper(md5(id::text))";

pub fn expect_refused_promotion(standby: &Server) -> Result<()> {
    (standby.connect()?).run_statement("SELECT pg_promote(wait => false)")?;
    let result = retry_until_ok(|| {
        ensure!(standby.read_log().contains("The promotion is refused"));
        Ok(())
    });
    result.with_context(|| standby.read_log_tail())
}

#[test]
fn promotion_keeps_commits_sessions_and_other_standbys() -> Result<()> {
    let (mut testbed, mut primary) = start_with_items("")?;
    let promoted = testbed.start_standby("promoted", "")?;
    let other = testbed.start_standby("other", "")?;
    let mut session = promoted.connect()?;
    session.run_statement("SELECT pg_wal_replay_pause()")?;
    primary.run_script(&format!(
        "CREATE UNLOGGED TABLE scratch AS SELECT 1; CREATE INDEX items_name ON items (name);
         DELETE FROM items WHERE id > 1000; VACUUM items; {}; UPDATE items SET name = upper(name);
         BEGIN; CREATE TABLE prepared AS TABLE items; PREPARE TRANSACTION 'pending';
         BEGIN; CREATE TABLE uncommitted AS TABLE items; CREATE INDEX ON uncommitted (name)",
        format_insert("items", 1001, ITEM_COUNT)
    ))?;
    promoted.promote()?;
    assert!(primary.run_statement("COMMIT").is_err());
    let mut fenced = std::mem::replace(&mut testbed.server, promoted);
    retry_until_ok(|| {
        fenced
            .has_exited()
            .then_some(())
            .context("the old primary runs")
    })?;
    assert_fails_with(fenced.start(), "from different points in time");

    assert_eq!(session.count_rows(UPPER_CASE_ITEMS)?, ITEM_COUNT);
    session.run_script(
        "COMMIT PREPARED 'pending'; INSERT INTO scratch VALUES (2); DELETE FROM items WHERE id <= 10;
         REINDEX INDEX CONCURRENTLY items_name; CHECKPOINT",
    )?;
    assert_eq!(session.count_rows("scratch")?, 1);
    session.run_statement("DROP TABLE scratch")?;
    assert_eq!(
        assert_same_items(&other, &mut session)?.count_rows("prepared")?,
        ITEM_COUNT
    );
    testbed.check_consistency()?;
    assert_eq!(
        (testbed.server.count_resets(), other.count_resets()),
        (0, 0)
    );

    testbed.server.kill_and_restart()?;
    assert_eq!(
        testbed.connect()?.count_rows(UPPER_CASE_ITEMS)?,
        ITEM_COUNT - 10
    );
    other.promote()?;
    testbed.server = other;
    assert_eq!(
        testbed.connect()?.count_rows(UPPER_CASE_ITEMS)?,
        ITEM_COUNT - 10
    );
    testbed.check_consistency()
}

#[test]
fn promoted_server_reads_writes_and_truncates_while_its_overlay_drains() -> Result<()> {
    let (mut testbed, mut primary) = start_with_items("")?;
    primary.run_statement("CHECKPOINT")?;
    let standby = testbed.start_standby("standby", "")?;
    // Only the primary's buffers and the WAL have these changes.
    testbed
        .server
        .append_settings("shared_buffers = 128MB\nbgwriter_lru_maxpages = 0")?;
    testbed.server.kill_and_restart()?;
    testbed
        .connect()?
        .run_statement("UPDATE items SET name = upper(name)")?;
    let fault = (standby.enable_faults()?)
        .arm_point("manager.overlay.batch_drained", Rule::once(Action::Pause))?;
    standby.promote()?;
    testbed.server = standby;
    fault.wait_for_hit(TIMEOUT)?;
    let mut session = testbed.connect()?;
    session.run_script("DELETE FROM items WHERE id > 50000; VACUUM items")?;
    assert_eq!(session.count_rows(UPPER_CASE_ITEMS)?, 50_000);
    drop(fault);
    session.run_statement("CHECKPOINT")?;
    assert_eq!(
        fs::metadata(
            testbed
                .server
                .get_data_directory()
                .join("pagestage/overlay")
        )?
        .len(),
        0
    );
    testbed.server.kill_and_restart()?;
    assert_eq!(testbed.connect()?.count_rows(UPPER_CASE_ITEMS)?, 50_000);
    testbed.check_consistency()
}

#[test]
fn crash_at_each_step_of_a_promotion_loses_nothing() -> Result<()> {
    let (mut testbed, _) = start_with_items("")?;
    let points = [
        "postgres.promotion.attached",
        "postgres.promotion.control_written",
        "postgres.promotion.signal_removed",
        "postgres.promotion.completed",
        "manager.overlay.batch_drained",
    ];
    for (round, point) in (1..).zip(points) {
        // A standby maps the locations in the base copy, which this makes the server's own.
        super::restores::renew_base_copy(&mut testbed.connect()?)?;
        let mut standby = testbed.start_standby(point, "")?;
        testbed
            .connect()?
            .run_statement(&format!("UPDATE items SET name = '{round}'"))?;
        testbed.server.kill()?;
        let fault = (standby.enable_faults()?).arm_point(point, Rule::once(Action::Pause))?;
        standby
            .connect()?
            .run_statement("SELECT pg_promote(wait => false)")?;
        fault.wait_for_hit(TIMEOUT)?;
        standby.kill_and_restart()?;
        // Until the control page has changed, the previous primary can start again.
        let is_standby: bool = (standby.connect()?).query_value("SELECT pg_is_in_recovery()")?;
        assert_eq!(
            is_standby,
            point == "postgres.promotion.attached",
            "{point}"
        );
        if is_standby {
            standby.promote()?;
        }
        testbed.server = standby;
        let source = format!("items WHERE name = '{round}'");
        assert_eq!(
            testbed.connect()?.count_rows(&source)?,
            ITEM_COUNT,
            "{point}"
        );
        testbed.check_consistency()?;
    }
    Ok(())
}

#[test]
fn sequence_does_not_repeat_after_a_crash_before_the_first_checkpoint() -> Result<()> {
    let (testbed, mut primary) = start_with_items("")?;
    primary.run_statement("CREATE DATABASE stored TABLESPACE pagestage")?;
    // The stored page allows 32 more values without a WAL record.
    (testbed.server.connect_to("stored")?).run_script(
        "CREATE SEQUENCE ids; CREATE TABLE items (id int); SELECT nextval('ids'); CHECKPOINT",
    )?;
    let mut standby = testbed.start_standby("standby", "")?;
    send_signal(standby.find_process("checkpointer")?, Signal::SIGSTOP)?;
    standby.promote()?;
    let insert = "INSERT INTO items VALUES (nextval('ids')) RETURNING id";
    let first_id: i32 = standby.connect_to("stored")?.query_value(insert)?;
    standby.kill_and_restart()?;
    assert!(standby.connect_to("stored")?.query_value::<i32>(insert)? > first_id);
    Ok(())
}

#[test]
fn promotion_cancels_the_queries_that_hold_up_replay() -> Result<()> {
    let (testbed, mut primary) = start_with_items("")?;
    let standby = testbed.start_standby("standby", "max_standby_streaming_delay = -1")?;
    let mut blocker = standby.wait_for_replay(&mut primary)?;
    blocker.run_script("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM items")?;
    primary.run_script(
        "DELETE FROM items WHERE id % 2 = 0; VACUUM items; DELETE FROM items WHERE id > 9",
    )?;
    standby.promote()?;
    assert!(blocker.count_rows("items").is_err());
    assert_eq!(standby.connect()?.count_rows("items")?, 5);
    Ok(())
}

#[test]
fn pg_promote_is_not_cancelled_by_the_wal_that_it_replays() -> Result<()> {
    let (testbed, mut primary) = start_with_items("")?;
    let standby = testbed.start_standby("standby", "")?;
    let mut session = standby.wait_for_replay(&mut primary)?;
    session.run_statement("SELECT pg_wal_replay_pause()")?;
    primary.run_statement("DELETE FROM items WHERE id % 2 = 0")?;
    primary.run_statement("VACUUM items")?;
    primary.run_statement("DELETE FROM items WHERE id > 9")?;
    assert!(session.query_value::<bool>("SELECT pg_promote()")?);
    assert_eq!(session.count_rows("items")?, 5);
    Ok(())
}

#[test]
fn pg_promote_with_a_table_lock_does_not_delay_its_promotion() -> Result<()> {
    let (testbed, mut primary) = start_with_items("")?;
    let standby = testbed.start_standby("standby", "")?;
    let mut session = standby.wait_for_replay(&mut primary)?;
    session.run_statement("SELECT pg_wal_replay_pause()")?;
    primary.run_statement("INSERT INTO items VALUES (0, '')")?;
    primary.run_statement("TRUNCATE items")?;
    let error = session.expect_error("WITH unused AS (TABLE items) SELECT pg_promote()")?;
    assert_eq!(error.code().code(), "40001");
    Ok(())
}

#[test]
fn standby_keeps_its_tablespace_locations_with_the_base_copy_of_a_promoted_server() -> Result<()> {
    let (testbed, _primary) = start_with_items("")?;
    let promoted = testbed.start_standby("promoted", "")?;
    let mut other = testbed.start_standby("other", "")?;
    let query =
        "SELECT string_agg(pg_tablespace_location(oid), ',' ORDER BY oid) FROM pg_tablespace";
    let locations = other.connect()?.query_text(query)?;
    other.stop()?;
    promoted.promote()?;
    let mut primary = promoted.connect()?;
    renew_base_copy(&mut primary)?;
    other.start()?;
    assert!(other.read_log().contains("too far behind"));
    let mut session = assert_same_items(&other, &mut primary)?;
    assert_eq!(session.query_text(query)?, locations);
    Ok(())
}

#[test]
fn standby_needs_only_a_standby_certificate_until_its_promotion() -> Result<()> {
    let mut testbed = Testbed::create_with_tls("shared_buffers = 2MB", true)?;
    let directory = testbed.cluster.get_directory().to_owned();
    let cluster_id = testbed.cluster.load_client_config()?.cluster_id;
    let authority = CertificateAuthority::open_or_create(&directory.join("ca"), cluster_id)?;
    let writer = authority.issue_certificate(Role::Writer(DATABASE), None, &directory)?;
    let reader = authority.issue_certificate(Role::Standby(DATABASE), None, &directory)?;
    const WRITER_KEY: &str = "writer.key";
    fs::copy(
        &writer.private_key,
        testbed.server.get_data_directory().join(WRITER_KEY),
    )?;
    testbed.server.append_settings(&format!(
        "pagestage.tls_certificate = '{}'\npagestage.tls_private_key = '{WRITER_KEY}'",
        writer.certificate.display(),
    ))?;
    testbed.start_server()?;
    let mut primary = testbed.connect()?;
    primary.run_statement("CREATE TABLE items AS SELECT 1 AS id, 'first'::text AS name")?;
    let mut standby = Server::new(testbed.directory.get_path().join("standby"))?;
    let mut command = testbed.create_standby_command(&standby)?;
    command.arg("--tls-certificate").arg(&reader.certificate);
    run_command(command.arg("--tls-private-key").arg(&reader.private_key))?;
    standby.start()?;

    expect_refused_promotion(&standby)?;
    primary.run_statement("INSERT INTO items VALUES (2, 'second')")?;
    assert_same_items(&standby, &mut primary)?;
    assert!(!standby.get_data_directory().join(WRITER_KEY).exists());

    fs::copy(&writer.private_key, &reader.private_key)?;
    fs::copy(&writer.certificate, &reader.certificate)?;
    standby.stop()?;
    standby.start()?;
    standby.promote()?;
    let mut session = standby.connect()?;
    session.run_statement("INSERT INTO items VALUES (3, 'third')")?;
    assert_eq!(session.count_rows("items")?, 3);
    Ok(())
}

#[test]
fn removing_the_signal_file_does_not_promote() -> Result<()> {
    let (testbed, mut primary) = start_with_items("")?;
    let mut standby = testbed.start_standby("standby", "")?;
    standby.stop()?;
    let path = standby.get_data_directory().join("standby.signal");
    fs::remove_file(&path)?;
    assert_fails_with(standby.start(), "use `pg_ctl promote`");
    fs::write(&path, "")?;
    standby.start()?;
    primary.run_statement("DELETE FROM items WHERE id > 5")?;
    assert_same_items(&standby, &mut primary).map(drop)
}

#[test]
fn promotion_that_cannot_complete_leaves_the_primary_running() -> Result<()> {
    let (mut testbed, mut primary) = start_with_items("max_connections = 50")?;
    let at_target = testbed.start_standby("at-target", "recovery_target_name = 'target'")?;
    let undersized = testbed.start_standby("undersized", "")?;
    primary.run_statement("SELECT pg_create_restore_point('target')")?;
    testbed.server.stop()?;
    testbed.server.append_settings("max_connections = 60")?;
    testbed.server.start()?;
    for standby in [&undersized, &at_target] {
        let is_paused = "pg_get_wal_replay_pause_state() = 'paused'";
        wait_until(&mut standby.connect()?, is_paused)?;
        expect_refused_promotion(standby)?;
        assert_eq!(standby.connect()?.count_rows("items")?, ITEM_COUNT);
        (testbed.connect()?).run_statement("DELETE FROM items WHERE id % 2 = 0")?;
    }
    assert_eq!(testbed.server.count_resets(), 0);
    Ok(())
}

#[test]
fn later_of_two_promotions_wins_and_the_other_server_stops() -> Result<()> {
    let (mut testbed, mut primary) = start_with_items("")?;
    let mut earlier = testbed.start_standby("earlier", "")?;
    let later = testbed.start_standby("later", "")?;
    primary.run_statement("UPDATE items SET name = upper(name)")?;
    let fault = (earlier.enable_faults()?).arm_point(
        "postgres.promotion.control_written",
        Rule::once(Action::Pause),
    )?;
    (earlier.connect()?).run_statement("SELECT pg_promote(wait => false)")?;
    fault.wait_for_hit(TIMEOUT)?;
    later.promote()?;
    testbed.server = later;
    let mut session = testbed.connect()?;
    session.run_statement("DELETE FROM items WHERE id <= 10")?;
    drop(fault);
    retry_until_ok(|| earlier.has_exited().then_some(()).context("both run"))
        .with_context(|| earlier.read_log_tail())?;
    session.run_statement("DELETE FROM items WHERE id <= 20")?;
    earlier.start()?;
    let mut follower = assert_same_items(&earlier, &mut session)?;
    assert_eq!(follower.count_rows(UPPER_CASE_ITEMS)?, ITEM_COUNT - 20);
    assert_eq!(testbed.server.count_resets(), 0);
    testbed.check_consistency()
}

#[test]
fn promotion_continues_wal_that_ends_at_a_segment_or_inside_a_record() -> Result<()> {
    for is_inside_record in [false, true] {
        let (mut testbed, mut primary) = start_with_items("")?;
        let promoted = testbed.start_standby("promoted", "")?;
        let other = testbed.start_standby("other", "")?;
        primary.run_statement("UPDATE items SET name = upper(name)")?;
        let _fault = if is_inside_record {
            // The store receives a few batches of a record that needs 32.
            let rule = Rule {
                skip_count: 4,
                ..Rule::once(Action::Pause)
            };
            let fault = (testbed.server.enable_faults()?).arm_point("postgres.wal.read", rule)?;
            let position: String = primary.query_value("SELECT pg_current_wal_lsn()::text")?;
            primary.run_statement(
                "SELECT pg_logical_emit_message(false, '', repeat('x', 8 << 20), flush => true)",
            )?;
            let condition = format!("pg_last_wal_receive_lsn() - '{position}' > 16384");
            wait_until(&mut promoted.connect()?, &condition)?;
            Some(fault)
        } else {
            let position: String = primary.query_value("SELECT pg_switch_wal()::text")?;
            let condition = format!("pg_last_wal_replay_lsn() >= '{position}'");
            wait_until(&mut promoted.connect()?, &condition)?;
            None
        };
        promoted.promote()?;
        testbed.server.wait_for_refusal()?;
        // The restore needs the location of its tablespace.
        testbed.server.delete_files()?;
        testbed.server = promoted;
        let mut session = testbed.connect()?;
        session.run_statement("DELETE FROM items WHERE id <= 10")?;
        assert_same_items(&other, &mut session)?;
        assert_eq!(
            other.read_log().contains("skipped missing contrecord"),
            is_inside_record
        );
        testbed.destroy_and_restore()?;
        let row_count = testbed.connect()?.count_rows(UPPER_CASE_ITEMS)?;
        assert_eq!(row_count, ITEM_COUNT - 10);
    }
    Ok(())
}

#[test]
fn second_promotion_keeps_changes_that_followed_an_overlay_page_of_the_first() -> Result<()> {
    let mut testbed = Testbed::start("autovacuum = off\nfull_page_writes = off")?;
    let mut primary = testbed.connect()?;
    primary.run_script(
        "CREATE TABLE accounts WITH (fillfactor = 10) AS SELECT generate_series(1, 1000), 0 AS balance;
         CREATE TABLE events (id int); CHECKPOINT",
    )?;
    let mut first = testbed.start_standby("first", "shared_buffers = 64MB")?;
    primary.run_script("CHECKPOINT; UPDATE accounts SET balance = 1")?;
    // The restartpoint writes this version to the overlay.
    (first.wait_for_replay(&mut primary)?).run_statement("CHECKPOINT")?;
    // The insertion evicts the next version to the store, where the second standby finds it.
    primary.run_script(
        "UPDATE accounts SET balance = 2; INSERT INTO events SELECT generate_series(1, 200000)",
    )?;
    let second = testbed.start_standby("second", "")?;
    testbed.server.kill()?;
    send_signal(first.find_process("checkpointer")?, Signal::SIGSTOP)?;
    first.promote()?;
    let overlay_path = first.get_data_directory().join("pagestage/overlay");
    retry_until_ok(|| {
        ensure!(
            fs::metadata(&overlay_path)?.len() == 0,
            "the overlay is not drained"
        );
        Ok(())
    })?;
    first.kill()?;
    second.promote()?;
    testbed.server = second;
    testbed.connect()?.run_statement("CHECKPOINT")?;
    testbed.server.kill_and_restart()?;
    assert_eq!(
        testbed
            .connect()?
            .count_rows("accounts WHERE balance = 2")?,
        1000
    );
    testbed.check_consistency()
}

#[test]
fn promotion_cancels_the_query_for_whose_lock_replay_already_waits() -> Result<()> {
    let (testbed, mut primary) = start_with_items("")?;
    let standby = testbed.start_standby("standby", "max_standby_streaming_delay = -1")?;
    let mut blocker = standby.wait_for_replay(&mut primary)?;
    blocker.run_script("BEGIN; LOCK items IN ACCESS SHARE MODE")?;
    primary.run_statement("TRUNCATE items")?;
    // Until `deadlock_timeout`, a timer ends the wait.
    wait_until(
        &mut standby.connect()?,
        "EXISTS (SELECT FROM pg_locks WHERE waitstart < now() - interval '2s')",
    )?;
    standby.promote()?;
    assert!(blocker.count_rows("items").is_err());
    Ok(())
}

#[test]
fn log_check_permits_only_a_recovery_conflict_before_a_promotion() {
    let start = "[1] LOG:  entering standby mode
                 [2] LOG:  database system is ready to accept read-only connections\n";
    let promotion = "[2] LOG:  database system is ready to accept connections\n";
    let conflict = "[3] ERROR:  canceling statement due to conflict with recovery";
    for suffix in ["", " at character 22"] {
        check_server_log(&[start, conflict, suffix, "\n", promotion].concat()).unwrap();
        check_server_log(&[start, promotion, conflict, suffix].concat()).unwrap_err();
        check_server_log(&[conflict, suffix].concat()).unwrap_err();
        let other = "[3] ERROR:  invalid page in block 1";
        check_server_log(&[start, other, suffix].concat()).unwrap_err();
    }
    for suffix in [
        ": invalid page",
        " at character ",
        " at character 22 of a page",
    ] {
        check_server_log(&[start, conflict, suffix].concat()).unwrap_err();
    }
}
