//! SQL commands that create, rewrite, move, measure and drop storage.

use pagestage_postgres_harness::{DATABASE, create_command, run_command};
use pagestage_proto::ReadPoint;

use super::*;

const COMMANDS: &[&str] = &[
    "CREATE INDEX items_name ON items (name)",
    "CREATE UNIQUE INDEX CONCURRENTLY items_id ON items (id)",
    "REINDEX TABLE items",
    "REINDEX TABLE CONCURRENTLY items",
    "INSERT INTO items SELECT -id, name FROM items; DELETE FROM items WHERE id < 0; VACUUM items",
    "VACUUM FULL items",
    "CLUSTER items USING items_name",
    "ALTER TABLE items ALTER id TYPE bigint",
    "ALTER TABLE items SET TABLESPACE pg_default; ALTER INDEX items_name SET TABLESPACE pg_default",
    "ALTER TABLE items SET TABLESPACE pagestage; ALTER INDEX items_name SET TABLESPACE pagestage",
    "ALTER TABLE items SET UNLOGGED; ALTER TABLE items SET LOGGED",
    "BEGIN; TRUNCATE items; ROLLBACK",
    "CREATE TABLE copy AS TABLE items; TRUNCATE items; INSERT INTO items TABLE copy; DROP TABLE copy",
    "DROP INDEX CONCURRENTLY items_id",
];

fn check_commands_with_crashes(mut testbed: Testbed) -> Result<()> {
    for script in COMMANDS {
        testbed.connect()?.run_script(script)?;
        testbed.check_consistency().context(script)?;
        testbed.server.kill_and_restart()?;
        testbed.check_consistency().context(script)?;
        assert_eq!(
            testbed
                .connect()?
                .count_rows("items WHERE name = md5(id::text)")?,
            ITEM_COUNT,
            "{script}"
        );
    }
    Ok(())
}

#[test]
fn every_command_survives_a_crash() -> Result<()> {
    check_commands_with_crashes(start_with_items("")?.0)
}

#[test]
fn every_command_survives_a_crash_with_minimal_wal_and_checksums() -> Result<()> {
    let mut testbed = Testbed::create(
        "shared_buffers = 2MB\nwal_level = minimal\nmax_wal_senders = 0\nautovacuum = off",
    )?;
    run_command(
        create_command("pg_checksums")
            .args(["--enable", "--no-sync"])
            .arg(testbed.server.get_data_directory()),
    )?;
    testbed.start_server()?;
    testbed.connect()?.run_script(&format!(
        "CREATE TABLE items (id int, name text); {}",
        format_insert("items", 1, ITEM_COUNT)
    ))?;
    check_commands_with_crashes(testbed)
}

#[test]
fn partitioned_table_gets_one_build_per_partition() -> Result<()> {
    let (testbed, mut session) = start_with_items("")?;
    session.run_statement("CREATE TABLE parent (LIKE items) PARTITION BY HASH (id)")?;
    // More relations than the persistence cache holds.
    for remainder in 0..40 {
        session.run_statement(&format!("CREATE TABLE part_{remainder} PARTITION OF parent FOR VALUES WITH (MODULUS 40, REMAINDER {remainder})"))?;
    }
    session
        .run_script("INSERT INTO parent TABLE items; CREATE INDEX parent_name ON parent (name)")?;
    let build_count = session.get_statistic("committed_builds")?;
    session.run_statement("REINDEX INDEX CONCURRENTLY parent_name")?;
    assert_eq!(session.get_statistic("committed_builds")?, build_count + 40);
    assert_eq!(
        session.compare_scans("part_0_name_idx", "parent WHERE name > ''")? as i64,
        ITEM_COUNT
    );
    testbed.check_consistency()
}

