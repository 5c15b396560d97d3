//! A rewrite of a catalog keeps a row whose update aborted. Unpatched PostgreSQL 17.12 loses it.

use super::*;

#[test]
fn vacuum_full_of_pg_class_keeps_the_rows_of_an_open_transaction() -> Result<()> {
    let testbed = Testbed::start("autovacuum = off")?;
    let mut session = testbed.connect()?;
    // A compact pg_class stores new row versions in the order of their creation.
    session.run_script(
        "CREATE TABLE documents (body text STORAGE EXTERNAL);
         INSERT INTO documents VALUES (repeat('x', 100000));
         VACUUM FULL pg_class;
         BEGIN; ALTER TABLE documents SET UNLOGGED; ALTER TABLE documents SET LOGGED;
         SAVEPOINT discarded; TRUNCATE documents; ROLLBACK TO discarded",
    )?;
    testbed.connect()?.run_statement("VACUUM FULL pg_class")?;
    session.run_statement("COMMIT")?;

    let mut session = testbed.connect()?;
    assert_eq!(
        session.count_rows(
            "pg_class WHERE oid = (SELECT reltoastrelid FROM pg_class WHERE relname = 'documents')"
        )?,
        1
    );
    assert_eq!(
        session.count_rows("documents WHERE body = repeat('x', 100000)")?,
        1
    );
    testbed.check_consistency()?;
    session.run_statement("DROP TABLE documents")?;
    testbed.check_consistency()
}

#[test]
fn vacuum_full_keeps_a_catalog_row_whose_update_aborts_during_the_scan() -> Result<()> {
    let testbed = Testbed::start("autovacuum = off\nallow_system_table_mods = on")?;
    let mut session = testbed.connect()?;
    let toasted_value: String = session
        .query_value("SELECT string_agg(md5(id::text), '') FROM generate_series(1, 1000) AS id")?;
    let toast_index: String = session.query_value(
        "SELECT indexrelid::regclass::text FROM pg_index JOIN pg_class ON indrelid = reltoastrelid
         WHERE relname = 'pg_foreign_data_wrapper'",
    )?;
    // ALTER INDEX only locks the TOAST index. That blocks the scan at the row `toasted`, which is
    // between the two versions of the row `updated`.
    session.run_script(&format!(
        "CREATE FOREIGN DATA WRAPPER updated;
         CREATE FOREIGN DATA WRAPPER toasted OPTIONS (value '{toasted_value}');
         BEGIN; ALTER FOREIGN DATA WRAPPER updated OPTIONS (ADD value 'discarded');
         ALTER INDEX {toast_index} SET TABLESPACE pg_default"
    ))?;
    let vacuum = BackgroundScript::start(&testbed, "VACUUM FULL pg_foreign_data_wrapper")?;
    wait_until(
        &mut session,
        &format!(
            "EXISTS (SELECT FROM pg_locks WHERE relation = '{toast_index}'::regclass AND NOT granted)"
        ),
    )?;
    session.run_statement("ROLLBACK")?;
    vacuum.join()?;

    assert_eq!(
        session.query_column::<String>(
            "SELECT fdwname::text FROM pg_foreign_data_wrapper WHERE fdwoptions IS NULL"
        )?,
        ["updated"]
    );
    Ok(())
}

#[test]
fn cluster_keeps_the_rows_of_an_open_transaction_in_index_order() -> Result<()> {
    let testbed = Testbed::start("autovacuum = off")?;
    let mut session = testbed.connect()?;
    // With a sort, the rewrite sees the aborted version first; with an index scan, last.
    for disabled_plan in ["enable_indexscan", "enable_sort"] {
        session.run_script(
            "BEGIN; CREATE FOREIGN DATA WRAPPER b; CREATE FOREIGN DATA WRAPPER a; CREATE FOREIGN DATA WRAPPER c;
             SAVEPOINT discarded; ALTER FOREIGN DATA WRAPPER b OPTIONS (ADD value 'discarded'); ROLLBACK TO discarded",
        )?;
        testbed.connect()?.run_script(&format!(
            "SET {disabled_plan} = off; CLUSTER pg_foreign_data_wrapper USING pg_foreign_data_wrapper_name_index"
        ))?;
        session.run_statement("COMMIT")?;
        assert_eq!(
            session.query_column::<String>(
                "SELECT fdwname::text FROM pg_foreign_data_wrapper ORDER BY ctid"
            )?,
            ["a", "b", "c"],
            "{disabled_plan} = off"
        );
        session.run_statement("DROP FOREIGN DATA WRAPPER a, b, c")?;
    }
    Ok(())
}
