//! `hot_standby_feedback`, and the primary's list of its standbys (S10-S12).

use pagestage_client::Route;
use pagestage_postgres_harness::DATABASE;
use pagestage_proto::admin::{AdminRequest, AdminResponse};

use super::*;

/// Any conflict cancels a query at once.
const FEEDBACK: &str = "hot_standby_feedback = on\nmax_standby_streaming_delay = 0";

const CREATE_ENTRIES: &str = "
    CREATE TABLE entries AS SELECT id, ARRAY[id % 3] AS tags FROM generate_series(1, 3000) AS id;
    CREATE INDEX entries_id ON entries (id);
    CREATE INDEX entries_tags ON entries USING gin (tags)";

/// Without feedback, each of these conflicts with an older snapshot.
const REMOVE_ROWS: &str = "DELETE FROM entries WHERE id % 2 = 0; REINDEX TABLE entries;
    VACUUM (FREEZE) entries; VACUUM FULL entries; CLUSTER entries USING entries_id";

fn start_with_entries(settings: &str) -> Result<(Testbed, Session)> {
    let testbed = Testbed::start(&format!("autovacuum = off\n{settings}"))?;
    let mut primary = testbed.connect()?;
    primary.run_script(CREATE_ENTRIES)?;
    Ok((testbed, primary))
}

/// Returns a session with a snapshot that `primary` protects, and with no lock.
fn open_snapshot(standby: &Server, primary: &Server) -> Result<Session> {
    let mut session = standby.wait_for_replay(&mut primary.connect()?)?;
    session.run_script(
        "SET enable_seqscan = off; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1; SAVEPOINT unlocked",
    )?;
    standby.wait_for_feedback(primary)?;
    Ok(session)
}

fn assert_snapshot_is_complete(
    session: &mut Session,
    standby: &Server,
    primary: &Server,
) -> Result<()> {
    standby.wait_for_replay(&mut primary.connect()?)?;
    assert_eq!(session.count_rows("entries")?, 3000);
    assert_eq!(session.count_rows("entries WHERE id > 1000")?, 2000);
    assert_eq!(session.count_rows("entries WHERE tags @> '{1}'")?, 1000);
    session.run_statement("ROLLBACK TO unlocked")
}

/// Waits until `VACUUM` removes the rows that [`REMOVE_ROWS`] has deleted.
fn wait_for_removal(primary: &mut Session) -> Result<()> {
    let get_size = |primary: &mut Session| -> Result<i64> {
        primary.query_value("SELECT pg_relation_size('entries')")
    };
    let previous_size = get_size(primary)?;
    wait_until(
        primary,
        "(SELECT value = 0 FROM pagestage_statistics WHERE name = 'feedback_xmin')",
    )?;
    primary.run_statement("VACUUM FULL entries")?;
    assert!(get_size(primary)? < previous_size * 2 / 3);
    Ok(())
}

#[test]
fn snapshot_outlasts_vacuums_and_rebuilds_until_the_setting_is_off() -> Result<()> {
    let (testbed, mut primary) = start_with_entries("")?;
    let standby = testbed.start_standby("standby", FEEDBACK)?;
    let mut session = open_snapshot(&standby, &testbed.server)?;
    primary.run_script(REMOVE_ROWS)?;
    assert_snapshot_is_complete(&mut session, &standby, &testbed.server)?;
    primary.run_script(
        "REINDEX INDEX CONCURRENTLY entries_id; DROP INDEX CONCURRENTLY entries_tags;
         CREATE INDEX ON entries USING gin (tags); VACUUM",
    )?;
    assert_snapshot_is_complete(&mut session, &standby, &testbed.server)?;

    (standby.connect()?)
        .run_script("ALTER SYSTEM SET hot_standby_feedback = off; SELECT pg_reload_conf()")?;
    wait_for_removal(&mut primary)?;
    standby.wait_for_replay(&mut primary)?;
    assert!(session.count_rows("entries").is_err());
    assert!(standby.read_log().contains("due to conflict with recovery"));
    Ok(())
}

