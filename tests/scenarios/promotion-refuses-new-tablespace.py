"""A standby with a --tablespace-mapping is promoted. No tablespace was moved by its link, so the promoted server must accept
CREATE TABLESPACE.

With --control the standby has no mapping.
"""

from restore_harness import *


def renew_base_copy(server):
    server.run_sql(
        *["SELECT pg_logical_emit_message(true, '', repeat('x', 70000000))"] * 3, "SELECT pg_switch_wal()", "CHECKPOINT"
    )
    statement = "SELECT value < 20e6 FROM pagestage_statistics WHERE name = 'restore_wal_bytes'"
    wait_until(lambda: server.query_value(statement), 60, "base copy")


def run_scenario():
    with start_testbed() as testbed:
        primary, standby = testbed.create_server("primary").initialize(), testbed.create_server("standby")
        # The table prolongs the base copy that follows the promotion.
        primary.run_sql(
            "CREATE EXTENSION pagestage",
            "CREATE TABLE padding (payload text STORAGE PLAIN)",
            "INSERT INTO padding SELECT string_agg(md5(id::text), '') FROM generate_series(1, 3000000) AS id"
            " GROUP BY id / 100",
        )
        renew_base_copy(primary)
        primary.destroy_machine()
        flags = [] if IS_CONTROL else [f"--tablespace-mapping={primary.tablespace}={standby.tablespace}"]
        standby.restore_directory("--standby", *flags)
        standby.start_server()
        location = create_directory(standby.directory / "second")
        with standby.open_connection() as connection:
            connection.execute("SELECT pg_promote(false)")
            wait_until(lambda: not connection.execute("SELECT pg_is_in_recovery()").fetchone()[0], 40, "promotion")
            # The refusal begins shortly after the promotion, and ends with the next base copy.
            deadline = time.time() + 3
            try:
                while time.time() < deadline:
                    connection.execute(f"CREATE TABLESPACE second LOCATION '{location}'")
                    connection.execute("DROP TABLESPACE second")
            except psycopg.errors.ObjectNotInPrerequisiteState as error:
                return True, f"the promoted server refuses CREATE TABLESPACE: {error}"
        return False, "the promoted server creates the tablespace"


run_main(run_scenario)
