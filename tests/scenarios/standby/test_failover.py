"""A standby is promoted while its primary is cut off, or after the store's members have changed."""

import os
import signal
import time

import pytest
from harness import (
    DEFAULT_PROFILE,
    RETAINED_LOG_SETTINGS,
    SESSION_PROFILE,
    SMALL_SEGMENT_PROFILE,
    Site,
    assert_correct,
    is_done_within,
    poll_until,
    require_setup,
    run_in_background,
    wait_until,
)
from harness.network import block_connections, drop_marked_packets, drop_sent_packets, mark_connections


def test_lost_transaction_reported_committed(testbed, small_log_cluster, is_control):
    """Two clients ask for pg_current_xact_id(), one before and one after the primary is cut off from the store. Each
    sends COMMIT once it has its ID, and the primary is killed. After the promotion and 10 other commits, pg_xact_status
    of each ID that a client has received must be "committed" if and only if its row exists. A client without an ID must
    be waiting for the store at the kill. The control has no partition.
    """
    commit_timeout_s = 30 if is_control else 2
    primary = testbed.start_primary(small_log_cluster, SESSION_PROFILE)
    primary.run_sql("CREATE TABLE payments (id int)")
    standby = testbed.start_standby(primary)
    clients = {1: primary.open_connection(), 2: primary.open_connection()}
    primary.run_sql("INSERT INTO payments VALUES (0)")
    standby.flush_and_replay(primary)
    for client in clients.values():
        client.execute("BEGIN")
        client.execute("SELECT FROM payments")
    transaction_ids = {}

    def insert_payment(payment_id):
        statement = f"INSERT INTO payments VALUES ({payment_id}) RETURNING pg_current_xact_id()::text"
        transaction_ids[payment_id] = clients[payment_id].execute(statement).fetchone()[0]

    def commit_late_payment():
        insert_payment(2)
        clients[2].execute("COMMIT")

    pid = clients[2].info.backend_pid
    wait_query = f"SELECT wait_event IN ('SyncRep', 'DataFileRead') FROM pg_stat_activity WHERE pid = {pid}"
    insert_payment(1)
    if not is_control:
        drop_sent_packets(primary.group_id)
    late_payment = run_in_background(commit_late_payment)
    is_done_within(run_in_background(clients[1].execute, "COMMIT"), commit_timeout_s)
    is_done_within(late_payment, commit_timeout_s)
    wait_until(
        lambda: 2 in transaction_ids or (not is_control and primary.query_value(wait_query)),
        30,
        "ID of client 2, or its wait for the store",
    )
    primary.get_process().send_signal(signal.SIGSTOP)
    if not is_control:
        # The sockets outlive their processes, and would deliver their pending data.
        block_connections(primary.list_children())
    primary.kill_server()
    is_done_within(late_payment, 30)
    standby.request_promotion()
    wait_until(standby.is_primary, 60, "promotion")
    standby.run_sql(*["INSERT INTO payments VALUES (3)"] * 10)
    for payment_id, transaction_id in transaction_ids.items():
        status = standby.query_value(f"SELECT pg_xact_status('{transaction_id}')")
        row_count = standby.query_value(f"SELECT count(*) FROM payments WHERE id = {payment_id}")
        assert_correct(
            (status == "committed") == (row_count == 1), f"{transaction_id} is {status}, with row_count={row_count}"
        )


# Each statement, and the text of its stale answer.
STALE_ANSWERS = {
    "SELECT * FROM orders": "does not exist",
    "SELECT 'orders'::regclass": "does not exist",
    "COMMIT PREPARED 'payment'": "does not exist",
    "SELECT relname FROM pg_stat_user_tables": "prices",
    "SET ROLE clerk; SELECT current_user": "clerk",
}


@pytest.mark.duration(45)
def test_replaced_primary_reports_missing_table(testbed, is_control):
    """A replaced primary that is cut off must not report a table of its successor as missing, or accept a role that was
    dropped. The control has no partition.
    """
    store = testbed.create_store(settings=RETAINED_LOG_SETTINGS).start_cluster(timeout_s=90)
    primary = testbed.create_server("primary", store, SMALL_SEGMENT_PROFILE)
    mark_connections(primary.group_id)
    primary.initialize_primary({"default_tablespace": "pagestage", "max_prepared_transactions": 1})
    primary.run_sql(
        "CREATE TABLE prices AS SELECT 1 AS price", "CREATE ROLE clerk", "SELECT * FROM pg_stat_user_tables"
    )
    standby = testbed.start_standby(primary)
    if not is_control:
        drop_marked_packets(primary.group_id)
    standby.try_sql("SELECT pg_promote(false)")
    wait_until(standby.is_primary, 90, "promotion")
    standby.run_sql(
        "CREATE TABLE orders ()", "DROP TABLE prices", "DROP ROLE clerk", "BEGIN", "PREPARE TRANSACTION 'payment'"
    )
    # Without a partition, the previous primary learns at its next heartbeat that it was replaced.
    time.sleep(5)
    stale_answers = {}
    for statement, text in STALE_ANSWERS.items():
        query = run_in_background(primary.try_sql, *statement.split("; "))
        if is_done_within(query, 5) and text in query.result():
            stale_answers[statement] = query.result()
    assert_correct(not stale_answers, f"the previous primary has stale_answers={stale_answers}")


