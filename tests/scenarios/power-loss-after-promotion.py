"""A standby is promoted and then loses power. It must keep the WAL that it received, and every committed row.

--control kills the server at the same moment, without the power loss.
"""

from pathlib import Path

from disks_harness import IS_CONTROL, require, run_scenario, wait_until

ROW_COUNT = 20000


def run_power_loss(testbed):
    store = testbed.create_store().start_nodes()
    primary = testbed.create_server(store).initialize({"autovacuum": "off"}, ["--wal-segsize=1"])
    primary.run_sql("CREATE TABLE items (id int PRIMARY KEY, payload text)", "CHECKPOINT")
    volume = testbed.create_volume("standby-disk", "ext4", 300)
    standby = testbed.create_server(store, name="standby", data=volume.path + "/data")
    options = ["--pgdata", standby.data, "--tablespace-mapping", f"{primary.tablespace}={standby.tablespace}"]
    result = store.run_cli("postgres", "restore", "--standby", "--database", 0, *options)
    require(result.returncode == 0, result.stderr)
    standby.append_settings({"wal_keep_size": "64MB"})
    require(standby.start_server(), "the standby did not start")
    volume.sync_files()

    def get_segment_name():
        return primary.run_sql("SELECT pg_walfile_name(pg_current_wal_flush_lsn())")[0][0]

    first_name = get_segment_name()
    primary.run_sql(f"INSERT INTO items SELECT id, repeat('x', 100) FROM generate_series(1, {ROW_COUNT}) id")
    last_name = get_segment_name()
    require(wait_until(lambda: standby.try_sql("SELECT count(*) FROM items") == str(ROW_COUNT), 30), "replay timed out")
    paths = [path for path in Path(standby.data, "pg_wal").iterdir() if first_name <= path.name < last_name]
    segments = {path: path.read_bytes() for path in paths}
    require(segments, "the standby has received no whole segment")
    primary.kill_server()
    require(standby.try_sql("SELECT pg_promote()") == "t", "the promotion failed")
    standby.run_sql("INSERT INTO items VALUES (0)")
    if not IS_CONTROL:
        volume.cut_power()
    standby.kill_server()
    volume.remount_image()

    lost_names = [path.name for path in paths if not path.exists() or path.read_bytes() != segments[path]]
    row_count = standby.start_server() and standby.try_sql("SELECT count(*) FROM items")
    return bool(lost_names) or row_count != str(ROW_COUNT + 1), f"lost segments: {lost_names}; rows: {row_count}"


run_scenario(run_power_loss)
