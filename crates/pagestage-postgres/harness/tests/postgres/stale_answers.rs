//! The server gives no answer that a failover has outdated, or can undo.

use pagestage_fault::{Action, ArmedFault};
use pagestage_postgres_harness::TIMEOUT;

use super::outages::wait_for_event;
use super::unstored_wal::pause_heartbeats;
use super::*;

fn expire_read_lease(testbed: &Testbed) -> Result<ArmedFault> {
    let pause = pause_heartbeats(testbed)?;
    thread::sleep(pagestage_proto::READ_LEASE_DURATION);
    Ok(pause)
}

#[test]
fn results_and_errors_that_depend_on_catalogs_wait_for_the_read_lease() -> Result<()> {
    let testbed = Testbed::start("autovacuum = off")?;
    let mut session = testbed.connect()?;
    session.run_script(
        "CREATE TABLE prices (price int); CREATE ROLE clerk; CREATE TYPE color AS ENUM ('red');
         CREATE FUNCTION get_price() RETURNS int RETURN 1;
         CREATE VIEW pagestage_prices AS SELECT 1",
    )?;
    let mut client = postgres::Config::new()
        .host_path(testbed.server.get_directory())
        .user("postgres")
        .connect(postgres::NoTls)?;
    let prepared_query = client.prepare("TABLE prices")?;
    let prepared_monitoring = client.prepare("TABLE pg_locks")?;
    client.query(&prepared_query, &[])?;
    let pause = expire_read_lease(&testbed)?;

    let mut statements = vec![
        "TABLE absent",
        "SELECT absent FROM prices",
        "SELECT 'absent'::regclass",
        "SELECT get_absent()",
        "COMMIT PREPARED 'absent'",
        "SET ROLE absent",
        "SET ROLE clerk",
        "SET SESSION AUTHORIZATION clerk",
        "SET default_tablespace = pagestage",
        "SELECT set_config('role', 'clerk', true)",
        "SELECT 'clerk'::regrole",
        "SELECT 'red'::color",
        "SELECT current_schema",
        "SELECT format_type(16384, NULL)",
        "SELECT pg_get_userbyid(10)",
        "SELECT pg_relation_size('prices')",
        "SELECT get_price() FROM pg_stat_activity",
        "SELECT FROM pg_locks JOIN pg_class ON oid = relation",
        "SELECT FROM pg_locks WHERE EXISTS (SELECT FROM pg_roles)",
        "TABLE pg_stat_user_tables",
        "TABLE pagestage_prices",
        "EXPLAIN SELECT 'red'::color",
        "DO 'BEGIN NULL; END'",
    ];
    statements.retain(|statement| {
        let mut session = testbed.connect().unwrap();
        session
            .run_statement("SET statement_timeout = 300")
            .unwrap();
        !(session.expect_error(statement))
            .is_ok_and(|error| *error.code() == SqlState::QUERY_CANCELED)
    });
    assert!(statements.is_empty(), "{statements:?} did not wait");

    client.query(&prepared_monitoring, &[])?;
    client.batch_execute("SET statement_timeout = '1s'")?;
    let results = [
        client.query(&prepared_query, &[]).map(drop),
        client.prepare("TABLE prices").map(drop),
    ];
    for result in results {
        assert_eq!(result.unwrap_err().code(), Some(&SqlState::QUERY_CANCELED));
    }

    session.run_script(
        "SET statement_timeout = '30s'; SELECT pg_reload_conf(), version(), pg_current_wal_lsn();
         SELECT state, count(*), max(now() - query_start)::text, string_agg(pid || ' ' || usename, ',')
         FROM pg_stat_activity WHERE query_start > now() - interval '1h' AND pid IN (1, 2) OR true
         GROUP BY state ORDER BY 2; TABLE pagestage_builds; TABLE pg_stat_replication; RESET ALL",
    )?;
    let failure = BackgroundScript::start(&testbed, "TABLE absent")?;
    let condition = format!("pid = {}", failure.pid);
    wait_for_event(&mut session, &condition, "DataFileRead")?;
    drop(pause);
    assert_eq!(failure.join_error()?, SqlState::UNDEFINED_TABLE);
    assert_eq!(testbed.server.count_resets(), 0);
    Ok(())
}

