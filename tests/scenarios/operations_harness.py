"""Starts stores, compute nodes and PostgreSQL servers as separate processes, in a temporary directory.

The programs are in $PAGESTAGE_POSTGRES_BIN. For root, every program runs as `nobody`.
"""

import contextlib
import hashlib
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request
from pathlib import Path

BIN_DIRECTORY = Path(os.environ["PAGESTAGE_POSTGRES_BIN"])
USER_PREFIX = ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"] if os.geteuid() == 0 else []
PAGE_SIZE = 8192
EXIT_TIMEOUT = 124


class HarnessError(Exception):
    """A setup step failed, so the run has no verdict."""


def build_command(program, *arguments):
    return [*USER_PREFIX, str(BIN_DIRECTORY / program), *map(str, arguments)]


def run_program(program, *arguments, timeout_s=120, check=False, **options):
    command = build_command(program, *arguments)
    try:
        result = subprocess.run(
            command, capture_output=True, text=True, errors="replace", cwd="/", timeout=timeout_s, **options
        )
    except subprocess.TimeoutExpired:
        result = subprocess.CompletedProcess(command, EXIT_TIMEOUT, "", f"no exit within {timeout_s} s")
    if check and result.returncode != 0:
        raise HarnessError(
            f"{program} {' '.join(map(str, arguments[:2]))} exited with {result.returncode}: {(result.stderr or result.stdout)[-1500:]}"
        )
    return result


def run_pagestage(*arguments, **options):
    return run_program("pagestage", *arguments, **options)


