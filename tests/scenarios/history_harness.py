"""Starts store nodes, compute nodes and PostgreSQL servers in private network, PID and IPC namespaces.

Usage: import it from a script, and call run_script(function). Requires root, nftables and psycopg 3.
Each simulated machine runs as the user nobody with its own group id, which nftables uses for partitions.
"""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback

import psycopg

BIN_DIRECTORY = os.environ.get("PAGESTAGE_POSTGRES_BIN", "")
PAGESTAGE = f"{BIN_DIRECTORY}/pagestage"
NOBODY_UID = 65534
PAGE_SIZE = 8192
STORE_PORT = 7400
PROXY_PORT = 7500
FOREGROUND_CHANNEL = 0
CLUSTER_ID = 4711
MACHINES = (
    [f"store-{index}" for index in range(8)]
    + [f"server-{index}" for index in range(8)]
    + [f"compute-{index}" for index in range(4)]
    + ["operator", "reader"]
)


class HarnessError(Exception):
    pass


def require(condition, message):
    if not condition:
        raise HarnessError(message)


def get_group_id(machine):
    return 5000 + MACHINES.index(machine)


def get_store_host(node_id):
    return f"127.0.1.{node_id + 1}"


def wait_until(predicate, timeout, description, interval=0.05):
    result = poll_until(predicate, timeout, interval)
    require(result, f"{description}: timeout={timeout}s expired")
    return result


def poll_until(predicate, timeout, interval=0.05):
    """Returns the first true result of predicate, or None after timeout seconds."""
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if result := predicate():
            return result
        time.sleep(interval)
    return None


def spawn_process(machine, command, **options):
    return subprocess.Popen(
        [str(part) for part in command],
        user=NOBODY_UID,
        group=get_group_id(machine),
        extra_groups=[],
        cwd="/",
        **options,
    )


def create_directory(path):
    os.makedirs(path, mode=0o700, exist_ok=True)
    os.chown(path, NOBODY_UID, NOBODY_UID)
    return path


def read_text(path):
    with open(path, errors="replace") as file:
        return file.read()


def write_file(path, contents):
    with open(path, "wb" if isinstance(contents, bytes) else "w") as file:
        file.write(contents)
    return path


def send_signal(pid, signal_number):
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, signal_number)


def get_process_state(pid):
    try:
        return read_text(f"/proc/{pid}/stat").rsplit(")", 1)[1].split()[0]
    except (OSError, IndexError):
        return None


class BackgroundCall(threading.Thread):
    """Runs function in a daemon thread. result is its return value or its exception."""

    def __init__(self, function, *arguments, **options):
        super().__init__(daemon=True)
        self.call, self.result = lambda: function(*arguments, **options), None
        self.start()

    def run(self):
        try:
            self.result = self.call()
        except Exception as error:
            self.result = error

    def wait_for_completion(self, timeout):
        self.join(timeout)
        return not self.is_alive()


