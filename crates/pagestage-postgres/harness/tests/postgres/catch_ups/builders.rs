//! An index from a builder has each row exactly once, whenever its transaction ends (P7, B1-B3).

use pagestage_postgres_harness::Builder;

use super::*;

/// Runs the concurrent build in `script` while transactions begin and end between any two of its steps.
fn build_remotely_under_writes(testbed: &Testbed, builder: &Builder, script: &str) -> Result<()> {
    let (mut writers, mut session) = (Writers::connect(testbed)?, testbed.connect()?);
    let pauses = [
        // The snapshot of the scan then has a prepared transaction and overflowed subtransactions.
        builder.arm_point("postgres.job.connected", Action::Pause)?,
        builder.arm_point("postgres.job.replay_paused", Action::Pause)?,
        builder.arm_point("postgres.job.pages_written", Action::Pause)?,
        builder.arm_point("postgres.job.round_paused", Action::Pause)?,
        builder.arm_point("postgres.job.upload_started", Action::Pause)?,
        testbed.arm_point("postgres.catch_up.published_round_started", Action::Pause)?,
    ];
    let script = format!("SET pagestage.build_location = builder; {script}");
    let build = BackgroundScript::start(testbed, &script)?;
    for (pause_index, pause) in pauses.into_iter().enumerate() {
        (pause.wait_for_hit(TIMEOUT))
            .with_context(|| testbed.server.read_log_tail() + &builder.read_log_tail())?;
        if pause_index > 0 {
            writers.end_transactions()?;
        }
        writers.begin_transactions()?;
    }
    wait_for_phase(&mut session, "waiting for writers before validation")?;
    writers.end_transactions()?;
    build.join()
}

fn check_kinds_on_builder(settings: &str, kind_names: &[&str]) -> Result<()> {
    let (testbed, mut session) = start_with_places(settings, &[])?;
    let builder = testbed.start_builder("builder", &[])?;
    for kind in kind_names.iter().copied().map(IndexKind::find) {
        let [early, late, validations, fallbacks] = read_counters(&mut session)?;
        let creation = kind.format_creation("places", "CONCURRENTLY");
        build_remotely_under_writes(&testbed, &builder, &creation)?;
        kind.compare_with_table(&mut session, "places")?;
        schema::check_btrees(&mut session, "places")?;
        let actual = read_counters(&mut session)?;
        assert!(
            actual[0] > early && actual[1] > late,
            "{kind:?}: {actual:?}"
        );
        assert_eq!(actual[2..], [validations + 1, fallbacks], "{kind:?}");
    }
    assert_eq!(
        builder.count_builds(&testbed.server.read_log()),
        kind_names.len()
    );
    builder.wait_for_cleanup()?;
    testbed.check_consistency()
}

#[test]
fn each_kind_of_index_from_a_builder_gets_the_rows_of_every_step() -> Result<()> {
    let names = INDEX_KINDS.map(|kind| kind.name);
    let names = Vec::from_iter(names.into_iter().filter(|name| *name != "brin"));
    let settings = "max_parallel_maintenance_workers = 0\npagestage.parallel_gist_build = off";
    check_kinds_on_builder(settings, &names)
}

#[test]
fn parallel_builds_on_a_builder_agree_with_stock_validation() -> Result<()> {
    let settings = "pagestage.validation = verify
        pagestage.parallel_gist_build = on
        maintenance_work_mem = 256MB";
    check_kinds_on_builder(settings, &["unique", "gist", "ivfflat", "hnsw"])
}

