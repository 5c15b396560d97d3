"""A server whose directories are mount points or links must start with its current files, and with no others."""

import contextlib
import os
import shutil
import signal

import psycopg
import pytest
from harness import (
    DIRECTORY_PROFILE,
    ImageVolume,
    TmpfsVolume,
    assert_correct,
    copy_to_disk,
    create_directory,
    log_step,
    mount_disk,
    move_to_disk,
    require_setup,
    run_tool,
    wait_until,
)
from harness.accounts import assert_account_count, create_accounts, insert_accounts
from harness.workloads import renew_base_copy

UNCOVERED_PATTERNS = ["local/PG_*/5", "data/base/5", "data/pg_multixact/offsets", "data/pg_tblspc"]


def test_copied_link_target_passes_for_original(primary, is_control):
    """`pg_xact` becomes a link. The primary must start with the new link, and after a rename of its target. It must
    refuse an older copy of the target, and accept a current one. The control has no older copy.
    """
    create_accounts(primary, tablespace="pg_default")
    path = primary.data / "pg_xact"
    for target in (primary.directory / "first", primary.directory / "second"):
        primary.stop_server()
        path.resolve().rename(target)
        path.unlink(missing_ok=True)
        path.symlink_to(target)
        run_tool("cp", "-a", target, target.with_suffix(".older"))
        primary.assert_start(60)
    insert_accounts(primary, 1001, 2000)
    primary.stop_server()
    original = target.rename(primary.directory / "original")
    if not is_control:
        target.with_suffix(".older").rename(target)
        is_accepted = primary.try_start(60)
        assert_correct(not is_accepted, f"a start with an older copy of the target has is_accepted={is_accepted}")
        require_setup("not from the last checkpoint" in primary.read_log(), f"unexpected {primary.get_last_error()}")
        shutil.rmtree(target)
    run_tool("cp", "-a", original, target)
    assert_account_count(primary.assert_start(60), 2000)


@pytest.mark.parametrize("is_standby", [False, True], ids=["primary", "standby"])
def test_uncovered_layout_hides_older_disk(primary, standby, is_control, is_standby):
    """A directory that has no stamp of its own becomes a mount point, and then a link. No start could notice an older
    copy of it, so each must be refused, and lose nothing. The control moves `pgsql_tmp`, which no start needs.
    """
    primary.run_sql("CREATE EXTENSION pagestage")
    primary.create_local_tablespace()
    create_accounts(primary, tablespace="local")
    renew_base_copy(primary)
    server = standby.restore_standby(primary, "local").start_server() if is_standby else primary
    create_directory(server.data / "base/pgsql_tmp")
    server.stop_server()

    def check_start(description):
        if is_accepted := server.try_start(60):
            server.stop_server()
        assert_correct(is_accepted == is_control, f"a start with {description} has is_accepted={is_accepted}")
        require_setup(is_accepted or "is a mount point or a link" in server.get_last_error(), server.get_last_error())

    for pattern in ["data/base/pgsql_tmp"] if is_control else UNCOVERED_PATTERNS:
        disk, path = move_to_disk(server, pattern)
        with mount_disk(server, disk, path):
            check_start(f"a mount at {pattern}")
        path.rmdir()
        path.symlink_to(disk)
        check_start(f"a link at {pattern}")
        path.unlink()
        disk.rename(path)
    assert_account_count(server.assert_start(60), 1000)


def assert_restored_accounts(testbed, primary, row_count):
    """Gives `primary` the chance to renew its base copy, and then checks a restore."""
    with contextlib.suppress(psycopg.Error):
        renew_base_copy(primary)
    primary.kill_server()
    restored = testbed.create_peer("restored", primary).restore_successor(primary, "local")
    assert_account_count(restored.start_server(), row_count)


def test_older_disk_replaces_base_copy(testbed, primary, is_control):
    """While the primary is stopped, a tablespace's disk is replaced by an older block-level copy. The start must be
    refused, and a restore must have all rows. The control mounts the current disk.
    """
    volume = ImageVolume(primary.directory / "local", "ext4", 64)
    image = volume.mount_command[-2]
    primary.run_sql("CREATE EXTENSION pagestage")
    primary.create_local_tablespace()
    create_accounts(primary, tablespace="local")
    primary.stop_server()
    volume.remount_image()
    volume.sync_files()
    run_tool("cp", image, f"{image}.older")
    insert_accounts(primary.start_server(), 1001, 2000)
    primary.stop_server()
    run_tool("umount", volume.path)
    if not is_control:
        os.replace(f"{image}.older", image)
    run_tool(*volume.mount_command)
    is_accepted = primary.try_start(60)
    assert_restored_accounts(testbed, primary, 2000)
    assert_correct(is_accepted == is_control, f"the start has is_accepted={is_accepted}")


