"""Usage: chosen-cluster-id-lets-pages-discard-logs.py [--control]

A relation's pages contain the bytes of small Raft log batches. The three store nodes are then killed and restarted. No disk is touched.
The configuration files have cluster_id = 1. --control uses a random cluster_id.
"""

import random
import struct
import time
import zlib

from store_harness import HarnessError, create_cluster, run_main, wait_until, write_random_pages

# The defaults (32 and 512 MiB) recycle files in the same way, after more writes.
SETTINGS = {
    "replication.log_file_size": "4 MiB",
    "replication.log_purge_threshold": "16 MiB",
    "database.checkpoint_size": "8 MiB",
}
PAGE_COUNT, SEQUENCE_COUNT, BATCHES_PER_PAGE = 1024, 41, 6
CLUSTER_ID = 1


def write_pages(path):
    generator = random.Random(1)
    with path.open("wb") as file:
        for index in range(PAGE_COUNT):
            page = b""
            for position in range(BATCHES_PER_PAGE):
                sequence = (index * BATCHES_PER_PAGE + position) % SEQUENCE_COUNT + 1
                footer = generator.randbytes(2) + bytes([CLUSTER_ID, position % 3])
                page += struct.pack(">QQ", 24 << 8, 16) + footer + struct.pack("<I", zlib.crc32(footer) ^ sequence)
            file.write(page + generator.randbytes(8192 - len(page)))
    return path


def run_scenario(is_control):
    with create_cluster(3, settings=SETTINGS) as cluster:
        if not is_control:
            cluster.cluster_id = CLUSTER_ID
            for node in cluster.members:
                cluster.write_store_config(node)
            cluster.write_client_config()
        cluster.start_all(databases=[0, 1])
        if cluster.import_relation(1, 1, write_random_pages(cluster.root / "other", 16, 1))[0] != 0:
            raise HarnessError("the import into database 1 failed")
        expected = cluster.verify_relation(1, 1)[1]["digest"]
        pages = write_pages(cluster.root / "pages")
        for relation in range(1, 9):
            if cluster.import_relation(0, relation, pages, "--publish-mode", "fenced")[0] != 0:
                raise HarnessError("the import into database 0 failed")
            time.sleep(1.5)
        cluster.wait_until_healthy()
        for node in cluster.members:
            cluster.stop_store(node)
        for node in cluster.members:
            cluster.start_store(node)
        time.sleep(5)
        copies = {
            node: [path.name for path in cluster.get_data_directory(node).glob("*.corrupt-*")]
            for node in cluster.members
        }

        def is_readable():
            return cluster.verify_relation(1, 1, timeout_s=5)[1].get("digest") == expected

        is_served = wait_until(is_readable, 15)
        print(f"set aside: {copies}; problems: {cluster.get_status().get('problems')}")
        if not is_served:
            for node in cluster.members:
                print(cluster.run_command("cluster", "override-quarantine", f"store-{node}", "--disk-is-current"))
            print([line for line in (cluster.root / "store-0.log").read_text().splitlines() if "corrupt" in line][:2])
        is_recovered = is_served or wait_until(is_readable, 15)
        return (
            not is_served,
            f"database 1 is readable after the restart: {bool(is_served)}; after overrides: {bool(is_recovered)}",
        )


run_main(run_scenario)
