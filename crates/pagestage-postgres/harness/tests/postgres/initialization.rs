//! `pagestage postgres init`, and the ways to move into the server that it creates.

use std::fs;
use std::process::Stdio;

use pagestage_fault::{Action, Rule};
use pagestage_postgres_harness::{TIMEOUT, create_command};

use super::*;

const SCHEMA: &str = "
    CREATE TABLE places (id int PRIMARY KEY, name text, location point);
    CREATE INDEX ON places USING gist (location);
    CREATE TABLE visits (id int PRIMARY KEY) PARTITION BY HASH (id);
    CREATE TABLE visits_0 PARTITION OF visits FOR VALUES WITH (MODULUS 1, REMAINDER 0);
    INSERT INTO places SELECT id, md5(id::text), point(id, id) FROM generate_series(1, 2000) AS id;
    INSERT INTO visits SELECT id FROM places";
const CHECKSUM: &str =
    "SELECT sum(hashtext(places::text)), count(*) FROM places JOIN visits USING (id)";
const DATABASES: &str = "
    SELECT oid, datname, datistemplate, datallowconn, datacl, datcollversion, shobj_description(oid, 'pg_database')
    FROM pg_database ORDER BY oid";

fn start_initialized() -> Result<Testbed> {
    let mut testbed = Testbed::create_with_init("autovacuum = off\nshared_buffers = 16MB")?;
    testbed.server.start()?;
    Ok(testbed)
}

/// Starts an unpatched server that has [`SCHEMA`] in the database `maps`.
fn start_stock_server(testbed: &Testbed) -> Result<Server> {
    let mut stock = Server::initialize(testbed.directory.get_path().join("stock"))?;
    stock.use_unpatched_program();
    stock.append_settings("wal_level = logical")?;
    stock.start()?;
    stock.connect()?.run_statement("CREATE DATABASE maps")?;
    stock.connect_to("maps")?.run_script(SCHEMA)?;
    Ok(stock)
}

/// Checks that `database` has the rows of `source`, and that the store has each of its relations.
fn check_stored(server: &Server, database: &str, source: &mut Session) -> Result<()> {
    let mut session = server.connect_to(database)?;
    assert_eq!(session.query_text(CHECKSUM)?, source.query_text(CHECKSUM)?);
    session.run_statement("CREATE EXTENSION IF NOT EXISTS pagestage")?;
    let stored = "pg_class WHERE relnamespace = 'public'::regnamespace AND relkind IN ('r', 'i')
                  AND pagestage_relation_number(oid) IN (SELECT relation_number FROM pagestage_relations)";
    assert_eq!(session.count_rows(stored)?, 5);
    assert_eq!(session.count_rows("pagestage_local_relations")?, 0);
    Ok(())
}

#[test]
fn new_server_has_everything_in_the_store() -> Result<()> {
    let mut testbed = start_initialized()?;
    let stock = start_stock_server(&testbed)?;
    let (mut session, mut source) = (testbed.connect()?, stock.connect_to("maps")?);
    assert_eq!(
        session.query_text(DATABASES)?[..3],
        source.query_text(DATABASES)?[..3]
    );
    assert_eq!(session.count_rows("pg_database")?, 3);
    assert_eq!(session.query_value::<String>("SHOW data_checksums")?, "on");
    session.run_script("CREATE ROLE mapper CREATEDB; SET ROLE mapper; CREATE DATABASE maps")?;
    for database in ["postgres", "maps"] {
        testbed.server.connect_to(database)?.run_script(SCHEMA)?;
    }
    // The tablespace is inside the data directory, so neither copy needs a mapping.
    let mut standby = Server::new(testbed.directory.get_path().join("standby"))?;
    run_command(testbed.create_restore_command(&standby).arg("--standby"))?;
    standby.start()?;
    assert_eq!(
        standby
            .wait_for_replay(&mut testbed.connect()?)?
            .count_rows("places")?,
        2000
    );
    let mut backup = Server::new(testbed.directory.get_path().join("backup"))?;
    let mut command = testbed.server.create_client_command("pg_basebackup");
    run_command(
        command
            .args(["--checkpoint=fast", "--no-sync", "-D"])
            .arg(backup.get_data_directory()),
    )?;
    backup.use_unpatched_program();
    backup.start()?;
    assert_eq!(
        backup.connect_to("maps")?.query_text(CHECKSUM)?,
        source.query_text(CHECKSUM)?
    );

    testbed.destroy_and_restore()?;
    check_stored(&testbed.server, "postgres", &mut source)?;
    check_stored(&testbed.server, "maps", &mut source)
}

