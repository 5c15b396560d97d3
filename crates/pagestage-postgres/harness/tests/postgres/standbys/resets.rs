//! A promotion is refused before the fence or ends with a primary, and a standby recovers by itself.

use std::os::unix::fs::PermissionsExt;
use std::process::{Child, Stdio};

use pagestage_postgres_harness::create_command;

use super::*;
use crate::promotions::expect_refused_promotion;
use crate::restores::base_copies::{create_local_tablespace, wait_for_log_text};

fn request_promotion(standby: &Server) -> Result<()> {
    let mut command = create_command("pg_ctl");
    command.args(["promote", "--no-wait", "-D"]);
    run_command(command.arg(standby.get_data_directory())).map(drop)
}

/// Requests a promotion, and returns a session once the server is a primary, also after a reset.
fn wait_for_promotion(standby: &Server) -> Result<Session> {
    request_promotion(standby)?;
    let result = retry_until_ok(|| {
        let mut session = standby.connect()?;
        ensure!(!session.query_value::<bool>("SELECT pg_is_in_recovery()")?);
        Ok(session)
    });
    result.with_context(|| standby.read_log_tail())
}

fn pause_replay(standby: &Server, primary: &mut Session) -> Result<()> {
    let mut session = standby.wait_for_replay(primary)?;
    session.run_statement("SELECT pg_wal_replay_pause()")?;
    wait_until(&mut session, "pg_get_wal_replay_pause_state() = 'paused'")
}

/// Restarts the primary, and runs `program` on its data directory meanwhile.
pub fn restart_with_tool(
    primary: &mut Server,
    program: &str,
    arguments: &[&str],
) -> Result<Session> {
    primary.stop()?;
    let mut command = create_command(program);
    run_command(command.args(arguments).arg(primary.get_data_directory()))?;
    primary.start()?;
    primary.connect()
}

#[test]
fn promotion_whose_last_wal_fills_the_overlay_ends_with_a_primary() -> Result<()> {
    let (mut testbed, mut primary) = start_with_items("wal_level = logical")?;
    primary.run_statement("CHECKPOINT")?;
    let standby = testbed.start_standby("standby", "pagestage.overlay_size = 1MB")?;
    create_logical_slot(standby.connect()?, &mut primary)?;
    pause_replay(&standby, &mut primary)?;
    primary.run_statement("UPDATE items SET name = 'updated'")?;
    let mut session = wait_for_promotion(&standby)?;
    assert!(standby.read_log().contains("overlay has reached its limit"));
    assert_eq!(
        session.count_rows("items WHERE name = 'updated'")?,
        ITEM_COUNT
    );
    // Crash recovery has not checked the slot against the last WAL.
    assert_eq!(session.count_rows("pg_replication_slots")?, 0);
    testbed.server.wait_for_refusal()?;
    testbed.server = standby;
    testbed.check_consistency()
}

#[test]
fn promotion_whose_last_wal_raises_a_setting_ends_with_a_primary() -> Result<()> {
    let (mut testbed, mut primary) = start_with_items("max_connections = 50")?;
    let standby = testbed.start_standby("standby", "")?;
    pause_replay(&standby, &mut primary)?;
    testbed.server.stop()?;
    testbed.server.append_settings("max_connections = 60")?;
    testbed.server.start()?;
    (testbed.connect()?).run_statement("DELETE FROM items WHERE id > 10")?;
    assert_eq!(wait_for_promotion(&standby)?.count_rows("items")?, 10);
    testbed.server = standby;
    testbed.check_consistency()
}

#[test]
fn promotion_that_cannot_write_its_state_leaves_the_primary_running() -> Result<()> {
    let (testbed, mut primary) = start_with_items("")?;
    let standby = testbed.start_standby("standby", "")?;
    fs::create_dir(standby.get_data_directory().join("pagestage/run.tmp"))?;
    expect_refused_promotion(&standby)?;
    primary.run_statement("DELETE FROM items WHERE id > 10")?;
    assert_same_items(&standby, &mut primary).map(drop)
}

