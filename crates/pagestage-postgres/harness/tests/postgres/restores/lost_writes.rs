//! Servers after an override of the quarantine has lost acknowledged writes, and on a full store.

use nix::sys::signal::Signal;
use pagestage_fault::Rule;
use pagestage_postgres_harness::{DATABASE, send_signal};
use pagestage_proto::admin::{AdminRequest, AdminResponse};
use pagestage_proto::{StoreNodeId, WriterId};

use super::base_copies::wait_for_log_text;
use super::*;

const MOVE_ROWS: &str = "WITH moved AS (DELETE FROM pending WHERE id <= 100 RETURNING id)
                         INSERT INTO completed SELECT id FROM moved";

/// Returns a testbed whose third store node has stopped, with all writes so far.
fn start_without_third_node() -> Result<(Testbed, Session)> {
    let (testbed, mut session) = start_with_items("autovacuum = off\ncheckpoint_timeout = 1d")?;
    stop_third_node(&testbed, &mut session)?;
    Ok((testbed, session))
}

/// Creates the tables of [`MOVE_ROWS`] first.
pub fn stop_third_node(testbed: &Testbed, session: &mut Session) -> Result<()> {
    session.run_script(
        "CREATE TABLE pending TABLESPACE pg_default AS SELECT generate_series(1, 1000) id;
         CREATE TABLE completed (id int); CHECKPOINT; SELECT pg_logical_emit_message(true, '', '')",
    )?;
    // With the first node stopped, the third must acknowledge the commit.
    let nodes = testbed.cluster.list_store_nodes();
    testbed.cluster.stop_node(nodes[0])?;
    session.run_statement("SELECT pg_logical_emit_message(true, '', '')")?;
    testbed.cluster.start_node(nodes[0])?;
    testbed.cluster.stop_node(nodes[2])?;
    Ok(())
}

/// Replaces the disks of the two running store nodes, and recovers from that of the third.
pub fn lose_recent_writes(testbed: &Testbed) -> Result<()> {
    let (cluster, nodes) = (&testbed.cluster, testbed.cluster.list_store_nodes());
    cluster.kill_all_nodes()?;
    for &node in &nodes[..2] {
        fs::remove_dir_all(cluster.get_node_directory(node).join("data"))?;
    }
    for &node in &nodes {
        cluster.spawn_node(node, &[])?;
    }
    override_quarantines(testbed, &[0, 1, 2])
}

/// Copies the disks of all store nodes, which restarts them.
pub fn back_up_store_disks(testbed: &Testbed) -> Result<()> {
    run_on_store_disks(testbed, "cp -a data backup")
}

/// Returns all store nodes to those copies, which needs no override.
pub fn restore_store_disks(testbed: &Testbed) -> Result<()> {
    run_on_store_disks(testbed, "rm -r data && mv backup data")
}

fn run_on_store_disks(testbed: &Testbed, script: &str) -> Result<()> {
    let (cluster, nodes) = (&testbed.cluster, testbed.cluster.list_store_nodes());
    cluster.kill_all_nodes()?;
    for &node in &nodes {
        let mut command = std::process::Command::new("sh");
        command.current_dir(cluster.get_node_directory(node));
        run_command(command.args(["-c", script]))?;
    }
    Ok(cluster.start_nodes(&nodes)?)
}

/// Crashes a store node beside a dead one, which returns after the override.
pub fn override_without_loss(testbed: &Testbed) -> Result<()> {
    let (cluster, nodes) = (&testbed.cluster, testbed.cluster.list_store_nodes());
    cluster.kill_node(nodes[2])?;
    cluster.kill_node(nodes[1])?;
    cluster.spawn_node(nodes[1], &[])?;
    override_quarantines(testbed, &[0, 1])?;
    Ok(cluster.start_node(nodes[2])?)
}

/// Returns once `nodes` are ready.
fn override_quarantines(testbed: &Testbed, nodes: &[u32]) -> Result<()> {
    let mut client = testbed.cluster.create_client()?;
    retry_until_ok(|| {
        let mut reasons = Vec::new();
        for node in nodes.iter().copied().map(StoreNodeId) {
            let route = Route::Nodes(&[node]);
            // It is refused on a node that has not yet heard from all voters.
            let _ = client.send_admin_request(route, AdminRequest::OverrideQuarantine);
            if let AdminResponse::NodeStatus(status) =
                client.send_admin_request(route, AdminRequest::GetNodeStatus)?
            {
                reasons.extend(status.unready_reason);
            }
        }
        ensure!(reasons.is_empty(), "{reasons:?}");
        Ok(())
    })
}

/// Each switch follows a commit, so a switch is the last record.
fn switch_segments(primary: &mut Session, segment_count: usize) -> Result<()> {
    for _ in 0..segment_count {
        primary.run_statement("SELECT pg_logical_emit_message(true, '', '')")?;
        primary.run_statement("SELECT pg_switch_wal()")?;
    }
    Ok(())
}

