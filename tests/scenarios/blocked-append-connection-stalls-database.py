"""The network drops the packets of one established connection, the leader's for appends, while the third node is down.

New connections work, so the leader must open one. Usage: blocked-append-connection-stalls-database.py [--control].
The control drops all established connections from the leader to the follower. Requires root.
"""

import itertools
import re
import subprocess
import time

from store_harness import STORE_PORT, HarnessError, create_cluster, get_host, run_main, wait_until, write_random_pages

TIMEOUT_S = 120
# Few enough pages that an import sends them through the log.
PAGE_COUNT = 200


def list_connections(pid, node):
    """Returns the bytes sent and the local port of each connection from process pid to node, in ascending order."""
    command = ["ss", "-HtnpiO", "state", "established", "dst", f"{get_host(node)}:{STORE_PORT}"]
    table = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    return sorted(
        (int(match[1]), int(line.split()[2].rsplit(":", 1)[1]))
        for line in table.splitlines()
        if f"pid={pid}," in line and (match := re.search(r"bytes_sent:(\d+)", line))
    )


def run_scenario(is_control):
    with create_cluster(3) as cluster:
        cluster.start_all([0])
        first_leader = cluster.get_group("database 0").get("leader")
        stopped_node = next(node for node in cluster.members if node != first_leader)
        cluster.stop_store(stopped_node)
        relations = itertools.count(1)

        def import_pages(page_count):
            relation = next(relations)
            path = write_random_pages(cluster.root / "pages", page_count, relation)
            return cluster.import_relation(0, relation, path, timeout_s=TIMEOUT_S)[0]

        def find_append_connection():
            """Returns the follower and the leader's connections to it, if the last one has carried the log."""
            if import_pages(PAGE_COUNT) != 0:
                return None
            leader = cluster.get_group("database 0").get("leader")
            if leader in (None, stopped_node):
                return None
            follower = next(node for node in cluster.members if node not in (leader, stopped_node))
            connections = list_connections(cluster.processes[f"store-{leader}"].pid, follower)
            return (follower, connections) if connections and connections[-1][0] >= PAGE_COUNT * 8192 else None

        if not (found := wait_until(find_append_connection, TIMEOUT_S, 1)):
            raise HarnessError(f"no connection of the leader has carried the log after {TIMEOUT_S} s")
        follower, connections = found
        rules = "".join(
            f"ip daddr {get_host(follower)} tcp sport {port} tcp dport {STORE_PORT} drop;"
            f"ip saddr {get_host(follower)} tcp sport {STORE_PORT} tcp dport {port} drop;"
            for _, port in (connections if is_control else connections[-1:])
        )
        table = "table ip flows { chain input { type filter hook input priority 0; " + rules + " }\n}\n"
        subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
        start_time = time.monotonic()
        exit_code = import_pages(1)
        return (
            exit_code != 0,
            f"an import of one page has exit code {exit_code} after {time.monotonic() - start_time:.0f} s",
        )


run_main(run_scenario)
