"""Follows the membership changes of database 1 in the logs of the store nodes. Usage: import it."""

import re

from history_harness import read_text, wait_until


def list_voter_sets(store, node_id):
    lines = re.findall(
        r"members changed group=database 1 .*?voters: \[(.*?)\]", read_text(f"{store.root}/store-{node_id}.log")
    )
    return [set(map(int, re.findall(r"\d+", line))) for line in lines]


def wait_for_voters(store, node_id, predicate, timeout=60):
    """Returns the voters of the newest configuration of node_id, once they satisfy predicate."""
    return wait_until(
        lambda: next(filter(predicate, list_voter_sets(store, node_id)[-1:]), None), timeout, "membership change", 0.001
    )
