"""Usage: emptied-old-voters-never-vote.py [--control]

Nodes 0 and 1 are drained, and lose their disks before the new replicas have their snapshots (strace delays the reads of page images).
Node 2 has all data and never stops. The operator follows "Recover a group without a leader", and also cancels the drains.
--control leaves out the drains. Requires root and strace.
"""

import os
import shutil
import time

from store_harness import STORE_PORT, HarnessError, create_cluster, get_host, run_main, wait_until, write_random_pages

OLD_NODES, EMPTIED_NODES, TIMEOUT_S = [0, 1, 2], [0, 1], 90
# The log must be compacted, as in every database that is not new.
SETTINGS = {"database.checkpoint_size": "8 MiB"}


def delay_image_reads(cluster, node):
    paths = [word for path in cluster.get_data_directory(node).rglob("*.images") for word in ("-P", path)]
    options = ["-f", "-qq", "-o", os.devnull, "-e", "trace=pread64", "-e", "inject=pread64:delay_enter=2s"]
    cluster.start_process(f"strace-{node}", ["strace", *options, *paths, "-p", cluster.processes[f"store-{node}"].pid])


def run_scenario(is_control):
    with create_cluster(6, settings=SETTINGS) as cluster:
        cluster.start_all(databases=[0])
        pages = write_random_pages(cluster.root / "pages", 4096, 1)
        if cluster.import_relation(0, 1, pages, "--publish-mode", "fenced")[0] != 0:
            raise HarnessError("the import failed")
        exit_code, expected = cluster.verify_relation(0, 1, "--all-replicas")
        if exit_code != 0 or sorted(cluster.get_group("database 0")["replicas"]) != OLD_NODES:
            raise HarnessError(f"unexpected start: {expected}, {cluster.get_group('database 0')}")
        time.sleep(3)
        for node in OLD_NODES:
            delay_image_reads(cluster, node)
        time.sleep(0.5)
        for node in [] if is_control else EMPTIED_NODES:
            if cluster.run_command("cluster", "drain-node", f"store-{node}", "--no-wait")[0] != 0:
                raise HarnessError(f"the drain of store-{node} was refused")
        time.sleep(5)
        if sorted(cluster.get_group("database 0")["replicas"]) != OLD_NODES:
            raise HarnessError(f"the move has advanced: {cluster.get_group('database 0')}")
        for node in EMPTIED_NODES:
            cluster.stop_store(node)
            shutil.rmtree(cluster.get_data_directory(node))
        for node in OLD_NODES:
            cluster.processes[f"strace-{node}"].terminate()
        for node in EMPTIED_NODES:
            cluster.start_store(node)
        time.sleep(5)
        for node in EMPTIED_NODES:
            cluster.run_command("cluster", "add-node", f"store-{node}", "--address", f"{get_host(node)}:{STORE_PORT}")
        answers = {}

        def override_and_verify():
            for node in cluster.members:
                answers[node] = cluster.run_command(
                    "cluster", "override-quarantine", f"store-{node}", "--disk-is-current"
                )[1]
            return cluster.verify_relation(0, 1, timeout_s=8)[1].get("digest") == expected["digest"]

        is_served = wait_until(override_and_verify, TIMEOUT_S, 1)
        print(f"last overrides: {answers}")
        return (
            not is_served,
            f"all nodes run; readable within {TIMEOUT_S} s: {bool(is_served)}; {cluster.get_status().get('problems')}",
        )


run_main(run_scenario)
