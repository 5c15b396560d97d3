//! A concurrent build that is validated from the insertion log has each row exactly once (P7, V1-V6).

mod builders;
mod fallbacks;
mod seeded_bugs;
mod unique_indexes;

use pagestage_fault::{Action, ArmedFault, Rule};
use pagestage_postgres_harness::TIMEOUT;
use pagestage_postgres_harness::rebuild_run::schema::{self, INDEX_KINDS, IndexKind};
use pagestage_postgres_harness::rebuild_run::{RebuildOptions, run_rebuilds};

use super::*;

const ROW_COUNT: i32 = 4000;
/// The points at which a staged build is paused before its second wait for writers, in order.
const BUILD_POINTS: [&str; 5] = [
    "postgres.build.staged",
    "postgres.catch_up.scan_started",
    "postgres.catch_up.round_started",
    "postgres.build.pages_written",
    "postgres.catch_up.published_round_started",
];
const VALIDATION_POINT: &str = "postgres.catch_up.validation_started";

/// Returns a testbed with the tables of [`schema`], of which `places` has the indexes `kinds`.
fn start_with_places(settings: &str, kinds: &[IndexKind]) -> Result<(Testbed, Session)> {
    let testbed = Testbed::start(&format!(
        "autovacuum = off\nmax_prepared_transactions = 2\n{settings}"
    ))?;
    let mut session = testbed.connect()?;
    schema::create_tables(&mut session, 1..=ROW_COUNT)?;
    for kind in kinds {
        session.run_statement(&kind.format_creation("places", ""))?;
    }
    Ok((testbed, session))
}

fn arm_always(testbed: &Testbed, point: &str, action: Action) -> Result<ArmedFault> {
    let faults = testbed.server.enable_faults()?;
    Ok(faults.arm_point(point, Rule::always(action))?)
}

/// Starts `script`, which waits at `point` until the returned fault is dropped.
fn start_paused(
    testbed: &Testbed,
    script: &str,
    point: &str,
) -> Result<(BackgroundScript, ArmedFault)> {
    let pause = testbed.arm_point(point, Action::Pause)?;
    let build = BackgroundScript::start(testbed, script)?;
    pause.wait_for_hit(TIMEOUT)?;
    Ok((build, pause))
}

fn wait_for_phase(session: &mut Session, phase: &str) -> Result<()> {
    let source = format!("pg_stat_progress_create_index WHERE phase = '{phase}'");
    wait_until(session, &format!("EXISTS (SELECT FROM {source})"))
}

/// Returns the early rows, the late rows, the validations and the fallbacks so far.
fn read_counters(session: &mut Session) -> Result<[i64; 4]> {
    let [early, late, validations, fallbacks] =
        ["early_rows", "late_rows", "validations", "fallbacks"]
            .map(|name| session.get_statistic(&format!("catch_up_{name}")));
    Ok([early?, late?, validations?, fallbacks?])
}

/// Changes each row of `places` in at most one transaction, so no later change repairs an omission.
struct Writers<'a> {
    testbed: &'a Testbed,
    session: Session,
    open_session: Session,
    next_id: i32,
}

impl<'a> Writers<'a> {
    fn connect(testbed: &'a Testbed) -> Result<Self> {
        Ok(Self {
            testbed,
            session: testbed.connect()?,
            open_session: testbed.connect()?,
            next_id: 1,
        })
    }

    /// Returns statements that make each kind of change, in `subtransaction_count` subtransactions.
    fn format_changes(&mut self, subtransaction_count: i32) -> String {
        let (first_id, copy_id) = (self.next_id, self.next_id + subtransaction_count);
        self.next_id = copy_id + 5;
        assert!(self.next_id < ROW_COUNT);
        let copy = schema::format_copy(&self.testbed.server, "places", copy_id..=copy_id + 4);
        format!("CALL change_rows('places', {first_id}, {copy_id} - 1, 0); {copy}")
    }

    /// Leaves a prepared transaction, and an open one with too many subtransactions for a snapshot.
    fn begin_transactions(&mut self) -> Result<()> {
        let script = format!("BEGIN; {}", self.format_changes(100));
        self.open_session.run_script(&script)?;
        for outcome in ["PREPARE TRANSACTION 'changes'", "ROLLBACK", "COMMIT"] {
            let script = format!("BEGIN; {}; {outcome}", self.format_changes(20));
            self.session.run_script(&script)?;
        }
        Ok(())
    }

