//! On a full store or at its quota, a server refuses growth and does all other work (Q1 to Q5).

use pagestage_fault::{Action, Rule};
use pagestage_postgres_harness::{DATABASE, TEST_SETTINGS};

use super::*;

/// Adds no row, and is refused like an insertion that does.
pub const EMPTY_INSERTION: &str = "INSERT INTO items SELECT 0, '' WHERE false";

pub fn wait_for_refusal(session: &mut Session) -> Result<()> {
    let error = retry_until_ok(|| session.expect_error(EMPTY_INSERTION))?;
    assert_eq!(*error.code(), SqlState::DISK_FULL);
    Ok(())
}

pub fn fill_store(testbed: &Testbed, session: &mut Session) -> Result<()> {
    testbed.restart_store_with_min_free_space("1 PiB")?;
    session.run_statement("SET statement_timeout = '60s'")?;
    wait_for_refusal(session)
}

fn set_quota(testbed: &Testbed, quota_bytes: Option<u64>) -> Result<()> {
    Ok((testbed.cluster.create_client()?).set_quota(DATABASE, quota_bytes)?)
}

#[test]
fn growth_fails_with_disk_full_and_succeeds_with_space() -> Result<()> {
    let (testbed, mut session) = start_with_items("")?;
    session.run_statement("CREATE TABLE local TABLESPACE pg_default AS TABLE items")?;
    fill_store(&testbed, &mut session)?;
    let statements = [
        "INSERT INTO items VALUES (0, '')",
        "INSERT INTO local VALUES (0, '')",
        "UPDATE items SET id = -id WHERE id = 1",
        "DO 'BEGIN INSERT INTO items VALUES (0, NULL); END'",
        "WITH copied AS (INSERT INTO local TABLE items) SELECT",
        "COPY items (id) FROM PROGRAM 'seq 10000'",
        "CREATE TABLE copy AS TABLE items",
        "CREATE INDEX ON items (name)",
        "CREATE INDEX ON local (name) TABLESPACE pg_default",
        "VACUUM FULL items",
        "ALTER TABLE local SET TABLESPACE pagestage",
        "CREATE DATABASE other TABLESPACE pagestage",
    ];
    for statement in statements {
        let error = session.expect_error(statement)?;
        assert_eq!(*error.code(), SqlState::DISK_FULL, "{statement}: {error}");
    }
    assert_eq!(session.count_rows("items")?, ITEM_COUNT);

    testbed.restart_store_with_min_free_space("1 MiB")?;
    retry_until_ok(|| session.run_statement(EMPTY_INSERTION))?;
    statements
        .into_iter()
        .try_for_each(|statement| session.run_statement(statement))?;
    assert_eq!(testbed.server.count_resets(), 0);
    Ok(())
}

#[test]
fn accepted_work_and_deletions_complete() -> Result<()> {
    let (testbed, mut session) =
        start_with_items("shared_buffers = 64MB\npagestage.log_capacity = 64kB")?;
    session.run_script(
        "CREATE TABLE local (payload text) TABLESPACE pg_default; CREATE UNIQUE INDEX ON items (id);
         CREATE TABLE notes (item int REFERENCES items (id) ON DELETE SET NULL); INSERT INTO notes VALUES (1);
         CREATE TEMPORARY TABLE scratch (id int); CHECKPOINT",
    )?;
    // The transaction has more dirty pages and more WAL than the node's log holds.
    let mut writer = testbed.connect()?;
    writer.run_script(
        "BEGIN; CREATE TABLE copy AS TABLE items;
         INSERT INTO local SELECT repeat('x', 1000) FROM generate_series(1, 32000)",
    )?;
    fill_store(&testbed, &mut session)?;
    BackgroundScript::start_in(writer, "COMMIT")?.join()?;
    session.run_script(
        "CHECKPOINT; INSERT INTO scratch SELECT generate_series(1, 10000);
         DELETE FROM items WHERE id <= 1000; WITH deleted AS (DELETE FROM local RETURNING 1) SELECT count(*) FROM deleted;
         VACUUM items, local; CHECKPOINT",
    )?;
    // The server assigns more IDs than it may without the store.
    session.run_statement("SET synchronous_commit = off")?;
    session.run_statement(
        "DO 'BEGIN FOR i IN 1..70000 LOOP PERFORM txid_current(); COMMIT; END LOOP; END'",
    )?;
    assert_eq!(session.count_rows("items")?, ITEM_COUNT - 1000);
    assert_eq!(session.count_rows("copy")?, ITEM_COUNT);
    assert_eq!(session.count_rows("notes WHERE item IS NULL")?, 1);
    assert_eq!(
        session.query_value::<i64>("SELECT pg_relation_size('local')")?,
        0
    );
    testbed.check_consistency()
}

