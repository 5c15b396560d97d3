"""A standby has replayed WAL that an override of the quarantine then loses. It must not keep its effects."""

from harness import IDLE_PROFILE, assert_correct, is_done_within, log_step, require_setup, run_tool
from harness.overrides import lose_recent_writes
from harness.workloads import wait_for_base_copy

SEGMENT_SIZE = 16 << 20
READ_NAMES = "SELECT array_agg(name) FROM items"
EVICT_PAGES = (
    "SELECT pg_buffercache_evict(bufferid) FROM pg_buffercache WHERE relfilenode = pg_relation_filenode('items')"
)


def start_standby_on_disk(testbed, primary):
    volume = testbed.create_disk("standby-disk", "ext4", 300)
    return testbed.start_standby(primary, data=volume.path / "data"), volume


def sync_table(standby):
    """The kernel may write the pages of `items` before the WAL."""
    run_tool("sync", standby.data / standby.query_value("SELECT pg_relation_filepath('items')"))


def crash_and_override(primary, standby, volume, is_control):
    """Cuts the standby's power, unless `is_control`, and recovers the store from node 0."""
    if not is_control:
        volume.cut_power()
    standby.kill_server()
    volume.remount_image()
    primary.kill_server()
    lose_recent_writes(primary.cluster)


def lose_wal(testbed, primary, standby, volume, is_control):
    """Returns the new primary."""
    crash_and_override(primary, standby, volume, is_control)
    return testbed.start_successor(primary)


def assert_equal_rows(primary, standby):
    standby.wait_for_replay(primary)
    expected, actual = primary.try_sql(READ_NAMES), standby.try_sql(READ_NAMES)
    assert_correct(actual == expected, f"the primary has {expected}, and the standby {actual}")


def switch_segment(server, heartbeat=""):
    """Returns the end of the switch record."""
    return server.run_sql(
        f"SELECT pg_logical_emit_message(true, '', '{heartbeat}')", "SELECT (pg_switch_wal() - '0/0')::bigint"
    )[0][0]


def test_equal_segment_switch_hides_lost_wal(testbed, small_store, is_control):
    """A standby stops after a segment switch that the override loses. The restored primary switches that segment at the
    same offset, as with a periodic heartbeat and archive_timeout, and renews the base copy. In the control its
    heartbeat is longer, so the offsets differ.
    """
    primary = testbed.start_primary(small_store, IDLE_PROFILE)
    primary.run_sql("CREATE EXTENSION pagestage", "CREATE TABLE items (name text) TABLESPACE pg_default", "CHECKPOINT")
    standby = testbed.start_standby(primary)
    small_store.stop_node(0)
    primary.run_sql("INSERT INTO items VALUES ('lost')")
    for _ in range(6):
        lost_end = switch_segment(primary)
    standby.wait_for_replay(primary)
    standby.stop_server()
    primary.kill_server()

    lose_recent_writes(small_store)
    successor = testbed.start_successor(primary)
    successor.run_sql(
        "INSERT INTO items VALUES ('committed')", "CREATE TABLE filler AS SELECT generate_series(1, 1000)"
    )
    end = 0
    while end // SEGMENT_SIZE < lost_end // SEGMENT_SIZE:
        end = switch_segment(successor, "x" * 100 if is_control else "")
    require_setup(is_control or end == lost_end, f"the switches end at {lost_end:X} and {end:X}")
    successor.run_sql("CHECKPOINT")
    wait_for_base_copy(successor, 16e6, 30)
    assert_equal_rows(successor, standby.start_server(30))


