"""A local disk of the primary is full."""

import contextlib
import os
import signal

import psycopg
import pytest
from harness import (
    DISK_PROFILE,
    BugError,
    assert_correct,
    create_directory,
    log_step,
    poll_until,
    require_setup,
    wait_until,
)

CREATE_LOCAL_ROWS = "CREATE UNLOGGED TABLE local_rows TABLESPACE pg_default AS SELECT 1 AS value"
WAIT_MESSAGE = "The shutdown waits"


def start_with_tablespace_on(testbed, store, volume):
    server = testbed.create_server("primary", store, DISK_PROFILE, tablespace=volume.path / "tablespace")
    return server.initialize_primary()


def request_shutdown(server):
    """Returns whether the shutdown ends or reports a wait for space within 180 s."""
    server.get_process().send_signal(signal.SIGINT)
    return poll_until(lambda: WAIT_MESSAGE in server.read_log() or not server.is_running(), 180, 0.2)


def assert_row_counts(server, expected):
    counts = {table: server.query_value(f"SELECT count(*) FROM {table}") for table in expected}
    assert_correct(counts == expected, f"expected the row counts {expected}, found {counts}")


@pytest.mark.parametrize(("file_system", "size_mib"), [("ext4", 300), ("xfs", 400)], ids=["ext4", "xfs"])
def test_full_data_directory_blocks_drop(testbed, small_store, is_control, file_system, size_mib):
    """No file can be created in the data directory: an ext4 has no free inodes, or an XFS no space. DROP TABLE must
    still free the staging space inside it. The control leaves the file system unfilled.
    """
    volume = testbed.create_disk("disk", file_system, size_mib)
    server = testbed.create_server("primary", small_store, DISK_PROFILE, data=volume.path / "pg")
    server.initialize_primary({"pagestage.staging_min_free_space": "16MB", "pagestage.page_cache_size": 0})
    server.run_sql(
        "CREATE UNLOGGED TABLE scratch AS SELECT repeat('x', 1000)::char(1000) FROM generate_series(1, 70000)",
        "CHECKPOINT",
    )
    if not is_control:
        if file_system == "xfs":
            volume.fill_space()
        with contextlib.suppress(OSError):
            for number in range(1_000_000):
                (volume.path / f"other-{number}").touch()
    previous_free_mib = volume.get_free_mib()
    error = server.try_sql("DROP TABLE scratch")
    is_freed = poll_until(lambda: volume.get_free_mib() > previous_free_mib + 50, 10)
    assert_correct(not error and is_freed, f"DROP TABLE: {error or 'completed'}; is_freed={is_freed}")


