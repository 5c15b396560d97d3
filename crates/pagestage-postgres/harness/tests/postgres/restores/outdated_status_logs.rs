//! No server uses a page of a status log that lacks an entry which it has written (W14).

use std::fs;

use super::base_copies::wait_for_log_text;
use super::*;

/// Commits one more row, and adds an entry to each durable status log.
const ADD_ENTRIES: &str = "BEGIN; SELECT FROM items WHERE id = 1 FOR KEY SHARE; SAVEPOINT other;
    UPDATE items SET name = '' WHERE id = 1; INSERT INTO items VALUES (0); COMMIT";

fn format_message(name: &str) -> String {
    format!("in file {name:?} is outdated")
}

#[test]
fn start_refuses_an_older_file_of_each_log_and_a_restore_has_all_commits() -> Result<()> {
    let (mut testbed, _) = start_with_items("track_commit_timestamp = on")?;
    let directories = [
        "pg_commit_ts",
        "pg_multixact/offsets",
        "pg_multixact/members",
        "pg_xact",
    ];
    for directory in directories {
        let name = format!("{directory}/0000");
        let path = testbed.server.get_data_directory().join(&name);
        (testbed.connect()?).run_script(&format!("{ADD_ENTRIES}; CHECKPOINT"))?;
        let older_contents = fs::read(&path)?;
        testbed.connect()?.run_script(ADD_ENTRIES)?;
        testbed.server.stop()?;
        let contents = fs::read(&path)?;
        fs::write(&path, older_contents)?;
        assert_fails_with(testbed.server.start(), &format_message(&name));
        match directory {
            "pg_xact" => testbed.replace_files()?,
            _ => fs::write(&path, contents)?,
        }
        testbed.server.start()?;
    }
    let mut session = testbed.connect()?;
    session.run_statement("VACUUM items")?;
    assert_eq!(session.count_rows("items")?, ITEM_COUNT + 8);
    Ok(())
}

#[test]
fn crash_recovery_accepts_a_file_only_if_it_has_the_last_checkpoint() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    let path = testbed.server.get_data_directory().join("pg_xact/0000");
    session.run_statement("CHECKPOINT")?;
    let older_contents = fs::read(&path)?;
    session.run_script("INSERT INTO items VALUES (0); CHECKPOINT")?;
    let contents = fs::read(&path)?;
    // Redo adds more commits than the older file lacks.
    session.run_script(&["INSERT INTO items VALUES (0)"; 5].join(";"))?;
    testbed.server.kill()?;
    fs::write(&path, older_contents)?;
    assert_fails_with(testbed.server.start(), &format_message("pg_xact/0000"));
    fs::write(&path, contents)?;
    testbed.server.start()?;
    assert_eq!(testbed.connect()?.count_rows("items")?, ITEM_COUNT + 6);
    Ok(())
}

#[test]
fn running_server_refuses_an_older_page() -> Result<()> {
    let (testbed, mut session) = start_with_items("multixact_offset_buffers = 16")?;
    let name = "pg_multixact/offsets/0000";
    let path = testbed.server.get_data_directory().join(name);
    session.run_script(&format!("{ADD_ENTRIES}; CHECKPOINT"))?;
    let older_contents = fs::read(&path)?;
    // These multixacts evict the first page, which no checkpoint has written since.
    session.run_statement(
        "DO $$ DECLARE address tid; BEGIN FOR address IN SELECT ctid FROM items WHERE id BETWEEN 2 AND 40000 LOOP
            PERFORM FROM items WHERE ctid = address FOR KEY SHARE;
            BEGIN PERFORM FROM items WHERE ctid = address FOR UPDATE; EXCEPTION WHEN OTHERS THEN RAISE; END;
            ROLLBACK;
        END LOOP; END $$",
    )?;
    let contents = fs::read(&path)?;
    fs::write(&path, [&older_contents[..8192], &contents[8192..]].concat())?;
    let query = "SELECT pg_get_multixact_members('1')";
    let error = testbed.connect()?.expect_error(query)?;
    assert!(
        error.message().contains("could not access status"),
        "{error}"
    );
    wait_for_log_text(&testbed.server, &format_message(name))?;
    fs::write(&path, contents)?;
    session.run_statement(query)
}

