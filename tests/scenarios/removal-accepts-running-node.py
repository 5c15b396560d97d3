"""Usage: removal-accepts-running-node.py [--control] [--no-partition] [--three-nodes]

store-0 restarts while store-3 cannot connect to it; the client reaches only store-0. `remove-node store-3` through store-0 must be
refused, because store-3 runs and is not drained. --control has no restart and no partition. --no-partition sends the request
during the start instead, up to 10 times, and depends on timing. --three-nodes removes store-5 to store-7 of eight. Requires root.
"""

import signal
import sys
import time

from store_harness import CLIENT, HarnessError, create_cluster, run_main, wait_until, write_random_pages

TARGETS = [5, 6, 7] if "--three-nodes" in sys.argv else [3]


def run_scenario(is_control):
    with create_cluster(TARGETS[-1] + 1) as cluster:
        cluster.start_all(databases=[0])
        if (
            cluster.import_relation(0, 1, write_random_pages(cluster.root / "pages", 1024 * len(TARGETS) ** 2, 1))[0]
            != 0
        ):
            raise HarnessError("the import of relation 1 failed")
        cluster.wait_until_healthy()
        cluster.write_client_config([0])
        has_partition = not is_control and "--no-partition" not in sys.argv
        for attempt in range(1, 11 if "--no-partition" in sys.argv else 2):  # noqa: B007
            if not is_control:
                cluster.stop_store(0, signal.SIGTERM)
                if has_partition:
                    cluster.set_blocked_links(
                        [(node, 0) for node in TARGETS] + [(CLIENT, node) for node in cluster.members[1:]],
                        "reject with tcp reset",
                    )
                else:
                    time.sleep(2)
                cluster.start_store(0)
            if has_partition and not wait_until(lambda: cluster.is_store_ready(0), 60):
                raise HarnessError("store-0 is not ready after 60 s")
            results = {node: cluster.run_command("cluster", "remove-node", f"store-{node}") for node in TARGETS}
            if any(exit_code == 0 for exit_code, _ in results.values()):
                break
            if not has_partition:
                cluster.wait_until_healthy()
        cluster.set_blocked_links([])
        if any(cluster.processes[f"store-{node}"].poll() is not None for node in TARGETS):
            raise HarnessError(f"one of the nodes {TARGETS} has exited")
        if len(TARGETS) > 1:
            wait_until(lambda: cluster.get_status().get("healthy"), 20, 1)
            print(
                f"status: {cluster.get_status().get('problems')}; relation 1: {cluster.verify_relation(0, 1, timeout_s=40)}"
            )
        return any(
            exit_code == 0 for exit_code, _ in results.values()
        ), f"remove-node of running, undrained nodes, attempt {attempt}: {results}"


run_main(run_scenario)
