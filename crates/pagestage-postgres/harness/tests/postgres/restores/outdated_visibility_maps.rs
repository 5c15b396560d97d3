//! No server uses a bit of a local visibility map that it has cleared (W15).

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use super::base_copies::run_single_user;
use super::damaged_files::{ROW_COUNT, start_with_local_table};
use super::outdated_files::{get_relation_path, replace_file};
use super::*;

const DELETE_ROW: &str = "DELETE FROM local WHERE id = 1; CHECKPOINT";

/// Starts a server in which all pages of `local` are all-visible.
fn start_with_visible_pages() -> Result<(Testbed, Session)> {
    let (testbed, mut session, _) = start_with_local_table("")?;
    session.run_script(
        "CREATE EXTENSION pg_visibility; CREATE INDEX ON local (id) TABLESPACE pg_default;
         VACUUM FREEZE local; CHECKPOINT",
    )?;
    Ok((testbed, session))
}

fn read_visibility_map(server: &Server) -> Result<(PathBuf, Vec<u8>)> {
    let path = format!("{}_vm", get_relation_path(server, "local")?.display());
    let contents = fs::read(&path)?;
    Ok((path.into(), contents))
}

/// Checks the result of an index-only scan, and that exactly `changed_page_count` pages lack their bit.
fn check_table(server: &Server, row_count: i64, changed_page_count: i64) -> Result<()> {
    let mut session = server.connect()?;
    session.run_script("SET enable_seqscan = off; SET enable_bitmapscan = off")?;
    let query = "SELECT count(*) FROM local WHERE id > 0";
    let plan = session.query_column::<String>(&format!("EXPLAIN {query}"))?;
    ensure!(plan.concat().contains("Index Only Scan"), "{plan:?}");
    assert_eq!(session.query_value::<i64>(query)?, row_count);
    let changed_pages = "pg_visibility_map('local') WHERE NOT (all_visible AND all_frozen)";
    assert_eq!(session.count_rows(changed_pages)?, changed_page_count);
    Ok(())
}

#[test]
fn older_file_returns_no_deleted_row() -> Result<()> {
    let (mut testbed, mut session) = start_with_visible_pages()?;
    let (path, older_contents) = read_visibility_map(&testbed.server)?;
    session.run_script(DELETE_ROW)?;
    renew_base_copy(&mut session)?;
    // A restored server has written none of the pages of its base copy.
    for _ in 0..2 {
        replace_file(&mut testbed.server, &path, &older_contents)?;
        check_table(&testbed.server, ROW_COUNT - 1, 1)?;
        testbed.destroy_and_restore()?;
    }
    Ok(())
}

#[test]
fn older_file_does_not_enter_the_base_copy() -> Result<()> {
    let (mut testbed, mut session) = start_with_visible_pages()?;
    let (path, older_contents) = read_visibility_map(&testbed.server)?;
    session.run_script(DELETE_ROW)?;
    fs::write(path, older_contents)?;
    renew_base_copy(&mut session)?;
    testbed.destroy_and_restore()?;
    check_table(&testbed.server, ROW_COUNT - 1, 1)
}

#[test]
fn file_from_before_a_truncation_returns_no_aborted_row() -> Result<()> {
    let (mut testbed, mut session) = start_with_visible_pages()?;
    let (path, older_contents) = read_visibility_map(&testbed.server)?;
    // No checkpoint writes the page before its truncation.
    session.run_script(
        "SELECT pg_truncate_visibility_map('local'); BEGIN; INSERT INTO local VALUES (1); ROLLBACK",
    )?;
    replace_file(&mut testbed.server, &path, &older_contents)?;
    let page_count = (testbed.connect()?).count_rows("pg_visibility_map('local')")?;
    check_table(&testbed.server, ROW_COUNT, page_count)
}

#[test]
fn standby_ignores_the_bits_of_an_older_file() -> Result<()> {
    let (testbed, mut session) = start_with_visible_pages()?;
    let mut standby = testbed.start_standby("standby", "")?;
    (standby.wait_for_replay(&mut session)?).run_statement("CHECKPOINT")?;
    let (path, older_contents) = read_visibility_map(&standby)?;
    session.run_script(DELETE_ROW)?;
    (standby.wait_for_replay(&mut session)?).run_statement("CHECKPOINT")?;
    replace_file(&mut standby, &path, &older_contents)?;
    check_table(&standby, ROW_COUNT - 1, 1)
}

#[test]
fn redo_makes_pages_and_masks_of_different_moments_exact() -> Result<()> {
    let (mut testbed, mut session) = start_with_visible_pages()?;
    session.run_statement("CREATE EXTENSION pg_buffercache")?;
    let directory = testbed.server.get_directory().to_owned();
    let (map_path, _) = read_visibility_map(&testbed.server)?;
    // As after power loss, either side can lack the writes since the checkpoint.
    for (path, statement, changed_page_count) in [
        (map_path, "DELETE FROM local WHERE id = 1", 1),
        (
            directory.join("data/pagestage/page-lsns"),
            "VACUUM (FREEZE, INDEX_CLEANUP on) local",
            0,
        ),
    ] {
        let mut session = testbed.connect()?;
        session.run_statement("CHECKPOINT")?;
        let older_path = directory.join("older");
        run_command(Command::new("cp").arg("-a").args([&path, &older_path]))?;
        session.run_script(&format!(
            "{statement}; SELECT pg_buffercache_evict(bufferid) FROM pg_buffercache"
        ))?;
        testbed.server.kill()?;
        run_command(Command::new("rm").arg("-r").arg(&path))?;
        fs::rename(older_path, path)?;
        testbed.server.start()?;
        testbed.server.stop()?;
        // The next start takes the masks from the files.
        run_single_user(&testbed.server, "SELECT 1")?;
        testbed.server.start()?;
        check_table(&testbed.server, ROW_COUNT - 1, changed_page_count)?;
    }
    Ok(())
}
