"""A cluster from `pagestage cluster init`, with TLS, whose hosts are ports of one loopback address."""

import signal
import subprocess
from collections.abc import Sequence
from pathlib import Path

from .cluster import Cluster, fetch_endpoint
from .outcomes import poll_until, require_setup
from .processes import PAGESTAGE, run_program, spawn_logged

FIRST_PORT = 12000


class Site(Cluster):
    """Its commands have the certificate of the administrator. It has one compute node, which starts on request."""

    def __init__(self, root: Path, store_count: int = 3, host: str = "127.0.3.1") -> None:
        super().__init__(root / "site/admin")
        self.root, self.store_count, self.host = root, store_count, host
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.run_init()

    def get_client(self, name: str) -> Cluster:
        """Returns a client with the certificate of `name`, such as "compute-0" or "reader"."""
        return Cluster(self.root / "site" / name)

    def get_store_address(self, index: int) -> str:
        return f"{self.host}:{FIRST_PORT + 2 * index}"

    def get_monitoring_address(self, name: str) -> str:
        kind, index = name.split("-")
        return f"{self.host}:{FIRST_PORT + (1 + 2 * int(index) if kind == 'store' else -1 - int(index))}"

    def run_init(self, zones: Sequence[str] = ()) -> None:
        """`zones` has the zone of each store node."""
        run_program(
            *("pagestage", "cluster", "init", "--dir", self.root / "site", "--data-dir", self.root / "data"),
            *("--store-hosts", ",".join(map(self.get_store_address, range(self.store_count)))),
            *("--compute-hosts", self.get_monitoring_address("compute-0")),
            *(("--store-zones", ",".join(zones)) if zones else ()),
        )

    def start_node(self, name: str) -> None:
        command = [PAGESTAGE, name.split("-")[0], "--config", self.root / "site" / name / f"{name}.toml"]
        self.processes[name] = spawn_logged(self.root / f"{name}.log", *command)

    def stop_node(self, name: str, signal_number: int = signal.SIGTERM) -> None:
        self.processes[name].send_signal(signal_number)
        self.processes[name].wait(30)

    def poll_until_ready(self, name: str) -> bool:
        return bool(poll_until(lambda: fetch_endpoint(self.get_monitoring_address(name), "ready", 5) is not None, 60))

    def start_store(self) -> None:
        for index in range(self.store_count):
            self.start_node(f"store-{index}")
        self.run_cli("cluster", "bootstrap")
        self.wait_until_healthy(90)

    def start_compute(self) -> None:
        self.start_node("compute-0")
        require_setup(self.poll_until_ready("compute-0"), "compute-0 is not ready")

    def add_store_node(self) -> None:
        """Follows "Add a store node" of docs/guide/operations.md."""
        name, address = f"store-{self.store_count}", self.get_store_address(self.store_count)
        self.store_count += 1
        self.run_init()
        self.start_node(name)
        self.run_cli("cluster", "add-node", name, "--address", address, timeout_s=120, check=True)