#[test]
fn running_standby_follows_pg_checksums_disable() -> Result<()> {
    let mut testbed = Testbed::create("shared_buffers = 2MB")?;
    let mut command = create_command("pg_checksums");
    run_command(
        command
            .arg("--enable")
            .arg(testbed.server.get_data_directory()),
    )?;
    testbed.start_server()?;
    let following = testbed.start_standby("following", "")?;
    let paused = testbed.start_standby("paused", "")?;
    pause_replay(&paused, &mut testbed.connect()?)?;
    let mut primary = restart_with_tool(&mut testbed.server, "pg_checksums", &["--disable"])?;
    primary.run_script(&format!(
        "CREATE TABLE items (id int, name text); {}; CREATE INDEX ON items (name); CHECKPOINT",
        format_insert("items", 1, ITEM_COUNT)
    ))?;
    assert_same_items(&following, &mut primary)?;
    paused.promote()?;
    testbed.server = paused;
    testbed.check_consistency()?;
    testbed.server.kill_and_restart()?;
    testbed.check_consistency()
}

#[test]
fn pg_resetwal_on_the_primary_resets_its_standbys() -> Result<()> {
    let (mut testbed, mut primary) = start_with_items("")?;
    let mut following = testbed.start_standby("following", "")?;
    let mut paused = testbed.start_standby("paused", "")?;
    pause_replay(&paused, &mut primary)?;
    let mut primary = restart_with_tool(&mut testbed.server, "pg_resetwal", &[])?;
    primary.run_statement("DELETE FROM items WHERE id > 10")?;
    for standby in [&mut following, &mut paused] {
        standby.wait_for_reset(1)?;
        assert_same_items(standby, &mut primary)?;
    }
    assert_eq!(wait_for_promotion(&paused)?.count_rows("items")?, 10);
    Ok(())
}

/// Starts a client that does not read its result, and waits until its backend is blocked.
fn spawn_blocked_client(standby: &Server, primary: &mut Session) -> Result<Child> {
    let mut session = standby.wait_for_replay(primary)?;
    let mut command = standby.create_client_command("psql");
    command.args(["-X", "-c", "COPY items TO STDOUT"]);
    let client = (command.stdout(Stdio::piped()).stderr(Stdio::piped())).spawn()?;
    let is_blocked = "EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'ClientWrite')";
    wait_until(&mut session, is_blocked)?;
    Ok(client)
}

#[test]
fn promotion_disconnects_a_client_that_does_not_read() -> Result<()> {
    let (testbed, mut primary) = start_with_items("")?;
    let standby = testbed.start_standby("standby", "")?;
    let client = spawn_blocked_client(&standby, &mut primary)?;
    primary.run_statement("INSERT INTO items VALUES (0, '')")?;
    let mut session = wait_for_promotion(&standby)?;
    assert_eq!(session.count_rows("items")?, ITEM_COUNT + 1);
    assert_eq!(standby.count_resets(), 0);
    assert!(!client.wait_with_output()?.status.success());
    Ok(())
}

#[test]
fn replay_disconnects_a_client_that_does_not_read_only_after_a_conflict() -> Result<()> {
    let (testbed, mut primary) = start_with_items("autovacuum = off")?;
    let standby = testbed.start_standby("standby", "max_standby_streaming_delay = 0")?;
    let client = spawn_blocked_client(&standby, &mut primary)?;
    // Exceeds the timeout of a conflicting write.
    primary.run_script("SELECT pg_sleep(2); INSERT INTO items VALUES (0, '')")?;
    standby.wait_for_replay(&mut primary)?;
    assert!(client.wait_with_output()?.status.success());

    let client = spawn_blocked_client(&standby, &mut primary)?;
    primary.run_statement("TRUNCATE items")?;
    let mut session = standby.wait_for_replay(&mut primary)?;
    assert_eq!(session.count_rows("items")?, 0);
    assert!(!client.wait_with_output()?.status.success());
    Ok(())
}

