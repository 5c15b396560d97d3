"""A standby's `pg_xact` is a link to a subdirectory of a disk, and each boot creates that subdirectory if it is missing,
as systemd-tmpfiles or a container's entry point does. The standby falls behind the base copy, and starts once without
the disk. With the disk, it must have all rows after a promotion.

With --control the disk is always mounted.
"""

from mounts_harness import *


def run_scenario():
    create_mount_namespace()
    with start_testbed() as testbed:
        primary, standby = testbed.create_server("primary").initialize(), testbed.create_server("standby")
        primary.run_sql("CREATE EXTENSION pagestage", "CREATE TABLE accounts (id int) TABLESPACE pagestage")
        primary.run_sql("INSERT INTO accounts SELECT generate_series(1, 1000)")
        renew_base_copy(primary)
        standby.restore_directory("--standby", f"--tablespace-mapping={primary.tablespace}={standby.tablespace}")
        disk, mount_point = (create_directory(standby.directory / name) for name in ("disk", "mnt"))
        (standby.data / "pg_xact").rename(disk / "pg_xact")
        (standby.data / "pg_xact").symlink_to(mount_point / "pg_xact")

        @contextlib.contextmanager
        def boot_machine(has_disk):
            with mount_disk(standby, disk, mount_point) if has_disk else contextlib.nullcontext():
                create_directory(mount_point / "pg_xact")
                yield

        with boot_machine(has_disk=True):
            standby.start_server().stop_server()
        primary.run_sql("INSERT INTO accounts SELECT generate_series(1001, 2000)")
        renew_base_copy(primary)
        with boot_machine(has_disk=IS_CONTROL):
            if is_accepted := standby.try_start(60):
                standby.stop_server()
        with boot_machine(has_disk=True):
            standby.start_server()
            primary.destroy_machine()
            standby.run_control("promote")
            row_count = standby.query_value("SELECT count(*) FROM accounts")
            return row_count != 2000, f"is_accepted={is_accepted}, and row_count={row_count} of 2000"


run_main(run_scenario)