/// Unlike [`Server::wait_for_replay`], it adds no record.
fn wait_for_flushed_wal(standby: &mut Session, primary: &mut Session) -> Result<()> {
    let position: String = primary.query_value("SELECT pg_current_wal_flush_lsn()::text")?;
    wait_until(
        standby,
        &format!("pg_last_wal_replay_lsn() >= '{position}'"),
    )
}

fn count_moved_rows(session: &mut Session) -> Result<(i64, i64)> {
    Ok((
        session.count_rows("pending")?,
        session.count_rows("completed")?,
    ))
}

#[test]
fn standby_ahead_of_the_store_continues_from_the_base_copy() -> Result<()> {
    let (mut testbed, mut primary) = start_without_third_node()?;
    let mut standby = testbed.start_standby("standby", "")?;
    primary.run_statement(MOVE_ROWS)?;
    let mut session = standby.wait_for_replay(&mut primary)?;
    assert_eq!(count_moved_rows(&mut session)?, (900, 100));
    standby.stop()?;
    testbed.server.kill()?;
    lose_recent_writes(&testbed)?;

    testbed.replace_files()?;
    testbed.server.start()?;
    let mut primary = testbed.connect()?;
    // The new WAL becomes longer than the standby's.
    primary.run_statement("SELECT pg_logical_emit_message(true, '', repeat('x', 1000000))")?;
    standby.start()?;
    let mut session = standby.wait_for_replay(&mut primary)?;
    assert_eq!(count_moved_rows(&mut session)?, (1000, 0));
    assert!(standby.read_log().contains("the store has lost WAL"));
    Ok(())
}

#[test]
fn running_standby_ahead_of_the_store_resets() -> Result<()> {
    let (mut testbed, mut primary) = start_without_third_node()?;
    let mut standby = testbed.start_standby("standby", "")?;
    primary.run_statement(MOVE_ROWS)?;
    standby.wait_for_replay(&mut primary)?;
    testbed.server.kill()?;
    lose_recent_writes(&testbed)?;
    standby.wait_for_reset(1)?;
    assert_eq!(count_moved_rows(&mut standby.connect()?)?, (1000, 0));
    Ok(())
}

#[test]
fn paused_standby_resets_although_the_new_history_is_longer() -> Result<()> {
    let (mut testbed, mut primary) = start_with_items("autovacuum = off\ncheckpoint_timeout = 1d")?;
    // The override must not lose the standby's lease, whose expiry would also reset it.
    let standby = testbed.start_standby("standby", "")?;
    stop_third_node(&testbed, &mut primary)?;
    primary.run_statement(MOVE_ROWS)?;
    switch_segments(&mut primary, 1)?;
    wait_for_flushed_wal(&mut standby.connect()?, &mut primary)?;
    standby.pause()?;
    testbed.server.kill()?;
    lose_recent_writes(&testbed)?;

    testbed.replace_files()?;
    testbed.server.start()?;
    let mut primary = testbed.connect()?;
    switch_segments(&mut primary, 3)?;
    standby.resume()?;
    let mut session = standby.wait_for_replay(&mut primary)?;
    assert_eq!(count_moved_rows(&mut session)?, (1000, 0));
    Ok(())
}

/// The standby's service is paused, so only the promotion can notice the override.
fn check_promotion_after_override(is_requested_first: bool) -> Result<()> {
    let (mut testbed, mut primary) = start_with_items("autovacuum = off\ncheckpoint_timeout = 1d")?;
    let standby = testbed.start_standby("standby", "")?;
    let fault = (standby.enable_faults()?)
        .arm_point("postgres.promotion.checked", Rule::once(Action::Pause))?;
    stop_third_node(&testbed, &mut primary)?;
    primary.run_statement(MOVE_ROWS)?;
    let mut session = standby.wait_for_replay(&mut primary)?;
    testbed.server.kill()?;
    if is_requested_first {
        session.run_statement("SELECT pg_promote(false)")?;
        fault.wait_for_hit(TIMEOUT)?;
    }
    let service_pid = standby.find_process("pagestage service")?;
    send_signal(service_pid, Signal::SIGSTOP)?;
    lose_recent_writes(&testbed)?;
    drop(fault);
    if !is_requested_first {
        session.run_statement("SELECT pg_promote(false)")?;
    }
    let result = wait_for_log_text(&standby, "The promotion is refused");
    send_signal(service_pid, Signal::SIGCONT)?;
    result?;
    let log = standby.read_log();
    assert!(log.contains("does not continue the WAL"), "{log}");
    Ok(())
}

#[test]
fn promotion_after_an_override_is_refused() -> Result<()> {
    check_promotion_after_override(false)
}

#[test]
fn promotion_during_an_override_is_refused() -> Result<()> {
    check_promotion_after_override(true)
}

