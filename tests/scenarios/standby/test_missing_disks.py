"""A standby starts without one of its disks, as after a reboot. It must never take outdated files for current ones."""

import contextlib
import shutil

import pytest
from harness import (
    FaultPause,
    assert_correct,
    copy_to_disk,
    create_directory,
    log_step,
    mount_disk,
    move_to_disk,
    require_setup,
    wait_until,
)
from harness.accounts import assert_account_count, create_accounts, insert_accounts
from harness.workloads import renew_base_copy

INCOMPLETE_MARKER = "pagestage/pagestage-incomplete"
MOUNT_PATTERNS = ["local/PG_*", "local", "data/base", "data/pg_logical", "data/pg_xact", "data/pg_multixact"]


def try_start_and_stop(standby, timeout_s):
    if is_accepted := standby.try_start(timeout_s):
        standby.stop_server()
    return is_accepted


def assert_refusal_or_all_rows(primary, standby, database="postgres"):
    """The start of `standby` is refused, or it has 2,000 accounts after a failover."""
    if not standby.try_start(20):
        log_step("the start with the disk is refused:", standby.list_errors()[-1])
        return
    primary.destroy_machine()
    standby.promote_server()
    assert_account_count(standby, 2000, database)


def count_rows(server):
    return server.run_sql("SELECT (SELECT count(*) FROM in_base), (SELECT count(*) FROM in_tablespace)")


def is_start_refused(server, message):
    return not server.try_start(60) and message in server.list_errors()[-1]


def kill_at_fault_point(standby, name):
    pause = FaultPause(name)
    standby.spawn_server()
    pause.wait_for_arrival()
    standby.kill_server()
    pause.resume_process()


def check_standby_with_new_disk(primary, standby, pattern, is_control):
    log_step("mount point:", pattern)
    disk, mount_point = copy_to_disk(standby, pattern)
    primary.run_sql("INSERT INTO in_base VALUES (1)", "INSERT INTO in_tablespace VALUES (1)")
    expected = count_rows(primary)
    renew_base_copy(primary)
    if not is_control:
        # Both copies are current, so this start uses the one in the mount point.
        standby.start_server().stop_server()
    with mount_disk(standby, disk, mount_point):
        for name in ("postgres.standby.files_removed", "postgres.standby.refreshed"):
            kill_at_fault_point(standby, name)
        counts = count_rows(standby.start_server())
        assert_correct(counts == expected, f"with the disk, counts={counts} and expected={expected}")
        standby.stop_server()
        previous_count = standby.read_log().count("too far behind")
        refresh_count = standby.start_server().read_log().count("too far behind") - previous_count
        assert_correct(refresh_count == 0, f"a start with the same disk has refresh_count={refresh_count}")
    if not is_control:
        previous_count = standby.read_log().count("too far behind")
        counts = count_rows(standby.start_server())
        refresh_count = standby.read_log().count("too far behind") - previous_count
        summary = f"a start with the old files in the mount point has refresh_count={refresh_count} and counts={counts}"
        assert_correct((refresh_count, counts) == (1, expected), summary)
        standby.kill_server()


def check_promoted_server(primary, standby):
    expected = count_rows(primary)
    disk, mount_point = copy_to_disk(standby, MOUNT_PATTERNS[0])
    renew_base_copy(primary)
    standby.start_server()
    with mount_disk(standby, disk, mount_point):
        standby.request_promotion()
        wait_until(lambda: "promotion is refused" in standby.read_log(), 60, "refusal of the promotion")
    primary.destroy_machine()
    standby.start_server().promote_server()
    standby.stop_server()
    with mount_disk(standby, disk, mount_point):
        is_refused = is_start_refused(standby, "is not from the last checkpoint")
        assert_correct(is_refused, f"a start of the promoted server with the old disk has is_refused={is_refused}")
    shutil.rmtree(disk)
    with mount_disk(standby, *move_to_disk(standby, MOUNT_PATTERNS[0])):
        counts = count_rows(standby.start_server())
        assert_correct(counts == expected, f"after a move of the files, counts={counts} and expected={expected}")


