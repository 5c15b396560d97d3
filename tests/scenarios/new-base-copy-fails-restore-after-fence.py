"""Usage: new-base-copy-fails-restore-after-fence.py [--control]

While a restore is paused before its fence, the primary creates a tablespace for which the restore has no mapping, and replaces its base
copy. The restore fails, and the primary must commit again. With --control the base copy stays.
"""

from concurrent.futures import ThreadPoolExecutor

from disks_harness import *

# The encoding of pagestage_fault::Rule::once(Action::Pause). The process appends its ID on arrival.
PAUSE_RULE = bytes([0, 0, 0, 1]).ljust(64, b"\0")


def run_restore(testbed):
    store = testbed.create_store(settings={}).start_nodes()
    primary = testbed.create_server(store).initialize({"autovacuum": "off"})
    primary.run_sql("CREATE EXTENSION pagestage", "CREATE TABLE events (id int)")
    primary.renew_base_copy()
    os.environ["PAGESTAGE_FAULT_DIR"] = make_directory(testbed.root + "/faults")
    pause_path = testbed.root + "/faults/postgres.restore.files_written"
    with open(pause_path, "wb") as file:
        file.write(PAUSE_RULE)
    os.chown(pause_path, 65534, 65534)
    restore = ThreadPoolExecutor().submit(testbed.restore_server, primary)
    require(wait_until(lambda: os.path.getsize(pause_path) > len(PAUSE_RULE), 60), "the restore did not pause")
    primary.run_sql(f"CREATE TABLESPACE disk LOCATION '{make_directory(testbed.root + '/disk')}'")
    if not IS_CONTROL:
        primary.renew_base_copy()
    os.unlink(pause_path)
    require("is in use" in str(restore.exception()), f"the restore's error is {restore.exception()}")
    require(
        wait_until(lambda: not primary.is_running() or primary.try_sql("INSERT INTO events VALUES (1)") == "", 120),
        "the primary neither stops nor commits",
    )
    return not primary.is_running(), f"the restore failed, and is_primary_running={primary.is_running()}"


run_scenario(run_restore)
