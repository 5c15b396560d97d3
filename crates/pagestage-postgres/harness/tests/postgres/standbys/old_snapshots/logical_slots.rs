//! A standby's logical slot returns all of its changes, or is invalidated.

use super::*;

const SETTINGS: &str = "autovacuum = off\nwal_level = logical\nmax_prepared_transactions = 2";
const FLUSH_WAL: &str = "SELECT pg_logical_emit_message(true, '', '')";
const INVALID_SLOTS: &str = "pg_replication_slots WHERE invalidation_reason = 'rows_removed'";

/// Returns a primary without slots, and a standby with the slot `changes`.
fn start_with_standby_slot() -> Result<(Testbed, Session, Server)> {
    let testbed = Testbed::start(SETTINGS)?;
    let mut primary = testbed.connect()?;
    primary.run_script(
        "CREATE TABLE events (id int); CREATE PUBLICATION exports FOR TABLE events; VACUUM; CHECKPOINT",
    )?;
    let standby = testbed.start_standby("standby", "")?;
    create_logical_slot(standby.wait_for_replay(&mut primary)?, &mut primary)?;
    Ok((testbed, primary, standby))
}

/// Consumes the changes of `slot`, and returns the number of inserted rows.
fn consume_insertions(session: &mut Session, slot: &str) -> Result<i64> {
    session.count_rows(&format!(
        "pg_logical_slot_get_binary_changes(
             '{slot}', NULL, NULL, 'proto_version', '1', 'publication_names', 'exports')
         WHERE get_byte(data, 0) = ascii('I')"
    ))
}

#[test]
fn reindex_without_a_catalog_row_that_its_creator_deleted_invalidates_the_slot() -> Result<()> {
    let (_testbed, mut primary, standby) = start_with_standby_slot()?;
    primary.run_script(
        "BEGIN; CREATE PUBLICATION transient FOR TABLE events; DROP PUBLICATION transient; COMMIT",
    )?;
    let mut session = standby.wait_for_replay(&mut primary)?;
    assert_eq!(session.count_rows(INVALID_SLOTS)?, 0);
    primary.run_script(&format!(
        "REINDEX INDEX pg_publication_rel_prrelid_prpubid_index; {FLUSH_WAL}"
    ))?;
    let mut session = standby.wait_for_replay(&mut primary)?;
    assert_eq!(session.count_rows(INVALID_SLOTS)?, 1);
    Ok(())
}

/// Waits until the slot `copy` has chosen its `restart_lsn` and its `catalog_xmin`.
fn wait_for_new_slot(standby: &Server) -> Result<()> {
    let source = "pg_replication_slots WHERE slot_name = 'copy' AND catalog_xmin IS NOT NULL";
    wait_until(
        &mut standby.connect()?,
        &format!("EXISTS (SELECT FROM {source})"),
    )
}

/// Crashes the primary while the creation of the slot `copy` waits for the prepared transaction
/// `blocker`, which commits after the slot `changes` has saved a snapshot at the end of recovery.
fn crash_during_slot_creation(testbed: &mut Testbed, standby: &Server) -> Result<Session> {
    testbed.server.kill_and_restart()?;
    let mut primary = testbed.connect()?;
    primary.run_statement(FLUSH_WAL)?;
    consume_insertions(&mut standby.wait_for_replay(&mut primary)?, "changes")?;
    primary.run_statement("COMMIT PREPARED 'blocker'")?;
    let mut observer = standby.connect()?;
    retry_until_ok(|| {
        primary.run_script(&format!("SELECT pg_log_standby_snapshot(); {FLUSH_WAL}"))?;
        let source = "pg_replication_slots WHERE confirmed_flush_lsn IS NOT NULL";
        ensure!(observer.count_rows(source)? == 2, "the slot is not ready");
        Ok(())
    })?;
    Ok(primary)
}

#[test]
fn table_copy_misses_no_row_if_the_primary_crashes_during_its_slot_creation() -> Result<()> {
    let (mut testbed, mut primary, standby) = start_with_standby_slot()?;
    // An earlier snapshot record must not complete the slot before the crash.
    primary.run_statement(FLUSH_WAL)?;
    standby.wait_for_replay(&mut primary)?;
    let mut client = (standby.create_client_command("psql"))
        .args(["-XAtq", "dbname=postgres replication=database"])
        .args(["-c", "BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ"])
        .args([
            "-c",
            "CREATE_REPLICATION_SLOT copy LOGICAL pgoutput (SNAPSHOT 'use')",
        ])
        .args(["-c", "SELECT count(*) FROM events"])
        .stdout(Stdio::piped())
        .spawn()?;
    wait_for_new_slot(&standby)?;
    primary.run_script(
        "BEGIN; SELECT pg_current_xact_id(); PREPARE TRANSACTION 'blocker';
         SELECT pg_log_standby_snapshot(); INSERT INTO events SELECT generate_series(1, 50)",
    )?;
    let mut primary = crash_during_slot_creation(&mut testbed, &standby)?;

    let output = std::io::read_to_string(client.stdout.take().context("no output")?)?;
    assert!(client.wait()?.success());
    let copied_count: i64 = output.lines().last().context("no row count")?.parse()?;
    let mut session = standby.wait_for_replay(&mut primary)?;
    wait_until(
        &mut session,
        "NOT bool_or(active) FROM pg_replication_slots",
    )?;
    assert_eq!(copied_count + consume_insertions(&mut session, "copy")?, 50);
    Ok(())
}

