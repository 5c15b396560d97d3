"""Usage: overlapped-build-fills-store.py [--control]

Each node of an empty store has room for 1.5 times the index. The build appends its pages and then rewrites
each once, as HNSW does. The control publishes in streamed mode.
"""

import time

from library_harness import CallError, Session, run_scenario

PAGE_COUNT = 16384  # 128 MiB


def run_build(cluster, is_control):
    cluster.start_nodes(
        ["upload.store_full_timeout=15s", "page_cache.max_size=0"],
        ["bulk.quota=192MiB", "bulk.max_extents_in_flight=2"],
    )
    builder = Session(cluster)
    build = builder.call("begin_build", 1, "streamed" if is_control else "overlapped", PAGE_COUNT * 8192)
    builder.call("extend", build, 0, 0, PAGE_COUNT, 1)
    time.sleep(8)
    builder.call("write", build, 0, 0, PAGE_COUNT, 100000)
    answer = builder.try_call("finish", build, timeout=120)
    print(f"early_build_bytes: {builder.get_statistics()['early_build_bytes']}; finish: {str(answer)[:100]}")
    if answer is None or not (answer.startswith("ok") or "StoreFull" in answer):
        raise CallError(answer)
    return "StoreFull" in answer, "an index of 128 MiB " + (
        "aborted with StoreFull in" if "StoreFull" in answer else "committed to"
    ) + " an empty store of 192 MiB"


run_scenario(run_build)