#[test]
fn every_kind_of_drop_completes() -> Result<()> {
    let (testbed, mut session) = start_with_items("shared_buffers = 64MB")?;
    session.run_script(
        "CREATE TABLE events AS TABLE items; CREATE INDEX events_id ON events (id); CREATE INDEX ON events (name);
         CREATE SCHEMA maps; CREATE TABLE maps.places (id int); CREATE MATERIALIZED VIEW summary AS SELECT 1;
         CREATE TABLE audit (id int) TABLESPACE pg_default; CREATE DATABASE other TABLESPACE pagestage",
    )?;
    session.run_statement(
        "CREATE FUNCTION audit_ddl() RETURNS event_trigger LANGUAGE plpgsql
         AS 'BEGIN INSERT INTO audit VALUES (1); END'",
    )?;
    session.run_statement("CREATE EVENT TRIGGER audit ON ddl_command_start WHEN TAG IN ('DROP TABLE') EXECUTE FUNCTION audit_ddl()")?;
    let mut writer = testbed.connect()?;
    writer.run_script("BEGIN; INSERT INTO events VALUES (1)")?;
    fill_store(&testbed, &mut session)?;

    let blocked_drop = BackgroundScript::start(&testbed, "DROP INDEX CONCURRENTLY events_id")?;
    outages::wait_for_event(
        &mut session,
        &format!("pid = {}", blocked_drop.pid),
        "virtualxid",
    )?;
    BackgroundScript::start_in(writer, "COMMIT")?.join()?;
    blocked_drop.join()?;
    session.run_script("TRUNCATE events; DROP SCHEMA maps CASCADE; DROP MATERIALIZED VIEW summary; DROP DATABASE other")?;
    session.run_statement("DO 'BEGIN DROP TABLE events; END'")?;
    assert_eq!(session.count_rows("audit")?, 1);
    // Neither a drop that has ended nor one that has failed admits later growth.
    wait_for_refusal(&mut session)?;
    session.expect_error("DROP TABLE missing")?;
    assert_eq!(
        *session.expect_error(EMPTY_INSERTION)?.code(),
        SqlState::DISK_FULL
    );
    let error = session.expect_error(&format!(
        "DO $$BEGIN BEGIN DROP TABLE missing; EXCEPTION WHEN undefined_table THEN END; {EMPTY_INSERTION}; END$$"
    ))?;
    assert_eq!(*error.code(), SqlState::DISK_FULL);
    session.run_statement("CHECKPOINT")?;
    testbed.check_consistency()
}

#[test]
fn drops_complete_behind_the_lock_of_a_commit_that_waits_for_the_store() -> Result<()> {
    let (testbed, mut session) = start_with_items("shared_buffers = 64MB")?;
    session.run_script(
        "CREATE TABLE events (id int); CREATE TABLE visits (id int); CREATE INDEX visits_id ON visits (id);
         CREATE SCHEMA maps; CREATE TABLE maps.places (id int); CHECKPOINT",
    )?;
    let mut cases = Vec::new();
    for (change, drop_statement, lock_event) in [
        (
            "INSERT INTO events VALUES (1)",
            "DROP TABLE events",
            "relation",
        ),
        (
            "INSERT INTO visits VALUES (1)",
            "DROP INDEX CONCURRENTLY visits_id",
            "virtualxid",
        ),
        (
            "CREATE VIEW maps.constant AS SELECT 1",
            "DROP SCHEMA maps CASCADE",
            "object",
        ),
    ] {
        let mut writer = testbed.connect()?;
        writer.run_script(&format!("BEGIN; {change}"))?;
        cases.push((writer, drop_statement, lock_event));
    }
    fill_store(&testbed, &mut session)?;
    for (writer, drop_statement, lock_event) in cases {
        let removal = BackgroundScript::start(&testbed, drop_statement)?;
        outages::wait_for_event(&mut session, &format!("pid = {}", removal.pid), lock_event)?;
        // A full store accepts a commit (Q2), so only an outage makes one wait.
        testbed.begin_outage()?;
        let commit = BackgroundScript::start_in(writer, "COMMIT")?;
        outages::wait_for_event(&mut session, &format!("pid = {}", commit.pid), "SyncRep")?;
        testbed.cluster.up()?;
        removal.join()?;
        commit.join()?;
        wait_for_refusal(&mut session)?;
    }
    session.run_statement("CHECKPOINT")?;
    testbed.check_consistency()
}