#[test]
fn promotion_that_needs_more_prepared_transactions_leaves_the_primary_running() -> Result<()> {
    let (mut testbed, mut primary) = start_with_items("max_prepared_transactions = 0")?;
    let mut standby = testbed.start_standby("standby", "")?;
    pause_replay(&standby, &mut primary)?;
    testbed.server.stop()?;
    (testbed.server).append_settings("max_prepared_transactions = 1")?;
    testbed.server.start()?;
    let mut primary = testbed.connect()?;
    primary.run_script("BEGIN; DELETE FROM items WHERE id > 10; PREPARE TRANSACTION 'pending'")?;
    expect_refused_promotion(&standby)?;
    assert!(standby.read_log().contains("max_prepared_transactions = 0"));
    primary.run_statement("COMMIT PREPARED 'pending'")?;

    standby.stop()?;
    standby.append_settings("max_prepared_transactions = 1")?;
    standby.start()?;
    assert_eq!(wait_for_promotion(&standby)?.count_rows("items")?, 10);
    Ok(())
}

#[test]
fn promotion_that_cannot_create_a_tablespace_leaves_the_primary_running() -> Result<()> {
    let (testbed, mut primary) = start_with_items("")?;
    let root = testbed.directory.get_path();
    let unmapped = testbed.start_standby("unmapped", "")?;
    let mut mapped = Server::new(root.join("mapped"))?;
    let (location, mount_point) = (root.join("disk"), root.join("mount"));
    let mut command = testbed.create_standby_command(&mapped)?;
    run_command(command.arg(format!(
        "--tablespace-mapping={}={}/disk",
        location.display(),
        mount_point.display()
    )))?;
    mapped.start()?;
    fs::create_dir(&mount_point)?;
    fs::set_permissions(&mount_point, PermissionsExt::from_mode(0o500))?;
    for standby in [&unmapped, &mapped] {
        pause_replay(standby, &mut primary)?;
    }
    create_local_tablespace(&testbed, &mut primary, &location)?;
    for (standby, expected) in [(&unmapped, "is in use"), (&mapped, "Permission denied")] {
        expect_refused_promotion(standby)?;
        assert!(standby.read_log().contains(expected), "{expected}");
    }
    primary.run_statement("DELETE FROM local WHERE id > 10")?;

    fs::set_permissions(&mount_point, PermissionsExt::from_mode(0o700))?;
    assert_eq!(wait_for_promotion(&mapped)?.count_rows("local")?, 10);
    Ok(())
}

#[test]
fn promotion_that_needs_a_larger_lock_table_leaves_the_primary_running() -> Result<()> {
    let (mut testbed, mut primary) = start_with_items("")?;
    let mut standby = testbed.start_standby("standby", "")?;
    let mut cold = Server::new(testbed.directory.get_path().join("cold"))?;
    run_command(&mut testbed.create_standby_command(&cold)?)?;
    pause_replay(&standby, &mut primary)?;
    testbed.server.stop()?;
    (testbed.server).append_settings("max_locks_per_transaction = 2000")?;
    testbed.server.start()?;
    let mut primary = testbed.connect()?;
    primary.run_script(
        "BEGIN; SELECT count(pg_advisory_xact_lock(key)) FROM generate_series(1, 50000) AS key;
         PREPARE TRANSACTION 'pending'",
    )?;
    expect_refused_promotion(&standby)?;
    assert!(
        standby
            .read_log()
            .contains("max_locks_per_transaction = 64")
    );

    // Without hot standby, replay does not pause at the change.
    cold.append_settings("hot_standby = off\nmax_locks_per_transaction = 64")?;
    cold.spawn_postmaster()?;
    wait_for_log_text(&cold, "consistent recovery state reached")?;
    request_promotion(&cold)?;
    wait_for_log_text(&cold, "max_locks_per_transaction = 64 is lower")?;
    primary.run_statement("DELETE FROM items WHERE id > 10")?;

    standby.stop()?;
    standby.append_settings("max_locks_per_transaction = 2000")?;
    standby.start()?;
    let mut session = wait_for_promotion(&standby)?;
    assert_eq!(session.count_rows("pg_prepared_xacts")?, 1);
    Ok(())
}

