"""A standby's local WAL creates a database, whose directory then becomes a mount point. The standby falls behind the base
copy, and starts once without that disk. With the disk, it must have all rows or refuse the start.

With --control a checkpoint follows the creation.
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
        primary.run_sql("CREATE EXTENSION pagestage")
        renew_base_copy(primary)
        standby.restore_directory("--standby", f"--tablespace-mapping={primary.tablespace}={standby.tablespace}")
        primary.run_sql("CREATE DATABASE other OID 20000")
        if IS_CONTROL:
            primary.run_sql("CHECKPOINT")
        primary.run_sql("CREATE TABLE accounts AS SELECT generate_series(1, 1000) AS id", database="other")
        standby.start_server().stop_server()
        mount_point, disk = standby.data / "base/20000", standby.directory / "disk"
        mount_point.rename(disk)
        create_directory(mount_point)
        primary.run_sql("INSERT INTO accounts SELECT generate_series(1001, 2000)", database="other")
        renew_base_copy(primary)
        if standby.try_start(20):
            standby.stop_server()
        with mount_disk(standby, disk, mount_point):
            if not standby.try_start(20):
                return False, f"the start with the disk is refused: {standby.list_errors()[-1]}"
            primary.destroy_machine()
            standby.run_control("promote")
            try:
                row_count = standby.query_value("SELECT count(*) FROM accounts", database="other")
            except psycopg.Error as error:
                return True, f"the promoted standby has lost the database: {' '.join(str(error).split())}"
            return row_count != 2000, f"the promoted standby has row_count={row_count} of 2000"


run_main(run_scenario)
