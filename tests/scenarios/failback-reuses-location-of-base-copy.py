"""A standby with a tablespace mapping is promoted, and the old primary is restored as its standby, at its own paths.
After a failback, the primary creates a tablespace at the path that the other server used, and moves a database there.
Its machine is then lost. A restore must have all rows.

With --control the tablespace has another path.
"""

import shutil
import time

from operations_harness import Server, Site, create_directory, require, run_pagestage, run_test, wait_until


def remove_server(server, *directories):
    server.run_control("-m", "immediate", "stop")
    shutil.rmtree(server.data, ignore_errors=True)
    for directory in directories:
        shutil.rmtree(directory)
        create_directory(directory)


def run_scenario(testbed, is_control):
    site = Site(testbed)
    for index in range(3):
        site.start_node(f"store-{index}")
    require(site.wait_until_healthy(), "the store is not healthy")
    cluster = site.directory / "compute-0"

    def restore_server(server, *flags):
        result = run_pagestage(
            "postgres", "restore", "--cluster", cluster, "--database", 0, "--pgdata", server.data, *flags
        )
        if result.returncode == 0:
            server.append_settings(f"unix_socket_directories = '{server.directory}'")
        return result

    first = Server(testbed, cluster, "first").initialize()
    first_disk, second_disk, other_disk = (
        create_directory(testbed.root / name) for name in ["first-disk", "second-disk", "other-disk"]
    )
    first.run_sql(f"CREATE TABLESPACE old_space LOCATION '{first_disk}'", "CREATE DATABASE app TABLESPACE old_space")
    first.run_sql("CREATE TABLE items AS SELECT generate_series(1, 1000) key", database="app")
    first.run_sql("CREATE TABLE filler AS SELECT generate_series(1, 900000) key", "DROP TABLE filler", "CHECKPOINT")
    time.sleep(4)
    second = Server(
        testbed, cluster, "second", primary=first, restore_flags=["--tablespace-mapping", f"{first_disk}={second_disk}"]
    )
    second.run_control("start", check=True)
    # The promotion's spread checkpoint then has buffers to write, so the base copy follows the restore below.
    first.run_sql("CREATE TABLE recent AS SELECT generate_series(1, 100000) key")
    second.run_control("promote", check=True)
    remove_server(first, first.tablespace, first_disk)
    require(restore_server(first, "--standby").returncode == 0, "the old primary was not restored as a standby")
    first.run_control("start", check=True)
    second.run_sql("CHECKPOINT")
    require(
        wait_until(lambda: not (second.data / "pagestage/tablespace-mapping").exists(), 30),
        "no base copy followed the promotion",
    )

    first.run_control("promote", check=True)
    remove_server(second, second.tablespace, second_disk)
    first.run_sql("CHECKPOINT")
    statement = f"CREATE TABLESPACE new_space LOCATION '{other_disk if is_control else second_disk}'"
    if not wait_until(lambda: first.try_sql(statement).returncode == 0, 60):
        return True, "the location is still refused 60 s after the checkpoint"
    first.run_sql("ALTER DATABASE app SET TABLESPACE new_space")
    first.run_sql("INSERT INTO items VALUES (0)", "CHECKPOINT", database="app")
    time.sleep(5)

    def restore_and_count(*flags):
        """Returns the row count, or the error."""
        remove_server(first, first.tablespace, second.tablespace, first_disk, second_disk, other_disk)
        result = restore_server(first, *flags)
        if result.returncode != 0:
            return f"restore: {result.stderr.strip()}"
        if first.run_control("start").returncode != 0:
            return (
                "start: "
                + [
                    line
                    for line in first.read_log().splitlines()
                    if ("FATAL" in line or "PANIC" in line) and "the database system" not in line
                ][-1]
            )
        result = first.try_sql("SELECT count(*) FROM items", database="app")
        return (result.stdout + result.stderr).strip()

    mapping = ["--tablespace-mapping", f"{second_disk}={first_disk}"]
    results = [restore_and_count()]
    if results[-1] != "1001":
        results.append(restore_and_count(*mapping))
    return "1001" not in results, f"rows after a restore without, and then with a mapping (expected 1001): {results}"


run_test(run_scenario)
