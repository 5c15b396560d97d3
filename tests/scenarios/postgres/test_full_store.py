"""The store, or one of its nodes, runs out of space while PostgreSQL uses it."""

import contextlib
import signal
import time

import psycopg
import pytest
from harness import (
    DISK_PROFILE,
    RETAINED_LOG_SETTINGS,
    SMALL_SEGMENT_PROFILE,
    SMALL_STORE_SETTINGS,
    BugError,
    FaultPause,
    assert_correct,
    keep_volumes_full,
    log_step,
    poll_until,
    require_setup,
    run_in_background,
    wait_until,
)
from harness.workloads import create_random_rows, renew_base_copy_by_switches

# Dirty pages then stay in the buffers.
NO_BACKGROUND_WRITES = {"autovacuum": "off", "bgwriter_lru_maxpages": 0}


def repeat_statement(connection, synchronous_commit, statement, interval_s):
    connection.execute(f"SET synchronous_commit = {synchronous_commit}")
    while True:
        with contextlib.suppress(psycopg.errors.DiskFull):
            connection.execute(statement)
        time.sleep(interval_s)


def is_growth_refused(server):
    try:
        server.run_sql("INSERT INTO events SELECT WHERE false")
    except psycopg.errors.DiskFull:
        return True
    return False


@pytest.mark.duration(60)
def test_base_copy_fills_store_at_start(testbed, is_control):
    """A healthy store has less space above min_free_space than a base copy needs. A server that is restored with a
    tablespace mapping must accept connections. In the control the store has space for the copy.
    """
    min_free_mib, timeout_s = 64, 60
    volume = testbed.create_tmpfs("store-0", 2048)
    settings = {"replication.min_free_space": f"{min_free_mib} MiB", "bulk.min_free_space": f"{min_free_mib} MiB"}
    store = testbed.create_store(1, settings).start_cluster()
    # A checkpoint during the load could store a base copy so large that the remaining WAL makes no further one due.
    primary = testbed.start_primary(store, DISK_PROFILE, {"autovacuum": "off", "max_wal_size": "1GB"})
    primary.run_sql("CREATE EXTENSION pagestage")
    # The rows stay in local files, so each base copy has them.
    create_random_rows(primary, 100000, 1000)
    renew_base_copy_by_switches(primary)
    volume.set_size(volume.get_used_bytes() + ((min_free_mib + (1024 if is_control else 20)) << 20))
    store.wait_until_healthy()
    successor = testbed.create_peer("successor", primary).restore_successor(primary)
    if successor.try_start(timeout_s):
        return
    require_setup(successor.is_running(), f"the restored server exited: {successor.get_last_error()}")
    status = store.run_cli("cluster", "status").stdout
    require_setup("full" in status, f"the start waits although the store has space: {status}")
    volume.set_size(volume.get_used_bytes() + (1024 << 20))
    require_setup(successor.poll_until_ready(), "the start did not continue with more space")
    raise BugError(f"the restored server accepted no connection for {timeout_s} s, until the store had more space")


@pytest.mark.parametrize(
    ("size_mib", "must_fill"),
    [
        # The disk has room for the live data and the Raft log, about 115 MiB, and for min_free_space.
        pytest.param(200, True, id="sufficient_disk"),
        pytest.param(140, False, id="small_disk", marks=pytest.mark.duration(40)),
    ],
)
def test_full_follower_cannot_reach_drop(testbed, is_control, size_mib, must_fill):
    """One follower fills completely, and must catch up once a drop has expired. The control gives it a large disk."""
    volume = testbed.create_tmpfs("store-2", 1000 if is_control else size_mib)
    store = testbed.create_store(settings={**SMALL_STORE_SETTINGS, "database.retention": "15s"}).start_cluster()
    server = testbed.start_primary(store, DISK_PROFILE)
    create_random_rows(server, 1000, 1600)
    statement = "CREATE TABLE large AS SELECT payload FROM generate_series(1, 100), random_rows"
    result = server.try_sql(statement, "CHECKPOINT", timeout_s=40)
    log_step("load:", result or "succeeded", f"free_mib={volume.get_free_mib():.1f}")
    if must_fill and not is_control:
        # The follower stops short of its last bytes, so another program takes them and the released reserve.
        keep_volumes_full(volume)
        wait_until(lambda: volume.get_free_mib() < 1, 30, "full disk of the follower", 0.1)
    server.try_sql(
        "SELECT pg_cancel_backend(pid) FROM pg_stat_activity"
        " WHERE pid <> pg_backend_pid() AND backend_type = 'client backend'"
    )
    server.try_sql("DROP TABLE IF EXISTS large", "CHECKPOINT", timeout_s=20)

    def has_recovered():
        return volume.get_free_mib() > 30 and not any(
            group["lagging_replicas"] for group in store.get_status()["groups"]
        )

    is_recovered = poll_until(has_recovered, 70, 1)
    assert_correct(
        is_recovered, f"after the drop, is_recovered={is_recovered} and free_mib={volume.get_free_mib():.1f}"
    )


