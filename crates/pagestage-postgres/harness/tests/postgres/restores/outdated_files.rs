//! No server uses a page of a local file that lacks a change which it has written (W13).

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use super::base_copies::{create_local_tablespace, run_single_user};
use super::damaged_files::{ROW_COUNT, check_restore, start_with_local_table};
use super::*;

const FIRST_BLOCK_MESSAGE: &str = "block 0 of file";

/// Runs `statement`, which must fail with `message`. Returns the file whose removal accepts the page.
fn check_refusal(session: &mut Session, statement: &str, message: &str) -> Result<PathBuf> {
    let error = session.expect_error(statement)?;
    assert_eq!(error.code(), &SqlState::DATA_CORRUPTED, "{error}");
    assert!(error.message().contains(message), "{error}");
    Ok(error.message().rsplit('"').nth(1).context("path")?.into())
}

pub fn get_relation_path(server: &Server, name: &str) -> Result<PathBuf> {
    let query = format!("SELECT pg_relation_filepath('{name}')");
    let path: String = server.connect()?.query_value(&query)?;
    Ok(server.get_data_directory().join(path))
}

/// Replaces a file while the server is stopped.
pub fn replace_file(server: &mut Server, path: &Path, contents: &[u8]) -> Result<()> {
    server.stop()?;
    fs::write(path, contents)?;
    server.start()
}

#[test]
fn page_of_an_older_file_does_not_enter_the_wal() -> Result<()> {
    let (mut testbed, mut session, path) = start_with_local_table("")?;
    let older_contents = fs::read(&path)?;
    session.run_statement("DELETE FROM local WHERE id = 1")?;
    // A restored server has written none of the pages of its base copy.
    for _ in 0..2 {
        replace_file(&mut testbed.server, &path, &older_contents)?;
        let statement = "DELETE FROM local WHERE id = 2";
        check_refusal(&mut testbed.connect()?, statement, FIRST_BLOCK_MESSAGE)?;
        check_restore(&mut testbed, ROW_COUNT - 1)?;
        renew_base_copy(&mut testbed.connect()?)?;
        check_restore(&mut testbed, ROW_COUNT - 1)?;
    }
    Ok(())
}

#[test]
fn running_server_refuses_an_older_file_until_the_operator_accepts_it() -> Result<()> {
    let (testbed, mut session, path) = start_with_local_table("")?;
    let older_contents = fs::read(&path)?;
    session.run_script(
        "DELETE FROM local WHERE id = 1; CHECKPOINT; CREATE EXTENSION pg_buffercache;
         SELECT pg_buffercache_evict(bufferid) FROM pg_buffercache",
    )?;
    fs::write(&path, older_contents)?;
    let lsn_path = check_refusal(&mut session, "TABLE local", FIRST_BLOCK_MESSAGE)?;
    fs::remove_file(testbed.server.get_data_directory().join(lsn_path))?;
    assert_eq!(session.count_rows("local")?, ROW_COUNT);
    Ok(())
}

#[test]
fn shorter_file_is_not_extended() -> Result<()> {
    let (mut testbed, mut session, _) = start_with_local_table("")?;
    // A bulk write fills the new file, and a later record names only its last block.
    session.run_statement("VACUUM FULL local")?;
    let path = get_relation_path(&testbed.server, "local")?;
    session.run_statement("CHECKPOINT")?;
    let contents = fs::read(&path)?;
    replace_file(&mut testbed.server, &path, &contents[..8192])?;
    let mut session = testbed.connect()?;
    let statement = format_insert("local", -999, 0);
    check_refusal(&mut session, &statement, "is missing")?;

    fs::write(&path, &contents)?;
    let mut session = testbed.connect()?;
    session.run_statement(&format_insert("local", 0, 0))?;
    testbed.server.kill()?;
    fs::write(&path, &contents[..8192])?;
    testbed.server.start()?;
    check_refusal(&mut testbed.connect()?, "TABLE local", "block 1 of file")?;
    check_restore(&mut testbed, ROW_COUNT + 1)
}

#[test]
fn redo_does_not_accept_an_older_page() -> Result<()> {
    // Without data checksums, the record that marks a page as all-visible has no image of it.
    let (mut testbed, mut session) = start_with_items("")?;
    session.run_script("CREATE TABLE local TABLESPACE pg_default AS SELECT 1; CHECKPOINT")?;
    let path = get_relation_path(&testbed.server, "local")?;
    let older_contents = fs::read(&path)?;
    session.run_script(
        "INSERT INTO local VALUES (2); CHECKPOINT; VACUUM local; CREATE ROLE flushed",
    )?;
    testbed.server.kill()?;
    fs::write(&path, older_contents)?;
    testbed.server.start()?;
    for _ in 0..2 {
        let statement = "INSERT INTO local VALUES (3)";
        check_refusal(&mut testbed.connect()?, statement, FIRST_BLOCK_MESSAGE)?;
        testbed.server.kill_and_restart()?;
    }
    check_restore(&mut testbed, 2)
}

