//! Statements wait through a store outage, and can be cancelled meanwhile.

mod transaction_ids;

use super::*;

#[test]
fn warnings_of_the_service_enter_the_server_log_without_escape_sequences() -> Result<()> {
    let (testbed, _session) = start_with_items("")?;
    testbed.begin_outage()?;
    let log = retry_until_ok(|| {
        Some(testbed.server.read_log())
            .filter(|log| log.contains("cannot renew the writer's lease"))
            .context("the service has logged no warning")
    })?;
    assert!(!log.contains('\x1b'), "{log}");
    Ok(())
}

#[test]
fn statements_wait_cancellably_and_then_continue() -> Result<()> {
    let (testbed, mut session) =
        start_with_items("pagestage.log_capacity = 1MB\npagestage.page_cache_size = 0")?;
    session.run_script("CREATE TABLE local TABLESPACE pg_default AS TABLE items; CREATE TABLE target (LIKE items); CHECKPOINT")?;
    testbed.begin_outage()?;

    session.run_statement("SET statement_timeout = '1s'")?;
    let statements = [
        "SELECT count(*) FROM items",
        "CREATE INDEX ON local (name)",
        "CREATE INDEX ON local (name) WHERE id < 100",
        "CREATE TABLE copy AS SELECT id FROM local",
        // The node's log is full from here on.
        "CREATE TABLE empty (id int)",
    ];
    for statement in statements {
        let error = session.expect_error(statement)?;
        assert_eq!(
            error.message(),
            "canceling statement due to statement timeout",
            "{statement}"
        );
    }
    session.run_statement("RESET statement_timeout")?;

    let [terminated, reader, writer] = [
        "TABLE items",
        "TABLE items",
        "INSERT INTO target TABLE local",
    ]
    .map(|script| BackgroundScript::start(&testbed, script));
    let terminated = terminated?;
    wait_until(
        &mut session,
        &format!(
            "EXISTS (SELECT FROM pg_stat_activity WHERE pid = {} AND wait_event = 'DataFileRead')",
            terminated.pid
        ),
    )?;
    session.run_statement(&format!("SELECT pg_terminate_backend({})", terminated.pid))?;
    assert!(terminated.join().is_err());

    testbed.cluster.up()?;
    reader?.join()?;
    writer?.join()?;
    assert_eq!(session.count_rows("target")?, ITEM_COUNT);
    assert_eq!(testbed.server.count_resets(), 0);
    // The checkpoint drops what the aborted transactions could not.
    session.run_statement("CHECKPOINT")?;
    testbed.check_consistency()
}

#[test]
fn cancel_ends_the_wait_of_a_local_commit_but_not_the_commit() -> Result<()> {
    let testbed = Testbed::start("")?;
    let mut session = testbed.connect()?;
    testbed.begin_outage()?;
    let creation = BackgroundScript::start(
        &testbed,
        "SET synchronous_commit = local; CREATE TABLE created (id int)",
    )?;
    wait_until(
        &mut session,
        "EXISTS (SELECT FROM pg_class WHERE relname = 'created')",
    )?;
    session.run_statement(&format!("SELECT pg_cancel_backend({})", creation.pid))?;
    creation.join()?;
    assert!(
        testbed
            .server
            .read_log()
            .contains("The transaction has committed.")
    );
    testbed.cluster.up()?;
    testbed.check_consistency()
}

#[test]
fn cancelled_commit_that_created_a_relation_is_not_acknowledged_but_completes() -> Result<()> {
    let testbed = Testbed::start("")?;
    let mut session = testbed.connect()?;
    testbed.begin_outage()?;
    let creation = BackgroundScript::start(&testbed, "CREATE TABLE created (id int)")?;
    wait_for_event(&mut session, &format!("pid = {}", creation.pid), "SyncRep")?;
    let is_visible = "EXISTS (SELECT FROM pg_class WHERE relname = 'created')";
    assert!(!session.query_value::<bool>(&format!("SELECT {is_visible}"))?);
    session.run_statement(&format!("SELECT pg_cancel_backend({})", creation.pid))?;
    assert!(creation.join().is_err());
    assert!(!session.query_value::<bool>(&format!("SELECT {is_visible}"))?);
    testbed.cluster.up()?;
    wait_until(&mut session, is_visible)?;
    session.run_statement("CHECKPOINT")?;
    testbed.check_consistency()
}

