"""A store node's Raft log has damage, or bytes that look like it."""

import random
import struct
import time
import zlib

from harness import PAGE_SIZE, assert_correct, log_step, poll_until, write_random_pages
from harness.strace import attach_strace

PAGE_COUNT, SEQUENCE_COUNT, BATCHES_PER_PAGE = 1024, 41, 6
CHOSEN_CLUSTER_ID = 1


def write_pages_with_log_batches(path):
    generator = random.Random(1)
    with path.open("wb") as file:
        for index in range(PAGE_COUNT):
            page = b""
            for position in range(BATCHES_PER_PAGE):
                sequence = (index * BATCHES_PER_PAGE + position) % SEQUENCE_COUNT + 1
                footer = generator.randbytes(2) + bytes([CHOSEN_CLUSTER_ID, position % 3])
                page += struct.pack(">QQ", 24 << 8, 16) + footer + struct.pack("<I", zlib.crc32(footer) ^ sequence)
            file.write(page + generator.randbytes(PAGE_SIZE - len(page)))
    return path


def test_chosen_cluster_id_lets_pages_discard_logs(testbed, is_control):
    """A relation's pages contain the bytes of small Raft log batches for CHOSEN_CLUSTER_ID. The three store nodes are
    then killed and restarted, and another database must stay readable. The control has a random cluster ID.
    """
    # The defaults (32 and 512 MiB) recycle files in the same way, after more writes.
    settings = {
        "replication.log_file_size": "4 MiB",
        "replication.log_purge_threshold": "16 MiB",
        "database.checkpoint_size": "8 MiB",
    }
    store = testbed.create_store(settings=settings)
    if not is_control:
        store.cluster_id = CHOSEN_CLUSTER_ID
    store.start_cluster(databases=[0, 1])
    store.import_relation(1, 1, write_random_pages(testbed.root / "other", 16, 1)).require_success()
    expected_digest = store.verify_relation(1, 1).output["digest"]
    pages = write_pages_with_log_batches(testbed.root / "pages")
    for relation in range(1, 9):
        store.import_relation(0, relation, pages, "--publish-mode", "fenced").require_success()
        time.sleep(1.5)
    store.wait_until_healthy()
    store.stop_nodes(*store.nodes)
    store.start_nodes(*store.nodes)
    time.sleep(5)
    copies = [path for directory in store.data_directories.values() for path in directory.glob("*.corrupt-*")]
    is_readable = poll_until(
        lambda: store.verify_relation(1, 1, timeout_s=5).output.get("digest") == expected_digest, 15
    )
    assert_correct(is_readable, f"is_readable={is_readable}; renamed logs: {copies}; problems: {store.list_problems()}")


def test_interrupted_rotation_hides_log_damage(testbed, is_control):
    """Node 1 is killed just after it has created its second log file, and recovers. Nodes 0 and 1 later commit three
    builds while node 2 is down. Node 0 dies, and node 1 crashes with one flipped bit in the middle of that file. The
    operator overrides the quarantines. The builds must exist once node 0 returns. The control kills node 1 a moment
    later, after the file's header is written.
    """
    # The default (32 MiB) rotates in the same way, after more writes.
    store = testbed.create_store(settings={"replication.log_file_size": "4 MiB"}).start_cluster(databases=[0])

    def commit_relation(number, page_count):
        pages = write_random_pages(testbed.root / f"pages-{number}", page_count, number)
        store.import_relation(0, number, pages, "--publish-mode", "fenced").require_success()
        return store.verify_relation(0, number).output["digest"]

    path = store.data_directories[1] / "log/0000000000000002.raftlog"
    system_call = "fdatasync" if is_control else "fallocate"
    attach_strace(store.processes[1].pid, "-f", "-P", path, "-e", f"inject={system_call}:signal=KILL")
    time.sleep(1)
    commit_relation(1, 560)
    commit_relation(2, 4)
    store.processes[1].wait(10)
    log_step(f"{path.name} has {path.stat().st_size} bytes after the kill")
    store.start_nodes(1)
    store.wait_until_healthy()

    store.stop_node(2)
    time.sleep(2)
    flip_offset = len(path.read_bytes().rstrip(b"\0"))
    digests = {number: commit_relation(number, 16) for number in (3, 4, 5)}
    store.compute_processes[0].kill()
    store.stop_nodes(0, 1)
    contents = bytearray(path.read_bytes())
    # The footer of the last batch before the three builds. Intact batches follow it.
    contents[flip_offset - 1] ^= 1
    path.write_bytes(contents)
    store.start_nodes(1, 2)
    time.sleep(4)
    for node in (1, 2):
        log_step(store.run_command("cluster", "override-quarantine", f"store-{node}", "--disk-is-current"))
    time.sleep(5)
    store.start_nodes(0)
    is_healthy = poll_until(store.is_healthy, 20, 0.5)
    outputs = {number: store.verify_relation(0, number, timeout_s=10).output for number in digests}
    lost_relations = {number: output for number, output in outputs.items() if output.get("digest") != digests[number]}
    assert_correct(not lost_relations, f"is_healthy={is_healthy}; lost_relations={lost_relations}")
