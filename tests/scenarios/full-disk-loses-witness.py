"""Usage: full-disk-loses-witness.py [--control]

Another program fills the disk of node 1 during an import, and node 2 dies. The operator stops node 1 with SIGTERM, frees its
disk, and starts it. Nodes 0 and 1 must then serve again. --control does not fill the disk. Requires root.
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
        for relation, page_count in [(1, 8), (2, 1200)]:
            pages = write_random_pages(cluster.root / "pages", page_count, relation)
            if cluster.import_relation(0, relation, pages, "--publish-mode", "fenced", timeout_s=15)[0] != 0:
                raise HarnessError(f"the import of relation {relation} failed")
            if not is_control:
                fill_disks([filler_path])
        cluster.stop_store(2)
        time.sleep(2)
        exit_code = cluster.stop_store(1, signal.SIGTERM)
        print((cluster.root / "store-1.log").read_text().splitlines()[-3:])
        filler_path.unlink(missing_ok=True)
        cluster.start_store(1)
        is_readable = wait_until(lambda: cluster.verify_relation(0, 1, timeout_s=4)[0] == 0, 25)
        has_leader = wait_until(lambda: cluster.get_group("metadata").get("leader") is not None, 25)
        problems = cluster.get_status().get("problems")
        return not (is_readable and has_leader), f"store-1 exited with {exit_code}; problems: {problems}"


run_main(run_scenario)
