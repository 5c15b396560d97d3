"""Usage: drain-waits-for-full-bystander.py [--control]

In a cluster of six, the disk of the node that is no voter of the metadata group fills. The operator then drains a voter.
--control leaves that disk empty.
"""

import subprocess
import time

from store_harness import HarnessError, create_cluster, run_main

SETTINGS = {
    "replication.node_timeout": "3s",
    "bulk.node_loss_timeout": "3s",
    "replication.disk_reserve": "8 MiB",
    "replication.min_free_space": "64 MiB",
    "bulk.min_free_space": "64 MiB",
}
TIMEOUT_S = 35


def run_scenario(is_control):
    with create_cluster(6, settings=SETTINGS) as cluster:
        disk = cluster.get_data_directory(5).parent
        cluster.mount_ext4(disk, 256)
        cluster.start_all(databases=[0])
        time.sleep(3)
        if sorted(cluster.get_group("metadata")["replicas"]) != [0, 1, 2, 3, 4]:
            raise HarnessError(f"unexpected voters: {cluster.get_group('metadata')}")
        if not is_control:
            subprocess.run(["fallocate", "--length", "170M", disk / "filler"], check=True)
        time.sleep(8)
        result = cluster.run_command("cluster", "drain-node", "store-1", timeout_s=TIMEOUT_S)
        summary = f"drain-node: {result}; {cluster.get_group('metadata')}; {cluster.get_status().get('problems')}"
        if result[0] != 0:
            cluster.stop_store(5)
            print("after killing store-5:", cluster.run_command("cluster", "drain-node", "store-1", timeout_s=20))
        return result[0] != 0, summary


run_main(run_scenario)
