//! Continuous backups of a server's store database, and restores from their repository (P8).

mod object_store;
mod restored_store;
mod s3;

use std::fs;
use std::process::Command;

use pagestage_cluster::LocalCluster;
use pagestage_fault::{Action, Rule};
use pagestage_postgres_harness::DATABASE;
use pagestage_postgres_harness::backup::{BackupAgent, Repository, get_server_time};
use pagestage_proto::{DatabaseId, ReadPoint};

use super::*;
use crate::restores::lost_writes::{lose_recent_writes, stop_third_node};
use crate::restores::occupied_directories::kill_restore;
use crate::standbys::CHECKSUM;

fn create_repository(testbed: &Testbed) -> Repository {
    Repository::from_directory(&testbed.directory.get_path().join("repository"))
}

fn start_agent(testbed: &Testbed, repository: &Repository) -> Result<BackupAgent> {
    let command = repository.create_agent_command(
        testbed.cluster.get_directory(),
        DATABASE,
        "--interval 200ms",
    );
    let agent = BackupAgent::spawn(command, testbed.directory.get_path().join("agent.log"))?;
    repository
        .wait_for_time("")
        .with_context(|| agent.read_log())?;
    Ok(agent)
}

fn back_up_once(
    testbed: &Testbed,
    repository: &Repository,
    database: DatabaseId,
) -> Result<String> {
    run_command(&mut repository.create_agent_command(
        testbed.cluster.get_directory(),
        database,
        "--once",
    ))
}

/// Returns a server without files, and the command that restores the testbed's server as that one.
fn prepare_restore(
    testbed: &Testbed,
    repository: &Repository,
    cluster: &LocalCluster,
    database: u32,
) -> Result<(Server, Command)> {
    let server = Server::new(
        testbed
            .directory
            .get_path()
            .join(format!("copy-{database}")),
    )?;
    let mut command = repository.create_restore_command(
        DATABASE,
        &server,
        cluster.get_directory(),
        DatabaseId(database),
    );
    let [old, new] =
        [&testbed.server, &server].map(|server| server.get_directory().join("tablespace"));
    command.arg(format!(
        "--tablespace-mapping={}={}",
        old.display(),
        new.display()
    ));
    Ok((server, command))
}

/// Restores the testbed's server beside itself, and starts it.
fn restore_copy(
    testbed: &Testbed,
    repository: &Repository,
    database: u32,
    target: &[&str],
) -> Result<Server> {
    let (mut server, mut command) =
        prepare_restore(testbed, repository, &testbed.cluster, database)?;
    run_command(command.args(target))?;
    server.start()?;
    Ok(server)
}

fn count_relations(cluster: &LocalCluster, database: u32) -> Result<usize> {
    let (mut client, database) = (cluster.create_client()?, DatabaseId(database));
    let lsn = client.get_latest_lsn(database)?;
    Ok(client
        .list_relations(database, ReadPoint::ProvisionalAt(lsn))?
        .1
        .len())
}

/// Checks the rows of `items`, and that its index is valid and complete without a build.
fn check_items(server: &Server, expected: &[String]) -> Result<()> {
    let mut session = server.connect()?;
    assert_eq!(session.query_text(CHECKSUM)?, expected);
    session.run_amcheck()?;
    session.compare_scans("items_name", "items WHERE name > ''")?;
    assert_eq!(session.get_statistic("committed_builds")?, 0);
    Ok(())
}

