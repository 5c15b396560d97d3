//! Hot standbys share the primary's pages (W4).

mod crashed_locks;
mod decoded_catalogs;
mod delays;
mod failover_answers;
mod feedback;
mod inspection;
mod late_snapshots;
mod old_snapshots;
mod rejoins;
mod resets;

use std::fs;

use pagestage_fault::{Action, Rule};
use pagestage_postgres_harness::TIMEOUT;

use super::restores::{make_base_copy_due, renew_base_copy, wait_for_base_copy};
use super::*;

pub const CHECKSUM: &str = "SELECT md5(string_agg(id || name, '' ORDER BY id, name)) FROM items";

/// Checks the rows and B-trees of `items` on a standby against `primary`.
pub fn assert_same_items(standby: &Server, primary: &mut Session) -> Result<Session> {
    let mut session = standby.wait_for_replay(primary)?;
    assert_eq!(session.query_text(CHECKSUM)?, primary.query_text(CHECKSUM)?);
    session.run_statement(
        "SELECT bt_index_check(indexrelid, heapallindexed => true) FROM pg_index
         WHERE indrelid = 'items'::regclass AND indisvalid",
    )?;
    assert_eq!(session.count_rows("verify_heapam('items')")?, 0);
    Ok(session)
}

#[test]
fn standby_uses_a_published_index_without_replaying_it() -> Result<()> {
    let (testbed, mut primary) = start_with_items("")?;
    primary.run_statement("CHECKPOINT")?;
    // No other test listens on this loopback address, so the port stays free.
    let address = std::net::TcpListener::bind("127.0.0.3:0")?.local_addr()?;
    let standby = testbed.start_standby(
        "standby",
        &format!("pagestage.monitoring_address = '{address}'"),
    )?;
    for command in [
        "CREATE INDEX items_name ON items (name)",
        "REINDEX INDEX CONCURRENTLY items_name",
        "REINDEX INDEX items_name",
    ] {
        primary.run_statement(command)?;
        let mut session = assert_same_items(&standby, &mut primary)?;
        let row_count = session.compare_scans("items_name", "items WHERE name > ''")?;
        assert_eq!(row_count as i64, ITEM_COUNT);
        assert_eq!(session.get_statistic("overlay_bytes")?, 0);
    }
    primary.run_script("BEGIN; CREATE INDEX items_id ON items (id); ROLLBACK")?;
    let mut session = assert_same_items(&standby, &mut primary)?;
    assert_eq!(
        session.count_rows("pagestage_relations")?,
        primary.count_rows("pagestage_relations")?
    );
    session.expect_error("DELETE FROM items")?;
    session.run_script("TABLE pagestage_builds; TABLE pagestage_build_history")?;
    let metrics = pagestage_cluster::fetch_metrics(address)?;
    for sample in [
        "standby_overlay_bytes 0",
        "standby_replay_lag_bytes ",
        "page_cache_hits_total ",
    ] {
        assert!(
            metrics.contains(&format!("\npagestage_{sample}")),
            "{sample}: {metrics}"
        );
    }
    testbed.check_consistency()
}

#[test]
fn checkpoints_of_the_primary_empty_the_overlay_and_move_the_lease() -> Result<()> {
    let (testbed, mut primary) = start_with_items("")?;
    let standby = testbed.start_standby("standby", "")?;
    primary.run_statement("UPDATE items SET name = upper(name)")?;
    let mut session = assert_same_items(&standby, &mut primary)?;
    assert!(session.get_statistic("overlay_bytes")? > 4 << 20);
    let leased_lsn = session.get_statistic("leased_lsn")?;
    // A page that is dirty on the standby is written after the first of these.
    for _ in 0..2 {
        primary.run_statement("CHECKPOINT")?;
        standby
            .wait_for_replay(&mut primary)?
            .run_statement("CHECKPOINT")?;
    }
    primary.run_statement("CHECKPOINT")?;
    wait_until(
        &mut session,
        "(SELECT value = 0 FROM pagestage_statistics WHERE name = 'overlay_bytes')",
    )?;
    assert!(session.get_statistic("leased_lsn")? > leased_lsn);
    // The scans set hint bits, which must not take overlay space.
    assert_same_items(&standby, &mut primary)?;
    assert_eq!(session.get_statistic("overlay_bytes")?, 0);
    assert_eq!(
        fs::read_dir(standby.get_data_directory().join("pagestage/intents"))?.count(),
        0
    );
    Ok(())
}

