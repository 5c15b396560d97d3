"""Faults while the replicas of a database move to other nodes."""

import re
import shutil
import signal
import time

import pytest
from harness import (
    RETAINED_LOG_SETTINGS,
    assert_correct,
    collect_result,
    create_directory,
    log_step,
    poll_until,
    require_setup,
    wait_until,
    write_random_pages,
)
from harness.network import limit_bandwidth
from harness.store import READER_GROUP_ID
from harness.strace import inject_into_image_reads

OLD_NODES = [0, 1, 2]
# The log must be compacted, as in every database that is not new.
COMPACTION_SETTINGS = {"database.checkpoint_size": "8 MiB"}


def import_onto_old_nodes(store, page_count):
    """Starts `store`, and returns the digest of a relation whose pages are in the log of OLD_NODES."""
    store.start_cluster(databases=[0])
    pages = write_random_pages(store.root / "pages", page_count, 1)
    store.import_relation(0, 1, pages, "--publish-mode", "fenced").require_success()
    digest = store.verify_relation(0, 1, "--all-replicas").require_success().output["digest"]
    require_old_replicas(store)
    return digest


def require_old_replicas(store):
    group = store.get_group("database 0")
    require_setup(sorted(group["replicas"]) == OLD_NODES, f"expected the replicas {OLD_NODES}: {group}")


def start_stalled_drains(store, nodes):
    """Drains `nodes` with delayed image reads, so that no new replica gets its snapshot. Returns the tracers."""
    time.sleep(3)
    tracers = [inject_into_image_reads(store, node, "delay_enter=2s") for node in OLD_NODES]
    time.sleep(0.5)
    for node in nodes:
        store.run_command("cluster", "drain-node", f"store-{node}", "--no-wait").require_success()
    return tracers


def crash_old_nodes_during_drains(store, drained_nodes):
    start_stalled_drains(store, drained_nodes)
    time.sleep(6)
    log_step("before the crash:", store.get_status().get("groups"))
    store.stop_nodes(*OLD_NODES)


def count_image_files(store):
    return [len(list(store.data_directories[node].rglob("*.images"))) for node in OLD_NODES]


def has_digest(store, digest):
    return store.verify_relation(0, 1, timeout_s=8).output.get("digest") == digest


def test_emptied_old_voters_never_vote(testbed, is_control):
    """Nodes 0 and 1 are drained, and lose their disks before the new replicas have their snapshots. Node 2 has all data
    and never stops. The operator follows "Recover a group without a leader", and also cancels the drains. The control
    has no drains.
    """
    store, emptied_nodes = testbed.create_store(6, COMPACTION_SETTINGS), [0, 1]
    digest = import_onto_old_nodes(store, 4096)
    tracers = start_stalled_drains(store, [] if is_control else emptied_nodes)
    time.sleep(5)
    require_old_replicas(store)
    for node in emptied_nodes:
        store.stop_node(node)
        shutil.rmtree(store.data_directories[node])
    for tracer in tracers:
        tracer.terminate()
    store.start_nodes(*emptied_nodes)
    time.sleep(5)
    for node in emptied_nodes:
        store.run_command("cluster", "add-node", f"store-{node}", "--address", store.addresses[node])

    def override_and_verify():
        for node in store.nodes:
            log_step(store.run_command("cluster", "override-quarantine", f"store-{node}", "--disk-is-current"))
        return has_digest(store, digest)

    is_readable = poll_until(override_and_verify, 90, 1)
    assert_correct(is_readable, f"all nodes run; is_readable={is_readable}; problems: {store.list_problems()}")