@pytest.mark.duration(30)
@pytest.mark.parametrize("action", ["promotion", "crash_recovery"])
def test_promotion_hangs_after_retirement(testbed, local_cluster, is_control, action):
    """The store's first three nodes are replaced while a primary and a standby run. A promotion, or the primary's
    recovery from the crash of one process, must then end. The control keeps store-2.
    """
    primary = testbed.start_primary(local_cluster, DEFAULT_PROFILE)
    primary.run_sql(
        "CREATE TABLE items (id int) TABLESPACE pagestage",
        "INSERT INTO items SELECT generate_series(1, 1000)",
        "CHECKPOINT",
    )
    standby = testbed.start_standby(primary)

    # These commands also update client.toml, as docs/guide/operations.md requires.
    local_cluster.start_nodes("--store-nodes", 6)
    for index in range(2 if is_control else 3):
        for command in ("drain-node", "remove-node"):
            local_cluster.run_cli("cluster", command, f"store-{index}", timeout_s=120, check=True)
        time.sleep(3)
    local_cluster.wait_until_healthy(30)
    primary.run_sql("INSERT INTO items VALUES (0)")
    wait_until(lambda: standby.try_sql("SELECT count(*) FROM items") == "1001", 20, "replay")

    if action == "promotion":
        server = standby
        standby.request_promotion()
    else:
        server = primary
        pid = primary.query_value("SELECT pid FROM pg_stat_activity WHERE backend_type = 'background writer'")
        os.kill(pid, signal.SIGKILL)
        wait_until(lambda: "reinitializing" in primary.read_log(), 20, "reset of the primary")
    is_writable = poll_until(lambda: server.try_sql("INSERT INTO items VALUES (-1)", timeout_s=10) == "", 70, 0.5)
    waits = server.find_log_lines("waiting for the page store")
    assert_correct(is_writable, f"after the {action}, is_writable={is_writable}; last wait: {waits[-1:]}")


def retire_first_followers(site):
    """Returns the leader of database 0, which is the remaining one of the first three nodes."""
    leader = site.get_group("database 0")["leader"]
    for node in sorted({0, 1, 2} - {leader}):
        for command in ("drain-node", "remove-node"):
            site.run_cli("cluster", command, f"store-{node}", timeout_s=120, check=True)
        site.stop_node(f"store-{node}")
        time.sleep(10)
    # See "Retire a store node" in docs/guide/operations.md.
    entries = "".join(
        f'\n[[store_nodes]]\nid = {index}\naddress = "{site.get_store_address(index)}"\n' for index in (3, 4, 5)
    )
    for path in site.directory.parent.glob("*/client.toml"):
        if "id = 5" not in path.read_text():
            path.write_text(path.read_text() + entries)
    return leader


@pytest.mark.parametrize(
    ("host", "retires_nodes"),
    [
        pytest.param("localhost", False, id="host_names"),
        pytest.param("127.0.3.1", True, id="retired_nodes", marks=pytest.mark.duration(45)),
    ],
)
def test_standby_misses_added_nodes(testbed, is_control, host, retires_nodes):
    """A standby runs while the store grows from three to six nodes. With `retires_nodes`, the two first followers are
    retired, and the leader is killed. The primary then builds an index, which the standby must read. The control starts
    the standby after the membership changes.
    """
    site = Site(testbed.root, host=host)
    site.start_store()
    settings = {"max_parallel_workers_per_gather": 0}
    primary = testbed.start_primary(site.get_client("compute-0"), DEFAULT_PROFILE, settings)
    primary.run_sql(
        "CREATE TABLE items (label text) TABLESPACE pagestage",
        "INSERT INTO items SELECT repeat(md5(id::text), 6) FROM generate_series(1, 400000) id",
        "VACUUM items",
        "CHECKPOINT",
    )
    standby = testbed.create_server("standby", site.get_client("standby-0"), DEFAULT_PROFILE).restore_standby(primary)
    if not is_control:
        standby.start_server()

    for _ in range(3):
        site.add_store_node()
    site.wait_until_healthy(90)
    leader = retire_first_followers(site) if retires_nodes else None
    if is_control:
        standby.start_server()
    if retires_nodes:
        site.stop_node(f"store-{leader}", signal.SIGKILL)
    primary.run_sql("CREATE INDEX items_label ON items (label) TABLESPACE pagestage")
    index_query = (
        "SET enable_seqscan = off; SET enable_bitmapscan = off;"
        " SELECT count(label) FROM (SELECT label FROM items ORDER BY label) ordered"
    )
    require_setup(primary.try_sql(index_query, timeout_s=120) == "400000", "the primary's count is wrong")
    time.sleep(3)
    result = standby.try_sql("SET statement_timeout = '60s'", index_query, timeout_s=80)
    assert_correct(result == "400000", f"the standby counts {result} of 400000 rows; problems: {site.list_problems()}")