/// Drops `items` behind the records that `create_backlog` adds during an outage, from which the store
/// returns full. In a second run the store refuses those records until the server's reservation arrives.
fn check_drop_behind_backlog(
    settings: &str,
    setup_script: &str,
    create_backlog: fn(&mut Session) -> Result<()>,
) -> Result<()> {
    for is_reservation_delayed in [false, true] {
        let mut testbed = Testbed::create(&format!(
            "{TEST_SETTINGS}\nautovacuum = off\npagestage.log_capacity = 64kB\n{settings}"
        ))?;
        let faults = testbed.server.enable_faults()?;
        let arm_delay = || {
            faults.arm_point(
                "manager.heartbeat.skip_reservation",
                Rule::always(Action::Trigger),
            )
        };
        let delay = is_reservation_delayed.then(arm_delay).transpose()?;
        testbed.start_server()?;
        let mut session = testbed.connect()?;
        session.run_script(&format!(
            "CREATE TABLE items (id int, name text STORAGE PLAIN); {}; CHECKPOINT; {setup_script}",
            format_insert("items", 1, ITEM_COUNT)
        ))?;
        let number: i64 =
            session.query_value("SELECT pagestage_relation_number('items')::bigint")?;
        testbed.begin_outage()?;
        create_backlog(&mut session)?;
        let removal = unstored_wal::start_waiting(&testbed, &mut session, "DROP TABLE items")?;
        testbed.restart_store_with_min_free_space("1 PiB")?;
        if let Some(delay) = delay {
            // Each hit follows a heartbeat that the store has answered.
            let expected_count = delay.count_hits() + 8;
            retry_until_ok(|| {
                ensure!(delay.count_hits() >= expected_count, "too few heartbeats");
                Ok(())
            })?;
            assert!(
                !removal.thread.is_finished(),
                "the store has refused no page"
            );
        }
        removal.join()?;
        retry_until_ok(|| {
            let relations = testbed.list_visible_relations()?;
            ensure!(
                !relations.contains_key(&(number as u64)),
                "relation {number} is still visible"
            );
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn drop_completes_behind_more_wal_than_the_log_holds() -> Result<()> {
    check_drop_behind_backlog(
        "shared_buffers = 128MB\nmax_wal_size = 1GB",
        "CREATE TABLE local (payload text) TABLESPACE pg_default; CHECKPOINT",
        |session| {
            session.run_script(
                "SET synchronous_commit = local;
                 INSERT INTO local SELECT repeat('x', 1000) FROM generate_series(1, 32000);
                 RESET synchronous_commit",
            )
        },
    )
}

#[test]
fn drop_completes_behind_more_pages_than_the_log_holds() -> Result<()> {
    let setup_script = "CREATE TABLE copy (LIKE items); INSERT INTO copy TABLE items";
    check_drop_behind_backlog(
        "shared_buffers = 64MB\nbgwriter_lru_maxpages = 0",
        setup_script,
        |session| {
            // The checkpoint fills the node's log with pages.
            session.run_statement("SET statement_timeout = '2s'")?;
            session.expect_error("CHECKPOINT")?;
            session.run_statement("RESET statement_timeout")
        },
    )
}

#[test]
fn server_restarts_is_restored_and_fails_over() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    fill_store(&testbed, &mut session)?;
    let steps: [fn(&mut Testbed) -> Result<()>; 4] = [
        |testbed| testbed.server.stop().and_then(|()| testbed.server.start()),
        |testbed| testbed.server.kill_and_restart(),
        Testbed::destroy_and_restore,
        |testbed| {
            let standby = testbed.start_standby("standby", "")?;
            testbed.server.kill()?;
            testbed.server = standby;
            testbed.server.promote()
        },
    ];
    for (step_count, run_step) in (1..).zip(steps) {
        session.run_statement(&format!(
            "DELETE FROM items WHERE id <= {step_count} * 5000"
        ))?;
        run_step(&mut testbed)?;
        session = testbed.connect()?;
        assert_eq!(session.count_rows("items")?, ITEM_COUNT - step_count * 5000);
        wait_for_refusal(&mut session)?;
    }
    session.run_script("DROP TABLE items; CHECKPOINT")
}

#[test]
fn quota_stops_a_running_statement_until_it_is_removed() -> Result<()> {
    let (testbed, mut session) = start_with_items("")?;
    let mut client = testbed.cluster.create_client()?;
    let mut measure_size = || -> Result<u64> {
        let status = client
            .get_database_status(DATABASE)?
            .context("no database")?;
        Ok(status.page_count * pagestage_proto::PAGE_SIZE as u64)
    };
    session.run_statement("CREATE TABLE events (payload text STORAGE PLAIN)")?;
    set_quota(&testbed, Some(0))?;
    wait_for_refusal(&mut session)?;
    let quota_bytes = measure_size()? + (20 << 20);
    set_quota(&testbed, Some(quota_bytes))?;
    retry_until_ok(|| session.run_statement(EMPTY_INSERTION))?;

    let error = session.expect_error(
        "INSERT INTO events SELECT repeat('x', 4000) FROM generate_series(1, 100000)",
    )?;
    assert_eq!(*error.code(), SqlState::DISK_FULL);
    assert!(error.message().contains("quota"), "{error}");
    // The statement would have added 400 MB, and as much WAL.
    assert!(measure_size()? < quota_bytes + (100 << 20));

    session.run_statement("DROP TABLE events")?;
    set_quota(&testbed, None)?;
    retry_until_ok(|| session.run_statement("INSERT INTO items VALUES (0, '')"))?;
    testbed.check_consistency()
}

#[test]
fn quota_refuses_the_growth_by_a_trigger_but_no_deletion() -> Result<()> {
    let (testbed, mut session) = start_with_items("")?;
    // The pages of `notes` are full, so `SET NULL` must extend it.
    session.run_script(
        "CREATE TABLE archive (payload text STORAGE PLAIN); CREATE UNIQUE INDEX ON items (id);
         CREATE TABLE notes (item int REFERENCES items (id) ON DELETE SET NULL);
         INSERT INTO notes SELECT 2 FROM generate_series(1, 10000);
         CREATE TABLE parts (item int REFERENCES items (id) ON DELETE CASCADE); INSERT INTO parts VALUES (3), (4)",
    )?;
    session.run_statement(
        "CREATE FUNCTION archive_item() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
         INSERT INTO archive SELECT repeat('x', 4000) FROM generate_series(1, 1000); RETURN OLD; END$$",
    )?;
    session.run_script(
        "CREATE TRIGGER archive AFTER DELETE ON items FOR EACH ROW WHEN (OLD.id = 1) EXECUTE FUNCTION archive_item();
         CREATE TRIGGER archive BEFORE DELETE ON parts FOR EACH ROW WHEN (OLD.item = 3) EXECUTE FUNCTION archive_item()",
    )?;
    set_quota(&testbed, Some(0))?;
    wait_for_refusal(&mut session)?;
    for statement in [
        "DELETE FROM items WHERE id = 1",
        "DELETE FROM items WHERE id = 3",
        "WITH copied AS (INSERT INTO archive SELECT name FROM items) DELETE FROM items WHERE id = 5",
    ] {
        let error = session.expect_error(statement)?;
        assert!(error.message().contains("quota"), "{statement}: {error}");
        assert_eq!(*error.code(), SqlState::DISK_FULL);
    }
    assert_eq!(
        session.query_value::<i64>("SELECT pg_relation_size('archive')")?,
        0
    );
    session.run_statement("DELETE FROM items WHERE id IN (2, 4, 5)")?;
    assert_eq!(session.count_rows("notes WHERE item IS NULL")?, 10000);

    // Without a quota, a full store still permits the triggers of a deletion.
    set_quota(&testbed, None)?;
    retry_until_ok(|| session.run_statement(EMPTY_INSERTION))?;
    fill_store(&testbed, &mut session)?;
    session.run_statement("DELETE FROM items WHERE id IN (1, 3)")?;
    assert_eq!(session.count_rows("archive")?, 2000);
    Ok(())
}