def test_move_replaces_unreadable_pages(testbed, is_control):
    """The operator drains the three nodes of a database. For 10 s, reads of their page image files fail with EIO. No
    byte on any disk is damaged, so the relation must be intact afterwards. The control has no read errors.
    """
    store = testbed.create_store(6)
    digest = import_onto_old_nodes(store, 2048)
    tracers = [] if is_control else [inject_into_image_reads(store, node, "error=EIO") for node in OLD_NODES]
    time.sleep(0.5)
    for node in OLD_NODES:
        store.run_command("cluster", "drain-node", f"store-{node}", "--no-wait", timeout_s=90).require_success()
    time.sleep(10)
    for tracer in tracers:
        tracer.terminate()
        tracer.wait(10)
    log_step("at the end of the read errors:", store.get_group("database 0"))
    for node in OLD_NODES:
        store.run_command("cluster", "drain-node", f"store-{node}", timeout_s=90).require_success()
    poll_until(lambda: store.verify_relation(0, 1).exit_code == 0, 30, 2)
    result = store.verify_relation(0, 1)
    assert_correct(result.output.get("digest") == digest, f"old image files: {count_image_files(store)}; {result}")


@pytest.mark.duration(30)
def test_unfinished_move_deletes_corrupt_copy(testbed, is_control):
    """The three nodes of a database crash while they are drained. Node 0 starts alone, low on space and with one
    flipped bit in its checkpoint. It must keep the renamed replica while the database has no leader. The control has no
    drains.
    """
    store = testbed.create_store(6, COMPACTION_SETTINGS, has_log_directories=True)
    import_onto_old_nodes(store, 4096)
    crash_old_nodes_during_drains(store, [] if is_control else OLD_NODES)
    directory = store.data_directories[0] / "databases"
    checkpoint = bytearray((directory / "0/checkpoint").read_bytes())
    checkpoint[-1] ^= 1
    (directory / "0/checkpoint").write_bytes(checkpoint)
    store.settings["replication.min_free_space"] = "1 PiB"
    store.start_nodes(0)
    time.sleep(10)
    require_setup("rebuilding corrupt data" in store.read_log(0), "store-0 has not renamed its replica")
    copies = [path.name for path in directory.glob("*.corrupt-*")]
    assert_correct(copies, f"corrupt copies on store-0: {copies}; {store.get_group('database 0')}")


def test_unfinished_move_deletes_last_copies(testbed, is_control):
    """The three nodes of a database crash while they are drained. They start once with empty log directories, and then
    with their intact log devices. The relation must be intact. The control has no start with empty log directories.
    """
    store = testbed.create_store(6, COMPACTION_SETTINGS, has_log_directories=True)
    digest = import_onto_old_nodes(store, 4096)
    crash_old_nodes_during_drains(store, OLD_NODES)
    if not is_control:
        for node in OLD_NODES:
            path = store.log_directories[node]
            path.rename(path.with_suffix(".unmounted"))
            create_directory(path / "log")
            store.start_nodes(node)
        time.sleep(10)
        log_step(f"without the logs: image files {count_image_files(store)}; {store.list_problems()}")
        for node in OLD_NODES:
            store.stop_node(node)
            path = store.log_directories[node]
            shutil.rmtree(path)
            path.with_suffix(".unmounted").rename(path)
    file_counts = count_image_files(store)
    store.start_nodes(*OLD_NODES)
    is_intact = poll_until(lambda: has_digest(store, digest), 30, 1)
    assert_correct(is_intact, f"is_intact={is_intact}; old image files: {file_counts}; {store.list_problems()}")


@pytest.mark.duration(45)
def test_verify_fails_after_replica_move(testbed, is_control):
    """`relation verify --all-replicas` must succeed if a log replica moves while it runs. The control has no move."""
    store = testbed.create_store(4, RETAINED_LOG_SETTINGS)
    compute = store.start_with_remote_compute(database=1)
    compute.import_relation(1, 1, write_random_pages(testbed.root / "pages", 8192), timeout_s=90).require_success()
    drained_node = store.get_group("database 1")["replicas"][-1]
    # The slow link and the pause stand for a large relation.
    limit_bandwidth(READER_GROUP_ID, 200_000)
    arguments = ["relation", "verify", "--database", 1, "--relation", 1, "--all-replicas"]
    verification = store.spawn_command(*arguments, group_id=READER_GROUP_ID)
    time.sleep(1)
    verification.send_signal(signal.SIGSTOP)
    require_setup(verification.poll() is None, "verify ended before the drain")
    if not is_control:
        store.run_command("cluster", "drain-node", f"store-{drained_node}", timeout_s=90).require_success()
        wait_until(lambda: drained_node not in store.get_group("database 1")["replicas"], 30, "replica move")
    verification.send_signal(signal.SIGCONT)
    result = collect_result(verification, 120)
    assert_correct(result.exit_code == 0, f"verify: {result}; problems: {store.list_problems()}")


