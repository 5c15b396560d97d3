"""A standby has a local tablespace on a disk of its own, while the primary creates and drops that tablespace."""

import contextlib
import time

import psycopg
import pytest
from harness import (
    BugError,
    assert_correct,
    create_directory,
    log_step,
    mount_disk,
    move_to_disk,
    require_setup,
    wait_until,
)
from harness.accounts import assert_account_count, create_accounts, has_accounts
from harness.workloads import create_restartpoint, renew_base_copy, wait_for_promotion_base_copy


def create_tablespace_with_accounts(primary, row_count):
    primary.create_local_tablespace()
    create_accounts(primary, row_count, "local")


def assert_replay_of_accounts(standby, row_count):
    wait_until(lambda: not standby.is_running() or has_accounts(standby, row_count), 60, "replay of the tablespace")
    assert_account_count(standby, row_count)


def unmount_location(standby):
    """Leaves an empty mount point, as a missing disk does."""
    (standby.directory / "local").rename(standby.directory / "unmounted")
    create_directory(standby.directory / "local")


def test_late_mounted_former_disk_is_not_recorded(primary, standby, is_control):
    """The PG_17_* directory of a dropped tablespace is a mount point. The standby starts without that unused disk,
    which is mounted afterwards, and replays another tablespace onto it. The next start lacks the disk again. It must be
    refused, or the promoted standby and a restore must have all rows. The control restarts once after the mount.
    """
    primary.run_sql("CREATE EXTENSION pagestage")
    primary.create_local_tablespace()
    renew_base_copy(primary)
    disk, mount_point = move_to_disk(standby.restore_standby(primary, "local"), "local/PG_*")
    with mount_disk(standby, disk, mount_point):
        standby.start_server()
        primary.run_sql("DROP TABLESPACE local")
        create_restartpoint(primary, standby)
        standby.stop_server()
    standby.start_server()
    with mount_disk(standby, disk, mount_point):
        if is_control:
            standby.stop_server()
            standby.start_server()
        create_tablespace_with_accounts(primary, 1000)
        assert_replay_of_accounts(standby, 1000)
        create_restartpoint(primary, standby)
        standby.stop_server()
    if not standby.try_start(60):
        log_step("the start without the disk is refused:", standby.list_errors()[-1])
        return
    # The record has a full-page image of the last page, so redo creates the file.
    primary.run_sql("INSERT INTO accounts VALUES (1001)")
    create_restartpoint(primary, standby)
    assert_account_count(standby, 1001)
    primary.destroy_machine()
    standby.promote_server()
    standby.run_sql("CHECKPOINT")
    wait_for_promotion_base_copy(standby)
    assert_account_count(standby, 1001)
    standby.destroy_machine()
    standby.run_restore()
    assert_account_count(standby.start_server(), 1001)


@pytest.mark.duration(35)
@pytest.mark.parametrize("is_replayed", [False, True], ids=["restored", "replayed_and_refreshed"])
def test_recreated_tablespace_hides_missing_disk(testbed, primary, standby, is_control, is_replayed):
    """The location is a mount point. While the standby is stopped, the primary drops the tablespace and creates another
    at the same location. The standby's start must be refused without the disk. With the disk, and after its promotion,
    it must have all rows. In the control no start lacks the disk.

    With `is_replayed`, the running standby creates the first tablespace, and later falls behind the base copy.
    Otherwise its restore creates that tablespace.
    """
    create_directory(primary.directory / "local")
    primary.run_sql("CREATE EXTENSION pagestage")
    if not is_replayed:
        create_tablespace_with_accounts(primary, 1000)
    renew_base_copy(primary)
    disk, mount_point = create_directory(standby.directory / "disk"), create_directory(standby.directory / "local")
    with mount_disk(standby, disk, mount_point):
        standby.restore_standby(primary, "local")
        if is_replayed:
            standby.start_server()
            create_tablespace_with_accounts(primary, 1000)
            wait_until(lambda: standby.query_value("SELECT to_regclass('accounts') IS NOT NULL"), 60, "replay")
            standby.stop_server()

    primary.run_sql("DROP TABLE accounts", "DROP TABLESPACE local")
    create_tablespace_with_accounts(primary, 1000)
    if is_replayed:
        renew_base_copy(primary)
    with mount_disk(standby, disk, mount_point, is_present=is_control):
        primary.run_sql("CHECKPOINT", "SELECT pg_logical_emit_message(true, '', '')")
        if is_accepted := standby.try_start(60):
            standby.run_sql("CHECKPOINT")
            standby.stop_server()

    with mount_disk(standby, disk, mount_point):
        standby.assert_start(60)
        primary.run_sql("INSERT INTO accounts VALUES (1001)")
        primary.destroy_machine()
        standby.promote_server()
        assert_account_count(standby, 1001)
        renew_base_copy(standby)
    restored = testbed.create_peer("restored", standby).restore_successor(standby, "local")
    assert_account_count(restored.start_server(), 1001)
    assert_correct(is_accepted == is_control, f"the start with has_disk={is_control} has is_accepted={is_accepted}")


