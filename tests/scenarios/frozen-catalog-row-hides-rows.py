"""Usage: frozen-catalog-row-hides-rows.py [--control]

A REPEATABLE READ transaction on a standby reads a table after the primary has deleted rows, rebuilt the index and run
VACUUM FULL pg_class. --control omits the VACUUM FULL.
"""

from postgres_harness import *


def run_case():
    with Testbed() as testbed:
        primary = testbed.create_primary()
        primary.run_sql(
            "CREATE TABLE places (id int PRIMARY KEY, name text)",
            "INSERT INTO places SELECT g, g FROM generate_series(1, 50000) g",
        )
        standby = testbed.restore_server("standby")
        with standby.open_connection() as connection:
            connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            connection.execute("SELECT 1")
            primary.run_sql("DELETE FROM places WHERE id <= 100", "REINDEX TABLE places")
            primary.run_sql("SELECT 1" if IS_CONTROL else "VACUUM FULL pg_class")
            # No further statement runs on the primary: it could prune a catalog page, which conflicts with the snapshot 30 s later.
            time.sleep(3)
            try:
                counts = [
                    connection.execute(f"SELECT count(name) FROM places WHERE {key} BETWEEN 1 AND 100").fetchone()[0]
                    for key in ("id", "id + 0")
                ]
            except psycopg.errors.SerializationFailure as error:
                return False, f"recovery conflict: {str(error).splitlines()[0]}"
        return counts != [
            100,
            100,
        ], f"expected 100 rows; one snapshot has {counts[0]} by the index on `id` and {counts[1]} by `id + 0`"


run_script(run_case)
