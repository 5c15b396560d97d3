"""A primary and a standby have `pg_subtrans` on tmpfs. PostgreSQL rebuilds that directory at each start. Both servers
stop cleanly, and each gets a new tmpfs, as at a reboot. Both must start again.

With --control each keeps its tmpfs, and only the files in it are deleted.
"""

from mounts_harness import *


def mount_tmpfs(path):
    owner = path.stat()
    options = f"mode=700,uid={owner.st_uid},gid={owner.st_gid}"
    subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", path], check=True)


def unmount_directory(path):
    subprocess.run(["umount", "-l", path], check=True)


def run_scenario():
    create_mount_namespace()
    with start_testbed() as testbed, contextlib.ExitStack() as mounts:
        primary, standby = testbed.create_server("primary").run_initdb(), testbed.create_server("standby")
        mount_tmpfs(primary.data / "pg_subtrans")
        mounts.callback(unmount_directory, primary.data / "pg_subtrans")
        primary.enable_extension().start_server().create_tablespace()
        standby.restore_directory("--standby", f"--tablespace-mapping={primary.tablespace}={standby.tablespace}")
        mount_tmpfs(standby.data / "pg_subtrans")
        mounts.callback(unmount_directory, standby.data / "pg_subtrans")
        standby.start_server()
        errors = {}
        for server in (standby, primary):
            server.stop_server()
            path = server.data / "pg_subtrans"
            if IS_CONTROL:
                for file_path in path.iterdir():
                    file_path.unlink()
            else:
                unmount_directory(path)
                mount_tmpfs(path)
            if not server.try_start(60):
                errors[server.directory.name] = server.list_errors()[-1]
        return bool(errors), f"refused starts: {errors}"


run_main(run_scenario)