def test_recreated_tablespace_stops_standby_with_mount(primary, standby, is_control):
    """The PG_17_* directory is a mount point. The primary drops the tablespace, and creates another at the same
    location. The standby must replay that. The control has no mount point.
    """
    primary.create_local_tablespace()
    standby.restore_standby(primary, "local").start_server().stop_server()
    with contextlib.nullcontext() if is_control else mount_disk(standby, *move_to_disk(standby, "local/PG_*")):
        standby.start_server()
        primary.run_sql("DROP TABLESPACE local")
        create_tablespace_with_accounts(primary, 1)
        assert_replay_of_accounts(standby, 1)


def test_unused_disk_stops_standby_at_new_tablespace(primary, standby, is_control):
    """The PG_17_* directory is a mount point, and the primary drops the tablespace. The standby starts once without the
    unused disk, and then with it. It must replay another tablespace at the same location, and its next start must not
    take the disk for a new one. In the control the disk is mounted at each start.
    """
    primary.run_sql("CREATE EXTENSION pagestage")
    primary.create_local_tablespace()
    renew_base_copy(primary)
    disk, mount_point = move_to_disk(standby.restore_standby(primary, "local"), "local/PG_*")
    with mount_disk(standby, disk, mount_point):
        standby.start_server()
        primary.run_sql("DROP TABLESPACE local", "CHECKPOINT", "CREATE TABLE marker TABLESPACE pg_default AS SELECT 1")
        query = "SELECT count(*) FROM pg_class WHERE relname = 'marker'"
        wait_until(lambda: standby.query_value(query), 60, "replay of the drop")
        standby.stop_server()
    with mount_disk(standby, disk, mount_point, is_present=is_control):
        standby.start_server().stop_server()
    with mount_disk(standby, disk, mount_point):
        standby.start_server()
        create_tablespace_with_accounts(primary, 1)
        assert_replay_of_accounts(standby, 1)
        standby.stop_server()
        is_refreshed = "too far behind" in standby.start_server().read_log()
        assert_correct(not is_refreshed, f"after the replay of the new tablespace, is_refreshed={is_refreshed}")


def can_commit(server):
    statements = ["CREATE TABLE IF NOT EXISTS probe (id int)", "INSERT INTO probe VALUES (1)"]
    return server.try_sql("SET statement_timeout = '3s'", *statements) == ""


def test_promotion_with_lost_tablespace(primary, standby, is_control):
    """The standby has lost a tablespace that the remaining WAL changes. After a request for its promotion, one of the
    two servers must commit. The control keeps the tablespace's directory.
    """
    create_directory(primary.directory / "local")
    standby.restore_standby(primary, "local").start_server()
    primary.create_local_tablespace()
    primary.run_sql("CREATE TABLE earlier () TABLESPACE local")
    create_restartpoint(primary, standby)
    standby.run_sql("SELECT pg_wal_replay_pause()")
    wait_until(lambda: standby.query_value("SELECT pg_get_wal_replay_pause_state()") == "paused", 10, "pause")
    if not is_control:
        unmount_location(standby)
    primary.run_sql("CREATE TABLE later () TABLESPACE local")
    with contextlib.suppress(psycopg.Error):
        standby.run_sql("SELECT pg_promote(true, 15)")
    time.sleep(5)
    servers = (primary, standby)
    if not any(map(can_commit, servers)) and not any(server.try_start(15) and can_commit(server) for server in servers):
        raise BugError(f"neither server commits: {[server.get_last_error() for server in servers]}")


def test_vacuum_full_hides_lost_tablespace(primary, standby, is_control):
    """After VACUUM FULL, the standby starts without the disk. That start must be refused, or a restore after its
    promotion must have the tablespace's tables. The control has no VACUUM FULL.
    """
    create_directory(primary.directory / "local")
    standby.restore_standby(primary, "local").start_server()
    create_tablespace_with_accounts(primary, 1000)
    create_restartpoint(primary, standby)
    if not is_control:
        # pg_tablespace is shared, so this rewrites it from any database.
        primary.run_sql("VACUUM FULL", database="template1")
    primary.run_sql("CREATE DATABASE reports TABLESPACE local")
    standby.wait_for_position(primary.commit_message())
    standby.stop_server()
    unmount_location(standby)
    if not standby.try_start(20):
        require_setup("mount its disk" in standby.get_last_error(), f"unexpected errors: {standby.list_errors()}")
        return
    primary.stop_server()
    standby.run_sql("SELECT pg_promote()", "CHECKPOINT")
    time.sleep(4)
    standby.destroy_machine()
    standby.run_restore()
    assert_account_count(standby.start_server(), 1000)