#[test]
fn standby_follows_truncations_rewrites_crashes_and_restores() -> Result<()> {
    for settings in ["full_page_writes = on", "full_page_writes = off"] {
        let (mut testbed, mut primary) = start_with_items(settings)?;
        primary.run_statement("CREATE INDEX items_name ON items (name)")?;
        let mut standby = testbed.start_standby("standby", "")?;
        let insert = format_insert("items", 1, 20_000);
        let scripts = [
            format!("DELETE FROM items WHERE id > 100; VACUUM items; {insert}"),
            "UPDATE items SET id = -id WHERE id % 3 = 0; VACUUM FULL items".to_owned(),
            format!("BEGIN; TRUNCATE items; {insert}; TRUNCATE items; {insert}; COMMIT"),
            "SET pagestage.staging = off; REINDEX TABLE items; SELECT pg_switch_wal()".to_owned(),
            "ALTER TABLE items SET UNLOGGED; DELETE FROM items WHERE id < 9; ALTER TABLE items SET LOGGED".to_owned(),
        ];
        for (index, script) in scripts.iter().cycle().take(4 * scripts.len()).enumerate() {
            primary.run_script(script)?;
            match index % 4 {
                0 => primary.run_statement("CHECKPOINT")?,
                1 => standby.kill_and_restart()?,
                2 if index % 8 == 2 => testbed.server.kill_and_restart()?,
                2 => testbed.destroy_and_restore()?,
                _ => standby.stop().and_then(|()| standby.start())?,
            }
            primary = testbed.connect()?;
            assert_same_items(&standby, &mut primary)?;
        }
        assert_eq!(standby.count_resets(), 0);
    }
    Ok(())
}

/// Runs `script`, and starts a standby that cancels no query.
fn start_without_conflicts(script: &str) -> Result<(Testbed, Session, Server)> {
    let (testbed, mut primary) = start_with_items("wal_level = logical")?;
    // The slot prevents the pruning of catalogs, for which replay would wait.
    primary.run_statement("SELECT pg_create_logical_replication_slot('catalogs', 'pgoutput')")?;
    primary.run_script(script)?;
    let standby = testbed.start_standby("standby", "max_standby_streaming_delay = -1")?;
    Ok((testbed, primary, standby))
}

#[test]
fn old_snapshot_keeps_its_rows_while_an_index_is_replaced() -> Result<()> {
    let (_testbed, mut primary, standby) = start_without_conflicts(
        "INSERT INTO items VALUES (0, 'deleted'); CREATE INDEX items_id ON items (id)",
    )?;
    let mut old = standby.wait_for_replay(&mut primary)?;
    old.run_script("BEGIN ISOLATION LEVEL REPEATABLE READ; SET enable_seqscan = off; SELECT 1")?;
    // The build omits the deleted row, and does not prune its page, which has free space.
    primary.run_script(
        "DELETE FROM items WHERE id = 0; CREATE INDEX CONCURRENTLY items_name ON items (name)",
    )?;
    let mut new = standby.wait_for_replay(&mut primary)?;
    let source = "items WHERE name = 'deleted'";
    assert_eq!(new.compare_scans("items_name", source)?, 0);
    assert_eq!(old.count_rows(source)?, 1);

    old.run_script(
        "DECLARE ids CURSOR FOR SELECT id FROM items WHERE id < 50000 ORDER BY id; MOVE 10 ids",
    )?;
    primary.run_script("REINDEX INDEX CONCURRENTLY items_id; CHECKPOINT")?;
    wait_until(
        &mut new,
        "EXISTS (SELECT FROM pg_index WHERE NOT indislive)",
    )?;
    assert_eq!(old.count_rows("items WHERE id = 0")?, 1);
    assert_eq!(
        old.query_column::<i32>("FETCH ALL ids")?,
        Vec::from_iter(10..50_000)
    );
    old.run_statement("COMMIT")?;
    assert_same_items(&standby, &mut primary).map(drop)
}

