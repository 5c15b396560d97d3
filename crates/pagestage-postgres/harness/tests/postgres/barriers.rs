//! A process that waits for the store absorbs the barriers of other sessions' commands.

use nix::sys::signal::Signal;
use pagestage_fault::Action;
use pagestage_postgres_harness::{TIMEOUT, send_signal};

use super::outages::wait_for_event;
use super::*;

#[test]
fn drop_database_does_not_wait_for_a_publish() -> Result<()> {
    let (testbed, mut session) = start_with_items("")?;
    session.run_statement("CREATE DATABASE unrelated")?;
    let pause = testbed.arm_point("manager.finish.uploaded", Action::Pause)?;
    let build = BackgroundScript::start(&testbed, "CREATE INDEX ON items (name)")?;
    pause.wait_for_hit(TIMEOUT)?;
    BackgroundScript::start(&testbed, "DROP DATABASE unrelated")?.join()?;
    drop(pause);
    build.join()?;
    testbed.check_consistency()
}

#[test]
fn barrier_passes_a_blocked_read_and_the_sessions_that_wait_for_it() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("shared_buffers = 64MB")?;
    // The first table page has keys from both ends of the index.
    session.run_script(
        "CREATE TABLE keys AS SELECT id FROM items ORDER BY id NOT IN (1, 50000), id;
         CREATE UNIQUE INDEX ON keys (id); VACUUM ANALYZE keys",
    )?;
    testbed.server.stop()?;
    testbed.server.start()?;
    let mut session = testbed.connect()?;
    // Loads all pages that the insertions need, except the first table page.
    session
        .run_script("SELECT id FROM keys WHERE id IN (1, 50000); INSERT INTO keys VALUES (0)")?;

    // The drop of a tablespace that is in use waits for a checkpoint, which needs the store, and
    // then for a barrier. Its process is stopped in between.
    let pause = testbed.arm_point("postgres.checkpoint.store_synced", Action::Pause)?;
    let drop_script = BackgroundScript::start(&testbed, "DROP TABLESPACE pagestage")?;
    pause.wait_for_hit(TIMEOUT)?;
    let drop_pid = drop_script.pid;
    wait_for_event(&mut session, &format!("pid = {drop_pid}"), "CheckpointDone")?;
    send_signal(drop_pid as u32, Signal::SIGSTOP)?;
    drop(pause);
    let checkpointer = "backend_type = 'checkpointer'";
    wait_for_event(&mut session, checkpointer, "CheckpointerMain")?;
    testbed.begin_outage()?;

    let mut insertions = Vec::new();
    for (key, event) in [
        (1, "DataFileRead"),
        (50000, "BufferIo"),
        (1, "BufferContent"),
    ] {
        let script =
            BackgroundScript::start(&testbed, &format!("INSERT INTO keys VALUES ({key})"))?;
        wait_for_event(&mut session, &format!("pid = {}", script.pid), event)?;
        insertions.push(script);
    }
    send_signal(drop_pid as u32, Signal::SIGCONT)?;
    assert_eq!(
        drop_script.join_error()?,
        SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE
    );

    testbed.cluster.up()?;
    for script in insertions {
        assert_eq!(script.join_error()?, SqlState::UNIQUE_VIOLATION);
    }
    testbed.check_consistency()
}
