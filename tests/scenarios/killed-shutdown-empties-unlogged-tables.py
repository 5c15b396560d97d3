"""Usage: killed-shutdown-empties-unlogged-tables.py [--control] [--stock]

A shutdown waits because an unlogged table does not fit the tablespace's directory. The server is killed, and the file system is
enlarged. The unlogged tables should keep their rows. With --control the file system is enlarged, and the server is not killed.
With --stock the server has no extension, and is killed while its shutdown waits for a paused checkpointer.
"""

from disks_harness import *

IS_STOCK = "--stock" in sys.argv


def run_shutdown(testbed):
    volume = testbed.create_volume("tablespace", "tmpfs", 200 if IS_STOCK else 8)
    store = None if IS_STOCK else testbed.create_store().start_nodes()
    server = testbed.create_server(store, tablespace=volume.path + "/tablespace").initialize()
    server.run_sql(
        "CREATE UNLOGGED TABLE local_rows TABLESPACE pg_default AS SELECT 1 AS value",
        "CREATE UNLOGGED TABLE large AS SELECT generate_series(1, 500000) AS value",
    )
    checkpointer_pid = server.run_sql("SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'")[0][0]
    if IS_STOCK:
        os.kill(checkpointer_pid, signal.SIGSTOP)
    server.process.send_signal(signal.SIGINT)
    message = "received fast shutdown request" if IS_STOCK else "The shutdown waits"
    wait_until(lambda: message in server.read_log(), 180, 0.2)
    require(message in server.read_log() and server.is_running(), "the shutdown does not wait")
    if not IS_CONTROL:
        server.kill_server()
    elif IS_STOCK:
        os.kill(checkpointer_pid, signal.SIGCONT)
    subprocess.run(["mount", "-o", "remount,size=200m", volume.path], check=True)
    server.process.wait(180)
    require(server.start_server(timeout_s=180), "the server did not start")
    counts = [server.run_sql(f"SELECT count(*) FROM {table}")[0][0] for table in ("local_rows", "large")]
    return counts != [1, 500000], f"rows in pg_default: {counts[0]} of 1; rows in the tablespace: {counts[1]} of 500000"


run_scenario(run_shutdown)
