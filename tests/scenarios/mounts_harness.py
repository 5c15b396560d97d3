"""Bind mounts that stand for the disks of a PostgreSQL server."""

import ctypes

from restore_harness import *

CLONE_NEWNS = 0x20000


def create_mount_namespace():
    if ctypes.CDLL(None).unshare(CLONE_NEWNS) != 0:
        raise HarnessError("cannot create a mount namespace; run as root")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)


@contextlib.contextmanager
def mount_disk(server, disk, mount_point):
    subprocess.run(["mount", "--bind", disk, mount_point], check=True)
    try:
        yield mount_point
    finally:
        server.kill_server()
        subprocess.run(["umount", "-l", mount_point], capture_output=True)


def move_to_disk(server, pattern):
    """Moves the directory `pattern` of `server` to a disk, and returns the context that mounts the disk there."""
    mount_point, disk = next(server.directory.glob(pattern)), server.directory / "disk"
    mount_point.rename(disk)
    return mount_disk(server, disk, create_directory(mount_point))


def renew_base_copy(server):
    server.run_sql(
        "SELECT pg_logical_emit_message(true, '', repeat('x', 70000000))", "SELECT pg_switch_wal()", "CHECKPOINT"
    )
    statement = "SELECT value < 20e6 FROM pagestage_statistics WHERE name = 'restore_wal_bytes'"
    wait_until(lambda: server.query_value(statement), 60, "base copy")


def run_variants(find_bug, variants):
    """Calls `find_bug` with the keyword arguments of each of `variants`, until one returns a description."""
    create_mount_namespace()
    for variant in variants:
        if bug := find_bug(**variant):
            return True, f"{variant}: {bug}"
    return False, f"all {len(variants)} variants are correct"
