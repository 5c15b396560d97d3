"""The configurations of store nodes, compute nodes and PostgreSQL servers that several scenarios share."""

from collections.abc import Mapping
from dataclasses import dataclass, replace

Settings = Mapping[str, object]

# Fits on a volume of 200 MiB, and reclaims space within seconds.
SMALL_STORE_SETTINGS: Settings = {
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
# Small files, with the default retention and free space limits.
SMALL_LOG_SETTINGS: Settings = {
    "replication.log_file_size": "8 MiB",
    "replication.log_purge_threshold": "32 MiB",
    "replication.max_retained_log": "16 MiB",
    "replication.disk_reserve": "8 MiB",
    "database.image_file_size": "8 MiB",
}
# Retains the log of two checkpoints.
RETAINED_LOG_SETTINGS: Settings = {
    **SMALL_LOG_SETTINGS,
    "replication.max_retained_log": "32 MiB",
    "database.checkpoint_size": "16 MiB",
}

UNCACHED_COMPUTE_SETTINGS: Settings = {
    "buffer.size": "8 MiB",
    "page_cache.max_size": 0,
    "staging.min_free_space": "1 MiB",
}
CACHED_COMPUTE_SETTINGS: Settings = {
    "buffer.size": "8 MiB",
    "page_cache.max_size": "64 MiB",
    "staging.quota": "1 GiB",
    "staging.segment_size": "2 MiB",
    "limits.max_relations": 4096,
}


@dataclass(frozen=True)
class Profile:
    """How a PostgreSQL server is created, and how long its operations may take."""

    settings: Settings
    initdb_options: tuple[str, ...]
    # These follow the creation of the tablespace `pagestage`.
    initial_statements: tuple[str, ...]
    # Whether a start ends with the first answer to a query. Otherwise it ends without a connection, as with pg_ctl.
    is_start_queried: bool
    start_timeout_s: int
    stop_timeout_s: int
    connect_timeout_s: int
    restore_timeout_s: int

    def add_settings(self, settings: Settings) -> "Profile":
        return replace(self, settings={**self.settings, **settings})


USE_STORE_BY_DEFAULT = "ALTER DATABASE postgres SET default_tablespace = pagestage"

# For power losses and full disks: initdb syncs its files, and the WAL is small. Tables are in the store by default.
DISK_PROFILE = Profile(
    settings={"shared_buffers": "16MB", "max_wal_size": "96MB", "min_wal_size": "32MB", "max_parallel_workers": 0},
    initdb_options=(),
    initial_statements=(USE_STORE_BY_DEFAULT,),
    is_start_queried=True,
    start_timeout_s=90,
    stop_timeout_s=60,
    connect_timeout_s=20,
    restore_timeout_s=90,
)
# DISK_PROFILE without background activity, so that only the scenario writes WAL and pages.
IDLE_PROFILE = DISK_PROFILE.add_settings(
    {"autovacuum": "off", "checkpoint_timeout": "1d", "max_wal_size": "1GB", "bgwriter_delay": "10s"}
)
# For tablespaces, mount points and base copies. Tables are in local files by default.
DIRECTORY_PROFILE = Profile(
    settings={
        "shared_buffers": "32MB",
        "dynamic_shared_memory_type": "mmap",
        "pagestage.staging_quota": "4GB",
        "pagestage.max_relations": 8192,
    },
    initdb_options=("--no-sync",),
    initial_statements=(),
    is_start_queried=False,
    start_timeout_s=120,
    stop_timeout_s=120,
    connect_timeout_s=30,
    restore_timeout_s=170,
)
# For races between sessions, without autovacuum. Tables are in the store by default.
SESSION_PROFILE = Profile(
    settings={
        "shared_buffers": "16MB",
        "max_connections": 40,
        "max_prepared_transactions": 20,
        "dynamic_shared_memory_type": "mmap",
        "log_line_prefix": "%m [%p] %b ",
        "autovacuum": "off",
        "max_wal_size": "128MB",
        "min_wal_size": "32MB",
        "pagestage.staging_quota": "2GB",
        "pagestage.max_relations": 8192,
        "pagestage.page_cache_size": "128MB",
        "pagestage.overlay_size": "1GB",
        "pagestage.staging_min_free_space": "64MB",
    },
    initdb_options=("--no-sync",),
    initial_statements=(USE_STORE_BY_DEFAULT,),
    is_start_queried=True,
    start_timeout_s=90,
    stop_timeout_s=90,
    connect_timeout_s=10,
    restore_timeout_s=180,
)
# WAL segments of 4 MiB. Tables are in local files by default.
SMALL_SEGMENT_PROFILE = Profile(
    settings={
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
    },
    initdb_options=("--no-sync", "--wal-segsize=4"),
    initial_statements=("CREATE EXTENSION pagestage",),
    is_start_queried=True,
    start_timeout_s=120,
    stop_timeout_s=120,
    connect_timeout_s=10,
    restore_timeout_s=120,
)
# The defaults of PostgreSQL and the extension, for the procedures of the manual.
DEFAULT_PROFILE = Profile(
    settings={},
    initdb_options=("--no-sync",),
    initial_statements=("CREATE EXTENSION pagestage",),
    is_start_queried=False,
    start_timeout_s=60,
    stop_timeout_s=60,
    connect_timeout_s=120,
    restore_timeout_s=120,
)