class Network:
    """Drops packets in the script's own network namespace."""

    def __init__(self):
        require(os.environ.get("HARNESS_NAMESPACE"), "Network requires the namespaces of run_script")
        self.rules, self.lock = {}, threading.Lock()
        self.apply_rules()

    def apply_rules(self):
        marks = "\n".join(
            f"ct direction original meta skgid {get_group_id(name)} ct mark set {get_group_id(name)}"
            for name in MACHINES
        )
        drops = "\n".join(rule for rules in self.rules.values() for rule in rules)
        script = (
            "table ip faults\nflush table ip faults\ntable ip faults {\n"
            f"chain output {{ type filter hook output priority 0;\n{marks}\n}}\n"
            f"chain input {{ type filter hook input priority 0;\n{drops}\n}}\n}}\n"
        )
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)

    def drop_packets(self, label, links, match=""):
        """Drops the packets from source to target for each (source, target) of links that satisfy match."""
        rules = []
        for source, target in links:
            if target.startswith("store"):
                host = get_store_host(int(target[6:]))
                rules.append(f"ct mark {get_group_id(source)} ct direction original ip daddr {host} {match} drop")
            if source.startswith("store"):
                host = get_store_host(int(source[6:]))
                rules.append(f"ct mark {get_group_id(target)} ct direction reply ip saddr {host} {match} drop")
        self.set_rules(label, rules)

    def set_rules(self, label, rules):
        with self.lock:
            self.rules[label] = rules
            self.apply_rules()

    def isolate_machine(self, machine, direction="both", label=None):
        """direction is both, inbound or outbound. A one-way partition passes bare TCP acknowledgements."""
        peers = [name for name in MACHINES if name != machine]
        links = [(machine, peer) for peer in peers] * (direction != "inbound") + [(peer, machine) for peer in peers] * (
            direction != "outbound"
        )
        self.drop_packets(label or machine, links, "" if direction == "both" else "tcp flags & psh == psh")

    def heal_partition(self, label):
        self.set_rules(label, [])

    def limit_bandwidth(self, machine, bytes_per_second):
        """Shapes the packets that machine sends to the store, with a queue of 50 packets of 1,500 bytes."""
        for command in [
            "ip link set lo mtu 1500 gso_max_segs 1",
            "tc qdisc add dev lo root handle 1: htb direct_qlen 10000",
            f"tc class add dev lo parent 1: classid 1:10 htb rate {bytes_per_second}bps quantum 1500",
            "tc qdisc add dev lo parent 1:10 pfifo limit 50",
            f"nft add table ip shaping ; add chain ip shaping output {{ type filter hook output priority 10 ; }} ;"
            f" add rule ip shaping output ct mark {get_group_id(machine)} ct direction original meta priority set 1:10",
        ]:
            subprocess.run(command.split(), check=True)

    def reset_connections(self, machine):
        """Discards all later packets of the existing connections of machine, as its power loss does."""
        group_id = get_group_id(machine)
        table = subprocess.run(
            ["ss", "-Htn", "dport", "=", str(STORE_PORT)], capture_output=True, text=True, check=True
        ).stdout
        ports = ", ".join({line.split()[3].rsplit(":", 1)[1] for line in table.splitlines()})
        self.set_rules(
            f"reset-{time.monotonic_ns()}", [f"ct mark {group_id} tcp sport {{ {ports} }} drop"] * bool(ports)
        )


class DelayProxy:
    """Forwards the connections of machine to the store. It stalls each one whose next frame is_delayed, until release."""

    def __init__(self, machine, node_count, is_delayed):
        self.is_delayed, self.release, self.delayed_count = is_delayed, threading.Event(), 0
        for node_id in range(node_count):
            BackgroundCall(self.accept_connections, socket.create_server((get_store_host(node_id), PROXY_PORT)))
        redirections = "".join(
            f"meta skgid {get_group_id(machine)} ip daddr {host} tcp dport {STORE_PORT} dnat to {host}:{PROXY_PORT}\n"
            for host in map(get_store_host, range(node_count))
        )
        subprocess.run(
            ["nft", "-f", "-"],
            text=True,
            check=True,
            input=f"table ip proxy {{\nchain output {{ type nat hook output priority -100;\n{redirections}}}\n}}\n",
        )

    def accept_connections(self, listener):
        while True:
            client, _ = listener.accept()
            server = socket.create_connection((listener.getsockname()[0], STORE_PORT))
            for endpoint in (client, server):
                endpoint.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            BackgroundCall(self.forward_requests, client, server)
            BackgroundCall(self.forward_replies, server, client)

    def forward_requests(self, client, server):
        reader, channel = client.makefile("rb"), None
        with contextlib.suppress(OSError):
            while len(header := reader.read(8)) == 8:
                body = reader.read(int.from_bytes(header[:4], "little"))
                if channel == FOREGROUND_CHANNEL and self.is_delayed(self, body):
                    self.delayed_count += 1
                    self.release.wait()
                server.sendall(header + body)
                # The handshake ends with the channel. Only the foreground channel has frames throughout.
                channel = body[-1] if channel is None else channel
                while channel != FOREGROUND_CHANNEL and (data := reader.read1(1 << 18)):
                    server.sendall(data)
        server.shutdown(socket.SHUT_WR)

    @staticmethod
    def forward_replies(server, client):
        while data := server.recv(1 << 18):
            with contextlib.suppress(OSError):
                client.sendall(data)
        client.shutdown(socket.SHUT_RDWR)


