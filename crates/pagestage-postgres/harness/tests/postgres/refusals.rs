//! Operations that would miss the pages in the store fail with an explanation.

use std::fs;

use pagestage_postgres_harness::{Server, run_command};

use super::*;

fn assert_fails_with<T>(result: Result<T>, expected: &str) {
    let message = format!(
        "{:#}",
        result
            .err()
            .unwrap_or_else(|| panic!("expected the error {expected:?}"))
    );
    assert!(
        message.contains(expected),
        "expected {expected:?} in: {message}"
    );
}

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
    let mut backup = testbed.server.create_client_command("pg_basebackup");
    assert_fails_with(
        run_command(backup.arg("--pgdata=backup")),
        "a base backup cannot include",
    );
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
fn standby_and_archive_recovery_are_refused() -> Result<()> {
    let (mut testbed, _) = start_with_items("")?;
    testbed.server.stop()?;
    for name in ["standby.signal", "recovery.signal", "backup_label"] {
        let path = testbed.server.get_data_directory().join(name);
        fs::write(&path, "")?;
        assert_fails_with(
            testbed.server.start(),
            &format!("{name:?} requests a standby"),
        );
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
            "resource manager with ID 128 not registered",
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
    fs::write(&settings_path, "")?;
    testbed.server.start()?;
    assert_eq!(testbed.connect()?.count_rows("items")?, ITEM_COUNT - 1000);
    testbed.check_consistency()
}

#[test]
fn old_and_foreign_data_directories_are_refused() -> Result<()> {
    let (mut testbed, _) = start_with_items("")?;
    testbed.server.stop()?;
    let mut old_copy = Server::new(testbed.directory.get_path().join("old"))?;
    run_command(std::process::Command::new("cp").arg("-a").args([
        testbed.server.get_data_directory(),
        old_copy.get_data_directory(),
    ]))?;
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
    for name in ["tablespace", "sequence", "intents/v2.create.1.3.3"] {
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
