//! Redo of an old record does not harm the newer pages in the store, which the WAL lacks.

use pagestage_fault::{Action, Rule};
use pagestage_postgres_harness::TIMEOUT;

use super::*;

fn create_indexed_items(session: &mut Session) -> Result<()> {
    session.run_script(&format!(
        "SET default_tablespace = pagestage; CREATE EXTENSION amcheck;
         CREATE TABLE items (id int, name text STORAGE PLAIN); {};
         CREATE INDEX items_name ON items (name)",
        format_insert("items", 1, ITEM_COUNT)
    ))
}

fn check_indexed_items(session: &mut Session, expected: i64) -> Result<()> {
    assert_eq!(session.count_rows("items")?, expected);
    assert_eq!(
        session.compare_scans("items_name", "items WHERE name > ''")? as i64,
        expected
    );
    session.run_amcheck()
}

#[test]
fn database_that_moved_between_local_tablespaces_keeps_its_tables_in_the_store() -> Result<()> {
    let mut testbed = Testbed::start("allow_in_place_tablespaces = on")?;
    let mut session = testbed.connect()?;
    session.run_script("CREATE TABLESPACE other LOCATION ''; CREATE DATABASE moved")?;
    create_indexed_items(&mut testbed.server.connect_to("moved")?)?;
    session.run_script("CHECKPOINT; ALTER DATABASE moved SET TABLESPACE other")?;
    (testbed.server.connect_to("moved")?).run_statement(&format_insert("items", 0, 0))?;
    testbed.server.kill_and_restart()?;
    check_indexed_items(&mut testbed.server.connect_to("moved")?, ITEM_COUNT + 1)
}

#[test]
fn database_with_the_oid_of_a_dropped_one_keeps_its_index() -> Result<()> {
    for tablespace in ["pg_default", "pagestage"] {
        let mut testbed = Testbed::start("")?;
        let mut session = testbed.connect()?;
        let creation = format!("CREATE DATABASE reused OID 50000 TABLESPACE {tablespace}");
        session.run_statement(&creation)?;
        create_indexed_items(&mut testbed.server.connect_to("reused")?)?;
        session.run_script(&format!("DROP DATABASE reused; {creation}"))?;
        create_indexed_items(&mut testbed.server.connect_to("reused")?)?;
        testbed.server.kill_and_restart()?;
        check_indexed_items(&mut testbed.server.connect_to("reused")?, ITEM_COUNT)?;
    }
    Ok(())
}

#[test]
fn records_of_a_dropped_index_are_skipped_without_full_page_writes() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("full_page_writes = off")?;
    session.run_script(&format!(
        "CHECKPOINT;
         CREATE INDEX items_id ON items USING brin (id) WITH (pages_per_range = 1); {};
         SELECT brin_summarize_new_values('items_id'); DROP INDEX items_id",
        format_insert("items", -4999, 0)
    ))?;
    testbed.check_store_matches_catalog()?;
    testbed.server.kill_and_restart()?;
    assert_eq!(testbed.connect()?.count_rows("items")?, ITEM_COUNT + 5000);
    testbed.check_consistency()
}

#[test]
fn crash_during_create_database_leaves_nothing_in_the_store() -> Result<()> {
    let mut testbed = Testbed::start("")?;
    // By the 100th relation, the relation map and the catalogs that it names have been copied.
    let rule = Rule {
        skip_count: 100,
        ..Rule::once(Action::Pause)
    };
    for has_checkpoint in [false, true] {
        let pause = (testbed.server.enable_faults()?).arm_point("postgres.create.created", rule)?;
        let _creation =
            BackgroundScript::start(&testbed, "CREATE DATABASE stored TABLESPACE pagestage")?;
        pause.wait_for_hit(TIMEOUT)?;
        if has_checkpoint {
            testbed.connect()?.run_statement("CHECKPOINT")?;
        }
        testbed.server.kill_and_restart()?;
        drop(pause);
        assert_eq!(testbed.connect()?.count_rows("pagestage_relations")?, 0);
        testbed.check_consistency()?;
    }
    (testbed.connect()?).run_statement("CREATE DATABASE stored TABLESPACE pagestage")?;
    create_indexed_items(&mut testbed.server.connect_to("stored")?)?;
    testbed.server.kill_and_restart()?;
    check_indexed_items(&mut testbed.server.connect_to("stored")?, ITEM_COUNT)
}
