"""Usage: full-disk-restart-stalls-new-database.py [--control]

Another program fills the disk of node 1, a database is created, and node 2 dies. The operator stops node 1 with SIGTERM, frees its
disk, and starts it. Nodes 0 and 1 must then serve the new database. --control frees the disk without the restart. Requires root.
"""

import signal
import time

from store_harness import HarnessError, create_cluster, fill_disks, run_main, wait_until, write_random_pages

SETTINGS = {
    "replication.disk_reserve": "4 MiB",
    "replication.min_free_space": "16 MiB",
    "bulk.min_free_space": "16 MiB",
}


def run_scenario(is_control):
    with create_cluster(3, settings=SETTINGS) as cluster:
        filler_path = cluster.get_data_directory(1).parent / "filler"
        cluster.mount_ext4(filler_path.parent, 128)
        cluster.start_all(databases=[0])
        for database, relation, page_count in [(0, 1, 8), (0, 2, 1200), (1, 1, 8)]:
            if database == 1:
                cluster.start_compute(1)
                wait_until(lambda: cluster.is_compute_ready(1), 20)
            pages = write_random_pages(cluster.root / "pages", page_count, relation)
            if cluster.import_relation(database, relation, pages, "--publish-mode", "fenced", timeout_s=15)[0] != 0:
                raise HarnessError(f"the import of relation {relation} into database {database} failed")
            fill_disks([filler_path])
        cluster.stop_store(2)
        time.sleep(2)
        if not is_control:
            cluster.stop_store(1, signal.SIGTERM)
        filler_path.unlink()
        if not is_control:
            cluster.start_store(1)
        if not wait_until(lambda: cluster.verify_relation(0, 1, timeout_s=4)[0] == 0, 25):
            raise HarnessError("database 0 is not readable")
        is_readable = wait_until(lambda: cluster.verify_relation(1, 1, timeout_s=4)[0] == 0, 65)
        return not is_readable, f"problems: {cluster.get_status().get('problems')}"


run_main(run_scenario)
