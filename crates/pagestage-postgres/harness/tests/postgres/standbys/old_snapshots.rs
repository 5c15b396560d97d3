//! An old snapshot or logical slot of a standby gets the right answer or a recovery conflict.

mod logical_slots;

use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::PermissionsExt;
use std::process::{Child, Stdio};

use super::*;

const BEGIN_SNAPSHOT: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1";

/// The free space of `entries` keeps the primary from pruning, which logs a conflict by itself.
const CREATE_ENTRIES: &str = "
    CREATE TABLE entries (id int, value int) WITH (fillfactor = 20);
    INSERT INTO entries SELECT id, id FROM generate_series(1, 1000) AS id;
    ALTER TABLE entries SET (fillfactor = 100)";

const CREATE_UNSUMMARIZED_INDEX: &str = "
    CREATE INDEX entries_value ON entries USING brin (value) WITH (pages_per_range = 1);
    SELECT brin_desummarize_range('entries_value', block) FROM generate_series(0, 30) AS block";

/// Counts the row with the ID 0 of `items`, through an index on `name` if the planner admits one.
const CREATE_LOOKUP: &str = "
    INSERT INTO items VALUES (0, 'deleted');
    CREATE FUNCTION count_deleted() RETURNS bigint STABLE PARALLEL SAFE LANGUAGE sql
    SET enable_seqscan = off AS $$SELECT count(id) FROM items WHERE name = 'deleted'$$";

/// Returns a standby that cancels a conflicting query at once, and sessions of both servers.
fn start_with_entries(script: &str) -> Result<(Testbed, Session, Server, Session)> {
    let testbed = Testbed::start("autovacuum = off\nwal_level = logical")?;
    let mut primary = testbed.connect()?;
    // The slot prevents the pruning of catalogs.
    primary.run_statement("SELECT pg_create_logical_replication_slot('catalogs', 'pgoutput')")?;
    primary.run_script(&format!("{CREATE_ENTRIES}; {script}"))?;
    let standby = testbed.start_standby("standby", "max_standby_streaming_delay = 0")?;
    let mut session = standby.wait_for_replay(&mut primary)?;
    session.run_statement("SET enable_seqscan = off")?;
    Ok((testbed, primary, standby, session))
}

/// The cancellation of an idle transaction ends its session, so the evidence is in the log.
fn assert_correct_or_cancelled(standby: &Server, result: Result<i64>, expected: i64) {
    match result {
        Ok(actual) => assert_eq!(actual, expected),
        Err(error) => {
            let is_cancelled = standby.read_log().contains("due to conflict with recovery");
            assert!(is_cancelled, "{error:#}");
        }
    }
}

/// Runs `setup`, takes a snapshot on the standby, runs `change`, and then `query` in that snapshot.
fn check_old_snapshot(setup: &str, change: &str, query: &str, expected: i64) -> Result<()> {
    let (_testbed, mut primary, standby, mut session) = start_with_entries(setup)?;
    session.run_script(BEGIN_SNAPSHOT)?;
    primary.run_script(change)?;
    standby.wait_for_replay(&mut primary)?;
    assert_correct_or_cancelled(&standby, session.query_value(query), expected);
    Ok(())
}

#[test]
fn cached_plan_that_waits_for_reindex_misses_no_row() -> Result<()> {
    let (testbed, mut primary, standby, mut session) =
        start_with_entries("CREATE INDEX entries_id ON entries (id)")?;
    session.run_script(&format!(
        "PREPARE query AS SELECT count(value) FROM entries WHERE id <= 200; EXECUTE query;
         {BEGIN_SNAPSHOT}"
    ))?;
    let pid: i32 = session.query_value("SELECT pg_backend_pid()")?;
    primary.run_script("DELETE FROM entries WHERE id <= 150; BEGIN; REINDEX INDEX entries_id")?;
    // The first call flushes the records of the open transaction.
    standby.wait_for_replay(&mut testbed.connect()?)?;
    let mut observer = standby.wait_for_replay(&mut testbed.connect()?)?;
    let query = thread::spawn(move || session.query_value("EXECUTE query"));
    let is_waiting_or_terminated = format!(
        "NOT EXISTS (SELECT FROM pg_stat_activity
                     WHERE pid = {pid} AND wait_event_type IS DISTINCT FROM 'Lock')"
    );
    wait_until(&mut observer, &is_waiting_or_terminated)?;
    primary.run_statement("COMMIT")?;
    let result = query.join().expect("the query does not panic");
    assert_correct_or_cancelled(&standby, result, 200);
    Ok(())
}