@pytest.mark.duration(50)
def test_changed_mount_points(testbed, primary, is_control):
    """A disk is mounted at each depth below a standby's directories. The standby first runs without it, and is killed
    in a refresh. It must never take the files of the disk, or those in the mount point, as current after it has used
    the others. The same holds after its promotion. In the control no start lacks a disk.
    """
    primary.run_sql("CREATE EXTENSION pagestage")
    primary.create_local_tablespace()
    primary.run_sql("CREATE TABLE in_base (id int)", "CREATE TABLE in_tablespace (id int) TABLESPACE local")
    renew_base_copy(primary)

    def restore_standby():
        return testbed.create_peer(f"standby-{len(testbed.servers)}", primary).restore_standby(primary, "local")

    for pattern in MOUNT_PATTERNS:
        check_standby_with_new_disk(primary, restore_standby(), pattern, is_control)
    if not is_control:
        check_promoted_server(primary, restore_standby())


def kill_at_start_of_refresh(standby):
    """Kills the standby after its refresh has begun, and before it has removed the database's files."""
    # They prolong the removal of the directories that precede `base`.
    for directory in (next(standby.tablespace.glob("PG_*")) / "pgsql_tmp", standby.data / "pg_wal/leftovers"):
        create_directory(directory)
        for index in range(50000):
            (directory / f"pgsql_tmp1.{index}").touch()
    standby.spawn_server()
    wait_until((standby.data / INCOMPLETE_MARKER).exists, 20, "start of the refresh", 0)
    standby.kill_server()


@pytest.mark.parametrize(
    ("pattern", "has_kill", "has_new_database"),
    [
        pytest.param("local/PG_*", False, False, id="version_directory"),
        pytest.param("data/pg_xact", False, False, id="pg_xact"),
        pytest.param("data/base", True, False, id="killed_refresh"),
        pytest.param("data/base", False, True, id="new_database"),
    ],
)
def test_container_volume_hides_missing_disk(primary, standby, is_control, pattern, has_kill, has_new_database):
    """A standby's directory is a container's volume: each start bind-mounts a host directory on it, which is itself the
    mount point of a disk. The standby falls behind the base copy, and its start must be refused while the host lacks
    that disk. With the disk, it must have all rows. In the control the host always has the disk.
    """

    def create_database():
        primary.run_sql("CREATE DATABASE shop OID 20000")
        create_accounts(primary, tablespace="local" if pattern.startswith("local") else "pg_default", database="shop")

    primary.run_sql("CREATE EXTENSION pagestage")
    primary.create_local_tablespace()
    if not has_new_database:
        create_database()
    renew_base_copy(primary)
    standby.restore_standby(primary, "local")
    host_directory = create_directory(standby.directory / "host")
    if has_new_database:
        create_database()
    disk, volume = move_to_disk(standby, pattern)

    @contextlib.contextmanager
    def mount_volume(has_disk):
        with mount_disk(standby, disk, host_directory, has_disk), mount_disk(standby, host_directory, volume):
            yield

    with mount_volume(has_disk=True):
        standby.start_server().stop_server()
    insert_accounts(primary, 1001, 2000, "shop")
    renew_base_copy(primary)
    if has_kill:
        with mount_volume(has_disk=True):
            kill_at_start_of_refresh(standby)
    with mount_volume(has_disk=is_control):
        is_accepted = try_start_and_stop(standby, 60)
    with mount_volume(has_disk=True):
        standby.assert_start(60)
        primary.destroy_machine()
        standby.promote_server()
        assert_account_count(standby, 2000, "shop")
    assert_correct(is_accepted == is_control, f"the start with has_disk={is_control} has is_accepted={is_accepted}")


def test_linked_directory_hides_missing_disk(primary, standby, is_control):
    """A standby's `pg_xact` is a link to a subdirectory of a disk, and each boot creates that subdirectory if it is
    missing, as systemd-tmpfiles or a container's entry point does. The standby falls behind the base copy, and starts
    once without the disk. With the disk, it must have all rows after a promotion. The control always has the disk.
    """
    primary.run_sql("CREATE EXTENSION pagestage", "CREATE TABLE accounts (id int) TABLESPACE pagestage")
    insert_accounts(primary, 1, 1000)
    renew_base_copy(primary)
    standby.restore_standby(primary)
    disk, mount_point = (create_directory(standby.directory / name) for name in ("disk", "mnt"))
    (standby.data / "pg_xact").rename(disk / "pg_xact")
    (standby.data / "pg_xact").symlink_to(mount_point / "pg_xact")

    @contextlib.contextmanager
    def boot_machine(has_disk):
        with mount_disk(standby, disk, mount_point, has_disk):
            create_directory(mount_point / "pg_xact")
            yield

    with boot_machine(has_disk=True):
        standby.start_server().stop_server()
    insert_accounts(primary, 1001, 2000)
    renew_base_copy(primary)
    with boot_machine(has_disk=is_control):
        log_step("is_accepted:", try_start_and_stop(standby, 60))
    with boot_machine(has_disk=True):
        standby.start_server()
        primary.destroy_machine()
        standby.promote_server()
        assert_account_count(standby, 2000)