    fn end_transactions(&mut self) -> Result<()> {
        let script = format!("{}; COMMIT", self.format_changes(20));
        self.open_session.run_script(&script)?;
        self.session.run_statement("COMMIT PREPARED 'changes'")
    }
}

/// Runs the concurrent build in `script` while transactions begin and end between any two of its steps.
fn build_under_writes(testbed: &Testbed, script: &str) -> Result<()> {
    let (mut writers, mut session) = (Writers::connect(testbed)?, testbed.connect()?);
    let pauses = BUILD_POINTS.map(|point| testbed.arm_point(point, Action::Pause));
    let validation_pause = testbed.arm_point(VALIDATION_POINT, Action::Pause)?;
    writers.begin_transactions()?;
    let build = BackgroundScript::start(testbed, script)?;
    wait_for_phase(&mut session, "waiting for writers before build")?;
    writers.end_transactions()?;
    // Returns false if the build has failed instead.
    let wait_for_pause = |pause: &ArmedFault| {
        retry_until_ok(|| {
            ensure!(
                pause.count_hits() > 0 || build.thread.is_finished(),
                "timeout"
            );
            Ok(pause.count_hits() > 0)
        })
    };
    for (point_index, pause) in pauses.into_iter().enumerate() {
        let pause = pause?;
        if !wait_for_pause(&pause)? {
            return build.join();
        }
        if point_index > 0 {
            writers.end_transactions()?;
        }
        writers.begin_transactions()?;
    }
    wait_for_phase(&mut session, "waiting for writers before validation")?;
    // The index is ready, so this writer maintains it.
    session.run_script(&writers.format_changes(20))?;
    writers.end_transactions()?;
    if wait_for_pause(&validation_pause)? {
        writers.begin_transactions()?;
        writers.end_transactions()?;
    }
    drop(validation_pause);
    build.join()
}

fn check_each_kind(settings: &str) -> Result<()> {
    let (testbed, mut session) = start_with_places(settings, &[])?;
    for kind in INDEX_KINDS {
        let [early, late, validations, fallbacks] = read_counters(&mut session)?;
        build_under_writes(&testbed, &kind.format_creation("places", "CONCURRENTLY"))?;
        kind.compare_with_table(&mut session, "places")?;
        schema::check_btrees(&mut session, "places")?;
        let actual = read_counters(&mut session)?;
        if kind.name == "brin" {
            assert_eq!(actual, [early, late, validations, fallbacks + 1]);
        } else {
            assert!(
                actual[0] > early && actual[1] > late,
                "{kind:?}: {actual:?}"
            );
            assert_eq!(actual[2..], [validations + 1, fallbacks], "{kind:?}");
        }
    }
    testbed.check_consistency()
}

#[test]
fn each_kind_of_index_gets_the_rows_of_every_step() -> Result<()> {
    check_each_kind("max_parallel_maintenance_workers = 0")
}

#[test]
fn parallel_builds_agree_with_stock_validation() -> Result<()> {
    check_each_kind("pagestage.validation = verify\nmaintenance_work_mem = 256MB")
}

#[test]
fn parallel_gist_build_catches_up() -> Result<()> {
    let kind = IndexKind::find("gist");
    let settings = "maintenance_work_mem = 256MB";
    let (testbed, mut session) = start_with_places(settings, &[kind])?;
    for (worker_count, validation) in [(0, "log"), (2, "log"), (2, "verify")] {
        let script = format!(
            "SET max_parallel_maintenance_workers = {worker_count};
             SET pagestage.validation = {validation}; REINDEX INDEX CONCURRENTLY places_gist"
        );
        build_under_writes(&testbed, &script)?;
        kind.compare_with_table(&mut session, "places")?;
    }
    assert_eq!(read_counters(&mut session)?[2..], [3, 0]);
    Ok(())
}

