"""A standby replays the end of a prepared transaction. A power loss and an override then lose that WAL."""

from override_harness import *

QUERY = "SELECT array_agg(name) FROM items"
EVICT_PAGES = (
    "SELECT pg_buffercache_evict(bufferid) FROM pg_buffercache WHERE relfilenode = pg_relation_filenode('items')"
)


def run_power_loss(testbed, lost_statement, is_promoted):
    store = testbed.create_store().start_nodes()
    primary = testbed.create_server(store).initialize(SETTINGS | {"max_prepared_transactions": 5})
    primary.run_sql(
        "CREATE EXTENSION pg_buffercache",
        "CREATE TABLE items (name text)" + ("" if is_promoted else " TABLESPACE pg_default"),
        "INSERT INTO items VALUES ('first')",
    )
    volume = testbed.create_volume("standby-disk", "ext4", 300)
    standby = testbed.create_server(store, name="standby", data=volume.path + "/data")
    mapping = f"--tablespace-mapping={primary.tablespace}={standby.tablespace}"
    result = store.run_cli("postgres", "restore", "--standby", "--database", 0, "--pgdata", standby.data, mapping)
    require(result.returncode == 0, result.stderr)
    require(standby.start_server(), "the standby did not start")
    primary.run_sql("BEGIN", "INSERT INTO items VALUES ('prepared')", "PREPARE TRANSACTION 'order'", "CHECKPOINT")
    wait_for_replay(standby, primary)
    standby.run_sql("CHECKPOINT")
    volume.sync_files()

    store.stop_node(0)
    primary.run_sql(f"{lost_statement} 'order'")
    wait_for_replay(standby, primary)
    # The kernel may write these changes before the WAL.
    if is_promoted:
        subprocess.run(["sync", f"{standby.data}/pg_twophase"], check=True)
    else:
        require(standby.try_sql(QUERY) == "{first}", "the standby lacks the rollback")
        standby.run_sql(EVICT_PAGES)
        path = standby.run_sql("SELECT pg_relation_filepath('items')")[0][0]
        subprocess.run(["sync", f"{standby.data}/{path}"], check=True)
    if not IS_CONTROL:
        volume.cut_power()
    standby.kill_server()
    volume.remount_image()
    primary.kill_server()

    lose_recent_writes(store)
    successor = start_successor(testbed, primary)
    require(successor.try_sql("SELECT gid FROM pg_prepared_xacts") == "order", f"{lost_statement} was not lost")
    require(standby.start_server(30), "the standby did not restart: " + standby.read_log()[-900:])
    log_step("continued from the base copy:", "base copy" in standby.read_log())
    if is_promoted:
        successor.run_sql("CHECKPOINT")
        wait_for_replay(standby, successor)
        require(standby.try_sql("SELECT pg_promote()") == "t", "the promotion failed")
        outcome = standby.try_sql("COMMIT PREPARED 'order'")
        actual = standby.try_sql(QUERY)
        return actual != "{first,prepared}", f"COMMIT PREPARED returned {outcome!r}, and the table has {actual}"
    successor.run_sql("COMMIT PREPARED 'order'")
    wait_for_replay(standby, successor)
    expected, actual = (server.try_sql(QUERY) for server in (successor, standby))
    return actual != expected, f"the primary has {expected}, and the standby {actual}"
