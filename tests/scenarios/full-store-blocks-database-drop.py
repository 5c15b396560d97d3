"""Usage: full-store-blocks-database-drop.py [--control]

The store is below the default min_free_space. DROP DATABASE must still complete.
--control runs DROP TABLE instead, on the same full store and behind the same waiting commit. Requires root.
"""

import subprocess
import time

from history_harness import BackgroundCall, Server, Store, create_directory, require, run_script

TIMEOUT_S = 30


def run_test(root, is_control):
    directory = create_directory(f"{create_directory(root + '/cluster')}/store-0")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=3g,uid=65534,mode=700", "tmpfs", directory], check=True)
    store = Store(root, 1, settings={"database.retention": "2s"})
    settings = {"shared_buffers": "256MB", "autovacuum": "off", "bgwriter_lru_maxpages": "0"}
    server = Server(store).initialize_primary(settings)
    server.run_sql(
        "SET default_tablespace = pagestage",
        "CREATE TABLE events (payload text)",
        "CREATE DATABASE other TABLESPACE pagestage",
        "CHECKPOINT",
        "INSERT INTO events SELECT repeat('x', 1000) FROM generate_series(1, 50000)",
    )
    subprocess.run(["mount", "-o", "remount,size=500m", directory], check=True)
    time.sleep(2)
    writer = BackgroundCall(server.try_sql, "INSERT INTO events VALUES ('')")
    require(not writer.wait_for_completion(2), f"the store has accepted a commit: {writer.result}")
    statement = "DROP TABLE events" if is_control else "DROP DATABASE other"
    drop = BackgroundCall(server.try_sql, statement)
    is_complete = drop.wait_for_completion(TIMEOUT_S)
    require(drop.result is None, f"{statement}: {drop.result}")
    return not is_complete, f"{statement} completed within {TIMEOUT_S} s: {is_complete}"


run_script(run_test)