#[test]
fn large_object_is_complete_after_reindex() -> Result<()> {
    check_old_snapshot(
        "SELECT lo_from_bytea(7000, repeat('a', 6000)::bytea)",
        "SELECT lo_unlink(7000); SELECT pg_drop_replication_slot('catalogs');
         REINDEX TABLE pg_largeobject",
        "SELECT length(lo_get(7000))::bigint",
        6000,
    )
}

#[test]
fn concurrent_rebuild_of_a_toast_index_cancels_only_reads_of_omitted_values() -> Result<()> {
    let (_testbed, mut primary, standby, mut session) = start_with_entries(
        "CREATE TABLE documents (id int, body text STORAGE EXTERNAL);
         INSERT INTO documents SELECT id, repeat('a', 2500) FROM generate_series(1, 2) AS id",
    )?;
    session.run_script(BEGIN_SNAPSHOT)?;
    primary
        .run_script("DELETE FROM documents WHERE id = 1; REINDEX TABLE CONCURRENTLY documents")?;
    standby.wait_for_replay(&mut primary)?;
    assert_eq!(
        session.count_rows("documents WHERE CASE id WHEN 2 THEN body ~ 'a$' END")?,
        1
    );
    let error = session.expect_error("SELECT md5(body) FROM documents")?;
    assert_eq!(*error.code(), SqlState::T_R_SERIALIZATION_FAILURE);
    Ok(())
}

#[test]
fn brin_summary_hides_no_deleted_row() -> Result<()> {
    check_old_snapshot(
        CREATE_UNSUMMARIZED_INDEX,
        "DELETE FROM entries WHERE id > 500; SELECT brin_summarize_new_values('entries_value')",
        "SELECT count(*) FROM entries WHERE value > 0",
        1000,
    )
}

#[test]
fn brin_summary_includes_recently_dead_versions_of_hot_chains() -> Result<()> {
    let (testbed, mut primary, standby, mut session) =
        start_with_entries(CREATE_UNSUMMARIZED_INDEX)?;
    let mut primary_reader = testbed.connect()?;
    primary_reader.run_statement("SET enable_seqscan = off")?;
    for reader in [&mut session, &mut primary_reader] {
        reader.run_script(BEGIN_SNAPSHOT)?;
    }
    primary.run_script(
        "UPDATE entries SET value = -value; SELECT brin_summarize_new_values('entries_value')",
    )?;
    standby.wait_for_replay(&mut primary)?;
    for reader in [&mut session, &mut primary_reader] {
        assert_eq!(reader.count_rows("entries WHERE value > 0")?, 1000);
    }
    Ok(())
}

#[test]
fn rewrite_shows_no_later_commit() -> Result<()> {
    for command in ["VACUUM FULL entries", "CLUSTER entries USING entries_id"] {
        check_old_snapshot(
            "CREATE INDEX entries_id ON entries (id)",
            &format!("INSERT INTO entries VALUES (0, 0); {command}"),
            "SELECT count(*) FROM entries",
            1000,
        )?;
    }
    Ok(())
}

#[test]
fn hash_split_keeps_entries_that_are_dead_on_the_primary() -> Result<()> {
    const LOOKUPS: &str = "SELECT sum((SELECT count(*) FROM entries WHERE id = key))::bigint
                           FROM generate_series(1, 1000) AS key";
    // With this fill factor, buckets split before a page is full, whose cleanup logs a conflict.
    check_old_snapshot(
        "CREATE INDEX ON entries USING hash (id) WITH (fillfactor = 10)",
        &format!(
            "DELETE FROM entries; SET enable_seqscan = off; SET enable_bitmapscan = off; {LOOKUPS};
             INSERT INTO entries SELECT generate_series(1001, 20000)"
        ),
        LOOKUPS,
        1000,
    )
}

/// SQL cannot pause a bitmap scan between two leaves, so an idle snapshot represents the scan.
#[test]
fn gin_page_reuse_cancels_only_snapshots_from_before_the_page_deletion() -> Result<()> {
    let testbed = Testbed::start("autovacuum = off")?;
    let mut primary = testbed.connect()?;
    // Pruning and freezing log their own conflicts, so they precede the snapshots.
    primary.run_script(
        "CREATE TABLE places AS SELECT id, '{1}'::int[] AS tags FROM generate_series(1, 100000) id;
         CREATE INDEX ON places USING gin (tags) WITH (fastupdate = off);
         DELETE FROM places WHERE id <= 50000; VACUUM (FREEZE, INDEX_CLEANUP off) places",
    )?;
    let standby = testbed.start_standby("standby", "max_standby_streaming_delay = 0")?;
    let mut old = standby.wait_for_replay(&mut primary)?;
    old.run_script(BEGIN_SNAPSHOT)?;
    // The first VACUUM deletes the leaves, and the second adds them to the free space map.
    primary.run_script(
        "VACUUM places; SELECT pg_current_xact_id(); SELECT pg_current_xact_id(); VACUUM places;
         CREATE TABLE flushed ()",
    )?;
    let mut current = standby.wait_for_replay(&mut primary)?;
    current.run_script(BEGIN_SNAPSHOT)?;
    assert_eq!(old.count_rows("places")?, 50000);
    primary
        .run_statement("INSERT INTO places SELECT id, '{2}' FROM generate_series(1, 20000) id")?;
    standby.wait_for_replay(&mut primary)?;
    assert!(old.count_rows("places").is_err(), "expected a conflict");
    assert!(standby.read_log().contains("due to conflict with recovery"));
    assert_eq!(current.count_rows("places")?, 50000);
    Ok(())
}

