"""Concurrent reads on a slow link discard responses that are still arriving, and fail although the store is healthy.

Usage: reads-fail-on-slow-link.py [--control]. The control runs the same commands on the same link, one at a time.
"""

import os
import re
import subprocess
import time

from history_harness import PAGE_SIZE, ComputeNode, Network, Store, collect_result, get_group_id, require, run_script

RATE = int(os.environ.get("BYTES_PER_SECOND", 3_000_000))
READER_COUNT = int(os.environ.get("READER_COUNT", 8))
PAGE_COUNT = 2048


def run_test(root, is_control):
    network, store = Network(), Store(root)
    compute = ComputeNode(store).start_node()
    require(compute.import_pages(1, os.urandom(PAGE_COUNT * PAGE_SIZE))[0] == 0, "the import failed")
    network.limit_bandwidth("reader", RATE)
    # The responses to that machine get the same class as its requests.
    subprocess.run(
        f"nft add rule ip shaping output ct mark {get_group_id('reader')} meta priority set 1:10".split(), check=True
    )
    start_time, timeout = time.monotonic(), 4 * READER_COUNT * PAGE_COUNT * PAGE_SIZE / RATE

    def spawn_reader():
        return store.spawn_command("relation", "verify", "--database", 1, "--relation", 1, machine="reader")

    readers = (spawn_reader() for _ in range(READER_COUNT))
    results = [
        collect_result(reader, max(1, start_time + timeout - time.monotonic()))
        for reader in (readers if is_control else list(readers))
    ]
    statistics = subprocess.run("tc -s class show dev lo".split(), capture_output=True, text=True, check=True).stdout
    sent_mebibytes = int(re.search(r"Sent (\d+)", statistics)[1]) >> 20
    failures = [result for exit_code, result in results if exit_code != 0]
    return bool(failures), (
        f"exit codes {[exit_code for exit_code, _ in results]} after {time.monotonic() - start_time:.0f} s and {sent_mebibytes} MiB on the link,"
        f" for {READER_COUNT * 16} MiB of pages; {str(failures[:1])[:300]}"
    )


run_script(run_test)
