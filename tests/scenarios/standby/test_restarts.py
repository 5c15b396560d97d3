"""A standby starts again after a power loss or a stop."""

import time

from harness import (
    DISK_PROFILE,
    IDLE_PROFILE,
    BugError,
    assert_correct,
    create_directory,
    log_step,
    poll_until,
    require_setup,
    wait_until,
)
from harness.workloads import CONSUME_XIDS, create_restartpoint

SEGMENT_BYTES, BLOCK_BYTES = 1 << 20, 4096
COUNT_ITEMS = "SELECT count(*) FROM items"
CREATE_ITEMS = "CREATE TABLE items (id int PRIMARY KEY, payload text)"
INSERT_ITEMS = "INSERT INTO items SELECT id, repeat('x', 100) FROM generate_series(1, 20000) id"


def start_with_small_segments(testbed, store, settings=None):
    primary = testbed.create_server("primary", store, DISK_PROFILE)
    return primary.initialize_primary({"autovacuum": "off", **(settings or {})}, ["--wal-segsize=1"])


def crash_machine(server, volume, is_control):
    """The control kills the server at the same moment, without the power loss."""
    if not is_control:
        volume.cut_power()
    server.kill_server()
    volume.remount_image()


def test_power_loss_after_promotion(testbed, small_store, is_control):
    """A standby is promoted and then loses power. It must keep the WAL that it received, and every committed row."""
    primary = start_with_small_segments(testbed, small_store)
    primary.run_sql(CREATE_ITEMS, "CHECKPOINT")
    volume = testbed.create_disk("standby-disk", "ext4", 300)
    standby = testbed.start_standby(primary, {"wal_keep_size": "64MB"}, data=volume.path / "data")
    volume.sync_files()
    segment_query = "SELECT pg_walfile_name(pg_current_wal_flush_lsn())"
    first_name = primary.query_value(segment_query)
    primary.run_sql(INSERT_ITEMS)
    last_name = primary.query_value(segment_query)
    wait_until(lambda: standby.try_sql(COUNT_ITEMS) == "20000", 30, "replay")
    paths = [path for path in (standby.data / "pg_wal").iterdir() if first_name <= path.name < last_name]
    segments = {path: path.read_bytes() for path in paths}
    require_setup(segments, "the standby has received no whole segment")
    primary.kill_server()
    require_setup(standby.try_sql("SELECT pg_promote()") == "t", "the promotion failed")
    standby.run_sql("INSERT INTO items VALUES (0)")
    crash_machine(standby, volume, is_control)

    lost_names = [path.name for path in paths if not path.exists() or path.read_bytes() != segments[path]]
    row_count = standby.assert_start().try_sql(COUNT_ITEMS)
    assert_correct(not lost_names and row_count == "20001", f"lost segments: {lost_names}; row_count={row_count}")


def test_standby_power_loss_after_database_drop(testbed, small_store, is_control):
    """A standby replays DROP DATABASE and loses power. The store reclaims that WAL before the standby returns. The
    standby must continue from the base copy.
    """
    primary = testbed.start_primary(small_store, IDLE_PROFILE)
    primary.run_sql("CREATE TABLE items AS SELECT 1 id", "CREATE DATABASE dropped", "CHECKPOINT")
    volume = testbed.create_disk("standby-disk", "ext4", 400)
    standby = testbed.start_standby(primary, data=volume.path / "data")
    primary.run_sql("INSERT INTO items VALUES (2)", "CHECKPOINT")
    standby.wait_for_replay(primary)
    standby.run_sql("CHECKPOINT")
    volume.sync_files()

    primary.run_sql("DROP DATABASE dropped", "INSERT INTO items VALUES (3)")
    standby.wait_for_replay(primary)
    # ext4 commits the removal of the directory after 5 s, and writes the WAL's pages after 30 s.
    time.sleep(7)
    crash_machine(standby, volume, is_control)

    for _ in range(10):
        primary.run_sql("INSERT INTO items VALUES (4)", "SELECT pg_switch_wal()", "CHECKPOINT")
    primary.stop_server()
    primary.start_server().run_sql("CHECKPOINT")
    standby.assert_start(30, attempt_count=2)
    require_setup(standby.find_log_lines("FATAL:  pagestage", "base copy"), "the standby did not need the base copy")
    standby.wait_for_replay(primary)


