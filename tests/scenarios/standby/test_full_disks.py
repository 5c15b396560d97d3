"""A standby's disk or overlay is full, or its disk has entries that it cannot read."""

import contextlib
import shutil
import time

import psycopg
import pytest
from harness import DISK_PROFILE, IDLE_PROFILE, SESSION_PROFILE, BugError, assert_correct, poll_until, run_tool


def is_session_open(session, query):
    with contextlib.suppress(psycopg.Error):
        session.execute(query)
        return True
    return False


def test_full_disk_stops_standby(testbed, small_log_cluster, is_control):
    """Another file fills the standby's disk for ten seconds while the primary writes. The standby must then catch up.
    The control does not fill the disk.
    """
    primary = testbed.start_primary(small_log_cluster, SESSION_PROFILE)
    primary.run_sql("CREATE TABLE events (id int)", "CHECKPOINT")
    volume = testbed.create_tmpfs("standby-disk", 200)
    standby = testbed.create_server(
        "standby", small_log_cluster, SESSION_PROFILE, volume.path / "data", volume.path / "tablespace"
    )
    standby.restore_standby(primary).start_server()
    if not is_control:
        with contextlib.suppress(OSError):
            volume.filler_path.write_bytes(b"x" * (200 << 20))
    for _ in range(20):
        primary.run_sql("INSERT INTO events SELECT generate_series(1, 1000)")
        time.sleep(0.5)
    volume.filler_path.unlink(missing_ok=True)
    primary.run_sql("CHECKPOINT")
    is_current = poll_until(lambda: standby.try_sql("SELECT count(*) FROM events") == "20000", 30)
    assert_correct(is_current, f"with free space, is_current={is_current}; errors={standby.list_errors()[-2:]}")


@pytest.mark.known_issue
def test_full_overlay_resets_standby(testbed, small_store, is_control):
    """A standby whose overlay is full must keep its sessions. The control has a large overlay."""
    primary = testbed.start_primary(small_store, DISK_PROFILE, {"max_wal_size": "1GB", "checkpoint_timeout": "1h"})
    settings = {"shared_buffers": "1MB", "pagestage.overlay_size": "1GB" if is_control else "4MB"}
    standby = testbed.start_standby(primary, settings)
    session = standby.open_connection()
    primary.run_sql("CREATE TABLE items (value int)", "INSERT INTO items SELECT generate_series(1, 600000)")
    is_current = poll_until(lambda: standby.try_sql("SELECT count(*) FROM items", timeout_s=10) == "600000", 20, 0.5)
    is_open = is_session_open(session, "SELECT 1")
    reset_count = standby.read_log().count("terminating any other active server processes")
    assert_correct(
        is_open and not reset_count, f"reset_count={reset_count}, is_open={is_open}, is_current={is_current}"
    )


def test_primary_restart_resets_full_standby(testbed, small_store, is_control):
    """The primary restarts cleanly while the standby's disk is full. The standby's WAL segment has room for the new
    records, so it must keep its session. In the control the primary makes a checkpoint instead.
    """
    primary = testbed.start_primary(small_store, IDLE_PROFILE)
    primary.run_sql("CREATE TABLE items AS SELECT 1 id", "CHECKPOINT")
    volume = testbed.create_disk("standby-disk", "ext4", 300)
    standby = testbed.start_standby(primary, data=volume.path / "data")
    standby.wait_for_replay(primary)
    standby.run_sql("CHECKPOINT")
    volume.sync_files()
    session = standby.open_connection()
    volume.fill_space()
    if is_control:
        primary.run_sql("CHECKPOINT")
    else:
        primary.stop_server()
        primary.start_server()
    time.sleep(5)
    is_open = is_session_open(session, "SELECT count(*) FROM items")
    assert_correct(is_open, f"the session has is_open={is_open}; log: {standby.find_log_lines('No space')[:1]}")
    standby.wait_for_replay(primary)


def test_lost_and_found_in_wal_stops_standby(testbed, small_store, is_control):
    """The standby's pg_wal is the root of an ext4 file system, with its lost+found. The standby must replay CREATE
    DATABASE, and complete a restartpoint and a promotion. The control removes lost+found.
    """
    primary = testbed.start_primary(small_store, IDLE_PROFILE)
    primary.run_sql("CREATE TABLE items AS SELECT 1 id", "CHECKPOINT")
    standby = testbed.create_peer("standby", primary).restore_standby(primary)
    volume, wal_directory = testbed.create_disk("wal-disk", "ext4", 300), standby.data / "pg_wal"
    run_tool("cp", "-a", f"{wal_directory}/.", volume.path)
    shutil.rmtree(wal_directory)
    wal_directory.symlink_to(volume.path)
    if is_control:
        (volume.path / "lost+found").rmdir()
    standby.start_server(30)
    primary.run_sql("INSERT INTO items VALUES (2)", "CHECKPOINT")
    standby.wait_for_replay(primary)

    primary.run_sql("CREATE DATABASE created")
    if not poll_until(lambda: standby.try_sql("SELECT 1", database="created") == "1", 60):
        raise BugError(f"the standby did not replay CREATE DATABASE: {standby.get_last_error()}")
    for statement in ["CHECKPOINT", "SELECT pg_promote(true, 120)", "INSERT INTO items VALUES (3)"]:
        result = standby.try_sql(statement, timeout_s=150)
        assert_correct(result in ("", "t"), f"{statement}: {result or 'completed'}")
