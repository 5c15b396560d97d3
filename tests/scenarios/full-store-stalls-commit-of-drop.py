"""Usage: full-store-stalls-commit-of-drop.py [--control]

The store is full, and a client commits up to 500 rows per second with synchronous_commit = local. The operator drops 20 small tables, far within
the store's budget. Each drop must complete. --control leaves the client out. Requires root.
"""

import threading

from disks_harness import *

TABLE_COUNT = 20


def insert_rows(connection):
    try:
        connection.execute("SET synchronous_commit = local")
        while True:
            connection.execute("INSERT INTO events VALUES (1)")
            time.sleep(0.002)
    except psycopg.Error:
        pass


def run_drops(testbed):
    store = testbed.create_store(node_count=1, settings={}).start_nodes()
    server = testbed.create_server(store).initialize(
        {"shared_buffers": "256MB", "autovacuum": "off", "bgwriter_lru_maxpages": 0}
    )
    tables = [f"CREATE TABLE small_{index} AS SELECT 1" for index in range(TABLE_COUNT + 1)]
    server.run_sql("CREATE TABLE events (id int)", *tables, "CHECKPOINT")
    store.stop_processes()
    # The store is below this limit, and its budgets are practically unlimited.
    store.settings["replication.min_free_space"] = "1 PiB"
    store.write_configuration()
    store.start_node(0)
    time.sleep(3)
    if not IS_CONTROL:
        threading.Thread(target=insert_rows, args=(server.open_connection(),), daemon=True).start()
    for index in range(TABLE_COUNT):
        time.sleep(0.3)
        if result := server.try_sql("SET statement_timeout = '20s'", f"DROP TABLE small_{index}"):
            query = "SELECT wait_event, query FROM pg_stat_activity WHERE query LIKE 'DROP%'"
            log_step("waiting:", server.run_sql(query))
            return True, f"DROP TABLE small_{index} did not complete in 20 s: {result[:90]}"
    return False, f"{TABLE_COUNT} drops completed"


run_scenario(run_drops)
