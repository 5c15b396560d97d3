//! A standby's logical slot decodes with the right catalog rows, or is invalidated.

use super::*;

const DECODE: &str = "pg_logical_slot_get_binary_changes(
    'changes', NULL, NULL, 'proto_version', '1', 'publication_names', 'exports')";

const PUBLISH_ROW: &str =
    "BEGIN; ALTER PUBLICATION exports ADD TABLE entries; INSERT INTO entries VALUES (1)";

/// Returns a primary without slots, and a standby that has one.
fn start_with_standby_slot() -> Result<(Testbed, Session, Server)> {
    let testbed = Testbed::start("autovacuum = off\nwal_level = logical")?;
    let mut primary = testbed.connect()?;
    primary.run_script("CREATE TABLE entries (id int); CREATE PUBLICATION exports; VACUUM")?;
    let standby = testbed.start_standby("standby", "")?;
    create_logical_slot(standby.wait_for_replay(&mut primary)?, &mut primary)?;
    Ok((testbed, primary, standby))
}

#[test]
fn pruning_of_a_catalog_row_that_its_creator_deleted_invalidates_a_slot() -> Result<()> {
    let (_testbed, mut primary, standby) = start_with_standby_slot()?;
    primary.run_script(&format!(
        "{PUBLISH_ROW}; ALTER PUBLICATION exports DROP TABLE entries; COMMIT;
         VACUUM pg_publication_rel; SELECT pg_logical_emit_message(true, '', '')"
    ))?;
    let mut session = standby.wait_for_replay(&mut primary)?;
    let source = "pg_replication_slots WHERE invalidation_reason = 'rows_removed'";
    assert_eq!(session.count_rows(source)?, 1);
    Ok(())
}

#[test]
fn slot_decodes_a_transaction_whose_catalog_was_rewritten() -> Result<()> {
    let (testbed, mut primary, standby) = start_with_standby_slot()?;
    let mut writer = testbed.connect()?;
    writer.run_script(PUBLISH_ROW)?;
    let xid: String = writer.query_value("SELECT pg_current_xact_id()::text")?;
    // The rewrite would invalidate a slot that is older than the writer.
    retry_until_ok(|| {
        primary.run_statement("SELECT pg_log_standby_snapshot()")?;
        let mut session = standby.wait_for_replay(&mut primary)?;
        session.count_rows(DECODE)?;
        let source = format!("pg_replication_slots WHERE catalog_xmin = '{xid}'");
        ensure!(session.count_rows(&source)? == 1, "expected: {source}");
        Ok(())
    })?;
    primary.run_script("VACUUM FULL pg_publication_rel; CHECKPOINT")?;
    writer.run_statement("COMMIT")?;
    let mut session = standby.wait_for_replay(&mut primary)?;
    session.run_statement("CHECKPOINT")?;
    let insertions = format!("{DECODE} WHERE get_byte(data, 0) = ascii('I')");
    assert_eq!(session.count_rows(&insertions)?, 1);
    Ok(())
}
