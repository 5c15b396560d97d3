"""The primary restarts cleanly while a standby's disk is full. The standby's WAL segment has room for the new records.

The standby must keep its session. With --control the primary makes a checkpoint instead of the restart. Requires root.
"""

from override_harness import *


def run_restart(testbed):
    store = testbed.create_store().start_nodes()
    primary = testbed.create_server(store).initialize(SETTINGS)
    primary.run_sql("CREATE TABLE items AS SELECT 1 id", "CHECKPOINT")
    volume = testbed.create_volume("standby-disk", "ext4", 300)
    standby = testbed.create_server(store, name="standby", data=volume.path + "/data")
    mapping = f"--tablespace-mapping={primary.tablespace}={standby.tablespace}"
    result = store.run_cli("postgres", "restore", "--standby", "--database", 0, "--pgdata", standby.data, mapping)
    require(result.returncode == 0, result.stderr)
    require(standby.start_server(), "the standby did not start")
    wait_for_replay(standby, primary)
    standby.run_sql("CHECKPOINT")
    volume.sync_files()
    session = standby.open_connection()
    volume.fill_space()
    if IS_CONTROL:
        primary.run_sql("CHECKPOINT")
    else:
        primary.stop_server()
        require(primary.start_server(), "the primary did not restart")
    time.sleep(5)
    try:
        session.execute("SELECT count(*) FROM items")
    except psycopg.Error:
        lines = [line for line in standby.read_log().splitlines() if "No space" in line]
        return (
            True,
            f"the session has ended, a new one gets {standby.try_sql('SELECT 1')[-90:]!r}, and the log has {lines[:1]}",
        )
    wait_for_replay(standby, primary)
    return False, "the standby has kept its session, and has replayed all WAL"


run_scenario(run_restart)
