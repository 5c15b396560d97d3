//! A checkpoint claims only what the store has, and a cancel leaves no change that redo cannot pass.

use pagestage_fault::{Action, ArmedFault, Rule};
use pagestage_postgres_harness::TIMEOUT;

use super::outages::{cancel_script, wait_for_event};
use super::*;

const SETTINGS: &str = "autovacuum = off\nbgwriter_lru_maxpages = 0\nfull_page_writes = off";
const CHECKPOINTER: &str = "backend_type = 'checkpointer'";

fn pause_process(testbed: &Testbed, pid: u32, point: &str) -> Result<ArmedFault> {
    let rule = Rule::once(Action::Pause).with_pid(pid);
    Ok(testbed.server.enable_faults()?.arm_point(point, rule)?)
}

/// Starts a checkpoint that pauses before it writes the last page of `queue` in `database`. That
/// page has rows that the store lacks, and a later record deletes them.
fn overlap_checkpoint(database: &str) -> Result<(Testbed, ArmedFault, BackgroundScript)> {
    let testbed = Testbed::start(&format!("{SETTINGS}\nshared_buffers = 64MB"))?;
    testbed.connect()?.run_script(&format!(
        "CREATE TABLE filler AS SELECT 1 AS id; CREATE DATABASE {database}"
    ))?;
    let mut session = testbed.server.connect_to(database)?;
    session.run_script(
        "CREATE TABLE queue TABLESPACE pagestage AS SELECT generate_series(1, 700) AS id;
         VACUUM queue; CHECKPOINT; INSERT INTO queue SELECT generate_series(1000, 1100)",
    )?;
    testbed
        .connect()?
        .run_statement("UPDATE filler SET id = 2")?;
    let pid = testbed.server.find_process("checkpointer")?;
    let pause = pause_process(&testbed, pid, "manager.write.state_read")?;
    let checkpoint = BackgroundScript::start(&testbed, "CHECKPOINT")?;
    pause.wait_for_hit(TIMEOUT)?;
    session.run_statement("DELETE FROM queue WHERE id > 226")?;
    Ok((testbed, pause, checkpoint))
}

#[test]
fn crash_recovers_a_truncation_that_overlaps_a_checkpoint() -> Result<()> {
    let (mut testbed, checkpoint_pause, _checkpoint) = overlap_checkpoint("truncated")?;
    let truncation_pause = testbed.arm_point("postgres.truncate.started", Action::Pause)?;
    let _vacuum =
        BackgroundScript::start_in(testbed.server.connect_to("truncated")?, "VACUUM queue")?;
    truncation_pause.wait_for_hit(TIMEOUT)?;
    drop(checkpoint_pause);
    let mut session = testbed.connect()?;
    wait_for_event(&mut session, CHECKPOINTER, "CheckpointDelayComplete")?;
    session.run_statement("UPDATE filler SET id = 3")?;
    testbed.server.kill()?;
    drop(truncation_pause);
    testbed.server.start()?;
    assert_eq!(
        testbed
            .server
            .connect_to("truncated")?
            .count_rows("queue")?,
        226
    );
    Ok(())
}

#[test]
fn crash_recovers_a_database_drop_that_overlaps_a_checkpoint() -> Result<()> {
    let (mut testbed, first_pause, first_checkpoint) = overlap_checkpoint("dropped")?;
    let removal = BackgroundScript::start(&testbed, "DROP DATABASE dropped")?;
    let condition = format!("pid = {}", removal.pid);
    wait_for_event(&mut testbed.connect()?, &condition, "CheckpointStart")?;
    let rule = Rule {
        skip_count: 1,
        ..Rule::once(Action::Pause)
    };
    let faults = testbed.server.enable_faults()?;
    let second_pause = faults.arm_point("postgres.checkpoint.buffers_written", rule)?;
    drop(first_pause);
    second_pause.wait_for_hit(TIMEOUT)?;
    testbed.server.kill()?;
    drop((second_pause, first_checkpoint));
    testbed.server.start()?;
    testbed.connect()?.run_statement("DROP DATABASE dropped")?;
    testbed.check_consistency()
}

#[test]
fn checkpoint_waits_for_the_growth_of_a_hash_index() -> Result<()> {
    let testbed = Testbed::start(SETTINGS)?;
    let mut session = testbed.connect()?;
    session.run_script(
        "CREATE TABLE keys (id int) TABLESPACE pg_default;
         CREATE INDEX ON keys USING hash (id) WITH (fillfactor = 10)",
    )?;
    let mut writer = testbed.connect()?;
    let pid: i32 = writer.query_value("SELECT pg_backend_pid()")?;
    // With this fill factor, new buckets precede any overflow page.
    let pause = pause_process(&testbed, pid as u32, "manager.extend.state_read")?;
    let insert =
        BackgroundScript::start_in(writer, "INSERT INTO keys SELECT generate_series(1, 10000)")?;
    pause.wait_for_hit(TIMEOUT)?;
    let checkpoint = BackgroundScript::start(&testbed, "CHECKPOINT")?;
    wait_for_event(&mut session, CHECKPOINTER, "CheckpointDelayStart")?;
    drop(pause);
    insert.join()?;
    checkpoint.join()
}

