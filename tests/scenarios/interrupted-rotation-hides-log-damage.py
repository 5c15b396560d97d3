"""Usage: interrupted-rotation-hides-log-damage.py [--control]

Node 1 is killed just after it has created its second log file, and recovers. Nodes 0 and 1 later commit three builds while node 2
is down. Node 0 dies, and node 1 crashes with one flipped bit in the middle of that file. The operator overrides the quarantines.
--control kills node 1 a moment later, after the file's header is written. Requires root and strace.
"""

import time

from store_harness import HarnessError, create_cluster, run_main, wait_until, write_random_pages

# The default (32 MiB) rotates in the same way, after more writes.
SETTINGS = {"replication.log_file_size": "4 MiB"}


def run_scenario(is_control):
    with create_cluster(3, settings=SETTINGS) as cluster:

        def commit_relation(number, page_count):
            pages = write_random_pages(cluster.root / f"pages-{number}", page_count, number)
            if cluster.import_relation(0, number, pages, "--publish-mode", "fenced")[0] != 0:
                raise HarnessError(f"the import of relation {number} failed")
            return cluster.verify_relation(0, number)[1]["digest"]

        cluster.start_all(databases=[0])
        path = cluster.get_data_directory(1) / "log/0000000000000002.raftlog"
        process, call = cluster.processes["store-1"], "fdatasync" if is_control else "fallocate"
        cluster.start_process(
            "strace", ["strace", "-f", "-p", process.pid, "-P", path, "-e", f"inject={call}:signal=KILL"]
        )
        time.sleep(1)
        commit_relation(1, 560)
        commit_relation(2, 4)
        process.wait(10)
        print(f"{path.name} has {path.stat().st_size} bytes after the kill")
        cluster.start_store(1)
        cluster.wait_until_healthy()

        cluster.stop_store(2)
        time.sleep(2)
        flip_offset = len(path.read_bytes().rstrip(b"\0"))
        expected = {number: commit_relation(number, 16) for number in (3, 4, 5)}
        cluster.processes["compute-0"].kill()
        cluster.stop_store(0)
        cluster.stop_store(1)
        contents = bytearray(path.read_bytes())
        print(f"format version of {path.name}: {contents[60]}")
        # The footer of the last batch before the three builds. Intact batches follow it.
        contents[flip_offset - 1] ^= 1
        path.write_bytes(contents)
        cluster.start_store(1)
        cluster.start_store(2)
        time.sleep(4)
        lines = (cluster.root / "store-1.log").read_text().splitlines()
        print([line for line in lines if "Truncating" in line or "corrupt" in line])
        for node in (1, 2):
            print(cluster.run_command("cluster", "override-quarantine", f"store-{node}", "--disk-is-current"))
        time.sleep(5)
        cluster.start_store(0)
        is_healthy = wait_until(lambda: cluster.get_status().get("healthy"), 20, 0.5)
        results = {number: cluster.verify_relation(0, number, timeout_s=10)[1] for number in expected}
        lost = {number: result for number, result in results.items() if result.get("digest") != expected[number]}
        return bool(lost), f"store-0 is back with its intact disk; healthy: {bool(is_healthy)}; lost relations: {lost}"


run_main(run_scenario)
