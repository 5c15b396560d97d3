"""Tablespace locations that mappings, moves and failovers make ambiguous. Each tablespace needs its own directory."""

import os
import shutil
import signal
import time

import psycopg
import pytest
from harness import (
    DEFAULT_PROFILE,
    DIRECTORY_PROFILE,
    BugError,
    Site,
    assert_correct,
    create_directory,
    log_step,
    poll_until,
    require_setup,
    wait_until,
)
from harness.accounts import COUNT_ACCOUNTS, assert_account_count, create_accounts
from harness.workloads import renew_base_copy, wait_for_promotion_base_copy

# The spread checkpoint of a later promotion then has buffers to write, which delays its base copy.
CREATE_DIRTY_BUFFERS = "CREATE TABLE recent AS SELECT generate_series(1, 100000) AS id"


def move_link_target(link, target):
    link.readlink().rename(target)
    link.unlink()
    link.symlink_to(target)


def reuse_location(primary, is_control):
    """Moves the tablespace `first` by its link while the server is stopped, and creates `second` at its location, or
    with `is_control` at a new one.
    """
    location = create_directory(primary.directory / "disk")
    primary.run_sql(f"CREATE TABLESPACE first LOCATION '{location}'", "CREATE DATABASE other TABLESPACE first")
    create_accounts(primary, database="other")
    oid = primary.query_value("SELECT oid FROM pg_tablespace WHERE spcname = 'first'")
    primary.stop_server()
    move_link_target(primary.data / f"pg_tblspc/{oid}", primary.directory / "moved")
    primary.start_server()
    second_location = create_directory(primary.directory / "second" if is_control else location)
    primary.run_sql(f"CREATE TABLESPACE second LOCATION '{second_location}'")


def test_restore_fences_for_moved_tablespace_location(testbed, primary, is_control):
    """After `reuse_location`, a restore with a mapping for each location must either give a server that starts, or fail
    and leave the primary running.
    """
    primary.run_sql("CREATE EXTENSION pagestage")
    renew_base_copy(primary)
    reuse_location(primary, is_control)
    restored = testbed.create_peer("restored", primary)
    result = restored.run_restore(*restored.map_tablespaces(primary, "disk", "moved", "second"), check=False)
    if result.returncode == 0:
        assert_account_count(restored.assert_start(40), 1000, "other")
    else:
        log_step("the restore is refused:", result.stderr)
        primary.run_sql("INSERT INTO accounts VALUES (0)", database="other")


def test_restore_shares_moved_tablespace_location(primary, is_control):
    """After `reuse_location`, the database moves to the second tablespace, and the machine is lost. A restore without a
    mapping must have the database.
    """
    primary.run_sql("CREATE EXTENSION pagestage")
    renew_base_copy(primary)
    reuse_location(primary, is_control)
    primary.run_sql("ALTER DATABASE other SET TABLESPACE second")
    primary.destroy_machine()
    primary.run_restore()
    assert_account_count(primary.assert_start(40), 1000, "other")


def test_unmapped_standby_shares_tablespace_directory(testbed, local_cluster, is_control):
    """After `reuse_location`, the database moves to the second tablespace. A standby without a mapping must keep the
    database, or refuse the location. Both servers use the same paths, so it starts only after the loss of the primary.
    """
    primary = testbed.create_server("primary", local_cluster, DIRECTORY_PROFILE).run_initdb().start_server()
    primary.run_sql("CREATE EXTENSION pagestage")
    renew_base_copy(primary)
    standby = testbed.create_peer("standby", primary)
    standby.run_restore("--standby")
    standby.start_server().stop_server()
    reuse_location(primary, is_control)
    primary.run_sql("ALTER DATABASE other SET TABLESPACE second")
    primary.destroy_machine()
    if standby.try_start(40):
        assert_account_count(standby, 1000, "other")
    else:
        error = standby.list_errors()[0]
        assert_correct("two tablespaces" in error, f"the start fails: {error}")


def test_parent_component_bypasses_location_check(testbed, primary, standby, is_control):
    """Before its first base copy, a promoted standby creates a tablespace at the previous primary's location, written
    with `..` or through a symbolic link. The statement must be refused, or a restore must give each tablespace its own
    directory. The control has the plain path.
    """
    primary.run_sql("CREATE EXTENSION pagestage")
    location = primary.create_local_tablespace()
    create_accounts(primary, tablespace="local")
    renew_base_copy(primary)
    standby.restore_standby(primary, "local").start_server()
    primary.run_sql(CREATE_DIRTY_BUFFERS)
    primary.destroy_machine()
    standby.promote_server()
    alias = testbed.root / "alias"
    alias.symlink_to(create_directory(location))
    # The server removes `..` without reading the file system, so `missing` need not exist.
    for path in [location] if is_control else [f"{location}/missing/../../local", alias]:
        error = standby.try_sql(f"CREATE TABLESPACE new_space LOCATION '{path}'")
        if not error:
            break
        require_setup("base copy" in error, error)
    else:
        log_step("each path is refused")
        return
    standby.run_sql("CREATE TABLE later TABLESPACE new_space AS SELECT 1")
    standby.destroy_machine()
    primary.destroy_machine()
    standby.run_restore()
    standby.assert_start(60)
    targets = [link.resolve() for link in (standby.data / "pg_tblspc").iterdir()]
    assert_correct(len(set(targets)) == len(targets), f"{path} is accepted, and the restore has links to {targets}")