#[test]
fn each_kind_of_target_restores_its_commits_beside_the_running_source() -> Result<()> {
    let (testbed, mut session) = start_with_items("")?;
    let repository = create_repository(&testbed);
    session.run_statement("CREATE INDEX items_name ON items (name)")?;
    let _agent = start_agent(&testbed, &repository)?;
    let mut targets = Vec::new();

    session.run_script(
        "UPDATE items SET name = 'a' WHERE id % 100 = 0; REINDEX INDEX CONCURRENTLY items_name",
    )?;
    let position: String = session.query_value("SELECT pg_current_wal_lsn()::text")?;
    targets.push((
        format!("--target-lsn={position}"),
        session.query_text(CHECKSUM)?,
    ));

    session.run_script(
        "DELETE FROM items WHERE id > 30000; VACUUM items; SELECT pg_create_restore_point('b é')",
    )?;
    targets.push(("--target-name=b é".into(), session.query_text(CHECKSUM)?));

    session.run_script(&format!(
        "{}; CHECKPOINT; REINDEX INDEX items_name; SET timezone = 'Asia/Kolkata'",
        format_insert("items", 70_000, 71_000)
    ))?;
    let time: String = session.query_value("SELECT clock_timestamp()::text")?;
    targets.push((
        format!("--target-time={time}"),
        session.query_text(CHECKSUM)?,
    ));

    session.run_script("DROP TABLE items; CHECKPOINT; CREATE TABLE later AS SELECT 1")?;
    repository.wait_for_time(&get_server_time(&mut session)?)?;
    for (database, (target, expected)) in (1..).zip(&targets) {
        let mut copy = restore_copy(&testbed, &repository, database, &[target])?;
        check_items(&copy, expected).with_context(|| target.clone())?;
        assert_fails_with(copy.connect()?.count_rows("later"), "does not exist");
        copy.stop()?;
    }
    let latest = restore_copy(&testbed, &repository, 9, &[])?;
    assert_eq!(latest.connect()?.count_rows("later")?, 1);
    assert_fails_with(latest.connect()?.count_rows("items"), "does not exist");
    // This is still the source's first session (K3).
    session.run_statement("INSERT INTO later VALUES (2)")?;
    assert_eq!(
        repository.run_json("verify")?["problems"],
        serde_json::json!([])
    );
    Ok(())
}

#[test]
fn time_just_before_a_commit_restores_a_dropped_database_and_a_prepared_transaction() -> Result<()>
{
    let (testbed, mut session) = start_with_items("")?;
    let repository = create_repository(&testbed);
    session.run_statement("CREATE DATABASE dropped TABLESPACE pagestage")?;
    (testbed.server.connect_to("dropped")?)
        .run_statement("CREATE TABLE numbers AS SELECT generate_series(1, 9000)")?;
    back_up_once(&testbed, &repository, DATABASE)?;
    session.run_script(
        "BEGIN; DELETE FROM items; PREPARE TRANSACTION 'pending'; DROP DATABASE IF EXISTS absent",
    )?;

    // The relations are gone from the store at this time, but the drop has not committed.
    let pause = testbed.arm_point("postgres.checkpoint.store_synced", Action::Pause)?;
    let drop_script = BackgroundScript::start(&testbed, "DROP DATABASE dropped WITH (FORCE)")?;
    pause.wait_for_hit(pagestage_postgres_harness::TIMEOUT)?;
    let time = get_server_time(&mut session)?;
    drop(pause);
    drop_script.join()?;
    session.run_statement("ROLLBACK PREPARED 'pending'")?;
    back_up_once(&testbed, &repository, DATABASE)?;

    let copy = restore_copy(&testbed, &repository, 1, &["--target-time", &time])?;
    assert_eq!(copy.connect_to("dropped")?.count_rows("numbers")?, 9000);
    let mut session = copy.connect()?;
    assert_eq!(session.count_rows("items")?, ITEM_COUNT);
    session.run_statement("COMMIT PREPARED 'pending'")?;
    assert_eq!(session.count_rows("items")?, 0);
    Ok(())
}

