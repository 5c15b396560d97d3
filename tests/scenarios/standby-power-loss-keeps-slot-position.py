"""A standby saves a logical slot's position in WAL that an override later loses. A power loss removes that WAL from its pg_wal.

The slot must be removed or invalidated, or return the changes of the restored primary.
With --control the standby is killed without the power loss. Requires root.
"""

import threading

from override_harness import *

READ_CHANGES = (
    "SELECT count(*) FROM pg_logical_slot_get_binary_changes('changes', NULL, NULL,"
    " 'proto_version', '1', 'publication_names', 'all_items') WHERE get_byte(data, 0) = ascii('I')"
)
SLOT_POSITION = "SELECT confirmed_flush_lsn FROM pg_replication_slots WHERE NOT conflicting"
# The lost WAL must be longer than what the restored primary writes before its insertion.
WRITE_PADDING = "SELECT pg_logical_emit_message(true, 'padding', repeat('x', 2000000))"


def run_case(testbed):
    store = testbed.create_store().start_nodes()
    primary = testbed.create_server(store).initialize(SETTINGS | {"wal_level": "logical"})
    primary.run_sql("CREATE TABLE items (name text)", "CREATE PUBLICATION all_items FOR TABLE items")
    volume = testbed.create_volume("standby-disk", "ext4", 300)
    standby = testbed.create_server(store, name="standby", data=volume.path + "/data")
    mapping = f"--tablespace-mapping={primary.tablespace}={standby.tablespace}"
    result = store.run_cli("postgres", "restore", "--standby", "--database", 0, "--pgdata", standby.data, mapping)
    require(result.returncode == 0, result.stderr)
    require(standby.start_server(), "the standby did not start")
    creation = threading.Thread(
        target=standby.run_sql, args=("SELECT pg_create_logical_replication_slot('changes', 'pgoutput')",)
    )
    creation.start()
    while creation.is_alive():
        primary.run_sql("SELECT pg_log_standby_snapshot()", "SELECT pg_current_xact_id()")
        creation.join(0.2)
    primary.run_sql("CHECKPOINT")
    wait_for_replay(standby, primary)
    standby.run_sql("CHECKPOINT", READ_CHANGES)
    # The next read decodes these records and advances catalog_xmin, which saves the slot.
    for _ in range(3):
        primary.run_sql("SELECT pg_log_standby_snapshot()", "SELECT pg_logical_emit_message(true, 'flush', '')")
    wait_for_replay(standby, primary)
    volume.sync_files()

    store.stop_node(0)
    primary.run_sql(WRITE_PADDING, "INSERT INTO items VALUES ('lost')")
    wait_for_replay(standby, primary)
    require(standby.try_sql(READ_CHANGES) == "1", "the slot lacks the first insertion")
    lost_position = standby.try_sql(SLOT_POSITION)
    if not IS_CONTROL:
        volume.cut_power()
    standby.kill_server()
    volume.remount_image()
    primary.kill_server()

    lose_recent_writes(store)
    successor = start_successor(testbed, primary)
    require(successor.try_sql("SELECT count(*) FROM items") == "0", "the insertion was not lost")
    require(standby.start_server(30), "the standby did not restart: " + standby.read_log()[-900:])
    log_step("continued from the base copy:", "base copy" in standby.read_log())
    successor.run_sql("INSERT INTO items VALUES ('new')")
    wait_for_replay(standby, successor)
    positions = standby.run_sql(SLOT_POSITION)
    if not positions:
        return False, "the slot is removed or invalidated"
    successor.run_sql(WRITE_PADDING, WRITE_PADDING, "INSERT INTO items VALUES ('last')")
    wait_for_replay(standby, successor)
    actual = standby.try_sql(READ_CHANGES)
    return (
        actual != "2",
        f"the slot was at {lost_position}, restarted at {positions}, and returned {actual} of 2 insertions",
    )


run_scenario(run_case)