def test_standby_power_loss_hides_lost_wal(testbed, small_store, is_control):
    """A standby writes a page with the change, and a power loss removes that WAL from its pg_wal. In the control it is
    killed without the power loss.
    """
    primary = testbed.start_primary(small_store, IDLE_PROFILE)
    primary.run_sql(
        "CREATE EXTENSION pg_buffercache",
        "CREATE TABLE items (name text) TABLESPACE pg_default",
        "INSERT INTO items VALUES ('first')",
        "CHECKPOINT",
    )
    standby, volume = start_standby_on_disk(testbed, primary)
    standby.wait_for_replay(primary)
    # Redo from an earlier restartpoint would initialize the page again.
    standby.run_sql("CHECKPOINT")
    volume.sync_files()

    small_store.stop_node(0)
    primary.run_sql("UPDATE items SET name = 'lost'")
    standby.wait_for_replay(primary)
    # The first eviction advances the minimum recovery point, so that the second query sets hint bits.
    for _ in range(2):
        require_setup(standby.try_sql(READ_NAMES) == "{lost}", "the standby lacks the update")
        standby.run_sql(EVICT_PAGES)
    sync_table(standby)
    successor = lose_wal(testbed, primary, standby, volume, is_control)
    successor.run_sql("CREATE TABLE filler AS SELECT generate_series(1, 10000)")
    assert_equal_rows(successor, standby.start_server(30))


def replay_end_of_prepared_transaction(testbed, store, statement, tablespace_clause):
    """Returns the primary, the standby and its volume after `statement`, which node 0 lacks."""
    primary = testbed.start_primary(store, IDLE_PROFILE, {"max_prepared_transactions": 5})
    primary.run_sql(
        "CREATE EXTENSION pg_buffercache",
        f"CREATE TABLE items (name text) {tablespace_clause}",
        "INSERT INTO items VALUES ('first')",
    )
    standby, volume = start_standby_on_disk(testbed, primary)
    primary.run_sql("BEGIN", "INSERT INTO items VALUES ('prepared')", "PREPARE TRANSACTION 'order'", "CHECKPOINT")
    standby.wait_for_replay(primary)
    standby.run_sql("CHECKPOINT")
    volume.sync_files()
    store.stop_node(0)
    primary.run_sql(f"{statement} 'order'")
    standby.wait_for_replay(primary)
    return primary, standby, volume


def restart_with_prepared_transaction(successor, standby):
    require_setup(successor.try_sql("SELECT gid FROM pg_prepared_xacts") == "order", "the transaction's end survived")
    standby.start_server(30)
    log_step("continued from the base copy:", "base copy" in standby.read_log())


def test_standby_power_loss_keeps_lost_commit(testbed, small_store, is_control):
    """A power loss removes a COMMIT PREPARED from the standby's pg_wal. The restored primary has the prepared
    transaction, so the standby must have it after a promotion. In the control it is killed without the power loss.
    """
    primary, standby, volume = replay_end_of_prepared_transaction(testbed, small_store, "COMMIT PREPARED", "")
    # The kernel may write the removal of the state file before the WAL.
    run_tool("sync", standby.data / "pg_twophase")
    successor = lose_wal(testbed, primary, standby, volume, is_control)
    restart_with_prepared_transaction(successor, standby)
    successor.run_sql("CHECKPOINT")
    standby.wait_for_replay(successor)
    require_setup(standby.try_sql("SELECT pg_promote()") == "t", "the promotion failed")
    outcome = standby.try_sql("COMMIT PREPARED 'order'")
    names = standby.try_sql(READ_NAMES)
    assert_correct(names == "{first,prepared}", f"COMMIT PREPARED returned {outcome!r}, and the table has {names}")


def test_standby_power_loss_keeps_lost_rollback(testbed, small_store, is_control):
    """A power loss removes a ROLLBACK PREPARED from the standby's pg_wal. The restored primary commits the transaction,
    so the standby must return its row. In the control it is killed without the power loss.
    """
    primary, standby, volume = replay_end_of_prepared_transaction(
        testbed, small_store, "ROLLBACK PREPARED", "TABLESPACE pg_default"
    )
    require_setup(standby.try_sql(READ_NAMES) == "{first}", "the standby lacks the rollback")
    standby.run_sql(EVICT_PAGES)
    sync_table(standby)
    successor = lose_wal(testbed, primary, standby, volume, is_control)
    restart_with_prepared_transaction(successor, standby)
    successor.run_sql("COMMIT PREPARED 'order'")
    assert_equal_rows(successor, standby)


READ_CHANGES = (
    "SELECT count(*) FROM pg_logical_slot_get_binary_changes('changes', NULL, NULL,"
    " 'proto_version', '1', 'publication_names', 'all_items') WHERE get_byte(data, 0) = ascii('I')"
)
READ_SLOT_POSITION = "SELECT confirmed_flush_lsn FROM pg_replication_slots WHERE NOT conflicting"
# The lost WAL must be longer than what the restored primary writes before its insertion.
WRITE_PADDING = "SELECT pg_logical_emit_message(true, 'padding', repeat('x', 2000000))"