#[test]
fn every_point_inside_drop_database_restores_the_state_of_the_source() -> Result<()> {
    const STATE: &str = "SELECT datconnlimit, (SELECT count(*) FROM items)
                         FROM (SELECT) AS one LEFT JOIN pg_database ON datname = 'dropped'";
    let (testbed, mut session) = start_with_items("autovacuum = off")?;
    let repository = create_repository(&testbed);
    session.run_statement("CREATE DATABASE dropped TABLESPACE pagestage")?;
    (testbed.server.connect_to("dropped")?)
        .run_statement("CREATE TABLE numbers AS SELECT generate_series(1, 9000)")?;
    let restore_point: String = session.query_value(
        "SELECT 'pagestage: dropping database ' || oid FROM pg_database WHERE datname = 'dropped'",
    )?;
    back_up_once(&testbed, &repository, DATABASE)?;

    let pause = testbed.arm_point("postgres.drop_database.relations_dropped", Action::Pause)?;
    let drop_script = BackgroundScript::start(&testbed, "DROP DATABASE dropped")?;
    pause.wait_for_hit(pagestage_postgres_harness::TIMEOUT)?;
    session.run_statement("DELETE FROM items WHERE id = 1")?;
    // The only window of this repository begins inside the statement.
    let late_repository = Repository::from_directory(&testbed.directory.get_path().join("late"));
    back_up_once(&testbed, &late_repository, DATABASE)?;
    let (time, expected) = (get_server_time(&mut session)?, session.query_text(STATE)?);
    drop(pause);
    drop_script.join()?;
    assert_ne!(session.query_text(STATE)?, expected);

    for (database, repository) in [(1, &repository), (2, &late_repository)] {
        back_up_once(&testbed, repository, DATABASE)?;
        let copy = restore_copy(&testbed, repository, database, &["--target-time", &time])?;
        let mut copy_session = copy.connect()?;
        assert_eq!(copy_session.query_text(STATE)?, expected);
        assert_fails_with(copy.connect_to("dropped").map(drop), "invalid database");
        copy_session.run_statement("DROP DATABASE dropped")?;
        assert_eq!(copy_session.query_text(STATE)?, session.query_text(STATE)?);
    }
    let copy = restore_copy(&testbed, &repository, 3, &["--target-name", &restore_point])?;
    assert_eq!(copy.connect_to("dropped")?.count_rows("numbers")?, 9000);
    assert_eq!(copy.connect()?.count_rows("items")?, ITEM_COUNT);
    Ok(())
}

#[test]
fn lost_manifest_does_not_select_an_older_restore_point_with_the_same_name() -> Result<()> {
    let (testbed, mut session) = start_with_items("")?;
    let repository = create_repository(&testbed);
    back_up_once(&testbed, &repository, DATABASE)?;
    for id in 1..=2 {
        session.run_script(&format!(
            "SELECT pg_create_restore_point('deploy'); DELETE FROM items WHERE id = {id}"
        ))?;
        back_up_once(&testbed, &repository, DATABASE)?;
    }
    let log_directory = (testbed.directory.get_path())
        .join(format!("repository/database-{DATABASE}/history-0/log"));
    let paths = (fs::read_dir(log_directory)?.flatten()).map(|entry| entry.path());
    fs::remove_file(paths.max().context("the log has no manifest")?)?;
    let (_, mut command) = prepare_restore(&testbed, &repository, &testbed.cluster, 1)?;
    command.arg("--target-name=deploy");
    assert_fails_with(
        run_command(&mut command),
        "on which that point depends are missing",
    );
    Ok(())
}

#[test]
fn restored_server_is_an_ordinary_one_that_leaves_the_archive_of_its_source_alone() -> Result<()> {
    let (testbed, mut session) = start_with_items("archive_mode = on\narchive_command = 'false'")?;
    let repository = create_repository(&testbed);
    session.run_script("CREATE INDEX items_name ON items (name); SELECT pg_switch_wal(); CHECKPOINT; REINDEX INDEX items_name")?;
    back_up_once(&testbed, &repository, DATABASE)?;
    let mut copy = restore_copy(&testbed, &repository, 1, &[])?;
    assert_eq!(
        copy.connect()?.query_value::<String>("SHOW archive_mode")?,
        "off"
    );
    let mut stream = copy.create_client_command("pg_receivewal");
    assert_fails_with(
        run_command(stream.args(["--no-loop", "--directory=."])),
        "neither archived nor streamed",
    );

    // Its WAL names LSNs of the source, also for a standby and a restore from the store.
    let mut standby = Server::new(testbed.directory.get_path().join("standby"))?;
    let mut command =
        standby.create_restore_command(testbed.cluster.get_directory(), DatabaseId(1));
    let [old, new] = [&copy, &standby].map(|server| server.get_directory().join("tablespace"));
    run_command(command.arg("--standby").arg(format!(
        "--tablespace-mapping={}={}",
        old.display(),
        new.display()
    )))?;
    standby.start()?;
    let mut session = copy.connect()?;
    session.run_script("UPDATE items SET name = 'b' WHERE id < 500; REINDEX INDEX items_name")?;
    crate::standbys::assert_same_items(&standby, &mut session)?;
    let expected = session.query_text(CHECKSUM)?;
    copy.kill()?;
    copy.delete_files()?;
    run_command(&mut copy.create_restore_command(testbed.cluster.get_directory(), DatabaseId(1)))?;
    copy.start()?;
    check_items(&copy, &expected)?;
    back_up_once(&testbed, &repository, DatabaseId(1))?;
    assert_eq!(repository.list_windows()?.len(), 2);
    Ok(())
}

