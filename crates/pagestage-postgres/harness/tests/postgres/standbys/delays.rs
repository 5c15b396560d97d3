//! `recovery_min_apply_delay` continues after a restart, or the start fails (W8).

use pagestage_postgres_harness::DATABASE;
use pagestage_proto::{Lsn, ReaderLease, ReaderLeaseId};

use super::*;

/// The store then keeps only the history that a lease holds.
const STORE_SETTINGS: &str = "database.retention = '1s'";
const SETTINGS: &str = "autovacuum = off\nshared_buffers = 2MB\ndynamic_shared_memory_type = mmap
                        pagestage.staging_min_free_space = 0";

/// Returns a standby that has replayed all commits so far, and delays later ones by an hour.
fn start_delayed_standby() -> Result<(Testbed, Server)> {
    let mut testbed = Testbed::create_with_store(SETTINGS, false, STORE_SETTINGS)?;
    testbed.start_server()?;
    let standby = testbed.start_standby("standby", "")?;
    let mut primary = testbed.connect()?;
    primary.run_script(&format!(
        "CREATE TABLE items (id int, name text); {}; CREATE INDEX items_name ON items (name);
         CHECKPOINT; UPDATE items SET name = upper(name) WHERE id % 7 = 0",
        format_insert("items", 1, ITEM_COUNT)
    ))?;
    // No record names the LSN of a shutdown checkpoint, at which the standby takes a restartpoint.
    testbed.server.stop()?;
    testbed.server.start()?;
    let mut primary = testbed.connect()?;
    primary.run_statement("DELETE FROM items WHERE id % 11 = 0")?;
    let mut session = standby.wait_for_replay(&mut primary)?;
    let position: String = primary.query_value("SELECT pg_current_wal_flush_lsn()::text")?;
    wait_until(
        &mut session,
        &format!("pg_last_wal_replay_lsn() >= '{position}'"),
    )?;
    session.run_statement("CHECKPOINT")?;
    set_delay(&standby, "1h")?;
    Ok((testbed, standby))
}

/// Changes the setting of a running standby, and waits until its lease corresponds to it.
fn set_delay(standby: &Server, delay: &str) -> Result<()> {
    standby.append_settings(&format!("recovery_min_apply_delay = '{delay}'"))?;
    standby
        .connect()?
        .run_statement("SELECT pg_reload_conf()")?;
    retry_until_ok(|| {
        ensure!(
            read_lease(standby).is_ok() == (delay != "0"),
            "delay={delay}"
        );
        Ok(())
    })
}

fn read_lease(standby: &Server) -> Result<ReaderLease> {
    let text = fs::read_to_string(standby.get_data_directory().join("pagestage/delay-lease"))?;
    Ok(ReaderLease {
        database: DATABASE,
        id: ReaderLeaseId(text.trim_start_matches("v1 ").trim().parse()?),
        lsn: Lsn(0),
    })
}

fn check_rows(standby: &Server, expected: &[String]) -> Result<()> {
    let mut session = standby.connect()?;
    assert_eq!(session.query_text(CHECKSUM)?, expected);
    let condition = "backend_type = 'startup'";
    crate::outages::wait_for_event(&mut session, condition, "RecoveryApplyDelay")?;
    assert_eq!(session.query_text(CHECKSUM)?, expected);
    assert!(session.compare_scans("items_name", "items WHERE name > ''")? > 0);
    session.run_statement("SELECT bt_index_check('items_name', heapallindexed => true)")
}

/// Waits until the store has reclaimed the state at `lsn`.
fn wait_for_reclamation(testbed: &Testbed, lsn: Lsn) -> Result<()> {
    let mut client = testbed.cluster.create_client()?;
    retry_until_ok(|| {
        let result = client.list_relations(DATABASE, pagestage_proto::ReadPoint::At(lsn));
        ensure!(result.is_err(), "the store still has lsn={lsn}");
        Ok(())
    })
}

#[test]
fn restart_keeps_the_delay_across_the_lsns_that_an_override_skips() -> Result<()> {
    let (mut testbed, mut standby) = start_delayed_standby()?;
    let mut primary = testbed.connect()?;
    let expected = primary.query_text(CHECKSUM)?;
    primary.run_statement("DELETE FROM items WHERE id > 10")?;
    standby.stop()?;
    crate::restores::lost_writes::override_without_loss(&testbed)?;
    testbed.server.kill_and_restart()?;
    standby.start()?;
    check_rows(&standby, &expected)
}