#[test]
fn new_slot_decodes_no_part_of_a_transaction_that_was_prepared_before_a_crash() -> Result<()> {
    let (mut testbed, mut primary, standby) = start_with_standby_slot()?;
    let mut writer = testbed.connect()?;
    writer.run_script("BEGIN; INSERT INTO events VALUES (1)")?;
    primary.run_statement(FLUSH_WAL)?;
    let creation = BackgroundScript::start_in(
        standby.wait_for_replay(&mut primary)?,
        "SELECT pg_create_logical_replication_slot('copy', 'pgoutput')",
    )?;
    wait_for_new_slot(&standby)?;
    writer.run_script(
        "SELECT pg_log_standby_snapshot(); INSERT INTO events VALUES (2);
         PREPARE TRANSACTION 'blocker'",
    )?;
    let mut primary = crash_during_slot_creation(&mut testbed, &standby)?;
    creation.join()?;

    // The slot starts after the prepared transaction's commit.
    primary.run_statement("INSERT INTO events SELECT generate_series(3, 12)")?;
    let mut session = standby.wait_for_replay(&mut primary)?;
    assert_eq!(consume_insertions(&mut session, "copy")?, 10);
    Ok(())
}

#[test]
fn old_disk_invalidates_the_slot_whose_catalog_was_rebuilt_and_a_crash_does_not() -> Result<()> {
    for command in ["VACUUM FULL lookup", "REINDEX TABLE lookup"] {
        for is_old_disk in [false, true] {
            let mut testbed = Testbed::start(SETTINGS)?;
            let (mut session, mut writer) = (testbed.connect()?, testbed.connect()?);
            session.run_script(&format!(
                "CREATE TABLE lookup (id int PRIMARY KEY) WITH (user_catalog_table);
                 INSERT INTO lookup VALUES (1); VACUUM;
                 SELECT pg_create_logical_replication_slot('changes', 'pgoutput'); CHECKPOINT;
                 DELETE FROM lookup; {FLUSH_WAL}"
            ))?;
            let copy = (is_old_disk.then(|| copy_server(&testbed, "copy"))).transpose()?;
            if is_old_disk {
                session.run_statement("SELECT pg_drop_replication_slot('changes')")?;
            }
            // The writer prevents the pruning of `pg_class`, which has its own conflict.
            writer.run_script("BEGIN; SELECT pg_current_xact_id()")?;
            session.run_script(&format!("{command}; {FLUSH_WAL}"))?;
            testbed.server.kill()?;
            if let Some(copy) = copy {
                testbed.server = copy;
            }
            testbed.server.start()?;
            let invalid_count = testbed.connect()?.count_rows(INVALID_SLOTS)?;
            assert_eq!(invalid_count, i64::from(is_old_disk), "{command}");
        }
    }
    Ok(())
}

/// A rewrite with more mapping files than descriptors reopens them, and panics if a sync fails.
#[test]
fn checkpoint_keeps_the_mappings_of_a_rewrite_until_its_transaction_ends() -> Result<()> {
    const MAPPINGS: &str = "pg_ls_logicalmapdir()";
    let testbed = Testbed::start(SETTINGS)?;
    let (mut session, mut rewriter) = (testbed.connect()?, testbed.connect()?);
    // An older transaction must not keep the files.
    session.run_script("BEGIN; SELECT pg_current_xact_id(); PREPARE TRANSACTION 'old'")?;
    rewriter.run_script(
        "CREATE TABLE events (id int); BEGIN; CREATE PUBLICATION exports FOR TABLE events;
         CLUSTER pg_publication_rel USING pg_publication_rel_oid_index",
    )?;
    assert_eq!(session.count_rows(MAPPINGS)?, 1);
    session.run_statement("CHECKPOINT")?;
    assert_eq!(session.count_rows(MAPPINGS)?, 1);
    rewriter.run_statement("COMMIT")?;
    retry_until_ok(|| {
        session.run_statement("CHECKPOINT")?;
        ensure!(session.count_rows(MAPPINGS)? == 0, "a mapping file remains");
        Ok(())
    })
}