#[test]
fn statement_that_commits_several_times_waits_for_the_store_at_each_commit() -> Result<()> {
    let testbed = Testbed::start("")?;
    let mut session = testbed.connect()?;
    session.run_script(
        "SET default_tablespace = pg_default; CREATE TABLE first (id int); CREATE TABLE second (id int);
         CREATE INDEX concurrent ON first (id); CREATE SCHEMA other;
         CREATE INDEX plain ON second (id); ALTER TABLE second SET SCHEMA other",
    )?;
    let list_indexes = "SELECT oid, relname, relfilenode FROM pg_class WHERE relname ~ '^(concurrent|plain)' ORDER BY 1";
    let indexes = session.query_text(list_indexes)?;
    testbed.begin_outage()?;
    let mut scripts = Vec::new();
    for statement in [
        "REINDEX INDEX CONCURRENTLY concurrent",
        "REINDEX SCHEMA other",
    ] {
        let script = BackgroundScript::start(&testbed, statement)?;
        wait_for_event(&mut session, &format!("pid = {}", script.pid), "SyncRep")?;
        assert_eq!(session.query_text(list_indexes)?, indexes);
        scripts.push(script);
    }
    assert!(scripts.iter().all(|script| !script.thread.is_finished()));
    testbed.cluster.up()?;
    scripts.into_iter().try_for_each(BackgroundScript::join)?;
    assert_ne!(session.query_text(list_indexes)?, indexes);
    Ok(())
}

#[test]
fn wait_for_an_extension_lock_can_be_cancelled_under_a_buffer_lock() -> Result<()> {
    let testbed = Testbed::start("pagestage.log_capacity = 1MB\nshared_buffers = 128MB")?;
    let mut session = testbed.connect()?;
    session.run_script(
        "CREATE TABLE local (id int) TABLESPACE pg_default; CREATE INDEX ON local (id);
         INSERT INTO local SELECT generate_series(1, 1000)",
    )?;
    testbed.begin_outage()?;
    // A page split extends the index while it holds the page's lock. The two split different pages.
    let start_splits = |series: &str| {
        let statement = format!("INSERT INTO local SELECT generate_series({series})");
        BackgroundScript::start(&testbed, &statement)
    };
    let holder = start_splits("1001, 200000")?;
    // Earlier extensions, before the log is full, hold the lock only briefly.
    let lock_count = "pg_locks WHERE locktype = 'extend' AND relation = 'local_id_idx'::regclass";
    retry_until_ok(|| {
        (0..10).try_for_each(|_| {
            thread::sleep(std::time::Duration::from_millis(20));
            ensure!(session.count_rows(lock_count)? == 1, "the lock is free");
            Ok(())
        })
    })?;
    let waiter = start_splits("-1000, -1")?;
    wait_for_event(&mut session, &format!("pid = {}", waiter.pid), "extend")?;
    cancel_script(&mut session, waiter)?;
    testbed.cluster.up()?;
    holder.join()?;
    assert_eq!(session.count_rows("local")?, 200_000);
    testbed.check_consistency()
}

