"""Two of six nodes are at their bulk.quota. If they hold a database's log, its builds cannot log pages and abort, although the store has space.

Usage: extent-quota-aborts-logged-build.py [--control]. The control gives the quota to two nodes without a replica. Requires root.
"""

import signal
import time

from store_harness import HarnessError, create_cluster, run_main, wait_until, write_random_pages


def run_scenario(is_control):
    with create_cluster(6) as cluster:
        cluster.start_all([0])
        path = write_random_pages(cluster.root / "pages", 3072, 1)
        if cluster.import_relation(0, 1, path)[0] != 0:
            raise HarnessError("the first import failed")
        replicas = cluster.get_group("database 0")["replicas"]
        nodes = [node for node in cluster.members if (node in replicas) != is_control][-2:]
        cluster.settings["bulk.quota"] = "4 MiB"
        for node in nodes:
            cluster.write_store_config(node)
            cluster.stop_store(node, signal.SIGTERM)
            cluster.start_store(node)
            if not wait_until(
                lambda node=node: (
                    cluster.is_store_ready(node) and cluster.get_metric(node, "pagestage_bulk_is_full") == 1
                ),
                40,
            ):
                raise HarnessError(f"store-{node} is not at its quota")
        path = write_random_pages(cluster.root / "pages", 1024, 2)
        streamed_code = cluster.import_relation(0, 2, path)[0]
        start_time = time.monotonic()
        exit_code, output = cluster.import_relation(0, 3, path, "--publish-mode", "fenced", timeout_s=120)
        return exit_code != 0, (
            f"nodes {nodes} are at their quota, and the log is on {cluster.get_group('database 0')['replicas']}; a streamed import exits with "
            f"{streamed_code}, and a fenced one with {exit_code} after {time.monotonic() - start_time:.0f} s {output.get('error', '')}"
        )


run_main(run_scenario)