#[test]
fn size_functions_count_the_pages_in_the_store() -> Result<()> {
    let (_testbed, mut session) = start_with_items("")?;
    session.run_script(&format!(
        "CREATE TABLE local (LIKE items) TABLESPACE pg_default; {}; VACUUM local",
        format_insert("local", 1, ITEM_COUNT)
    ))?;
    for fork in ["main", "fsm", "vm", "init"] {
        let sizes: Vec<i64> = session.query_column(&format!(
            "SELECT pg_relation_size(unnest('{{items,local}}'::regclass[]), '{fork}')"
        ))?;
        assert_eq!(sizes[0], sizes[1], "{fork}");
    }
    let table_bytes: i64 = session.query_value("SELECT pg_total_relation_size('items')")?;
    let query =
        "SELECT unnest(ARRAY[pg_tablespace_size('pagestage'), pg_database_size('postgres')])";
    let expected: Vec<i64> = session
        .query_column::<i64>(query)?
        .iter()
        .map(|size| size - table_bytes)
        .collect();
    // The checkpoint removes an empty file, which counts toward its directory's size on tmpfs.
    session.run_script("DROP TABLE items; CHECKPOINT")?;
    assert_eq!(session.query_column::<i64>(query)?, expected);
    Ok(())
}

#[test]
fn local_only_relations_survive_only_a_clean_restart() -> Result<()> {
    let mut testbed = Testbed::start("temp_tablespaces = pagestage\ntemp_buffers = 100")?;
    let mut session = testbed.connect()?;
    let write_count = session.get_statistic("logged_page_writes")?;
    for kind in ["unlogged", "temporary"] {
        let table = format!("{kind}_items");
        session.run_script(&format!("CREATE {kind} TABLE {table} (id int PRIMARY KEY, name text); {}; CREATE INDEX {kind}_name ON {table} (name); VACUUM {table}", format_insert(&table, 1, ITEM_COUNT)))?;
        assert_eq!(
            session.compare_scans(&format!("{kind}_name"), &format!("{table} WHERE name > ''"))?
                as i64,
            ITEM_COUNT
        );
    }
    assert_eq!(
        session.query_column::<String>("SELECT DISTINCT state FROM pagestage_relations")?,
        ["local-only"]
    );
    // Only the WAL of the catalog changes is logged. Each table alone has over 500 pages.
    assert!(session.get_statistic("logged_page_writes")? - write_count < 200);
    let mut client = testbed.cluster.create_client()?;
    let at = ReadPoint::ProvisionalAt(client.get_latest_lsn(DATABASE)?);
    let (_, relations) = client.list_relations(DATABASE, at)?;
    assert!(
        (relations.iter()).all(|info| info.relation.number.0 >> 32 == 0),
        "the store has more than the extension's own relations: {relations:?}"
    );
    for _ in 0..2 {
        testbed.server.stop()?;
        testbed.server.start()?;
        assert_eq!(
            testbed
                .connect()?
                .compare_scans("unlogged_name", "unlogged_items WHERE name > ''")?
                as i64,
            ITEM_COUNT
        );
    }
    let mut session = testbed.connect()?;
    session.run_script("BEGIN; CREATE UNLOGGED TABLE uncommitted (id int); CHECKPOINT")?;
    testbed.server.kill_and_restart()?;
    let mut session = testbed.connect()?;
    session.run_statement(&format_insert("unlogged_items", 1, 10))?;
    assert_eq!(
        session.compare_scans("unlogged_name", "unlogged_items WHERE name > ''")?,
        10
    );
    session.run_statement("DROP TABLE unlogged_items")?;
    testbed.check_consistency()
}

#[test]
fn databases_and_the_tablespace_can_be_copied_and_dropped() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    session.run_statement("CREATE DATABASE original TABLESPACE pagestage")?;
    testbed.server.connect_to("original")?.run_script(&format!(
        "CREATE TABLE items (id int PRIMARY KEY, name text); {}; VACUUM FULL pg_class",
        format_insert("items", 1, 1000)
    ))?;
    session.run_statement("CREATE DATABASE copy TEMPLATE original")?;
    testbed.server.kill_and_restart()?;
    assert_eq!(
        testbed
            .server
            .connect_to("copy")?
            .compare_scans("items_pkey", "items WHERE id > 0")?,
        1000
    );
    testbed
        .connect()?
        .run_script("DROP DATABASE original; DROP DATABASE copy")?;
    testbed.check_consistency()?;
    testbed.server.kill_and_restart()?;
    testbed.check_consistency()?;

    let mut session = testbed.connect()?;
    assert!(
        session
            .expect_error("DROP TABLESPACE pagestage")?
            .message()
            .contains("not empty")
    );
    let location: String = session.query_value(
        "SELECT pg_tablespace_location(oid) FROM pg_tablespace WHERE spcname = 'pagestage'",
    )?;
    session.run_script(&format!("DROP TABLE items; DROP TABLESPACE pagestage; CREATE TABLESPACE pagestage LOCATION '{location}'; CREATE TABLE items AS SELECT 1"))?;
    testbed.server.kill_and_restart()?;
    assert_eq!(testbed.list_visible_relations()?.len(), 1);
    testbed.check_consistency()
}

