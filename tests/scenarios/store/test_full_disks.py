"""The disks of store nodes are full, or below their limits."""

import os
import signal
import time

import pytest
from harness import (
    PAGE_SIZE,
    ROOT_ID,
    SMALL_LOG_SETTINGS,
    TIMEOUT_EXIT_CODE,
    UNCACHED_COMPUTE_SETTINGS,
    assert_correct,
    keep_volumes_full,
    log_step,
    mount_store_disk,
    poll_until,
    require_setup,
    run_in_background,
    run_tool,
    spawn_program,
    wait_until,
    write_random_pages,
)

SMALL_RESERVE_SETTINGS = {
    "replication.disk_reserve": "4 MiB",
    "replication.min_free_space": "16 MiB",
    "bulk.min_free_space": "16 MiB",
}


def poll_until_readable(store, database, timeout_s):
    return bool(poll_until(lambda: store.verify_relation(database, 1, timeout_s=4).exit_code == 0, timeout_s, 0.1))


def import_fenced(store, database, relation, page_count):
    pages = write_random_pages(store.root / "pages", page_count, relation)
    store.import_relation(database, relation, pages, "--publish-mode", "fenced", timeout_s=15).require_success()


def test_drain_waits_for_full_bystander(testbed, is_control):
    """In a cluster of six, the disk of the node that is no voter of the metadata group fills. The drain of a voter must
    then succeed. The control leaves that disk empty.
    """
    settings = {
        "replication.node_timeout": "3s",
        "bulk.node_loss_timeout": "3s",
        "replication.disk_reserve": "8 MiB",
        "replication.min_free_space": "64 MiB",
        "bulk.min_free_space": "64 MiB",
    }
    store = testbed.create_store(6, settings, user_id=ROOT_ID)
    volume = mount_store_disk(store.data_directories[5].parent, 256)
    store.start_cluster(databases=[0])
    time.sleep(3)
    group = store.get_group("metadata")
    require_setup(sorted(group["replicas"]) == [0, 1, 2, 3, 4], f"unexpected voters: {group}")
    if not is_control:
        run_tool("fallocate", "--length", "170M", volume.filler_path)
    time.sleep(8)
    result = store.run_command("cluster", "drain-node", "store-1", timeout_s=35)
    assert_correct(result.exit_code == 0, f"drain: {result}; {store.get_group('metadata')}; {store.list_problems()}")


def test_extent_quota_aborts_logged_build(testbed, is_control):
    """Two of six nodes are at their bulk.quota, and hold a database's log. The store has space, so a build that logs
    its pages must succeed. The control gives the quota to two nodes without a replica.
    """
    store = testbed.create_store(6).start_cluster(databases=[0])
    store.import_relation(0, 1, write_random_pages(testbed.root / "pages", 3072, 1)).require_success()
    replicas = store.get_group("database 0")["replicas"]
    nodes = [node for node in store.nodes if (node in replicas) != is_control][-2:]
    store.settings["bulk.quota"] = "4 MiB"
    for node in nodes:
        store.stop_node(node, signal.SIGTERM)
        store.start_nodes(node)
        wait_until(
            lambda node=node: store.is_ready(node) and store.get_metric(node, "pagestage_bulk_is_full") == 1,
            40,
            f"quota of store-{node}",
        )
    pages = write_random_pages(testbed.root / "pages", 1024, 2)
    log_step("streamed import:", store.import_relation(0, 2, pages))
    result = store.import_relation(0, 3, pages, "--publish-mode", "fenced", timeout_s=120)
    assert_correct(
        result.exit_code == 0, f"nodes {nodes} are at their quota; {store.get_group('database 0')}; {result}"
    )


def start_with_small_disk_of_node_1(testbed, node_count=3):
    store = testbed.create_store(node_count, SMALL_RESERVE_SETTINGS, user_id=ROOT_ID)
    volume = mount_store_disk(store.data_directories[1].parent, 128)
    return store.start_cluster(databases=[0]), volume