#[test]
fn comparison_with_the_catalog_covers_the_relations_of_initdb() -> Result<()> {
    let testbed = start_initialized()?;
    testbed.check_store_matches_catalog()?;
    let mut session = testbed.connect()?;
    session.run_statement("UPDATE pg_class SET relfilenode = 0 WHERE relname = 'sql_parts'")?;
    assert_fails_with(
        testbed.compare_store_with_catalog(&mut session),
        "the store has relations that the catalog lacks",
    );
    Ok(())
}

#[test]
fn dumps_of_a_stock_server_are_restored_into_the_store() -> Result<()> {
    let testbed = start_initialized()?;
    let (server, stock) = (&testbed.server, start_stock_server(&testbed)?);
    let mut source = stock.connect_to("maps")?;
    let path = testbed.directory.get_path().join("dump");
    run_command(
        stock
            .create_client_command("pg_dump")
            .args(["-Fc", "maps", "-f"])
            .arg(&path),
    )?;
    let arguments = [
        "--create",
        "--jobs=2",
        "--exit-on-error",
        "--dbname=postgres",
    ];
    run_command(
        server
            .create_client_command("pg_restore")
            .args(arguments)
            .arg(&path),
    )?;
    check_stored(server, "maps", &mut source)?;

    // This dump also drops and creates template1 and postgres.
    stock.connect()?.run_script(SCHEMA)?;
    run_command(
        stock
            .create_client_command("pg_dumpall")
            .args(["--clean", "-f"])
            .arg(&path),
    )?;
    run_command(
        server
            .create_client_command("psql")
            .args(["-X", "-f"])
            .arg(&path),
    )?;
    check_stored(server, "maps", &mut source)?;
    check_stored(server, "postgres", &mut source)
}

#[test]
fn logical_replication_moves_a_stock_database_into_the_store() -> Result<()> {
    let testbed = start_initialized()?;
    let (server, stock) = (&testbed.server, start_stock_server(&testbed)?);
    let path = testbed.directory.get_path().join("schema");
    let arguments = [
        "--create",
        "--schema-only",
        "--no-tablespaces",
        "maps",
        "-f",
    ];
    run_command(
        stock
            .create_client_command("pg_dump")
            .args(arguments)
            .arg(&path),
    )?;
    run_command(
        server
            .create_client_command("psql")
            .args(["-X", "-v", "ON_ERROR_STOP=1", "-f"])
            .arg(&path),
    )?;
    let (mut source, mut session) = (stock.connect_to("maps")?, server.connect_to("maps")?);
    source.run_statement("CREATE PUBLICATION move FOR ALL TABLES")?;
    session.run_statement(&format!(
        "CREATE SUBSCRIPTION move CONNECTION 'host={} user=postgres dbname=maps' PUBLICATION move",
        stock.get_directory().display()
    ))?;
    wait_until(
        &mut session,
        "bool_and(srsubstate = 'r') FROM pg_subscription_rel",
    )?;
    // The records of the nightly job must not reach a subscriber.
    let conninfo = format!(
        "host={} user=postgres dbname=maps",
        stock.get_directory().display()
    );
    run_command(
        create_command("pagestage")
            .args(["postgres", "rebuild", "--server", &conninfo])
            .env_remove("HOME"),
    )?;
    source.run_statement(
        "UPDATE places SET name = 'moved' WHERE id < 9; DELETE FROM visits WHERE id = 9",
    )?;
    wait_until(&mut session, "count(*) = 1999 FROM visits")?;
    session.run_statement("DROP SUBSCRIPTION move")?;
    check_stored(server, "maps", &mut source)
}

#[test]
fn options_of_initdb_apply_and_reach_the_store() -> Result<()> {
    let testbed = Testbed::create("")?;
    let server = Server::new(testbed.directory.get_path().join("it's new"))?;
    let init = |options: &[&str]| run_command(testbed.create_init_command(&server).args(options));
    assert_fails_with(init(&["-U", "other"]), "before \"--\"");
    assert_fails_with(init(&["--no-such-option"]), "initdb has ended");
    init(&[
        "--auth=reject",
        "--set=shared_preload_libraries=pg_stat_statements",
    ])?;
    assert_fails_with(init(&[]), "store database 0 is in use");

    let restored = Server::new(testbed.directory.get_path().join("restored"))?;
    run_command(&mut testbed.create_restore_command(&restored))?;
    let rules = fs::read_to_string(restored.get_data_directory().join("pg_hba.conf"))?;
    assert!(
        rules
            .lines()
            .all(|line| line.is_empty() || line.starts_with('#') || line.ends_with("reject")),
        "{rules}"
    );
    let mut command = create_command("postgres");
    command
        .args(["-C", "shared_preload_libraries", "-D"])
        .arg(restored.get_data_directory());
    assert_eq!(
        run_command(&mut command)?,
        "pagestage, pg_stat_statements\n"
    );
    Ok(())
}