#[test]
fn commit_is_not_acknowledged_before_the_store_has_it() -> Result<()> {
    let testbed = Testbed::start("")?;
    let mut session = testbed.connect()?;
    session.run_script("CREATE TABLE local (id int) TABLESPACE pg_default; BEGIN; INSERT INTO local VALUES (0); PREPARE TRANSACTION 'first'")?;
    testbed.begin_outage()?;
    let start_waiting = |session: &mut Session, script: &str| -> Result<BackgroundScript> {
        let script = BackgroundScript::start(&testbed, script)?;
        wait_for_event(session, &format!("pid = {}", script.pid), "SyncRep")?;
        Ok(script)
    };
    let cancelled = start_waiting(&mut session, "INSERT INTO local VALUES (1)")?;
    let waiting = [
        "INSERT INTO local VALUES (2)",
        "COMMIT PREPARED 'first'",
        "BEGIN; INSERT INTO local VALUES (3); PREPARE TRANSACTION 'second'",
    ]
    .map(|script| start_waiting(&mut session, script));
    session.run_statement(&format!("SELECT pg_cancel_backend({})", cancelled.pid))?;
    assert!(cancelled.join().is_err());
    assert!(
        testbed
            .server
            .read_log()
            .contains("ends without an acknowledgement")
    );
    for mode in ["local", "off"] {
        session.run_script(&format!(
            "SET synchronous_commit = {mode}; INSERT INTO local VALUES (4)"
        ))?;
    }
    testbed.cluster.up()?;
    waiting.into_iter().try_for_each(|script| script?.join())?;
    wait_until(&mut session, "EXISTS (SELECT FROM local WHERE id = 1)")?;
    assert_eq!(
        session.query_column::<i32>("SELECT id FROM local ORDER BY id")?,
        [0, 1, 2, 4, 4]
    );
    assert_eq!(testbed.server.count_resets(), 0);
    Ok(())
}

#[test]
fn savepoint_rolled_back_during_an_outage_stays_hidden() -> Result<()> {
    let testbed = Testbed::start("pagestage.log_capacity = 64kB")?;
    let mut session = testbed.connect()?;
    testbed.begin_outage()?;
    session.run_script("BEGIN; SAVEPOINT outage; SET statement_timeout = '1s'")?;
    session.expect_error("CREATE TABLE discarded AS SELECT generate_series(1, 100000)")?;
    session.run_statement("ROLLBACK TO outage")?;
    testbed.cluster.up()?;
    session.run_statement("COMMIT")?;
    assert_eq!(
        session.query_column::<String>("SELECT state FROM pagestage_relations")?,
        ["provisional"]
    );
    session.run_statement("CHECKPOINT")?;
    testbed.check_consistency()
}

#[test]
fn checkpoint_does_not_complete_before_the_store_has_its_writes() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("shared_buffers = 64MB")?;
    session.run_statement("CHECKPOINT")?;
    testbed.begin_outage()?;
    session.run_script("SET synchronous_commit = local; DELETE FROM items WHERE id <= 1000; SET statement_timeout = '2s'")?;
    assert_eq!(
        *session.expect_error("CHECKPOINT")?.code(),
        SqlState::QUERY_CANCELED
    );
    testbed.server.kill()?;
    testbed.cluster.up()?;
    testbed.server.start()?;
    assert_eq!(testbed.connect()?.count_rows("items")?, ITEM_COUNT - 1000);
    Ok(())
}

pub fn wait_for_event(session: &mut Session, process_condition: &str, event: &str) -> Result<()> {
    wait_until(
        session,
        &format!(
            "EXISTS (SELECT FROM pg_stat_activity WHERE {process_condition} AND wait_event = '{event}')"
        ),
    )
}

pub fn cancel_script(session: &mut Session, script: BackgroundScript) -> Result<()> {
    session.run_statement(&format!("SELECT pg_cancel_backend({})", script.pid))?;
    assert_eq!(script.join_error()?, SqlState::QUERY_CANCELED);
    Ok(())
}

/// Extends the table `filler` until the node's log is full. The store must be unavailable.
pub fn fill_log(testbed: &Testbed, session: &mut Session) -> Result<()> {
    let writer = BackgroundScript::start(testbed, &format_insert("filler", 1, ITEM_COUNT))?;
    wait_for_event(session, &format!("pid = {}", writer.pid), "DataFileExtend")?;
    session.run_statement("SET statement_timeout = '1s'")?;
    session.expect_error(&format_insert("filler", 1, ITEM_COUNT))?;
    session.run_statement("RESET statement_timeout")?;
    cancel_script(session, writer)
}

