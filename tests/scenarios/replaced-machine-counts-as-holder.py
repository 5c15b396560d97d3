"""Usage: replaced-machine-counts-as-holder.py [--control]

The machine of store-1 freezes (SIGSTOP), a new one with the same host name replaces it, and the old one continues after
FREEZE_S. When `cluster status` succeeds, the new machine must have a copy of each extent.
--control kills the old machine instead of continuing it. Requires root.
"""

import os
import signal
import subprocess
import time

import store_harness as harness
from store_harness import (
    STORE_PORT,
    HarnessError,
    create_cluster,
    get_binary,
    get_host,
    run_main,
    wait_until,
    write_random_pages,
)

NEW_MACHINE = 10
FREEZE_S = float(os.environ.get("FREEZE_S", 1))


def format_named_members(cluster, table, nodes=None):
    return "".join(f'[[{table}]]\nid = {node}\naddress = "s{node}:{STORE_PORT}"\n' for node in nodes or cluster.members)


def run_scenario(is_control):
    harness.Cluster.format_members = format_named_members
    with create_cluster(3) as cluster:
        hosts_path = cluster.root / "hosts"

        def write_hosts(machines):
            hosts_path.write_text(
                "127.0.0.1 localhost\n"
                + "".join(f"{get_host(machine)} s{node}\n" for node, machine in enumerate(machines))
            )

        def count_extent_bytes():
            return {
                name: sum(path.stat().st_size for path in (cluster.root / name).rglob("*.extents"))
                for name in ("store-0", "store-1", "new-machine", "store-2")
            }

        write_hosts([0, 1, 2])
        subprocess.run(["mount", "--bind", hosts_path, "/etc/hosts"], check=True)
        cluster.start_all(databases=[0])
        if cluster.import_relation(0, 1, write_random_pages(cluster.root / "pages", 600, 1))[0] != 0:
            raise HarnessError("the import failed")
        time.sleep(3)
        cluster.send_signal(1, signal.SIGSTOP)
        write_hosts([0, NEW_MACHINE, 2])
        config_path = cluster.root / "new-machine.toml"
        config_path.write_text(
            (cluster.root / "store-1.toml")
            .read_text()
            .replace(get_host(1) + ":", get_host(NEW_MACHINE) + ":")
            .replace("store-1/", "new-machine/")
        )
        cluster.start_process("new-machine", [get_binary(), "store", "--config", config_path], NEW_MACHINE)
        time.sleep(FREEZE_S)
        cluster.send_signal(1, signal.SIGKILL if is_control else signal.SIGCONT)
        cluster.wait_until_healthy()
        has_copies = wait_until(lambda: count_extent_bytes()["new-machine"] >= count_extent_bytes()["store-0"], 70, 1)
        is_healthy = cluster.get_status()["healthy"]
        return is_healthy and not has_copies, f"healthy {is_healthy}; extent bytes {count_extent_bytes()}"


run_main(run_scenario)
