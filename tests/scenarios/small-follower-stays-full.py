"""A follower with a very small disk fills completely, and can stay full after a drop. --control gives it a large disk."""

from disks_harness import *

INSERT = "CREATE TABLE large AS SELECT payload FROM generate_series(1, 100), random_rows"


def run_follower(testbed):
    volume = testbed.create_volume("small", "tmpfs", 1000 if IS_CONTROL else 140)
    directories = [f"{testbed.root}/store-0", f"{testbed.root}/store-1", volume.path + "/data"]
    store = testbed.create_store(
        settings=SMALL_STORE | {"database.retention": "15s"}, data_directories=directories
    ).start_nodes()
    server = testbed.create_server(store).initialize()
    server.create_random_rows(1000, 1600)
    # A fix may also make the writer wait before the follower is full.
    result = server.try_sql(INSERT, "CHECKPOINT", timeout_s=40)
    log_step("load:", result or "succeeded", f"free space of the follower: {volume.get_free_mib():.1f} MiB")
    server.try_sql(
        "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE pid <> pg_backend_pid() AND backend_type = 'client backend'"
    )
    server.try_sql("DROP TABLE IF EXISTS large", "CHECKPOINT", timeout_s=20)

    def list_groups():
        return json.loads(store.run_cli("cluster", "status", "--json").stdout)["groups"]

    is_recovered = wait_until(
        lambda: volume.get_free_mib() > 30 and not any(group["lagging_replicas"] for group in list_groups()), 70, 1
    )
    return (
        not is_recovered,
        f"after the drop and the retention period the follower has {volume.get_free_mib():.1f} MiB free; recovered={bool(is_recovered)}",
    )


run_scenario(run_follower)