#[test]
fn failed_restore_leaves_nothing_and_an_interrupted_one_can_be_repeated() -> Result<()> {
    let (testbed, mut session) = start_with_items("")?;
    let (repository, cluster) = (create_repository(&testbed), &testbed.cluster);
    session.run_statement("CREATE INDEX items_name ON items (name)")?;
    back_up_once(&testbed, &repository, DATABASE)?;
    let (mut copy, mut command) = prepare_restore(&testbed, &repository, cluster, 1)?;
    let has_no_files = |server: &Server| {
        fs::read_dir(server.get_data_directory())
            .into_iter()
            .flatten()
            .count()
            == 0
    };

    let mut unmapped =
        repository.create_restore_command(DATABASE, &copy, cluster.get_directory(), DatabaseId(1));
    assert_fails_with(run_command(&mut unmapped), "is in use");
    assert!(count_relations(cluster, 1)? == 0 && has_no_files(&copy));
    let (other, mut into_source) = prepare_restore(&testbed, &repository, cluster, DATABASE.0)?;
    assert_fails_with(run_command(&mut into_source), "database 0 is not empty");
    assert!(has_no_files(&other));

    let faults = copy.enable_faults()?;
    command.env(pagestage_fault::DIRECTORY_VARIABLE, faults.directory());
    for skip_count in 0..2 {
        let _kill = faults.arm_point(
            "backup.restore.built",
            Rule::once(Action::Kill).with_skip_count(skip_count),
        )?;
        assert_fails_with(run_command(&mut command), "SIGKILL");
        let mut from_store = copy.create_restore_command(cluster.get_directory(), DatabaseId(1));
        assert_fails_with(
            run_command(&mut from_store),
            "or was interrupted; repeat it with --repository",
        );
    }
    run_command(&mut command)?;
    let (_, mut repeated) = prepare_restore(&testbed, &repository, cluster, 1)?;
    assert_fails_with(run_command(&mut repeated), "database 1 is not empty");
    copy.start()?;
    check_items(&copy, &session.query_text(CHECKSUM)?)?;
    session.run_statement("DELETE FROM items")
}

/// Backs up the result of `script`. `interrupt` kills restores, and lets the last one succeed.
fn check_repeated_restore(
    script: &str,
    interrupt: impl FnOnce(&Server, &mut Command) -> Result<()>,
) -> Result<()> {
    let (testbed, mut session) = start_with_items("")?;
    let repository = create_repository(&testbed);
    session.run_script(&format!(
        "CREATE INDEX items_name ON items (name); {script}"
    ))?;
    crate::restores::renew_base_copy(&mut session)?;
    back_up_once(&testbed, &repository, DATABASE)?;
    // Each repetition waits for the writer lease of its predecessor.
    let destination = Testbed::create_with_store("", false, "replication.writer_lease = '1s'")?;
    let (mut copy, mut command) = prepare_restore(&testbed, &repository, &destination.cluster, 1)?;
    interrupt(&copy, &mut command)?;
    assert_fails_with(run_command(&mut command), "database 1 is not empty");
    copy.start()?;
    check_items(&copy, &session.query_text(CHECKSUM)?)
}

#[test]
fn restore_from_a_repository_that_is_killed_in_its_rehearsal_can_be_repeated() -> Result<()> {
    // The table outweighs the hidden relations, so the restore unpacks the files twice.
    let script = "CREATE TABLE padding WITH (fillfactor = 10) AS SELECT generate_series(1, 200000); CHECKPOINT";
    check_repeated_restore(script, |copy, command| {
        for (name, skip_count) in [
            ("backup.restore.marker_created", 0),
            ("postgres.restore.entry_selected", 100),
            ("postgres.restore.entries_removed", 0),
            ("postgres.restore.files_unpacked", 1),
        ] {
            assert!(
                kill_restore(copy, command, name, skip_count)?,
                "{name} {skip_count}"
            );
        }
        run_command(command).map(drop)
    })
}

#[test]
fn restore_from_a_repository_that_is_killed_at_any_step_can_be_repeated() -> Result<()> {
    check_repeated_restore("SELECT 1", |copy, command| {
        // The first four steps only write files. The last one completes the directory before the marker's drop.
        let mut skip_count = 3;
        while kill_restore(copy, command, "postgres.restore.step_executed", skip_count)? {
            skip_count += 1;
        }
        assert!(skip_count > 3);
        Ok(())
    })
}

