//! Other nodes see a concurrently built index only once it is valid (P2).

use pagestage_fault::Action;
use pagestage_postgres_harness::TIMEOUT;

use super::*;

const STATEMENTS: [&str; 2] = [
    "CREATE INDEX CONCURRENTLY ON items (id)",
    "REINDEX INDEX CONCURRENTLY items_name",
];

#[test]
fn concurrent_build_that_fails_after_its_build_phase_stays_hidden() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    session.run_statement("CREATE INDEX items_name ON items (name)")?;
    let expected = testbed.list_visible_relations()?;
    let mut reader = testbed.connect()?;
    reader.run_script("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT")?;
    for staging in ["on", "off"] {
        for statement in STATEMENTS {
            let script = format!("SET pagestage.staging = {staging}; {statement}");
            let build = BackgroundScript::start(&testbed, &script)?;
            wait_until(
                &mut session,
                "EXISTS (SELECT FROM pg_stat_progress_create_index
                         WHERE phase = 'waiting for old snapshots')",
            )?;
            super::outages::cancel_script(&mut session, build)?;
            session.run_statement("CHECKPOINT")?;
            assert_eq!(testbed.list_visible_relations()?, expected, "{script}");
        }
    }
    // The invalid indexes are ready, so they receive insertions.
    session.run_statement("INSERT INTO items VALUES (0, '')")?;
    testbed.server.kill_and_restart()?;
    assert!(testbed.list_visible_relations()?.keys().eq(expected.keys()));
    testbed.check_consistency()
}

#[test]
fn index_that_became_valid_just_before_a_crash_is_exposed() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    session.run_statement("CREATE INDEX items_name ON items (name)")?;
    for (statement, expected_count) in STATEMENTS.into_iter().zip([3, 4]) {
        let pause = testbed.arm_point("postgres.commit.recorded", Action::Pause)?;
        let _build = BackgroundScript::start(&testbed, statement)?;
        pause.wait_for_hit(TIMEOUT)?;
        testbed.server.kill_and_restart()?;
        // The crash precedes the drop of the index that REINDEX has replaced.
        assert_eq!(testbed.list_visible_relations()?.len(), expected_count);
        assert_eq!(
            testbed
                .connect()?
                .count_rows("pg_index WHERE indrelid = 'items'::regclass AND indisvalid")?,
            2
        );
        testbed.check_consistency()?;
    }
    Ok(())
}
