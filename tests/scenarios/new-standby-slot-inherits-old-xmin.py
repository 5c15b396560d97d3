"""Usage: new-standby-slot-inherits-old-xmin.py [--control]

A standby has a lagging logical slot in another database. The creation of a new slot is paused after it has reserved WAL. Meanwhile
the primary logs a snapshot, inserts a published row, removes the table from the publication and vacuums that catalog.
A valid slot that starts before the insertion must return the row. --control has no lagging slot.
"""

from postgres_harness import *

CREATE_SLOT = "CREATE_REPLICATION_SLOT {} LOGICAL pgoutput (SNAPSHOT 'nothing')"


def finish_creation(primary, thread):
    def is_finished():
        primary.run_sql("SELECT pg_log_standby_snapshot()", "SELECT pg_logical_emit_message(true, '', '')")
        return not thread.is_alive()

    wait_until(is_finished, 60, "creation of the slot")


def run_case():
    with Testbed() as testbed, contextlib.ExitStack() as cleanup:
        primary = testbed.create_primary({"wal_level": "logical"})
        primary.run_sql("CREATE TABLE events (id int)", "CREATE PUBLICATION exports FOR TABLE events", "VACUUM")
        standby = testbed.restore_server("standby")
        standby.wait_for_replay(primary)
        if not IS_CONTROL:
            other = standby.open_connection("template1", replication="database")
            finish_creation(primary, run_in_background(other, CREATE_SLOT.format("lagging")))
        standby.wait_for_replay(primary)
        # Unlike the SQL function, this command has no snapshot for which replay would wait.
        creator = standby.open_connection(replication="database")
        attached, paused = testbed.root / "attached", testbed.root / "paused"
        commands = [
            "handle all nostop noprint pass",
            "tbreak ReplicationSlotReserveWal",
            f"shell touch {attached}",
            "continue",
            "finish",
            f"shell touch {paused}",
        ]
        options = [part for command in commands for part in ("-ex", command)]
        debugger = subprocess.Popen(
            ["gdb", "-q", "-nx", "-p", str(creator.info.backend_pid), *options],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        cleanup.callback(debugger.wait)
        cleanup.callback(debugger.kill)
        wait_until(attached.exists, 120, "attach of gdb")
        thread = run_in_background(creator, CREATE_SLOT.format("changes"))
        wait_until(paused.exists, 60, "reservation of WAL")
        position = primary.get_value("SELECT pg_log_standby_snapshot()::text")
        primary.run_sql(
            "INSERT INTO events VALUES (1)", "ALTER PUBLICATION exports DROP TABLE events", "VACUUM pg_publication_rel"
        )
        standby.wait_for_replay(primary)
        debugger.communicate(b"detach\nquit\n", timeout=60)
        finish_creation(primary, thread)

        if standby.get_value(
            f"SELECT confirmed_flush_lsn > '{position}' FROM pg_replication_slots WHERE slot_name = 'changes'"
        ):
            return False, "the slot starts after the snapshot whose catalog rows are gone"
        row_count = standby.get_value(
            """SELECT count(*) FROM pg_logical_slot_get_binary_changes('changes', NULL, NULL, 'proto_version', '1',
               'publication_names', 'exports') WHERE get_byte(data, 0) = ascii('I')"""
        )
        return row_count != 1, f"the slot starts before the insertion, and returned row_count={row_count}"


run_script(run_case)
