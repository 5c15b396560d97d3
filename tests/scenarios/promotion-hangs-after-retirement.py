"""Usage: promotion-hangs-after-retirement.py [--control] [--crash]

Replaces the store's first three nodes while a primary and a standby run, and then promotes the standby.
--crash kills one process of the primary instead, and expects crash recovery to end.
--control keeps store-2.
"""

from operations_harness import *

TIMEOUT_S = 70


def run_scenario(testbed, is_control):
    cluster = testbed.start_local_cluster("--compute-nodes", 0)
    primary = Server(testbed, cluster, "primary").initialize()
    primary.run_sql(
        "CREATE TABLE items (id int) TABLESPACE pagestage",
        "INSERT INTO items SELECT generate_series(1, 1000)",
        "CHECKPOINT",
    )
    standby = Server(testbed, cluster, "standby", primary=primary)
    standby.run_control("start", check=True)

    # These commands also update client.toml, as docs/operations.md requires.
    testbed.start_local_cluster("--store-nodes", 6)
    for index in range(2 if is_control else 3):
        run_pagestage("cluster", "drain-node", f"store-{index}", "--cluster", cluster, check=True)
        run_pagestage("cluster", "remove-node", f"store-{index}", "--cluster", cluster, check=True)
        time.sleep(3)
    require(wait_until(lambda: get_status(cluster)["healthy"], 30), "the store is not healthy")
    primary.run_sql("INSERT INTO items VALUES (0)")
    require(
        wait_until(lambda: standby.try_sql("SELECT count(*) FROM items").stdout.strip() == "1001", 20),
        "the standby does not follow",
    )

    if "--crash" in sys.argv:
        server, action = primary, "crash recovery"
        os.kill(
            int(primary.run_sql("SELECT pid FROM pg_stat_activity WHERE backend_type = 'background writer'")),
            signal.SIGKILL,
        )
        require(wait_until(lambda: "reinitializing" in primary.read_log(), 20), "the primary did not reset")
    else:
        server, action = standby, "the promotion"
        standby.run_control("promote", "--no-wait", check=True)
    if wait_until(
        lambda: server.try_sql("INSERT INTO items VALUES (-1)", timeout_s=10).returncode == 0, TIMEOUT_S, 0.5
    ):
        return False, f"{action} ended, and the server accepts writes"
    waits = [line for line in server.read_log().splitlines() if "waiting for the page store" in line]
    return (
        True,
        f"{action} has not ended after {TIMEOUT_S} s on a store that serves; last wait: {waits[-1].split('LOG:')[-1].strip() if waits else None}",
    )


run_test(run_scenario)
