"""A standby with a tablespace mapping is promoted, stores its base copy, and loses its machine. The server is restored
without a mapping. Before its first start, the operator moves a tablespace by its link to the first primary's path. Later
a new tablespace gets the vacated path and a database. After the loss of that machine, a restore must have all rows.

With --control the tablespace is moved to a third path.
"""

from mounts_harness import *


def run_scenario():
    with start_testbed() as testbed:
        first, second = testbed.create_server("first").initialize(), testbed.create_server("second")
        first_disk, second_disk = create_directory(first.directory / "local"), second.directory / "local"
        first.run_sql(
            f"CREATE TABLESPACE old_space LOCATION '{first_disk}'", "CREATE DATABASE app TABLESPACE old_space"
        )
        first.run_sql("CREATE TABLE items AS SELECT generate_series(1, 1000)", database="app")
        first.run_sql("CREATE EXTENSION pagestage")
        renew_base_copy(first)
        second.restore_directory(
            "--standby",
            f"--tablespace-mapping={first.tablespace}={second.tablespace}",
            f"--tablespace-mapping={first_disk}={second_disk}",
        )
        second.start_server()
        first.destroy_machine()
        second.run_control("promote")
        second.run_sql("CHECKPOINT")
        wait_until(lambda: not (second.data / "pagestage/tablespace-mapping").exists(), 60, "base copy")
        second.destroy_machine()

        # Maps nothing.
        second.restore_directory()
        for link in list((second.data / "pg_tblspc").iterdir()):
            source = link.readlink()
            target = first.directory / (source.name + ("-other" if IS_CONTROL else ""))
            source.rename(target)
            link.unlink()
            link.symlink_to(target)
        second.start_server()
        second.run_sql("CHECKPOINT")
        time.sleep(3)
        second.run_sql(
            f"CREATE TABLESPACE new_space LOCATION '{create_directory(second_disk)}'",
            "ALTER DATABASE app SET TABLESPACE new_space",
        )
        second.run_sql("INSERT INTO items VALUES (0)", database="app")
        second.destroy_machine()
        first.destroy_machine()
        result = second.restore_directory(check=False)
        if result.returncode != 0:
            return True, f"the restore fails: {result.stderr.strip()}"
        if not second.try_start(60):
            return True, f"the restored server does not start: {second.list_errors()[-1]}"
        row_count = second.query_value("SELECT count(*) FROM items", database="app")
        return row_count != 1001, f"row_count={row_count} of 1001"


run_main(run_scenario)