#[test]
fn truncation_does_not_wait_in_its_critical_section() -> Result<()> {
    let (testbed, mut session) =
        start_with_items("shared_buffers = 64MB\npagestage.log_capacity = 64kB")?;
    session.run_script(
        "CREATE TABLE filler (LIKE items); CREATE TABLE emptied (id int);
         INSERT INTO emptied VALUES (1); VACUUM emptied; DELETE FROM emptied;
         DELETE FROM items WHERE id > 1000",
    )?;
    let pause = testbed.arm_point("postgres.truncate.started", pagestage_fault::Action::Pause)?;
    let started_vacuum = BackgroundScript::start(&testbed, "VACUUM items")?;
    pause.wait_for_hit(pagestage_postgres_harness::TIMEOUT)?;
    testbed.begin_outage()?;
    fill_log(&testbed, &mut session)?;
    session.run_statement(&format!("SELECT pg_cancel_backend({})", started_vacuum.pid))?;
    drop(pause);
    assert_eq!(started_vacuum.join_error()?, SqlState::QUERY_CANCELED);

    let waiting_vacuum = BackgroundScript::start(&testbed, "VACUUM emptied")?;
    let condition =
        "pid IN (SELECT pid FROM pg_stat_progress_vacuum WHERE phase = 'truncating heap')";
    wait_for_event(&mut session, condition, "DataFileWrite")?;
    cancel_script(&mut session, waiting_vacuum)?;

    testbed.cluster.up()?;
    assert_eq!(testbed.server.count_resets(), 0);
    assert_eq!(session.count_rows("items")?, 1000);
    assert!(session.query_value::<i64>("SELECT pg_relation_size('items')")? < 100_000);
    testbed.check_consistency()
}

#[test]
fn blocked_checkpoint_holds_no_buffer() -> Result<()> {
    let (testbed, mut session) =
        start_with_items("shared_buffers = 64MB\npagestage.log_capacity = 64kB")?;
    let mut writer = testbed.connect()?;
    writer.run_script("CHECKPOINT; BEGIN; CREATE TABLE discarded AS TABLE items")?;
    testbed.begin_outage()?;
    let checkpoint = BackgroundScript::start(&testbed, "CHECKPOINT")?;
    wait_for_event(
        &mut session,
        "backend_type = 'checkpointer'",
        "DataFileWrite",
    )?;
    // The first statement locks every dirty buffer of the store, and the second discards them.
    BackgroundScript::start_in(writer, "DELETE FROM discarded; ROLLBACK")?.join()?;
    assert!(!checkpoint.thread.is_finished());
    testbed.cluster.up()?;
    checkpoint.join()?;
    testbed.check_consistency()
}

#[test]
fn waits_for_a_blocked_session_can_be_cancelled() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("shared_buffers = 64MB")?;
    // The first table page has keys from both ends of the index.
    session.run_script(
        "CREATE TABLE keys AS SELECT id FROM items ORDER BY id NOT IN (1, 50000), id;
         CREATE UNIQUE INDEX ON keys (id); VACUUM ANALYZE keys",
    )?;
    testbed.server.stop()?;
    testbed.server.start()?;
    let mut session = testbed.connect()?;
    // Loads all pages that the insertions need, except the first table page.
    session
        .run_script("SELECT id FROM keys WHERE id IN (1, 50000); INSERT INTO keys VALUES (0)")?;
    testbed.begin_outage()?;
    let mut start_blocked = |script: &str, event: &str| -> Result<BackgroundScript> {
        let script = BackgroundScript::start(&testbed, script)?;
        wait_for_event(&mut session, &format!("pid = {}", script.pid), event)?;
        Ok(script)
    };
    // A uniqueness check reads the table while it holds the lock of an index page.
    let holder = start_blocked("INSERT INTO keys VALUES (1)", "DataFileRead")?;
    let io_waiter = start_blocked("INSERT INTO keys VALUES (50000)", "BufferIo")?;
    let [cancelled, terminated, remaining] =
        [(); 3].map(|()| start_blocked("INSERT INTO keys VALUES (1)", "BufferContent"));
    cancel_script(&mut session, io_waiter)?;
    cancel_script(&mut session, cancelled?)?;
    let terminated = terminated?;
    session.run_statement(&format!("SELECT pg_terminate_backend({})", terminated.pid))?;
    assert!(terminated.join().is_err());

    testbed.cluster.up()?;
    for script in [holder, remaining?] {
        assert_eq!(script.join_error()?, SqlState::UNIQUE_VIOLATION);
    }
    assert_eq!(testbed.server.count_resets(), 0);
    testbed.check_consistency()
}

