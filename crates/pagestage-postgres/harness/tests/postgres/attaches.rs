//! A server that is refused leaves the epoch of the live server alone (W5).

use std::fs;
use std::time::Duration;

use pagestage_fault::{Action, Rule};
use pagestage_postgres_harness::{DATABASE, TIMEOUT};

use super::*;

#[test]
fn copy_of_an_idle_server_does_not_disturb_it() -> Result<()> {
    let (testbed, mut session) = start_with_items("")?;
    session.run_statement("CHECKPOINT")?;
    let mut copy = copy_server(&testbed, "copy")?;
    fs::remove_file(copy.get_data_directory().join("postmaster.pid"))?;
    assert_fails_with(copy.start(), "already has a writer with a live lease");
    session.run_statement("DELETE FROM items WHERE id = 2")?;
    assert_eq!(testbed.server.count_resets(), 0);
    Ok(())
}

#[test]
fn later_of_two_promotions_wins_after_its_lease_has_expired() -> Result<()> {
    const WRITER_LEASE: Duration = Duration::from_secs(1);
    let store_settings = format!("replication.writer_lease = '{WRITER_LEASE:?}'");
    let mut testbed = Testbed::create_with_store("", false, &store_settings)?;
    testbed.start_server()?;
    (testbed.connect()?).run_statement("CREATE TABLE items AS SELECT 1")?;
    let mut earlier = testbed.start_standby("earlier", "")?;
    let later = testbed.start_standby("later", "")?;
    let promote_until_fence = |standby: &Server| {
        let pause = (standby.enable_faults()?).arm_point(
            "postgres.promotion.control_written",
            Rule::once(Action::Pause),
        )?;
        (standby.connect()?).run_statement("SELECT pg_promote(wait => false)")?;
        pause.wait_for_hit(TIMEOUT)?;
        anyhow::Ok(pause)
    };
    let earlier_pause = promote_until_fence(&earlier)?;
    let later_pause = promote_until_fence(&later)?;
    let mut client = testbed.cluster.create_client()?;
    let epoch = client.get_epoch(DATABASE)?;
    thread::sleep(2 * WRITER_LEASE);
    drop(earlier_pause);
    retry_until_ok(|| earlier.has_exited().then_some(()).context("both run"))
        .with_context(|| earlier.read_log_tail())?;
    assert_eq!(client.get_epoch(DATABASE)?, epoch);
    drop(later_pause);
    let mut session = later.connect()?;
    wait_until(&mut session, "NOT pg_is_in_recovery()")?;
    session.run_statement("INSERT INTO items VALUES (2)")?;
    assert_eq!(session.count_rows("items")?, 2);
    Ok(())
}
