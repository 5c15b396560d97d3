"""Usage: standby-misses-added-nodes.py [--control] [--retire] [--numeric]

A standby runs while a store whose members have host names grows from three to six nodes. The primary then builds
an index, and the standby reads it. There is no fault.
--retire uses numeric addresses, retires the two first followers, and kills the leader instead.
--numeric uses numeric addresses and no fault, which passes and so isolates the cause.
--control starts the standby after the membership changes.
"""

from operations_harness import *

TIMEOUT_S = 60
ROW_COUNT = 400_000
INDEX_QUERY = "SET enable_seqscan = off; SET enable_bitmapscan = off; SELECT count(label) FROM (SELECT label FROM items ORDER BY label) ordered"


def run_scenario(testbed, is_control):
    retires_nodes = "--retire" in sys.argv
    site = Site(
        testbed, store_count=3, compute_count=1, host=None if retires_nodes or "--numeric" in sys.argv else "localhost"
    )
    for index in range(3):
        site.start_node(f"store-{index}")
    require(site.wait_until_healthy(), "the new store is not healthy")
    primary = Server(
        testbed, site.directory / "compute-0", "primary", "max_parallel_workers_per_gather = 0"
    ).initialize()
    primary.run_sql(
        "CREATE TABLE items (label text) TABLESPACE pagestage",
        f"INSERT INTO items SELECT repeat(md5(id::text), 6) FROM generate_series(1, {ROW_COUNT}) id",
        "VACUUM items",
        "CHECKPOINT",
    )
    standby = Server(testbed, site.directory / "reader", "standby", primary=primary)
    if not is_control:
        standby.run_control("start", check=True)

    for _ in range(3):
        site.add_store_node()
    require(site.wait_until_healthy(), "the store is not healthy after add-node")
    if retires_nodes:
        group = next(group for group in get_status(site.admin)["groups"] if group["name"] == "database 0")
        for node in sorted({0, 1, 2} - {group["leader"]}):
            site.run_admin_command("drain-node", f"store-{node}", check=True)
            site.run_admin_command("remove-node", f"store-{node}", check=True)
            testbed.stop_node(f"store-{node}")
            time.sleep(10)
        # "Update the list when you retire a node."
        entries = "".join(
            f'\n[[store_nodes]]\nid = {index}\naddress = "{site.get_store_address(index)}"\n' for index in (3, 4, 5)
        )
        for path in site.directory.glob("*/client.toml"):
            if "id = 5" not in path.read_text():
                path.write_text(path.read_text() + entries)
    if is_control:
        standby.run_control("start", check=True)
    if retires_nodes:
        testbed.stop_node(f"store-{group['leader']}", signal.SIGKILL)
    primary.run_sql("CREATE INDEX items_label ON items (label) TABLESPACE pagestage")
    require(primary.run_sql(INDEX_QUERY) == str(ROW_COUNT), "the primary's count is wrong")
    time.sleep(3)

    result = standby.try_sql(f"SET statement_timeout = '{TIMEOUT_S}s'", INDEX_QUERY, timeout_s=TIMEOUT_S + 20)
    if result.stdout.strip() == str(ROW_COUNT):
        return False, "the standby read the index"
    status = get_status(site.admin)
    print(standby.read_log()[-1200:])
    return (
        True,
        f"the standby's query did not end in {TIMEOUT_S} s: {result.stderr.strip()[:120]!r}; the primary answers; store healthy: {status['healthy']}",
    )


run_test(run_scenario)
