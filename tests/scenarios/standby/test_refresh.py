"""A standby that has fallen behind continues from the base copy. It has lost no file, so its start must succeed."""

import contextlib
import shutil
import signal
from pathlib import Path

import pytest
from harness import (
    FaultPause,
    ImageVolume,
    assert_correct,
    create_directory,
    mount_disk,
    move_to_disk,
    read_process_file,
    require_setup,
    run_tool,
    wait_until,
)
from harness.accounts import assert_account_count, create_accounts, insert_accounts
from harness.workloads import renew_base_copy, request_base_copy, wait_for_base_copy


@pytest.fixture
def primary(primary):
    primary.run_sql("CREATE EXTENSION pagestage")
    return primary


@pytest.mark.parametrize(
    ("pattern", "database_tablespace", "start_timeout_s", "attempt_count"),
    [
        pytest.param("local/PG_*", "local", 20, 2, id="in_tablespace"),
        pytest.param("data/base", None, 120, 1, id="in_base"),
    ],
)
def test_standby_refresh_keeps_database_mount(
    primary, standby, is_control, pattern, database_tablespace, start_timeout_s, attempt_count
):
    """The parent of a database's directory is a mount point. In the control the standby does not fall behind."""
    if database_tablespace:
        primary.create_local_tablespace()
        primary.run_sql("CREATE DATABASE other OID 20000 TABLESPACE local")
    else:
        primary.run_sql("CREATE DATABASE other OID 20000")
    create_accounts(primary, database="other")
    renew_base_copy(primary)
    standby.restore_standby(primary, *["local"] if database_tablespace else [])
    with mount_disk(standby, *move_to_disk(standby, pattern)):
        standby.start_server().stop_server()
        insert_accounts(primary, 1001, 2000, "other")
        if not is_control:
            renew_base_copy(primary)
        assert_account_count(standby.assert_start(start_timeout_s, attempt_count), 2000, "other")


def test_standby_refresh_fails_on_mounted_version_directory(primary, standby, is_control):
    """A tablespace's PG_17_* directory is a mount point, and its disk is mounted again before the start. In the control
    the standby does not fall behind.
    """
    primary.create_local_tablespace()
    create_accounts(primary, tablespace="local")
    renew_base_copy(primary)
    disk, mount_point = move_to_disk(standby.restore_standby(primary, "local"), "local/PG_*")
    with mount_disk(standby, disk, mount_point):
        standby.start_server().stop_server()
    insert_accounts(primary, 1001, 2000)
    if not is_control:
        renew_base_copy(primary)
    with mount_disk(standby, disk, mount_point):
        assert_account_count(standby.assert_start(20, attempt_count=2), 2000)


def move_to_ext4(server, name, is_link, is_control):
    path = server.directory / name
    source = path.rename(server.directory / "source")
    volume = ImageVolume(server.directory / "mnt" if is_link else path, "ext4", 400)
    if is_link:
        path.symlink_to(volume.path)
    run_tool("cp", "-a", f"{source}/.", volume.path)
    if is_control:
        (volume.path / "lost+found").rmdir()


@pytest.mark.parametrize(
    ("name", "is_link", "is_on_primary"),
    [
        pytest.param("data/pg_wal", True, False, id="linked_pg_wal"),
        pytest.param("data/pg_wal", False, False, id="pg_wal"),
        pytest.param("data/base", False, False, id="base"),
        pytest.param("data/pg_xact", False, False, id="pg_xact"),
        pytest.param("data", False, False, id="data"),
        pytest.param("tablespace", False, False, id="tablespace"),
        pytest.param("data/base", False, True, id="base_of_both_servers"),
    ],
)
def test_refresh_fails_on_lost_and_found(primary, standby, is_control, name, is_link, is_on_primary):
    """A directory is the root of an ext4 file system, or a link to one, so it has root's `lost+found` with mode 700. If
    the primary has the same layout, the base copy has that name too. The control has no `lost+found`.
    """
    renew_base_copy(primary)
    standby.restore_standby(primary)
    if is_on_primary:
        primary.stop_server()
        move_to_ext4(primary, name, is_link, is_control)
        primary.start_server()
    move_to_ext4(standby, name, is_link, is_control)
    standby.start_server().stop_server()
    create_accounts(primary, tablespace="pg_default")
    renew_base_copy(primary)
    standby.assert_start(60)
    require_setup("too far behind" in standby.read_log(), "the standby has not continued from the base copy")
    assert_account_count(standby, 1000)