#[test]
fn server_that_waits_for_the_store_can_be_stopped() -> Result<()> {
    let mut testbed = Testbed::start("")?;
    testbed
        .connect()?
        .run_statement("CREATE UNLOGGED TABLE saved AS SELECT 1")?;
    testbed.server.stop()?;
    testbed.cluster.kill_all_nodes()?;
    testbed.server.spawn_postmaster()?;
    retry_until_ok(|| testbed.server.find_process("pagestage service"))?;
    testbed.server.stop()?;
    testbed.cluster.up()?;
    testbed.server.start()?;
    assert_eq!(testbed.connect()?.count_rows("saved")?, 1);
    Ok(())
}

#[test]
fn abort_waits_for_the_store_once_and_not_for_each_relation() -> Result<()> {
    let (testbed, mut session) =
        start_with_items("shared_buffers = 64MB\npagestage.log_capacity = 64kB")?;
    session.run_statement("CREATE TABLE filler (LIKE items)")?;
    let mut creator = testbed.connect()?;
    creator.run_statement("BEGIN")?;
    // With a wait of 2 s for each, the rollback would exceed the timeout of `join`.
    for index in 0..70 {
        creator.run_statement(&format!("CREATE TABLE discarded_{index} (id int)"))?;
    }
    testbed.begin_outage()?;
    fill_log(&testbed, &mut session)?;
    BackgroundScript::start_in(creator, "ROLLBACK")?.join()?;
    testbed.cluster.up()?;
    session.run_statement("CHECKPOINT")?;
    testbed.check_consistency()
}

#[test]
fn cancelled_create_database_ends_in_an_outage_and_can_be_repeated() -> Result<()> {
    let testbed = Testbed::start("")?;
    let mut session = testbed.connect()?;
    let statement = "CREATE DATABASE retried TABLESPACE pagestage OID 99999";
    let pause = testbed.arm_point("postgres.create.created", pagestage_fault::Action::Pause)?;
    let creation = BackgroundScript::start(&testbed, statement)?;
    let pid = pause.wait_for_hit(pagestage_postgres_harness::TIMEOUT)?;
    testbed.begin_outage()?;
    session.run_statement(&format!("SELECT pg_cancel_backend({pid})"))?;
    drop(pause);
    assert_eq!(creation.join_error()?, SqlState::QUERY_CANCELED);
    testbed.cluster.up()?;
    session.run_statement(statement)?;
    let expected = testbed.list_visible_relations()?;
    session.run_statement("CHECKPOINT")?;
    assert_eq!(testbed.list_visible_relations()?, expected);
    testbed
        .server
        .connect_to("retried")?
        .run_statement("VACUUM")
}

#[test]
fn truncation_waits_for_earlier_wal_outside_its_critical_section() -> Result<()> {
    let (testbed, mut session) = start_with_items("shared_buffers = 64MB")?;
    session
        .run_script("DELETE FROM items WHERE id > 1000; VACUUM (TRUNCATE off) items; CHECKPOINT")?;
    // The shipper then does not move on, as with a full log.
    let pause = testbed.arm_point("postgres.wal.read", pagestage_fault::Action::Pause)?;
    session.run_statement("SELECT pg_logical_emit_message(false, '', '', true)")?;
    pause.wait_for_hit(pagestage_postgres_harness::TIMEOUT)?;
    let vacuum = BackgroundScript::start(&testbed, "VACUUM items")?;
    wait_until(
        &mut session,
        "EXISTS (SELECT FROM pg_stat_progress_vacuum JOIN pg_stat_activity USING (pid)
         WHERE phase = 'truncating heap' AND wait_event IN ('DataFileWrite', 'DataFileTruncate'))",
    )?;
    cancel_script(&mut session, vacuum)?;
    drop(pause);
    assert_eq!(session.count_rows("items")?, 1000);
    Ok(())
}

