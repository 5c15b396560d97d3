"""Usage: lost-transaction-reported-committed.py [--control] [--stock]

A client records pg_current_xact_id() and sends COMMIT to a primary that is cut off from the store and then killed. After the
promotion and 10 other commits, pg_xact_status of that id must not be "committed" unless its row exists. --control has no
partition. --stock uses a synchronous streaming standby without the extension, whose WAL sender is paused.
"""

from postgres_harness import *

IS_STOCK = "--stock" in sys.argv


def run_case():
    enter_network_namespace()
    with Testbed() as testbed:
        primary = testbed.create_primary(is_stock=IS_STOCK)
        primary.run_sql("CREATE TABLE payments (id int)")
        standby = (
            testbed.create_streaming_standby(primary, "standby") if IS_STOCK else testbed.restore_server("standby")
        )
        if IS_STOCK:
            primary.run_sql("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()")
            wait_until(
                lambda: primary.run_sql("SELECT sync_state FROM pg_stat_replication") == [("sync",)],
                30,
                "synchronous replication",
            )
        client = primary.open_connection()
        client.execute("INSERT INTO payments VALUES (0)")
        standby.wait_for_replay(primary)
        client.execute("BEGIN")
        client.execute("SELECT FROM payments")
        if not IS_CONTROL:
            os.kill(primary.find_child("walsender"), signal.SIGSTOP) if IS_STOCK else primary.set_partition(True)
        transaction_id = client.execute(
            "INSERT INTO payments VALUES (1) RETURNING pg_current_xact_id()::text"
        ).fetchone()[0]
        run_in_background(client, "COMMIT").join(30 if IS_CONTROL else 1)
        primary.kill_server()
        standby.promote_server()
        status_query = f"SELECT pg_xact_status('{transaction_id}')"
        first_status = standby.try_sql(status_query)
        standby.run_sql(*["INSERT INTO payments VALUES (2)"] * 10)
        status, row_count = (
            standby.get_value(status_query),
            standby.get_value("SELECT count(*) FROM payments WHERE id = 1"),
        )
        return (
            (status == "committed") != (row_count == 1),
            f"transaction {transaction_id} has {row_count} rows and status {status}; before other commits: {first_status}",
        )


run_script(run_case)
