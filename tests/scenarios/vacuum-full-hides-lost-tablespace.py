"""After VACUUM FULL, a standby starts without a tablespace's disk, and its promotion loses that tablespace's tables.

Usage: vacuum-full-hides-lost-tablespace.py [--control]. The control has no VACUUM FULL.
"""

import time

import psycopg
from restore_harness import IS_CONTROL, create_directory, run_main, start_testbed, wait_until


def wait_for_replay(primary, standby):
    position = primary.query_value("SELECT pg_logical_emit_message(true, '', '')")
    wait_until(lambda: standby.query_value(f"SELECT pg_last_wal_replay_lsn() >= '{position}'"), 60, "replay")


def run_scenario():
    with start_testbed() as testbed:
        primary, standby = testbed.create_server("primary").initialize(), testbed.create_server("standby")
        location, standby_location = create_directory(primary.directory / "local"), standby.directory / "local"
        standby.restore_directory(
            "--standby",
            *("--tablespace-mapping", f"{primary.tablespace}={standby.tablespace}"),
            *("--tablespace-mapping", f"{location}={standby_location}"),
        )
        standby.start_server()
        primary.run_sql(f"CREATE TABLESPACE local LOCATION '{location}'")
        primary.run_sql("CREATE TABLE items TABLESPACE local AS SELECT generate_series(1, 1000) AS id", "CHECKPOINT")
        wait_for_replay(primary, standby)
        standby.run_sql("CHECKPOINT")
        if not IS_CONTROL:
            # pg_tablespace is shared, so this rewrites it from any database.
            primary.run_sql("VACUUM FULL", database="template1")
        primary.run_sql("CREATE DATABASE reports TABLESPACE local")
        wait_for_replay(primary, standby)
        standby.stop_server()
        # The machine restarts without mounting the disk, which leaves an empty mount point.
        standby_location.rename(standby.directory / "unmounted")
        create_directory(standby_location)
        if not standby.try_start(20):
            if "mount its disk" not in standby.list_errors()[-1]:
                raise RuntimeError(standby.list_errors())
            return False, "the start without the tablespace is refused"
        primary.stop_server()
        standby.run_sql("SELECT pg_promote()", "CHECKPOINT")
        time.sleep(4)
        standby.destroy_machine()
        standby.restore_directory()
        standby.start_server()
        try:
            row_count = standby.query_value("SELECT count(*) FROM items")
        except psycopg.errors.UndefinedFile as error:
            return (
                True,
                f"the standby started without its tablespace, and a restore after its promotion lacks a table: {error}",
            )
        return row_count != 1000, f"the restored table has {row_count} of 1000 rows"


run_main(run_scenario)
