//! Concurrent builds on builders (B1-B8). `catch_ups::builders` tests them under writes.

mod failures;
mod installations;
mod restored_store;

use nix::sys::signal::Signal;
use pagestage_fault::{Action, ArmedFault};
use pagestage_postgres_harness::{Builder, DATABASE, TIMEOUT, create_command, send_signal};

use super::*;

const CREATION: &str = "CREATE INDEX CONCURRENTLY items_name ON items (name)";
const SETTINGS: &str = "pagestage.build_location = builder\npagestage.min_builder_table_size = 0";

fn start_with_builder(settings: &str) -> Result<(Testbed, Session, Builder)> {
    let (testbed, session) = start_with_items(&format!("{SETTINGS}\n{settings}"))?;
    let builder = testbed.start_builder("first", &[])?;
    Ok((testbed, session, builder))
}

/// Starts `script`, whose job waits at the builder's `point` until the returned fault is dropped.
fn start_paused_job(
    testbed: &Testbed,
    builder: &Builder,
    script: &str,
    point: &str,
) -> Result<(BackgroundScript, ArmedFault)> {
    let pause = builder.arm_point(point, Action::Pause)?;
    let build = BackgroundScript::start(testbed, script)?;
    (pause.wait_for_hit(TIMEOUT))
        .with_context(|| testbed.server.read_log_tail() + &builder.read_log_tail())?;
    Ok((build, pause))
}

fn run_build_command(testbed: &Testbed, arguments: &[&str]) -> Result<String> {
    let mut command = create_command("pagestage");
    command.arg("build").args(arguments);
    run_command(
        command
            .arg("--cluster")
            .arg(testbed.cluster.get_directory()),
    )
}

fn wait_for_row(session: &mut Session, source: &str) -> Result<()> {
    wait_until(session, &format!("EXISTS (SELECT FROM {source})"))
}

/// Checks the index `items_name` against its table.
fn check_index(session: &mut Session) -> Result<()> {
    let row_count = session.compare_scans("items_name", "items WHERE name > ''")?;
    assert_eq!(row_count as i64, ITEM_COUNT);
    session.run_amcheck()
}

#[test]
fn builder_with_its_own_certificate_builds_an_index_that_a_standby_and_a_restore_read() -> Result<()>
{
    let mut testbed = Testbed::create_with_store(SETTINGS, true, "")?;
    let issue_certificate = |role: &str| {
        let directory = testbed.directory.get_path().join(role);
        let mut command = create_command("pagestage");
        command.args(["cluster", "issue-certificate", "--roles", role]);
        command.arg("--dir").arg(testbed.cluster.get_directory());
        run_command(command.arg("--output").arg(&directory)).map(|_| directory)
    };
    let [writer_files, builder_files, standby_files] =
        ["writer-0", "builder-0", "standby-0"].map(issue_certificate);
    let settings = format!("pagestage.cluster = '{}'", writer_files?.display());
    testbed.server.append_settings(&settings)?;
    testbed.start_server()?;
    let mut session = testbed.connect()?;
    session.run_script(&format!(
        "CREATE TABLE items (id int, name text); {}",
        format_insert("items", 1, ITEM_COUNT)
    ))?;

    let directory = testbed.directory.get_path();
    let mut refused = Builder::new(
        directory.join("refused"),
        &standby_files?,
        &["--database", "0"],
    )?;
    refused.spawn()?;
    assert!(!refused.wait_for_exit()?.success());
    assert!(
        refused
            .read_log()
            .contains("role standby-0 may not build for database 0")
    );

    // Without `--database`, it serves those of its certificate.
    let mut builder = Builder::new(directory.join("first"), &builder_files?, &[])?;
    builder.spawn()?;
    let standby = testbed.start_standby("standby", "")?;
    let wal_position = session.get_wal_position()?;
    session.run_statement(CREATION)?;
    assert_eq!(builder.count_builds(&testbed.server.read_log()), 1);
    let index_bytes: i64 = session.query_value("SELECT pg_relation_size('items_name')")?;
    assert!(session.get_wal_position()? - wal_position < index_bytes / 10);
    assert_eq!(session.get_statistic("staged_page_writes")?, 0);
    let statistics = "SELECT reltuples::bigint FROM pg_class WHERE relname LIKE 'items%'";
    assert_eq!(session.query_column::<i64>(statistics)?, [ITEM_COUNT; 2]);
    check_index(&mut session)?;
    let mut standby_session = standby.wait_for_replay(&mut session)?;
    standby_session.run_statement("SELECT bt_index_check('items_name', true)")?;
    builder.stop()?;
    builder.wait_for_cleanup()?;

    testbed.server.kill_and_restart()?;
    check_index(&mut testbed.connect()?)
}

