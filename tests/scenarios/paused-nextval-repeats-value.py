"""Usage: paused-nextval-repeats-value.py [--control]

nextval finds a clean buffer, and is paused after it has decided to log nothing. A checkpoint runs meanwhile. A restored server
must not return the committed value again. --control leaves out the checkpoint.
"""

from debugger_harness import DebuggerPause
from postgres_harness import *

EVICT_QUERY = """SELECT pg_buffercache_evict(bufferid) FROM pg_buffercache
                 WHERE relfilenode = pg_relation_filenode('ids')"""
LOCK_WAIT_QUERY = "SELECT 1 FROM pg_stat_activity WHERE backend_type = 'checkpointer' AND wait_event = 'BufferContent'"


def run_case():
    with Testbed() as testbed, contextlib.ExitStack() as cleanup:
        primary = testbed.create_primary()
        # A sequence is always in its database's tablespace.
        primary.run_sql("CREATE DATABASE orders TABLESPACE pagestage")
        connection = primary.open_connection("orders")
        connection.execute("CREATE EXTENSION pg_buffercache; CREATE SEQUENCE ids; CREATE TABLE events (id bigint)")
        primary.run_sql("CHECKPOINT")
        connection.execute("INSERT INTO events VALUES (nextval('ids'))")
        wait_until(lambda: not primary.run_sql(EVICT_QUERY, database="orders"), 60, "eviction of the sequence")
        pause = DebuggerPause(testbed, cleanup, connection, "nextval_internal", "GetRedoRecPtr", "MarkBufferDirty")
        threads = [pause.run_until_paused("INSERT INTO events VALUES (nextval('ids'))")]
        if not IS_CONTROL:
            threads.append(run_in_background(primary.open_connection(), "CHECKPOINT"))
            wait_until(
                lambda: not threads[1].is_alive() or primary.run_sql(LOCK_WAIT_QUERY),
                120,
                "completed or waiting checkpoint",
            )
        pause.resume_backend()
        for thread in threads:
            thread.join()
        primary.stop_server("immediate")
        restored = testbed.restore_server("restored", is_standby=False)
        committed_values = restored.get_value("SELECT array_agg(id ORDER BY id) FROM events", database="orders")
        assert committed_values == [1, 2], committed_values
        next_value = restored.get_value("SELECT nextval('ids')", database="orders")
        return next_value in committed_values, f"nextval returned {next_value} after {committed_values}"


run_script(run_case)
