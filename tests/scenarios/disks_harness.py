"""Starts store nodes and PostgreSQL servers on small file systems. Run as root.

Environment: PAGESTAGE_POSTGRES_BIN (the programs) and TMPDIR. Mounts are in a private mount namespace.
"""

import ctypes
import fcntl
import json
import os
import random
import resource
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
import traceback

import psycopg

BIN = os.environ["PAGESTAGE_POSTGRES_BIN"]
CLI = BIN + "/pagestage"
AS_NOBODY = dict(user=65534, group=65534, extra_groups=[])
IS_CONTROL = "--control" in sys.argv
CLONE_NEWNS, CLONE_NEWNET, PR_SET_CHILD_SUBREAPER = 0x20000, 0x40000000, 36
FS_IOC_SHUTDOWN, SHUTDOWN_WITHOUT_LOG_FLUSH = 0x8004587D, 2
START_TIME = time.time()
os.environ.pop("RUST_BACKTRACE", None)
LIBC = ctypes.CDLL(None, use_errno=True)


def log_step(*parts):
    print(f"[{time.time() - START_TIME:6.1f}]", *parts, flush=True)


def wait_until(predicate, timeout_s, interval_s=0.1):
    """Returns the first true result of predicate, or None after timeout_s."""
    deadline = time.time() + timeout_s
    while True:
        if result := predicate():
            return result
        if time.time() > deadline:
            return None
        time.sleep(interval_s)


def require(value, message):
    if not value:
        raise RuntimeError(message)
    return value


def make_directory(path):
    os.makedirs(path, mode=0o700, exist_ok=True)
    os.chown(path, 65534, 65534)
    return path


def list_files(directory):
    return sorted(os.path.join(parent, name) for parent, _, names in os.walk(directory) for name in names)


def measure_used_bytes(directory):
    total = 0
    for path in list_files(directory):
        try:
            total += os.lstat(path).st_blocks * 512
        except OSError:
            pass
    return total


def allocate_ports(count):
    """Returns unused loopback ports below the ephemeral range."""
    ports = []
    while len(ports) < count:
        port = random.SystemRandom().randrange(23000, 24000)
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port))
            except OSError:
                continue
        if port not in ports:
            ports.append(port)
    return ports


class Volume:
    """A tmpfs, or an ext4, XFS or Btrfs image on a loop device."""

    def __init__(self, path, kind, size_mib, options=()):
        self.path, self.kind, self.image = path, kind, path + ".img"
        os.makedirs(path)
        if kind == "tmpfs":
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", ",".join([f"size={size_mib}m", *options]), "tmpfs", path], check=True
            )
        else:
            with open(self.image, "wb") as file:
                file.truncate(size_mib << 20)
            arguments = {"ext4": ["-m0", "-b4096"], "xfs": [], "btrfs": ["-m", "single"]}[kind]
            subprocess.run([f"mkfs.{kind}", "-q", *arguments, *options, self.image], check=True, capture_output=True)
            self.mount_image()
        os.chown(path, 65534, 65534)
        self.sync_files()

    def mount_image(self):
        subprocess.run(["mount", "-o", "loop", self.image, self.path], check=True)

    def sync_files(self):
        subprocess.run(["sync", "-f", self.path], check=True)

    def cut_power(self):
        """Discards everything that has not reached the device. Call remount_image after the processes have ended."""
        descriptor = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", SHUTDOWN_WITHOUT_LOG_FLUSH))
        os.close(descriptor)

    def remount_image(self):
        require(
            wait_until(lambda: subprocess.run(["umount", self.path], capture_output=True).returncode == 0, 20),
            f"cannot unmount {self.path}",
        )
        self.mount_image()

    def get_free_mib(self):
        space = os.statvfs(self.path)
        return space.f_bavail * space.f_frsize / (1 << 20)

    def fill_space(self, remaining_mib=0):
        """Allocates the free space in a file, as another program would."""
        descriptor = os.open(self.path + "/filler", os.O_WRONLY | os.O_CREAT)
        for step in (16 << 20, 1 << 20, 64 << 10, 4096):
            for _ in range(100000):
                if remaining_mib and self.get_free_mib() - step / (1 << 20) < remaining_mib:
                    break
                try:
                    os.posix_fallocate(descriptor, os.fstat(descriptor).st_size, step)
                except OSError:
                    break
        os.close(descriptor)

    def free_space(self):
        if os.path.exists(self.path + "/filler"):
            os.truncate(self.path + "/filler", 0)
            os.unlink(self.path + "/filler")
            self.sync_files()


