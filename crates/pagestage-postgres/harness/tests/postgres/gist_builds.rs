//! The parallel GiST build gives the server's tuples in a valid tree (P7, G1 to G6).

mod tree;

use pagestage_fault::Action;
use pagestage_postgres_harness::TIMEOUT;

use self::tree::{compare_with_stock, read_leaf_tuples};
use super::*;

const SETTINGS: &str = "
    autovacuum = off
    shared_buffers = 32MB
    pagestage.page_cache_size = 256MB
    max_parallel_maintenance_workers = 3";

const DEFINITION: &str = "shapes USING gist (shape)";
const CREATE_INDEX: &str = "CREATE INDEX shapes_index ON shapes USING gist (shape)";

const POINTS: &str = "ST_Point(random() * 1000, random() * 1000)";
/// Has nulls, empty and infinite geometries, a run of equal keys, and values in the TOAST table.
const MIXED_SHAPES: &str = "CASE
    WHEN id % 11 = 0 THEN NULL
    WHEN id % 13 = 0 THEN 'POLYGON EMPTY'
    WHEN id % 997 = 0 THEN ST_Point('infinity', -id)
    WHEN id % 1009 = 0 THEN ST_Point('nan', id)
    WHEN id % 5003 = 0 THEN ST_Buffer(ST_Point(id, 0), 10, 500)
    WHEN id % 3 = 0 THEN ST_Point(5, 5)
    WHEN id % 7 = 0 THEN ST_MakeLine(ST_Point(id % 100, 0), ST_Point(random(), random() * 100))
    WHEN id % 5 = 0 THEN ST_Expand(ST_Point(random() * 100, random() * 100), random())
    ELSE ST_Point(random() ^ 20 * 100, -random() ^ 20) END";

fn start_with_shapes(shape: &str, row_count: u32) -> Result<(Testbed, Session)> {
    let testbed = Testbed::start(SETTINGS)?;
    let mut session = testbed.connect()?;
    session.run_script("CREATE EXTENSION postgis; CREATE EXTENSION pageinspect")?;
    create_shapes(&mut session, "", shape, row_count)?;
    Ok((testbed, session))
}

fn create_shapes(session: &mut Session, kind: &str, shape: &str, row_count: u32) -> Result<()> {
    session.run_script(&format!(
        "DROP TABLE IF EXISTS shapes; SELECT setseed(0.25);
         CREATE {kind} TABLE shapes WITH (parallel_workers = 3) AS
         SELECT id, ({shape})::geometry AS shape FROM generate_series(1, {row_count}) AS id;
         ANALYZE shapes"
    ))
}

fn compare_scans(session: &mut Session) -> Result<()> {
    for predicate in ["shape && ST_MakeEnvelope(4, -1, 60, 50)", "shape IS NULL"] {
        let row_count =
            session.compare_scans("shapes_index", &format!("shapes WHERE {predicate}"))?;
        assert!(row_count > 0, "{predicate}");
    }
    Ok(())
}

#[test]
fn index_has_the_servers_tuples_with_any_workers_and_memory() -> Result<()> {
    // The leaves of this many rows need two levels above them.
    let (testbed, mut session) = start_with_shapes(MIXED_SHAPES, 90_000)?;
    for settings in [
        "SET maintenance_work_mem = '64MB'",
        "SET maintenance_work_mem = '64kB'",
        "SET max_parallel_maintenance_workers = 0",
        "SET max_parallel_maintenance_workers = 0; SET maintenance_work_mem = '64kB'",
        "SET max_parallel_workers = 0",
        "SET default_tablespace = pg_default",
        "SET pagestage.staging = off",
    ] {
        let writes = testbed.arm_point("postgres.gist.blocks_reserved", Action::Trigger)?;
        session.run_script(&format!("{settings}; {CREATE_INDEX}; RESET ALL"))?;
        assert!(writes.count_hits() > 0, "{settings}");
        let row_counts: Vec<f32> = session.query_column(
            "SELECT reltuples FROM pg_class WHERE relname IN ('shapes', 'shapes_index')",
        )?;
        assert_eq!(row_counts, [90_000.0; 2], "{settings}");
        compare_with_stock(&mut session, "shapes_index", DEFINITION).context(settings)?;
        compare_scans(&mut session).context(settings)?;
        session.run_statement("DROP INDEX shapes_index")?;
    }
    testbed.check_consistency()
}

