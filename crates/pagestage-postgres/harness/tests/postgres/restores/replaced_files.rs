//! No server uses an older version of a relation map, of a slot's state file or of the origins' progress (W17).

use std::fs;
use std::path::PathBuf;

use super::*;
use crate::promotions::expect_refused_promotion;

const REFUSAL: &str = "is not the version that the server has last written";

/// Rewrites the mapped `catalog`. Returns the path of its map on `server`, and the previous contents.
fn rewrite_catalog(
    server: &Server,
    session: &mut Session,
    catalog: &str,
) -> Result<(PathBuf, Vec<u8>)> {
    let name: String = session.query_value(&format!("SELECT pg_relation_filepath('{catalog}')"))?;
    let path = (server.get_data_directory().join(name)).with_file_name("pg_filenode.map");
    let older_contents = fs::read(&path)?;
    session.run_script(&format!("VACUUM FULL {catalog}; CHECKPOINT"))?;
    Ok((path, older_contents))
}

#[test]
fn start_refuses_an_older_relation_map() -> Result<()> {
    let (mut testbed, _) = start_with_items("")?;
    for (catalog, is_crash) in [("pg_proc", false), ("pg_shdescription", true)] {
        let (path, older_contents) =
            rewrite_catalog(&testbed.server, &mut testbed.connect()?, catalog)?;
        match is_crash {
            true => testbed.server.kill()?,
            false => testbed.server.stop()?,
        }
        let contents = fs::read(&path)?;
        fs::write(&path, older_contents)?;
        assert_fails_with(testbed.server.start(), REFUSAL);
        fs::write(&path, contents)?;
        testbed.server.start()?;
        testbed.server.clear_log()?;
    }
    testbed.check_consistency()
}

#[test]
fn older_relation_map_does_not_enter_the_wal() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    let (path, older_contents) = rewrite_catalog(&testbed.server, &mut session, "pg_proc")?;
    session.run_script("BEGIN; REINDEX INDEX pg_type_oid_index")?;
    fs::write(path, older_contents)?;
    assert_fails_with(session.run_statement("COMMIT"), REFUSAL);
    testbed.destroy_and_restore()?;
    assert!(testbed.connect()?.count_rows("pg_proc")? > 0);
    testbed.check_consistency()
}

#[test]
fn older_relation_map_does_not_enter_a_copy_of_its_database() -> Result<()> {
    let (testbed, mut session) = start_with_items("allow_in_place_tablespaces = on")?;
    session.run_script(
        "CREATE TABLESPACE other LOCATION ''; CREATE DATABASE source TABLESPACE pg_default",
    )?;
    // The record of the first directory must not outlast the move.
    for tablespace in ["other", "pg_default"] {
        (testbed.server.connect_to("source")?).run_statement("VACUUM FULL pg_proc")?;
        session.run_statement(&format!("ALTER DATABASE source TABLESPACE {tablespace}"))?;
    }
    let mut source = testbed.server.connect_to("source")?;
    let (path, older_contents) = rewrite_catalog(&testbed.server, &mut source, "pg_proc")?;
    drop(source);
    fs::write(path, older_contents)?;
    for statement in [
        "CREATE DATABASE copy TEMPLATE source STRATEGY file_copy",
        "CREATE DATABASE copy TEMPLATE source STRATEGY wal_log",
        "ALTER DATABASE source TABLESPACE other",
    ] {
        assert_fails_with(session.run_statement(statement), REFUSAL);
    }
    Ok(())
}

#[test]
fn redo_repairs_a_relation_map_from_after_the_checkpoint() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    let (path, _) = rewrite_catalog(&testbed.server, &mut session, "pg_shdescription")?;
    let older_contents = fs::read(&path)?;
    session.run_script("VACUUM FULL pg_tablespace; VACUUM FULL pg_database")?;
    testbed.server.kill()?;
    fs::write(path, older_contents)?;
    testbed.server.start()?;
    testbed.check_consistency()
}

#[test]
fn promotion_with_an_older_relation_map_leaves_the_primary_running() -> Result<()> {
    let (testbed, mut primary) = start_with_items("")?;
    primary.run_statement("CREATE DATABASE other TABLESPACE pg_default")?;
    let standby = testbed.start_standby("standby", "")?;
    standby.wait_for_replay(&mut primary)?;
    let mut other = testbed.server.connect_to("other")?;
    let (path, older_contents) = rewrite_catalog(&standby, &mut other, "pg_proc")?;
    standby.wait_for_replay(&mut primary)?;
    fs::write(path, older_contents)?;
    expect_refused_promotion(&standby)?;
    assert!(standby.read_log().contains(REFUSAL));
    primary.run_statement("INSERT INTO items VALUES (0)")?;
    assert_eq!(testbed.server.count_resets(), 0);
    Ok(())
}

