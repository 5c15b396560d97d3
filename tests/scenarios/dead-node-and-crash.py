"""One dead store node and one crash of another stall a database, although two replicas run and can communicate.

Usage: dead-node-and-crash.py [--witness] [--control]
With --witness, the second node stops cleanly, and its witness then restarts. The control has one clean restart only.
"""

import os
import signal
import sys
import time

from history_harness import PAGE_SIZE, ComputeNode, Store, require, run_script


def run_test(root, is_control):
    store = Store(root)
    compute = ComputeNode(store).start_node()
    store.stop_node(2)
    require(compute.import_pages(1, os.urandom(PAGE_SIZE))[0] == 0, "the import with two replicas failed")
    has_witness_fault = "--witness" in sys.argv and not is_control
    store.stop_node(1, signal.SIGTERM if is_control or has_witness_fault else signal.SIGKILL)
    if has_witness_fault:
        store.stop_node(0, signal.SIGTERM)
        store.start_node(0)
    store.start_node(1)
    time.sleep(1)
    exit_code, _ = compute.import_pages(2, os.urandom(PAGE_SIZE), timeout=70)
    require(all(store.processes[node_id].poll() is None for node_id in (0, 1)), "a store node has exited")
    problems = [problem for problem in store.get_status().get("problems", []) if "database 1" in problem]
    return exit_code != 0, f"import exit code within 70 s: {exit_code}; {problems}"


run_script(run_test)