#[test]
fn cached_plan_does_not_bring_a_newer_index_to_an_open_cursor() -> Result<()> {
    let (_testbed, mut primary, standby) =
        start_without_conflicts("INSERT INTO items VALUES (0, 'deleted')")?;
    primary.run_statement(
        "CREATE FUNCTION count_deleted() RETURNS bigint STABLE LANGUAGE plpgsql
         AS 'BEGIN RETURN count(*) FROM items WHERE name = ''deleted''; END'",
    )?;
    primary.run_statement(
        "CREATE FUNCTION fetch_count(counts refcursor, OUT result bigint) LANGUAGE plpgsql
         AS 'BEGIN FETCH counts INTO result; END'",
    )?;
    let mut session = standby.wait_for_replay(&mut primary)?;
    let mut other_session = standby.connect()?;
    for session in [&mut session, &mut other_session] {
        session.run_script(
            "BEGIN; SET enable_seqscan = off; DECLARE counts CURSOR FOR SELECT count_deleted()",
        )?;
    }
    primary
        .run_script("DELETE FROM items WHERE id = 0; CREATE INDEX CONCURRENTLY ON items (name)")?;
    standby.wait_for_replay(&mut primary)?;
    assert_eq!(session.query_value::<i64>("SELECT count_deleted()")?, 0);
    assert_eq!(session.query_value::<i64>("FETCH counts")?, 1);
    assert_eq!(
        other_session.query_value::<i64>("SELECT fetch_count('counts')")?,
        1
    );
    Ok(())
}

#[test]
fn standby_plans_many_queries_beside_an_open_cursor() -> Result<()> {
    // A backend tracks at most 100 hash table scans, and each plan scans the table of portals.
    const QUERY_COUNT: usize = 200;
    let (_testbed, mut primary, standby) =
        start_without_conflicts("INSERT INTO items VALUES (0, 'first')")?;
    let mut session = standby.wait_for_replay(&mut primary)?;
    session.run_script("BEGIN; DECLARE ids CURSOR FOR SELECT id FROM items")?;
    for _ in 0..QUERY_COUNT {
        assert_eq!(session.count_rows("(TABLE items LIMIT 1) AS first")?, 1);
    }
    session.run_script("COMMIT")
}

#[test]
fn cached_plan_does_not_bring_a_newer_index_to_an_imported_snapshot() -> Result<()> {
    let (_testbed, mut primary, standby) =
        start_without_conflicts("INSERT INTO items VALUES (0, 'deleted')")?;
    let mut exporter = standby.wait_for_replay(&mut primary)?;
    exporter.run_statement("BEGIN ISOLATION LEVEL REPEATABLE READ")?;
    let snapshot: String = exporter.query_value("SELECT pg_export_snapshot()")?;
    primary
        .run_script("DELETE FROM items WHERE id = 0; CREATE INDEX CONCURRENTLY ON items (name)")?;
    let mut importer = standby.wait_for_replay(&mut primary)?;
    importer.run_statement("PREPARE query AS SELECT count(*) FROM items WHERE name = 'deleted'")?;
    assert_eq!(importer.query_value::<i64>("EXECUTE query")?, 0);
    importer.run_script(&format!(
        "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{snapshot}'"
    ))?;
    assert_eq!(importer.query_value::<i64>("EXECUTE query")?, 1);
    Ok(())
}

