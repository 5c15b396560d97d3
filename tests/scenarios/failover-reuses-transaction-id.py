"""Usage: failover-reuses-transaction-id.py [--control]

In a store outage, a client reads the ID of its transaction from `xmin`, and the machine is lost. The restored server must not report
that transaction as committed. With --control the client reads the ID with pg_current_xact_id(), before the outage.
"""

from disks_harness import *


def run_failover(testbed):
    store = testbed.create_store().start_nodes()
    primary = testbed.create_server(store).initialize({"autovacuum": "off"})
    primary.run_sql("CREATE TABLE payments (id int) TABLESPACE pg_default")
    client = primary.open_connection()
    client.execute("BEGIN")
    if IS_CONTROL:
        client.execute("SELECT pg_current_xact_id()")
    # The statement runs while the server still has its read lease.
    store.stop_processes()
    transaction_id = client.execute("INSERT INTO payments VALUES (1) RETURNING xmin::text").fetchone()[0]
    primary.kill_server()
    store.start_nodes()
    successor = testbed.restore_server(primary)
    require(successor.start_server(), "the restored server did not start")
    successor.run_sql(*["INSERT INTO payments VALUES (2)"] * 5)
    require(not successor.run_sql("SELECT 1 FROM payments WHERE id = 1"), "the transaction was not lost")
    status = successor.run_sql(f"SELECT pg_xact_status('{transaction_id}')")[0][0]
    return status != "aborted", f"the lost transaction {transaction_id} has the status {status}"


run_scenario(run_failover)
