"""Usage: full-store-cannot-restart.py [--control] [--shared-disk] [--with-replay | --with-kills]

Another program fills the data disks of all three nodes; the logs have a device of their own with free space. All nodes restart
without reserves. Reads and a drop must work again. --control restarts them while they have reserves. Requires root.
"""

import os
import signal
import sys
import time

from store_harness import HarnessError, create_cluster, fill_disks, run_main, wait_until, write_random_pages

SETTINGS = {
    "replication.disk_reserve": "4 MiB",
    "replication.min_free_space": "16 MiB",
    "bulk.min_free_space": "16 MiB",
    "database.retention": "2s",
}
if "--with-replay" not in sys.argv:
    # The database's replay at a start then needs no space.
    SETTINGS["database.checkpoint_interval"] = "1s"


def restart_without_replay(cluster, filler_paths, is_control):
    """The disks fill after a clean stop, so no node has an entry that it could not apply."""
    for node in cluster.members:
        cluster.stop_store(node, signal.SIGTERM)
    if not is_control:
        for node in cluster.members:
            os.truncate(cluster.get_data_directory(node) / "reserve", 0)
    fill_disks(filler_paths)
    for node in cluster.members:
        cluster.start_store(node)


def restart_with_replay(cluster, filler_paths, is_control):
    """The other program takes the reserves, and the space of the page images that a start deletes before its replay."""
    for node in cluster.members:
        cluster.stop_store(node)
    if not is_control:
        for node in cluster.members:
            directory = cluster.get_data_directory(node)
            if (directory / "databases/0/checkpoint").exists():
                continue
            for path in [directory / "reserve", *directory.glob("databases/0/*.images")]:
                os.truncate(path, 0)
    fill_disks(filler_paths)
    for node in cluster.members:
        cluster.start_store(node)


def restart_with_kills(cluster, filler_paths, is_control):
    """The first restart releases the reserves, and the other program then takes that space."""
    fill_disks(filler_paths)
    for _ in range(1 if is_control else 4):
        for node in cluster.members:
            cluster.stop_store(node)
        for node in cluster.members:
            cluster.start_store(node)
        time.sleep(3)
        fill_disks(filler_paths)


def run_scenario(is_control):
    with create_cluster(3, settings=SETTINGS, has_log_directory="--shared-disk" not in sys.argv) as cluster:
        for node in cluster.members:
            cluster.mount_ext4(cluster.get_data_directory(node), 128)
        cluster.start_all(databases=[0])
        for relation, page_count in [(1, 8), (2, 4000)]:
            pages = write_random_pages(cluster.root / "pages", page_count, relation)
            if cluster.import_relation(0, relation, pages)[0] != 0:
                raise HarnessError(f"the import of relation {relation} failed")
        time.sleep(3)
        filler_paths = [cluster.get_data_directory(node) / "filler" for node in cluster.members]
        if "--with-replay" in sys.argv:
            restart_with_replay(cluster, filler_paths, is_control)
        elif "--with-kills" in sys.argv:
            restart_with_kills(cluster, filler_paths, is_control)
        else:
            restart_without_replay(cluster, filler_paths, is_control)
        is_readable = wait_until(lambda: cluster.verify_relation(0, 1, timeout_s=4)[0] == 0, 30)
        drop_code = cluster.run_command("relation", "drop", "--database", 0, "--relation", 2, timeout_s=20)[0]
        problems = cluster.get_status().get("problems")
        exit_codes = [cluster.processes[f"store-{node}"].poll() for node in cluster.members]
        print("\n".join((cluster.root / "store-0.log").read_text().splitlines()[-3:]))
        for path in filler_paths:
            path.unlink()
        is_recovered = wait_until(lambda: cluster.verify_relation(0, 1, timeout_s=4)[0] == 0, 20)
        return not (is_readable and drop_code == 0), (
            f"readable: {is_readable}; drop exit code: {drop_code}; node exit codes: {exit_codes}; "
            f"readable with free space: {is_recovered}; problems: {problems}"
        )


run_main(run_scenario)
