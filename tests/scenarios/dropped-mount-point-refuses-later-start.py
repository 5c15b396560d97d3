"""A database's directory in a tablespace is a mount point. The operator unmounts it, drops the tablespace, and restarts
the server, which succeeds. A later tablespace at that location has no mount point. The server must survive a crash of
one backend.

With --control the later tablespace has another location.
"""

from mounts_harness import *


def create_accounts(server, location):
    server.run_sql(
        f"CREATE TABLESPACE local LOCATION '{create_directory(location)}'",
        "CREATE TABLE accounts TABLESPACE local AS SELECT 1",
    )


def is_ready(server):
    with contextlib.suppress(psycopg.OperationalError):
        return server.query_value("SELECT true")


def run_scenario():
    create_mount_namespace()
    with start_testbed() as testbed:
        server = testbed.create_server("primary").initialize()
        create_accounts(server, server.directory / "local")
        server.stop_server()
        (server.data / "pagestage/mount-points").unlink(missing_ok=True)
        with move_to_disk(server, "local/PG_*/5") as mount_point:
            server.start_server().run_sql("DROP TABLE accounts", "CHECKPOINT")
            subprocess.run(["umount", "-l", mount_point], check=True)
            server.run_sql("DROP TABLESPACE local")
            server.stop_server()
        create_accounts(server.start_server(), server.directory / ("other" if IS_CONTROL else "local"))
        connection = server.open_connection()
        os.kill(connection.info.backend_pid, signal.SIGKILL)
        wait_until(lambda: "reinitializing" in server.read_log(), 60, "reset")
        pid_file = server.data / "postmaster.pid"
        wait_until(lambda: not pid_file.exists() or is_ready(server), 60, "end of the recovery")
        errors = [line for line in server.list_errors() if "pagestage" in line]
        return not pid_file.exists(), f"is_running={pid_file.exists()}; errors={errors}"


run_main(run_scenario)
