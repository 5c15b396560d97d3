"""A replaced primary that is cut off reports a table of its successor as missing, and accepts a role that was dropped.

Usage: replaced-primary-reports-missing-table.py [--control]. The control has no partition.
"""

import time

from history_harness import BackgroundCall, Network, Server, Store, run_script, wait_until

# Each statement, and the text of its stale answer.
STALE_ANSWERS = {
    "SELECT * FROM orders": "does not exist",
    "SELECT 'orders'::regclass": "does not exist",
    "COMMIT PREPARED 'payment'": "does not exist",
    "SELECT relname FROM pg_stat_user_tables": "prices",
    "SET ROLE clerk; SELECT current_user": "clerk",
}


def run_test(root, is_control):
    network, store = Network(), Store(root)
    previous = Server(store, 0).initialize_primary({"default_tablespace": "pagestage", "max_prepared_transactions": 1})
    previous.run_sql(
        "CREATE TABLE prices AS SELECT 1 AS price", "CREATE ROLE clerk", "SELECT * FROM pg_stat_user_tables"
    )
    successor = Server(store, 1)
    successor.restore_server("--standby")
    if not is_control:
        network.isolate_machine(previous.machine)
    successor.try_sql("SELECT pg_promote(false)")
    wait_until(lambda: successor.try_sql("SELECT pg_is_in_recovery()") == [(False,)], 90, "promotion")
    successor.run_sql(
        "CREATE TABLE orders ()", "DROP TABLE prices", "DROP ROLE clerk", "BEGIN", "PREPARE TRANSACTION 'payment'"
    )
    # Without a partition, the previous primary learns at its next heartbeat that it was replaced.
    time.sleep(5)
    stale = []
    for statement, text in STALE_ANSWERS.items():
        query = BackgroundCall(previous.try_sql, *statement.split("; "))
        if query.wait_for_completion(5) and text in str(query.result):
            stale.append(statement)
    return bool(stale), f"statements with a stale answer from the previous primary: {stale}"


run_script(run_test)
