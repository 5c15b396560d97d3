//! The B-tree build by key ranges gives the server's tuples in a valid tree (P7, G7 to G9).

use pagestage_fault::Action;
use pagestage_postgres_harness::TIMEOUT;

use super::*;

/// With `min_parallel_table_scan_size = 0`, each index has up to 32 buckets.
const SETTINGS: &str = "
    autovacuum = off
    shared_buffers = 32MB
    pagestage.page_cache_size = 256MB
    max_parallel_maintenance_workers = 3
    min_parallel_table_scan_size = 0";

const WRITE_POINT: &str = "postgres.btree.blocks_reserved";
const CREATE_INDEX: &str = "CREATE INDEX samples_index ON samples (name)";

/// `long_text` has up to 2,560 incompressible bytes, and `repeated_text` is compressed in an index.
fn start_with_samples(row_count: u32) -> Result<(Testbed, Session)> {
    let testbed = Testbed::start(SETTINGS)?;
    let mut session = testbed.connect()?;
    session.run_script(&format!(
        "CREATE EXTENSION pageinspect; SELECT setseed(0.25);
         CREATE TABLE samples WITH (parallel_workers = 3) AS
         SELECT id, md5(id::text) AS name, (random() ^ 8 * 1000)::int AS skewed,
                CASE WHEN id % 3 > 0 THEN id END AS nullable,
                round(random(0, 50) / 10.0, id % 3 + 1) AS amount,
                CASE id % 2 WHEN 0 THEN 'Ä' ELSE 'a' END || id % 700 AS word,
                CASE WHEN id % 40 = 0 THEN
                    (SELECT string_agg(md5(id / 200 || '.' || part), '') FROM generate_series(0, id / 40 % 80) AS part)
                END AS long_text,
                CASE WHEN id % 10 = 0 THEN repeat((id % 300)::text, 4000) END AS repeated_text
         FROM generate_series(1, {row_count}) AS id;
         ANALYZE samples;
         CREATE FUNCTION list_entries(index_name text) RETURNS TABLE (address tid, data text) LANGUAGE sql AS $$
             SELECT unnest(coalesce(tids, ARRAY[htid])), data
             FROM bt_multi_page_stats(index_name, 1, -1) AS page, bt_page_items(index_name, blkno)
             WHERE btpo_level = 0 AND (itemoffset > 1 OR btpo_next = 0)
         $$"
    ))?;
    Ok((testbed, session))
}

fn check_index(session: &mut Session) -> Result<()> {
    session.run_statement(
        "SELECT bt_index_parent_check('samples_index', heapallindexed => true, rootdescend => true, checkunique => true)",
    )
}

/// Runs `statement`, which creates `samples_index`, and compares the index with the server's.
/// Returns its count of entries, and drops it.
fn compare_with_stock(testbed: &Testbed, session: &mut Session, statement: &str) -> Result<i64> {
    let writes = testbed.arm_point(WRITE_POINT, Action::Trigger)?;
    session.run_script(statement)?;
    ensure!(writes.count_hits() > 0, "the server has built the index");
    drop(writes);
    let writes = testbed.arm_point(WRITE_POINT, Action::Trigger)?;
    check_index(session)?;
    session.run_script(&format!(
        "SET pagestage.min_btree_build_workers = 0; {}; RESET ALL",
        statement.replace("samples_index", "stock_index")
    ))?;
    ensure!(
        writes.count_hits() == 0,
        "the extension has built both indexes"
    );
    let [row_count, stock_row_count] = ["samples_index", "stock_index"].map(|name| {
        session.query_value::<f32>(&format!(
            "SELECT reltuples FROM pg_class WHERE relname = '{name}'"
        ))
    });
    let row_count = row_count? as i64;
    assert_eq!(row_count, stock_row_count? as i64);
    if row_count > 0 {
        let difference_count = session.count_rows(
            "(SELECT FROM (SELECT *, 1 AS sign FROM list_entries('samples_index')
                           UNION ALL SELECT *, -1 FROM list_entries('stock_index')) AS entries
              GROUP BY address, data HAVING sum(sign) <> 0) AS differences",
        )?;
        ensure!(difference_count == 0, "{difference_count} entries differ");
    }
    // Each of the 32 buckets can add two pages.
    ensure!(
        session.query_value::<bool>(
            "SELECT pg_relation_size('samples_index') <= pg_relation_size('stock_index') * 1.02 + 64 * 8192
                    AND ours.allequalimage = stock.allequalimage
             FROM bt_metap('samples_index') AS ours, bt_metap('stock_index') AS stock"
        )?,
        "the size or the metapage differs"
    );
    session.run_statement("DROP INDEX samples_index, stock_index")?;
    Ok(row_count)
}