def fail_over_with_base_copy(primary, standby):
    primary.destroy_machine()
    standby.promote_server()
    standby.run_sql("CHECKPOINT")
    wait_for_promotion_base_copy(standby)


@pytest.mark.duration(40)
def test_stale_location_file_hides_move(primary, standby, is_control):
    """A standby with a mapping is promoted, stores its base copy, and is restored without a mapping. Before its first
    start, the operator moves a tablespace by its link to the first primary's path. Later a new tablespace gets the
    vacated path and a database. Another restore must have all rows. The control moves the tablespace to a third path.
    """
    primary.create_local_tablespace()
    primary.run_sql("CREATE DATABASE app TABLESPACE local")
    create_accounts(primary, database="app")
    primary.run_sql("CREATE EXTENSION pagestage")
    renew_base_copy(primary)
    fail_over_with_base_copy(primary, standby.restore_standby(primary, "local").start_server())
    standby.destroy_machine()

    standby.run_restore()
    for link in list((standby.data / "pg_tblspc").iterdir()):
        move_link_target(link, primary.directory / (link.readlink().name + ("-other" if is_control else "")))
    standby.start_server().run_sql("CHECKPOINT")
    time.sleep(3)
    standby.run_sql(
        f"CREATE TABLESPACE new_space LOCATION '{create_directory(standby.directory / 'local')}'",
        "ALTER DATABASE app SET TABLESPACE new_space",
    )
    standby.run_sql("INSERT INTO accounts VALUES (0)", database="app")
    standby.destroy_machine()
    primary.destroy_machine()
    result = standby.run_restore(check=False)
    assert_correct(result.returncode == 0, f"the restore exited with {result.returncode}: {result.stderr}")
    assert_account_count(standby.assert_start(60), 1001, "app")


@pytest.mark.duration(40)
def test_stale_location_file_refuses_tablespace(testbed, primary, standby, is_control):
    """A standby with a mapping is promoted, and stores its base copy. A new standby is restored at the same paths,
    without a mapping, and is promoted. It must accept a tablespace at a path that no server has used. The control has
    no first failover.
    """
    primary.run_sql("CREATE EXTENSION pagestage")
    renew_base_copy(primary)
    server = primary if is_control else standby
    if not is_control:
        fail_over_with_base_copy(primary, standby.restore_standby(primary).start_server())
    server.run_sql(CREATE_DIRTY_BUFFERS)
    server.destroy_machine()
    server.run_restore("--standby")
    server.start_server().promote_server()
    time.sleep(10)
    error = server.try_sql(f"CREATE TABLESPACE extra LOCATION '{create_directory(testbed.root / 'unused')}'")
    assert_correct(not error, f"10 s after the promotion, CREATE TABLESPACE has error={error!r}")


@pytest.mark.duration(30)
def test_promotion_refuses_new_tablespace(primary, standby, is_control):
    """A standby with a mapping is promoted. No tablespace was moved by its link, so the promoted server must accept
    CREATE TABLESPACE. The control has no mapping.
    """
    # The table prolongs the base copy that follows the promotion.
    primary.run_sql(
        "CREATE EXTENSION pagestage",
        "CREATE TABLE padding (payload text STORAGE PLAIN)",
        "INSERT INTO padding SELECT string_agg(md5(id::text), '') FROM generate_series(1, 3000000) AS id"
        " GROUP BY id / 100",
    )
    renew_base_copy(primary, message_count=3)
    primary.destroy_machine()
    standby.run_restore("--standby", *[] if is_control else standby.map_tablespaces(primary))
    standby.start_server()
    location = create_directory(standby.directory / "second")
    with standby.open_connection() as connection:
        connection.execute("SELECT pg_promote(false)")
        wait_until(lambda: not connection.execute("SELECT pg_is_in_recovery()").fetchone()[0], 40, "promotion")
        # The refusal begins shortly after the promotion, and ends with the next base copy.
        deadline = time.monotonic() + 3
        try:
            while time.monotonic() < deadline:
                connection.execute(f"CREATE TABLESPACE second LOCATION '{location}'")
                connection.execute("DROP TABLESPACE second")
        except psycopg.errors.ObjectNotInPrerequisiteState as error:
            raise BugError(f"the promoted server refuses CREATE TABLESPACE: {error}") from error


def remove_server(server, *directories):
    if server.is_running():
        server.stop_server("immediate")
    shutil.rmtree(server.data, ignore_errors=True)
    for directory in directories:
        shutil.rmtree(directory)
        create_directory(directory)


