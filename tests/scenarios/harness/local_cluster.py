"""A cluster whose processes `pagestage cluster up` starts."""

import os

from .cluster import Cluster
from .processes import run_program


class LocalCluster(Cluster):
    def start_nodes(self, *flags: object) -> None:
        """Creates the cluster, or starts its stopped nodes."""
        run_program("pagestage", "cluster", "up", "--dir", self.directory, *flags, timeout_s=150)

    def signal_store_nodes(self, signal_number: int) -> None:
        for path in sorted(self.directory.glob("store-*/pid")):
            os.kill(int(path.read_text()), signal_number)