def start_publishing_primary(testbed, store):
    primary = start_with_small_segments(testbed, store, {"wal_level": "logical"})
    primary.run_sql(CREATE_ITEMS, "CREATE PUBLICATION all_items FOR TABLE items", "CHECKPOINT")
    return primary


def crash_after_restartpoint(primary, standby, volume, is_control):
    """Unsynced WAL before the last restartpoint would come back filled with zeros, and not be fetched again."""
    volume.sync_files()
    primary.run_sql(INSERT_ITEMS, "CHECKPOINT", "INSERT INTO items VALUES (0)")
    standby.wait_for_replay(primary, 30)
    standby.run_sql("CHECKPOINT")
    crash_machine(standby, volume, is_control)
    standby.start_server().wait_for_replay(primary, 30)
    require_setup(standby.try_sql(COUNT_ITEMS) == "20001", "the standby lacks rows")


def test_standby_power_loss_leaves_wal_hole(testbed, small_store, is_control):
    """After `crash_after_restartpoint`, a logical slot of the standby must return all changes, also after a restart."""
    primary = start_publishing_primary(testbed, small_store)
    volume = testbed.create_disk("standby-disk", "ext4", 300)
    standby = testbed.start_standby(primary, data=volume.path / "data")
    creation = standby.spawn_statement("SELECT pg_create_logical_replication_slot('changes', 'pgoutput')")
    wait_until(lambda: primary.run_sql("SELECT pg_log_standby_snapshot()") and creation.done(), 30, "new slot", 0.1)
    crash_after_restartpoint(primary, standby, volume, is_control)
    query = (
        "SELECT count(*) FROM pg_logical_slot_peek_binary_changes('changes', NULL, NULL, 'proto_version', '1',"
        " 'publication_names', 'all_items') WHERE get_byte(data, 0) = ascii('I')"
    )
    row_counts = [standby.try_sql(query)]
    require_setup(standby.stop_server() == 0, "the shutdown failed")
    row_counts.append(standby.start_server().try_sql(query))
    assert_correct(row_counts == ["20001", "20001"], f"of 20001 insertions, the slot has {row_counts} around a restart")


def test_standby_power_loss_archives_wal_hole(testbed, small_store, is_control):
    """After `crash_after_restartpoint`, the promoted standby must archive no segment that is filled with zeros."""
    primary = start_publishing_primary(testbed, small_store)
    volume, archive = testbed.create_disk("standby-disk", "ext4", 300), create_directory(testbed.root / "archive")
    settings = {"archive_mode": "on", "archive_command": f"cp %p {archive}/%f", "wal_keep_size": "64MB"}
    standby = testbed.start_standby(primary, settings, data=volume.path / "data")
    crash_after_restartpoint(primary, standby, volume, is_control)
    primary.kill_server()
    require_setup(standby.try_sql("SELECT pg_promote()") == "t", "the promotion failed")
    standby.run_sql(
        "SET default_tablespace = pg_default", "ALTER SYSTEM SET wal_keep_size = 0", "SELECT pg_reload_conf()"
    )
    for _ in range(3):
        standby.run_sql("INSERT INTO items SELECT max(id) + 1 FROM items", "SELECT pg_switch_wal()", "CHECKPOINT")
        time.sleep(1)
    segments = [path for path in archive.iterdir() if len(path.name) == 24]
    require_setup(segments, "nothing was archived")
    damaged_names = [path.name for path in segments if not any(path.read_bytes()[:8192])]
    assert_correct(not damaged_names, f"of {len(segments)} archived segments, {damaged_names} start with zeros")


