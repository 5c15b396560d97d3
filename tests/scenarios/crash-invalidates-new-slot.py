"""Usage: crash-invalidates-new-slot.py [--control] [--vacuum] [--stock]

A logical slot is created while another database has an open transaction. An older session then reads a catalog, which prunes it,
and the server crashes with its disk intact. The slot must still deliver its changes. With --vacuum a throttled VACUUM that began before
the slot marks catalog pages all-visible instead. With --control the other database has no transaction, and with --stock the server has no extension.
Requires root.
"""

from concurrent.futures import ThreadPoolExecutor

from disks_harness import *

TABLE_COUNT = 100
COLUMNS = ", ".join(f"column_{index} int" for index in range(30))


def run_crash(testbed):
    is_vacuum = "--vacuum" in sys.argv
    store = None if "--stock" in sys.argv else testbed.create_store().start_nodes()
    server = testbed.create_server(store).initialize({"wal_level": "logical", "autovacuum": "off"})
    server.run_sql(
        "CREATE DATABASE other", "CREATE TABLE payments (id int)", "CREATE PUBLICATION changes FOR TABLE payments"
    )
    server.run_sql("VACUUM")
    session, other = server.open_connection(), server.open_connection("other")
    other.execute("BEGIN")
    if not IS_CONTROL:
        other.execute("SELECT pg_current_xact_id()")
    session.execute(";".join(f"CREATE TABLE staging_{index} ({COLUMNS})" for index in range(TABLE_COUNT)))
    with ThreadPoolExecutor() as executor:
        if is_vacuum:
            session.execute("SET vacuum_cost_delay = 20; SET vacuum_cost_limit = 1")
            vacuum = executor.submit(session.execute, "VACUUM pg_attribute")
            query = "SELECT 1 FROM pg_stat_progress_vacuum WHERE heap_blks_scanned > 0"
            require(wait_until(lambda: server.run_sql(query), 30), "the VACUUM did not start")
        else:
            session.execute("DROP TABLE " + ", ".join(f"staging_{index}" for index in range(TABLE_COUNT)))
            # This updates the session's cached pruning horizon.
            session.execute("VACUUM payments")
        creation = executor.submit(server.run_sql, "SELECT pg_create_logical_replication_slot('consumer', 'pgoutput')")
        query = "SELECT 1 FROM pg_replication_slots WHERE restart_lsn IS NOT NULL"
        require(wait_until(lambda: server.run_sql(query), 30), "the slot's creation did not start")
        other.execute("COMMIT")
        creation.result()
        if is_vacuum:
            vacuum.result()
    session.execute("SELECT count(*) FROM pg_attribute")
    session.execute("INSERT INTO payments VALUES (1)")
    query = """SELECT count(*) FROM pg_logical_slot_peek_binary_changes('consumer', NULL, NULL, 'proto_version', '1',
        'publication_names', 'changes') WHERE get_byte(data, 0) = ascii('I')"""
    require(server.try_sql(query) == "1", "the slot did not decode the row before the crash")
    server.kill_server()
    require(server.start_server(), "the server did not restart")
    result = server.try_sql(query)
    return result != "1", f"the slot's row count after the crash: {result}"


run_scenario(run_crash)