SMALL_STORE = {
    "replication.log_file_size": "4 MiB",
    "replication.log_purge_threshold": "24 MiB",
    "replication.max_retained_log": "16 MiB",
    "replication.disk_reserve": "8 MiB",
    "replication.min_free_space": "64 MiB",
    "bulk.min_free_space": "64 MiB",
    "database.retention": "3s",
    "database.image_file_size": "8 MiB",
    "database.checkpoint_size": "8 MiB",
    "database.checkpoint_interval": "2s",
}


class Store:
    def __init__(self, root, node_count=3, settings=None, data_directories=None, log_directories=None):
        self.directory = make_directory(root + "/cluster")
        self.ports, self.processes, self.node_count = allocate_ports(node_count), {}, node_count
        self.cluster_id = random.SystemRandom().randrange(1, 1 << 40)
        self.data_directories = data_directories or [f"{self.directory}/store-{node}" for node in range(node_count)]
        self.log_directories, self.settings = log_directories, dict(SMALL_STORE if settings is None else settings)
        self.write_configuration()

    def format_nodes(self, key):
        entries = ", ".join(f'{{ id = {node}, address = "127.0.0.1:{port}" }}' for node, port in enumerate(self.ports))
        return f"{key} = [{entries}]\n"

    def write_configuration(self):
        for node in range(self.node_count):
            with open(f"{self.directory}/store-{node}.toml", "w") as file:
                file.write(
                    f'cluster_id = {self.cluster_id}\nnode_id = {node}\ndata_directory = "{self.data_directories[node]}"\n'
                    f'listen_address = "127.0.0.1:{self.ports[node]}"\n' + self.format_nodes("members")
                )
                if self.log_directories:
                    file.write(f'log_directory = "{self.log_directories[node]}"\n')
                file.writelines(f"{key} = {json.dumps(value)}\n" for key, value in self.settings.items())
        with open(f"{self.directory}/client.toml", "w") as file:
            file.write(f"cluster_id = {self.cluster_id}\n" + self.format_nodes("store_nodes"))

    def start_node(self, node, descriptor_limit=None):
        set_limit = descriptor_limit and (lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit,) * 2))
        with open(f"{self.directory}/store-{node}.log", "a") as log:
            self.processes[node] = subprocess.Popen(
                [CLI, "store", "--config", f"{self.directory}/store-{node}.toml"],
                stdout=log,
                stderr=log,
                cwd="/",
                preexec_fn=set_limit,
                **AS_NOBODY,
            )

    def start_nodes(self):
        is_new_cluster = not self.processes
        for node in range(self.node_count):
            if not self.is_running(node):
                self.start_node(node)
        if is_new_cluster:
            self.run_cli("cluster", "bootstrap")
        require(self.wait_until_healthy(), "the store did not become healthy")
        return self

    def is_running(self, node):
        return node in self.processes and self.processes[node].poll() is None

    def stop_node(self, node, number=signal.SIGKILL):
        if self.is_running(node):
            self.processes[node].send_signal(number)
            self.processes[node].wait(60)

    def read_log(self, node):
        return open(f"{self.directory}/store-{node}.log", errors="replace").read()

    def run_cli(self, *arguments, timeout_s=90):
        try:
            return subprocess.run(
                [CLI, *map(str, arguments), "--cluster", self.directory],
                capture_output=True,
                text=True,
                timeout=timeout_s,
                cwd="/",
                **AS_NOBODY,
            )
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(arguments, 124, "{}", f"no answer in {timeout_s} s")

    def wait_until_healthy(self, timeout_s=60):
        return wait_until(lambda: self.run_cli("cluster", "status").returncode == 0, timeout_s, 0.2)

    def stop_processes(self):
        for node in list(self.processes):
            self.stop_node(node)