/// The table and the index are far larger than the shared buffers, and there is no page cache.
#[test]
fn rows_of_the_publish_cost_no_round_trip_each() -> Result<()> {
    let settings = "pagestage.page_cache_size = 0";
    let (testbed, mut session) = start_with_items(settings)?;
    session.run_script(&format_insert("items", ITEM_COUNT + 1, 10 * ITEM_COUNT))?;
    session.run_script("DELETE FROM items WHERE id % 100 = 0; VACUUM items")?;
    for point in [BUILD_POINTS[3], BUILD_POINTS[4]] {
        // The rows fill gaps all over the table. A row of an open transaction is left to the validation.
        let (build, pause) = start_paused(
            &testbed,
            "CREATE INDEX CONCURRENTLY names ON items (name)",
            point,
        )?;
        let mut writer = testbed.connect()?;
        writer.run_script(&format!("BEGIN; {}", format_insert("items", -1000, -1)))?;
        let is_validated_late = point == BUILD_POINTS[4];
        if !is_validated_late {
            writer.run_statement("COMMIT")?;
        }
        let late_row_count = read_counters(&mut session)?[1];
        let read_count = session.get_statistic("unprefetched_reads")?;
        drop(pause);
        if is_validated_late {
            wait_for_phase(&mut session, "waiting for writers before validation")?;
            writer.run_statement("COMMIT")?;
        }
        build.join()?;
        let read_count = session.get_statistic("unprefetched_reads")? - read_count;
        assert_eq!(read_counters(&mut session)?[1] - late_row_count, 1000);
        println!("{point}: {read_count} reads waited for the store");
        assert!(
            read_count < 200,
            "{point}: {read_count} reads waited for the store"
        );
        testbed.check_consistency()?;
        session.run_statement("DROP INDEX names")?;
    }
    Ok(())
}

#[test]
fn builds_in_stricter_isolation_levels_catch_up() -> Result<()> {
    let kind = IndexKind::find("btree");
    let (testbed, mut session) = start_with_places("", &[kind])?;
    for level in ["repeatable read", "serializable"] {
        let script = format!(
            "SET default_transaction_isolation = '{level}'; REINDEX INDEX CONCURRENTLY places_btree"
        );
        build_under_writes(&testbed, &script)?;
        kind.compare_with_table(&mut session, "places")?;
    }
    assert_eq!(read_counters(&mut session)?[2..], [2, 0]);
    Ok(())
}

#[test]
fn toast_index_gets_the_values_of_every_step() -> Result<()> {
    let (testbed, mut session) = start_with_places("", &[])?;
    let index: String = session.query_value(
        "SELECT reltoastrelid::regclass || '_index' FROM pg_class WHERE relname = 'places'",
    )?;
    build_under_writes(&testbed, &format!("REINDEX INDEX CONCURRENTLY {index}"))?;
    schema::check_btrees(&mut session, "places")?;
    assert!(matches!(read_counters(&mut session)?, [(1..), (1..), 1, 0]));
    Ok(())
}

/// The first index is ready while the others are built, and all read one log.
#[test]
fn indexes_of_one_statement_share_a_log_that_spills_to_a_file() -> Result<()> {
    let (mut testbed, mut session) = start_with_places("", &INDEX_KINDS[..9])?;
    let standby = testbed.start_standby("standby", "")?;
    let faults = testbed.server.enable_faults()?;
    let rule = Rule::once(Action::Pause).with_skip_count(1);
    let first_pause = testbed.arm_point("postgres.catch_up.round_started", Action::Pause)?;
    let second_pause = faults.arm_point("postgres.build.pages_written", rule)?;
    let script = "SET maintenance_work_mem = '1MB'; REINDEX TABLE CONCURRENTLY places";
    let build = BackgroundScript::start(&testbed, script)?;
    for (pause, first_id) in [(first_pause, 10_001), (second_pause, 20_001)] {
        pause.wait_for_hit(TIMEOUT)?;
        session.run_statement(&format!(
            "INSERT INTO places SELECT * FROM generate_rows({first_id}, {first_id} + 2999)"
        ))?;
        assert_eq!(list_log_files(&testbed)?.len(), 1);
    }
    build.join()?;
    assert_eq!(read_counters(&mut session)?, [3000, 3000, 11, 0]);
    assert!(list_log_files(&testbed)?.is_empty());
    let mut reader = standby.wait_for_replay(&mut session)?;
    testbed.server.kill_and_restart()?;
    for kind in &INDEX_KINDS[..9] {
        kind.compare_with_table(&mut reader, "places")?;
        kind.compare_with_table(&mut testbed.connect()?, "places")?;
    }
    testbed.check_consistency()
}