#[test]
fn commit_that_the_builder_sees_before_the_primary_is_indexed_once() -> Result<()> {
    let kind = IndexKind::find("gist");
    let (mut testbed, _) = start_with_places("synchronous_commit = local", &[kind])?;
    (testbed.server).append_settings("synchronous_standby_names = absent")?;
    testbed.server.stop()?;
    testbed.server.start()?;
    let (builder, mut session) = (testbed.start_builder("builder", &[])?, testbed.connect()?);
    let format_insertion =
        |id| format!("INSERT INTO places SELECT * FROM generate_rows({id}, {id})");

    let upload_pause = builder.arm_point("postgres.job.upload_started", Action::Pause)?;
    let script = "SET pagestage.build_location = builder; REINDEX INDEX CONCURRENTLY places_gist";
    let (build, pause) = start_paused(&testbed, script, "postgres.build.staged")?;
    // Its commit record is in the WAL, but the primary's snapshots show it as running.
    let script = format!("SET synchronous_commit = on; {}", format_insertion(-1));
    let writer = BackgroundScript::start(&testbed, &script)?;
    let source = format!(
        "pg_stat_activity WHERE pid = {} AND wait_event = 'SyncRep'",
        writer.pid
    );
    wait_until(&mut session, &format!("EXISTS (SELECT FROM {source})"))?;
    drop(pause);
    upload_pause.wait_for_hit(TIMEOUT)?;
    // This row makes the primary run a round with such a snapshot.
    session.run_statement(&format_insertion(-2))?;
    drop(upload_pause);
    wait_for_phase(&mut session, "waiting for writers before validation")?;
    session.run_statement(&format!("SELECT pg_cancel_backend({})", writer.pid))?;
    writer.join()?;
    build.join()?;
    assert_eq!(session.count_rows("places WHERE id < 0")?, 2);
    kind.compare_with_table(&mut session, "places")
}

#[test]
fn duplicate_key_from_a_round_on_a_builder_fails_only_if_it_remains() -> Result<()> {
    let (testbed, mut session) = start_with_places("", &[])?;
    let builder = testbed.start_builder("builder", &[])?;
    for (name, is_deleted) in [("repaired", true), ("violated", false)] {
        let scan_pause = builder.arm_point("postgres.job.pages_written", Action::Pause)?;
        let upload_pause = builder.arm_point("postgres.job.upload_started", Action::Pause)?;
        let script = format!(
            "SET pagestage.build_location = builder;
             CREATE UNIQUE INDEX CONCURRENTLY {name} ON places (rank)"
        );
        let build = BackgroundScript::start(&testbed, &script)?;
        scan_pause.wait_for_hit(TIMEOUT)?;
        let [early_count, ..] = read_counters(&mut session)?;
        // Their ranks are those of the rows 1 to 100.
        session.run_statement("INSERT INTO places SELECT * FROM generate_rows(-100, -1)")?;
        drop(scan_pause);
        upload_pause.wait_for_hit(TIMEOUT)?;
        assert_eq!(read_counters(&mut session)?[0], early_count + 100);
        if is_deleted {
            session.run_statement("DELETE FROM places WHERE id < 0")?;
        }
        drop(upload_pause);
        if is_deleted {
            build.join()?;
            schema::check_btrees(&mut session, "places")?;
            session.run_statement("DROP INDEX repaired")?;
        } else {
            assert_eq!(build.join_error()?, SqlState::UNIQUE_VIOLATION);
        }
    }
    Ok(())
}

#[test]
fn index_from_a_builder_is_complete_without_the_insertion_log() -> Result<()> {
    let kind = IndexKind::find("btree");
    let (testbed, mut session) = start_with_places("pagestage.validation = scan", &[kind])?;
    let builder = testbed.start_builder("builder", &[])?;
    let pause = builder.arm_point("postgres.job.replay_paused", Action::Pause)?;
    let script = "SET pagestage.build_location = builder; REINDEX INDEX CONCURRENTLY places_btree";
    let build = BackgroundScript::start(&testbed, script)?;
    pause.wait_for_hit(TIMEOUT)?;
    // The scans prune the versions that the builder's snapshot sees.
    for first_action in 0..3 {
        session.run_statement(&format!(
            "CALL change_rows('places', 1, 600, {first_action})"
        ))?;
        session.count_rows("places")?;
    }
    drop(pause);
    build.join()?;
    assert_eq!(builder.count_builds(&testbed.server.read_log()), 1);
    kind.compare_with_table(&mut session, "places")?;
    schema::check_btrees(&mut session, "places")
}

#[test]
fn seeded_rebuilds_on_builders_match_their_tables() -> Result<()> {
    run_rebuilds(&RebuildOptions {
        rebuilds: 10,
        seed: 2,
        builders: true,
    })
}
