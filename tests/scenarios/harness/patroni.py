"""PostgreSQL servers under Patroni, with the shipped configuration, and the etcd that they share."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
from pathlib import Path

from .cluster import fetch_endpoint
from .files import create_directory
from .outcomes import require_setup, wait_until
from .processes import BIN_DIRECTORY, collect_output, read_process_file, spawn_logged, spawn_process
from .server import Server

# `add_patroni` of postgres/dependencies.sh installs Patroni and etcd there.
TOOL_DIRECTORY = BIN_DIRECTORY.parent.parent / "patroni/bin"
SHIPPED_CONFIGURATION = Path(__file__).parents[3] / "deploy/patroni/00-pagestage.yml"
ETCD_ADDRESS = "127.0.0.1:2379"
ENVIRONMENT = {"PATH": f"{BIN_DIRECTORY}:/usr/bin:/bin"}


def start_etcd(root: Path) -> None:
    require_setup(TOOL_DIRECTORY.exists(), f"{TOOL_DIRECTORY} is missing; run add_patroni of postgres/build.sh")
    client_url, peer_url = f"http://{ETCD_ADDRESS}", "http://127.0.0.1:2380"
    options = [
        f"--data-dir={create_directory(root / 'etcd')}",
        *(f"--listen-client-urls={client_url}", f"--advertise-client-urls={client_url}"),
        *(f"--listen-peer-urls={peer_url}", f"--initial-advertise-peer-urls={peer_url}"),
        f"--initial-cluster=default={peer_url}",
    ]
    spawn_logged(root / "etcd.log", TOOL_DIRECTORY / "etcd", *options, env=ENVIRONMENT)
    wait_until(lambda: "true" in (fetch_endpoint(ETCD_ADDRESS, "health") or ""), 60, "start of etcd")


class Member:
    """Patroni and its `server`, which listen on the loopback address `host`. Both write to the server's log."""

    def __init__(self, server: Server, host: str) -> None:
        self.server, self.host, self.name = server, host, server.directory.name
        self.configuration = create_directory(server.directory / "patroni")
        self.process: subprocess.Popen[bytes] | None = None
        shutil.copy(SHIPPED_CONFIGURATION, self.configuration)
        (self.configuration / "member.yml").write_text(json.dumps(self.create_settings()))

    def create_settings(self) -> dict[str, object]:
        server = self.server
        cluster_directory = server.cluster.directory if server.cluster else ""
        store_options = {"cluster": str(cluster_directory), "database": 0, "pgdata": str(server.data)}
        return {
            "scope": "maps",
            "name": self.name,
            "etcd3": {"host": ETCD_ADDRESS},
            "restapi": {"listen": f"{self.host}:8008", "connect_address": f"{self.host}:8008"},
            # These are nearly the shortest timeouts that Patroni accepts.
            "bootstrap": {"pagestage": store_options, "dcs": {"ttl": 20, "loop_wait": 1, "retry_timeout": 9}},
            "postgresql": {
                "bin_dir": str(BIN_DIRECTORY),
                "data_dir": str(server.data),
                "pgpass": str(server.directory / "pgpass"),
                "listen": f"{self.host}:5432",
                "connect_address": f"{self.host}:5432",
                "use_unix_socket": True,
                "pagestage": store_options,
                "authentication": {"superuser": {"password": "first"}, "replication": {"password": "second"}},
                "pg_hba": [
                    "local all all trust",
                    "host all all 127.0.0.0/8 scram-sha-256",
                    "host replication replicator 127.0.0.0/8 scram-sha-256",
                ],
                "parameters": {
                    **server.profile.settings,
                    "unix_socket_directories": str(server.directory),
                    "pagestage.monitoring_address": f"{self.host}:7402",
                },
            },
        }

    def start_patroni(self) -> None:
        command = [TOOL_DIRECTORY / "patroni", self.configuration]
        self.process = spawn_logged(self.server.log_path, *command, group=self.server.group_id, env=ENVIRONMENT)

    def list_processes(self) -> list[int]:
        """Returns the processes that `start_patroni` has started, also indirectly."""
        pids = [int(path.name) for path in Path("/proc").iterdir() if path.name.isdigit()]
        return [pid for pid in pids if f"\nGid:\t{self.server.group_id}\t" in read_process_file(pid, "status")]

    def kill_machine(self) -> None:
        def kill_processes() -> bool:
            pids = self.list_processes()
            for pid in pids:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
            if self.process:
                self.process.poll()
            return not pids

        wait_until(kill_processes, 60, f"end of {self.name}")

    def run_patronictl(self, *arguments: str) -> str:
        """Returns the command's output, also if it fails."""
        command = [TOOL_DIRECTORY / "patronictl", "--config-file", self.configuration, *arguments]
        process = spawn_process(*command, env=ENVIRONMENT, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        result = collect_output(process, 120)
        return result.stdout + result.stderr

    def is_primary(self) -> bool:
        """Returns whether both Patroni and the server's own readiness check report a primary."""
        return self.is_ready("primary", "ready/primary")

    def is_standby(self) -> bool:
        return self.is_ready("replica", "ready/standby")

    def is_ready(self, patroni_path: str, server_path: str) -> bool:
        endpoints = [(f"{self.host}:7402", server_path), (f"{self.host}:8008", patroni_path)]
        return all(fetch_endpoint(address, path) is not None for address, path in endpoints)
