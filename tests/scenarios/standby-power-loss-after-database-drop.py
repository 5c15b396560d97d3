"""A standby replays DROP DATABASE and loses power. The store reclaims that WAL before the standby returns.

The standby must continue from the base copy. With --control it is killed without the power loss, and with --no-drop
no database is dropped. Requires root.
"""

from override_harness import *

JOURNAL_COMMIT_SECONDS = 7


def run_power_loss(testbed):
    store = testbed.create_store().start_nodes()
    primary = testbed.create_server(store).initialize(SETTINGS)
    primary.run_sql("CREATE TABLE items AS SELECT 1 id", "CREATE DATABASE dropped", "CHECKPOINT")
    volume = testbed.create_volume("standby-disk", "ext4", 400)
    standby = testbed.create_server(store, name="standby", data=volume.path + "/data")
    mapping = f"--tablespace-mapping={primary.tablespace}={standby.tablespace}"
    result = store.run_cli("postgres", "restore", "--standby", "--database", 0, "--pgdata", standby.data, mapping)
    require(result.returncode == 0, result.stderr)
    require(standby.start_server(), "the standby did not start")
    primary.run_sql("INSERT INTO items VALUES (2)", "CHECKPOINT")
    wait_for_replay(standby, primary)
    standby.run_sql("CHECKPOINT")
    volume.sync_files()

    primary.run_sql("SELECT" if "--no-drop" in sys.argv else "DROP DATABASE dropped", "INSERT INTO items VALUES (3)")
    wait_for_replay(standby, primary)
    # ext4 commits the removal of the directory after 5 s, and writes the WAL's pages after 30 s.
    time.sleep(JOURNAL_COMMIT_SECONDS)
    if not IS_CONTROL:
        volume.cut_power()
    standby.kill_server()
    volume.remount_image()

    for _ in range(10):
        primary.run_sql("INSERT INTO items VALUES (4)", "SELECT pg_switch_wal()", "CHECKPOINT")
    primary.stop_server()
    require(primary.start_server(), "the primary did not restart")
    primary.run_sql("CHECKPOINT")
    is_started = standby.start_server(30) or standby.start_server(30)
    lines = [
        line[-330:] for line in standby.read_log().splitlines() if "FATAL:  pagestage" in line or "base copy" in line
    ]
    if not is_started:
        return True, f"two starts failed: {lines[:2]}"
    require(lines, "the standby did not need the base copy")
    wait_for_replay(standby, primary)
    return False, "the standby continued from the base copy"


run_scenario(run_power_loss)