/// Rewrites a table whose rebuilt TOAST index lacks a deleted row that a standby still needs.
fn rewrite_after_a_rebuild_of_the_toast_index() -> Result<()> {
    let (testbed, mut primary) = start_with_entries("")?;
    primary.run_script(
        "CREATE TABLE documents (id int, body text STORAGE EXTERNAL);
         INSERT INTO documents VALUES (1, repeat('x', 5000))",
    )?;
    let standby = testbed.start_standby("standby", FEEDBACK)?;
    let _session = open_snapshot(&standby, &testbed.server)?;
    primary.run_script(
        "DELETE FROM documents; REINDEX TABLE CONCURRENTLY documents; VACUUM FULL documents",
    )
}

#[test]
#[should_panic(expected = "missing chunk number 0")]
fn known_issue_rewrite_fails_after_a_rebuild_of_the_toast_index() {
    rewrite_after_a_rebuild_of_the_toast_index().unwrap();
}

#[test]
fn horizon_survives_restarts_of_the_store_and_the_primary_and_a_failover() -> Result<()> {
    let (mut testbed, _) = start_with_entries("")?;
    let standby = testbed.start_standby("standby", FEEDBACK)?;
    let successor = testbed.start_standby("successor", "")?;
    let mut session = open_snapshot(&standby, &testbed.server)?;

    // The paused standby cannot repeat its report, so the start must find it in the store.
    standby.pause()?;
    testbed.server.kill_and_restart()?;
    testbed.connect()?.run_script(REMOVE_ROWS)?;
    testbed.cluster.kill_all_nodes()?;
    testbed.cluster.up()?;
    testbed.server.stop()?;
    successor.promote()?;
    successor.connect()?.run_script(REMOVE_ROWS)?;
    standby.resume()?;
    assert_snapshot_is_complete(&mut session, &standby, &successor)
}

#[test]
fn horizon_of_a_dead_standby_ends_with_its_lease() -> Result<()> {
    let (testbed, mut primary) = start_with_entries("")?;
    let mut standby = testbed.start_standby("standby", FEEDBACK)?;
    let _session = open_snapshot(&standby, &testbed.server)?;
    standby.kill()?;
    primary.run_script(REMOVE_ROWS)?;
    // This stands for the timeout of 60 s, which the store's tests cover.
    let mut client = testbed.cluster.create_client()?;
    let response = client.send_admin_request(Route::Leader(DATABASE), AdminRequest::GetNodeStatus);
    let AdminResponse::NodeStatus(status) = response? else {
        panic!("expected a node's status");
    };
    (status.reader_leases.iter())
        .try_for_each(|status| client.release_reader_lease(status.lease))?;
    wait_for_removal(&mut primary)?;
    assert_eq!(primary.count_rows("pagestage_standbys")?, 0);
    Ok(())
}

#[test]
fn logical_slot_keeps_its_catalog_rows_and_no_other_rows() -> Result<()> {
    let (testbed, mut primary) = start_with_entries("wal_level = logical")?;
    primary.run_statement("CREATE PUBLICATION exports FOR TABLE entries")?;
    let standby = testbed.start_standby("standby", FEEDBACK)?;
    create_logical_slot(standby.wait_for_replay(&mut primary)?, &mut primary)?;
    let previous_size: i64 = primary.query_value("SELECT pg_relation_size('entries')")?;
    primary.run_script(
        "INSERT INTO entries VALUES (0); ALTER TABLE entries REPLICA IDENTITY FULL;
         DELETE FROM entries",
    )?;
    let deletion_xid: i64 = primary.query_value("SELECT txid_current()")?;
    standby.wait_for_replay(&mut primary)?;
    wait_until(
        &mut primary,
        &format!(
            "(SELECT bool_and(CASE name WHEN 'feedback_xmin' THEN value >= {deletion_xid}
                                        ELSE value BETWEEN 1 AND {deletion_xid} - 3 END)
              FROM pagestage_statistics WHERE name LIKE 'feedback%')"
        ),
    )?;
    let source = "pagestage_standbys WHERE age(catalog_xmin) > age(xmin)";
    assert_eq!(primary.count_rows(source)?, 1);
    primary.run_script(
        "CREATE TEMPORARY TABLE scratch (id int) ON COMMIT DROP; VACUUM FULL pg_class; VACUUM",
    )?;
    let size: i64 = primary.query_value("SELECT pg_relation_size('entries')")?;
    assert!(size < previous_size);
    let change_count = standby.wait_for_replay(&mut primary)?.count_rows(
        "pg_logical_slot_get_binary_changes(
             'changes', NULL, NULL, 'proto_version', '1', 'publication_names', 'exports')
         WHERE chr(get_byte(data, 0)) IN ('I', 'D')",
    )?;
    assert_eq!(change_count, 3002);
    Ok(())
}

