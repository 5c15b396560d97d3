//! Unlogged tables survive a clean stop, whatever happens to other tables or to a start.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use nix::sys::signal::Signal;
use pagestage_fault::Action;
use pagestage_postgres_harness::send_signal;

use super::*;
use crate::restores::base_copies::wait_for_log_text;

/// Creates the unlogged tables `local` in `pg_default` and `stored` in the store.
fn start_with_unlogged_tables(settings: &str) -> Result<(Testbed, Session)> {
    let testbed = Testbed::start(&format!("autovacuum = off\n{settings}"))?;
    let mut session = testbed.connect()?;
    session.run_script(&format!(
        "CREATE UNLOGGED TABLE stored (id int, name text STORAGE PLAIN); {};
         CREATE UNLOGGED TABLE local TABLESPACE pg_default AS TABLE stored",
        format_insert("stored", 1, ITEM_COUNT)
    ))?;
    Ok((testbed, session))
}

fn check_unlogged_tables(session: &mut Session) -> Result<()> {
    for table in ["stored", "local"] {
        assert_eq!(session.count_rows(table)?, ITEM_COUNT, "{table}");
    }
    Ok(())
}

#[test]
fn start_that_lacks_staging_space_keeps_all_unlogged_tables() -> Result<()> {
    let (mut testbed, _) = start_with_unlogged_tables("")?;
    for (limit, default) in [
        (
            "staging_min_free_space = 1000TB",
            "staging_min_free_space = 0",
        ),
        ("staging_quota = 1MB", "staging_quota = 4GB"),
    ] {
        testbed.server.stop()?;
        (testbed.server).append_settings(&format!("pagestage.{limit}"))?;
        assert_fails_with(testbed.server.start(), "startup process");
        (testbed.server).append_settings(&format!("pagestage.{default}"))?;
        testbed.server.start()?;
        check_unlogged_tables(&mut testbed.connect()?)?;
    }
    Ok(())
}

#[test]
fn start_whose_staging_write_fails_keeps_all_unlogged_tables() -> Result<()> {
    let (mut testbed, _) = start_with_unlogged_tables("")?;
    testbed.server.stop()?;
    let failure = testbed.arm_point("manager.segment.write", Action::Error(nix::libc::EIO))?;
    assert_fails_with(testbed.server.start(), "startup process");
    drop(failure);
    testbed.server.start()?;
    check_unlogged_tables(&mut testbed.connect()?)
}

#[test]
fn unlogged_tables_that_fill_the_quota_fit_again() -> Result<()> {
    let (mut testbed, mut session) = start_with_unlogged_tables("pagestage.segment_size = 1GB")?;
    for index in 0..4 {
        session.run_statement(&format!(
            "CREATE UNLOGGED TABLE copy_{index} AS TABLE stored"
        ))?;
    }
    let total_bytes: i64 =
        session.query_value("SELECT sum(total_bytes)::bigint FROM pagestage_relations")?;
    testbed.server.stop()?;
    (testbed.server).append_settings(&format!(
        "pagestage.staging_quota = {}kB",
        total_bytes / 1024
    ))?;
    testbed.server.start()?;
    let mut session = testbed.connect()?;
    assert_eq!(session.count_rows("copy_3")?, ITEM_COUNT);
    check_unlogged_tables(&mut session)
}

#[test]
fn unlogged_table_that_lost_a_write_does_not_fail_the_shutdown() -> Result<()> {
    let (mut testbed, mut session) = start_with_unlogged_tables("")?;
    // A file copy flushes unlogged buffers, so the failed write is one of `damaged`.
    session.run_script(
        "CREATE UNLOGGED TABLE damaged (LIKE stored); VACUUM FREEZE stored;
         CREATE DATABASE flushed STRATEGY FILE_COPY",
    )?;
    let failure = testbed.arm_point("manager.segment.write", Action::Error(nix::libc::EIO))?;
    session.expect_error(&format_insert("damaged", 1, ITEM_COUNT))?;
    drop(failure);
    for _ in 0..2 {
        testbed.server.stop()?;
        testbed.server.start()?;
        session = testbed.connect()?;
        check_unlogged_tables(&mut session)?;
        assert_eq!(
            *session.expect_error("TABLE damaged")?.code(),
            SqlState::UNDEFINED_FILE
        );
    }
    session.run_script("TRUNCATE damaged; INSERT INTO damaged VALUES (1, '')")?;
    assert_eq!(session.count_rows("damaged")?, 1);
    Ok(())
}

