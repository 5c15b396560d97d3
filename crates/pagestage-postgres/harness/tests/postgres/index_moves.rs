//! `ALTER INDEX ... SET TABLESPACE` into the store is staged like a build.

use pagestage_fault::Action;
use pagestage_postgres_harness::TIMEOUT;

use super::builds::{ACCESS_METHODS, count_wal_records};
use super::*;

const MOVE: &str = "ALTER INDEX items_name SET TABLESPACE pagestage";

#[test]
fn moved_indexes_skip_wal_and_reach_standbys_and_restores() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    let methods = || (ACCESS_METHODS.iter().enumerate()).filter(|(_, method)| !method.1.is_empty());
    let check_indexes = |session: &mut Session| {
        methods().try_for_each(|(number, (_, predicate))| {
            let source = format!("items WHERE {predicate}");
            assert!(session.compare_scans(&format!("index_{number}"), &source)? > 0);
            // Unlike a bitmap scan, this counts a row that the index returns twice.
            let query = format!("SELECT count(*) FROM {source}");
            let expected: Vec<i64> = session.query_without_index(&query)?;
            session.run_script("SET enable_bitmapscan = off; SET enable_seqscan = off")?;
            assert_eq!(session.query_column::<i64>(&query)?, expected, "{query}");
            session.run_script("RESET enable_bitmapscan; RESET enable_seqscan")
        })
    };
    session.run_script("CREATE EXTENSION bloom; SET default_tablespace = pg_default")?;
    for (number, (definition, _)) in methods() {
        session.run_statement(&format!(
            "CREATE INDEX index_{number} ON items USING {definition}"
        ))?;
    }
    // GiST compares the positions of these page splits with the LSNs of its pages.
    session.run_statement(&format_insert("items", ITEM_COUNT + 1, ITEM_COUNT + 5000))?;
    let standby = testbed.start_standby("standby", "")?;

    let wal_start = session.get_wal_position()?;
    for (number, _) in methods() {
        let index = format!("index_{number}");
        session.run_statement(&format!("ALTER INDEX {index} SET TABLESPACE pagestage"))?;
        // One record holds the free space map, if there is one.
        let has_map: bool =
            session.query_value(&format!("SELECT pg_relation_size('{index}', 'fsm') > 0"))?;
        assert_eq!(
            count_wal_records(&testbed, wal_start, &index)?,
            usize::from(has_map),
            "{index}"
        );
    }
    assert_eq!(
        session.get_statistic("committed_builds")?,
        methods().count() as i64
    );
    session.run_statement(&format_insert("items", -99, 0))?;
    check_indexes(&mut session)?;
    check_indexes(&mut standby.wait_for_replay(&mut session)?)?;
    testbed.destroy_and_restore()?;
    check_indexes(&mut testbed.connect()?)?;
    testbed.check_consistency()
}

#[test]
fn move_that_fails_or_crashes_leaves_the_local_index() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    session.run_statement("CREATE INDEX items_name ON items (name) TABLESPACE pg_default")?;
    let failure = testbed.arm_point("manager.segment.write", Action::Error(nix::libc::ENOSPC))?;
    assert_eq!(*session.expect_error(MOVE)?.code(), SqlState::DISK_FULL);
    drop(failure);
    session.run_script(&format!("BEGIN; {MOVE}; ROLLBACK"))?;
    testbed.check_consistency()?;
    for point in ["postgres.build.pages_written", "postgres.build.published"] {
        let pause = testbed.arm_point(point, Action::Pause)?;
        let _script = BackgroundScript::start(&testbed, MOVE)?;
        pause.wait_for_hit(TIMEOUT)?;
        testbed.server.kill_and_restart()?;
        assert_eq!(testbed.list_visible_relations()?.len(), 1, "{point}");
        testbed.check_consistency()?;
    }
    Ok(())
}
