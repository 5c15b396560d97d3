//! A restore and a refresh leave the files of other servers alone.

use pagestage_fault::Rule;

use super::base_copies::{create_local_tablespace, wait_for_log_text};
use super::tablespace_links::restore_standby;
use super::*;

#[test]
fn refresh_keeps_the_directory_of_another_major_version() -> Result<()> {
    let (testbed, mut session) = start_with_items("")?;
    let location = testbed.server.get_directory().join("disk");
    create_local_tablespace(&testbed, &mut session, &location)?;
    renew_base_copy(&mut session)?;
    let (mut standby, standby_location) = restore_standby(&testbed)?;
    let other_directory = standby_location.join("PG_16_202307071");
    fs::create_dir(&other_directory)?;
    fs::write(other_directory.join("1234"), "rows")?;
    renew_base_copy(&mut session)?;
    standby.start()?;
    assert!(standby.read_log().contains("too far behind"));
    assert_eq!(standby.connect()?.count_rows("local")?, ITEM_COUNT);
    assert_eq!(fs::read_to_string(other_directory.join("1234"))?, "rows");
    Ok(())
}

#[test]
fn unusable_location_in_the_wal_leaves_the_server_running() -> Result<()> {
    let (testbed, mut session) = start_with_items("")?;
    renew_base_copy(&mut session)?;
    let [store, disk] =
        ["tablespace", "disk"].map(|name| testbed.server.get_directory().join(name));
    // The record follows the padding of a segment, and a record of several pages.
    session.run_script(
        "SELECT pg_switch_wal(); SELECT pg_logical_emit_message(true, '', repeat('a', 50000))",
    )?;
    create_local_tablespace(&testbed, &mut session, &disk)?;
    let server = Server::new(testbed.directory.get_path().join("restored"))?;
    let new_store = server.get_directory().join("tablespace");
    for (new_disk, expected) in [
        (&*disk, "is in use"),
        (&new_store, "two tablespaces"),
        ("/proc/disk".as_ref(), "could not create"),
    ] {
        let mut command = testbed.create_restore_command(&server);
        for (old, new) in [(&store, &*new_store), (&disk, new_disk)] {
            let (old, new) = (old.display(), new.display());
            command.arg(format!("--tablespace-mapping={old}={new}"));
        }
        assert_fails_with(run_command(&mut command), expected);
        session.run_statement("INSERT INTO local VALUES (0)")?;
    }
    Ok(())
}

/// Runs `command`, and returns whether it has reached the fault point `name` for its kill.
pub fn kill_restore(
    server: &Server,
    command: &mut std::process::Command,
    name: &str,
    skip_count: u64,
) -> Result<bool> {
    let faults = server.enable_faults()?;
    let kill = faults.arm_point(name, Rule::once(Action::Kill).with_skip_count(skip_count))?;
    let result = run_command(command.env(pagestage_fault::DIRECTORY_VARIABLE, faults.directory()));
    drop(kill);
    match result {
        Err(error) if format!("{error:#}").contains("SIGKILL") => Ok(true),
        result => (result.map(|_| false)).with_context(|| format!("before {name} {skip_count}")),
    }
}

fn lose_server_with_local_tablespace() -> Result<Testbed> {
    let (mut testbed, mut session) = start_with_items("")?;
    let disk = testbed.server.get_directory().join("disk");
    create_local_tablespace(&testbed, &mut session, &disk)?;
    renew_base_copy(&mut session)?;
    testbed.server.kill()?;
    testbed.server.delete_files()?;
    Ok(testbed)
}

#[test]
fn restore_that_is_killed_at_any_step_can_be_repeated() -> Result<()> {
    let mut testbed = lose_server_with_local_tablespace()?;
    let mut command = testbed.create_restore_command(&testbed.server);
    let mut kill_at = |name: &str, skip_count| {
        let name = format!("postgres.restore.{name}");
        kill_restore(&testbed.server, &mut command, &name, skip_count)
    };
    for skip_count in [0, 1, 100] {
        assert!(kill_at("entry_selected", skip_count)?);
    }
    // The tablespaces have owner links after the first of these kills, and stamps after the second.
    for name in ["files_unpacked", "files_written"] {
        assert!(kill_at(name, 0)?);
        for skip_count in [0, 1, 1] {
            assert!(kill_at("entries_removed", skip_count)?);
        }
    }
    let mut step_count = 0;
    while !testbed
        .server
        .get_data_directory()
        .join("PG_VERSION")
        .exists()
    {
        assert!(kill_at("step_executed", step_count)?);
        step_count += 1;
    }
    // The last step has completed the directory, which a repetition must not replace.
    assert_fails_with(run_command(&mut command), "is not empty");
    testbed.server.start()?;
    let mut session = testbed.connect()?;
    assert_eq!(session.count_rows("items")?, ITEM_COUNT);
    assert_eq!(session.count_rows("local")?, ITEM_COUNT);
    Ok(())
}

