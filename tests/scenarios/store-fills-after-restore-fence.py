"""Usage: store-fills-after-restore-fence.py [--control]

The store falls below min_free_space after a restore has fenced the primary, and before it writes the control page. Either
the primary or the restored server must be able to drop a table. With --control the store keeps its space. Requires root.
"""

from concurrent.futures import ThreadPoolExecutor

from disks_harness import *

# The encoding of pagestage_fault::Rule::once(Action::Pause). The process appends its ID on arrival.
PAUSE_RULE = bytes([0, 0, 0, 1]).ljust(64, b"\0")
TIMEOUT_S = 45


def arm_pause(point):
    path = os.environ["PAGESTAGE_FAULT_DIR"] + "/" + point
    with open(path, "wb") as file:
        file.write(PAUSE_RULE)
    os.chown(path, 65534, 65534)
    return path


def wait_for_pause(path):
    require(wait_until(lambda: os.path.getsize(path) > len(PAUSE_RULE), 120), f"the restore did not pause at {path}")


def run_restore(testbed):
    store = testbed.create_store(node_count=1, settings={}).start_nodes()
    server = testbed.create_server(store).initialize({"autovacuum": "off"})
    server.run_sql("CREATE EXTENSION pagestage", "CREATE TABLE events AS SELECT 1")
    server.renew_base_copy()
    os.environ["PAGESTAGE_FAULT_DIR"] = make_directory(testbed.root + "/faults")
    before_fence = arm_pause("postgres.restore.files_written")
    after_fence = arm_pause("postgres.restore.directory_emptied")
    restore = ThreadPoolExecutor().submit(testbed.restore_server, server)
    wait_for_pause(before_fence)
    # The restore reaches the second fault point only if the base copy has been replaced.
    server.renew_base_copy()
    os.unlink(before_fence)
    wait_for_pause(after_fence)
    # A running node would notice a full disk only at its next periodic measurement.
    store.stop_node(0, signal.SIGTERM)
    if not IS_CONTROL:
        store.settings["replication.min_free_space"] = "1 PiB"
    store.write_configuration()
    store.start_node(0)
    os.unlink(after_fence)
    if error := restore.exception():
        require("answer" in str(error), f"the restore's error is {error}")
    else:
        server = restore.result()
        server.start_server()
    is_dropped = wait_until(lambda: server.try_sql("DROP TABLE IF EXISTS events", timeout_s=TIMEOUT_S) == "", TIMEOUT_S)
    return not is_dropped, f"is_dropped={bool(is_dropped)} after a restore with error={' '.join(str(error).split())}"


run_scenario(run_restore)