#[test]
fn agent_that_starts_before_the_server_reports_only_restorable_points() -> Result<()> {
    let mut testbed = Testbed::create("")?;
    let repository = create_repository(&testbed);
    let command = repository.create_agent_command(testbed.cluster.get_directory(), DATABASE, "");
    let agent = BackupAgent::spawn(command, testbed.directory.get_path().join("agent.log"))?;
    let pause = testbed.arm_point("postgres.base_copy.written", Action::Pause)?;
    testbed.server.spawn_postmaster()?;
    pause.wait_for_hit(pagestage_postgres_harness::TIMEOUT)?;
    assert_fails_with(
        back_up_once(&testbed, &repository, DATABASE),
        "has nothing to back up yet",
    );
    drop(pause);
    repository
        .wait_for_time("")
        .with_context(|| agent.read_log())?;
    let [start_time, _] = &repository.list_windows()?[0];
    restore_copy(&testbed, &repository, 1, &["--target-time", start_time])?
        .connect()
        .map(drop)
}

#[test]
fn override_begins_another_history_and_both_stay_restorable() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("checkpoint_timeout = 1d")?;
    let repository = create_repository(&testbed);
    session.run_statement("CREATE INDEX items_name ON items (name)")?;
    let mut agent = start_agent(&testbed, &repository)?;
    stop_third_node(&testbed, &mut session)?;
    session
        .run_script("UPDATE items SET name = 'lost' WHERE id < 900; REINDEX INDEX items_name")?;
    let (lost_time, lost_items) = (
        get_server_time(&mut session)?,
        session.query_text(CHECKSUM)?,
    );
    repository.wait_for_time(&lost_time)?;
    testbed.server.kill()?;
    lose_recent_writes(&testbed)?;

    testbed.replace_files()?;
    testbed.server.start()?;
    let mut session = testbed.connect()?;
    assert_eq!(session.count_rows("items WHERE name = 'lost'")?, 0);
    session
        .run_script("UPDATE items SET name = 'kept' WHERE id > 59000; REINDEX INDEX items_name")?;
    (repository.wait_for_time(&get_server_time(&mut session)?))
        .with_context(|| agent.read_log())?;
    agent.check_running()?;
    assert_eq!(repository.list_windows()?.len(), 2);
    check_items(
        &restore_copy(&testbed, &repository, 1, &["--target-time", &lost_time])?,
        &lost_items,
    )?;
    repository.run_json("prune --retention 0s")?;
    assert_eq!(repository.run_json("verify")?["window_count"], 1);
    check_items(
        &restore_copy(&testbed, &repository, 2, &[])?,
        &session.query_text(CHECKSUM)?,
    )
}

#[test]
fn lsn_that_an_override_has_lost_is_restored_only_with_its_history() -> Result<()> {
    const POSITION: &str = "SELECT '--target-lsn=' || pg_current_wal_lsn()";
    let (mut testbed, mut session) = start_with_items("autovacuum = off\ncheckpoint_timeout = 1d")?;
    let repository = create_repository(&testbed);
    back_up_once(&testbed, &repository, DATABASE)?;
    session.run_statement("UPDATE items SET name = 'inherited' WHERE id <= 5")?;
    let inherited_target: String = session.query_value(POSITION)?;
    stop_third_node(&testbed, &mut session)?;
    session.run_statement("UPDATE items SET name = 'lost' WHERE id BETWEEN 101 AND 1000")?;
    let lost_target: String = session.query_value(POSITION)?;
    session.run_statement("DELETE FROM items WHERE id = 2000")?;
    back_up_once(&testbed, &repository, DATABASE)?;
    let lost_lsn = &repository.run_json("list")?["windows"][0]["end_lsn"];
    testbed.server.kill()?;
    lose_recent_writes(&testbed)?;
    testbed.replace_files()?;
    testbed.server.start()?;
    back_up_once(&testbed, &repository, DATABASE)?;

    for target in [&lost_target, &format!("--target-lsn={lost_lsn}")] {
        let (_, mut command) = prepare_restore(&testbed, &repository, &testbed.cluster, 1)?;
        assert_fails_with(run_command(command.arg(target)), "--source-history 0");
    }
    let count_rows = |database, arguments: &[&str]| -> Result<_> {
        let copy = restore_copy(&testbed, &repository, database, arguments)?;
        let mut session = copy.connect()?;
        let inherited_count = session.count_rows("items WHERE name = 'inherited'")?;
        Ok((
            inherited_count,
            session.count_rows("items WHERE name = 'lost'")?,
        ))
    };
    assert_eq!(
        count_rows(2, &[&lost_target, "--source-history=0"])?,
        (5, 900)
    );
    assert_eq!(count_rows(3, &[&inherited_target])?, (5, 0));
    Ok(())
}

