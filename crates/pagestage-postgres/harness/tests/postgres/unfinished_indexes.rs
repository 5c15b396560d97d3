//! Other sessions read an index while it is built concurrently, and after that build has failed.

use pagestage_fault::{Action, Rule};
use pagestage_postgres_harness::TIMEOUT;

use super::*;

const BUILD: &str = "CREATE INDEX CONCURRENTLY places_index ON places USING gist (location)";
const QUERY: &str = "places WHERE location && ST_MakeEnvelope(0, 0, 100, 300)";

/// The buffers are large enough to keep a stale page until the index is used.
fn start_with_places() -> Result<(Testbed, Session)> {
    let (testbed, mut session) = start_with_items("shared_buffers = 64MB")?;
    session.run_script(
        "CREATE EXTENSION postgis; CREATE EXTENSION pg_prewarm;
         CREATE TABLE places AS SELECT id, ST_Point(id % 300, id / 300) AS location FROM items;
         ANALYZE places",
    )?;
    Ok((testbed, session))
}

/// Returns the number of blocks that `pg_prewarm` has read.
fn read_index(session: &mut Session) -> Result<i64> {
    // A root without entries gives null.
    let max_x: Option<f64> =
        session.query_value("SELECT ST_XMax(ST_EstimatedExtent('places', 'location'))")?;
    assert!(max_x.is_none_or(|max_x| max_x == 299.0), "{max_x:?}");
    session.run_statement("SELECT pg_prewarm('places_index', 'prefetch')")?;
    session.run_statement("SELECT pg_prewarm('places_index', 'read')")?;
    session.query_value("SELECT pg_prewarm('places_index')")
}

#[test]
fn read_at_each_step_of_a_build_answers_and_leaves_no_stale_buffer() -> Result<()> {
    let (testbed, mut session) = start_with_places()?;
    let steps = [
        ("postgres.build.staged", false),
        // The root is still a page of zeros.
        ("manager.write.state_read", true),
        ("postgres.build.pages_written", true),
        ("manager.finish.before_flush", true),
    ];
    for setting in ["off", "on"] {
        for (point, has_pages) in steps {
            let mut builder = testbed.connect()?;
            let rule = Rule {
                pid: Some(builder.query_value::<i32>("SELECT pg_backend_pid()")? as u32),
                ..Rule::once(Action::Pause)
            };
            let pause = testbed.server.enable_faults()?.arm_point(point, rule)?;
            let script = format!("SET pagestage.parallel_gist_build = {setting}; {BUILD}");
            let build = BackgroundScript::start_in(builder, &script)?;
            pause.wait_for_hit(TIMEOUT)?;
            let block_count = read_index(&mut session)?;
            assert_eq!(block_count > 0, has_pages, "{point}");
            drop(pause);
            build.join()?;
            assert_eq!(session.compare_scans("places_index", QUERY)?, 20_200);
            session.run_statement("DROP INDEX places_index")?;
        }
    }
    testbed.check_consistency()
}

#[test]
fn read_before_a_staged_or_logged_build_leaves_no_stale_buffer() -> Result<()> {
    let (testbed, mut session) = start_with_places()?;
    for setting in [
        "staging = on",
        "staging = off",
        "min_staged_table_size = '1GB'",
    ] {
        let mut writer = testbed.connect()?;
        writer.run_script("BEGIN; LOCK places IN ROW EXCLUSIVE MODE")?;
        let build =
            BackgroundScript::start(&testbed, &format!("SET pagestage.{setting}; {BUILD}"))?;
        wait_until(&mut session, "to_regclass('places_index') IS NOT NULL")?;
        assert_eq!(read_index(&mut session)?, 0);
        writer.run_statement("COMMIT")?;
        build.join()?;
        assert_eq!(session.compare_scans("places_index", QUERY)?, 20_200);
        session.run_statement("DROP INDEX places_index")?;
    }
    testbed.check_consistency()
}

#[test]
fn read_after_a_cancelled_build_answers() -> Result<()> {
    let (mut testbed, mut session) = start_with_places()?;
    let pause = testbed.arm_point("manager.finish.before_flush", Action::Pause)?;
    let build = BackgroundScript::start(&testbed, BUILD)?;
    pause.wait_for_hit(TIMEOUT)?;
    assert!(read_index(&mut session)? > 100);
    let publisher_pause = testbed.arm_point("manager.finish.flushed", Action::Pause)?;
    session.run_statement(&format!("SELECT pg_cancel_backend({})", build.pid))?;
    drop(pause);
    assert_eq!(build.join_error()?, SqlState::QUERY_CANCELED);
    drop(publisher_pause);
    assert_eq!(read_index(&mut session)?, 0);

    testbed.server.kill_and_restart()?;
    let mut session = testbed.connect()?;
    assert_eq!(read_index(&mut session)?, 0);
    session.run_statement("REINDEX INDEX places_index")?;
    assert_eq!(session.compare_scans("places_index", QUERY)?, 20_200);
    testbed.check_consistency()
}

/// A known issue: see `journal/bugs/unfinished-index-unreadable.md`.
#[test]
#[should_panic(expected = "the standby cannot read the unfinished index")]
fn known_issue_standby_cannot_read_an_unfinished_index() {
    let (testbed, mut primary) = start_with_places().unwrap();
    let standby = testbed.start_standby("standby", "").unwrap();
    let pause = (testbed.arm_point("manager.finish.before_flush", Action::Pause)).unwrap();
    let build = BackgroundScript::start(&testbed, BUILD).unwrap();
    pause.wait_for_hit(TIMEOUT).unwrap();
    let mut session = standby.wait_for_replay(&mut primary).unwrap();
    (session.run_statement("SELECT pg_prewarm('places_index')")).unwrap();
    let result = read_index(&mut session);
    drop(pause);
    build.join().unwrap();
    result.expect("the standby cannot read the unfinished index");
}
