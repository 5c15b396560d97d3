"""Concurrent sessions of a primary."""

import collections
import re
import signal
import time

import psycopg
import pytest
from harness import (
    DISK_PROFILE,
    SESSION_PROFILE,
    BugError,
    DebuggerPause,
    assert_correct,
    collect_output,
    poll_until,
    require_setup,
    run_in_background,
    spawn_program,
    wait_until,
)


@pytest.mark.known_issue
def test_alter_sequence_deadlocks_with_dump(testbed, small_log_cluster, is_control):
    """pg_dump starts while a migration alters a sequence and then its table. Both must succeed, as in stock PostgreSQL.
    In the control the migration calls setval instead of ALTER SEQUENCE.
    """
    primary = testbed.start_primary(small_log_cluster, SESSION_PROFILE)
    primary.run_sql("CREATE TABLE items (id serial, name text)", "INSERT INTO items (name) VALUES ('first')")
    migration = primary.open_connection()
    migration.execute("BEGIN")
    migration.execute("SELECT setval('items_id_seq', 9)" if is_control else "ALTER SEQUENCE items_id_seq AS bigint")
    dump = spawn_program("pg_dump", "-h", primary.directory, "-U", "postgres", "postgres")
    query = "SELECT count(*) FROM pg_locks WHERE NOT granted"
    wait_until(lambda: dump.poll() is not None or primary.query_value(query), 30, "end or lock wait of the dump")
    is_committed = True
    try:
        migration.execute("ALTER TABLE items ALTER id TYPE bigint")
        migration.execute("COMMIT")
    except psycopg.errors.DeadlockDetected:
        is_committed = False
    migration.close()
    result = collect_output(dump, 60)
    require_setup(result.returncode == 0 or "deadlock detected" in result.stderr, f"pg_dump failed: {result.stderr}")
    assert_correct(
        result.returncode == 0 and is_committed,
        f"pg_dump exited with {result.returncode} ({result.stderr[:400]!r}); is_committed={is_committed}",
    )


@pytest.mark.known_issue
def test_paused_truncation_ignores_termination(testbed, small_log_cluster, is_control):
    """A VACUUM is paused between the admission of its truncation and its WAL record. The store fails, and another
    session writes more WAL than the node's log holds. The VACUUM continues, and must end when it is terminated. The
    control writes no such WAL.
    """
    settings = {"pagestage.log_capacity": "64kB", "shared_buffers": "128MB"}
    primary = testbed.start_primary(small_log_cluster, SESSION_PROFILE, settings)
    primary.run_sql("CREATE TABLE queue AS SELECT generate_series(1, 10000) AS id", "DELETE FROM queue WHERE id > 1")
    vacuum, writer = primary.open_connection(), primary.open_connection()
    pid = vacuum.info.backend_pid
    pause = DebuggerPause(vacuum, "RelationTruncate", "XLogBeginInsert")
    pause.run_until_paused("VACUUM queue")
    writer.execute("BEGIN")
    small_log_cluster.signal_store_nodes(signal.SIGSTOP)
    if not is_control:
        writer.execute("SELECT pg_logical_emit_message(false, '', repeat('x', 32000000), true)")
    writer.execute(f"SELECT pg_terminate_backend({pid})")
    pause.resume_backend()
    activity = f"SELECT wait_event FROM pg_stat_activity WHERE pid = {pid}"
    if not poll_until(lambda: not primary.run_sql(activity), 15):
        wait_event = primary.query_value(activity)
        require_setup(wait_event == "DataFileTruncate", f"the backend has wait_event={wait_event}")
        raise BugError("the terminated VACUUM still waits in its truncation")


def test_sequence_reader_gets_no_row(testbed, small_store, is_control):
    """SELECT from a sequence runs beside ALTER SEQUENCE. It must return one row. The control calls setval instead."""
    primary = testbed.start_primary(small_store, DISK_PROFILE)
    primary.run_sql("CREATE DATABASE stored TABLESPACE pagestage")
    primary.run_sql("CREATE SEQUENCE numbers", database="stored")
    outcomes, deadline = collections.Counter(), time.monotonic() + 12

    def read_sequence():
        with primary.open_connection("stored") as connection:
            while time.monotonic() < deadline:
                try:
                    outcomes[f"{len(connection.execute('SELECT last_value FROM numbers').fetchall())} rows"] += 1
                except psycopg.Error as error:
                    outcomes[f"{error.sqlstate} " + re.sub(r"\d+", "N", str(error))[:70]] += 1

    readers = [run_in_background(read_sequence) for _ in range(2)]
    change_count = 0
    with primary.open_connection("stored") as connection:
        while time.monotonic() < deadline:
            connection.execute("SELECT setval('numbers', 5)" if is_control else "ALTER SEQUENCE numbers RESTART 5")
            change_count += 1
            time.sleep(0.005)
    for reader in readers:
        reader.result()
    assert_correct(set(outcomes) == {"1 rows"}, f"change_count={change_count}; reads: {dict(outcomes)}")
