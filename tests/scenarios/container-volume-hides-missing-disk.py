"""A standby's directory is a container's volume: each start bind-mounts a host directory on it, which is itself the
mount point of a disk. The standby falls behind the base copy, and its start must be refused while the host lacks that
disk. With the disk, it must have all rows.

With --control the host always has the disk.
"""

from mounts_harness import *

VARIANTS = [
    {"pattern": "local/PG_*/20000"},
    {"pattern": "data/pg_xact"},
    {"pattern": "data/base", "has_kill": True},
    {"pattern": "data/base/20000", "has_new_database": True},
]


def create_database(primary, pattern):
    tablespace = "local" if pattern.startswith("local") else "pg_default"
    primary.run_sql("CREATE DATABASE shop OID 20000")
    statement = f"CREATE TABLE accounts TABLESPACE {tablespace} AS SELECT generate_series(1, 1000) AS id"
    primary.run_sql(statement, database="shop")


def interrupt_refresh(standby):
    """Kills the standby after its refresh has begun, and before it has removed the database's files."""
    marker, deadline = standby.data / "pagestage/pagestage-incomplete", time.time() + 20
    # They prolong the removal of the directories that precede `base`.
    for directory in (next(standby.tablespace.glob("PG_*")) / "pgsql_tmp", standby.data / "pg_wal/leftovers"):
        create_directory(directory)
        for index in range(50000):
            (directory / f"pgsql_tmp1.{index}").touch()
    standby.run_control("start", "-W")
    while not marker.exists():
        if time.time() > deadline:
            raise HarnessError("the refresh was not observed")
    standby.kill_server()


def find_bug(pattern, has_kill=False, has_new_database=False):
    with start_testbed() as testbed:
        primary, standby = testbed.create_server("primary").initialize(), testbed.create_server("standby")
        location = create_directory(primary.directory / "local")
        primary.run_sql("CREATE EXTENSION pagestage", f"CREATE TABLESPACE local LOCATION '{location}'")
        if not has_new_database:
            create_database(primary, pattern)
        renew_base_copy(primary)
        standby.restore_directory(
            "--standby",
            f"--tablespace-mapping={primary.tablespace}={standby.tablespace}",
            f"--tablespace-mapping={location}={standby.directory / 'local'}",
        )
        disk, host_directory = standby.directory / "disk", create_directory(standby.directory / "host")
        if has_new_database:
            create_database(primary, pattern)
            create_directory(disk)
            volume = create_directory(standby.directory / pattern)
        else:
            volume = next(standby.directory.glob(pattern))
            volume.rename(disk)
            create_directory(volume)

        @contextlib.contextmanager
        def mount_volume(has_disk):
            with mount_disk(standby, disk, host_directory) if has_disk else contextlib.nullcontext():
                with mount_disk(standby, host_directory, volume):
                    yield

        with mount_volume(has_disk=True):
            standby.start_server().stop_server()
        primary.run_sql("INSERT INTO accounts SELECT generate_series(1001, 2000)", database="shop")
        renew_base_copy(primary)
        if has_kill:
            with mount_volume(has_disk=True):
                interrupt_refresh(standby)
        with mount_volume(has_disk=IS_CONTROL):
            if is_accepted := standby.try_start(60):
                standby.stop_server()
        with mount_volume(has_disk=True):
            if not standby.try_start(60):
                return f"the start with the disk is refused: {standby.list_errors()[-1]}"
            primary.destroy_machine()
            standby.run_control("promote")
            try:
                row_count = standby.query_value("SELECT count(*) FROM accounts", database="shop")
            except psycopg.Error as error:
                return f"the promoted standby has lost the database: {' '.join(str(error).split())}"
            is_correct = row_count == 2000 and is_accepted == IS_CONTROL
            return None if is_correct else f"is_accepted={is_accepted}, and row_count={row_count} of 2000"


run_main(lambda: run_variants(find_bug, VARIANTS))
