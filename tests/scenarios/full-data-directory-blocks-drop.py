"""If no file can be created in the data directory, DROP TABLE fails for lack of its intent, so nothing frees staging inside it.

The file system is an ext4 without free inodes, or with --xfs a full XFS. --control leaves it unfilled.
"""

import contextlib

from disks_harness import *


def run_drop(testbed):
    volume = (
        testbed.create_volume("disk", "xfs", 400) if "--xfs" in sys.argv else testbed.create_volume("disk", "ext4", 300)
    )
    server = testbed.create_server(testbed.create_store().start_nodes(), data=volume.path + "/pg")
    server.initialize({"pagestage.staging_min_free_space": "16MB", "pagestage.page_cache_size": 0})
    server.run_sql(
        "CREATE UNLOGGED TABLE scratch AS SELECT repeat('x', 1000)::char(1000) FROM generate_series(1, 70000)",
        "CHECKPOINT",
    )
    if not IS_CONTROL:
        if "--xfs" in sys.argv:
            volume.fill_space()
        with contextlib.suppress(OSError):
            for number in range(1_000_000):
                open(f"{volume.path}/other-{number}", "w").close()
    free_before_mib = volume.get_free_mib()
    result = server.try_sql("DROP TABLE scratch")
    is_freed = bool(wait_until(lambda: volume.get_free_mib() > free_before_mib + 50, 10))
    return result != "" or not is_freed, f"DROP TABLE: {result or 'succeeded'}; space freed={is_freed}"


run_scenario(run_drop)