#[test]
fn restart_keeps_the_delay_although_the_store_has_dropped_the_pages_and_the_wal() -> Result<()> {
    let (mut testbed, mut standby) = start_delayed_standby()?;
    let mut primary = testbed.connect()?;
    let expected = primary.query_text(CHECKSUM)?;
    primary.run_script("DELETE FROM items WHERE id > 10; VACUUM items; CHECKPOINT")?;
    check_rows(&standby, &expected)?;
    standby.kill_and_restart()?;
    check_rows(&standby, &expected)?;

    standby.stop()?;
    primary.run_script("TRUNCATE items; INSERT INTO items VALUES (1, 'new')")?;
    renew_base_copy(&mut primary)?;
    testbed.destroy_and_restore()?;
    let mut primary = testbed.connect()?;
    primary.run_statement("REINDEX INDEX items_name")?;
    renew_base_copy(&mut primary)?;
    standby.start()?;
    check_rows(&standby, &expected)?;
    standby.kill_and_restart()?;
    check_rows(&standby, &expected)?;

    let mut client = testbed.cluster.create_client()?;
    let leased_lsn = client.renew_reader_lease(read_lease(&standby)?)?;
    set_delay(&standby, "0")?;
    assert_same_items(&standby, &mut primary)?;
    assert!(!standby.read_log().contains("too far behind"));
    wait_for_reclamation(&testbed, leased_lsn)
}

#[test]
fn start_fails_once_the_lease_of_the_delay_has_ended() -> Result<()> {
    let (testbed, mut standby) = start_delayed_standby()?;
    let mut primary = testbed.connect()?;
    standby.stop()?;
    primary.run_statement("DELETE FROM items WHERE id > 10")?;
    (testbed.cluster.create_client()?).release_reader_lease(read_lease(&standby)?)?;
    for _ in 0..2 {
        standby.clear_log()?;
        assert_fails_with(standby.start(), "cannot keep recovery_min_apply_delay");
    }
    standby.append_settings("recovery_min_apply_delay = 0")?;
    standby.start()?;
    assert_same_items(&standby, &mut primary).map(drop)
}

#[test]
fn start_fails_instead_of_continuing_from_the_base_copy() -> Result<()> {
    let (mut testbed, mut standby) = start_delayed_standby()?;
    standby.stop()?;
    (testbed.connect()?).run_statement("DELETE FROM items WHERE id > 10")?;
    super::resets::restart_with_tool(&mut testbed.server, "pg_resetwal", &[])?;
    assert_fails_with(standby.start(), "cannot keep recovery_min_apply_delay");
    Ok(())
}

#[test]
fn restarted_delayed_standby_is_promoted_with_all_commits() -> Result<()> {
    let (mut testbed, mut standby) = start_delayed_standby()?;
    let mut primary = testbed.connect()?;
    primary.run_script("DELETE FROM items WHERE id > 1000; REINDEX TABLE items; CHECKPOINT")?;
    primary.run_statement("UPDATE items SET name = reverse(name)")?;
    let expected = primary.query_text(CHECKSUM)?;
    standby.kill_and_restart()?;
    let lease = read_lease(&standby)?;
    standby.promote()?;
    assert_eq!(standby.connect()?.query_text(CHECKSUM)?, expected);
    let mut client = testbed.cluster.create_client()?;
    assert!(client.renew_reader_lease(lease).is_err());
    testbed.server = standby;
    testbed.check_consistency()
}

#[test]
fn recovery_target_replaces_the_delay_and_stops_before_a_delayed_commit() -> Result<()> {
    let (testbed, mut standby) = start_delayed_standby()?;
    let mut primary = testbed.connect()?;
    primary.run_script(
        "CHECKPOINT; UPDATE items SET name = reverse(name) WHERE id % 5 = 0; CHECKPOINT;
         SELECT pg_create_restore_point('intact')",
    )?;
    let expected = primary.query_text(CHECKSUM)?;
    primary.run_script("DROP TABLE items; CHECKPOINT")?;
    standby.stop()?;
    standby.append_settings("recovery_min_apply_delay = 0\nrecovery_target_name = intact")?;
    for _ in 0..2 {
        standby.start()?;
        let mut session = standby.connect()?;
        wait_until(&mut session, "pg_get_wal_replay_pause_state() = 'paused'")?;
        assert_eq!(session.query_text(CHECKSUM)?, expected);
        session.run_statement("CHECKPOINT")?;
        standby.kill()?;
    }
    Ok(())
}