#[test]
fn index_has_the_servers_tuples_for_any_definition() -> Result<()> {
    let (testbed, mut session) = start_with_samples(20_000)?;
    session.run_statement(
        "CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level1', deterministic = false)",
    )?;
    for definition in [
        "(id)",
        "(name COLLATE \"C\" DESC)",
        "(word COLLATE \"und-x-icu\", id DESC)",
        "(word COLLATE caseless)",
        "(word text_pattern_ops)",
        "(skewed)",
        "(skewed DESC) WITH (deduplicate_items = off)",
        "(skewed, nullable NULLS FIRST) INCLUDE (name)",
        "(nullable DESC NULLS LAST)",
        "(nullable DESC, skewed) WITH (fillfactor = 100)",
        "((1))",
        "((NULL::int))",
        "(amount)",
        "((ARRAY[skewed, nullable]), (name::uuid))",
        "(long_text)",
        "(long_text DESC, id) WITH (fillfactor = 100)",
        "(repeated_text)",
        "(name) WITH (fillfactor = 10)",
    ] {
        let statement = format!("CREATE INDEX samples_index ON samples {definition}");
        let row_count =
            compare_with_stock(&testbed, &mut session, &statement).context(definition)?;
        assert_eq!(row_count, 20_000, "{definition}");
    }
    for row_count in [0, 1, 2, 300, 700] {
        let statement = format!("{CREATE_INDEX} WHERE id > 20000 - {row_count}");
        assert_eq!(
            compare_with_stock(&testbed, &mut session, &statement)?,
            row_count
        );
    }
    testbed.check_consistency()
}

#[test]
fn index_has_the_servers_tuples_with_any_workers_and_memory() -> Result<()> {
    let (testbed, mut session) = start_with_samples(60_000)?;
    for settings in [
        "SET maintenance_work_mem = '64kB'",
        "SET min_parallel_table_scan_size = '1GB'",
        "SET max_parallel_workers = 0",
        "SET max_parallel_workers = 1",
        "SET pagestage.publish_mode = overlapped",
        "SET pagestage.staging = off",
    ] {
        let statement = format!("{settings}; {CREATE_INDEX}");
        let row_count = compare_with_stock(&testbed, &mut session, &statement).context(settings)?;
        assert_eq!(row_count, 60_000, "{settings}");
    }
    testbed.check_consistency()
}

#[test]
fn server_builds_all_other_indexes() -> Result<()> {
    let (testbed, mut session) = start_with_samples(2000)?;
    session.run_statement(
        "CREATE FUNCTION negate(id int) RETURNS int IMMUTABLE PARALLEL UNSAFE LANGUAGE plpgsql
         AS 'BEGIN RETURN -id; END'",
    )?;
    let writes = testbed.arm_point(WRITE_POINT, Action::Trigger)?;
    for script in [
        "SET max_parallel_maintenance_workers = 2; CREATE INDEX ON samples (id)",
        "CREATE INDEX ON samples (id) TABLESPACE pg_default",
        "CREATE INDEX ON samples (negate(id))",
        "CREATE INDEX ON samples USING brin (id)",
        "CREATE TEMPORARY TABLE copies AS TABLE samples; CREATE INDEX ON copies (id)",
        "REINDEX TABLE pg_attribute",
    ] {
        session.run_script(&format!("{script}; RESET ALL"))?;
        assert_eq!(writes.count_hits(), 0, "{script}");
    }
    Ok(())
}

