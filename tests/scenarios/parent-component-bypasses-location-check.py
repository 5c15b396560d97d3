"""A promoted standby creates a tablespace at the previous primary's location, written with `..` or through a symbolic
link, before its first base copy. The statement must be refused, or a restore after the loss of the machine must give each
tablespace its own directory.

With --control the statement has the plain path.
"""

from mounts_harness import *


def run_scenario():
    with start_testbed() as testbed:
        first, second = testbed.create_server("first").initialize(), testbed.create_server("second")
        location = create_directory(first.directory / "local")
        first.run_sql("CREATE EXTENSION pagestage", f"CREATE TABLESPACE old_space LOCATION '{location}'")
        first.run_sql("CREATE TABLE items TABLESPACE old_space AS SELECT generate_series(1, 1000)")
        renew_base_copy(first)
        second.restore_directory(
            "--standby",
            f"--tablespace-mapping={first.tablespace}={second.tablespace}",
            f"--tablespace-mapping={location}={second.directory / 'local'}",
        )
        second.start_server()
        # The promotion's spread checkpoint then has buffers to write.
        first.run_sql("CREATE TABLE recent AS SELECT generate_series(1, 100000)")
        first.destroy_machine()
        second.run_control("promote")
        create_directory(location)
        alias = testbed.root / "alias"
        alias.symlink_to(location)
        # The server removes `..` without reading the file system, so `missing` need not exist.
        for path in [location] if IS_CONTROL else [f"{location}/missing/../../local", alias]:
            try:
                second.run_sql(f"CREATE TABLESPACE new_space LOCATION '{path}'")
                break
            except psycopg.Error as error:
                assert "base copy" in str(error), error
        else:
            return False, "each path is refused"
        second.run_sql("CREATE TABLE later TABLESPACE new_space AS SELECT 1")
        second.destroy_machine()
        first.destroy_machine()
        second.restore_directory()
        if not second.try_start(60):
            return True, f"the restored server does not start: {second.list_errors()[-1]}"
        targets = [link.resolve() for link in (second.data / "pg_tblspc").iterdir()]
        return len(set(targets)) < len(targets), f"{path} is accepted, and the restore has tablespaces at {targets}"


run_main(run_scenario)