#[test]
fn concurrent_detach_waits_for_the_same_transactions_as_on_the_primary() -> Result<()> {
    const DETACH: &str = "ALTER TABLE events DETACH PARTITION events_old";
    for (mode, has_used_parent) in [
        ("CONCURRENTLY", true),
        ("FINALIZE", true),
        ("FINALIZE", false),
    ] {
        let (testbed, mut primary, standby) = start_without_conflicts(
            "CREATE TABLE events (id int) PARTITION BY RANGE (id);
             CREATE TABLE events_old PARTITION OF events FOR VALUES FROM (0) TO (100)
             WITH (autovacuum_enabled = off);
             CREATE TABLE events_new PARTITION OF events FOR VALUES FROM (100) TO (200);
             INSERT INTO events SELECT generate_series(0, 199)",
        )?;
        let mut observer = standby.wait_for_replay(&mut primary)?;
        let (mut reader, mut unrelated) = (standby.connect()?, standby.connect()?);
        reader.run_script(BEGIN_SNAPSHOT)?;
        if has_used_parent {
            assert_eq!(reader.count_rows("events WHERE id >= 100")?, 100);
        }
        if mode == "FINALIZE" {
            let mut locker = testbed.connect()?;
            locker.run_script("BEGIN; LOCK ONLY events IN ACCESS SHARE MODE")?;
            primary.run_statement("SET lock_timeout = 100")?;
            let error = primary.expect_error(&format!("{DETACH} CONCURRENTLY"))?;
            assert_eq!(*error.code(), SqlState::LOCK_NOT_AVAILABLE);
            primary.run_statement("RESET lock_timeout")?;
            locker.run_statement("COMMIT")?;
            primary.run_statement("SELECT pg_logical_emit_message(true, '', '')")?;
            standby.wait_for_replay(&mut primary)?;
        }
        // This transaction has no snapshot, so only its lock can delay replay.
        let mut parent_locker = standby.connect()?;
        parent_locker.run_script("BEGIN; LOCK ONLY events IN ACCESS SHARE MODE")?;
        unrelated.run_script(BEGIN_SNAPSHOT)?;
        primary.run_statement(&format!("{DETACH} {mode}"))?;
        wait_until(
            &mut observer,
            "EXISTS (SELECT FROM pg_locks WHERE NOT granted)
             OR EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'RecoveryConflictSnapshot')
             OR EXISTS (SELECT FROM pg_class WHERE relname = 'events_old' AND NOT relispartition)",
        )?;
        assert_eq!(reader.count_rows("events")?, 200, "{mode}");
        reader.run_statement("COMMIT")?;
        let parent_waits = "pg_locks WHERE NOT granted AND relation = 'events'::regclass";
        wait_until(
            &mut observer,
            &format!(
                "EXISTS (SELECT FROM {parent_waits})
                 OR EXISTS (SELECT FROM pg_class WHERE relname = 'events_old' AND NOT relispartition)"
            ),
        )?;
        assert_eq!(observer.count_rows(parent_waits)?, 1, "{mode}");
        parent_locker.run_statement("COMMIT")?;
        standby.wait_for_replay(&mut primary)?;
        assert_eq!(reader.count_rows("events")?, 100, "{mode}");
        unrelated.run_statement("COMMIT")?;
    }
    Ok(())
}

/// Runs `query`, which calls `count_deleted` after it has got an advisory lock. Meanwhile, the primary
/// deletes the row and creates an index. Returns the standby and the result.
fn count_across_build(setup: &str, query: &'static str) -> Result<(Testbed, Server, Result<i64>)> {
    let (testbed, mut primary, standby) =
        start_without_conflicts(&format!("{CREATE_LOOKUP}; {setup}"))?;
    let mut locker = standby.wait_for_replay(&mut primary)?;
    locker.run_statement("SELECT pg_advisory_lock(1)")?;
    let mut session = standby.connect()?;
    session.run_statement("SET debug_parallel_query = on")?;
    let query = thread::spawn(move || session.query_value(query));
    wait_until(
        &mut locker,
        "EXISTS (SELECT FROM pg_locks WHERE NOT granted)",
    )?;
    primary.run_script("DELETE FROM items WHERE id = 0; CREATE INDEX ON items (name)")?;
    standby.wait_for_replay(&mut primary)?;
    drop(locker);
    Ok((
        testbed,
        standby,
        query.join().expect("the query does not panic"),
    ))
}

