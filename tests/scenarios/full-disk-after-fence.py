"""Usage: full-disk-after-fence.py [--control] [--promote]

Runs `postgres restore` onto a tmpfs that is 8 KiB too small, or with --promote promotes a standby with 0 to 3 free blocks. After a failed
restore or a refused promotion, the primary must still commit. With --control, the restore lacks 4 MiB, and the standby has no free block.
"""

from postgres_harness import *

BLOCK_BYTES = 4096


def get_used_bytes(path):
    status = os.statvfs(path)
    return (status.f_blocks - status.f_bfree) * status.f_frsize


def resize_disk(path, size_bytes):
    subprocess.run(["mount", "-o", f"remount,size={size_bytes}", path], check=True)


def can_commit(server):
    time.sleep(3)
    return server.is_running() and server.try_sql("INSERT INTO events VALUES (1)") is None


def run_case():
    with Testbed() as testbed:
        primary = testbed.create_primary()
        primary.run_sql("CREATE TABLE events (id int)", "CHECKPOINT")
        server = Server(testbed, "second")
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", "size=256M,uid=65534,mode=700", "tmpfs", server.directory], check=True
        )
        server.log_path = testbed.root / "second.log"
        arguments = [
            "postgres",
            "restore",
            "--cluster",
            testbed.cluster,
            "--database",
            0,
            "--pgdata",
            server.data,
            f"--tablespace-mapping={primary.directory}/tablespace={server.directory}/tablespace",
        ]
        try:
            run_program("pagestage", *arguments, "--standby")
            if "--promote" in sys.argv:
                server.start_server().wait_for_replay(primary)
                for free_block_count in range(1 if IS_CONTROL else 4):
                    log_length = len(server.read_log())
                    resize_disk(server.directory, get_used_bytes(server.directory) + free_block_count * BLOCK_BYTES)
                    server.request_promotion()
                    wait_until(
                        lambda: (
                            "promotion is refused" in server.read_log()[log_length:]
                            or not server.is_running()
                            or server.is_primary()
                        ),
                        60,
                        "promotion",
                    )
                    if "promotion is refused" not in server.read_log()[log_length:]:
                        print(server.read_log()[-700:])
                        return False, f"the promotion with free_block_count={free_block_count} was not refused"
                    if not can_commit(primary):
                        return (
                            True,
                            f"the promotion with free_block_count={free_block_count} was refused, and the primary is fenced",
                        )
                return False, "each refused promotion left the primary running"
            required_bytes = get_used_bytes(server.directory)
            for name in ("data", "tablespace"):
                shutil.rmtree(server.directory / name, ignore_errors=True)
            resize_disk(server.directory, required_bytes - (4 << 20 if IS_CONTROL else 2 * BLOCK_BYTES))
            result = run_program("pagestage", *arguments, check=False)
            is_primary_running = can_commit(primary)
            return (
                result.returncode != 0 and not is_primary_running,
                f"restore exited with {result.returncode} ({result.stderr.strip()[-90:]}); is_primary_running={is_primary_running}",
            )
        finally:
            server.stop_server("immediate")
            subprocess.run(["umount", "-l", server.directory])


run_script(run_case)