#[test]
fn running_primary_ahead_of_the_store_resets_and_stores_its_wal_again() -> Result<()> {
    let (mut testbed, mut session) = start_without_third_node()?;
    session.run_statement(MOVE_ROWS)?;
    lose_recent_writes(&testbed)?;
    testbed.server.wait_for_reset(1)?;
    assert!(
        testbed
            .server
            .read_log()
            .contains("has lost acknowledged writes")
    );
    testbed
        .connect()?
        .run_statement("INSERT INTO completed VALUES (0)")?;
    testbed.destroy_and_restore()?;
    assert_eq!(count_moved_rows(&mut testbed.connect()?)?, (900, 101));
    testbed.check_consistency()
}

#[test]
fn primary_whose_publication_is_lost_is_refused() -> Result<()> {
    let (mut testbed, mut session) = start_without_third_node()?;
    session.run_statement("CREATE INDEX items_name ON items (name)")?;
    testbed.server.kill()?;
    lose_recent_writes(&testbed)?;
    assert_fails_with(testbed.server.start(), "from different points in time");
    testbed.replace_files()?;
    testbed.server.start()?;
    assert_eq!(testbed.connect()?.count_rows("items")?, ITEM_COUNT);
    testbed.check_consistency()
}

#[test]
fn primary_whose_publication_is_lost_is_refused_after_the_log_has_passed_it() -> Result<()> {
    let (mut testbed, mut session) = start_without_third_node()?;
    session.run_statement("CREATE INDEX items_name ON items (name)")?;
    testbed.server.kill()?;
    lose_recent_writes(&testbed)?;
    // Like a restore that fails before it writes the control page.
    (testbed.cluster.create_client()?).attach_writer(DATABASE, WriterId(1), true)?;
    assert_fails_with(testbed.server.start(), "from different points in time");
    Ok(())
}

#[test]
fn standbys_keep_their_slots_after_an_override_without_a_loss() -> Result<()> {
    let (mut testbed, mut primary) = start_with_items("autovacuum = off\ncheckpoint_timeout = 1d")?;
    let mut stopped = testbed.start_standby("stopped", "")?;
    let mut running = testbed.start_standby("running", "")?;
    for standby in [&stopped, &running] {
        let mut session = standby.wait_for_replay(&mut primary)?;
        session.run_statement("SELECT pg_create_physical_replication_slot('consumer')")?;
    }
    stopped.stop()?;
    override_without_loss(&testbed)?;
    primary.run_statement("DELETE FROM items WHERE id > 10")?;
    assert_eq!(testbed.server.count_resets(), 0);
    // This start skips LSNs.
    testbed.server.kill_and_restart()?;
    let mut primary = testbed.connect()?;
    running.wait_for_replay(&mut primary)?;
    assert_eq!(running.count_resets(), 0);
    // It has saved the new history.
    running.kill_and_restart()?;
    stopped.start()?;
    for standby in [&stopped, &running] {
        let mut session = standby.wait_for_replay(&mut primary)?;
        assert_eq!(session.count_rows("items")?, 10);
        assert_eq!(session.count_rows("pg_replication_slots")?, 1);
    }
    Ok(())
}

#[test]
fn standby_whose_last_record_is_a_reclaimed_segment_switch_keeps_its_slots() -> Result<()> {
    let (testbed, mut primary) = start_with_items("autovacuum = off\ncheckpoint_timeout = 1d")?;
    let mut standby = testbed.start_standby("standby", "")?;
    let mut session = standby.wait_for_replay(&mut primary)?;
    session.run_statement("SELECT pg_create_physical_replication_slot('consumer')")?;
    // These segments make a base copy due.
    switch_segments(&mut primary, 6)?;
    wait_for_flushed_wal(&mut session, &mut primary)?;
    standby.stop()?;
    primary.run_statement("CHECKPOINT")?;
    wait_for_base_copy(&mut primary)?;

    standby.start()?;
    let mut session = standby.wait_for_replay(&mut primary)?;
    assert_eq!(session.count_rows("pg_replication_slots")?, 1);
    Ok(())
}

#[test]
fn standby_keeps_its_slots_across_restarts_and_restores_of_the_primary() -> Result<()> {
    let (mut testbed, mut primary) = start_with_items("autovacuum = off\ncheckpoint_timeout = 1d")?;
    let mut standby = testbed.start_standby("standby", "")?;
    let mut session = standby.wait_for_replay(&mut primary)?;
    session.run_statement("SELECT pg_create_physical_replication_slot('consumer')")?;
    // The running standby follows one run, and the stopped one misses three.
    testbed.server.kill_and_restart()?;
    standby.wait_for_replay(&mut testbed.connect()?)?;
    standby.stop()?;
    testbed.server.kill_and_restart()?;
    testbed.destroy_and_restore()?;

    standby.start()?;
    let mut session = standby.wait_for_replay(&mut testbed.connect()?)?;
    assert_eq!(session.count_rows("pg_replication_slots")?, 1);
    assert_eq!(standby.count_resets(), 0);
    Ok(())
}