#[test]
fn parallel_worker_plans_without_a_newer_index() -> Result<()> {
    let (_testbed, _standby, result) = count_across_build(
        "CREATE FUNCTION wait_for_lock() RETURNS bool PARALLEL SAFE LANGUAGE sql SET jit = off
         AS 'SELECT pg_advisory_xact_lock_shared(1) IS NOT NULL'",
        "SELECT CASE WHEN wait_for_lock() THEN count_deleted() END",
    )?;
    assert_eq!(result?, 1);
    Ok(())
}

#[test]
fn function_that_the_planner_evaluates_does_not_scan_a_newer_index() -> Result<()> {
    let (_testbed, standby, result) = count_across_build(
        "CREATE FUNCTION count_after_lock() RETURNS bigint IMMUTABLE LANGUAGE sql SET jit = off
         AS 'SELECT CASE WHEN pg_advisory_xact_lock_shared(1) IS NOT NULL THEN count_deleted() END'",
        "SELECT count_after_lock()",
    )?;
    assert_correct_or_cancelled(&standby, result, 1);
    Ok(())
}

#[test]
fn promotion_keeps_only_the_snapshots_that_see_every_commit() -> Result<()> {
    const QUERY: &str = "SELECT count(value) FROM entries WHERE id > 0";
    let (_testbed, mut primary, standby, mut old) =
        start_with_entries("CREATE INDEX ON entries (id)")?;
    old.run_script(BEGIN_SNAPSHOT)?;
    // The scan marks the index entries as dead, and the checkpoint stores those hints.
    primary.run_script(&format!(
        "DELETE FROM entries WHERE id % 2 = 0; SET enable_seqscan = off;
         SET enable_bitmapscan = off; {QUERY}; CHECKPOINT"
    ))?;
    let position: String = primary.query_value("SELECT pg_current_wal_flush_lsn()::text")?;
    let mut current = standby.connect()?;
    wait_until(
        &mut current,
        &format!("pg_last_wal_replay_lsn() >= '{position}'"),
    )?;
    current.run_script(BEGIN_SNAPSHOT)?;
    standby.promote()?;
    (standby.connect()?).run_statement("INSERT INTO entries SELECT generate_series(1, 1000)")?;
    assert_correct_or_cancelled(&standby, old.query_value(QUERY), 1000);
    assert_eq!(current.query_value::<i64>(QUERY)?, 500);
    Ok(())
}

#[test]
fn start_invalidates_a_logical_slot_only_if_its_catalog_rows_are_gone() -> Result<()> {
    let testbed = Testbed::start("autovacuum = off\nwal_level = logical")?;
    (testbed.connect()?).run_statement("CREATE DATABASE stored TABLESPACE pagestage")?;
    let mut primary = testbed.server.connect_to("stored")?;
    primary.run_script(
        "CREATE TABLE events (id int); CREATE PUBLICATION export FOR TABLE events; CHECKPOINT",
    )?;
    let mut standby = testbed.start_standby("standby", "")?;
    create_logical_slot(standby.connect_to("stored")?, &mut primary)?;
    for (script, valid_count) in [
        ("INSERT INTO events VALUES (1); VACUUM events", 1),
        (
            "ALTER PUBLICATION export DROP TABLE events; VACUUM pg_publication_rel",
            0,
        ),
    ] {
        standby.stop()?;
        primary.run_script(&format!("{script}; CHECKPOINT"))?;
        standby.start()?;
        let mut session = standby.wait_for_replay(&mut primary)?;
        let source = "pg_replication_slots WHERE NOT conflicting";
        assert_eq!(session.count_rows(source)?, valid_count, "{script}");
    }
    Ok(())
}

/// Waits until replay has passed the WAL of `primary`, or waits for a lock.
fn wait_for_replay_or_lock(observer: &mut Session, primary: &mut Session) -> Result<()> {
    let position: String =
        primary.query_value("SELECT pg_logical_emit_message(true, '', '')::text")?;
    let condition = format!(
        "pg_last_wal_replay_lsn() >= '{position}' OR EXISTS (
             SELECT FROM pg_stat_activity WHERE backend_type = 'startup' AND wait_event_type = 'Lock')"
    );
    wait_until(observer, &condition)
}

