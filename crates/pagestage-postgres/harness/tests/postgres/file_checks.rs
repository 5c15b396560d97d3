//! Checks that PostgreSQL makes on files and directories must also cover the store.

use std::fs;

use pagestage_fault::Action;
use pagestage_postgres_harness::TIMEOUT;

use super::*;

const DATABASES_IN_THE_STORE: &str = "SELECT datname::text FROM pg_tablespace,
    pg_tablespace_databases(oid) AS id JOIN pg_database ON pg_database.oid = id
    WHERE spcname = 'pagestage' ORDER BY 1";

#[test]
fn template_with_a_table_in_the_store_cannot_make_it_the_default_tablespace() -> Result<()> {
    let testbed = Testbed::start("")?;
    let mut session = testbed.connect()?;
    session.run_statement("CREATE DATABASE original")?;
    let statement = "CREATE DATABASE copy TEMPLATE original TABLESPACE pagestage";
    (testbed.server.connect_to("original")?)
        .run_statement("CREATE TABLE stored (id int) TABLESPACE pagestage")?;
    assert_eq!(
        session.expect_error(statement)?.message(),
        "cannot assign new default tablespace \"pagestage\""
    );
    (testbed.server.connect_to("original")?).run_script("DROP TABLE stored; CHECKPOINT")?;
    session.run_statement(statement)
}

#[test]
fn tablespace_lists_each_of_its_databases_once() -> Result<()> {
    let testbed = Testbed::start("")?;
    let mut session = testbed.connect()?;
    session.run_script(
        "CREATE DATABASE catalogs TABLESPACE pagestage; CREATE DATABASE local;
         CREATE TABLE stored (id int)",
    )?;
    let expected = ["catalogs", "postgres"];
    assert_eq!(
        session.query_column::<String>(DATABASES_IN_THE_STORE)?,
        expected
    );
    // No fsync covers an empty directory, so power loss can remove it.
    let path: String = session.query_value("SELECT pg_relation_filepath('stored')")?;
    fs::remove_dir((testbed.server.get_data_directory().join(path)).with_file_name(""))?;
    assert_eq!(
        session.query_column::<String>(DATABASES_IN_THE_STORE)?,
        expected
    );
    session.run_script("DROP TABLE stored; CHECKPOINT")?;
    assert_eq!(
        session.query_column::<String>(DATABASES_IN_THE_STORE)?,
        ["catalogs"]
    );
    Ok(())
}

#[test]
fn table_is_not_created_in_a_concurrently_dropped_tablespace() -> Result<()> {
    let testbed = Testbed::start("")?;
    let mut session = testbed.connect()?;
    let pause = testbed.arm_point("postgres.create.intent_logged", Action::Pause)?;
    let creation = BackgroundScript::start(&testbed, "CREATE TABLE stored (id int)")?;
    pause.wait_for_hit(TIMEOUT)?;
    session.run_statement("DROP TABLESPACE pagestage")?;
    drop(pause);
    assert_eq!(creation.join_error()?, SqlState::UNDEFINED_FILE);
    session.run_statement("CHECKPOINT")?;
    testbed.check_consistency()
}

#[test]
fn temporary_table_does_not_take_the_file_number_of_a_dropped_table() -> Result<()> {
    let testbed = Testbed::start("temp_tablespaces = pagestage")?;
    let mut session = testbed.connect()?;
    session.run_statement("CREATE TABLE stored (id int)")?;
    let path: String = session.query_value("SELECT pg_relation_filepath('stored')")?;
    let first_number: u32 = session.query_value("SELECT pg_relation_filenode('stored')")?;
    // After an OID wraparound, the next numbers can be those of tables that were just dropped.
    let reserved_numbers = first_number + 1..first_number + 100;
    let path = testbed.server.get_data_directory().join(path);
    for number in reserved_numbers.clone() {
        fs::write(path.with_file_name(number.to_string()), "")?;
    }
    session.run_statement("CREATE TEMPORARY TABLE scratch (id int)")?;
    assert_eq!(
        session.query_value::<u32>("SELECT pg_relation_filenode('scratch')")?,
        reserved_numbers.end
    );
    Ok(())
}