#[test]
fn views_show_the_builder_and_its_progress_while_the_primary_holds_no_snapshot() -> Result<()> {
    let (testbed, mut session, builder) = start_with_builder("")?;
    let upload_pause = builder.arm_point("postgres.job.upload_started", Action::Pause)?;
    let (build, pause) =
        start_paused_job(&testbed, &builder, CREATION, "postgres.job.pages_written")?;
    wait_for_row(
        &mut session,
        &format!(
            "pagestage_builds JOIN pg_stat_activity USING (pid) JOIN pg_stat_progress_create_index p USING (pid)
             WHERE pid = {} AND builder = 'first' AND index_name = 'public.items_name'
             AND total_bytes > 1e6 AND tuples_done = {ITEM_COUNT} AND p.phase LIKE '%loading tuples%'
             AND wait_event = 'PagestageBuilder' AND backend_xmin IS NULL AND backend_xid IS NULL",
            build.pid
        ),
    )?;
    assert_eq!(
        session.query_column::<bool>("SELECT is_free FROM pagestage_builders")?,
        [false]
    );
    let build_id: String = session.query_value("SELECT build_id FROM pagestage_builds")?;
    retry_until_ok(|| {
        let list = run_build_command(&testbed, &["list"])?;
        ensure!(
            list.contains("public.items_name, on builder first"),
            "{list}"
        );
        Ok(())
    })?;

    // An operator's controls reach the builder.
    run_build_command(&testbed, &["pause", &build_id])?;
    drop((pause, upload_pause));
    let paused_build = "pagestage_builds WHERE phase = 'uploading' AND wait_reason = 'paused'";
    wait_for_row(
        &mut session,
        &format!("{paused_build} AND published_bytes = 0"),
    )?;
    run_build_command(&testbed, &["resume", &build_id])?;
    build.join()?;
    let history =
        "pagestage_build_history WHERE index_name = 'public.items_name' AND outcome = 'committed'";
    wait_for_row(
        &mut session,
        &format!("{history} AND total_bytes = pg_relation_size('items_name')"),
    )?;
    check_index(&mut session)
}

#[test]
fn location_decides_between_a_builder_a_wait_and_a_local_build() -> Result<()> {
    let (testbed, mut session) = start_with_items(SETTINGS)?;
    session
        .run_script("CREATE TABLE others AS TABLE items; CREATE INDEX others_id ON others (id)")?;
    let format_rebuild = |location| {
        format!("SET pagestage.build_location = {location}; REINDEX INDEX CONCURRENTLY others_id")
    };
    session.run_script(&format_rebuild("auto"))?;

    let waiting_build = BackgroundScript::start(&testbed, CREATION)?;
    wait_for_row(
        &mut session,
        "pagestage_builds WHERE wait_reason = 'builder'",
    )?;
    let directory = testbed.directory.get_path().join("first");
    let mut builder = Builder::new(
        directory,
        testbed.cluster.get_directory(),
        &["--database", "0"],
    )?;
    let pause = builder.arm_point("postgres.job.pages_written", Action::Pause)?;
    builder.spawn()?;
    pause.wait_for_hit(TIMEOUT)?;
    // The only builder is busy.
    session.run_script(&format_rebuild("auto"))?;
    drop(pause);
    waiting_build.join()?;
    let count_builds = || builder.count_builds(&testbed.server.read_log());
    assert_eq!(count_builds(), 1);

    // The slot is free as soon as the previous build has committed.
    for expected_count in [2, 3] {
        session.run_script(&format_rebuild("auto"))?;
        assert_eq!(count_builds(), expected_count);
    }
    session.run_script(&format!(
        "{}; SET pagestage.min_builder_table_size = '1GB'; {}; SET pagestage.build_location = builder;
         REINDEX INDEX others_id; CREATE INDEX CONCURRENTLY ON others USING brin (id);
         CREATE INDEX CONCURRENTLY ON others (id) TABLESPACE pg_default;
         CREATE UNLOGGED TABLE unlogged AS TABLE items; CREATE INDEX CONCURRENTLY ON unlogged (id)",
        format_rebuild("local"),
        format_rebuild("auto")
    ))?;
    assert_eq!(count_builds(), 3);
    assert_eq!(
        session.count_rows("pagestage_build_history WHERE outcome = 'aborted'")?,
        0
    );
    check_index(&mut session)
}

