"""Usage: older-wal-disk-starts-corrupt.py [--control] [--stock]

pg_wal is a link to its own disk, which is copied after a checkpoint. While the store is paused, a transaction deletes the rows of
a local table, and never commits. After a crash, the copy replaces the WAL disk. The server must refuse to start, or have all rows.
With --control the WAL disk is not replaced. With --stock the server does not load the extension.
"""

import shutil
import signal
import subprocess
import sys

import psycopg
from restore_harness import IS_CONTROL, is_process_running, run_main, start_testbed, wait_until

ROW_COUNT = 50000
IS_STOCK = "--stock" in sys.argv


def run_scenario():
    with start_testbed() as testbed:
        server = testbed.create_server("server")
        wal_disk, wal_copy = server.directory / "wal", server.directory / "wal-copy"
        settings = "shared_buffers = 4MB\nautovacuum = off\ncheckpoint_timeout = 1h"
        if IS_STOCK:
            server.run_initdb("--waldir", wal_disk).append_settings(settings)
            server.start_server()
        else:
            server.initialize(settings, initdb_flags=["--waldir", wal_disk])
        server.run_sql(
            f"CREATE TABLE accounts AS SELECT g AS id, repeat('x', 200) FROM generate_series(1, {ROW_COUNT}) g",
            "VACUUM FREEZE accounts",
            "CREATE TABLE events (id int)",
            "CHECKPOINT",
            "INSERT INTO events VALUES (0)",
        )
        session = server.open_connection()
        store_pids = [int((testbed.cluster / f"store-{node}" / "pid").read_text()) for node in range(3)]
        testbed.signal_store(signal.SIGSTOP)
        subprocess.run(["cp", "-a", wal_disk, wal_copy], check=True)
        # The table exceeds shared_buffers, so the statement writes most of its changed pages.
        session.execute("BEGIN; DELETE FROM accounts")
        server.kill_server()
        if not IS_CONTROL:
            shutil.rmtree(wal_disk)
            wal_copy.rename(wal_disk)
        # The paused nodes must not read the requests in their socket buffers.
        testbed.signal_store(signal.SIGKILL)
        wait_until(lambda: not any(map(is_process_running, store_pids)), 60, "exit of the store nodes")
        testbed.start_store()

        if not server.try_start():
            print(server.list_errors()[-1:])
            server.destroy_machine()
            server.restore_directory()
            server.start_server()
        try:
            server.run_sql(*["INSERT INTO events VALUES (1)"] * 10)
            row_count = server.query_value("SELECT count(*) FROM accounts")
        except psycopg.Error as error:
            return True, f"the start was accepted, and a query fails: {' '.join(str(error).split())}"
    return row_count != ROW_COUNT, f"the server has {row_count} of {ROW_COUNT} committed rows"


run_main(run_scenario)
