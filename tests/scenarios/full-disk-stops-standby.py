"""Usage: full-disk-stops-standby.py [--control]

Another file fills a standby's disk (a tmpfs) for ten seconds while the primary writes. --control does not fill it.
"""

import contextlib
import subprocess
import time

from postgres_harness import IS_CONTROL, Server, Testbed, is_reached_within, run_program, run_script


def run_case():
    with Testbed() as testbed:
        primary = testbed.create_primary()
        primary.run_sql("CREATE TABLE events (id int)", "CHECKPOINT")
        standby = Server(testbed, "standby")
        disk = standby.directory / "disk"
        disk.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m,uid=65534,mode=700", "tmpfs", disk], check=True)
        try:
            standby.data = disk / "data"
            run_program(
                "pagestage",
                "postgres",
                "restore",
                "--standby",
                "--cluster",
                testbed.cluster,
                "--database",
                0,
                "--pgdata",
                standby.data,
                f"--tablespace-mapping={primary.directory}/tablespace={disk}/tablespace",
            )
            standby.start_server()
            if not IS_CONTROL:
                with contextlib.suppress(OSError):
                    (disk / "filler").write_bytes(b"x" * (200 << 20))
            for _ in range(20):
                primary.run_sql("INSERT INTO events SELECT generate_series(1, 1000)")
                time.sleep(0.5)
            (disk / "filler").unlink(missing_ok=True)
            primary.run_sql("CHECKPOINT")
            has_recovered = is_reached_within(lambda: standby.try_sql("SELECT count(*) FROM events") == [(20000,)], 30)
            errors = [
                line[24:200]
                for line in standby.read_log().splitlines()
                if "FATAL" in line and "client backend" not in line or "PANIC" in line
            ]
            return (
                not has_recovered,
                f"30 s after space returned: running={standby.is_running()}, current={has_recovered}; last errors: {errors[-2:]}",
            )
        finally:
            standby.stop_server("immediate")
            # The postmaster removes its pid file, which ends that wait, just before it exits.
            subprocess.run(["umount", "--lazy", disk], check=True)


run_script(run_case)
