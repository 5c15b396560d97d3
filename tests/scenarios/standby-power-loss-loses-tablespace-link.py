"""Usage: standby-power-loss-loses-tablespace-link.py [--control]

A standby has its data directory and a tablespace on two file systems. The power fails after a start that has replayed
CREATE TABLESPACE, and again after DROP TABLESPACE and a restartpoint. The primary then reuses the location. The standby must
never take its own directory for that of another server. --control syncs both file systems first.
"""

from disks_harness import *


def wait_for_replay(primary, standby):
    ((position,),) = primary.run_sql("SELECT pg_logical_emit_message(true, '', '')")
    statement = f"SELECT pg_last_wal_replay_lsn() >= '{position}'"
    return (
        wait_until(lambda: not standby.is_running() or standby.try_sql(statement) == "t", 30) and standby.is_running()
    )


def run_power_loss(testbed):
    volumes = [testbed.create_volume("data-disk", "ext4", 400), testbed.create_volume("tablespace-disk", "ext4", 64)]
    store = testbed.create_store().start_nodes()
    primary = testbed.create_server(store).initialize()
    standby = testbed.create_server(store, name="standby", data=volumes[0].path + "/data")
    location = make_directory(primary.directory + "/local")
    mappings = [f"{primary.tablespace}={standby.tablespace}", f"{location}={volumes[1].path}/local"]
    flags = [f"--tablespace-mapping={mapping}" for mapping in mappings]
    result = store.run_cli("postgres", "restore", "--standby", "--database", 0, "--pgdata", standby.data, *flags)
    require(result.returncode == 0 and standby.start_server(), result.stderr)
    creation = f"CREATE TABLESPACE local LOCATION '{location}'"

    def restart_after_power_loss():
        for volume in volumes:
            if IS_CONTROL:
                volume.sync_files()
            volume.cut_power()
        standby.kill_server()
        for volume in volumes:
            volume.remount_image()
        return standby.start_server()

    def describe_failure():
        return require(
            [line for line in standby.read_log().splitlines() if "is in use" in line], standby.read_log()[-600:]
        )[-1]

    standby.stop_server()
    primary.run_sql(creation)
    require(standby.start_server(), standby.read_log()[-600:])
    if not restart_after_power_loss():
        return True, "after the creation: " + describe_failure()
    primary.run_sql("DROP TABLESPACE local", "CHECKPOINT")
    require(wait_for_replay(primary, standby), "no replay")
    standby.run_sql("CHECKPOINT")
    require(restart_after_power_loss(), standby.read_log()[-600:])
    primary.run_sql(creation)
    if not wait_for_replay(primary, standby):
        return True, "after the drop: " + describe_failure()
    return False, "the standby has replayed both creations"


run_scenario(run_power_loss)
