"""Usage: paused-truncation-ignores-termination.py [--control]

A VACUUM is paused between the admission of its truncation and its WAL record. The store fails, and another session writes more
WAL than the node's log holds. The VACUUM continues, and must end when it is terminated. --control writes no such WAL.
"""

from debugger_harness import DebuggerPause
from postgres_harness import *


def run_case():
    with Testbed() as testbed, contextlib.ExitStack() as cleanup:
        server = testbed.create_primary({"pagestage.log_capacity": "64kB", "shared_buffers": "128MB"})
        server.run_sql("CREATE TABLE queue AS SELECT generate_series(1, 10000) AS id", "DELETE FROM queue WHERE id > 1")
        vacuum, writer = server.open_connection(), server.open_connection()
        pid = vacuum.info.backend_pid
        pause = DebuggerPause(testbed, cleanup, vacuum, "RelationTruncate", "XLogBeginInsert")
        pause.run_until_paused("VACUUM queue")
        writer.execute("BEGIN")
        for index in range(3):
            testbed.signal_store_node(index, signal.SIGSTOP)
            cleanup.callback(testbed.signal_store_node, index, signal.SIGCONT)
        if not IS_CONTROL:
            writer.execute("SELECT pg_logical_emit_message(false, '', repeat('x', 32000000), true)")
        writer.execute(f"SELECT pg_terminate_backend({pid})")
        pause.resume_backend()
        activity = f"SELECT wait_event FROM pg_stat_activity WHERE pid = {pid}"
        if is_reached_within(lambda: not server.run_sql(activity), 15):
            return False, "the terminated VACUUM has exited"
        wait_event = server.get_value(activity)
        if wait_event != "DataFileTruncate":
            raise RuntimeError(f"the backend has wait_event={wait_event}")
        return True, "the terminated VACUUM still waits in its truncation"


run_script(run_case)