#[test]
fn killed_init_is_completed_by_its_repetition() -> Result<()> {
    let mut testbed = Testbed::create("")?;
    testbed.server = Server::new(testbed.directory.get_path().join("new"))?;
    let faults = testbed.server.enable_faults()?;
    for point in [
        "postgres.base_copy.started",
        "postgres.drop_database.relations_dropped",
    ] {
        let pause = faults.arm_point(point, Rule::once(Action::Pause))?;
        let mut command = testbed.create_init_command(&testbed.server);
        command.env(pagestage_fault::DIRECTORY_VARIABLE, faults.directory());
        let mut process = command
            .env("TMPDIR", testbed.directory.get_path())
            .stderr(Stdio::null())
            .spawn()?;
        let hit = pause.wait_for_hit(TIMEOUT);
        process.kill()?;
        process.wait()?;
        hit?;
    }
    let mut command = create_command("pg_ctl");
    run_command(
        command
            .args(["stop", "-mi", "-D"])
            .arg(testbed.server.get_data_directory()),
    )?;
    assert_fails_with(testbed.server.start(), "init is incomplete");
    run_command(&mut testbed.create_init_command(&testbed.server))?;
    testbed.server.start()?;
    let databases = "pg_database JOIN pg_tablespace ON pg_tablespace.oid = dattablespace AND spcname = 'pagestage'";
    let mut session = testbed.connect()?;
    assert_eq!(
        [
            session.count_rows(databases)?,
            session.count_rows("pg_database")?
        ],
        [3, 3]
    );
    Ok(())
}

#[test]
fn local_database_shows_the_statistics_during_an_outage() -> Result<()> {
    let mut testbed = start_initialized()?;
    (testbed.connect()?).run_statement("CREATE DATABASE monitoring TABLESPACE pg_default")?;
    testbed.server.stop()?;
    testbed.server.start()?;
    testbed.cluster.kill_all_nodes()?;
    let mut session = testbed.server.connect_to("monitoring")?;
    session.run_statement("SET statement_timeout = '100s'")?;
    assert_eq!(
        session.count_rows("pg_stat_activity WHERE datname = 'monitoring'")?,
        1
    );
    assert_eq!(
        session.count_rows("pagestage_statistics WHERE name = 'committed_builds'")?,
        1
    );
    Ok(())
}

#[test]
fn dropped_database_is_initialized_again_and_refuses_its_former_server() -> Result<()> {
    let mut testbed = start_initialized()?;
    testbed.connect()?.run_script(SCHEMA)?;
    let mut drop_command = create_command("pagestage");
    drop_command
        .args(["database", "drop", "--database=0", "--cluster"])
        .arg(testbed.cluster.get_directory());
    assert_fails_with(run_command(&mut drop_command), "has a running writer");
    testbed.server.stop()?;
    run_command(&mut drop_command)?;
    assert_fails_with(testbed.server.start(), "FATAL:  pagestage: ");

    let mut server = Server::new(testbed.directory.get_path().join("second"))?;
    run_command(&mut testbed.create_init_command(&server))?;
    testbed.server.clear_log()?;
    assert_fails_with(testbed.server.start(), "FATAL:  pagestage: ");
    server.append_settings("archive_mode = on\narchive_command = 'true'")?;
    server.start()?;
    let mut session = server.connect()?;
    session.run_script(&format!("{SCHEMA}; SELECT pg_switch_wal()"))?;
    wait_until(&mut session, "archived_count > 0 FROM pg_stat_archiver")?;
    let mut standby = Server::new(testbed.directory.get_path().join("standby"))?;
    run_command(testbed.create_restore_command(&standby).arg("--standby"))?;
    standby.start()?;
    assert_eq!(
        standby
            .wait_for_replay(&mut session)?
            .count_rows("places")?,
        2000
    );
    Ok(())
}