#[test]
fn primary_lists_and_exports_the_lag_of_a_standby() -> Result<()> {
    // No other test listens on this loopback address, so the port stays free.
    let address = std::net::TcpListener::bind("127.0.0.47:0")?.local_addr()?;
    let (testbed, mut primary) =
        start_with_entries(&format!("pagestage.monitoring_address = '{address}'"))?;
    let mut standby = testbed.start_standby("standby", "pagestage.monitoring_address = ''")?;
    let mut session = standby.wait_for_replay(&mut primary)?;
    assert_eq!(session.count_rows("pagestage_standbys")?, 0);
    session.run_statement("SELECT pg_wal_replay_pause()")?;
    wait_until(&mut session, "pg_get_wal_replay_pause_state() = 'paused'")?;
    let position: String = session.query_value("SELECT pg_last_wal_replay_lsn()::text")?;
    primary.run_statement("UPDATE entries SET id = -id")?;
    wait_until(
        &mut primary,
        &format!(
            "EXISTS (SELECT FROM pagestage_standbys
                     WHERE name LIKE '%:5432' AND replay_lsn = '{position}' AND xmin IS NULL
                       AND receive_lsn > replay_lsn + 300000 AND lag_bytes > 300000
                       AND lag - silence > '1 s')"
        ),
    )?;
    let name: String = primary.query_value("SELECT name FROM pagestage_standbys")?;
    let wait_for_metric = |metric: &str, is_expected: fn(Option<f64>) -> bool| {
        retry_until_ok(|| {
            let metrics = pagestage_cluster::fetch_metrics(address)?;
            let prefix = format!("pagestage_standby_{metric}{{standby=\"{name}\"}} ");
            let value = (metrics.lines()).find_map(|line| line.strip_prefix(&prefix)?.parse().ok());
            ensure!(is_expected(value), "{prefix}{value:?}");
            Ok(())
        })
    };
    wait_for_metric("lag_seconds", |value| value > Some(1.0))?;
    wait_for_metric("lag_bytes", |value| value > Some(300_000.0))?;
    session.run_statement("SELECT pg_wal_replay_resume()")?;
    standby.wait_for_replay(&mut primary)?;
    wait_for_metric("lag_seconds", |value| value == Some(0.0))?;
    wait_for_metric("xmin_age", |value| value == Some(0.0))?;
    standby.stop()
}

#[test]
fn primary_holds_no_snapshot_for_a_builder() -> Result<()> {
    // The builder's server inherits the setting.
    let (testbed, mut primary) =
        start_with_entries("hot_standby_feedback = on\npagestage.build_location = builder")?;
    let builder = testbed.start_builder("builder", &[])?;
    let pause = builder.arm_point("postgres.job.upload_started", Action::Pause)?;
    let build = BackgroundScript::start(&testbed, "CREATE INDEX CONCURRENTLY ON entries (id)")?;
    pause.wait_for_hit(TIMEOUT)?;
    // This standby starts later, and so its report would follow that of the builder.
    let _standby = testbed.start_standby("standby", "hot_standby_feedback = off")?;
    wait_until(&mut primary, "EXISTS (SELECT FROM pagestage_standbys)")?;
    let is_unprotected = "SELECT xmin IS NULL FROM pagestage_standbys";
    assert_eq!(primary.query_column::<bool>(is_unprotected)?, [true]);
    assert_eq!(primary.get_statistic("feedback_xmin")?, 0);
    drop(pause);
    build.join()
}
