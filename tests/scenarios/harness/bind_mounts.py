"""Bind mounts that stand for the disks of a PostgreSQL server."""

import contextlib
import subprocess
from collections.abc import Iterator
from pathlib import Path

from .files import create_directory
from .processes import run_tool
from .server import Server


@contextlib.contextmanager
def mount_disk(server: Server, disk: Path, mount_point: Path, is_present: bool = True) -> Iterator[None]:
    """Mounts `disk` for the block, and then kills `server`. Does neither unless `is_present`."""
    if not is_present:
        yield
        return
    run_tool("mount", "--bind", disk, mount_point)
    try:
        yield
    finally:
        server.kill_server()
        # The block may have unmounted the disk.
        subprocess.run(["umount", "--lazy", mount_point], capture_output=True)


def copy_to_disk(server: Server, pattern: str) -> tuple[Path, Path]:
    """Like `move_to_disk`, but the mount point keeps the files."""
    disk, mount_point = server.directory / "disk", next(server.directory.glob(pattern))
    run_tool("cp", "-a", mount_point, disk)
    return disk, mount_point


def move_to_disk(server: Server, pattern: str) -> tuple[Path, Path]:
    """Moves the directory of `server` that matches `pattern` to a disk. Returns the disk and its empty mount point."""
    mount_point = next(server.directory.glob(pattern))
    return mount_point.rename(server.directory / "disk"), create_directory(mount_point)
