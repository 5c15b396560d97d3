"""Usage: unreserved-shutdown-empties-unlogged-tables.py [--control]

The tablespace's directory is on a full ext4 without extents, which has no fallocate. The server is killed if its shutdown waits.
The unlogged tables must keep their rows. With --control the file system has extents.
"""

from disks_harness import *


def run_shutdown(testbed):
    volume = testbed.create_volume("tablespace", "ext4", 64, [] if IS_CONTROL else ["-O", "^extent,^64bit"])
    store = testbed.create_store().start_nodes()
    server = testbed.create_server(store, tablespace=volume.path + "/tablespace").initialize()
    server.run_sql(
        "CREATE UNLOGGED TABLE local_rows TABLESPACE pg_default AS SELECT 1 AS value",
        "CREATE UNLOGGED TABLE large AS SELECT generate_series(1, 100000) AS value",
    )
    volume.fill_space()
    server.process.send_signal(signal.SIGINT)
    require(
        wait_until(lambda: "The shutdown waits" in server.read_log() or not server.is_running(), 180, 0.2),
        "the shutdown neither ends nor waits for space",
    )
    server.kill_server()
    volume.free_space()
    require(server.start_server(timeout_s=180), "the server did not start")
    counts = [server.run_sql(f"SELECT count(*) FROM {table}")[0][0] for table in ("local_rows", "large")]
    return counts != [1, 100000], f"rows in pg_default: {counts[0]} of 1; in the tablespace: {counts[1]} of 100000"


run_scenario(run_shutdown)
