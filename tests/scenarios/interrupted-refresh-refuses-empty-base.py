"""A standby is killed while it continues from the base copy, after it has removed its databases and before it has unpacked
the first one. It has no mount point and has lost no file, so its next start must repeat the refresh.

With --control the kill follows the refresh.
"""

from restore_harness import *


def renew_base_copy(server):
    server.run_sql(
        "SELECT pg_logical_emit_message(true, '', repeat('x', 70000000))", "SELECT pg_switch_wal()", "CHECKPOINT"
    )
    statement = "SELECT value < 20e6 FROM pagestage_statistics WHERE name = 'restore_wal_bytes'"
    wait_until(lambda: server.query_value(statement), 60, "base copy")


def pause_store_in_refresh(testbed, standby):
    """The refresh needs no store to remove the old files, and then waits for the first page of the base copy."""
    marker, deadline = standby.data / "pagestage/pagestage-incomplete", time.time() + 20
    standby.run_control("start", "-W")
    while not marker.exists():
        if time.time() > deadline:
            raise HarnessError("the refresh was not observed")
    testbed.signal_store(signal.SIGSTOP)
    wait_until(lambda: not any((standby.data / "pg_xact").iterdir()), 10, "removal of the old files")


def run_scenario():
    with start_testbed() as testbed:
        primary, standby = testbed.create_server("primary").initialize(), testbed.create_server("standby")
        primary.run_sql("CREATE EXTENSION pagestage", "CREATE TABLE accounts AS SELECT generate_series(1, 1000) AS id")
        renew_base_copy(primary)
        standby.restore_directory("--standby", f"--tablespace-mapping={primary.tablespace}={standby.tablespace}")
        standby.start_server().stop_server()
        # Leftover temporary files prolong the removal, so that the pause precedes its end.
        temporary_directory = create_directory(standby.data / "base/5/pgsql_tmp")
        for index in range(50000):
            (temporary_directory / f"pgsql_tmp1.{index}").touch()
        primary.run_sql("INSERT INTO accounts SELECT generate_series(1001, 2000)")
        renew_base_copy(primary)
        if IS_CONTROL:
            standby.start_server()
        else:
            pause_store_in_refresh(testbed, standby)
        standby.kill_server()
        testbed.signal_store(signal.SIGCONT)
        if not standby.try_start(20) and not standby.try_start(20):
            return True, f"every start fails: {standby.list_errors()[-1]}"
        row_count = standby.query_value("SELECT count(*) FROM accounts")
        return row_count != 2000, f"row_count={row_count} of 2000"


run_main(run_scenario)