def test_standby_power_loss_keeps_slot_position(testbed, small_store, is_control):
    """A standby saves a logical slot's position in the lost WAL, and a power loss removes that WAL from its pg_wal. The
    slot must be removed or invalidated, or return the changes of the restored primary. In the control the standby is
    killed without the power loss.
    """
    primary = testbed.start_primary(small_store, IDLE_PROFILE, {"wal_level": "logical"})
    primary.run_sql("CREATE TABLE items (name text)", "CREATE PUBLICATION all_items FOR TABLE items")
    standby, volume = start_standby_on_disk(testbed, primary)
    creation = standby.spawn_statement("SELECT pg_create_logical_replication_slot('changes', 'pgoutput')")
    while not creation.done():
        primary.run_sql("SELECT pg_log_standby_snapshot()", "SELECT pg_current_xact_id()")
        is_done_within(creation, 0.2)
    primary.run_sql("CHECKPOINT")
    standby.wait_for_replay(primary)
    standby.run_sql("CHECKPOINT", READ_CHANGES)
    # The next read decodes these records and advances catalog_xmin, which saves the slot.
    for _ in range(3):
        primary.run_sql("SELECT pg_log_standby_snapshot()", "SELECT pg_logical_emit_message(true, 'flush', '')")
    standby.wait_for_replay(primary)
    volume.sync_files()

    small_store.stop_node(0)
    primary.run_sql(WRITE_PADDING, "INSERT INTO items VALUES ('lost')")
    standby.wait_for_replay(primary)
    require_setup(standby.try_sql(READ_CHANGES) == "1", "the slot lacks the first insertion")
    lost_position = standby.try_sql(READ_SLOT_POSITION)
    successor = lose_wal(testbed, primary, standby, volume, is_control)
    require_setup(successor.try_sql("SELECT count(*) FROM items") == "0", "the insertion was not lost")
    standby.start_server(30)
    log_step("continued from the base copy:", "base copy" in standby.read_log())
    successor.run_sql("INSERT INTO items VALUES ('new')")
    standby.wait_for_replay(successor)
    positions = standby.run_sql(READ_SLOT_POSITION)
    if not positions:
        log_step("the slot is removed or invalidated")
        return
    successor.run_sql(WRITE_PADDING, WRITE_PADDING, "INSERT INTO items VALUES ('last')")
    standby.wait_for_replay(successor)
    row_count = standby.try_sql(READ_CHANGES)
    assert_correct(
        row_count == "2", f"the slot was at {lost_position}, restarted at {positions}, and has {row_count} of 2 rows"
    )


def test_standby_keeps_lost_tablespace_oid(testbed, small_store, is_control):
    """A standby replays a failed CREATE TABLESPACE of the store's tablespace, and a power loss removes that WAL from
    its pg_wal. The restored primary gives the same OID to a local tablespace, whose table the standby must read. In the
    control it is killed without the power loss.
    """
    primary = testbed.create_server("primary", small_store, IDLE_PROFILE).run_initdb().start_server()
    volume = testbed.create_disk("standby-disk", "ext4", 300)
    standby = testbed.create_peer("standby", primary, volume.path / "data")
    successor = testbed.create_peer("successor", primary)
    standby.run_restore("--standby", *standby.map_tablespaces(successor, "local"))
    standby.start_server().wait_for_replay(primary)
    volume.sync_files()

    small_store.stop_node(0)
    log_step(primary.try_sql(f"CREATE TABLESPACE pagestage LOCATION '{primary.directory}/missing'"))
    standby.flush_and_replay(primary)
    crash_and_override(primary, standby, volume, is_control)
    successor.run_restore()
    successor.start_server()
    standby.start_server(30)
    successor.create_local_tablespace()
    successor.run_sql("CREATE TABLE items TABLESPACE local AS SELECT 'committed' AS name", "CHECKPOINT")
    assert_equal_rows(successor, standby)
    standby.promote_server()
    names = standby.try_sql(READ_NAMES)
    assert_correct(names == "{committed}", f"the promoted standby has {names}")
