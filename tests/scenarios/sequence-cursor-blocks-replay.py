"""Usage: sequence-cursor-blocks-replay.py [--control]

A cursor pins the page of a sequence whose storage ALTER SEQUENCE replaces. That must stop neither a standby's replay nor
a primary's checkpoints. With --control the cursors pin no page.
"""

from postgres_harness import IS_CONTROL, Testbed, is_reached_within, run_in_background, run_script, wait_until

TIMEOUT = 60
DATABASE = "stored"
FILE_NUMBER_QUERY = "SELECT relfilenode FROM pg_class WHERE relname = 'numbers'"


def open_cursor(server):
    connection = server.open_connection(DATABASE)
    connection.execute("BEGIN")
    if not IS_CONTROL:
        connection.execute("DECLARE state CURSOR FOR SELECT * FROM numbers")
        connection.execute("FETCH 1 FROM state")
    return connection


def is_replay_blocked(primary, standby):
    with open_cursor(standby) as connection:
        primary.run_sql("ALTER SEQUENCE numbers RESTART 100", database=DATABASE)
        position = primary.get_value("SELECT pg_current_wal_flush_lsn()::text")
        query = f"SELECT pg_last_wal_replay_lsn() >= '{position}'"
        is_replayed = is_reached_within(lambda: standby.get_value(query), TIMEOUT)
        connection.close()
    return not is_replayed


def is_checkpoint_blocked(primary):
    with open_cursor(primary) as connection:
        # This option keeps the storage, and must not wait for the cursor.
        primary.run_sql("SET lock_timeout = '1s'", "ALTER SEQUENCE numbers OWNED BY NONE", database=DATABASE)
        file_number = primary.get_value(FILE_NUMBER_QUERY, database=DATABASE)
        alteration = run_in_background(primary.open_connection(DATABASE), "ALTER SEQUENCE numbers RESTART 200")
        query = f"SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted) OR ({FILE_NUMBER_QUERY}) <> {file_number}"
        wait_until(lambda: primary.get_value(query, database=DATABASE), TIMEOUT, "a lock wait or a commit")
        checkpoint = run_in_background(primary.open_connection(), "CHECKPOINT")
        checkpoint.join(TIMEOUT)
        is_blocked = checkpoint.is_alive()
        # The waiting statement must not deadlock with the reader.
        connection.execute("SELECT nextval('numbers')")
    alteration.join(TIMEOUT)
    return is_blocked


def run_case():
    with Testbed() as testbed:
        primary = testbed.create_primary({"max_standby_streaming_delay": "1s"})
        primary.run_sql(f"CREATE DATABASE {DATABASE} TABLESPACE pagestage")
        primary.run_sql("CREATE SEQUENCE numbers", database=DATABASE)
        standby = testbed.restore_server("standby")
        standby.wait_for_replay(primary)
        blocks_replay = is_replay_blocked(primary, standby)
        blocks_checkpoint = is_checkpoint_blocked(primary)
        last_value = primary.get_value("SELECT last_value FROM numbers", database=DATABASE)
        return blocks_replay or blocks_checkpoint or last_value != 200, (
            f"blocks_replay={blocks_replay}, blocks_checkpoint={blocks_checkpoint}, last_value={last_value}"
        )


run_script(run_case)
