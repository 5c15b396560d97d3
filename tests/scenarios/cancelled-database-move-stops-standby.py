"""ALTER DATABASE SET TABLESPACE is cancelled in its last checkpoint. The empty tablespace is then dropped, and another
is created at its location. The standby must continue.

With --control the tablespace is dropped without the cancelled statement.
"""

from restore_harness import *


def cancel_move(primary):
    """The statement's record precedes its second checkpoint, for which a paused checkpointer makes it wait."""
    pid = primary.query_value("SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'")
    with primary.open_connection() as connection:
        connection.pgconn.send_query(b"ALTER DATABASE other SET TABLESPACE first")
        deadline = time.time() + 20
        while not any((primary.directory / "disk").glob("PG_*/20000")):
            if time.time() > deadline:
                raise HarnessError("the copy was not observed")
        os.kill(pid, signal.SIGSTOP)
        try:
            activity = f"SELECT wait_event FROM pg_stat_activity WHERE pid = {connection.info.backend_pid}"
            wait_until(lambda: primary.query_value(activity) in ("CheckpointStart", "CheckpointDone"), 20, "checkpoint")
            primary.run_sql(f"SELECT pg_cancel_backend({connection.info.backend_pid})")
            error = b"".join(result.error_message for result in iter(connection.pgconn.get_result, None))
        finally:
            os.kill(pid, signal.SIGCONT)
        if b"canceling" not in error:
            raise HarnessError(f"the move was not cancelled: {error}")


def has_second_tablespace(server):
    with contextlib.suppress(psycopg.Error):
        return server.query_value("SELECT count(*) FROM pg_tablespace WHERE spcname = 'second'")


def run_scenario():
    with start_testbed() as testbed:
        primary, standby = testbed.create_server("primary").initialize(), testbed.create_server("standby")
        location = create_directory(primary.directory / "disk")
        standby.restore_directory(
            "--standby",
            f"--tablespace-mapping={primary.tablespace}={standby.tablespace}",
            f"--tablespace-mapping={location}={standby.directory / 'disk'}",
        )
        standby.start_server()
        primary.run_sql(f"CREATE TABLESPACE first LOCATION '{location}'", "CREATE DATABASE other OID 20000")
        primary.run_sql("CREATE TABLE accounts AS SELECT generate_series(1, 500000) AS id", database="other")
        if not IS_CONTROL:
            cancel_move(primary)
        primary.run_sql("DROP TABLESPACE first", "CHECKPOINT", f"CREATE TABLESPACE second LOCATION '{location}'")
        pid_file = standby.data / "postmaster.pid"
        wait_until(lambda: not pid_file.exists() or has_second_tablespace(standby), 30, "replay")
        if pid_file.exists():
            return False, "the standby has the second tablespace"
        return True, f"the standby stops; restarts={standby.try_start(20)}: {standby.list_errors()[-1]}"


run_main(run_scenario)
