"""A store node with the newest log is down during an override that loses writes, and returns with its disk.

The store must keep the writes since the override. With --control the node returns with an empty directory, as documented.
Requires root.
"""

from override_harness import *


def insert_rows(server, name, row_count):
    server.run_sql(*[f"INSERT INTO items VALUES ('{name}')"] * row_count, "CHECKPOINT")


def list_relations(store):
    """Returns the number and the page count of each relation."""
    result = store.run_cli("relation", "list", "--database", 0)
    require(result.returncode == 0, result.stderr)
    return [line.split()[1:3] for line in result.stdout.splitlines()[1:]]


def get_leaders(store):
    lines = store.run_cli("cluster", "status").stdout.splitlines()
    return [line.split()[2] for line in lines if line.startswith("database 0 ")]


def recover_without_first_node(store):
    """Returns whether database 0 has a leader afterwards."""
    override_quarantine(store)
    return get_leaders(store) in (["store-1"], ["store-2"])


def run_override(testbed):
    store = testbed.create_store().start_nodes()
    primary = testbed.create_server(store).initialize(SETTINGS)
    primary.run_sql("CREATE TABLE items (name text)", "CHECKPOINT")
    primary.stop_server()
    store.stop_processes()
    for directory in store.data_directories[1:]:
        subprocess.run(["cp", "-a", directory, directory + ".backup"], check=True)
    store.start_nodes()
    require(primary.start_server(), "the primary did not start")
    insert_rows(primary, "lost", 30)
    primary.kill_server()
    store.stop_processes()

    for node in (1, 2):
        directory = store.data_directories[node]
        shutil.rmtree(directory)
        os.rename(directory + ".backup", directory)
        store.start_node(node)
    require(wait_until(lambda: recover_without_first_node(store), 60, 1), "the store did not recover")
    successor = start_successor(testbed, primary)
    insert_rows(successor, "committed", 200)
    successor.stop_server()
    expected = list_relations(store)

    if IS_CONTROL:
        shutil.rmtree(store.data_directories[0])
    # It is the preferred leader.
    store.start_node(0)
    wait_until(lambda: get_leaders(store) == ["store-0"], 30, 1)
    actual = list_relations(store)
    return actual != expected, f"expected the relations and sizes {expected}, found {actual}"


run_scenario(run_override)
