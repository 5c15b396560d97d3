"""Usage: equal-segment-switch-hides-lost-wal.py [--control]

A standby stops after a segment switch. The primary and two store disks are lost, and an override continues from the third, which lacks the
newest WAL. A restored primary switches that segment at the same offset, as with a periodic heartbeat and archive_timeout, and renews the base
copy. The standby must not keep the lost row.
With --control the restored primary's heartbeat is longer, so the offsets differ. Requires root.
"""

from override_harness import *

SEGMENT_SIZE = 16 << 20


def switch_segment(server, heartbeat=""):
    """Returns the end of the switch record."""
    return server.run_sql(
        f"SELECT pg_logical_emit_message(true, '', '{heartbeat}')", "SELECT (pg_switch_wal() - '0/0')::bigint"
    )[0][0]


def run_override(testbed):
    store = testbed.create_store().start_nodes()
    primary = testbed.create_server(store).initialize(SETTINGS)
    primary.run_sql("CREATE EXTENSION pagestage", "CREATE TABLE items (name text) TABLESPACE pg_default", "CHECKPOINT")
    standby = testbed.restore_server(primary, "--standby")
    require(standby.start_server(), "the standby did not start")
    store.stop_node(0)
    primary.run_sql("INSERT INTO items VALUES ('lost')")
    for _ in range(6):
        lost_end = switch_segment(primary)
    wait_for_replay(standby, primary)
    standby.stop_server()
    primary.kill_server()

    lose_recent_writes(store)
    successor = start_successor(testbed, primary)
    successor.run_sql(
        "INSERT INTO items VALUES ('committed')", "CREATE TABLE filler AS SELECT generate_series(1, 1000)"
    )
    end = 0
    while end // SEGMENT_SIZE < lost_end // SEGMENT_SIZE:
        end = switch_segment(successor, "x" * 100 * IS_CONTROL)
    require(IS_CONTROL or end == lost_end, f"the switches end at {lost_end:X} and {end:X}")
    successor.run_sql("CHECKPOINT")
    query = "SELECT value < 16e6 FROM pagestage_statistics WHERE name = 'restore_wal_bytes'"
    require(wait_until(lambda: successor.run_sql(query)[0][0], 30), "the base copy was not replaced")

    require(standby.start_server(30), "the standby did not restart: " + standby.read_log()[-900:])
    wait_for_replay(standby, successor)
    expected, actual = (server.try_sql("SELECT array_agg(name) FROM items") for server in (successor, standby))
    return actual != expected, f"the primary has {expected}, and the standby {actual}"


run_scenario(run_override)
