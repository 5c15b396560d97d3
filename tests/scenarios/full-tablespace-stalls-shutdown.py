"""Usage: full-tablespace-stalls-shutdown.py [--control]

An unlogged table grows until the tablespace's directory refuses it, and another program fills the rest of that file system.
Two shutdowns must complete without a wait for space, in which a kill would empty all unlogged tables. With --control there is room.
"""

from disks_harness import *


def run_shutdowns(testbed):
    volume = testbed.create_volume("tablespace", "tmpfs", 200 if IS_CONTROL else 8)
    store = testbed.create_store().start_nodes()
    server = testbed.create_server(store, tablespace=volume.path + "/tablespace").initialize()
    server.run_sql(
        "CREATE UNLOGGED TABLE local_rows TABLESPACE pg_default AS SELECT 1 AS value",
        "CREATE UNLOGGED TABLE large (value int PRIMARY KEY)",
    )
    row_count = 0
    try:
        while row_count < 500000:
            server.run_sql(f"INSERT INTO large SELECT generate_series({row_count + 1}, {row_count + 10000})")
            row_count += 10000
    except psycopg.errors.DiskFull:
        require(row_count > 0 and not IS_CONTROL, f"the table was refused after {row_count} rows")
    for _ in range(2):
        if not IS_CONTROL:
            volume.fill_space()
        server.process.send_signal(signal.SIGINT)
        wait_until(lambda: "The shutdown waits" in server.read_log() or not server.is_running(), 180, 0.2)
        if server.is_running():
            return True, "the shutdown waits for space in the tablespace's directory"
        require(server.start_server(timeout_s=180), "the server did not start")
    counts = [server.run_sql(f"SELECT count(*) FROM {table}")[0][0] for table in ("local_rows", "large")]
    return counts != [
        1,
        row_count,
    ], f"rows in pg_default: {counts[0]} of 1; in the tablespace: {counts[1]} of {row_count}"


run_scenario(run_shutdowns)
