"""Usage: blocked-read-ignores-recovery-conflict.py [--control]

The packets between a standby's backend and the store are dropped while it reads a page. Replay of a TRUNCATE must cancel that query
after max_standby_streaming_delay, also in a subtransaction. --control waits in pg_sleep instead.
"""

from concurrent.futures import ThreadPoolExecutor

from postgres_harness import *


def check_conflict(primary, standby, table, begin_statement):
    """Returns a description of the failure, or None."""
    connection = standby.open_connection()
    pid = connection.info.backend_pid
    connection.execute(f"{begin_statement}; SELECT * FROM {table} LIMIT 1")
    executor = ThreadPoolExecutor()
    with block_store(standby, pid):
        query = "SELECT pg_sleep(600)" if IS_CONTROL else f"SELECT count(*) FROM {table}"
        future = executor.submit(connection.execute, query)
        wait_query = f"SELECT 1 FROM pg_stat_activity WHERE pid = {pid} AND wait_event_type IN ('IO', 'Timeout')"
        wait_until(lambda: standby.run_sql(wait_query), 60, "wait of the query")
        primary.run_sql(f"TRUNCATE {table}")
        if not is_reached_within(future.done, 30):
            return f"the query of {table} still waits after 30 s"
        standby.wait_for_replay(primary)
    state = getattr(future.exception(), "sqlstate", None)
    return None if state == "40001" else f"the query of {table} ended with {future.exception()!r}"


def run_case():
    enter_network_namespace()
    with Testbed() as testbed:
        primary = testbed.create_primary()
        cases = [("places", "BEGIN"), ("events", "BEGIN; SAVEPOINT first")]
        for table, _ in cases:
            primary.run_sql(f"CREATE TABLE {table} AS SELECT n, repeat('x', 900) FROM generate_series(1, 20000) n")
        primary.run_sql("VACUUM", "CHECKPOINT")
        standby = testbed.restore_server("standby", {"max_standby_streaming_delay": "1s"})
        standby.wait_for_replay(primary)
        failures = [failure for case in cases if (failure := check_conflict(primary, standby, *case))]
        return bool(failures), "; ".join(failures) or "replay cancelled both queries"


run_script(run_case)
