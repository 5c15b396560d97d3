"""A restore after the loss of the primary must have all committed state, and a failed one must leave it running."""

import contextlib
import shutil
import signal
import time
from concurrent.futures import wait

import psycopg
import pytest
from harness import (
    DIRECTORY_PROFILE,
    DISK_PROFILE,
    SESSION_PROFILE,
    BugError,
    DebuggerPause,
    FaultPause,
    TmpfsVolume,
    assert_correct,
    log_step,
    require_setup,
    run_in_background,
    wait_until,
)
from harness.workloads import CONSUME_XIDS, RESTORE_WAL_QUERY, renew_base_copy_by_switches

BLOCK_BYTES = 4096


def test_base_copy_misses_bulk_write(testbed, small_log_cluster, is_control):
    """A rewrite of a local table is paused between a WAL record and the write of its pages, while the primary tries to
    checkpoint and to renew its base copy. A restored server must have all rows. The control has no checkpoint.
    """
    primary = testbed.start_primary(small_log_cluster, SESSION_PROFILE, {"max_wal_size": "1GB"})
    primary.run_sql(
        "CREATE EXTENSION pagestage",
        "CREATE TABLE other (padding text)",
        "CREATE TABLE places (id int, padding text) TABLESPACE pg_default",
        "INSERT INTO places SELECT n, repeat('x', 700) FROM generate_series(1, 20000) n",
        "CHECKPOINT",
    )
    pause = DebuggerPause(primary.open_connection(), "rewrite_heap_tuple", "log_newpages", "mdextend")
    rewrite = pause.run_until_paused("VACUUM FULL places")
    # A base copy is due once the WAL exceeds the size of the local files.
    primary.run_sql("INSERT INTO other SELECT repeat('y', 900) FROM generate_series(1, 150000)")
    if not is_control:
        primary.spawn_statement("CHECKPOINT")
        delay_query = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'CheckpointDelayStart'"
        wait_until(
            lambda: primary.run_sql(delay_query) or primary.query_value(RESTORE_WAL_QUERY) < 1 << 20,
            120,
            "delayed checkpoint or new base copy",
        )
    pause.resume_backend()
    rewrite.result()
    primary.stop_server("immediate")
    row_count = testbed.start_successor(primary).query_value("SELECT count(*) FROM places")
    assert_correct(row_count == 20000, f"the restored server has row_count={row_count} of 20000")


def test_paused_nextval_repeats_value(testbed, small_log_cluster, is_control):
    """nextval finds a clean buffer, and is paused after it has decided to log nothing. A checkpoint runs meanwhile. A
    restored server must not return the committed value again. The control has no checkpoint.
    """
    primary = testbed.start_primary(small_log_cluster, SESSION_PROFILE)
    # A sequence is always in its database's tablespace.
    primary.run_sql("CREATE DATABASE orders TABLESPACE pagestage")
    connection = primary.open_connection("orders")
    connection.execute("CREATE EXTENSION pg_buffercache; CREATE SEQUENCE ids; CREATE TABLE events (id bigint)")
    primary.run_sql("CHECKPOINT")
    connection.execute("INSERT INTO events VALUES (nextval('ids'))")
    eviction = (
        "SELECT pg_buffercache_evict(bufferid) FROM pg_buffercache WHERE relfilenode = pg_relation_filenode('ids')"
    )
    wait_until(lambda: not primary.run_sql(eviction, database="orders"), 60, "eviction of the sequence")
    pause = DebuggerPause(connection, "nextval_internal", "GetRedoRecPtr", "MarkBufferDirty")
    statements = [pause.run_until_paused("INSERT INTO events VALUES (nextval('ids'))")]
    if not is_control:
        statements.append(checkpoint := primary.spawn_statement("CHECKPOINT"))
        query = "SELECT 1 FROM pg_stat_activity WHERE backend_type = 'checkpointer' AND wait_event = 'BufferContent'"
        wait_until(lambda: checkpoint.done() or primary.run_sql(query), 120, "completed or waiting checkpoint")
    pause.resume_backend()
    wait(statements)
    primary.stop_server("immediate")
    successor = testbed.start_successor(primary)
    committed_values = successor.query_value("SELECT array_agg(id ORDER BY id) FROM events", "orders")
    require_setup(committed_values == [1, 2], f"unexpected committed_values={committed_values}")
    next_value = successor.query_value("SELECT nextval('ids')", "orders")
    assert_correct(next_value not in committed_values, f"nextval returned {next_value} after {committed_values}")


COUNT_OBJECTS = """SELECT (SELECT count(*) FROM pg_trigger WHERE tgrelid = 'kept'::regclass),
    (SELECT count(*) FROM pg_attrdef WHERE adrelid = 'kept'::regclass),
    (SELECT count(*) FROM pg_constraint WHERE conrelid = 'kept'::regclass),
    (SELECT count(*) FROM pg_policy WHERE polrelid = 'kept'::regclass)"""