#[test]
fn hnsw_search_finds_the_live_rows_during_the_replay_of_a_vacuum() -> Result<()> {
    // On the standby, the search blocks at the first live element that follows a deleted one. It
    // holds that element's buffer lock meanwhile, so each vector leaves no room for links in its page.
    let (_testbed, mut primary, standby) = start_without_conflicts("CREATE EXTENSION vector")?;
    primary.run_statement(
        "CREATE FUNCTION compute_distance(query vector, element vector) RETURNS float8
         LANGUAGE plpgsql AS $$BEGIN
             IF pg_is_in_recovery() AND public.vector_norm(element) <= 180 THEN
                 PERFORM set_config('test.has_seen_deleted', 'on', true);
             ELSIF current_setting('test.has_seen_deleted', true) = 'on' THEN
                 PERFORM pg_advisory_xact_lock_shared(1);
             END IF;
             RETURN public.vector_l2_squared_distance(query, element);
         END$$",
    )?;
    let format_vector = |value| format!("({value} || array_fill(0, ARRAY[1999]))::vector(2000)");
    primary.run_script(&format!(
        "CREATE OPERATOR CLASS blocking_ops FOR TYPE vector USING hnsw AS
         OPERATOR 1 <-> (vector, vector) FOR ORDER BY float_ops,
         FUNCTION 1 compute_distance(vector, vector);
         CREATE TABLE points WITH (autovacuum_enabled = off, toast.autovacuum_enabled = off)
         AS SELECT id, {} AS embedding FROM generate_series(1, 200) AS id;
         CREATE INDEX ON points USING hnsw (embedding blocking_ops) WITH (m = 16, ef_construction = 32);
         DELETE FROM points WHERE id <= 180",
        format_vector("id")
    ))?;
    primary.run_statement("SELECT pg_logical_emit_message(true, '', '')")?;
    let mut locker = standby.wait_for_replay(&mut primary)?;
    locker.run_statement("SELECT pg_advisory_lock(1)")?;
    let mut session = standby.connect()?;
    session
        .run_script("SET enable_seqscan = off; SET enable_sort = off; SET hnsw.ef_search = 1000")?;
    let query = format!(
        "SELECT id FROM points ORDER BY embedding <-> {}",
        format_vector("0")
    );
    let search = thread::spawn(move || session.query_column::<i32>(&query));
    wait_until(
        &mut locker,
        "EXISTS (SELECT FROM pg_locks WHERE NOT granted)",
    )?;
    primary.run_statement("VACUUM (TRUNCATE off) points")?;
    wait_for_replay_or_lock(&mut locker, &mut primary)?;
    let waiter_count = locker.count_rows("pg_locks WHERE locktype = 'page' AND NOT granted")?;
    drop(locker);
    let ids = search.join().expect("the query does not panic")?;
    assert!(!ids.is_empty() && ids.iter().all(|&id| id > 180), "{ids:?}");
    assert_eq!(waiter_count, 1);
    standby.wait_for_replay(&mut primary).map(drop)
}

#[test]
fn ivfflat_scan_keeps_its_rows_during_the_replay_of_a_vacuum() -> Result<()> {
    let (_testbed, mut primary, standby) = start_without_conflicts(
        "CREATE EXTENSION vector;
         CREATE TABLE points WITH (autovacuum_enabled = off)
         AS SELECT id, ARRAY[id]::vector(1) AS embedding FROM generate_series(1, 2000) AS id;
         CREATE INDEX ON points USING ivfflat (embedding) WITH (lists = 4);
         DELETE FROM points WHERE id % 2 = 0 AND id > 500",
    )?;
    let mut session = standby.wait_for_replay(&mut primary)?;
    // The cursor pins only the first heap page, and has not yet read three of the lists.
    session.run_script(
        "SET enable_sort = off; SET ivfflat.iterative_scan = relaxed_order; BEGIN;
         DECLARE nearest CURSOR FOR SELECT id FROM points ORDER BY embedding <-> '[0]'; MOVE nearest",
    )?;
    primary.run_script(
        "VACUUM (TRUNCATE off) points;
         INSERT INTO points SELECT id, ARRAY[id % 2000] FROM generate_series(2001, 3000) AS id",
    )?;
    standby.wait_for_replay(&mut primary)?;
    let mut ids: Vec<i32> = session.query_column("FETCH ALL nearest")?;
    ids.sort();
    let expected = (2..=2000).filter(|id| id % 2 == 1 || *id <= 500);
    assert_eq!(ids, Vec::from_iter(expected));
    Ok(())
}

