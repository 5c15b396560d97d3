"""Partial partitions and slow links."""

import itertools
import re
import time

import pytest
from harness import (
    PAGE_SIZE,
    RETAINED_LOG_SETTINGS,
    STORE_PORT,
    assert_correct,
    collect_result,
    get_store_host,
    poll_until,
    run_tool,
    wait_until,
    write_random_pages,
)
from harness.network import add_rules, limit_bandwidth
from harness.store import READER_GROUP_ID


def list_connections(pid, node):
    """Returns the bytes sent and the local port of each connection from process `pid` to `node`, in ascending order."""
    table = run_tool("ss", "-HtnpiO", "state", "established", "dst", f"{get_store_host(node)}:{STORE_PORT}")
    return sorted(
        (int(match[1]), int(line.split()[2].rsplit(":", 1)[1]))
        for line in table.splitlines()
        if f"pid={pid}," in line and (match := re.search(r"bytes_sent:(\d+)", line))
    )


def test_blocked_append_connection_stalls_database(testbed, is_control):
    """The network drops the packets of one established connection, the leader's for appends, while the third node is
    down. New connections work, so the leader must open one. The control drops all of its connections to the follower.
    """
    # Few enough pages that an import sends them through the log.
    page_count, timeout_s = 200, 120
    store = testbed.create_store().start_cluster(databases=[0])
    first_leader = store.get_group("database 0").get("leader")
    stopped_node = next(node for node in store.nodes if node != first_leader)
    store.stop_node(stopped_node)
    relations = itertools.count(1)

    def import_pages(page_count):
        relation = next(relations)
        pages = write_random_pages(testbed.root / "pages", page_count, relation)
        return store.import_relation(0, relation, pages, timeout_s=timeout_s)

    def find_append_connection():
        """Returns the follower and the leader's connections to it, if the last one has carried the log."""
        if import_pages(page_count).exit_code != 0:
            return None
        leader = store.get_group("database 0").get("leader")
        if leader in (None, stopped_node):
            return None
        follower = next(node for node in store.nodes if node not in (leader, stopped_node))
        connections = list_connections(store.processes[leader].pid, follower)
        return (follower, connections) if connections and connections[-1][0] >= page_count * PAGE_SIZE else None

    follower, connections = wait_until(find_append_connection, timeout_s, "connection that has carried the log", 1)
    host, rules = get_store_host(follower), []
    for _, port in connections if is_control else connections[-1:]:
        rules.append(f"ip daddr {host} tcp sport {port} tcp dport {STORE_PORT} drop")
        rules.append(f"ip saddr {host} tcp sport {STORE_PORT} tcp dport {port} drop")
    add_rules("partition", "input", rules)
    result = import_pages(1)
    assert_correct(result.exit_code == 0, f"import of one page: {result}")


def test_inbound_partition_prevents_replacement(testbed, is_control):
    """A node can send but not receive. A spare node must take its replicas within six times node_timeout. The control
    kills that node instead.
    """
    store = testbed.create_store(4, {"replication.node_timeout": "10s"}).start_cluster(databases=[0])
    store.import_relation(0, 1, write_random_pages(testbed.root / "pages", 100, 1)).require_success()
    group = store.get_group("database 0")
    leaders = (group["leader"], store.get_group("metadata")["leader"])
    node = next(node for node in group["replicas"] if node not in leaders)
    if is_control:
        store.stop_node(node)
    else:
        add_rules("partition", "input", [f"ip daddr {get_store_host(node)} tcp dport {STORE_PORT} drop"])
    is_replaced = poll_until(lambda: node not in store.get_group("database 0").get("replicas", [node]), 60, 1)
    assert_correct(is_replaced, f"store-{node} has is_replaced={is_replaced}; problems: {store.list_problems()}")
    result = store.run_command("cluster", "remove-node", f"store-{node}", timeout_s=60)
    assert_correct(result.exit_code == 0, f"remove-node: {result}")


@pytest.mark.duration(70)
@pytest.mark.known_issue(is_timing_dependent=True)
def test_reads_fail_on_slow_link(testbed, is_control):
    """Concurrent reads saturate a slow link. The store is healthy, so they must succeed. The control runs the same
    commands on the same link, one at a time.
    """
    bytes_per_second, reader_count, page_count = 3_000_000, 8, 2048
    store = testbed.create_store(settings=RETAINED_LOG_SETTINGS)
    compute = store.start_with_remote_compute(database=1)
    pages = write_random_pages(testbed.root / "pages", page_count)
    compute.import_relation(1, 1, pages, timeout_s=90).require_success()
    limit_bandwidth(READER_GROUP_ID, bytes_per_second, includes_responses=True)
    deadline = time.monotonic() + 4 * reader_count * page_count * PAGE_SIZE / bytes_per_second
    readers = (
        store.spawn_command("relation", "verify", "--database", 1, "--relation", 1, group_id=READER_GROUP_ID)
        for _ in range(reader_count)
    )
    results = [
        collect_result(reader, max(1, deadline - time.monotonic()))
        for reader in (readers if is_control else list(readers))
    ]
    sent_mib = int(re.search(r"Sent (\d+)", run_tool("tc", "-s", "class", "show", "dev", "lo"))[1]) >> 20
    failures = [result for result in results if result.exit_code != 0]
    assert_correct(
        not failures, f"{len(failures)} of {reader_count} readers failed; sent_mib={sent_mib}; {failures[:1]}"
    )
