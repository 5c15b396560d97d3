"""Creates the clusters, servers and volumes of one scenario. The module `isolation` removes them."""

import tempfile
from pathlib import Path
from typing import Any

from .cluster import Cluster
from .files import create_directory
from .local_cluster import LocalCluster
from .profiles import Profile, Settings
from .server import Server
from .store import Store
from .volumes import ImageVolume, TmpfsVolume

FIRST_SERVER_GROUP_ID = 62000


class Testbed:
    def __init__(self) -> None:
        self.root = create_directory(Path(tempfile.gettempdir(), "testbed"))
        self.servers: list[Server] = []

    def create_store(self, node_count: int = 3, settings: Settings | None = None, **options: Any) -> Store:
        """Takes the `options` of Store."""
        return Store(self.root, node_count, settings, **options)

    def start_local_cluster(self, compute_count: int = 0, store_settings: Settings | None = None) -> LocalCluster:
        cluster = LocalCluster(self.root / "cluster")
        flags = [f"--set-store={key}={value}" for key, value in (store_settings or {}).items()]
        cluster.start_nodes("--compute-nodes", compute_count, *flags)
        return cluster

    def create_server(
        self,
        name: str,
        cluster: Cluster | None,
        profile: Profile,
        data: Path | None = None,
        tablespace: Path | None = None,
    ) -> Server:
        """Returns a server that has no data directory yet."""
        server = Server(self.root / name, cluster, profile, FIRST_SERVER_GROUP_ID + len(self.servers))
        server.data, server.tablespace = data or server.data, tablespace or server.tablespace
        self.servers.append(server)
        return server

    def create_peer(self, name: str, primary: Server, data: Path | None = None) -> Server:
        """Returns a server with the cluster and the profile of `primary`, to become its standby or successor."""
        return self.create_server(name, primary.cluster, primary.profile, data)

    def start_primary(self, cluster: Cluster, profile: Profile, settings: Settings | None = None) -> Server:
        return self.create_server("primary", cluster, profile).initialize_primary(settings)

    def start_standby(self, primary: Server, settings: Settings | None = None, data: Path | None = None) -> Server:
        standby = self.create_peer("standby", primary, data).restore_standby(primary)
        return standby.append_settings(settings or {}).start_server()

    def start_successor(self, primary: Server) -> Server:
        return self.create_peer("successor", primary).restore_successor(primary).start_server()

    def create_tmpfs(self, name: str, size_mib: int) -> TmpfsVolume:
        return TmpfsVolume(self.root / name, size_mib)

    def create_disk(self, name: str, kind: str, size_mib: int, *mkfs_options: str) -> ImageVolume:
        """Mounts a synced ext4 or XFS that reserves no blocks for root."""
        default_options = ["-m0", "-b4096"] if kind == "ext4" else []
        volume = ImageVolume(self.root / name, kind, size_mib, [*default_options, *mkfs_options])
        volume.sync_files()
        return volume

    def list_logs(self) -> dict[str, Path]:
        paths = sorted([*self.root.glob("*.log"), *self.root.glob("cluster/*/*log")])
        return {"-".join(path.relative_to(self.root).parts): path for path in paths if path.is_file()}
