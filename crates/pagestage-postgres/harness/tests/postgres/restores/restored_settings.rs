//! A restored server has the configuration that the original read (W3).

use std::fs;
use std::os::unix::fs::symlink;
use std::sync::atomic::{AtomicU32, Ordering};

use pagestage_fault::{Action, Rule};
use pagestage_postgres_harness::TIMEOUT;

use super::*;

/// Waits until a restore has all earlier changes of the configuration.
fn wait_for_stored_configuration(testbed: &Testbed) -> Result<()> {
    static NEXT_NUMBER: AtomicU32 = AtomicU32::new(0);
    // The second marker is read in a scan that began after this call.
    for _ in 0..2 {
        let name = format!("marker{}.conf", NEXT_NUMBER.fetch_add(1, Ordering::Relaxed));
        store_configuration_file(testbed, &name, "")?;
    }
    Ok(())
}

/// Atomically gives the file `name` the contents `text`, and waits until a restore has them.
fn store_configuration_file(testbed: &Testbed, name: &str, text: &str) -> Result<()> {
    let temporary_path = testbed.server.get_directory().join(name);
    fs::write(&temporary_path, text)?;
    fs::rename(
        temporary_path,
        testbed.server.get_data_directory().join(name),
    )?;
    retry_until_ok(|| {
        let probe = Server::new(testbed.directory.get_path().join("probe"))?;
        run_command(&mut testbed.create_standby_command(&probe)?)?;
        let stored = fs::read_to_string(probe.get_data_directory().join(name));
        fs::remove_dir_all(probe.get_directory())?;
        ensure!(stored? == text, "the store lacks the configuration");
        Ok(())
    })
}

#[test]
fn restore_has_the_last_of_two_changes_that_precede_its_fence() -> Result<()> {
    let mut testbed = Testbed::create("")?;
    testbed.server.start()?;
    store_configuration_file(&testbed, "memory.conf", "work_mem = 1MB")?;
    let restored = Server::new(testbed.directory.get_path().join("restored"))?;
    let faults = restored.enable_faults()?;
    let pause = faults.arm_point("postgres.restore.files_written", Rule::once(Action::Pause))?;
    let mut command = testbed.create_restore_command(&restored);
    command.env(pagestage_fault::DIRECTORY_VARIABLE, faults.directory());
    let restore = std::thread::spawn(move || run_command(&mut command));
    pause.wait_for_hit(TIMEOUT)?;
    // The second archive has the relation number and the file sizes of the unpacked one.
    store_configuration_file(&testbed, "memory.conf", "work_mem = 2MB")?;
    store_configuration_file(&testbed, "memory.conf", "work_mem = 3MB")?;
    drop(pause);
    restore.join().expect("the thread does not panic")?;
    let path = restored.get_data_directory().join("memory.conf");
    assert_eq!(fs::read_to_string(path)?, "work_mem = 3MB");
    Ok(())
}

#[test]
fn included_files_are_restored_from_any_directory_during_a_base_copy() -> Result<()> {
    const RULES_QUERY: &str = "SELECT concat(user_name, auth_method, error) FROM pg_hba_file_rules";
    let (mut testbed, mut session) = start_with_items("")?;
    let pause = testbed.arm_point("postgres.base_copy.started", Action::Pause)?;
    make_base_copy_due(&mut session)?;
    pause.wait_for_hit(TIMEOUT)?;

    let directory = testbed.server.get_data_directory();
    let outside = testbed.directory.get_path().join("outside");
    for path in [
        directory.join("pg_hba.d"),
        outside.join("linked"),
        outside.join("empty"),
    ] {
        fs::create_dir_all(path)?;
    }
    symlink(outside.join("linked"), directory.join("conf.d"))?;
    let hba_text = format!(
        "include_dir pg_hba.d\ninclude_if_exists {}/rules\nlocal all @admins trust",
        outside.display()
    );
    for (path, text) in [
        (directory.join("admins"), "postgres"),
        (directory.join("pg_hba.d/a.conf"), "local all first reject"),
        (outside.join("rules"), "local all @names reject"),
        (outside.join("names"), "second, third"),
        (outside.join("linked/a.conf"), "work_mem = 77MB"),
        (directory.join("pg_hba.conf"), &hba_text),
    ] {
        fs::write(path, text)?;
    }
    (testbed.server).append_settings("include_dir 'conf.d'\ninclude_dir '../../outside/empty'")?;
    let expected: Vec<String> = session.query_column(RULES_QUERY)?;
    assert_eq!(
        expected,
        ["{first}reject", "{second,third}reject", "{postgres}trust"]
    );
    wait_for_stored_configuration(&testbed)?;
    testbed.server.kill()?;
    fs::remove_dir_all(outside)?;
    drop(pause);
    testbed.replace_files()?;
    testbed.server.start()?;
    let mut session = testbed.connect()?;
    assert_eq!(session.query_column::<String>(RULES_QUERY)?, expected);
    assert_eq!(session.query_value::<String>("SHOW work_mem")?, "77MB");
    Ok(())
}

#[test]
fn restored_server_replays_wal_that_needs_higher_settings() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    for call in ["create(name)", "advance(name, '0/100')", "drop(name)"] {
        session.run_statement(&format!(
            "SELECT pg_replication_origin_{call} FROM unnest('{{a,b,c}}'::text[]) AS name"
        ))?;
    }
    session.run_script(
        "BEGIN; DELETE FROM items WHERE id > 10; PREPARE TRANSACTION 'a'; COMMIT PREPARED 'a';
         ALTER SYSTEM SET max_prepared_transactions = 0; ALTER SYSTEM SET max_replication_slots = 1",
    )?;
    wait_for_stored_configuration(&testbed)?;
    testbed.destroy_and_restore()?;
    assert_eq!(testbed.connect()?.count_rows("items")?, 10);
    testbed.server.stop()?;
    testbed.server.start()?;
    assert_eq!(
        testbed
            .connect()?
            .query_value::<String>("SHOW max_replication_slots")?,
        "1"
    );
    wait_for_stored_configuration(&testbed)?;
    testbed.destroy_and_restore()?;
    assert_eq!(
        testbed
            .connect()?
            .query_value::<String>("SHOW max_replication_slots")?,
        "1"
    );
    Ok(())
}
