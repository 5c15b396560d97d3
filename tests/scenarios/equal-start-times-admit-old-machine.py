"""Usage: equal-start-times-admit-old-machine.py [--control]

The clock of store-1 is a day ahead at one start. Its machine later dies and is replaced, and then boots again with the same node id.
A supervisor restarts the replacement if it exits. One process must be ignored, and `cluster status` must succeed.
--control keeps all clocks correct. Requires root and cc.
"""

import subprocess
import time

import store_harness as harness
from store_harness import STORE_PORT, create_cluster, get_binary, get_host, run_main

NEW_MACHINE = 10
SAMPLE_COUNT = 30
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


def format_named_members(cluster, table, nodes=None):
    return "".join(f'[[{table}]]\nid = {node}\naddress = "s{node}:{STORE_PORT}"\n' for node in nodes or cluster.members)


def run_scenario(is_control):
    harness.Cluster.format_members = format_named_members
    with create_cluster(3) as cluster:
        hosts_path, library_path = cluster.root / "hosts", cluster.root / "library/clock.so"

        def write_hosts(machines):
            lines = [f"{get_host(machine)} s{node}\n" for node, machine in enumerate(machines)]
            hosts_path.write_text("127.0.0.1 localhost\n" + "".join(lines))

        def start_replacement():
            return cluster.start_process("new-machine", [get_binary(), "store", "--config", config_path], NEW_MACHINE)

        # TMPDIR can be mounted with noexec.
        cluster.mount_ext4(library_path.parent, 16)
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-xc", "-o", library_path, "-"], input=CLOCK_SOURCE.encode(), check=True
        )
        write_hosts([0, 1, 2])
        subprocess.run(["mount", "--bind", hosts_path, "/etc/hosts"], check=True)
        cluster.start_all(databases=[0])
        for prefix in ([] if is_control else ["env", f"LD_PRELOAD={library_path}"], []):
            cluster.stop_store(1)
            cluster.start_store(1, prefix)
            cluster.wait_until_healthy()
        cluster.stop_store(1)
        write_hosts([0, NEW_MACHINE, 2])
        config_path = cluster.root / "new-machine.toml"
        config = (cluster.root / "store-1.toml").read_text()
        config_path.write_text(
            config.replace(get_host(1) + ":", get_host(NEW_MACHINE) + ":").replace("store-1/", "new-machine/")
        )
        replacement = start_replacement()
        cluster.wait_until_healthy()
        cluster.start_store(1)
        time.sleep(3)
        print(f"exit code of the replacement: {replacement.poll()}")
        if replacement.poll() is not None:
            start_replacement()
        time.sleep(5)
        failures = []
        for _ in range(SAMPLE_COUNT):
            if problems := cluster.get_status().get("problems"):
                failures.append(problems)
            time.sleep(1)
        return len(failures) > 2, f"cluster status failed in {len(failures)} of {SAMPLE_COUNT} samples: {failures[-1:]}"


run_main(run_scenario)