def test_standby_power_loss_loses_tablespace_link(testbed, small_store, is_control):
    """A standby has its data directory and a tablespace on two file systems. The power fails after a start that has
    replayed CREATE TABLESPACE, and again after DROP TABLESPACE and a restartpoint. The primary then reuses the
    location. The standby must never take its own directory for that of another server. The control syncs both file
    systems first.
    """
    volumes = [testbed.create_disk("data-disk", "ext4", 400), testbed.create_disk("tablespace-disk", "ext4", 64)]
    primary = testbed.start_primary(small_store, DISK_PROFILE)
    standby = testbed.create_peer("standby", primary, data=volumes[0].path / "data")
    mapping = f"--tablespace-mapping={create_directory(primary.directory / 'local')}={volumes[1].path / 'local'}"
    standby.run_restore("--standby", *standby.map_tablespaces(primary), mapping)

    def cut_power():
        for volume in volumes:
            if is_control:
                volume.sync_files()
            volume.cut_power()
        standby.kill_server()
        for volume in volumes:
            volume.remount_image()

    def try_replay():
        position = primary.commit_message()
        is_finished = poll_until(lambda: not standby.is_running() or standby.has_replayed(position), 30, 0.1)
        return is_finished and standby.is_running()

    def report_refused_location(moment):
        lines = standby.find_log_lines("is in use")
        require_setup(lines, f"the standby has failed for another reason: {standby.get_last_error()}")
        raise BugError(f"after the {moment}: {lines[-1]}")

    standby.start_server().stop_server()
    primary.create_local_tablespace()
    standby.start_server()
    cut_power()
    if not standby.try_start():
        report_refused_location("creation")
    primary.run_sql("DROP TABLESPACE local", "CHECKPOINT")
    require_setup(try_replay(), "the standby has not replayed the drop")
    standby.run_sql("CHECKPOINT")
    cut_power()
    standby.start_server()
    primary.create_local_tablespace()
    if not try_replay():
        report_refused_location("drop")


def test_torn_wal_record_refuses_standby_start(testbed, small_store, is_control):
    """A power loss tears a WAL record that crosses a segment boundary, and the standby must start again. The scenario
    kills the standby, and zeroes one block that it has never synced. The control tears a record within one segment.
    """
    primary = start_with_small_segments(testbed, small_store)
    primary.run_sql("CREATE TABLE items AS SELECT generate_series(1, 1000) AS id", "SELECT pg_switch_wal()")
    standby = testbed.start_standby(primary)

    def emit_record(size):
        return int(primary.query_value(f"SELECT pg_logical_emit_message(true, 'padding', repeat('x', {size})) - '0/0'"))

    start = emit_record(500_000 if is_control else 900_000)
    end = emit_record(250_000)
    require_setup((start // SEGMENT_BYTES == end // SEGMENT_BYTES) == is_control, f"the record spans {start} to {end}")
    standby.wait_for_position(f"0/{end:X}", 30)
    segment, offset = divmod((start // 8192 + 3) * 8192 + BLOCK_BYTES, SEGMENT_BYTES)
    standby.kill_server()
    with (standby.data / f"pg_wal/00000001{segment // 4096:08X}{segment % 4096:08X}").open("r+b") as file:
        file.seek(offset)
        file.write(bytes(BLOCK_BYTES))
    standby.assert_start(attempt_count=2)


def test_standby_start_reads_truncated_commit_log(primary, standby, is_control):
    """A standby stops after it has replayed the freeze of pg_tablespace and a truncation of the commit log. It must
    start again. The control has a restartpoint before the stop.
    """
    primary.run_sql("ALTER DATABASE template0 ALLOW_CONNECTIONS true", "CHECKPOINT")
    create_directory(primary.directory / "local")
    standby.restore_standby(primary, "local").start_server()
    primary.create_local_tablespace()
    primary.run_sql("CREATE TABLE items TABLESPACE pagestage AS SELECT 1 AS id", CONSUME_XIDS)
    create_restartpoint(primary, standby)
    # Autovacuum does the same to prevent a wraparound.
    for database in ("postgres", "template1", "template0"):
        primary.run_sql("VACUUM FREEZE", database=database)
    standby.wait_for_position(primary.commit_message())
    wait_until(lambda: not (standby.data / "pg_xact/0000").exists(), 10, "truncation of pg_xact")
    if is_control:
        create_restartpoint(primary, standby)
    standby.stop_server()
    log_step("rows:", standby.assert_start(20, attempt_count=3).query_value(COUNT_ITEMS))
