"""A second node is lost after a replacement was promoted and before the dead voter is removed.

Usage: four-voters.py [--control]. The control loses the second node after the removal.
"""

import os
import time

from history_harness import PAGE_SIZE, ComputeNode, Store, require, run_script
from membership import list_voter_sets, wait_for_voters


def run_test(root, is_control):
    # With six nodes, the metadata group has five voters and survives both failures.
    store = Store(root, 6, settings={"replication.node_timeout": "3s"})
    compute = ComputeNode(store).start_node()
    require(compute.import_pages(1, os.urandom(PAGE_SIZE))[0] == 0, "the first import failed")
    store.wait_until_healthy()
    group = store.get_group(1)
    leader = group["leader"]
    first_victim, second_victim = (node_id for node_id in group["replicas"] if node_id != leader)
    store.stop_node(first_victim)
    wait_for_voters(
        store, leader, lambda voters: voters - set(group["replicas"]) and not (is_control and first_victim in voters)
    )
    if is_control:
        time.sleep(1)
    store.stop_node(second_victim)
    exit_code, _ = compute.import_pages(2, os.urandom(PAGE_SIZE), timeout=70)
    return exit_code != 0, (
        f"nodes {first_victim} and {second_victim} lost; voters {list_voter_sets(store, leader)[-1]};"
        f" import exit code within 70 s: {exit_code}"
    )


run_script(run_test)