#[test]
fn older_page_of_pg_serial_hides_no_serialization_failure() -> Result<()> {
    const BEGIN: &str = "BEGIN ISOLATION LEVEL SERIALIZABLE";
    let (testbed, mut session) = start_with_items(
        "serializable_buffers = 16\nmax_connections = 10\nmax_prepared_transactions = 0
         synchronous_commit = off",
    )?;
    session.run_script(
        "CREATE TABLE read (id int); CREATE TABLE written (id int); CREATE TABLE other (id int);
         INSERT INTO read VALUES (1); INSERT INTO written VALUES (1)",
    )?;
    // The next 1,024 transactions share a page.
    session.run_statement(
        "DO $$ BEGIN WHILE pg_current_xact_id()::text::int % 1024 > 0 LOOP ROLLBACK; END LOOP; END $$",
    )?;
    // With the reader open, the server moves the oldest of these transactions to `pg_serial`.
    let commit_transactions = |session: &mut Session, count: usize| {
        let transaction = format!("{BEGIN}; INSERT INTO other VALUES (1); COMMIT");
        session.run_script(&vec![transaction; count].join(";"))
    };
    let (mut reader, mut pivot) = (testbed.connect()?, testbed.connect()?);
    reader.run_script(&format!("{BEGIN}; SELECT pg_current_xact_id()"))?;
    commit_transactions(&mut session, 450)?;
    session.run_statement("CHECKPOINT")?;
    let name = "pg_serial/0000";
    let path = testbed.server.get_data_directory().join(name);
    let older_contents = fs::read(&path)?;
    pivot.run_script(&format!(
        "{BEGIN}; SELECT FROM read; UPDATE written SET id = 2"
    ))?;
    session.run_script(&format!("{BEGIN}; UPDATE read SET id = 2; COMMIT"))?;
    pivot.run_statement("COMMIT")?;
    commit_transactions(&mut session, 450)?;
    // These evict that page.
    session.run_statement(
        "DO $$ BEGIN FOR i IN 1..20000 LOOP PERFORM pg_current_xact_id(); ROLLBACK; END LOOP; END $$",
    )?;
    commit_transactions(&mut session, 450)?;
    session.run_statement("CHECKPOINT")?;
    let contents = fs::read(&path)?;
    fs::write(
        &path,
        [&older_contents[..], &contents[older_contents.len()..]].concat(),
    )?;
    // With the current page, this is a serialization failure.
    assert_fails_with(
        reader.run_statement("SELECT FROM written"),
        "could not access status",
    );
    wait_for_log_text(&testbed.server, &format_message(name))
}

#[test]
fn interrupted_redo_that_has_zeroed_a_counted_page_is_repeated() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    let pause = testbed.arm_point("postgres.checkpoint.store_synced", Action::Pause)?;
    // The interrupted checkpoint saves the count of a page that redo zeroes and fills again.
    session.run_statement(
        "DO $$ BEGIN FOR i IN 1..33000 LOOP PERFORM pg_current_xact_id(); ROLLBACK; END LOOP; END $$",
    )?;
    let checkpoint = BackgroundScript::start(&testbed, "INSERT INTO items VALUES (0); CHECKPOINT")?;
    pause.wait_for_hit(TIMEOUT)?;
    testbed.server.kill()?;
    drop(pause);
    assert!(checkpoint.join().is_err());
    let path = testbed.server.get_data_directory().join("pg_xact/0000");
    let pause = testbed.arm_point("postgres.checkpoint.buffers_written", Action::Pause)?;
    testbed.server.spawn_postmaster()?;
    pause.wait_for_hit(TIMEOUT)?;
    testbed.server.kill()?;
    drop(pause);
    // Power loss can leave the page as redo has first written it.
    let mut contents = fs::read(&path)?;
    contents[8192..].fill(0);
    fs::write(&path, contents)?;
    testbed.server.start()?;
    assert_eq!(testbed.connect()?.count_rows("items")?, ITEM_COUNT + 1);
    Ok(())
}

#[test]
fn standby_refuses_an_older_commit_log() -> Result<()> {
    let (testbed, mut session) = start_with_items("")?;
    let mut standby = testbed.start_standby("standby", "")?;
    let path = standby.get_data_directory().join("pg_xact/0000");
    let older_contents = fs::read(&path)?;
    session.run_script("INSERT INTO items VALUES (0); CHECKPOINT")?;
    (standby.wait_for_replay(&mut session)?).run_statement("CHECKPOINT")?;
    standby.stop()?;
    fs::write(&path, older_contents)?;
    assert_fails_with(standby.start(), &format_message("pg_xact/0000"));
    Ok(())
}

#[test]
fn standby_accepts_a_new_file_of_commit_timestamps_with_the_name_of_a_removed_one() -> Result<()> {
    let (mut testbed, _) = start_with_items("track_commit_timestamp = on")?;
    let mut standby = testbed.start_standby("standby", "")?;
    let take_restartpoint = |testbed: &Testbed, standby: &Server| {
        let mut session = testbed.connect()?;
        // A page has the timestamps of 819 transactions.
        session.run_statement(
            "DO $$ BEGIN FOR i IN 1..900 LOOP PERFORM pg_current_xact_id(); ROLLBACK; END LOOP; END $$",
        )?;
        session.run_statement("CHECKPOINT")?;
        (standby.wait_for_replay(&mut session)?).run_statement("CHECKPOINT")
    };
    take_restartpoint(&testbed, &standby)?;
    for value in ["off", "on"] {
        testbed.server.stop()?;
        (testbed.server).append_settings(&format!("track_commit_timestamp = {value}"))?;
        testbed.server.start()?;
    }
    take_restartpoint(&testbed, &standby)?;
    standby.stop()?;
    standby.start()
}