def get_voters(store, node):
    """Returns the voters of database 1 after the last membership change in the log of `node`."""
    changes = re.findall(r"members changed group=database 1 .*?voters: \[(.*?)\]", store.read_log(node))
    return set(map(int, re.findall(r"\d+", changes[-1]))) if changes else set()


def wait_for_new_voter(store, group, removed_node):
    """Waits until the leader of `group` has promoted a replacement, and has removed `removed_node` if that is set."""

    def has_new_voter():
        voters = get_voters(store, group["leader"])
        return voters - set(group["replicas"]) and removed_node not in voters

    wait_until(has_new_voter, 60, "membership change", 0.001)


def import_page(compute, relation, timeout_s):
    pages = write_random_pages(compute.directory / f"pages-{relation}", 1)
    return compute.import_relation(1, relation, pages, timeout_s=timeout_s)


def assert_import_succeeds(store, compute, leader):
    result = import_page(compute, 2, timeout_s=70)
    assert_correct(result.exit_code == 0, f"voters={get_voters(store, leader)}; import: {result}")


@pytest.mark.parametrize(
    "voter_count",
    [pytest.param(3, marks=[pytest.mark.duration(80), pytest.mark.known_issue(is_timing_dependent=True)]), 6],
)
def test_second_failure_during_move(testbed, is_control, voter_count):
    """A second node is lost after a replacement was promoted and before the dead voter is removed. The database must
    accept writes. The control loses the second node after the removal.
    """
    settings = {**RETAINED_LOG_SETTINGS, "replication.node_timeout": "3s"}
    # With six nodes, the metadata group has five voters and survives both failures.
    store = (
        testbed.create_store(6, settings) if voter_count == 3 else testbed.create_store(9, settings, zones="abc" * 3)
    )
    compute = store.start_with_remote_compute(database=1)
    import_page(compute, 1, timeout_s=90).require_success()
    if voter_count == 3:
        store.wait_until_healthy(90)
    else:
        store.add_extra_voters(voter_count)
    group = store.get_group("database 1")
    first_node, second_node, *_ = (node for node in group["replicas"] if node != group["leader"])
    store.stop_node(first_node)
    wait_for_new_voter(store, group, first_node if is_control else None)
    if is_control:
        time.sleep(1)
    store.stop_node(second_node)
    assert_import_succeeds(store, compute, group["leader"])


def test_zone_loss_during_move(testbed, is_control):
    """A zone is lost while a database's replica moves within it. The database must accept writes. The control loses the
    zone after the move.
    """
    store = testbed.create_store(6, RETAINED_LOG_SETTINGS, zones="abcabc")
    compute = store.start_with_remote_compute(database=1)
    import_page(compute, 1, timeout_s=90).require_success()
    store.wait_until_healthy(90)
    require_setup(not store.get_status()["zone_risks"], "cluster status names a zone risk")
    group = store.get_group("database 1")
    drained_node = next(node for node in group["replicas"] if node != group["leader"])
    store.spawn_command("cluster", "drain-node", f"store-{drained_node}")
    wait_for_new_voter(store, group, drained_node if is_control else None)
    if is_control:
        time.sleep(3)
    for node, zone in enumerate(store.zones):
        if zone == store.zones[drained_node]:
            store.processes[node].kill()
    assert_import_succeeds(store, compute, group["leader"])
