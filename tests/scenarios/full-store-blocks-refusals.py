"""Usage: full-store-blocks-refusals.py [--control] [--load]

A full store refuses the pages of a fenced import (--load: the logged writes of `fault load`). `relation drop` of a missing relation
and `build import` of an existing one must still report their errors. --control has a full store, but no refused pages. Requires root.
"""

import concurrent.futures
import subprocess
import sys
import time

from store_harness import HarnessError, create_cluster, get_binary, run_main, wait_until, write_random_pages

SETTINGS = {
    "replication.min_free_space": "256 MiB",
    "bulk.min_free_space": "256 MiB",
    "replication.log_file_size": "8 MiB",
    "replication.log_purge_threshold": "32 MiB",
    "replication.max_retained_log": "16 MiB",
    "replication.disk_reserve": "8 MiB",
    "database.image_file_size": "8 MiB",
}
RELATION, TIMEOUT_S = 900001, 25


def get_log_positions(cluster):
    """Returns the durable and the last LSN of the compute node's log."""
    metrics = dict(
        line.split(" ", 1)
        for line in (cluster.fetch_endpoint("127.0.2.1", "metrics") or "").splitlines()
        if " " in line
    )
    return [int(metrics.get(f"pagestage_log_{name}_lsn", 0)) for name in ("durable", "last")]


def has_refused_records(cluster):
    durable_lsn, last_lsn = get_log_positions(cluster)
    time.sleep(3)
    return durable_lsn < last_lsn and get_log_positions(cluster)[0] == durable_lsn


def run_scenario(is_control):
    with create_cluster(3, settings=SETTINGS) as cluster:
        directories = [cluster.get_data_directory(node).parent for node in cluster.members]
        for directory in directories:
            directory.mkdir()
            cluster.mount_commands[directory] = ["mount", "-t", "tmpfs", "-o", "size=2g", "tmpfs", directory]
            subprocess.run(cluster.mount_commands[directory], check=True)
        cluster.start_all()
        cluster.start_compute(0, ['upload.store_full_timeout = "10m"'])
        pages = write_random_pages(cluster.root / "pages", 64, 1)
        if (
            not wait_until(lambda: cluster.is_compute_ready(0), 60)
            or cluster.import_relation(0, RELATION, pages)[0] != 0
        ):
            raise HarnessError(f"the import of relation {RELATION} failed")
        for directory in directories:
            subprocess.run(["mount", "-o", "remount,size=200m", directory], check=True)
        if not wait_until(
            lambda: all(
                any(f"store-{node}" in problem for problem in cluster.get_status().get("problems", []))
                for node in cluster.members
            ),
            30,
        ):
            raise HarnessError(f"cluster status does not name the full nodes: {cluster.get_status().get('problems')}")
        time.sleep(2)
        if not is_control:
            command = (
                ["fault", "load", "--history", cluster.root / "history", "--duration", "5m"]
                if "--load" in sys.argv
                else ["build", "import", "--relation", RELATION + 1, "--publish-mode", "fenced", pages]
            )
            cluster.start_process("writer", [get_binary(), *command, "--cluster", cluster.root, "--database", 0])
            if not wait_until(lambda: has_refused_records(cluster), 30):
                raise HarnessError(f"no record is refused; durable and last LSN: {get_log_positions(cluster)}")
        commands = {
            "drop of a missing relation": ["relation", "drop", "--relation", RELATION + 2],
            "import of an existing relation": ["build", "import", "--relation", RELATION, pages],
        }
        with concurrent.futures.ThreadPoolExecutor() as executor:
            results = dict(
                zip(
                    commands,
                    executor.map(
                        lambda command: cluster.run_command(*command, "--database", 0, timeout_s=TIMEOUT_S),
                        commands.values(),
                    ),
                    strict=False,
                )
            )
        print(f"{results}; durable and last LSN: {get_log_positions(cluster)}")
        blocked = [name for name, (exit_code, _) in results.items() if exit_code is None]
        return bool(blocked), f"commands without an answer after {TIMEOUT_S} s: {blocked}"


run_main(run_scenario)