/// With so few rows, each key is a splitter, so the two rows of the duplicate would be in different
/// buckets if their addresses counted.
#[test]
fn duplicate_is_found_at_each_boundary() -> Result<()> {
    let (testbed, mut session) = start_with_samples(12)?;
    for id in 1..12 {
        for (kind, key, option) in [
            ("", format!("id - (id > {id})::int"), ""),
            ("CONCURRENTLY", format!("id - (id > {id})::int"), ""),
            (
                "",
                format!("nullif(nullif(id, {id}), {id} + 1)"),
                "NULLS NOT DISTINCT",
            ),
        ] {
            let launch = testbed.arm_point("postgres.btree.workers_launched", Action::Trigger)?;
            let error = session.expect_error(&format!(
                "CREATE UNIQUE INDEX {kind} samples_index ON samples (({key})) {option}"
            ))?;
            assert_eq!(error.code(), &SqlState::UNIQUE_VIOLATION, "{key}");
            assert_eq!(error.constraint(), Some("samples_index"), "{key}");
            assert_eq!(launch.count_hits(), 1);
            session.run_statement("DROP INDEX IF EXISTS samples_index")?;
        }
    }
    testbed.check_consistency()
}

#[test]
fn unique_index_has_nulls_and_the_dead_rows_that_a_snapshot_can_see() -> Result<()> {
    let (testbed, mut session) = start_with_samples(20_000)?;
    let mut reader = testbed.connect()?;
    reader.run_script("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT")?;
    // Each of these keys has two dead rows, and half of them also have a live row.
    for last_step in ["id % 4 = 0", "id % 8 = 0"] {
        session.run_statement(&format!(
            "WITH old AS (DELETE FROM samples WHERE id % 4 = 0 RETURNING id, nullable)
             INSERT INTO samples (id, nullable) SELECT * FROM old WHERE {last_step}"
        ))?;
    }
    for definition in [
        "(id DESC)",
        "(nullable) INCLUDE (name)",
        "(nullable, id) NULLS NOT DISTINCT",
    ] {
        let statement = format!("CREATE UNIQUE INDEX samples_index ON samples {definition}");
        let row_count =
            compare_with_stock(&testbed, &mut session, &statement).context(definition)?;
        assert_eq!(row_count, 27_500, "{definition}");
    }
    Ok(())
}

#[test]
fn oversized_key_has_the_servers_error() -> Result<()> {
    let (testbed, mut session) = start_with_samples(2000)?;
    session.run_statement(
        "UPDATE samples SET name = long_text || reverse(long_text) WHERE id = 2000",
    )?;
    let [message, stock_message] = [3, 0].map(|worker_count| {
        session.run_statement(&format!(
            "SET pagestage.min_btree_build_workers = {worker_count}"
        ))?;
        anyhow::Ok(session.expect_error(CREATE_INDEX)?.message().to_owned())
    });
    assert_eq!(message?, stock_message?);
    testbed.check_consistency()
}

#[test]
fn worker_reports_a_broken_hot_chain() -> Result<()> {
    let (testbed, mut session) = start_with_samples(20_000)?;
    let mut reader = testbed.connect()?;
    reader.run_script("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT")?;
    session.run_statement("UPDATE samples SET name = '', long_text = NULL WHERE id = 20000")?;
    // The workers scan the whole table while the leader is paused.
    let pause = testbed.arm_point("postgres.btree.workers_launched", Action::Pause)?;
    let build = BackgroundScript::start(&testbed, CREATE_INDEX)?;
    wait_until(
        &mut session,
        "count(*) = 3 FROM pg_stat_activity WHERE wait_event = 'ParallelCreateIndexScan'",
    )?;
    drop(pause);
    build.join()?;
    assert!(session.query_value::<bool>(
        "SELECT indcheckxmin FROM pg_index WHERE indexrelid = 'samples_index'::regclass"
    )?);
    check_index(&mut session)
}