#[test]
fn open_transaction_stops_using_an_index_that_the_primary_no_longer_maintains() -> Result<()> {
    let (testbed, mut primary, standby) =
        start_without_conflicts("CREATE INDEX items_id ON items (id)")?;
    let script =
        "BEGIN; PREPARE query AS SELECT count(name) FROM items WHERE id = -1; EXECUTE query";
    let mut session = standby.wait_for_replay(&mut primary)?;
    session.run_script(script)?;
    assert_eq!(session.query_value::<i64>("EXECUTE query")?, 0);
    // The drop waits for the table's lockers before and after it retires the index.
    let mut lockers = [testbed.server.connect()?, testbed.server.connect()?];
    let lock_script = "BEGIN; LOCK items IN ACCESS SHARE MODE";
    let mut wait_until_blocked_by = |locker: &mut Session| {
        let pid: i32 = locker.query_value("SELECT pg_backend_pid()")?;
        let source = format!("pg_stat_activity WHERE {pid} = ANY (pg_blocking_pids(pid))");
        retry_until_ok(|| {
            ensure!(primary.count_rows(&source)? == 1);
            Ok(())
        })
    };
    lockers[0].run_script(lock_script)?;
    let drop_script = BackgroundScript::start_in(
        testbed.server.connect()?,
        "DROP INDEX CONCURRENTLY items_id",
    )?;
    wait_until_blocked_by(&mut lockers[0])?;
    lockers[1].run_script(lock_script)?;
    lockers[0].run_statement("COMMIT")?;
    wait_until_blocked_by(&mut lockers[1])?;

    primary.run_statement("INSERT INTO items VALUES (-1, 'unindexed')")?;
    standby.wait_for_replay(&mut primary)?;
    assert_eq!(session.query_value::<i64>("EXECUTE query")?, 1);
    lockers[1].run_statement("COMMIT")?;
    drop_script.join()
}

#[test]
fn cached_plan_does_not_rely_on_a_unique_index_that_was_dropped_before_the_snapshot() -> Result<()>
{
    let (_testbed, mut primary, standby) =
        start_without_conflicts("CREATE UNIQUE INDEX items_id ON items (id)")?;
    let mut session = standby.wait_for_replay(&mut primary)?;
    session.run_script(
        "PREPARE query AS SELECT count(*) FROM (VALUES (1), (2)) keys (id) LEFT JOIN items USING (id);
         EXECUTE query; BEGIN ISOLATION LEVEL REPEATABLE READ; LOCK items IN ACCESS SHARE MODE",
    )?;
    primary.run_script("DROP INDEX CONCURRENTLY items_id; INSERT INTO items VALUES (1, '')")?;
    // Replay waits for the plans that can rely on the index, also if they have not locked it.
    wait_until(
        &mut standby.connect()?,
        "EXISTS (SELECT FROM pg_locks WHERE relation = 'items'::regclass AND NOT granted)",
    )?;
    assert_eq!(session.query_value::<i64>("EXECUTE query")?, 2);
    assert_eq!(session.count_rows("items WHERE id = 1")?, 1);
    session.run_statement("COMMIT")?;
    standby.wait_for_replay(&mut primary)?;
    assert_eq!(session.query_value::<i64>("EXECUTE query")?, 3);
    Ok(())
}

#[test]
fn planner_skips_an_index_that_is_dropped_after_it_was_listed() -> Result<()> {
    let (_testbed, mut primary, standby) = start_without_conflicts(
        "CREATE INDEX items_id ON items (id); CREATE INDEX items_name ON items (name)",
    )?;
    let mut session = standby.wait_for_replay(&mut primary)?;
    // The planner stops at the metapage of the first index.
    let rule = Rule {
        pid: Some(session.query_value::<i32>("SELECT pg_backend_pid()")? as u32),
        ..Rule::once(Action::Pause)
    };
    let fault = (standby.enable_faults()?).arm_point("manager.page_cache.fill_fetched", rule)?;
    let query = BackgroundScript::start_in(session, "SELECT FROM items WHERE id = 1")?;
    fault.wait_for_hit(TIMEOUT)?;
    primary.run_statement("DROP INDEX CONCURRENTLY items_name")?;
    standby.wait_for_replay(&mut primary)?;
    drop(fault);
    query.join()
}

