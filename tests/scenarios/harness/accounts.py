"""The table `accounts`, whose row count shows whether a server has lost files."""

from .outcomes import assert_correct
from .server import Server

COUNT_ACCOUNTS = "SELECT count(*) FROM accounts"


def create_accounts(
    server: Server, row_count: int = 1000, tablespace: str | None = None, database: str = "postgres"
) -> None:
    clause = f"TABLESPACE {tablespace} " if tablespace else ""
    server.run_sql(f"CREATE TABLE accounts {clause}AS SELECT generate_series(1, {row_count}) AS id", database=database)


def insert_accounts(server: Server, first_id: int, last_id: int, database: str = "postgres") -> None:
    server.run_sql(f"INSERT INTO accounts SELECT generate_series({first_id}, {last_id})", database=database)


def has_accounts(server: Server, row_count: int) -> bool:
    return server.try_sql(COUNT_ACCOUNTS) == str(row_count)


def assert_account_count(server: Server, row_count: int, database: str = "postgres") -> None:
    """Raises BugError for another count, and also for a failed query."""
    result = server.try_sql(COUNT_ACCOUNTS, database=database)
    assert_correct(result == str(row_count), f"{server.directory.name} has {result} of {row_count} accounts")
