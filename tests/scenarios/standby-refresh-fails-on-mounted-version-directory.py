"""A standby continues from the base copy. A tablespace's PG_17_* directory is a mount point, and its disk is mounted.

With --control the standby does not fall behind the base copy.
"""

import ctypes

from restore_harness import *

CLONE_NEWNS = 0x20000


def renew_base_copy(server):
    server.run_sql(
        "SELECT pg_logical_emit_message(true, '', repeat('x', 70000000))", "SELECT pg_switch_wal()", "CHECKPOINT"
    )
    statement = "SELECT value < 20e6 FROM pagestage_statistics WHERE name = 'restore_wal_bytes'"
    wait_until(lambda: server.query_value(statement), 60, "base copy")


def create_mount_namespace():
    if ctypes.CDLL(None).unshare(CLONE_NEWNS) != 0:
        raise HarnessError("cannot create a mount namespace; run as root")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)


@contextlib.contextmanager
def mount_disk(server, disk, mount_point):
    subprocess.run(["mount", "--bind", disk, mount_point], check=True)
    try:
        yield
    finally:
        server.kill_server()
        subprocess.run(["umount", "-l", mount_point], capture_output=True)


def run_scenario():
    create_mount_namespace()
    with start_testbed() as testbed:
        primary, standby = testbed.create_server("primary").initialize(), testbed.create_server("standby")
        location, standby_location = create_directory(primary.directory / "local"), standby.directory / "local"
        primary.run_sql(
            "CREATE EXTENSION pagestage",
            f"CREATE TABLESPACE local LOCATION '{location}'",
            "CREATE TABLE accounts TABLESPACE local AS SELECT generate_series(1, 1000) AS id",
        )
        renew_base_copy(primary)
        standby.restore_directory(
            "--standby",
            f"--tablespace-mapping={primary.tablespace}={standby.tablespace}",
            f"--tablespace-mapping={location}={standby_location}",
        )
        mount_point, disk = next(standby_location.glob("PG_*")), standby.directory / "disk"
        mount_point.rename(disk)
        with mount_disk(standby, disk, create_directory(mount_point)):
            standby.start_server().stop_server()
        primary.run_sql("INSERT INTO accounts SELECT generate_series(1001, 2000)")
        if not IS_CONTROL:
            renew_base_copy(primary)
        with mount_disk(standby, disk, mount_point):
            if not standby.try_start(20) and not standby.try_start(20):
                return True, f"every start fails, first with: {standby.list_errors()[0]}"
            row_count = standby.query_value("SELECT count(*) FROM accounts")
            return row_count != 2000, f"row_count={row_count} of 2000"


run_main(run_scenario)
