"""The store is paused for longer than the client's timeout while a standby unpacks the base copy. The same start must
continue afterwards.

With --control the store keeps running.
"""

from restore_harness import *

# The encoding of pagestage_fault::Rule::once(Action::Pause). The process appends its ID on arrival.
PAUSE_RULE = bytes([0, 0, 0, 1]).ljust(64, b"\0")


def renew_base_copy(server):
    server.run_sql(
        "SELECT pg_logical_emit_message(true, '', repeat('x', 70000000))", "SELECT pg_switch_wal()", "CHECKPOINT"
    )
    statement = "SELECT value < 20e6 FROM pagestage_statistics WHERE name = 'restore_wal_bytes'"
    wait_until(lambda: server.query_value(statement), 60, "base copy")


def count_rows(server):
    with contextlib.suppress(psycopg.OperationalError):
        return server.query_value("SELECT count(*) FROM accounts")


def run_scenario():
    with start_testbed() as testbed:
        primary, standby = testbed.create_server("primary").initialize(), testbed.create_server("standby")
        primary.run_sql("CREATE EXTENSION pagestage")
        standby.restore_directory("--standby", f"--tablespace-mapping={primary.tablespace}={standby.tablespace}")
        primary.run_sql("CREATE TABLE accounts AS SELECT generate_series(1, 1000) AS id")
        renew_base_copy(primary)
        os.environ["PAGESTAGE_FAULT_DIR"] = str(create_directory(testbed.root / "faults"))
        pause_path = testbed.root / "faults/postgres.standby.files_removed"
        pause_path.write_bytes(PAUSE_RULE)
        shutil.chown(pause_path, "nobody", "nogroup")
        standby.run_control("start", "-W")
        wait_until(lambda: pause_path.stat().st_size > len(PAUSE_RULE), 60, "removal of the old files")
        if not IS_CONTROL:
            testbed.signal_store(signal.SIGSTOP)
        pause_path.unlink()
        pid_file = standby.data / "postmaster.pid"
        if not IS_CONTROL:
            message = "pagestage: waiting for the page store"
            wait_until(lambda: not pid_file.exists() or message in standby.read_log(), 90, "timeout of the read")
            testbed.signal_store(signal.SIGCONT)
        wait_until(lambda: not pid_file.exists() or count_rows(standby), 90, "end of the start")
        if not pid_file.exists():
            return True, f"the start fails: {standby.list_errors()[-1]}"
        row_count = count_rows(standby)
        return row_count != 1000, f"row_count={row_count} of 1000"


run_main(run_scenario)
