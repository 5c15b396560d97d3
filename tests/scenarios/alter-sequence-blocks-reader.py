"""Usage: alter-sequence-blocks-reader.py [--control]

On a primary, a reader of a sequence, such as pg_dump, must not wait for an uncommitted ALTER SEQUENCE.
With --control the sequence is not altered.
"""

import psycopg
from postgres_harness import IS_CONTROL, Testbed, run_script


def run_case():
    with Testbed() as testbed:
        primary = testbed.create_primary()
        primary.run_sql("CREATE SEQUENCE numbers START 7")
        with primary.open_connection() as migration, primary.open_connection() as reader:
            migration.execute("BEGIN")
            if not IS_CONTROL:
                migration.execute("ALTER SEQUENCE numbers RESTART 100")
            reader.execute("SET lock_timeout = '1s'")
            try:
                (last_value,) = reader.execute("SELECT last_value FROM numbers").fetchone()
            except psycopg.errors.LockNotAvailable:
                return True, "the reader waits for ALTER SEQUENCE"
        return last_value != 7, f"last_value={last_value}, expected 7"


run_script(run_case)