#[test]
fn index_has_the_servers_tuples_for_any_definition_and_data() -> Result<()> {
    let (testbed, mut session) = start_with_shapes(POINTS, 20_000)?;
    let check_definition = |session: &mut Session, definition: &str| {
        session.run_statement(&format!("CREATE INDEX shapes_index ON {definition}"))?;
        let tuple_count = compare_with_stock(session, "shapes_index", definition)?;
        session
            .run_statement("DROP INDEX shapes_index")
            .map(|()| tuple_count)
    };
    // 291 tuples fill the root.
    for row_count in [0, 1, 291, 292, 600] {
        let definition = format!("{DEFINITION} WHERE id > 20000 - {row_count}");
        assert_eq!(check_definition(&mut session, &definition)?, row_count);
    }
    for definition in [
        "shapes USING gist (ST_Expand(shape, id % 5))",
        "shapes USING gist (shape) WITH (fillfactor = 10)",
        "shapes USING gist (shape) WITH (fillfactor = 100, buffering = off)",
    ] {
        assert_eq!(check_definition(&mut session, definition)?, 20_000);
    }
    for (kind, shape) in [
        ("", "NULL"),
        ("", "'POINT EMPTY'"),
        ("", "'POINT (1 1)'"),
        ("", "ST_Point(id, 0)"),
        ("UNLOGGED", MIXED_SHAPES),
        ("TEMPORARY", MIXED_SHAPES),
    ] {
        create_shapes(&mut session, kind, shape, 20_000)?;
        assert_eq!(check_definition(&mut session, DEFINITION)?, 20_000);
    }
    session.run_statement("DROP TABLE shapes")?;
    testbed.check_consistency()
}

#[test]
fn server_builds_all_other_indexes() -> Result<()> {
    let (testbed, mut session) = start_with_shapes(POINTS, 2000)?;
    let writes = testbed.arm_point("postgres.gist.blocks_reserved", Action::Trigger)?;
    for definition in [
        "gist (shape) INCLUDE (id)",
        "gist (shape, ST_Expand(shape, 1))",
        "gist (shape) WITH (buffering = on)",
        "gist (shape gist_geometry_ops_nd)",
        "gist (point(id, id))",
        "spgist (shape)",
        "btree ((md5(id::text)::uuid))",
    ] {
        session.run_statement(&format!("CREATE INDEX ON shapes USING {definition}"))?;
        assert_eq!(writes.count_hits(), 0, "{definition}");
    }
    session.run_statement(CREATE_INDEX)?;
    assert!(writes.count_hits() > 0);
    Ok(())
}

#[test]
fn queries_read_no_more_buffers_than_with_the_servers_index() -> Result<()> {
    let (_testbed, mut session) = start_with_shapes(POINTS, 1)?;
    for shape in [
        POINTS,
        "ST_Point(500 * sin(id % 30) + random_normal(), 500 * cos(id % 30 * 7) + random_normal())",
        "ST_Expand(ST_Point(random() * 1000, random() * 1000), random() ^ 40 * 30)",
        "ST_Expand(ST_Point(random() * 1000, random() * 1000), 40, 0)",
        "ST_Point(round(random() * 25), round(random() * 25))",
        "ST_Expand(ST_Point(id % 20, 0), random() ^ 8 * 5)",
    ] {
        create_shapes(&mut session, "", shape, 100_000)?;
        let mut buffer_counts = Vec::new();
        for is_enabled in [false, true] {
            session.run_script(&format!(
                "SET pagestage.parallel_gist_build = {is_enabled}; {CREATE_INDEX}; BEGIN"
            ))?;
            let query = "SELECT pg_stat_get_xact_blocks_fetched('shapes_index'::regclass)";
            let initial_count: i64 = session.query_value(query)?;
            session.query_with_index::<i64>(
                "shapes_index",
                "SELECT (SELECT count(*) FROM shapes WHERE shape && ST_Expand(target.shape, 0.1))
                 FROM shapes AS target WHERE id <= 500",
            )?;
            buffer_counts.push(session.query_value::<i64>(query)? - initial_count);
            session.run_script("COMMIT; DROP INDEX shapes_index")?;
        }
        assert!(
            (1000..=buffer_counts[0] * 105 / 100).contains(&buffer_counts[1]),
            "{buffer_counts:?} for {shape}"
        );
    }
    Ok(())
}

