"""`relation verify --all-replicas` fails in a healthy cluster if a log replica moves while it runs.

Usage: verify-fails-after-replica-move.py [--control]. The control drains no node.
"""

import os
import signal
import time

from history_harness import PAGE_SIZE, ComputeNode, Network, Store, collect_result, require, run_script, wait_until


def run_test(root, is_control):
    network, store = Network(), Store(root, 4)
    compute = ComputeNode(store).start_node()
    require(compute.import_pages(1, os.urandom(8192 * PAGE_SIZE))[0] == 0, "the import failed")
    replicas = store.get_group(1)["replicas"]
    # The slow link and the pause stand for a large relation.
    network.limit_bandwidth("reader", 200_000)
    verify = store.spawn_command(
        "relation", "verify", "--database", 1, "--relation", 1, "--all-replicas", machine="reader"
    )
    time.sleep(1)
    verify.send_signal(signal.SIGSTOP)
    require(verify.poll() is None, "verify ended before the drain")
    if not is_control:
        require(store.run_command("cluster", "drain-node", f"store-{replicas[-1]}")[0] == 0, "the drain failed")
        wait_until(lambda: replicas[-1] not in store.get_group(1)["replicas"], 30, "replica move")
    verify.send_signal(signal.SIGCONT)
    exit_code, result = collect_result(verify, 120)
    return (
        exit_code != 0,
        f"verify exited with {exit_code}: {result.get('error')}; `cluster status` exits with {store.run_command('cluster', 'status')[0]}",
    )


run_script(run_test)
