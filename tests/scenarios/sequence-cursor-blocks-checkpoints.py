"""Usage: sequence-cursor-blocks-checkpoints.py [--control]

A primary's cursor pins the page of a sequence whose storage ALTER SEQUENCE replaces. That must not stop checkpoints.
With --control the cursor pins no page.
"""

from postgres_harness import IS_CONTROL, Testbed, run_in_background, run_script, wait_until

TIMEOUT = 30
DATABASE = "stored"
FILE_NUMBER_QUERY = "SELECT relfilenode FROM pg_class WHERE relname = 'numbers'"


def run_case():
    with Testbed() as testbed:
        primary = testbed.create_primary()
        primary.run_sql(f"CREATE DATABASE {DATABASE} TABLESPACE pagestage")
        primary.run_sql("CREATE SEQUENCE numbers", "ALTER SEQUENCE numbers RESTART 100", database=DATABASE)
        with primary.open_connection(DATABASE) as connection:
            connection.execute("BEGIN")
            if not IS_CONTROL:
                connection.execute("DECLARE state CURSOR FOR SELECT * FROM numbers")
                connection.execute("FETCH 1 FROM state")
            file_number = primary.get_value(FILE_NUMBER_QUERY, database=DATABASE)
            alteration = run_in_background(primary.open_connection(DATABASE), "ALTER SEQUENCE numbers RESTART 200")
            wait_until(
                lambda: primary.get_value(FILE_NUMBER_QUERY, database=DATABASE) != file_number, TIMEOUT, "the commit"
            )
            checkpoint = run_in_background(primary.open_connection(), "CHECKPOINT")
            checkpoint.join(TIMEOUT)
            is_blocked = checkpoint.is_alive()
        alteration.join(TIMEOUT)
        checkpoint.join(TIMEOUT)
        return is_blocked, f"is_checkpoint_blocked={is_blocked}"


run_script(run_case)
