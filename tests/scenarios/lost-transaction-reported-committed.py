"""Usage: lost-transaction-reported-committed.py [--control]

Two clients ask for pg_current_xact_id(), one before and one after the primary is cut off from the store. Each sends COMMIT once it
has its id, and the primary is killed. After the promotion and 10 other commits, pg_xact_status of each id that a client has received
must be "committed" if and only if its row exists. A client without an id must be waiting for the store at the kill.
--control has no partition.
"""

from postgres_harness import *

WAIT_TIMEOUT_S = 30 if IS_CONTROL else 2


def run_case():
    enter_network_namespace()
    with Testbed() as testbed:
        primary = testbed.create_primary()
        primary.run_sql("CREATE TABLE payments (id int)")
        standby = testbed.restore_server("standby")
        clients = {1: primary.open_connection(), 2: primary.open_connection()}
        primary.run_sql("INSERT INTO payments VALUES (0)")
        standby.wait_for_replay(primary)
        for client in clients.values():
            client.execute("BEGIN")
            client.execute("SELECT FROM payments")
        transaction_ids = {}

        def insert_payment(payment_id):
            statement = f"INSERT INTO payments VALUES ({payment_id}) RETURNING pg_current_xact_id()::text"
            transaction_ids[payment_id] = clients[payment_id].execute(statement).fetchone()[0]

        def commit_late_payment():
            with contextlib.suppress(psycopg.OperationalError):
                insert_payment(2)
                clients[2].execute("COMMIT")

        wait_query = f"SELECT wait_event IN ('SyncRep', 'DataFileRead') FROM pg_stat_activity WHERE pid = {clients[2].info.backend_pid}"
        insert_payment(1)
        if not IS_CONTROL:
            primary.set_partition(True)
        late_payment = threading.Thread(target=commit_late_payment, daemon=True)
        late_payment.start()
        run_in_background(clients[1], "COMMIT").join(WAIT_TIMEOUT_S)
        late_payment.join(WAIT_TIMEOUT_S)
        wait_until(
            lambda: 2 in transaction_ids or (not IS_CONTROL and primary.get_value(wait_query)),
            30,
            "the id of client 2, or its wait for the store",
        )
        primary.kill_server()
        late_payment.join(30)
        standby.promote_server()
        standby.run_sql(*["INSERT INTO payments VALUES (3)"] * 10)
        outcomes = {
            transaction_id: (
                standby.get_value(f"SELECT pg_xact_status('{transaction_id}')"),
                standby.get_value(f"SELECT count(*) FROM payments WHERE id = {payment_id}"),
            )
            for payment_id, transaction_id in transaction_ids.items()
        }
        has_bug = any((status == "committed") != (row_count == 1) for status, row_count in outcomes.values())
        return has_bug, f"(status, row count) of each transaction whose id a client has received: {outcomes}"


run_script(run_case)