#[test]
fn promotion_that_cannot_redo_the_wal_since_its_check_lets_the_primary_restart() -> Result<()> {
    let (mut testbed, mut primary) = start_with_items("")?;
    let standby = testbed.start_standby("standby", "")?;
    let fault = (standby.enable_faults()?)
        .arm_point("postgres.promotion.checked", Rule::once(Action::Pause))?;
    request_promotion(&standby)?;
    fault.wait_for_hit(TIMEOUT)?;
    let location = testbed.directory.get_path().join("disk");
    create_local_tablespace(&testbed, &mut primary, &location)?;
    drop(fault);
    wait_for_log_text(&standby, "The promotion is refused")?;
    assert!(standby.read_log().contains("is in use"));
    testbed.server.wait_for_reset(1)?;
    let mut primary = testbed.connect()?;
    primary.run_statement("DELETE FROM local WHERE id > 10")?;
    assert_eq!(primary.count_rows("local")?, 10);
    testbed.check_consistency()
}

#[test]
fn promotion_checks_a_tablespace_that_is_newer_than_the_last_restartpoint() -> Result<()> {
    let (testbed, mut primary) = start_with_items("")?;
    let root = testbed.directory.get_path();
    let mut standby = Server::new(root.join("standby"))?;
    let [first, second, shared] = ["first", "second", "shared"].map(|name| root.join(name));
    let mut command = testbed.create_standby_command(&standby)?;
    command.args([&first, &second].map(|location| {
        format!(
            "--tablespace-mapping={}={}",
            location.display(),
            shared.display()
        )
    }));
    run_command(&mut command)?;
    // The catalog's page must stay in the buffers.
    standby.append_settings("shared_buffers = 128MB\nbgwriter_lru_maxpages = 0")?;
    standby.start()?;
    create_local_tablespace(&testbed, &mut primary, &first)?;
    pause_replay(&standby, &mut primary)?;

    let unmounted = root.join("unmounted");
    fs::rename(&shared, &unmounted)?;
    expect_refused_promotion(&standby)?;
    assert!(standby.read_log().contains("is missing or unreadable"));
    fs::rename(&unmounted, &shared)?;

    standby.clear_log()?;
    fs::create_dir(&second)?;
    primary.run_statement(&format!(
        "CREATE TABLESPACE second LOCATION '{}'",
        second.display()
    ))?;
    expect_refused_promotion(&standby)?;
    assert!(standby.read_log().contains(&*shared.to_string_lossy()));
    primary.run_statement("DELETE FROM local WHERE id > 10")?;
    assert_eq!(testbed.server.count_resets(), 0);
    Ok(())
}

/// Returns a script that takes `lock_count` advisory locks with `function`.
fn format_advisory_locks(function: &str, first_key: i32, lock_count: i32) -> String {
    format!(
        "SELECT count({function}({first_key}, key)) FROM generate_series(1, {lock_count}) AS key"
    )
}

