"""A store node that can send but not receive keeps its replicas beyond node_timeout, although a spare node exists.

Usage: inbound-partition-prevents-replacement.py [--control]. The control kills that node instead. Requires root.
"""

import subprocess

from store_harness import STORE_PORT, HarnessError, create_cluster, get_host, run_main, wait_until, write_random_pages

NODE_TIMEOUT_S = 10
TIMEOUT_S = 6 * NODE_TIMEOUT_S


def run_scenario(is_control):
    with create_cluster(4, settings={"replication.node_timeout": f"{NODE_TIMEOUT_S}s"}) as cluster:
        cluster.start_all([0])
        if cluster.import_relation(0, 1, write_random_pages(cluster.root / "pages", 100, 1))[0] != 0:
            raise HarnessError("the import failed")
        group = cluster.get_group("database 0")
        leaders = (group["leader"], cluster.get_group("metadata")["leader"])
        node = next(node for node in group["replicas"] if node not in leaders)
        if is_control:
            cluster.stop_store(node)
        else:
            rule = f"ip daddr {get_host(node)} tcp dport {STORE_PORT} drop;"
            rules = "table ip inbound { chain input { type filter hook input priority 0; " + rule + " }\n}\n"
            subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        is_replaced = wait_until(
            lambda: node not in cluster.get_group("database 0").get("replicas", [node]), TIMEOUT_S, 1
        )
        return (
            not is_replaced,
            f"store-{node} was replaced within {TIMEOUT_S} s: {bool(is_replaced)}; problems: {cluster.get_status().get('problems')}",
        )


run_main(run_scenario)
