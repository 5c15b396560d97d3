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

#[test]
fn repetition_of_an_interrupted_restore_names_the_directories_to_empty() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    renew_base_copy(&mut session)?;
    testbed.server.kill()?;
    testbed.server.delete_files()?;
    let faults = testbed.server.enable_faults()?;
    let pause = faults.arm_point("postgres.restore.files_written", Rule::once(Action::Pause))?;
    let create_command = || testbed.create_restore_command(&testbed.server);
    let mut restore = create_command()
        .env(pagestage_fault::DIRECTORY_VARIABLE, faults.directory())
        .spawn()?;
    pause.wait_for_hit(TIMEOUT)?;
    restore.kill()?;
    restore.wait()?;
    drop(pause);

    let location = testbed.server.get_directory().join("tablespace");
    let directories = [testbed.server.get_data_directory(), location];
    assert_fails_with(
        run_command(&mut create_command()),
        &format!("empty {directories:?}"),
    );
    directories.iter().try_for_each(fs::remove_dir_all)?;
    run_command(&mut create_command())?;
    testbed.server.start()?;
    assert_eq!(testbed.connect()?.count_rows("items")?, ITEM_COUNT);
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