#[test]
fn standby_that_is_too_far_behind_continues_from_the_base_copy() -> Result<()> {
    let (testbed, mut primary) = start_with_items("")?;
    let mut standby = testbed.start_standby("standby", "work_mem = 9MB")?;
    standby.stop()?;
    primary.run_script(
        "CREATE TABLE local TABLESPACE pg_default AS TABLE items; DELETE FROM items WHERE id > 77",
    )?;
    renew_base_copy(&mut primary)?;
    let fault = (standby.enable_faults()?)
        .arm_point("postgres.standby.refreshed", Rule::once(Action::Pause))?;
    standby.spawn_postmaster()?;
    fault.wait_for_hit(TIMEOUT)?;
    standby.kill_and_restart()?;
    assert_eq!(standby.read_log().matches("too far behind").count(), 2);
    let mut session = assert_same_items(&standby, &mut primary)?;
    assert_eq!(session.count_rows("local")?, ITEM_COUNT);
    assert_eq!(session.query_value::<String>("SHOW work_mem")?, "9MB");
    Ok(())
}

#[test]
fn full_overlay_resets_the_standby_until_the_next_checkpoint() -> Result<()> {
    let (testbed, mut primary) = start_with_items("")?;
    primary.run_statement("CHECKPOINT")?;
    let mut standby = testbed.start_standby("standby", "pagestage.overlay_size = 1MB")?;
    primary.run_statement("UPDATE items SET name = upper(name)")?;
    retry_until_ok(|| {
        standby
            .read_log()
            .find("overlay has reached its limit")
            .context("no reset")
    })?;
    primary.run_script("VACUUM items; CHECKPOINT")?;
    standby.wait_for_reset(1)?;
    // A start before the checkpoint fills the overlay again. A wrong result panics.
    retry_until_ok(|| assert_same_items(&standby, &mut primary).map(drop))
}

#[test]
fn standby_that_outlives_its_lease_is_reset() -> Result<()> {
    let (testbed, mut primary) = start_with_items("")?;
    let limits = "database = { retention = '200ms', reader_lease_limit = '1MiB' }".parse()?;
    testbed.cluster.down()?;
    for index in 0..3 {
        (testbed.cluster).override_config(pagestage_cluster::Node::Store(index), &limits)?;
    }
    testbed.cluster.up()?;
    let mut standby = testbed.start_standby("standby", "")?;
    let mut session = assert_same_items(&standby, &mut primary)?;
    let expected = session.query_text(CHECKSUM)?;
    session.run_statement("SELECT pg_wal_replay_pause()")?;
    wait_until(&mut session, "pg_get_wal_replay_pause_state() = 'paused'")?;
    primary.run_script("UPDATE items SET name = upper(name); CHECKPOINT")?;
    retry_until_ok(|| {
        let rows = session.query_text(CHECKSUM);
        assert!(rows.as_ref().ok().is_none_or(|rows| *rows == expected));
        rows.err().context("the session continues")
    })?;
    standby.wait_for_reset(1)?;
    assert_same_items(&standby, &mut primary).map(drop)
}

#[test]
fn standby_starts_with_an_intent_that_is_ahead_of_its_commit_log() -> Result<()> {
    let (testbed, mut primary) = start_with_items("")?;
    let mut standby = testbed.start_standby("standby", "")?;
    primary.run_script("CHECKPOINT; SET synchronous_commit = off")?;
    // A page of the commit log covers 32,768 transactions.
    primary.run_statement(
        "DO 'BEGIN FOR i IN 1..33000 LOOP PERFORM pg_current_xact_id(); COMMIT; END LOOP; END'",
    )?;
    primary.run_script("RESET synchronous_commit; CREATE INDEX ON items (name)")?;
    standby.wait_for_replay(&mut primary)?;
    standby.kill()?;
    // Power loss keeps the intent's empty file, but not the unsynced page.
    let path = standby.get_data_directory().join("pg_xact/0000");
    fs::File::options().write(true).open(path)?.set_len(8192)?;
    standby.start()?;
    assert_same_items(&standby, &mut primary).map(drop)
}

