"""The primary prepares a transaction with 10000 locks, and recovers it after a crash. Its machine is then lost. A standby
with the same settings must be promoted.

With --control the transaction has 5000 locks.
"""

from restore_harness import *


def run_scenario():
    with start_testbed() as testbed:
        primary = testbed.create_server("primary").initialize("max_prepared_transactions = 5")
        standby = testbed.create_server("standby")
        standby.restore_directory("--standby", f"--tablespace-mapping={primary.tablespace}={standby.tablespace}")
        standby.start_server()
        primary.run_sql(
            "BEGIN",
            f"SELECT count(pg_advisory_xact_lock(key)) FROM generate_series(1, {5000 if IS_CONTROL else 10000}) AS key",
            "CREATE TABLE accounts AS SELECT 1",
            "PREPARE TRANSACTION 'pending'",
        )
        primary.stop_server("immediate")
        primary.start_server()
        primary.destroy_machine()
        standby.run_control("promote", "-W")
        wait_until(
            lambda: (
                "promotion is refused" in standby.read_log() or not standby.query_value("SELECT pg_is_in_recovery()")
            ),
            40,
            "promotion",
        )
        if warnings := [line for line in standby.read_log().splitlines() if "locks need" in line]:
            return True, f"the promotion is refused: {warnings[0]}"
        standby.run_sql("COMMIT PREPARED 'pending'")
        return False, "the standby is promoted"


run_main(run_scenario)
