"""Usage: full-store-blocks-other-drops.py [--control] [--database | --schema]

The store is below the default min_free_space, and one small commit waits. DROP INDEX CONCURRENTLY must still complete.
--database runs DROP DATABASE. --schema runs DROP SCHEMA CASCADE while a CREATE VIEW in that schema waits for its commit.
--control runs a plain DROP INDEX on the same full store. Requires root.
"""

import subprocess
import sys
import time

from history_harness import BackgroundCall, Server, Store, create_directory, require, run_script

TIMEOUT_S = 30


def run_test(root, is_control):
    directory = create_directory(f"{create_directory(root + '/cluster')}/store-0")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=3g,uid=65534,mode=700", "tmpfs", directory], check=True)
    store = Store(root, 1, settings={"database.retention": "2s"})
    server = Server(store).initialize_primary({"shared_buffers": "128MB", "autovacuum": "off"})
    server.run_sql(
        "SET default_tablespace = pagestage",
        "CREATE SCHEMA maps",
        "CREATE TABLE maps.places AS SELECT md5(n::text) AS name FROM generate_series(1, 200000) n",
        "CREATE INDEX places_name ON maps.places (name)",
        "CREATE TABLE events (id int)",
        "CREATE DATABASE other TABLESPACE pagestage",
        "CHECKPOINT",
    )
    subprocess.run(["mount", "-o", "remount,size=500m", directory], check=True)
    time.sleep(2)
    writer = BackgroundCall(server.try_sql, "INSERT INTO events VALUES (1)")
    require(not writer.wait_for_completion(2), f"the store has accepted a commit: {writer.result}")
    if is_control:
        statement = "DROP INDEX maps.places_name"
    elif "--database" in sys.argv:
        statement = "DROP DATABASE other"
    elif "--schema" in sys.argv:
        statement = "DROP SCHEMA maps CASCADE"
        BackgroundCall(server.try_sql, "CREATE VIEW maps.constant AS SELECT 1")
        time.sleep(1)
    else:
        statement = "DROP INDEX CONCURRENTLY maps.places_name"
    drop = BackgroundCall(server.try_sql, statement)
    is_complete = drop.wait_for_completion(TIMEOUT_S)
    require(drop.result is None, f"{statement}: {drop.result}")
    waits = server.try_sql(
        "SELECT wait_event, query FROM pg_stat_activity WHERE state = 'active' AND wait_event IS NOT NULL"
    )
    return not is_complete, f"{statement} completed within {TIMEOUT_S} s: {is_complete}; waits: {waits}"


run_script(run_test)