#[test]
fn backend_with_a_temporary_table_exits_in_an_outage() -> Result<()> {
    let testbed = Testbed::start("autovacuum = off\npagestage.page_cache_size = 0")?;
    let mut session = testbed.connect()?;
    session.run_statement("CREATE DATABASE stored TABLESPACE pagestage")?;
    let mut owners = [testbed.server.connect_to("stored")?, testbed.connect()?];
    let mut pids = Vec::new();
    for owner in &mut owners {
        owner.run_statement("CREATE TEMPORARY TABLE scratch (id int)")?;
        pids.push(owner.query_value::<i32>("SELECT pg_backend_pid()")?);
    }
    // Evicts the catalogs of the first owner. The second reads none from the store, but commits.
    session.run_script(
        "CREATE TABLE local (id int) TABLESPACE pg_default; CREATE INDEX ON local (id) TABLESPACE pg_default;
         CHECKPOINT; INSERT INTO local SELECT generate_series(1, 200000); CHECKPOINT",
    )?;
    testbed.begin_outage()?;
    drop(owners);
    for pid in pids {
        let activity = format!("SELECT FROM pg_stat_activity WHERE pid = {pid}");
        wait_until(&mut session, &format!("NOT EXISTS ({activity})"))?;
    }
    assert_eq!(testbed.server.count_resets(), 0);
    Ok(())
}

#[test]
fn terminated_create_database_removes_its_directory_in_an_outage() -> Result<()> {
    let (testbed, mut session) =
        start_with_items("shared_buffers = 64MB\npagestage.log_capacity = 64kB")?;
    session.run_statement("CREATE TABLE filler (LIKE items)")?;
    let statement = "CREATE DATABASE retried TABLESPACE pagestage OID 99999";
    let pause = testbed.arm_point("postgres.create.created", pagestage_fault::Action::Pause)?;
    let creation = BackgroundScript::start(&testbed, statement)?;
    let pid = pause.wait_for_hit(pagestage_postgres_harness::TIMEOUT)?;
    testbed.begin_outage()?;
    fill_log(&testbed, &mut session)?;
    drop(pause);
    wait_for_event(&mut session, &format!("pid = {pid}"), "DataFileExtend")?;
    session.run_statement(&format!("SELECT pg_terminate_backend({pid})"))?;
    assert!(creation.join().is_err());
    let activity = format!("SELECT FROM pg_stat_activity WHERE pid = {pid}");
    wait_until(&mut session, &format!("NOT EXISTS ({activity})"))?;
    testbed.cluster.up()?;
    session.run_statement(statement)
}

#[test]
fn temporary_table_is_dropped_after_a_pause_of_the_service() -> Result<()> {
    use nix::sys::signal::Signal;
    use pagestage_postgres_harness::{TIMEOUT, send_signal};

    let testbed = Testbed::start("autovacuum = off\ntemp_tablespaces = pagestage")?;
    let mut owner = testbed.connect()?;
    owner.run_statement("BEGIN")?;
    owner.run_statement("CREATE TEMPORARY TABLE scratch AS SELECT generate_series(1, 500000)")?;
    let service = testbed.server.find_process("pagestage service")?;
    let pause = testbed.arm_point("postgres.unlink.started", pagestage_fault::Action::Pause)?;
    let rollback = BackgroundScript::start_in(owner, "ROLLBACK")?;
    pause.wait_for_hit(TIMEOUT)?;
    send_signal(service, Signal::SIGSTOP)?;
    // The drop outlasts both a cancel request and the timeout of a cleanup, which is 2 s.
    thread::sleep(std::time::Duration::from_millis(200));
    send_signal(rollback.pid as u32, Signal::SIGINT)?;
    drop(pause);
    thread::sleep(std::time::Duration::from_secs(3));
    send_signal(service, Signal::SIGCONT)?;
    rollback.join()?;
    testbed.wait_for_empty_staging()
}