#[test]
fn logins_wait_for_the_read_lease_except_those_of_operators() -> Result<()> {
    let testbed = Testbed::start("max_connections = 8\nsuperuser_reserved_connections = 3")?;
    let mut session = testbed.connect()?;
    session.run_script("CREATE ROLE clerk LOGIN; CREATE ROLE monitor LOGIN IN ROLE pg_monitor")?;
    let run_psql = |connection: &str| {
        let mut command = testbed.server.create_client_command("psql");
        run_command(command.args(["--command=TABLE pg_locks", "--dbname", connection]))
    };
    let pause = expire_read_lease(&testbed)?;
    run_psql("dbname=postgres user=monitor")?;
    for login in ["user=clerk", "user=absent", "dbname=absent"] {
        let connection = format!("dbname=postgres connect_timeout=2 {login}");
        assert_fails_with(run_psql(&connection), "timeout expired");
    }
    // Each login keeps its slot after its client's timeout.
    retry_until_ok(|| {
        let error = run_psql("dbname=postgres connect_timeout=2 user=clerk").unwrap_err();
        ensure!(format!("{error:#}").contains("slots are reserved"), error);
        Ok(())
    })?;
    retry_until_ok(|| testbed.connect())?;
    drop(pause);
    retry_until_ok(|| run_psql("dbname=postgres user=clerk"))?;
    assert_eq!(testbed.server.count_resets(), 0);
    Ok(())
}

#[test]
fn exit_waits_for_the_store_only_if_it_drops_a_permanent_object() -> Result<()> {
    let testbed = Testbed::start("autovacuum = off\nshared_buffers = 64MB")?;
    let mut session = testbed.connect()?;
    let dependents = [
        "ALTER TABLE @ ALTER id SET DEFAULT pg_temp.get_one()",
        "ALTER TABLE @ ADD CHECK (id >= pg_temp.get_one())",
        "CREATE POLICY visible ON @ USING (id = pg_temp.get_one())",
        "CREATE TRIGGER audit BEFORE UPDATE ON @ FOR EACH ROW WHEN (pg_temp.get_one() = 1)
         EXECUTE FUNCTION suppress_redundant_updates_trigger()",
        "CREATE RULE audit AS ON DELETE TO @ DO ALSO SELECT pg_temp.get_one()",
        "CREATE FUNCTION @_copy() RETURNS int RETURN pg_temp.get_one()",
    ];
    let create_owner = |table: &str, script: &str| -> Result<(i32, Session)> {
        let mut owner = testbed.connect()?;
        owner.run_script(&format!(
            "CREATE FUNCTION pg_temp.get_one() RETURNS int RETURN 1;
             CREATE TABLE {table} (id int PRIMARY KEY, name text); {}",
            script.replace('@', table)
        ))?;
        Ok((owner.query_value("SELECT pg_backend_pid()")?, owner))
    };
    let owners = (dependents.iter().enumerate())
        .map(|(index, script)| create_owner(&format!("public.kept_{index}"), script))
        .collect::<Result<Vec<_>>>()?;
    let (temporary_pid, temporary_owner) = create_owner("pg_temp.scratch", &dependents.join(";"))?;
    testbed.begin_outage()?;
    for (pid, owner) in owners {
        drop(owner);
        wait_for_event(&mut session, &format!("pid = {pid}"), "SyncRep")?;
    }
    drop(temporary_owner);
    let activity = format!("SELECT FROM pg_stat_activity WHERE pid = {temporary_pid}");
    wait_until(&mut session, &format!("NOT EXISTS ({activity})"))?;
    let functions = "pg_proc WHERE proname = 'get_one'";
    assert_eq!(session.count_rows(functions)?, dependents.len() as i64);
    testbed.cluster.up()?;
    wait_until(&mut session, &format!("count(*) = 0 FROM {functions}"))?;
    assert_eq!(testbed.server.count_resets(), 0);
    Ok(())
}

#[test]
fn autovacuum_waits_for_the_store_if_an_orphan_has_a_permanent_dependent() -> Result<()> {
    let mut testbed =
        Testbed::start("autovacuum = off\nautovacuum_naptime = 1\nshared_buffers = 64MB")?;
    let mut owner = testbed.connect()?;
    owner.run_script(
        "CREATE TEMPORARY TABLE scratch (id int); CREATE FUNCTION get_id(scratch) RETURNS int RETURN 1",
    )?;
    testbed.server.kill()?;
    testbed.server.start()?;
    let mut session = testbed.connect()?;
    testbed.begin_outage()?;
    session.run_script("ALTER SYSTEM SET autovacuum = on; SELECT pg_reload_conf()")?;
    let is_dropped = "NOT EXISTS (SELECT FROM pg_proc WHERE proname = 'get_id')";
    let waiter = "SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
    wait_until(&mut session, &format!("{is_dropped} OR EXISTS ({waiter})"))?;
    assert!(!session.query_value::<bool>(&format!("SELECT {is_dropped}"))?);
    testbed.cluster.up()?;
    wait_until(&mut session, is_dropped)
}

