//! No server uses a directory that lacks the changes of its last checkpoint (W9).

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use super::base_copies::{create_local_tablespace, wait_for_log_text};
use super::tablespace_links::restore_standby;
use super::*;

const OUTDATED_MESSAGE: &str = "is not from the last checkpoint";

/// Returns the path of the copy.
fn copy_directory(path: &Path) -> Result<PathBuf> {
    let copy = path.with_extension("copy");
    run_command(Command::new("cp").arg("-a").args([path, &copy]))?;
    Ok(copy)
}

fn swap_directories(path: &Path, other_path: &Path) -> Result<()> {
    let temporary_path = path.with_extension("swapped");
    fs::rename(path, &temporary_path)?;
    fs::rename(other_path, path)?;
    Ok(fs::rename(temporary_path, other_path)?)
}

/// Starts a testbed that has the table `local` in a tablespace, and returns its location.
fn start_with_local_table() -> Result<(Testbed, Session, PathBuf)> {
    let (testbed, mut session) = start_with_items("")?;
    let location = testbed.server.get_directory().join("disk");
    create_local_tablespace(&testbed, &mut session, &location)?;
    Ok((testbed, session, location))
}

#[test]
fn older_copy_of_a_directory_is_refused_and_a_current_copy_is_accepted() -> Result<()> {
    let (mut testbed, _, location) = start_with_local_table()?;
    let data_directory = testbed.server.get_data_directory();
    let paths = [
        location,
        data_directory.join("base"),
        data_directory.join("pg_xact"),
    ];
    for (id, path) in (1..).zip(paths) {
        testbed.server.stop()?;
        let other_path = testbed.directory.get_path().join(format!("copy-{id}"));
        fs::rename(copy_directory(&path)?, &other_path)?;
        testbed.server.start()?;
        (testbed.connect()?).run_statement(&format!("DELETE FROM local WHERE id = {id}"))?;
        testbed.server.stop()?;
        swap_directories(&path, &other_path)?;
        testbed.server.clear_log()?;
        assert_fails_with(testbed.server.start(), OUTDATED_MESSAGE);

        fs::remove_dir_all(&path)?;
        run_command(Command::new("cp").arg("-a").args([&other_path, &path]))?;
        testbed.server.start()?;
        assert_eq!(testbed.connect()?.count_rows("local")?, ITEM_COUNT - id);
    }
    Ok(())
}

#[test]
fn disks_of_two_tablespaces_do_not_pass_for_each_other() -> Result<()> {
    let (mut testbed, _, location) = start_with_local_table()?;
    testbed.server.stop()?;
    swap_directories(&location, &location.with_file_name("tablespace"))?;
    assert_fails_with(testbed.server.start(), "has no stamp of this server");
    Ok(())
}

#[test]
fn copy_of_an_interrupted_checkpoint_is_accepted_only_until_the_next_one() -> Result<()> {
    let (mut testbed, _, location) = start_with_local_table()?;
    testbed.connect()?.run_statement("CHECKPOINT")?;
    let other_path = copy_directory(&location)?;
    let pause = testbed.arm_point("postgres.stamps.directories_stamped", Action::Pause)?;
    let checkpoint =
        BackgroundScript::start(&testbed, "DELETE FROM local WHERE id = 1; CHECKPOINT")?;
    pause.wait_for_hit(TIMEOUT)?;
    testbed.server.kill()?;
    drop(pause);
    assert!(checkpoint.join().is_err());
    // Redo repeats the deletion on the copy.
    swap_directories(&location, &other_path)?;
    testbed.server.start()?;
    assert_eq!(testbed.connect()?.count_rows("local")?, ITEM_COUNT - 1);
    testbed.server.stop()?;
    swap_directories(&location, &other_path)?;
    assert_fails_with(testbed.server.start(), OUTDATED_MESSAGE);
    Ok(())
}

#[test]
fn failed_drop_of_a_tablespace_keeps_it_checked() -> Result<()> {
    let (mut testbed, mut session, location) = start_with_local_table()?;
    let older_path = copy_directory(&location)?;
    session.expect_error("DROP TABLESPACE disk")?;
    testbed.server.kill()?;
    swap_directories(&location, &older_path)?;
    assert_fails_with(testbed.server.start(), OUTDATED_MESSAGE);
    swap_directories(&location, &older_path)?;
    testbed.server.start()?;
    (testbed.connect()?).run_script("DROP TABLE local; DROP TABLESPACE disk")?;
    assert_eq!(fs::read_dir(location)?.count(), 0);
    testbed.server.kill_and_restart()
}

#[test]
fn checkpoint_stops_the_server_whose_directory_was_replaced() -> Result<()> {
    let (mut testbed, mut session, location) = start_with_local_table()?;
    session.run_statement("CHECKPOINT")?;
    let older_path = copy_directory(&location)?;
    session.run_script("DELETE FROM local WHERE id > 10; CHECKPOINT")?;
    swap_directories(&location, &older_path)?;
    assert!(session.run_statement("CHECKPOINT").is_err());
    wait_for_log_text(&testbed.server, "replaced under the running server")?;
    retry_until_ok(|| testbed.server.has_exited().then_some(()).context("exit"))?;
    assert!(testbed.server.read_log().contains(OUTDATED_MESSAGE));
    testbed.replace_files()?;
    testbed.server.start()?;
    assert_eq!(testbed.connect()?.count_rows("local")?, 10);
    Ok(())
}

#[test]
fn standby_replaces_the_files_of_an_older_disk() -> Result<()> {
    let (testbed, mut session, _) = start_with_local_table()?;
    renew_base_copy(&mut session)?;
    let (mut standby, location) = restore_standby(&testbed)?;
    let older_path = copy_directory(&location)?;
    standby.start()?;
    session.run_script("DELETE FROM local WHERE id > 10; CHECKPOINT")?;
    (standby.wait_for_replay(&mut session)?).run_statement("CHECKPOINT")?;
    standby.stop()?;
    swap_directories(&location, &older_path)?;
    standby.start()?;
    assert_eq!(standby.connect()?.count_rows("local")?, 10);
    assert!(standby.read_log().contains("not from the standby's last"));
    Ok(())
}

#[test]
fn control_file_of_an_earlier_shutdown_is_refused() -> Result<()> {
    let (mut testbed, _, _) = start_with_local_table()?;
    let path = testbed.server.get_data_directory().join("global");
    testbed.server.stop()?;
    let other_path = testbed.directory.get_path().join("global");
    fs::rename(copy_directory(&path)?, &other_path)?;
    testbed.server.start()?;
    (testbed.connect()?).run_script("DELETE FROM local WHERE id > 10; CREATE ROLE later")?;
    testbed.server.stop()?;
    swap_directories(&path, &other_path)?;
    assert_fails_with(testbed.server.start(), "is from an earlier shutdown");
    swap_directories(&path, &other_path)?;
    testbed.server.start()?;
    assert_eq!(testbed.connect()?.count_rows("local")?, 10);
    Ok(())
}
