"""Loses acknowledged writes through an override of the quarantine."""

import shutil

from .outcomes import wait_until
from .store import Store


def override_quarantines(store: Store) -> bool:
    """Returns whether `store` is healthy afterwards."""
    for node in store.nodes:
        store.run_cli("cluster", "override-quarantine", f"store-{node}", "--disk-is-current", timeout_s=5)
    return store.run_cli("cluster", "status", timeout_s=5).returncode == 0


def lose_recent_writes(store: Store) -> None:
    """Replaces all disks except that of node 0, and recovers from that one."""
    store.stop_nodes(*store.nodes)
    for node in store.nodes[1:]:
        shutil.rmtree(store.data_directories[node])
    store.start_nodes(*store.nodes)
    wait_until(lambda: override_quarantines(store), 60, "recovery of the store", 1)
