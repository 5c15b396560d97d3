"""Queries and clients of a standby that conflict with replay."""

import contextlib
import time

import psycopg
import pytest
from harness import (
    SESSION_PROFILE,
    BugError,
    assert_correct,
    is_done_within,
    log_step,
    poll_until,
    require_setup,
    run_in_background,
    wait_until,
)
from harness.network import add_rules, block_connections, delete_rules

SHORT_DELAY = {"max_standby_streaming_delay": "1s"}
TIMEOUT_S = 60


@contextlib.contextmanager
def block_store(standby, pid):
    """Drops the packets of the connections of the backend `pid`, and of all new ones of `standby`."""
    block_connections([pid])
    add_rules("blocked", "output", [f"meta skgid {standby.group_id} tcp flags & (syn | ack) == syn drop"])
    yield
    delete_rules("blocked")


def poll_until_replayed(primary, standby):
    query = f"SELECT pg_last_wal_replay_lsn() >= '{primary.get_flush_position()}'"
    return bool(poll_until(lambda: standby.query_value(query), TIMEOUT_S))


def test_blocked_read_ignores_recovery_conflict(testbed, small_log_cluster, is_control):
    """The packets between a backend and the store are dropped while it reads a page. Replay of a TRUNCATE must cancel
    that query after max_standby_streaming_delay, also in a subtransaction. The control waits in pg_sleep instead.
    """
    primary = testbed.start_primary(small_log_cluster, SESSION_PROFILE)
    begin_statements = {"places": "BEGIN", "events": "BEGIN; SAVEPOINT first"}
    for table in begin_statements:
        primary.run_sql(f"CREATE TABLE {table} AS SELECT n, repeat('x', 900) FROM generate_series(1, 20000) n")
    primary.run_sql("VACUUM", "CHECKPOINT")
    standby = testbed.start_standby(primary, SHORT_DELAY)
    standby.flush_and_replay(primary)

    def check_conflict(table):
        connection = standby.open_connection()
        pid = connection.info.backend_pid
        connection.execute(f"{begin_statements[table]}; SELECT * FROM {table} LIMIT 1")
        with block_store(standby, pid):
            statement = "SELECT pg_sleep(600)" if is_control else f"SELECT count(*) FROM {table}"
            query = run_in_background(connection.execute, statement)
            activity = f"SELECT 1 FROM pg_stat_activity WHERE pid = {pid} AND wait_event_type IN ('IO', 'Timeout')"
            wait_until(lambda: standby.run_sql(activity), 60, "wait of the query")
            primary.run_sql(f"TRUNCATE {table}")
            if not is_done_within(query, 30):
                raise BugError(f"the query of {table} still waits after 30 s")
            standby.flush_and_replay(primary)
        error = query.exception()
        assert_correct(getattr(error, "sqlstate", None) == "40001", f"the query of {table} ended with {error!r}")

    for table in begin_statements:
        check_conflict(table)


def test_blocked_read_stalls_replay_of_same_page(testbed, small_log_cluster, is_control):
    """A backend's read of a page is blocked. The primary updates that page and truncates the table. Replay must cancel
    the query after max_standby_streaming_delay. The control updates another page.
    """
    primary = testbed.start_primary(small_log_cluster, SESSION_PROFILE)
    primary.run_sql("CREATE TABLE events AS SELECT n, repeat('x', 900) FROM generate_series(1, 8000) n")
    primary.run_sql("VACUUM", "CHECKPOINT")
    standby = testbed.start_standby(primary, SHORT_DELAY)
    standby.flush_and_replay(primary)
    connection = standby.open_connection()
    pid = connection.info.backend_pid
    connection.execute("SELECT * FROM events LIMIT 1")
    with block_store(standby, pid):
        query = run_in_background(connection.execute, "SELECT n FROM events WHERE ctid = '(800,1)'")
        activity = f"SELECT 1 FROM pg_stat_activity WHERE pid = {pid} AND wait_event_type = 'IO'"
        wait_until(lambda: standby.run_sql(activity), 60, "wait of the query")
        block = 500 if is_control else 800
        primary.run_sql(f"UPDATE events SET n = -n WHERE ctid = '({block},1)'", "TRUNCATE events")
        if is_done_within(query, 20):
            return
        wait_event = standby.query_value("SELECT wait_event FROM pg_stat_activity WHERE backend_type = 'startup'")
        require_setup(wait_event == "BufferIo", f"the startup process has wait_event={wait_event}")
        standby.run_sql(f"SELECT pg_cancel_backend({pid})")
        standby.flush_and_replay(primary)
    raise BugError("replay waited for the page until the query was cancelled")


@pytest.mark.duration(35)
def test_frozen_catalog_row_hides_rows(testbed, small_log_cluster, is_control):
    """A REPEATABLE READ transaction reads a table after the primary has deleted rows, rebuilt the index and run VACUUM
    FULL pg_class. It must see the rows of its snapshot, or be cancelled. The control has no VACUUM FULL.
    """
    primary = testbed.start_primary(small_log_cluster, SESSION_PROFILE)
    primary.run_sql(
        "CREATE TABLE places (id int PRIMARY KEY, name text)",
        "INSERT INTO places SELECT g, g FROM generate_series(1, 50000) g",
    )
    connection = testbed.start_standby(primary).open_connection()
    connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    connection.execute("SELECT 1")
    primary.run_sql("DELETE FROM places WHERE id <= 100", "REINDEX TABLE places")
    primary.run_sql("SELECT 1" if is_control else "VACUUM FULL pg_class")
    # A further statement on the primary could prune a catalog page, which conflicts with the snapshot 30 s later.
    time.sleep(3)
    try:
        counts = {
            key: connection.execute(f"SELECT count(name) FROM places WHERE {key} BETWEEN 1 AND 100").fetchone()[0]
            for key in ("id", "id + 0")
        }
    except psycopg.errors.SerializationFailure as error:
        log_step("recovery conflict:", error)
    else:
        assert_correct(set(counts.values()) == {100}, f"of 100 rows, one snapshot has {counts} by search key")


