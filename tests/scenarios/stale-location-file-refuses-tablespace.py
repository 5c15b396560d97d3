"""A standby with a tablespace mapping is promoted, and stores its base copy. A new standby is restored at the same paths,
without a mapping, and is promoted. It must accept a tablespace at a path that no server has used.

With --control there is no first failover.
"""

from mounts_harness import *


def run_scenario():
    with start_testbed() as testbed:
        server = testbed.create_server("first").initialize()
        server.run_sql("CREATE EXTENSION pagestage")
        renew_base_copy(server)
        if not IS_CONTROL:
            first, server = server, testbed.create_server("second")
            server.restore_directory("--standby", f"--tablespace-mapping={first.tablespace}={server.tablespace}")
            server.start_server()
            first.destroy_machine()
            server.run_control("promote")
            server.run_sql("CHECKPOINT")
            wait_until(lambda: not (server.data / "pagestage/tablespace-mapping").exists(), 60, "base copy")
        # The promotion's spread checkpoint then has buffers to write.
        server.run_sql("CREATE TABLE recent AS SELECT generate_series(1, 100000)")
        server.destroy_machine()
        server.restore_directory("--standby")
        server.start_server().run_control("promote")
        time.sleep(10)
        try:
            server.run_sql(f"CREATE TABLESPACE extra LOCATION '{create_directory(testbed.root / 'unused')}'")
        except psycopg.Error as error:
            return True, f"10 s after the promotion: {error}"
        return False, "the location is accepted"


run_main(run_scenario)
