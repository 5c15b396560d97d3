"""A server whose directories are mount points or links must start whenever it has its current files."""

import os
import signal

import pytest
from harness import (
    DIRECTORY_PROFILE,
    ImageVolume,
    TmpfsVolume,
    assert_correct,
    mount_disk,
    move_to_disk,
    require_setup,
    run_tool,
    wait_until,
)
from harness.accounts import assert_account_count, create_accounts
from harness.workloads import renew_base_copy

MOUNT_RECORD = "pagestage/mount-points"


@pytest.mark.parametrize("name", ["pg_xact", "base/5"])
def test_copied_link_target_passes_for_original(primary, is_control, name):
    """A directory becomes a link. The primary must start with the new link, and after a rename of its target. With a
    copy of the target, which may be outdated, it must refuse to start until MOUNT_RECORD is deleted. The control copies
    no target.
    """
    create_accounts(primary, tablespace="pg_default")
    path = primary.data / name
    for target in (primary.directory / "first", primary.directory / "second"):
        primary.stop_server()
        path.resolve().rename(target)
        path.unlink(missing_ok=True)
        path.symlink_to(target)
        primary.assert_start(60)
    if not is_control:
        primary.stop_server()
        run_tool("cp", "-a", target.rename(primary.directory / "original"), target)
        is_accepted = primary.try_start(60)
        assert_correct(not is_accepted, f"a start with a copy of the target has is_accepted={is_accepted}")
        require_setup("leads to another directory" in primary.read_log(), f"unexpected {primary.get_last_error()}")
        (primary.data / MOUNT_RECORD).unlink()
        primary.start_server()
    assert_account_count(primary, 1000)


def test_dropped_mount_point_refuses_later_start(primary, is_control):
    """A database's directory in a tablespace is a mount point. The operator unmounts it, drops the tablespace, and
    restarts the server. A later tablespace at that location has no mount point. The server must survive a crash of one
    backend. In the control the later tablespace has another location.
    """
    primary.create_local_tablespace()
    create_accounts(primary, 1, "local")
    primary.stop_server()
    (primary.data / MOUNT_RECORD).unlink(missing_ok=True)
    disk, mount_point = move_to_disk(primary, "local/PG_*/5")
    with mount_disk(primary, disk, mount_point):
        primary.start_server().run_sql("DROP TABLE accounts", "CHECKPOINT")
        run_tool("umount", "--lazy", mount_point)
        primary.run_sql("DROP TABLESPACE local")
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
    (primary.data / MOUNT_RECORD).unlink(missing_ok=True)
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