#[test]
fn time_separates_the_commits_of_concurrent_sessions() -> Result<()> {
    let (testbed, mut session) = start_with_items("track_commit_timestamp = on")?;
    let repository = create_repository(&testbed);
    let _agent = start_agent(&testbed, &repository)?;
    // Each commit has a row, and some have enough subtransactions to span pages of the WAL.
    session.run_statement("CREATE TABLE commits (id bigserial PRIMARY KEY, session int)")?;
    let start_writer = |number: usize| {
        let savepoints = "SAVEPOINT s; SELECT pg_logical_emit_message(true, '', ''); RELEASE s;"
            .repeat([0, 0, 3, 700][number]);
        let transaction =
            format!("BEGIN; INSERT INTO commits (session) VALUES ({number}); {savepoints} COMMIT");
        BackgroundScript::start(
            &testbed,
            &vec![transaction; [300, 300, 150, 6][number]].join(";"),
        )
    };
    let writers = (0..4).map(start_writer).collect::<Result<Vec<_>>>()?;
    session.run_script("CHECKPOINT; REINDEX INDEX CONCURRENTLY commits_pkey; CHECKPOINT")?;
    writers.into_iter().try_for_each(BackgroundScript::join)?;
    repository.wait_for_time(&get_server_time(&mut session)?)?;

    let commits =
        "(SELECT id, session, pg_xact_commit_timestamp(xmin) AS time FROM commits) AS commits";
    let times: Vec<String> = session.query_column(&format!(
        "SELECT unnest(percentile_disc(ARRAY[0.3, 0.7]) WITHIN GROUP (ORDER BY time))::text FROM {commits} WHERE session = 3"
    ))?;
    for (database, time) in (1..).zip(times) {
        let copy = restore_copy(&testbed, &repository, database, &["--target-time", &time])?;
        let actual: Vec<i64> = copy
            .connect()?
            .query_column("SELECT id FROM commits ORDER BY id")?;
        let earlier: Vec<i64> = session.query_column(&format!(
            "SELECT id FROM {commits} WHERE time <= '{time}' ORDER BY id"
        ))?;
        assert!(
            actual.iter().all(|id| earlier.contains(id)),
            "a commit after {time} is restored"
        );
        // As in stock recovery, a commit with a later time can precede those in progress in the WAL.
        let missing = Vec::from_iter(earlier.iter().filter(|id| !actual.contains(id)));
        let last_ids: Vec<i64> = session.query_column(&format!(
            "SELECT max(id) FROM {commits} WHERE time <= '{time}' GROUP BY session"
        ))?;
        assert!(
            missing.iter().all(|id| last_ids.contains(id)),
            "{missing:?} are missing at {time}"
        );
        copy.connect()?.run_amcheck()?;
    }
    Ok(())
}

#[test]
fn copy_is_dropped_and_restored_again_with_the_same_number() -> Result<()> {
    let (testbed, mut session) = start_with_items("")?;
    let repository = create_repository(&testbed);
    session.run_statement("CREATE INDEX items_name ON items (name)")?;
    back_up_once(&testbed, &repository, DATABASE)?;
    let mut copy = restore_copy(&testbed, &repository, 1, &[])?;
    copy.connect()?.run_statement("DELETE FROM items")?;
    copy.stop()?;
    copy.delete_files()?;
    let mut command = pagestage_postgres_harness::create_command("pagestage");
    command.args(["database", "drop", "--database=1", "--cluster"]);
    run_command(command.arg(testbed.cluster.get_directory()))?;
    let copy = restore_copy(&testbed, &repository, 1, &[])?;
    check_items(&copy, &session.query_text(CHECKSUM)?)
}
