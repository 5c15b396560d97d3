"""A directory of a standby is the root of an ext4 file system, or a link to one, so it has root's `lost+found` with mode
700. The standby starts, stops, and falls behind the base copy. It must continue from the base copy, also if
the primary has the same layout, so that the base copy has that name too.

With --control the file system has no `lost+found`.
"""

from mounts_harness import *

VARIANTS = [
    {"pattern": "data/pg_wal", "is_link": True},
    {"pattern": "data/pg_wal"},
    {"pattern": "data/base"},
    {"pattern": "data/pg_xact"},
    {"pattern": "data"},
    {"pattern": "tablespace"},
    {"pattern": "data/base", "is_on_primary": True},
]


@contextlib.contextmanager
def move_to_ext4(server, pattern, is_link):
    path, image, source = server.directory / pattern, server.directory / "image", server.directory / "source"
    path.rename(source)
    mount_point = create_directory(server.directory / "mnt" if is_link else path)
    if is_link:
        path.symlink_to(mount_point)
    subprocess.run(["mkfs.ext4", "-q", image, "400M"], check=True, capture_output=True)
    subprocess.run(["mount", "-o", "loop", image, mount_point], check=True)
    try:
        subprocess.run(["cp", "-a", f"{source}/.", mount_point], check=True)
        if IS_CONTROL:
            (mount_point / "lost+found").rmdir()
        yield
    finally:
        server.kill_server()
        subprocess.run(["umount", "-l", mount_point], check=True)


def find_bug(pattern, is_link=False, is_on_primary=False):
    with start_testbed() as testbed, contextlib.ExitStack() as mounts:
        primary, standby = testbed.create_server("primary").initialize(), testbed.create_server("standby")
        primary.run_sql("CREATE EXTENSION pagestage")
        renew_base_copy(primary)
        standby.restore_directory("--standby", f"--tablespace-mapping={primary.tablespace}={standby.tablespace}")
        if is_on_primary:
            primary.stop_server()
            (primary.data / "pagestage/mount-points").unlink()
            mounts.enter_context(move_to_ext4(primary, pattern, is_link))
            primary.start_server()
        with move_to_ext4(standby, pattern, is_link):
            standby.start_server().stop_server()
            primary.run_sql("CREATE TABLE accounts TABLESPACE pg_default AS SELECT generate_series(1, 1000) AS id")
            renew_base_copy(primary)
            if not standby.try_start(60):
                return f"the start fails, and is_restarted={standby.try_start(60)}: {standby.list_errors()[-1]}"
            if "too far behind" not in standby.read_log():
                raise HarnessError("the standby has not continued from the base copy")
            row_count = standby.query_value("SELECT count(*) FROM accounts")
            return None if row_count == 1000 else f"row_count={row_count} of 1000"


run_main(lambda: run_variants(find_bug, VARIANTS))