#[test]
fn session_that_loses_the_race_for_the_only_builder_gets_it_afterwards() -> Result<()> {
    let (testbed, mut session, builder) = start_with_builder("")?;
    session.run_statement("CREATE TABLE others AS TABLE items")?;
    let rule = pagestage_fault::Rule::once(Action::Pause);
    let choice =
        (testbed.server.enable_faults()?).arm_point("postgres.job.builder_chosen", rule)?;
    let loser = BackgroundScript::start(&testbed, CREATION)?;
    choice.wait_for_hit(TIMEOUT)?;
    let script = "CREATE INDEX CONCURRENTLY ON others (id)";
    let (winner, pause) =
        start_paused_job(&testbed, &builder, script, "postgres.job.pages_written")?;
    drop(choice);
    wait_for_row(
        &mut session,
        "pagestage_builds WHERE wait_reason = 'builder'",
    )?;
    drop(pause);
    winner.join()?;
    wait_for_row(
        &mut session,
        "pg_index WHERE indexrelid = 'items_name'::regclass AND indisvalid",
    )?;
    loser.join()?;
    assert_eq!(builder.count_builds(&testbed.server.read_log()), 2);
    check_index(&mut session)
}

#[test]
fn partitions_are_built_on_several_builders_at_once() -> Result<()> {
    let (testbed, mut session, first) = start_with_builder("")?;
    let second = testbed.start_builder("second", &["--jobs", "2"])?;
    session.run_statement("CREATE TABLE parts (LIKE items) PARTITION BY HASH (id)")?;
    for remainder in 0..3 {
        session.run_statement(&format!(
            "CREATE TABLE parts_{remainder} PARTITION OF parts FOR VALUES WITH (MODULUS 3, REMAINDER {remainder})"
        ))?;
    }
    session.run_script("INSERT INTO parts TABLE items; CREATE INDEX ON parts (name)")?;
    let pauses = [&first, &second].map(|builder| {
        let rule = pagestage_fault::Rule::always(Action::Pause);
        anyhow::Ok(
            builder
                .get_faults()?
                .arm_point("postgres.job.pages_written", rule)?,
        )
    });
    let builds = [0, 1, 2].map(|remainder| {
        let script = format!("REINDEX INDEX CONCURRENTLY parts_{remainder}_name_idx");
        BackgroundScript::start(&testbed, &script)
    });
    wait_until(
        &mut session,
        "(SELECT count(builder) = 3 FROM pagestage_builds WHERE total_bytes > 0)",
    )?;
    drop(pauses);
    builds.into_iter().try_for_each(|build| build?.join())?;
    let log = testbed.server.read_log();
    assert_eq!(
        [first.count_builds(&log), second.count_builds(&log)],
        [1, 2]
    );
    testbed.check_consistency()
}