class Server:
    """A PostgreSQL server. Without a store it has no extension, and its tablespace is a local one."""

    def __init__(self, root, store, name="pg", data=None, wal=None, tablespace=None):
        self.directory, self.store, self.process = make_directory(f"{root}/{name}"), store, None
        self.data, self.wal = data or self.directory + "/data", wal
        self.tablespace = tablespace or self.directory + "/tablespace"

    def initialize(self, settings=None, initdb_options=()):
        options = ["-X", self.wal] if self.wal else []
        subprocess.run(
            [BIN + "/initdb", "-U", "postgres", "--no-locale", "-E", "UTF8", *options, *initdb_options, self.data],
            check=True,
            capture_output=True,
            cwd="/",
            **AS_NOBODY,
        )
        values = {
            "listen_addresses": "",
            "shared_buffers": "16MB",
            "max_wal_size": "96MB",
            "min_wal_size": "32MB",
            "max_parallel_workers": 0,
        }
        if self.store:
            values |= {"shared_preload_libraries": "pagestage", "pagestage.cluster": self.store.directory}
        self.append_settings(
            values
            | {key: value for key, value in (settings or {}).items() if self.store or not key.startswith("pagestage.")}
        )
        require(self.start_server(), "the server did not start: " + self.read_log()[-600:])
        self.run_sql(
            f"CREATE TABLESPACE pagestage LOCATION '{make_directory(self.tablespace)}'",
            "ALTER DATABASE postgres SET default_tablespace = pagestage",
        )
        return self

    def append_settings(self, values):
        with open(f"{self.data}/postgresql.conf", "a") as file:
            file.writelines(f"{key} = '{value}'\n" for key, value in values.items())
            file.flush()
            os.fsync(file.fileno())

    def open_connection(self, database="postgres", **options):
        return psycopg.connect(
            host=self.directory,
            user="postgres",
            dbname=database,
            autocommit=True,
            connect_timeout=20,
            prepare_threshold=None,
            **options,
        )

    def run_sql(self, *statements, database="postgres"):
        with self.open_connection(database) as connection:
            for statement in statements:
                cursor = connection.execute(statement)
            return cursor.fetchall() if cursor.description else None

    def create_random_rows(self, row_count, payload_bytes):
        """Creates the local table random_rows (id, payload), whose pages do not compress."""
        with self.open_connection() as connection:
            connection.execute(
                "CREATE TABLE random_rows (id int PRIMARY KEY USING INDEX TABLESPACE pg_default, payload bytea) TABLESPACE pg_default"
            )
            with connection.cursor().copy("COPY random_rows FROM STDIN") as copy:
                for number in range(row_count):
                    copy.write_row((number, os.urandom(payload_bytes)))

    def renew_base_copy(self):
        """Needs CREATE EXTENSION pagestage."""
        self.run_sql(*["SELECT pg_logical_emit_message(true, '', '')", "SELECT pg_switch_wal()"] * 6, "CHECKPOINT")
        query = "SELECT value < 16e6 FROM pagestage_statistics WHERE name = 'restore_wal_bytes'"
        require(wait_until(lambda: self.run_sql(query)[0][0], 120), "the base copy was not replaced")

    def try_sql(self, *statements, database="postgres", timeout_s=60):
        """Returns the output of psql, 'ERROR: ...' or 'TIMEOUT'."""
        commands = [part for statement in statements for part in ("-c", statement)]
        try:
            result = subprocess.run(
                [
                    BIN + "/psql",
                    "-XAtq",
                    "-v",
                    "ON_ERROR_STOP=1",
                    "-h",
                    self.directory,
                    "-U",
                    "postgres",
                    "-d",
                    database,
                    *commands,
                ],
                capture_output=True,
                text=True,
                timeout=timeout_s,
            )
        except subprocess.TimeoutExpired:
            return "TIMEOUT"
        self.last_messages = " ".join(result.stderr.split())
        return result.stdout.strip() if result.returncode == 0 else "ERROR: " + self.last_messages[:400]

    def spawn_server(self, **options):
        # Another process may have the id of a killed postmaster by now.
        if not self.is_running() and os.path.exists(self.data + "/postmaster.pid"):
            os.unlink(self.data + "/postmaster.pid")
        with open(f"{self.directory}/log", "a") as log:
            self.process = subprocess.Popen(
                [BIN + "/postgres", "-D", self.data, "-k", self.directory],
                stdout=log,
                stderr=log,
                cwd="/",
                **options,
                **AS_NOBODY,
            )

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def wait_until_ready(self, timeout_s=90):
        wait_until(lambda: not self.is_running() or self.try_sql("SELECT 1", timeout_s=10) == "1", timeout_s, 0.2)
        return self.is_running() and self.try_sql("SELECT 1", timeout_s=10) == "1"

    def start_server(self, timeout_s=90, **options):
        self.spawn_server(**options)
        return self.wait_until_ready(timeout_s)

    def stop_server(self, mode="fast", timeout_s=60):
        """Returns the exit code, or None after timeout_s."""
        self.process.send_signal({"fast": signal.SIGINT, "immediate": signal.SIGQUIT}[mode])
        try:
            return self.process.wait(timeout_s)
        except subprocess.TimeoutExpired:
            return None

    def list_children(self):
        try:
            return [
                int(pid) for pid in open(f"/proc/{self.process.pid}/task/{self.process.pid}/children").read().split()
            ]
        except OSError:
            return []

    def kill_server(self):
        if not self.is_running():
            return
        self.process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        children = self.list_children()
        for pid in children:
            os.kill(pid, signal.SIGKILL)
        self.process.kill()
        self.process.wait()
        for pid in children:
            try:
                os.waitpid(pid, 0)
            except ChildProcessError:
                pass

    def read_log(self):
        return open(f"{self.directory}/log", errors="replace").read()

    def stop_processes(self):
        if self.is_running() and self.stop_server("immediate", 15) is None:
            self.kill_server()


