"""Starts real store and compute processes, and builds and drives the host program in host/.

Environment: PAGESTAGE_POSTGRES_BIN has `pagestage`. PAGESTAGE_REPOSITORY is the checkout whose
library the host uses; the build is cached in CARGO_TARGET_DIR if that is set.
PAGESTAGE_HOST_BINARY names an existing build of the host instead.
"""

import fcntl
import os
import re
import select
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

PAGESTAGE = str(Path(os.environ["PAGESTAGE_POSTGRES_BIN"]) / "pagestage")


def build_host(root):
    if "PAGESTAGE_HOST_BINARY" in os.environ:
        return os.environ["PAGESTAGE_HOST_BINARY"]
    repository = Path(os.environ["PAGESTAGE_REPOSITORY"]).resolve()
    target_directory = Path(os.environ.get("CARGO_TARGET_DIR", root / "target"))
    package_directory = target_directory / "scenario-host-package"
    package_directory.mkdir(parents=True, exist_ok=True)
    lock_file = (package_directory / "lock").open("w")  # Held until this function returns.
    fcntl.flock(lock_file, fcntl.LOCK_EX)
    dependencies = "".join(
        f'{name} = {{ path = "{repository}/crates/{name}" }}\n'
        for name in ["pagestage", "pagestage-buffer", "pagestage-compute", "pagestage-proto"]
    )
    (package_directory / "Cargo.toml").write_text(
        '[package]\nname = "scenario-host"\nversion = "0.0.0"\nedition = "2024"\n[workspace]\n'
        f'[[bin]]\nname = "scenario-host"\npath = "{Path(__file__).resolve().parent}/host/main.rs"\n'
        f'[dependencies]\nlibc = "0.2"\ntoml = "*"\n{dependencies}[profile.release]\nopt-level = 2\n'
    )
    shutil.copy(repository / "Cargo.lock", package_directory)
    subprocess.run(
        [
            "cargo",
            "build",
            "--quiet",
            "--release",
            "--offline",
            "--manifest-path",
            package_directory / "Cargo.toml",
            "--target-dir",
            target_directory,
        ],
        check=True,
        cwd=repository,
    )
    return str(target_directory / "release" / "scenario-host")


class CallError(Exception):
    pass


class Session:
    """One attached process that executes the calls of host/shell.rs."""

    def __init__(self, cluster, node="compute-0", prefix=()):
        self.process = subprocess.Popen(
            [*prefix, cluster.host, "shell", cluster.directory / node],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            bufsize=0,
        )
        cluster.children.append(self.process)
        self.pending_output = b""
        self.receive_result()

    def send_call(self, *words):
        self.process.stdin.write(" ".join(map(str, words)).encode() + b"\n")

    def receive_line(self, timeout=60):
        """Returns None after `timeout` seconds."""
        deadline = time.monotonic() + timeout
        while b"\n" not in self.pending_output:
            if not select.select([self.process.stdout], [], [], max(0, deadline - time.monotonic()))[0]:
                return None
            chunk = os.read(self.process.stdout.fileno(), 1 << 20)
            if not chunk:
                return f"error the host exited with {self.process.wait()}"
            self.pending_output += chunk
        line, self.pending_output = self.pending_output.split(b"\n", 1)
        return line.decode().strip()

    def receive_result(self, timeout=60):
        line = self.receive_line(timeout)
        if line is None or not line.startswith("ok"):
            raise CallError(line or f"no answer within {timeout} s")
        return line[3:]

    def call(self, *words, timeout=60):
        self.send_call(*words)
        return self.receive_result(timeout)

    def try_call(self, *words, timeout=60):
        self.send_call(*words)
        return self.receive_line(timeout)

    def get_statistics(self):
        return {name: int(value) for name, value in re.findall(r"(\w+): (\d+)", self.call("get_statistics"))}

    def kill(self):
        self.process.kill()
        self.process.wait()


class Cluster:
    def __init__(self, root):
        self.root, self.directory, self.children = root, root / "cluster", []
        self.host = build_host(root)
        self.mount_points = []

    def start_nodes(self, compute=(), store=(), store_count=None, group=None):
        command = [PAGESTAGE, "cluster", "up", "--dir", self.directory, "--compute-nodes", "1"]
        command += ["--store-nodes", str(store_count)] if store_count else []
        command += [word for setting in compute for word in ("--set-compute", setting)]
        command += [word for setting in store for word in ("--set-store", setting)]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL, timeout=150, group=group)

    def mount_tmpfs(self, name, size):
        path = self.root / name
        path.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", path], check=True)
        self.mount_points.append(path)
        return path

    def get_pid(self, node):
        return int((self.directory / node / "pid").read_text())

    def is_running(self, node):
        try:
            return str(self.directory) in Path(f"/proc/{self.get_pid(node)}/cmdline").read_text()
        except (OSError, ValueError):
            return False

    def signal_node(self, node, signal_number):
        if self.is_running(node):
            os.kill(self.get_pid(node), signal_number)

    def stop_processes(self):
        for child in self.children:
            child.kill()
            child.wait()
        for path in self.directory.glob("*/pid"):
            self.signal_node(path.parent.name, signal.SIGKILL)
        time.sleep(0.5)
        for path in self.mount_points:
            subprocess.run(["umount", "--lazy", path])


def run_scenario(scenario):
    """`scenario(cluster, is_control)` returns (has_bug, summary). Exits with 1, 0, or 2 after an exception."""
    root, cluster, exit_code = Path(tempfile.mkdtemp(prefix="library-")), None, 2
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        cluster = Cluster(root)
        has_bug, summary = scenario(cluster, "--control" in sys.argv)
        exit_code, summary = int(has_bug), f"{'BUG' if has_bug else 'OK'}: {summary}"
    except Exception as error:
        traceback.print_exc()
        summary = f"HARNESS FAILURE: {error}"
    finally:
        if cluster:
            cluster.stop_processes()
        if exit_code == 0 or "--keep" not in sys.argv:
            shutil.rmtree(root, ignore_errors=True)
    print(summary)
    sys.exit(exit_code)
