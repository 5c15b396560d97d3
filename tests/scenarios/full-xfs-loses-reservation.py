"""Usage: full-xfs-loses-reservation.py [--control]

The XFS of the tablespace's directory is full at each start and shutdown. No shutdown may wait for space, in which a kill would empty all
unlogged tables. With --control there is room.
"""

from disks_harness import *


def run_shutdowns(testbed):
    volume = testbed.create_volume("tablespace", "xfs", 320)
    store = testbed.create_store().start_nodes()
    server = testbed.create_server(store, tablespace=volume.path + "/tablespace").initialize()
    server.run_sql(
        "CREATE UNLOGGED TABLE large (value int PRIMARY KEY)", "INSERT INTO large SELECT generate_series(1, 500000)"
    )
    for _ in range(2):
        if not IS_CONTROL:
            volume.fill_space()
        server.process.send_signal(signal.SIGINT)
        wait_until(lambda: "The shutdown waits" in server.read_log() or not server.is_running(), 180, 0.2)
        if "The shutdown waits" in server.read_log():
            return True, "the shutdown waits for space in the tablespace's directory"
        require(not server.is_running() and server.start_server(timeout_s=180), "the server did not restart")
    row_count = server.run_sql("SELECT count(*) FROM large")[0][0]
    return row_count != 500000, f"row_count={row_count} of 500000"


run_scenario(run_shutdowns)