def wait_until(predicate, timeout_s, interval_s=0.1):
    """Returns the first true value of `predicate`, or None after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if value := predicate():
            return value
        time.sleep(interval_s)
    return None


def require(condition, message):
    if not condition:
        raise HarnessError(message)


def set_owner(path):
    if USER_PREFIX:
        shutil.chown(path, "nobody", "nogroup")
    return path


def create_directory(path):
    path.mkdir(mode=0o700)
    return set_owner(path)


def write_pages(path, page_count, seed):
    """Writes `page_count` random pages and returns their SHA-256."""
    data = random.Random(seed).randbytes(page_count * PAGE_SIZE)
    path.write_bytes(data)
    set_owner(path)
    return hashlib.sha256(data).hexdigest()


def export_digest(cluster, database, relation, *flags, timeout_s=90):
    """Returns the exit code of `relation export`, and the SHA-256 of its output or its error text."""
    command = build_command(
        "pagestage",
        "relation",
        "export",
        "--cluster",
        cluster,
        "--database",
        database,
        "--relation",
        relation,
        "--output",
        "-",
        *flags,
    )
    try:
        result = subprocess.run(command, capture_output=True, timeout=timeout_s, cwd="/")
    except subprocess.TimeoutExpired:
        return EXIT_TIMEOUT, f"no exit within {timeout_s} s"
    return result.returncode, hashlib.sha256(
        result.stdout
    ).hexdigest() if result.returncode == 0 else result.stderr.decode().strip()


def import_file(cluster, database, relation, path, *flags, **options):
    return run_pagestage(
        "build",
        "import",
        "--cluster",
        cluster,
        "--database",
        database,
        "--relation",
        relation,
        "--json",
        *flags,
        path,
        **options,
    )


def get_status(cluster):
    return json.loads(run_pagestage("cluster", "status", "--cluster", cluster, "--json").stdout)


def fetch_endpoint(address, path):
    """Returns the HTTP status and the body, or 0 and the error text."""
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            f"http://{address}{path}", timeout=5
        ) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
    except OSError as error:
        return 0, str(error)


def find_free_ports(host):
    """Returns a port of `host` such that the 4 ports before it and the 20 from it can be bound."""
    for _ in range(50):
        first_port = random.randrange(10000, 30000)
        with contextlib.suppress(OSError):
            for port in range(first_port - 4, first_port + 20):
                with socket.socket() as probe:
                    probe.bind((host, port))
            return first_port
    raise HarnessError(f"no free ports on {host}")


class Testbed:
    """Owns the temporary directory and every process that a script starts."""

    def __init__(self, root):
        self.root = root
        self.host = f"127.{random.randrange(1, 250)}.{random.randrange(256)}.{random.randrange(1, 250)}"
        self.processes = {}
        self.local_clusters = []
        self.servers = []

    def start_local_cluster(self, *flags, name="cluster", check=True):
        directory = self.root / name
        if directory not in self.local_clusters:
            self.local_clusters.append(directory)
        run_pagestage("cluster", "up", "--dir", directory, *flags, check=check, timeout_s=150)
        return directory

    def start_node(self, name, config_path, kind=None):
        with open(self.root / f"{name}.log", "a") as log:
            command = build_command("pagestage", kind or name.split("-")[0], "--config", config_path)
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log, cwd="/")
        return self.processes[name]

    def stop_node(self, name, signal_number=signal.SIGTERM):
        process = self.processes.pop(name)
        process.send_signal(signal_number)
        process.send_signal(signal.SIGCONT)
        try:
            return process.wait(30)
        except subprocess.TimeoutExpired:
            process.kill()
            process.wait()
            return EXIT_TIMEOUT

    def read_log(self, name):
        return (self.root / f"{name}.log").read_text(errors="replace")

    def stop_all(self):
        for server in self.servers:
            server.run_control("-m", "immediate", "stop")
        for name in list(self.processes):
            self.stop_node(name, signal.SIGKILL)
        for directory in self.local_clusters:
            run_pagestage("cluster", "down", "--dir", directory)


class Site:
    """A cluster from `cluster init`, with TLS, whose hosts are ports of one loopback address."""

    def __init__(self, testbed, store_count=3, compute_count=1, zones=None, store_settings="", host=None):
        self.host = host or testbed.host
        self.first_port = find_free_ports(self.host) if host else 12000
        self.testbed, self.directory = testbed, testbed.root / "site"
        self.admin = self.directory / "admin"
        self.store_count, self.compute_count, self.zones, self.store_settings = (
            store_count,
            compute_count,
            zones,
            store_settings,
        )
        self.unstarted_founders = {f"store-{index}" for index in range(store_count)}
        self.run_init()

    def get_store_address(self, index):
        return f"{self.host}:{self.first_port + 2 * index}"

    def get_monitoring_address(self, name):
        kind, index = name.split("-")
        return f"{self.host}:{self.first_port + (1 + 2 * int(index) if kind == 'store' else -1 - int(index))}"

    def get_config_path(self, name):
        return self.directory / name / f"{name}.toml"

    def get_data_directory(self, name):
        return self.testbed.root / "data" / name

    def run_init(self, *flags, check=True):
        arguments = [
            "--dir",
            self.directory,
            "--data-dir",
            self.testbed.root / "data",
            "--store-hosts",
            ",".join(map(self.get_store_address, range(self.store_count))),
        ]
        if self.compute_count:
            arguments += [
                "--compute-hosts",
                ",".join(self.get_monitoring_address(f"compute-{index}") for index in range(self.compute_count)),
            ]
        if self.zones:
            arguments += [
                "--store-zones",
                ",".join(self.zones[index % len(self.zones)] for index in range(self.store_count)),
            ]
        new_paths = [
            path for index in range(self.store_count) if not (path := self.get_config_path(f"store-{index}")).exists()
        ]
        result = run_pagestage("cluster", "init", *arguments, *flags, check=check)
        for path in new_paths:
            path.write_text(path.read_text() + "\n" + self.store_settings)
        return result

    def start_node(self, name):
        """Bootstraps the cluster after the first start of its last initial store node."""
        process = self.testbed.start_node(name, self.get_config_path(name))
        if self.unstarted_founders == {name}:
            self.run_admin_command("bootstrap")
        self.unstarted_founders.discard(name)
        return process

    def wait_until_ready(self, name, timeout_s=60):
        return wait_until(
            lambda: fetch_endpoint(self.get_monitoring_address(name), "/ready")[0] == 200, timeout_s, 0.05
        )

    def wait_until_healthy(self, timeout_s=90):
        return wait_until(lambda: get_status(self.admin).get("healthy"), timeout_s, 0.05)

    def start_all(self):
        for index in range(self.store_count):
            self.start_node(f"store-{index}")
        require(self.wait_until_healthy(), f"the new store is not healthy: {get_status(self.admin)}")
        for index in range(self.compute_count):
            self.start_node(f"compute-{index}")
            require(self.wait_until_ready(f"compute-{index}"), f"compute-{index} is not ready")
        return self

    def add_store_node(self):
        """Follows "Add a store node" of docs/operations.md."""
        index = self.store_count
        self.store_count += 1
        self.run_init()
        self.start_node(f"store-{index}")
        self.run_admin_command("add-node", f"store-{index}", "--address", self.get_store_address(index), check=True)

    def run_admin_command(self, *arguments, **options):
        return run_pagestage("cluster", *arguments, "--cluster", self.admin, **options)


class Server:
    """A PostgreSQL server that listens on a Unix socket only."""

    def __init__(self, testbed, cluster, name="postgres", settings="", primary=None, restore_flags=()):
        """Runs `initdb`, or `postgres restore --standby` if there is a `primary`."""
        self.directory = create_directory(testbed.root / name)
        self.data, self.log_path = self.directory / "data", self.directory / "log"
        self.tablespace = create_directory(self.directory / "tablespace")
        testbed.servers.append(self)
        if primary:
            run_pagestage(
                "postgres",
                "restore",
                "--standby",
                "--cluster",
                cluster,
                "--database",
                0,
                "--pgdata",
                self.data,
                "--tablespace-mapping",
                f"{primary.tablespace}={self.tablespace}",
                *restore_flags,
                check=True,
            )
        else:
            run_program("initdb", "-N", "-U", "postgres", "-E", "UTF8", "--locale=C", self.data, check=True)
        self.append_settings(
            f"shared_preload_libraries = 'pagestage'\npagestage.cluster = '{cluster}'\nlisten_addresses = ''\n"
            f"unix_socket_directories = '{self.directory}'\n{settings}"
        )

    def append_settings(self, settings):
        with (self.data / "postgresql.conf").open("a") as file:
            file.write(settings + "\n")

    def run_control(self, *arguments, **options):
        return run_program("pg_ctl", "-s", "-D", self.data, "-l", self.log_path, *arguments, **options)

    def initialize(self):
        self.run_control("start", check=True)
        self.run_sql(f"CREATE TABLESPACE pagestage LOCATION '{self.tablespace}'", "CREATE EXTENSION pagestage")
        return self

    def try_sql(self, *statements, user="postgres", database="postgres", **options):
        commands = [part for statement in statements for part in ("-c", statement)]
        return run_program(
            "psql",
            "-XAtq",
            "-v",
            "ON_ERROR_STOP=1",
            "-h",
            self.directory,
            "-U",
            user,
            "-d",
            database,
            *commands,
            **options,
        )

    def run_sql(self, *statements, **options):
        return self.try_sql(*statements, check=True, **options).stdout.strip()

    def read_log(self):
        return self.log_path.read_text(errors="replace")


@contextlib.contextmanager
def create_testbed():
    with tempfile.TemporaryDirectory(prefix="pagestage-test-") as name:
        testbed = Testbed(set_owner(Path(name)))
        try:
            yield testbed
        finally:
            testbed.stop_all()


def run_test(test):
    """Calls `test(testbed, is_control)`, which returns whether the bug showed and a summary, and exits."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with create_testbed() as testbed:
            has_bug, summary = test(testbed, "--control" in sys.argv)
    except Exception as error:
        traceback.print_exc()
        print(f"HARNESS ERROR: {' '.join(str(error).split())[:300]}")
        sys.exit(2)
    print(f"{'BUG' if has_bug else 'OK'}: {summary}")
    sys.exit(int(has_bug))
