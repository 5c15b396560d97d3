//! Which relations are in the store, on a server whose databases are on local disk.

use super::backups::prepare_backup;
use super::*;

const LOCAL_RELATIONS: &str = "SELECT relation::text FROM pagestage_local_relations ORDER BY 1";

#[test]
fn index_follows_its_table_unless_a_tablespace_is_named() -> Result<()> {
    let testbed = Testbed::start("")?;
    let mut session = testbed.connect()?;
    session.run_script(
        "SET default_tablespace = ''; CREATE ROLE mapper; GRANT CREATE ON SCHEMA public TO mapper;
         CREATE TABLE stored (id int PRIMARY KEY, name varchar(40), code int) TABLESPACE pagestage;
         INSERT INTO stored SELECT id, id, id FROM generate_series(1, 1000) AS id;
         CREATE TABLE copied (LIKE stored INCLUDING INDEXES) TABLESPACE pagestage;
         CREATE INDEX named ON stored (name) TABLESPACE pg_default;
         SET default_tablespace = pg_default; ALTER TABLE stored ADD CONSTRAINT by_setting UNIQUE (code);
         SET default_tablespace = '';
         CREATE TABLE parent (id int) PARTITION BY LIST (id) TABLESPACE pagestage;
         CREATE TABLE first PARTITION OF parent FOR VALUES IN (1);
         CREATE TABLE second PARTITION OF parent FOR VALUES IN (2) TABLESPACE pg_default;
         CREATE INDEX ON parent (id);
         CREATE TABLE third PARTITION OF parent FOR VALUES IN (3);
         ALTER TABLE stored OWNER TO mapper; SET ROLE mapper;
         CREATE INDEX ON stored (name); CREATE INDEX CONCURRENTLY ON stored (code);
         ALTER TABLE stored ADD UNIQUE (name)",
    )?;
    let expected = ["by_setting", "named", "second", "second_id_idx"];
    assert_eq!(session.query_column::<String>(LOCAL_RELATIONS)?, expected);
    // The first change reuses the indexes' files, and the second one builds them again.
    session.run_script(
        "RESET ROLE; ALTER TABLE stored ALTER name TYPE text; ALTER TABLE stored ALTER code TYPE bigint;
         REINDEX TABLE CONCURRENTLY stored",
    )?;
    assert_eq!(session.query_column::<String>(LOCAL_RELATIONS)?, expected);
    testbed.check_consistency()
}

#[test]
fn local_tablespace_of_a_restored_backup_is_reported_and_can_be_moved() -> Result<()> {
    const WARNING: &str =
        "WARNING:  tablespace \"pagestage\" is on local disk, and not in the store";
    let (testbed, _) = start_with_items("")?;
    let (mut backup, mut command) = prepare_backup(&testbed, &testbed.server, "backup")?;
    run_command(&mut command)?;
    backup.start()?;
    backup.stop()?;
    let mut restored = Server::new(backup.get_directory().to_owned())?;
    let settings = "shared_preload_libraries = pagestage\npagestage.database = 1\n";
    std::fs::write(
        restored.get_data_directory().join("postgresql.auto.conf"),
        settings,
    )?;
    restored.start()?;
    assert!(
        restored.read_log().contains(WARNING),
        "{}",
        restored.read_log()
    );
    let mut psql = restored.create_client_command("psql");
    let output = psql.args(["-c", "CREATE INDEX ON items (id)"]).output()?;
    assert!(String::from_utf8(output.stderr)?.contains(WARNING));
    let mut session = restored.connect()?;
    assert_eq!(
        session.query_column::<String>(LOCAL_RELATIONS)?,
        ["items", "items_id_idx"]
    );

    session.run_script(
        "ALTER TABLESPACE pagestage RENAME TO restored;
         SET allow_in_place_tablespaces = on; CREATE TABLESPACE pagestage LOCATION '';
         ALTER TABLE ALL IN TABLESPACE restored SET TABLESPACE pagestage;
         ALTER INDEX ALL IN TABLESPACE restored SET TABLESPACE pagestage",
    )?;
    assert_eq!(session.count_rows("pagestage_local_relations")?, 0);
    restored.stop()?;
    restored.clear_log()?;
    restored.start()?;
    assert!(!restored.read_log().contains(WARNING) && !testbed.server.read_log().contains(WARNING));
    assert_eq!(restored.connect()?.count_rows("items")?, ITEM_COUNT);
    Ok(())
}
