"""A standby's logical slot must return every change after its position, or not be valid."""

import os
import signal
import time
from concurrent.futures import wait

import pytest
from harness import SESSION_PROFILE, DebuggerPause, assert_correct, log_step, require_setup, wait_until

CREATE_SLOT = "CREATE_REPLICATION_SLOT {} LOGICAL pgoutput (SNAPSHOT 'nothing')"
CREATE_PUBLISHED_TABLE = ["CREATE TABLE events (id int)", "CREATE PUBLICATION exports FOR TABLE events"]
INSERT_AND_UNPUBLISH = ["INSERT INTO events VALUES (1)", "ALTER PUBLICATION exports DROP TABLE events"]


@pytest.fixture
def primary(testbed, small_log_cluster):
    return testbed.start_primary(small_log_cluster, SESSION_PROFILE, {"wal_level": "logical"})


def log_snapshot(primary):
    primary.run_sql("SELECT pg_log_standby_snapshot()", "SELECT pg_logical_emit_message(true, '', '')")


def finish_slot_creation(primary, creation):
    wait_until(lambda: log_snapshot(primary) or creation.done(), 60, "creation of the slot", 0.03)


def create_lagging_slot(primary, standby):
    creation = standby.spawn_statement(CREATE_SLOT.format("lagging"), "template1", replication="database")
    finish_slot_creation(primary, creation)


def assert_slot_has_insertion(standby):
    row_count = standby.query_value(
        """SELECT count(*) FROM pg_logical_slot_get_binary_changes('changes', NULL, NULL, 'proto_version', '1',
           'publication_names', 'exports') WHERE get_byte(data, 0) = ascii('I')"""
    )
    assert_correct(row_count == 1, f"the slot starts before the insertion, and returned row_count={row_count}")


def test_new_standby_slot_inherits_old_xmin(testbed, primary, is_control):
    """The standby has a lagging slot in another database. The creation of a new slot is paused after it has reserved
    WAL. Meanwhile the primary logs a snapshot, inserts a published row, removes the table from the publication and
    vacuums that catalog. The control has no lagging slot.
    """
    primary.run_sql(*CREATE_PUBLISHED_TABLE, "VACUUM")
    standby = testbed.start_standby(primary)
    standby.flush_and_replay(primary)
    if not is_control:
        create_lagging_slot(primary, standby)
    standby.flush_and_replay(primary)
    # Unlike the SQL function, the replication command has no snapshot for which replay would wait.
    connection = standby.open_connection(replication="database")
    pause = DebuggerPause(connection, "ReplicationSlotReserveWal", is_after_return=True)
    creation = pause.run_until_paused(CREATE_SLOT.format("changes"))
    position = primary.query_value("SELECT pg_log_standby_snapshot()::text")
    primary.run_sql(*INSERT_AND_UNPUBLISH, "VACUUM pg_publication_rel")
    standby.flush_and_replay(primary)
    pause.resume_backend()
    finish_slot_creation(primary, creation)

    query = f"SELECT confirmed_flush_lsn > '{position}' FROM pg_replication_slots WHERE slot_name = 'changes'"
    if standby.query_value(query):
        log_step("the slot starts after the snapshot whose catalog rows are gone")
    else:
        assert_slot_has_insertion(standby)


def test_synchronized_slot_inherits_old_xmin(testbed, primary, is_control):
    """The standby has a lagging slot in another database. pg_sync_replication_slots is paused after it has read the
    position of a failover slot. Meanwhile the primary inserts a published row, removes the table from the publication,
    advances the slot and vacuums that catalog. The standby is then promoted. The control has no lagging slot.
    """
    primary.run_sql(*CREATE_PUBLISHED_TABLE, "SELECT pg_create_physical_replication_slot('standby')", "VACUUM")
    settings = {
        "primary_conninfo": f"host={primary.directory} user=postgres dbname=postgres",
        "primary_slot_name": "standby",
    }
    standby = testbed.start_standby(primary, settings)
    standby.flush_and_replay(primary)
    if not is_control:
        create_lagging_slot(primary, standby)
    primary.run_sql("SELECT pg_create_logical_replication_slot('changes', 'pgoutput', failover => true)")
    standby.flush_and_replay(primary)

    # Replay does not wait for a snapshot in another database.
    connection = standby.open_connection("template1")
    # The synchronization requires this setting. Only its backend reloads it, as if the feedback had yet to arrive.
    standby.append_settings({"hot_standby_feedback": "on"})
    os.kill(connection.info.backend_pid, signal.SIGHUP)
    wait_until(lambda: connection.execute("SHOW hot_standby_feedback").fetchone() == ("on",), 60, "reload")
    pause = DebuggerPause(connection, "SyncReplicationSlots", "GetStandbyFlushRecPtr")
    synchronization = pause.run_until_paused("SELECT pg_sync_replication_slots()")
    primary.run_sql(*INSERT_AND_UNPUBLISH)
    for _ in range(3):
        log_snapshot(primary)
        primary.run_sql("SELECT pg_replication_slot_advance('changes', pg_current_wal_flush_lsn())")
    primary.run_sql("VACUUM pg_publication_rel")
    require_setup(primary.query_value("SELECT pg_relation_size('pg_publication_rel')") == 0, "the catalog has rows")
    standby.flush_and_replay(primary)
    pause.resume_backend()
    wait([synchronization])
    primary.stop_server("immediate")
    standby.request_promotion()
    wait_until(standby.is_primary, 60, "promotion")
    query = "SELECT 1 FROM pg_replication_slots WHERE slot_name = 'changes' AND NOT temporary AND NOT conflicting"
    if standby.run_sql(query):
        assert_slot_has_insertion(standby)
    else:
        require_setup("could not synchronize replication slot" in standby.read_log(), "the position was not refused")
        log_step("the standby refused the position whose catalog rows are gone")


@pytest.mark.known_issue
def test_temporary_table_invalidates_standby_slot(testbed, primary, is_control):
    """An application uses ON COMMIT DROP tables. No row that a slot in the same database needs is removed, so the slot
    must stay valid. The control runs the same transactions without the temporary table.
    """
    primary.run_sql("CREATE TABLE items AS SELECT 1 id", "VACUUM FREEZE")
    standby = testbed.start_standby(primary)
    standby.flush_and_replay(primary)
    creation = standby.spawn_statement("SELECT pg_create_logical_replication_slot('changes', 'pgoutput')")
    while not creation.done():
        primary.run_sql("SELECT pg_log_standby_snapshot()")
        time.sleep(0.1)
    statement = "SELECT pg_current_xact_id()" if is_control else "CREATE TEMP TABLE scratch (id int) ON COMMIT DROP"
    primary.run_sql(*[f"BEGIN; {statement}; COMMIT"] * 400)
    standby.flush_and_replay(primary)
    is_conflicting = standby.query_value("SELECT conflicting FROM pg_replication_slots")
    assert_correct(not is_conflicting, f"the slot has conflicting={is_conflicting}")
