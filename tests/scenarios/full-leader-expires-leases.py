"""The disk of one of five nodes falls below min_free_space. If that node leads the database, its reader leases expire at once.

Usage: full-leader-expires-leases.py [--control]. The control fills the disk of a follower instead. Requires root.
"""

import subprocess
import time

from store_harness import HarnessError, create_cluster, get_binary, run_main, write_random_pages

RETENTION_S = 4
PAGE_COUNT = 4096


def run_scenario(is_control):
    settings = {
        "database.retention": f"{RETENTION_S}s",
        "replication.min_free_space": "128 MiB",
        "bulk.min_free_space": "128 MiB",
        "replication.log_file_size": "4 MiB",
        "replication.disk_reserve": "4 MiB",
    }
    with create_cluster(5, settings=settings) as cluster:
        for node in cluster.members:
            directory = cluster.root / f"store-{node}"
            directory.mkdir()
            cluster.mount_commands[directory] = ["mount", "-t", "tmpfs", "-o", "size=300M", "tmpfs", directory]
            subprocess.run(cluster.mount_commands[directory], check=True)
        cluster.start_all([0])
        large_path, small_path = (
            write_random_pages(cluster.root / "large", PAGE_COUNT, 1),
            write_random_pages(cluster.root / "small", 512, 2),
        )
        if cluster.import_relation(0, 1, large_path)[0] != 0:
            raise HarnessError("the first import failed")
        command = [
            get_binary(),
            "relation",
            "export",
            "--cluster",
            cluster.root,
            "--database",
            "0",
            "--relation",
            "1",
            "--output",
            "-",
        ]
        export = cluster.processes["export"] = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        data = export.stdout.read(8192)
        if cluster.import_relation(0, 1, small_path, "--replace")[0] != 0:
            raise HarnessError("the replacement failed")
        time.sleep(RETENTION_S + 2)
        group = cluster.get_group("database 0")
        leader = group["leader"]
        node = next(voter for voter in group["replicas"] if voter != leader) if is_control else leader
        subprocess.run(["fallocate", "-l", "180M", cluster.root / f"store-{node}" / "other-file"], check=True)
        time.sleep(6)
        import_code = cluster.import_relation(0, 2, small_path)[0]
        new_leader = cluster.get_group("database 0").get("leader")
        if import_code != 0 or new_leader == node:
            raise HarnessError(f"the store did not continue: import exit code {import_code}, leader {new_leader}")
        data += export.stdout.read()
        error = export.stderr.read().decode().strip()
        is_complete = export.wait() == 0 and data == large_path.read_bytes()
        return not is_complete, (
            f"store-{node} is low on space; the leader was {leader} and is {new_leader}; a later import commits; "
            f"the export exits with {export.returncode} after {len(data) // 8192} of {PAGE_COUNT} pages {error}"
        )


run_main(run_scenario)