#[test]
fn heap_surgery_waits_for_a_scan_of_the_page() -> Result<()> {
    let (_testbed, mut primary, standby) = start_without_conflicts(
        "CREATE EXTENSION pg_surgery; CREATE TABLE entries AS SELECT generate_series(1, 3) AS id",
    )?;
    let mut session = standby.wait_for_replay(&mut primary)?;
    session.run_script("BEGIN; DECLARE scan CURSOR FOR TABLE entries; MOVE scan")?;
    primary.run_statement("SELECT heap_force_kill('entries', ARRAY['(0,2)'::tid])")?;
    wait_for_replay_or_lock(&mut standby.connect()?, &mut primary)?;
    assert_eq!(session.query_text("FETCH ALL scan")?, ["2", "3", "2 rows"]);
    session.run_statement("COMMIT")?;
    let mut session = standby.wait_for_replay(&mut primary)?;
    assert_eq!(session.query_column::<i32>("TABLE entries")?, [1, 3]);
    Ok(())
}

const CREATE_POINTS: &str = "
    CREATE TABLE points (id int, location point, payload text) WITH (autovacuum_enabled = off);
    INSERT INTO points SELECT id, point(id, id), repeat('x', 900) FROM generate_series(1, 100) AS id";
const DELETE_POINTS: &str = "DELETE FROM points WHERE id BETWEEN 41 AND 80";
const INDEX_ONLY_PLANS: &str = "SET enable_seqscan = off; SET enable_bitmapscan = off";

/// Returns a session whose open transaction keeps later changes from causing a recovery conflict.
fn begin_writer(testbed: &Testbed) -> Result<Session> {
    let mut session = testbed.connect()?;
    session.run_script("BEGIN; SELECT pg_current_xact_id()")?;
    Ok(session)
}

#[test]
fn index_only_scan_returns_no_row_that_a_replayed_vacuum_has_removed() -> Result<()> {
    for (method, column, condition) in [
        ("btree", "id", "id >= 0"),
        ("gist", "location", "location <@ box '(0,0),(999,999)'"),
        ("spgist", "location", "location <@ box '(0,0),(999,999)'"),
    ] {
        let (testbed, mut primary, standby) = start_without_conflicts(&format!(
            "{CREATE_POINTS}; CREATE INDEX ON points USING {method} ({column}); VACUUM points;
             {DELETE_POINTS}; {INDEX_ONLY_PLANS}"
        ))?;
        let mut session = standby.wait_for_replay(&mut primary)?;
        let _writer = begin_writer(&testbed)?;
        let query = format!("SELECT {column} FROM points WHERE {condition}");
        session.run_script(&format!(
            "{INDEX_ONLY_PLANS}; BEGIN; DECLARE scan CURSOR FOR {query}; MOVE scan"
        ))?;
        if method == "btree" {
            // The insertion deletes the entries that the query marks, and redo ignores the scan's pin.
            primary.run_script(&format!(
                "{query}; INSERT INTO points SELECT id, point(id, id), repeat('x', 900)
                 FROM generate_series(1001, 1400) AS id"
            ))?;
        }
        primary.run_statement("VACUUM (TRUNCATE off) points")?;
        primary.run_statement("SELECT pg_logical_emit_message(true, '', '')")?;
        standby.wait_for_replay(&mut primary)?;
        assert_eq!(session.query_rows("FETCH ALL scan")?.len(), 59, "{method}");

        // A later snapshot uses the visibility map, also in a parallel worker.
        session.run_script("COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ")?;
        for mode in ["off", "on"] {
            session.run_statement(&format!("SET debug_parallel_query = {mode}"))?;
            let limit = if method == "btree" {
                " AND id <= 80"
            } else {
                ""
            };
            let plan = session.query_text(&format!("EXPLAIN ANALYZE {query}{limit}"))?;
            assert!(plan.concat().contains("Heap Fetches: 0"), "{plan:?}");
        }
    }
    Ok(())
}

#[test]
fn index_only_scan_of_a_primary_returns_no_row_that_vacuum_has_removed() -> Result<()> {
    const QUERY: &str = "SELECT location FROM points WHERE location <@ box '(0,0),(999,999)'";
    let (testbed, mut primary) = start_with_items("autovacuum = off")?;
    let mut session = testbed.connect()?;
    session.run_script(INDEX_ONLY_PLANS)?;
    for method in ["gist", "spgist"] {
        for persistence in ["LOGGED", "UNLOGGED"] {
            primary.run_script(&format!(
                "DROP TABLE IF EXISTS points; {CREATE_POINTS}; ALTER TABLE points SET {persistence};
                 CREATE INDEX ON points USING {method} (location); VACUUM points; {DELETE_POINTS}"
            ))?;
            session.run_script(&format!(
                "BEGIN; DECLARE scan CURSOR FOR {QUERY}; MOVE scan"
            ))?;
            primary.run_statement("VACUUM (TRUNCATE off) points")?;
            let row_count = session.query_rows("FETCH ALL scan")?.len();
            assert_eq!(row_count, 59, "{method}, {persistence}");
            session.run_statement("COMMIT")?;

            // A later scan uses the visibility map.
            let plan = session
                .query_text(&format!("EXPLAIN ANALYZE {QUERY}"))?
                .concat();
            assert_eq!(
                plan.contains("Heap Fetches: 0"),
                persistence == "LOGGED",
                "{plan}"
            );
        }
    }
    Ok(())
}

