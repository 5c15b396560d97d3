"""A standby cannot start after it has replayed the freeze of pg_tablespace and a truncation of the commit log.

Usage: standby-start-reads-truncated-commit-log.py [--control]. The control has a restartpoint before the stop.
"""

from restore_harness import IS_CONTROL, create_directory, run_main, start_testbed, wait_until

# One segment of pg_xact covers 1,048,576 transactions. With `local`, no call waits for the store.
CONSUME_XIDS = """DO $$ BEGIN SET synchronous_commit = local; COMMIT;
    FOR i IN 1..1060000 LOOP PERFORM pg_current_xact_id(); ROLLBACK; END LOOP; RESET synchronous_commit; END $$"""


def wait_for_replay(primary, standby):
    position = primary.query_value("SELECT pg_logical_emit_message(true, '', '')")
    wait_until(lambda: standby.query_value(f"SELECT pg_last_wal_replay_lsn() >= '{position}'"), 60, "replay")


def create_restartpoint(primary, standby):
    primary.run_sql("CHECKPOINT")
    wait_for_replay(primary, standby)
    standby.run_sql("CHECKPOINT")


def run_scenario():
    with start_testbed() as testbed:
        primary = testbed.create_server("primary").initialize()
        primary.run_sql("ALTER DATABASE template0 ALLOW_CONNECTIONS true", "CHECKPOINT")
        standby, location = testbed.create_server("standby"), create_directory(primary.directory / "local")
        standby.restore_directory(
            "--standby",
            *("--tablespace-mapping", f"{primary.tablespace}={standby.tablespace}"),
            *("--tablespace-mapping", f"{location}={standby.directory / 'local'}"),
        )
        standby.start_server()
        primary.run_sql(f"CREATE TABLESPACE local LOCATION '{location}'")
        primary.run_sql("CREATE TABLE items TABLESPACE pagestage AS SELECT 1 AS id", CONSUME_XIDS)
        create_restartpoint(primary, standby)
        # Autovacuum does the same to prevent a wraparound.
        for database in ("postgres", "template1", "template0"):
            primary.run_sql("VACUUM FREEZE", database=database)
        wait_for_replay(primary, standby)
        wait_until(lambda: not (standby.data / "pg_xact" / "0000").exists(), 10, "truncation of pg_xact")
        if IS_CONTROL:
            create_restartpoint(primary, standby)
        standby.stop_server("fast")
        if any(standby.try_start(20) for _ in range(3)):
            return False, f"the standby has started, and has {standby.query_value('SELECT count(*) FROM items')} row"
        print(standby.read_log()[-1200:])
        return True, f"three starts after a clean stop of the standby failed: {standby.list_errors()[-1]}"


run_main(run_scenario)
