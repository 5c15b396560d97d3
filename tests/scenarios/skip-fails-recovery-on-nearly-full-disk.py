"""Usage: skip-fails-recovery-on-nearly-full-disk.py [--control]

The data directory's disk is full after a crash. Before each of 14 starts, the operator frees another 64 KiB. One recovery must complete.
With --control the operator frees 1 MiB before the first start. Requires root.
"""

from disks_harness import *


def run_starts(testbed):
    store = testbed.create_store().start_nodes()
    volume = testbed.create_volume("data", "tmpfs", 200)
    server = testbed.create_server(store, data=volume.path + "/data").initialize({"autovacuum": "off"})
    server.run_sql("CREATE TABLE events AS SELECT 1", "CHECKPOINT", "INSERT INTO events VALUES (2)")
    server.kill_server()
    volume.fill_space()
    filler = volume.path + "/filler"
    ready_message = "ready to accept connections"
    ready_count = server.read_log().count(ready_message)

    def is_recovered():
        return server.read_log().count(ready_message) > ready_count

    for index in range(14):
        os.truncate(filler, os.path.getsize(filler) - ((1 << 20) if IS_CONTROL else (64 << 10)))
        server.spawn_server()
        # A connection attempt would leave a partial relation cache file, as in stock PostgreSQL.
        require(wait_until(lambda: is_recovered() or not server.is_running(), 90), "the start did not end")
        if is_recovered():
            os.remove(filler)
            require(server.try_sql("SELECT count(*) FROM events") == "2", "the recovered server does not answer")
            return False, f"start {index + 1} succeeded"
    return True, "14 starts failed: " + [line for line in server.read_log().splitlines() if "No space" in line][-1]


run_scenario(run_starts)
