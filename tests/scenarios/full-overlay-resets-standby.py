"""A standby whose overlay is full resets and ends its sessions. --control gives it a large overlay."""

from disks_harness import *


def run_standby(testbed):
    store = testbed.create_store().start_nodes()
    primary = testbed.create_server(store).initialize({"max_wal_size": "1GB", "checkpoint_timeout": "1h"})
    standby = testbed.create_server(store, name="standby")
    result = store.run_cli(
        "postgres",
        "restore",
        "--standby",
        "--database",
        0,
        "--pgdata",
        standby.data,
        "--tablespace-mapping",
        f"{primary.tablespace}={standby.tablespace}",
    )
    require(result.returncode == 0, result.stderr)
    standby.append_settings({"shared_buffers": "1MB", "pagestage.overlay_size": "1GB" if IS_CONTROL else "4MB"})
    require(standby.start_server(), "the standby did not start")
    session = standby.open_connection()
    primary.run_sql("CREATE TABLE items (value int)", "INSERT INTO items SELECT generate_series(1, 600000)")
    has_rows = wait_until(lambda: standby.try_sql("SELECT count(*) FROM items", timeout_s=10) == "600000", 20, 0.5)
    try:
        session.execute("SELECT 1")
        is_alive = True
    except psycopg.Error:
        is_alive = False
    reset_count = standby.read_log().count("terminating any other active server processes")
    return (
        reset_count or not is_alive,
        f"{reset_count} resets; idle session alive={is_alive}; caught up={bool(has_rows)}",
    )


run_scenario(run_standby)