def test_full_disk_loses_witness(testbed, is_control):
    """Another program fills the disk of node 1 during an import, and node 2 dies. The operator stops node 1 with
    SIGTERM, frees its disk, and starts it. Nodes 0 and 1 must then serve again. The control does not fill the disk.
    """
    store, volume = start_with_small_disk_of_node_1(testbed)
    for relation, page_count in [(1, 8), (2, 1200)]:
        import_fenced(store, 0, relation, page_count)
        if not is_control:
            keep_volumes_full(volume)
    store.stop_node(2)
    time.sleep(2)
    exit_code = store.stop_node(1, signal.SIGTERM)
    volume.filler_path.unlink(missing_ok=True)
    store.start_nodes(1)
    is_readable = poll_until_readable(store, 0, 25)
    has_leader = poll_until(lambda: store.get_group("metadata").get("leader") is not None, 25, 0.1)
    assert_correct(is_readable and has_leader, f"store-1 exited with {exit_code}; problems: {store.list_problems()}")


# The stall needs the other program to take the reserve that node 1 releases, before that node creates its replica.
@pytest.mark.parametrize(
    "voter_count",
    [pytest.param(3, marks=[pytest.mark.duration(90), pytest.mark.known_issue(is_timing_dependent=True)]), 4],
)
def test_full_disk_restart_stalls_new_database(testbed, is_control, voter_count):
    """Another program fills the disk of node 1, a database is created, and node 2 dies. The operator stops node 1 with
    SIGTERM, frees its disk, and starts it. The voters that run must then serve the new database. The control frees
    the disk without the restart.
    """
    store, volume = start_with_small_disk_of_node_1(testbed, voter_count)
    if voter_count > 3:
        store.add_extra_voters(voter_count)
    for database, relation, page_count in [(0, 1, 8), (0, 2, 1200), (1, 1, 8)]:
        if database == 1:
            store.spawn_compute(1)
            poll_until(lambda: store.is_compute_ready(1), 20)
        import_fenced(store, database, relation, page_count)
        keep_volumes_full(volume)
    store.stop_node(2)
    time.sleep(2)
    if not is_control:
        store.stop_node(1, signal.SIGTERM)
    volume.filler_path.unlink()
    if not is_control:
        store.start_nodes(1)
    require_setup(poll_until_readable(store, 0, 25), "database 0 is not readable")
    is_readable = poll_until_readable(store, 1, 65)
    assert_correct(is_readable, f"database 1 has is_readable={is_readable}; problems: {store.list_problems()}")


def test_full_leader_expires_leases(testbed, is_control):
    """The disk of the leader among five nodes falls below min_free_space. A paused export of a replaced relation must
    keep its reader lease. The control fills the disk of a follower instead.
    """
    retention_s = 4
    settings = {
        "database.retention": f"{retention_s}s",
        "replication.min_free_space": "128 MiB",
        "bulk.min_free_space": "128 MiB",
        "replication.log_file_size": "4 MiB",
        "replication.disk_reserve": "4 MiB",
    }
    store = testbed.create_store(5, settings)
    volumes = [testbed.create_tmpfs(f"store-{node}", 300) for node in store.nodes]
    store.start_cluster(databases=[0])
    large_path = write_random_pages(testbed.root / "large", 4096, 1)
    small_path = write_random_pages(testbed.root / "small", 512, 2)
    store.import_relation(0, 1, large_path).require_success()
    selector = ["--cluster", store.directory, "--database", 0, "--relation", 1]
    export = spawn_program("pagestage", "relation", "export", *selector, "--output", "-")
    data = export.stdout.read(PAGE_SIZE)
    store.import_relation(0, 1, small_path, "--replace").require_success()
    time.sleep(retention_s + 2)
    group = store.get_group("database 0")
    node = next(voter for voter in group["replicas"] if voter != group["leader"]) if is_control else group["leader"]
    run_tool("fallocate", "--length", "180M", volumes[node].filler_path)
    time.sleep(6)
    store.import_relation(0, 2, small_path).require_success()
    require_setup(store.get_group("database 0").get("leader") != node, f"the full store-{node} leads")
    data += export.stdout.read()
    errors = export.stderr.read()
    assert_correct(
        export.wait() == 0 and data == large_path.read_bytes(),
        f"the export exited with {export.returncode} after {len(data) // PAGE_SIZE} of 4096 pages; errors={errors}",
    )