#[test]
fn exit_that_drops_a_permanent_column_waits_for_the_store() -> Result<()> {
    let testbed = Testbed::start("autovacuum = off")?;
    let (mut session, mut owner) = (testbed.connect()?, testbed.connect()?);
    owner.run_script(
        "CREATE TYPE pg_temp.color AS ENUM ('red'); CREATE TABLE kept (id int, shade pg_temp.color)",
    )?;
    let pid = owner.query_value::<i32>("SELECT pg_backend_pid()")?;
    let has_column = "EXISTS (SELECT FROM pg_attribute WHERE attname = 'shade')";
    testbed.begin_outage()?;
    drop(owner);
    let activity = format!(
        "SELECT FROM pg_stat_activity WHERE pid = {pid} AND wait_event IS DISTINCT FROM 'SyncRep'"
    );
    wait_until(&mut session, &format!("NOT EXISTS ({activity})"))?;
    // The commit also outlasts the timeout of an exit's other waits, which is 2 s.
    thread::sleep(std::time::Duration::from_secs(4));
    assert!(session.query_value::<bool>(&format!("SELECT {has_column}"))?);
    testbed.cluster.up()?;
    wait_until(&mut session, &format!("NOT {has_column}"))?;
    assert_eq!(testbed.server.count_resets(), 0);
    Ok(())
}

/// Unlike `Testbed::begin_outage`, this leaves the check of the read lease enabled.
fn begin_outage_and_expire_lease(testbed: &Testbed) -> Result<()> {
    testbed.cluster.kill_all_nodes()?;
    thread::sleep(pagestage_proto::READ_LEASE_DURATION);
    Ok(())
}

#[test]
fn cached_query_waits_through_an_outage_that_outlasts_the_read_lease() -> Result<()> {
    let (testbed, mut session) = start_with_items("shared_buffers = 64MB")?;
    assert_eq!(session.count_rows("items")?, ITEM_COUNT);
    let pid: i32 = session.query_value("SELECT pg_backend_pid()")?;
    begin_outage_and_expire_lease(&testbed)?;

    let query = thread::spawn(move || session.count_rows("items"));
    let mut operator = testbed.connect()?;
    wait_for_event(&mut operator, &format!("pid = {pid}"), "DataFileRead")?;
    assert!(!query.is_finished());

    testbed.cluster.up()?;
    retry_until_ok(|| query.is_finished().then_some(()).context("timeout"))?;
    assert_eq!(query.join().unwrap()?, ITEM_COUNT);
    operator.run_statement(&format_insert("items", 0, 0))?;
    assert_eq!(operator.count_rows("items")?, ITEM_COUNT + 1);
    assert_eq!(testbed.server.count_resets(), 0);
    Ok(())
}

#[test]
fn login_triggers_that_wait_for_the_read_lease_leave_the_reserved_slots_free() -> Result<()> {
    let testbed = Testbed::start("max_connections = 6\nsuperuser_reserved_connections = 3")?;
    let mut session = testbed.connect()?;
    session.run_statement(
        "CREATE FUNCTION check_login() RETURNS event_trigger LANGUAGE plpgsql
         AS 'BEGIN PERFORM FROM pg_roles; EXCEPTION WHEN OTHERS THEN NULL; END'",
    )?;
    session.run_statement("CREATE EVENT TRIGGER guard ON login EXECUTE FUNCTION check_login()")?;
    let run_psql = |options: &str| {
        let mut command = testbed.server.create_client_command("psql");
        let connection = format!("dbname=postgres {options}");
        run_command(command.args(["--command=TABLE pg_locks", "--dbname", &connection]))
    };
    begin_outage_and_expire_lease(&testbed)?;

    // Each login keeps its slot after its client's timeout.
    retry_until_ok(|| {
        let error = run_psql("connect_timeout=2").unwrap_err();
        ensure!(!format!("{error:#}").contains("timeout expired"), error);
        Ok(())
    })?;
    retry_until_ok(|| run_psql("options=--event_triggers=off"))?;
    assert_fails_with(run_psql("connect_timeout=60"), "event_triggers=off");

    testbed.cluster.up()?;
    retry_until_ok(|| run_psql(""))?;
    assert_eq!(testbed.server.count_resets(), 0);
    Ok(())
}
