"""The documented "Add zones" completes: each restarted node becomes ready, and then `cluster status` succeeds.

Usage: add-zones-blocks-rolling-restart.py [--control] [--three-nodes]
The control runs the same rolling restart without adding zones.
"""

import sys

from operations_harness import Site, get_status, import_file, require, run_test, write_pages


def run_scenario(testbed, is_control):
    site = Site(testbed, store_count=3 if "--three-nodes" in sys.argv else 6).start_all()
    write_pages(testbed.root / "input", 2048, 1)
    import_file(site.directory / "compute-0", 0, 1, testbed.root / "input", check=True)
    require(site.wait_until_healthy(), "the store is not healthy before the procedure")
    if not is_control:
        site.zones = ["a", "b", "c"]
        site.run_init()
    for index in range(site.store_count):
        name = f"store-{index}"
        testbed.stop_node(name)
        site.start_node(name)
        if not site.wait_until_ready(name):
            return True, f"{name} is not ready after its restart"
        # With zones, the status rightly names a risk until the last node has its zone.
        if is_control and not site.wait_until_healthy(60):
            return True, f"cluster status still fails 60 s after the restart of {name}"
    if not site.wait_until_healthy(60):
        return True, f"cluster status still fails 60 s after the last restart: {get_status(site.admin)['problems']}"
    return False, f"cluster status succeeded after {site.store_count} restarts"


run_test(run_scenario)
