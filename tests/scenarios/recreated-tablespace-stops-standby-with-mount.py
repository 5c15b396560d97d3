"""A standby's PG_17_* directory of a tablespace is a mount point. The primary drops the tablespace, and creates another at
the same location. The standby must replay that.

With --control the standby has no mount point.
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
        primary.run_sql(create_tablespace)
        standby.restore_directory(
            "--standby",
            f"--tablespace-mapping={primary.tablespace}={standby.tablespace}",
            f"--tablespace-mapping={location}={standby.directory / 'local'}",
        )
        standby.start_server().stop_server()
        (standby.data / "pagestage/mount-points").unlink(missing_ok=True)
        with contextlib.nullcontext() if IS_CONTROL else move_to_disk(standby, "local/PG_*"):
            standby.start_server()
            primary.run_sql(
                "DROP TABLESPACE local", create_tablespace, "CREATE TABLE accounts TABLESPACE local AS SELECT 1"
            )
            wait_until(lambda: not (standby.data / "postmaster.pid").exists() or count_rows(standby), 60, "replay")
            if count_rows(standby):
                return False, "the standby has replayed the new tablespace"
            return (
                True,
                f"the standby has stopped, and is_restarted={standby.try_start(30)}: {standby.list_errors()[-1]}",
            )


run_main(run_scenario)
