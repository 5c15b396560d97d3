"""A cluster whose configuration files and processes the scenario controls. Each node has an address and a group ID."""

import json
import random
import signal
import subprocess
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Self

from .cluster import CLIENT_GROUP_ID, Cluster, fetch_endpoint
from .files import create_directory
from .outcomes import wait_until
from .processes import NOBODY_ID, PAGESTAGE, spawn_logged
from .profiles import CACHED_COMPUTE_SETTINGS, UNCACHED_COMPUTE_SETTINGS, Settings

STORE_PORT, MONITORING_PORT = 7400, 7401
# The group ID of commands that have a network link of their own.
READER_GROUP_ID = 61098


def get_store_host(node: int) -> str:
    return f"127.0.1.{node + 1}"


def get_store_group_id(node: int) -> int:
    return 61000 + node


def get_compute_monitoring_address(database: int) -> str:
    return f"127.0.2.{database + 1}:{MONITORING_PORT}"


def format_settings(settings: Settings) -> str:
    return "".join(f"{key} = {json.dumps(value, default=str)}\n" for key, value in settings.items())


class Store(Cluster):
    """Each start of a node writes its configuration file from the attributes, so a scenario may change them."""

    def __init__(
        self,
        root: Path,
        node_count: int = 3,
        settings: Settings | None = None,
        *,
        zones: Sequence[str] = (),
        data_directories: Mapping[int, Path] | None = None,
        has_log_directories: bool = False,
        user_id: int = NOBODY_ID,
    ) -> None:
        super().__init__(create_directory(root / "cluster"), user_id)
        self.root, self.settings, self.zones = root, dict(settings or {}), zones
        self.cluster_id = random.getrandbits(48)
        self.nodes = list(range(node_count))
        self.addresses = {node: f"{get_store_host(node)}:{STORE_PORT}" for node in self.nodes}
        self.data_directories = {node: root / f"store-{node}/data" for node in self.nodes} | dict(
            data_directories or {}
        )
        self.log_directories = {node: root / f"store-{node}/log-device" for node in self.nodes if has_log_directories}
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.compute_processes: dict[int, subprocess.Popen[bytes]] = {}

    def format_members(self, table: str, nodes: Iterable[int] = ()) -> str:
        return "".join(
            f"[[{table}]]\n" + format_settings({"id": node, "address": self.addresses[node]})
            for node in nodes or self.addresses
        )

    def write_client_config(self, nodes: Iterable[int] = (), directory: Path | None = None) -> None:
        text = f"cluster_id = {self.cluster_id}\n" + self.format_members("store_nodes", nodes)
        ((directory or self.directory) / "client.toml").write_text(text)

    def spawn_node(self, node: int, machine: int, prefix: Sequence[str] = ()) -> subprocess.Popen[bytes]:
        """Starts `node` with the address, group ID and directories of `machine`, as an argument of `prefix`."""
        settings: dict[str, object] = {
            "cluster_id": self.cluster_id,
            "node_id": node,
            "data_directory": self.data_directories[machine],
            "listen_address": f"{get_store_host(machine)}:{STORE_PORT}",
            "monitoring.listen_address": f"{get_store_host(machine)}:{MONITORING_PORT}",
        }
        if self.log_directories:
            settings["log_directory"] = self.log_directories[machine]
        if self.zones:
            settings["zone"] = self.zones[node]
        path = self.directory / f"store-{machine}.toml"
        path.write_text(format_settings(settings | self.settings) + self.format_members("members"))
        command = [*prefix, PAGESTAGE, "store", "--config", path]
        return spawn_logged(self.get_log_path(machine), *command, user=self.user_id, group=get_store_group_id(machine))

    def start_nodes(self, *nodes: int, prefix: Sequence[str] = ()) -> None:
        for node in nodes:
            self.processes[node] = self.spawn_node(node, node, prefix)

    def start_cluster(self, databases: Sequence[int] = (), timeout_s: float = 60) -> Self:
        """Bootstraps the store, starts a compute node for each of `databases`, and waits until all are healthy."""
        self.write_client_config()
        self.start_nodes(*self.nodes)
        self.run_command("cluster", "bootstrap")
        self.wait_until_healthy(timeout_s)
        for database in databases:
            self.spawn_compute(database)
            self.wait_for_compute(database, timeout_s)
        if databases:
            self.wait_until_healthy(timeout_s)
        return self

    def add_extra_voters(self, voter_count: int) -> None:
        """Turns the extra voters on, and waits until each group has `voter_count` of them."""
        self.run_command("cluster", "set-extra-voters", "on").require_success()

        def is_converted() -> bool:
            status = self.get_status()
            return bool(status["healthy"]) and all(len(group["replicas"]) == voter_count for group in status["groups"])

        wait_until(is_converted, 90, f"conversion to {voter_count} voters")

    def stop_node(self, node: int, signal_number: int = signal.SIGKILL) -> int:
        self.processes[node].send_signal(signal_number)
        return self.processes[node].wait(60)

    def stop_nodes(self, *nodes: int, signal_number: int = signal.SIGKILL) -> None:
        for node in nodes:
            self.stop_node(node, signal_number)

    def is_running(self, node: int) -> bool:
        return self.processes[node].poll() is None

    def is_ready(self, node: int) -> bool:
        return fetch_endpoint(f"{get_store_host(node)}:{MONITORING_PORT}", "ready") is not None

    def get_metric(self, node: int, name: str) -> float:
        lines = (fetch_endpoint(f"{get_store_host(node)}:{MONITORING_PORT}", "metrics") or "").splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.split("{")[0].split(" ")[0] == name)

    def get_log_path(self, node: int) -> Path:
        return self.root / f"store-{node}.log"

    def read_log(self, node: int) -> str:
        return self.get_log_path(node).read_text(errors="replace")

    def spawn_compute(
        self, database: int, settings: Settings = UNCACHED_COMPUTE_SETTINGS, directory: Path | None = None
    ) -> None:
        """The commands of the cluster directory `directory`, by default the store's, use the new compute node."""
        identity = {
            "database": database,
            "node_directory": f"compute-{database}",
            "monitoring.listen_address": get_compute_monitoring_address(database),
            "store.cluster_id": self.cluster_id,
        }
        path = (directory or self.directory) / f"compute-{database}.toml"
        path.write_text(format_settings({**identity, **settings}) + self.format_members("store.store_nodes"))
        command = [PAGESTAGE, "compute", "--config", path]
        self.compute_processes[database] = spawn_logged(
            self.root / f"compute-{database}.log", *command, user=self.user_id, group=CLIENT_GROUP_ID
        )

    def is_compute_ready(self, database: int) -> bool:
        return fetch_endpoint(get_compute_monitoring_address(database), "ready") is not None

    def wait_for_compute(self, database: int, timeout_s: float = 60) -> None:
        wait_until(lambda: self.is_compute_ready(database), timeout_s, f"start of compute-{database}")

    def start_with_remote_compute(self, database: int) -> Cluster:
        """Starts the store, and a compute node with a page cache in another cluster directory. Returns its client."""
        self.start_cluster(timeout_s=90)
        compute = Cluster(create_directory(self.root / "compute"), self.user_id)
        self.write_client_config(directory=compute.directory)
        self.spawn_compute(database, CACHED_COMPUTE_SETTINGS, compute.directory)
        self.wait_for_compute(database, 90)
        return compute
