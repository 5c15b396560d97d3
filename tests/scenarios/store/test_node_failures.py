"""Store nodes die, restart or are replaced."""

import os
import shutil
import signal
import time
from pathlib import Path

import pytest
from harness import (
    CLIENT_GROUP_ID,
    RETAINED_LOG_SETTINGS,
    STORE_PORT,
    Site,
    assert_correct,
    get_store_group_id,
    get_store_host,
    log_step,
    poll_until,
    require_setup,
    run_tool,
    wait_until,
    write_random_pages,
)
from harness.network import add_rules
from harness.strace import attach_strace

NEW_MACHINE = 10
CLOCK_SOURCE = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += 86400;
    return result;
}
"""


@pytest.mark.parametrize("store_count", [6, 3])
def test_add_zones_blocks_rolling_restart(testbed, is_control, store_count):
    """The documented "Add zones" completes: each restarted node becomes ready, and then `cluster status` succeeds. The
    control has the same rolling restart without zones.
    """
    site = Site(testbed.root, store_count)
    site.start_store()
    site.start_compute()
    pages = write_random_pages(testbed.root / "input", 2048, 1)
    site.get_client("compute-0").import_relation(0, 1, pages, timeout_s=120).require_success()
    site.wait_until_healthy(90)
    if not is_control:
        site.run_init(zones="abc" * (store_count // 3))
    for index in range(store_count):
        name = f"store-{index}"
        site.stop_node(name)
        site.start_node(name)
        is_ready = site.poll_until_ready(name)
        assert_correct(is_ready, f"after its restart, {name} has is_ready={is_ready}")
        # With zones, the status rightly names a risk until the last node has its zone.
        if is_control or index == store_count - 1:
            is_healthy = poll_until(site.is_healthy, 60)
            assert_correct(is_healthy, f"after the restart of {name}, problems={site.list_problems()}")


@pytest.mark.duration(45)
@pytest.mark.known_issue
@pytest.mark.parametrize("is_added", [True, False], ids=["added", "only_listed"])
def test_dead_bystander_stalls_metadata(testbed, is_control, is_added):
    """Node 3 votes in no group and holds no replica, and it is down. Without `is_added`, it is only listed in
    `members`, and never ran. All nodes crash, and node 2 loses its disk. Nodes 0, 1 and 2, which are all voters of all
    groups, must serve after their start. In the control node 3 keeps running, or is not listed.
    """
    voters, bystander = [0, 1, 2], 3
    store = testbed.create_store(4 if is_added else 3).start_cluster(databases=[0])
    pages = write_random_pages(testbed.root / "pages", 64, 1)
    store.import_relation(0, 1, pages, "--publish-mode", "fenced").require_success()
    groups = store.get_status()["groups"]
    require_setup(all(sorted(group["replicas"]) == voters for group in groups), f"unexpected placement: {groups}")
    if not is_control and is_added:
        store.stop_node(bystander)
    elif not is_control:
        store.addresses[bystander] = f"{get_store_host(bystander)}:{STORE_PORT}"
    store.stop_nodes(*voters)
    shutil.rmtree(store.data_directories[2])
    store.start_nodes(*voters)
    is_served = poll_until(
        lambda: store.verify_relation(0, 1, timeout_s=5).exit_code == 0 and all(map(store.is_ready, voters)), 40, 1
    )
    assert_correct(is_served, f"all voters run; is_served={is_served}; problems: {store.list_problems()}")


@pytest.mark.parametrize("is_witness_restarted", [False, True], ids=["crash", "witness_restart"])
@pytest.mark.parametrize("voter_count", [pytest.param(3, marks=[pytest.mark.duration(75), pytest.mark.known_issue]), 4])
def test_dead_node_and_crash(testbed, is_control, voter_count, is_witness_restarted):
    """One voter is dead, and another crashes. With `is_witness_restarted` it stops cleanly instead, and a third one
    then restarts. The voters that run must accept writes. The control has one clean restart only.
    """
    store = testbed.create_store(voter_count, RETAINED_LOG_SETTINGS)
    compute = store.start_with_remote_compute(database=1)
    if voter_count > 3:
        store.add_extra_voters(voter_count)
    store.stop_node(2)
    compute.import_relation(1, 1, write_random_pages(testbed.root / "pages", 1), timeout_s=90).require_success()
    store.stop_node(1, signal.SIGTERM if is_control or is_witness_restarted else signal.SIGKILL)
    if is_witness_restarted and not is_control:
        store.stop_node(0, signal.SIGTERM)
        store.start_nodes(0)
    store.start_nodes(1)
    time.sleep(1)
    result = compute.import_relation(1, 2, write_random_pages(testbed.root / "pages", 1), timeout_s=70)
    require_setup(store.is_running(0) and store.is_running(1), "a store node has exited")
    assert_correct(result.exit_code == 0, f"import: {result}; problems: {store.list_problems()}")


def write_hosts(store, machines):
    """Lets the host name of each node resolve to the address of its entry in `machines`."""
    lines = [f"{get_store_host(machine)} s{node}\n" for node, machine in enumerate(machines)]
    (store.root / "hosts").write_text("127.0.0.1 localhost\n" + "".join(lines))


@pytest.fixture
def named_store(testbed):
    """A running store whose members have host names, and a directory for NEW_MACHINE."""
    store = testbed.create_store(data_directories={NEW_MACHINE: testbed.root / "new-machine/data"})
    store.addresses = {node: f"s{node}:{STORE_PORT}" for node in store.nodes}
    write_hosts(store, [0, 1, 2])
    run_tool("mount", "--bind", testbed.root / "hosts", "/etc/hosts")
    return store.start_cluster(databases=[0])


@pytest.mark.duration(45)
def test_equal_start_times_admit_old_machine(testbed, named_store, is_control):
    """The clock of store-1 is a day ahead at one start. Its machine later dies and is replaced, and then boots again
    with the same node ID. A supervisor restarts the replacement if it exits. One process must be ignored, and `cluster
    status` must succeed. In the control all clocks are correct.
    """
    store, library_path = named_store, testbed.root / "clock.so"
    run_tool("cc", "-shared", "-fPIC", "-xc", "-o", library_path, "-", input_text=CLOCK_SOURCE)
    for prefix in ([] if is_control else ["env", f"LD_PRELOAD={library_path}"], []):
        store.stop_node(1)
        store.start_nodes(1, prefix=prefix)
        store.wait_until_healthy()
    require_setup("cannot be preloaded" not in store.read_log(1), "the loader has ignored the clock library")
    store.stop_node(1)
    write_hosts(store, [0, NEW_MACHINE, 2])
    replacement = store.spawn_node(1, NEW_MACHINE)
    store.wait_until_healthy()
    store.start_nodes(1)
    time.sleep(3)
    log_step("exit code of the replacement:", replacement.poll())
    if replacement.poll() is not None:
        store.spawn_node(1, NEW_MACHINE)
    time.sleep(5)
    failures = []
    for _ in range(30):
        if problems := store.list_problems():
            failures.append(problems)
        time.sleep(1)
    assert_correct(len(failures) <= 2, f"cluster status failed in {len(failures)} of 30 samples: {failures[-1:]}")


def test_replaced_machine_counts_as_holder(testbed, named_store, is_control):
    """The machine of store-1 freezes, a new one with the same host name replaces it, and the old one continues after
    1 s. When `cluster status` succeeds, the new machine must have a copy of each extent. The control kills the old
    machine instead.
    """
    store = named_store

    def count_extent_bytes(machine):
        return sum(path.stat().st_size for path in store.data_directories[machine].rglob("*.extents"))

    store.import_relation(0, 1, write_random_pages(testbed.root / "pages", 600, 1)).require_success()
    time.sleep(3)
    store.processes[1].send_signal(signal.SIGSTOP)
    write_hosts(store, [0, NEW_MACHINE, 2])
    store.spawn_node(1, NEW_MACHINE)
    time.sleep(1)
    store.processes[1].send_signal(signal.SIGKILL if is_control else signal.SIGCONT)
    store.wait_until_healthy()
    has_copies = poll_until(lambda: count_extent_bytes(NEW_MACHINE) >= count_extent_bytes(0), 70, 1)
    is_healthy = store.get_status()["healthy"]
    byte_counts = {machine: count_extent_bytes(machine) for machine in store.data_directories}
    assert_correct(has_copies or not is_healthy, f"is_healthy={is_healthy}; extent bytes by machine: {byte_counts}")


@pytest.mark.duration(35)
def test_removal_accepts_running_node(testbed, is_control):
    """store-0 restarts while store-3 cannot connect to it, and the client reaches only store-0. `remove-node store-3`
    must be refused, because store-3 runs and is not drained. The control has no restart and no partition.
    """
    store = testbed.create_store(4).start_cluster(databases=[0])
    store.import_relation(0, 1, write_random_pages(testbed.root / "pages", 1024, 1)).require_success()
    store.wait_until_healthy()
    store.write_client_config([0])
    if not is_control:
        store.stop_node(0, signal.SIGTERM)
        links = [(get_store_group_id(3), 0), *((CLIENT_GROUP_ID, node) for node in store.nodes[1:])]
        rules = [
            f"meta skgid {group_id} ip daddr {get_store_host(node)} tcp dport {STORE_PORT} reject with tcp reset"
            for group_id, node in links
        ]
        add_rules("partition", "output", rules)
        store.start_nodes(0)
        wait_until(lambda: store.is_ready(0), 60, "start of store-0", 0.1)
    result = store.run_command("cluster", "remove-node", "store-3")
    require_setup(store.is_running(3), "store-3 has exited")
    assert_correct(result.exit_code != 0, f"remove-node of a running node that is not drained: {result}")


def delay_disk_syncs(store, delay_ms):
    """Returns once strace delays each fdatasync of the store's nodes."""
    options = ["-f", "-qq", "-o", os.devnull, "-e", "fdatasync", "-e", f"inject=fdatasync:delay_enter={delay_ms}ms"]
    pids = [store.processes[node].pid for node in store.nodes]
    for pid in pids:
        attach_strace(pid, *options)

    def has_untraced_thread():
        paths = [path for pid in pids for path in Path(f"/proc/{pid}/task").glob("*/status")]
        try:
            return any("TracerPid:\t0\n" in path.read_text() for path in paths)
        except OSError:
            return True

    wait_until(lambda: not has_untraced_thread(), 60, "attachment of strace")


def test_slow_disk_blocks_attach(testbed, is_control):
    """Each fdatasync takes 1.5 s, which exceeds the store's request timeout. A restarted writer must still attach. In
    the control a call takes 10 ms.
    """
    store = testbed.create_store(1).start_cluster(databases=[0])
    delay_disk_syncs(store, 10 if is_control else 1500)
    store.compute_processes[0].kill()
    store.compute_processes[0].wait()
    store.spawn_compute(0)
    assert_correct(poll_until(lambda: store.is_compute_ready(0), 60), "the writer has not attached in 60 s")


def test_slow_disks_block_election(testbed, is_control):
    """Each fdatasync of every store node takes 1.5 s. A database must still commit after the death of its leader. In
    the control a call takes 10 ms.
    """
    store = testbed.create_store().start_cluster(databases=[0])
    leader = store.get_group("database 0")["leader"]
    assert_correct(leader is not None, "database 0 has no leader")
    pages = write_random_pages(testbed.root / "pages", 1, 1)
    delay_disk_syncs(store, 10 if is_control else 1500)
    store.stop_node(leader)
    result = store.import_relation(0, 1, pages, "--publish-mode", "fenced", timeout_s=25)
    assert_correct(result.exit_code == 0, f"import after the leader's death: {result}")
