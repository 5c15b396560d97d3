"""A restored server cannot start if vacuum truncated the commit log during the last checkpoint before its base copy.

Usage: restore-reads-truncated-commit-log.py [--control]. The control vacuums before that checkpoint.
"""

import time

from restore_harness import IS_CONTROL, create_directory, run_main, start_testbed, wait_until

# One segment of pg_xact covers 1,048,576 transactions. With `local`, no call waits for the store.
CONSUME_XIDS = """DO $$ BEGIN SET synchronous_commit = local; COMMIT;
    FOR i IN 1..1060000 LOOP PERFORM pg_current_xact_id(); ROLLBACK; END LOOP; RESET synchronous_commit; END $$"""


def freeze_databases(primary):
    # Autovacuum does the same to prevent a wraparound.
    for database in ("postgres", "template1", "template0"):
        primary.run_sql("VACUUM FREEZE", database=database)
    wait_until(lambda: not (primary.data / "pg_xact" / "0000").exists(), 10, "truncation of pg_xact")


def run_scenario():
    with start_testbed() as testbed:
        primary = testbed.create_server("primary").initialize("checkpoint_timeout = 30s\nshared_buffers = 128MB")
        primary.run_sql("ALTER DATABASE template0 ALLOW_CONNECTIONS true")
        primary.run_sql("CREATE TABLE items (id int) TABLESPACE pagestage")
        primary.run_sql(f"CREATE TABLESPACE spare LOCATION '{create_directory(primary.directory / 'spare')}'")
        primary.run_sql(CONSUME_XIDS, "CHECKPOINT", "INSERT INTO items SELECT generate_series(1, 100000)")
        # This WAL makes the next checkpoint renew the base copy.
        primary.run_sql("SELECT pg_logical_emit_message(false, '', repeat('x', 1 << 20)) FROM generate_series(1, 100)")
        if IS_CONTROL:
            freeze_databases(primary)

        # An ordinary spread checkpoint begins after checkpoint_timeout.
        def count_starts():
            return primary.read_log().count("checkpoint starting: time")

        start_count = count_starts()
        wait_until(lambda: count_starts() > start_count, 40, "start of a checkpoint")
        time.sleep(1)
        if not IS_CONTROL:
            freeze_databases(primary)
        wait_until(
            lambda: "checkpoint complete" in primary.read_log().rsplit("checkpoint starting", 1)[1], 40, "its end"
        )
        time.sleep(4)
        for _ in range(2):
            primary.destroy_machine()
            primary.restore_directory()
            print("pg_xact of the base copy:", sorted(path.name for path in (primary.data / "pg_xact").iterdir()))
            if primary.try_start(30):
                return False, f"the restored server has {primary.query_value('SELECT count(*) FROM items')} rows"
        return True, f"two restores gave a server that cannot start: {primary.list_errors()[-1]}"


run_main(run_scenario)
