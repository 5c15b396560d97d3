//! A drop reaches the relation that it names, and no other.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use pagestage_fault::Action;
use pagestage_postgres_harness::{TIMEOUT, create_command};

use super::*;

#[test]
fn removal_of_an_orphaned_temporary_table_keeps_permanent_tables() -> Result<()> {
    let mut testbed = Testbed::start("autovacuum = off\ntemp_tablespaces = pagestage")?;
    let mut session = testbed.connect()?;
    session.run_script(
        "CREATE TABLE kept (id int); CREATE TEMPORARY TABLE orphan (id int); TRUNCATE orphan;
         CHECKPOINT",
    )?;
    let number: i64 = session.query_value("SELECT pg_relation_filenode('orphan')::bigint")?;
    let name: String =
        session.query_value("SELECT pg_my_temp_schema()::regnamespace || '.orphan'")?;
    testbed.server.kill_and_restart()?;
    testbed.server.stop()?;
    // This stands for a wraparound of the OID counter.
    run_command(
        create_command("pg_resetwal")
            .arg(format!("--next-oid={number}"))
            .arg(testbed.server.get_data_directory()),
    )?;
    testbed.server.start()?;
    let mut session = testbed.connect()?;
    session.run_script(&format!(
        "TRUNCATE kept; INSERT INTO kept VALUES (1); DROP TABLE {name}"
    ))?;
    assert_eq!(session.count_rows("kept")?, 1);
    assert_eq!(
        session.query_value::<i64>("SELECT pg_relation_filenode('kept')::bigint")?,
        number + 1
    );
    testbed.check_consistency()
}

#[test]
fn drop_needs_no_new_file_in_the_tablespace() -> Result<()> {
    let (testbed, mut session) = start_with_items("")?;
    let path: String = session.query_value("SELECT pg_relation_filepath('items')")?;
    let path = testbed.server.get_data_directory().join(path);
    let directory = path.parent().context("the path has a directory")?;
    fs::set_permissions(directory, Permissions::from_mode(0o500))?;
    let result = session.run_script("DROP TABLE items; CHECKPOINT; CHECKPOINT");
    fs::set_permissions(directory, Permissions::from_mode(0o700))?;
    result?;
    testbed.check_consistency()
}

#[test]
fn crash_completes_a_drop_that_an_on_commit_action_caused() -> Result<()> {
    let mut testbed = Testbed::start("autovacuum = off")?;
    let mut session = testbed.connect()?;
    session.run_script(
        "CREATE TABLE places (id int);
         BEGIN; CREATE TEMPORARY TABLE scratch (id int) ON COMMIT DROP TABLESPACE pg_default;
         ALTER TABLE places ADD detail scratch;
         CREATE INDEX dependent ON places (id) WHERE detail IS NULL",
    )?;
    let pause = testbed.arm_point("postgres.unlink.started", Action::Pause)?;
    let _commit = BackgroundScript::start_in(session, "COMMIT")?;
    pause.wait_for_hit(TIMEOUT)?;
    testbed.server.kill()?;
    drop(pause);
    testbed.server.start()?;
    assert_eq!(
        testbed
            .connect()?
            .count_rows("pg_class WHERE relname = 'dependent'")?,
        0
    );
    testbed.check_consistency()
}