#[test]
fn index_only_scan_of_a_retired_index_returns_no_deleted_row() -> Result<()> {
    let (testbed, mut primary, standby) = start_without_conflicts(&format!(
        "{CREATE_POINTS}; CREATE INDEX points_id ON points (id); VACUUM points; {DELETE_POINTS}"
    ))?;
    let mut session = standby.wait_for_replay(&mut primary)?;
    let _writer = begin_writer(&testbed)?;
    // The scan begins only with the first fetch.
    session.run_script(&format!(
        "{INDEX_ONLY_PLANS}; BEGIN; DECLARE scan CURSOR FOR SELECT id FROM points WHERE id >= 0"
    ))?;
    // The state after a concurrent drop or rebuild that was interrupted in its last wait.
    primary.run_script(
        "UPDATE pg_index SET indisvalid = false, indisready = false, indislive = false
         WHERE indexrelid = 'points_id'::regclass",
    )?;
    (testbed.connect()?)
        .run_script("VACUUM (TRUNCATE off) points; SELECT pg_logical_emit_message(true, '', '')")?;
    standby.wait_for_replay(&mut primary)?;
    assert_eq!(session.query_rows("FETCH ALL scan")?.len(), 60);
    Ok(())
}

#[test]
fn logical_slot_keeps_its_changes_through_a_promotion() -> Result<()> {
    const COUNT_INSERTIONS: &str = "
        SELECT count(*) FROM pg_logical_slot_peek_binary_changes(
            'changes', NULL, NULL, 'proto_version', '1', 'publication_names', 'exports')
        WHERE get_byte(data, 0) = ascii('I')";
    let testbed = Testbed::start("autovacuum = off\nwal_level = logical")?;
    (testbed.connect()?).run_statement("CREATE DATABASE stored TABLESPACE pagestage")?;
    let mut primary = testbed.server.connect_to("stored")?;
    primary.run_script(
        "CREATE TABLE items (id int PRIMARY KEY); CREATE PUBLICATION exports FOR TABLE items;
         CHECKPOINT",
    )?;
    let standby = testbed.start_standby("standby", "")?;
    create_logical_slot(standby.connect_to("stored")?, &mut primary)?;
    // The deletion looks up the table's publications, and finds a dead catalog row.
    primary.run_script(
        "INSERT INTO items SELECT generate_series(1, 100); ALTER PUBLICATION exports DROP TABLE items;
         DELETE FROM items WHERE id = 0; CHECKPOINT",
    )?;
    standby.wait_for_replay(&mut primary)?;
    standby.promote()?;
    let mut session = standby.connect_to("stored")?;
    assert_eq!(session.query_value::<i64>(COUNT_INSERTIONS)?, 100);
    Ok(())
}

/// Returns a replication client, which keeps a new slot's snapshot until its input ends, and the
/// snapshot's name.
fn export_slot_snapshot(primary: &mut Session, standby: &Server) -> Result<(Child, String)> {
    let mut observer = standby.wait_for_replay(primary)?;
    let mut exporter = (standby.create_client_command("psql"))
        .args(["-XAt", "dbname=postgres replication=database"])
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()?;
    writeln!(
        exporter.stdin.as_mut().context("no input")?,
        "CREATE_REPLICATION_SLOT changes LOGICAL pgoutput (SNAPSHOT 'export');"
    )?;
    retry_until_ok(|| {
        primary.run_statement("SELECT pg_log_standby_snapshot()")?;
        let source = "pg_replication_slots WHERE confirmed_flush_lsn IS NOT NULL";
        ensure!(observer.count_rows(source)? == 1, "the slot is not ready");
        Ok(())
    })?;
    let mut line = String::new();
    BufReader::new(exporter.stdout.as_mut().context("no output")?).read_line(&mut line)?;
    let snapshot = line.split('|').nth(2).context(line.clone())?;
    Ok((exporter, snapshot.to_owned()))
}

