//! A server with more relations than descriptors.

use super::*;

const TABLE_COUNT: usize = 150;

/// Repeats `template` for each table number, which replaces `#`.
fn run_for_each_table(session: &mut Session, template: &str) -> Result<()> {
    let statements = (0..TABLE_COUNT).map(|index| template.replace('#', &index.to_string()));
    session.run_statement(&Vec::from_iter(statements).join(";"))
}

#[test]
fn shutdown_and_recovery_stay_within_the_descriptor_limit() -> Result<()> {
    let mut testbed = Testbed::start("autovacuum = off\nshared_buffers = 64MB")?;
    let mut session = testbed.connect()?;
    run_for_each_table(
        &mut session,
        "CREATE TABLE local_# (id int) TABLESPACE pg_default; CREATE TABLE stored_# (id int);
         CREATE UNLOGGED TABLE unlogged_# (id int)",
    )?;
    testbed.server.stop()?;
    testbed.server.set_descriptor_limit(128);
    let insert = "INSERT INTO stored_# VALUES (1); INSERT INTO unlogged_# VALUES (1);
                  INSERT INTO local_# VALUES (1)";
    testbed.server.start()?;
    session = testbed.connect()?;
    run_for_each_table(&mut session, insert)?;
    session.run_statement("CREATE TABLE created (id int)")?;
    testbed.server.stop()?;
    testbed.server.start()?;
    session = testbed.connect()?;
    assert_eq!(session.count_rows("unlogged_0")?, 1);
    run_for_each_table(&mut session, insert)?;
    testbed.server.kill_and_restart()?;
    assert_eq!(testbed.connect()?.count_rows("stored_0")?, 2);
    assert_eq!(testbed.server.count_resets(), 0);
    Ok(())
}