#[test]
fn worker_reports_a_broken_hot_chain() -> Result<()> {
    let (testbed, mut session) = start_with_shapes(POINTS, 20_000)?;
    let mut reader = testbed.connect()?;
    reader.run_script("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT")?;
    session.run_statement("UPDATE shapes SET shape = ST_Point(0, 0) WHERE id = 20000")?;
    // The workers scan the whole table while the leader is paused.
    let pause = testbed.arm_point("postgres.gist.workers_launched", Action::Pause)?;
    let build = BackgroundScript::start(&testbed, CREATE_INDEX)?;
    wait_until(
        &mut session,
        "count(*) = 3 FROM pg_stat_activity WHERE wait_event = 'ParallelCreateIndexScan'",
    )?;
    drop(pause);
    build.join()?;
    assert!(session.query_value::<bool>(
        "SELECT indcheckxmin FROM pg_index WHERE indexrelid = 'shapes_index'::regclass"
    )?);
    compare_with_stock(&mut session, "shapes_index", DEFINITION).map(drop)
}

#[test]
fn plain_rebuild_has_the_dead_rows_that_a_snapshot_can_see() -> Result<()> {
    let (testbed, mut session) = start_with_shapes(POINTS, 20_000)?;
    session.run_script(&format!(
        "{CREATE_INDEX}; DELETE FROM shapes WHERE id % 4 = 0"
    ))?;
    let mut reader = testbed.connect()?;
    reader.run_script("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT")?;
    session.run_script("DELETE FROM shapes WHERE id % 4 = 1; REINDEX INDEX shapes_index")?;
    assert_eq!(
        compare_with_stock(&mut session, "shapes_index", DEFINITION)?,
        15_000
    );
    let source = "shapes WHERE shape && ST_MakeEnvelope(0, 0, 1000, 1000)";
    assert_eq!(reader.compare_scans("shapes_index", source)?, 15_000);
    Ok(())
}

#[test]
fn progress_view_shows_each_phase() -> Result<()> {
    let (testbed, mut session) = start_with_shapes(POINTS, 20_000)?;
    let scan_pause = testbed.arm_point("postgres.gist.table_scanned", Action::Pause)?;
    let write_pause = testbed.arm_point("postgres.gist.blocks_reserved", Action::Pause)?;
    let build = BackgroundScript::start(&testbed, CREATE_INDEX)?;
    for (condition, pause) in [
        (
            "phase = 'building index: scanning table' AND blocks_done > 0",
            scan_pause,
        ),
        (
            "phase = 'building index: writing leaf pages' AND tuples_total = 20000",
            write_pause,
        ),
    ] {
        wait_until(
            &mut session,
            &format!("EXISTS (SELECT FROM pg_stat_progress_create_index WHERE {condition})"),
        )?;
        drop(pause);
    }
    build.join()
}