#[test]
fn promotion_accepts_locks_beyond_the_nominal_size_of_the_lock_table() -> Result<()> {
    for is_memory_taken in [false, true] {
        let (testbed, mut primary) = start_with_items("")?;
        let standby = testbed.start_standby("standby", "")?;
        let lock_count = 12000;
        let locks = format_advisory_locks("pg_advisory_xact_lock", 1, lock_count);
        primary.run_script(&format!("BEGIN; {locks}; PREPARE TRANSACTION 'pending'"))?;
        let nominal_size: i32 = primary.query_value(
            "SELECT (current_setting('max_locks_per_transaction')::int * (sum(setting::int) + 1))::int
             FROM pg_settings WHERE name IN ('max_connections', 'autovacuum_max_workers',
                 'max_worker_processes', 'max_wal_senders', 'max_prepared_transactions')",
        )?;
        assert!(lock_count > nominal_size, "{lock_count} <= {nominal_size}");
        primary.run_statement("DELETE FROM items WHERE id > 10")?;
        let mut holder = standby.wait_for_replay(&mut primary)?;
        if is_memory_taken {
            holder.run_statement(&format_advisory_locks(
                "pg_advisory_lock",
                2,
                lock_count / 2,
            ))?;
        }
        let mut session = wait_for_promotion(&standby)?;
        assert_eq!(standby.count_resets(), usize::from(is_memory_taken));
        session.run_statement("COMMIT PREPARED 'pending'")?;
        assert_eq!(session.count_rows("items")?, 10);
    }
    Ok(())
}

#[test]
fn promotion_at_the_limit_of_the_lock_table_ends_with_a_primary() -> Result<()> {
    let (mut testbed, _) = start_with_items("")?;
    let standby = testbed.start_standby("standby", "")?;
    testbed.server.stop()?;
    (testbed.server).append_settings("autovacuum_max_workers = 400")?;
    testbed.server.start()?;
    let mut primary = testbed.connect()?;
    // These locks make the promotion continue as a crash recovery, which has no further fallback.
    let mut holder = standby.wait_for_replay(&mut primary)?;
    holder.run_statement(&format_advisory_locks("pg_advisory_lock", 2, 2000))?;
    // A step is smaller than one allocation of the table.
    for lock_count in (0..=16000).rev().step_by(25) {
        let locks = format_advisory_locks("pg_advisory_xact_lock", 1, lock_count);
        primary.run_script(&format!("BEGIN; {locks}; PREPARE TRANSACTION 'pending'"))?;
        standby.clear_log()?;
        request_promotion(&standby)?;
        let is_refused = retry_until_ok(|| {
            let is_refused = standby.read_log().contains("The promotion is refused");
            ensure!(
                is_refused
                    || !standby
                        .connect()?
                        .query_value::<bool>("SELECT pg_is_in_recovery()")?
            );
            Ok(is_refused)
        })?;
        if !is_refused {
            assert!((10000..16000).contains(&lock_count), "{lock_count}");
            assert_eq!(standby.count_resets(), 1);
            return standby
                .connect()?
                .run_statement("COMMIT PREPARED 'pending'");
        }
        primary.run_statement("ROLLBACK PREPARED 'pending'")?;
    }
    anyhow::bail!("every promotion was refused")
}