def test_exit_drops_trigger_before_store(testbed, local_cluster, is_control):
    """A session's exit drops a permanent table's trigger, default, constraint and policy. That must not be visible
    before the store has it. The control drops the temporary functions with a statement.
    """
    primary = testbed.start_primary(local_cluster, DIRECTORY_PROFILE, {"autovacuum": "off"})
    owner, reader = primary.open_connection(), primary.open_connection()
    owner.execute(
        """CREATE FUNCTION pg_temp.get_one() RETURNS int LANGUAGE sql AS 'SELECT 1';
        CREATE FUNCTION pg_temp.keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
        CREATE TABLE kept (id int DEFAULT pg_temp.get_one() CHECK (id >= pg_temp.get_one())) TABLESPACE pagestage;
        CREATE POLICY visible ON kept USING (id = pg_temp.get_one());
        CREATE TRIGGER audit BEFORE INSERT ON kept FOR EACH ROW EXECUTE FUNCTION pg_temp.keep_row()"""
    )
    visible_counts = reader.execute(COUNT_OBJECTS).fetchone()
    local_cluster.signal_store_nodes(signal.SIGKILL)
    if is_control:
        owner.pgconn.send_query(b"DROP FUNCTION pg_temp.get_one, pg_temp.keep_row CASCADE")
    else:
        owner.close()
    time.sleep(2)
    reader.execute("SET statement_timeout = '2s'")
    with contextlib.suppress(psycopg.errors.QueryCanceled):
        visible_counts = reader.execute(COUNT_OBJECTS).fetchone()
    primary.destroy_machine()
    local_cluster.start_nodes()
    primary.run_restore()
    restored_counts = primary.start_server().run_sql(COUNT_OBJECTS)[0]
    assert_correct(
        visible_counts == restored_counts,
        f"in the outage {visible_counts} objects, after the restore {restored_counts}",
    )


@pytest.mark.known_issue
def test_failover_keeps_dropped_subscription(testbed, small_store, is_control):
    """The store fails after DROP SUBSCRIPTION has waited for it, and before the publisher drops the slot. The machine
    is then lost. The restored server must not have a subscription without a slot. In the control the store keeps
    running.
    """
    publisher = testbed.create_server("publisher", None, DISK_PROFILE).initialize_primary({"wal_level": "logical"})
    publisher.run_sql("CREATE PUBLICATION changes")
    source = publisher.open_connection()
    primary = testbed.start_primary(small_store, DISK_PROFILE, {"autovacuum": "off"})
    primary.run_sql(
        f"CREATE SUBSCRIPTION changes CONNECTION 'host={publisher.directory} user=postgres' "
        "PUBLICATION changes WITH (enabled = off)"
    )
    # The command connects to the publisher after its wait for the store.
    publisher.get_process().send_signal(signal.SIGSTOP)
    drop = run_in_background(primary.try_sql, "DROP SUBSCRIPTION changes")
    query = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'LibpqwalreceiverConnect'"
    wait_until(lambda: primary.run_sql(query), 50, "connection to the publisher")
    if not is_control:
        small_store.stop_nodes(*small_store.nodes)
    publisher.get_process().send_signal(signal.SIGCONT)
    wait_until(lambda: not source.execute("SELECT 1 FROM pg_replication_slots").fetchall(), 60, "drop of the slot")
    if is_control:
        drop.result()
    primary.kill_server()
    if not is_control:
        small_store.start_nodes(*small_store.nodes)
    small_store.wait_until_healthy()
    count = testbed.start_successor(primary).query_value("SELECT count(*) FROM pg_subscription")
    assert_correct(count == 0, f"the restored server has {count} subscriptions, and the publisher has no slot")


def freeze_databases(primary):
    # Autovacuum does the same to prevent a wraparound.
    for database in ("postgres", "template1", "template0"):
        primary.run_sql("VACUUM FREEZE", database=database)
    wait_until(lambda: not (primary.data / "pg_xact/0000").exists(), 10, "truncation of pg_xact")