#[test]
fn file_numbers_in_the_store_are_not_assigned_again() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    // After a rewrite, the file number is not the OID of any row of pg_class.
    session.run_statement("VACUUM FULL items")?;
    let file_number: u32 = session.query_value("SELECT pg_relation_filenode('items')")?;
    testbed.server.stop()?;
    run_command(
        create_command("pg_resetwal")
            .arg(format!("--next-oid={file_number}"))
            .arg(testbed.server.get_data_directory()),
    )?;
    testbed.server.start()?;
    let mut session = testbed.connect()?;
    session.run_statement("CREATE TABLE other AS SELECT 1")?;
    assert_eq!(
        session.query_value::<u32>("SELECT pg_relation_filenode('other')")?,
        file_number + 1
    );
    assert_eq!(session.count_rows("items")?, ITEM_COUNT);
    testbed.check_consistency()
}

#[test]
fn scan_does_not_use_prefetched_pages_that_were_written_since() -> Result<()> {
    let (testbed, mut session) = start_with_items("synchronize_seqscans = off")?;
    // The scan stops early and leaves prefetched pages unread.
    assert_eq!(
        session.count_rows("(TABLE items LIMIT 20000) AS prefix")?,
        20_000
    );
    testbed
        .connect()?
        .run_script("DELETE FROM items WHERE id % 2 = 0; CREATE TABLE filler (LIKE items)")?;
    testbed
        .connect()?
        .run_statement(&format_insert("filler", 1, 3 * ITEM_COUNT))?;
    assert_eq!(session.count_rows("items")?, ITEM_COUNT / 2);
    Ok(())
}

#[test]
fn parallel_scan_returns_each_row_once_from_any_start_block() -> Result<()> {
    let (_testbed, mut session) = start_with_items(
        "min_parallel_table_scan_size = 0\nparallel_setup_cost = 0\nmax_parallel_workers_per_gather = 3",
    )?;
    let query = "SELECT sum(id) FROM items";
    let plan: Vec<String> = session.query_column(&format!("EXPLAIN {query}"))?;
    assert!(plan.concat().contains("Parallel Seq Scan"), "{plan:?}");
    for skipped_count in [0, 17_000, 41_000] {
        // A synchronized scan starts where this one stops, and wraps around.
        session.count_rows(&format!("(TABLE items LIMIT {skipped_count}) AS prefix"))?;
        assert_eq!(
            session.query_value::<i64>(query)?,
            ITEM_COUNT * (ITEM_COUNT + 1) / 2
        );
    }
    Ok(())
}

/// An error that passes through a Rust hook of the executor loses these.
#[test]
fn errors_keep_their_fields_and_custom_codes() -> Result<()> {
    let (_testbed, mut session) = start_with_items("")?;
    session.run_statement("CREATE TABLE keys (id int PRIMARY KEY)")?;
    let error = session.expect_error("INSERT INTO keys VALUES (1), (1)")?;
    assert_eq!(error.constraint(), Some("keys_pkey"));
    session.run_statement(
        "CREATE FUNCTION raise_error() RETURNS int LANGUAGE plpgsql
         AS 'BEGIN RAISE SQLSTATE ''AB123''; END'",
    )?;
    let error = session.expect_error("SELECT raise_error()")?;
    assert_eq!(error.code().code(), "AB123");
    Ok(())
}
