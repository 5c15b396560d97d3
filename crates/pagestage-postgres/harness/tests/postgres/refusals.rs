//! Operations that would miss the pages in the store fail with an explanation.

use std::fs;

use pagestage_postgres_harness::create_command;

use super::*;

#[test]
fn file_level_copies_are_refused() -> Result<()> {
    let (testbed, mut session) = start_with_items("")?;
    session.run_statement("CREATE DATABASE local STRATEGY FILE_COPY")?;
    for statement in [
        "CREATE DATABASE copy TEMPLATE postgres STRATEGY FILE_COPY",
        "CREATE DATABASE copy TABLESPACE pagestage STRATEGY FILE_COPY",
        "ALTER DATABASE local SET TABLESPACE pagestage",
        "SELECT pg_backup_start('backup')",
    ] {
        assert_eq!(
            *session.expect_error(statement)?.code(),
            SqlState::FEATURE_NOT_SUPPORTED,
            "{statement}"
        );
    }
    testbed.check_consistency()
}

#[test]
fn second_tablespace_is_refused() -> Result<()> {
    let (_testbed, mut session) = start_with_items("allow_in_place_tablespaces = on")?;
    session.run_statement("ALTER TABLESPACE pagestage RENAME TO renamed")?;
    let error = session.expect_error("CREATE TABLESPACE pagestage LOCATION ''")?;
    assert_eq!(*error.code(), SqlState::FEATURE_NOT_SUPPORTED);
    assert_eq!(session.count_rows("items")?, ITEM_COUNT);
    Ok(())
}

#[test]
fn archive_recovery_is_refused_on_a_primary() -> Result<()> {
    let (mut testbed, _) = start_with_items("")?;
    testbed.server.stop()?;
    for (name, expected) in [
        (
            "recovery.signal",
            "\"recovery.signal\" requests archive recovery",
        ),
        ("backup_label", "\"backup_label\" requests archive recovery"),
    ] {
        let path = testbed.server.get_data_directory().join(name);
        fs::write(&path, "")?;
        assert_fails_with(testbed.server.start(), expected);
        fs::remove_file(path)?;
    }
    testbed.server.start()?;
    testbed.check_consistency()
}

#[test]
fn crash_recovery_with_wrong_settings_is_refused_and_loses_nothing() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    session.run_script("CHECKPOINT; DELETE FROM items WHERE id <= 1000")?;
    testbed.server.kill()?;
    let settings_path = testbed
        .server
        .get_data_directory()
        .join("postgresql.auto.conf");
    for (setting, expected) in [
        (
            "shared_preload_libraries = ''",
            "storage manager extension that is not loaded",
        ),
        ("pagestage.database = 1", "from different points in time"),
        ("pagestage.cluster = ''", "pagestage.cluster: it is not set"),
        ("pagestage.cluster = 'missing'", "it has no client.toml"),
        (
            "pagestage.staging_directories = 'base'",
            "is not an absolute path",
        ),
    ] {
        fs::write(&settings_path, setting)?;
        assert_fails_with(testbed.server.start(), expected);
    }
    // A directory in `pg_replslot` also refuses, and the extension restores the link.
    let link_path = testbed.server.get_data_directory().join("smgr_tablespace");
    fs::remove_file(&link_path)?;
    fs::write(&settings_path, "shared_preload_libraries = ''")?;
    assert_fails_with(testbed.server.start(), "recovery-needs-pagestage");
    fs::write(&settings_path, "")?;
    testbed.server.start()?;
    assert!(link_path.exists());
    assert_eq!(testbed.connect()?.count_rows("items")?, ITEM_COUNT - 1000);
    testbed.check_consistency()
}

#[test]
fn old_and_foreign_data_directories_are_refused() -> Result<()> {
    let (mut testbed, _) = start_with_items("")?;
    testbed.server.stop()?;
    let mut old_copy = copy_server(&testbed, "old")?;
    testbed.server.start()?;
    testbed.server.stop()?;
    assert_fails_with(old_copy.start(), "from different points in time");

    // With the same writer identity, the store's lease does not refuse the other server.
    let mut foreign = Server::initialize(testbed.directory.get_path().join("foreign"))?;
    foreign.append_settings(&testbed.format_store_settings())?;
    fs::create_dir(foreign.get_data_directory().join("pagestage"))?;
    let [source, destination] = [&testbed.server, &foreign]
        .map(|server| server.get_data_directory().join("pagestage/writer-id"));
    fs::copy(source, destination)?;
    assert_fails_with(foreign.start(), "holds another server's relations");
    testbed.server.start()?;
    testbed.check_consistency()
}