#[test]
fn builder_serves_the_primaries_of_two_databases_in_turn() -> Result<()> {
    let (testbed, mut session) = start_with_items(SETTINGS)?;
    let mut other = Server::initialize_with_checksums(testbed.directory.get_path().join("other"))?;
    other.append_settings(&format!(
        "{}\n{SETTINGS}\npagestage.database = 1\nmax_connections = 150",
        testbed.format_store_settings()
    ))?;
    other.start()?;
    let mut other_session = other.connect()?;
    other_session.run_script(&format!(
        "SET allow_in_place_tablespaces = on; CREATE TABLESPACE pagestage LOCATION '';
         ALTER DATABASE postgres SET default_tablespace = pagestage; SET default_tablespace = pagestage;
         CREATE EXTENSION pagestage; CREATE EXTENSION amcheck;
         CREATE TABLE items (id int, name text); {}",
        format_insert("items", 1, ITEM_COUNT)
    ))?;
    let builder = testbed.start_builder("first", &["--database", "1"])?;

    let (build, pause) =
        start_paused_job(&testbed, &builder, CREATION, "postgres.job.pages_written")?;
    let other_build = BackgroundScript::start_in(other.connect()?, CREATION)?;
    wait_for_row(
        &mut other_session,
        "pagestage_builds WHERE wait_reason = 'builder'",
    )?;
    wait_for_row(&mut other_session, "pagestage_builders WHERE NOT is_free")?;
    drop(pause);
    build.join()?;
    other_build.join()?;
    for (server, session) in [
        (&testbed.server, &mut session),
        (&other, &mut other_session),
    ] {
        assert_eq!(builder.count_builds(&server.read_log()), 1);
        assert_eq!(
            session.count_rows("pagestage_build_history WHERE outcome = 'aborted'")?,
            0
        );
        check_index(session)?;
    }
    builder.wait_for_cleanup()
}

#[test]
fn errors_of_the_rows_equal_those_of_a_local_build() -> Result<()> {
    let (testbed, mut session, builder) = start_with_builder("")?;
    session.run_statement(
        "CREATE FUNCTION check_id(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
             IF id = 7 THEN RAISE 'é %', id USING HINT = 'a hint', COLUMN = 'id'; END IF; RETURN id;
         END $$;
         INSERT INTO items VALUES (9, 'duplicate')",
    )?;
    // The creation has cached the function's name as that session's search path shows it.
    let mut session = testbed.connect()?;
    session.run_statement("SET max_parallel_maintenance_workers = 0")?;
    for statement in [
        "CREATE UNIQUE INDEX CONCURRENTLY failing ON items (id)",
        "CREATE INDEX CONCURRENTLY failing ON items ((1 / (id - 5)))",
        "CREATE INDEX CONCURRENTLY failing ON items (check_id(id))",
    ] {
        let [actual, expected] = ["builder", "local"].map(|location| {
            session.run_statement(&format!("SET pagestage.build_location = {location}"))?;
            let error = session.expect_error(statement)?;
            session.run_statement("DROP INDEX failing")?;
            let fields = [
                Some(error.code().code()),
                Some(error.message()),
                error.detail(),
                error.hint(),
                error.where_(),
                error.schema(),
                error.table(),
                error.column(),
                error.constraint(),
            ];
            anyhow::Ok(format!("{fields:?}"))
        });
        assert_eq!(actual?, expected?);
    }
    assert_eq!(builder.read_log().matches("a job begins").count(), 3);
    assert!(!testbed.server.read_log().contains("has not built"));
    builder.wait_for_cleanup()?;
    testbed.check_consistency()
}