#[test]
fn standby_refuses_an_older_file() -> Result<()> {
    let (testbed, mut session, _) = start_with_local_table("")?;
    let mut standby = testbed.start_standby("standby", "")?;
    let mut restart_at_checkpoint = |standby: &Server, statement: &str| {
        session.run_script(&format!("{statement}; CHECKPOINT"))?;
        (standby.wait_for_replay(&mut session)?).run_statement("CHECKPOINT")
    };
    restart_at_checkpoint(&standby, "DELETE FROM local WHERE id = 1")?;
    let path = get_relation_path(&standby, "local")?;
    let older_contents = fs::read(&path)?;
    restart_at_checkpoint(&standby, "DELETE FROM local WHERE id = 2")?;
    replace_file(&mut standby, &path, &older_contents)?;
    check_refusal(&mut standby.connect()?, "TABLE local", FIRST_BLOCK_MESSAGE).map(drop)
}

/// Truncates one table, drops another one, and changes a third one.
const REMOVALS: &str = "DELETE FROM local WHERE id > 10; VACUUM local; DELETE FROM dropped;
    DROP TABLE dropped; UPDATE changed SET id = -id";

#[test]
fn files_and_lsns_of_different_moments_after_a_checkpoint_are_accepted() -> Result<()> {
    let copy_directory = |source: &Path, target: &Path| {
        run_command(Command::new("cp").arg("-a").args([source, target])).map(drop)
    };
    // As after power loss, either side can lack the writes since the checkpoint.
    for name in ["data/pagestage/page-lsns", "disk"] {
        let (mut testbed, mut session) = start_with_items("")?;
        let directory = testbed.server.get_directory().to_owned();
        create_local_tablespace(&testbed, &mut session, &directory.join("disk"))?;
        session.run_script(
            "SET default_tablespace = disk; CREATE TABLE dropped AS TABLE items LIMIT 1000;
             CREATE TABLE changed AS TABLE items; CHECKPOINT",
        )?;
        let (path, older_path) = (directory.join(name), directory.join("older"));
        copy_directory(&path, &older_path)?;
        session.run_script(REMOVALS)?;
        testbed.server.kill()?;
        fs::remove_dir_all(&path)?;
        fs::rename(older_path, path)?;
        testbed.server.start()?;
        testbed.server.stop()?;
        testbed.server.start()?;
        let mut session = testbed.connect()?;
        assert_eq!(session.count_rows("local")?, 10);
        assert_eq!(session.count_rows("changed WHERE id < 0")?, ITEM_COUNT);
    }
    Ok(())
}

#[test]
fn changes_that_bypass_the_recorded_lsns_are_accepted() -> Result<()> {
    let (mut testbed, mut session, _) = start_with_local_table("")?;
    session.run_script(
        "SET default_tablespace = pg_default; CREATE UNLOGGED TABLE scratch (position point);
         CREATE INDEX ON scratch USING gist (position);
         INSERT INTO scratch SELECT point(id, id) FROM local;
         CREATE DATABASE other OID 20000",
    )?;
    let fill_catalog = "DO $$ BEGIN FOR i IN 1..100 LOOP
        EXECUTE format('CREATE VIEW view_%s AS TABLE pg_class', i); END LOOP; END $$";
    (testbed.server.connect_to("other")?).run_statement(fill_catalog)?;
    session.run_script(
        "CHECKPOINT; DROP DATABASE other WITH (FORCE);
         CREATE DATABASE other OID 20000 STRATEGY file_copy",
    )?;
    (testbed.server.connect_to("other")?).run_statement(fill_catalog)?;
    testbed.server.stop()?;
    testbed.server.start()?;
    testbed.server.kill_and_restart()?;
    (testbed.connect()?).run_statement("INSERT INTO scratch SELECT point(id, id) FROM local")?;

    let settings_path = (testbed.server.get_data_directory()).join("postgresql.auto.conf");
    testbed
        .connect()?
        .run_statement("DROP TABLESPACE pagestage")?;
    for (row_count, has_single_user_session) in [(1000, false), (10, true)] {
        testbed.server.stop()?;
        fs::write(&settings_path, "shared_preload_libraries = ''")?;
        testbed.server.start()?;
        let script = format!("DELETE FROM local WHERE id > {row_count}; VACUUM local");
        testbed.connect()?.run_script(&script)?;
        testbed.server.stop()?;
        fs::write(&settings_path, "")?;
        if has_single_user_session {
            run_single_user(&testbed.server, "INSERT INTO local VALUES (0)")?;
        }
        testbed.server.start()?;
        let expected = row_count + i64::from(has_single_user_session);
        assert_eq!(testbed.connect()?.count_rows("local")?, expected);
    }
    Ok(())
}
