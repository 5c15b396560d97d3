"""The primary moves a tablespace by its link, and creates another at the old location. A restore with a mapping for each
location must either give a server that starts, or fail and leave the primary running.

With --control the second tablespace has a new location.
"""

from restore_harness import *


def renew_base_copy(server):
    server.run_sql(
        "SELECT pg_logical_emit_message(true, '', repeat('x', 70000000))", "SELECT pg_switch_wal()", "CHECKPOINT"
    )
    statement = "SELECT value < 20e6 FROM pagestage_statistics WHERE name = 'restore_wal_bytes'"
    wait_until(lambda: server.query_value(statement), 60, "base copy")


def reuse_location(primary):
    """Moves the tablespace `first` by its link while the server is stopped, and creates `second` at its location."""
    location, moved = create_directory(primary.directory / "disk"), primary.directory / "moved"
    primary.run_sql(f"CREATE TABLESPACE first LOCATION '{location}'", "CREATE DATABASE other TABLESPACE first")
    primary.run_sql("CREATE TABLE accounts AS SELECT generate_series(1, 1000) AS id", database="other")
    oid = primary.query_value("SELECT oid FROM pg_tablespace WHERE spcname = 'first'")
    primary.stop_server()
    location.rename(moved)
    link = primary.data / f"pg_tblspc/{oid}"
    link.unlink()
    link.symlink_to(moved)
    primary.start_server()
    second_location = create_directory(primary.directory / "second" if IS_CONTROL else location)
    primary.run_sql(f"CREATE TABLESPACE second LOCATION '{second_location}'")


def check_accounts(server):
    if not server.try_start(40):
        return True, f"the start fails: {server.list_errors()[0]}"
    try:
        row_count = server.query_value("SELECT count(*) FROM accounts", database="other")
    except psycopg.Error as error:
        return True, f"the database is lost: {' '.join(str(error).split())}"
    return row_count != 1000, f"row_count={row_count} of 1000"


def run_scenario():
    with start_testbed() as testbed:
        primary = testbed.create_server("primary").initialize()
        primary.run_sql("CREATE EXTENSION pagestage")
        renew_base_copy(primary)
        reuse_location(primary)
        restored = testbed.create_server("restored")
        flags = [
            f"--tablespace-mapping={primary.directory / name}={restored.directory / name}"
            for name in ("tablespace", "disk", "moved", "second")
        ]
        result = restored.restore_directory(*flags, check=False)
        if result.returncode != 0:
            primary.run_sql("INSERT INTO accounts VALUES (0)", database="other")
            return False, f"the restore is refused: {result.stderr.strip()}"
        has_bug, summary = check_accounts(restored)
        primary.kill_server()
        return has_bug, f"the restore succeeds; old_primary_starts={primary.try_start(20)}; {summary}"


run_main(run_scenario)
