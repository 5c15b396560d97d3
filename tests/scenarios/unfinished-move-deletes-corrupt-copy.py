"""Usage: unfinished-move-deletes-corrupt-copy.py [--control]

The three nodes of a database crash while they are drained. Node 0 starts alone, low on space and with one flipped bit in its checkpoint.
It must keep the renamed replica while the database has no leader. --control leaves out the drains. Requires root and strace.
"""

import os
import time

from store_harness import HarnessError, create_cluster, run_main, write_random_pages

OLD_NODES, NEW_NODES = [0, 1, 2], [3, 4, 5]
# The log must be compacted, as in every database that is not new.
SETTINGS = {"database.checkpoint_size": "8 MiB"}


def delay_image_reads(cluster, node):
    paths = [word for path in cluster.get_data_directory(node).rglob("*.images") for word in ("-P", path)]
    options = ["-f", "-qq", "-o", os.devnull, "-e", "trace=pread64", "-e", "inject=pread64:delay_enter=2s"]
    cluster.start_process(f"strace-{node}", ["strace", *options, *paths, "-p", cluster.processes[f"store-{node}"].pid])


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
        for node in [] if is_control else OLD_NODES:
            if cluster.run_command("cluster", "drain-node", f"store-{node}", "--no-wait")[0] != 0:
                raise HarnessError(f"the drain of store-{node} was refused")
        time.sleep(6)
        print(f"before the crash: {cluster.get_status().get('groups')}")
        for node in OLD_NODES:
            cluster.stop_store(node)
        directory = cluster.get_data_directory(0) / "databases"
        checkpoint = bytearray((directory / "0/checkpoint").read_bytes())
        checkpoint[-1] ^= 1
        (directory / "0/checkpoint").write_bytes(checkpoint)
        cluster.settings = SETTINGS | {"replication.min_free_space": "1 PiB"}
        cluster.write_store_config(0)
        cluster.start_store(0)
        time.sleep(10)
        if "rebuilding corrupt data" not in (cluster.root / "store-0.log").read_text():
            raise HarnessError("store-0 has not renamed its replica")
        copies = [path.name for path in directory.glob("*.corrupt-*")]
        return not copies, f"corrupt copies on store-0: {copies}; {cluster.get_group('database 0')}"


run_main(run_scenario)