/// Returns the path of the file to which a shutdown copies `table`.
fn get_file_path(testbed: &Testbed, session: &mut Session, table: &str) -> Result<PathBuf> {
    let path: String = session.query_value(&format!("SELECT pg_relation_filepath('{table}')"))?;
    Ok(testbed.server.get_data_directory().join(path))
}

#[test]
fn space_for_the_shutdown_is_reserved_until_the_drop() -> Result<()> {
    let (mut testbed, mut session) = start_with_unlogged_tables("")?;
    session.run_script("CREATE INDEX stored_name ON stored (name); VACUUM stored")?;
    let directory = get_file_path(&testbed, &mut session, "stored")?.with_file_name("");
    let check_reservations = |testbed: &Testbed| -> Result<()> {
        let mut session = testbed.connect()?;
        for (name, fork, suffix) in [
            ("stored", "main", ""),
            ("stored", "fsm", "_fsm"),
            ("stored_name", "main", ""),
        ] {
            let size: i64 =
                session.query_value(&format!("SELECT pg_relation_size('{name}', '{fork}')"))?;
            let path = get_file_path(testbed, &mut session, name)?;
            let metadata = std::fs::metadata(format!("{}{suffix}", path.display()))?;
            assert!(
                size > 0 && metadata.blocks() * 512 >= size as u64,
                "{name} {fork}"
            );
            assert_eq!(metadata.len(), 0);
        }
        Ok(())
    };
    check_reservations(&testbed)?;
    testbed.server.stop()?;
    testbed.server.start()?;
    check_reservations(&testbed)?;
    check_unlogged_tables(&mut testbed.connect()?)?;

    // The crash finds an index that has a reservation, and no init fork yet.
    session = testbed.connect()?;
    let pause = testbed.arm_point("postgres.create.created", Action::Pause)?;
    let _build = BackgroundScript::start_in(session, "CREATE INDEX ON stored (id)")?;
    pause.wait_for_hit(pagestage_postgres_harness::TIMEOUT)?;
    testbed.server.kill()?;
    drop(pause);
    testbed.server.start()?;
    session = testbed.connect()?;
    session.run_statement(&format_insert("stored", 1, ITEM_COUNT))?;
    session.run_statement("VACUUM stored")?;
    check_reservations(&testbed)?;
    session.run_script("DROP TABLE stored; CHECKPOINT; CHECKPOINT")?;
    assert_eq!(std::fs::read_dir(directory)?.count(), 0);
    Ok(())
}

#[test]
fn shutdown_waits_for_space_in_the_tablespace() -> Result<()> {
    let (mut testbed, mut session) = start_with_unlogged_tables("")?;
    // The first attempt gets ENOSPC, and removes the link.
    let path = get_file_path(&testbed, &mut session, "stored")?;
    std::fs::remove_file(&path)?;
    std::os::unix::fs::symlink("/dev/full", path)?;
    testbed.server.stop()?;
    assert!(testbed.server.read_log().contains("No space left"));
    testbed.server.start()?;
    check_unlogged_tables(&mut testbed.connect()?)
}

/// Makes the shutdown's write of `stored` to the tablespace's directory fail until the removal of the
/// first returned path. The second one is the relation's fallback directory.
fn block_tablespace_copy(testbed: &Testbed, session: &mut Session) -> Result<(PathBuf, PathBuf)> {
    // The main fork's file is complete when the write of this one fails.
    session.run_statement("VACUUM stored")?;
    let path = get_file_path(testbed, session, "stored")?;
    let path = PathBuf::from(format!("{}_vm", path.display()));
    std::fs::remove_file(&path)?;
    std::fs::create_dir(&path)?;
    let directory: String = session.query_value(
        "SELECT format('pagestage/unlogged/%s_%s', oid, pg_relation_filenode('stored'))
         FROM pg_database WHERE datname = current_database()",
    )?;
    Ok((path, testbed.server.get_data_directory().join(directory)))
}

