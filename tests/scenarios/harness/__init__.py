"""Starts stores and PostgreSQL servers as separate processes, and injects faults that need root."""

from .bind_mounts import copy_to_disk, mount_disk, move_to_disk
from .cluster import CLIENT_GROUP_ID, Cluster, collect_result, fetch_endpoint
from .files import PAGE_SIZE, create_directory, set_owner, write_random_pages
from .local_cluster import LocalCluster
from .outcomes import BugError, SetupError, assert_correct, log_step, poll_until, require_setup, wait_until
from .pauses import DebuggerPause, FaultPause
from .processes import (
    PAGESTAGE,
    ROOT_ID,
    TIMEOUT_EXIT_CODE,
    collect_output,
    is_done_within,
    read_process_file,
    run_in_background,
    run_program,
    run_tool,
    spawn_logged,
    spawn_program,
)
from .profiles import (
    CACHED_COMPUTE_SETTINGS,
    DEFAULT_PROFILE,
    DIRECTORY_PROFILE,
    DISK_PROFILE,
    IDLE_PROFILE,
    RETAINED_LOG_SETTINGS,
    SESSION_PROFILE,
    SMALL_LOG_SETTINGS,
    SMALL_SEGMENT_PROFILE,
    SMALL_STORE_SETTINGS,
    UNCACHED_COMPUTE_SETTINGS,
)
from .server import Server
from .site import Site
from .store import STORE_PORT, Store, get_compute_monitoring_address, get_store_group_id, get_store_host
from .volumes import ImageVolume, TmpfsVolume, keep_volumes_full, mount_store_disk
