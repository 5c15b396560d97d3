"""Usage: transaction-id-wait-blocks-large-drop.py [--control]

The store is below the default min_free_space. One client inserts single rows with synchronous_commit = off, and another one creates
temporary tables. Once both wait, the operator drops a 100 MB table. It frees more pages than are waiting, so the drop must complete.
--control leaves the second client out. Requires root.
"""

import threading

from disks_harness import *

TIMEOUT_S = 30


def repeat_statement(connection, statement, interval_s):
    try:
        connection.execute("SET synchronous_commit = off")
        while True:
            connection.execute(statement)
            time.sleep(interval_s)
    except psycopg.Error:
        pass


def run_drop(testbed):
    volume = testbed.create_volume("store", "tmpfs", 3000)
    store = testbed.create_store(
        node_count=1, settings={"database.retention": "2s"}, data_directories=[volume.path + "/data"]
    )
    store.start_nodes()
    settings = {"shared_buffers": "512MB", "autovacuum": "off", "bgwriter_lru_maxpages": 0, "max_wal_size": "1GB"}
    server = testbed.create_server(store).initialize(settings)
    server.run_sql(
        "CREATE TABLE events (id int)",
        "CREATE TABLE archive AS SELECT repeat('x', 1000) FROM generate_series(1, 100000)",
        "CHECKPOINT",
    )
    clients = [
        (
            server.open_connection(),
            "DO 'BEGIN FOR i IN 1..50 LOOP INSERT INTO events VALUES (i); COMMIT; END LOOP; END'",
            0,
        )
    ]
    if not IS_CONTROL:
        clients.append((server.open_connection(), "CREATE TEMPORARY TABLE scratch (id int) ON COMMIT DROP", 1))
    monitor = server.open_connection()
    subprocess.run(["mount", "-o", "remount,size=500m", volume.path], check=True)
    time.sleep(2)
    for arguments in clients:
        threading.Thread(target=repeat_statement, args=arguments, daemon=True).start()
    query = "SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'DO%' AND now() - query_start > '20s'"
    require(wait_until(lambda: monitor.execute(query).fetchone()[0], 150), "the writer did not stop")
    query = "SELECT wait_event, backend_xid, left(query, 30) FROM pg_stat_activity WHERE query ~ '^(DO|CREATE|DROP)'"
    log_step(monitor.execute("SELECT pg_current_snapshot()::text").fetchone(), monitor.execute(query).fetchall())
    threading.Timer(5, lambda: log_step(monitor.execute(query).fetchall())).start()
    result = server.try_sql(f"SET statement_timeout = '{TIMEOUT_S}s'", "DROP TABLE archive")
    return result != "", f"DROP TABLE archive: {result or 'completed'}"


run_scenario(run_drop)
