"""A standby's tablespace location is a mount point. While the standby is stopped, the primary drops that tablespace and
creates another at the same location. The standby's start must be refused without the disk. With the disk, and after
its promotion, it must have all rows.

With --control no start lacks the disk.
"""

from mounts_harness import *

VARIANTS = [{"is_replayed": False, "has_refresh": False}, {"is_replayed": True, "has_refresh": True}]


def create_accounts(primary, location):
    primary.run_sql(
        f"CREATE TABLESPACE local LOCATION '{location}'",
        "CREATE TABLE accounts TABLESPACE local AS SELECT generate_series(1, 1000) AS id",
    )


def run_without_new_wal(primary, standby):
    """Starts `standby`, and stops it after a restartpoint. Returns False if the start is refused."""
    primary.run_sql("CHECKPOINT", "SELECT pg_logical_emit_message(true, '', '')")
    if not standby.try_start(60):
        return False
    standby.run_sql("CHECKPOINT")
    standby.stop_server()
    return True


def find_bug(is_replayed, has_refresh):
    """With `is_replayed`, the running standby creates the first tablespace. Otherwise its restore does."""
    with start_testbed() as testbed:
        primary, standby = testbed.create_server("primary").initialize(), testbed.create_server("standby")
        location = create_directory(primary.directory / "local")
        primary.run_sql("CREATE EXTENSION pagestage")
        if not is_replayed:
            create_accounts(primary, location)
        renew_base_copy(primary)
        disk, mount_point = create_directory(standby.directory / "disk"), create_directory(standby.directory / "local")
        with mount_disk(standby, disk, mount_point):
            standby.restore_directory(
                "--standby",
                f"--tablespace-mapping={primary.tablespace}={standby.tablespace}",
                f"--tablespace-mapping={location}={mount_point}",
            )
            if is_replayed:
                standby.start_server()
                create_accounts(primary, location)
                statement = "SELECT to_regclass('accounts') IS NOT NULL"
                wait_until(lambda: standby.query_value(statement), 60, "replay")
                standby.stop_server()

        primary.run_sql("DROP TABLE accounts", "DROP TABLESPACE local")
        create_accounts(primary, location)
        if has_refresh:
            renew_base_copy(primary)
        with mount_disk(standby, disk, mount_point) if IS_CONTROL else contextlib.nullcontext():
            is_accepted = run_without_new_wal(primary, standby)

        with mount_disk(standby, disk, mount_point):
            if not standby.try_start(60):
                return f"the start with the disk is refused: {standby.list_errors()[-1]}"
            primary.run_sql("INSERT INTO accounts VALUES (1001)")
            primary.destroy_machine()
            standby.run_control("promote")
            row_count = standby.query_value("SELECT count(*) FROM accounts")
            renew_base_copy(standby)
        restored = testbed.create_server("restored")
        restored.restore_directory(
            f"--tablespace-mapping={standby.tablespace}={restored.tablespace}",
            f"--tablespace-mapping={mount_point}={restored.directory / 'local'}",
        )
        restored_count = restored.start_server().query_value("SELECT count(*) FROM accounts")
        summary = f"is_accepted={is_accepted}, row_count={row_count} and restored_count={restored_count} of 1001"
        return None if (is_accepted, row_count, restored_count) == (IS_CONTROL, 1001, 1001) else summary


run_main(lambda: run_variants(find_bug, VARIANTS))
