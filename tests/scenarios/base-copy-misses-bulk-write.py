"""Usage: base-copy-misses-bulk-write.py [--control]

A rewrite of a local table is paused between a WAL record and the write of its pages, while the primary tries to checkpoint and to
renew its base copy. A restored server must have all rows. --control leaves out the checkpoint.
"""

from debugger_harness import DebuggerPause
from postgres_harness import *

ROW_COUNT = 20_000
DELAY_QUERY = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'CheckpointDelayStart'"
RESTORE_SIZE_QUERY = "SELECT value FROM pagestage_statistics WHERE name = 'restore_wal_bytes'"


def run_case():
    with Testbed() as testbed, contextlib.ExitStack() as cleanup:
        primary = testbed.create_primary({"max_wal_size": "1GB"})
        primary.run_sql(
            "CREATE EXTENSION pagestage",
            "CREATE TABLE other (padding text)",
            "CREATE TABLE places (id int, padding text) TABLESPACE pg_default",
            f"INSERT INTO places SELECT n, repeat('x', 700) FROM generate_series(1, {ROW_COUNT}) n",
            "CHECKPOINT",
        )
        connection = primary.open_connection()
        pause = DebuggerPause(testbed, cleanup, connection, "rewrite_heap_tuple", "log_newpages", "mdextend")
        rewrite = pause.run_until_paused("VACUUM FULL places")
        # A base copy is due once the WAL exceeds the size of the local files.
        primary.run_sql("INSERT INTO other SELECT repeat('y', 900) FROM generate_series(1, 150000)")
        if not IS_CONTROL:
            run_in_background(primary.open_connection(), "CHECKPOINT")
            wait_until(
                lambda: primary.run_sql(DELAY_QUERY) or primary.get_value(RESTORE_SIZE_QUERY) < 1 << 20,
                120,
                "delayed checkpoint or new base copy",
            )
        pause.resume_backend()
        rewrite.join()
        primary.stop_server("immediate")
        row_count = testbed.restore_server("restored", is_standby=False).get_value("SELECT count(*) FROM places")
        return row_count != ROW_COUNT, f"the restored server has {row_count} of {ROW_COUNT} rows"


run_script(run_case)
