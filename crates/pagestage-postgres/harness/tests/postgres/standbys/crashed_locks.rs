//! A standby releases the locks of a crashed transaction, and keeps those of a prepared one.

use super::*;

const LOCKED_TABLES: &str = "SELECT relation::regclass::text FROM pg_locks
    WHERE locktype = 'relation' AND mode = 'AccessExclusiveLock' ORDER BY 1";

fn check_locks_after(replace_primary: impl FnOnce(&mut Testbed) -> Result<()>) -> Result<()> {
    let mut testbed = Testbed::start("autovacuum = off")?;
    let mut primary = testbed.connect()?;
    primary
        .run_script("CREATE TABLE crashed (); CREATE TABLE nested (); CREATE TABLE prepared ()")?;
    let standby = testbed.start_standby("standby", "")?;
    primary.run_script(
        "BEGIN; LOCK prepared; SAVEPOINT inner_lock; LOCK nested; PREPARE TRANSACTION 'older';
         BEGIN; LOCK crashed",
    )?;
    let mut other = testbed.connect()?;
    other.run_statement("SELECT pg_logical_emit_message(true, '', '')")?;
    let mut session = standby.wait_for_replay(&mut other)?;
    assert_eq!(
        session.query_column::<String>(LOCKED_TABLES)?,
        ["crashed", "nested", "prepared"]
    );
    replace_primary(&mut testbed)?;
    let mut session = standby.wait_for_replay(&mut testbed.connect()?)?;
    assert_eq!(
        session.query_column::<String>(LOCKED_TABLES)?,
        ["nested", "prepared"]
    );
    Ok(())
}

#[test]
fn crash_releases_locks_behind_a_prepared_transaction() -> Result<()> {
    check_locks_after(|testbed| testbed.server.kill_and_restart())
}

#[test]
fn promotion_releases_locks_behind_a_prepared_transaction() -> Result<()> {
    check_locks_after(|testbed| {
        let successor = testbed.start_standby("successor", "")?;
        successor.promote()?;
        testbed.server = successor;
        Ok(())
    })
}

#[test]
fn start_at_a_shutdown_checkpoint_acquires_the_locks_of_prepared_transactions() -> Result<()> {
    let mut testbed = Testbed::start("autovacuum = off")?;
    let mut primary = testbed.connect()?;
    primary.run_script("CREATE TABLE nested (); CREATE TABLE prepared ()")?;
    let mut standby = testbed.start_standby("standby", "")?;
    primary.run_script(
        "BEGIN; LOCK prepared; SAVEPOINT inner_lock; LOCK nested; PREPARE TRANSACTION 'locker'",
    )?;
    testbed.server.stop()?;
    testbed.server.start()?;
    let mut primary = testbed.connect()?;
    standby.wait_for_replay(&mut primary)?;
    standby.stop()?;
    standby.start()?;
    let mut session = standby.connect()?;
    assert_eq!(
        session.query_column::<String>(LOCKED_TABLES)?,
        ["nested", "prepared"]
    );
    primary.run_statement("COMMIT PREPARED 'locker'")?;
    standby.wait_for_replay(&mut primary)?;
    assert!(session.query_column::<String>(LOCKED_TABLES)?.is_empty());
    Ok(())
}