fn list_log_files(testbed: &Testbed) -> Result<Vec<std::path::PathBuf>> {
    let directory = testbed.server.get_data_directory().join("base/pgsql_tmp");
    let mut paths = Vec::new();
    for entry in std::fs::read_dir(directory)? {
        let path = entry?.path();
        paths.extend(
            path.to_string_lossy()
                .contains("insertions")
                .then_some(path.clone()),
        );
    }
    Ok(paths)
}

/// Page splits in staging have no WAL, and must leave a tree that later readers and writers can use.
#[test]
fn early_rows_split_pages_without_wal() -> Result<()> {
    let (testbed, mut session) = start_with_places("", &[])?;
    for kind in &INDEX_KINDS[..9] {
        let script = kind.format_creation("places", "CONCURRENTLY");
        let (build, pause) = start_paused(&testbed, &script, "postgres.catch_up.round_started")?;
        let row_count = if kind.name == "hnsw" { 4000 } else { 60_000 };
        session.run_statement(&format!(
            "INSERT INTO places SELECT * FROM generate_rows(10001, 10000 + {row_count})"
        ))?;
        let wal_start = session.get_wal_position()?;
        drop(pause);
        build.join()?;
        let wal_bytes = session.get_wal_position()? - wal_start;
        assert!(wal_bytes < 100_000, "{kind:?}: {wal_bytes} bytes of WAL");
        testbed.server.empty_page_cache()?;
        kind.compare_with_table(&mut session, "places")?;
        session.run_statement("INSERT INTO places SELECT * FROM generate_rows(5001, 8000)")?;
        kind.compare_with_table(&mut session, "places")?;
        session.run_amcheck()?;
        session.run_script(&format!(
            "DROP INDEX places_{}; TRUNCATE places;
             INSERT INTO places SELECT * FROM generate_rows(1, {ROW_COUNT})",
            kind.name
        ))?;
    }
    assert!(matches!(read_counters(&mut session)?, [_, 0, 9, 0]));
    Ok(())
}

/// The statement has opened the table's indexes before the new one is ready, and inserts afterwards.
#[test]
fn statement_that_spans_the_ready_flag_is_caught_up() -> Result<()> {
    let kind = IndexKind::find("btree");
    let (testbed, mut session) = start_with_places("pagestage.staging = off", &[])?;
    let script = kind.format_creation("places", "CONCURRENTLY");
    let (build, pause) = start_paused(&testbed, &script, "postgres.catch_up.scan_started")?;
    session.run_statement("SELECT pg_advisory_lock(5002)")?;
    // The lock on the other table makes the writer accept the invalidation of the index.
    let writer = BackgroundScript::start(
        &testbed,
        "INSERT INTO places SELECT * FROM generate_rows(5001, 5003)
         WHERE pg_advisory_lock(id) IS NOT NULL AND pg_relation_size('regions_0') + id > 0",
    )?;
    wait_until(
        &mut session,
        "EXISTS (SELECT FROM pg_locks WHERE NOT granted)",
    )?;
    drop(pause);
    wait_for_phase(&mut session, "waiting for writers before validation")?;
    session.run_statement("SELECT pg_advisory_unlock(5002)")?;
    writer.join()?;
    build.join()?;
    assert_eq!(read_counters(&mut session)?, [0, 3, 1, 0]);
    kind.compare_with_table(&mut session, "places")
}

#[test]
fn table_is_scanned_once() -> Result<()> {
    let (_testbed, mut session) = start_with_places("max_parallel_maintenance_workers = 0", &[])?;
    let mut count_scans = |validation: &str| {
        session.run_script(&format!(
            "SELECT pg_stat_force_next_flush(); SELECT pg_stat_reset();
             SET pagestage.validation = {validation}; REINDEX INDEX CONCURRENTLY places_pkey;
             SELECT pg_stat_force_next_flush()"
        ))?;
        session.query_value::<i64>("SELECT pg_stat_get_numscans('places'::regclass)")
    };
    assert_eq!([count_scans("scan")?, count_scans("log")?], [2, 1]);
    Ok(())
}

#[test]
fn loaded_rebuilds_match_their_tables() -> Result<()> {
    run_rebuilds(&RebuildOptions {
        rebuilds: 30,
        seed: 1,
        builders: false,
    })
}
