"""Usage: move-replaces-unreadable-pages.py [--control]

The operator drains the three nodes of a database. For FAULT_DURATION_S, reads of their page image files fail with EIO
(strace injects the error). No byte on any disk is damaged. --control leaves out the error. Requires root and strace.
"""

import os
import time

from store_harness import HarnessError, create_cluster, run_main, wait_until, write_random_pages

OLD_NODES = [0, 1, 2]
PAGE_COUNT = 2048
FAULT_DURATION_S = float(os.environ.get("FAULT_DURATION_S", 10))


def run_checked(cluster, *arguments):
    exit_code, output = cluster.run_command(*arguments, timeout_s=90)
    if exit_code != 0:
        raise HarnessError(f"{arguments} exited with {exit_code}: {output}")


def start_read_errors(cluster, node):
    paths = [word for path in cluster.get_data_directory(node).rglob("*.images") for word in ("-P", path)]
    command = [
        "strace",
        "-f",
        "-qq",
        "-o",
        os.devnull,
        "-e",
        "trace=pread64",
        "-e",
        "inject=pread64:error=EIO",
        *paths,
        "-p",
        cluster.processes[f"store-{node}"].pid,
    ]
    return cluster.start_process(f"strace-{node}", command)


def run_scenario(is_control):
    with create_cluster(6) as cluster:
        cluster.start_all(databases=[0])
        if (
            cluster.import_relation(
                0, 1, write_random_pages(cluster.root / "pages", PAGE_COUNT, 1), "--publish-mode", "fenced"
            )[0]
            != 0
        ):
            raise HarnessError("the import failed")
        exit_code, expected = cluster.verify_relation(0, 1, "--all-replicas")
        if exit_code != 0 or cluster.get_group("database 0")["replicas"] != OLD_NODES:
            raise HarnessError(f"unexpected start: {expected}, {cluster.get_group('database 0')}")
        tracers = [] if is_control else [start_read_errors(cluster, node) for node in OLD_NODES]
        time.sleep(0.5)
        for node in OLD_NODES:
            run_checked(cluster, "cluster", "drain-node", f"store-{node}", "--no-wait")
        time.sleep(FAULT_DURATION_S)
        for tracer in tracers:
            tracer.terminate()
            tracer.wait(10)
        print(f"at the end of the read errors: {cluster.get_group('database 0')}")
        for node in OLD_NODES:
            run_checked(cluster, "cluster", "drain-node", f"store-{node}")
        wait_until(lambda: cluster.verify_relation(0, 1)[0] == 0, 30, 2)
        exit_code, output = cluster.verify_relation(0, 1)
        file_counts = [len(list(cluster.get_data_directory(node).rglob("*.images"))) for node in OLD_NODES]
        return (
            output.get("digest") != expected["digest"],
            f"all drains succeeded; image files on the old nodes {file_counts}; problems {cluster.get_status()['problems']}; verify exits with {exit_code}: {output}",
        )


run_main(run_scenario)
