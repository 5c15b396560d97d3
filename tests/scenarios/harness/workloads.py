"""SQL that brings a PostgreSQL server into a state that several scenarios need."""

import os

from .outcomes import wait_until
from .server import Server

# Requires CREATE EXTENSION pagestage, as do all functions that wait for a base copy.
RESTORE_WAL_QUERY = "SELECT value FROM pagestage_statistics WHERE name = 'restore_wal_bytes'"
# One segment of pg_xact covers 1,048,576 transactions. With `local`, no call waits for the store.
CONSUME_XIDS = """DO $$ BEGIN SET synchronous_commit = local; COMMIT;
    FOR i IN 1..1060000 LOOP PERFORM pg_current_xact_id(); ROLLBACK; END LOOP; RESET synchronous_commit; END $$"""


def request_base_copy(server: Server, message_count: int = 1) -> None:
    """Writes `message_count` times 70 MB of WAL, after which a checkpoint renews the base copy."""
    messages = ["SELECT pg_logical_emit_message(true, '', repeat('x', 70000000))"] * message_count
    server.run_sql(*messages, "SELECT pg_switch_wal()", "CHECKPOINT")


def wait_for_base_copy(server: Server, max_wal_bytes: float = 20e6, timeout_s: float = 60) -> None:
    wait_until(lambda: server.query_value(RESTORE_WAL_QUERY) < max_wal_bytes, timeout_s, "new base copy")


def renew_base_copy(server: Server, message_count: int = 1) -> None:
    request_base_copy(server, message_count)
    wait_for_base_copy(server)


def renew_base_copy_by_switches(server: Server) -> None:
    """Advances the WAL by switching segments instead of filling them."""
    server.run_sql(*["SELECT pg_logical_emit_message(true, '', '')", "SELECT pg_switch_wal()"] * 6, "CHECKPOINT")
    wait_for_base_copy(server, 16e6, 120)


def wait_for_promotion_base_copy(server: Server, timeout_s: float = 60) -> None:
    """Waits until `server`, which was restored with a tablespace mapping, has stored a base copy with its own paths."""
    wait_until(lambda: not (server.data / "pagestage/tablespace-mapping").exists(), timeout_s, "new base copy")


def create_restartpoint(primary: Server, standby: Server) -> None:
    primary.run_sql("CHECKPOINT")
    standby.wait_for_position(primary.commit_message())
    standby.run_sql("CHECKPOINT")


def create_random_rows(server: Server, row_count: int, payload_bytes: int) -> None:
    """Creates the local table random_rows (id, payload), whose pages do not compress."""
    with server.open_connection() as connection:
        connection.execute(
            "CREATE TABLE random_rows (id int PRIMARY KEY USING INDEX TABLESPACE pg_default, payload bytea)"
            " TABLESPACE pg_default"
        )
        with connection.cursor().copy("COPY random_rows FROM STDIN") as copy:
            for number in range(row_count):
                copy.write_row((number, os.urandom(payload_bytes)))
