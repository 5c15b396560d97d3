//! The outcome of a transaction decides what other nodes see (P2).

use pagestage_fault::Action;
use pagestage_postgres_harness::TIMEOUT;

use super::*;

#[test]
fn relations_are_hidden_until_commit() -> Result<()> {
    let (testbed, mut session) = start_with_items("synchronous_commit = off")?;
    for (ending, expected_count) in [("ROLLBACK", 1), ("COMMIT", 3)] {
        session.run_script("BEGIN; CREATE TABLE copy AS SELECT id FROM items; CREATE INDEX ON items (name); INSERT INTO items VALUES (0, ''); CHECKPOINT")?;
        assert_eq!(testbed.list_visible_relations()?.len(), 1);
        session.run_statement(ending)?;
        assert_eq!(testbed.list_visible_relations()?.len(), expected_count);
        testbed.check_consistency()?;
    }
    Ok(())
}

#[test]
fn savepoints_keep_only_the_released_builds() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    session.run_script(
        "BEGIN; CREATE INDEX kept ON items (name);
         SAVEPOINT first; CREATE INDEX discarded ON items (id); REINDEX INDEX kept; ROLLBACK TO first;
         SAVEPOINT second; CREATE INDEX released ON items (id); RELEASE second; SAVEPOINT third",
    )?;
    session
        .expect_error("CREATE INDEX failed ON items USING spgist ((name || 1 / (50000 - id)))")?;
    session.run_script("ROLLBACK TO third; CHECKPOINT; COMMIT")?;
    assert_eq!(testbed.list_visible_relations()?.len(), 3);
    testbed.check_consistency()?;
    testbed.server.kill_and_restart()?;
    testbed.check_consistency()
}

#[test]
fn commit_that_fails_after_its_callbacks_changes_nothing() -> Result<()> {
    let (mut testbed, mut session) =
        start_with_items("default_transaction_isolation = serializable")?;
    session
        .run_script("CREATE INDEX items_name ON items (name); CREATE TABLE conflicts (id int)")?;
    let expected: Vec<_> = testbed.list_visible_relations()?.into_keys().collect();
    let mut other_session = testbed.connect()?;
    let conflict = "BEGIN; INSERT INTO conflicts SELECT count(*) FROM conflicts";
    other_session.run_script(conflict)?;
    session.run_script(&format!("{conflict}; REINDEX INDEX items_name"))?;
    other_session.run_statement("COMMIT")?;
    assert_eq!(
        *session.expect_error("COMMIT")?.code(),
        SqlState::T_R_SERIALIZATION_FAILURE
    );
    testbed.server.kill_and_restart()?;
    assert_eq!(
        testbed
            .list_visible_relations()?
            .into_keys()
            .collect::<Vec<_>>(),
        expected
    );
    testbed.check_consistency()
}

#[test]
fn prepared_transactions_decide_after_restarts() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    session.run_statement("CREATE INDEX items_name ON items (name)")?;
    let initial_relations = testbed.list_visible_relations()?;
    for (decision, expected_count) in [("ROLLBACK", 2), ("COMMIT", 3)] {
        testbed.connect()?.run_script(
            "BEGIN; REINDEX INDEX items_name; SAVEPOINT nested; CREATE INDEX ON items (id);
             INSERT INTO items VALUES (0, ''); PREPARE TRANSACTION 'build'",
        )?;
        testbed.server.kill_and_restart()?;
        testbed.server.stop()?;
        testbed.server.start()?;
        assert!(
            testbed
                .list_visible_relations()?
                .keys()
                .eq(initial_relations.keys())
        );
        testbed
            .connect()?
            .run_statement(&format!("{decision} PREPARED 'build'"))?;
        assert_eq!(testbed.list_visible_relations()?.len(), expected_count);
        testbed.check_consistency()?;
    }
    Ok(())
}

#[test]
fn crash_at_each_step_of_a_reindex_leaves_exactly_one_index() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    session.run_statement("CREATE INDEX items_name ON items (name)")?;
    let steps = [
        ("postgres.create.created", false),
        ("postgres.build.pages_written", false),
        ("manager.finish.prepared", false),
        ("postgres.build.published", false),
        ("postgres.commit.recorded", true),
        ("postgres.commit.exposed", true),
    ];
    let get_number = |testbed: &Testbed| {
        testbed
            .connect()?
            .query_value::<String>("SELECT pagestage_relation_number('items_name')::text")
    };
    for (point, has_committed) in steps {
        // After a checkpoint, redo does not see the transaction's records.
        for statement in ["SELECT", "CHECKPOINT"] {
            let old_number = get_number(&testbed)?;
            let pause = testbed.arm_point(point, Action::Pause)?;
            let _reindex = BackgroundScript::start(&testbed, "REINDEX INDEX items_name")?;
            pause.wait_for_hit(TIMEOUT)?;
            testbed.connect()?.run_statement(statement)?;
            testbed.server.kill_and_restart()?;
            assert_eq!(
                get_number(&testbed)? != old_number,
                has_committed,
                "{point}"
            );
            testbed.check_consistency().context(point)?;
        }
    }
    Ok(())
}

