"""Store nodes that were absent during an override of the quarantine."""

import shutil

from harness import IDLE_PROFILE, assert_correct, poll_until, run_tool, wait_until
from harness.overrides import override_quarantines


def insert_rows(server, name, row_count):
    server.run_sql(*[f"INSERT INTO items VALUES ('{name}')"] * row_count, "CHECKPOINT")


def list_relations(store):
    """Returns the number and the page count of each relation."""
    result = store.run_cli("relation", "list", "--database", 0, check=True)
    return [line.split()[1:3] for line in result.stdout.splitlines()[1:]]


def recover_without_first_node(store):
    """Returns whether database 0 has a leader afterwards."""
    override_quarantines(store)
    return store.get_group("database 0").get("leader") in (1, 2)


def test_returning_node_mixes_histories(testbed, small_store, is_control):
    """A store node with the newest log is down during an override that loses writes, and returns with its disk. The
    store must keep the writes since the override. In the control the node returns with an empty directory.
    """
    store = small_store
    primary = testbed.start_primary(store, IDLE_PROFILE)
    primary.run_sql("CREATE TABLE items (name text)", "CHECKPOINT")
    primary.stop_server()
    store.stop_nodes(*store.nodes)
    backups = {node: store.data_directories[node].with_suffix(".backup") for node in (1, 2)}
    for node, backup in backups.items():
        run_tool("cp", "-a", store.data_directories[node], backup)
    store.start_nodes(*store.nodes)
    store.wait_until_healthy()
    insert_rows(primary.start_server(), "lost", 30)
    primary.kill_server()
    store.stop_nodes(*store.nodes)

    for node, backup in backups.items():
        shutil.rmtree(store.data_directories[node])
        backup.rename(store.data_directories[node])
        store.start_nodes(node)
    wait_until(lambda: recover_without_first_node(store), 60, "recovery of the store", 1)
    successor = testbed.start_successor(primary)
    insert_rows(successor, "committed", 200)
    successor.stop_server()
    expected = list_relations(store)

    if is_control:
        shutil.rmtree(store.data_directories[0])
    # It is the preferred leader.
    store.start_nodes(0)
    poll_until(lambda: store.get_group("database 0").get("leader") == 0, 30, 1)
    actual = list_relations(store)
    assert_correct(actual == expected, f"expected the relations and sizes {expected}, found {actual}")