#[test]
fn shutdown_saves_in_the_data_directory_if_the_tablespace_fails() -> Result<()> {
    let (mut testbed, mut session) = start_with_unlogged_tables("")?;
    let (blocker, fallback) = block_tablespace_copy(&testbed, &mut session)?;
    testbed.server.stop()?;
    let saved = testbed.server.get_directory().join("saved");
    std::fs::copy(fallback.join("0"), &saved)?;

    // A failed start keeps the copy.
    let failure = testbed.arm_point("manager.segment.write", Action::Error(nix::libc::EIO))?;
    assert_fails_with(testbed.server.start(), "startup process");
    drop(failure);
    testbed.server.start()?;
    session = testbed.connect()?;
    check_unlogged_tables(&mut session)?;
    assert!(session.query_value::<i64>("SELECT pg_relation_size('stored', 'vm')")? > 0);
    assert!(!fallback.exists());

    // A crash recovery ignores a copy.
    testbed.server.kill()?;
    std::fs::remove_dir(blocker)?;
    std::fs::create_dir_all(&fallback)?;
    std::fs::rename(saved, fallback.join("0"))?;
    testbed.server.start()?;
    assert_eq!(testbed.connect()?.count_rows("stored")?, 0);
    assert!(!fallback.exists());
    Ok(())
}

#[test]
fn shutdown_that_waits_for_one_relation_has_saved_the_others() -> Result<()> {
    for outcome in ["tablespace", "fallback", "kill"] {
        let (mut testbed, mut session) = start_with_unlogged_tables("")?;
        session.run_statement("CREATE UNLOGGED TABLE other AS TABLE stored")?;
        let path = get_file_path(&testbed, &mut session, "stored")?;
        let (blocker, fallback) = block_tablespace_copy(&testbed, &mut session)?;
        let fallback_blocker = fallback.join("partial");
        std::fs::create_dir_all(&fallback_blocker)?;
        let pid_file =
            std::fs::read_to_string(testbed.server.get_data_directory().join("postmaster.pid"))?;
        send_signal(pid_file.lines().next().unwrap().parse()?, Signal::SIGINT)?;
        wait_for_log_text(&testbed.server, "The shutdown waits")?;
        if outcome == "kill" {
            testbed.server.kill()?;
            // A kill during a retry leaves a partial file.
            std::fs::write(path, b"")?;
        } else {
            std::fs::remove_dir(match outcome {
                "tablespace" => blocker,
                _ => fallback_blocker,
            })?;
            testbed.server.stop()?;
        }
        testbed.server.start()?;
        session = testbed.connect()?;
        for table in ["local", "other"] {
            assert_eq!(session.count_rows(table)?, ITEM_COUNT, "{outcome}: {table}");
        }
        if outcome == "kill" {
            let error = session.expect_error("TABLE stored")?;
            assert_eq!(*error.code(), SqlState::UNDEFINED_FILE);
            session.run_script("TRUNCATE stored; INSERT INTO stored VALUES (1, '')")?;
        } else {
            check_unlogged_tables(&mut session)?;
        }
    }
    Ok(())
}

#[test]
fn restart_replaces_a_lost_unlogged_sequence() -> Result<()> {
    let mut testbed = Testbed::start("autovacuum = off")?;
    testbed
        .connect()?
        .run_statement("CREATE DATABASE maps TABLESPACE pagestage")?;
    let mut session = testbed.server.connect_to("maps")?;
    session
        .run_script("CREATE UNLOGGED TABLE events (id serial); CREATE UNLOGGED SEQUENCE counter")?;
    let paths =
        ["events_id_seq", "counter"].map(|name| get_file_path(&testbed, &mut session, name));
    testbed.server.stop()?;
    for path in paths {
        std::fs::remove_file(path?)?;
    }
    testbed.server.start()?;
    session = testbed.server.connect_to("maps")?;
    // Only an explicit restart may repeat values.
    session.expect_error("SELECT nextval('counter')")?;
    session.expect_error("ALTER SEQUENCE counter INCREMENT 2")?;
    session.run_script("TRUNCATE events RESTART IDENTITY; ALTER SEQUENCE counter RESTART 7")?;
    assert_eq!(
        session.query_value::<i64>("SELECT nextval('events_id_seq')")?,
        1
    );
    assert_eq!(session.query_value::<i64>("SELECT nextval('counter')")?, 7);
    Ok(())
}

#[test]
fn invalid_unlogged_index_has_storage_after_a_stop_or_crash() -> Result<()> {
    let (mut testbed, mut session) = start_with_unlogged_tables("")?;
    for name in ["stopped", "crashed"] {
        session.expect_error(&format!(
            "CREATE UNIQUE INDEX CONCURRENTLY {name} ON stored ((id % 2))"
        ))?;
    }
    testbed.server.stop()?;
    testbed.server.start()?;
    testbed
        .connect()?
        .run_statement("ALTER INDEX stopped SET TABLESPACE pg_default")?;
    testbed.server.kill_and_restart()?;
    testbed
        .connect()?
        .run_statement("ALTER INDEX crashed SET TABLESPACE pg_default")
}