#[test]
fn failed_build_leaves_no_files_or_workers() -> Result<()> {
    let (testbed, mut session) = start_with_shapes(POINTS, 40_000)?;
    for point in [
        "postgres.gist.table_scanned",
        "postgres.gist.blocks_reserved",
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
            wait_until(&mut session, &format!("EXISTS (SELECT FROM {target})"))?;
            session.run_statement(&format!("SELECT {function}(pid) FROM {target} LIMIT 1"))?;
            drop(pause);
            assert_eq!(build.join_error()?, expected_code, "{function} at {point}");
            wait_for_cleanup(&testbed, &mut session)?;
        }
    }
    for worker_count in [0, 3] {
        session.run_script(&format!(
            "SET max_parallel_maintenance_workers = {worker_count};
             SET maintenance_work_mem = '64kB'; SET temp_file_limit = '100kB'"
        ))?;
        let error = session.expect_error(CREATE_INDEX)?;
        assert_eq!(error.code(), &SqlState::CONFIGURATION_LIMIT_EXCEEDED);
        wait_for_cleanup(&testbed, &mut session)?;
    }
    session.run_script(&format!("RESET temp_file_limit; {CREATE_INDEX}"))?;
    wait_for_cleanup(&testbed, &mut session)?;
    compare_with_stock(&mut session, "shapes_index", DEFINITION)?;
    testbed.check_consistency()
}

fn wait_for_cleanup(testbed: &Testbed, session: &mut Session) -> Result<()> {
    wait_until(
        session,
        "NOT EXISTS (SELECT FROM pg_stat_activity WHERE backend_type = 'parallel worker')
         AND NOT EXISTS (SELECT FROM pg_ls_dir('base/pgsql_tmp'))",
    )?;
    testbed.wait_for_empty_staging()
}

#[test]
fn error_of_an_expression_keeps_its_context() -> Result<()> {
    let (testbed, mut session) = start_with_shapes(POINTS, 20_000)?;
    session.run_statement(
        "CREATE FUNCTION locate_row(id int) RETURNS geometry IMMUTABLE PARALLEL SAFE LANGUAGE plpgsql
         AS 'BEGIN RETURN public.ST_Point(1 / (id - 12345), id); END'",
    )?;
    for worker_count in [0, 3] {
        session.run_statement(&format!(
            "SET max_parallel_maintenance_workers = {worker_count}"
        ))?;
        let error = session.expect_error("CREATE INDEX ON shapes USING gist (locate_row(id))")?;
        assert_eq!(error.code(), &SqlState::DIVISION_BY_ZERO);
        assert!(
            error
                .where_()
                .is_some_and(|context| context.contains("locate_row"))
        );
    }
    testbed.check_consistency()
}

#[test]
fn concurrent_rebuilds_under_updates_reach_a_standby_and_survive_a_crash() -> Result<()> {
    let (mut testbed, mut session) = start_with_shapes(MIXED_SHAPES, 30_000)?;
    session.run_script(&format!(
        "ALTER TABLE shapes ADD PRIMARY KEY (id), ADD update_count int; {CREATE_INDEX}"
    ))?;
    let standby = testbed.start_standby("standby", "")?;
    for settings in [
        "SET maintenance_work_mem = '256kB'",
        "SET pagestage.staging = off",
    ] {
        let script = format!("{settings}; REINDEX INDEX CONCURRENTLY shapes_index");
        let build = BackgroundScript::start(&testbed, &script)?;
        for step in (0..).take_while(|_| !build.thread.is_finished()) {
            let id = step * 7919 % 30_000;
            session.run_script(&format!(
                "UPDATE shapes SET update_count = {step} WHERE id BETWEEN {id} AND {id} + 3;
                 UPDATE shapes SET shape = ST_Point({step} % 70, 1) WHERE id = {id} + 2"
            ))?;
        }
        build.join()?;
        compare_scans(&mut standby.wait_for_replay(&mut session)?)?;
        testbed.server.kill_and_restart()?;
        session = testbed.connect()?;
        compare_scans(&mut session)?;
        let tuples = read_leaf_tuples(&mut session, "shapes_index")?;
        assert!(tuples.windows(2).all(|pair| pair[0][..6] != pair[1][..6]));
    }
    testbed.check_consistency()
}
