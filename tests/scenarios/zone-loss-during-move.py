"""The loss of one zone stalls a database while its replica moves within that zone.

Usage: zone-loss-during-move.py [--control]. The control loses the zone after the move.
"""

import os
import time

from history_harness import PAGE_SIZE, BackgroundCall, ComputeNode, Store, require, run_script
from membership import list_voter_sets, wait_for_voters

ZONES = list("abcabc")


def run_test(root, is_control):
    store = Store(root, 6, ZONES)
    compute = ComputeNode(store).start_node()
    require(compute.import_pages(1, os.urandom(PAGE_SIZE))[0] == 0, "the first import failed")
    store.wait_until_healthy()
    require(not store.get_status()["zone_risks"], "cluster status names a zone risk")
    group = store.get_group(1)
    leader = group["leader"]
    drained = next(node_id for node_id in group["replicas"] if node_id != leader)
    BackgroundCall(store.run_command, "cluster", "drain-node", f"store-{drained}")
    wait_for_voters(
        store, leader, lambda voters: voters - set(group["replicas"]) and not (is_control and drained in voters)
    )
    if is_control:
        time.sleep(3)
    for node_id, zone in enumerate(ZONES):
        if zone == ZONES[drained]:
            store.processes[node_id].kill()
    exit_code, _ = compute.import_pages(2, os.urandom(PAGE_SIZE), timeout=70)
    return exit_code != 0, (
        f"zone {ZONES[drained]} lost during the drain of node {drained}; voters {list_voter_sets(store, leader)[-1]};"
        f" import exit code within 70 s: {exit_code}"
    )


run_script(run_test)