#[test]
fn temporary_table_of_another_database_leaves_the_slot_valid() -> Result<()> {
    let testbed = Testbed::start(SETTINGS)?;
    let mut primary = testbed.connect()?;
    let mut writer = testbed.server.connect_to("template1")?;
    // The bootstrap superuser's tables have no rows in `pg_shdepend`.
    writer.run_script(
        "CREATE ROLE application SUPERUSER; SET ROLE application; VACUUM FREEZE pg_shdepend",
    )?;
    let standby = testbed.start_standby("standby", "")?;
    create_logical_slot(standby.wait_for_replay(&mut primary)?, &mut primary)?;
    writer.run_script(&format!(
        "CREATE TEMP TABLE scratch (id int) ON COMMIT DROP; VACUUM pg_shdepend; {FLUSH_WAL}"
    ))?;
    let mut session = standby.wait_for_replay(&mut primary)?;
    assert_eq!(session.count_rows(INVALID_SLOTS)?, 0);
    Ok(())
}

#[test]
fn crash_keeps_a_slot_that_was_created_during_a_transaction_of_another_database() -> Result<()> {
    let mut testbed = Testbed::start(SETTINGS)?;
    let (mut session, mut observer) = (testbed.connect()?, testbed.connect()?);
    session.run_script(
        "CREATE TABLE events (id int); CREATE PUBLICATION exports FOR TABLE events;
         CREATE TABLE lookup WITH (user_catalog_table) AS SELECT generate_series(1, 1000) AS id;
         VACUUM",
    )?;
    let mut writer = testbed.server.connect_to("template1")?;
    writer.run_script("BEGIN; SELECT pg_current_xact_id()")?;
    // The `VACUUM` updates the session's cached pruning horizon.
    session.run_script("DELETE FROM lookup; VACUUM events")?;
    let creation = BackgroundScript::start_in(
        testbed.connect()?,
        "SELECT pg_create_logical_replication_slot('copy', 'pgoutput')",
    )?;
    wait_for_new_slot(&testbed.server)?;
    writer.run_statement("COMMIT")?;
    creation.join()?;

    let start: String = observer.query_value("SELECT pg_current_wal_insert_lsn()::text")?;
    assert_eq!(session.count_rows("lookup")?, 0);
    let has_pruned = format!("SELECT pg_current_wal_insert_lsn() > '{start}'");
    assert!(observer.query_value::<bool>(&has_pruned)?);
    session.run_statement("INSERT INTO events VALUES (1)")?;
    testbed.server.kill_and_restart()?;
    assert_eq!(consume_insertions(&mut testbed.connect()?, "copy")?, 1);
    Ok(())
}

#[test]
fn new_slot_does_not_inherit_the_conflicts_of_a_slot_of_another_database() -> Result<()> {
    let testbed = Testbed::start(SETTINGS)?;
    let mut primary = testbed.connect()?;
    let standby = testbed.start_standby("standby", "")?;
    standby.wait_for_replay(&mut primary)?;
    let mut other = standby.connect_to("template1")?;
    create_logical_slot(standby.connect_to("template1")?, &mut primary)?;
    other.run_script(
        "SELECT pg_copy_logical_replication_slot('changes', 'lagging');
         SELECT pg_drop_replication_slot('changes')",
    )?;
    primary.run_script("CREATE PUBLICATION transient; DROP PUBLICATION transient")?;
    create_logical_slot(standby.wait_for_replay(&mut primary)?, &mut primary)?;
    primary.run_script(&format!("VACUUM pg_publication; {FLUSH_WAL}"))?;
    let mut session = standby.wait_for_replay(&mut primary)?;
    assert_eq!(session.count_rows(INVALID_SLOTS)?, 0);
    Ok(())
}

#[test]
fn tables_that_a_commit_drops_cancel_no_query() -> Result<()> {
    const CREATE_SCRATCH: &str = "CREATE TEMP TABLE scratch (id int) ON COMMIT DROP";
    let testbed = Testbed::start(SETTINGS)?;
    let mut primary = testbed.connect()?;
    primary.run_script(&format!("{CREATE_SCRATCH}; VACUUM FREEZE; {FLUSH_WAL}"))?;
    let standby = testbed.start_standby("standby", "max_standby_streaming_delay = 0")?;
    let mut session = standby.wait_for_replay(&mut primary)?;
    session.run_script(BEGIN_SNAPSHOT)?;
    // These cause pruning and index deletion in the catalogs.
    for _ in 0..400 {
        primary.run_statement(CREATE_SCRATCH)?;
    }
    primary.run_script(&format!(
        "REINDEX INDEX pg_type_typname_nsp_index; {FLUSH_WAL}"
    ))?;
    standby.wait_for_replay(&mut primary)?;
    assert_eq!(session.count_rows("pg_type WHERE typname = 'scratch'")?, 0);
    Ok(())
}
