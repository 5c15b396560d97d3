"""Usage: slow-client-blocks-database-drop.py [--control]

Clients that do not read must not stop DROP DATABASE of another database, its replay, or a promotion that replays it.
A client that is blocked in a result keeps its connection. One that is blocked in an error report, during which interrupts
are held, loses it on a standby. With --control no database is dropped.
"""

from postgres_harness import IS_CONTROL, Testbed, is_reached_within, run_in_background, run_script, wait_until

TIMEOUT = 60
ROW_COUNT = 20000
LARGE_RESULT = b"SELECT * FROM items"
LARGE_ERROR = b"DO $$ BEGIN RAISE EXCEPTION '%', repeat('x', 2000000); END $$"


def open_blocked_client(server, statement):
    client = server.open_connection()
    client.pgconn.send_query(statement)
    client.pgconn.flush()
    query = f"SELECT wait_event FROM pg_stat_activity WHERE pid = {client.pgconn.backend_pid}"
    wait_until(lambda: server.get_value(query) == "ClientWrite", TIMEOUT, "a blocked write")
    return client


def is_database_dropped(primary, name):
    thread = run_in_background(primary.open_connection(), "SELECT" if IS_CONTROL else f"DROP DATABASE {name}")
    thread.join(TIMEOUT)
    return not thread.is_alive()


def run_case():
    with Testbed() as testbed:
        primary = testbed.create_primary({"max_standby_streaming_delay": "1s", "autovacuum": "off"})
        primary.run_sql(
            f"CREATE TABLE items AS SELECT repeat('x', 500) FROM generate_series(1, {ROW_COUNT})",
            "CREATE DATABASE replayed",
            "CREATE DATABASE pending",
        )
        standby = testbed.restore_server("standby")
        standby.wait_for_replay(primary)
        readers = [open_blocked_client(server, LARGE_RESULT) for server in (primary, standby)]
        failed_client = open_blocked_client(standby, LARGE_ERROR)
        if not is_database_dropped(primary, "replayed"):
            return True, "the primary's DROP DATABASE waits for a client"
        position = primary.get_value("SELECT pg_current_wal_flush_lsn()::text")
        if not is_reached_within(
            lambda: standby.get_value(f"SELECT pg_last_wal_replay_lsn() >= '{position}'"), TIMEOUT
        ):
            return True, "the replay of DROP DATABASE waits for a client"
        row_counts = [reader.pgconn.get_result().ntuples for reader in readers]
        if row_counts != [ROW_COUNT] * 2:
            return True, f"the clients received row_counts={row_counts}, expected {ROW_COUNT} each"
        failed_client.close()

        standby.run_sql("SELECT pg_wal_replay_pause()")
        wait_until(lambda: standby.get_value("SELECT pg_get_wal_replay_pause_state()") == "paused", TIMEOUT, "a pause")
        clients = [open_blocked_client(standby, statement) for statement in (LARGE_RESULT, LARGE_ERROR)]
        is_dropped = is_database_dropped(primary, "pending")
        standby.request_promotion()
        is_promoted = is_reached_within(standby.is_primary, TIMEOUT)
        for client in clients:
            client.close()
        return not (is_dropped and is_promoted), f"is_dropped={is_dropped}, is_promoted={is_promoted}"


run_script(run_case)
