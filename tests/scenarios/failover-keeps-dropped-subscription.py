"""Usage: failover-keeps-dropped-subscription.py [--control]

The store fails after DROP SUBSCRIPTION has waited for it, and before the publisher drops the slot. The machine is then lost. The restored
server must not have a subscription without a slot. With --control the store does not fail.
"""

import threading

from disks_harness import *


def run_failover(testbed):
    store = testbed.create_store().start_nodes()
    publisher = testbed.create_server(None, name="publisher").initialize({"wal_level": "logical"})
    publisher.run_sql("CREATE PUBLICATION changes")
    source = publisher.open_connection()
    primary = testbed.create_server(store).initialize({"autovacuum": "off"})
    primary.run_sql(
        f"CREATE SUBSCRIPTION changes CONNECTION 'host={publisher.directory} user=postgres' "
        "PUBLICATION changes WITH (enabled = off)"
    )
    # The command connects to the publisher after its wait for the store.
    publisher.process.send_signal(signal.SIGSTOP)
    command = threading.Thread(target=primary.try_sql, args=["DROP SUBSCRIPTION changes"], daemon=True)
    command.start()
    waiters = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'LibpqwalreceiverConnect'"
    require(wait_until(lambda: primary.run_sql(waiters), 50), "the command does not connect")
    if not IS_CONTROL:
        store.stop_processes()
    publisher.process.send_signal(signal.SIGCONT)
    slots = "SELECT 1 FROM pg_replication_slots"
    require(wait_until(lambda: not source.execute(slots).fetchall(), 60), "the slot was not dropped")
    if IS_CONTROL:
        command.join()
    primary.kill_server()
    store.start_nodes()
    successor = testbed.restore_server(primary)
    require(successor.start_server(), "the restored server did not start")
    subscription_count = successor.run_sql("SELECT count(*) FROM pg_subscription")[0][0]
    return subscription_count != 0, f"subscription_count={subscription_count}, and the publisher has no slot"


run_scenario(run_failover)
