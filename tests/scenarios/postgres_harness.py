"""Starts a page store, a PostgreSQL primary and standbys as separate processes.

Requires root, psycopg 3 and $PAGESTAGE_POSTGRES_BIN. It signals only processes that it started.
"""

import contextlib
import ctypes
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

import psycopg

BIN_DIRECTORY = Path(os.environ["PAGESTAGE_POSTGRES_BIN"])
AS_NOBODY = dict(user=65534, group=65534, extra_groups=[])
IS_CONTROL = "--control" in sys.argv
has_private_network = False
DEFAULT_SETTINGS = {
    "listen_addresses": "",
    "shared_buffers": "16MB",
    "max_connections": 40,
    "max_prepared_transactions": 20,
    "dynamic_shared_memory_type": "mmap",
    "log_line_prefix": "%m [%p] %b ",
    "autovacuum": "off",
    "max_wal_size": "128MB",
    "min_wal_size": "32MB",
}
EXTENSION_SETTINGS = {
    "shared_preload_libraries": "pagestage",
    "pagestage.staging_quota": "2GB",
    "pagestage.max_relations": 8192,
    "pagestage.page_cache_size": "128MB",
    "pagestage.overlay_size": "1GB",
    "pagestage.staging_min_free_space": "64MB",
}


def run_program(program, *arguments, timeout=180, check=True):
    result = subprocess.run(
        [str(BIN_DIRECTORY / program), *map(str, arguments)],
        capture_output=True,
        text=True,
        cwd="/",
        timeout=timeout,
        **AS_NOBODY,
    )
    if check and result.returncode != 0:
        raise RuntimeError(f"{program} {arguments[:2]} exited {result.returncode}: {result.stderr[-400:]}")
    return result


def wait_until(predicate, timeout, description):
    deadline = time.time() + timeout
    while time.time() < deadline:
        if result := predicate():
            return result
        time.sleep(0.03)
    raise TimeoutError(f"{description}: timeout={timeout}s expired")


def is_reached_within(predicate, timeout):
    try:
        return bool(wait_until(predicate, timeout, "condition"))
    except TimeoutError:
        return False


def run_in_background(connection, statement):
    def run_statement():
        with contextlib.suppress(psycopg.Error):
            connection.execute(statement)

    thread = threading.Thread(target=run_statement, daemon=True)
    thread.start()
    return thread


def create_directory(path):
    path.mkdir(mode=0o700)
    os.chown(path, 65534, 65534)
    return path


def enter_network_namespace():
    """Gives this process and its future children a private network, which `Server.set_partition` requires."""
    global has_private_network
    CLONE_NEWNET = 0x40000000
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        raise RuntimeError("unshare(CLONE_NEWNET) failed")
    has_private_network = True
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


class Server:
    def __init__(self, testbed, name):
        self.testbed, self.name, self.process, self.is_partitioned = testbed, name, None, False
        self.directory = create_directory(testbed.root / name)
        self.data, self.log_path = self.directory / "data", self.directory / "log"
        # Identifies the server's sockets in a partition.
        self.group_id = 61000 + len(testbed.servers)
        testbed.servers.append(self)

    def append_settings(self, settings):
        with (self.data / "postgresql.auto.conf").open("a") as file:
            file.writelines(f"{key} = '{value}'\n" for key, value in settings.items())

    def spawn_server(self):
        with self.log_path.open("a") as log:
            self.process = subprocess.Popen(
                [str(BIN_DIRECTORY / "postgres"), "-D", str(self.data), "-k", str(self.directory)],
                stdout=log,
                stderr=log,
                cwd="/",
                **AS_NOBODY | {"group": self.group_id},
            )

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def is_ready(self):
        if not self.is_running():
            raise RuntimeError(f"{self.name} exited: {self.read_log()[-900:]}")
        return self.try_sql("SELECT 1") == [(1,)]

    def start_server(self, timeout=90):
        self.spawn_server()
        wait_until(self.is_ready, timeout, f"start of {self.name}")
        return self

    def stop_server(self, mode="fast", timeout=90):
        if self.is_running():
            self.process.send_signal({"fast": signal.SIGINT, "immediate": signal.SIGQUIT}[mode])
            self.process.wait(timeout)

    def list_children(self):
        with contextlib.suppress(OSError):
            return [
                int(pid)
                for pid in Path(f"/proc/{self.process.pid}/task/{self.process.pid}/children").read_text().split()
            ]
        return []

    def find_child(self, title):
        for pid in self.list_children():
            with contextlib.suppress(OSError):
                if title in Path(f"/proc/{pid}/cmdline").read_text():
                    return pid

    def signal_processes(self, number):
        self.process.send_signal(number)
        for pid in self.list_children():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def kill_server(self):
        """Sends SIGKILL to the postmaster and its children."""
        self.process.send_signal(signal.SIGSTOP)
        children = self.list_children()
        if self.is_partitioned:
            self.block_connections(children)
        for pid in children:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        self.process.kill()
        self.process.wait()
        is_reached_within(lambda: not any(Path(f"/proc/{pid}/cwd").exists() for pid in children), 10)

    def block_connections(self, pids):
        """Permanently drops the packets of the TCP connections of `pids`. The rule of `set_partition` does not match orphaned sockets."""
        lines = subprocess.run(["ss", "-Htnp"], capture_output=True, text=True, check=True).stdout.splitlines()
        pairs = {
            " . ".join(address.rsplit(":", 1)[1] for address in line.split()[3:5])
            for line in lines
            if any(f"pid={pid}," in line for pid in pids)
        }
        if pairs:
            rule = f"tcp sport . tcp dport {{ {', '.join(pairs)} }} drop"
            subprocess.run(
                ["nft", "-f", "-"],
                text=True,
                check=True,
                input=f"table inet killed {{ chain output {{ type filter hook output priority 0; {rule}; }}; }}\n",
            )

    def set_partition(self, is_partitioned):
        """Drops the TCP packets that the server sends to the store, or ends that."""
        if not has_private_network:
            raise RuntimeError("set_partition requires enter_network_namespace")
        self.is_partitioned = is_partitioned
        table = f"inet server{self.group_id}"
        rules = (
            f"table {table} {{ chain output {{ type filter hook output priority 0; meta skgid {self.group_id} meta l4proto tcp drop; }}; }}"
            if is_partitioned
            else f"delete table {table}"
        )
        subprocess.run(["nft", "-f", "-"], input=rules + "\n", text=True, check=True)

    def read_log(self):
        return self.log_path.read_text(errors="replace")

    def open_connection(self, database="postgres", **options):
        return psycopg.connect(
            host=str(self.directory),
            user="postgres",
            dbname=database,
            autocommit=True,
            connect_timeout=10,
            prepare_threshold=None,
            **options,
        )

    def run_sql(self, *statements, database="postgres"):
        with self.open_connection(database) as connection:
            for statement in statements:
                cursor = connection.execute(statement)
            return cursor.fetchall() if cursor.description else None

    def get_value(self, *statements, database="postgres"):
        return self.run_sql(*statements, database=database)[0][0]

    def try_sql(self, *statements, database="postgres"):
        try:
            return self.run_sql(*statements, database=database)
        except psycopg.Error as error:
            return f"ERROR {error.sqlstate}: {str(error).splitlines()[0]}"

    def wait_for_replay(self, primary, timeout=60):
        primary.run_sql("SELECT pg_logical_emit_message(true, 'flush', '')")
        position = primary.get_value("SELECT pg_current_wal_flush_lsn()::text")
        wait_until(
            lambda: self.try_sql(f"SELECT pg_last_wal_replay_lsn() >= '{position}'") == [(True,)],
            timeout,
            f"replay of {position} on {self.name}",
        )

    def request_promotion(self):
        run_program("pg_ctl", "-D", self.data, "-W", "promote")

    def is_primary(self):
        return self.try_sql("SELECT pg_is_in_recovery()") == [(False,)]

    def promote_server(self, timeout=60):
        self.request_promotion()
        wait_until(self.is_primary, timeout, f"promotion of {self.name}")


