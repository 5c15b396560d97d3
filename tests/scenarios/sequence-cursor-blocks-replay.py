"""Usage: sequence-cursor-blocks-replay.py [--control]

A standby's cursor pins the page of a sequence whose storage ALTER SEQUENCE replaces. That must not stop replay, and the
standby must release its lock however the altering transaction ends. With --control the cursor pins no page.
"""

from postgres_harness import IS_CONTROL, Testbed, is_reached_within, run_script

TIMEOUT = 60
DATABASE = "stored"
ALTER_STATEMENT = "ALTER SEQUENCE numbers RESTART 200"
LOCK_COUNT_QUERY = "SELECT count(*) FROM pg_locks WHERE locktype = 'relation' AND mode = 'AccessExclusiveLock'"
TRANSACTIONS = [
    ([ALTER_STATEMENT, "ROLLBACK"], 100),
    (["SAVEPOINT inner_level", ALTER_STATEMENT, "ROLLBACK TO inner_level", "COMMIT"], 100),
    ([ALTER_STATEMENT, "PREPARE TRANSACTION 'altered'", "ROLLBACK PREPARED 'altered'"], 100),
    (["SAVEPOINT inner_level", ALTER_STATEMENT, "RELEASE inner_level", "COMMIT"], 200),
    (["ALTER SEQUENCE numbers RESTART 300", "PREPARE TRANSACTION 'altered'", "COMMIT PREPARED 'altered'"], 300),
]


def is_replay_blocked(primary, standby):
    with standby.open_connection(DATABASE) as connection:
        connection.execute("BEGIN")
        if not IS_CONTROL:
            connection.execute("DECLARE state CURSOR FOR SELECT * FROM numbers")
            connection.execute("FETCH 1 FROM state")
        primary.run_sql("ALTER SEQUENCE numbers RESTART 100", database=DATABASE)
        position = primary.get_value("SELECT pg_current_wal_flush_lsn()::text")
        query = f"SELECT pg_last_wal_replay_lsn() >= '{position}'"
        is_replayed = is_reached_within(lambda: standby.get_value(query), TIMEOUT)
        connection.close()
    return not is_replayed


def run_case():
    with Testbed() as testbed:
        primary = testbed.create_primary({"max_standby_streaming_delay": "1s", "max_prepared_transactions": "2"})
        primary.run_sql(f"CREATE DATABASE {DATABASE} TABLESPACE pagestage")
        primary.run_sql("CREATE SEQUENCE numbers", "CREATE TABLE markers ()", database=DATABASE)
        standby = testbed.restore_server("standby")
        standby.wait_for_replay(primary)
        if is_replay_blocked(primary, standby):
            return True, "replay waits for the cursor"
        for statements, expected_value in TRANSACTIONS:
            # The insert's commit flushes a preceding abort record.
            primary.run_sql("BEGIN", *statements, "INSERT INTO markers DEFAULT VALUES", database=DATABASE)
            standby.wait_for_replay(primary)
            if standby.get_value(LOCK_COUNT_QUERY):
                return True, f"the standby keeps a lock after {statements}"
            last_value = standby.get_value("SELECT last_value FROM numbers", database=DATABASE)
            if last_value != expected_value:
                return True, f"last_value={last_value} after {statements}, expected {expected_value}"
        return False, "replay passed the cursor and released each lock"


run_script(run_case)
