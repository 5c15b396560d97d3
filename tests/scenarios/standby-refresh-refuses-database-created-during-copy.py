"""A database is created while the primary writes a base copy. A standby is restored from that copy, and first starts
when the store has a newer one. No file is lost, so the start must succeed.

With --control the database is created after the copy.
"""

from restore_harness import *


def request_base_copy(server):
    server.run_sql(
        *["SELECT pg_logical_emit_message(true, '', repeat('x', 70000000))"] * 4, "SELECT pg_switch_wal()", "CHECKPOINT"
    )


def wait_for_base_copy(server):
    statement = "SELECT value < 20e6 FROM pagestage_statistics WHERE name = 'restore_wal_bytes'"
    wait_until(lambda: server.query_value(statement), 60, "base copy")


def is_service_process(pid):
    with contextlib.suppress(OSError):
        return (
            len(list(Path(f"/proc/{pid}/task").iterdir())) > 1
            and "pagestage" in Path(f"/proc/{pid}/cmdline").read_text()
        )


def is_file_open(pid, path):
    with contextlib.suppress(OSError):
        return any(link.readlink() == path for link in Path(f"/proc/{pid}/fd").iterdir())


def run_scenario():
    with start_testbed() as testbed:
        primary, standby = testbed.create_server("primary").initialize(), testbed.create_server("standby")
        primary.run_sql(
            "CREATE EXTENSION pagestage",
            "CREATE TABLE padding (payload text STORAGE PLAIN)",
            "INSERT INTO padding SELECT string_agg(md5(id::text), '') FROM generate_series(1, 4000000) AS id"
            " GROUP BY id / 100",
        )
        request_base_copy(primary)
        wait_for_base_copy(primary)
        path = primary.data / primary.query_value("SELECT pg_relation_filepath('padding')")
        postmaster_pid = (primary.data / "postmaster.pid").read_text().split()[0]
        children = Path(f"/proc/{postmaster_pid}/task/{postmaster_pid}/children").read_text().split()
        pid = next(child for child in children if is_service_process(child))
        request_base_copy(primary)
        wait_until(lambda: is_file_open(pid, path), 20, "copy of the table")
        if IS_CONTROL:
            wait_for_base_copy(primary)
        primary.run_sql("CREATE DATABASE other OID 20000", "CHECKPOINT")
        wait_for_base_copy(primary)
        standby.restore_directory("--standby", f"--tablespace-mapping={primary.tablespace}={standby.tablespace}")
        primary.run_sql("CREATE TABLE accounts AS SELECT generate_series(1, 1000) AS id", database="other")
        request_base_copy(primary)
        wait_for_base_copy(primary)
        if not standby.try_start(20) and not standby.try_start(20):
            return True, f"every start fails: {standby.list_errors()[-1]}"
        row_count = standby.query_value("SELECT count(*) FROM accounts", database="other")
        return row_count != 1000, f"row_count={row_count} of 1000"


run_main(run_scenario)