class Store:
    def __init__(self, root, node_count=3, zones=None, settings=None, founder_count=None):
        self.root, self.processes, self.zones = root, {}, zones
        self.node_count = node_count
        self.settings = {
            "replication.log_file_size": "8 MiB",
            "replication.log_purge_threshold": "32 MiB",
            "replication.max_retained_log": "32 MiB",
            "replication.disk_reserve": "8 MiB",
            "database.image_file_size": "8 MiB",
            "database.checkpoint_size": "16 MiB",
        } | (settings or {})
        self.founder_count = founder_count or node_count
        self.directory = create_directory(f"{root}/cluster")
        write_file(f"{self.directory}/client.toml", f"cluster_id = {CLUSTER_ID}\n" + self.format_nodes("store_nodes"))
        for node_id in range(self.founder_count):
            self.start_node(node_id)
        self.run_command("cluster", "bootstrap")
        self.wait_until_healthy()

    def format_nodes(self, key, count=None):
        return "".join(
            f'[[{key}]]\nid = {node_id}\naddress = "{get_store_host(node_id)}:{STORE_PORT}"\n'
            for node_id in range(count or self.founder_count)
        )

    def get_data_directory(self, node_id):
        return f"{self.directory}/store-{node_id}"

    def start_node(self, node_id):
        settings = self.settings | ({"zone": self.zones[node_id]} if self.zones else {})
        path = write_file(
            f"{self.directory}/store-{node_id}.toml",
            f'cluster_id = {CLUSTER_ID}\nnode_id = {node_id}\ndata_directory = "store-{node_id}"\n'
            f'listen_address = "{get_store_host(node_id)}:{STORE_PORT}"\n'
            + "".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items())
            + self.format_nodes("members"),
        )
        with open(f"{self.root}/store-{node_id}.log", "a") as log:
            self.processes[node_id] = spawn_process(
                f"store-{node_id}", [PAGESTAGE, "store", "--config", path], stdout=log, stderr=log
            )

    def stop_node(self, node_id, signal_number=signal.SIGKILL):
        self.processes[node_id].send_signal(signal_number)
        return self.processes[node_id].wait(120)

    def signal_node(self, node_id, signal_number):
        self.processes[node_id].send_signal(signal_number)

    def spawn_command(self, *arguments, machine="operator", cluster=None, **options):
        return spawn_process(
            machine,
            [PAGESTAGE, "--json", *arguments, "--cluster", cluster or self.directory],
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            **options,
        )

    def run_command(self, *arguments, timeout=90, **options):
        return collect_result(self.spawn_command(*arguments, **options), timeout)

    def get_status(self):
        return self.run_command("cluster", "status")[1]

    def get_group(self, database):
        return next(
            (group for group in self.get_status().get("groups", []) if group["name"] == f"database {database}"), None
        )

    def wait_until_healthy(self, timeout=90):
        wait_until(lambda: self.run_command("cluster", "status")[0] == 0, timeout, "cluster status", 0.2)


def collect_result(process, timeout):
    """Returns the exit code and the JSON output of a command. The exit code is None after timeout seconds."""
    try:
        output, errors = process.communicate(timeout=timeout)
        exit_code = process.returncode
    except subprocess.TimeoutExpired:
        process.kill()
        (output, errors), exit_code = process.communicate(), None
    try:
        result = json.loads(output)
    except ValueError:
        result = {"invalid_output": output.decode(errors="replace")[:300]}
    return exit_code, result | ({"stderr": errors.decode(errors="replace")[-600:]} if errors else {})


