"""Usage: base-copy-fills-store-at-start.py [--control]

A healthy store has less space above min_free_space than a base copy needs. A restore with a tablespace mapping must be
refused, or its server must accept connections. With --control the store has space for the copy. Requires root.
"""

from disks_harness import *

MIN_FREE_MIB, MARGIN_MIB = 64, 20
TIMEOUT_S = 60


def set_free_space(directory, free_mib):
    statistics = os.statvfs(directory)
    used_bytes = (statistics.f_blocks - statistics.f_bfree) * statistics.f_frsize
    subprocess.run(["mount", "-o", f"remount,size={used_bytes + (free_mib << 20)}", directory], check=True)


def run_restore(testbed):
    volume = testbed.create_volume("store-disk", "tmpfs", 2048)
    settings = {"replication.min_free_space": f"{MIN_FREE_MIB} MiB", "bulk.min_free_space": f"{MIN_FREE_MIB} MiB"}
    store = testbed.create_store(node_count=1, data_directories=[volume.path + "/data"], settings=settings)
    primary = testbed.create_server(store.start_nodes()).initialize({"autovacuum": "off"})
    primary.run_sql("CREATE EXTENSION pagestage")
    # The rows stay in local files, so each base copy has them.
    primary.create_random_rows(100000, 1000)
    primary.renew_base_copy()
    set_free_space(volume.path, MIN_FREE_MIB + (1024 if IS_CONTROL else MARGIN_MIB))
    require(store.wait_until_healthy(), "the store is full before the restore")
    server = testbed.restore_server(primary)
    if server.start_server(TIMEOUT_S):
        return False, "the restored server accepts connections"
    require(server.is_running(), "the restored server exited: " + server.read_log()[-600:])
    status = store.run_cli("cluster", "status")
    require("full" in status.stdout, f"the start waits although the store has space: {status.stdout}")
    set_free_space(volume.path, 1024)
    require(server.wait_until_ready(), "the start did not continue with more space")
    return True, f"the restored server accepted no connection for {TIMEOUT_S} s, until the store had more space"


run_scenario(run_restore)
