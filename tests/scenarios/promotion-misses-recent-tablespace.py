"""A promotion's check misses that a new tablespace's directory is that of one created since the last restartpoint.

Usage: promotion-misses-recent-tablespace.py [--control]. The control has a restartpoint between the two creations.
"""

import contextlib
import time

import psycopg
from restore_harness import IS_CONTROL, create_directory, run_main, start_testbed, wait_until


def wait_for_replay(primary, standby):
    position = primary.query_value("SELECT pg_logical_emit_message(true, '', '')")
    wait_until(lambda: standby.query_value(f"SELECT pg_last_wal_replay_lsn() >= '{position}'"), 60, "replay")


def can_commit(server):
    with contextlib.suppress(psycopg.Error):
        server.run_sql(
            "SET statement_timeout = '3s'", "CREATE TABLE IF NOT EXISTS probe (id int)", "INSERT INTO probe VALUES (1)"
        )
        return True
    return False


def run_scenario():
    with start_testbed() as testbed:
        primary, standby = testbed.create_server("primary").initialize(), testbed.create_server("standby")
        first, second = (create_directory(primary.directory / name) for name in ("first", "second"))
        standby.restore_directory(
            "--standby",
            *("--tablespace-mapping", f"{primary.tablespace}={standby.tablespace}"),
            *("--tablespace-mapping", f"{first}={standby.directory / 'local'}"),
            *("--tablespace-mapping", f"{second}={standby.directory / 'local'}"),
        )
        standby.start_server()
        primary.run_sql(f"CREATE TABLESPACE first LOCATION '{first}'", "CREATE TABLE earlier () TABLESPACE first")
        if IS_CONTROL:
            primary.run_sql("CHECKPOINT")
        wait_for_replay(primary, standby)
        if IS_CONTROL:
            standby.run_sql("CHECKPOINT")
        standby.run_sql("SELECT pg_wal_replay_pause()")
        wait_until(lambda: standby.query_value("SELECT pg_get_wal_replay_pause_state()") == "paused", 10, "pause")
        primary.run_sql(f"CREATE TABLESPACE second LOCATION '{second}'")
        with contextlib.suppress(psycopg.Error):
            standby.run_sql("SELECT pg_promote(true, 15)")
        time.sleep(5)
        if can_commit(primary) or can_commit(standby):
            return False, "one server commits"
        if (primary.try_start(15) and can_commit(primary)) or (standby.try_start(15) and can_commit(standby)):
            return False, "one server commits after a start"
        print("primary:", primary.list_errors()[-1])
        return True, f"the primary is fenced, and neither server starts: {standby.list_errors()[-1]}"


run_main(run_scenario)
