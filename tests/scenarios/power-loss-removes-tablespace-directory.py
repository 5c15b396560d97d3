"""No checkpoint syncs the directories of the store's tablespace, so a power loss can remove them permanently.

The tablespace's directory is on its own ext4 file system. By default a primary loses it. With --standby a restored standby does.
--control syncs that file system first. --stock runs the default case on a server without the extension.
"""

from disks_harness import *


def run_power_loss(testbed):
    volume = testbed.create_volume("tablespace-disk", "ext4", 64)
    store = None if "--stock" in sys.argv else testbed.create_store().start_nodes()
    if "--standby" in sys.argv:
        primary = testbed.create_server(store).initialize()
        primary.run_sql("CREATE TABLE items AS SELECT generate_series(1, 1000) AS id")
        server = testbed.create_server(store, name="standby")
        result = store.run_cli(
            "postgres",
            "restore",
            "--standby",
            "--database",
            0,
            "--pgdata",
            server.data,
            "--tablespace-mapping",
            f"{primary.tablespace}={volume.path}/tablespace",
        )
        require(result.returncode == 0 and server.start_server(), result.stderr)
        server.run_sql("CHECKPOINT")
        statement, expected = "SELECT count(*) FROM items", "1000"
    else:
        server = testbed.create_server(store, tablespace=make_directory(volume.path + "/tablespace"))
        volume.sync_files()
        server.initialize().run_sql("CREATE TABLE items AS SELECT generate_series(1, 1000) AS id", "CHECKPOINT")
        statement, expected = "CREATE TABLE more_items AS TABLE items", ""
    if IS_CONTROL:
        volume.sync_files()
    volume.cut_power()
    server.kill_server()
    volume.remount_image()
    if not (server.start_server() or server.start_server()):
        return True, "two starts failed: " + [
            line for line in server.read_log().splitlines() if "FATAL:  pagestage" in line
        ][-1]
    result = server.try_sql(statement)
    return result != expected, f"{statement}: {result or 'succeeded'}"


run_scenario(run_power_loss)