class Testbed:
    def __init__(self):
        LIBC.prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
        # With a shared network, another scenario could bind a port before its node starts or restarts.
        require(LIBC.unshare(CLONE_NEWNS | CLONE_NEWNET) == 0, "cannot create the namespaces; run as root")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        self.root = tempfile.mkdtemp(prefix="disks-")
        os.chown(self.root, 65534, 65534)
        self.volumes, self.services = [], []

    def create_volume(self, name, kind, size_mib, options=()):
        self.volumes.append(Volume(f"{self.root}/{name}", kind, size_mib, options))
        return self.volumes[-1]

    def create_store(self, **options):
        self.services.append(Store(self.root, **options))
        return self.services[-1]

    def create_server(self, store, **options):
        self.services.append(Server(self.root, store, **options))
        return self.services[-1]

    def restore_server(self, previous, *flags):
        """Returns a successor or a standby of previous, which has not started yet."""
        server = self.create_server(previous.store, name="restored")
        mapping = f"--tablespace-mapping={previous.tablespace}={server.tablespace}"
        result = previous.store.run_cli(
            "postgres", "restore", "--database", 0, "--pgdata", server.data, mapping, *flags
        )
        require(result.returncode == 0, result.stderr)
        return server

    def remove_all(self):
        for service in reversed(self.services):
            service.stop_processes()
        if destination := os.environ.get("KEEP_LOGS_IN"):
            os.makedirs(destination, exist_ok=True)
            for service in self.services:
                for name in os.listdir(service.directory):
                    if name.endswith("log") and os.path.isfile(f"{service.directory}/{name}"):
                        shutil.copy(
                            f"{service.directory}/{name}", f"{destination}/{os.path.basename(service.directory)}-{name}"
                        )
        for volume in reversed(self.volumes):
            subprocess.run(["umount", "-l", volume.path], capture_output=True)
        shutil.rmtree(self.root, ignore_errors=True)


def run_scenario(scenario):
    """Calls scenario(testbed), which returns (has_bug, summary), and exits with 1, 0 or, after an exception, 2."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    testbed, exit_code, summary = None, 2, "the harness failed"
    try:
        testbed = Testbed()
        has_bug, summary = scenario(testbed)
        exit_code = int(bool(has_bug))
    except Exception as error:
        traceback.print_exc()
        summary = f"the harness failed: {error}"
    finally:
        if testbed:
            testbed.remove_all()
    print(("OK: ", "BUG: ", "")[exit_code] + summary, flush=True)
    os._exit(exit_code)
