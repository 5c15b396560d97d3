"""A disk is mounted at each depth below a standby's directories. The standby first runs without it, and is killed in
a refresh. It must never take the files of the disk, or those in the mount point, as current after it has used the
others. The same holds after its promotion.

With --control no start lacks a disk.
"""

import ctypes

from restore_harness import *

CLONE_NEWNS = 0x20000
# The encoding of pagestage_fault::Rule::once(Action::Pause). The process appends its ID on arrival.
PAUSE_RULE = bytes([0, 0, 0, 1]).ljust(64, b"\0")
MOUNT_PATTERNS = ["local/PG_*/5", "local/PG_*", "data/base/5", "data/base", "data/pg_xact", "data/pg_multixact/offsets"]


def insert_row(primary):
    primary.run_sql("INSERT INTO in_base VALUES (1)", "INSERT INTO in_tablespace VALUES (1)")
    return count_rows(primary)


def count_rows(server):
    return server.run_sql("SELECT (SELECT count(*) FROM in_base), (SELECT count(*) FROM in_tablespace)")


def renew_base_copy(server):
    server.run_sql(
        "SELECT pg_logical_emit_message(true, '', repeat('x', 70000000))", "SELECT pg_switch_wal()", "CHECKPOINT"
    )
    statement = "SELECT value < 20e6 FROM pagestage_statistics WHERE name = 'restore_wal_bytes'"
    wait_until(lambda: server.query_value(statement), 60, "base copy")


def interrupt_refresh(standby, fault_name):
    pause_path = Path(os.environ["PAGESTAGE_FAULT_DIR"]) / fault_name
    pause_path.write_bytes(PAUSE_RULE)
    shutil.chown(pause_path, "nobody", "nogroup")
    standby.run_control("start", "-W")
    wait_until(lambda: pause_path.stat().st_size > len(PAUSE_RULE), 60, fault_name)
    standby.kill_server()
    pause_path.unlink()


def move_to_disk(server, pattern):
    mount_point, disk = next(server.directory.glob(pattern)), server.directory / "disk"
    mount_point.rename(disk)
    return disk, create_directory(mount_point)


@contextlib.contextmanager
def mount_disk(server, disk, mount_point):
    subprocess.run(["mount", "--bind", disk, mount_point], check=True)
    try:
        yield
    finally:
        server.kill_server()
        subprocess.run(["umount", "-l", mount_point], capture_output=True)


def is_start_refused(server, message):
    return not server.try_start(60) and message in server.list_errors()[-1]


def find_standby_bug(primary, standby, pattern):
    disk, mount_point = move_to_disk(standby, pattern)
    expected = insert_row(primary)
    renew_base_copy(primary)
    if not IS_CONTROL:
        # No start has seen the disk, so this one fills the mount point.
        standby.start_server().stop_server()
    with mount_disk(standby, disk, mount_point):
        for fault_name in ("postgres.standby.files_removed", "postgres.standby.refreshed"):
            interrupt_refresh(standby, fault_name)
        if (counts := count_rows(standby.start_server())) != expected:
            return f"with the disk, counts={counts} and expected={expected}"
        standby.stop_server()
        refresh_count = standby.read_log().count("too far behind")
        if standby.start_server().read_log().count("too far behind") != refresh_count:
            return "a start with the same disk has refreshed again"
    if not IS_CONTROL and not is_start_refused(standby, "was a mount point"):
        return "the start has accepted the old files in the mount point"
    return None


def find_primary_bug(primary, standby):
    expected = count_rows(primary)
    disk, mount_point = move_to_disk(standby, MOUNT_PATTERNS[0])
    renew_base_copy(primary)
    standby.start_server()
    with mount_disk(standby, disk, mount_point):
        standby.run_control("promote", "-W")
        wait_until(lambda: "promotion is refused" in standby.read_log(), 60, "refusal of the promotion")
    primary.destroy_machine()
    standby.start_server().run_control("promote")
    standby.stop_server()
    with mount_disk(standby, disk, mount_point):
        if not is_start_refused(standby, "has run without the disk"):
            return "the promoted server has accepted the old disk"
    shutil.rmtree(disk)
    with mount_disk(standby, *move_to_disk(standby, MOUNT_PATTERNS[0])):
        (standby.data / "pagestage/mount-points").unlink()
        if (counts := count_rows(standby.start_server())) != expected:
            return f"after a move of the files, counts={counts} and expected={expected}"
    return None


def run_scenario():
    if ctypes.CDLL(None).unshare(CLONE_NEWNS) != 0:
        raise HarnessError("cannot create a mount namespace; run as root")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    with start_testbed() as testbed:
        primary = testbed.create_server("primary").initialize()
        location = create_directory(primary.directory / "local")
        primary.run_sql(
            "CREATE EXTENSION pagestage",
            f"CREATE TABLESPACE local LOCATION '{location}'",
            "CREATE TABLE in_base (id int)",
            "CREATE TABLE in_tablespace (id int) TABLESPACE local",
        )
        renew_base_copy(primary)
        os.environ["PAGESTAGE_FAULT_DIR"] = str(create_directory(testbed.root / "faults"))

        def restore_standby():
            standby = testbed.create_server(f"standby-{len(testbed.servers)}")
            standby.restore_directory(
                "--standby",
                f"--tablespace-mapping={primary.tablespace}={standby.tablespace}",
                f"--tablespace-mapping={location}={standby.directory / 'local'}",
            )
            return standby

        for pattern in MOUNT_PATTERNS:
            if bug := find_standby_bug(primary, restore_standby(), pattern):
                return True, f"mount point {pattern}: {bug}"
        bug = None if IS_CONTROL else find_primary_bug(primary, restore_standby())
        return bug is not None, bug or "every start has the current files or is refused"


run_main(run_scenario)