@pytest.mark.duration(30)
def test_failback_reuses_location_of_base_copy(testbed, is_control):
    """A standby with a mapping is promoted, and the old primary is restored as its standby, at its own paths. After a
    failback, the primary creates a tablespace at the path that the other server used, and moves a database there. Its
    machine is then lost. A restore must have all rows. In the control the tablespace has another path.
    """
    site = Site(testbed.root)
    site.start_store()
    first = testbed.create_server("first", site.get_client("compute-0"), DEFAULT_PROFILE).initialize_primary()
    second = testbed.create_peer("second", first)
    first_disk, second_disk, other_disk = (
        create_directory(testbed.root / name) for name in ["first-disk", "second-disk", "other-disk"]
    )
    first.run_sql(f"CREATE TABLESPACE old_space LOCATION '{first_disk}'", "CREATE DATABASE app TABLESPACE old_space")
    create_accounts(first, database="app")
    first.run_sql("CREATE TABLE filler AS SELECT generate_series(1, 900000) key", "DROP TABLE filler", "CHECKPOINT")
    time.sleep(4)
    create_directory(second.tablespace)
    second.run_restore("--standby", *second.map_tablespaces(first), f"--tablespace-mapping={first_disk}={second_disk}")
    second.start_server()
    # The promotion's base copy then follows the restore below.
    first.run_sql(CREATE_DIRTY_BUFFERS)
    second.promote_server()
    remove_server(first, first.tablespace, first_disk)
    first.run_restore("--standby")
    first.start_server()
    second.run_sql("CHECKPOINT")
    wait_for_promotion_base_copy(second, 30)

    first.promote_server()
    remove_server(second, second.tablespace, second_disk)
    first.run_sql("CHECKPOINT")
    statement = f"CREATE TABLESPACE new_space LOCATION '{other_disk if is_control else second_disk}'"
    if not poll_until(lambda: first.try_sql(statement) == "", 60, 0.1):
        raise BugError("the location is still refused 60 s after the checkpoint")
    first.run_sql("ALTER DATABASE app SET TABLESPACE new_space")
    first.run_sql("INSERT INTO accounts VALUES (0)", "CHECKPOINT", database="app")
    time.sleep(5)

    def restore_and_count(*flags):
        """Returns the row count, or the error."""
        remove_server(first, first.tablespace, second.tablespace, first_disk, second_disk, other_disk)
        result = first.run_restore(*flags, check=False)
        if result.returncode != 0:
            return f"restore: {result.stderr.strip()}"
        if not first.try_start():
            return f"start: {first.get_last_error()}"
        return first.try_sql(COUNT_ACCOUNTS, database="app")

    results = [restore_and_count()]
    if results != ["1001"]:
        results.append(restore_and_count(f"--tablespace-mapping={second_disk}={first_disk}"))
    assert_correct("1001" in results, f"of 1001 rows, a restore without and then with a mapping has {results}")


def cancel_database_move(primary):
    """The statement's record precedes its second checkpoint, for which a paused checkpointer makes it wait."""
    pid = primary.query_value("SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'")
    with primary.open_connection() as connection:
        connection.pgconn.send_query(b"ALTER DATABASE other SET TABLESPACE first")
        wait_until(lambda: any((primary.directory / "first").glob("PG_*/20000")), 20, "copy of the database", 0)
        os.kill(pid, signal.SIGSTOP)
        activity = f"SELECT wait_event FROM pg_stat_activity WHERE pid = {connection.info.backend_pid}"
        wait_until(lambda: primary.query_value(activity) in ("CheckpointStart", "CheckpointDone"), 20, "checkpoint")
        primary.run_sql(f"SELECT pg_cancel_backend({connection.info.backend_pid})")
        error = b"".join(result.error_message for result in iter(connection.pgconn.get_result, None))
        os.kill(pid, signal.SIGCONT)
        require_setup(b"canceling" in error, f"the move was not cancelled: {error}")


def test_cancelled_database_move_stops_standby(primary, standby, is_control):
    """ALTER DATABASE SET TABLESPACE is cancelled in its last checkpoint. The empty tablespace is then dropped, and
    another is created at its location. The standby must continue. The control has no cancelled statement.
    """
    create_directory(primary.directory / "first")
    standby.restore_standby(primary, "first").start_server()
    location = primary.create_local_tablespace("first")
    primary.run_sql("CREATE DATABASE other OID 20000")
    create_accounts(primary, 500000, database="other")
    if not is_control:
        cancel_database_move(primary)
    primary.run_sql("DROP TABLESPACE first", "CHECKPOINT", f"CREATE TABLESPACE second LOCATION '{location}'")
    query = "SELECT count(*) FROM pg_tablespace WHERE spcname = 'second'"
    wait_until(lambda: not standby.is_running() or standby.try_sql(query) == "1", 30, "replay")
    assert_correct(standby.is_running(), f"is_running={standby.is_running()}; errors={standby.list_errors()}")