@pytest.mark.parametrize("small_disk", ["staging", "sort", "both"])
def test_build_fills_disk_before_it_fails(testbed, small_store, is_control, small_disk):
    """An index and its sort files take about 25 MiB each, and a disk is too small for what it must hold. The statement
    must fail before the build starts, and name the setting. In the control the disk has 4 MiB more than it must hold.
    """
    needed_mib = {"staging": 28, "sort": 24, "both": 52}[small_disk]
    volume = testbed.create_tmpfs("disk", needed_mib + 4 if is_control else needed_mib * 2 // 3)
    server = testbed.create_server("primary", small_store, DISK_PROFILE)
    settings = {"pagestage.staging_min_free_space": 0, "pagestage.page_cache_size": 0, "maintenance_work_mem": "1MB"}
    if small_disk != "sort":
        settings["pagestage.staging_directories"] = volume.path / "staging"
    server.initialize_primary(settings)
    server.run_sql(
        "CREATE EXTENSION pagestage",
        "CREATE TABLE items AS SELECT md5(id::text) AS name FROM generate_series(1, 480000) AS id",
    )
    statements = ["CREATE INDEX ON items (name)"]
    if small_disk != "staging":
        server.run_sql(f"CREATE TABLESPACE sort LOCATION '{create_directory(volume.path / 'sort')}'")
        statements.insert(0, "SET temp_tablespaces = sort")
    error = server.try_sql(*statements)
    expected = "temp_tablespaces" if small_disk == "sort" else "pagestage.staging_directories"
    aborted_count = server.query_value("SELECT value FROM pagestage_statistics WHERE name = 'aborted_builds'")
    is_refused = "needs at least" in error and expected in error and aborted_count == 0
    assert_correct(not error if is_control else is_refused, f"aborted_count={aborted_count}: {error}")


def test_full_tablespace_stalls_shutdown(testbed, small_store, is_control):
    """An unlogged table grows until the tablespace's directory refuses it, and another program fills the rest of that
    file system. Two shutdowns must complete without a wait for space, in which a kill would empty all unlogged tables.
    The control has room.
    """
    volume = testbed.create_tmpfs("tablespace", 200 if is_control else 8)
    server = start_with_tablespace_on(testbed, small_store, volume)
    server.run_sql(CREATE_LOCAL_ROWS, "CREATE UNLOGGED TABLE large (value int PRIMARY KEY)")
    row_count = 0
    try:
        while row_count < 500000:
            server.run_sql(f"INSERT INTO large SELECT generate_series({row_count + 1}, {row_count + 10000})")
            row_count += 10000
    except psycopg.errors.DiskFull:
        require_setup(row_count > 0 and not is_control, f"the table was refused after row_count={row_count}")
    for _ in range(2):
        if not is_control:
            volume.fill_space()
        request_shutdown(server)
        if server.is_running():
            raise BugError("the shutdown waits for space in the tablespace's directory")
        server.start_server(180)
    assert_row_counts(server, {"local_rows": 1, "large": row_count})


def test_full_xfs_loses_reservation(testbed, small_store, is_control):
    """The XFS of the tablespace's directory is full at each start and shutdown. No shutdown may wait for space, in
    which a kill would empty all unlogged tables. The control has room.
    """
    volume = testbed.create_disk("tablespace", "xfs", 320)
    server = start_with_tablespace_on(testbed, small_store, volume)
    server.run_sql(
        "CREATE UNLOGGED TABLE large (value int PRIMARY KEY)", "INSERT INTO large SELECT generate_series(1, 500000)"
    )
    for _ in range(2):
        if not is_control:
            volume.fill_space()
        request_shutdown(server)
        if WAIT_MESSAGE in server.read_log():
            raise BugError("the shutdown waits for space in the tablespace's directory")
        server.start_server(180)
    assert_row_counts(server, {"large": 500000})


def test_unreserved_shutdown_empties_unlogged_tables(testbed, small_store, is_control):
    """The tablespace's directory is on a full ext4 without extents, which has no fallocate. The server is killed if its
    shutdown waits. The unlogged tables must keep their rows. In the control the file system has extents.
    """
    volume = testbed.create_disk("tablespace", "ext4", 64, *[] if is_control else ["-O", "^extent,^64bit"])
    server = start_with_tablespace_on(testbed, small_store, volume)
    server.run_sql(CREATE_LOCAL_ROWS, "CREATE UNLOGGED TABLE large AS SELECT generate_series(1, 100000) AS value")
    volume.fill_space()
    require_setup(request_shutdown(server), "the shutdown neither ends nor waits for space")
    server.kill_server()
    volume.free_space()
    assert_row_counts(server.start_server(180), {"local_rows": 1, "large": 100000})


def test_skip_fails_recovery_on_nearly_full_disk(testbed, small_store, is_control):
    """The data directory's disk is full after a crash. Before each of 14 starts, the operator frees another 64 KiB. One
    recovery must complete. In the control the operator frees 1 MiB at a time.
    """
    volume = testbed.create_tmpfs("data", 200)
    server = testbed.create_server("primary", small_store, DISK_PROFILE, data=volume.path / "data")
    server.initialize_primary({"autovacuum": "off"})
    server.run_sql("CREATE TABLE events AS SELECT 1", "CHECKPOINT", "INSERT INTO events VALUES (2)")
    server.kill_server()
    volume.fill_space()
    ready_message = "ready to accept connections"
    ready_count = server.read_log().count(ready_message)

    def is_recovered():
        return server.read_log().count(ready_message) > ready_count

    for index in range(14):
        os.truncate(volume.filler_path, volume.filler_path.stat().st_size - (1 << 20 if is_control else 64 << 10))
        server.spawn_server()
        # A connection attempt would leave a partial relation cache file, as in stock PostgreSQL.
        wait_until(lambda: is_recovered() or not server.is_running(), 90, "end of the start", 0.1)
        if is_recovered():
            log_step(f"start {index + 1} succeeded")
            volume.filler_path.unlink()
            require_setup(server.try_sql("SELECT count(*) FROM events") == "2", "the recovered server does not answer")
            return
    raise BugError(f"14 starts failed: {server.find_log_lines('No space')[-1]}")
