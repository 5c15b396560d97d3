"""Usage: isolated-founders-start-second-cluster.py [--control] [--retired | --zones | --unmounted]

store-0 to store-2 list only each other in `members`. store-3 to store-5 are added, and the founders are drained. The founders
then restart with empty disks in a partition from the added nodes, the compute node restarts and imports, and the partition ends.
--retired also removes the founders, and has a rolling restart instead of the partition. --zones replaces the drain: the founders are zone a of a, b and c.
--unmounted has neither a drain nor zones, and the founders get their disks back at the end.
--control lists all six nodes in the founders' `members`. Requires root.
"""

import shutil
import signal
import sys
import time

from store_harness import STORE_PORT, HarnessError, create_cluster, get_host, run_main, wait_until, write_random_pages

FOUNDERS, ADDED_NODES = [0, 1, 2], [3, 4, 5]
IS_RETIRED, HAS_ZONES, IS_UNMOUNTED = (flag in sys.argv for flag in ("--retired", "--zones", "--unmounted"))


def run_checked(cluster, *arguments):
    exit_code, output = cluster.run_command(*arguments)
    if exit_code != 0:
        raise HarnessError(f"{arguments} exited with {exit_code}: {output}")
    return output


def import_relation(cluster, relation, timeout_s):
    """Returns the exit code and the output of an import of 600 pages."""
    return cluster.import_relation(
        0, relation, write_random_pages(cluster.root / "pages", 600, relation), timeout_s=timeout_s
    )


def stop_compute(cluster):
    process = cluster.processes.pop("compute-0")
    process.terminate()
    process.wait(60)


def list_extent_builds(cluster):
    return sorted(
        {
            path.name.split(".")[0]
            for node in ADDED_NODES
            for path in (cluster.get_data_directory(node) / "extents").iterdir()
        }
    )


def run_scenario(is_control):
    with create_cluster(3, zones=dict(enumerate("aaabcc")) if HAS_ZONES else None) as cluster:
        cluster.start_all(databases=[0])
        cluster.members = FOUNDERS + ADDED_NODES
        for node in cluster.members if is_control else ADDED_NODES:
            cluster.write_store_config(node)
        for node in ADDED_NODES:
            cluster.start_store(node)
            run_checked(cluster, "cluster", "add-node", f"store-{node}", "--address", f"{get_host(node)}:{STORE_PORT}")
        cluster.write_client_config(ADDED_NODES)
        cluster.wait_until_healthy()
        for node in [] if HAS_ZONES or IS_UNMOUNTED else FOUNDERS:
            run_checked(cluster, "cluster", "drain-node", f"store-{node}")
            if IS_RETIRED:
                run_checked(cluster, "cluster", "remove-node", f"store-{node}")
        for relation in (1, 2, 3):
            if (result := import_relation(cluster, relation, 60))[0] != 0:
                raise HarnessError(f"the import of relation {relation} returned {result}")
        cluster.wait_until_healthy()
        stop_compute(cluster)
        builds_before = list_extent_builds(cluster)

        for node in FOUNDERS:
            cluster.stop_store(node, signal.SIGKILL)
            cluster.get_data_directory(node).rename(cluster.root / f"old-disk-{node}")
        if IS_RETIRED:
            # A restart closes a node's links to former members.
            for node in ADDED_NODES:
                cluster.stop_store(node, signal.SIGTERM)
                cluster.start_store(node)
                cluster.wait_until_healthy()
        else:
            cluster.set_blocked_links([link for a in FOUNDERS for b in ADDED_NODES for link in ((a, b), (b, a))])
        for node in FOUNDERS:
            cluster.start_store(node)
        is_founded = wait_until(lambda: all(map(cluster.is_store_ready, FOUNDERS)), 20)
        committed = {}
        if is_founded:
            # The compute node lists all six nodes. The second start ends epoch 1 of the second cluster.
            cluster.write_client_config()
            print(f"relation 1 with all nodes listed: {cluster.verify_relation(0, 1, timeout_s=10)}")
            for relation in (4, 5):
                cluster.start_compute(0)
                wait_until(lambda: cluster.is_compute_ready(0), 15)
                exit_code, output = import_relation(cluster, relation, 15)
                if exit_code == 0:
                    committed[relation] = output["build_id"]
                stop_compute(cluster)
        cluster.set_blocked_links([])
        wait_until(lambda: list_extent_builds(cluster) != builds_before, 15, 0.5)
        time.sleep(2)
        deleted_builds = sorted(set(builds_before) - set(list_extent_builds(cluster)))
        exited_nodes = [node for node in cluster.members if cluster.processes[f"store-{node}"].poll() is not None]
        print(
            f"after the partition: exited nodes {exited_nodes}; status {cluster.run_command('cluster', 'status', timeout_s=10)[1].get('problems')}"
        )
        if IS_UNMOUNTED:
            for node in FOUNDERS:
                cluster.stop_store(node, signal.SIGKILL)
                shutil.rmtree(cluster.get_data_directory(node))
                (cluster.root / f"old-disk-{node}").rename(cluster.get_data_directory(node))
            for node in FOUNDERS:
                cluster.start_store(node)
            wait_until(lambda: cluster.get_status().get("healthy"), 20, 1)
            print(f"with the old disks: status {cluster.get_status().get('problems')}")
        cluster.write_client_config(ADDED_NODES)
        results = {relation: cluster.verify_relation(0, relation, timeout_s=15) for relation in [1, 2, 3, *committed]}
        unreadable = {relation: result for relation, result in results.items() if result[0] != 0}
        print(f"unreadable through the added nodes: {unreadable}")
        return bool(is_founded or unreadable or deleted_builds), (
            f"second cluster: {bool(is_founded)}; it committed {committed}; unreadable relations: {sorted(unreadable)}; builds deleted on the added nodes: {deleted_builds}"
        )


run_main(run_scenario)