def open_sequence_cursor(server, is_control):
    connection = server.open_connection("stored")
    connection.execute("BEGIN")
    if not is_control:
        connection.execute("DECLARE state CURSOR FOR SELECT * FROM numbers")
        connection.execute("FETCH 1 FROM state")
    return connection


def test_sequence_cursor_blocks_replay(testbed, small_log_cluster, is_control):
    """A cursor pins the page of a sequence whose storage ALTER SEQUENCE replaces. That must stop neither a standby's
    replay nor a primary's checkpoints. In the control the cursors pin no page.
    """
    primary = testbed.start_primary(small_log_cluster, SESSION_PROFILE, SHORT_DELAY)
    primary.run_sql("CREATE DATABASE stored TABLESPACE pagestage")
    primary.run_sql("CREATE SEQUENCE numbers", database="stored")
    standby = testbed.start_standby(primary)
    standby.flush_and_replay(primary)
    with contextlib.closing(open_sequence_cursor(standby, is_control)):
        primary.run_sql("ALTER SEQUENCE numbers RESTART 100", database="stored")
        is_replayed = poll_until_replayed(primary, standby)
    assert_correct(is_replayed, f"with a cursor on the standby, is_replayed={is_replayed}")

    with open_sequence_cursor(primary, is_control) as connection:
        # This option keeps the storage, and must not wait for the cursor.
        primary.run_sql("SET lock_timeout = '1s'", "ALTER SEQUENCE numbers OWNED BY NONE", database="stored")
        file_number_query = "SELECT relfilenode FROM pg_class WHERE relname = 'numbers'"
        file_number = primary.query_value(file_number_query, "stored")
        alteration = primary.spawn_statement("ALTER SEQUENCE numbers RESTART 200", "stored")
        query = f"SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted) OR ({file_number_query}) <> {file_number}"
        wait_until(lambda: primary.query_value(query, "stored"), TIMEOUT_S, "lock wait or commit")
        is_checkpointed = is_done_within(primary.spawn_statement("CHECKPOINT"), TIMEOUT_S)
        assert_correct(is_checkpointed, f"with a cursor on the primary, is_checkpointed={is_checkpointed}")
        # The waiting statement must not deadlock with the reader.
        connection.execute("SELECT nextval('numbers')")
    is_done_within(alteration, TIMEOUT_S)
    last_value = primary.query_value("SELECT last_value FROM numbers", "stored")
    assert_correct(last_value == 200, f"after RESTART 200, last_value={last_value}")


LARGE_RESULT = b"SELECT * FROM items"
LARGE_ERROR = b"DO $$ BEGIN RAISE EXCEPTION '%', repeat('x', 2000000); END $$"


def open_blocked_client(server, statement):
    client = server.open_connection()
    client.pgconn.send_query(statement)
    client.pgconn.flush()
    query = f"SELECT wait_event FROM pg_stat_activity WHERE pid = {client.pgconn.backend_pid}"
    wait_until(lambda: server.query_value(query) == "ClientWrite", TIMEOUT_S, "blocked write")
    return client


def test_slow_client_blocks_database_drop(testbed, small_log_cluster, is_control):
    """Clients that do not read must not stop DROP DATABASE of another database, its replay, or a promotion that replays
    it. A client that is blocked in a result keeps its connection. One that is blocked in an error report, during which
    interrupts are held, loses it on a standby. The control drops no database.
    """
    primary = testbed.start_primary(small_log_cluster, SESSION_PROFILE, SHORT_DELAY)

    def assert_drop_completes(database):
        drop = primary.spawn_statement("SELECT" if is_control else f"DROP DATABASE {database}")
        is_dropped = is_done_within(drop, TIMEOUT_S)
        assert_correct(is_dropped, f"the database {database} has is_dropped={is_dropped}")

    primary.run_sql(
        "CREATE TABLE items AS SELECT repeat('x', 500) FROM generate_series(1, 20000)",
        "CREATE DATABASE replayed",
        "CREATE DATABASE pending",
    )
    standby = testbed.start_standby(primary)
    standby.flush_and_replay(primary)
    readers = [open_blocked_client(server, LARGE_RESULT) for server in (primary, standby)]
    failed_client = open_blocked_client(standby, LARGE_ERROR)
    assert_drop_completes("replayed")
    is_replayed = poll_until_replayed(primary, standby)
    assert_correct(is_replayed, f"DROP DATABASE has is_replayed={is_replayed}")
    row_counts = [reader.pgconn.get_result().ntuples for reader in readers]
    assert_correct(row_counts == [20000, 20000], f"the clients received row_counts={row_counts} of 20000")
    failed_client.close()

    standby.run_sql("SELECT pg_wal_replay_pause()")
    wait_until(lambda: standby.query_value("SELECT pg_get_wal_replay_pause_state()") == "paused", TIMEOUT_S, "pause")
    clients = [open_blocked_client(standby, statement) for statement in (LARGE_RESULT, LARGE_ERROR)]
    assert_drop_completes("pending")
    standby.request_promotion()
    is_promoted = poll_until(standby.is_primary, TIMEOUT_S)
    assert_correct(is_promoted, f"with {len(clients)} blocked clients, is_promoted={is_promoted}")