#[test]
fn index_only_scan_returns_no_deleted_row_with_the_snapshot_of_a_slot() -> Result<()> {
    let (testbed, mut primary, standby) = start_without_conflicts(&format!(
        "{CREATE_POINTS}; CREATE INDEX ON points USING gist (location); VACUUM points; {DELETE_POINTS}"
    ))?;
    let (mut exporter, snapshot) = export_slot_snapshot(&mut primary, &standby)?;
    let _writer = begin_writer(&testbed)?;
    let mut session = standby.connect()?;
    session.run_script(&format!(
        "{INDEX_ONLY_PLANS}; BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{snapshot}';
         DECLARE scan CURSOR FOR SELECT location FROM points WHERE location <@ box '(0,0),(999,999)';
         MOVE scan"
    ))?;
    primary
        .run_script("VACUUM (TRUNCATE off) points; SELECT pg_logical_emit_message(true, '', '')")?;
    standby.wait_for_replay(&mut primary)?;
    assert_eq!(session.query_rows("FETCH ALL scan")?.len(), 59);
    Ok(exporter.wait().map(drop)?)
}

#[test]
fn cached_plan_misses_no_row_with_the_snapshot_of_a_slot() -> Result<()> {
    let (_testbed, mut primary, standby) = start_without_conflicts(CREATE_POINTS)?;
    let (mut exporter, snapshot) = export_slot_snapshot(&mut primary, &standby)?;
    primary.run_script(&format!("{DELETE_POINTS}; CREATE INDEX ON points (id)"))?;
    let mut session = standby.wait_for_replay(&mut primary)?;
    session.run_script(&format!(
        "SET enable_seqscan = off; PREPARE query AS SELECT count(*) FROM points WHERE id > 0;
         EXECUTE query; BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{snapshot}'"
    ))?;
    assert_eq!(session.query_value::<i64>("EXECUTE query")?, 100);
    Ok(exporter.wait().map(drop)?)
}

#[test]
fn cached_plan_whose_index_is_dropped_during_a_lock_wait_gets_a_conflict() -> Result<()> {
    let (testbed, mut primary, standby) = start_without_conflicts(&format!(
        "{CREATE_POINTS}; CREATE INDEX items_id ON items (id); CREATE INDEX points_id ON points (id)"
    ))?;
    let mut session = standby.wait_for_replay(&mut primary)?;
    session.run_script(
        "SET enable_seqscan = off;
         PREPARE query AS SELECT id FROM items WHERE id = 1 UNION ALL SELECT id FROM points WHERE id = 2;
         EXECUTE query",
    )?;
    let mut job = testbed.connect()?;
    job.run_script("BEGIN; REINDEX INDEX items_id")?;
    // The first call flushes the records of the open transaction.
    standby.wait_for_replay(&mut primary)?;
    let mut observer = standby.wait_for_replay(&mut primary)?;
    let query = thread::spawn(move || session.expect_error("EXECUTE query"));
    wait_until(
        &mut observer,
        "EXISTS (SELECT FROM pg_locks WHERE NOT granted)",
    )?;
    primary.run_statement("DROP INDEX CONCURRENTLY points_id")?;
    job.run_statement("COMMIT")?;
    let error = query.join().expect("the query does not panic")?;
    assert_eq!(
        *error.code(),
        SqlState::T_R_SERIALIZATION_FAILURE,
        "{error}"
    );
    Ok(())
}

#[test]
fn session_follows_a_catalog_rewrite_that_crashed_before_its_commit() -> Result<()> {
    let (mut testbed, mut primary) = start_with_items("restart_after_crash = off")?;
    let standby = testbed.start_standby("standby", "")?;
    let mut session = standby.wait_for_replay(&mut primary)?;
    assert_eq!(session.count_rows("items")?, ITEM_COUNT);
    let path: String = primary.query_value("SELECT pg_relation_filepath('pg_class')")?;
    let directory = (testbed.server.get_data_directory().join(&path)).with_file_name("");
    primary.run_script("BEGIN; CLUSTER pg_class USING pg_class_oid_index")?;
    // The rename of the relation map fails after its WAL record.
    fs::write(directory.join("pg_filenode.map.tmp"), "")?;
    fs::set_permissions(&directory, PermissionsExt::from_mode(0o500))?;
    assert!(primary.run_statement("COMMIT").is_err());
    retry_until_ok(|| (testbed.server.has_exited().then_some(())).context("the server runs"))?;
    fs::set_permissions(&directory, PermissionsExt::from_mode(0o700))?;
    testbed.server.start()?;
    let mut primary = testbed.connect()?;
    assert_ne!(
        primary.query_value::<String>("SELECT pg_relation_filepath('pg_class')")?,
        path
    );
    primary.run_script(
        "ALTER TABLE items RENAME TO previous; CREATE TABLE items AS SELECT 1; CHECKPOINT",
    )?;
    standby.wait_for_replay(&mut primary)?;
    assert_eq!(session.count_rows("items")?, 1);
    Ok(())
}
