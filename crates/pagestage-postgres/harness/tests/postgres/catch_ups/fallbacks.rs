//! Without a complete log, the server's scans validate the index, and no writer fails (V5).

use super::*;

const REINDEX: &str = "REINDEX INDEX CONCURRENTLY places_gist";
/// More rows than the log keeps in memory.
const INSERTION: &str = "INSERT INTO places SELECT * FROM generate_rows(5001, 8000)";

fn assert_fallback(testbed: &Testbed, reason: &str) -> Result<()> {
    assert_eq!(read_counters(&mut testbed.connect()?)?[3], 1);
    let log = testbed.server.read_log();
    assert!(
        log.contains(&format!("with scans, because {reason}")),
        "{log}"
    );
    Ok(())
}

#[test]
fn full_disk_fails_neither_a_writer_nor_the_build() -> Result<()> {
    let kind = IndexKind::find("gist");
    let (testbed, mut session) = start_with_places("", &[kind])?;
    let _error = arm_always(
        &testbed,
        "catch_up.log.write",
        Action::Error(nix::libc::ENOSPC),
    )?;
    let late_pause = testbed.arm_point(BUILD_POINTS[3], Action::Pause)?;
    let (build, pause) = start_paused(&testbed, REINDEX, BUILD_POINTS[2])?;
    session.run_statement("INSERT INTO places SELECT * FROM generate_rows(9001, 9100)")?;
    drop(pause);
    late_pause.wait_for_hit(TIMEOUT)?;
    session.run_statement(INSERTION)?;
    drop(late_pause);
    build.join()?;
    assert_eq!(read_counters(&mut session)?, [100, 0, 0, 1]);
    assert_fallback(&testbed, "a writer could not append")?;
    kind.compare_with_table(&mut session, "places")
}

#[test]
fn lost_block_of_the_log_is_noticed() -> Result<()> {
    let kind = IndexKind::find("gist");
    let (testbed, mut session) = start_with_places("", &[kind])?;
    let (build, pause) = start_paused(&testbed, REINDEX, BUILD_POINTS[2])?;
    session.run_statement(INSERTION)?;
    let path = &list_log_files(&testbed)?[0];
    std::fs::write(path, vec![0; std::fs::read(path)?.len()])?;
    drop(pause);
    build.join()?;
    assert_fallback(
        &testbed,
        "block 0 of the insertion log has a wrong checksum",
    )?;
    kind.compare_with_table(&mut session, "places")
}

#[test]
fn unknown_access_method_is_validated_with_scans() -> Result<()> {
    let (testbed, mut session) = start_with_places("", &[])?;
    session.run_statement("CREATE EXTENSION bloom")?;
    let script = "CREATE INDEX CONCURRENTLY places_bloom ON places USING bloom (counter)";
    build_under_writes(&testbed, script)?;
    assert_fallback(&testbed, "the access method")?;
    session
        .compare_scans("places_bloom", "places WHERE counter = 0")
        .map(drop)
}

#[test]
fn row_that_an_index_expression_inserts_is_indexed_once() -> Result<()> {
    let (testbed, mut session) = start_with_places("", &[])?;
    session.run_statement(
        "CREATE FUNCTION add_row() RETURNS void LANGUAGE sql
         AS 'INSERT INTO public.places (id) VALUES (0) ON CONFLICT DO NOTHING';
         CREATE FUNCTION get_key(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql
         AS 'BEGIN IF id = 1 THEN PERFORM public.add_row(); END IF; RETURN id; END'",
    )?;
    session.run_statement("CREATE INDEX CONCURRENTLY keys ON places (get_key(id))")?;
    assert_fallback(&testbed, "a writer could not append")?;
    assert_eq!(
        session.compare_scans("keys", "places WHERE get_key(id) = 0")?,
        1
    );
    Ok(())
}

#[test]
fn build_without_a_free_log_falls_back_and_interrupted_builds_free_theirs() -> Result<()> {
    const LOG_COUNT: usize = 64;
    let (testbed, mut session) = start_with_places("pagestage.staging = off", &[])?;
    let mut blocker = testbed.connect()?;
    blocker.run_statement("BEGIN")?;
    let mut builds = Vec::new();
    for number in 0..LOG_COUNT {
        session.run_statement(&format!("CREATE TABLE table_{number} (id int)"))?;
        blocker.run_statement(&format!("LOCK table_{number} IN ROW EXCLUSIVE MODE"))?;
        let script = format!("CREATE INDEX CONCURRENTLY ON table_{number} (id)");
        builds.push(BackgroundScript::start(&testbed, &script)?);
    }
    let source = "pg_stat_progress_create_index WHERE phase = 'waiting for writers before build'";
    wait_until(
        &mut session,
        &format!("count(*) = {LOG_COUNT} FROM {source}"),
    )?;
    session.run_statement("REINDEX INDEX CONCURRENTLY places_pkey")?;
    assert_fallback(&testbed, "all insertion logs are in use")?;

    session.run_statement(&format!(
        "SELECT pg_terminate_backend({}, 60000)",
        builds[0].pid
    ))?;
    // This session takes the free log, and stays connected after its error.
    let mut canceled = testbed.connect()?;
    canceled.run_statement("SET lock_timeout = '10ms'")?;
    let error = canceled.expect_error("CREATE INDEX CONCURRENTLY ON table_0 (id)")?;
    assert_eq!(*error.code(), SqlState::LOCK_NOT_AVAILABLE);
    session.run_statement("REINDEX INDEX CONCURRENTLY places_pkey")?;
    assert_eq!(read_counters(&mut session)?[2..], [1, 1]);
    blocker.run_statement("COMMIT")?;
    builds.drain(1..).try_for_each(BackgroundScript::join)
}