class Testbed:
    def __init__(self, *store_settings):
        self.root, self.servers = Path(tempfile.mkdtemp(prefix="sb-")), []
        os.chown(self.root, 65534, 65534)
        self.cluster = self.root / "cluster"
        settings = [
            "replication.log_file_size=8MiB",
            "replication.log_purge_threshold=32MiB",
            "replication.max_retained_log=16MiB",
            "replication.disk_reserve=8MiB",
            "database.image_file_size=8MiB",
            *store_settings,
        ]
        self.store_options = [part for setting in settings for part in ("--set-store", setting)]

    def __enter__(self):
        try:
            run_program("pagestage", "cluster", "up", "--dir", self.cluster, "--compute-nodes", 0, *self.store_options)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for server in self.servers:
            if server.is_running():
                server.signal_processes(signal.SIGCONT)
                server.stop_server("immediate")
        run_program("pagestage", "cluster", "down", "--dir", self.cluster, check=False)
        if not os.environ.get("KEEP_FILES"):
            shutil.rmtree(self.root, ignore_errors=True)

    def signal_store_node(self, index, number):
        os.kill(int((self.cluster / f"store-{index}" / "pid").read_text()), number)

    def create_primary(self, settings=None, initdb_options=(), name="primary", tablespace_in_place=False):
        server = Server(self, name)
        run_program("initdb", "-N", "-U", "postgres", "--locale=C", "-E", "UTF8", *initdb_options, server.data)
        extension_settings = EXTENSION_SETTINGS | {"pagestage.cluster": self.cluster}
        server.append_settings(DEFAULT_SETTINGS | extension_settings | (settings or {}))
        server.start_server()
        location = "" if tablespace_in_place else create_directory(server.directory / "tablespace")
        server.run_sql("SET allow_in_place_tablespaces = on", f"CREATE TABLESPACE pagestage LOCATION '{location}'")
        server.run_sql("ALTER DATABASE postgres SET default_tablespace = pagestage")
        return server

    def restore_server(self, name, settings=None, is_standby=True, start=True):
        others = [other for other in self.servers]
        server = Server(self, name)
        mappings = [
            f"--tablespace-mapping={other.directory}/tablespace={server.directory}/tablespace" for other in others
        ]
        run_program(
            "pagestage",
            "postgres",
            "restore",
            "--cluster",
            self.cluster,
            "--database",
            0,
            "--pgdata",
            server.data,
            *mappings,
            *["--standby"] * is_standby,
        )
        server.append_settings(settings or {})
        return server.start_server() if start else server


@contextlib.contextmanager
def block_store(standby, pid):
    """Drops the packets of the backend's connections, and of all new ones."""
    standby.block_connections([pid])
    rule = f"meta skgid {standby.group_id} tcp flags & (syn | ack) == syn drop"
    rules = f"table inet killed {{ chain output {{ {rule}; }}; }}\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    yield
    subprocess.run(["nft", "delete", "table", "inet", "killed"], check=True)


def run_script(run_case):
    """`run_case` returns (has_bug, summary). Exits with 1 for the bug, 0 without it, 2 for a harness failure."""
    try:
        has_bug, summary = run_case()
    except Exception as error:
        traceback.print_exc()
        print(f"HARNESS FAILURE: {' '.join(str(error).split())[:300]}")
        sys.exit(2)
    print(f"{'BUG' if has_bug else 'OK'}: {summary}")
    sys.exit(int(has_bug))