#[test]
fn promotion_counts_the_locks_of_replayed_prepared_transactions() -> Result<()> {
    // WAL records have neither of the raised settings.
    for (raised_setting, name, statements) in [
        (
            "autovacuum_max_workers = 400",
            "max_locks_per_transaction",
            "BEGIN; SELECT count(pg_advisory_xact_lock(key)) FROM generate_series(1, 25000) AS key",
        ),
        (
            "max_pred_locks_per_transaction = 4096",
            "max_pred_locks_per_transaction",
            "BEGIN ISOLATION LEVEL SERIALIZABLE; SET LOCAL enable_seqscan = off;
             SELECT count(payload) FROM pages WHERE id > 0",
        ),
    ] {
        let (mut testbed, mut primary) = start_with_items(
            "max_pred_locks_per_transaction = 10\nmax_pred_locks_per_relation = 100000",
        )?;
        primary.run_script(
            "CREATE TABLE pages WITH (fillfactor = 10) AS
             SELECT id, repeat('x', 900) AS payload FROM generate_series(1, 2000) AS id;
             CREATE INDEX ON pages (id)",
        )?;
        let mut standby = testbed.start_standby("standby", "")?;
        testbed.server.stop()?;
        testbed.server.append_settings(raised_setting)?;
        testbed.server.start()?;
        let mut primary = testbed.connect()?;
        primary.run_script(&format!(
            "{statements}; CREATE TABLE prepared AS SELECT 1; PREPARE TRANSACTION 'pending'"
        ))?;
        standby.wait_for_replay(&mut primary)?;
        expect_refused_promotion(&standby)?;
        assert!(
            standby
                .read_log()
                .contains(&format!("pagestage: {name} = "))
        );

        // After this restart, only a state file has the locks.
        primary.run_statement("CHECKPOINT")?;
        (standby.wait_for_replay(&mut primary)?).run_statement("CHECKPOINT")?;
        standby.stop()?;
        standby.clear_log()?;
        standby.start()?;
        expect_refused_promotion(&standby)?;

        // The end of the transaction counts before its replay.
        pause_replay(&standby, &mut primary)?;
        let outcome = if name.contains("pred") {
            "COMMIT"
        } else {
            "ROLLBACK"
        };
        primary.run_statement(&format!("{outcome} PREPARED 'pending'"))?;
        assert_eq!(testbed.server.count_resets(), 0);
        assert_eq!(
            wait_for_promotion(&standby)?.count_rows("pg_prepared_xacts")?,
            0
        );
    }
    Ok(())
}

#[test]
fn standby_does_not_unpack_a_database_into_an_empty_mount_point() -> Result<()> {
    let (testbed, mut primary) = start_with_items("")?;
    renew_base_copy(&mut primary)?;
    let mut standby = testbed.start_standby("standby", "")?;
    standby.stop()?;
    primary.run_statement("DELETE FROM items WHERE id > 10")?;
    renew_base_copy(&mut primary)?;
    let directory = standby.get_data_directory().join("base/5");
    let unmounted = standby.get_directory().join("unmounted");
    fs::rename(&directory, &unmounted)?;
    fs::create_dir(&directory)?;
    assert_fails_with(standby.start(), "PG_VERSION");
    assert!(standby.read_log().contains("too far behind"));
    // This fails if the start has created a file there.
    fs::rename(&unmounted, &directory)?;

    // An interrupted refresh lacks databases too, but is repeated.
    let pause = (standby.enable_faults()?)
        .arm_point("postgres.standby.refreshed", Rule::once(Action::Pause))?;
    standby.spawn_postmaster()?;
    pause.wait_for_hit(TIMEOUT)?;
    standby.kill()?;
    drop(pause);
    fs::remove_dir_all(&directory)?;
    standby.start()?;
    assert_eq!(standby.connect()?.count_rows("items")?, 10);
    Ok(())
}

#[test]
fn failed_restartpoint_that_replay_waits_for_resets_the_standby() -> Result<()> {
    let (testbed, mut primary) = start_with_items("")?;
    let mut standby = testbed.start_standby("standby", "")?;
    standby.wait_for_replay(&mut primary)?;
    // Each restartpoint lists this directory, and the redo of a file copy waits for one.
    let directory = standby.get_data_directory().join("pg_logical/snapshots");
    let permissions = directory.metadata()?.permissions();
    std::fs::set_permissions(&directory, std::fs::Permissions::from_mode(0o000))?;
    primary.run_statement("CREATE DATABASE copied TABLESPACE pg_default STRATEGY FILE_COPY")?;
    wait_for_log_text(&standby, "checkpoint request failed")?;
    std::fs::set_permissions(&directory, permissions)?;
    standby.wait_for_reset(1)?;
    primary.run_statement("DELETE FROM items WHERE id > 10")?;
    assert_same_items(&standby, &mut primary).map(drop)
}