def test_refresh_keeps_record_of_removed_link(primary, standby, is_control):
    """A PG_17_* directory is a link to another disk, and a refresh replaces the link with a directory. At the next
    stop, the operator moves that directory to the disk again, and creates a new link. The control restarts once before.
    """
    renew_base_copy(primary)
    standby.restore_standby(primary)
    path, target = next(standby.tablespace.glob("PG_*")), standby.directory / "target"
    path.symlink_to(path.rename(target))
    standby.start_server().stop_server()
    renew_base_copy(primary)
    for _ in range(2 if is_control else 1):
        standby.start_server().stop_server()
    require_setup(not path.is_symlink(), "the refresh has kept the link")
    shutil.rmtree(target)
    path.symlink_to(path.rename(target))
    standby.assert_start(60)


def test_interrupted_refresh_refuses_empty_base(local_cluster, primary, standby, is_control):
    """The standby is killed after it has removed its databases, and before it has unpacked the first one. Its next
    start must repeat the refresh. In the control the kill follows the refresh.
    """
    create_accounts(primary)
    renew_base_copy(primary)
    standby.restore_standby(primary).start_server().stop_server()
    # Leftover temporary files prolong the removal, so that the pause precedes its end.
    temporary_directory = create_directory(standby.data / "base/5/pgsql_tmp")
    for index in range(50000):
        (temporary_directory / f"pgsql_tmp1.{index}").touch()
    insert_accounts(primary, 1001, 2000)
    renew_base_copy(primary)
    if is_control:
        standby.start_server()
    else:
        # The refresh needs no store to remove the old files, and then waits for the first page of the base copy.
        standby.spawn_server()
        wait_until((standby.data / "pagestage/pagestage-incomplete").exists, 20, "start of the refresh", 0)
        local_cluster.signal_store_nodes(signal.SIGSTOP)
        wait_until(lambda: not (standby.data / "pg_xact/0000").exists(), 10, "removal of the old files")
    standby.kill_server()
    local_cluster.signal_store_nodes(signal.SIGCONT)
    assert_account_count(standby.assert_start(20, attempt_count=2), 2000)


@pytest.mark.duration(35)
def test_store_outage_fails_refresh(local_cluster, primary, standby, is_control):
    """The store is paused for longer than the client's timeout while the standby unpacks the base copy. The same start
    must continue afterwards. In the control the store keeps running.
    """
    standby.restore_standby(primary)
    create_accounts(primary)
    renew_base_copy(primary)
    pause = FaultPause("postgres.standby.files_removed")
    standby.spawn_server()
    pause.wait_for_arrival()
    if not is_control:
        local_cluster.signal_store_nodes(signal.SIGSTOP)
    pause.resume_process()
    if not is_control:
        message = "pagestage: waiting for the page store"
        wait_until(lambda: not standby.is_running() or message in standby.read_log(), 90, "timeout of the read")
        local_cluster.signal_store_nodes(signal.SIGCONT)
    wait_until(lambda: not standby.is_running() or standby.is_ready(), 90, "end of the start")
    assert_correct(standby.is_running(), f"is_running={standby.is_running()}; errors={standby.list_errors()}")
    assert_account_count(standby, 1000)


def is_service_process(pid):
    with contextlib.suppress(OSError):
        return len(list(Path(f"/proc/{pid}/task").iterdir())) > 1 and "pagestage" in read_process_file(pid, "cmdline")


def is_file_open(pid, path):
    with contextlib.suppress(OSError):
        return any(link.readlink() == path for link in Path(f"/proc/{pid}/fd").iterdir())


@pytest.mark.duration(40)
def test_standby_refresh_refuses_database_created_during_copy(primary, standby, is_control):
    """A database is created while the primary writes a base copy. A standby is restored from that copy, and first
    starts when the store has a newer one. In the control the database is created after the copy.
    """
    primary.run_sql(
        "CREATE TABLE padding (payload text STORAGE PLAIN)",
        "INSERT INTO padding SELECT string_agg(md5(id::text), '') FROM generate_series(1, 4000000) AS id"
        " GROUP BY id / 100",
    )
    renew_base_copy(primary, message_count=4)
    path = primary.data / primary.query_value("SELECT pg_relation_filepath('padding')")
    pid = next(filter(is_service_process, primary.list_children()))
    request_base_copy(primary, message_count=4)
    wait_until(lambda: is_file_open(pid, path), 20, "copy of the table")
    if is_control:
        wait_for_base_copy(primary)
    primary.run_sql("CREATE DATABASE other OID 20000", "CHECKPOINT")
    wait_for_base_copy(primary)
    standby.restore_standby(primary)
    create_accounts(primary, database="other")
    renew_base_copy(primary, message_count=4)
    assert_account_count(standby.assert_start(20, attempt_count=2), 1000, "other")
