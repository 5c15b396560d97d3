"""A standby writes a page with a change that an override later loses. A power loss removes that WAL from its pg_wal.

The standby must not keep the lost change. With --control it is killed without the power loss. Requires root.
"""

from override_harness import *

QUERY = "SELECT array_agg(name) FROM items"
EVICT_PAGES = (
    "SELECT pg_buffercache_evict(bufferid) FROM pg_buffercache WHERE relfilenode = pg_relation_filenode('items')"
)


def run_power_loss(testbed):
    store = testbed.create_store().start_nodes()
    primary = testbed.create_server(store).initialize(SETTINGS)
    primary.run_sql(
        "CREATE EXTENSION pg_buffercache",
        "CREATE TABLE items (name text) TABLESPACE pg_default",
        "INSERT INTO items VALUES ('first')",
        "CHECKPOINT",
    )
    volume = testbed.create_volume("standby-disk", "ext4", 300)
    standby = testbed.create_server(store, name="standby", data=volume.path + "/data")
    mapping = f"--tablespace-mapping={primary.tablespace}={standby.tablespace}"
    result = store.run_cli("postgres", "restore", "--standby", "--database", 0, "--pgdata", standby.data, mapping)
    require(result.returncode == 0, result.stderr)
    require(standby.start_server(), "the standby did not start")
    wait_for_replay(standby, primary)
    # Redo from an earlier restartpoint would initialize the page again.
    standby.run_sql("CHECKPOINT")
    volume.sync_files()

    store.stop_node(0)
    primary.run_sql("UPDATE items SET name = 'lost'")
    wait_for_replay(standby, primary)
    # The first eviction advances the minimum recovery point, so that the second query sets hint bits.
    for _ in range(2):
        require(standby.try_sql(QUERY) == "{lost}", "the standby lacks the update")
        standby.run_sql(EVICT_PAGES)
    # The kernel may write that page before the WAL.
    path = standby.run_sql("SELECT pg_relation_filepath('items')")[0][0]
    subprocess.run(["sync", f"{standby.data}/{path}"], check=True)
    if not IS_CONTROL:
        volume.cut_power()
    standby.kill_server()
    volume.remount_image()
    primary.kill_server()

    lose_recent_writes(store)
    successor = start_successor(testbed, primary)
    successor.run_sql("CREATE TABLE filler AS SELECT generate_series(1, 10000)")
    require(standby.start_server(30), "the standby did not restart: " + standby.read_log()[-900:])
    wait_for_replay(standby, successor)
    expected, actual = (server.try_sql(QUERY) for server in (successor, standby))
    return actual != expected, f"the primary has {expected}, and the standby {actual}"


run_scenario(run_power_loss)