def test_full_store_blocks_database_drop(testbed, is_control):
    """The store is below the default min_free_space. DROP DATABASE must still complete. The control runs DROP TABLE
    instead, on the same full store.
    """
    volume = testbed.create_tmpfs("store-0/data", 3072)
    store = testbed.create_store(1, {**RETAINED_LOG_SETTINGS, "database.retention": "2s"}).start_cluster(timeout_s=90)
    server = testbed.start_primary(store, SMALL_SEGMENT_PROFILE, {"shared_buffers": "256MB", **NO_BACKGROUND_WRITES})
    server.run_sql(
        "SET default_tablespace = pagestage",
        "CREATE TABLE events (payload text)",
        "CREATE DATABASE other TABLESPACE pagestage",
        "CHECKPOINT",
        "INSERT INTO events SELECT repeat('x', 1000) FROM generate_series(1, 50000)",
    )
    volume.set_size(500 << 20)
    wait_until(lambda: is_growth_refused(server), 30, "refusal of an insertion")
    statement = "DROP TABLE events" if is_control else "DROP DATABASE other"
    result = server.try_sql(statement, timeout_s=30)
    require_setup(result in ("", "TIMEOUT"), f"{statement}: {result}")
    assert_correct(result == "", f"{statement}: {result or 'completed'}")


def test_full_store_stalls_commit_of_drop(testbed, is_control):
    """The store is full, and a client deletes up to 500 rows per second with synchronous_commit = local. The operator
    drops 20 small tables. Each drop must complete. The control has no such client.
    """
    table_count = 20
    store = testbed.create_store(1).start_cluster()
    server = testbed.start_primary(store, DISK_PROFILE, {"shared_buffers": "256MB", **NO_BACKGROUND_WRITES})
    creations = [f"CREATE TABLE small_{index} AS SELECT 1" for index in range(table_count + 1)]
    server.run_sql("CREATE TABLE events AS SELECT generate_series(1, 20000) AS id", *creations, "CHECKPOINT")
    store.stop_node(0)
    store.settings["replication.min_free_space"] = "1 PiB"
    store.start_nodes(0)
    time.sleep(3)
    if not is_control:
        deletion = "DELETE FROM events WHERE ctid = (SELECT ctid FROM events LIMIT 1)"
        run_in_background(repeat_statement, server.open_connection(), "local", deletion, 0.002)
    for index in range(table_count):
        time.sleep(0.3)
        if error := server.try_sql("SET statement_timeout = '20s'", f"DROP TABLE small_{index}"):
            raise BugError(f"DROP TABLE small_{index} did not complete in 20 s: {error}")


def test_transaction_id_wait_blocks_large_drop(testbed, is_control):
    """The store is below the default min_free_space. One client takes transaction IDs without waiting, and
    another one creates temporary tables. After more IDs than a server assigns without the store, the operator drops
    a 100 MB table, which must complete. The control has no second client.
    """
    volume = testbed.create_tmpfs("store-0", 3000)
    store = testbed.create_store(1, {"database.retention": "2s"}).start_cluster()
    settings = {"shared_buffers": "512MB", "max_wal_size": "1GB", **NO_BACKGROUND_WRITES}
    server = testbed.start_primary(store, DISK_PROFILE, settings)
    server.run_sql(
        "CREATE TABLE events (id int)",
        "CREATE TABLE archive AS SELECT repeat('x', 1000) FROM generate_series(1, 100000)",
        "CHECKPOINT",
    )
    assignments = "DO 'BEGIN FOR i IN 1..50 LOOP PERFORM txid_current(); COMMIT; END LOOP; END'"
    clients = [(server.open_connection(), assignments, 0)]
    if not is_control:
        clients.append((server.open_connection(), "CREATE TEMPORARY TABLE scratch (id int) ON COMMIT DROP", 1))
    monitor = server.open_connection()
    volume.set_size(500 << 20)
    wait_until(lambda: is_growth_refused(server), 30, "refusal of an insertion")
    query = "SELECT txid_snapshot_xmax(txid_current_snapshot())"
    last_id = monitor.execute(query).fetchone()[0] + 70000
    for connection, statement, interval_s in clients:
        run_in_background(repeat_statement, connection, "off", statement, interval_s)
    wait_until(lambda: monitor.execute(query).fetchone()[0] > last_id, 150, "assignment of the IDs", 0.1)
    error = server.try_sql("SET statement_timeout = '30s'", "DROP TABLE archive")
    assert_correct(not error, f"DROP TABLE archive: {error or 'completed'}")


@pytest.mark.duration(40)
def test_store_fills_after_restore_fence(testbed, is_control):
    """The store falls below min_free_space after a restore has fenced the primary, and before it writes the control
    page. Either the primary or the restored server must be able to drop a table. In the control the store has space.
    """
    store = testbed.create_store(1).start_cluster()
    server = testbed.start_primary(store, DISK_PROFILE, {"autovacuum": "off"})
    server.run_sql("CREATE EXTENSION pagestage", "CREATE TABLE events AS SELECT 1")
    renew_base_copy_by_switches(server)
    before_fence = FaultPause("postgres.restore.files_written")
    after_fence = FaultPause("postgres.restore.directory_emptied")
    restore = run_in_background(testbed.create_peer("successor", server).restore_successor, server)
    before_fence.wait_for_arrival(120)
    # The restore reaches the second fault point only if the base copy has been replaced.
    renew_base_copy_by_switches(server)
    before_fence.resume_process()
    after_fence.wait_for_arrival(120)
    # A running node would notice a full disk only at its next periodic measurement.
    store.stop_node(0, signal.SIGTERM)
    if not is_control:
        store.settings["replication.min_free_space"] = "1 PiB"
    store.start_nodes(0)
    after_fence.resume_process()
    if error := restore.exception():
        require_setup("answer" in str(error), f"the restore's error is {error}")
    else:
        server = restore.result()
        server.try_start()
    is_dropped = poll_until(lambda: server.try_sql("DROP TABLE IF EXISTS events", timeout_s=45) == "", 45, 0.1)
    assert_correct(is_dropped, f"is_dropped={is_dropped} after a restore with error={error}")