#[test]
fn concurrent_build_that_crashes_after_its_upload_stays_hidden() -> Result<()> {
    let (mut testbed, _) = start_with_items("")?;
    let pause = testbed.arm_point("postgres.build.published", Action::Pause)?;
    let _build = BackgroundScript::start(
        &testbed,
        "CREATE INDEX CONCURRENTLY items_name ON items (name)",
    )?;
    pause.wait_for_hit(TIMEOUT)?;
    testbed.connect()?.run_statement("CHECKPOINT")?;
    assert_eq!(testbed.list_visible_relations()?.len(), 1);
    testbed.server.kill_and_restart()?;
    assert_eq!(testbed.list_visible_relations()?.len(), 1);
    testbed
        .connect()?
        .run_statement("REINDEX INDEX CONCURRENTLY items_name")?;
    assert_eq!(testbed.list_visible_relations()?.len(), 2);
    testbed.check_consistency()
}

#[test]
fn checkpoint_leaves_no_local_trace_of_finished_transactions() -> Result<()> {
    let (testbed, mut session) = start_with_items("")?;
    let path: String = session.query_value("SELECT pg_relation_filepath('items')")?;
    session.run_script(
        "BEGIN; CREATE INDEX ON items (name); ROLLBACK; DROP TABLE items; CHECKPOINT",
    )?;
    let data_directory = testbed.server.get_data_directory();
    for directory in [
        data_directory.join("pagestage/intents"),
        data_directory.join(path).with_file_name(""),
    ] {
        assert_eq!(std::fs::read_dir(&directory)?.count(), 0, "{directory:?}");
    }
    testbed.check_consistency()
}

#[test]
fn cancelled_create_database_does_not_affect_a_retry_with_the_same_oid() -> Result<()> {
    let mut testbed = Testbed::start("")?;
    let statement = "CREATE DATABASE retried TABLESPACE pagestage OID 99999";
    let pause = testbed.arm_point("postgres.create.created", Action::Pause)?;
    let creation = BackgroundScript::start(&testbed, statement)?;
    let pid = pause.wait_for_hit(TIMEOUT)?;
    testbed
        .connect()?
        .run_statement(&format!("SELECT pg_cancel_backend({pid})"))?;
    drop(pause);
    assert_eq!(creation.join_error()?, SqlState::QUERY_CANCELED);
    testbed.check_consistency()?;
    testbed.connect()?.run_statement(statement)?;
    let expected = testbed.list_visible_relations()?;
    testbed.server.kill_and_restart()?;
    assert_eq!(testbed.list_visible_relations()?, expected);
    testbed
        .server
        .connect_to("retried")?
        .run_statement("VACUUM")
}

#[test]
fn mapped_catalog_is_kept_although_its_transaction_aborted() -> Result<()> {
    let mut testbed = Testbed::start("")?;
    testbed
        .connect()?
        .run_statement("CREATE DATABASE mapped TABLESPACE pagestage")?;
    let mut session = testbed.server.connect_to("mapped")?;
    session.run_script("CREATE EXTENSION pagestage; VACUUM FULL pg_class; CHECKPOINT; BEGIN")?;
    // The server has no fault point between the map update and the commit, so the test writes
    // the intent that a crash there would leave.
    let name: String = session.query_value(
        "SELECT concat_ws('.', 'v1.create', pagestage_relation_number('pg_class'),
                          pg_current_xact_id(), pg_current_xact_id())",
    )?;
    session.run_statement("CHECKPOINT")?;
    let path = testbed
        .server
        .get_data_directory()
        .join("pagestage/intents")
        .join(name);
    std::fs::write(&path, "")?;
    testbed.server.kill_and_restart()?;
    assert!(!path.exists());
    assert!(
        testbed
            .server
            .connect_to("mapped")?
            .count_rows("pg_class")?
            > 0
    );
    Ok(())
}