#[test]
fn standby_starts_after_the_primary_has_lowered_max_connections() -> Result<()> {
    let mut testbed = Testbed::start("max_connections = 60")?;
    testbed.server.stop()?;
    testbed.server.append_settings("max_connections = 50")?;
    testbed.server.start()?;
    let mut primary = testbed.connect()?;
    primary.run_statement("CREATE TABLE items AS SELECT 1 AS id, 'first'::text AS name")?;
    let standby = testbed.start_standby("standby", "")?;
    let mut session = assert_same_items(&standby, &mut primary)?;
    assert_eq!(session.query_value::<String>("SHOW max_connections")?, "50");
    Ok(())
}

#[test]
fn standby_starts_from_a_base_copy_whose_intent_is_beyond_its_commit_log() -> Result<()> {
    let (testbed, mut primary) = start_with_items("")?;
    let fault = testbed.arm_point("postgres.base_copy.started", Action::Pause)?;
    make_base_copy_due(&mut primary)?;
    fault.wait_for_hit(TIMEOUT)?;
    // A page of the commit log covers 32768 transactions, and only a checkpoint writes it.
    primary.run_statement("SET synchronous_commit = off")?;
    primary.run_statement(
        "DO $$ BEGIN FOR i IN 1..32768 LOOP PERFORM pg_current_xact_id(); COMMIT; END LOOP; END $$",
    )?;
    primary.run_script("RESET synchronous_commit; CREATE UNLOGGED TABLE scratch (id int)")?;
    drop(fault);
    wait_for_base_copy(&mut primary)?;
    let standby = testbed.start_standby("standby", "")?;
    let mut session = assert_same_items(&standby, &mut primary)?;
    standby.promote()?;
    assert_eq!(session.count_rows("scratch")?, 0);
    Ok(())
}

#[test]
fn checkpoint_during_drop_database_does_not_wait_for_a_cursor_of_the_standby() -> Result<()> {
    let (testbed, mut primary) = start_with_items("")?;
    primary.run_statement("CREATE DATABASE stored TABLESPACE pagestage")?;
    (testbed.server.connect_to("stored")?)
        .run_statement("CREATE TABLE ids AS SELECT generate_series(1, 9)")?;
    let standby = testbed.start_standby("standby", "")?;
    let mut session = standby.connect_to("stored")?;
    session.run_script("BEGIN; DECLARE pinned CURSOR FOR TABLE ids; MOVE 1 pinned")?;
    let fault = testbed.arm_point("postgres.drop_database.relations_dropped", Action::Pause)?;
    let command = BackgroundScript::start(&testbed, "DROP DATABASE stored")?;
    fault.wait_for_hit(TIMEOUT)?;
    primary.run_statement("CHECKPOINT")?;
    drop(fault);
    command.join()?;
    assert_same_items(&standby, &mut primary)?;
    assert!(session.run_statement("MOVE 1 pinned").is_err());
    Ok(())
}

/// Creates a logical slot in the database of `session`, which is of a standby.
fn create_logical_slot(session: Session, primary: &mut Session) -> Result<()> {
    let creation = BackgroundScript::start_in(
        session,
        "SELECT pg_create_logical_replication_slot('changes', 'pgoutput')",
    )?;
    retry_until_ok(|| {
        primary.run_statement("SELECT pg_log_standby_snapshot()")?;
        ensure!(creation.thread.is_finished(), "the slot is not ready");
        Ok(())
    })?;
    creation.join()
}

#[test]
fn receive_position_is_not_before_the_replay_position_after_a_segment_switch() -> Result<()> {
    let (testbed, mut primary) = start_with_items("")?;
    let standby = testbed.start_standby("standby", "")?;
    let mut session = standby.wait_for_replay(&mut primary)?;
    let position: String = primary.query_value("SELECT pg_switch_wal()::text")?;
    wait_until(
        &mut session,
        &format!("pg_last_wal_replay_lsn() >= '{position}'"),
    )?;
    let query = "SELECT pg_last_wal_replay_lsn() <= pg_last_wal_receive_lsn()";
    assert!(session.query_value::<bool>(query)?);
    Ok(())
}
