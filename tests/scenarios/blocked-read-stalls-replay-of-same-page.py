"""Usage: blocked-read-stalls-replay-of-same-page.py [--control]

A standby backend's read of a page is blocked. The primary updates that page and truncates the table. Replay must cancel the query
after max_standby_streaming_delay. --control updates another page.
"""

from concurrent.futures import ThreadPoolExecutor

from postgres_harness import *


def run_case():
    enter_network_namespace()
    with Testbed() as testbed:
        primary = testbed.create_primary()
        primary.run_sql("CREATE TABLE events AS SELECT n, repeat('x', 900) FROM generate_series(1, 8000) n")
        primary.run_sql("VACUUM", "CHECKPOINT")
        standby = testbed.restore_server("standby", {"max_standby_streaming_delay": "1s"})
        standby.wait_for_replay(primary)
        connection = standby.open_connection()
        pid = connection.info.backend_pid
        connection.execute("SELECT * FROM events LIMIT 1")
        with block_store(standby, pid):
            future = ThreadPoolExecutor().submit(connection.execute, "SELECT n FROM events WHERE ctid = '(800,1)'")
            wait_query = f"SELECT 1 FROM pg_stat_activity WHERE pid = {pid} AND wait_event_type = 'IO'"
            wait_until(lambda: standby.run_sql(wait_query), 60, "wait of the query")
            block = 500 if IS_CONTROL else 800
            primary.run_sql(f"UPDATE events SET n = -n WHERE ctid = '({block},1)'", "TRUNCATE events")
            if is_reached_within(future.done, 20):
                return False, "replay cancelled the query"
            wait_event = standby.get_value("SELECT wait_event FROM pg_stat_activity WHERE backend_type = 'startup'")
            if wait_event != "BufferIo":
                raise RuntimeError(f"the startup process has wait_event={wait_event}")
            standby.run_sql(f"SELECT pg_cancel_backend({pid})")
            standby.wait_for_replay(primary)
        return True, "replay waited for the page until the query was cancelled"


run_script(run_case)