@pytest.mark.parametrize(
    ("pattern", "is_unmounted"),
    [
        pytest.param("local/PG_*", True, id="unmounted"),
        pytest.param("local/PG_*", False, id="mounted"),
        pytest.param("local/PG_*/5", False, id="mounted_at_database"),
    ],
)
@pytest.mark.parametrize("has_write", [False, True], ids=["idle", "written"])
def test_changed_mount_replaces_base_copy(testbed, primary, is_control, pattern, is_unmounted, has_write):
    """Under the running primary, a disk is mounted or unmounted, which uncovers a tablespace's older files. With
    `has_write`, a session then changes one of their pages, which must not enter the WAL as a full-page image. A restore
    must have all rows. The control changes no mount.
    """
    primary.run_sql("CREATE EXTENSION pagestage", "CREATE EXTENSION pg_buffercache")
    primary.create_local_tablespace()
    create_accounts(primary, tablespace="local")
    primary.stop_server()
    disk, mount_point = copy_to_disk(primary, pattern)
    if is_unmounted:
        run_tool("mount", "--bind", disk, mount_point)
    insert_accounts(primary.start_server(), 1001, 2000)
    primary.run_sql(
        "CHECKPOINT",
        "SELECT pg_buffercache_evict(bufferid) FROM pg_buffercache"
        " WHERE relfilenode = pg_relation_filenode('accounts')",
    )
    if not is_control:
        run_tool(*(["umount", "--lazy"] if is_unmounted else ["mount", "--bind", disk]), mount_point)
    if has_write:
        log_step("the update returns:", primary.try_sql("UPDATE accounts SET id = 0 WHERE id = 1000"))
    assert_restored_accounts(testbed, primary, 2000)


def test_dropped_mount_point_refuses_later_start(primary, is_control):
    """A tablespace's location is a mount point. The operator drops the tablespace, unmounts the disk, and restarts the
    server. A later tablespace at that location has no mount point. The server must survive a crash of one backend. In
    the control the later tablespace has another location.
    """
    primary.create_local_tablespace()
    create_accounts(primary, 1, "local")
    primary.stop_server()
    disk, mount_point = move_to_disk(primary, "local")
    with mount_disk(primary, disk, mount_point):
        primary.start_server().run_sql("DROP TABLE accounts", "CHECKPOINT", "DROP TABLESPACE local")
        run_tool("umount", "--lazy", mount_point)
        primary.stop_server()
    name = "other" if is_control else "local"
    primary.start_server().create_local_tablespace(name)
    create_accounts(primary, 1, name)
    connection = primary.open_connection()
    os.kill(connection.info.backend_pid, signal.SIGKILL)
    wait_until(lambda: "reinitializing" in primary.read_log(), 60, "reset")
    wait_until(lambda: not primary.is_running() or primary.try_sql("SELECT 1") == "1", 60, "end of the recovery")
    assert_correct(primary.is_running(), f"is_running={primary.is_running()}; errors={primary.list_errors()}")


def assert_slot_exists(standby):
    slot_count = standby.start_server().query_value("SELECT count(*) FROM pg_replication_slots")
    assert_correct(slot_count == 1, f"{standby.data} has slot_count={slot_count} of 1")


def test_moved_data_directory_counts_as_new_disk(primary, standby, is_control):
    """A primary and a standby have `base` on its own disk. Both data directories are renamed while the servers are
    stopped, and the disks stay mounted in them. The primary must start, and the standby must keep its replication slot.
    So must a copy of the standby's directory, which has no mount point. In the control nothing is renamed.
    """
    standby.restore_standby(primary)
    primary.stop_server()
    for server in (primary, standby):
        run_tool("mount", "--bind", *move_to_disk(server, "data/base"))
    primary.start_server()
    standby.start_server().run_sql("SELECT pg_create_physical_replication_slot('archive')")
    standby.stop_server()
    primary.stop_server()
    moved_servers = [] if is_control else [standby, primary]
    for server in moved_servers:
        server.data = server.data.rename(server.directory / "moved")
    primary.assert_start(60)
    assert_slot_exists(standby)
    for server in moved_servers:
        server.kill_server()
        server.data = server.data.rename(server.directory / "data")
    standby.kill_server()
    run_tool("cp", "-a", standby.data, standby.directory / "copy")
    standby.data = standby.directory / "copy"
    assert_slot_exists(standby)


def test_new_tmpfs_refuses_start(testbed, local_cluster, is_control):
    """A primary and a standby have `pg_subtrans`, which PostgreSQL rebuilds at each start, on tmpfs. Both stop cleanly,
    and each gets a new tmpfs, as at a reboot. In the control each keeps its tmpfs, and only the files are deleted.
    """
    primary = testbed.create_server("primary", local_cluster, DIRECTORY_PROFILE).run_initdb()
    volumes = {primary: TmpfsVolume(primary.data / "pg_subtrans")}
    primary.start_server().create_tablespace()
    standby = testbed.create_peer("standby", primary).restore_standby(primary)
    volumes[standby] = TmpfsVolume(standby.data / "pg_subtrans")
    standby.start_server()
    for server in (standby, primary):
        server.stop_server()
        volume = volumes[server]
        if is_control:
            for path in volume.path.iterdir():
                path.unlink()
        else:
            volume.unmount_lazily()
            TmpfsVolume(volume.path)
        server.assert_start(60)


def test_restore_fails_on_lost_and_found(primary, is_control):
    """The location of a tablespace is the root of an ext4 file system, so it has root's `lost+found` with mode 700. The
    primary is restored on a new machine with the same layout, and must have all rows. The control has no `lost+found`.
    """

    def mount_location():
        volume = ImageVolume(primary.directory / "local", "ext4", 64)
        if is_control:
            (volume.path / "lost+found").rmdir()
        return volume

    volume = mount_location()
    primary.run_sql("CREATE EXTENSION pagestage")
    primary.create_local_tablespace()
    create_accounts(primary, tablespace="local")
    renew_base_copy(primary)
    primary.kill_server()
    volume.unmount_lazily()
    primary.destroy_machine()
    mount_location()
    result = primary.run_restore(check=False)
    assert_correct(result.returncode == 0, f"the restore exited with {result.returncode}: {result.stderr}")
    assert_account_count(primary.start_server(), 1000)