#[test]
fn crash_recovers_a_cancelled_split() -> Result<()> {
    let mut testbed = Testbed::start(&format!(
        "{SETTINGS}\nshared_buffers = 64MB\npagestage.page_cache_size = 0"
    ))?;
    // The deletion frees the first leaves, and the split reuses one.
    testbed.connect()?.run_script(
        "CREATE TABLE places TABLESPACE pg_default AS SELECT generate_series(1, 20000) * 10 AS id;
         CREATE INDEX places_id ON places (id) WITH (fillfactor = 100);
         DELETE FROM places WHERE id < 20000; VACUUM places;
         SELECT txid_current(); SELECT txid_current(); VACUUM places",
    )?;
    testbed.server.stop()?;
    testbed.server.start()?;
    let mut session = testbed.connect()?;
    let mut writer = testbed.connect()?;
    // After these statements, the next split reads only the recycled page and the right sibling.
    let pid: i32 = writer.query_value("SELECT pg_backend_pid()")?;
    writer.run_script(
        "SET enable_seqscan = off; INSERT INTO places VALUES (150001);
         SELECT FROM places WHERE id = 50000",
    )?;
    let rule = Rule {
        // Each read reaches the point twice, so the second read pauses.
        skip_count: 2,
        ..Rule::once(Action::Pause).with_pid(pid as u32)
    };
    let pause = (testbed.server.enable_faults()?).arm_point("manager.read.state_read", rule)?;
    let insert = BackgroundScript::start_in(writer, "INSERT INTO places VALUES (50001)")?;
    pause.wait_for_hit(TIMEOUT)?;
    testbed.begin_outage()?;
    drop(pause);
    cancel_script(&mut session, insert)?;
    testbed.cluster.up()?;
    session.run_script(
        "DELETE FROM places WHERE id BETWEEN 40000 AND 60000 AND id % 20 = 0;
         VACUUM (INDEX_CLEANUP on) places; INSERT INTO places VALUES (300001)",
    )?;
    let expected = session.count_rows("places")? as usize;
    testbed.server.kill_and_restart()?;
    let mut session = testbed.connect()?;
    assert_eq!(
        session.compare_scans("places_id", "places WHERE id > 0")?,
        expected
    );
    session.run_amcheck()
}

#[test]
fn create_database_that_is_cancelled_in_a_buffer_write_ends() -> Result<()> {
    let testbed = Testbed::start(SETTINGS)?;
    let mut session = testbed.connect()?;
    session.run_script("CREATE TABLE items (id int, name text STORAGE PLAIN); CHECKPOINT")?;
    let mut creator = testbed.connect()?;
    let pid: i32 = creator.query_value("SELECT pg_backend_pid()")?;
    // The first write extends a relation of the new database, whose pages it then copies.
    let copy_pause = pause_process(&testbed, pid as u32, "manager.write.state_read")?;
    let creation =
        BackgroundScript::start_in(creator, "CREATE DATABASE copied TABLESPACE pagestage")?;
    copy_pause.wait_for_hit(TIMEOUT)?;
    // With warm caches these need no buffer, whose eviction would wait for the shipper too.
    let is_writing = format!(
        "(SELECT wait_event IS NOT DISTINCT FROM 'DataFileWrite' FROM pg_stat_get_activity({pid}))"
    );
    let has_stopped_writing = format!("NOT {is_writing}");
    let emit_message = "SELECT pg_logical_emit_message(true, '', '')";
    let cancel_backend = |pid| format!("SELECT pg_cancel_backend({pid})");
    wait_until(&mut session, &has_stopped_writing)?;
    session.run_script(&format!(
        "SET statement_timeout = '60s'; {}; {emit_message}; {}; SET synchronous_commit = local",
        cancel_backend(i32::MAX),
        format_insert("items", 1, ITEM_COUNT)
    ))?;
    wait_until(&mut session, &has_stopped_writing)?;
    let shipper_pause = testbed.arm_point("postgres.wal.read", Action::Pause)?;
    session.run_statement(emit_message)?;
    shipper_pause.wait_for_hit(TIMEOUT)?;
    drop(copy_pause);
    wait_until(&mut session, &is_writing)?;
    session.run_statement(&cancel_backend(pid))?;
    wait_until(&mut session, &has_stopped_writing)?;
    drop(shipper_pause);
    assert_eq!(creation.join_error()?, SqlState::QUERY_CANCELED);
    session.run_statement("CHECKPOINT")?;
    testbed.check_consistency()
}
