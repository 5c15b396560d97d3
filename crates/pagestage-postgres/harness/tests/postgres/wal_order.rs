//! No change reaches the store before the WAL on which it depends (W1).

use pagestage_fault::Action;
use pagestage_postgres_harness::TIMEOUT;

use super::*;

/// Runs `change` while the WAL shipper is paused, and then destroys the server. The store must
/// have received nothing, and the restored server must have the state before `preparation`.
fn check_change_waits_for_wal(preparation: &str, change: &str) -> Result<()> {
    let (mut testbed, mut session) =
        start_with_items("checkpoint_timeout = 1d\nbgwriter_lru_maxpages = 0")?;
    session.run_script(&format!(
        "SET synchronous_commit = local; {preparation}; CHECKPOINT"
    ))?;
    let mut observer = testbed.connect()?;
    let pause = testbed.arm_point("postgres.wal.read", Action::Pause)?;
    let marker = BackgroundScript::start(&testbed, "SELECT pg_logical_emit_message(true, '', '')")?;
    pause.wait_for_hit(TIMEOUT)?;
    let write_count = observer.get_statistic("logged_page_writes")?;

    session.run_statement("SET statement_timeout = '2s'")?;
    match session.run_script(change) {
        // A drop is left to the next checkpoint.
        Ok(()) => assert!(change.starts_with("DROP"), "{change} did not wait"),
        error => assert_fails_with(error, "statement timeout"),
    }
    assert_eq!(observer.get_statistic("logged_page_writes")?, write_count);
    assert!(!marker.thread.is_finished());
    testbed.server.kill()?;
    drop(pause);
    testbed.replace_files()?;
    testbed.server.start()?;
    assert_eq!(testbed.connect()?.count_rows("items")?, ITEM_COUNT);
    testbed.check_consistency()
}

#[test]
fn eviction_waits_for_its_wal() -> Result<()> {
    check_change_waits_for_wal("SELECT", "DELETE FROM items")
}

#[test]
fn hint_bits_wait_for_the_commit_record() -> Result<()> {
    check_change_waits_for_wal(
        "BEGIN; DELETE FROM items WHERE id % 3 = 1",
        "COMMIT; SELECT count(*) FROM items; SELECT count(*) FROM items",
    )
}

#[test]
fn drop_waits_for_the_commit_record() -> Result<()> {
    check_change_waits_for_wal("SELECT", "DROP TABLE items")
}
