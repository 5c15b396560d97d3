"""A standby is killed while it continues from the base copy, and its next start lacks the disk of a database, as after a
reboot. With the disk, it must then have all rows or refuse the start.

With --control the standby is killed after the refresh.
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
        primary.run_sql("CREATE EXTENSION pagestage", "CREATE DATABASE other OID 20000")
        primary.run_sql("CREATE TABLE accounts AS SELECT generate_series(1, 500) AS id", database="other")
        renew_base_copy(primary)
        standby.restore_directory("--standby", f"--tablespace-mapping={primary.tablespace}={standby.tablespace}")
        mount_point, disk = standby.data / "base/20000", standby.directory / "disk"
        mount_point.rename(disk)
        with mount_disk(standby, disk, create_directory(mount_point)):
            standby.start_server().stop_server()
            primary.run_sql("INSERT INTO accounts SELECT generate_series(501, 1000)", database="other")
            renew_base_copy(primary)
            if IS_CONTROL:
                standby.start_server()
            else:
                # The relation map of the shared catalogs is removed, and then unpacked after the databases.
                relation_map, deadline = standby.data / "global/pg_filenode.map", time.time() + 20
                standby.run_control("start", "-W")
                for is_expected in (False, True):
                    while relation_map.exists() != is_expected:
                        if time.time() > deadline:
                            raise HarnessError("the refresh was not observed")
                standby.kill_server()
                if not (standby.data / "pagestage/pagestage-incomplete").exists():
                    raise HarnessError("the kill followed the refresh")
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
