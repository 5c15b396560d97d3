"""pg_dump starts while a migration alters a sequence and then its table. Both must succeed, as in stock PostgreSQL.

With --control the migration calls setval instead of ALTER SEQUENCE.
"""

from postgres_harness import *


def run_case():
    with Testbed() as testbed:
        primary = testbed.create_primary()
        primary.run_sql("CREATE TABLE items (id serial, name text)", "INSERT INTO items (name) VALUES ('first')")
        migration = primary.open_connection()
        migration.execute("BEGIN")
        migration.execute("SELECT setval('items_id_seq', 9)" if IS_CONTROL else "ALTER SEQUENCE items_id_seq AS bigint")
        dump = subprocess.Popen(
            [BIN_DIRECTORY / "pg_dump", "-h", primary.directory, "-U", "postgres", "postgres"],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            text=True,
        )
        query = "SELECT count(*) FROM pg_locks WHERE NOT granted"
        wait_until(lambda: dump.poll() is not None or primary.get_value(query), 30, "the dump's end or lock wait")
        outcome = "committed"
        try:
            migration.execute("ALTER TABLE items ALTER id TYPE bigint")
            migration.execute("COMMIT")
        except psycopg.errors.DeadlockDetected:
            outcome = "deadlock detected"
        migration.close()
        error = dump.communicate(timeout=60)[1]
        if dump.returncode != 0 and "deadlock detected" not in error:
            raise RuntimeError(f"pg_dump failed: {error}")
        return dump.returncode != 0 or outcome != "committed", (
            f"pg_dump exited {dump.returncode} with {error[:400]!r}, migration={outcome!r}"
        )


run_script(run_case)