#[test]
fn start_refuses_an_older_slot_file() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("wal_level = logical")?;
    let directory = testbed.server.get_data_directory();
    let path = directory.join("pg_replslot/changes/state");
    session.run_statement("SELECT pg_create_logical_replication_slot('changes', 'pgoutput')")?;
    let older_contents = fs::read(&path)?;
    session.run_script(
        "INSERT INTO items VALUES (0);
         SELECT pg_replication_slot_advance('changes', pg_current_wal_flush_lsn())",
    )?;
    testbed.server.stop()?;
    let contents = fs::read(&path)?;
    fs::write(&path, older_contents)?;
    assert_fails_with(testbed.server.start(), REFUSAL);
    fs::write(&path, contents)?;
    testbed.server.start()?;

    let drop_slot = "SELECT pg_drop_replication_slot('changes')";
    let create_slot = "SELECT pg_create_physical_replication_slot('changes')";
    (testbed.connect()?).run_script(&format!("{drop_slot}; {create_slot}"))?;
    testbed.server.kill_and_restart()?;
    let record_path = directory.join("pagestage/page-lsns/slot-changes");
    assert!(record_path.exists());
    (testbed.connect()?).run_script(&format!("{drop_slot}; CHECKPOINT"))?;
    // The record lasts while `pg_wal` has WAL from before the drop.
    assert!(record_path.exists());
    for _ in 0..2 {
        make_base_copy_due(&mut testbed.connect()?)?;
    }
    assert!(!record_path.exists());
    Ok(())
}

#[test]
fn start_refuses_a_dropped_slot_that_has_returned() -> Result<()> {
    const CREATION: &str = "SELECT pg_create_logical_replication_slot('changes', 'pgoutput')";
    const DROP: &str = "SELECT pg_drop_replication_slot('changes'); CHECKPOINT";
    let (mut testbed, mut session) = start_with_items("wal_level = logical\nwal_keep_size = 1GB")?;
    let directory = (testbed.server.get_data_directory()).join("pg_replslot/changes");
    // A new slot may have the name of a dropped one.
    session.run_script(&format!("{CREATION}; {DROP}; {CREATION}"))?;
    testbed.server.kill_and_restart()?;
    let contents = fs::read(directory.join("state"))?;
    testbed.connect()?.run_script(DROP)?;
    testbed.server.stop()?;
    fs::create_dir(&directory)?;
    fs::write(directory.join("state"), contents)?;
    assert_fails_with(testbed.server.start(), "slot that the server has dropped");
    fs::remove_dir_all(directory)?;
    testbed.server.start()
}

/// Advances an origin twice, with checkpoints. Returns its file, and the contents after the first step.
fn advance_origin(testbed: &Testbed, session: &mut Session) -> Result<(PathBuf, Vec<u8>)> {
    let path = (testbed.server.get_data_directory()).join("pg_logical/replorigin_checkpoint");
    session.run_script(
        "SELECT pg_replication_origin_create('source');
         SELECT pg_replication_origin_advance('source', '0/10'); CHECKPOINT",
    )?;
    let older_contents = fs::read(&path)?;
    session.run_script("SELECT pg_replication_origin_advance('source', '0/20'); CHECKPOINT")?;
    Ok((path, older_contents))
}

fn check_origin_progress(testbed: &Testbed) -> Result<()> {
    let query = "SELECT pg_replication_origin_progress('source', false)::text";
    assert_eq!(testbed.connect()?.query_value::<String>(query)?, "0/20");
    Ok(())
}

#[test]
fn start_refuses_older_or_missing_progress_of_an_origin() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    let (path, older_contents) = advance_origin(&testbed, &mut session)?;
    testbed.server.stop()?;
    let contents = fs::read(&path)?;
    fs::write(&path, older_contents)?;
    assert_fails_with(testbed.server.start(), REFUSAL);
    testbed.server.clear_log()?;
    fs::remove_file(&path)?;
    assert_fails_with(testbed.server.start(), REFUSAL);
    fs::write(&path, contents)?;
    testbed.server.start()?;
    check_origin_progress(&testbed)
}

#[test]
fn older_progress_of_an_origin_does_not_enter_the_base_copy() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("checkpoint_timeout = 1d")?;
    renew_base_copy(&mut session)?;
    let (path, older_contents) = advance_origin(&testbed, &mut session)?;
    let pause = testbed.arm_point("postgres.base_copy.started", Action::Pause)?;
    make_base_copy_due(&mut session)?;
    pause.wait_for_hit(TIMEOUT)?;
    fs::write(path, older_contents)?;
    drop(pause);
    retry_until_ok(|| {
        let is_renewed = session.get_statistic("restore_wal_bytes")? < 16 << 20;
        ensure!(is_renewed || testbed.server.read_log().contains(REFUSAL));
        Ok(())
    })?;
    testbed.destroy_and_restore()?;
    check_origin_progress(&testbed)
}
