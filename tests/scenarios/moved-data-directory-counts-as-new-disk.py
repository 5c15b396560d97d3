"""A primary and a standby have `base` on its own disk. Both data directories are renamed while the servers are stopped,
and the disks stay mounted in them. The primary must start, and the standby must keep its replication slot. So must a copy
of the standby's directory, which has no mount point.

With --control the directories keep their names.
"""

from mounts_harness import *


def rename_data_directory(server):
    server.data = server.data.rename(server.directory / ("data" if server.data.name == "moved" else "moved"))


def run_scenario():
    create_mount_namespace()
    with start_testbed() as testbed:
        primary, standby = testbed.create_server("primary").initialize(), testbed.create_server("standby")
        standby.restore_directory("--standby", f"--tablespace-mapping={primary.tablespace}={standby.tablespace}")
        primary.stop_server()
        (primary.data / "pagestage/mount-points").unlink(missing_ok=True)
        with move_to_disk(primary, "data/base"), move_to_disk(standby, "data/base"):
            primary.start_server()
            standby.start_server().run_sql("SELECT pg_create_physical_replication_slot('archive')")
            moved_servers = [] if IS_CONTROL else [standby, primary]
            standby.stop_server()
            primary.stop_server()
            for server in moved_servers:
                rename_data_directory(server)
            is_started = primary.try_start(60)
            slot_count = standby.start_server().query_value("SELECT count(*) FROM pg_replication_slots")
            for server in moved_servers:
                server.kill_server()
                rename_data_directory(server)
            if not is_started or slot_count != 1:
                return True, f"slot_count={slot_count} of 1; errors={primary.list_errors()}"
            standby.kill_server()
            subprocess.run(["cp", "-a", standby.data, standby.directory / "copy"], check=True)
            standby.data = standby.directory / "copy"
            slot_count = standby.start_server().query_value("SELECT count(*) FROM pg_replication_slots")
            return slot_count != 1, f"the copy has slot_count={slot_count} of 1"


run_main(run_scenario)
