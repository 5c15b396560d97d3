"""A standby's `base/5` is a link to another disk. A refresh replaces the link with a directory. At the next stop, the
operator moves that directory to the disk again, and creates a new link. The start must accept the new link.

With --control the standby is restarted once before that.
"""

from mounts_harness import *


def run_scenario():
    with start_testbed() as testbed:
        primary, standby = testbed.create_server("primary").initialize(), testbed.create_server("standby")
        primary.run_sql("CREATE EXTENSION pagestage")
        renew_base_copy(primary)
        standby.restore_directory("--standby", f"--tablespace-mapping={primary.tablespace}={standby.tablespace}")
        path, target = standby.data / "base/5", standby.directory / "target"
        path.symlink_to(path.rename(target))
        standby.start_server().stop_server()
        renew_base_copy(primary)
        for _ in range(1 + IS_CONTROL):
            standby.start_server().stop_server()
        assert not path.is_symlink(), "the refresh has kept the link"
        shutil.rmtree(target)
        path.symlink_to(path.rename(target))
        return not standby.try_start(60), f"errors: {standby.list_errors()[-1:]}"


run_main(run_scenario)