#[test]
fn build_has_no_id_until_the_store_knows_it() -> Result<()> {
    let (testbed, mut session) = start_with_items("shared_buffers = 64MB")?;
    testbed.begin_outage()?;
    let pause = testbed.arm_point("postgres.build.pages_written", Action::Pause)?;
    let build = BackgroundScript::start(&testbed, "CREATE INDEX ON items (name)")?;
    pause.wait_for_hit(TIMEOUT)?;
    let build_id: Option<String> = session.query_value("SELECT build_id FROM pagestage_builds")?;
    assert_eq!(build_id, None);
    testbed.cluster.up()?;
    wait_until(&mut session, "build_id IS NOT NULL FROM pagestage_builds")?;
    drop(pause);
    build.join()
}

#[test]
fn statement_timeout_ends_the_lease_wait_of_a_deferred_trigger_and_an_early_error() -> Result<()> {
    let testbed = Testbed::start("autovacuum = off")?;
    let mut session = testbed.connect()?;
    session.run_script(
        "CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (1);
         CREATE TABLE children (id int REFERENCES parents INITIALLY DEFERRED);
         BEGIN; INSERT INTO children VALUES (1); SET statement_timeout = '2s'",
    )?;
    let mut client = postgres::Config::new()
        .host_path(testbed.server.get_directory())
        .user("postgres")
        .connect(postgres::NoTls)?;
    let deallocated_query = client.prepare("SELECT 1")?;
    client.batch_execute("DEALLOCATE ALL; SET statement_timeout = '2s'")?;
    let _pause = expire_read_lease(&testbed)?;
    let requests = thread::spawn(move || -> Result<_> {
        let error = client.query(&deallocated_query, &[]).unwrap_err();
        let commit_error = session.expect_error("COMMIT")?;
        Ok([error.code().cloned(), Some(commit_error.code().clone())])
    });
    retry_until_ok(|| {
        ensure!(requests.is_finished(), "a request is still waiting");
        Ok(())
    })?;
    for code in requests.join().expect("the thread does not panic")? {
        assert_eq!(code, Some(SqlState::QUERY_CANCELED));
    }
    Ok(())
}

#[test]
fn suspended_portal_waits_for_the_read_lease() -> Result<()> {
    let testbed = Testbed::start("autovacuum = off")?;
    testbed.connect()?.run_script(
        "CREATE TABLE prices AS SELECT 1 AS price;
         CREATE FUNCTION get_price() RETURNS int LANGUAGE sql AS 'SELECT price FROM prices'",
    )?;
    let mut client = postgres::Config::new()
        .host_path(testbed.server.get_directory())
        .user("postgres")
        .connect(postgres::NoTls)?;
    let mut transaction = client.transaction()?;
    let portal = transaction.bind("SELECT get_price() FROM generate_series(1, 9)", &[])?;
    transaction.query_portal(&portal, 1)?;
    let _pause = expire_read_lease(&testbed)?;
    transaction.batch_execute("SET statement_timeout = '1s'")?;
    let error = transaction.query_portal(&portal, 1).unwrap_err();
    assert_eq!(error.code(), Some(&SqlState::QUERY_CANCELED));
    Ok(())
}

#[test]
fn authentication_timeout_ends_a_login_to_a_missing_database() -> Result<()> {
    let testbed = Testbed::start("authentication_timeout = 5s")?;
    let _pause = expire_read_lease(&testbed)?;
    let mut command = testbed.server.create_client_command("psql");
    command.args(["--command=", "--dbname=dbname=absent connect_timeout=60"]);
    assert_fails_with(run_command(&mut command), "canceling");
    Ok(())
}

#[test]
fn exit_with_a_temporary_range_type_does_not_wait_for_the_store() -> Result<()> {
    let testbed = Testbed::start("autovacuum = off\nshared_buffers = 64MB")?;
    let (mut session, mut owner) = (testbed.connect()?, testbed.connect()?);
    owner.run_statement("CREATE TYPE pg_temp.span AS RANGE (subtype = int)")?;
    let pid: i32 = owner.query_value("SELECT pg_backend_pid()")?;
    testbed.begin_outage()?;
    drop(owner);
    let activity = format!("SELECT FROM pg_stat_activity WHERE pid = {pid}");
    wait_until(&mut session, &format!("NOT EXISTS ({activity})"))?;
    assert_eq!(session.count_rows("pg_type WHERE typname = 'span'")?, 0);
    Ok(())
}