#[test]
fn build_runs_as_the_owner_with_the_settings_of_the_session() -> Result<()> {
    let (testbed, mut session) = start_with_items(SETTINGS)?;
    let builder = testbed.start_builder("first", &["--setting", "work_mem=7MB"])?;
    session.run_statement(
        "CREATE ROLE owner; ALTER TABLE items OWNER TO owner;
         ALTER DATABASE postgres SET default_transaction_isolation = serializable;
         CREATE FUNCTION report_context(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
             IF id = 1 THEN
                 RAISE WARNING 'context: %', concat_ws(' ', pg_is_in_recovery(), current_user,
                     current_setting('search_path'), current_setting('maintenance_work_mem'),
                     current_setting('work_mem'), current_setting('TimeZone'),
                     current_setting('application.mode'), current_setting('pagestage.parallel_gist_build'));
             END IF;
             RETURN id;
         END $$;
         SET maintenance_work_mem = '77MB'; SET work_mem = '1MB'; SET TimeZone = 'Asia/Tokyo';
         SET application.mode = 'it''s'; SET pagestage.parallel_gist_build = off",
    )?;
    session.run_statement("CREATE INDEX CONCURRENTLY ON items (report_context(id))")?;
    let log = testbed.server.read_log();
    let expected = "WARNING:  context: t owner pg_catalog, pg_temp 77MB 7MB Asia/Tokyo it's off";
    assert!(log.contains(expected), "{}", testbed.server.read_log_tail());
    assert_eq!(builder.count_builds(&log), 1);
    Ok(())
}

#[test]
fn replay_is_not_paused_while_it_locks_a_catalog() -> Result<()> {
    let (testbed, mut session, builder) = start_with_builder("")?;
    let lock_check = builder.arm_point("postgres.job.lock_found", Action::Trigger)?;
    let (build, pause) =
        start_paused_job(&testbed, &builder, CREATION, "postgres.job.pages_written")?;
    // The update causes a round, whose WAL has the lock. The primary's session has read this catalog.
    session.run_script(
        "UPDATE items SET name = name || 'x' WHERE id % 10 = 0; BEGIN; LOCK pg_extension",
    )?;
    drop(pause);
    lock_check.wait_for_hit(TIMEOUT)?;
    session.run_statement("COMMIT")?;
    build.join()?;
    assert_eq!(builder.count_builds(&testbed.server.read_log()), 1);
    check_index(&mut session)
}

#[test]
fn invalid_arguments_and_a_used_directory_are_refused() -> Result<()> {
    let (testbed, _session, _builder) = start_with_builder("")?;
    let database = DATABASE.to_string();
    for (arguments, expected) in [
        (
            &["--database", &database][..],
            "another builder uses directory",
        ),
        (&[], "pass --database"),
        (
            &["--database", "0", "--jobs", "0"],
            "0 is not from 1 to 1024",
        ),
        (
            &["--database", "0", "--name", "a b"],
            "is not 1 to 64 ASCII letters",
        ),
        (
            &["--database", "0", "--setting", "work_mem"],
            "is not NAME=VALUE",
        ),
        (
            &["--database", "0", "--setting", "a\nb=1"],
            "is not the name of a parameter",
        ),
    ] {
        let mut command = create_command("pagestage");
        command.args(["postgres", "builder"]).args(arguments);
        command
            .arg("--cluster")
            .arg(testbed.cluster.get_directory());
        command
            .arg("--directory")
            .arg(testbed.directory.get_path().join("first"));
        assert_fails_with(run_command(&mut command), expected);
    }
    Ok(())
}

#[test]
fn processes_and_files_of_a_job_end_with_its_killed_postmaster() -> Result<()> {
    let (testbed, mut session, mut builder) = start_with_builder("pagestage.builder_timeout = 1h")?;
    let (build, pause) =
        start_paused_job(&testbed, &builder, CREATION, "postgres.job.pages_written")?;
    let worker = procfs::process::Process::new(pause.wait_for_hit(TIMEOUT)? as i32)?;
    send_signal(worker.stat()?.ppid as u32, Signal::SIGKILL)?;
    retry_until_ok(|| {
        ensure!(!worker.is_alive(), "worker {} still runs", worker.pid);
        Ok(())
    })?;
    drop(pause);
    build.join()?;
    assert_eq!(builder.count_builds(&testbed.server.read_log()), 1);
    builder.wait_for_cleanup()?;
    builder.stop()?;
    check_index(&mut session)
}