class ComputeNode:
    def __init__(self, store, index=0, database=1, settings=None):
        self.store, self.machine, self.database, self.process = store, f"compute-{index}", database, None
        self.directory = create_directory(f"{store.root}/{self.machine}")
        self.log_path = f"{store.root}/{self.machine}.log"
        shutil.copy(f"{store.directory}/client.toml", self.directory)
        settings = {
            "buffer.size": "8 MiB",
            "page_cache.max_size": "64 MiB",
            "staging.quota": "1 GiB",
            "staging.segment_size": "2 MiB",
            "limits.max_relations": 4096,
        } | (settings or {})
        self.config_path = write_file(
            f"{self.directory}/compute-{database}.toml",
            f'database = {database}\nnode_directory = "node"\n'
            + "".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items())
            + f"[store]\ncluster_id = {CLUSTER_ID}\n"
            + store.format_nodes("store.store_nodes"),
        )

    def spawn_node(self):
        with open(self.log_path, "a") as log:
            self.process = spawn_process(
                self.machine, [PAGESTAGE, "compute", "--config", self.config_path], stdout=log, stderr=log
            )

    def is_ready(self):
        return self.run_command("relation", "drop", "--relation", 999999, timeout=10)[0] == 3

    def start_node(self, timeout=90):
        """Restarts the process, as a supervisor does, until it serves."""

        def check_node():
            if self.process.poll() is not None:
                time.sleep(0.3)
                self.spawn_node()
            return self.is_ready()

        self.spawn_node()
        wait_until(check_node, timeout, f"start of {self.machine}", 0.1)
        return self

    def stop_node(self, signal_number=signal.SIGKILL):
        self.process.send_signal(signal_number)
        return self.process.wait(120)

    def spawn_command(self, *arguments, **options):
        return self.store.spawn_command(
            *arguments, "--database", self.database, machine=self.machine, cluster=self.directory, **options
        )

    def run_command(self, *arguments, timeout=90):
        return collect_result(self.spawn_command(*arguments), timeout)

    def import_pages(self, relation, contents, *flags, timeout=90):
        path = write_file(f"{self.directory}/input-{time.monotonic_ns()}", contents)
        try:
            return self.run_command("build", "import", "--relation", relation, *flags, path, timeout=timeout)
        finally:
            os.unlink(path)


class Connection(psycopg.Connection):
    def execute(self, query, parameters=None, *, prepare=None):
        """Never prepares a query with several statements."""
        return super().execute(query, parameters, prepare=False if ";" in query else prepare)


