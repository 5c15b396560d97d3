"""The location of a tablespace is the root of an ext4 file system, so it has root's `lost+found` with mode 700. The
primary loses its machine, and is restored on a new one with the same layout. It must have all rows.

With --control the file systems have no `lost+found`.
"""

from mounts_harness import *


@contextlib.contextmanager
def mount_ext4(server, mount_point):
    image = server.directory / "image"
    subprocess.run(["mkfs.ext4", "-q", image, "64M"], check=True, capture_output=True)
    subprocess.run(["mount", "-o", "loop", image, mount_point], check=True)
    try:
        shutil.chown(mount_point, "nobody", "nogroup")
        if IS_CONTROL:
            (mount_point / "lost+found").rmdir()
        yield
    finally:
        server.kill_server()
        subprocess.run(["umount", "-l", mount_point], check=True)


def run_scenario():
    create_mount_namespace()
    with start_testbed() as testbed:
        primary = testbed.create_server("primary").initialize()
        location = primary.directory / "local"
        with mount_ext4(primary, create_directory(location)):
            primary.run_sql(
                "CREATE EXTENSION pagestage",
                f"CREATE TABLESPACE local LOCATION '{location}'",
                "CREATE TABLE accounts TABLESPACE local AS SELECT generate_series(1, 1000) AS id",
            )
            renew_base_copy(primary)
        primary.destroy_machine()
        with mount_ext4(primary, create_directory(location)):
            result = primary.restore_directory(check=False)
            if result.returncode != 0:
                return True, f"the restore exited with {result.returncode}: {result.stderr.splitlines()[-1]}"
            row_count = primary.start_server().query_value("SELECT count(*) FROM accounts")
            return row_count != 1000, f"row_count={row_count} of 1000"


run_main(run_scenario)