def test_full_store_blocks_refusals(testbed, is_control):
    """A full store refuses a fenced import at once. `relation drop` of a missing relation and `build import` of an
    existing one must still report their errors. The control has a full store, but no such import.
    """
    relation = 900001
    limits = {"replication.min_free_space": "256 MiB", "bulk.min_free_space": "256 MiB"}
    store = testbed.create_store(settings={**SMALL_LOG_SETTINGS, **limits})
    volumes = [testbed.create_tmpfs(f"store-{node}", 2048) for node in store.nodes]
    store.start_cluster()
    store.spawn_compute(0, {**UNCACHED_COMPUTE_SETTINGS, "upload.store_full_timeout": "10m"})
    store.wait_for_compute(0)
    pages = write_random_pages(testbed.root / "pages", 64, 1)
    store.import_relation(0, relation, pages).require_success()
    for volume in volumes:
        volume.set_size(200 << 20)
    wait_until(
        lambda: all(f"store-{node}" in str(store.list_problems()) for node in store.nodes), 30, "report of full nodes"
    )
    time.sleep(2)
    if not is_control:
        result = store.import_relation(0, relation + 1, pages, "--publish-mode", "fenced", timeout_s=25)
        assert_correct(result.exit_code not in (0, TIMEOUT_EXIT_CODE), f"import on a full store: {result}")
    drop = run_in_background(
        lambda: store.run_command("relation", "drop", "--database", 0, "--relation", relation + 2, timeout_s=25)
    )
    results = [store.import_relation(0, relation, pages, timeout_s=25), drop.result()]
    assert_correct(
        all(result.exit_code != TIMEOUT_EXIT_CODE for result in results),
        f"import and drop: {results}",
    )


def restart_without_replay(store, volumes, is_control):
    """The disks fill after a clean stop, so no node has an entry that it could not apply."""
    store.stop_nodes(*store.nodes, signal_number=signal.SIGTERM)
    if not is_control:
        for volume in volumes:
            os.truncate(volume.path / "reserve", 0)
    keep_volumes_full(*volumes)
    store.start_nodes(*store.nodes)


def restart_with_kills(store, volumes, is_control):
    """The first restart releases the reserves, and the other program takes that space. A later start then finds
    metadata entries that it has no space to apply.
    """
    keep_volumes_full(*volumes)
    for _ in range(1 if is_control else 4):
        store.stop_nodes(*store.nodes)
        store.start_nodes(*store.nodes)
        time.sleep(3)
        keep_volumes_full(*volumes)


def restart_with_replay(store, volumes, is_control):
    """The other program takes the reserves, and the space of the page images that a start deletes before its replay."""
    store.stop_nodes(*store.nodes)
    for volume in [] if is_control else volumes:
        if not (volume.path / "databases/0/checkpoint").exists():
            for path in [volume.path / "reserve", *volume.path.glob("databases/0/*.images")]:
                os.truncate(path, 0)
    keep_volumes_full(*volumes)
    store.start_nodes(*store.nodes)


@pytest.mark.parametrize(
    "restart_nodes",
    [
        pytest.param(restart_without_replay, id="clean_restart"),
        pytest.param(restart_with_kills, id="repeated_restart", marks=pytest.mark.duration(30)),
        pytest.param(
            restart_with_replay,
            id="replay",
            marks=[pytest.mark.duration(65), pytest.mark.known_issue(is_timing_dependent=True)],
        ),
    ],
)
def test_full_store_cannot_restart(testbed, is_control, restart_nodes):
    """Another program fills the data disks of all three nodes. The logs have devices of their own with free space.
    All nodes restart without reserves, and reads and a drop must work again. The control restarts them while they have
    reserves.
    """
    settings = {**SMALL_RESERVE_SETTINGS, "database.retention": "2s"}
    if restart_nodes is not restart_with_replay:
        # The database's replay at a start then needs no space.
        settings["database.checkpoint_interval"] = "1s"
    store = testbed.create_store(settings=settings, has_log_directories=True, user_id=ROOT_ID)
    volumes = [mount_store_disk(store.data_directories[node], 128) for node in store.nodes]
    store.start_cluster(databases=[0])
    for relation, page_count in [(1, 8), (2, 4000)]:
        pages = write_random_pages(testbed.root / "pages", page_count, relation)
        store.import_relation(0, relation, pages).require_success()
    time.sleep(3)
    restart_nodes(store, volumes, is_control)
    is_readable = poll_until_readable(store, 0, 30)
    drop = store.run_command("relation", "drop", "--database", 0, "--relation", 2, timeout_s=20)
    assert_correct(
        is_readable and drop.exit_code == 0, f"is_readable={is_readable}; drop: {drop}; {store.list_problems()}"
    )
