"""Usage: unfinished-move-deletes-last-copies.py [--control]

The operator drains the three nodes of a database. The new replicas have not received its snapshot yet (strace delays the reads
of page images) when the three nodes crash. They start once with empty log directories, and then with their intact log devices.
--control leaves out the start with empty log directories. Requires root and strace.
"""

import os
import shutil
import time

from store_harness import HarnessError, create_cluster, run_main, wait_until, write_random_pages

OLD_NODES, NEW_NODES = [0, 1, 2], [3, 4, 5]
# The log must be compacted, as in every database that is not new.
SETTINGS = {"database.checkpoint_size": "8 MiB"}


def delay_image_reads(cluster, node):
    paths = [word for path in cluster.get_data_directory(node).rglob("*.images") for word in ("-P", path)]
    options = ["-f", "-qq", "-o", os.devnull, "-e", "trace=pread64", "-e", "inject=pread64:delay_enter=2s"]
    cluster.start_process(f"strace-{node}", ["strace", *options, *paths, "-p", cluster.processes[f"store-{node}"].pid])


def count_image_files(cluster):
    return [len(list(cluster.get_data_directory(node).rglob("*.images"))) for node in OLD_NODES]


def run_scenario(is_control):
    with create_cluster(6, settings=SETTINGS, has_log_directory=True) as cluster:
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
        for node in OLD_NODES:
            if cluster.run_command("cluster", "drain-node", f"store-{node}", "--no-wait")[0] != 0:
                raise HarnessError(f"the drain of store-{node} was refused")
        time.sleep(6)
        print(f"before the crash: {cluster.get_status().get('groups')}")
        for node in OLD_NODES:
            cluster.stop_store(node)
        if not is_control:
            for node in OLD_NODES:
                path = cluster.get_log_directory(node)
                path.rename(path.with_suffix(".unmounted"))
                (path / "log").mkdir(parents=True)
                cluster.start_store(node)
            time.sleep(10)
            print(f"without the logs: image files {count_image_files(cluster)}; {cluster.get_status().get('problems')}")
            for node in OLD_NODES:
                cluster.stop_store(node)
                path = cluster.get_log_directory(node)
                shutil.rmtree(path)
                path.with_suffix(".unmounted").rename(path)
        file_counts = count_image_files(cluster)
        for node in OLD_NODES:
            cluster.start_store(node)
        is_intact = wait_until(
            lambda: cluster.verify_relation(0, 1, timeout_s=8)[1].get("digest") == expected["digest"], 30, 1
        )
        return (
            not is_intact,
            f"all disks are back; image files on the old nodes {file_counts}; the relation is readable: {bool(is_intact)};"
            f" {cluster.get_status().get('problems')}",
        )


run_main(run_scenario)
