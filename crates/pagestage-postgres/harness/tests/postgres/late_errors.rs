//! Failures at points where PostgreSQL cannot handle an error.

use pagestage_fault::{Action, Rule};

use super::outages::{cancel_script, fill_log, wait_for_event};
use super::*;

#[test]
fn commit_empties_a_temporary_table_that_lost_a_write() -> Result<()> {
    let testbed = Testbed::start("temp_tablespaces = pagestage\ntemp_buffers = 100")?;
    let mut session = testbed.connect()?;
    session.run_script(
        "CREATE TEMPORARY TABLE scratch (id int PRIMARY KEY, name text) ON COMMIT DELETE ROWS;
         CREATE TEMPORARY TABLE other (id int)",
    )?;
    let insert = format_insert("scratch", 1, ITEM_COUNT);
    let failure = testbed.arm_point("manager.segment.write", Action::Error(nix::libc::ENOSPC))?;
    session.expect_error(&insert)?;
    drop(failure);
    // Any transaction that has used a temporary table truncates `scratch` at its commit.
    session.run_statement("TABLE other")?;
    session.run_script(&format!("BEGIN; {insert}"))?;
    assert_eq!(
        session.compare_scans("scratch_pkey", "scratch WHERE id > 0")? as i64,
        ITEM_COUNT
    );
    session.run_statement("COMMIT")?;
    assert_eq!(session.count_rows("scratch")?, 0);
    assert_eq!(testbed.server.count_resets(), 0);
    Ok(())
}

#[test]
fn vacuum_truncates_an_unlogged_table_that_lost_a_write() -> Result<()> {
    let testbed = Testbed::start("autovacuum = off\nshared_buffers = 64MB")?;
    let mut session = testbed.connect()?;
    session.run_script(&format!(
        "CREATE UNLOGGED TABLE items (id int, name text STORAGE PLAIN); {}; VACUUM items;
         DELETE FROM items WHERE id > 1000",
        format_insert("items", 1, 10_000)
    ))?;
    let size_query = "SELECT pg_relation_size('items')";
    let old_size: i64 = session.query_value(size_query)?;
    // All pages stay in shared buffers, so the vacuum reaches its truncation without a read.
    let _failure = testbed.arm_point("manager.segment.write", Action::Error(nix::libc::ENOSPC))?;
    session.run_statement("CREATE DATABASE flushed STRATEGY FILE_COPY")?;
    assert!(session.get_statistic("discarded_page_writes")? > 0);
    session.run_statement("VACUUM items")?;
    assert!(session.query_value::<i64>(size_query)? < old_size);
    assert_eq!(testbed.server.count_resets(), 0);
    Ok(())
}

#[test]
fn commit_prepared_completes_in_a_session_that_cannot_attach() -> Result<()> {
    let testbed = Testbed::start("autovacuum = off")?;
    testbed.connect()?.run_script(
        "CREATE TABLE stored (id int); BEGIN; DROP TABLE stored; PREPARE TRANSACTION 'drop';
         CREATE TABLE other (id int); BEGIN; DROP TABLE other; PREPARE TRANSACTION 'synchronous'",
    )?;

    let mut session = testbed.connect()?;
    let pid: i32 = session.query_value("SELECT pg_backend_pid()")?;
    let rule = Rule::always(Action::Error(nix::libc::EMFILE)).with_pid(pid as u32);
    let failure = (testbed.server.enable_faults()?).arm_point("postgres.attach.started", rule)?;
    session.run_script("SET synchronous_commit = local; COMMIT PREPARED 'drop'")?;
    let log = testbed.server.read_log();
    assert!(log.contains("The next checkpoint drops"), "{log}");
    // A session that cannot wait for the store neither acknowledges nor shows its commit (W2).
    let script = "RESET synchronous_commit; COMMIT PREPARED 'synchronous'";
    let commit = BackgroundScript::start_in(session, script)?;
    let mut session = testbed.connect()?;
    wait_for_event(&mut session, &format!("pid = {pid}"), "SyncRep")?;
    assert_eq!(session.count_rows("pg_class WHERE relname = 'other'")?, 1);

    drop(failure);
    commit.join()?;
    assert_eq!(session.count_rows("pg_locks WHERE pid IS NULL")?, 0);
    assert_eq!(testbed.server.count_resets(), 0);
    session.run_statement("CHECKPOINT")?;
    testbed.check_consistency()
}

#[test]
fn truncation_of_a_visibility_map_waits_outside_its_critical_section() -> Result<()> {
    let (testbed, mut session) =
        start_with_items("shared_buffers = 64MB\npagestage.log_capacity = 64kB")?;
    session.run_script("CREATE EXTENSION pg_visibility; CREATE TABLE filler (LIKE items)")?;
    testbed.begin_outage()?;
    fill_log(&testbed, &mut session)?;
    let truncation =
        BackgroundScript::start(&testbed, "SELECT pg_truncate_visibility_map('items')")?;
    let condition = format!("pid = {}", truncation.pid);
    wait_for_event(&mut session, &condition, "DataFileWrite")?;
    cancel_script(&mut session, truncation)?;
    assert!(session.query_value::<i64>("SELECT pg_relation_size('items', 'vm')")? > 0);
    Ok(())
}

#[test]
fn truncation_does_not_wait_for_wal_that_follows_its_record() -> Result<()> {
    let (testbed, mut session) =
        start_with_items("shared_buffers = 64MB\npagestage.log_capacity = 64kB")?;
    session.run_statement("DELETE FROM items WHERE id > 1000")?;
    let pause = testbed.arm_point("postgres.truncate.started", Action::Pause)?;
    let vacuum = BackgroundScript::start(&testbed, "VACUUM items")?;
    pause.wait_for_hit(pagestage_postgres_harness::TIMEOUT)?;
    testbed.begin_outage()?;
    session.run_script(&format!(
        "SELECT pg_logical_emit_message(false, '', repeat('x', 32000000), true);
         SELECT pg_cancel_backend({})",
        vacuum.pid
    ))?;
    drop(pause);
    assert_eq!(vacuum.join_error()?, SqlState::QUERY_CANCELED);
    testbed.cluster.up()?;
    assert_eq!(session.count_rows("items")?, 1000);
    testbed.check_consistency()
}