def test_interrupted_refresh_ignores_database_disk(primary, standby, is_control):
    """A standby is killed while it continues from the base copy, and its next start lacks the disk of `base`. With
    the disk, it must then have all rows or refuse the start. In the control it is killed after the refresh.
    """
    primary.run_sql("CREATE EXTENSION pagestage", "CREATE DATABASE other OID 20000")
    create_accounts(primary, 500, database="other")
    renew_base_copy(primary)
    disk, mount_point = move_to_disk(standby.restore_standby(primary), "data/base")
    with mount_disk(standby, disk, mount_point):
        standby.start_server().stop_server()
        insert_accounts(primary, 501, 1000, "other")
        renew_base_copy(primary)
        if is_control:
            standby.start_server()
        else:
            # The relation map of the shared catalogs is removed, and then unpacked after the databases.
            relation_map = standby.data / "global/pg_filenode.map"
            standby.spawn_server()
            wait_until(lambda: not relation_map.exists(), 20, "removal of the relation map", 0)
            wait_until(relation_map.exists, 20, "new relation map", 0)
            standby.kill_server()
            require_setup((standby.data / INCOMPLETE_MARKER).exists(), "the kill followed the refresh")
    insert_accounts(primary, 1001, 2000, "other")
    renew_base_copy(primary)
    try_start_and_stop(standby, 20)
    with mount_disk(standby, disk, mount_point):
        assert_refusal_or_all_rows(primary, standby, "other")


@pytest.mark.parametrize(
    ("pattern", "is_control_behind"),
    [
        pytest.param("local", True, id="disk_in_other_tablespace"),
        pytest.param("local/PG_*", False, id="version_directory_disk"),
    ],
)
def test_standby_refresh_ignores(primary, standby, is_control, pattern, is_control_behind):
    """A directory of a tablespace other than the database's default one is a mount point. The standby falls behind the
    base copy, and starts once without that disk. With the disk, it must have all rows or refuse the start. The control
    never starts without the disk, and falls behind only with `is_control_behind`.
    """
    primary.run_sql("CREATE EXTENSION pagestage")
    primary.create_local_tablespace()
    create_accounts(primary, tablespace="local")
    renew_base_copy(primary)
    disk, mount_point = move_to_disk(standby.restore_standby(primary, "local"), pattern)
    with mount_disk(standby, disk, mount_point):
        standby.start_server().stop_server()
    insert_accounts(primary, 1001, 2000)
    if not is_control or is_control_behind:
        renew_base_copy(primary)
    if not is_control:
        try_start_and_stop(standby, 20)
    with mount_disk(standby, disk, mount_point):
        assert_refusal_or_all_rows(primary, standby)


def test_standby_refresh_ignores_new_database_disk(primary, standby, is_control):
    """A standby's local WAL creates a database, whose directory then becomes a mount point. The standby falls behind
    the base copy, and starts once without that disk. With the disk, it must have all rows or refuse the start. In the
    control a checkpoint follows the creation.
    """
    primary.run_sql("CREATE EXTENSION pagestage")
    renew_base_copy(primary)
    standby.restore_standby(primary)
    primary.run_sql("CREATE DATABASE other OID 20000")
    if is_control:
        primary.run_sql("CHECKPOINT")
    create_accounts(primary, database="other")
    standby.start_server().stop_server()
    disk, mount_point = move_to_disk(standby, "data/base/20000")
    insert_accounts(primary, 1001, 2000, "other")
    renew_base_copy(primary)
    try_start_and_stop(standby, 20)
    with mount_disk(standby, disk, mount_point):
        assert_refusal_or_all_rows(primary, standby, "other")