#[test]
fn unknown_format_versions_are_refused_untouched() -> Result<()> {
    let (mut testbed, _) = start_with_items("")?;
    testbed.server.stop()?;
    for name in ["tablespace", "run", "intents/v2.create.1.3.3"] {
        let path = testbed
            .server
            .get_data_directory()
            .join("pagestage")
            .join(name);
        let original = fs::read(&path);
        fs::write(&path, "v2 1\n")?;
        fs::write(testbed.server.get_directory().join("log"), "")?;
        assert_fails_with(testbed.server.start(), "unknown format version");
        assert_eq!(fs::read_to_string(&path)?, "v2 1\n");
        original.map_or_else(|_| fs::remove_file(&path), |bytes| fs::write(&path, bytes))?;
    }
    testbed.server.start()?;
    testbed.check_consistency()
}

#[test]
fn pg_upgrade_is_refused_from_and_to_the_extension() -> Result<()> {
    let (mut testbed, _) = start_with_items("")?;
    testbed.server.stop()?;
    let stock = Server::initialize(testbed.directory.get_path().join("stock"))?;
    for (old, new, options) in [
        (&testbed.server, &stock, ""),
        (&testbed.server, &stock, "-c shared_preload_libraries="),
        (&stock, &testbed.server, ""),
    ] {
        let mut command = new.create_client_command("pg_upgrade");
        let programs = pagestage_postgres_harness::get_build_directory().join("install/bin");
        command.arg("--old-bindir").arg(programs);
        command.arg("--old-datadir").arg(old.get_data_directory());
        command.arg("--new-datadir").arg(new.get_data_directory());
        command.args(["--old-options", options]);
        assert_fails_with(run_command(&mut command), "could not connect to");
        let output_directory = new.get_data_directory().join("pg_upgrade_output.d");
        let run = fs::read_dir(&output_directory)?
            .next()
            .context("no output")??;
        let log = fs::read_to_string(run.path().join("log/pg_upgrade_server.log"))?;
        assert!(log.contains("pg_upgrade cannot transfer"), "{log}");
        fs::remove_dir_all(output_directory)?;
    }
    testbed.server.start()?;
    assert_eq!(testbed.connect()?.count_rows("items")?, ITEM_COUNT);
    Ok(())
}

#[test]
fn pg_rewind_is_refused_for_target_and_source() -> Result<()> {
    let mut testbed = Testbed::create("wal_log_hints = on\nwal_keep_size = 1GB")?;
    // A copy without the tablespace diverges on a new timeline.
    let mut diverged = copy_server(&testbed, "diverged")?;
    diverged.append_settings(
        "shared_preload_libraries = ''\nrestore_command = 'false'\nhot_standby = off",
    )?;
    fs::write(diverged.get_data_directory().join("recovery.signal"), "")?;
    diverged.start()?;
    diverged.stop()?;
    testbed.start_server()?;
    testbed
        .connect()?
        .run_statement("CREATE TABLE kept AS SELECT 1")?;
    testbed.server.stop()?;
    for (target, source) in [(&testbed.server, &diverged), (&diverged, &testbed.server)] {
        let mut command = create_command("pg_rewind");
        command
            .arg("--target-pgdata")
            .arg(target.get_data_directory());
        command
            .arg("--source-pgdata")
            .arg(source.get_data_directory());
        assert_fails_with(run_command(&mut command), "of a storage manager extension");
    }
    testbed.server.start()?;
    assert_eq!(testbed.connect()?.count_rows("kept")?, 1);
    Ok(())
}

#[test]
fn pg_checksums_is_refused_until_the_tablespace_is_dropped() -> Result<()> {
    let (mut testbed, _) = start_with_items("")?;
    testbed.server.stop()?;
    let data_directory = testbed.server.get_data_directory();
    let run_pg_checksums = |mode: &str| {
        run_command(
            create_command("pg_checksums")
                .arg(mode)
                .arg(&data_directory),
        )
    };
    assert_fails_with(
        run_pg_checksums("--enable"),
        "of a storage manager extension",
    );

    // Without the link, the program behaves like an unpatched one.
    fs::remove_file(data_directory.join("smgr_tablespace"))?;
    run_pg_checksums("--enable")?;
    assert_fails_with(testbed.server.start(), "run pg_checksums --disable");
    assert_fails_with(
        run_pg_checksums("--check"),
        "of a storage manager extension",
    );
    run_pg_checksums("--disable")?;

    testbed.server.start()?;
    testbed
        .connect()?
        .run_script("ALTER TABLE items SET TABLESPACE pg_default; DROP TABLESPACE pagestage")?;
    testbed.server.stop()?;
    run_pg_checksums("--enable")?;
    for settings in ["", "shared_preload_libraries = ''"] {
        testbed.server.append_settings(settings)?;
        testbed.server.start()?;
        assert_eq!(testbed.connect()?.count_rows("items")?, ITEM_COUNT);
        testbed.server.stop()?;
    }
    Ok(())
}
