"""Starts store and compute nodes as separate processes in a private network namespace. Requires root."""

import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request
from pathlib import Path

STORE_PORT = 7400
MONITORING_PORT = 7401
FIRST_GROUP_ID = 61000
CLIENT = 99


class HarnessError(Exception):
    pass


def get_binary():
    return str(Path(os.environ["PAGESTAGE_POSTGRES_BIN"]) / "pagestage")


def enter_network_namespace():
    if os.environ.get("HARNESS_HAS_NAMESPACE") != "1":
        os.environ["HARNESS_HAS_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def get_host(node):
    return f"127.0.1.{node + 1}"


def wait_until(condition, timeout_s, interval_s=0.1):
    deadline = time.monotonic() + timeout_s
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return result


def write_random_pages(path, page_count, seed):
    Path(path).write_bytes(random.Random(seed).randbytes(page_count * 8192))
    return path


def fill_disks(paths):
    """Grows the files at `paths` for 2 s, so that they also take the reserve that a node releases."""
    deadline = time.monotonic() + 2
    while time.monotonic() < deadline:
        for path in paths:
            with path.open("ab") as file:
                for byte_count in (8 << 20, 256 << 10, 4096, 1024):
                    with contextlib.suppress(OSError):
                        while True:
                            os.posix_fallocate(file.fileno(), path.stat().st_size, byte_count)
        time.sleep(0.02)


class Cluster:
    def __init__(self, root, node_count, settings=None, zones=None, has_log_directory=False):
        self.root = Path(root)
        self.members = list(range(node_count))
        self.settings = settings or {}
        self.zones = zones or {}
        self.has_log_directory = has_log_directory
        self.processes = {}
        self.mount_commands = {}
        self.cluster_id = random.getrandbits(48)
        for node in self.members:
            self.write_store_config(node)
        self.write_client_config()

    def format_members(self, table, nodes=None):
        return "".join(
            f'[[{table}]]\nid = {node}\naddress = "{get_host(node)}:{STORE_PORT}"\n' for node in nodes or self.members
        )

    def get_data_directory(self, node):
        return self.root / f"store-{node}" / "data"

    def get_log_directory(self, node):
        return self.root / f"store-{node}" / "log-device"

    def write_store_config(self, node, members=None):
        lines = [
            f"cluster_id = {self.cluster_id}",
            f"node_id = {node}",
            f'data_directory = "{self.get_data_directory(node)}"',
            f'listen_address = "{get_host(node)}:{STORE_PORT}"',
            f'monitoring.listen_address = "{get_host(node)}:{MONITORING_PORT}"',
        ]
        if self.has_log_directory:
            lines.append(f'log_directory = "{self.get_log_directory(node)}"')
        if node in self.zones:
            lines.append(f'zone = "{self.zones[node]}"')
        lines += [f"{key} = {json.dumps(value)}" for key, value in self.settings.items()]
        (self.root / f"store-{node}.toml").write_text("\n".join(lines) + "\n" + self.format_members("members", members))

    def write_client_config(self, nodes=None):
        (self.root / "client.toml").write_text(
            f"cluster_id = {self.cluster_id}\n" + self.format_members("store_nodes", nodes)
        )

    def start_process(self, name, command, node=CLIENT):
        with (self.root / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(
                [str(part) for part in command],
                stdout=log,
                stderr=log,
                stdin=subprocess.DEVNULL,
                group=FIRST_GROUP_ID + node,
            )
        return self.processes[name]

    def start_store(self, node, prefix=()):
        self.start_process(
            f"store-{node}", [*prefix, get_binary(), "store", "--config", self.root / f"store-{node}.toml"], node
        )

    def start_compute(self, database, settings=()):
        path = self.root / f"compute-{database}.toml"
        lines = [
            f"database = {database}",
            f'node_directory = "compute-{database}"',
            'buffer.size = "8 MiB"',
            "page_cache.max_size = 0",
            'staging.min_free_space = "1 MiB"',
            f'monitoring.listen_address = "127.0.2.{database + 1}:{MONITORING_PORT}"',
            *settings,
            "[store]",
            f"cluster_id = {self.cluster_id}",
        ]
        path.write_text("\n".join(lines) + "\n" + self.format_members("store.store_nodes"))
        self.start_process(f"compute-{database}", [get_binary(), "compute", "--config", path])

    def fetch_endpoint(self, host, path):
        try:
            return (
                urllib.request.build_opener(urllib.request.ProxyHandler({}))
                .open(f"http://{host}:{MONITORING_PORT}/{path}", timeout=3)
                .read()
                .decode()
            )
        except OSError:
            return None

    def is_compute_ready(self, database):
        return self.fetch_endpoint(f"127.0.2.{database + 1}", "ready") is not None

    def is_store_ready(self, node):
        return self.fetch_endpoint(get_host(node), "ready") is not None

    def get_metric(self, node, name):
        lines = (self.fetch_endpoint(get_host(node), "metrics") or "").splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.split("{")[0].split(" ")[0] == name)

    def send_signal(self, node, signal_number):
        self.processes[f"store-{node}"].send_signal(signal_number)

    def stop_store(self, node, signal_number=signal.SIGKILL):
        process = self.processes.pop(f"store-{node}")
        process.send_signal(signal_number)
        return process.wait(60)

    def run_command(self, *arguments, timeout_s=60):
        """Returns the exit code and the JSON output, or None and {} after timeout_s."""
        command = [get_binary(), *map(str, arguments), "--cluster", str(self.root), "--json"]
        try:
            result = subprocess.run(
                command, capture_output=True, text=True, timeout=timeout_s, group=FIRST_GROUP_ID + CLIENT
            )
        except subprocess.TimeoutExpired:
            return None, {}
        return result.returncode, json.loads(result.stdout or "{}")

    def get_status(self):
        return self.run_command("cluster", "status")[1]

    def get_group(self, name):
        return next((group for group in self.get_status().get("groups", []) if group["name"] == name), {})

    def wait_until_healthy(self, timeout_s=60):
        if not wait_until(lambda: self.get_status().get("healthy"), timeout_s, 0.3):
            raise HarnessError(f"cluster status after {timeout_s} s: {self.get_status().get('problems')}")

    def start_all(self, databases=()):
        for node in self.members:
            self.start_store(node)
        self.run_command("cluster", "bootstrap")
        self.wait_until_healthy()
        for database in databases:
            self.start_compute(database)
            if not wait_until(lambda: self.is_compute_ready(database), 60):
                raise HarnessError(f"compute-{database} is not ready after 60 s")
        self.wait_until_healthy()

    def import_relation(self, database, relation, path, *flags, timeout_s=60):
        return self.run_command(
            "build", "import", "--database", database, "--relation", relation, *flags, path, timeout_s=timeout_s
        )

    def verify_relation(self, database, relation, *flags, timeout_s=60):
        return self.run_command(
            "relation", "verify", "--database", database, "--relation", relation, *flags, timeout_s=timeout_s
        )

    def set_blocked_links(self, links, action="drop"):
        """Drops the packets of connections that `source` opens to `destination`, for each pair of links."""
        rules = "".join(
            f"meta skgid {FIRST_GROUP_ID + source} ip daddr {get_host(destination)} tcp dport {STORE_PORT} {action};"
            for source, destination in links
        )
        script = (
            "table ip faults\nflush table ip faults\ntable ip faults { chain output { type filter hook output priority 0; "
            + rules
            + " }\n}\n"
        )
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)

    def mount_ext4(self, directory, size_mib, options="data=ordered"):
        directory.mkdir(parents=True, exist_ok=True)
        image = self.root / f"disk-{len(self.mount_commands)}.img"
        with image.open("wb") as file:
            file.truncate(size_mib << 20)
        subprocess.run(["mkfs.ext4", "-q", "-E", "lazy_itable_init=1,lazy_journal_init=1,nodiscard", image], check=True)
        self.mount_commands[directory] = ["mount", "-o", f"loop,noinit_itable,{options}", image, directory]
        subprocess.run(self.mount_commands[directory], check=True)

    def remount_ext4(self, directory):
        subprocess.run(["umount", directory], check=True)
        subprocess.run(self.mount_commands[directory], check=True)

    def close(self):
        for directory in self.mount_commands:
            subprocess.run(["fsfreeze", "--unfreeze", directory], capture_output=True)
        for process in self.processes.values():
            process.kill()
        for process in self.processes.values():
            process.wait(60)
        for directory in self.mount_commands:
            subprocess.run(["umount", directory])


@contextlib.contextmanager
def create_cluster(node_count, **options):
    root = Path(tempfile.mkdtemp(prefix="store-test-"))
    cluster = Cluster(root, node_count, **options)
    try:
        yield cluster
    finally:
        cluster.close()
        if destination := os.environ.get("HARNESS_LOG_DIRECTORY"):
            Path(destination).mkdir(parents=True, exist_ok=True)
            for path in root.glob("*.log"):
                shutil.copy(path, destination)
        shutil.rmtree(root)


def run_main(run_scenario):
    """Calls run_scenario(is_control), which returns whether the bug showed and a summary line."""
    enter_network_namespace()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        has_bug, summary = run_scenario("--control" in sys.argv)
    except Exception as error:
        traceback.print_exc()
        print(f"HARNESS FAILURE: {error}")
        sys.exit(2)
    print(("BUG: " if has_bug else "OK: ") + summary)
    sys.exit(1 if has_bug else 0)
