//! No start takes a prepared transaction without its state file for a crashed one (W16).

use std::fs;

use super::*;
use crate::promotions::expect_refused_promotion;

const PREPARE: &str =
    "BEGIN; CREATE TABLE prepared AS TABLE items; PREPARE TRANSACTION 'pending'; CHECKPOINT";
const REFUSAL: &str = "has no state file";

fn remove_state_file(server: &Server, xid: i64) -> Result<()> {
    let name = format!("pg_twophase/{xid:016X}");
    Ok(fs::remove_file(server.get_data_directory().join(name))?)
}

/// Prepares a transaction, and returns its ID.
fn prepare_transaction(session: &mut Session) -> Result<i64> {
    session.run_script(PREPARE)?;
    session.query_value("SELECT transaction::text::bigint FROM pg_prepared_xacts")
}

#[test]
fn start_is_refused_and_a_restore_has_the_transaction() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    let xid = prepare_transaction(&mut session)?;
    // The checkpoints that follow the removal must not forget the transaction.
    remove_state_file(&testbed.server, xid)?;
    testbed.server.stop()?;
    for _ in 0..2 {
        assert_fails_with(testbed.server.start(), REFUSAL);
    }
    testbed.replace_files()?;
    testbed.server.start()?;
    let mut session = testbed.connect()?;
    session.run_statement("COMMIT PREPARED 'pending'")?;
    assert_eq!(session.count_rows("prepared")?, ITEM_COUNT);
    Ok(())
}

#[test]
fn start_accepts_an_ended_transaction_and_the_decision_of_the_operator() -> Result<()> {
    let (mut testbed, _) = start_with_items("")?;
    for script in [
        "ROLLBACK PREPARED 'pending'",
        "COMMIT PREPARED 'pending'; DROP TABLE prepared",
    ] {
        prepare_transaction(&mut testbed.connect()?)?;
        testbed.server.kill_and_restart()?;
        testbed.connect()?.run_script(script)?;
        testbed.server.kill_and_restart()?;
    }
    let xid = prepare_transaction(&mut testbed.connect()?)?;
    testbed.server.stop()?;
    remove_state_file(&testbed.server, xid)?;
    assert_fails_with(testbed.server.start(), REFUSAL);
    let directory = testbed.server.get_data_directory();
    fs::remove_file(directory.join("pagestage/page-lsns/prepared-xids"))?;
    testbed.server.start()?;
    assert_eq!(testbed.connect()?.count_rows("pg_prepared_xacts")?, 0);
    testbed.check_consistency()
}

#[test]
fn promotion_is_refused_before_it_fences_the_primary() -> Result<()> {
    let (testbed, mut primary) = start_with_items("")?;
    let mut standby = testbed.start_standby("standby", "")?;
    let xid = prepare_transaction(&mut primary)?;
    (standby.wait_for_replay(&mut primary)?).run_statement("CHECKPOINT")?;
    remove_state_file(&standby, xid)?;
    expect_refused_promotion(&standby)?;
    assert!(standby.read_log().contains(REFUSAL));
    primary.run_statement("INSERT INTO items VALUES (0)")?;
    assert_eq!(testbed.server.count_resets(), 0);

    // An outcome that the standby has not replayed yet makes the file unnecessary.
    let mut session = standby.wait_for_replay(&mut primary)?;
    session.run_statement("SELECT pg_wal_replay_pause()")?;
    primary.run_statement("COMMIT PREPARED 'pending'")?;
    standby.promote()?;
    assert_eq!(standby.connect()?.count_rows("prepared")?, ITEM_COUNT);
    standby.stop()
}
