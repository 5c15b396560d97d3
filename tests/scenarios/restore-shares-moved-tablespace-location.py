"""The primary moves a tablespace by its link, creates another at the old location, and moves a database into that one.
Its machine is lost. A restore without --tablespace-mapping must have the database.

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
        primary.run_sql("ALTER DATABASE other SET TABLESPACE second")
        primary.destroy_machine()
        primary.restore_directory()
        return check_accounts(primary)


run_main(run_scenario)
