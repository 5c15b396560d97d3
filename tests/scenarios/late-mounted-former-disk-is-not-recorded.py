"""A standby's PG_17_* directory of a dropped tablespace is a mount point. The standby starts without that unused disk,
which is mounted afterwards. The primary creates another tablespace at the location, and the standby replays it onto the
disk. The next start lacks the disk again. It must be refused, or the promoted standby and a restore must have all rows.

With --control the standby is restarted once after the mount.
"""

from mounts_harness import *


def count_rows(server):
    try:
        return server.query_value("SELECT count(*) FROM accounts")
    except psycopg.Error as error:
        return str(error).splitlines()[0]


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

        def wait_for_restartpoint():
            primary.run_sql("CHECKPOINT")
            position = primary.query_value("SELECT pg_logical_emit_message(true, '', '')")
            wait_until(lambda: standby.query_value(f"SELECT pg_last_wal_replay_lsn() >= '{position}'"), 60, "replay")
            standby.run_sql("CHECKPOINT")

        with move_to_disk(standby, "local/PG_*") as mount_point:
            standby.start_server()
            primary.run_sql("DROP TABLESPACE local")
            wait_for_restartpoint()
            standby.stop_server()
        disk = standby.directory / "disk"
        standby.start_server()
        with mount_disk(standby, disk, mount_point):
            if IS_CONTROL:
                standby.stop_server()
                standby.start_server()
            primary.run_sql(
                create_tablespace, "CREATE TABLE accounts TABLESPACE local AS SELECT generate_series(1, 1000)"
            )
            wait_until(
                lambda: not (standby.data / "postmaster.pid").exists() or count_rows(standby) == 1000, 60, "replay"
            )
            if count_rows(standby) != 1000:
                return True, f"the standby has refused the tablespace: {standby.list_errors()[-1]}"
            wait_for_restartpoint()
            standby.stop_server()
        if not standby.try_start(60):
            return False, f"the start without the disk is refused: {standby.list_errors()[-1]}"
        # The record has a full-page image of the last page, so redo creates the file.
        primary.run_sql("INSERT INTO accounts VALUES (1001)")
        wait_for_restartpoint()
        counts = {"standby": count_rows(standby)}
        primary.destroy_machine()
        standby.run_control("promote")
        standby.run_sql("CHECKPOINT")
        wait_until(lambda: not (standby.data / "pagestage/tablespace-mapping").exists(), 60, "base copy")
        counts["promoted"] = count_rows(standby)
        standby.destroy_machine()
        standby.restore_directory()
        counts["restored"] = count_rows(standby.start_server())
        return set(counts.values()) != {1001}, f"the start without the disk is accepted; expected 1001 rows: {counts}"


run_main(run_scenario)
