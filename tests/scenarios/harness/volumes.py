"""File systems that a scenario fills, resizes or cuts off from power."""

import errno
import fcntl
import os
import struct
import subprocess
import tempfile
import time
from collections.abc import Iterable, Sequence
from pathlib import Path

from .files import create_directory, set_owner
from .outcomes import wait_until
from .processes import run_tool

FS_IOC_SHUTDOWN, SHUTDOWN_WITHOUT_LOG_FLUSH = 0x8004587D, 2


class Volume:
    """The file system that is mounted at `path`."""

    def __init__(self, path: Path) -> None:
        self.path, self.filler_path = path, path / "filler"

    def sync_files(self) -> None:
        run_tool("sync", "-f", self.path)

    def unmount_lazily(self) -> None:
        run_tool("umount", "--lazy", self.path)

    def get_free_mib(self) -> float:
        space = os.statvfs(self.path)
        return space.f_bavail * space.f_frsize / (1 << 20)

    def get_used_bytes(self) -> int:
        space = os.statvfs(self.path)
        return (space.f_blocks - space.f_bfree) * space.f_frsize

    def fill_space(self, step_sizes: Iterable[int] = (16 << 20, 1 << 20, 64 << 10, 4096)) -> None:
        """Allocates the free space to `filler_path`, as another program would."""
        # On a file system without fallocate, the emulation of glibc refuses a descriptor with O_APPEND.
        descriptor = os.open(self.filler_path, os.O_WRONLY | os.O_CREAT)
        for byte_count in step_sizes:
            try:
                while True:
                    os.posix_fallocate(descriptor, os.fstat(descriptor).st_size, byte_count)
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise
        os.close(descriptor)

    def free_space(self) -> None:
        os.truncate(self.filler_path, 0)
        self.filler_path.unlink()
        self.sync_files()


class TmpfsVolume(Volume):
    def __init__(self, path: Path, size_mib: int | None = None) -> None:
        super().__init__(create_directory(path))
        run_tool("mount", "-t", "tmpfs", "-o", "mode=700" + (f",size={size_mib}m" if size_mib else ""), "tmpfs", path)
        set_owner(path)

    def set_size(self, size_bytes: int) -> None:
        run_tool("mount", "-o", f"remount,size={size_bytes}", self.path)


class ImageVolume(Volume):
    """An ext4 or XFS image on a loop device."""

    def __init__(
        self, path: Path, kind: str, size_mib: int, mkfs_options: Sequence[str] = (), mount_options: Sequence[str] = ()
    ) -> None:
        super().__init__(create_directory(path))
        with tempfile.NamedTemporaryFile(suffix=".img", delete=False) as image:
            image.truncate(size_mib << 20)
        run_tool(f"mkfs.{kind}", "-q", *mkfs_options, image.name)
        self.mount_command = ["mount", "-o", ",".join(["loop", *mount_options]), image.name, path]
        run_tool(*self.mount_command)
        set_owner(path)

    def cut_power(self) -> None:
        """Discards all that has not reached the device. Call `remount_image` after the processes have ended."""
        descriptor = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", SHUTDOWN_WITHOUT_LOG_FLUSH))
        os.close(descriptor)

    def remount_image(self) -> None:
        def try_unmount() -> bool:
            return subprocess.run(["umount", self.path], capture_output=True).returncode == 0

        wait_until(try_unmount, 20, f"unmount of {self.path}")
        run_tool(*self.mount_command)


def mount_store_disk(path: Path, size_mib: int) -> ImageVolume:
    """Mounts an ext4 with blocks that are reserved for root, so its store node must run as root to use all of it."""
    mkfs_options = ["-E", "lazy_itable_init=1,lazy_journal_init=1,nodiscard"]
    return ImageVolume(path, "ext4", size_mib, mkfs_options, ["noinit_itable", "data=ordered"])


def keep_volumes_full(*volumes: Volume) -> None:
    """Grows the fillers for 2 s, so that they also take the reserve that a store node releases."""
    deadline = time.monotonic() + 2
    while time.monotonic() < deadline:
        for volume in volumes:
            volume.fill_space((8 << 20, 256 << 10, 4096, 1024))
        time.sleep(0.02)