#[test]
fn repeated_restore_keeps_a_location_that_another_server_has_taken() -> Result<()> {
    let testbed = lose_server_with_local_tablespace()?;
    let mut command = testbed.create_restore_command(&testbed.server);
    assert!(kill_restore(
        &testbed.server,
        &mut command,
        "postgres.restore.files_written",
        0
    )?);
    for name in ["tablespace", "disk"] {
        fs::remove_dir_all(testbed.server.get_directory().join(name))?;
    }
    let mut other = Server::new(testbed.directory.get_path().join("other"))?;
    run_command(&mut testbed.create_restore_command(&other))?;
    other.start()?;
    assert_fails_with(run_command(&mut command), "is in use");
    other.kill_and_restart()?;
    assert_eq!(other.connect()?.count_rows("local")?, ITEM_COUNT);
    Ok(())
}

#[test]
fn tablespace_that_is_created_during_a_restore_is_checked_before_the_fence() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    renew_base_copy(&mut session)?;
    let [store, disk] =
        ["tablespace", "disk"].map(|name| testbed.server.get_directory().join(name));
    let server = Server::new(testbed.directory.get_path().join("restored"))?;
    let faults = server.enable_faults()?;
    let pause = faults.arm_point("postgres.restore.files_written", Rule::once(Action::Pause))?;
    let new_store = server.get_directory().join("tablespace");
    let mut command = testbed.create_restore_command(&server);
    let (old, new) = (store.display(), new_store.display());
    command.arg(format!("--tablespace-mapping={old}={new}"));
    command.env(pagestage_fault::DIRECTORY_VARIABLE, faults.directory());
    let restore = std::thread::spawn(move || run_command(&mut command));
    pause.wait_for_hit(TIMEOUT)?;
    create_local_tablespace(&testbed, &mut session, &disk)?;
    drop(pause);
    let result = restore.join().expect("the thread does not panic");
    assert_fails_with(result, "is in use");

    testbed.server.wait_for_reset(1)?;
    let mut session = testbed.connect()?;
    session.run_statement("INSERT INTO local VALUES (0)")?;
    assert_eq!(session.count_rows("local")?, ITEM_COUNT + 1);
    Ok(())
}

#[test]
fn restore_keeps_its_writer_lease_while_it_unpacks_a_newer_base_copy() -> Result<()> {
    let mut testbed = Testbed::create("")?;
    testbed.server.start()?;
    let mut session = testbed.connect()?;
    session.run_statement("CREATE EXTENSION pagestage")?;
    session.run_statement("CREATE TABLE local TABLESPACE pg_default AS SELECT 1")?;
    renew_base_copy(&mut session)?;
    let mut server = Server::new(testbed.directory.get_path().join("restored"))?;
    let faults = server.enable_faults()?;
    let arm_pause = |name| faults.arm_point(name, Rule::once(Action::Pause));
    let first_pause = arm_pause("postgres.restore.files_written")?;
    let second_pause = arm_pause("postgres.restore.directory_emptied")?;
    let mut command = testbed.create_restore_command(&server);
    command.env(pagestage_fault::DIRECTORY_VARIABLE, faults.directory());
    let restore = std::thread::spawn(move || run_command(&mut command));
    first_pause.wait_for_hit(TIMEOUT)?;
    session.run_statement("INSERT INTO local VALUES (2)")?;
    renew_base_copy(&mut session)?;
    drop(first_pause);
    second_pause.wait_for_hit(TIMEOUT)?;
    // The previous server has reset, and waits for longer than a lease lasts.
    wait_for_log_text(&testbed.server, "due to startup process failure")?;
    drop(second_pause);
    restore.join().expect("the thread does not panic")?;
    server.start()?;
    assert_eq!(server.connect()?.count_rows("local")?, 2);
    Ok(())
}
