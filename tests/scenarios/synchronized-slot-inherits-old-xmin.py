"""Usage: synchronized-slot-inherits-old-xmin.py [--control]

A standby has a lagging logical slot in another database. pg_sync_replication_slots is paused after it has read the position of a
failover slot. Meanwhile the primary inserts a published row, removes the table from the publication, advances the slot and vacuums
that catalog. If the promoted standby has a valid slot before the insertion, it must return the row. --control has no lagging slot.
"""

from debugger_harness import DebuggerPause
from postgres_harness import *

ADVANCE_SLOT = "SELECT pg_replication_slot_advance('changes', pg_current_wal_flush_lsn())"
SLOT_QUERY = "SELECT 1 FROM pg_replication_slots WHERE slot_name = 'changes' AND NOT temporary AND NOT conflicting"


def log_snapshot(primary):
    primary.run_sql("SELECT pg_log_standby_snapshot()", "SELECT pg_logical_emit_message(true, '', '')")


def run_case():
    with Testbed() as testbed, contextlib.ExitStack() as cleanup:
        primary = testbed.create_primary({"wal_level": "logical"})
        primary.run_sql(
            "CREATE TABLE events (id int)",
            "CREATE PUBLICATION exports FOR TABLE events",
            "SELECT pg_create_physical_replication_slot('standby')",
            "VACUUM",
        )
        settings = {
            "primary_conninfo": f"host={primary.directory} user=postgres dbname=postgres",
            "primary_slot_name": "standby",
            "hot_standby_feedback": "on",
        }
        standby = testbed.restore_server("standby", settings)
        standby.wait_for_replay(primary)
        if not IS_CONTROL:
            other = standby.open_connection("template1", replication="database")
            thread = run_in_background(other, "CREATE_REPLICATION_SLOT lagging LOGICAL pgoutput (SNAPSHOT 'nothing')")
            wait_until(lambda: log_snapshot(primary) or not thread.is_alive(), 60, "creation of the lagging slot")
        primary.run_sql("SELECT pg_create_logical_replication_slot('changes', 'pgoutput', failover => true)")
        standby.wait_for_replay(primary)

        # Replay does not wait for a snapshot in another database.
        connection = standby.open_connection("template1")
        pause = DebuggerPause(testbed, cleanup, connection, "SyncReplicationSlots", "GetStandbyFlushRecPtr")
        thread = pause.run_until_paused("SELECT pg_sync_replication_slots()")
        primary.run_sql("INSERT INTO events VALUES (1)", "ALTER PUBLICATION exports DROP TABLE events")
        for _ in range(3):
            log_snapshot(primary)
            primary.run_sql(ADVANCE_SLOT)
        primary.run_sql("VACUUM pg_publication_rel")
        assert primary.get_value("SELECT pg_relation_size('pg_publication_rel')") == 0
        standby.wait_for_replay(primary)
        pause.resume_backend()
        thread.join()
        primary.stop_server("immediate")
        standby.promote_server()
        if not standby.run_sql(SLOT_QUERY):
            assert "could not synchronize replication slot" in standby.read_log()
            return False, "the standby refused the position whose catalog rows are gone"
        row_count = standby.get_value(
            """SELECT count(*) FROM pg_logical_slot_get_binary_changes('changes', NULL, NULL, 'proto_version', '1',
               'publication_names', 'exports') WHERE get_byte(data, 0) = ascii('I')"""
        )
        return row_count != 1, f"the slot starts before the insertion, and returned row_count={row_count}"


run_script(run_case)