@pytest.mark.duration(80)
def test_restore_reads_truncated_commit_log(testbed, local_cluster, is_control):
    """Vacuum truncates the commit log during the last checkpoint before a base copy. A restored server must start. The
    control vacuums before that checkpoint.
    """
    settings = {"checkpoint_timeout": "30s", "shared_buffers": "128MB"}
    primary = testbed.start_primary(local_cluster, DIRECTORY_PROFILE, settings)
    primary.run_sql("ALTER DATABASE template0 ALLOW_CONNECTIONS true")
    primary.run_sql("CREATE TABLE items (id int) TABLESPACE pagestage")
    primary.create_local_tablespace("spare")
    primary.run_sql(CONSUME_XIDS, "CHECKPOINT", "INSERT INTO items SELECT generate_series(1, 100000)")
    # This WAL makes the next checkpoint renew the base copy.
    primary.run_sql("SELECT pg_logical_emit_message(false, '', repeat('x', 1 << 20)) FROM generate_series(1, 100)")
    if is_control:
        freeze_databases(primary)

    def count_spread_checkpoints():
        return primary.read_log().count("checkpoint starting: time")

    previous_count = count_spread_checkpoints()
    wait_until(lambda: count_spread_checkpoints() > previous_count, 40, "start of a checkpoint")
    time.sleep(1)
    if not is_control:
        freeze_databases(primary)
    wait_until(
        lambda: "checkpoint complete" in primary.read_log().rsplit("checkpoint starting", 1)[1],
        40,
        "end of a checkpoint",
    )
    time.sleep(4)
    for _ in range(2):
        primary.destroy_machine()
        primary.run_restore()
        log_step("pg_xact of the base copy:", sorted(path.name for path in (primary.data / "pg_xact").iterdir()))
        if primary.try_start(30):
            log_step("rows of the restored server:", primary.query_value("SELECT count(*) FROM items"))
            return
    raise BugError(f"two restores gave a server that cannot start: {primary.get_last_error()}")


def test_new_base_copy_fails_restore_after_fence(testbed, is_control):
    """While a restore is paused before its fence, the primary creates a tablespace for which the restore has no
    mapping, and replaces its base copy. The restore fails, and the primary must commit again. In the control the base
    copy stays.
    """
    primary = testbed.start_primary(testbed.create_store().start_cluster(), DISK_PROFILE, {"autovacuum": "off"})
    primary.run_sql("CREATE EXTENSION pagestage", "CREATE TABLE events (id int)")
    renew_base_copy_by_switches(primary)
    pause = FaultPause("postgres.restore.files_written")
    restore = run_in_background(testbed.create_peer("successor", primary).restore_successor, primary)
    pause.wait_for_arrival()
    primary.create_local_tablespace("disk")
    if not is_control:
        renew_base_copy_by_switches(primary)
    pause.resume_process()
    require_setup("is in use" in str(restore.exception()), f"the restore's error is {restore.exception()}")
    wait_until(
        lambda: not primary.is_running() or primary.try_sql("INSERT INTO events VALUES (1)") == "",
        120,
        "stop or commit of the primary",
        0.1,
    )
    assert_correct(primary.is_running(), f"the restore failed, and the primary has is_running={primary.is_running()}")


def restore_standby_on_tmpfs(testbed, cluster):
    primary = testbed.start_primary(cluster, SESSION_PROFILE)
    primary.run_sql("CREATE TABLE events (id int)", "CHECKPOINT")
    standby = testbed.create_peer("standby", primary)
    volume = TmpfsVolume(standby.directory, 256)
    return primary, standby.restore_standby(primary), volume


def can_commit(server):
    time.sleep(3)
    return server.is_running() and server.try_sql("INSERT INTO events VALUES (1)") == ""


def test_full_disk_after_fence(testbed, small_log_cluster, is_control):
    """`postgres restore` writes to a tmpfs that is 8 KiB too small. If it fails, the primary must still commit. In the
    control it lacks 4 MiB.
    """
    primary, server, volume = restore_standby_on_tmpfs(testbed, small_log_cluster)
    required_bytes = volume.get_used_bytes()
    for path in (server.data, server.tablespace):
        shutil.rmtree(path, ignore_errors=True)
    volume.set_size(required_bytes - (4 << 20 if is_control else 2 * BLOCK_BYTES))
    result = server.run_restore(*server.map_tablespaces(primary), check=False)
    has_committed = can_commit(primary)
    assert_correct(
        result.returncode == 0 or has_committed,
        f"the restore exited with {result.returncode} ({result.stderr.strip()}); has_committed={has_committed}",
    )


def test_full_disk_after_promotion_fence(testbed, small_log_cluster, is_control):
    """A standby is promoted with 0 to 3 free blocks. After each refused promotion, the primary must still commit. The
    control tries only with no free block.
    """
    primary, standby, volume = restore_standby_on_tmpfs(testbed, small_log_cluster)
    standby.start_server().flush_and_replay(primary)
    for free_block_count in range(1 if is_control else 4):
        log_length = len(standby.read_log())

        def is_refused(log_length=log_length):
            return "promotion is refused" in standby.read_log()[log_length:]

        volume.set_size(volume.get_used_bytes() + free_block_count * BLOCK_BYTES)
        standby.request_promotion()
        wait_until(lambda: is_refused() or not standby.is_running() or standby.is_primary(), 60, "promotion")
        if not is_refused():
            log_step(f"the promotion with free_block_count={free_block_count} was not refused")
            return
        has_committed = can_commit(primary)
        assert_correct(has_committed, f"with free_block_count={free_block_count}, has_committed={has_committed}")