#[test]
fn failed_build_leaves_no_files_or_workers() -> Result<()> {
    let (testbed, mut session) = start_with_samples(20_000)?;
    let wait_for_cleanup = |session: &mut Session| {
        wait_until(
            session,
            "NOT EXISTS (SELECT FROM pg_stat_activity WHERE backend_type = 'parallel worker')
             AND NOT EXISTS (SELECT FROM pg_ls_dir('base/pgsql_tmp', true, false))",
        )?;
        testbed.wait_for_empty_staging()
    };
    for (point, phase) in [
        ("postgres.btree.table_scanned", "scanning table"),
        (WRITE_POINT, "loading tuples in tree"),
    ] {
        for (function, backend_type, expected_code) in [
            (
                "pg_cancel_backend",
                "client backend",
                SqlState::QUERY_CANCELED,
            ),
            (
                "pg_terminate_backend",
                "client backend",
                SqlState::ADMIN_SHUTDOWN,
            ),
            (
                "pg_terminate_backend",
                "parallel worker",
                SqlState::ADMIN_SHUTDOWN,
            ),
        ] {
            let pause = testbed.arm_point(point, Action::Pause)?;
            let build = BackgroundScript::start(&testbed, CREATE_INDEX)?;
            pause.wait_for_hit(TIMEOUT)?;
            let target = format!(
                "pg_stat_activity WHERE backend_type = '{backend_type}' AND query = '{CREATE_INDEX}'"
            );
            wait_until(
                &mut session,
                &format!(
                    "EXISTS (SELECT FROM {target})
                     AND EXISTS (SELECT FROM pg_stat_progress_create_index WHERE phase = 'building index: {phase}')"
                ),
            )?;
            session.run_statement(&format!("SELECT {function}(pid) FROM {target}"))?;
            drop(pause);
            assert_eq!(build.join_error()?, expected_code, "{function} at {point}");
            wait_for_cleanup(&mut session)?;
        }
    }
    session.run_statement("SET temp_file_limit = '100kB'")?;
    let error = session.expect_error(CREATE_INDEX)?;
    assert_eq!(error.code(), &SqlState::CONFIGURATION_LIMIT_EXCEEDED);
    wait_for_cleanup(&mut session)?;
    session.run_statement("RESET temp_file_limit")?;
    compare_with_stock(&testbed, &mut session, CREATE_INDEX)?;
    wait_for_cleanup(&mut session)?;
    testbed.check_consistency()
}

#[test]
fn concurrent_rebuilds_under_updates_reach_a_standby_and_survive_a_crash() -> Result<()> {
    let (mut testbed, mut session) = start_with_samples(20_000)?;
    session.run_script(
        "ALTER TABLE samples ADD PRIMARY KEY (id); CREATE UNIQUE INDEX samples_index ON samples (name)",
    )?;
    let standby = testbed.start_standby("standby", "")?;
    let source = "samples WHERE name > ''";
    for settings in [
        "SET pagestage.validation = verify",
        "SET pagestage.staging = off",
    ] {
        let script = format!("{settings}; REINDEX INDEX CONCURRENTLY samples_index");
        let build = BackgroundScript::start(&testbed, &script)?;
        for step in (0..).take_while(|_| !build.thread.is_finished()) {
            let id = step * 7919 % 20_000;
            session.run_script(&format!(
                "UPDATE samples SET skewed = {step} WHERE id BETWEEN {id} AND {id} + 3;
                 UPDATE samples SET name = md5(name) WHERE id = {id} + 2"
            ))?;
        }
        build.join()?;
        let mut standby_session = standby.wait_for_replay(&mut session)?;
        assert_eq!(
            standby_session.compare_scans("samples_index", source)?,
            20_000
        );
        testbed.server.kill_and_restart()?;
        session = testbed.connect()?;
        check_index(&mut session)?;
        // The vacuum deletes empty leaves, which needs exact sibling links and downlinks.
        session
            .run_script("UPDATE samples SET name = md5(name) WHERE name < '8'; VACUUM samples")?;
        check_index(&mut session)?;
    }
    testbed.check_consistency()
}
