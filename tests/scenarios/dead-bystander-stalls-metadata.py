"""Usage: dead-bystander-stalls-metadata.py [--control] [--not-added]

Node 3 is a member that votes in no group and holds no replica, and it is down. All nodes crash, and node 2 loses its disk.
Nodes 0, 1 and 2, which are all voters of all groups, start again. With --not-added, node 3 is only listed in `members`, and never ran.
--control keeps node 3 running. Requires root.
"""

import shutil
import sys

from store_harness import HarnessError, create_cluster, run_main, wait_until, write_random_pages

VOTERS, BYSTANDER, TIMEOUT_S = [0, 1, 2], 3, 40


def run_scenario(is_control):
    is_added = "--not-added" not in sys.argv
    with create_cluster(4 if is_added else 3) as cluster:
        cluster.start_all(databases=[0])
        pages = write_random_pages(cluster.root / "pages", 64, 1)
        if cluster.import_relation(0, 1, pages, "--publish-mode", "fenced")[0] != 0:
            raise HarnessError("the import failed")
        groups = cluster.get_status()["groups"]
        if any(sorted(group["replicas"]) != VOTERS for group in groups):
            raise HarnessError(f"unexpected placement: {groups}")
        if not is_added and not is_control:
            for node in VOTERS:
                cluster.write_store_config(node, [*VOTERS, BYSTANDER])
        elif not is_control:
            cluster.stop_store(BYSTANDER)
        for node in VOTERS:
            cluster.stop_store(node)
        shutil.rmtree(cluster.get_data_directory(2))
        for node in VOTERS:
            cluster.start_store(node)
        is_served = wait_until(
            lambda: cluster.verify_relation(0, 1, timeout_s=5)[0] == 0 and all(map(cluster.is_store_ready, VOTERS)),
            TIMEOUT_S,
            1,
        )
        problems = cluster.get_status().get("problems")
        return (
            not is_served,
            f"all voters run; they are ready and serve a read within {TIMEOUT_S} s: {bool(is_served)}; {problems}",
        )


run_main(run_scenario)
