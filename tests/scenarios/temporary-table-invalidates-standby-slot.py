"""With wal_level = logical, an application uses ON COMMIT DROP tables. A standby's slot in the same database must stay valid.

No row that the slot needs is removed.
--control runs the same transactions without the temporary table.
"""

import time

from postgres_harness import IS_CONTROL, Testbed, run_in_background, run_script

TRANSACTION_COUNT = 400


def run_case():
    with Testbed() as testbed:
        primary = testbed.create_primary({"wal_level": "logical"})
        primary.run_sql("CREATE TABLE items AS SELECT 1 id", "VACUUM FREEZE")
        standby = testbed.restore_server("standby")
        standby.wait_for_replay(primary)
        create_slot = "SELECT pg_create_logical_replication_slot('changes', 'pgoutput')"
        thread = run_in_background(standby.open_connection(), create_slot)
        while thread.is_alive():
            primary.run_sql("SELECT pg_log_standby_snapshot()")
            time.sleep(0.1)
        statement = "SELECT pg_current_xact_id()" if IS_CONTROL else "CREATE TEMP TABLE scratch (id int) ON COMMIT DROP"
        with primary.open_connection() as session:
            for _ in range(TRANSACTION_COUNT):
                session.execute(f"BEGIN; {statement}; COMMIT")
        standby.wait_for_replay(primary)
        is_invalid = standby.get_value("SELECT conflicting FROM pg_replication_slots")
        return is_invalid, f"the slot has conflicting={is_invalid}"


run_script(run_case)
