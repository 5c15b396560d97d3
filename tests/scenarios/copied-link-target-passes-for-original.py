"""A primary's `pg_xact` and a database's directory become links to other directories. It must start with the new links,
and after a rename of their targets. With a copy of a target, which may be outdated, it must refuse to start until
`pagestage/mount-points` is deleted.

With --control no target is copied.
"""

from mounts_harness import *


def find_bug(name):
    with start_testbed() as testbed:
        server = testbed.create_server("primary").initialize()
        server.run_sql("CREATE TABLE accounts TABLESPACE pg_default AS SELECT generate_series(1, 1000)")
        path = server.data / name
        for target in (server.directory / "first", server.directory / "second"):
            server.stop_server()
            path.resolve().rename(target)
            path.unlink(missing_ok=True)
            path.symlink_to(target)
            if not server.try_start(60):
                return f"the start with target={target} fails: {server.list_errors()[-1]}"
        if not IS_CONTROL:
            server.stop_server()
            original = target.rename(server.directory / "original")
            subprocess.run(["cp", "-a", original, target], check=True)
            if server.try_start(60):
                return "the start accepts a copy of the target"
            if "leads to another directory" not in server.read_log():
                raise HarnessError(f"the start fails for another reason: {server.list_errors()[-1]}")
            (server.data / "pagestage/mount-points").unlink()
            server.start_server()
        row_count = server.query_value("SELECT count(*) FROM accounts")
        return None if row_count == 1000 else f"row_count={row_count} of 1000"


run_main(lambda: run_variants(find_bug, [{"name": "pg_xact"}, {"name": "base/5"}]))
