"""Usage: lost-and-found-in-wal-stops-standby.py [--control]

A standby's pg_wal is the root of an ext4 file system, with its lost+found. The standby must replay CREATE DATABASE,
and complete a restartpoint and a promotion. --control removes lost+found. Requires root.
"""

from override_harness import *


def run_case(testbed):
    store = testbed.create_store().start_nodes()
    primary = testbed.create_server(store).initialize(SETTINGS)
    primary.run_sql("CREATE TABLE items AS SELECT 1 id", "CHECKPOINT")
    standby = testbed.restore_server(primary, "--standby")
    volume = testbed.create_volume("wal-disk", "ext4", 300)
    subprocess.run(["cp", "-a", standby.data + "/pg_wal/.", volume.path], check=True)
    shutil.rmtree(standby.data + "/pg_wal")
    os.symlink(volume.path, standby.data + "/pg_wal")
    if IS_CONTROL:
        os.rmdir(volume.path + "/lost+found")
    require(standby.start_server(30), "the standby did not start: " + standby.read_log()[-600:])
    primary.run_sql("INSERT INTO items VALUES (2)", "CHECKPOINT")
    wait_for_replay(standby, primary)

    primary.run_sql("CREATE DATABASE created")
    if not wait_until(lambda: standby.try_sql("SELECT 1", database="created") == "1", 60):
        return True, "the standby did not replay CREATE DATABASE: " + standby.read_log()[-600:]
    for statement in ["CHECKPOINT", "SELECT pg_promote(true, 120)", "INSERT INTO items VALUES (3)"]:
        if (result := standby.try_sql(statement, timeout_s=150)) not in ("", "t"):
            return True, f"{statement}: {result}"
    return False, "the standby replayed the database and was promoted"


run_scenario(run_case)
