"""A standby's PG_17_* directory of a tablespace is a mount point, and the primary drops that tablespace. The standby
starts once without the unused disk, and then with it. The primary creates another tablespace at the same location. The
standby must replay that, and its next start must not take the disk for a new one.

With --control the disk is mounted at each start.
"""

from mounts_harness import *


def count_rows(server):
    with contextlib.suppress(psycopg.Error):
        return server.query_value("SELECT count(*) FROM accounts")


def run_scenario():
    create_mount_namespace()
    with start_testbed() as testbed:
        primary, standby = testbed.create_server("primary").initialize(), testbed.create_server("standby")
        location = create_directory(primary.directory / "local")
        create_tablespace = f"CREATE TABLESPACE local LOCATION '{location}'"
        primary.run_sql("CREATE EXTENSION pagestage", create_tablespace)
        renew_base_copy(primary)
        standby.restore_directory(
            "--standby",
            f"--tablespace-mapping={primary.tablespace}={standby.tablespace}",
            f"--tablespace-mapping={location}={standby.directory / 'local'}",
        )
        with move_to_disk(standby, "local/PG_*") as mount_point:
            standby.start_server()
            primary.run_sql(
                "DROP TABLESPACE local", "CHECKPOINT", "CREATE TABLE marker TABLESPACE pg_default AS SELECT 1"
            )
            statement = "SELECT count(*) FROM pg_class WHERE relname = 'marker'"
            wait_until(lambda: standby.query_value(statement), 60, "replay of the drop")
            standby.stop_server()
        disk = standby.directory / "disk"
        with mount_disk(standby, disk, mount_point) if IS_CONTROL else contextlib.nullcontext():
            standby.start_server().stop_server()
        with mount_disk(standby, disk, mount_point):
            standby.start_server()
            primary.run_sql(create_tablespace, "CREATE TABLE accounts TABLESPACE local AS SELECT 1")
            wait_until(lambda: not (standby.data / "postmaster.pid").exists() or count_rows(standby), 60, "replay")
            if count_rows(standby):
                standby.stop_server()
                standby.start_server()
                is_refreshed = "has run without the disk" in standby.read_log()
                return is_refreshed, f"the standby has replayed the new tablespace, and is_refreshed={is_refreshed}"
            is_restarted = standby.try_start(30)
            return True, f"the standby has stopped, and is_restarted={is_restarted}: {standby.list_errors()[-1]}"


run_main(run_scenario)
