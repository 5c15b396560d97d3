"""Injects errors, delays and signals into the system calls of a running process."""

import os
import subprocess

from .store import Store


def attach_strace(pid: int, *options: object) -> subprocess.Popen[bytes]:
    return subprocess.Popen(["strace", "-p", str(pid), *map(str, options)])


def inject_into_image_reads(store: Store, node: int, fault: str) -> subprocess.Popen[bytes]:
    """Applies `fault`, such as "error=EIO", to each read of the page image files that `node` has now."""
    paths = [word for path in store.data_directories[node].rglob("*.images") for word in ("-P", path)]
    options = ["-f", "-qq", "-o", os.devnull, "-e", "trace=pread64", "-e", f"inject=pread64:{fault}"]
    return attach_strace(store.processes[node].pid, *options, *paths)