class Server:
    def __init__(self, store, index=0):
        self.store, self.machine, self.process = store, f"server-{index}", None
        self.directory = create_directory(f"{store.root}/{self.machine}")
        self.data_directory, self.log_path = f"{self.directory}/data", f"{store.root}/{self.machine}.log"

    def run_program(self, program, *arguments, timeout=120):
        process = spawn_process(
            self.machine,
            [f"{BIN_DIRECTORY}/{program}", *arguments],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        output, _ = process.communicate(timeout=timeout)
        return process.returncode, output

    def initialize_primary(self, settings=None, initdb_flags=()):
        exit_code, output = self.run_program(
            "initdb",
            "-N",
            "-U",
            "postgres",
            "--locale=C",
            "-E",
            "UTF8",
            "--wal-segsize=4",
            *initdb_flags,
            self.data_directory,
        )
        require(exit_code == 0, output)
        values = {
            "shared_preload_libraries": "pagestage",
            "pagestage.cluster": self.store.directory,
            "listen_addresses": "",
            "shared_buffers": "16MB",
            "max_connections": 50,
            "min_wal_size": "16MB",
            "max_wal_size": "96MB",
            "dynamic_shared_memory_type": "mmap",
            "log_line_prefix": "%m [%p] %b ",
            "pagestage.staging_quota": "1GB",
            "pagestage.page_cache_size": "64MB",
            "pagestage.overlay_size": "1GB",
            "pagestage.max_relations": 8192,
        } | (settings or {})
        with open(f"{self.data_directory}/postgresql.conf", "a") as file:
            file.writelines(f"{key} = '{value}'\n" for key, value in values.items())
        self.start_server()
        self.run_sql(
            f"CREATE TABLESPACE pagestage LOCATION '{create_directory(self.directory + '/tablespace')}'",
            "CREATE EXTENSION pagestage",
        )
        return self

    def spawn_restore(self, *flags):
        """Deletes the server's files, and starts `postgres restore`."""
        shutil.rmtree(self.directory)
        create_directory(self.directory)
        mappings = [
            f"--tablespace-mapping={self.store.root}/{name}/tablespace={self.directory}/tablespace"
            for name in MACHINES
            if name.startswith("server") and name != self.machine
        ]
        return self.store.spawn_command(
            "postgres",
            "restore",
            "--database",
            0,
            "--pgdata",
            self.data_directory,
            *mappings,
            *flags,
            machine=self.machine,
        )

    def restore_server(self, *flags):
        exit_code, result = collect_result(self.spawn_restore(*flags), 120)
        require(exit_code == 0, f"restore of {self.machine}: {result}")
        return self.start_server()

    def spawn_server(self, *options):
        with open(self.log_path, "a") as log:
            self.process = spawn_process(
                self.machine,
                [f"{BIN_DIRECTORY}/postgres", "-D", self.data_directory, "-k", self.directory, *options],
                stdout=log,
                stderr=log,
            )

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def is_ready(self):
        return self.try_sql("SELECT 1") == [(1,)]

    def start_server(self, *options, timeout=120):
        self.spawn_server(*options)
        wait_until(lambda: not self.is_running() or self.is_ready(), timeout, f"start of {self.machine}", 0.1)
        require(self.is_running(), f"{self.machine} exited: {read_text(self.log_path)[-2000:]}")
        return self

    def open_connection(self, database="postgres", **options):
        return Connection.connect(
            host=self.directory,
            user="postgres",
            dbname=database,
            autocommit=True,
            **{"connect_timeout": 10, "prepare_threshold": None} | options,
        )

    def run_sql(self, *statements, database="postgres"):
        with self.open_connection(database) as connection:
            for statement in statements:
                cursor = connection.execute(statement)
            return cursor.fetchall() if cursor.description else None

    def try_sql(self, *statements, database="postgres"):
        try:
            return self.run_sql(*statements, database=database)
        except psycopg.Error as error:
            return format_error(error)

    def wait_for_replay(self, primary, timeout=60):
        position = primary.run_sql("SELECT pg_current_wal_flush_lsn()")[0][0]
        wait_until(lambda: self.run_sql(f"SELECT pg_last_wal_replay_lsn() >= '{position}'")[0][0], timeout, "replay")

    def list_children(self):
        """Returns the process title of each child of the postmaster, by pid."""
        titles = {}
        with contextlib.suppress(OSError):
            for pid in read_text(f"/proc/{self.process.pid}/task/{self.process.pid}/children").split():
                with contextlib.suppress(OSError):
                    titles[int(pid)] = read_text(f"/proc/{pid}/cmdline").replace("\0", " ").strip()
        return titles

    def signal_processes(self, signal_number):
        """Signals the postmaster and all its children, and returns the children's pids."""
        if not self.is_running():
            return []
        self.process.send_signal(signal.SIGSTOP)
        poll_until(lambda: get_process_state(self.process.pid) in ("T", "Z", None), 5, 0.002)
        children = list(self.list_children())
        for pid in children:
            send_signal(pid, signal_number)
        self.process.send_signal(signal_number)
        return children

    def kill_server(self):
        children = self.signal_processes(signal.SIGKILL)
        if self.process:
            self.process.wait()
        poll_until(lambda: all(get_process_state(pid) is None for pid in children), 10, 0.01)

    def stop_server(self, signal_number=signal.SIGINT, timeout=120):
        self.process.send_signal(signal_number)
        return self.process.wait(timeout)


def format_error(error):
    return f"ERROR {getattr(error, 'sqlstate', None)}: {' '.join(str(error).split())[:300]}"


def run_script(function):
    """Calls function(root, is_control), which returns (is_bug, summary), and exits with 1, 0 or 2.

    The kernel ends all started processes with the PID namespace. HARNESS_KEEP=1 keeps the files.
    """
    if "HARNESS_NAMESPACE" not in os.environ:
        root = create_directory(tempfile.mkdtemp(prefix="history-"))
        command = [
            "unshare",
            "--net",
            "--ipc",
            "--pid",
            "--fork",
            "--mount-proc",
            "--kill-child",
            "sh",
            "-c",
            'ip link set lo up || exit 2; "$@"; exit $?',
            "sh",
            sys.executable,
            "-B",
            "-u",
            *sys.argv,
        ]
        process = subprocess.Popen(command, env=os.environ | {"HARNESS_NAMESPACE": root})
        signal.signal(signal.SIGTERM, lambda *_: process.kill())
        try:
            exit_code = process.wait()
        finally:
            process.kill()
            if not os.environ.get("HARNESS_KEEP"):
                shutil.rmtree(root, ignore_errors=True)
        # The inner process reports a bug with 10, so that a failure of unshare cannot be mistaken for one.
        sys.exit({0: 0, 10: 1}.get(exit_code, 2))
    try:
        is_bug, summary = function(os.environ["HARNESS_NAMESPACE"], "--control" in sys.argv)
        print(f"{'BUG' if is_bug else 'OK'}: {summary}", flush=True)
        os._exit(10 if is_bug else 0)
    except Exception as error:
        traceback.print_exc()
        print(f"HARNESS FAILURE: {error}", flush=True)
        os._exit(2)
